//! Verifies submitted transactions in batches, off the reactor, and passes them on in order.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use bytes::Bytes;
use surge_ledger::{
    MAX_TRANSACTION_BYTES, TransactionId, VerifiedTransaction, verify_transactions,
};
use surge_protocol::{ClientKey, SubmitError};
use tokio::sync::{mpsc, oneshot};

use super::ApiState;
use super::access::ClientId;
use super::error::{ApiError, ApiResult, check_count};

/// Most transactions that wait for verification: about 0.2 s of work.
const QUEUE_LENGTH: usize = 4_096;
const MAX_BATCH_COUNT: usize = 128;
/// Time for which a submission waits for space in the queue before it is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(500);

/// A transaction on its way to the state machine.
#[derive(Debug)]
pub struct Submission {
    pub client: ClientKey,
    pub transaction: Arc<VerifiedTransaction>,
    /// Receives `Ok` once the transaction is on disk.
    pub reply: oneshot::Sender<Result<(), SubmitError>>,
}

struct Request {
    client: ClientKey,
    bytes: Bytes,
    reply: oneshot::Sender<ApiResult<TransactionId>>,
}

#[derive(Clone)]
pub struct Submitter {
    state: Arc<ApiState>,
    queue: mpsc::Sender<Request>,
    client_hasher: RandomState,
}

impl Submitter {
    /// Returns the handle and the task that serves it.
    pub fn new(state: Arc<ApiState>) -> (Self, impl Future<Output = ()>) {
        let (queue, receiver) = mpsc::channel(QUEUE_LENGTH);
        (
            Self {
                state: state.clone(),
                queue,
                client_hasher: RandomState::new(),
            },
            run_verifier(state, receiver),
        )
    }

    pub async fn submit_transaction(
        &self,
        client: ClientId,
        bytes: &[u8],
    ) -> ApiResult<TransactionId> {
        wait_for_result(
            self.enqueue_transaction(client, bytes, Instant::now())
                .await,
        )
        .await
    }

    /// The state machine receives `transactions` in their order.
    pub async fn submit_batch(
        &self,
        client: ClientId,
        transactions: &[&[u8]],
    ) -> Vec<ApiResult<TransactionId>> {
        let (received_at, mut receivers, mut results) = (Instant::now(), Vec::new(), Vec::new());
        for bytes in transactions {
            receivers.push(self.enqueue_transaction(client, bytes, received_at).await);
        }
        for receiver in receivers {
            results.push(wait_for_result(receiver).await);
        }
        results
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
            client: ClientKey(self.client_hasher.hash_one(client)),
            bytes: Bytes::copy_from_slice(bytes),
            reply,
        };
        let result = self
            .queue
            .send_timeout(request, QUEUE_TIMEOUT.saturating_sub(received_at.elapsed()))
            .await;
        result.map(|()| receiver).map_err(|_| {
            ApiError::new(
                StatusCode::TOO_EARLY,
                format!("{QUEUE_LENGTH} transactions already wait for verification"),
            )
            .with_retry_after(QUEUE_TIMEOUT)
        })
    }
}

type ResultReceiver = oneshot::Receiver<ApiResult<TransactionId>>;

async fn wait_for_result(receiver: ApiResult<ResultReceiver>) -> ApiResult<TransactionId> {
    // Not 503, which promises that the transaction left no trace.
    let message =
        "the node stopped before it answered, and may have stored the transaction; submit it again";
    receiver?
        .await
        .map_err(|_| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, message))?
}

/// A batch is whatever arrived while the previous one was verified, so an idle node adds no delay.
async fn run_verifier(state: Arc<ApiState>, mut queue: mpsc::Receiver<Request>) {
    while let Some(first) = queue.recv().await {
        let requests = std::iter::once(first).chain(std::iter::from_fn(|| queue.try_recv().ok()));
        let (encoded, replies): (Vec<_>, Vec<_>) = requests
            .take(MAX_BATCH_COUNT)
            .map(|request| (request.bytes, (request.client, request.reply)))
            .unzip();
        let Ok(results) = tokio::task::spawn_blocking(move || verify_transactions(&encoded)).await
        else {
            return;
        };
        for (result, (client, reply)) in results.into_iter().zip(replies) {
            match result {
                Ok(transaction) => forward_transaction(&state, client, transaction, reply).await,
                Err(error) => drop(reply.send(Err(ApiError::bad_request(error)))),
            }
        }
    }
}

async fn forward_transaction(
    state: &Arc<ApiState>,
    client: ClientKey,
    transaction: Arc<VerifiedTransaction>,
    response: oneshot::Sender<ApiResult<TransactionId>>,
) {
    let (id, (reply, receiver)) = (transaction.id(), oneshot::channel());
    let submission = Submission {
        client,
        transaction,
        reply,
    };
    if state.submissions.send(submission).await.is_err() {
        return drop(response.send(Err(ApiError::unavailable("the node is stopping"))));
    }
    tokio::spawn(async move {
        if let Ok(result) = receiver.await {
            drop(response.send(result.map(|()| id).map_err(ApiError::from)));
        }
    });
}
