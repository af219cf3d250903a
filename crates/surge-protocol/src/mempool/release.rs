//! Moves transactions from the fee queue into signed bundles.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use surge_consensus::{
    BUNDLE_OVERHEAD_BYTES, Bundle, MAX_BUNDLE_BYTES, MAX_BUNDLE_TRANSACTIONS,
    TRANSACTION_FRAMING_BYTES, Timestamp, VerifiedBundle,
};
use surge_ledger::{TransactionId, VerifiedTransaction};

use super::{
    Mempool,
    local::{ByUrgency, Stage},
};
use crate::Effects;

/// Wait for another node's bundle with a transaction, before this node bundles it after all.
pub(super) const HOLD_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(super) struct StagedTransaction {
    transaction: Arc<VerifiedTransaction>,
    /// When a denial of its claim would have arrived.
    ready_time: Timestamp,
}

/// The content of the next ordinary and urgent bundles, in order of release.
pub(super) type Staging = ByUrgency<VecDeque<StagedTransaction>>;

impl Mempool {
    /// Takes transactions from the queues, highest fee first, while flow control permits.
    pub(super) fn release_transactions(&mut self, effects: &mut Effects) {
        if !self.has_stake && !self.forwarder.select_targets(effects.now, &self.views) {
            return;
        }
        for is_urgent in [true, false] {
            while let Some(transaction) = self.local.peek_queue(is_urgent).cloned()
                && self
                    .flow
                    .can_release(is_urgent, self.local.sizes().in_flight)
            {
                if self.has_stake {
                    self.stage_transaction(effects, transaction, is_urgent);
                } else {
                    self.forward_transaction(effects, &transaction);
                }
            }
        }
        self.forwarder.flush_batches(effects);
    }

    /// Withdraws a staged transaction that another node claimed first.
    pub(super) fn hold_duplicate(&mut self, effects: &Effects, id: &TransactionId) {
        if self.local.get_stage(id) == Some(Stage::Staged) && self.local.record_denial(id) {
            self.counters.denied += 1;
            self.local
                .set_stage(id, Stage::Held, effects.now + HOLD_TIMEOUT);
        }
    }

    /// Seals every bundle that is full or has waited long enough.
    pub(super) fn seal_bundles(&mut self, effects: &mut Effects) {
        for is_urgent in [true, false] {
            let is_staged = |staged: &StagedTransaction| {
                self.local.get_stage(&staged.transaction.id()) == Some(Stage::Staged)
            };
            self.staging.get_mut(is_urgent).retain(is_staged);
            let seal_delay = self.flow.get_seal_delay();
            while let Some(count) =
                count_sealable(self.staging.get(is_urgent), effects.now, seal_delay)
            {
                let staged = self.staging.get_mut(is_urgent).drain(..count);
                let transactions = staged.map(|staged| staged.transaction).collect();
                self.seal_bundle(effects, transactions, is_urgent);
            }
        }
    }

    fn stage_transaction(
        &mut self,
        effects: &Effects,
        transaction: Arc<VerifiedTransaction>,
        is_urgent: bool,
    ) {
        let id = transaction.id();
        self.local
            .set_stage(&id, Stage::Staged, self.get_queue_deadline(&transaction));
        if !self.claims.claim_transaction(&transaction) {
            self.hold_duplicate(effects, &id);
        }
        self.flow.record_release(transaction.size() as u64);
        let ready_time = effects.now + self.claims.get_claim_wait();
        // A bundle of its own costs every node its overhead, and gains nothing without a backlog.
        let staged = self.staging.get_mut(is_urgent && self.flow.is_congested());
        staged.push_back(StagedTransaction {
            transaction,
            ready_time,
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
        self.counters.bundled_bytes += encodings
            .iter()
            .map(|bytes| bytes.len() as u64)
            .sum::<u64>();
        let bundle = Bundle::sign(
            &self.config,
            &self.node_key,
            self.get_slot(effects),
            is_urgent,
            encodings,
        );
        self.local.mark_bundled(effects.now, &transactions);
        self.sealed.push_back(Arc::new(VerifiedBundle {
            bundle,
            transactions,
        }));
    }
}

/// Returns how many leading transactions form a bundle now, or `None` if it waits for more.
fn count_sealable(
    staged: &VecDeque<StagedTransaction>,
    now: Timestamp,
    seal_delay: Duration,
) -> Option<usize> {
    let mut bundle_bytes = BUNDLE_OVERHEAD_BYTES;
    let mut count = 0;
    for next in staged.iter().take_while(|next| next.ready_time <= now) {
        bundle_bytes += next.transaction.size() + TRANSACTION_FRAMING_BYTES;
        if bundle_bytes > MAX_BUNDLE_BYTES || count == MAX_BUNDLE_TRANSACTIONS {
            return Some(count);
        }
        count += 1;
    }
    (staged.front()?.ready_time + seal_delay <= now).then_some(count)
}
