//! One gateway's part of the pool.

use std::{
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use openraft::{Raft, SnapshotPolicy, raft::VoteRequest};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, mpsc, watch},
    time::{Instant, timeout},
};

use crate::{
    Host, LogDisk, LogRecord, MemberId, Request, Response, Transport,
    applier::{Applier, StateMachine},
    barrier::BarrierRequest,
    locks::KeyLocks,
    log::Log,
    message::{LogId, MemberStatus, TransferStep, Types, create_snapshot},
    network::Network,
    queue::SubmissionQueue,
    submission::{Client, MAX_SUBMISSION_COUNT},
};

const HEARTBEAT_INTERVAL_MS: u64 = 75;
/// A follower campaigns once it has had no heartbeat for the maximum plus a time in this range.
const ELECTION_TIMEOUT_MS: [u64; 2] = [250, 400];
/// Time after which a member that has not reported its status delays no barrier, until it answers again.
const STATUS_TIMEOUT: Duration = Duration::from_millis(300);
/// Time without a complete synchronization after which a member answers nothing.
const AVAILABILITY_TIMEOUT: Duration = Duration::from_secs(3);
/// Most unanswered requests with entries. While the disk hangs, the leader repeats them without end.
const MAX_APPEND_COUNT: usize = 16;
/// Most other unanswered requests to Raft.
const MAX_CONTROL_REQUEST_COUNT: usize = 1_024;

#[derive(Clone, Copy, Debug)]
pub struct MemberConfig {
    pub id: MemberId,
    pub member_count: u64,
    /// Applied entries beyond this size are purged. A log of twice this size accepts no more.
    pub max_log_bytes: u64,
}

/// A member's state, for metrics.
#[derive(Clone, Copy, Debug)]
pub struct MemberReport {
    pub is_available: bool,
    pub is_leader: bool,
    pub is_recovering: bool,
    pub term: u64,
    pub member_count: u64,
    /// With this member itself.
    pub reachable_count: u64,
    pub log_bytes: u64,
    pub unapplied_count: u64,
}

pub struct Member {
    this: Weak<Self>,
    pub(crate) config: MemberConfig,
    pub(crate) host: Arc<dyn Host>,
    pub(crate) transport: Arc<dyn Transport>,
    pub(crate) log: Log,
    pub(crate) applier: Arc<Applier>,
    /// Set once recovery permits the member to take part.
    pub(crate) raft: OnceLock<Raft<Types, StateMachine>>,
    /// While set, the member supports no candidate with an older log, including itself.
    pub(crate) required_log_id: Mutex<Option<LogId>>,
    pub(crate) leader: watch::Sender<Option<MemberId>>,
    /// By member, its last status, unless it has failed to answer since.
    pub(crate) statuses: Mutex<Vec<Option<MemberStatus>>>,
    pub(crate) synchronized_at: Mutex<Option<Instant>>,
    pub(crate) barrier_requests: mpsc::UnboundedSender<BarrierRequest>,
    pub(crate) queue: Mutex<SubmissionQueue<Client>>,
    pub(crate) leader_locks: KeyLocks,
    pub(crate) entry_permits: Arc<Semaphore>,
    pub(crate) leader_permits: Semaphore,
    append_permits: Semaphore,
    control_permits: Semaphore,
}

impl Member {
    /// Returns the member whose `disk` has `records`, and the task that runs it. That ends only on an
    /// internal error.
    pub fn new(
        config: MemberConfig,
        host: Arc<dyn Host>,
        transport: Arc<dyn Transport>,
        (disk, records): (Arc<dyn LogDisk>, Vec<LogRecord>),
    ) -> (Arc<Self>, impl Future<Output = std::io::Error>) {
        let log = Log::new(disk, records);
        let (applier, run_applier) =
            Applier::new(host.clone(), config.member_count, log.get_header().applied);
        let (barrier_requests, barrier_receiver) = mpsc::unbounded_channel();
        let member = Arc::new_cyclic(|this| Self {
            this: this.clone(),
            config,
            host,
            transport,
            log,
            applier,
            raft: OnceLock::new(),
            required_log_id: Mutex::default(),
            leader: watch::Sender::default(),
            statuses: Mutex::new(vec![None; config.member_count as usize]),
            synchronized_at: Mutex::default(),
            barrier_requests,
            queue: Mutex::default(),
            leader_locks: KeyLocks::default(),
            entry_permits: Arc::new(Semaphore::new(MAX_SUBMISSION_COUNT)),
            leader_permits: Semaphore::new(MAX_SUBMISSION_COUNT * config.member_count as usize),
            append_permits: Semaphore::new(MAX_APPEND_COUNT),
            control_permits: Semaphore::new(MAX_CONTROL_REQUEST_COUNT),
        });
        (member.clone(), async move {
            tokio::spawn(run_applier);
            tokio::spawn(member.clone().serve_barriers(barrier_receiver));
            let Err(error) = member.run_raft().await;
            std::io::Error::other(error)
        })
    }

