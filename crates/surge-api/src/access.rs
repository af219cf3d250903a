//! API tokens, the rights of a request without one, and per-client rate limits.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use parking_lot::RwLock;
use surge_crypto::Hash32;
use tokio::sync::watch;

use super::base_url::BaseUrlOptions;
use super::config::{ApiConfig, IpNetwork, Secret};
use super::connections::Connection;
use super::error::{ApiError, ApiResult, check_count};
use super::origin::{has_allowed_host, has_private_host, is_cross_origin, is_public_route};
use crate::proxy::{find_client_address, is_forwarded};
use crate::rate_limit::RateLimiter;
use crate::types::MAX_STATUS_BATCH_COUNT;

/// The routes whose handlers call [`Client::charge_batch`].
const BATCH_PATHS: [&str; 2] = ["/v1/transactions", "/v1/transactions/status"];

/// The unit to which every limit applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ClientId {
    Network(IpAddr),
    /// The hash of a configured token.
    Token(Hash32),
}

impl ClientId {
    /// One IPv6 client usually has a whole /64 network.
    pub fn from_address(address: IpAddr) -> Self {
        Self::Network(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }

    pub fn has_token(self) -> bool {
        matches!(self, Self::Token(_))
    }
}

/// Tokens are compared by hash, so the time of a comparison reveals nothing about them.
pub struct AccessControl {
    tokens: HashMap<Hash32, Option<Arc<RateLimiter>>>,
    admin_token: Option<Hash32>,
    anonymous_limiter: Option<Arc<RateLimiter>>,
    allowed_hosts: Vec<String>,
    trusted_proxies: Vec<IpNetwork>,
    /// Closes when a reload replaces this configuration.
    replacement: watch::Sender<()>,
}

/// The sender of a request.
#[derive(Clone)]
pub struct Client {
    pub id: ClientId,
    pub is_admin: bool,
    /// False without a token, if a proxy forwarded the request or a page of another site may have sent it.
    pub is_trusted: bool,
    /// False without a token, if a page of another site may have sent the request, unless
    /// `anonymous_rate_limit` declares the node a public gateway.
    pub may_create_index: bool,
    limiter: Option<Arc<RateLimiter>>,
    is_batch_charged: Arc<AtomicBool>,
}

impl AccessControl {
    pub fn new(config: &ApiConfig) -> Self {
        let hash_secret = |secret: &Secret| Hash32::digest(secret.0.as_bytes());
        let create_limiter = |limit| Arc::new(RateLimiter::new(limit));
        let tokens = config.tokens.iter();
        Self {
            tokens: tokens
                .map(|token| {
                    (
                        hash_secret(&token.secret),
                        token.rate_limit.map(create_limiter),
                    )
                })
                .collect(),
            admin_token: config.admin_token.as_ref().map(hash_secret),
            anonymous_limiter: config.anonymous_rate_limit.map(create_limiter),
            allowed_hosts: config.allowed_hosts.clone(),
            trusted_proxies: config.trusted_proxies.clone(),
            replacement: watch::Sender::default(),
        }
    }

    /// Releases the memory of the addresses whose buckets are full.
    pub fn remove_idle_clients(&self) {
        if let Some(limiter) = &self.anonymous_limiter {
            limiter.remove_idle_clients(Instant::now());
        }
    }

    fn admits_anonymous(&self) -> bool {
        self.tokens.is_empty() || self.anonymous_limiter.is_some()
    }

    /// Returns whether `client`, which an earlier configuration identified, keeps its rights.
    fn admits_client(&self, client: &Client) -> bool {
        match client.id {
            ClientId::Token(token) if client.is_admin => self.admin_token == Some(token),
            ClientId::Token(token) => self.tokens.contains_key(&token),
            ClientId::Network(_) => self.admits_anonymous(),
        }
    }

    /// Gives `client`, which an earlier configuration may have identified, its current rate limit.
    pub fn refresh_client(&self, client: &mut Client) {
        client.limiter = match client.id {
            _ if client.is_admin => None,
            ClientId::Token(token) => self.tokens.get(&token).cloned().flatten(),
            ClientId::Network(_) => self.anonymous_limiter.clone(),
        };
    }

