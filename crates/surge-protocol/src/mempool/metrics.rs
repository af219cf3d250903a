//! The counters and gauges of [`Mempool`].

use foldhash::HashSet;

use super::{Mempool, local::Stage};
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
        let queue_limit = self.flow.get_queue_limit(local.in_flight, false);
        let refused_level = local.find_full_level(queue_limit);
        let fee_per_byte = self.get_parameters().ledger.fee_per_byte
            + refused_level.map_or(0, |level| level.get_outbidding_surplus());
        let samples = [
            (
                "mempool_pending_transactions",
                "Admitted transactions that are neither included nor expired",
                pending_count as u64,
            ),
            (
                "mempool_fee_per_byte",
                "Lowest fee per byte, beyond the constant fee, that is admitted",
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
                "Limit on the ordinary bytes in flight, enforced only under congestion",
                self.flow.get_window(false, local.in_flight),
            ),
            (
                "mempool_in_flight_bytes",
                "Released transactions that no block has selected",
                local.in_flight.get_total(),
            ),
            (
                "mempool_loose_bytes",
                "Selectable bundles that no live EB references",
                self.pool.count_loose_bytes(),
            ),
            (
                "mempool_congested",
                "1 while the release window is enforced",
                self.flow.is_congested().into(),
            ),
            (
                "mempool_saturated",
                "1 while the network's load exceeds the byte budget",
                self.flow.is_saturated().into(),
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
