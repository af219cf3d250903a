//! What the state machine tells its observers: the API, metrics and the simulator.

use std::sync::Arc;

use surge_consensus::{AnnouncementId, EbReference, Header};
use surge_core::{BranchView, ChainView, Readiness};
use surge_ledger::{Coin, PoolId, Slot};
use surge_mempool::PendingChange;

/// A change that clients or operators can observe.
#[derive(Clone, Debug)]
pub enum Notification {
    /// The tip or the confirmed block changed. Also sent once at the start.
    ChainChanged(Arc<ChainView>),
    /// The live branch changed. The lane is active while the branch holds an EB.
    BranchChanged(Arc<BranchView>),
    /// The node's own pending transactions changed.
    PendingChanged(PendingChange),
    /// The lowest admissible fee changed. It starts at the minimum.
    FeeFloorChanged(surge_mempool::FeeFloor),
    /// The node's problems changed. Also sent once at the start.
    ReadinessChanged(Readiness),
    /// The number of applied blocks that may lack bundles changed. It starts at 0.
    BackfillChanged { block_count: u64 },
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
