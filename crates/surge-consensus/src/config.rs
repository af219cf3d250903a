//! The constants of one chain, and conversions between time, slots and epochs.

use std::sync::Arc;
use std::time::Duration;

use surge_crypto::Hash32;
use surge_ledger::{BatchContext, Epoch, Lane, Slot, SlotSchedule, TransactionId};

use crate::{
    AppliedBlock, ChainRule, EbProposal, Height, Parameters, RestartStatement, Timestamp, Timing,
    TimingConstraints,
};

/// Mean block intervals for which an endorser block stays committable after its vote deadline.
/// A longer gap between blocks has a probability of 6 × 10⁻⁶.
const TTL_MARGIN_BLOCK_COUNT: u64 = 12;
/// A block may commit the announcements of this many mean block intervals.
const COMMIT_BACKLOG_BLOCK_COUNT: u64 = 8;

/// The fields of [`ConsensusParameters`](crate::ConsensusParameters) that never change.
#[derive(Clone, Copy, Debug)]
pub struct ConsensusConstants {
    /// Duration of one slot. TTLs and scripts depend on it.
    pub slot_length_ms: u64,
    /// Slots per epoch.
    pub epoch_length_slots: u64,
    /// Number of committee seats. From protocol version 5, more are added up to 99% of stake.
    pub committee_size: u16,
    /// Slots between two evolutions of a KES key.
    pub kes_period_slots: u64,
    /// Whether `security_parameter` may be too low for settlement by depth.
    pub allow_weak_settlement: bool,
}

/// The fields of [`LaneTiming`](crate::LaneTiming) that never change. Pruning and the finality of
/// expiries depend on them.
#[derive(Clone, Copy, Debug)]
pub struct LaneConstants {
    /// Minimum age of an announcement that a block commits, unless execution is deferred. No vote
    /// deadline is later.
    pub min_commit_age_ms: u64,
    /// Maximum time from an announcement's slot to the slot of the block that commits it.
    pub max_commit_age_ms: u64,
    /// Time from a bundle's slot during which an endorser block may reference it.
    pub bundle_lifetime_ms: u64,
}

/// Everything about a chain that no block changes. `Genesis::build` validates and creates it.
///
/// Conversions saturate, because slots and rounds arrive from peers.
#[derive(Clone, Debug)]
pub struct ChainConfig {
    /// Identifies the chain. Every signature domain includes it, or an era id that covers it.
    pub genesis_hash: Hash32,
    /// See [`Self::restarts`].
    pub(crate) restarts: Arc<[RestartStatement]>,
    /// Start of slot 0.
    pub start_time: Timestamp,
    /// Selects the commit rules.
    pub chain_rule: ChainRule,
    /// The lengths of slots, epochs and the committee.
    pub consensus: ConsensusConstants,
    /// The lifetimes of the endorser block lane's data.
    pub lane: LaneConstants,
    /// The timing at genesis. [`Self::get_timing`] returns that of any epoch.
    pub initial_timing: Timing,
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

    /// Returns the timing of an epoch that has `parameters`.
    pub fn get_timing(&self, parameters: &Parameters) -> Timing {
        parameters.timing.unwrap_or(self.initial_timing)
    }

    /// Returns the timing of the epoch of `block`.
    pub fn get_block_timing(&self, block: &AppliedBlock) -> Timing {
        self.get_timing(&block.praos.context().parameters)
    }

    /// Returns the constants against which a change of the timing is checked.
    pub fn get_timing_constraints(&self) -> TimingConstraints {
        TimingConstraints {
            chain_rule: self.chain_rule,
            slot_length_ms: self.consensus.slot_length_ms,
            epoch_length_slots: self.consensus.epoch_length_slots,
            min_commit_age_ms: self.lane.min_commit_age_ms,
            allow_weak_settlement: self.consensus.allow_weak_settlement,
            initial_timing: self.initial_timing,
        }
    }

