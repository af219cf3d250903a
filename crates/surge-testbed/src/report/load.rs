//! Figures about the rows of the load: counts, rates and latencies.

use itertools::Itertools;
use serde::Serialize;

use super::{
    ByKind, Percentiles,
    statistics::{compute_ratio, convert_to_load_time_s, convert_to_seconds},
};
use crate::{
    client::{Outcome, TARGET_LATENCY_MS, Timeline, was_revision_refused},
    network::{LOAD_START_MS, NetworkPlan},
    record::{Answer, Attempt, ReportedStatus, RowRecord, RunRecord, RunTime, Submission},
    scenario::FaultKind,
};

/// Length of a [`LoadInterval`].
pub(super) const INTERVAL_MS: RunTime = 10_000;

/// A `send_delay_s` above this at the 99th percentile means that the generator limited the run.
const MAX_SEND_DELAY_S: f64 = 0.5;

/// What became of the load.
#[derive(Clone, Debug, Serialize)]
pub struct LoadFigures {
    pub submitted_count: usize,
    pub landed_count: usize,
    pub refused_count: usize,
    pub expired_count: usize,
    /// Rows that were still pending when the run ended.
    pub unresolved_count: usize,
    /// Rows of which no record has an answer or a landing. They are misses.
    pub unrecorded_count: usize,
    /// Rows that another host saw land, but whose sender's record is lost.
    pub witnessed_count: usize,
    /// Rows that a node other than their entry node admitted.
    pub failover_count: usize,
    /// Rows of which a client sent a copy to another node, because they stayed pending.
    pub resent_count: usize,
    /// Refused rows that a client sent again with a higher fee, and those of them that then landed.
    pub replaced_count: usize,
    pub landed_replacement_count: usize,
    /// Landed rows whose final status is `failed`.
    pub failed_count: usize,
    /// Rows that waited for the admission of a parent.
    pub deferred_count: usize,
    /// Rows that a node answered with 503.
    pub unavailable_count: usize,
    /// Rows with a request that a running node did not answer in time.
    pub unanswered_count: usize,
    pub landed_bytes: u64,
    /// How many more outputs are unspent than in the genesis.
    pub unspent_output_growth: i64,
    pub offered_tx_per_s: f64,
    /// The mean over the load. Blocks that are forged during the drain do not count.
    pub landed_tx_per_s: f64,
    /// The highest mean landed rate of six consecutive intervals.
    pub peak_minute_landed_tx_per_s: f64,
    /// From a row's scheduled time until a node that its client used has executed the winning block
    /// that includes it.
    pub latency_s: Percentiles,
    /// Like `latency_s`, but without the misses.
    pub landed_latency_s: Percentiles,
    /// Like `latency_s`, for the rows of which a node admitted any revision.
    pub admitted_latency_s: Percentiles,
    /// Rows that no fault affects directly, and their `latency_s`.
    pub healthy_node_row_count: usize,
    pub healthy_node_latency_s: Percentiles,
    pub latency_by_kind_s: ByKind<Percentiles>,
    /// Like `latency_s`, until that node confirms the block.
    pub confirmation_latency_s: Percentiles,
    /// From the scheduled time to the first request. Large values mean a slow load generator.
    pub send_delay_s: Percentiles,
    /// Whether the p99 of `send_delay_s` is above 0.5 s.
    pub is_generator_limited: bool,
    /// From a request to its answer, for transactions that were admitted or refused as overload.
    pub answer_latency_s: Percentiles,
    pub within_60_s_fraction: Option<f64>,
    /// Share of the landed rows that are in ranking block bodies.
    pub ranking_block_fraction: Option<f64>,
    /// Share of the landed rows that their node reported as included, and then as pending again.
    pub withdrawn_inclusion_fraction: Option<f64>,
    pub load_intervals: Vec<LoadInterval>,
}

/// Ten seconds of a run.
#[derive(Clone, Debug, Serialize)]
pub struct LoadInterval {
    /// From the start of the load.
    pub start_s: f64,
    pub offered_tx_per_s: f64,
    /// Rows in the winning blocks that were forged in the interval.
    pub landed_tx_per_s: f64,
    /// Rows scheduled in the interval that never landed.
    pub missed_tx_per_s: f64,
    /// Of the rows scheduled in the interval that landed.
    pub landed_latency_s: Percentiles,
}

struct LandedRow {
    forged_ms: RunTime,
    size_bytes: u32,
    output_growth: i16,
    is_in_body: bool,
}

