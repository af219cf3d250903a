//! Verifies submitted transactions in batches, off the reactor, and passes them on in order.
//!
//! A 425 means that the node has no record of the transaction, so each one follows a lookup of its id.

mod batching;
mod fast_path;

use std::cell::LazyCell;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use bytes::Bytes;
use surge_core::{AdmissionStatus, ClientKey, SubmitError};
use surge_ledger::{
    MAX_TRANSACTION_BYTES, TransactionId, VerifiedTransaction, compute_transaction_id,
    verify_transactions,
};
use tokio::sync::{mpsc, oneshot};

use self::batching::{Batcher, UnansweredToken};
pub use self::fast_path::SubmissionFastPath;
use super::ApiState;
use super::access::ClientId;
use super::chain::Chain;
use super::error::{ApiError, ApiResult, check_count};
use super::price::describe_price;
use super::state::QueryClass;
use super::types::TransactionStatus;

/// Most transactions that wait for verification: about 0.2 s of work.
const QUEUE_LENGTH: usize = 4_096;
/// Time for which a submission waits for space in the queue before it is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(500);

/// Further inputs of one transaction are looked up within the work budget of admission.
const MAX_CACHED_INPUT_COUNT: usize = 4;

/// A transaction on its way to the state machine.
#[derive(Debug)]
pub struct Submission {
    pub client: ClientKey,
    pub transaction: Arc<VerifiedTransaction>,
    /// Receives `Ok` once the transaction is on disk.
    pub reply: oneshot::Sender<Result<(), SubmitError>>,
}

enum Outcome {
    Final(ApiResult<TransactionId>),
    /// A 425 for a transaction whose id has not been looked up.
    Refused(TransactionId, ApiError),
}

struct Request {
    client: ClientKey,
    bytes: Bytes,
    reply: oneshot::Sender<Outcome>,
}

#[derive(Clone)]
pub struct Submitter {
    state: Arc<ApiState>,
    queue: mpsc::Sender<Request>,
}

impl Submitter {
    /// Returns the handle and the task that serves it.
    pub fn new(state: Arc<ApiState>) -> (Self, impl Future<Output = ()>) {
        let (queue, receiver) = mpsc::channel(QUEUE_LENGTH);
        (
            Self {
                state: state.clone(),
                queue,
            },
            run_verifier(state, receiver),
        )
    }

    pub async fn submit_transaction(
        &self,
        client: ClientId,
        bytes: &[u8],
    ) -> ApiResult<TransactionId> {
        self.submit_batch(client, &[bytes]).await.swap_remove(0)
    }

    /// The state machine receives `transactions` in their order.
    pub async fn submit_batch(
        &self,
        client: ClientId,
        transactions: &[&[u8]],
    ) -> Vec<ApiResult<TransactionId>> {
        let (received_at, mut receivers, mut outcomes) = (Instant::now(), Vec::new(), Vec::new());
        for bytes in transactions {
            receivers.push(self.enqueue_transaction(client, bytes, received_at).await);
        }
        for receiver in receivers {
            outcomes.push(
                wait_for_outcome(receiver)
                    .await
                    .unwrap_or_else(|error| Outcome::Final(Err(error))),
            );
        }
        let mut results = self.resolve_refusals(outcomes).await;
        self.add_prices(&mut results, transactions);
        results
    }

    /// Names the price in each 425, because no SDK reads `/v1/fees`.
    fn add_prices(&self, results: &mut [ApiResult<TransactionId>], transactions: &[&[u8]]) {
        let prices = LazyCell::new(|| {
            self.state
                .get_fees()
                .ok()
                .zip(self.state.get_epoch_context().ok())
        });
        for (result, bytes) in results.iter_mut().zip(transactions) {
            if let Err(error) = result
                && error.status == StatusCode::TOO_EARLY
                && let Some((fees, context)) = &*prices
                && let Some(price) = describe_price(fees, &context.parameters, bytes)
            {
                error.message = format!("{}; {price}", error.message);
            }
        }
    }

