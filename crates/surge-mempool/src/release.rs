//! Moves transactions from the queue to the bundler, or to a pool that bundles them.

use std::{sync::Arc, time::Duration};

use surge_consensus::Timestamp;
use surge_ledger::{Slot, TransactionId, VerifiedTransaction};

use super::{
    MAINTENANCE_INTERVAL, Mempool, PROPAGATION_DELAY,
    backlog_lists::{BacklogKey, compute_backlog_key},
    bundler::{BundleClass, StagedTransaction},
    delegation::Delegation,
    get_next_multiple,
    lane::LaneState,
    local::{Entry, QueueClass, QueueOrder, Stage},
    overload::MAX_BURST_WAIT,
    precedence::ReaderSearch,
};
use crate::Effects;

/// The wait after which a transaction outside the backlog is listed.
const LISTING_AGE: Duration = Duration::from_secs(30);
/// The longest seal interval of a transaction that runs scripts, like one of its tracked parents.
const MAX_CHAIN_SEAL_INTERVAL: Duration = Duration::from_millis(400);
/// The wait of a denied urgent transaction for another node's bundle. A false denial costs it no more.
const URGENT_DENIAL_TIMEOUT: Duration = Duration::from_secs(3);

impl Mempool {
    /// Releases the highest fees, and then what the pacer permits.
    pub(super) fn release_transactions(&mut self, effects: &mut Effects) {
        let (can_bundle, has_stake) = (self.bundler.can_bundle(), self.bundler.has_stake);
        let has_outage = self.flow.lane.state() != LaneState::Working;
        // In an outage, other pools are near their limits too, and selection will free this node's.
        let can_forward = (!has_stake || !has_outage && !self.flow.lane.is_paused())
            && self
                .forwarder
                .select_targets(effects.now(), &self.views, has_stake);
        let mut reader_search = ReaderSearch::default();
        let (mut path, mut path_head) = (Vec::new(), None);
        while let Some((order, head)) = self.select_queue(effects.now()) {
            let is_overtaking = order == QueueOrder::Fee;
            let is_urgent = is_overtaking
                && (self.flow.lane.is_paused()
                    || (self.flow)
                        .is_among_highest(head.rank, &self.local.sizes().in_flight_bytes));
            if path_head.replace(head.sequence) != Some(head.sequence) {
                path.clear();
            }
            let class = (!is_overtaking).then_some(head.class);
            let entry = self.local.find_first_ancestor(head, &mut path);
            let transaction = entry.transaction.clone();
            let (id, size) = (transaction.id(), transaction.size() as u64);
            if self.awaits_reader(effects.now(), entry, &mut reader_search) {
                let retry_time = get_next_multiple(effects.now(), MAINTENANCE_INTERVAL);
                self.local.mark_overtakable(&id);
                self.local.set_stage(&id, Stage::Held, retry_time);
                continue;
            }
            // If producers skipped its bundle, peers may be ignoring this node as an origin. Only
            // one further pool takes it on, or else its holders would double with each skip.
            let is_bundled_here = match can_forward {
                true => {
                    can_bundle
                        && (entry.bundle_time.is_none()
                            || entry.was_forwarded
                            || entry.is_adoption_pending())
                }
                false => can_bundle || has_stake && is_overtaking,
            };
            if !is_bundled_here && !can_forward {
                break;
            }
            let may_be_overtaken = self.may_be_overtaken(entry);
            (self.flow.pacer).record_release(size, class);
            if may_be_overtaken {
                self.local.mark_overtakable(&id);
            }
            self.traffic.record_release(effects.now(), size);
            if is_bundled_here {
                self.stage_transaction(effects, transaction, is_urgent);
            } else {
                self.forward_transaction(effects, &transaction);
            }
        }
        if self.flow.lane.leaves_backlog() {
            // The newest may still be certified without a wait, because the outage can end at any time.
            let max_age = self.flow.limits().certification_delay;
            let slot = self.get_past_slot(effects.now(), max_age);
            self.local.extend_backlog(slot);
        }
        self.forwarder.flush_batches(effects);
        // Like admission and like the peers, it follows the clock and not the tip.
        let version = self.get_parameters().protocol_version;
        self.bundler.queue_report = self.flow.get_queue_report(self.local.sizes());
        self.delegate_transactions(effects);
        self.bundler
            .seal_bundles(effects, &self.config, version, &mut self.local);
        self.schedule_turn(effects);
    }

