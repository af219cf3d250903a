//! The counters and gauges of [`Mempool`].

use foldhash::HashSet;

use super::{Mempool, fees::FeeLevel, flow::MAX_WAIT, local::Stage};
use crate::{Metric, metric::list_metrics};

impl Mempool {
    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let (local, counters) = (self.local.sizes(), &self.counters);
        let uncommitted: HashSet<_> = self
            .views
            .iter_uncommitted()
            .map(|batch| batch.id)
            .collect();
        let pending = self.local.iter_entries().filter(|entry| match entry.stage {
            Stage::Selected(batch) => uncommitted.contains(&batch),
            stage => !stage.is_expired(),
        });
        let pending_count = pending.count();
        let (backlog, rate) = (
            self.flow.get_backlog(),
            self.flow.limits().release_bytes_per_s,
        );
        let wait = self
            .flow
            .predict_wait(FeeLevel::default(), local.count_queued_bytes());
        let queue_limit = MAX_WAIT.saturating_sub(backlog).as_secs() * rate;
        // Refusals begin and end within seconds, so the price rises well before the first.
        let surplus =
            self.flow.median_level().get_outbidding_surplus() * u64::from(wait >= MAX_WAIT / 4);
        let fee_per_byte = self.get_parameters().ledger.fee_per_byte + surplus;
        metrics.extend(list_metrics! {
            /// Admitted transactions that are neither included nor expired
            mempool_pending_transactions: pending_count as u64,
            /// Fee per byte, beyond the constant fee, that avoids a long wait or a refusal
            mempool_fee_per_byte: fee_per_byte,
            /// Admitted transactions that wait for release
            mempool_queued_bytes: local.count_queued_bytes(),
            /// Queued bytes that may precede a newly admitted transaction
            mempool_queue_limit_bytes: queue_limit,
            /// Most bytes that the node releases per second
            mempool_window_bytes: rate,
            /// Predicted wait for an EB at the minimum fee
            mempool_predicted_wait_milliseconds: wait.as_millis() as u64,
            /// Released transactions that no block has selected
            mempool_in_flight_bytes: local.in_flight_bytes,
            /// Selectable bundles that no live EB references
            mempool_loose_bytes: self.backlog.unreferenced_bytes,
            /// 1 while bundles wait for the links or for a budget
            mempool_congested: (!backlog.is_zero()).into(),
            /// 1 while the backlog is so long that the minimum fee is refused
            mempool_saturated: (wait >= MAX_WAIT).into(),
            /// Transactions admitted
            mempool_admitted_total: counters.admitted,
            /// Transactions refused for overload
            mempool_refused_total: counters.refused,
            /// Transactions replaced by a higher fee
            mempool_replaced_total: counters.replaced,
            /// Transactions that another node claimed first
            mempool_denied_claims_total: counters.denied,
            /// Transactions queued again because producers skipped their bundle
            mempool_rebundled_total: counters.rebundled,
            /// Transaction bytes in the bundles that this node sealed
            mempool_bundled_bytes_total: counters.bundled_bytes,
        });
    }
}
