//! Raft's state machine, which passes committed changes to the host.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use futures_util::{Stream, StreamExt, future::BoxFuture};
use openraft::{
    EntryPayload, RaftSnapshotBuilder,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias::{SnapshotMetaOf, StoredMembershipOf},
};
use tokio::sync::{Mutex, mpsc, watch};

use crate::{
    ChainPosition, Host,
    message::{Leadership, LogId, Snapshot, Transfer, TransferStep, Types, create_snapshot},
};

const MAX_BATCH_ENTRY_COUNT: usize = 512;
/// Most batches that the host has not stored yet.
const MAX_UNSTORED_BATCH_COUNT: usize = 256;

/// Completes once the host has stored the changes up to that entry.
type UnstoredBatch = (BoxFuture<'static, ()>, LogId);

struct Progress {
    /// The last entry whose effect the host has received.
    applied: LogId,
    /// The snapshot of which the host has received every part so far, and no entry since.
    transfer: Option<Transfer>,
}

pub struct Applier {
    host: Arc<dyn Host>,
    member_count: u64,
    /// Its lock orders imports and entries.
    progress: Mutex<Progress>,
    unstored: mpsc::Sender<UnstoredBatch>,
    /// The last entry whose changes are durable at the host, and visible to its queries.
    pub visible: watch::Sender<LogId>,
    /// Counts the parts of snapshots, which may be ahead of `visible`.
    pub import_count: AtomicU64,
    /// Set while the host releases the pool's transactions.
    leadership: parking_lot::Mutex<Option<Leadership>>,
}

impl Applier {
    /// Returns the applier of a host that has stored `applied`, and the task that serves it.
    pub fn new(
        host: Arc<dyn Host>,
        member_count: u64,
        applied: LogId,
    ) -> (Arc<Self>, impl Future<Output = ()>) {
        let (unstored, mut batches) = mpsc::channel::<UnstoredBatch>(MAX_UNSTORED_BATCH_COUNT);
        let visible = watch::Sender::new(applied);
        let applier = Arc::new(Self {
            host,
            member_count,
            progress: Mutex::new(Progress {
                applied,
                transfer: None,
            }),
            unstored,
            visible: visible.clone(),
            import_count: AtomicU64::default(),
            leadership: Default::default(),
        });
        (applier, async move {
            while let Some((write, log_id)) = batches.recv().await {
                write.await;
                visible.send_replace(log_id);
            }
        })
    }

    pub async fn wait_until_visible(&self, log_id: LogId) {
        // `self` owns the sender, so the channel stays open.
        drop(
            self.visible
                .subscribe()
                .wait_for(|visible| *visible >= log_id)
                .await,
        );
    }

    pub fn set_leadership(&self, leadership: Option<Leadership>) {
        let mut current = self.leadership.lock();
        if *current != leadership {
            self.host.set_leader(false);
            if leadership.is_some() {
                self.host.set_leader(true);
            }
            *current = leadership;
        }
    }

    /// Returns `None` if the transfer must begin again, because an older entry or another transfer may
    /// have overwritten one of its parts.
    pub async fn continue_transfer(&self, transfer: Transfer, step: TransferStep) -> Option<()> {
        let mut progress = self.progress.lock().await;
        match step {
            _ if progress.applied >= transfer.snapshot_id => {}
            TransferStep::Begin => progress.transfer = Some(transfer),
            _ if progress.transfer != Some(transfer) => return None,
            TransferStep::Import(changes) => {
                self.import_count.fetch_add(1, Ordering::Relaxed);
                self.host.apply_changes(changes, true).await;
            }
            TransferStep::Finish => self
                .advance_host(&mut progress, Vec::new(), transfer.snapshot_id)
                .await
                .ok()?,
        }
        Some(())
    }

    /// Passes on the changes of those `entries` that no snapshot has covered.
    async fn apply_entries(&self, mut entries: Vec<(LogId, Vec<Bytes>)>) -> io::Result<()> {
        // A host that catches up could not tell which transactions have left the mempool long ago.
        self.host.wait_for_position(ChainPosition::default()).await;
        let mut progress = self.progress.lock().await;
        entries.retain(|(log_id, _)| *log_id > progress.applied);
        let Some(&(last_id, _)) = entries.last() else {
            return Ok(());
        };
        let changes = entries.into_iter().flat_map(|(_, changes)| changes);
        self.advance_host(&mut progress, changes.collect(), last_id)
            .await
    }

    async fn advance_host(
        &self,
        progress: &mut Progress,
        changes: Vec<Bytes>,
        log_id: LogId,
    ) -> io::Result<()> {
        let permit = self.unstored.reserve().await.map_err(io::Error::other)?;
        if (*self.leadership.lock()).is_some_and(|leadership| leadership != log_id.leader_id) {
            self.set_leadership(None);
        }
        permit.send((self.host.apply_changes(changes, false), log_id));
        (progress.applied, progress.transfer) = (log_id, None);
        Ok(())
    }
}

#[derive(Clone)]
pub struct StateMachine(pub Arc<Applier>);

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = ();
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let meta = create_snapshot(self.0.progress.lock().await.applied, self.0.member_count).meta;
        Ok((meta.last_log_id, meta.last_membership))
    }

    /// Responds before the host has stored the changes, because the log of a majority has them.
    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut batches = entries.ready_chunks(MAX_BATCH_ENTRY_COUNT);
        while let Some(batch) = batches.next().await {
            let (mut changes, mut responses) = (Vec::new(), Vec::new());
            for result in batch {
                let (entry, responder) = result?;
                let proposal = match entry.payload {
                    EntryPayload::Normal(proposal) => Some(proposal),
                    _ => None,
                };
                let proposal =
                    proposal.filter(|proposal| proposal.leadership == entry.log_id.leader_id);
                responses.extend(responder.map(|responder| (responder, proposal.is_some())));
                changes.push((
                    entry.log_id,
                    proposal.map_or(Vec::new(), |proposal| proposal.changes),
                ));
            }
            self.0.apply_entries(changes).await?;
            (responses.into_iter()).for_each(|(responder, is_applied)| responder.send(is_applied));
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    /// [`Applier::continue_transfer`] has passed the snapshot to the host.
    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<Types>, (): ()) -> io::Result<()> {
        if let Some(log_id) = meta.last_log_id {
            self.0.wait_until_visible(log_id).await;
        }
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(Some(create_snapshot(
            *self.0.visible.borrow(),
            self.0.member_count,
        )))
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        Ok(create_snapshot(
            *self.0.visible.borrow(),
            self.0.member_count,
        ))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, stream::BoxStream};

    use super::*;
    use crate::{
        Decision, HostStatus, Refusal, Submission,
        message::{FIRST_LOG_ID, Vote},
    };

    /// Records the changes that it receives.
    #[derive(Default)]
    struct RecordingHost(parking_lot::Mutex<Vec<Bytes>>);

    impl Host for RecordingHost {
        fn get_status(&self) -> HostStatus {
            HostStatus::default()
        }

        fn wait_for_position(&self, _: ChainPosition) -> BoxFuture<'_, ()> {
            async {}.boxed()
        }

        fn set_leader(&self, _: bool) {}

        fn decide_submissions(&self, _: &[Submission]) -> BoxFuture<'_, Result<Decision, Refusal>> {
            std::future::pending().boxed()
        }

        fn apply_changes(&self, changes: Vec<Bytes>, _: bool) -> BoxFuture<'static, ()> {
            self.0.lock().extend(changes);
            async {}.boxed()
        }

        fn read_snapshot(&self) -> BoxStream<'static, io::Result<Vec<Bytes>>> {
            futures_util::stream::empty().boxed()
        }
    }

    #[tokio::test]
    async fn no_older_entry_follows_a_part_of_a_completed_snapshot() {
        let host = Arc::new(RecordingHost::default());
        let (applier, _task) = Applier::new(host.clone(), 3, FIRST_LOG_ID);
        let get_id = |index| LogId {
            index,
            ..FIRST_LOG_ID
        };
        let apply_entry = |index: u64| {
            applier.apply_entries(vec![(get_id(index), vec![index.to_string().into()])])
        };
        for attempt_number in 0..2 {
            let transfer = Transfer {
                vote: Vote::new(1, 0),
                snapshot_id: get_id(2),
                attempt_number,
            };
            for step in [
                TransferStep::Begin,
                TransferStep::Import(vec!["part".into()]),
            ] {
                applier.continue_transfer(transfer, step).await.unwrap();
            }
            if attempt_number == 0 {
                apply_entry(1).await.unwrap();
            }
            let result = applier
                .continue_transfer(transfer, TransferStep::Finish)
                .await;
            assert_eq!(result.is_some(), attempt_number == 1);
        }
        for index in [2, 3] {
            apply_entry(index).await.unwrap();
        }
        assert_eq!(*host.0.lock(), ["part", "1", "part", "3"]);
    }
}
