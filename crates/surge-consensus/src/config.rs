//! The constants of one chain, and conversions between time, slots, epochs and rounds.

use std::sync::Arc;
use std::time::Duration;

use surge_crypto::Hash32;
use surge_ledger::{BatchContext, Epoch, Lane, Slot, SlotSchedule, TransactionId};

use crate::{
    ChainRule, ConsensusParameters, EbProposal, Height, LaneTiming, Parameters, Round, Timestamp,
};

/// Mean block intervals for which an endorser block stays committable after its vote deadline.
/// A longer gap between blocks has a probability of 6 × 10⁻⁶.
const TTL_MARGIN_BLOCK_COUNT: u64 = 12;
/// A block may commit the announcements of this many mean block intervals.
const COMMIT_BACKLOG_BLOCK_COUNT: u64 = 8;

/// Everything about a chain that no block changes. `Genesis::build` validates and creates it.
///
/// Conversions saturate, because slots and rounds arrive from peers.
#[derive(Clone, Debug)]
pub struct ChainConfig {
    /// Identifies the chain. Every signature domain includes it.
    pub genesis_hash: Hash32,
    /// Start of slot 0.
    pub start_time: Timestamp,
    /// Selects the commit rules.
    pub chain_rule: ChainRule,
    /// Parameters of Praos, the committee and checkpoints.
    pub consensus: ConsensusParameters,
    /// Deadlines of the endorser block lane.
    pub lane: LaneTiming,
    /// The ids in the references of the genesis outputs, in ascending order.
    pub(crate) genesis_transaction_ids: Arc<[TransactionId]>,
    /// The parameters at genesis. Those in force at any later time are in its `EpochContext`.
    pub initial_parameters: Arc<Parameters>,
}

impl ChainConfig {
    /// Returns the slot that contains `time`, or 0 before the chain starts.
    pub fn get_slot(&self, time: Timestamp) -> Slot {
        count_periods(self.count_elapsed_ms(time), self.consensus.slot_length_ms)
    }

    /// Returns the time at which `slot` begins.
    pub fn get_slot_start(&self, slot: Slot) -> Timestamp {
        let elapsed_ms = slot.saturating_mul(self.consensus.slot_length_ms);
        self.start_time
            .saturating_add(Duration::from_millis(elapsed_ms))
    }

    /// Returns the mapping from slots to the times that Plutus scripts see.
    pub fn get_slot_schedule(&self) -> SlotSchedule {
        SlotSchedule {
            start_time_ms: self.start_time.0 / 1_000,
            slot_length_ms: self.consensus.slot_length_ms,
        }
    }

    /// Returns the epoch that contains `slot`.
    pub fn get_epoch(&self, slot: Slot) -> Epoch {
        count_periods(slot, self.consensus.epoch_length_slots)
    }

    /// Converts `duration_ms` to slots, rounding up.
    pub fn count_slots(&self, duration_ms: u64) -> u64 {
        duration_ms.div_ceil(self.consensus.slot_length_ms)
    }

    /// Returns the checkpoint round that contains `time`, or 0 before the chain starts.
    pub fn get_round(&self, time: Timestamp) -> Round {
        count_periods(
            self.count_elapsed_ms(time),
            self.consensus.checkpoint_round_ms,
        )
    }

    /// Returns whether the block at `height` has the confirmation depth under `tip_height`. The
    /// genesis block always has it.
    pub fn is_deep(&self, height: Height, tip_height: Height) -> bool {
        height <= tip_height.saturating_sub(self.consensus.confirmation_depth)
    }

    /// Returns the time at which `round` begins.
    pub fn get_round_start(&self, round: Round) -> Timestamp {
        let elapsed_ms = round.saturating_mul(self.consensus.checkpoint_round_ms);
        self.start_time
            .saturating_add(Duration::from_millis(elapsed_ms))
    }

    /// Returns the slot of announcement `index` of the block at `anchor_slot`.
    pub fn get_announcement_slot(&self, anchor_slot: Slot, index: u16) -> Slot {
        let interval_slots = self.count_slots(self.lane.follow_up_interval_ms);
        anchor_slot.saturating_add(interval_slots.saturating_mul(index.into()))
    }

    /// Returns whether a block under `parameters` is adopted before it is executed.
    pub fn is_execution_deferred(&self, parameters: &Parameters) -> bool {
        self.chain_rule == ChainRule::Pipelined && parameters.rules().has_deferred_execution
    }