impl LoadFigures {
    pub(super) fn new(plan: &NetworkPlan, record: &RunRecord, timeline: &Timeline) -> Self {
        let rows = &record.iter_counted_rows().collect_vec();
        let outcome_counts = rows.iter().copied().map(Outcome::of_row).counts();
        let count_rows = |outcome| outcome_counts.get(&outcome).copied().unwrap_or(0);
        let latencies: Vec<_> = rows
            .iter()
            .map(|row| timeline.get_latency_ms(row))
            .collect();
        let latencies_by_kind = rows
            .iter()
            .map(|row| row.kind)
            .zip(latencies.iter().copied())
            .into_grouping_map()
            .collect::<Vec<_>>();
        let on_time_count = latencies
            .iter()
            .flatten()
            .filter(|&&latency| latency <= TARGET_LATENCY_MS)
            .count();
        let landed: Vec<_> = rows
            .iter()
            .filter_map(|row| find_landing(plan, record, row))
            .collect();
        let load_end_ms = plan.load_end_ms().min(record.end_ms);
        let load_duration_s = convert_to_load_time_s(load_end_ms);
        let load_intervals = compute_intervals(record, &latencies, &landed);
        let compute_rate =
            |count: usize| compute_ratio(count as f64, load_duration_s).unwrap_or(0.0);
        let attempts = rows
            .iter()
            .flat_map(|row| &row.submissions)
            .flat_map(|submission| &submission.attempts);
        let answered = attempts
            .filter(|attempt| matches!(attempt.answer, Answer::Admitted | Answer::Overloaded));
        let send_delay_s: Percentiles = rows
            .iter()
            .filter(|row| !row.was_deferred)
            .copied()
            .map(get_send_delay_ms)
            .collect();
        let healthy_latencies = rows
            .iter()
            .zip(&latencies)
            .filter_map(|(row, &latency)| is_healthy_row(record, row).then_some(latency))
            .collect_vec();
        let replaced_rows = rows.iter().copied().filter(|row| row.get_revision() > 0);
        Self {
            submitted_count: rows.len(),
            landed_count: count_rows(Outcome::Landed),
            refused_count: count_rows(Outcome::Refused),
            expired_count: count_rows(Outcome::Expired),
            unresolved_count: count_rows(Outcome::Unresolved),
            unrecorded_count: count_rows(Outcome::Unrecorded),
            witnessed_count: count_rows_with_attempt(rows, |_, attempt| {
                attempt.answer == Answer::Unrecorded
            }),
            failover_count: count_rows_with_attempt(rows, |submission, attempt| {
                attempt.answer == Answer::Admitted && attempt.node != submission.entry_node
            }),
            resent_count: count_rows_with_attempt(rows, |submission, _| submission.is_resend),
            replaced_count: replaced_rows.clone().count(),
            landed_replacement_count: replaced_rows.filter_map(RowRecord::find_landing).count(),
            failed_count: count_rows_with_attempt(rows, |_, attempt| {
                matches!(attempt.final_status, Some(ReportedStatus::Failed { .. }))
            }),
            deferred_count: rows.iter().filter(|row| row.was_deferred).count(),
            unavailable_count: count_rows_with_attempt(rows, |_, attempt| {
                attempt.answer == Answer::Unavailable
            }),
            unanswered_count: count_rows_with_attempt(rows, |_, attempt| {
                is_unanswered(record, attempt)
            }),
            admitted_latency_s: rows
                .iter()
                .filter(|row| !was_revision_refused(row, row.get_revision()))
                .map(|row| timeline.get_revision_latency_ms(row, row.get_revision()))
                .collect(),
            landed_bytes: landed.iter().map(|row| u64::from(row.size_bytes)).sum(),
            unspent_output_growth: landed.iter().map(|row| i64::from(row.output_growth)).sum(),
            offered_tx_per_s: compute_rate(rows.len()),
            landed_tx_per_s: compute_rate(
                landed
                    .iter()
                    .filter(|row| row.forged_ms <= load_end_ms)
                    .count(),
            ),
            latency_s: latencies.iter().copied().collect(),
            landed_latency_s: latencies.iter().copied().filter(Option::is_some).collect(),
            healthy_node_row_count: healthy_latencies.len(),
            healthy_node_latency_s: healthy_latencies.into_iter().collect(),
            latency_by_kind_s: latencies_by_kind
                .into_iter()
                .map(|(kind, samples)| (kind.to_string(), samples.into_iter().collect()))
                .collect(),
            confirmation_latency_s: rows
                .iter()
                .map(|row| timeline.get_confirmation_latency_ms(row, 0))
                .collect(),
            // A reduced record rounds the times, and its backup hosts send late by design.
            is_generator_limited: !record.is_reduced && send_delay_s.p99 > Some(MAX_SEND_DELAY_S),
            send_delay_s,
            answer_latency_s: answered
                .map(|attempt| Some(attempt.answered_ms.saturating_sub(attempt.sent_ms)))
                .collect(),
            within_60_s_fraction: compute_ratio(on_time_count as f64, rows.len() as f64),
            ranking_block_fraction: compute_ratio(
                landed.iter().filter(|row| row.is_in_body).count() as f64,
                landed.len() as f64,
            ),
            withdrawn_inclusion_fraction: record.withdrawn_rows.as_ref().and_then(|indexes| {
                let rows = indexes.iter().map(|&index| &record.rows[index as usize]);
                compute_ratio(
                    rows.filter_map(RowRecord::find_landing).count() as f64,
                    landed.len() as f64,
                )
            }),
            peak_minute_landed_tx_per_s: compute_peak_minute_rate(&load_intervals),
            load_intervals,
        }
    }
}