    /// Turns the refusal of each transaction that the node knows into another answer.
    async fn resolve_refusals(&self, outcomes: Vec<Outcome>) -> Vec<ApiResult<TransactionId>> {
        let ids = Vec::from_iter(outcomes.iter().filter_map(|outcome| match outcome {
            Outcome::Refused(id, _) => Some(*id),
            Outcome::Final(_) => None,
        }));
        let answers = match ids.is_empty() {
            true => Ok(foldhash::HashMap::default()),
            false => self.find_records(ids).await,
        };
        let results = outcomes.into_iter().map(|outcome| match outcome {
            Outcome::Final(result) => result,
            Outcome::Refused(id, error) => match answers.as_ref().map(|records| records[&id]) {
                Ok(RecordKind::None) => Err(error),
                Ok(RecordKind::Durable) => Ok(id),
                Ok(RecordKind::Revocable) => Err(ApiError::unavailable(
                    "the node is too busy to take responsibility for the transaction, \
                     which may already be pending or included",
                )),
                Err(error) => Err(ApiError::unavailable(&error.message)),
            },
        });
        results.collect()
    }

    async fn find_records(
        &self,
        ids: Vec<TransactionId>,
    ) -> ApiResult<foldhash::HashMap<TransactionId, RecordKind>> {
        self.state.synchronize_with_pool().await?;
        let find_records = |chain: &Chain| {
            (ids.into_iter().map(|id| Ok((id, find_record(chain, &id)?)))).collect()
        };
        (self.state.clone())
            .query_chain(QueryClass::Lookup, find_records)
            .await
    }

    async fn enqueue_transaction(
        &self,
        client: ClientId,
        bytes: &[u8],
        received_at: Instant,
    ) -> ApiResult<ResultReceiver> {
        check_count(
            "the transaction's size in bytes",
            bytes.len(),
            MAX_TRANSACTION_BYTES,
        )?;
        self.state.get_synced_view()?;
        let (reply, receiver) = oneshot::channel();
        // The copy keeps a pending transaction from pinning its connection's buffer.
        let request = Request {
            // A client has the same key at every member of a gateway pool.
            client: ClientKey(BuildHasherDefault::<DefaultHasher>::new().hash_one(client)),
            bytes: Bytes::copy_from_slice(bytes),
            reply,
        };
        let result = self
            .queue
            .send_timeout(request, QUEUE_TIMEOUT.saturating_sub(received_at.elapsed()))
            .await;
        if let Err(error) = result {
            let id = compute_transaction_id(bytes)?;
            let refusal = ApiError::new(
                StatusCode::TOO_EARLY,
                format!("{QUEUE_LENGTH} transactions already wait for verification"),
            )
            .with_retry_after(QUEUE_TIMEOUT);
            drop(error.into_inner().reply.send(Outcome::Refused(id, refusal)));
        }
        Ok(receiver)
    }
}

/// What the node knows of a submitted transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RecordKind {
    /// It is unknown or has expired.
    None,
    /// It is confirmed, or this node has admitted it.
    Durable,
    /// The node reports a status for it, but could forget it after a rollback or with its bundle.
    /// Or it may be in a block that the node lacks.
    Revocable,
}

fn find_record(chain: &Chain, id: &TransactionId) -> ApiResult<RecordKind> {
    let is_admitted = || {
        let admission = chain.store.get_admission(id)?;
        ApiResult::Ok(
            admission.is_some_and(|admission| admission.status == AdmissionStatus::Pending),
        )
    };
    Ok(match chain.report_transactions(&[*id])?[0].status {
        TransactionStatus::Unknown | TransactionStatus::Expired { .. } => RecordKind::None,
        _ if is_admitted()? => RecordKind::Durable,
        TransactionStatus::Confirmed { .. } | TransactionStatus::Failed { is_final: true, .. } => {
            RecordKind::Durable
        }
        // A node that only lags shares the majority's chain, and must be able to shed load.
        TransactionStatus::Unavailable
            if chain.readiness.is_synced()
                && chain.gap.is_empty()
                && chain.locate_confirmed(id)?.is_none() =>
        {
            RecordKind::None
        }
        _ => RecordKind::Revocable,
    })
}

