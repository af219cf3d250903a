//! Every submission is refused or pending, and every status agrees with the chain.

use std::collections::HashMap;

use itertools::Itertools;
use surge_ledger::TransactionId;

use super::{EVENT_DELAY_MS, History, stops_process, timeline::Period};
use crate::{
    checker::findings::{Findings, Promise},
    client::{REQUEST_TIMEOUT, is_honest},
    record::{
        Answer, Mode, Position, ReportedStatus, RowRecord, RunTime, Submission, convert_to_run_time,
    },
};

pub(super) fn check_transactions(history: &History, findings: &mut Findings) {
    let record = history.record;
    let get_final_bounds = |node: usize| {
        let is_checked =
            is_honest(&record.faults, node) && record.nodes[node].truncated_at_ms.is_none();
        is_checked.then(|| ChainBounds::at_end(history, node))
    };
    let final_bounds: Vec<_> = (0..record.nodes.len()).map(get_final_bounds).collect();
    let mut sampled: HashMap<_, _> = record
        .status_samples
        .iter()
        .map(|sample| (sample.transaction_id, Vec::new()))
        .collect();
    for row in &record.rows {
        check_row(row, findings);
        for submission in &row.submissions {
            check_final_statuses(history, submission, &final_bounds, findings);
            if let Some(copies) = sampled.get_mut(&submission.transaction_id) {
                copies.push(submission);
            }
        }
    }
    check_samples(history, &sampled, findings);
}

fn check_row(row: &RowRecord, findings: &mut Findings) {
    let index = row.row_index;
    let landed = row
        .submissions
        .iter()
        .filter(|submission| submission.landing.is_some());
    match landed
        .map(|submission| submission.transaction_id)
        .dedup()
        .at_most_one()
    {
        Err(ids) => findings.add_violation(
            Promise::NoDoubleSpend,
            format_args!(
                "the conflicting transactions {} of row {index} all landed",
                ids.format(", ")
            ),
        ),
        Ok(Some(id)) => {
            let copies = row
                .submissions
                .iter()
                .filter(|copy| copy.transaction_id == id);
            let mut attempts = copies.flat_map(|copy| &copy.attempts).peekable();
            if attempts.peek().is_some()
                && !attempts.any(|attempt| {
                    matches!(
                        attempt.answer,
                        Answer::Admitted | Answer::NoResponse | Answer::Unrecorded
                    )
                })
            {
                findings.add_violation(
                    Promise::RefusedOrPending,
                    format_args!(
                        "transaction {id} of row {index} was refused in every attempt, but landed"
                    ),
                );
            }
        }
        Ok(None) => {
            let mut attempts = row
                .submissions
                .iter()
                .flat_map(|submission| &submission.attempts);
            if attempts.all(|attempt| attempt.answer == Answer::NoResponse) {
                findings.add_violation(
                    Promise::RefusedOrPending,
                    format_args!(
                        "no node answered row {index}, which was due at {} ms",
                        row.scheduled_ms
                    ),
                );
            }
        }
    }
}

/// `bounds` has one entry per node, which is `None` for a Byzantine one or a truncated record.
fn check_final_statuses(
    history: &History,
    submission: &Submission,
    bounds: &[Option<ChainBounds>],
    findings: &mut Findings,
) {
    let at_ms = history.record.end_ms;
    for attempt in submission
        .attempts
        .iter()
        .filter(|attempt| attempt.answer == Answer::Admitted)
    {
        let node = usize::from(attempt.node);
        let Some(bounds) = bounds[node] else { continue };
        if let Some(status) = attempt.final_status {
            StatusAnswer {
                node,
                at_ms,
                submission,
                status,
                bounds,
            }
            .check_status(history, findings);
        } else if !history.has_fault(node, at_ms, at_ms, stops_process) {
            findings.add_violation(Promise::PendingKeepsStatus, format_args!(
                "node {node} admitted transaction {} at {} ms, but did not answer the final status query",
                submission.transaction_id, attempt.answered_ms
            ));
        }
    }
}

fn check_samples(
    history: &History,
    submissions: &HashMap<TransactionId, Vec<&Submission>>,
    findings: &mut Findings,
) {
    let mut previous_samples = HashMap::new();
    for sample in history
        .record
        .status_samples
        .iter()
        .filter(|sample| is_honest(&history.record.faults, sample.node.into()))
    {
        let (node, at_ms, id, status) = (
            usize::from(sample.node),
            sample.at_ms,
            sample.transaction_id,
            sample.status,
        );
        let is_sent_to_node = |copy: &&&Submission| {
            copy.attempts
                .iter()
                .any(|attempt| attempt.node == sample.node)
        };
        if let Some(submission) = submissions[&id].iter().find(is_sent_to_node) {
            let bounds = ChainBounds::during(history, node, get_answer_period(history, at_ms));
            StatusAnswer {
                node,
                at_ms,
                submission,
                status,
                bounds,
            }
            .check_status(history, findings);
        }
        let Some(previous) = previous_samples
            .insert((node, id), sample)
            .filter(|previous| previous.status != status)
        else {
            continue;
        };
        let has_lost_disk =
            history.has_fault(node, previous.at_ms, at_ms, |kind| kind.is_disk_loss());
        let promise = match previous.status {
            ReportedStatus::Confirmed(_) => Promise::ConfirmedIsFinal,
            ReportedStatus::Expired { is_final: true } if !has_lost_disk => {
                Promise::FinalExpiryHolds
            }
            _ => continue,
        };
        findings.add_violation(promise, format_args!(
            "node {node} reported transaction {id} as {:?} at {} ms, and as {status:?} at {at_ms} ms", previous.status, previous.at_ms
        ));
    }
}

