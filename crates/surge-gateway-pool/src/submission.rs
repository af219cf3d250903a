//! The way of a submission: from the member that received it to the leader, and into the log.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{
    ChainPosition, Member, Refusal, Request, Response, Submission,
    barrier::{MAJORITY_TIMEOUT, RETRY_DELAY},
    message::{Leadership, LogId, Proposal},
};

/// Most unanswered submissions of one member's clients.
pub const MAX_SUBMISSION_COUNT: usize = 8_192;
/// Exceeds the time for which a host may postpone a decision.
const DECISION_TIMEOUT: Duration = Duration::from_secs(10);
const CONTACT_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Why a submission has no positive answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmitFailure {
    /// The leader has refused it. It has left no trace.
    Refused(Refusal),
    /// No leader has received it. It has left no trace.
    NoMajority,
    /// A leader has received it, and may have committed it.
    Undecided,
}

impl Member {
    /// Waits until this member may take another submission, and returns its result, which is `Ok` once
    /// a majority has the admission on disk. Dependent submissions are decided in the order of these calls.
    pub async fn enqueue_submission(
        self: Arc<Self>,
        submission: Submission,
    ) -> impl Future<Output = Result<(), SubmitFailure>> {
        let permit = self.entry_permits.clone().acquire_owned().await;
        let locks = self.entry_locks.acquire_keys(&submission);
        async move {
            let _guards = (permit, locks.await);
            self.send_to_leader(submission).await
        }
    }

    /// Repeats the submission through a change of leader. A pending transaction is admitted again.
    async fn send_to_leader(&self, submission: Submission) -> Result<(), SubmitFailure> {
        let deadline = Instant::now() + MAJORITY_TIMEOUT;
        let mut failure = SubmitFailure::NoMajority;
        while self.is_available()
            && let Ok(Some(barrier)) = timeout_at(deadline, self.get_barrier()).await
        {
            let leadership = barrier.log_id.leader_id;
            let request = Request::Submit {
                leadership,
                position: barrier.newest_position,
                submission: submission.clone(),
            };
            let is_undecided = failure == SubmitFailure::Undecided;
            match self.wait_for_leader(leadership, request).await {
                Some(Response::Submit(Ok(()))) => return Ok(()),
                Some(Response::Submit(Err(refusal))) => match refusal {
                    // An earlier attempt may still be committed, so only a verdict on the transaction counts.
                    Refusal::Unavailable(_) | Refusal::Overloaded { .. } if is_undecided => {}
                    Refusal::Unavailable(_) => failure = SubmitFailure::Refused(refusal),
                    _ => return Err(SubmitFailure::Refused(refusal)),
                },
                Some(Response::Declined) => {}
                _ => failure = SubmitFailure::Undecided,
            }
            if Instant::now() + RETRY_DELAY >= deadline {
                break;
            }
            sleep(RETRY_DELAY).await;
        }
        Err(failure)
    }

    /// Returns `None` if the response has not arrived before the leader or the majority was lost.
    async fn wait_for_leader(&self, leadership: Leadership, request: Request) -> Option<Response> {
        let wait_for_isolation = async {
            while self.is_available() {
                sleep(CONTACT_CHECK_INTERVAL).await;
            }
        };
        let leader = leadership.node_id;
        let response = self.run_while_leading(leader, self.send_request(leader, request));
        tokio::select! {
            biased;
            response = timeout(DECISION_TIMEOUT, response) => response.ok()??,
            () = wait_for_isolation => None,
        }
    }

    /// Decides `submission` and commits its changes. Returns `None` unless this member has `leadership`.
    ///
    /// A refusal needs no majority. The sender has confirmed `leadership` after its client's request,
    /// and the host has every change of that leadership that does not wait for these locks.
    pub(crate) async fn decide_submission(
        &self,
        leadership: Leadership,
        position: ChainPosition,
        submission: Submission,
    ) -> Option<Response> {
        let _permit = self.leader_permits.try_acquire().ok()?;
        let _locks = self.leader_locks.acquire_keys(&submission).await;
        let first_entry = LogId::new(leadership, 0);
        timeout(
            MAJORITY_TIMEOUT,
            self.applier.wait_until_visible(first_entry),
        )
        .await
        .ok()?;
        self.update_leadership().filter(|own| *own == leadership)?;
        if self.log.get_size() >= 2 * self.config.max_log_bytes {
            return None;
        }
        let is_behind =
            !(self.host.get_status().position).is_some_and(|own| own.has_reached(position));
        let mut decision = self.host.decide_submission(submission.clone()).await;
        // Its client may have read an input from a block that this host lacks.
        if is_behind && matches!(decision, Err(Refusal::Invalid(_) | Refusal::Conflict(_))) {
            timeout(MAJORITY_TIMEOUT, self.host.wait_for_position(position))
                .await
                .ok()?;
            decision = self.host.decide_submission(submission).await;
        }
        let changes = match decision {
            Ok(changes) if !changes.is_empty() => changes,
            result => return Some(Response::Submit(result.map(drop))),
        };
        let proposal = Proposal {
            leadership,
            changes,
        };
        Some(match self.raft.get()?.client_write(proposal).await {
            Ok(response) if response.data => Response::Submit(Ok(())),
            Ok(_) => Response::Declined,
            Err(_) => Response::Undecided,
        })
    }
}
