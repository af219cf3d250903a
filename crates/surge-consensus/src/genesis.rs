//! The genesis file: its format, its validation and the first block that it yields.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use surge_crypto::Hash32;
use surge_ledger::{Coin, LedgerGenesis, LedgerState, ProtocolVersion};

use crate::parameter_update::TIMING_PREFIX;
use crate::parameters::{get_default_body_bytes, get_default_budget_rate};
use crate::stake::ValidatorSet;
use crate::{
    AppliedBlock, ChainConfig, ChainRule, Committee, ConsensusConstants, ConsensusParameters,
    LaneConstants, LaneTiming, MAX_BODY_BYTES, MAX_BUNDLE_BYTES, Parameters, PraosState, Timestamp,
    Timing,
};

/// Version of the genesis format.
pub const GENESIS_VERSION: u32 = 1;
/// Upper bound of durations and counts, low enough that a product of two cannot overflow.
pub(crate) const MAX_PARAMETER: u64 = 1 << 30;
/// The year 5138. A larger value is a time in milliseconds.
const MAX_START_TIME_S: u64 = 100_000_000_000;
/// A lower work limit could exclude the transactions that raise it again.
const MIN_BATCH_WORK: u64 = 40_000_000;
const MAX_WORK: u64 = 1 << 44;

/// Why a genesis cannot start a chain.
#[derive(Debug, thiserror::Error)]
pub enum GenesisError {
    #[error(
        "consensus.epoch_length_slots is {actual}; the minimum is {minimum}, because an epoch must last 3 × confirmation_depth block intervals plus 3 checkpoint rounds"
    )]
    EpochTooShort { actual: u64, minimum: u64 },
    #[error("genesis version {0} is not supported; expected {GENESIS_VERSION}")]
    Version(u32),
    #[error("`{name}` is {actual}; it must be from {minimum} to {maximum}")]
    OutOfRange {
        name: String,
        actual: u64,
        minimum: u64,
        maximum: u64,
    },
    #[error(
        "`parameters.work` must be present exactly if `parameters.protocol_version` is at least 2"
    )]
    WorkLimitsPresence,
    #[error(
        "`{name}` is {actual}; it must be at least `ledger.execution.max_transaction_work`, {minimum}"
    )]
    WorkLimitTooLow {
        name: &'static str,
        actual: u64,
        minimum: u64,
    },
    #[error("`parameters.timing` must be absent; set the timing in `consensus` and `lane`")]
    TimingPresence,
    #[error("`min_gap_slots` must be 1, except under chain rule pipelined from protocol version 5")]
    GapNotPermitted,
    #[error(
        "`security_parameter` is {actual}; settlement by depth needs at least {minimum} blocks. A test network's genesis may set `consensus.allow_weak_settlement`"
    )]
    WeakSettlement { actual: u64, minimum: u64 },
    #[error(
        "`timing.checkpoint_round_ms` is {actual}; it must be a multiple of `slot_length_ms`, {slot_length_ms}"
    )]
    FractionalRound { actual: u64, slot_length_ms: u64 },
    #[error("no pool has stake")]
    NoStake,
    #[error(
        "`consensus.committee_size` seats {seated_stake} lovelace of stake; a quorum needs {quorum_stake}"
    )]
    CommitteeTooSmall {
        seated_stake: Coin,
        quorum_stake: Coin,
    },
    #[error(transparent)]
    Ledger(#[from] surge_ledger::StateError),
    #[error("cannot serialize genesis: {0}")]
    Serialization(#[from] serde_json::Error),
}

/// Defines a chain. All of its nodes load the same genesis, as JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// Must be [`GENESIS_VERSION`].
    pub version: u32,
    /// Start of slot 0, in seconds since the Unix epoch.
    pub start_time_s: u64,
    /// Selects the commit rules.
    pub chain_rule: ChainRule,
    /// Parameters of Praos, the committee and checkpoints.
    pub consensus: ConsensusParameters,
    /// Deadlines of the endorser block lane.
    pub lane: LaneTiming,
    /// The parameters of epoch 0.
    pub parameters: Parameters,
    /// The initial outputs and pools.
    pub ledger: LedgerGenesis,
}

