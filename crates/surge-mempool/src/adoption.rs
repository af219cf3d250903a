//! Bundles another node's transaction again if a chain of scripts waits for it in vain.
//!
//! A batcher settles every order that its node has received. If the origin of one is faulty, most nodes
//! fetch its bundle late or never, and all later settlements of that market wait with it.

use std::{collections::VecDeque, time::Duration};

use surge_consensus::Timestamp;
use surge_ledger::TransactionId;

use super::{Mempool, PROPAGATION_DELAY, lane::LaneState, local::Entry};

/// Period at which an adoptable transaction is compared with what producers select.
pub(super) const ADOPTION_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Most descendants that are searched for scripts.
const MAX_DESCENDANT_COUNT: usize = 8;

impl Entry {
    /// Returns whether this node has adopted the transaction, and has seen no bundle with it since.
    /// Its first origin still holds the claim.
    pub fn is_adoption_pending(&self) -> bool {
        self.adoption_time.is_some() && self.bundle_time <= self.adoption_time
    }
}

impl Mempool {
    /// Returns whether `id` has no client at this node, but a near descendant that runs scripts. It is adopted only once.
    pub(super) fn is_adoptable(&self, id: &TransactionId) -> bool {
        let is_foreign = |entry: &Entry| entry.client.is_none() && entry.adoption_time.is_none();
        if !self.local.get_entry(id).is_some_and(is_foreign) {
            return false;
        }
        let mut queue =
            VecDeque::from_iter(self.local.iter_children(*id).take(MAX_DESCENDANT_COUNT));
        let descendants = std::iter::from_fn(|| {
            let id = queue.pop_front()?;
            queue.extend(self.local.iter_children(id).take(MAX_DESCENDANT_COUNT));
            self.local.get_entry(&id)
        });
        (descendants.take(MAX_DESCENDANT_COUNT)).any(|entry| entry.transaction.has_plutus_scripts())
    }

    /// Adopts the bundled transaction `id` if producers select much later bundles, although it lacks no parent.
    pub(super) fn try_adopt(&mut self, now: Timestamp, id: &TransactionId) -> bool {
        let is_skipped = |entry: &Entry| {
            let margin = PROPAGATION_DELAY + self.pool.diffusion_time();
            (entry.bundle_time).is_some_and(|time| time + margin < self.pool.selection_horizon())
                && self.local.iter_parents(&entry.transaction).next().is_none()
        };
        let is_adopted = self.flow.lane.state() == LaneState::Working
            && self.is_adoptable(id)
            && self.local.get_entry(id).is_some_and(is_skipped);
        if is_adopted {
            self.local.set_adoption_time(id, now);
        }
        is_adopted
    }
}