    /// An unknown token counts as none, because some SDKs always send a `project_id`.
    fn identify_client(
        &self,
        token: Option<Hash32>,
        address: IpAddr,
        request: &Request,
    ) -> ApiResult<Client> {
        let headers = request.headers();
        let is_admin = token.is_some() && token == self.admin_token;
        let (id, limiter) = match token {
            Some(token) if is_admin => (ClientId::Token(token), None),
            Some(token) if self.tokens.contains_key(&token) => {
                (ClientId::Token(token), self.tokens[&token].clone())
            }
            _ if self.admits_anonymous() => (
                ClientId::from_address(find_client_address(
                    address,
                    headers,
                    &self.trusted_proxies,
                )?),
                self.anonymous_limiter.clone(),
            ),
            _ => {
                let message = "send a valid token in the header `Authorization: Bearer TOKEN` or `project_id: TOKEN`, or prefix the path with /token/TOKEN";
                return Err(ApiError::new(StatusCode::UNAUTHORIZED, message));
            }
        };
        let is_host_allowed = has_allowed_host(headers, &self.allowed_hosts);
        let is_host_trusted = is_host_allowed || has_private_host(headers);
        let is_operator = is_host_allowed || (is_host_trusted && !is_forwarded(headers));
        if !(id.has_token() || is_operator || is_public_route(request.uri().path())) {
            let message = "this route needs a token, a `Host` that is in `api.allowed_hosts`, or a request to the node's IP address without a proxy";
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }
        let is_same_origin = !is_cross_origin(headers);
        Ok(Client {
            is_trusted: id.has_token() || (is_operator && is_same_origin),
            may_create_index: id.has_token()
                || (is_host_trusted && is_same_origin)
                || self.anonymous_limiter.is_some(),
            is_batch_charged: Arc::default(),
            id,
            is_admin,
            limiter,
        })
    }
}

/// Returns as how many requests a lookup of `key_count` ids or addresses counts. `name` appears in errors.
pub fn count_lookup_requests(name: &str, key_count: usize) -> ApiResult<usize> {
    const KEYS_PER_REQUEST: usize = 100;
    check_count(name, key_count, MAX_STATUS_BATCH_COUNT)?;
    Ok(key_count.div_ceil(KEYS_PER_REQUEST))
}

fn get_header_token(headers: &HeaderMap) -> Option<&[u8]> {
    let get_header = |name| headers.get(name).map(HeaderValue::as_bytes);
    get_header("authorization")
        .and_then(|value| value.strip_prefix(b"Bearer "))
        .or(get_header("project_id"))
}

impl Client {
    /// Charges a request for one of [`BATCH_PATHS`], which counts as `request_count` requests. A
    /// handler that runs again for the same request is not charged again.
    pub fn charge_batch(&self, request_count: usize) -> ApiResult<()> {
        match self.is_batch_charged.swap(true, Ordering::Relaxed) {
            true => Ok(()),
            false => self.charge_requests(request_count.max(1)),
        }
    }

    /// Takes one request from the client's bucket as soon as it has one.
    pub async fn wait_for_rate_limit(&self) {
        while let Some(limiter) = &self.limiter
            && let Err(delay) = limiter.try_take_token(self.id, Instant::now())
        {
            tokio::time::sleep(delay).await;
        }
    }

    /// Charges the rest of an admitted request that counts as `request_count`. It delays the client's
    /// later requests instead of refusing this one, whose retry would be charged at admission again.
    pub fn charge_remainder(&self, request_count: usize) -> ApiResult<()> {
        self.limiter.as_ref().map_or(Ok(()), |limiter| {
            limiter.charge_remainder(self.id, request_count, Instant::now())
        })
    }

    /// Takes `request_count` from the client's bucket.
    fn charge_requests(&self, request_count: usize) -> ApiResult<()> {
        self.limiter.as_ref().map_or(Ok(()), |limiter| {
            limiter.charge_requests(self.id, request_count, Instant::now())
        })
    }

