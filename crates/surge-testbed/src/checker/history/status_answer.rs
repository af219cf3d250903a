//! Judges one answer about a transaction against the chain.

use std::time::Duration;

use surge_client::REQUEST_TIMEOUT;
use surge_ledger::ProtocolVersion;

use super::{EVENT_DELAY_MS, History, stops_process, timeline::Period};
use crate::{
    checker::findings::{Findings, Promise},
    record::{
        Answer, Mode, Position, ReportedStatus, RowRecord, RunTime, Submission, convert_to_run_time,
    },
    workload::RowKind,
};

/// A node may assert an absence on evidence that is this many checkpoint rounds old.
const MAX_EVIDENCE_AGE_ROUNDS: u64 = 3;
/// Shorter rounds count as this long, because they do not shorten the lifetime of evidence.
const MIN_EVIDENCE_ROUND_MS: u64 = 5_000;
/// Time in which a node must make an expiry final after it has confirmed the deciding block.
const FINAL_EXPIRY_TIMEOUT_MS: RunTime = 20_000;

/// Returns the period whose events describe the chain behind the answer to a query that lasted for `query`.
pub(super) fn get_answer_period(history: &History, query: Period) -> Period {
    let start_ms = match history.record.mode {
        Mode::Processes => query
            .end
            .saturating_sub(convert_to_run_time(REQUEST_TIMEOUT))
            .min(query.start.saturating_sub(EVENT_DELAY_MS)),
        Mode::Simulation => query.end.saturating_sub(1),
    };
    start_ms..query.end + EVENT_DELAY_MS
}

/// Bounds on a node's chain at the time of an answer.
#[derive(Clone, Copy, Debug)]
pub(super) struct ChainBounds {
    /// Of blocks shared with the winning chain.
    min_common_height: u64,
    min_confirmed_height: u64,
    max_confirmed_height: u64,
}

