//! The genesis file: its format, its validation and the first block that it yields.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use surge_crypto::Hash32;
use surge_ledger::{Coin, LedgerGenesis, LedgerState, ProtocolVersion};

use crate::parameters::{get_default_body_bytes, get_default_budget_rate};
use crate::stake::ValidatorSet;
use crate::{
    AppliedBlock, ChainConfig, ChainRule, Committee, ConsensusParameters, LaneTiming,
    MAX_BODY_BYTES, MAX_BUNDLE_BYTES, Parameters, PraosState, Timestamp,
};

/// Version of the genesis format.
pub const GENESIS_VERSION: u32 = 1;
/// Upper bound of durations and counts, low enough that a product of two cannot overflow.
const MAX_PARAMETER: u64 = 1 << 30;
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
        name: &'static str,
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
        Self {
            version: GENESIS_VERSION,
            start_time_s,
            chain_rule,
            consensus: ConsensusParameters::new(chain_rule),
            lane: LaneTiming::new(chain_rule),
            parameters: Parameters::new(chain_rule),
            ledger,
        }
    }

    /// Replaces every parameter with the default of a chain that starts at `version`.
    pub fn reset_to_version(&mut self, version: ProtocolVersion) {
        self.consensus = ConsensusParameters::for_version(self.chain_rule, version);
        self.lane = LaneTiming::for_version(self.chain_rule, version);
        self.parameters = Parameters::new(self.chain_rule).with_version(version);
        self.parameters.max_body_bytes = get_default_body_bytes(self.chain_rule, version);
        self.parameters.budget_rate_bytes_s = get_default_budget_rate(self.chain_rule, version);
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
        check_consensus(consensus)?;
        check_lane(lane)?;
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
        Ok(Arc::new(ChainConfig {
            genesis_hash: Hash32::digest_parts(
                "surge/genesis",
                &[&serde_json::to_vec(&hashed_fields)?],
            ),
            start_time: Timestamp::from_secs(*start_time_s),
            chain_rule: *chain_rule,
            consensus: consensus.clone(),
            lane: lane.clone(),
            genesis_transaction_ids: transaction_ids.into_iter().collect(),
            initial_parameters: Arc::new(parameters.clone()),
        }))
    }
}

fn check_range(
    name: &'static str,
    actual: u64,
    range: RangeInclusive<u64>,
) -> Result<(), GenesisError> {
    let (minimum, maximum) = (*range.start(), *range.end());
    ensure!(
        range.contains(&actual),
        GenesisError::OutOfRange {
            name,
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
        check_field!($field, $minimum..=MAX_PARAMETER)
    };
    ($field:expr, $range:expr) => {
        check_range(stringify!($field), u64::from($field), $range)?
    };
}

fn check_consensus(consensus: &ConsensusParameters) -> Result<(), GenesisError> {
    check_field!(consensus.slot_length_ms, at least 1);
    check_field!(consensus.delta_slots, at least 1);
    // Praos's security needs block rate × Δ to be at most Cardano's 0.25.
    check_field!(consensus.slots_per_block, at least consensus.delta_slots.saturating_mul(4));
    check_field!(consensus.security_parameter, at least 1);
    check_field!(
        consensus.confirmation_depth,
        1..=consensus.security_parameter
    );
    check_field!(consensus.checkpoint_round_ms, at least consensus.slot_length_ms);
    check_field!(consensus.epoch_length_slots, at least 1);
    let (actual, minimum) = (
        consensus.epoch_length_slots,
        consensus.compute_min_epoch_slots(),
    );
    ensure!(
        actual >= minimum,
        GenesisError::EpochTooShort { actual, minimum }
    );
    check_field!(consensus.committee_size, 1..=u16::MAX.into());
    check_field!(consensus.kes_period_slots, at least 1);
    Ok(())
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

fn check_lane(lane: &LaneTiming) -> Result<(), GenesisError> {
    check_field!(lane.header_diffusion_ms, at least 1);
    // Voting begins only after the equivocation detection period.
    check_field!(lane.vote_deadline_ms, at least lane.get_equivocation_wait_ms().saturating_add(1));
    check_field!(lane.min_commit_age_ms, at least lane.vote_deadline_ms);
    check_field!(lane.max_commit_age_ms, at least lane.min_commit_age_ms);
    check_field!(lane.follow_up_interval_ms, at least 1);
    check_field!(lane.bundle_lifetime_ms, at least 1);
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
