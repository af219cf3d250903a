//! What the state machine tells its observers: the API, metrics and the simulator.

use std::sync::Arc;

use surge_consensus::{AnnouncementId, EbReference, Header};
use surge_ledger::{Coin, PoolId, Slot};

use crate::{BranchView, ChainView, Problem, mempool::PendingChange};

/// A change that clients or operators can observe.
#[derive(Clone, Debug)]
pub enum Notification {
    /// The tip or the confirmed block changed. Also sent once at the start.
    ChainChanged(Arc<ChainView>),
    /// The live branch changed. The lane is active while the branch holds an EB.
    BranchChanged(Arc<BranchView>),
    /// The node's own pending transactions changed.
    PendingChanged(PendingChange),
    /// The node caught up or fell behind. It starts unsynced.
    SyncChanged { is_synced: bool },
    /// Whether the node is synced, and a majority of stake has recently voted for its chain. Only
    /// then may it report anything as absent. It starts without that evidence.
    MajorityEvidenceChanged { has_evidence: bool },
    /// The number of applied blocks that may lack bundles changed. It starts at 0.
    BackfillChanged { block_count: u64 },
    /// The causes for which the node does not do its job changed. It starts with none.
    ProblemsChanged(Arc<[Problem]>),
    /// The wall clock minus the median of the peers' clocks, sent every few seconds.
    ClockCompared { offset_us: i64 },
    /// This node sent a block of its own.
    BlockForged(Header),
    /// Follows `BlockForged` if the body is empty because the parent was not executed in time.
    BlockForgedEmpty(surge_consensus::BlockHash),
    /// A block joined the selected chain. `ChainChanged` reports it once it is executed.
    BlockAdopted(Header),
    EbAnnounced {
        id: AnnouncementId,
        slot: Slot,
        issuer: PoolId,
        eb: EbReference,
    },
    EbValidated {
        id: AnnouncementId,
        transaction_count: usize,
    },
    /// This node voted for the EB.
    EbVoted { id: AnnouncementId },
    EbCertified {
        id: AnnouncementId,
        signer_stake: Coin,
        total_stake: Coin,
    },
}
