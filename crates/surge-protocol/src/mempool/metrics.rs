//! The counters and gauges of [`Mempool`].

use foldhash::HashSet;

use super::{Mempool, fees::FeeLevel, flow::MAX_WAIT, local::Stage};
use crate::Metric;

impl Mempool {
    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let (local, counters) = (self.local.sizes(), &self.counters);
        let uncommitted: HashSet<_> = self
            .views
            .iter_uncommitted()
            .map(|segment| segment.id)
            .collect();
        let pending = self.local.iter_entries().filter(|entry| match entry.stage {
            Stage::Selected(segment) => uncommitted.contains(&segment),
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
        let samples = [
            (
                "mempool_pending_transactions",
                "Admitted transactions that are neither included nor expired",
                pending_count as u64,
            ),
            (
                "mempool_fee_per_byte",
                "Fee per byte, beyond the constant fee, that avoids a long wait or a refusal",
                fee_per_byte,
            ),
            (
                "mempool_queued_bytes",
                "Admitted transactions that wait for release",
                local.count_queued_bytes(),
            ),
            (
                "mempool_queue_limit_bytes",
                "Queued bytes that may precede a newly admitted transaction",
                queue_limit,
            ),
            (
                "mempool_window_bytes",
                "Most bytes that the node releases per second",
                rate,
            ),
            (
                "mempool_predicted_wait_milliseconds",
                "Predicted wait for an EB at the minimum fee",
                wait.as_millis() as u64,
            ),
            (
                "mempool_in_flight_bytes",
                "Released transactions that no block has selected",
                local.in_flight_bytes,
            ),
            (
                "mempool_loose_bytes",
                "Selectable bundles that no live EB references",
                self.backlog.unreferenced_bytes,
            ),
            (
                "mempool_congested",
                "1 while bundles wait for the links or for a budget",
                (!backlog.is_zero()).into(),
            ),
            (
                "mempool_saturated",
                "1 while the backlog is so long that the minimum fee is refused",
                (wait >= MAX_WAIT).into(),
            ),
            (
                "mempool_admitted_total",
                "Transactions admitted",
                counters.admitted,
            ),
            (
                "mempool_refused_total",
                "Transactions refused for overload",
                counters.refused,
            ),
            (
                "mempool_replaced_total",
                "Transactions replaced by a higher fee",
                counters.replaced,
            ),
            (
                "mempool_denied_claims_total",
                "Transactions that another node claimed first",
                counters.denied,
            ),
            (
                "mempool_rebundled_total",
                "Transactions queued again because producers skipped their bundle",
                counters.rebundled,
            ),
            (
                "mempool_bundled_bytes_total",
                "Transaction bytes in the bundles that this node sealed",
                counters.bundled_bytes,
            ),
        ];
        metrics.extend(samples.map(|(name, help, value)| Metric::new(name, help, value)));
    }
}