/// Returns the period whose events describe the chain behind an answer that arrived at `at_ms`.
fn get_answer_period(history: &History, at_ms: RunTime) -> Period {
    let max_age_ms = match history.record.mode {
        Mode::Processes => convert_to_run_time(REQUEST_TIMEOUT),
        Mode::Simulation => 1,
    };
    at_ms.saturating_sub(max_age_ms)..at_ms + EVENT_DELAY_MS
}

/// What is certain about a node's chain at the time of an answer.
#[derive(Clone, Copy, Debug)]
struct ChainBounds {
    /// Of blocks shared with the winning chain.
    min_common_height: u64,
    min_confirmed_height: u64,
    max_confirmed_height: u64,
}

impl ChainBounds {
    fn during(history: &History, node: usize, period: Period) -> Self {
        let timeline = &history.timelines[node];
        let may_lack_events = period.end > history.get_observation_end(node)
            || history.has_fault(node, period.start, period.end, stops_process);
        Self {
            min_confirmed_height: timeline.get_state(period.start).max_confirmed_height,
            max_confirmed_height: if may_lack_events {
                u64::MAX
            } else {
                timeline.get_state(period.end).max_confirmed_height
            },
            min_common_height: timeline
                .iter_states(period)
                .map(|(state, _)| state.common_height)
                .min()
                .unwrap_or(0),
        }
    }

    /// On processes, the final queries have no recorded time. They begin at the drain's deadline,
    /// or once the observed nodes have confirmed all that landed.
    fn at_end(history: &History, node: usize) -> Self {
        let record = history.record;
        if record.mode == Mode::Simulation {
            return Self::during(history, node, get_answer_period(history, record.end_ms));
        }
        let height = history.timelines[node]
            .get_state(record.end_ms.min(history.plan.drain_deadline_ms()))
            .max_confirmed_height;
        // A host also queries the nodes of other hosts, which may confirm a moment after its own.
        let min_confirmed_height = if record.is_reduced { 0 } else { height };
        Self {
            min_common_height: height,
            min_confirmed_height,
            max_confirmed_height: u64::MAX,
        }
    }
}

/// One answer to a status query.
struct StatusAnswer<'a> {
    node: usize,
    at_ms: RunTime,
    submission: &'a Submission,
    status: ReportedStatus,
    bounds: ChainBounds,
}

impl StatusAnswer<'_> {
    fn check_status(&self, history: &History, findings: &mut Findings) {
        if let Some(promise) = self.find_broken_promise(history) {
            findings.add_violation(promise, format_args!(
                "node {} reported transaction {} as {:?} at {} ms; it admitted it at {} ms, had {} winning blocks and had confirmed {}; the position on the winning chain is {:?}",
                self.node, self.submission.transaction_id, self.status, self.at_ms, self.get_admission_time(),
                self.bounds.min_common_height, self.bounds.min_confirmed_height, self.submission.landing.map(|landing| landing.position)
            ));
        }
    }

    /// Returns the time at which the last request that the node had admitted by then was sent.
    fn get_admission_time(&self) -> RunTime {
        let mut attempts = self.submission.attempts.iter();
        let admission = attempts.rfind(|attempt| {
            usize::from(attempt.node) == self.node
                && attempt.answer == Answer::Admitted
                && attempt.answered_ms <= self.at_ms
        });
        admission.map_or(0, |attempt| attempt.sent_ms)
    }

    fn find_broken_promise(&self, history: &History) -> Option<Promise> {
        let landing = self.submission.landing.map(|landing| landing.position);
        let has_landed_by =
            |height| landing.is_some_and(|position| u64::from(position.height) <= height);
        // A reduced record keeps the differences between indexes only for the final statuses.
        let has_index = !history.record.is_reduced || self.at_ms == history.record.end_ms;
        let is_landing = |reported: Position| {
            landing.is_some_and(|position| {
                position.height == reported.height
                    && (!has_index || position.index == reported.index)
            })
        };
        match self.status {
            ReportedStatus::Confirmed(position) if !is_landing(position) => {
                Some(Promise::ConfirmedIsFinal)
            }
            ReportedStatus::Confirmed(_) => (!has_landed_by(self.bounds.max_confirmed_height))
                .then_some(Promise::StatusIsCorrect),
            ReportedStatus::Expired { is_final: true } if landing.is_some() => {
                Some(Promise::FinalExpiryHolds)
            }
            _ if has_landed_by(self.bounds.min_confirmed_height) => Some(Promise::ConfirmedIsFinal),
            ReportedStatus::Included(position) if is_landing(position) => None,
            _ if has_landed_by(self.bounds.min_common_height) => Some(Promise::StatusIsCorrect),
            ReportedStatus::Included(position) => (u64::from(position.height)
                <= self.bounds.min_common_height)
                .then_some(Promise::StatusIsCorrect),
            ReportedStatus::Unknown | ReportedStatus::Unavailable => {
                let has_lost_disk =
                    history.has_fault(self.node, self.get_admission_time(), self.at_ms, |kind| {
                        kind.is_disk_loss()
                    });
                (!has_lost_disk).then_some(Promise::PendingKeepsStatus)
            }
            ReportedStatus::Pending | ReportedStatus::Expired { .. } => None,
        }
    }
}
