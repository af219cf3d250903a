//! Orders the requests of one WebSocket.
//!
//! As in Ogmios, each of the four mini-protocols answers its requests in order, and none waits for
//! another: a `nextBlock` at the tip delays no query. A client that does not read holds one
//! response of each.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use itertools::Either;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::rpc::{Method, Request, RpcResult};
use super::session::{Caller, Session};
use super::submission::submit_transactions;
use crate::chunked_text::ChunkedText;
use crate::metrics::UNKNOWN_ROUTE;
use crate::quota::{BodyKind, ClientQuota, Reservation, UNMETERED_BODY_BYTES};
use crate::reactor::suspend_coalescing;
use crate::state::QueryClass;
use crate::types::MAX_SUBMIT_BATCH_COUNT;
use crate::websocket::{Closure, MessageReader, MessageWriter};

/// Most waiting requests of one mini-protocol. Beyond it, the node stops reading the socket.
const QUEUE_LENGTH: usize = 4_096;
/// A connection's waiting requests count against its client's quota only beyond this size, so
/// that it can always send one transaction.
const UNMETERED_QUEUE_BYTES: usize = 3 * UNMETERED_BODY_BYTES;
/// Time within which a client that lists the mempool sends its next request, on a local network.
const SEQUENTIAL_REQUEST_INTERVAL: Duration = Duration::from_millis(5);

/// The request, and its share of memory.
type QueuedRequest = (Request, Either<OwnedSemaphorePermit, Reservation>);

#[derive(Clone, Copy)]
enum MiniProtocol {
    ChainSync,
    Submission,
    Mempool,
    StateQuery,
}

impl MiniProtocol {
    fn for_request(request: &Request) -> Self {
        use Method::*;
        match request.method {
            Ok(FindIntersection | NextBlock) => Self::ChainSync,
            Ok(SubmitTransaction | EvaluateTransaction) => Self::Submission,
            Ok(
                AcquireMempool | NextTransaction | HasTransaction | SizeOfMempool | ReleaseMempool,
            ) => Self::Mempool,
            _ => Self::StateQuery,
        }
    }
}

pub async fn serve_socket(caller: Caller, reader: MessageReader, writer: MessageWriter) -> Closure {
    let (queues, workers): (Vec<_>, Vec<_>) = (0..=MiniProtocol::StateQuery as usize)
        .map(|_| {
            let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
            let worker = Worker {
                session: Session::new(caller.clone()),
                writer: writer.clone(),
            };
            (sender, Box::pin(worker.serve_queue(receiver)))
        })
        .unzip();
    tokio::select! {
        Err(closure) = read_requests(reader, &caller.quota, &queues) => closure,
        (Err(closure), ..) = futures_util::future::select_all(workers) => closure,
    }
}

async fn read_requests(
    mut reader: MessageReader,
    quota: &ClientQuota,
    queues: &[mpsc::Sender<QueuedRequest>],
) -> Result<Infallible, Closure> {
    let allowance = Arc::new(Semaphore::new(UNMETERED_QUEUE_BYTES));
    loop {
        let message = reader.read_message().await?;
        let request = Request::parse(&message);
        let byte_count = request.count_bytes(message.len());
        drop(message);
        let memory = reserve_memory(&allowance, quota, byte_count).await;
        let queue = &queues[MiniProtocol::for_request(&request) as usize];
        // A worker ends only together with the connection.
        drop(queue.send((request, memory)).await);
    }
}

async fn reserve_memory(
    allowance: &Arc<Semaphore>,
    quota: &ClientQuota,
    byte_count: usize,
) -> Either<OwnedSemaphorePermit, Reservation> {
    let permit_count = byte_count as u32;
    loop {
        if let Ok(permit) = allowance.clone().try_acquire_many_owned(permit_count) {
            return Either::Left(permit);
        }
        if let Some(reservation) = quota.try_reserve(BodyKind::Request, byte_count) {
            return Either::Right(reservation);
        }
        tokio::select! {
            Ok(permit) = allowance.clone().acquire_many_owned(permit_count) => {
                return Either::Left(permit);
            }
            () = quota.wait_for_capacity(BodyKind::Request) => {}
        }
    }
}

