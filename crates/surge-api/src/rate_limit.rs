//! A token bucket per client, whose refusals name a time at which the retry succeeds.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use parking_lot::Mutex;

use crate::access::ClientId;
use crate::config::RateLimit;
use crate::error::{ApiError, ApiResult};

/// The unit of `Retry-After`.
const RETRY_UNIT: Duration = Duration::from_secs(1);
/// Time by which a retry may be late without taking the tokens of the next one.
const RETRY_TOLERANCE: Duration = Duration::from_millis(100);
/// Most time by which a client's earlier refusals delay its next retry. It may never send theirs.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(30);

/// One client's buckets. Each field is the time at which a bucket is full again.
struct Buckets {
    requests: Instant,
    /// `requests`, once the client has retried all its refused requests.
    retries: Instant,
    /// The batches whose bodies were read. It bounds the work for those that are then refused.
    uploads: Instant,
}

pub struct RateLimiter {
    burst: u32,
    /// The time in which a bucket gains one token.
    interval: Duration,
    clients: Mutex<HashMap<ClientId, Buckets>>,
}

impl RateLimiter {
    pub fn new(limit: RateLimit) -> Self {
        Self {
            burst: limit.burst.get(),
            interval: Duration::from_secs(1) / limit.requests_per_s.get(),
            clients: Mutex::default(),
        }
    }

    /// Releases the memory of the clients whose buckets are full.
    pub fn remove_idle_clients(&self, now: Instant) {
        let mut clients = self.clients.lock();
        clients
            .retain(|_, buckets| buckets.requests.max(buckets.retries).max(buckets.uploads) > now);
        clients.shrink_to_fit();
    }

    /// Takes `count` tokens. Fails with 400 if no bucket can hold them, and else with 429.
    pub fn charge_requests(&self, client: ClientId, count: usize, now: Instant) -> ApiResult<()> {
        let count = self.check_burst(count)?;
        self.update_buckets(client, now, |buckets| {
            match self.take_tokens(&mut buckets.requests, count, now) {
                true => Ok(()),
                false => Err(self.schedule_retry(buckets, count, now)),
            }
        })
    }

    /// Takes one token, or returns the time until the bucket has one.
    pub fn try_take_token(&self, client: ClientId, now: Instant) -> Result<(), Duration> {
        self.update_buckets(client, now, |buckets| {
            match self.take_tokens(&mut buckets.requests, 1, now) {
                true => Ok(()),
                false => Err(self.get_delay(buckets.requests, 1, now)),
            }
        })
    }

    /// Takes all but one of `count` tokens, even if the bucket lacks them.
    pub fn charge_remainder(&self, client: ClientId, count: usize, now: Instant) -> ApiResult<()> {
        let duration = self.interval * self.check_burst(count)?.saturating_sub(1);
        self.update_buckets(client, now, |buckets| {
            buckets.requests = now.max(buckets.requests) + duration
        });
        Ok(())
    }

    fn check_burst(&self, count: usize) -> ApiResult<u32> {
        let result = u32::try_from(count)
            .ok()
            .filter(|count| *count <= self.burst);
        result.ok_or_else(|| ApiError::bad_request(format!(
            "the batch counts as {count} requests, which exceeds this client's burst of {}; split it",
            self.burst
        )))
    }

    /// Permits reading the body of a batch, whose cost is unknown until then.
    pub fn admit_upload(&self, client: ClientId, now: Instant) -> ApiResult<()> {
        self.update_buckets(client, now, |buckets| {
            match self.take_tokens(&mut buckets.uploads, 1, now) {
                true => Ok(()),
                false => Err(self.schedule_retry(buckets, self.burst, now)),
            }
        })
    }

    fn update_buckets<T>(
        &self,
        client: ClientId,
        now: Instant,
        update: impl FnOnce(&mut Buckets) -> T,
    ) -> T {
        update(self.clients.lock().entry(client).or_insert(Buckets {
            requests: now,
            retries: now,
            uploads: now,
        }))
    }

    /// Returns the time until a bucket that is full at `full_at` has `count` tokens.
    fn get_delay(&self, full_at: Instant, count: u32, now: Instant) -> Duration {
        (full_at.saturating_duration_since(now))
            .saturating_sub(self.interval * (self.burst - count))
    }

    fn take_tokens(&self, full_at: &mut Instant, count: u32, now: Instant) -> bool {
        let has_tokens = self.get_delay(*full_at, count, now).is_zero();
        if has_tokens {
            *full_at = now.max(*full_at) + self.interval * count;
        }
        has_tokens
    }

    /// Returns a refusal whose retry finds `count` tokens after the retries of the earlier refusals.
    fn schedule_retry(&self, buckets: &mut Buckets, count: u32, now: Instant) -> ApiError {
        let full_at = (buckets.retries).clamp(buckets.requests, buckets.requests + MAX_QUEUE_DELAY);
        let unit_count =
            (self.get_delay(full_at, count, now).as_nanos()).div_ceil(RETRY_UNIT.as_nanos());
        let delay = RETRY_UNIT * unit_count.max(1) as u32;
        buckets.retries = full_at.max(now + delay + RETRY_TOLERANCE) + self.interval * count;
        ApiError::new(
            StatusCode::TOO_MANY_REQUESTS,
            "this client has exceeded its rate limit",
        )
        .with_retry_after(delay)
    }
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;

    const CLIENT: ClientId = ClientId::Network(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST));

    fn create_limiter(requests_per_s: u32, burst: u32) -> RateLimiter {
        RateLimiter::new(RateLimit {
            requests_per_s: requests_per_s.try_into().unwrap(),
            burst: burst.try_into().unwrap(),
        })
    }

    fn send_batch(limiter: &RateLimiter, count: u32, now: Instant) -> ApiResult<()> {
        limiter.admit_upload(CLIENT, now)?;
        limiter.charge_requests(CLIENT, count as usize, now)
    }

    #[test]
    fn concurrent_batches_each_succeed_at_their_first_retry() {
        for (requests_per_s, burst, count) in iproduct!([1, 3, 10], [1, 4, 10], [1, 3, 8, 10]) {
            let (limiter, start) = (create_limiter(requests_per_s, burst), Instant::now());
            let count = count.min(burst);
            let refusals = std::iter::repeat_with(|| send_batch(&limiter, count, start));
            let refusals = Vec::from_iter(refusals.filter_map(Result::err).take(3));
            for (refusal, lateness_ms) in refusals.iter().zip([90, 0, 0]) {
                let delay =
                    Duration::from_millis(refusal.retry_after_s.unwrap() * 1_000 + lateness_ms);
                let result = send_batch(&limiter, count, start + delay);
                assert!(
                    result.is_ok(),
                    "{requests_per_s}/s, burst {burst}, {count} per batch"
                );
            }
        }
    }

    #[test]
    fn a_client_that_ignores_refusals_gets_its_rate_and_a_bounded_delay() {
        let (limiter, start) = (create_limiter(10, 20), Instant::now());
        let results = (0..=100_000).map(|time_ms| {
            limiter.charge_requests(CLIENT, 1, start + Duration::from_millis(time_ms))
        });
        let delays_s = Vec::from_iter(results.map(|result| result.err()?.retry_after_s));
        assert_eq!(
            delays_s.iter().filter(|delay| delay.is_none()).count(),
            1_020
        );
        assert_eq!(
            delays_s.iter().max(),
            Some(&Some(MAX_QUEUE_DELAY.as_secs() + 1))
        );
        limiter.remove_idle_clients(start + Duration::from_secs(200));
        assert!(limiter.clients.lock().is_empty());
    }
}
