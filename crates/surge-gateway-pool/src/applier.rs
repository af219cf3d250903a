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
    message::{Leadership, LogId, Snapshot, Types, create_snapshot},
};

const MAX_BATCH_ENTRY_COUNT: usize = 512;
/// Most batches that the host has not stored yet.
const MAX_UNSTORED_BATCH_COUNT: usize = 256;

/// Completes once the host has stored the changes up to that entry.
type UnstoredBatch = (BoxFuture<'static, ()>, LogId);

pub struct Applier {
    host: Arc<dyn Host>,
    member_count: u64,
    /// The last entry that the host has received. The lock orders imports and entries.
    applied: Mutex<LogId>,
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
            applied: Mutex::new(applied),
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

    /// Stores a part of the snapshot at `snapshot_id`, unless this member has passed that entry.
    pub async fn import_changes(&self, snapshot_id: LogId, changes: Vec<Bytes>) {
        let applied = self.applied.lock().await;
        if *applied < snapshot_id {
            self.import_count.fetch_add(1, Ordering::Relaxed);
            self.host.apply_changes(changes, true).await;
        }
    }

    async fn apply_changes(&self, changes: Vec<Bytes>, log_id: LogId) -> io::Result<()> {
        // A host that catches up could not tell which transactions have left the mempool long ago.
        self.host.wait_for_position(ChainPosition::default()).await;
        let mut applied = self.applied.lock().await;
        let permit = self.unstored.reserve().await.map_err(io::Error::other)?;
        if (*self.leadership.lock()).is_some_and(|leadership| leadership != log_id.leader_id) {
            self.set_leadership(None);
        }
        permit.send((self.host.apply_changes(changes, false), log_id));
        *applied = log_id;
        Ok(())
    }
}

#[derive(Clone)]
pub struct StateMachine(pub Arc<Applier>);

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = ();
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let meta = create_snapshot(*self.0.applied.lock().await, self.0.member_count).meta;
        Ok((meta.last_log_id, meta.last_membership))
    }

    /// Responds before the host has stored the changes, because the log of a majority has them.
    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut batches = entries.ready_chunks(MAX_BATCH_ENTRY_COUNT);
        while let Some(batch) = batches.next().await {
            let (mut changes, mut responses, mut last_id) = (Vec::new(), Vec::new(), None);
            for result in batch {
                let (entry, responder) = result?;
                let proposal = match entry.payload {
                    EntryPayload::Normal(proposal) => Some(proposal),
                    _ => None,
                };
                let proposal =
                    proposal.filter(|proposal| proposal.leadership == entry.log_id.leader_id);
                responses.extend(responder.map(|responder| (responder, proposal.is_some())));
                changes.extend(proposal.into_iter().flat_map(|proposal| proposal.changes));
                last_id = Some(entry.log_id);
            }
            if let Some(last_id) = last_id {
                self.0.apply_changes(changes, last_id).await?;
            }
            (responses.into_iter()).for_each(|(responder, is_applied)| responder.send(is_applied));
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    /// Completes the snapshot whose changes [`Applier::import_changes`] has stored.
    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<Types>, (): ()) -> io::Result<()> {
        if let Some(log_id) = meta.last_log_id {
            self.0.apply_changes(Vec::new(), log_id).await?;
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
