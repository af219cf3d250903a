//! Ouroboros Praos over headers alone: leader checks, the epoch nonce, snapshot rotation and
//! chain selection.

mod leader;
mod ties;

use std::collections::BTreeMap;
use std::sync::Arc;

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::Hash32;
use surge_ledger::{PoolId, Slot};

pub use self::leader::{LeaderProof, evaluate_leadership};
pub use self::ties::{TieRank, break_tie};
use crate::stake::{ValidatorSet, hash_validators};
use crate::{
    BlockBody, BlockHash, ChainConfig, ChainRule, Committee, EbProposalError, EpochContext, Header,
    Height, KesError, Parameters, Timing,
};

/// Why a header does not extend a chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HeaderError {
    /// The header may be valid. Retry on the state of an applied ancestor in its parent's epoch.
    /// An epoch with an unsupported protocol version stays beyond the horizon.
    #[error("the stake snapshot or the rules for slot {0} are unknown")]
    BeyondHorizon(Slot),
    #[error("parent_hash is {actual}; expected {expected}")]
    ParentHash {
        actual: BlockHash,
        expected: BlockHash,
    },
    #[error("height is {actual}; expected {expected}")]
    Height { actual: Height, expected: Height },
    #[error("slot {slot} is not after the parent's slot {parent_slot}")]
    SlotNotIncreasing { slot: Slot, parent_slot: Slot },
    #[error("slot is {slot}; min_gap_slots requires at least {minimum}")]
    GapTooShort { slot: Slot, minimum: Slot },
    #[error("a restart continues the chain only from block {block}, in slot {first_slot} or later")]
    EraBoundary { block: BlockHash, first_slot: Slot },
    #[error("body_bytes is {actual}; the maximum is {maximum}")]
    BodyTooLarge { actual: u64, maximum: u64 },
    #[error("the header has {actual} body chunk hashes; body_bytes requires {expected}")]
    ChunkCount { actual: usize, expected: usize },
    #[error("chain rule cip164 does not permit `replaces`")]
    ReplacementNotPermitted,
    #[error("pool {0} is not in the epoch's stake distribution")]
    UnknownPool(PoolId),
    #[error("the VRF key is not the one that pool {0} registered")]
    UnregisteredVrfKey(PoolId),
    #[error("the VRF proof is invalid")]
    InvalidVrfProof,
    #[error("pool {pool_id} is not a leader of slot {slot}")]
    NotLeader { pool_id: PoolId, slot: Slot },
    #[error("the operational certificate's counter is {actual}; the minimum is {minimum}")]
    RevokedCertificate { actual: u64, minimum: u64 },
    #[error("parent_state_hash must be absent exactly if execution is deferred")]
    StateHashPresence,
    #[error("next_validators_hash requires protocol version 5")]
    ValidatorsHashPresence,
    #[error(transparent)]
    Proposal(#[from] EbProposalError),
    #[error(transparent)]
    Kes(#[from] KesError),
}

/// Randomness accumulated from the headers of a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub(crate) struct Nonces {
    /// Hash chain over the VRF output of every header.
    #[n(0)]
    evolving: Hash32,
    /// The value of `evolving` when the stability window began. It seeds the next epoch.
    #[n(1)]
    candidate: Hash32,
}

impl Nonces {
    fn apply_header(self, config: &ChainConfig, timing: &Timing, header: &Header) -> Self {
        let randomness = header.leader_proof.randomness;
        let evolving = Hash32::digest_parts(
            "surge/nonce/evolving",
            &[self.evolving.as_ref(), randomness.as_ref()],
        );
        let is_frozen = is_in_stability_window(config, timing, header.slot);
        Self {
            evolving,
            candidate: if is_frozen { self.candidate } else { evolving },
        }
    }
}

/// Returns whether `slot` is among the last 4k/f slots of its epoch, whose blocks do not affect
/// the next nonce, so that all forks agree on it. An epoch shorter than 10k/f keeps that ratio.
fn is_in_stability_window(config: &ChainConfig, timing: &Timing, slot: Slot) -> bool {
    let window_slots = timing
        .security_parameter
        .saturating_mul(timing.slots_per_block)
        .saturating_mul(4)
        .min(config.consensus.epoch_length_slots.saturating_mul(4) / 10);
    config.get_epoch(slot.saturating_add(window_slots)) > config.get_epoch(slot)
}

