//! The way of a submission: from the member that received it to the leader, and into the log.

use std::{sync::Arc, time::Duration};

use tokio::{
    sync::{OwnedSemaphorePermit, oneshot},
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    ChainPosition, Decision, Member, Refusal, Request, Response, Submission,
    barrier::{MAJORITY_TIMEOUT, RETRY_DELAY},
    message::{Leadership, LogId, Proposal},
    queue::Sequence,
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

impl SubmitFailure {
    /// Returns whether it holds even if an attempt under an earlier leadership is committed.
    fn is_verdict(&self) -> bool {
        matches!(
            self,
            Self::Refused(Refusal::Invalid(_) | Refusal::Conflict(_))
        )
    }
}

/// Waits for the result of a submission.
pub struct Client {
    reply: oneshot::Sender<Result<(), SubmitFailure>>,
    /// The leadership of the last attempt without a result, which may still be committed.
    undecided_leadership: Option<Leadership>,
    _permit: OwnedSemaphorePermit,
}

impl Member {
    /// Waits until this member may take another submission, and returns its result, which is `Ok` once
    /// a majority has the admission on disk. Dependent submissions are decided in the order of these calls.
    pub async fn enqueue_submission(
        self: Arc<Self>,
        submission: Submission,
    ) -> impl Future<Output = Result<(), SubmitFailure>> {
        let (reply, result) = oneshot::channel();
        if let Ok(permit) = self.entry_permits.clone().acquire_owned().await {
            let client = Client {
                reply,
                undecided_leadership: None,
                _permit: permit,
            };
            let ready = self.queue.lock().insert_submission(submission, client);
            ready.into_iter().for_each(|first| self.spawn_chain(first));
        }
        async { result.await.unwrap_or(Err(SubmitFailure::Undecided)) }
    }

    /// Answers `first`, which is ready, and some of its successors. It then starts those that are ready.
    fn spawn_chain(self: &Arc<Self>, first: Sequence) {
        let member = self.clone();
        tokio::spawn(async move {
            let sequences = member.queue.lock().select_chain(first);
            let (answered_count, result) = member.send_to_leader(&sequences).await;
            let (clients, ready) =
                (member.queue.lock()).remove_submissions(&sequences[..answered_count]);
            for client in clients {
                drop(client.reply.send(match &result {
                    Err(failure)
                        if client.undecided_leadership.is_some() && !failure.is_verdict() =>
                    {
                        Err(SubmitFailure::Undecided)
                    }
                    result => result.clone(),
                }));
            }
            ready
                .into_iter()
                .for_each(|first| member.spawn_chain(first));
        });
    }

    /// Returns how many of the chain `sequences` have a result, and that result. It repeats the
    /// request through a change of leader, which admits a pending transaction again.
    async fn send_to_leader(&self, sequences: &[Sequence]) -> (usize, Result<(), SubmitFailure>) {
        let deadline = Instant::now() + MAJORITY_TIMEOUT;
        let mut failure = SubmitFailure::NoMajority;
        while self.is_available()
            && let Ok(Some(barrier)) = timeout_at(deadline, self.get_barrier()).await
        {
            let leadership = barrier.log_id.leader_id;
            let get_submission = |sequence| self.queue.lock().entries[sequence].submission.clone();
            let request = Request::Submit {
                leadership,
                position: barrier.newest_position,
                chain: sequences.iter().map(get_submission).collect(),
            };
            match self.wait_for_leader(leadership, request).await {
                Some(Response::Submit(Ok(count))) => {
                    return (count.clamp(1, sequences.len()), Ok(()));
                }
                Some(Response::Submit(Err(refusal @ Refusal::Unavailable(_)))) => {
                    failure = SubmitFailure::Refused(refusal)
                }
                Some(Response::Submit(Err(refusal))) => {
                    // An earlier request to this leader may be decided after this one.
                    let queue = self.queue.lock();
                    let client = &queue.entries[&sequences[0]].context;
                    return match client.undecided_leadership >= Some(leadership) {
                        true => (1, Err(SubmitFailure::Undecided)),
                        false => (1, Err(SubmitFailure::Refused(refusal))),
                    };
                }
                Some(Response::Declined) => {}
                _ => {
                    let entries = &mut self.queue.lock().entries;
                    for sequence in sequences {
                        (entries.entry(*sequence)).and_modify(|entry| {
                            entry.context.undecided_leadership = Some(leadership)
                        });
                    }
                }
            }
            if Instant::now() + RETRY_DELAY >= deadline {
                break;
            }
            sleep(RETRY_DELAY).await;
        }
        (sequences.len(), Err(failure))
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

    /// Decides the first of `chain`, and commits them. Returns `None` unless this member has `leadership`.
    ///
    /// A refusal needs no majority. The sender has confirmed `leadership` after its client's request,
    /// and the host has every change of that leadership that does not wait for these locks.
    pub(crate) async fn decide_chain(
        &self,
        leadership: Leadership,
        position: ChainPosition,
        chain: &[Submission],
    ) -> Option<Response> {
        let _permit = self.leader_permits.try_acquire().ok()?;
        let _locks = self.leader_locks.acquire_keys(chain).await;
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
        let mut decision = self.host.decide_submissions(chain).await;
        // Its client may have read an input from a block that this host lacks.
        if is_behind && matches!(decision, Err(Refusal::Invalid(_) | Refusal::Conflict(_))) {
            timeout(MAJORITY_TIMEOUT, self.host.wait_for_position(position))
                .await
                .ok()?;
            decision = self.host.decide_submissions(chain).await;
        }
        let Decision {
            admitted_count,
            changes,
        } = match decision {
            Ok(decision) if !decision.changes.is_empty() => decision,
            result => {
                return Some(Response::Submit(
                    result.map(|decision| decision.admitted_count),
                ));
            }
        };
        let proposal = Proposal {
            leadership,
            changes,
        };
        Some(match self.raft.get()?.client_write(proposal).await {
            Ok(response) if response.data => Response::Submit(Ok(admitted_count)),
            Ok(_) => Response::Declined,
            Err(_) => Response::Undecided,
        })
    }
}
