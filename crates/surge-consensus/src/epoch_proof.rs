//! The chain of certificates from committee to committee. It needs no ledger state and no I/O.
//!
//! A state hash covers the validator sets of its epoch and of the next. So one certificate of each
//! committee, on a block of its own epoch, proves who votes next.

use std::{fmt, str::FromStr, sync::Arc};

use minicbor::{Decode, Encode};
use surge_crypto::Hash32;
use surge_crypto::codec::{self, DecodeError};
use surge_ledger::Epoch;

use crate::chain::StateFields;
use crate::stake::{ValidatorSet, hash_validators};
use crate::{
    AppliedBlock, CertificateError, ChainConfig, Checkpoint, CheckpointCertificate, EpochContext,
    FinalizedState, Header, Parameters, StakeSnapshot,
};

/// The validator sets of one epoch and of the next, by their hashes. Trust starts from one of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitteeAnchor {
    /// The index of the first of the two sets.
    pub snapshot_index: u64,
    /// [`EpochContext::hash_validators`] of both.
    pub hashes: [Hash32; 2],
}

impl CommitteeAnchor {
    /// Returns the validator sets that the state after `block` names.
    pub fn from_block(block: &AppliedBlock) -> Self {
        let context = block.praos.context();
        // The state of an applied block always has the next set.
        let next_hash = block.praos.hash_next_validators().unwrap_or_default();
        Self {
            snapshot_index: context.snapshot_index,
            hashes: [context.hash_validators(), next_hash],
        }
    }

    /// Returns whether a [`ProvedEpoch`] with `next` is authentic, given that this anchor is.
    pub fn leads_to(&self, next: &Self) -> bool {
        // A hash covers the index of its set.
        let ([_, next_hash], [hash, _]) = (self.hashes, next.hashes);
        self == next || next_hash == hash
    }
}

impl fmt::Display for CommitteeAnchor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [hash, next_hash] = self.hashes;
        write!(formatter, "{}-{hash}-{next_hash}", self.snapshot_index)
    }
}

impl FromStr for CommitteeAnchor {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_parts = |mut parts: std::str::SplitN<'_, char>| {
            Some(Self {
                snapshot_index: parts.next()?.parse::<u32>().ok()?.into(),
                hashes: [parts.next()?.parse().ok()?, parts.next()?.parse().ok()?],
            })
        };
        parse_parts(text.splitn(3, '-')).ok_or_else(|| {
            format!("committees is `{text}`; expected an index and two hashes, joined by `-`")
        })
    }
}

impl serde::Serialize for CommitteeAnchor {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> serde::Deserialize<'de> for CommitteeAnchor {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?
            .parse()
            .map_err(serde::de::Error::custom)
    }
}

/// The stored form of an [`EpochContext`].
#[derive(Clone, Debug, Encode, Decode)]
pub struct EpochSummary {
    /// The epoch's number.
    #[n(0)]
    pub epoch: Epoch,
    /// The index of `stake`.
    #[n(1)]
    pub snapshot_index: u64,
    #[n(2)]
    nonce: Hash32,
    /// The pools that forge and vote.
    #[n(3)]
    pub stake: StakeSnapshot,
    /// The rules of the epoch.
    #[n(4)]
    pub parameters: Parameters,
}

impl EpochSummary {
    /// Seats the committee again.
    pub fn to_context(&self, config: &ChainConfig) -> Arc<EpochContext> {
        let validators = ValidatorSet::new(
            config,
            self.stake.to_vec(),
            Arc::new(self.parameters.clone()),
        );
        EpochContext::new(self.epoch, self.snapshot_index, self.nonce, validators)
    }
}

impl From<&EpochContext> for EpochSummary {
    fn from(context: &EpochContext) -> Self {
        Self {
            epoch: context.epoch,
            snapshot_index: context.snapshot_index,
            nonce: context.nonce,
            stake: context.stake.snapshot().clone(),
            parameters: Parameters::clone(&context.parameters),
        }
    }
}

/// A certificate by which a committee finalized a block of its own epoch, and what that signs.
#[derive(Clone, Debug, Encode, Decode)]
pub struct EpochProof {
    #[n(0)]
    certificate: CheckpointCertificate,
    #[n(1)]
    header: Header,
    #[n(2)]
    state: StateFields,
    #[n(3)]
    stake: StakeSnapshot,
}

/// Why an [`EpochProof`] is invalid, whichever committee is the true one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EpochProofError {
    #[error("the certificate does not finalize a block of its committee's epoch")]
    WrongLink,
    #[error(
        "the header, the state or the stake snapshot is not the one that the certificate signs"
    )]
    HashMismatch,
    #[error("the epoch's timing breaks a constraint")]
    InvalidTiming,
    #[error(transparent)]
    Certificate(#[from] CertificateError),
}

/// The conclusion of an [`EpochProof`]. It holds only if a trusted anchor
/// [leads to](CommitteeAnchor::leads_to) `anchor`.
#[derive(Clone, Debug)]
pub struct ProvedEpoch {
    /// The committee that has signed, and its successor.
    pub anchor: CommitteeAnchor,
    /// The context of the epoch, with that committee.
    pub context: Arc<EpochContext>,
    /// The finalized block.
    pub checkpoint: Checkpoint,
    /// The header of that block.
    pub header: Header,
}

