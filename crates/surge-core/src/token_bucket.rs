//! A rate limiter that runs on the state machine's clock.

use surge_consensus::Timestamp;

/// The level is kept in millionths of a token, so that frequent refills lose nothing to rounding.
const SCALE: i128 = 1_000_000;

/// A token bucket that starts full and may be overdrawn.
#[derive(Clone, Debug)]
pub struct TokenBucket {
    tokens_per_s: u64,
    capacity: u64,
    scaled_level: i128,
    refilled_at: Timestamp,
}

impl TokenBucket {
    pub fn new(tokens_per_s: u64, capacity: u64) -> Self {
        Self {
            tokens_per_s,
            capacity,
            scaled_level: i128::from(capacity) * SCALE,
            refilled_at: Timestamp::default(),
        }
    }

    pub fn capacity(&self) -> u64 {
        self.capacity
    }

    pub fn has_tokens(&mut self, now: Timestamp) -> bool {
        self.refill(now);
        self.scaled_level > 0
    }

    /// Returns the number of tokens by which the bucket is overdrawn.
    pub fn get_debt(&mut self, now: Timestamp) -> u64 {
        self.refill(now);
        (-self.scaled_level / SCALE).max(0) as u64
    }

    /// Removes `count` tokens, even if that overdraws the bucket.
    pub fn take(&mut self, now: Timestamp, count: u64) {
        self.refill(now);
        self.scaled_level -= i128::from(count) * SCALE;
    }

    /// Removes `count` tokens if the bucket holds that many.
    pub fn try_take(&mut self, now: Timestamp, count: u64) -> bool {
        self.refill(now);
        let is_sufficient = self.scaled_level >= i128::from(count) * SCALE;
        if is_sufficient {
            self.take(now, count);
        }
        is_sufficient
    }

    /// Empties the bucket, and keeps any overdraft.
    pub fn discard_tokens(&mut self, now: Timestamp) {
        self.refill(now);
        self.scaled_level = self.scaled_level.min(0);
    }

    /// Returns `count` tokens that were taken but not used.
    pub fn refund(&mut self, count: u64) {
        self.scaled_level += i128::from(count) * SCALE;
    }

    /// Forgives any overdraft beyond `max_count` tokens.
    pub fn limit_debt(&mut self, max_count: u64) {
        self.scaled_level = self.scaled_level.max(-i128::from(max_count) * SCALE);
    }

    fn refill(&mut self, now: Timestamp) {
        let elapsed_us = i128::from(now.0.saturating_sub(self.refilled_at.0));
        let scaled_level = self
            .scaled_level
            .saturating_add(elapsed_us.saturating_mul(self.tokens_per_s.into()));
        self.scaled_level = scaled_level.min(i128::from(self.capacity) * SCALE);
        self.refilled_at = self.refilled_at.max(now);
    }
}
