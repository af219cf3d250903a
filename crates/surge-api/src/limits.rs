//! Bounds the time, the memory and the query capacity that one client's requests can hold.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use futures_util::{StreamExt, TryFutureExt, TryStreamExt};
use tokio::time::{Instant, timeout, timeout_at};

use super::access::Client;
use super::error::{ApiError, ApiResult};
use super::quota::{
    BodyKind, CLIENT_QUOTA, ClientQuota, ClientQuotas, Reservation, UNMETERED_BODY_BYTES,
    attach_reservation,
};

pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// A request body is metered in units of this size.
const BUFFER_UNIT_BYTES: usize = 16 << 10;
/// A request body must arrive within this time, plus its size at [`MIN_UPLOAD_BYTES_PER_S`].
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_UPLOAD_BYTES_PER_S: f64 = 100_000.0;
/// Time for which a body waits for buffer quota.
const BUFFER_TIMEOUT: Duration = Duration::from_secs(5);
/// Time from the request's headers to the response's headers.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// These routes have their own bounded queue, and their answer must reach the client.
pub const SUBMISSION_PATHS: [&str; 3] = ["/api/submit/tx", "/api/v0/tx/submit", "/v1/transactions"];

/// The memory that a streamed response holds until it ends.
#[derive(Clone, Copy)]
pub struct RetainedBytes(pub usize);

/// Fails with 429 unless `quota` has capacity for a body of `kind` before `deadline`.
async fn wait_for_quota(quota: &ClientQuota, kind: BodyKind, deadline: Instant) -> ApiResult<()> {
    if Instant::now() < deadline
        && timeout_at(deadline, quota.wait_for_capacity(kind))
            .await
            .is_ok()
    {
        return Ok(());
    }
    let message = "too many large requests and unread responses are in progress";
    Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, message).with_retry_after(BUFFER_TIMEOUT))
}

pub async fn acquire_quota(
    quota: &ClientQuota,
    kind: BodyKind,
    byte_count: usize,
) -> ApiResult<Reservation> {
    let deadline = Instant::now() + BUFFER_TIMEOUT;
    loop {
        match quota.try_reserve(kind, byte_count) {
            Some(reservation) => return Ok(reservation),
            None => wait_for_quota(quota, kind, deadline).await?,
        }
    }
}

/// Reads a request body, which holds its part of `quota` until it is dropped.
pub async fn read_body(body: Body, quota: &ClientQuota) -> ApiResult<Bytes> {
    let (start, declared_bytes) = (Instant::now(), body.size_hint().lower() as usize);
    let mut chunks = body.into_data_stream();
    let (mut bytes, mut reservations, mut allowed_bytes) =
        (Vec::new(), Vec::new(), UNMETERED_BODY_BYTES);
    loop {
        let length = bytes.len();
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
            Some(chunk) => bytes.extend_from_slice(&chunk),
            None => return Ok(attach_reservation(bytes, reservations)),
        }
        if bytes.len() > allowed_bytes {
            let byte_count = (bytes.len() - allowed_bytes).next_multiple_of(BUFFER_UNIT_BYTES);
            reservations.push(acquire_quota(quota, BodyKind::Request, byte_count).await?);
            allowed_bytes += byte_count;
        }
    }
}

async fn meter_bytes(bytes: Bytes, quota: ClientQuota) -> ApiResult<Bytes> {
    if bytes.len() <= UNMETERED_BODY_BYTES {
        return Ok(bytes);
    }
    let reservation = acquire_quota(&quota, BodyKind::Response, bytes.len()).await?;
    Ok(attach_reservation(bytes, reservation))
}

/// Makes a large response hold buffer quota until the client has read it, or drops it if `quota` is
/// exhausted. A stream also holds the quota of `request_body`, whose decoded form it retains.
async fn meter_response(
    response: Response,
    request_body: Bytes,
    quota: ClientQuota,
) -> ApiResult<Option<Response>> {
    let (parts, body) = response.into_parts();
    let length = body.size_hint().exact().map(|length| length as usize);
    let retained = parts.extensions.get().map(|&RetainedBytes(count)| count);
    let metered_bytes = length
        .or(retained)
        .filter(|count| *count > UNMETERED_BODY_BYTES);
    let reservation = match metered_bytes.map(|count| quota.try_reserve(BodyKind::Response, count))
    {
        Some(None) => return Ok(None),
        reservation => reservation.flatten(),
    };
    let body = if length.is_some() {
        let bytes = axum::body::to_bytes(body, usize::MAX).await;
        attach_reservation(bytes.map_err(ApiError::unavailable)?, reservation).into()
    } else {
        Body::from_stream(body.into_data_stream().and_then(move |chunk| {
            let _retained = (&request_body, &reservation);
            meter_bytes(chunk, quota.clone()).map_err(|error| axum::Error::new(error.message))
        }))
    };
    Ok(Some(Response::from_parts(parts, body)))
}

