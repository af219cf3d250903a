//! The voting committee of one stake snapshot, and its quorum.

use std::cmp::Reverse;

use surge_crypto::bls;
use surge_ledger::{Coin, PoolId, PoolStake};

use crate::{PoolKeys, SeatIndex};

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
        let mut candidates: Vec<_> = pools.iter().filter(|pool| pool.stake > 0).collect();
        candidates.sort_unstable_by_key(|pool| (Reverse(pool.stake), pool.id));
        let seats = candidates
            .iter()
            .take(committee_size.into())
            .map(|pool| Seat {
                pool_id: pool.id,
                stake: pool.stake,
                voting_key: pool.voting_key,
            });
        Self {
            seats: seats.collect(),
            total_stake: (pools.iter().map(|pool| pool.stake)).fold(0, Coin::saturating_add),
        }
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
