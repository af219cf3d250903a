//! Limits the transactions that are likely to expire, and so to pay no fee.
//!
//! A transaction is *speculative* if its TTL is about to pass, or if it descends from a pending
//! transaction that has a short TTL or is suspended. Its sender can declare any
//! fee at no cost, so it ranks as if it paid the minimum, and has its own memory limit.

use surge_consensus::Timestamp;
use surge_ledger::{TransactionId, VerifiedTransaction};

use super::{
    Mempool, SELECTION_TIMEOUT,
    evicted::ExpiryLimits,
    lane::MAX_WAIT,
    local::{Rank, Stage},
    validation::Ancestors,
};

impl Mempool {
    /// Returns the pending transaction that makes `transaction` speculative: itself or an ancestor.
    /// Once a producer has selected that one, new descendants are ordinary again.
    pub(super) fn find_speculative_root(
        &self,
        now: Timestamp,
        transaction: &VerifiedTransaction,
        ancestors: &Ancestors,
    ) -> Option<TransactionId> {
        if ancestors
            .values()
            .any(|ancestor| self.has_short_ttl(now, ancestor))
            || self.get_queue_deadline(transaction) < now + SELECTION_TIMEOUT
        {
            return Some(transaction.id());
        }
        let is_pending = |id: &_| self.local.get_stage(id).is_some_and(Stage::is_unselected);
        self.local.iter_parents(transaction).find_map(|parent| {
            let is_root =
                parent.stage.is_suspended() || self.has_short_ttl(now, &parent.transaction);
            let parent_root = is_root.then(|| parent.transaction.id());
            (parent_root.or(parent.rank.speculative_root)).filter(is_pending)
        })
    }

    /// Returns whether admitting `transaction` risks more memory on transactions that pay no fee
    /// than the node permits: an eighth of the total for pending speculative ones, and 7/16 for expired ones.
    /// Unless it is speculative, expired ones count only beyond their share, when none can be evicted.
    pub(super) fn exceeds_unpaid_limit(
        &self,
        now: Timestamp,
        transaction: &VerifiedTransaction,
        rank: Rank,
        is_replacement: bool,
    ) -> bool {
        let max_bytes = self.flow.limits().max_tracked_bytes;
        let is_speculative = rank.speculative_root.is_some();
        let may_expire = is_replacement || self.has_short_ttl(now, transaction);
        let sizes = self.local.sizes();
        is_speculative
            && (sizes.speculative_bytes >= max_bytes / 8
                || sizes.expired_bytes >= max_bytes / 16 * 7)
            || may_expire && sizes.expired_bytes > ExpiryLimits::new(max_bytes).memory_bytes
    }

    /// Returns whether `transaction` may become speculative while it waits for an EB.
    fn has_short_ttl(&self, now: Timestamp, transaction: &VerifiedTransaction) -> bool {
        self.get_queue_deadline(transaction) < now + MAX_WAIT + SELECTION_TIMEOUT
    }
}
