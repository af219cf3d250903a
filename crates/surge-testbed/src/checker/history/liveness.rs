//! Connected nodes converge, and confirm while they reach a quorum.
//!
//! The common tip is the newest winning block older than Δ. A node need not be ready while no
//! majority votes. One that lost its disk need not converge while no node in its reach has the
//! history that it recorded. Convergence is not checked during `withhold_checkpoints`, because the
//! winning blocks may be private, nor confirmation during the cool-down that may follow. When a
//! quorum returns, confirmation is checked after 60 s, plus 6 rounds for each whole epoch that
//! passed unconfirmed.

use super::{
    History,
    connectivity::{Connectivity, MAX_CONNECTED_SKEW_MS, Reach},
    timeline::{Period, merge_periods},
};
use crate::{
    checker::findings::{Findings, Promise},
    record::RunTime,
    scenario::FaultKind,
};

/// The longest time for which a connected node may lack the common tip.
pub(super) const CONVERGENCE_TIMEOUT_MS: RunTime = 60_000;
/// The checkpoint rounds in which a deep block must confirm. It takes up to four without a
/// fault: one until the next vote, and one each to nominate, justify and finalize.
const CONFIRMATION_TIMEOUT_ROUNDS: u64 = 6;

pub(super) fn check_liveness(
    history: &History,
    connectivity: &Connectivity,
    findings: &mut Findings,
) {
    let due_times = list_due_times(history);
    for node in history.iter_honest_nodes() {
        let end_ms = history.get_observation_end(node);
        for reach in [Reach::MinorityNetwork, Reach::Network] {
            for period in connectivity.iter_periods(node, reach, end_ms) {
                check_convergence(history, node, reach, period, &due_times, findings);
            }
        }
        for period in connectivity.iter_periods(node, Reach::Quorum, end_ms) {
            check_confirmation_delay(history, node, period, findings);
        }
    }
}

/// Returns the time from which each winning block is part of the common chain: the delay bound
/// after its slot, on the slowest clock.
fn list_due_times(history: &History) -> Vec<RunTime> {
    let get_due_time = |slot: u64| {
        let time_ms = history
            .plan
            .get_slot_start_ms(slot + history.plan.get_timing(slot).delta_slots);
        let faults = history
            .record
            .faults
            .iter()
            .filter(|fault| (fault.start_ms..fault.end_ms).contains(&time_ms))
            .filter(|fault| fault.skew_ms.unsigned_abs() <= MAX_CONNECTED_SKEW_MS);
        let lag_ms = faults.map(|fault| -fault.skew_ms).fold(0, i64::max);
        time_ms.saturating_add(lag_ms as RunTime)
    };
    history
        .record
        .chain
        .iter()
        .map(|block| get_due_time(block.point.slot))
        .collect()
}

fn check_convergence(
    history: &History,
    node: usize,
    reach: Reach,
    period: Period,
    due_times: &[RunTime],
    findings: &mut Findings,
) {
    let timeline = &history.timelines[node];
    let lags = timeline.iter_states(period.clone()).map(|(state, span)| {
        let next_due_ms = due_times
            .get(state.common_height as usize)
            .copied()
            .unwrap_or(RunTime::MAX);
        // Clients leave a node that is not ready, so no latency figure would show that failure.
        let is_skewed = || {
            history.has_fault(node, span.start, span.end, |kind| {
                kind == FaultKind::ClockSkew
            })
        };
        let is_usable = state.is_serving && (!state.is_unready || is_skewed());
        if is_usable || reach == Reach::MinorityNetwork {
            span.start.max(next_due_ms)..span.end
        } else {
            span
        }
    });
    if let Some(lag) = merge_periods(lags).find(|lag| lag.end - lag.start > CONVERGENCE_TIMEOUT_MS)
    {
        let deadline_ms = lag.start + CONVERGENCE_TIMEOUT_MS;
        let state = timeline.get_state(deadline_ms);
        let due_count = due_times
            .iter()
            .filter(|&&time| time <= deadline_ms)
            .count();
        let newest_height = timeline
            .get_newest_possible_state(deadline_ms)
            .common_height;
        let is_stream_late =
            (state.common_height + 1..=newest_height).contains(&(due_count as u64));
        let is_conclusive =
            !is_stream_late && !history.record.has_driver_stall(lag.start..deadline_ms);
        findings.add_finding(Promise::Converges, is_conclusive, format_args!(
            "node {node}, connected since {} ms, lacked the common tip during {lag:?} ms; at {deadline_ms} ms it had {} of {due_count} winning blocks (synced: {}, ready: {})",
            period.start, state.common_height, state.is_serving, !state.is_unready
        ));
    }
}

fn check_confirmation_delay(
    history: &History,
    node: usize,
    period: Period,
    findings: &mut Findings,
) {
    let timeline = &history.timelines[node];
    let round_ms = (history.get_timing(u64::MAX).checkpoint_round_ms)
        .max(history.consensus.checkpoint_round_ms);
    let timeout_ms = (CONFIRMATION_TIMEOUT_ROUNDS * round_ms) as RunTime;
    let start_ms = period.start + compute_recovery_ms(history, node, period.start, timeout_ms);
    for (state, span) in timeline.iter_states(start_ms..period.end.saturating_sub(timeout_ms)) {
        let deep_height = state
            .common_height
            .saturating_sub(history.get_timing(state.common_height).confirmation_depth);
        let deadline_ms = span.start + timeout_ms;
        let confirmed_height = timeline.get_state(deadline_ms).max_confirmed_height;
        if confirmed_height < deep_height {
            let newest_state = timeline.get_newest_possible_state(deadline_ms);
            let is_conclusive = newest_state.max_confirmed_height < deep_height
                && !history.record.has_driver_stall(span.start..deadline_ms);
            return findings.add_finding(Promise::DeepBlocksConfirm, is_conclusive, format_args!(
                "node {node} had block {deep_height} at the confirmation depth at {} ms, but only height {confirmed_height} confirmed {timeout_ms} ms later; a quorum was connected during {period:?} ms",
                span.start
            ));
        }
    }
}

/// Returns the time in which confirmation must catch up once a quorum has returned at `at_ms`.
///
/// Returning pools first converge. A checkpoint then advances by at most one epoch, so each whole
/// epoch that passed unconfirmed adds `timeout_ms`. Lag that arises after `at_ms` adds nothing.
fn compute_recovery_ms(
    history: &History,
    node: usize,
    at_ms: RunTime,
    timeout_ms: RunTime,
) -> RunTime {
    if at_ms == 0 {
        return 0;
    }
    let confirmed_height = history.timelines[node]
        .get_state(at_ms)
        .max_confirmed_height;
    let mut confirmed_blocks = history.record.chain.iter().take(confirmed_height as usize);
    let confirmed_slot = confirmed_blocks
        .next_back()
        .map_or(0, |block| block.point.slot);
    let slot = u64::from(at_ms) / history.consensus.slot_length_ms;
    let epoch_count = slot.saturating_sub(confirmed_slot) / history.consensus.epoch_length_slots;
    CONVERGENCE_TIMEOUT_MS + timeout_ms * epoch_count as RunTime
}
