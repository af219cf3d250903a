//! While a quorum is honest and connected, pending transactions land at a minimum rate.
//!
//! A window's backlog is the rows that stayed pending throughout it, at honest nodes that reached a
//! quorum. The nominal capacity is the least of the byte budget, the link, and `max_commit_bytes`
//! per block; for stake actions, it is that of bodies. The check applies from 60 s after a quorum's
//! return, and not under `cip164`.

use itertools::Itertools;
use surge_consensus::ChainRule;

use super::{
    History,
    connectivity::{Connectivity, Reach},
    liveness::CONVERGENCE_TIMEOUT_MS,
    timeline::Period,
};
use crate::{
    checker::findings::{Findings, Promise},
    client::is_honest,
    network::NetworkPlan,
    record::{Answer, Attempt, ReportedStatus, RowRecord, RunTime, convert_to_run_time},
    workload::RowKind,
};

/// A window lasts this many mean block intervals, and at least [`MIN_WINDOW_MS`].
const WINDOW_BLOCK_COUNT: u64 = 24;
const MIN_WINDOW_MS: u64 = 60_000;
/// Time between the starts of two windows.
const WINDOW_STEP_MS: RunTime = 5_000;
/// The share of the nominal capacity that must land in a window, unless its backlog is less.
const MIN_CAPACITY_PERCENT: u64 = 10;
/// The work of a row that runs the costliest script.
const COSTLY_ROW_WORK_NS: u64 = 20_000_000;

#[derive(Clone, Copy, Default)]
struct Window {
    landed_bytes: u64,
    /// Of the rows that were pending throughout the window. Indexed by whether they have a stake
    /// action, for which only the capacity of ranking blocks is promised.
    backlog_bytes: [u64; 2],
    oldest_row: Option<u32>,
}

/// A row at the first honest node that admitted it.
#[derive(Clone, Copy)]
struct Admission {
    attempt: Attempt,
    /// The time from which each of its parents had landed, or was selectable at the same node.
    selectable_ms: RunTime,
}

pub(super) fn check_landing_rate(
    history: &History,
    connectivity: &Connectivity,
    findings: &mut Findings,
) {
    // That rule can leave every block without a commit for minutes.
    if history.plan.scenario.chain.rule == ChainRule::Cip164 {
        return;
    }
    let window_ms = MIN_WINDOW_MS.max(WINDOW_BLOCK_COUNT * history.plan.block_interval_ms());
    let min_bytes = compute_capacities_bytes_s(history.plan)
        .map(|rate| rate * window_ms / 1_000 * MIN_CAPACITY_PERCENT / 100);
    let windows = measure_windows(history, connectivity, window_ms as RunTime);
    let mut reported_until_ms = 0;
    for (start_ms, window) in (0..).step_by(WINDOW_STEP_MS as usize).zip(windows) {
        let Window {
            landed_bytes,
            backlog_bytes,
            oldest_row,
        } = window;
        let required_bytes = min_bytes
            .iter()
            .zip(backlog_bytes)
            .map(|(&min_bytes, bytes)| min_bytes.min(bytes))
            .fold(0, u64::max);
        if let Some(row) = oldest_row
            && landed_bytes < required_bytes
            && start_ms >= reported_until_ms
        {
            reported_until_ms = start_ms + window_ms;
            findings.add_violation(Promise::PendingTransactionsLand, format_args!(
                "{landed_bytes} bytes landed during {start_ms}..{reported_until_ms} ms; expected {required_bytes}, because {} bytes from row {row} on stayed pending at nodes that reached a quorum", backlog_bytes.iter().sum::<u64>()
            ));
        }
    }
}

/// Returns the nominal capacity of endorser blocks, and that of ranking blocks.
fn compute_capacities_bytes_s(plan: &NetworkPlan) -> [u64; 2] {
    let parameters = &plan.genesis().parameters;
    let link_bytes_s = (plan.scenario.network.link_mbit_s * 125_000.0) as u64;
    let compute_rate =
        |block_bytes: u64| link_bytes_s.min(block_bytes * 1_000 / plan.block_interval_ms());
    [
        compute_rate(parameters.max_commit_bytes).min(parameters.budget_rate_bytes_s),
        compute_rate(parameters.max_body_bytes),
    ]
}

