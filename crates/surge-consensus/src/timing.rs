//! The block rate, the delay bounds and the deadlines that pools can change at an epoch boundary,
//! and the constraints that keep the security bounds of `docs/security.md`.
//!
//! The active slot coefficient f is 1 / (`slots_per_block` − `min_gap_slots` + 1).
//! `security_parameter` must be at least 4,320 + 1,920 × (`min_gap_slots` − 1) × f. An epoch must
//! last 3 × `confirmation_depth` block intervals plus three checkpoint rounds, the time in which
//! its first block is confirmed. A block has the timing of its epoch, and an announcement that of
//! its anchor.

use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::genesis::{GenesisError, check_field};
use crate::{ChainRule, round::MAX_ROUND_SLOTS};

/// The gap of plain Praos: any later slot may hold the next block.
pub const PRAOS_GAP_SLOTS: u64 = 1;
/// The election threshold's arithmetic needs an active slot coefficient of at most 1/4.
pub(crate) const MIN_SLOTS_PER_ELECTION: u64 = 4;
/// The depth at which plain Praos settles against 42.6% of stake, despite one nominee's weight.
const MIN_SECURITY_PARAMETER: u64 = 4_320;
/// Cardano's, which `cip164` reproduces.
const CIP164_SECURITY_PARAMETER: u64 = 2_160;
/// An honest chain gains on a private one only during the wait for a leader. Each slot of the gap
/// therefore requires this many further blocks of depth, divided by the slots per election.
const DEPTH_PER_GAP_SLOT: u64 = 1_920;
/// The default Δ. Nodes cannot verify a shorter one, which would permit a gap below their real delays.
const MIN_ENDORSED_DELTA_MS: u64 = 625;
/// The depths without and with a gap at which deep reversals are equally rare.
pub(crate) const PRAOS_CONFIRMATION_DEPTH: u64 = 20;
pub(crate) const GAP_CONFIRMATION_DEPTH: u64 = 28;
/// A change of the round length needs a confirmed block, so too short a round could not be undone.
const MIN_ENDORSED_ROUND_MS: u64 = 1_000;

/// The timing of one epoch. [`ChainConfig::get_timing`](crate::ChainConfig::get_timing) returns it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(deny_unknown_fields)]
pub struct Timing {
    /// Mean number of slots between ranking blocks, including the gap.
    #[n(0)]
    pub slots_per_block: u64,
    /// Minimum of a header's slot minus its parent's slot.
    #[n(1)]
    pub min_gap_slots: u64,
    /// The delay bound Δ: the time in which a block must be adopted across the network.
    #[n(2)]
    pub delta_slots: u64,
    /// Minimum depth of a confirmed block.
    #[n(3)]
    pub confirmation_depth: u64,
    /// Praos's common-prefix parameter, in blocks. It sets the nonce stability window and the cool-down.
    #[n(4)]
    pub security_parameter: u64,
    /// Duration of one checkpoint voting round.
    #[n(5)]
    pub checkpoint_round_ms: u64,
    /// CIP-164's L_hdr: the time in which an announcement must reach a voter.
    #[n(6)]
    pub header_diffusion_ms: u64,
    /// Time from an announcement's slot until voting on it ends.
    #[n(7)]
    pub vote_deadline_ms: u64,
    /// Time between consecutive announcement indexes of one anchor.
    #[n(8)]
    pub follow_up_interval_ms: u64,
    /// Number of changes of `checkpoint_round_ms` since the genesis. No proposal can name it.
    #[n(9)]
    pub round_series: u64,
}

impl Timing {
    /// Returns whether the minimum gap and its tie rule apply, instead of plain Praos.
    pub fn has_gap(&self) -> bool {
        self.min_gap_slots > PRAOS_GAP_SLOTS
    }

    fn get_default_depth(&self) -> u64 {
        match self.has_gap() {
            true => GAP_CONFIRMATION_DEPTH,
            false => PRAOS_CONFIRMATION_DEPTH,
        }
    }

    /// Returns the inverse of the active slot coefficient f.
    pub fn get_slots_per_election(&self) -> u64 {
        (self.slots_per_block.saturating_add(1)).saturating_sub(self.min_gap_slots)
    }

    /// Returns CIP-164's 3 × L_hdr: the age of an announcement by which voting on it has begun.
    pub fn get_equivocation_wait_ms(&self) -> u64 {
        self.header_diffusion_ms.saturating_mul(3)
    }

    /// Returns the shortest epoch within which its own first block is confirmed: Praos's window of
    /// 3k/f slots to become k deep, and three rounds to be finalized.
    ///
    /// A checkpoint lies at most one epoch past the confirmed block. If k blocks could span many
    /// epochs, a burst would bury them all at once, and each epoch would add two rounds of delay.
    pub fn compute_min_epoch_slots(&self, slot_length_ms: u64) -> u64 {
        let round_slots = (self.checkpoint_round_ms.saturating_mul(3)).div_ceil(slot_length_ms);
        self.confirmation_depth
            .saturating_mul(3)
            .saturating_mul(self.slots_per_block)
            .saturating_add(round_slots)
    }

