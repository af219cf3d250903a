//! The voting committee of one stake snapshot, and its quorum.

use std::cmp::Reverse;

use surge_crypto::bls;
use surge_ledger::{Coin, PoolId, PoolStake, ProtocolVersion};

use crate::{Bitmap, ChainConfig, PoolKeys, SeatIndex};

/// A committee grows to at most this many seats, with which a certificate has 512 B of signers.
const MAX_GROWN_SEAT_COUNT: u16 = 4_096;

/// A committee grows while the pools without a seat hold more than this fraction of stake.
const UNSEATED_STAKE_DIVISOR: Coin = 100;

impl ChainConfig {
    /// Returns the committee of `pools` in an epoch of protocol `version`.
    pub fn select_committee(&self, pools: &[PoolStake], version: ProtocolVersion) -> Committee {
        let max_seat_count = self.get_max_seat_count(version);
        Committee::with_growth(pools, self.consensus.committee_size, max_seat_count)
    }

    pub(crate) fn get_max_seat_count(&self, version: ProtocolVersion) -> u16 {
        match version.rules().has_growing_committee {
            true => self.consensus.committee_size.max(MAX_GROWN_SEAT_COUNT),
            false => self.consensus.committee_size,
        }
    }
}

/// One pool's membership of a committee.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seat {
    /// The seated pool.
    pub pool_id: PoolId,
    /// The weight of its vote.
    pub stake: Coin,
    /// A pool without a key keeps its seat but cannot vote.
    pub voting_key: Option<bls::PublicKey>,
}

/// The pools with the most stake, in descending order of stake and then ascending order of id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    seats: Vec<Seat>,
    total_stake: Coin,
}

impl Committee {
    /// Seats at most `committee_size` of `pools`. The caller has checked proof of possession for
    /// every voting key.
    pub fn new(pools: &[PoolStake], committee_size: u16) -> Self {
        Self::with_growth(pools, committee_size, committee_size)
    }

    /// Like [`Self::new`], but adds seats until they have 99% of stake or number `max_seat_count`.
    fn with_growth(pools: &[PoolStake], committee_size: u16, max_seat_count: u16) -> Self {
        let total_stake = (pools.iter().map(|pool| pool.stake)).fold(0, Coin::saturating_add);
        let mut candidates: Vec<_> = pools.iter().filter(|pool| pool.stake > 0).collect();
        candidates.sort_unstable_by_key(|pool| (Reverse(pool.stake), pool.id));
        let (mut seats, mut unseated_stake) = (Vec::new(), total_stake);
        for pool in candidates.into_iter().take(max_seat_count.into()) {
            if seats.len() >= committee_size.into()
                && unseated_stake <= total_stake / UNSEATED_STAKE_DIVISOR
            {
                break;
            }
            unseated_stake = unseated_stake.saturating_sub(pool.stake);
            seats.push(Seat {
                pool_id: pool.id,
                stake: pool.stake,
                voting_key: pool.voting_key,
            });
        }
        Self { seats, total_stake }
    }

    /// The seats, indexed by [`SeatIndex`].
    pub fn seats(&self) -> &[Seat] {
        &self.seats
    }

    /// All active stake, including that of pools without a seat.
    pub fn total_stake(&self) -> Coin {
        self.total_stake
    }

    /// The least stake that certifies a subject: 75% of [`Self::total_stake`], rounded up.
    pub fn quorum_stake(&self) -> Coin {
        self.total_stake.saturating_sub(self.total_stake / 4)
    }

    /// Returns the stake of the seats that `seats` selects.
    pub fn sum_stake(&self, seats: &Bitmap) -> Coin {
        seats
            .iter_ones()
            .filter_map(|index| Some(self.seats.get(index)?.stake))
            .fold(0, Coin::saturating_add)
    }

    /// Returns the seat of `pool_id`.
    pub fn find_seat(&self, pool_id: &PoolId) -> Option<SeatIndex> {
        let index = self
            .seats
            .iter()
            .position(|seat| seat.pool_id == *pool_id)?;
        index.try_into().ok()
    }

    /// Returns the seat of the pool of `keys`, and the secret of that seat's voting key.
    pub fn find_voter<'a>(&self, keys: &'a PoolKeys) -> Option<(SeatIndex, &'a bls::SecretKey)> {
        let seat = self.find_seat(&keys.pool_id)?;
        let public_key = self.get_voting_key(seat.into())?;
        let key = (keys.voting_keys.iter()).find(|key| key.public_key() == *public_key)?;
        Some((seat, key))
    }

    /// Returns the key of the seat at `index`, if that seat exists and can vote.
    pub fn get_voting_key(&self, index: usize) -> Option<&bls::PublicKey> {
        self.seats.get(index)?.voting_key.as_ref()
    }
}
