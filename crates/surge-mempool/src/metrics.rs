//! The counters and gauges of [`Mempool`].

use surge_core::{Metric, list_metrics};

use super::{
    Mempool, fees::FeeLevel, lane::LaneState, local::QueueClass, overload::MAX_BURST_WAIT,
};

impl Mempool {
    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let (local, counters) = (self.local.sizes(), &self.counters);
        let batches = self.local.batches();
        let unselected_count = match local.expired_bytes {
            0 => batches.count_ids(None),
            _ => (self.local.iter_batch(None))
                .filter(|entry| !entry.stage.is_expired())
                .count(),
        };
        let uncommitted = self.views.iter_uncommitted();
        let pending_count = unselected_count
            + (uncommitted.map(|batch| batches.count_ids(Some(batch.id)))).sum::<usize>();
        let (flow, prices) = (&self.flow, self.flow.prices());
        let wait = flow.predict_wait(local);
        let queue_limit = local.count_queued_bytes()
            + (MAX_BURST_WAIT.saturating_sub(wait).as_secs_f64() * flow.get_drain_rate()) as u64;
        let is_saturated = flow.get_published_floor(local) > FeeLevel::default();
        let surplus = prices.lane_surplus;
        let fee_per_byte = surplus.saturating_add(self.get_parameters().ledger.fee_per_byte);
        metrics.extend(list_metrics! {
            /// Admitted transactions that are neither included nor expired
            mempool_pending_transactions: pending_count as u64,
            /// Fee per byte, beyond the constant fee, that avoids a long wait or a refusal
            mempool_fee_per_byte: fee_per_byte,
            /// Fee per byte, beyond the minimum, that does so for scripts too
            mempool_surplus_per_byte: surplus.max(prices.script_surplus),
            /// Fee per byte, beyond the minimum, that does so for certificates and withdrawals
            mempool_ranking_surplus_per_byte: surplus.max(prices.ranking_surplus),
            /// Admitted transactions that wait for release
            mempool_queued_bytes: local.count_queued_bytes(),
            /// Those that an outage has left, and that drain from spare capacity
            mempool_backlog_bytes: local.get_queued_bytes(QueueClass::Backlog),
            /// 1 while no EB is certified, and until the bundles that waited have drained
            mempool_outage: (flow.lane.state() != LaneState::Working).into(),
            /// Queued bytes that may precede a newly admitted transaction
            mempool_queue_limit_bytes: queue_limit,
            /// Bytes that the node releases per second, beyond spare capacity
            mempool_window_bytes: flow.pacer.bytes_per_s() as u64,
            /// Bundle bytes that the network certifies per second under a backlog
            mempool_capacity_bytes: flow.lane.get_capacity() as u64,
            /// Predicted wait for an EB at the minimum fee
            mempool_predicted_wait_milliseconds: wait.as_millis() as u64,
            /// Released transactions that no block has selected
            mempool_in_flight_bytes: local.in_flight_bytes.sum_amounts(),
            /// Selectable bundles that no live EB references
            mempool_loose_bytes: flow.lane.backlog.unselected_bytes,
            /// 1 while bundles wait for links, workers or a budget
            mempool_congested: flow.lane.has_backlog().into(),
            /// 1 while the backlog is so long that the minimum fee is refused
            mempool_saturated: is_saturated.into(),
            /// Transactions admitted
            mempool_admitted_total: counters.admitted,
            /// Transactions refused for overload
            mempool_refused_total: counters.refused + self.fee_floor.count_refusals(),
            /// Transactions replaced by a higher fee
            mempool_replaced_total: counters.replaced,
            /// Transactions that another node claimed first
            mempool_denied_claims_total: counters.denied,
            /// Transactions queued again because producers skipped their bundle
            mempool_rebundled_total: counters.rebundled,
            /// Transactions sent to a peer that seals sooner
            mempool_delegated_total: counters.delegated,
            /// Delegated transactions that the peer refused
            mempool_delegation_refusals_total: counters.delegation_refusals,
            /// Delegated transactions that did not come back in a bundle in time
            mempool_delegation_timeouts_total: counters.delegation_timeouts,
            /// Transaction bytes in the bundles that this node sealed
            mempool_bundled_bytes_total: self.bundler.bundled_bytes,
        });
    }
}
