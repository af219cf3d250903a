//! API tokens and per-client rate limits.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::num::NonZeroU32;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use governor::clock::{Clock, DefaultClock};
use governor::{DefaultKeyedRateLimiter, Quota, RateLimiter};
use surge_crypto::Hash32;

use super::config::{ApiConfig, RateLimit, Secret};
use super::error::{ApiError, ApiResult};

/// Keyed by IP address for anonymous clients, and by `None` for a token.
type Limiter = Arc<DefaultKeyedRateLimiter<Option<IpAddr>>>;

/// Tokens are compared by hash, so the time of a comparison reveals nothing about them.
pub struct AccessControl {
    tokens: HashMap<Hash32, Option<Limiter>>,
    admin_token: Option<Hash32>,
    anonymous_limiter: Option<Limiter>,
}

/// The sender of a request.
#[derive(Clone)]
pub struct Client {
    pub is_admin: bool,
    limiter: Option<Limiter>,
    key: Option<IpAddr>,
}

impl AccessControl {
    pub fn new(config: &ApiConfig) -> Self {
        let hash_secret = |secret: &Secret| Hash32::digest(secret.0.as_bytes());
        let create_limiter = |limit: RateLimit| {
            Arc::new(RateLimiter::keyed(
                Quota::per_second(limit.requests_per_s).allow_burst(limit.burst),
            ))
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
        }
    }

    /// Releases the memory of the addresses whose buckets are full.
    pub fn remove_idle_clients(&self) {
        if let Some(limiter) = &self.anonymous_limiter {
            limiter.retain_recent();
            limiter.shrink_to_fit();
        }
    }

    /// An unknown token counts as none, because some SDKs always send a `project_id`.
    fn identify_client(&self, headers: &HeaderMap, address: IpAddr) -> ApiResult<Client> {
        let bearer = headers
            .get(header::AUTHORIZATION)
            .and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
        let token = bearer
            .or(headers.get("project_id").map(|value| value.as_bytes()))
            .map(Hash32::digest);
        if token.is_some() && token == self.admin_token {
            Ok(Client {
                is_admin: true,
                limiter: None,
                key: None,
            })
        } else if let Some(limiter) = token.and_then(|token| self.tokens.get(&token)) {
            Ok(Client {
                is_admin: false,
                limiter: limiter.clone(),
                key: None,
            })
        } else if self.tokens.is_empty() || self.anonymous_limiter.is_some() {
            Ok(Client {
                is_admin: false,
                limiter: self.anonymous_limiter.clone(),
                key: Some(get_network(address)),
            })
        } else {
            let message = "send a valid token in the header `Authorization: Bearer TOKEN` or `project_id: TOKEN`";
            Err(ApiError::new(StatusCode::UNAUTHORIZED, message))
        }
    }
}

/// One IPv6 client usually has a whole /64 network.
fn get_network(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl Client {
    /// Takes `request_count` from the client's bucket.
    pub fn charge_requests(&self, request_count: u32) -> ApiResult<()> {
        let (Some(limiter), Some(count)) = (&self.limiter, NonZeroU32::new(request_count)) else {
            return Ok(());
        };
        let decision = limiter.check_key_n(&self.key, count).map_err(|capacity| {
            ApiError::bad_request(format!(
                "the batch exceeds this client's burst of {} requests",
                capacity.0
            ))
        })?;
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
    State(access): State<Arc<AccessControl>>,
    Extension(address): Extension<IpAddr>,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let client = access.identify_client(request.headers(), address)?;
    client.charge_requests(1)?;
    request.extensions_mut().insert(client);
    Ok(next.run(request).await)
}