/// The state that validates the next header of a chain. Cloning it is cheap.
#[derive(Clone, Debug)]
pub struct PraosState {
    pub(crate) hash: BlockHash,
    pub(crate) height: Height,
    pub(crate) slot: Slot,
    pub(crate) context: Arc<EpochContext>,
    /// `None` before the first epoch transition.
    pub(crate) previous_validators: Option<ValidatorSet>,
    /// `None` after an epoch transition whose block has not been applied to the ledger.
    pub(crate) next_validators: Option<ValidatorSet>,
    pub(crate) nonces: Nonces,
    /// The highest operational certificate counter of each pool, where it is above zero.
    pub(crate) counters: Arc<BTreeMap<PoolId, u64>>,
}

impl PraosState {
    pub(crate) fn from_genesis(config: &ChainConfig, validators: ValidatorSet) -> Self {
        let nonce = config.genesis_hash;
        Self {
            hash: BlockHash(config.genesis_hash),
            height: 0,
            slot: 0,
            context: EpochContext::new(0, 0, nonce, validators.clone()),
            previous_validators: None,
            next_validators: Some(validators),
            nonces: Nonces {
                evolving: nonce,
                candidate: nonce,
            },
            counters: Arc::default(),
        }
    }

    /// Returns the context of the newest header's epoch.
    pub fn context(&self) -> &Arc<EpochContext> {
        &self.context
    }

    /// Returns the context of a child at `slot`, or `None` if its snapshot is not yet known.
    /// The state of an applied block always knows it.
    pub fn get_epoch_context(&self, config: &ChainConfig, slot: Slot) -> Option<Arc<EpochContext>> {
        let epoch = config.get_epoch(slot);
        if epoch <= self.context.epoch {
            return Some(self.context.clone());
        }
        let validators = self.next_validators.clone()?;
        let parts = [self.nonces.candidate.as_ref(), self.context.nonce.as_ref()];
        let nonce = Hash32::digest_parts("surge/nonce/epoch", &parts);
        let snapshot_index = self.context.snapshot_index.checked_add(1)?;
        Some(EpochContext::new(epoch, snapshot_index, nonce, validators))
    }

    /// Returns the parameters of a child at `slot`, or the newest known ones if the first block of
    /// this state's epoch has not been applied.
    pub fn get_parameters(&self, config: &ChainConfig, slot: Slot) -> &Arc<Parameters> {
        match &self.next_validators {
            Some(next) if config.get_epoch(slot) > self.context.epoch => &next.parameters,
            _ => &self.context.parameters,
        }
    }

    /// Takes the next epoch's snapshot from the state of an executed `ancestor` in the same epoch.
    pub fn inherit_next_snapshot(&mut self, ancestor: &Self) {
        if self.next_validators.is_none() && self.context.epoch == ancestor.context.epoch {
            self.next_validators = ancestor.next_validators.clone();
        }
    }

    /// Returns whether [`Self::get_epoch_context`] knows the next epoch.
    pub fn has_next_snapshot(&self) -> bool {
        self.next_validators.is_some()
    }

    /// Returns [`EpochContext::hash_validators`] of the next epoch, if that is known.
    pub fn hash_next_validators(&self) -> Option<Hash32> {
        let (next, index) = (
            self.next_validators.as_ref()?,
            self.context.snapshot_index.checked_add(1)?,
        );
        Some(hash_validators(
            index,
            next.stake.snapshot().digest(),
            &next.parameters,
        ))
    }

    /// Returns the `next_validators_hash` in the header of a child at `slot`.
    pub fn get_header_validators_hash(&self, config: &ChainConfig, slot: Slot) -> Option<Hash32> {
        let is_stated = config.get_epoch(slot) == self.context.epoch
            && self.context.parameters.rules().has_validator_attestations;
        self.hash_next_validators().filter(|_| is_stated)
    }

    /// Returns the committee of the previous, current or next snapshot.
    pub fn get_committee(&self, snapshot_index: u64) -> Option<Arc<Committee>> {
        self.iter_validators()
            .find(|(index, _)| *index == snapshot_index)
            .map(|(_, validators)| validators.committee)
    }

    /// Iterates over the known validator sets with their snapshot indexes.
    pub(crate) fn iter_validators(&self) -> impl Iterator<Item = (u64, ValidatorSet)> {
        let index = self.context.snapshot_index;
        let previous = index.checked_sub(1).zip(self.previous_validators.clone());
        let next = index.checked_add(1).zip(self.next_validators.clone());
        [previous, Some((index, self.context.get_validators())), next]
            .into_iter()
            .flatten()
    }

    /// Validates `header` as the next one and returns the state after it.
    ///
    /// The caller rejects headers from future slots, because this crate has no clock.
    pub fn apply_header(&self, config: &ChainConfig, header: &Header) -> Result<Self, HeaderError> {
        let state = self.apply_verified_header(config, header)?;
        verify_issuer(config, &state.context, header)?;
        Ok(state)
    }