/// False for the rows of the nodes that a fault targets, and for a row that was invalid during a
/// partition: a wallet may spend change that only the other side has seen.
pub(super) fn is_healthy_row(record: &RunRecord, row: &RowRecord) -> bool {
    let is_target = |node: u16| {
        record
            .faults
            .iter()
            .any(|fault| fault.nodes.binary_search(&node.into()).is_ok())
    };
    let lacks_input = |attempt: &Attempt| {
        attempt.answer == Answer::Invalid
            && record.faults.iter().any(|fault| {
                fault.kind == FaultKind::Partition
                    && (fault.start_ms..fault.end_ms).contains(&attempt.sent_ms)
            })
    };
    let is_healthy = |submission: &Submission| {
        submission.is_resend
            || (!is_target(submission.entry_node) && !submission.attempts.iter().any(lacks_input))
    };
    row.submissions.iter().all(is_healthy)
}

/// Whether `attempt` got no response, although no fault had stopped its node.
fn is_unanswered(record: &RunRecord, attempt: &Attempt) -> bool {
    attempt.answer == Answer::NoResponse
        && !record.faults.iter().any(|fault| {
            (fault.kind.is_crash() || fault.kind == FaultKind::Pause)
                && fault.nodes.contains(&attempt.node.into())
                && fault.start_ms <= attempt.answered_ms
                && attempt.sent_ms <= fault.end_ms
        })
}

fn count_rows_with_attempt(
    rows: &[&RowRecord],
    is_selected: impl Fn(&Submission, &Attempt) -> bool,
) -> usize {
    let has_attempt = |submission: &Submission| {
        submission
            .attempts
            .iter()
            .any(|attempt| is_selected(submission, attempt))
    };
    rows.iter()
        .filter(|row| row.submissions.iter().any(has_attempt))
        .count()
}

fn find_landing(plan: &NetworkPlan, record: &RunRecord, row: &RowRecord) -> Option<LandedRow> {
    row.submissions.iter().find_map(|submission| {
        let landing = submission.landing?;
        let block = record.chain.get(landing.position.height as usize - 1)?;
        Some(LandedRow {
            forged_ms: plan.get_slot_start_ms(block.point.slot),
            size_bytes: submission.size_bytes,
            output_growth: row.effects.output_growth,
            is_in_body: landing.is_in_body,
        })
    })
}

fn compute_peak_minute_rate(intervals: &[LoadInterval]) -> f64 {
    let minutes = intervals.windows(intervals.len().min((60_000 / INTERVAL_MS) as usize));
    let rates = minutes.map(|minute| {
        minute
            .iter()
            .map(|interval| interval.landed_tx_per_s)
            .sum::<f64>()
            / minute.len() as f64
    });
    rates.fold(0.0, f64::max)
}

fn get_send_delay_ms(row: &RowRecord) -> Option<RunTime> {
    Some(
        row.submissions
            .first()?
            .attempts
            .first()?
            .sent_ms
            .saturating_sub(row.scheduled_ms),
    )
}

fn compute_intervals(
    record: &RunRecord,
    latencies: &[Option<RunTime>],
    landed: &[LandedRow],
) -> Vec<LoadInterval> {
    let get_index = |time_ms: RunTime| time_ms.saturating_sub(LOAD_START_MS) / INTERVAL_MS;
    let compute_rate = |count: usize| count as f64 / convert_to_seconds(INTERVAL_MS);
    let indexes = record
        .iter_counted_rows()
        .map(|row| get_index(row.scheduled_ms));
    let mut latencies_by_index = indexes.zip(latencies.iter().copied()).into_group_map();
    let landed_counts = landed.iter().counts_by(|row| get_index(row.forged_ms));
    let create_interval = |index| {
        let latencies = latencies_by_index.remove(&index).unwrap_or_default();
        LoadInterval {
            start_s: convert_to_seconds(index * INTERVAL_MS),
            offered_tx_per_s: compute_rate(latencies.len()),
            landed_tx_per_s: compute_rate(landed_counts.get(&index).copied().unwrap_or(0)),
            missed_tx_per_s: compute_rate(
                latencies.iter().filter(|latency| latency.is_none()).count(),
            ),
            landed_latency_s: latencies.into_iter().filter(Option::is_some).collect(),
        }
    };
    (0..=get_index(record.end_ms))
        .map(create_interval)
        .collect()
}
