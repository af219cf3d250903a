//! Connects a pool's member to the state machine, the store and the API's submissions.

use std::{
    collections::HashMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures_util::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use surge_api::{ApiError, NodeView};
use surge_core::{ClientKey, Problem, SubmissionId, SubmitError};
use surge_crypto::{Hash32, codec};
use surge_gateway_pool::{
    ChainPosition, Decision, Host, HostStatus, Member, Refusal, Submission, SubmitFailure,
};
use surge_ledger::{OutputReference, VerifiedTransaction, restore_transaction};
use surge_mempool::{GatewayPoolEvent, PoolChange, is_chainable};
use surge_protocol::Event;
use surge_storage::AdmissionCursor;
use tokio::sync::{mpsc, oneshot, watch};

use super::metrics::PoolMetrics;
use crate::driver::{Input, Shared, tasks::MAX_SUBMISSION_BATCH_COUNT};

const SNAPSHOT_PART_BYTES: usize = 1 << 20;

/// The changes that the state machine proposes, or `None` for a plain acknowledgement.
type Reply = Result<Option<Vec<PoolChange>>, SubmitError>;

/// The events of the pool that the state machine has not answered.
#[derive(Default)]
pub struct PoolReplies {
    senders: Mutex<HashMap<SubmissionId, oneshot::Sender<Reply>>>,
    next_id: AtomicU64,
}

impl PoolReplies {
    fn create_id(&self) -> (SubmissionId, impl Future<Output = Reply> + use<>) {
        let id = SubmissionId(self.next_id.fetch_add(1, Ordering::Relaxed));
        let (sender, receiver) = oneshot::channel();
        self.senders.lock().insert(id, sender);
        (
            id,
            receiver.map(|reply| reply.unwrap_or(Err(SubmitError::NotSynced))),
        )
    }

    pub fn send_reply(&self, id: SubmissionId, reply: Reply) {
        if let Some(sender) = self.senders.lock().remove(&id) {
            drop(sender.send(reply));
        }
    }
}

pub fn shorten_hash(hash: &Hash32) -> u64 {
    (hash.0.first_chunk()).map_or(0, |bytes| u64::from_le_bytes(*bytes))
}

/// A transaction writes its id and its inputs, and reads its parents' ids and its other dependencies.
/// A collision of keys only delays it.
fn create_submission(client: ClientKey, transaction: &VerifiedTransaction) -> Submission {
    let get_parent_key = |output: &OutputReference| shorten_hash(&output.transaction_id.0);
    let get_key =
        |output: &OutputReference| get_parent_key(output).wrapping_add(1 + u64::from(output.index));
    let spent_keys = transaction.inputs().iter().map(get_key);
    Submission {
        client: client.0,
        transaction: transaction.bytes().clone(),
        written_keys: spent_keys
            .chain([shorten_hash(&transaction.id().0)])
            .collect(),
        read_keys: (transaction.iter_dependencies())
            .flat_map(|output| [get_parent_key(output), get_key(output)])
            .collect(),
        is_chainable: is_chainable(transaction),
    }
}

fn encode_change(change: &PoolChange) -> Bytes {
    codec::encode(change).into()
}

fn create_refusal(error: SubmitError) -> Refusal {
    let is_conflict = matches!(error, SubmitError::Conflict(_));
    let ApiError {
        status,
        message,
        retry_after_s,
        ..
    } = error.into();
    match status.as_u16() {
        400 if is_conflict => Refusal::Conflict(message),
        400 => Refusal::Invalid(message),
        425 => Refusal::Overloaded {
            message,
            retry_after_s: retry_after_s.unwrap_or(1),
        },
        _ => Refusal::Unavailable(message),
    }
}

fn get_position(view: &NodeView) -> Option<ChainPosition> {
    view.readiness.may_report_chain().then(|| ChainPosition {
        tip_height: view.chain.tip().height,
        confirmed_height: view.chain.confirmed.height,
    })
}

pub struct NodeHost {
    shared: Arc<Shared>,
    view: watch::Receiver<NodeView>,
    /// The member's permits bound it.
    submissions: mpsc::UnboundedSender<Event>,
}

impl NodeHost {
    pub fn start(shared: Arc<Shared>, view: watch::Receiver<NodeView>) -> Arc<Self> {
        let (submissions, mut receiver) = mpsc::unbounded_channel();
        let host = Arc::new(Self {
            shared: shared.clone(),
            view,
            submissions,
        });
        tokio::spawn(async move {
            let mut events = Vec::new();
            while receiver
                .recv_many(&mut events, MAX_SUBMISSION_BATCH_COUNT)
                .await
                > 0
            {
                shared.send_input(Input::PoolSubmissions(std::mem::take(&mut events)));
            }
        });
        host
    }

    /// Passes the API's `submissions` to `member`, in order.
    pub async fn serve_submissions(
        self: Arc<Self>,
        member: Arc<Member>,
        mut submissions: mpsc::Receiver<surge_api::Submission>,
        metrics: Arc<PoolMetrics>,
    ) {
        while let Some(surge_api::Submission {
            client,
            transaction,
            reply,
        }) = submissions.recv().await
        {
            let timer = metrics.submission_seconds.start_timer();
            let result = (member.clone())
                .enqueue_submission(create_submission(client, &transaction))
                .await;
            let host = self.clone();
            tokio::spawn(async move {
                let result = match result.await {
                    Ok(()) => Ok(()),
                    Err(failure) => Err(host.explain_failure(failure, client, transaction).await),
                };
                drop((timer, reply.send(result)));
            });
        }
    }

    async fn explain_failure(
        &self,
        failure: SubmitFailure,
        client: ClientKey,
        transaction: Arc<VerifiedTransaction>,
    ) -> SubmitError {
        match failure {
            // Ogmios reports the broken rule as data, which only a local validation yields.
            SubmitFailure::Refused(Refusal::Invalid(message)) => {
                match self.validate_transaction(client, transaction).await {
                    Err(error @ SubmitError::Invalid(_)) => error,
                    _ => SubmitError::Conflict(message),
                }
            }
            SubmitFailure::Refused(Refusal::Conflict(message)) => SubmitError::Conflict(message),
            SubmitFailure::Refused(Refusal::Overloaded {
                message,
                retry_after_s,
            }) => SubmitError::LeaderOverloaded {
                message,
                retry_after: Duration::from_secs(retry_after_s),
            },
            SubmitFailure::Refused(Refusal::Unavailable(message)) => {
                SubmitError::LeaderUnavailable(message)
            }
            SubmitFailure::NoMajority => SubmitError::Unavailable(Problem::GatewayPoolUnavailable),
            SubmitFailure::Undecided => SubmitError::Undecided,
        }
    }

    async fn decide_chain(&self, chain: &[Submission]) -> Result<Decision, SubmitError> {
        // The sending member has verified the signatures.
        let restore_submission = |submission: &Submission| {
            restore_transaction(&submission.transaction)
                .map(|transaction| (ClientKey(submission.client), transaction))
        };
        let chain: Vec<_> = chain
            .iter()
            .map(restore_submission)
            .collect::<Result<_, _>>()?;
        let (client, first) = chain.first().cloned().ok_or(SubmitError::NotSynced)?;
        let mut changes = Vec::new();
        if chain.len() > 1 {
            let (id, reply) = self.shared.pool_replies.create_id();
            drop(
                self.submissions
                    .send(Event::GatewayPool(GatewayPoolEvent::ProposeChain {
                        id,
                        chain,
                    })),
            );
            changes = reply.await?.unwrap_or_default();
        }
        let admitted_count = changes
            .iter()
            .filter(|change| change.client.is_some())
            .count();
        if admitted_count == 0 {
            let proposal = match self.validate_transaction(client, first.clone()).await? {
                // It is confirmed, or the node has just begun to track the copy that an EB applied.
                None => self.validate_transaction(client, first).await?,
                proposal => proposal,
            };
            changes = proposal.unwrap_or_default();
        }
        Ok(Decision {
            admitted_count: admitted_count.max(1),
            changes: changes.iter().map(encode_change).collect(),
        })
    }

    async fn validate_transaction(
        &self,
        client: ClientKey,
        transaction: Arc<VerifiedTransaction>,
    ) -> Reply {
        let (id, reply) = self.shared.pool_replies.create_id();
        // The receiver ends only with this runtime.
        drop(self.submissions.send(Event::Submit {
            id,
            client,
            transaction,
        }));
        reply.await
    }
}

impl Host for NodeHost {
    fn get_status(&self) -> HostStatus {
        let view = self.view.borrow();
        HostStatus {
            position: get_position(&view),
            is_ready: view.readiness.is_ready(),
        }
    }

    fn wait_for_position(&self, position: ChainPosition) -> BoxFuture<'_, ()> {
        let mut views = self.view.clone();
        let has_reached =
            move |view: &NodeView| get_position(view).is_some_and(|own| own.has_reached(position));
        async move {
            if views.wait_for(has_reached).await.is_err() {
                std::future::pending().await
            }
        }
        .boxed()
    }

    fn set_leader(&self, is_leader: bool) {
        (self.shared).send_event(Event::GatewayPool(GatewayPoolEvent::SetLeader(is_leader)));
    }

    fn decide_submissions<'a>(
        &'a self,
        chain: &'a [Submission],
    ) -> BoxFuture<'a, Result<Decision, Refusal>> {
        self.decide_chain(chain)
            .map(|result| result.map_err(create_refusal))
            .boxed()
    }

    fn apply_changes(&self, changes: Vec<Bytes>, is_partial: bool) -> BoxFuture<'static, ()> {
        let decode_change = |bytes: &Bytes| {
            (codec::decode(bytes))
                .inspect_err(|error| tracing::error!(%error, "cannot decode a change of the gateway pool; upgrade this node"))
                .ok()
        };
        let changes = changes.iter().filter_map(decode_change).collect();
        let (id, reply) = self.shared.pool_replies.create_id();
        let event = GatewayPoolEvent::Apply {
            id,
            changes,
            is_partial,
        };
        self.shared.send_event(Event::GatewayPool(event));
        async move {
            if reply.await.is_err() {
                std::future::pending().await
            }
        }
        .boxed()
    }

    fn read_snapshot(&self) -> BoxStream<'static, io::Result<Vec<Bytes>>> {
        let database = self.shared.database.clone();
        let read_part = move |cursor: Option<AdmissionCursor>| {
            let database = database.clone();
            async move {
                let Some(cursor) = cursor else {
                    return Ok(None);
                };
                let read_page = move || {
                    database
                        .read()?
                        .list_admissions(cursor, SNAPSHOT_PART_BYTES)
                };
                let (admissions, cursor) =
                    (tokio::task::spawn_blocking(read_page).await?).map_err(io::Error::other)?;
                let changes = admissions
                    .into_iter()
                    .map(|admission| encode_change(&admission.into()));
                Ok(Some((changes.collect(), cursor)))
            }
        };
        stream::try_unfold(Some(AdmissionCursor::default()), read_part).boxed()
    }
}