/// Repeats `run_query` until its response gets quota. A response that waited would hold its memory.
async fn run_metered_query<F: Future<Output = Response>>(
    quota: &ClientQuota,
    request_body: &Bytes,
    mut run_query: impl FnMut() -> F,
) -> ApiResult<Response> {
    let mut deadline = None;
    loop {
        let response = CLIENT_QUOTA.scope(quota.clone(), run_query()).await;
        if let Some(response) =
            meter_response(response, request_body.clone(), quota.clone()).await?
        {
            return Ok(response);
        }
        let deadline = *deadline.get_or_insert(Instant::now() + BUFFER_TIMEOUT);
        wait_for_quota(quota, BodyKind::Response, deadline).await?;
    }
}

/// Reads the whole body before the handler runs, so a slow upload holds nothing but its own bytes.
pub async fn enforce_limits(
    State(quotas): State<Arc<ClientQuotas>>,
    Extension(client): Extension<Client>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let quota = quotas.get_quota(client.id);
    let response = async {
        let (parts, body) = request.into_parts();
        // `body` keeps the quota while the handler holds its decoded form.
        let body = read_body(body, &quota).await?;
        let run_handler = || {
            next.clone()
                .run(Request::from_parts(parts.clone(), body.clone().into()))
        };
        match SUBMISSION_PATHS.contains(&parts.uri.path()) {
            true => Ok(run_handler().await),
            false => run_metered_query(&quota, &body, run_handler).await,
        }
    };
    // Not 503, which tells a client that its submission was refused.
    timeout(REQUEST_TIMEOUT, response).await.map_err(|_| {
        let message = format!("no result after {REQUEST_TIMEOUT:?}; repeat the request");
        ApiError::new(StatusCode::GATEWAY_TIMEOUT, message)
    })?
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::access::ClientId;
    use crate::quota::GROUP_CLIENT_COUNT;

    #[tokio::test(start_paused = true)]
    async fn a_slow_upload_times_out() {
        let chunks = futures_util::stream::repeat(()).then(async |()| {
            tokio::time::sleep(Duration::from_secs(1)).await;
            std::io::Result::Ok("x")
        });
        let start = Instant::now();
        let error = read_body(
            Body::from_stream(chunks),
            &ClientQuota::with_thread_count(1),
        )
        .await
        .unwrap_err();
        assert_eq!(error.status, StatusCode::REQUEST_TIMEOUT);
        assert_eq!(start.elapsed().as_secs(), BODY_TIMEOUT.as_secs());
    }

    #[tokio::test(start_paused = true)]
    async fn unread_responses_exhaust_only_the_quota_of_their_clients() {
        let quotas = ClientQuotas::new();
        let create_client = |byte| ClientId::from_address([127, 0, 0, byte].into());
        let can_upload = async |client, size| {
            let result = read_body(vec![0; size].into(), &quotas.get_quota(client)).await;
            result.is_ok()
        };
        let mut responses = Vec::new();
        for client in (0..GROUP_CLIENT_COUNT as u8).map(create_client) {
            assert!(can_upload(client, MAX_REQUEST_BYTES).await);
            let response = Response::new(vec![0; 40 << 20].into());
            responses.push(meter_response(response, Bytes::new(), quotas.get_quota(client)).await);
            assert!(!can_upload(client, MAX_REQUEST_BYTES).await);
            assert!(can_upload(client, surge_ledger::MAX_TRANSACTION_BYTES).await);
        }
        assert!(!can_upload(create_client(99), MAX_REQUEST_BYTES).await);
        assert!(can_upload(ClientId::Token(Default::default()), MAX_REQUEST_BYTES).await);
        drop(responses);
        assert!(can_upload(create_client(0), MAX_REQUEST_BYTES).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_holds_no_response_while_it_waits_for_quota() {
        let quota = ClientQuotas::new().get_quota(ClientId::Token(Default::default()));
        let request_body = read_body(vec![0; 1 << 20].into(), &quota).await.unwrap();
        let marker = Arc::new(());
        let run_query = || {
            let body = attach_reservation(vec![0; 40 << 20], marker.clone());
            std::future::ready(Response::new(body.into()))
        };
        let send_query = || Box::pin(run_metered_query(&quota, &request_body, run_query));
        let unread = send_query().await.unwrap();
        assert_eq!(
            send_query().await.unwrap_err().status,
            StatusCode::TOO_MANY_REQUESTS
        );
        let mut waiting = send_query();
        assert!((&mut waiting).now_or_never().is_none());
        assert_eq!(Arc::strong_count(&marker), 2);
        drop(unread);
        assert_eq!(waiting.await.unwrap().status(), StatusCode::OK);
    }
}
