//! API tokens, the rights of a request without one, and per-client rate limits.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::num::NonZeroU32;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use governor::clock::{Clock, DefaultClock};
use governor::{DefaultKeyedRateLimiter, Quota, RateLimiter};
use parking_lot::RwLock;
use surge_crypto::Hash32;
use tokio::sync::watch;

use super::base_url::BaseUrlOptions;
use super::config::{ApiConfig, RateLimit, Secret};
use super::connections::Connection;
use super::error::{ApiError, ApiResult};
use super::origin::{has_trusted_host, is_cross_origin, is_public_route};

#[derive(Clone)]
struct Limiter {
    buckets: Arc<DefaultKeyedRateLimiter<ClientId>>,
    burst: NonZeroU32,
}

/// The unit to which every limit applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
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
    tokens: HashMap<Hash32, Option<Limiter>>,
    admin_token: Option<Hash32>,
    anonymous_limiter: Option<Limiter>,
    allowed_hosts: Vec<String>,
    /// Closes when a reload replaces this configuration.
    replacement: watch::Sender<()>,
}

/// The sender of a request.
#[derive(Clone)]
pub struct Client {
    pub id: ClientId,
    pub is_admin: bool,
    /// False if a page of another site may have sent the request, and it has no token.
    pub is_trusted: bool,
    /// Whether the client is trusted, or `anonymous_rate_limit` declares the node a public gateway.
    pub may_create_index: bool,
    limiter: Option<Limiter>,
}

impl AccessControl {
    pub fn new(config: &ApiConfig) -> Self {
        let hash_secret = |secret: &Secret| Hash32::digest(secret.0.as_bytes());
        let create_limiter = |limit: RateLimit| Limiter {
            buckets: Arc::new(RateLimiter::keyed(
                Quota::per_second(limit.requests_per_s).allow_burst(limit.burst),
            )),
            burst: limit.burst,
        };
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
            replacement: watch::Sender::default(),
        }
    }

    /// Releases the memory of the addresses whose buckets are full.
    pub fn remove_idle_clients(&self) {
        if let Some(limiter) = &self.anonymous_limiter {
            limiter.buckets.retain_recent();
            limiter.buckets.shrink_to_fit();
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

    /// An unknown token counts as none, because some SDKs always send a `project_id`.
    fn identify_client(
        &self,
        token: Option<Hash32>,
        address: IpAddr,
        request: &Request,
    ) -> ApiResult<Client> {
        let is_admin = token.is_some() && token == self.admin_token;
        let (id, limiter) = match token {
            Some(token) if is_admin => (ClientId::Token(token), None),
            Some(token) if self.tokens.contains_key(&token) => {
                (ClientId::Token(token), self.tokens[&token].clone())
            }
            _ if self.admits_anonymous() => (
                ClientId::from_address(address),
                self.anonymous_limiter.clone(),
            ),
            _ => {
                let message = "send a valid token in the header `Authorization: Bearer TOKEN` or `project_id: TOKEN`, or prefix the path with /token/TOKEN";
                return Err(ApiError::new(StatusCode::UNAUTHORIZED, message));
            }
        };
        let is_host_trusted = has_trusted_host(request.headers(), &self.allowed_hosts);
        if !(id.has_token() || is_host_trusted || is_public_route(request.uri().path())) {
            let message = "this route needs a token, or a `Host` that is an IP address or is in `api.allowed_hosts`";
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }
        let is_trusted = id.has_token() || (is_host_trusted && !is_cross_origin(request.headers()));
        Ok(Client {
            is_trusted,
            may_create_index: is_trusted || self.anonymous_limiter.is_some(),
            id,
            is_admin,
            limiter,
        })
    }
}

fn get_header_token(headers: &HeaderMap) -> Option<&[u8]> {
    let get_header = |name| headers.get(name).map(HeaderValue::as_bytes);
    get_header("authorization")
        .and_then(|value| value.strip_prefix(b"Bearer "))
        .or(get_header("project_id"))
}

impl Client {
    /// Charges a batch that counts as `request_count` requests, of which its admission took one.
    pub fn charge_batch(&self, request_count: usize) -> ApiResult<()> {
        match &self.limiter {
            Some(limiter) if request_count > limiter.burst.get() as usize => {
                Err(ApiError::bad_request(format!(
                    "the batch exceeds this client's burst of {} requests",
                    limiter.burst
                )))
            }
            _ => self.charge_requests(request_count.saturating_sub(1) as u32),
        }
    }

    /// Takes `request_count` from the client's bucket.
    fn charge_requests(&self, request_count: u32) -> ApiResult<()> {
        let (Some(limiter), Some(count)) = (&self.limiter, NonZeroU32::new(request_count)) else {
            return Ok(());
        };
        let decision = limiter
            .buckets
            .check_key_n(&self.id, count)
            .map_err(ApiError::bad_request)?;
        decision.map_err(|refusal| {
            ApiError::new(
                StatusCode::TOO_MANY_REQUESTS,
                "this client has exceeded its rate limit",
            )
            .with_retry_after(refusal.wait_time_from(DefaultClock::default().now()))
        })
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

/// Makes the streamed `body` fail as soon as a reload revokes the rights of `client`.
fn abort_at_revocation(body: Body, access: Arc<RwLock<AccessControl>>, client: Client) -> Body {
    let watch_replacement = move || {
        let access = access.read();
        access
            .admits_client(&client)
            .then(|| access.replacement.subscribe())
    };
    let revocation = Box::pin(async move {
        while let Some(mut replacement) = watch_replacement() {
            while replacement.changed().await.is_ok() {}
        }
    });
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

/// Passes `request` to `handle_request`, unless its client lacks a token or exceeds its rate limit.
pub async fn run_authorized(
    access: &RwLock<AccessControl>,
    request: Request,
    handle_request: impl AsyncFnOnce(Client, Request) -> Response,
) -> Response {
    let extensions = request.extensions();
    let (connection, options) = (extensions.get::<Arc<Connection>>())
        .zip(extensions.get::<BaseUrlOptions>())
        .expect("the server attaches the connection and the base URL's options to every request");
    let token = options
        .token
        .as_deref()
        .or(get_header_token(request.headers()));
    let client =
        access
            .read()
            .identify_client(token.map(Hash32::digest), connection.address, &request);
    let is_token_unknown =
        token.is_some() && !client.as_ref().is_ok_and(|client| client.id.has_token());
    let client = client.and_then(|client| {
        connection.record_request(client.id);
        client.charge_requests(1).map(|()| client)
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
