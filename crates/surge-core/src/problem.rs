//! The causes for which a node does not do its job.

use surge_consensus::{Height, RestartError};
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
    #[error("the store cannot be read; the log has the disk's error")]
    StoreUnreadable,
    #[error(
        "the node has handled no event for several seconds, so its view may be stale; check whether the host suspends it or swaps"
    )]
    EventLoopStalled,
    #[error(
        "validation and block production have stalled, because a worker thread does not finish its job"
    )]
    WorkerStalled,
    #[error(
        "no majority of stake has recently voted for this node's chain, so it reports nothing as absent"
    )]
    NoMajorityEvidence,
    #[error(
        "the node executes blocks late, so it admits less and reports nothing as absent; check the link and the CPU"
    )]
    Lagging,
    #[error("the node has not yet fetched or executed blocks that its peers have")]
    Behind,
    /// [`Self::BlocksUnavailable`] at a node that has only its peers' claims of those blocks, and so
    /// keeps signing.
    #[error("{}", Self::BlocksUnavailable(*.0))]
    #[strum(serialize = "blocks_unavailable")]
    BlocksWithheld(Height),
    #[error("the node is catching up")]
    CatchingUp,
    #[error("the node has no peer, because {0}")]
    NoPeers(IsolationCause),
    #[error(
        "no peer serves the blocks after height {0}; if all have pruned them, connect a peer that keeps the whole history, or restore a newer backup"
    )]
    BlocksUnavailable(Height),
    #[error("{0} names a block at height {1}, but no peer's chain is that long; {remedy}", remedy = .0.get_remedy())]
    HistoryMissing(HistorySource, Height),
    #[error("{0} names a block at height {1}, but the peers' chain, or the confirmed one in data_directory, does not lead to it; {remedy}", remedy = .0.get_remedy())]
    HistoryConflict(HistorySource, Height),
    #[error("the node is reading its pending transactions from disk, so it admits no others")]
    LoadingAdmissions,
    #[error(
        "over a third of the recent blocks took more than three quarters of min_gap_slots to reach this node; check its clock, link and CPU. If most nodes report this, the chain tolerates less adversarial stake, and the pools must endorse a longer gap"
    )]
    SlowBlocks,
    #[error("confirmation has paused, because less than 75% of stake votes for checkpoints")]
    NoQuorum,
    #[error(
        "confirmation has paused for a cool-down, because a checkpoint certificate arrived only after a deep fork; transactions still land, and confirmation resumes by itself after security_parameter blocks"
    )]
    CoolDown,
    #[error(
        "the pool started without a signing record, so it casts no checkpoint vote until one of its new blocks is justified; if the quorum needs its vote for that, use `surge restart` at the tip"
    )]
    SigningRecordMissing,
    #[error("the installed restart statement continues the chain only after slot {0}")]
    EraNotStarted(Slot),
    #[error(
        "the installed restart statement is invalid: {0}; delete the signing record, set data_directory aside, and install a valid statement if the chain has one"
    )]
    RestartStatementInvalid(RestartError),
    #[error("valid transactions have been pending for over a minute, because {0}")]
    LandingStalled(StallCause),
    #[error(
        "a checkpoint certificate signs another state hash than this node computed; delete data_directory and sync again"
    )]
    StateHashMismatch,
    #[error(
        "the finalized block at height {0}, which a snapshot skipped, has an invalid certificate or commit; a quorum has signed an invalid chain, so do not trust this node's state"
    )]
    InvalidHistory(Height),
    #[error(
        "no peer serves the transactions of the block at height {0}; if all have pruned them, restore a newer backup"
    )]
    BackfillStalled(Height),
    #[error(
        "the gateway has no contact with a majority of its gateway pool, or lags behind it; check the other members, and gateway_pool.members"
    )]
    GatewayPoolUnavailable,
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
    #[error(
        "another node appears to use this node's keys_file, and a peer keeps only one connection per node key; stop one of them"
    )]
    DuplicateNodeKey,
    #[error(
        "a node that this one dialed has another genesis or restart statement, or no wire version in common"
    )]
    IncompatiblePeer,
    #[error(
        "the last reload has changed nothing, because the configuration or keys_file is invalid; the log has the error"
    )]
    ReloadFailed,
    #[error(
        "the last reload has kept the previous pool keys, because the operational certificate in keys_file covers KES periods {first} to {last}, but the current one is {current}; install one that covers it, and reload"
    )]
    CertificateNotLoaded { first: u64, last: u64, current: u64 },
    #[error("the last reload has not applied {0}, which only a restart does")]
    RestartRequired(String),
}

impl Problem {
    /// Returns the stable name by which the status and the metric identify the problem.
    pub fn get_cause(&self) -> &'static str {
        self.into()
    }
}

/// Why a node has no peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IsolationCause {
    #[error("none is reachable; check peers.bootstrap_addresses, and that no firewall blocks UDP")]
    PeersUnreachable,
    #[error(
        "none of its relays is reachable; check that the nodes of peers.relay_addresses run, and that no firewall blocks UDP"
    )]
    RelaysUnreachable,
    #[error(
        "those that it reaches have another genesis or restart statement, or no wire version in common; check genesis_file, era_id in the status and the software version"
    )]
    PeersIncompatible,
    #[error("another node uses its node key")]
    DuplicateNodeKey,
}

/// What names a block that the node's chain must contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
pub enum HistorySource {
    #[strum(to_string = "the signing record")]
    SigningRecord,
    #[strum(to_string = "trusted_checkpoint")]
    TrustedCheckpoint,
    #[strum(to_string = "the restart statement")]
    RestartStatement,
}

impl HistorySource {
    fn get_remedy(self) -> &'static str {
        match self {
            Self::SigningRecord => {
                "connect a node that has that block, or restore a backup. Only if every node and backup has lost it, use `surge restart`"
            }
            Self::RestartStatement => {
                "connect a node that has that block, or set data_directory aside and restore a backup that has it"
            }
            Self::TrustedCheckpoint => {
                "compare the setting with a node that you trust, and if it is right, add that node to peers.bootstrap_addresses"
            }
        }
    }
}

/// Why valid transactions do not reach a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StallCause {
    #[error("no pool extends the chain; check the problems of the pools")]
    NoBlocks,
    #[error("no endorser block is certified: less than 75% of stake votes in time")]
    NoCertificates,
    #[error("no block selects them: the network is overloaded, or they do not reach its pools")]
    NotSelected,
}
