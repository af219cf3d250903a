//! Moves transactions from the fee queue into signed bundles.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use surge_consensus::{
    BUNDLE_OVERHEAD_BYTES, Bundle, MAX_BUNDLE_BYTES, MAX_BUNDLE_TRANSACTIONS,
    TRANSACTION_FRAMING_BYTES, Timestamp, VerifiedBundle,
};
use surge_ledger::{TransactionId, VerifiedTransaction};

use super::{
    Mempool,
    fees::FeeLevel,
    local::{Rank, Stage},
};
use crate::Effects;

/// Wait for another node's bundle with a transaction, before this node bundles it after all.
const HOLD_TIMEOUT: Duration = Duration::from_secs(10);
/// Wait of ordinary bundles for an EB from which higher fees get bundles of their own.
const PRIORITY_AGE: Duration = Duration::from_secs(8);

#[derive(Debug)]
pub(super) struct StagedTransaction {
    transaction: Arc<VerifiedTransaction>,
    /// When a denial of its claim would have arrived.
    ready_time: Timestamp,
    /// When its bundle is sealed at the latest.
    seal_time: Timestamp,
}

/// Transactions of different classes are sealed separately, because EBs select them at different times.
#[derive(Clone, Copy, PartialEq, Eq)]
enum BundleClass {
    Urgent,
    Ordinary,
    DeferredScripts,
}

/// The content of the next bundle of each [`BundleClass`].
pub(super) type Staging = [VecDeque<StagedTransaction>; 3];

impl Mempool {
    /// Takes transactions from the queue, highest fee first, while flow control permits.
    pub(super) fn release_transactions(&mut self, effects: &mut Effects) {
        let can_bundle = self.can_bundle();
        // Under a backlog, other pools are near their limits too, and selection will free this node's.
        let can_forward = !can_bundle
            && (!self.has_stake || !self.has_backlog())
            && self.forwarder.select_targets(effects.now, &self.views);
        while let Some(entry) = self.local.peek_queue() {
            let (transaction, rank) = (entry.transaction.clone(), entry.rank);
            let is_ordinary = rank.level == FeeLevel::default();
            let held_since = is_ordinary.then(|| self.config.get_slot_start(entry.admitted_slot));
            let (size, queued_bytes) = (
                transaction.size() as u64,
                self.local.sizes().count_queued_bytes(),
            );
            let is_bundled_here = can_bundle || self.has_stake && !is_ordinary && !can_forward;
            if !is_bundled_here && !can_forward
                || !self.flow.try_release(size, queued_bytes, held_since)
            {
                break;
            }
            if is_bundled_here {
                self.stage_transaction(effects, transaction, rank);
            } else {
                self.forward_transaction(effects, &transaction);
            }
        }
        self.forwarder.flush_batches(effects);
    }

    /// Returns whether peers will fetch further ordinary bundles of this node.
    pub(super) fn can_bundle(&self) -> bool {
        self.has_stake && !self.is_near_origin_limit
    }

    pub(super) fn has_backlog(&self) -> bool {
        !self.flow.get_backlog().is_zero() || self.backlog.max_age >= PRIORITY_AGE
    }

    /// Withdraws a staged transaction that another node claimed first.
    pub(super) fn hold_duplicate(&mut self, effects: &Effects, id: &TransactionId) {
        self.claims.record_denial(effects.now);
        if self.local.get_stage(id) == Some(Stage::Staged) && self.local.record_denial(id) {
            self.counters.denied += 1;
            self.local
                .set_stage(id, Stage::Held, effects.now + HOLD_TIMEOUT);
        }
    }

    /// Seals every bundle that is full or has waited long enough.
    pub(super) fn seal_bundles(&mut self, effects: &mut Effects) {
        for class in [
            BundleClass::Urgent,
            BundleClass::Ordinary,
            BundleClass::DeferredScripts,
        ] {
            let is_staged = |staged: &StagedTransaction| {
                self.local.get_stage(&staged.transaction.id()) == Some(Stage::Staged)
            };
            self.staging[class as usize].retain(is_staged);
            while let Some(count) = count_sealable(&self.staging[class as usize], effects.now) {
                let staged = self.staging[class as usize].drain(..count);
                let transactions = staged.map(|staged| staged.transaction).collect();
                self.seal_bundle(effects, transactions, class == BundleClass::Urgent);
            }
        }
    }

    fn stage_transaction(
        &mut self,
        effects: &Effects,
        transaction: Arc<VerifiedTransaction>,
        rank: Rank,
    ) {
        let id = transaction.id();
        self.local
            .set_stage(&id, Stage::Staged, self.get_queue_deadline(&transaction));
        if !self.claims.claim_transaction(&transaction) {
            self.hold_duplicate(effects, &id);
        }
        // As long as ranking blocks can carry them, urgent transactions are too few to waste bandwidth.
        let is_immediate = rank.is_urgent && self.flow.fits_bodies(true);
        let (mut ready_time, mut seal_time) = (effects.now, effects.now);
        if self.flow.is_link_busy() && !is_immediate {
            ready_time += self.claims.get_claim_wait(effects.now);
            seal_time = ready_time
                + self
                    .flow
                    .get_seal_delay(self.views.get_context().committee.seats().len());
        }
        // A bundle of its own costs every node its overhead, and gains nothing without a backlog.
        let class = if is_immediate || self.has_backlog() && rank.level > FeeLevel::default() {
            BundleClass::Urgent
        } else if transaction.has_plutus_scripts() && self.count_deferred_ebs() > 0 {
            BundleClass::DeferredScripts
        } else {
            BundleClass::Ordinary
        };
        self.staging[class as usize].push_back(StagedTransaction {
            transaction,
            ready_time,
            seal_time,
        });
    }

    fn seal_bundle(
        &mut self,
        effects: &Effects,
        transactions: Vec<Arc<VerifiedTransaction>>,
        is_urgent: bool,
    ) {
        let encodings: Vec<_> = transactions
            .iter()
            .map(|transaction| transaction.bytes().clone())
            .collect();
        let transaction_bytes: u64 = encodings.iter().map(|bytes| bytes.len() as u64).sum();
        self.counters.bundled_bytes += transaction_bytes;
        let bundle = Bundle::sign_for_version(
            &self.config,
            self.views.get_context().parameters.protocol_version,
            &self.node_key,
            self.get_slot(effects),
            is_urgent,
            encodings,
        );
        self.flow
            .refund_bytes(transaction_bytes.saturating_sub(bundle.size().into()));
        self.local.mark_bundled(effects.now, &transactions);
        self.sealed.push_back(Arc::new(VerifiedBundle {
            bundle,
            transactions,
        }));
    }
}

/// Returns how many leading transactions form a bundle now, or `None` if it waits for more.
fn count_sealable(staged: &VecDeque<StagedTransaction>, now: Timestamp) -> Option<usize> {
    let mut bundle_bytes = BUNDLE_OVERHEAD_BYTES;
    let mut count = 0;
    for next in staged.iter().take_while(|next| next.ready_time <= now) {
        bundle_bytes += next.transaction.size() + TRANSACTION_FRAMING_BYTES;
        if bundle_bytes > MAX_BUNDLE_BYTES || count == MAX_BUNDLE_TRANSACTIONS {
            return Some(count);
        }
        count += 1;
    }
    (staged.front()?.seal_time <= now).then_some(count)
}
