//! The voting committee of one stake snapshot, and its quorum.

use std::{cmp::Reverse, ops::RangeInclusive};

use minicbor::Decode;
use surge_crypto::{Hash32, bls, codec};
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

    /// Like [`Self::select_committee`], without the cost of decompressing the keys.
    pub fn select_compressed_committee(
        &self,
        pools: &[CompressedPool],
        version: ProtocolVersion,
    ) -> CompressedCommittee {
        let seat_counts = self.consensus.committee_size..=self.get_max_seat_count(version);
        let (seats, total_stake) = select_seats(pools, |pool| (pool.id, pool.stake), seat_counts);
        CompressedCommittee {
            seats: Vec::from_iter(seats.iter().map(|pool| (pool.stake, pool.voting_key))),
            total_stake,
        }
    }

    pub(crate) fn get_max_seat_count(&self, version: ProtocolVersion) -> u16 {
        match version.rules().has_growing_committee {
            true => self.consensus.committee_size.max(MAX_GROWN_SEAT_COUNT),
            false => self.consensus.committee_size,
        }
    }
}

/// Returns the seated `pools` in the order of their seats, and the stake of all.
fn select_seats<Pool>(
    pools: &[Pool],
    get_stake: impl Fn(&Pool) -> (PoolId, Coin),
    seat_counts: RangeInclusive<u16>,
) -> (Vec<&Pool>, Coin) {
    let mut candidates = Vec::from_iter(pools.iter().map(|pool| (get_stake(pool), pool)));
    let stakes = candidates.iter().map(|((_, stake), _)| *stake);
    let total_stake = stakes.fold(0, Coin::saturating_add);
    candidates.retain(|((_, stake), _)| *stake > 0);
    candidates.sort_unstable_by_key(|&((id, stake), _)| (Reverse(stake), id));
    let (mut seats, mut unseated_stake) = (Vec::new(), total_stake);
    for ((_, stake), pool) in candidates.into_iter().take((*seat_counts.end()).into()) {
        if seats.len() >= (*seat_counts.start()).into()
            && unseated_stake <= total_stake / UNSEATED_STAKE_DIVISOR
        {
            break;
        }
        unseated_stake = unseated_stake.saturating_sub(stake);
        seats.push(pool);
    }
    (seats, total_stake)
}

/// Decodes a [`PoolStake`] without decompressing its voting key.
#[derive(Clone, Debug, Decode)]
pub struct CompressedPool {
    #[n(0)]
    id: PoolId,
    #[n(1)]
    stake: Coin,
    #[n(3)]
    voting_key: Option<bls::CompressedKey>,
}

/// The inputs of [`Committee::hash`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CompressedCommittee {
    /// The stake and the voting key of each seat.
    pub seats: Vec<(Coin, Option<bls::CompressedKey>)>,
    /// See [`Committee::total_stake`].
    pub total_stake: Coin,
}

impl CompressedCommittee {
    /// Compresses the keys of `seats`.
    pub fn from_seats(seats: &[Seat], total_stake: Coin) -> Self {
        let compress_key = |key: bls::PublicKey| bls::CompressedKey(key.to_bytes());
        let seats = (seats.iter()).map(|seat| (seat.stake, seat.voting_key.map(compress_key)));
        Self {
            seats: seats.collect(),
            total_stake,
        }
    }

    fn compute_hash(&self) -> Hash32 {
        let content = codec::encode(&(&self.seats, self.total_stake));
        Hash32::digest_parts("surge/committee", &[&content])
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
    hash: Hash32,
}

impl Committee {
    /// Seats at most `committee_size` of `pools`. The caller has checked proof of possession for
    /// every voting key.
    pub fn new(pools: &[PoolStake], committee_size: u16) -> Self {
        Self::with_growth(pools, committee_size, committee_size)
    }

    /// Like [`Self::new`], but adds seats until they have 99% of stake or number `max_seat_count`.
    fn with_growth(pools: &[PoolStake], committee_size: u16, max_seat_count: u16) -> Self {
        let seat_counts = committee_size..=max_seat_count;
        let (pools, total_stake) = select_seats(pools, |pool| (pool.id, pool.stake), seat_counts);
        let seats = pools.into_iter().map(|pool| Seat {
            pool_id: pool.id,
            stake: pool.stake,
            voting_key: pool.voting_key,
        });
        Self::from_seats(seats.collect(), total_stake)
    }

    /// Creates a committee whose `seats` have been selected elsewhere.
    pub fn from_seats(seats: Vec<Seat>, total_stake: Coin) -> Self {
        Self {
            hash: CompressedCommittee::from_seats(&seats, total_stake).compute_hash(),
            seats,
            total_stake,
        }
    }

    /// Commits to all that decides the validity of a certificate, which excludes the pool ids.
    pub fn hash(&self) -> Hash32 {
        self.hash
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