impl Genesis {
    /// Creates a genesis with the defaults of `chain_rule`.
    pub fn new(chain_rule: ChainRule, start_time_s: u64, ledger: LedgerGenesis) -> Self {
        let mut genesis = Self {
            version: GENESIS_VERSION,
            start_time_s,
            chain_rule,
            consensus: ConsensusParameters::new(chain_rule),
            lane: LaneTiming::new(chain_rule),
            parameters: Parameters::new(chain_rule),
            ledger,
        };
        genesis.set_default_gap();
        genesis
    }

    fn set_default_gap(&mut self) {
        /// One second. `journal/minimum-gap.md` has the measurements on which it rests.
        const DEFAULT_GAP_SLOTS: u64 = 8;
        if self.chain_rule == ChainRule::Pipelined && self.parameters.rules().has_endorsed_timing {
            self.set_min_gap(DEFAULT_GAP_SLOTS);
        }
    }

    /// Replaces every parameter with the default of a chain that starts at `version`.
    pub fn reset_to_version(&mut self, version: ProtocolVersion) {
        self.consensus = ConsensusParameters::for_version(self.chain_rule, version);
        self.lane = LaneTiming::for_version(self.chain_rule, version);
        self.parameters = Parameters::new(self.chain_rule).with_version(version);
        self.parameters.max_body_bytes = get_default_body_bytes(self.chain_rule, version);
        self.parameters.budget_rate_bytes_s = get_default_budget_rate(self.chain_rule, version);
        self.set_default_gap();
    }

    /// Changes `min_gap_slots`, and the defaults that go with it. With a gap, a tenure is so short
    /// that a longer follow-up interval would leave it only one or two EBs.
    pub fn set_min_gap(&mut self, min_gap_slots: u64) {
        let had_gap = self.get_timing().has_gap();
        self.consensus.set_min_gap(min_gap_slots);
        match (had_gap, self.get_timing().has_gap()) {
            (false, true) => self.lane.follow_up_interval_ms = 250,
            (true, false) => self.lane.follow_up_interval_ms = 500,
            _ => {}
        }
    }

    /// Returns the timing of epoch 0.
    pub fn get_timing(&self) -> Timing {
        let (consensus, lane) = (&self.consensus, &self.lane);
        Timing {
            slots_per_block: consensus.slots_per_block,
            min_gap_slots: consensus.min_gap_slots,
            delta_slots: consensus.delta_slots,
            confirmation_depth: consensus.confirmation_depth,
            security_parameter: consensus.security_parameter,
            checkpoint_round_ms: consensus.checkpoint_round_ms,
            header_diffusion_ms: lane.header_diffusion_ms,
            vote_deadline_ms: lane.vote_deadline_ms,
            follow_up_interval_ms: lane.follow_up_interval_ms,
            round_series: 0,
        }
    }

    /// Validates the genesis, and returns the chain's constants and its block of height 0.
    pub fn build(&self) -> Result<(Arc<ChainConfig>, Arc<AppliedBlock>), GenesisError> {
        let config = self.build_config()?;
        let block = self.build_block(&config)?;
        Ok((config, block))
    }

    /// Validates the pools and returns the block of height 0. `config` is from [`Self::build_config`].
    pub fn build_block(&self, config: &ChainConfig) -> Result<Arc<AppliedBlock>, GenesisError> {
        for pool in &self.ledger.pools {
            pool.keys
                .check_version(pool.id, self.parameters.protocol_version)
                .map_err(surge_ledger::StateError::InvalidPool)?;
        }
        let ledger = LedgerState::from_genesis(&self.ledger)?;
        let validators = ValidatorSet::new(
            config,
            ledger.get_pool_stakes(),
            config.initial_parameters.clone(),
        );
        ensure!(validators.stake.total_stake() > 0, GenesisError::NoStake);
        if self.parameters.rules().has_liveness_checks {
            check_committee(&validators.committee)?;
        }
        let praos = PraosState::from_genesis(config, validators);
        Ok(Arc::new(AppliedBlock::from_state(
            ledger,
            praos,
            None,
            Arc::default(),
            None,
            None,
            None,
        )))
    }