/// Answers the requests of one mini-protocol.
struct Worker {
    session: Session,
    writer: MessageWriter,
}

impl Worker {
    async fn serve_queue(
        mut self,
        mut queue: mpsc::Receiver<QueuedRequest>,
    ) -> Result<Infallible, Closure> {
        let is_submission =
            |(request, _): &QueuedRequest| request.has_method(Method::SubmitTransaction);
        loop {
            let mut requests = Vec::new();
            if queue.recv_many(&mut requests, MAX_SUBMIT_BATCH_COUNT).await == 0 {
                return Err(Closure::from_failure("the connection has ended"));
            }
            let mut requests = requests.into_iter().peekable();
            while let Some(first) = requests.next() {
                if !is_submission(&first) {
                    self.answer_request(&first.0).await?;
                    continue;
                }
                // Pipelined submissions keep their order, and share one write to the disk.
                let mut batch = vec![first];
                batch.extend(std::iter::from_fn(|| requests.next_if(is_submission)));
                let batch = Vec::from_iter(batch.iter().map(|(request, _)| request));
                let start = Instant::now();
                let results = submit_transactions(&self.session.caller, &batch).await;
                for (request, result) in batch.iter().zip(results) {
                    self.record_request(request, get_status(&result), start);
                    self.send_response(request.create_response(result), None)
                        .await?;
                }
            }
        }
    }

    /// A response that waited for quota would hold its memory, so the request is repeated instead.
    async fn answer_request(&mut self, request: &Request) -> Result<(), Closure> {
        let start = Instant::now();
        if request.has_method(Method::NextTransaction) {
            // Clients wait for each transaction before they request the next.
            suspend_coalescing(SEQUENTIAL_REQUEST_INTERVAL);
        }
        let mut retry_guard = None;
        loop {
            let position = self.session.position;
            let result = self.session.handle_request(request).await;
            let (closure, status) = (get_closure(request, &result), get_status(&result));
            let text = request.create_response(result);
            let quota = &self.session.caller.quota;
            let reservation = text.try_reserve(quota);
            drop(retry_guard.take());
            let Ok(reservation) = reservation else {
                drop(text);
                self.session.position = position;
                retry_guard = Some(quota.wait_for_retry().await);
                continue;
            };
            self.record_request(request, status, start);
            self.send_response(text, reservation).await?;
            return closure.map_or(Ok(()), Err);
        }
    }

    fn record_request(&self, request: &Request, status: StatusCode, start: Instant) {
        let route = request.method.as_ref().map_or(UNKNOWN_ROUTE, Into::into);
        let is_blocking = matches!(
            request.method,
            Ok(Method::NextBlock | Method::AcquireMempool)
        );
        let metrics = &self.session.caller.state.api_metrics;
        metrics.record_request(route, status, (!is_blocking).then_some(start));
    }

    async fn send_response(
        &self,
        text: ChunkedText,
        reservation: Option<Reservation>,
    ) -> Result<(), Closure> {
        let quota = self.session.caller.quota.clone();
        (self.writer)
            .send_text(text.into_stream(quota, QueryClass::Feed, reservation))
            .await
    }
}

fn get_status(result: &RpcResult) -> StatusCode {
    (result.as_ref().err()).map_or(StatusCode::OK, |error| error.get_http_status().0)
}

/// Ogmios defines no error of `nextBlock`, so its clients ignore one and would wait forever.
fn get_closure(request: &Request, result: &RpcResult) -> Option<Closure> {
    let error = result.as_ref().err()?;
    (request.has_method(Method::NextBlock)).then(|| Closure::from_failure(&error.message))
}
