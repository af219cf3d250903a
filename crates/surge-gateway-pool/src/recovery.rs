//! Lets a member that has lost its log or its vote take part safely.
//!
//! Raft assumes that a member remembers what it has acknowledged. Each such majority also has one of
//! the members that recovery asks. So their greatest vote replaces the lost one, and the member
//! supports no candidate whose log is older than all of theirs until its own has caught up.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::{
    sync::oneshot::error::RecvError,
    time::{Instant, sleep},
};

use crate::{
    Member,
    message::{LogId, Vote},
};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Time for which a member with a complete log also defers to the others' logs, in case its whole
/// disk was restored. Their newest entries may be uncommitted and lost, so that must end.
const DEFERENCE_TIMEOUT: Duration = Duration::from_secs(3);

impl Member {
    /// Adopts the greatest vote of enough members, and returns their greatest log id.
    pub(crate) async fn recover_vote(&self) -> Result<LogId, RecvError> {
        let other_count = self.iter_other_ids().count();
        let statuses = loop {
            let statuses = join_all(self.iter_other_ids().map(|id| self.fetch_status(id))).await;
            let statuses = Vec::from_iter(statuses.into_iter().flatten());
            let complete_count = statuses.iter().filter(|status| status.is_complete).count();
            if self.log.get_header().is_complete
                || statuses.len() == other_count
                || complete_count + self.get_majority_count() > other_count + 1
            {
                break statuses;
            }
            sleep(RETRY_DELAY).await;
        };
        let votes = statuses.iter().map(|status| status.vote);
        let write = self.log.update_header(|header| {
            let leaderships = votes
                .chain([header.vote])
                .flatten()
                .map(|vote| vote.leader_id);
            // Not committed, so that this member never resumes a leadership with another log.
            header.vote = leaderships.max().map(|id| Vote::new(id.term, id.node_id));
        });
        write.await?;
        let log_ids = statuses.iter().map(|status| status.last_log_id);
        Ok(log_ids.fold(self.log.get_header().purged, LogId::max))
    }

    /// Returns once the member may vote for any candidate, and may campaign.
    pub(crate) async fn finish_recovery(&self) {
        let deadline = Instant::now() + DEFERENCE_TIMEOUT;
        while Some(self.log.get_last_id()) < *self.required_log_id.lock()
            && (!self.log.get_header().is_complete || Instant::now() < deadline)
        {
            sleep(RETRY_DELAY).await;
        }
        // It follows the entries on disk.
        drop(
            self.log
                .update_header(|header| header.is_complete = true)
                .await,
        );
        *self.required_log_id.lock() = None;
    }
}