    /// Validates the parameters and returns the chain's constants, without building the ledger.
    pub fn build_config(&self) -> Result<Arc<ChainConfig>, GenesisError> {
        let Self {
            version,
            start_time_s,
            chain_rule,
            consensus,
            lane,
            parameters,
            ledger,
            ..
        } = self;
        ensure!(*version == GENESIS_VERSION, GenesisError::Version(*version));
        check_range("start_time_s", *start_time_s, 0..=MAX_START_TIME_S)?;
        check_constants(consensus, lane)?;
        check_parameters(parameters)?;
        check_transaction_work(parameters)?;
        ledger.check_funds()?;
        let transaction_ids = BTreeSet::from_iter(ledger.index_entries().into_keys());
        let hashed_fields = (
            version,
            start_time_s,
            chain_rule,
            consensus,
            lane,
            parameters,
            ledger,
        );
        let config = ChainConfig {
            genesis_hash: Hash32::digest_parts(
                "surge/genesis",
                &[&serde_json::to_vec(&hashed_fields)?],
            ),
            restarts: Arc::default(),
            start_time: Timestamp::from_secs(*start_time_s),
            chain_rule: *chain_rule,
            consensus: ConsensusConstants {
                slot_length_ms: consensus.slot_length_ms,
                epoch_length_slots: consensus.epoch_length_slots,
                committee_size: consensus.committee_size,
                kes_period_slots: consensus.kes_period_slots,
                allow_weak_settlement: consensus.allow_weak_settlement,
            },
            lane: LaneConstants {
                min_commit_age_ms: lane.min_commit_age_ms,
                max_commit_age_ms: lane.max_commit_age_ms,
                bundle_lifetime_ms: lane.bundle_lifetime_ms,
            },
            initial_timing: self.get_timing(),
            genesis_transaction_ids: transaction_ids.into_iter().collect(),
            initial_parameters: Arc::new(parameters.clone()),
        };
        check_initial_timing(&config)?;
        Ok(Arc::new(config))
    }
}

pub(crate) fn check_range(
    name: &'static str,
    actual: u64,
    range: RangeInclusive<u64>,
) -> Result<(), GenesisError> {
    let (minimum, maximum) = (*range.start(), *range.end());
    ensure!(
        range.contains(&actual),
        GenesisError::OutOfRange {
            name: name.into(),
            actual,
            minimum,
            maximum
        }
    );
    Ok(())
}

/// Checks a field against a range, or against a minimum, and names the field in the error.
macro_rules! check_field {
    ($field:expr, at least $minimum:expr) => {
        check_field!($field, $minimum..=$crate::genesis::MAX_PARAMETER)
    };
    ($field:expr, $range:expr) => {
        $crate::genesis::check_range(stringify!($field), u64::from($field), $range)?
    };
}
pub(crate) use check_field;

fn check_constants(consensus: &ConsensusParameters, lane: &LaneTiming) -> Result<(), GenesisError> {
    check_field!(consensus.slot_length_ms, at least 1);
    check_field!(consensus.epoch_length_slots, at least 1);
    check_field!(consensus.committee_size, 1..=u16::MAX.into());
    check_field!(consensus.kes_period_slots, at least 1);
    check_field!(lane.min_commit_age_ms, at least lane.vote_deadline_ms);
    check_field!(lane.max_commit_age_ms, at least lane.min_commit_age_ms);
    check_field!(lane.bundle_lifetime_ms, at least 1);
    Ok(())
}

