//! What became of each row of a finished run, and how long its client waited.

use foldhash::HashMap;
use serde::Serialize;

use super::submission::has_stayed_invalid;
use crate::record::{
    Answer, BlockPoint, NodeEventKind, NodeRecord, ReportedStatus, RowRecord, RunRecord, RunTime,
    Submission,
};

/// What became of a row. Everything but `Landed` and `Superseded` is a miss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The winning chain applies one of the row's transactions.
    Landed,
    /// See [`RowRecord::is_superseded`].
    Superseded,
    /// No node admitted any of its first revision, even if a replacement landed.
    Refused,
    /// A node reports one of them as expired.
    Expired,
    /// Admitted, but neither landed nor expired when the run ended.
    Unresolved,
    /// No record has an answer to it, or shows that it landed.
    Unrecorded,
}

impl Outcome {
    /// Classifies `row`.
    pub fn of_row(row: &RowRecord) -> Self {
        let mut attempts = row
            .submissions
            .iter()
            .flat_map(|submission| &submission.attempts);
        if row.is_superseded {
            Self::Superseded
        } else if was_revision_refused(row, 0) {
            Self::Refused
        } else if row.find_landing().is_some() {
            Self::Landed
        } else if attempts.clone().next().is_none() {
            Self::Unrecorded
        } else if attempts
            .any(|attempt| matches!(attempt.final_status, Some(ReportedStatus::Expired { .. })))
        {
            Self::Expired
        } else {
            Self::Unresolved
        }
    }
}

/// Returns whether every first transaction of `row` was refused before any node admitted it.
pub(super) fn was_refused(row: &RowRecord) -> bool {
    has_final_refusal(row, 0)
}

/// Returns whether `revision` of a finished `row` was refused, or no node admitted the row at all.
pub fn was_revision_refused(row: &RowRecord, revision: u8) -> bool {
    let is_unadmitted = (row.was_deferred || row.iter_attempts().next().is_some())
        && row.find_landing().is_none()
        && !row.submissions.iter().any(Submission::is_admitted);
    is_unadmitted || has_final_refusal(row, revision)
}

/// Returns whether every transaction of `revision` was refused before any node admitted it.
fn has_final_refusal(row: &RowRecord, revision: u8) -> bool {
    let submissions = row.submissions.iter();
    submissions
        .filter(|submission| submission.revision == revision)
        .all(|submission| {
            let attempts = submission.attempts.iter();
            attempts
                .take_while(|attempt| attempt.answer != Answer::Admitted)
                .any(|attempt| attempt.answer == Answer::Overloaded || has_stayed_invalid(attempt))
        })
}

/// Times by node and then by height minus one.
type BlockTimes = Vec<Vec<Option<RunTime>>>;

/// When each node first reported each block of the winning chain as adopted, executed and confirmed.
pub struct Timeline {
    adoptions: BlockTimes,
    executions: BlockTimes,
    confirmations: BlockTimes,
}

impl Timeline {
    /// Indexes the events of `record`.
    pub fn new(record: &RunRecord) -> Self {
        let index_events = |get_point: fn(&NodeEventKind) -> Option<&BlockPoint>| -> BlockTimes {
            let index_node = |node: &NodeRecord| {
                let mut times = vec![None; record.chain.len()];
                for event in &node.events {
                    if let Some(point) = get_point(&event.kind)
                        && let Some(index) = (point.height as usize).checked_sub(1)
                        && record
                            .chain
                            .get(index)
                            .is_some_and(|block| block.point == *point)
                    {
                        // An event about a block also covers its ancestors.
                        let ancestors = times[..=index].iter_mut().rev();
                        for time in ancestors.take_while(|time| time.is_none()) {
                            *time = Some(event.at_ms);
                        }
                    }
                }
                times
            };
            record.nodes.iter().map(index_node).collect()
        };
        let indexes: HashMap<_, _> = record
            .chain
            .iter()
            .map(|block| block.point.hash)
            .zip(0..)
            .collect();
        let index_adoptions = |node: &NodeRecord| {
            let mut times = vec![None; record.chain.len()];
            for (hash, at_ms) in node.adoptions.iter().rev() {
                if let Some(&index) = indexes.get(hash) {
                    times[index] = Some(*at_ms);
                }
            }
            times
        };
        Self {
            adoptions: record.nodes.iter().map(index_adoptions).collect(),
            executions: index_events(|event| match event {
                NodeEventKind::Block { point, .. } => Some(point),
                _ => None,
            }),
            confirmations: index_events(|event| match event {
                NodeEventKind::Confirmation(point) => Some(point),
                _ => None,
            }),
        }
    }

    /// Returns the time at which `node` first adopted the winning block at `height`.
    pub fn get_adoption_time(&self, node: usize, height: u64) -> Option<RunTime> {
        let times = [
            self.adoptions[node][height as usize - 1],
            self.get_execution_time(node, height),
        ];
        times.into_iter().flatten().min()
    }

    /// Returns the time at which `node` first reported the winning block at `height`.
    pub fn get_execution_time(&self, node: usize, height: u64) -> Option<RunTime> {
        self.executions[node][height as usize - 1]
    }

    /// Returns the time from the scheduled submission until a node that one of the row's clients
    /// used reported the transaction included in the block that won. `None` is a miss.
    pub fn get_latency_ms(&self, row: &RowRecord) -> Option<RunTime> {
        self.get_revision_latency_ms(row, 0)
    }

    /// Like [`Self::get_latency_ms`], but a refusal before `revision` is no miss.
    pub fn get_revision_latency_ms(&self, row: &RowRecord, revision: u8) -> Option<RunTime> {
        compute_latency_ms(&self.executions, row, revision)
    }

    /// Like [`Self::get_revision_latency_ms`], until such a node reported the block confirmed.
    pub fn get_confirmation_latency_ms(&self, row: &RowRecord, revision: u8) -> Option<RunTime> {
        compute_latency_ms(&self.confirmations, row, revision)
    }
}

fn compute_latency_ms(times: &BlockTimes, row: &RowRecord, revision: u8) -> Option<RunTime> {
    if was_revision_refused(row, revision) {
        return None;
    }
    let get_report_time = |submission: &Submission| {
        let index = (submission.landing?.position.height as usize).checked_sub(1)?;
        // A client whose admission was lost with the response watches the last node that it tried.
        let admissions = submission
            .attempts
            .iter()
            .filter(|attempt| attempt.answer == Answer::Admitted);
        let watched = admissions.chain(submission.attempts.last());
        watched
            .filter_map(|attempt| {
                Some((*times[usize::from(attempt.node)].get(index)?)?.max(attempt.answered_ms))
            })
            .min()
    };
    let reported_ms = row.submissions.iter().filter_map(get_report_time).min()?;
    Some(reported_ms.saturating_sub(row.scheduled_ms))
}
