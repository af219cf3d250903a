//! The counters and gauges of [`Mempool`].

use std::time::Duration;

use foldhash::HashSet;

use super::{
    Mempool,
    fees::FeeLevel,
    lane::MAX_WAIT,
    local::{Rank, Stage},
    selection::BACKLOG_BLOCK_COUNT,
};
use crate::{Metric, metric::list_metrics};

/// Wait from which the node recommends more than the minimum fee.
const MAX_MINIMUM_FEE_WAIT: Duration = Duration::from_secs(MAX_WAIT.as_secs() / 4);

impl Mempool {
    /// Returns the surplus per byte that reaches the next ranking blocks while no EB is certified, or else 0.
    /// The predicted wait omits an outage, so that the node refuses nothing for it.
    fn compute_body_surplus(&self) -> u64 {
        let (lane, max_bytes) = (
            &self.flow.lane,
            BACKLOG_BLOCK_COUNT * self.get_parameters().max_body_bytes,
        );
        let backlog = &lane.backlog().uncommitted;
        let is_outage =
            self.pool.is_lane_stalled() || lane.is_lane_paused() && !lane.outage_credit().is_zero();
        match is_outage && backlog.sum_amounts() > max_bytes {
            true => backlog
                .find_level(max_bytes)
                .max(self.flow.ordinary_level())
                .get_outbidding_surplus(),
            false => 0,
        }
    }

    /// Returns the least surplus per byte with which a transaction that needs the resources of `rank`
    /// is halfway between the wait of the highest fee and a refusal. It is 0 if every fee is refused.
    fn compute_resource_surplus(&self, rank: Rank) -> u64 {
        let predict_wait =
            |level| (self.flow).predict_resource_wait(Rank { level, ..rank }, self.local.sizes());
        // Cheaper admissions count half, so even the highest fee waits.
        let min_wait = predict_wait(FeeLevel::MAX);
        let is_sufficient =
            |surplus| predict_wait(FeeLevel::from_surplus(surplus)) < (min_wait + MAX_WAIT) / 2;
        if min_wait >= MAX_WAIT || is_sufficient(0) {
            return 0;
        }
        let (mut insufficient_surplus, mut sufficient_surplus) = (0, u64::MAX);
        while sufficient_surplus - insufficient_surplus > 1 {
            match insufficient_surplus.midpoint(sufficient_surplus) {
                surplus if is_sufficient(surplus) => sufficient_surplus = surplus,
                surplus => insufficient_surplus = surplus,
            }
        }
        sufficient_surplus
    }

    /// Returns whether the node needs pools to bundle its transactions, and those refuse or delay the
    /// minimum fee. Its own wait is short as long as it has few clients.
    fn has_overloaded_pools(&self) -> bool {
        let waits = &self.flow.lane.waits;
        !self.bundler.has_stake
            && (waits.get_common_floor() > FeeLevel::default()
                || waits.get_median_drain_wait() >= MAX_MINIMUM_FEE_WAIT)
    }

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
        let (flow, rank) = (&self.flow, Rank::default());
        let wait = flow
            .predict_own_wait(rank, local)
            .max(flow.predict_resource_wait(rank, local));
        let queue_limit = local.queued_bytes
            + (MAX_WAIT.saturating_sub(wait).as_secs_f64() * flow.get_drain_rate(rank)) as u64;
        // Refusals begin and end within seconds, so the price rises well before the first.
        let level = flow
            .refused_level()
            .filter(|level| *level < FeeLevel::MAX)
            .unwrap_or_default()
            .max(flow.ordinary_level())
            .max(flow.lane.waits.get_common_floor());
        let is_saturated = flow.check_admission(rank, local).is_none();
        let needs_surplus =
            is_saturated || wait >= MAX_MINIMUM_FEE_WAIT || self.has_overloaded_pools();
        let surplus = level.get_outbidding_surplus() * u64::from(needs_surplus);
        let surplus = surplus.max(self.compute_body_surplus());
        let body_surplus = self.compute_resource_surplus(Rank {
            is_ranking_only: true,
            ..rank
        });
        let script_surplus = self.compute_resource_surplus(Rank {
            has_scripts: true,
            ..rank
        });
        let fee_per_byte = surplus.saturating_add(self.get_parameters().ledger.fee_per_byte);
        metrics.extend(list_metrics! {
            /// Admitted transactions that are neither included nor expired
            mempool_pending_transactions: pending_count as u64,
            /// Fee per byte, beyond the constant fee, that avoids a long wait or a refusal
            mempool_fee_per_byte: fee_per_byte,
            /// Fee per byte, beyond the minimum, that does so for scripts too
            mempool_surplus_per_byte: surplus.max(script_surplus),
            /// Fee per byte, beyond the minimum, that does so for certificates and withdrawals
            mempool_ranking_surplus_per_byte: surplus.max(body_surplus),
            /// Admitted transactions that wait for release
            mempool_queued_bytes: local.queued_bytes,
            /// Queued bytes that may precede a newly admitted transaction
            mempool_queue_limit_bytes: queue_limit,
            /// Most bytes that the node releases per second
            mempool_window_bytes: (2.0 * flow.get_release_rate(rank)) as u64,
            /// Bundle bytes that the network certifies per second under a backlog
            mempool_capacity_bytes: flow.lane.get_capacity() as u64,
            /// Predicted wait for an EB at the minimum fee
            mempool_predicted_wait_milliseconds: wait.as_millis() as u64,
            /// Released transactions that no block has selected
            mempool_in_flight_bytes: local.count_in_flight_bytes(),
            /// Selectable bundles that no live EB references
            mempool_loose_bytes: flow.lane.backlog().unselected_bytes,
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
            /// Transaction bytes in the bundles that this node sealed
            mempool_bundled_bytes_total: self.bundler.bundled_bytes,
        });
    }
}
