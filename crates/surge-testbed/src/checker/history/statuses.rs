//! Every submission is refused or pending, and every status agrees with the chain.

use std::collections::HashMap;

use itertools::Itertools;
use surge_ledger::TransactionId;

use super::{
    EVENT_DELAY_MS, History,
    status_answer::{ChainBounds, StatusAnswer, get_answer_period},
    stops_process,
};
use crate::{
    checker::findings::{Findings, Promise},
    client::is_honest,
    record::{Answer, ReportedStatus, RowRecord, StatusSample, Submission},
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
        .map(|sample| (sample.transaction_id, None))
        .collect();
    for row in &record.rows {
        check_row(history, row, findings);
        for submission in &row.submissions {
            check_final_statuses(history, row, submission, &final_bounds, findings);
            if let Some(sampled_row) = sampled.get_mut(&submission.transaction_id) {
                *sampled_row = Some(row);
            }
        }
    }
    check_samples(history, &sampled, findings);
}

fn check_row(history: &History, row: &RowRecord, findings: &mut Findings) {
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
        Ok(None) if row.was_deferred && row.iter_attempts().next().is_none() => {}
        Ok(None) => {
            let mut attempts = row
                .submissions
                .iter()
                .flat_map(|submission| &submission.attempts);
            if attempts.all(|attempt| attempt.answer == Answer::NoResponse) {
                let is_conclusive = row.iter_attempts().any(|attempt| {
                    !history
                        .record
                        .has_driver_stall(attempt.sent_ms..attempt.answered_ms)
                });
                findings.add_finding(
                    Promise::RefusedOrPending,
                    is_conclusive,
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
    row: &RowRecord,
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
                sent_ms: history.record.final_query_ms,
                at_ms,
                row,
                submission,
                status,
                bounds,
            }
            .check_status(history, findings);
        } else if !history.has_fault(node, at_ms, at_ms, stops_process) {
            let is_conclusive = !history
                .record
                .has_driver_stall(history.record.final_query_ms..at_ms);
            findings.add_finding(Promise::PendingKeepsStatus, is_conclusive, format_args!(
                "node {node} admitted transaction {} at {} ms, but did not answer the final status query",
                submission.transaction_id, attempt.answered_ms
            ));
        }
    }
}

/// The newest status of each transaction on each node, and whether a 400 has followed it.
type LatestSamples = HashMap<(u16, TransactionId), (StatusSample, bool)>;

fn check_samples(
    history: &History,
    rows: &HashMap<TransactionId, Option<&RowRecord>>,
    findings: &mut Findings,
) {
    let mut latest = LatestSamples::new();
    for &sample in &history.record.status_samples {
        let StatusSample {
            at_ms,
            transaction_id: id,
            status,
            ..
        } = sample;
        let node = usize::from(sample.node);
        let Some(row) = rows[&id].filter(|_| is_honest(&history.record.faults, node)) else {
            continue;
        };
        let copies = row
            .submissions
            .iter()
            .filter(|copy| copy.transaction_id == id);
        let is_admitted = |copy: &&Submission| {
            copy.attempts
                .iter()
                .any(|attempt| (attempt.node, attempt.answer) == (sample.node, Answer::Admitted))
        };
        if let Some(submission) = copies.rev().max_by_key(is_admitted) {
            let bounds = ChainBounds::during(
                history,
                node,
                get_answer_period(history, sample.sent_ms..at_ms),
            );
            StatusAnswer {
                node,
                sent_ms: sample.sent_ms,
                at_ms,
                row,
                submission,
                status,
                bounds,
            }
            .check_status(history, findings);
        }
        check_parents(history, row, sample, &latest, findings);
        match latest.get_mut(&(sample.node, id)) {
            Some((_, was_rejected)) if status == ReportedStatus::Rejected => {
                *was_rejected = true;
                continue;
            }
            // The node may have answered overlapping queries in the other order.
            Some((previous, _)) if sample.sent_ms < previous.at_ms => continue,
            Some(&mut (previous, was_rejected)) => {
                check_transition(history, previous, was_rejected, sample, findings)
            }
            None => {}
        }
        latest.insert((sample.node, id), (sample, false));
    }
}

fn check_transition(
    history: &History,
    previous: StatusSample,
    was_rejected: bool,
    sample: StatusSample,
    findings: &mut Findings,
) {
    let StatusSample {
        node,
        at_ms,
        transaction_id: id,
        status,
        ..
    } = sample;
    let has_lost_disk = history.has_fault(node.into(), previous.at_ms, at_ms, |kind| {
        kind.is_disk_loss()
    });
    let promise = match (previous.status.ignore_failure(), status) {
        (ReportedStatus::Pending, ReportedStatus::Pending)
            if was_rejected && at_ms <= previous.at_ms + EVENT_DELAY_MS =>
        {
            Promise::AnswersAgree
        }
        _ if previous.status == status => return,
        (ReportedStatus::Confirmed(_), _) => Promise::ConfirmedIsFinal,
        (ReportedStatus::Expired { is_final: true }, _) if !has_lost_disk => {
            Promise::FinalExpiryHolds
        }
        _ => return,
    };
    findings.add_violation(promise, format_args!(
        "node {node} reported transaction {id} as {:?} at {} ms, and as {status:?} at {at_ms} ms; answered 400 in between: {was_rejected}", previous.status, previous.at_ms
    ));
}

/// Checks that one answer does not call a transaction pending and its parent expired.
fn check_parents(
    history: &History,
    row: &RowRecord,
    sample: StatusSample,
    latest: &LatestSamples,
    findings: &mut Findings,
) {
    let (node, at_ms, id) = (sample.node, sample.at_ms, sample.transaction_id);
    let parents = row
        .effects
        .parent_rows
        .iter()
        .filter(|_| sample.status == ReportedStatus::Pending);
    for parent_id in parents.filter_map(|&parent| {
        Some(
            history.record.rows[parent as usize]
                .submissions
                .last()?
                .transaction_id,
        )
    }) {
        if let Some((parent, _)) = latest.get(&(node, parent_id))
            && (parent.sent_ms, parent.at_ms) == (sample.sent_ms, at_ms)
            && matches!(parent.status, ReportedStatus::Expired { .. })
        {
            findings.add_violation(Promise::AnswersAgree, format_args!(
                "at {at_ms} ms, node {node} reported transaction {id} as pending and its parent {parent_id} as expired"
            ));
        }
    }
}