    /// Returns the least TTL of a transaction in an endorser block that is announced at `slot`.
    /// The margin keeps a producer from announcing one that expires under its descendants.
    pub fn get_min_eb_ttl(&self, parameters: &Parameters, slot: Slot) -> Slot {
        if !parameters.rules().has_eb_validity_bounds {
            return slot.saturating_add(1);
        }
        let margin_slots = TTL_MARGIN_BLOCK_COUNT
            .saturating_mul(self.consensus.slots_per_block)
            .saturating_add(self.count_slots(self.lane.vote_deadline_ms));
        let window_slots = self
            .count_slots(self.lane.max_commit_age_ms)
            .saturating_add(1);
        slot.saturating_add(margin_slots.min(window_slots))
    }

    /// Returns whether a pool votes 2Δ after it received an announcement whose anchor has
    /// `parameters`. A chain whose Δ exceeds L_hdr keeps CIP-164's wait, which is then as short.
    pub fn is_wait_from_receipt(&self, parameters: &Parameters) -> bool {
        self.chain_rule == ChainRule::Pipelined
            && parameters.rules().has_wait_from_receipt
            && self.get_delta_ms() <= self.lane.header_diffusion_ms
    }

    /// Returns the least age at which a pool votes for an announcement whose anchor has `parameters`.
    pub fn get_min_vote_age_ms(&self, parameters: &Parameters) -> u64 {
        match self.is_wait_from_receipt(parameters) {
            true => self.get_delta_ms().saturating_mul(2),
            false => self.lane.get_equivocation_wait_ms(),
        }
    }

    /// Returns the least age of an announcement that a block under `parameters` commits.
    pub fn get_min_commit_age_ms(&self, parameters: &Parameters) -> u64 {
        match self.is_execution_deferred(parameters) {
            true => self.get_min_vote_age_ms(parameters),
            false => self.lane.min_commit_age_ms,
        }
    }

    /// Returns the last slot in which a block may commit `proposal`, which is announced at `slot`.
    pub fn get_last_commit_slot(&self, proposal: &EbProposal, slot: Slot) -> Slot {
        let window_end = slot.saturating_add(self.count_slots(self.lane.max_commit_age_ms));
        window_end.min(proposal.valid_until.unwrap_or(Slot::MAX).saturating_sub(1))
    }

    /// Returns the most commits in a block under `parameters`. It bounds the time to adopt it.
    pub fn get_max_commit_count(&self, parameters: &Parameters) -> u64 {
        if !parameters.rules().has_deferred_execution {
            return u64::MAX;
        }
        let interval_slots = self.count_slots(self.lane.follow_up_interval_ms);
        COMMIT_BACKLOG_BLOCK_COUNT
            .saturating_mul(self.consensus.slots_per_block.div_ceil(interval_slots))
    }

    /// Returns the context of transactions that apply at `slot` under the `parameters` of `epoch`.
    pub fn create_batch_context(
        &self,
        parameters: &Parameters,
        slot: Slot,
        epoch: Epoch,
        lane: Lane,
    ) -> BatchContext {
        BatchContext {
            protocol_version: parameters.protocol_version,
            slot,
            epoch,
            lane,
            slot_schedule: self.get_slot_schedule(),
        }
    }

    /// Returns the KES period that contains `slot`, counted from the start of the chain.
    pub fn get_kes_period(&self, slot: Slot) -> u64 {
        count_periods(slot, self.consensus.kes_period_slots)
    }

    /// Returns whether genesis, rather than a block, created the outputs of `id`.
    pub fn is_genesis_transaction(&self, id: &TransactionId) -> bool {
        self.genesis_transaction_ids.binary_search(id).is_ok()
    }

    /// Returns the digest that a key signs for `content`, bound to `domain` and to this chain.
    pub(crate) fn compute_signing_digest(&self, domain: &str, content: &[u8]) -> Hash32 {
        Hash32::digest_parts(domain, &[self.genesis_hash.as_ref(), content])
    }

    fn get_delta_ms(&self) -> u64 {
        (self.consensus.delta_slots).saturating_mul(self.consensus.slot_length_ms)
    }

    fn count_elapsed_ms(&self, time: Timestamp) -> u64 {
        time.0.saturating_sub(self.start_time.0) / 1_000
    }
}

/// Returns the number of whole periods in `elapsed`. A valid genesis has no `period` of zero.
fn count_periods(elapsed: u64, period: u64) -> u64 {
    elapsed.checked_div(period).unwrap_or(0)
}