impl EpochProof {
    /// Returns `None` unless the committee of the epoch of `block` has finalized it with `certificate`.
    pub fn new(block: &AppliedBlock, certificate: CheckpointCertificate) -> Option<Self> {
        let is_match = certificate.link.source.state_hash == Some(block.state_hash)
            && has_own_committee(&certificate);
        let header = block.header.clone().filter(|_| is_match)?;
        Some(Self {
            certificate,
            header,
            state: block.collect_state_fields(),
            stake: block.praos.context().stake.snapshot().clone(),
        })
    }

    /// Returns what a client needs of the proof that `bytes` encode, or `None` before protocol
    /// version 5. It skips the stake snapshot, whose keys are slow to decode.
    pub fn decode_finalized_state(bytes: &[u8]) -> Result<Option<FinalizedState>, DecodeError> {
        #[derive(Decode)]
        struct Fields {
            #[n(0)]
            certificate: CheckpointCertificate,
            #[n(2)]
            state: StateFields,
        }
        let Fields { certificate, state } = codec::decode(bytes)?;
        Ok(state.get_commitments().map(|commitments| FinalizedState {
            certificate,
            commitments,
        }))
    }

    /// Checks the proof against the committee that it states.
    pub fn verify(&self, config: &ChainConfig) -> Result<ProvedEpoch, EpochProofError> {
        ensure!(
            has_own_committee(&self.certificate),
            EpochProofError::WrongLink
        );
        let (anchor, context) = self
            .open_state(config)
            .ok_or(EpochProofError::HashMismatch)?;
        // The leader threshold is defined only for a valid timing.
        if let Some(timing) = &context.parameters.timing {
            (config.get_timing_constraints().check_timing(timing))
                .map_err(|_| EpochProofError::InvalidTiming)?;
        }
        (self.certificate).verify(&config.get_era_id_at(self.header.slot), &context.committee)?;
        Ok(ProvedEpoch {
            anchor,
            context,
            checkpoint: self.certificate.link.source,
            header: self.header.clone(),
        })
    }

    fn open_state(&self, config: &ChainConfig) -> Option<(CommitteeAnchor, Arc<EpochContext>)> {
        let checkpoint = self.certificate.link.source;
        let &(hash, snapshot_index, nonce) = self.state.anchors.last()?;
        let find_set = |index| {
            self.state
                .snapshots
                .iter()
                .find(|(other, ..)| *other == index)
        };
        let sets = [
            find_set(snapshot_index)?,
            find_set(snapshot_index.checked_add(1)?)?,
        ];
        let [(_, stake_digest, parameters), _] = sets;
        let is_signed = checkpoint.state_hash == Some(self.state.compute_hash())
            && (hash, snapshot_index) == (checkpoint.block, checkpoint.snapshot_index)
            && (self.header.hash(), self.header.height) == (hash, checkpoint.height)
            && self.stake.digest() == *stake_digest;
        let summary = is_signed.then(|| EpochSummary {
            epoch: config.get_epoch(self.header.slot),
            snapshot_index,
            nonce,
            stake: self.stake.clone(),
            parameters: parameters.clone(),
        })?;
        let hashes =
            sets.map(|(index, digest, parameters)| hash_validators(*index, *digest, parameters));
        Some((
            CommitteeAnchor {
                snapshot_index,
                hashes,
            },
            summary.to_context(config),
        ))
    }
}

pub(crate) fn has_own_committee(
    CheckpointCertificate { link, .. }: &CheckpointCertificate,
) -> bool {
    link.is_finalizing() && link.source.snapshot_index == link.target.snapshot_index
}

#[cfg(test)]
mod tests {
    use surge_ledger::Coin;

    use super::*;
    use crate::testing::{BlockContent, TestNetwork};
    use crate::{ChainRule, CheckpointLink, VoteSubject};

    /// A peer needs no key to make the hashes of such a proof consistent.
    #[test]
    fn proof_whose_stake_overflows_is_rejected() {
        let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[600, 400], |_| {});
        let block = network.extend_chain(&network.genesis_block, BlockContent::default());
        let link = CheckpointLink {
            source: Checkpoint::from_block(&block, 1),
            target: Checkpoint::from_block(&block, 2),
            nominee: None,
        };
        let (committee, subject) = (
            &block.praos.context().committee,
            VoteSubject::Checkpoint(link),
        );
        let certificate = network.create_certificate(committee, subject, 0..2);
        let mut proof =
            EpochProof::new(&block, CheckpointCertificate { link, certificate }).unwrap();
        let mut pools = proof.stake.to_vec();
        pools.iter_mut().for_each(|pool| pool.stake = Coin::MAX);
        proof.stake = StakeSnapshot::new(pools);
        proof.state.snapshots[0].1 = proof.stake.digest();
        proof.certificate.link.source.state_hash = Some(proof.state.compute_hash());
        assert!(proof.verify(&network.config).is_err());
    }
}