    async fn run_raft(
        &self,
    ) -> Result<std::convert::Infallible, Box<dyn std::error::Error + Send + Sync>> {
        let required_log_id = self.recover_vote().await?;
        *self.required_log_id.lock() = Some(required_log_id);
        let config = openraft::Config {
            heartbeat_interval: HEARTBEAT_INTERVAL_MS,
            election_timeout_min: ELECTION_TIMEOUT_MS[0],
            election_timeout_max: ELECTION_TIMEOUT_MS[1],
            enable_pre_vote: Some(true),
            // `finish_recovery` enables elections, and `limit_log` takes snapshots and purges.
            enable_elect: false,
            enable_leader_restore: Some(false),
            allow_log_reversion: Some(true),
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::MAX,
            // A host that catches up must not block the log, whose size bounds this buffer.
            enable_unbounded_state_machine_buffer: Some(true),
            backoff: Some("100ms 100ms 100ms".into()),
            ..Default::default()
        };
        let network = Network {
            transport: self.transport.clone(),
            host: self.host.clone(),
            transfer_count: Arc::default(),
        };
        let (log, machine) = (self.log.clone(), StateMachine(self.applier.clone()));
        let raft = Raft::new(
            self.config.id,
            Arc::new(config.validate()?),
            network,
            log,
            machine,
        )
        .await?;
        Err(self
            .supervise_raft(self.raft.get_or_init(|| raft))
            .await
            .into())
    }

    /// Returns whether the log was empty or lost, so that the pool may lack the host's admissions.
    pub fn is_new(&self) -> bool {
        !self.log.get_header().is_complete
    }

    /// Returns whether the member has recently been up to date with a majority.
    pub fn is_available(&self) -> bool {
        (*self.synchronized_at.lock()).is_some_and(|time| time.elapsed() < AVAILABILITY_TIMEOUT)
    }

    pub fn get_report(&self) -> MemberReport {
        let header = self.log.get_header();
        let visible_index = self.applier.visible.borrow().index;
        MemberReport {
            is_available: self.is_available(),
            is_leader: self.find_leadership().is_some(),
            is_recovering: !header.is_complete,
            term: header.vote.map_or(0, |vote| vote.leader_id.term),
            member_count: self.config.member_count,
            reachable_count: 1 + self.statuses.lock().iter().flatten().count() as u64,
            log_bytes: self.log.get_size(),
            unapplied_count: self.log.get_last_id().index.saturating_sub(visible_index),
        }
    }

    pub(crate) fn iter_other_ids(&self) -> impl Iterator<Item = MemberId> {
        (0..self.config.member_count).filter(|id| *id != self.config.id)
    }

    pub(crate) fn get_majority_count(&self) -> usize {
        self.config.member_count as usize / 2 + 1
    }

    /// Like [`Transport::send_request`], but `target` may be this member.
    pub(crate) async fn send_request(
        &self,
        target: MemberId,
        request: Request,
    ) -> Option<Response> {
        if target != self.config.id {
            return self.transport.send_request(target, request).await;
        }
        let member = self.this.upgrade()?;
        tokio::spawn(async move { member.handle_request(request).await })
            .await
            .ok()
    }

    /// Asks another member for its status, and records the result.
    pub(crate) async fn fetch_status(&self, target: MemberId) -> Option<MemberStatus> {
        let response = self.transport.send_request(target, Request::GetStatus);
        let status = match timeout(STATUS_TIMEOUT, response).await {
            Ok(Some(Response::Status(status))) => Some(status),
            _ => None,
        };
        self.statuses.lock()[target as usize] = status;
        status
    }

    /// Serves the request of an authenticated member. The result must run to its end, because a
    /// submission holds its locks until Raft has decided it.
    pub async fn handle_request(&self, request: Request) -> Response {
        self.serve_request(request)
            .await
            .unwrap_or(Response::Declined)
    }

    async fn serve_request(&self, request: Request) -> Option<Response> {
        let permits = match &request {
            Request::GetStatus | Request::Submit { .. } => None,
            Request::Append(request) if !request.entries.is_empty() => Some(&self.append_permits),
            _ => Some(&self.control_permits),
        };
        let _permit = permits.map(Semaphore::try_acquire).transpose().ok()?;
        let raft = self.raft.get();
        let is_eligible =
            |request: &VoteRequest<Types>| request.last_log_id >= *self.required_log_id.lock();
        Some(match request {
            Request::GetStatus => {
                let header = self.log.get_header();
                Response::Status(MemberStatus {
                    host: self.host.get_status(),
                    vote: header.vote,
                    last_log_id: self.log.get_last_id(),
                    is_complete: header.is_complete,
                })
            }
            Request::GetReadIndex => Response::ReadIndex(self.confirm_leadership().await?),
            Request::Submit {
                leadership,
                position,
                chain,
            } => self.decide_chain(leadership, position, &chain).await?,
            Request::Append(request)
                if request.entries.is_empty() || self.has_log_space(&request) =>
            {
                raft?.append_entries(request).await.ok()?.into()
            }
            Request::PreVote(request) if is_eligible(&request) => {
                Response::Vote(raft?.pre_vote(request).await.ok()?)
            }
            Request::Vote(request) if is_eligible(&request) => {
                Response::Vote(raft?.vote(request).await.ok()?)
            }
            Request::TransferLeader(request) if self.required_log_id.lock().is_none() => {
                Response::TransferLeader(raft?.handle_transfer_leader(request).await.ok()?)
            }
            Request::Snapshot(transfer, step) => {
                raft.and(self.host.get_status().position)?;
                let is_last = matches!(step, TransferStep::Finish);
                self.applier.continue_transfer(transfer, step).await?;
                if !is_last {
                    return Some(Response::Imported);
                }
                let snapshot = create_snapshot(transfer.snapshot_id, self.config.member_count);
                raft?
                    .install_full_snapshot(transfer.vote, snapshot)
                    .await
                    .ok()?
                    .into()
            }
            _ => return None,
        })
    }

    /// The first entries of a new leader always fit, because only their commit permits the next purge.
    fn has_log_space(&self, request: &openraft::raft::AppendEntriesRequest<Types>) -> bool {
        self.log.get_size() < 2 * self.config.max_log_bytes
            || self.log.get_last_id().leader_id != request.vote.leader_id
                && self.host.get_status().position.is_some()
    }
}