type ResultReceiver = oneshot::Receiver<Outcome>;

async fn wait_for_outcome(receiver: ApiResult<ResultReceiver>) -> ApiResult<Outcome> {
    // Not 503, which promises that the transaction left no trace.
    let message =
        "the node stopped before it answered, and may have stored the transaction; submit it again";
    receiver?
        .await
        .map_err(|_| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, message))
}

/// Overlapping submissions share one batch per tick, and so one signature check, one sync and one
/// wake-up of each thread. A single client never waits.
async fn run_verifier(state: Arc<ApiState>, mut queue: mpsc::Receiver<Request>) {
    let mut batcher = Batcher::new();
    while let Some(requests) = batcher.receive_batch(&mut queue).await {
        let task_state = state.clone();
        let task = tokio::task::spawn_blocking(move || {
            let requests = refuse_underpaying(&task_state, requests);
            let encodings = Vec::from_iter(requests.iter().map(|request| request.bytes.clone()));
            let results = verify_transactions(&encodings);
            cache_inputs(&task_state, results.iter().flatten());
            results.into_iter().zip(requests)
        });
        let Ok(results) = task.await else {
            return;
        };
        batcher.record_overlap(!queue.is_empty());
        for (result, Request { client, reply, .. }) in results {
            match result {
                Ok(transaction) => {
                    forward_transaction(&state, client, transaction, reply, batcher.create_token())
                        .await
                }
                Err(error) => drop(reply.send(Outcome::Final(Err(error.into())))),
            }
        }
    }
}

/// Looks up the inputs of `transactions`, which spares the state machine's thread the layers and the disk.
fn cache_inputs<'a>(
    state: &ApiState,
    transactions: impl Iterator<Item = &'a Arc<VerifiedTransaction>>,
) {
    let inputs = transactions
        .flat_map(|transaction| transaction.iter_dependencies().take(MAX_CACHED_INPUT_COUNT));
    let branch = state.view.borrow().branch.clone();
    branch
        .ledger
        .cache_outputs(&Vec::from_iter(inputs.copied()));
}

/// Refuses the unknown transactions that pay less than the fee floor, and returns the other `requests`.
fn refuse_underpaying(state: &ApiState, requests: Vec<Request>) -> Vec<Request> {
    // The floor that counts is that of the pool's leader.
    if state.gateway_pool.get().is_some() {
        return requests;
    }
    let floor = state.fee_floor.lock().clone();
    let chain = LazyCell::new(|| Chain::new(state, state.get_synced_view()?));
    let is_unknown = |id| {
        chain
            .as_ref()
            .is_ok_and(|chain| matches!(find_record(chain, &id), Ok(RecordKind::None)))
    };
    let (refused, others): (Vec<_>, _) = requests.into_iter().partition(|request| {
        floor
            .find_underpaying_id(&request.bytes)
            .is_some_and(is_unknown)
    });
    for request in refused {
        drop(
            request
                .reply
                .send(Outcome::Final(Err(floor.record_refusal().into()))),
        );
    }
    others
}

async fn forward_transaction(
    state: &Arc<ApiState>,
    client: ClientKey,
    transaction: Arc<VerifiedTransaction>,
    response: oneshot::Sender<Outcome>,
    token: UnansweredToken,
) {
    let (id, (reply, receiver)) = (transaction.id(), oneshot::channel());
    let submission = Submission {
        client,
        transaction,
        reply,
    };
    if state.submissions.send(submission).await.is_err() {
        return drop(response.send(Outcome::Final(Err(ApiError::unavailable(
            "the node is stopping",
        )))));
    }
    tokio::spawn(async move {
        if let Ok(result) = receiver.await {
            drop(token);
            drop(response.send(match result.map_err(ApiError::from) {
                Err(error) if error.status == StatusCode::TOO_EARLY => Outcome::Refused(id, error),
                result => Outcome::Final(result.map(|()| id)),
            }));
        }
    });
}
