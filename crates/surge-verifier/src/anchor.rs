//! The committee that a client trusts.

use serde::{Deserialize, Serialize};
use surge_consensus::{AppliedBlock, ChainConfig, Committee, FinalizedState, Seat};
use surge_crypto::{CryptoError, Hash32, bls, codec};
use surge_ledger::{Coin, PoolId};

use crate::ProofError;

/// The voters of one epoch, and a commitment to those of the next. Every conclusion rests on it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "AnchorFile", try_from = "AnchorFile")]
pub struct TrustAnchor {
    pub(crate) era_id: Hash32,
    pub(crate) snapshot_index: u64,
    pub(crate) committee: Committee,
    pub(crate) next_committee_hash: Hash32,
}

impl TrustAnchor {
    /// `block` is the genesis, or a confirmed block that does not precede the era of `config`.
    pub fn from_block(config: &ChainConfig, block: &AppliedBlock) -> Self {
        let context = block.praos.context();
        Self {
            era_id: config.get_era_id(),
            snapshot_index: context.snapshot_index,
            committee: Committee::clone(&context.committee),
            next_committee_hash: block.hash_next_committee().unwrap_or_default(),
        }
    }

    /// The genesis hash, or the hash of the chain's newest restart statement.
    pub fn era_id(&self) -> Hash32 {
        self.era_id
    }

    /// The stake snapshot that seats the committee. It grows by one in each epoch that has a block.
    pub fn snapshot_index(&self) -> u64 {
        self.snapshot_index
    }

    /// Hashes the whole anchor. All honest nodes give the same id for one era and snapshot.
    pub fn compute_id(&self) -> Hash32 {
        let hashes = [self.era_id, self.committee.hash(), self.next_committee_hash];
        let content = codec::encode(&(self.snapshot_index, hashes));
        Hash32::digest_parts("surge/trust-anchor", &[&content])
    }

    /// Checks that the committee has finalized `state`.
    pub(crate) fn verify_state(&self, state: &FinalizedState) -> Result<(), ProofError> {
        let (actual, expected) = (
            state.certificate.link.target.snapshot_index,
            self.snapshot_index,
        );
        if actual != expected {
            return Err(ProofError::SnapshotIndex { actual, expected });
        }
        if !state.is_consistent() {
            return Err(ProofError::State);
        }
        state.certificate.verify(&self.era_id, &self.committee)?;
        Ok(())
    }
}

/// A certificate does not depend on the pool's id.
pub(crate) fn create_seat(stake: Coin, voting_key: Option<bls::PublicKey>) -> Seat {
    Seat {
        pool_id: PoolId::default(),
        stake,
        voting_key,
    }
}

/// Its keys are uncompressed, because decompressing 3,000 would take longer than all other checks.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AnchorFile {
    id: Hash32,
    era_id: Hash32,
    snapshot_index: u64,
    next_committee_hash: Hash32,
    total_stake: Coin,
    seats: Vec<(Coin, Option<bls::UncompressedKey>)>,
}

#[derive(Debug, thiserror::Error)]
pub enum AnchorError {
    #[error("a voting key of the anchor is damaged: {0}")]
    Key(#[from] CryptoError),
    #[error("the anchor has id {expected}, but its content hashes to {actual}")]
    Id { actual: Hash32, expected: Hash32 },
}

impl From<TrustAnchor> for AnchorFile {
    fn from(anchor: TrustAnchor) -> Self {
        let seats = (anchor.committee.seats().iter())
            .map(|seat| (seat.stake, seat.voting_key.map(|key| key.to_uncompressed())));
        Self {
            id: anchor.compute_id(),
            era_id: anchor.era_id,
            snapshot_index: anchor.snapshot_index,
            next_committee_hash: anchor.next_committee_hash,
            total_stake: anchor.committee.total_stake(),
            seats: seats.collect(),
        }
    }
}

impl TryFrom<AnchorFile> for TrustAnchor {
    type Error = AnchorError;

    fn try_from(file: AnchorFile) -> Result<Self, AnchorError> {
        let seats = file.seats.iter().map(|(stake, key)| {
            let key = key.as_ref().map(bls::PublicKey::from_trusted).transpose()?;
            Ok(create_seat(*stake, key))
        });
        let seats = seats.collect::<Result<_, CryptoError>>()?;
        let anchor = Self {
            era_id: file.era_id,
            snapshot_index: file.snapshot_index,
            committee: Committee::from_seats(seats, file.total_stake),
            next_committee_hash: file.next_committee_hash,
        };
        match (anchor.compute_id(), file.id) {
            (actual, expected) if actual != expected => Err(AnchorError::Id { actual, expected }),
            _ => Ok(anchor),
        }
    }
}
