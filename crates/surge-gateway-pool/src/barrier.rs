//! Finds out what a member must have applied before it answers. Concurrent requests share one round.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures_util::future::join_all;
use openraft::{ReadPolicy, raft::linearizable_read::LinearizerOption};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{ChainPosition, Member, MemberId, Request, Response, message::LogId};

/// Time for which a request waits for a majority. It covers an election.
pub const MAJORITY_TIMEOUT: Duration = Duration::from_millis(2_500);
/// Time for which a request waits for blocks that only a minority of the members has, perhaps on a fork.
pub const MINORITY_CHAIN_TIMEOUT: Duration = Duration::from_secs(1);
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);
pub const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Covers every answer that a member gave before the barrier was requested.
#[derive(Clone, Copy, Debug)]
pub struct Barrier {
    /// An entry of the current leader.
    pub log_id: LogId,
    /// The greatest heights of any reachable member, and those that a majority has reached.
    pub newest_position: ChainPosition,
    pub majority_position: ChainPosition,
}

pub type BarrierRequest = oneshot::Sender<Barrier>;

impl Member {
    /// Returns whether the host now has every admission and block that any member had reported before
    /// the call. Otherwise it must not answer.
    pub async fn synchronize_host(&self) -> bool {
        let deadline = Instant::now() + MAJORITY_TIMEOUT;
        let synchronize_host = async {
            loop {
                let import_count = self.applier.import_count.load(Ordering::Relaxed);
                let barrier = self.get_barrier().await?;
                let newest = self.host.wait_for_position(barrier.newest_position);
                drop(timeout(MINORITY_CHAIN_TIMEOUT, newest).await);
                self.host.wait_for_position(barrier.majority_position).await;
                self.applier.wait_until_visible(barrier.log_id).await;
                // Only a later barrier covers all that a snapshot has revealed.
                if self.applier.import_count.load(Ordering::Relaxed) == import_count {
                    return Some(());
                }
            }
        };
        matches!(timeout_at(deadline, synchronize_host).await, Ok(Some(())))
    }

    /// Completes only with a majority. Returns `None` if the member has stopped.
    pub(crate) async fn get_barrier(&self) -> Option<Barrier> {
        let (sender, receiver) = oneshot::channel();
        self.barrier_requests.send(sender).ok()?;
        receiver.await.ok()
    }

    pub(crate) async fn serve_barriers(
        self: Arc<Self>,
        mut receiver: mpsc::UnboundedReceiver<BarrierRequest>,
    ) {
        let mut requests = Vec::new();
        while !requests.is_empty() || receiver.recv_many(&mut requests, usize::MAX).await > 0 {
            requests.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
            match timeout(ROUND_TIMEOUT, self.run_round()).await {
                Ok(Some(barrier)) => requests
                    .drain(..)
                    .for_each(|request| _ = request.send(barrier)),
                _ => {
                    requests.retain(|request| !request.is_closed());
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    async fn run_round(&self) -> Option<Barrier> {
        let leader = (*self.leader.borrow())?;
        let is_reachable = |id: &MemberId| self.statuses.lock()[*id as usize].is_some();
        let requests = self
            .iter_other_ids()
            .filter(is_reachable)
            .map(|id| self.fetch_status(id));
        let responses = async {
            tokio::join!(
                self.send_request(leader, Request::GetReadIndex),
                join_all(requests)
            )
        };
        let (Some(Response::ReadIndex(log_id)), statuses) =
            self.run_while_leading(leader, responses).await?
        else {
            return None;
        };
        let statuses = statuses.into_iter().flatten().map(|status| status.host);
        let positions = Vec::from_iter(statuses.filter_map(|status| status.position));
        Some(Barrier {
            log_id,
            newest_position: select_position(&positions, 1),
            majority_position: select_position(&positions, self.get_majority_count()),
        })
    }

    /// Returns the result of `future`, or `None` once this member no longer follows `leader`.
    pub(crate) async fn run_while_leading<T>(
        &self,
        leader: MemberId,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let mut leaders = self.leader.subscribe();
        tokio::select! {
            biased;
            result = future => Some(result),
            _ = leaders.wait_for(|current| *current != Some(leader)) => None,
        }
    }

    /// Returns the leader's commit index, once a majority has confirmed that it still leads. It uses
    /// no lease, so it holds after a pause and with any clock.
    pub(crate) async fn confirm_leadership(&self) -> Option<LogId> {
        let option = LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(ROUND_TIMEOUT);
        let (read_log_id, _) = self.raft.get()?.get_read_log_id(option).await.ok()?;
        Some(*read_log_id.log_id())
    }
}

/// Returns the greatest heights that `member_count` of `positions` have reached.
pub fn select_position(positions: &[ChainPosition], member_count: usize) -> ChainPosition {
    let select_height = |get_height: fn(&ChainPosition) -> u64| {
        let mut heights = Vec::from_iter(positions.iter().map(get_height));
        heights.sort_unstable();
        heights.into_iter().nth_back(member_count - 1).unwrap_or(0)
    };
    ChainPosition {
        tip_height: select_height(|position| position.tip_height),
        confirmed_height: select_height(|position| position.confirmed_height),
    }
}
