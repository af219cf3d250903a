//! Moves an anchor to the next epoch's committee.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use surge_consensus::{Committee, CompressedCommittee, FinalizedState, SeatIndex};
use surge_crypto::bls;
use surge_ledger::Coin;

use crate::{ProofError, TrustAnchor, anchor::create_seat};

/// Most pools keep their key, which then costs neither bytes nor a decompression.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
enum KeySource {
    /// The key of this seat in the previous committee.
    #[n(0)]
    Previous(#[n(0)] SeatIndex),
    #[n(1)]
    New(#[n(0)] Box<bls::CompressedKey>),
}

/// A committee, relative to its predecessor, and a state in which it commits to its successor.
#[derive(Clone, Debug, Encode, Decode)]
pub struct CommitteeChange {
    #[n(0)]
    seats: Vec<(Coin, Option<KeySource>)>,
    #[n(1)]
    total_stake: Coin,
    #[n(2)]
    state: FinalizedState,
}

impl CommitteeChange {
    /// `committee` follows `previous`, and has finalized `state`.
    pub fn new(
        previous: &CompressedCommittee,
        committee: &CompressedCommittee,
        state: FinalizedState,
    ) -> Self {
        let previous_keys = previous.seats.iter().zip(0..=SeatIndex::MAX);
        let indexes_by_key = BTreeMap::from_iter(
            previous_keys.filter_map(|((_, key), index)| Some(((*key)?, index))),
        );
        let locate_key = |key| match indexes_by_key.get(&key) {
            Some(index) => KeySource::Previous(*index),
            None => KeySource::New(Box::new(key)),
        };
        let seats = (committee.seats.iter()).map(|(stake, key)| (*stake, key.map(locate_key)));
        Self {
            seats: seats.collect(),
            total_stake: committee.total_stake,
            state,
        }
    }

    pub(crate) fn get_snapshot_index(&self) -> u64 {
        self.state.certificate.link.target.snapshot_index
    }

    /// Returns the successor of `anchor`.
    pub(crate) fn apply_to(&self, anchor: &TrustAnchor) -> Result<TrustAnchor, ProofError> {
        let snapshot_index = anchor.snapshot_index.saturating_add(1);
        let committee = (self.restore_committee(&anchor.committee))
            .filter(|committee| committee.hash() == anchor.next_committee_hash);
        let actual = self.get_snapshot_index();
        let next = TrustAnchor {
            era_id: anchor.era_id,
            snapshot_index,
            committee: committee.ok_or(match actual == snapshot_index {
                true => ProofError::Committee(actual),
                false => ProofError::SnapshotIndex {
                    actual,
                    expected: anchor.snapshot_index,
                },
            })?,
            next_committee_hash: self.state.commitments.next_committee_hash,
        };
        next.verify_state(&self.state)?;
        Ok(next)
    }

    fn restore_committee(&self, previous: &Committee) -> Option<Committee> {
        SeatIndex::try_from(self.seats.len()).ok()?;
        let seats = self.seats.iter().map(|(stake, source)| {
            let key = match source {
                None => None,
                Some(KeySource::Previous(index)) => {
                    Some(*previous.get_voting_key((*index).into())?)
                }
                Some(KeySource::New(key)) => Some(bls::PublicKey::try_from(&key.0[..]).ok()?),
            };
            Some(create_seat(*stake, key))
        });
        let seats = seats.collect::<Option<_>>()?;
        Some(Committee::from_seats(seats, self.total_stake))
    }
}