    /// Does what [`Self::apply_header`] does, without verifying the signatures and the VRF proof.
    pub(crate) fn apply_verified_header(
        &self,
        config: &ChainConfig,
        header: &Header,
    ) -> Result<Self, HeaderError> {
        self.check_position(header)?;
        config.check_era_boundary(self, header)?;
        let context = self
            .get_epoch_context(config, header.slot)
            .filter(|context| context.parameters.protocol_version.is_supported())
            .ok_or(HeaderError::BeyondHorizon(header.slot))?;
        let timing = config.get_timing(&context.parameters);
        let (slot, minimum) = (header.slot, self.get_min_child_slot(&timing));
        ensure!(slot >= minimum, HeaderError::GapTooShort { slot, minimum });
        check_declarations(config, &context.parameters, header)?;
        let counters = self.update_counters(header)?;

        let (previous_validators, next_validators) = if context.epoch == self.context.epoch {
            (
                self.previous_validators.clone(),
                self.next_validators.clone(),
            )
        } else {
            (Some(self.context.get_validators()), None)
        };
        Ok(Self {
            hash: header.hash(),
            height: header.height,
            slot: header.slot,
            context,
            previous_validators,
            next_validators,
            nonces: self.nonces.apply_header(config, &timing, header),
            counters,
        })
    }

    /// Returns the earliest slot of a child whose epoch has `timing`.
    pub fn get_min_child_slot(&self, timing: &Timing) -> Slot {
        self.slot.saturating_add(timing.min_gap_slots)
    }

    fn check_position(&self, header: &Header) -> Result<(), HeaderError> {
        let (actual, expected) = (header.parent_hash, self.hash);
        ensure!(
            actual == expected,
            HeaderError::ParentHash { actual, expected }
        );
        let (actual, expected) = (header.height, self.height.saturating_add(1));
        ensure!(actual == expected, HeaderError::Height { actual, expected });
        let (slot, parent_slot) = (header.slot, self.slot);
        ensure!(
            slot > parent_slot,
            HeaderError::SlotNotIncreasing { slot, parent_slot }
        );
        Ok(())
    }

    /// Returns the lowest operational certificate counter with which `pool_id` may forge.
    pub fn get_counter(&self, pool_id: &PoolId) -> u64 {
        self.counters.get(pool_id).copied().unwrap_or(0)
    }

    fn update_counters(&self, header: &Header) -> Result<Arc<BTreeMap<PoolId, u64>>, HeaderError> {
        let issuer = header.issuer();
        let actual = header.operational_certificate.counter;
        let minimum = self.get_counter(&issuer);
        ensure!(
            actual >= minimum,
            HeaderError::RevokedCertificate { actual, minimum }
        );
        let mut counters = self.counters.clone();
        if actual > minimum {
            Arc::make_mut(&mut counters).insert(issuer, actual);
        }
        Ok(counters)
    }
}

/// Verifies that a leader of the header's slot in `context` signed it. It needs no ancestor.
pub fn verify_issuer(
    config: &ChainConfig,
    context: &EpochContext,
    header: &Header,
) -> Result<(), HeaderError> {
    let issuer = header.issuer();
    let pool = context
        .stake
        .get_pool(&issuer)
        .ok_or(HeaderError::UnknownPool(issuer))?;
    header.verify_signature(config)?;
    header
        .leader_proof
        .verify(config, context, pool, header.slot)
}

/// Checks what the header declares. As in CIP-164, wrong endorser block sizes leave the header
/// valid; they only cost that endorser block its votes.
fn check_declarations(
    config: &ChainConfig,
    parameters: &Parameters,
    header: &Header,
) -> Result<(), HeaderError> {
    let (actual, maximum) = (u64::from(header.body_bytes), parameters.max_body_bytes);
    ensure!(
        actual <= maximum,
        HeaderError::BodyTooLarge { actual, maximum }
    );
    let actual = header.body_chunk_hashes.len();
    let expected = BlockBody::count_data_chunks(header.body_bytes);
    let has_parity = config.is_execution_deferred(parameters)
        && actual == expected.saturating_add(BlockBody::count_parity_chunks(header.body_bytes));
    ensure!(
        actual == expected || has_parity,
        HeaderError::ChunkCount { actual, expected }
    );
    ensure!(
        header.parent_state_hash.is_none() == config.is_execution_deferred(parameters),
        HeaderError::StateHashPresence
    );
    ensure!(
        header.next_validators_hash.is_none() || parameters.rules().has_validator_attestations,
        HeaderError::ValidatorsHashPresence
    );
    if let Some(proposal) = &header.proposal {
        ensure!(
            proposal.replaces.is_none() || config.chain_rule == ChainRule::Pipelined,
            HeaderError::ReplacementNotPermitted
        );
        proposal.check_fields(config, parameters)?;
    }
    Ok(())
}
