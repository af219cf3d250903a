//! Bounds the time, the memory and the query capacity that one client's requests can hold.

use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use foldhash::HashMap;
use futures_util::{StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use surge_ledger::MAX_TRANSACTION_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

use super::access::{Client, ClientId};
use super::error::{ApiError, ApiResult};

const MAX_REQUEST_BYTES: usize = 4 << 20;
/// A body up to this size, such as one transaction, needs no quota: the connection limit bounds it.
const UNMETERED_BODY_BYTES: usize = MAX_TRANSACTION_BYTES;
/// Larger bodies are metered in units of this size.
const BUFFER_UNIT_BYTES: usize = 16 << 10;
/// The request and response bodies of one client: 32 MiB.
const CLIENT_BUFFER_UNIT_COUNT: usize = 2_048;
/// The running queries of one client. Further ones wait, without delaying other clients.
const CLIENT_QUERY_COUNT: usize = 32;
/// All anonymous clients together get the quota of this many clients. Each token has its own.
const ANONYMOUS_CLIENT_COUNT: usize = 4;
/// A request body must arrive within this time, plus its size at [`MIN_UPLOAD_BYTES_PER_S`].
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_UPLOAD_BYTES_PER_S: f64 = 100_000.0;
/// Time for which a body waits for buffer quota.
const BUFFER_TIMEOUT: Duration = Duration::from_secs(5);
/// Time from the request's headers to the response's headers.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// These routes have their own bounded queue, and their answer must reach the client.
const SUBMISSION_PATHS: [&str; 2] = ["/api/v0/tx/submit", "/v1/transactions"];

struct Quota {
    buffer_units: Arc<Semaphore>,
    queries: Semaphore,
}

impl Quota {
    fn new(client_count: usize) -> Arc<Self> {
        Arc::new(Self {
            buffer_units: Arc::new(Semaphore::new(client_count * CLIENT_BUFFER_UNIT_COUNT)),
            queries: Semaphore::new(client_count * CLIENT_QUERY_COUNT),
        })
    }
}

pub struct ClientQuotas {
    by_client: Mutex<HashMap<ClientId, Weak<Quota>>>,
    anonymous: Arc<Quota>,
}

impl ClientQuotas {
    pub fn new() -> Self {
        Self {
            by_client: Mutex::default(),
            anonymous: Quota::new(ANONYMOUS_CLIENT_COUNT),
        }
    }

    pub fn remove_idle_clients(&self) {
        let mut by_client = self.by_client.lock();
        by_client.retain(|_, quota| quota.strong_count() > 0);
    }

    /// Reads a request body of `client`, within its quota.
    pub async fn read_request_body(&self, client: ClientId, body: Body) -> ApiResult<Bytes> {
        read_body(body, &self.list_quotas(client)).await
    }

    /// Returns the quotas against which a request of `client` counts, its own first.
    fn list_quotas(&self, client: ClientId) -> Vec<Arc<Quota>> {
        let mut by_client = self.by_client.lock();
        let entry = by_client.entry(client).or_default();
        let own = entry.upgrade().unwrap_or_else(|| Quota::new(1));
        *entry = Arc::downgrade(&own);
        let shared = (!client.has_token()).then(|| self.anonymous.clone());
        [own].into_iter().chain(shared).collect()
    }
}

/// A body that holds buffer quota until it is dropped.
struct MeteredBuffer {
    bytes: Vec<u8>,
    quotas: Vec<Arc<Quota>>,
    permits: Vec<OwnedSemaphorePermit>,
    unit_count: usize,
}

impl AsRef<[u8]> for MeteredBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl MeteredBuffer {
    fn new(bytes: Vec<u8>, quotas: &[Arc<Quota>]) -> Self {
        Self {
            bytes,
            quotas: quotas.to_vec(),
            permits: Vec::new(),
            unit_count: 0,
        }
    }

    /// Acquires the quota that the current length needs.
    async fn acquire_quota(&mut self) -> ApiResult<()> {
        let metered_bytes = self.bytes.len().saturating_sub(UNMETERED_BODY_BYTES);
        let unit_count = CLIENT_BUFFER_UNIT_COUNT.min(metered_bytes.div_ceil(BUFFER_UNIT_BYTES));
        let missing_count = (unit_count - self.unit_count) as u32;
        for quota in self.quotas.iter().filter(|_| missing_count > 0) {
            let acquisition = quota.buffer_units.clone().acquire_many_owned(missing_count);
            let Ok(Ok(permit)) = timeout(BUFFER_TIMEOUT, acquisition).await else {
                let message = "too many large requests and unread responses are in progress";
                let error = ApiError::new(StatusCode::TOO_MANY_REQUESTS, message);
                return Err(error.with_retry_after(BUFFER_TIMEOUT));
            };
            self.permits.push(permit);
        }
        self.unit_count = unit_count;
        Ok(())
    }
}

async fn read_body(body: Body, quotas: &[Arc<Quota>]) -> ApiResult<Bytes> {
    let (start, declared_bytes) = (Instant::now(), body.size_hint().lower() as usize);
    let mut chunks = body.into_data_stream();
    let mut buffer = MeteredBuffer::new(Vec::new(), quotas);
    loop {
        let length = buffer.bytes.len();
        if length > MAX_REQUEST_BYTES {
            let message = format!(
                "the request body has at least {} bytes; the maximum is {MAX_REQUEST_BYTES}",
                length.max(declared_bytes)
            );
            return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
        }
        let allowed =
            BODY_TIMEOUT + Duration::from_secs_f64(length as f64 / MIN_UPLOAD_BYTES_PER_S);
        let Ok(chunk) = timeout_at(start + allowed, chunks.next()).await else {
            let message =
                format!("only {length} bytes of the request body arrived in {allowed:.0?}");
            return Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, message));
        };
        match chunk.transpose().map_err(ApiError::bad_request)? {
            Some(chunk) => buffer.bytes.extend_from_slice(&chunk),
            None => return Ok(Bytes::from_owner(buffer)),
        }
        buffer.acquire_quota().await?;
    }
}