    /// Returns the least `security_parameter` at which settlement by depth tolerates 42.6% of stake.
    pub fn compute_min_security_parameter(&self, chain_rule: ChainRule) -> u64 {
        match chain_rule {
            ChainRule::Cip164 => CIP164_SECURITY_PARAMETER,
            ChainRule::Pipelined => {
                compute_min_depth(self.min_gap_slots, self.get_slots_per_election())
            }
        }
    }
}

pub(crate) fn compute_min_depth(min_gap_slots: u64, slots_per_election: u64) -> u64 {
    let gap_depth = (min_gap_slots.saturating_sub(1))
        .saturating_mul(DEPTH_PER_GAP_SLOT)
        .div_ceil(slots_per_election.max(1));
    MIN_SECURITY_PARAMETER.saturating_add(gap_depth)
}

/// The constants of a chain against which its [`Timing`] is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimingConstraints {
    /// Only `pipelined` permits a gap.
    pub chain_rule: ChainRule,
    /// Duration of one slot.
    pub slot_length_ms: u64,
    /// Slots per epoch.
    pub epoch_length_slots: u64,
    /// The upper bound of `vote_deadline_ms`.
    pub min_commit_age_ms: u64,
    /// As in [`ConsensusParameters`](crate::ConsensusParameters).
    pub allow_weak_settlement: bool,
    /// The timing of every epoch before the first change.
    pub initial_timing: Timing,
}

impl TimingConstraints {
    /// Checks the rules that every protocol version has.
    pub(crate) fn check_timing(&self, timing: &Timing) -> Result<(), GenesisError> {
        check_field!(timing.delta_slots, at least 1);
        self.check_block_rate(timing)?;
        check_field!(timing.security_parameter, at least 1);
        check_field!(timing.confirmation_depth, 1..=timing.security_parameter);
        check_field!(timing.checkpoint_round_ms, at least self.slot_length_ms);
        let actual = self.epoch_length_slots;
        let minimum = timing.compute_min_epoch_slots(self.slot_length_ms);
        ensure!(
            actual >= minimum,
            GenesisError::EpochTooShort { actual, minimum }
        );
        check_field!(timing.header_diffusion_ms, at least 1);
        // Voting begins only after the equivocation detection period.
        check_field!(timing.vote_deadline_ms, at least timing.get_equivocation_wait_ms().saturating_add(1));
        check_field!(timing.follow_up_interval_ms, at least 1);
        Ok(())
    }

    /// Checks that the stake bound is at least Cardano's 46.9% while blocks arrive within Δ.
    fn check_block_rate(&self, timing: &Timing) -> Result<(), GenesisError> {
        if timing.min_gap_slots == PRAOS_GAP_SLOTS {
            // Block rate × Δ is at most 0.25.
            check_field!(timing.slots_per_block, at least timing.delta_slots.saturating_mul(4));
            return Ok(());
        }
        ensure!(
            self.chain_rule == ChainRule::Pipelined,
            GenesisError::GapNotPermitted
        );
        // The last quarter of the gap is left for clock error and the slowest blocks.
        check_field!(timing.min_gap_slots, at least timing.delta_slots.saturating_mul(4).div_ceil(3));
        check_field!(timing.slots_per_block, at least timing.min_gap_slots.saturating_add(MIN_SLOTS_PER_ELECTION - 1));
        Ok(())
    }

    /// Checks that `security_parameter` keeps the bound for settlement by depth.
    pub(crate) fn check_settlement(&self, timing: &Timing) -> Result<(), GenesisError> {
        let actual = timing.security_parameter;
        let minimum = timing.compute_min_security_parameter(self.chain_rule);
        ensure!(
            actual >= minimum || self.allow_weak_settlement,
            GenesisError::WeakSettlement { actual, minimum }
        );
        Ok(())
    }

    /// Checks `timing` as the successor of `previous`, and returns it with its round series.
    pub(crate) fn check_change(
        &self,
        previous: &Timing,
        mut timing: Timing,
    ) -> Result<Timing, GenesisError> {
        self.check_timing(&timing)?;
        self.check_settlement(&timing)?;
        check_field!(timing.vote_deadline_ms, 1..=self.min_commit_age_ms);
        // A genesis that is below these minimums, as that of a test network, keeps its exemption.
        let initial = &self.initial_timing;
        let min_delta_slots = MIN_ENDORSED_DELTA_MS.div_ceil(self.slot_length_ms);
        check_field!(timing.delta_slots, at least min_delta_slots.min(initial.delta_slots));
        if initial.confirmation_depth >= initial.get_default_depth() {
            check_field!(timing.confirmation_depth, at least timing.get_default_depth());
        }
        if timing.checkpoint_round_ms != previous.checkpoint_round_ms {
            let slot_length_ms = self.slot_length_ms;
            let delta_ms = timing.delta_slots.saturating_mul(slot_length_ms);
            check_field!(
                timing.checkpoint_round_ms,
                MIN_ENDORSED_ROUND_MS.max(delta_ms.saturating_mul(2))
                    ..=MAX_ROUND_SLOTS.saturating_mul(slot_length_ms)
            );
            let actual = timing.checkpoint_round_ms;
            ensure!(
                actual.is_multiple_of(slot_length_ms),
                GenesisError::FractionalRound {
                    actual,
                    slot_length_ms
                }
            );
            timing.round_series = previous.round_series.saturating_add(1);
        }
        Ok(timing)
    }
}
