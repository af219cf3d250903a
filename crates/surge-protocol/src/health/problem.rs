//! The causes for which a node does not do its job.

use surge_consensus::Height;
use surge_ledger::{ProtocolVersion, Slot};

/// Why a node does not do its job. Logs, the status and the metric `problem` name each one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Problem {
    #[error("the wall clock has stepped by more than 1 s; check NTP")]
    ClockStep,
    #[error("the wall clock differs from that of the peers by more than 1 s; check NTP")]
    ClockDisagreement,
    #[error(
        "the pool has signed for a slot that has not begun, so it forges and votes only after slot {0}; its clock is behind, or was ahead"
    )]
    FutureSlotSigned(Slot),
    #[error("the chain has activated protocol version {0}, but this software implements only {latest}; upgrade it", latest = ProtocolVersion::LATEST)]
    UnsupportedVersion(ProtocolVersion),
    #[error("the next epoch activates protocol version {0}, but this software implements only {latest}; upgrade it", latest = ProtocolVersion::LATEST)]
    UpgradeRequired(ProtocolVersion),
    #[error("the node's disk is full, so it admits no transactions")]
    DiskFull,
    #[error("the store has stopped completing writes")]
    StoreStalled,
    #[error(
        "validation and block production have stalled, because a worker thread does not finish its job"
    )]
    WorkerStalled,
    #[error(
        "no majority of stake has recently voted for this node's chain, so it reports nothing as absent"
    )]
    NoMajorityEvidence,
    #[error(
        "the node fetches or validates endorser blocks more slowly than the network certifies them"
    )]
    Lagging,
    #[error(
        "the signing record or trusted_checkpoint names the block at height {0}, which the node has not fetched yet; if the recorded history is lost on every node, run `surge reset-signing-record`"
    )]
    HistoryMissing(Height),
    #[error(
        "a checkpoint certificate signs another state hash than this node computed; delete data_directory and sync again"
    )]
    StateHashMismatch,
    #[error(
        "no peer serves the transactions of the block at height {0}; if all have pruned them, restore a newer backup"
    )]
    BackfillStalled(Height),
    #[error("the pool is not in this epoch's stake distribution")]
    PoolInactive,
    #[error("the VRF key in keys_file is not the registered one, so the pool cannot forge")]
    VrfKeyMismatch,
    #[error("keys_file lacks the registered voting key, so the pool cannot vote")]
    VotingKeyMismatch,
    #[error("the node key in keys_file is not the registered one, so the pool cannot sign bundles")]
    NodeKeyMismatch,
    #[error(
        "the operational certificate or the KES key does not cover the current KES period, so the pool cannot forge"
    )]
    KesPeriodInvalid,
    #[error(
        "the operational certificate's counter is {actual}, but the chain has seen {minimum}, so the pool cannot forge"
    )]
    CertificateRevoked { actual: u64, minimum: u64 },
    #[error("another node signs blocks with this pool's keys; stop one of them")]
    DuplicateProducer,
    #[error("a node that this one dialed has another genesis, or no wire version in common")]
    IncompatiblePeer,
}

impl Problem {
    /// Returns the stable name by which the status and the metric identify the problem.
    pub fn get_cause(&self) -> &'static str {
        self.into()
    }

    /// Returns whether anything that the node signed now might be wrong.
    pub fn prevents_signing(&self) -> bool {
        matches!(
            self,
            Self::ClockStep | Self::ClockDisagreement | Self::UnsupportedVersion(_)
        )
    }

    /// Returns whether clients must use another node. Both submissions and `/ready` then fail.
    pub fn prevents_readiness(&self) -> bool {
        self.prevents_signing()
            || matches!(
                self,
                Self::Lagging | Self::DiskFull | Self::StoreStalled | Self::WorkerStalled
            )
    }
}