async fn meter_bytes(bytes: Bytes, quotas: Vec<Arc<Quota>>) -> ApiResult<Bytes> {
    if bytes.len() <= UNMETERED_BODY_BYTES {
        return Ok(bytes);
    }
    let mut buffer = MeteredBuffer::new(bytes.into(), &quotas);
    buffer.acquire_quota().await?;
    Ok(Bytes::from_owner(buffer))
}

/// Makes a large response hold buffer quota until the client has read it. A stream also holds the
/// quota of `request_body`, whose decoded form it retains.
async fn meter_response(
    response: Response,
    request_body: Bytes,
    quotas: Vec<Arc<Quota>>,
) -> ApiResult<Response> {
    let (parts, body) = response.into_parts();
    let body = if body.size_hint().exact().is_some() {
        let bytes = axum::body::to_bytes(body, usize::MAX).await;
        meter_bytes(bytes.map_err(ApiError::unavailable)?, quotas)
            .await?
            .into()
    } else {
        Body::from_stream(body.into_data_stream().and_then(move |chunk| {
            let _retained = &request_body;
            meter_bytes(chunk, quotas.clone()).map_err(|error| axum::Error::new(error.message))
        }))
    };
    Ok(Response::from_parts(parts, body))
}

/// Reads the whole body before the handler runs, so a slow upload holds nothing but its own bytes.
pub async fn enforce_limits(
    State(quotas): State<Arc<ClientQuotas>>,
    Extension(client): Extension<Client>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let quotas = quotas.list_quotas(client.id);
    let response = async {
        let (parts, body) = request.into_parts();
        let body = read_body(body, &quotas).await?;
        // `body` keeps the quota while the handler holds its decoded form.
        let request = Request::from_parts(parts, body.clone().into());
        if SUBMISSION_PATHS.contains(&request.uri().path()) {
            return Ok(next.run(request).await);
        }
        let mut query_permits = Vec::new();
        for quota in &quotas {
            query_permits.push(quota.queries.acquire().await);
        }
        meter_response(next.run(request).await, body, quotas.clone()).await
    };
    // Not 503, which tells a client that its submission was refused.
    timeout(REQUEST_TIMEOUT, response).await.map_err(|_| {
        let message = format!("no result after {REQUEST_TIMEOUT:?}; repeat the request");
        ApiError::new(StatusCode::GATEWAY_TIMEOUT, message)
    })?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_upload_times_out() {
        let chunks = futures_util::stream::repeat(()).then(async |()| {
            tokio::time::sleep(Duration::from_secs(1)).await;
            std::io::Result::Ok("x")
        });
        let start = Instant::now();
        let error = read_body(Body::from_stream(chunks), &[]).await.unwrap_err();
        assert_eq!(error.status, StatusCode::REQUEST_TIMEOUT);
        assert_eq!(start.elapsed().as_secs(), BODY_TIMEOUT.as_secs());
    }

    #[tokio::test(start_paused = true)]
    async fn unread_responses_exhaust_only_the_quota_of_their_clients() {
        let quotas = ClientQuotas::new();
        let create_client = |byte| ClientId::from_address([127, 0, 0, byte].into());
        let can_upload = async |client, size| {
            let result = read_body(vec![0; size].into(), &quotas.list_quotas(client)).await;
            result.is_ok()
        };
        let mut responses = Vec::new();
        for client in (0..ANONYMOUS_CLIENT_COUNT as u8).map(create_client) {
            assert!(can_upload(client, MAX_REQUEST_BYTES).await);
            let response = Response::new(vec![0; 40 << 20].into());
            responses
                .push(meter_response(response, Bytes::new(), quotas.list_quotas(client)).await);
            assert!(!can_upload(client, MAX_REQUEST_BYTES).await);
            assert!(can_upload(client, MAX_TRANSACTION_BYTES).await);
        }
        assert!(!can_upload(create_client(99), MAX_REQUEST_BYTES).await);
        assert!(can_upload(ClientId::Token(Default::default()), MAX_REQUEST_BYTES).await);
        drop(responses);
        assert!(can_upload(create_client(0), MAX_REQUEST_BYTES).await);
    }
}