    /// Lists the backlog, and the transactions that have waited so long that their clients may send copies.
    pub(super) fn publish_backlog(&mut self, now: Timestamp) {
        let max_slot = self.get_past_slot(now, LISTING_AGE);
        let old_entries = [QueueClass::Dependent, QueueClass::New].map(|class| {
            (self.local.iter_queue(class)).take_while(move |entry| entry.admitted_slot < max_slot)
        });
        let entries =
            (self.local.iter_queue(QueueClass::Backlog)).chain(old_entries.into_iter().flatten());
        let keys = entries.map(|entry| compute_backlog_key(&entry.transaction.id()));
        let stake = &self.views.get_context().stake;
        (self.backlog_lists).publish_keys(now, &self.bundler.node_key, stake, keys);
    }

    /// Returns whether the transaction with `key` may wait behind the new ones of another node.
    pub(super) fn may_be_in_backlog(&self, key: BacklogKey) -> bool {
        self.flow.lane.may_have_backlog() && self.backlog_lists.is_listed(key)
    }

    fn get_past_slot(&self, now: Timestamp, age: Duration) -> Slot {
        (self.config.get_slot(now)).saturating_sub(self.config.count_slots(age.as_millis() as u64))
    }

    /// Returns the time since the admission of `entry`.
    pub(super) fn get_age(&self, now: Timestamp, entry: &Entry) -> Duration {
        now.duration_since(self.config.get_slot_start(entry.admitted_slot))
    }

    /// Returns the transaction that is released next, after its ancestors, if any may be.
    fn select_queue(&self, now: Timestamp) -> Option<(QueueOrder, &Entry)> {
        let (flow, pacer, sizes) = (&self.flow, &self.flow.pacer, self.local.sizes());
        if !pacer.has_link_allowance() {
            return None;
        }
        let get_head = |order| Some((order, self.local.get_queue_head(order)?));
        let highest = get_head(QueueOrder::Fee).filter(|(_, head)| {
            let own_bytes = &sizes.in_flight_bytes;
            let is_new = self.get_age(now, head) < PROPAGATION_DELAY;
            pacer.has_priority_allowance() && flow.may_overtake(head.rank)
                // All nodes would release their queues together.
                || is_new && flow.is_among_highest(head.rank, own_bytes)
        });
        let [new, requested, dependent, backlog, copy] = [
            QueueClass::New,
            QueueClass::Requested,
            QueueClass::Dependent,
            QueueClass::Backlog,
            QueueClass::Copy,
        ]
        .map(|class| get_head(QueueOrder::Age(class)));
        // A node that stood in for a heavy client has its backlog, but not its share.
        let first = highest.or(requested.filter(|_| pacer.has_request_allowance()));
        if first.is_some() || !pacer.has_allowance() {
            return first;
        }
        let dependent = requested.or(dependent);
        // After a short outage, the backlog can still land within the minute, so the oldest go first.
        if backlog.is_some_and(|(_, head)| self.get_age(now, head) < MAX_BURST_WAIT) {
            return dependent.or(backlog);
        }
        let has_room = pacer.is_backlog_starved() || new.is_none() && pacer.has_backlog_allowance();
        dependent.or(backlog).or(copy).filter(|_| has_room).or(new)
    }

