//! Moves transactions from the queue to the bundler, or to a pool that bundles them.

use std::{sync::Arc, time::Duration};

use surge_ledger::{TransactionId, VerifiedTransaction};

use super::{
    MAINTENANCE_INTERVAL, Mempool,
    bundler::{BundleClass, StagedTransaction},
    get_next_multiple,
    local::{QueueOrder, Stage},
    readers::ReaderSearch,
};
use crate::Effects;

impl Mempool {
    /// Releases what the controller permits: a part by fee, and a part by age, which bounds overtaking.
    pub(super) fn release_transactions(&mut self, effects: &mut Effects) {
        let (can_bundle, has_stake) = (self.bundler.can_bundle(), self.bundler.has_stake);
        // After an outage, other pools are near their limits too, and selection will free this node's.
        let can_forward = (!has_stake || !self.flow.lane.is_recovering())
            && self
                .forwarder
                .select_targets(effects.now, &self.views, has_stake);
        let mut reader_search = ReaderSearch::default();
        for order in [QueueOrder::Fee, QueueOrder::Age] {
            let mut path = Vec::new();
            while let Some((entry, rank)) = self.local.peek_queue(order, &mut path) {
                let transaction = entry.transaction.clone();
                let id = transaction.id();
                if self.awaits_reader(effects.now, entry, &mut reader_search) {
                    let retry_time = get_next_multiple(effects.now, MAINTENANCE_INTERVAL);
                    self.local.mark_overtakable(&id);
                    self.local.set_stage(&id, Stage::Held, retry_time);
                    continue;
                }
                let size = transaction.size() as u64;
                let has_priority = self.flow.has_priority(rank.level);
                // If producers skipped its bundle, peers may be ignoring this node as an origin. Only
                // one further pool takes it on, or else its holders would double with each skip.
                let is_bundled_here = match can_forward {
                    true => can_bundle && (entry.bundle_time.is_none() || entry.was_forwarded),
                    false => can_bundle || has_stake && has_priority,
                };
                if !is_bundled_here && !can_forward || !self.flow.try_release(order, size, rank) {
                    break;
                }
                if self.may_be_overtaken(entry) {
                    self.local.mark_overtakable(&id);
                }
                self.traffic.record_release(effects.now, size);
                if is_bundled_here {
                    self.stage_transaction(effects, transaction, has_priority, rank.is_urgent);
                } else {
                    self.forward_transaction(effects, &transaction);
                }
            }
        }
        self.forwarder.flush_batches(effects);
        // Like admission and like the peers, it follows the clock and not the tip.
        let version = self.get_parameters().protocol_version;
        self.bundler
            .seal_bundles(effects, &self.config, version, &mut self.local);
    }

    /// Withdraws a staged transaction that another node claimed first.
    pub(super) fn hold_duplicate(&mut self, effects: &Effects, id: &TransactionId) {
        let now = effects.now;
        self.claims.record_denial(now);
        if self.local.get_stage(id) == Some(Stage::Staged) && self.local.record_denial(now, id) {
            self.counters.denied += 1;
            self.local
                .set_stage(id, Stage::Held, now + self.flow.lane.get_retry_timeout());
        }
    }

    fn stage_transaction(
        &mut self,
        effects: &Effects,
        transaction: Arc<VerifiedTransaction>,
        has_priority: bool,
        is_urgent: bool,
    ) {
        let (id, limits) = (transaction.id(), &effects.limits.mempool);
        self.local
            .set_stage(&id, Stage::Staged, self.get_queue_deadline(&transaction));
        if !self.claims.claim_transaction(&transaction) {
            self.hold_duplicate(effects, &id);
        }
        // As long as ranking blocks can carry them, urgent transactions are too few to waste bandwidth.
        let is_immediate = has_priority && is_urgent && self.traffic.fits_bodies(limits, true);
        let (mut ready_time, mut seal_interval) = (effects.now, Duration::ZERO);
        if self.traffic.is_link_busy(limits) && !is_immediate {
            ready_time += self
                .claims
                .get_claim_wait(effects, self.flow.lane.has_backlog());
            let pool_count = self.views.get_context().committee.seats().len();
            seal_interval = self.traffic.get_seal_interval(limits, pool_count);
        }
        // A bundle costs every node as much CPU time as several transactions.
        if self.flow.lane.waits.is_quorum_slow() && !is_immediate {
            seal_interval = seal_interval.max(limits.certification_delay / 4);
        }
        // A bundle of its own costs every node its overhead, and gains nothing without a backlog.
        let class = if is_immediate || has_priority && self.flow.lane.has_backlog() {
            BundleClass::Urgent
        } else if transaction.has_plutus_scripts() && self.flow.lane.has_script_backlog() {
            BundleClass::DeferredScripts
        } else {
            BundleClass::Ordinary
        };
        self.bundler.stage_transaction(
            class,
            StagedTransaction {
                transaction,
                ready_time,
                seal_interval,
            },
        );
    }
}
