//! A node that reports itself ready does not answer every submission with 503.

use itertools::Itertools;

use super::{EVENT_DELAY_MS, History};
use crate::{
    checker::findings::{Findings, Promise},
    record::{Answer, RunTime},
};

/// A single 503 may concern only its transaction, and readiness is probed once per second.
const MAX_UNAVAILABLE_MS: RunTime = 2 * EVENT_DELAY_MS;
/// The least number of rows among the answers of such a period.
const MIN_ROW_COUNT: usize = 3;

pub(super) fn check_readiness(history: &History, findings: &mut Findings) {
    let mut answers_by_node = vec![Vec::new(); history.record.nodes.len()];
    for row in &history.record.rows {
        for attempt in row
            .submissions
            .iter()
            .flat_map(|submission| &submission.attempts)
        {
            let unavailable_row = (attempt.answer == Answer::Unavailable).then_some(row.row_index);
            answers_by_node[usize::from(attempt.node)].push((attempt.answered_ms, unavailable_row));
        }
    }
    for node in history.iter_honest_nodes() {
        let answers = &mut answers_by_node[node];
        answers.sort_unstable();
        let is_continuous = |left: &(RunTime, Option<u32>), right: &(RunTime, Option<u32>)| {
            left.1.and(right.1).is_some()
                && history.was_ready_with_history(node, left.0..right.0 + 1)
        };
        for refusals in answers.chunk_by(is_continuous) {
            let period = refusals[0].0..refusals[refusals.len() - 1].0;
            if period.end - period.start > MAX_UNAVAILABLE_MS
                && refusals.iter().unique_by(|answer| answer.1).count() >= MIN_ROW_COUNT
            {
                let is_conclusive = !history.record.has_driver_stall(period.clone());
                findings.add_finding(Promise::ReadyNodeAdmits, is_conclusive, format_args!(
                    "node {node} was ready during {period:?} ms, but answered all {} submissions with 503", refusals.len()
                ));
            }
        }
    }
}