    /// A batch is charged only once its size is known, so that its `Retry-After` covers all of it.
    fn admit_request(&self, request: &Request) -> ApiResult<()> {
        match &self.limiter {
            Some(limiter) if BATCH_PATHS.contains(&request.uri().path()) => {
                limiter.admit_upload(self.id, Instant::now())
            }
            _ => self.charge_requests(1),
        }
    }
}

/// Admits or refuses a request, and attaches its [`Client`].
pub async fn check_access(
    State(access): State<Arc<RwLock<AccessControl>>>,
    request: Request,
    next: Next,
) -> Response {
    let handle_request = async |client: Client, mut request: Request| {
        request.extensions_mut().insert(client.clone());
        next.run(request)
            .await
            .map(|body| match body.size_hint().exact() {
                Some(_) => body,
                None => abort_at_revocation(body, access.clone(), client),
            })
    };
    run_authorized(&access, request, handle_request).await
}

/// Completes when a reload revokes the rights of `client`.
pub async fn wait_for_revocation(access: Arc<RwLock<AccessControl>>, client: Client) {
    let watch_replacement = || {
        let access = access.read();
        access
            .admits_client(&client)
            .then(|| access.replacement.subscribe())
    };
    while let Some(mut replacement) = watch_replacement() {
        while replacement.changed().await.is_ok() {}
    }
}

/// Makes the streamed `body` fail as soon as a reload revokes the rights of `client`.
fn abort_at_revocation(body: Body, access: Arc<RwLock<AccessControl>>, client: Client) -> Body {
    let revocation = Box::pin(wait_for_revocation(access, client));
    let state = (body.into_data_stream(), revocation);
    Body::from_stream(stream::try_unfold(
        state,
        |(mut chunks, mut revocation)| async move {
            tokio::select! {
                biased;
                () = &mut revocation => Err(axum::Error::new("a reload has revoked the client's access")),
                chunk = chunks.next() => Ok(chunk.transpose()?.map(|chunk| (chunk, (chunks, revocation)))),
            }
        },
    ))
}

/// Returns the connection of `request`, and the hash of its token.
fn get_credentials(request: &Request) -> (&Connection, Option<Hash32>) {
    let extensions = request.extensions();
    let (connection, options) = (extensions.get::<Arc<Connection>>())
        .zip(extensions.get::<BaseUrlOptions>())
        .expect("the server attaches the connection and the base URL's options to every request");
    let token = (options.token.as_deref()).or(get_header_token(request.headers()));
    (connection, token.map(Hash32::digest))
}

/// Passes every request without a charge, and attaches its [`Client`] if that has access.
pub async fn attach_client(
    State(access): State<Arc<RwLock<AccessControl>>>,
    mut request: Request,
    next: Next,
) -> Response {
    let (connection, token) = get_credentials(&request);
    let client = (access.read()).identify_client(token, connection.address, &request);
    if let Ok(client) = client {
        request.extensions_mut().insert(client);
    }
    next.run(request).await
}

/// Passes `request` to `handle_request`, unless its client lacks a token or exceeds its rate limit.
pub async fn run_authorized(
    access: &RwLock<AccessControl>,
    request: Request,
    handle_request: impl AsyncFnOnce(Client, Request) -> Response,
) -> Response {
    let (connection, token) = get_credentials(&request);
    let client = (access.read()).identify_client(token, connection.address, &request);
    let is_token_unknown =
        token.is_some() && !client.as_ref().is_ok_and(|client| client.id.has_token());
    let client = client.and_then(|client| {
        connection.record_request(client.id);
        client.admit_request(&request).map(|()| client)
    });
    let mut response = match client {
        Ok(client) => handle_request(client, request).await,
        Err(error) => error.into_response(),
    };
    if is_token_unknown {
        let value = HeaderValue::from_static("unknown");
        response.headers_mut().insert("surge-token", value);
    }
    response
}
