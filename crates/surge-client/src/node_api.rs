//! A client of one node's HTTP API.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt};
use itertools::Itertools;
use reqwest::{
    RequestBuilder, Response,
    header::{AUTHORIZATION, CONTENT_TYPE, HeaderMap, RETRY_AFTER},
};
use serde::de::DeserializeOwned;
use surge_api::types::{
    ChainEvent, HexBytes, NodeStatus, PendingEvent, StatusBatchRequest, SubmitBatchRequest,
    SubmitOutcome, TransactionReport, UNKNOWN_ORDER_HEADER,
};
use surge_consensus::BlockHash;
use surge_ledger::{Address, TransactionId};

/// Timeout of a connection attempt, a submission and a query of the node's status.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Timeout of requests for whole blocks and status batches.
const BULK_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Marks an error after which a transaction can still land.
#[derive(Debug, thiserror::Error)]
#[error("the outcome is unknown, and the transaction can still land; do not send a substitute")]
pub struct UnknownOutcome;

/// Marks the error of a page of outputs that the node can serve only by reference. It is not
/// retried, because it lasts as long as the node's backfill.
#[derive(Debug, thiserror::Error)]
#[error("the node does not know the chain order of the outputs")]
pub struct UnknownOrder;

/// The HTTP API of one node. Clones share a connection pool.
#[derive(Clone, Debug)]
pub struct NodeApi {
    http: reqwest::Client,
    url: Arc<str>,
    retry_timeout: Duration,
}

impl NodeApi {
    /// Creates one client per base URL. Connections open on first use.
    pub fn connect_all(urls: impl IntoIterator<Item = String>) -> Result<Vec<Self>> {
        let urls = Vec::from_iter(urls);
        let http = create_http_client(&urls, HeaderMap::new())?;
        Ok(urls
            .into_iter()
            .map(|url| Self::new(http.clone(), &url))
            .collect())
    }

    /// Creates a client that sends the bearer `token`, if any, with each request.
    pub fn connect(url: &str, token: Option<&str>) -> Result<Self> {
        let mut headers = HeaderMap::new();
        if let Some(token) = token {
            headers.insert(AUTHORIZATION, format!("Bearer {token}").try_into()?);
        }
        Ok(Self::new(create_http_client(&[url.into()], headers)?, url))
    }

    fn new(http: reqwest::Client, url: &str) -> Self {
        Self {
            http,
            url: url.trim_end_matches('/').into(),
            retry_timeout: Duration::ZERO,
        }
    }

    /// The connection pool, for requests that no method here sends.
    pub fn http_client(&self) -> &reqwest::Client {
        &self.http
    }

    /// Repeats a request for up to `retry_timeout` while it times out or is answered with
    /// `Retry-After`. Every request is idempotent, including a submission.
    pub fn with_retry_timeout(self, retry_timeout: Duration) -> Self {
        Self {
            retry_timeout,
            ..self
        }
    }