impl ChainBounds {
    /// Assumes that the node reported every change within [`EVENT_DELAY_MS`].
    pub fn during(history: &History, node: usize, period: Period) -> Self {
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

    /// Assumes only the order of the node's events.
    fn from_event_order(history: &History, node: usize, query: Period) -> Self {
        let (states, is_complete) = history.timelines[node].list_possible_states(query);
        Self {
            min_common_height: states
                .iter()
                .map(|state| state.common_height)
                .min()
                .unwrap_or(0),
            min_confirmed_height: states[0].max_confirmed_height,
            max_confirmed_height: states
                .last()
                .filter(|_| is_complete)
                .map_or(u64::MAX, |state| state.max_confirmed_height),
        }
    }

    /// On processes, only the start of the final queries is recorded.
    pub fn at_end(history: &History, node: usize) -> Self {
        let record = history.record;
        if record.mode == Mode::Simulation {
            return Self::during(
                history,
                node,
                get_answer_period(history, record.end_ms..record.end_ms),
            );
        }
        let height = history.timelines[node]
            .get_state(record.final_query_ms)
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
pub(super) struct StatusAnswer<'a> {
    pub node: usize,
    pub sent_ms: RunTime,
    pub at_ms: RunTime,
    pub row: &'a RowRecord,
    pub submission: &'a Submission,
    pub status: ReportedStatus,
    pub bounds: ChainBounds,
}

impl StatusAnswer<'_> {
    pub fn check_status(&self, history: &History, findings: &mut Findings) {
        if let Some(promise) = self.find_broken_promise(history) {
            findings.add_finding(promise, self.is_conclusive(history), format_args!(
                "node {} reported transaction {} as {:?} at {} ms; it admitted it at {:?} ms, had {} winning blocks and had confirmed {}; the position on the winning chain is {:?}",
                self.node, self.submission.transaction_id, self.status, self.at_ms, self.get_admission_time(history),
                self.bounds.min_common_height, self.bounds.min_confirmed_height, self.submission.landing.map(|landing| landing.position)
            ));
        }
    }

    /// Whether the answer is wrong even if the node's events were late, or the recorded chain is short.
    fn is_conclusive(&self, history: &History) -> bool {
        if history.record.mode == Mode::Simulation {
            return true;
        }
        let bounds = ChainBounds::from_event_order(history, self.node, self.sent_ms..self.at_ms);
        match self.status.ignore_failure() {
            ReportedStatus::Confirmed(position)
                if position.height as usize > history.record.chain.len()
                    && self.submission.landing.is_none() =>
            {
                u64::from(position.height) > bounds.max_confirmed_height
            }
            _ => Self { bounds, ..*self }
                .find_broken_promise(history)
                .is_some(),
        }
    }

    /// Whether the answer claims a success for a failed script, or the reverse.
    fn has_wrong_outcome(&self, history: &History) -> bool {
        let replayed_failure = self.submission.landing.and_then(|landing| {
            let block = history
                .record
                .replayed_blocks
                .get(landing.position.height as usize - 1)?;
            Some(
                block
                    .failed_indexes
                    .binary_search(&landing.position.index)
                    .is_ok(),
            )
        });
        let has_failed = replayed_failure.unwrap_or(self.row.kind == RowKind::Forfeiture);
        match self.status {
            ReportedStatus::Included(_) | ReportedStatus::Confirmed(_) => has_failed,
            ReportedStatus::Failed { .. } => !has_failed,
            _ => false,
        }
    }

    /// Returns the time at which the last request that the node had admitted before the query was sent.
    fn get_admission_time(&self, history: &History) -> Option<RunTime> {
        let mut attempts = self.submission.attempts.iter();
        let admission = attempts.rfind(|attempt| {
            usize::from(attempt.node) == self.node
                && attempt.answer == Answer::Admitted
                && (attempt.answered_ms <= self.sent_ms || self.at_ms == history.record.end_ms)
        });
        admission.map(|attempt| attempt.sent_ms)
    }

    /// Whether the network confirmed the transaction before any evidence that the node may rely on.
    fn was_confirmed_before_evidence(&self, history: &History) -> bool {
        let max_age_ms = (MAX_EVIDENCE_AGE_ROUNDS
            * history
                .consensus
                .checkpoint_round_ms
                .max(MIN_EVIDENCE_ROUND_MS)) as RunTime;
        let index = self
            .submission
            .landing
            .map(|landing| landing.position.height as usize - 1);
        let confirmed_ms = index.and_then(|index| history.confirmation_times.get(index));
        confirmed_ms.is_some_and(|confirmed_ms| {
            confirmed_ms + max_age_ms < get_answer_period(history, self.sent_ms..self.at_ms).start
        })
    }

    /// Whether the node has long confirmed a conflicting transaction, or a block after the TTL.
    fn is_expiry_overdue(&self, history: &History) -> bool {
        let start_ms = get_answer_period(history, self.sent_ms..self.at_ms)
            .start
            .saturating_sub(FINAL_EXPIRY_TIMEOUT_MS);
        let state = history.timelines[self.node].get_state(start_ms);
        let height = state.confirmed_height.min(self.bounds.min_confirmed_height) as usize;
        let (plan, genesis) = (history.plan, history.plan.genesis());
        // Under version 1, an EB that was announced before the TTL may be committed after it.
        let commit_delay_ms = match genesis.parameters.protocol_version {
            ProtocolVersion::V1 => genesis.lane.max_commit_age_ms,
            _ => 0,
        };
        let lifetime =
            plan.workload.get_ttl(self.row.row_index) + Duration::from_millis(commit_delay_ms);
        let expiry_ms = self.row.scheduled_ms + convert_to_run_time(lifetime);
        let block = history.record.chain.iter().take(height).next_back();
        let has_expired =
            block.is_some_and(|block| plan.get_slot_start_ms(block.point.slot) > expiry_ms);
        let has_conflict = self
            .row
            .find_landing()
            .is_some_and(|landing| landing.position.height as usize <= height);
        (has_expired || has_conflict)
            && history.was_ready_with_history(self.node, start_ms..self.at_ms)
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
        match self.status.ignore_failure() {
            _ if self.has_wrong_outcome(history) => Some(Promise::StatusIsCorrect),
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
            ReportedStatus::Unknown | ReportedStatus::Rejected | ReportedStatus::Expired { .. }
                if self.was_confirmed_before_evidence(history) =>
            {
                Some(Promise::AbsenceIsTrue)
            }
            ReportedStatus::Unknown | ReportedStatus::Unavailable => {
                let has_lost_disk = history.has_fault(
                    self.node,
                    self.get_admission_time(history)?,
                    self.at_ms,
                    |kind| kind.is_disk_loss(),
                );
                (!has_lost_disk).then_some(Promise::PendingKeepsStatus)
            }
            ReportedStatus::Pending | ReportedStatus::Expired { is_final: false } => self
                .is_expiry_overdue(history)
                .then_some(Promise::ExpiryBecomesFinal),
            ReportedStatus::Rejected
            | ReportedStatus::Expired { is_final: true }
            | ReportedStatus::Failed { .. } => None,
        }
    }
}
