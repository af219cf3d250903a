//! Measures how long the bundles of the pool must wait for the budgets.

use std::time::Duration;

use surge_consensus::{Timestamp, budget};
use surge_ledger::Work;

use super::{BundlePool, Mask, Views, iter_masked};

/// Producers have skipped a bundle once they select those that arrived this much later.
const SKIP_MARGIN: Duration = Duration::from_secs(2);

/// The bundles that wait for a commit.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::mempool) struct Backlog {
    /// Time until the byte and work budgets can pay for all of them.
    pub budget_wait: Duration,
    pub total_bytes: u64,
    /// Size of those that wait for an EB, and the longest such wait.
    pub unreferenced_bytes: u64,
    pub max_age: Duration,
    /// Work of the checked scripts that EBs had no room for.
    pub deferred_script_work: Work,
}

impl BundlePool {
    /// Measures the bundles that no block has committed and no producer has skipped.
    pub fn measure_backlog(&self, now: Timestamp, views: &Views) -> Backlog {
        let (mut bytes, mut work) = (0_u64, 0_u64);
        let mut backlog = Backlog::default();
        for entry in self.entries.values() {
            let is_skipped = entry.arrival_time + SKIP_MARGIN < self.selection_horizon;
            if is_skipped && entry.summary.script_work > 0 {
                let deferred = iter_masked(
                    &entry.bundle.transactions,
                    entry.get_open_mask() & !entry.unchecked,
                );
                backlog.deferred_script_work += deferred
                    .map(|(_, transaction)| transaction.get_script_work())
                    .sum::<Work>();
            }
            let open = if is_skipped {
                0
            } else {
                entry.get_open_mask() & !entry.unchecked
            };
            let mask = open | entry.uncommitted & !entry.unselected;
            if mask == 0 {
                continue;
            }
            let get_share = |total: u64, mask: Mask| {
                total / entry.bundle.transactions.len() as u64 * u64::from(mask.count_ones())
            };
            let size = entry.bundle.bundle.size().into();
            bytes += get_share(size, mask);
            backlog.unreferenced_bytes += get_share(size, open);
            work = work.saturating_add(get_share(entry.summary.stateless_work, mask));
            if open != 0 && !entry.summary.has_urgent {
                backlog.max_age = backlog.max_age.max(now.duration_since(entry.arrival_time));
            }
        }
        let (config, parameters) = (&self.config, &views.get_context().parameters);
        let (slot, committed) = (config.get_slot(now), views.chain.tip().last_committed_eb);
        let byte_level = committed.map(|eb| (eb.slot, eb.budget_level));
        let work_level = committed.and_then(|eb| Some((eb.slot, eb.work_level?)));
        let excess_bytes = bytes.saturating_sub(budget::get_available_bytes(
            config, parameters, byte_level, slot,
        ));
        let excess_work = budget::get_available_work(config, parameters, work_level, slot)
            .map_or(0, |available| work.saturating_sub(available));
        let compute_wait = |excess: u64, rate: u64| {
            Duration::from_millis(excess.saturating_mul(1_000) / rate.max(1))
        };
        backlog.total_bytes = bytes;
        backlog.budget_wait = compute_wait(excess_bytes, parameters.budget_rate_bytes_s).max(
            compute_wait(excess_work, parameters.get_work_limits().budget_rate_ns_s),
        );
        backlog
    }
}