fn measure_windows(
    history: &History,
    connectivity: &Connectivity,
    window_ms: RunTime,
) -> Vec<Window> {
    let record = history.record;
    let mut windows = vec![Window::default(); (record.end_ms / WINDOW_STEP_MS) as usize + 1];
    // The windows that lie within a period.
    let get_indexes = |period: Period| {
        period.start.div_ceil(WINDOW_STEP_MS) as usize
            ..((period.end.min(record.end_ms) + WINDOW_STEP_MS).saturating_sub(window_ms)
                / WINDOW_STEP_MS) as usize
    };
    let quorum_periods = (0..record.nodes.len())
        .map(|node| list_quorum_periods(history, connectivity, node))
        .collect_vec();
    let mut admissions = Vec::with_capacity(record.rows.len());
    for row in &record.rows {
        let size_bytes = compute_weight_bytes(history.plan, row);
        if let Some(landed_ms) = get_landing_time(history, row) {
            for index in get_indexes(landed_ms.saturating_sub(window_ms)..landed_ms + window_ms) {
                windows[index].landed_bytes += size_bytes;
            }
        }
        let admission = find_admission(history, row, &admissions);
        admissions.push(admission);
        let Some(Admission {
            attempt,
            selectable_ms,
        }) = admission
        else {
            continue;
        };
        let end_ms = find_pending_end(history, row, &attempt);
        for period in &quorum_periods[usize::from(attempt.node)] {
            for index in get_indexes(period.start.max(selectable_ms)..period.end.min(end_ms)) {
                windows[index].backlog_bytes[usize::from(row.effects.has_stake_action)] +=
                    size_bytes;
                windows[index].oldest_row.get_or_insert(row.row_index);
            }
        }
    }
    windows
}

/// Returns the periods in which `node` reached a quorum, without the time that it has to converge.
fn list_quorum_periods(history: &History, connectivity: &Connectivity, node: usize) -> Vec<Period> {
    let periods = connectivity.iter_periods(node, Reach::Quorum, history.get_observation_end(node));
    let skip_convergence = |period: Period| match period.start {
        0 => period,
        start_ms => start_ms + CONVERGENCE_TIMEOUT_MS..period.end,
    };
    periods.map(skip_convergence).collect()
}

/// Returns the size of `row`, or the bytes whose share of the byte budget equals its share of the work budget.
fn compute_weight_bytes(plan: &NetworkPlan, row: &RowRecord) -> u64 {
    let parameters = &plan.genesis().parameters;
    match row.kind {
        RowKind::Costly | RowKind::Forfeiture => {
            parameters.budget_rate_bytes_s * COSTLY_ROW_WORK_NS
                / parameters.get_work_limits().budget_rate_ns_s
        }
        _ => row
            .submissions
            .last()
            .map_or(0, |submission| submission.size_bytes.into()),
    }
}

fn get_landing_time(history: &History, row: &RowRecord) -> Option<RunTime> {
    let block = history
        .record
        .chain
        .get(row.find_landing()?.position.height as usize - 1)?;
    Some(history.plan.get_slot_start_ms(block.point.slot))
}

/// `earlier` has the admission of each earlier row.
fn find_admission(
    history: &History,
    row: &RowRecord,
    earlier: &[Option<Admission>],
) -> Option<Admission> {
    let attempt = *row.iter_attempts().find(|attempt| {
        attempt.answer == Answer::Admitted && is_honest(&history.record.faults, attempt.node.into())
    })?;
    let mut selectable_ms = attempt.answered_ms;
    for &index in row.effects.parent_rows.iter().chain(&row.effects.price_row) {
        let parent = &history.record.rows[index as usize];
        let admission = earlier.get(index as usize).copied().flatten();
        let local_ms = admission
            .filter(|admission| {
                admission.attempt.node == attempt.node && !parent.effects.has_stake_action
            })
            .map(|admission| admission.selectable_ms);
        selectable_ms = selectable_ms.max(local_ms.or(get_landing_time(history, parent))?);
    }
    Some(Admission {
        attempt,
        selectable_ms,
    })
}

/// Returns a time until which `row` was certainly pending at the node of `attempt`.
fn find_pending_end(history: &History, row: &RowRecord, attempt: &Attempt) -> RunTime {
    let observed_ms = get_landing_time(history, row).unwrap_or(match attempt.final_status {
        Some(ReportedStatus::Pending) => history.record.final_query_ms,
        _ => row.last_pending_ms,
    });
    let expiry_ms =
        row.scheduled_ms + convert_to_run_time(history.plan.workload.get_ttl(row.row_index));
    let disk_losses = history.record.faults.iter().filter(|fault| {
        fault.kind.is_disk_loss()
            && fault.end_ms >= attempt.sent_ms
            && fault.nodes.contains(&attempt.node.into())
    });
    disk_losses
        .map(|fault| fault.start_ms)
        .fold(observed_ms.min(expiry_ms), RunTime::min)
}
