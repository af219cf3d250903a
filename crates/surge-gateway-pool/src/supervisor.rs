//! A member's periodic work.

use std::{future::pending, time::Duration};

use futures_util::future::join_all;
use openraft::{Instant as _, Raft, async_runtime::WatchReceiver, errors::Fatal};
use tokio::time::{Instant, sleep};

use crate::{
    Member, MemberId,
    applier::StateMachine,
    barrier::select_position,
    message::{Leadership, Types},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Period of purging, and of storing the applied index, after which a restart replays the log.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);
/// Time without a majority after which a leader's host releases no more transactions.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);
/// Time for which a leader's host may be unready, or behind the other members' chains.
const TRANSFER_DELAY: Duration = Duration::from_secs(1);

type PoolRaft = Raft<Types, StateMachine>;

impl Member {
    /// Returns the error that has stopped `raft`.
    pub(crate) async fn supervise_raft(&self, raft: &PoolRaft) -> Fatal<Types> {
        let enable_elections = async {
            self.finish_recovery().await;
            raft.runtime_config().elect(true);
        };
        let poll_statuses = join_all(self.iter_other_ids().map(async |id| {
            loop {
                self.fetch_status(id).await;
                sleep(POLL_INTERVAL).await;
            }
        }));
        let tasks = async {
            tokio::join!(
                enable_elections,
                poll_statuses,
                self.track_availability(),
                self.track_leader(raft)
            );
            pending().await
        };
        let (Err(error) | Ok(error)) = tokio::select! {
            result = self.limit_log(raft) => result,
            result = self.check_fitness(raft) => result,
            result = tasks => result,
        };
        error
    }

    /// Returns this member's leadership, if its host has all earlier entries and a majority follows it.
    pub(crate) fn find_leadership(&self) -> Option<Leadership> {
        let leadership = self.log.get_header().vote?.leader_id;
        let metrics = self.raft.get()?.metrics();
        let metrics = metrics.borrow_watched();
        let is_leading = leadership.node_id == self.config.id
            && metrics.state.is_leader()
            && self.applier.visible.borrow().leader_id == leadership
            && metrics.last_quorum_acked?.elapsed() < RELEASE_TIMEOUT;
        is_leading.then_some(leadership)
    }

    /// Passes the result of [`Self::find_leadership`] to the host, and returns it.
    pub(crate) fn update_leadership(&self) -> Option<Leadership> {
        let leadership = self.find_leadership();
        self.applier.set_leadership(leadership);
        leadership
    }

    async fn track_leader(&self, raft: &PoolRaft) {
        let mut metrics = raft.server_metrics();
        loop {
            let leader = metrics.borrow_watched().current_leader;
            if self
                .leader
                .send_if_modified(|known| std::mem::replace(known, leader) != leader)
            {
                tracing::info!(
                    ?leader,
                    member = self.config.id,
                    "the gateway pool's leader changed"
                );
            }
            if metrics.changed().await.is_err() {
                return;
            }
        }
    }

    async fn track_availability(&self) {
        loop {
            if self.synchronize_host().await {
                *self.synchronized_at.lock() = Some(Instant::now());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Hands the leadership over while the host cannot decide on submissions, or lags.
    async fn check_fitness(&self, raft: &PoolRaft) -> Result<Fatal<Types>, Fatal<Types>> {
        let mut checkpoint = (Instant::now(), Default::default());
        loop {
            sleep(POLL_INTERVAL).await;
            raft.metrics().borrow_watched().running_state.clone()?;
            self.update_leadership();
            let own = self.host.get_status();
            let (successor, position) = self.select_successor();
            let is_fit = own.is_ready
                && own
                    .position
                    .is_some_and(|own| own.has_reached(checkpoint.1));
            match successor.filter(|_| raft.is_leader() && !is_fit) {
                Some(_) if checkpoint.0.elapsed() < TRANSFER_DELAY => continue,
                Some(successor) => {
                    tracing::warn!(
                        successor,
                        "handing over the gateway pool's leadership, because this node is not ready or lags"
                    );
                    raft.trigger().transfer_leader(successor).await?
                }
                None => {}
            }
            checkpoint = (Instant::now(), position);
        }
    }

    /// Returns the other ready member with the highest tip, and the position of a majority without this member.
    fn select_successor(&self) -> (Option<MemberId>, crate::ChainPosition) {
        let statuses = self.statuses.lock();
        let candidates = (0..).zip(statuses.iter()).filter_map(|(id, status)| {
            let status = status.filter(|status| status.host.is_ready && status.is_complete)?;
            Some((id, status.host.position?))
        });
        let (ids, positions): (Vec<MemberId>, Vec<_>) = candidates.unzip();
        let best = ids
            .into_iter()
            .zip(&positions)
            .max_by_key(|(_, position)| position.tip_height);
        (
            best.map(|(id, _)| id),
            select_position(&positions, self.get_majority_count()),
        )
    }

    async fn limit_log(&self, raft: &PoolRaft) -> Result<Fatal<Types>, Fatal<Types>> {
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            let visible = *self.applier.visible.borrow();
            if self.log.get_header().applied < visible {
                drop(
                    self.log
                        .update_header(|header| header.applied = header.applied.max(visible)),
                );
            }
            let excess_bytes = self
                .log
                .get_size()
                .saturating_sub(self.config.max_log_bytes);
            if excess_bytes > 0
                && let Some(index) = self.log.find_prefix_end(excess_bytes)
            {
                // The purge ends at the previous snapshot.
                raft.trigger().purge_log(index).await?;
                raft.trigger().snapshot().await?;
            }
        }
    }
}