/// Checks the timing of epoch 0. An error names the field as the genesis file does.
fn check_initial_timing(config: &ChainConfig) -> Result<(), GenesisError> {
    let (constraints, timing) = (config.get_timing_constraints(), &config.initial_timing);
    let parameters = &config.initial_parameters;
    ensure!(parameters.timing.is_none(), GenesisError::TimingPresence);
    let mut result = constraints.check_timing(timing);
    if let Err(GenesisError::OutOfRange { name, .. }) = &mut result {
        let field = name.trim_start_matches(TIMING_PREFIX);
        let is_in_lane = serde_json::to_value(LaneTiming::new(config.chain_rule))?
            .get(field)
            .is_some();
        *name = format!("{}.{field}", if is_in_lane { "lane" } else { "consensus" });
    }
    result?;
    // Chains that an earlier release started must continue, whatever their depth.
    if !parameters.rules().has_endorsed_timing {
        ensure!(!timing.has_gap(), GenesisError::GapNotPermitted);
        return Ok(());
    }
    constraints.check_settlement(timing)
}

/// Checkpoints cannot pass over an epoch, so a first committee without a quorum confirms nothing.
fn check_committee(committee: &Committee) -> Result<(), GenesisError> {
    let stakes = committee.seats().iter().map(|seat| seat.stake);
    let (seated_stake, quorum_stake) = (
        stakes.fold(0, Coin::saturating_add),
        committee.quorum_stake(),
    );
    ensure!(
        seated_stake >= quorum_stake,
        GenesisError::CommitteeTooSmall {
            seated_stake,
            quorum_stake
        }
    );
    Ok(())
}

pub(crate) fn check_parameters(parameters: &Parameters) -> Result<(), GenesisError> {
    let max_bundle_bytes = MAX_BUNDLE_BYTES as u64;
    let min_eb_bytes = max_bundle_bytes.saturating_mul(2);
    check_range(
        "parameters.protocol_version",
        parameters.protocol_version.0.into(),
        ProtocolVersion::V1.0.into()..=ProtocolVersion::LATEST.0.into(),
    )?;
    parameters.ledger.validate(parameters.protocol_version)?;
    // Each lane must be able to carry the largest transaction.
    check_field!(
        parameters.max_body_bytes,
        max_bundle_bytes..=MAX_BODY_BYTES as u64
    );
    check_field!(parameters.max_eb_bytes, at least min_eb_bytes);
    check_field!(parameters.max_commit_bytes, at least parameters.max_eb_bytes);
    check_field!(parameters.budget_depth_bytes, at least min_eb_bytes);
    check_field!(parameters.budget_rate_bytes_s, at least 1);
    check_field!(parameters.budget_allowance_bytes, at least 0);
    check_field!(parameters.budget_burst_bytes, at least min_eb_bytes);
    ensure!(
        parameters.work.is_some() == parameters.rules().has_execution_parameters,
        GenesisError::WorkLimitsPresence
    );
    if let Some(work) = parameters.work {
        check_field!(work.max_body_ns, MIN_BATCH_WORK..=MAX_WORK);
        check_field!(work.max_eb_ns, MIN_BATCH_WORK..=MAX_WORK);
        check_field!(work.budget_depth_ns, work.max_eb_ns..=MAX_WORK);
        check_field!(work.budget_rate_ns_s, 1..=MAX_WORK);
    }
    Ok(())
}

/// From protocol version 4, checks that each lane can carry the costliest valid transaction.
pub(crate) fn check_transaction_work(parameters: &Parameters) -> Result<(), GenesisError> {
    if parameters.rules().has_liveness_checks
        && let Some(execution) = &parameters.ledger.execution
    {
        let (work, minimum) = (parameters.get_work_limits(), execution.max_transaction_work);
        for (name, actual) in [
            ("work.max_body_ns", work.max_body_ns),
            ("work.max_eb_ns", work.max_eb_ns),
        ] {
            ensure!(
                actual >= minimum,
                GenesisError::WorkLimitTooLow {
                    name,
                    actual,
                    minimum
                }
            );
        }
    }
    Ok(())
}
