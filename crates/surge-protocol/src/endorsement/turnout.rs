//! Estimates the stake that votes, from the signers of recent EB certificates.
//!
//! One certificate cannot show it, because nodes stop gathering votes at the quorum. But its signers
//! are the pools nearest to the announcer, so every pool that votes in time signs some of them.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use surge_consensus::{Bitmap, Committee, Timestamp};

const MAX_CERTIFICATE_AGE: Duration = Duration::from_secs(300);
const MAX_CERTIFICATE_COUNT: usize = 256;
/// Fewer certificates have too few announcers to reach every region.
const MIN_CERTIFICATE_COUNT: usize = 64;
/// A pool counts if it has signed one in this many, which one that usually lags has not.
const SIGNATURE_DIVISOR: usize = 20;

#[derive(Debug, Default)]
pub(super) struct Turnout {
    committee: Option<Arc<Committee>>,
    /// The arrival and the signers of each certificate, oldest first.
    certificates: VecDeque<(Timestamp, Bitmap)>,
    /// By seat.
    signature_counts: Vec<usize>,
}

impl Turnout {
    pub fn record_certificate(
        &mut self,
        now: Timestamp,
        committee: &Arc<Committee>,
        signers: &Bitmap,
    ) {
        if !(self.committee.as_ref()).is_some_and(|current| Arc::ptr_eq(current, committee)) {
            *self = Self {
                committee: Some(committee.clone()),
                certificates: VecDeque::new(),
                signature_counts: vec![0; committee.seats().len()],
            };
        }
        for seat in signers.iter_ones() {
            self.signature_counts[seat] += 1;
        }
        self.certificates.push_back((now, signers.clone()));
        self.remove_expired(now);
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        while let Some((time, signers)) = self.certificates.front()
            && (*time + MAX_CERTIFICATE_AGE <= now
                || self.certificates.len() > MAX_CERTIFICATE_COUNT)
        {
            for seat in signers.iter_ones() {
                self.signature_counts[seat] -= 1;
            }
            self.certificates.pop_front();
        }
    }

    /// Returns `None` while there are too few recent certificates.
    pub fn estimate_stake_percent(&self) -> Option<u64> {
        let certificate_count = self.certificates.len();
        let committee =
            (self.committee.as_ref()).filter(|_| certificate_count >= MIN_CERTIFICATE_COUNT)?;
        let seats = committee.seats().iter().zip(&self.signature_counts);
        let voters = seats.filter(|&(_, count)| count * SIGNATURE_DIVISOR >= certificate_count);
        let stake: u128 = voters.map(|(seat, _)| u128::from(seat.stake)).sum();
        Some((100 * stake / u128::from(committee.total_stake())) as u64)
    }
}

#[cfg(test)]
mod tests {
    use surge_consensus::{ChainRule, testing::TestNetwork};

    use super::*;

    #[test]
    fn estimate_counts_the_pools_that_sign_some_certificates_but_not_those_that_rarely_do() {
        let network = TestNetwork::new(ChainRule::Pipelined, &[1_000; 10]);
        let committee = &network.genesis_block.praos.context().committee;
        let (mut turnout, now) = (Turnout::default(), Timestamp::default());
        // Seats 8 and 9 replace seats 0 and 1 in one certificate per `period`.
        for (period, expected) in [(5, 100), (50, 80), (5, 100)] {
            for index in 0..MAX_CERTIFICATE_COUNT {
                let seats = if index % period == 0 { 2..10 } else { 0..8 };
                turnout.record_certificate(now, committee, &Bitmap::from_ones(10, seats));
            }
            assert_eq!(turnout.estimate_stake_percent(), Some(expected));
        }
        turnout.remove_expired(now + MAX_CERTIFICATE_AGE);
        assert_eq!(turnout.estimate_stake_percent(), None);
    }
}