    /// Returns whether `block` has its epoch's confirmation depth under `tip_height`. The first
    /// checkpoint of the era always has it.
    pub fn is_deep(&self, block: &AppliedBlock, tip_height: Height) -> bool {
        block.height <= tip_height.saturating_sub(self.get_block_timing(block).confirmation_depth)
            || block.height <= self.get_era_checkpoint().height
    }

    /// Returns the slot of announcement `index` of a block at `anchor_slot` that has `parameters`.
    pub fn get_announcement_slot(
        &self,
        parameters: &Parameters,
        anchor_slot: Slot,
        index: u16,
    ) -> Slot {
        let offset_slots = (self.get_follow_up_slots(parameters)).saturating_mul(index.into());
        anchor_slot.saturating_add(offset_slots)
    }

    /// Returns the slots between consecutive announcement indexes of an anchor that has `parameters`.
    pub fn get_follow_up_slots(&self, parameters: &Parameters) -> u64 {
        self.count_slots(self.get_timing(parameters).follow_up_interval_ms)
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
        let timing = self.get_timing(parameters);
        let margin_slots = TTL_MARGIN_BLOCK_COUNT
            .saturating_mul(timing.slots_per_block)
            .saturating_add(self.count_slots(timing.vote_deadline_ms));
        let window_slots = self
            .count_slots(self.lane.max_commit_age_ms)
            .saturating_add(1);
        slot.saturating_add(margin_slots.min(window_slots))
    }

    /// Returns whether the equivocation wait starts at the receipt of an announcement whose anchor has
    /// `parameters`. A chain whose Δ exceeds L_hdr keeps CIP-164's wait, which is then as short.
    pub fn is_wait_from_receipt(&self, parameters: &Parameters) -> bool {
        self.chain_rule == ChainRule::Pipelined
            && parameters.rules().has_wait_from_receipt
            && self.get_delta_ms(parameters) <= self.get_timing(parameters).header_diffusion_ms
    }

    /// Returns the least age at which a pool votes for an announcement whose anchor has `parameters`.
    pub fn get_min_vote_age_ms(&self, parameters: &Parameters) -> u64 {
        let (timing, delta_ms) = (self.get_timing(parameters), self.get_delta_ms(parameters));
        match self.is_wait_from_receipt(parameters) {
            // A Δ below half of L_hdr keeps a margin, in case it is less than one crossing of the network.
            true if parameters.rules().has_short_wait => {
                (timing.header_diffusion_ms / 2).clamp(delta_ms, delta_ms.saturating_mul(2))
            }
            true => delta_ms.saturating_mul(2),
            false => timing.get_equivocation_wait_ms(),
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
        let block_slots = self.get_timing(parameters).slots_per_block;
        COMMIT_BACKLOG_BLOCK_COUNT
            .saturating_mul(block_slots.div_ceil(self.get_follow_up_slots(parameters)))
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
    pub fn compute_signing_digest(&self, domain: &str, content: &[u8]) -> Hash32 {
        Hash32::digest_parts(domain, &[self.genesis_hash.as_ref(), content])
    }

    /// Like [`Self::compute_signing_digest`], but bound to the era of `slot`.
    pub(crate) fn compute_era_digest(&self, domain: &str, slot: Slot, content: &[u8]) -> Hash32 {
        Hash32::digest_parts(domain, &[self.get_era_id_at(slot).as_ref(), content])
    }

    /// Returns Δ in an epoch that has `parameters`.
    pub fn get_delta_ms(&self, parameters: &Parameters) -> u64 {
        (self.get_timing(parameters).delta_slots).saturating_mul(self.consensus.slot_length_ms)
    }

    pub(crate) fn count_elapsed_ms(&self, time: Timestamp) -> u64 {
        time.0.saturating_sub(self.start_time.0) / 1_000
    }
}

/// Returns the number of whole periods in `elapsed`. A valid genesis has no `period` of zero.
pub(crate) fn count_periods(elapsed: u64, period: u64) -> u64 {
    elapsed.checked_div(period).unwrap_or(0)
}