    /// Returns the JSON body of `path`, or `None` for status 404.
    pub async fn find_json<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        let response = self
            .send_with_retries(self.create_get(path).timeout(BULK_TIMEOUT))
            .await?;
        if response.status() == reqwest::StatusCode::NOT_FOUND {
            return Ok(None);
        }
        Ok(Some(check_status(response).await?.json().await?))
    }

    /// Submits one transaction, and fails with the node's message unless it is admitted. The error
    /// is an [`UnknownOutcome`] if the node may have stored the transaction in any attempt.
    pub async fn submit_transaction(&self, transaction: Bytes) -> Result<()> {
        let deadline = Instant::now() + self.retry_timeout;
        let mut may_be_stored = false;
        loop {
            let result = self.create_submission(transaction.clone()).send().await;
            let is_ambiguous = match &result {
                Ok(response) => response.status().is_server_error(),
                Err(error) => !(error.is_connect() || error.is_builder()),
            };
            may_be_stored |= is_ambiguous;
            // Only a further attempt can resolve an ambiguous one, so it waits for a restart.
            let is_retryable =
                is_transient(&result) || is_ambiguous || (may_be_stored && result.is_err());
            if is_retryable && Instant::now() < deadline {
                tokio::time::sleep(RETRY_INTERVAL).await;
                continue;
            }
            let result = async { check_status(result?).await.map(drop) }.await;
            return match may_be_stored {
                true => result.context(UnknownOutcome),
                false => result,
            };
        }
    }

    /// Returns `/v1/status`, or fails after [`REQUEST_TIMEOUT`].
    pub async fn get_status(&self) -> Result<NodeStatus> {
        let request = self.create_get("/v1/status").timeout(REQUEST_TIMEOUT);
        Ok(self.send_request(request).await?.json().await?)
    }

    /// Returns whether `/ready` succeeds, or fails after [`REQUEST_TIMEOUT`].
    pub async fn is_ready(&self) -> Result<bool> {
        let response = self
            .create_get("/ready")
            .timeout(REQUEST_TIMEOUT)
            .send()
            .await?;
        Ok(response.status().is_success())
    }

    /// Returns the body of `path`.
    pub async fn get_bytes(&self, path: &str) -> Result<Bytes> {
        Ok(self
            .send_request(self.create_get(path).timeout(BULK_TIMEOUT))
            .await?
            .bytes()
            .await?)
    }

    /// Returns the JSON body of `path`.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        serde_json::from_slice(&self.get_bytes(path).await?)
            .with_context(|| format!("{}{path} returned unexpected JSON", self.url))
    }

    /// Returns the JSON body of `path`, and the block that the header `Surge-Block` names.
    pub async fn get_page<T: DeserializeOwned>(
        &self,
        path: &str,
    ) -> Result<(T, Option<BlockHash>)> {
        let request = self.create_get(path).timeout(BULK_TIMEOUT);
        let response = self.send_request(request).await?;
        let block = (response.headers().get("surge-block"))
            .and_then(|value| value.to_str().ok()?.parse().ok());
        Ok((response.json().await?, block))
    }

    /// Returns the status of each of `ids`.
    pub async fn get_statuses(&self, ids: &[TransactionId]) -> Result<Vec<TransactionReport>> {
        let request = self
            .create_post("/v1/transactions/status")
            .json(&StatusBatchRequest { ids: ids.to_vec() });
        Ok(self.send_request(request).await?.json().await?)
    }

    /// Submits `transactions` in order and only once, and returns the HTTP status code of each.
    pub async fn submit_transactions(&self, transactions: &[Bytes]) -> Result<Vec<u16>> {
        match transactions {
            [transaction] => Ok(vec![self.post_transaction(transaction.clone()).await?]),
            _ => self.post_batch(transactions).await,
        }
    }

    async fn post_transaction(&self, transaction: Bytes) -> Result<u16> {
        let response = self.create_submission(transaction).send().await?;
        let status = response.status();
        // Reading the body returns the connection to the pool.
        let body = response.text().await?;
        if !status.is_success() {
            tracing::debug!(url = %self.url, body, "a submission was refused");
        }
        Ok(status.as_u16())
    }

    async fn post_batch(&self, transactions: &[Bytes]) -> Result<Vec<u16>> {
        let body = SubmitBatchRequest {
            transactions: transactions
                .iter()
                .map(|bytes| HexBytes(bytes.to_vec()))
                .collect(),
        };
        let response = self
            .create_post("/v1/transactions")
            .json(&body)
            .send()
            .await?;
        if !response.status().is_success() {
            return Ok(vec![response.status().as_u16(); transactions.len()]);
        }
        let outcomes: Vec<SubmitOutcome> = response.json().await?;
        Ok(outcomes.iter().map(|outcome| outcome.status_code).collect())
    }

    /// Opens the event stream, which first replays the node's whole chain.
    pub async fn stream_events(&self) -> Result<impl Stream<Item = Result<ChainEvent>> + use<>> {
        self.stream_json("/v1/events?from_height=1").await
    }

    /// Opens the feed of the pending transactions that pay to or spend from `addresses`.
    pub async fn stream_pending_events(
        &self,
        addresses: &[Address],
    ) -> Result<impl Stream<Item = Result<PendingEvent>> + use<>> {
        self.stream_json(&format!(
            "/v1/feed/pending?addresses={}",
            addresses.iter().join(",")
        ))
        .await
    }

    async fn stream_json<T: DeserializeOwned>(
        &self,
        path: &str,
    ) -> Result<impl Stream<Item = Result<T>> + use<T>> {
        let response = self.send_request(self.create_get(path)).await?;
        let events = sse_stream::SseStream::from_bytes_stream(response.bytes_stream());
        let payloads = events.try_filter_map(|event| std::future::ready(Ok(event.data)));
        Ok(payloads.map(|data| Ok(serde_json::from_str(&data?)?)))
    }

    async fn send_request(&self, request: RequestBuilder) -> Result<Response> {
        check_status(self.send_with_retries(request).await?).await
    }

    async fn send_with_retries(&self, request: RequestBuilder) -> Result<Response> {
        let deadline = Instant::now() + self.retry_timeout;
        while Instant::now() < deadline
            && let Some(attempt) = request.try_clone()
        {
            let result = attempt.send().await;
            if !is_transient(&result) {
                return Ok(result?);
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        Ok(request.send().await?)
    }

    fn create_submission(&self, transaction: Bytes) -> RequestBuilder {
        self.create_post("/api/v0/tx/submit")
            .header(CONTENT_TYPE, "application/cbor")
            .body(transaction)
    }

    fn create_get(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.url))
    }

    fn create_post(&self, path: &str) -> RequestBuilder {
        self.http
            .post(format!("{}{path}", self.url))
            .timeout(REQUEST_TIMEOUT)
    }
}

fn create_http_client(urls: &[String], headers: HeaderMap) -> reqwest::Result<reqwest::Client> {
    // This fails only if an earlier call has installed the provider.
    #[allow(deprecated, reason = "the node links only this provider")]
    drop(rustls::crypto::ring::default_provider().install_default());
    let mut builder = reqwest::Client::builder()
        .no_proxy()
        .default_headers(headers)
        .connect_timeout(REQUEST_TIMEOUT)
        .pool_idle_timeout(REQUEST_TIMEOUT);
    // Plain HTTP must work on a host without root certificates.
    if urls.iter().all(|url| url.starts_with("http:")) {
        builder = builder.tls_certs_only([]);
    }
    builder.build()
}

fn is_transient(result: &reqwest::Result<Response>) -> bool {
    match result {
        Ok(response) => {
            let headers = response.headers();
            headers.contains_key(RETRY_AFTER) && !headers.contains_key(UNKNOWN_ORDER_HEADER)
        }
        Err(error) => error.is_timeout(),
    }
}

async fn check_status(response: Response) -> Result<Response> {
    if response.headers().contains_key(UNKNOWN_ORDER_HEADER) {
        bail!(UnknownOrder);
    }
    if !response.status().is_success() {
        let (url, status) = (response.url().clone(), response.status());
        let body = response.text().await?;
        bail!("{url} answered {status}: {body}");
    }
    Ok(response)
}