    /// Withdraws a staged transaction that another node claimed first.
    pub(super) fn hold_duplicate(&mut self, effects: &Effects, id: &TransactionId) {
        let now = effects.now();
        self.claims.record_denial(effects);
        // A denial time in the past keeps congestion from extending the timeout.
        let (denial_time, timeout) = match self.bundler.is_staged_as_urgent(id) {
            true => (Timestamp::default(), URGENT_DENIAL_TIMEOUT),
            false => (now, self.get_denial_timeout()),
        };
        if self.local.get_stage(id) == Some(Stage::Staged)
            && self.local.record_denial(denial_time, id)
        {
            self.counters.denied += 1;
            let size = (self.local.get_entry(id)).map_or(0, |entry| entry.transaction.size());
            self.flow.pacer.refund_release(size as u64);
            self.local.set_stage(id, Stage::Held, now + timeout);
        }
    }

    /// Returns how long a denied transaction waits for the bundle of the other claimant. There may be
    /// none, because the 32-bit keys of a surge collide about once a minute.
    pub(super) fn get_denial_timeout(&self) -> Duration {
        match self.is_network_clear() {
            true => PROPAGATION_DELAY * 3 / 2,
            false => self.flow.lane.get_retry_timeout(),
        }
    }

    /// Returns the time between two partial bundles, which is zero while the links are idle.
    pub(super) fn get_seal_interval(&self, effects: &Effects) -> Duration {
        let limits = &effects.limits().mempool;
        let pool_count = self.views.get_context().committee.seats().len();
        let sizes = self.local.sizes();
        let has_backlog = self.has_download_backlog()
            || sizes.count_queued_bytes() > sizes.get_queued_bytes(QueueClass::New);
        (self.traffic).get_seal_interval(limits, pool_count, has_backlog)
            * self.traffic.is_link_busy(limits).into()
    }

    /// Urgent transactions are sealed at once while they are too few to waste bandwidth. In a fee war,
    /// their copies would take a fifth of every link, so they wait for their claims too.
    pub(super) fn stage_transaction(
        &mut self,
        effects: &Effects,
        transaction: Arc<VerifiedTransaction>,
        is_urgent: bool,
    ) {
        let (id, limits) = (transaction.id(), &effects.limits().mempool);
        self.local
            .set_stage(&id, Stage::Staged, self.get_queue_deadline(&transaction));
        // The peer that delegated it has claimed it, and has waited for a denial.
        let is_claimed = (self.local.get_entry(&id)).is_some_and(|entry| {
            entry.delegation == Some(Delegation::Received) && entry.bundle_time.is_none()
                || entry.is_adoption_pending()
        });
        let is_denied = !is_claimed && !self.claims.claim_transaction(&transaction);
        if is_denied {
            self.claims.record_denial(effects);
        }
        let (mut ready_time, mut seal_interval) = (effects.now(), Duration::ZERO);
        if self.traffic.is_link_busy(limits) && !is_urgent {
            ready_time +=
                self.claims.get_claim_wait(self.flow.lane.has_backlog()) * (!is_claimed).into();
            seal_interval = self.get_seal_interval(effects);
        } else if self.traffic.is_link_busy(limits) && !self.traffic.fits_bodies(limits, true) {
            ready_time += self.claims.get_claim_wait(true);
        }
        // No peer may seal a batcher's chain, and each delay lets a cancellation overtake it.
        let has_scripts = |parent: &Entry| parent.transaction.has_plutus_scripts();
        if transaction.has_plutus_scripts()
            && self.local.iter_parents(&transaction).any(has_scripts)
        {
            seal_interval = seal_interval.min(MAX_CHAIN_SEAL_INTERVAL);
        }
        // A bundle costs every node as much CPU time as several transactions.
        if self.flow.lane.is_quorum_slow() && !is_urgent {
            seal_interval = seal_interval.max(limits.certification_delay / 4);
        }
        let class = if is_urgent {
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
        if is_denied {
            self.hold_duplicate(effects, &id);
        }
    }
}
