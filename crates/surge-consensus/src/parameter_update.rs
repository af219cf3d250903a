//! Parameter changes that pools agree on by endorsing one proposal on the chain.
//!
//! The parameters of an epoch are fixed together with its stake snapshot, when the previous epoch
//! begins, so headers can be validated as far ahead as before.

use std::collections::BTreeMap;

use serde::{Serialize, de::DeserializeOwned};
use surge_ledger::{Coin, Epoch, LedgerState, ProtocolVersion};

use crate::genesis::{check_parameters, check_transaction_work};
use crate::{ChainConfig, EpochContext, GenesisError, Parameters, TimingConstraints};

/// A change of the first would make every existing address unusable. The second is derived.
const FIXED_NAMES: [&str; 2] = ["ledger.network_id", "timing.round_series"];
/// The start of the name of each field of [`Timing`](crate::Timing) in a proposal.
pub const TIMING_PREFIX: &str = "timing.";
const PROTOCOL_VERSION_NAME: &str = "protocol_version";

/// Why a proposal cannot take effect.
#[derive(Debug, thiserror::Error)]
pub enum ProposalError {
    #[error("`{0}` is not a parameter that can change")]
    UnknownParameter(String),
    #[error("`protocol_version` is {actual}; it must be from {active}, the active one, to 65535")]
    Version {
        actual: u64,
        active: ProtocolVersion,
    },
    #[error(transparent)]
    InvalidValue(#[from] GenesisError),
}

impl Parameters {
    /// Returns these parameters under `version`. Each parameter that `version` introduces gets
    /// its default, and each that it lacks is removed.
    pub fn with_version(self, version: ProtocolVersion) -> Self {
        Self {
            protocol_version: version,
            work: version
                .rules()
                .has_execution_parameters
                .then(|| self.work.unwrap_or_default()),
            ledger: self.ledger.with_version(version),
            ..self
        }
    }

    /// Does what [`Self::apply_changes`] does, and also applies the changes of the timing, such as
    /// `timing.min_gap_slots`.
    pub fn apply_proposal(
        &self,
        constraints: &TimingConstraints,
        changes: &BTreeMap<String, u64>,
    ) -> Result<Self, ProposalError> {
        let (timing_changes, other_changes): (BTreeMap<_, _>, _) = (changes.clone().into_iter())
            .partition(|(name, _)| {
                name.starts_with(TIMING_PREFIX) && self.rules().has_endorsed_timing
            });
        let mut parameters = self.apply_changes(&other_changes)?;
        if !timing_changes.is_empty() && !self.ignores_changes(parameters.protocol_version) {
            let previous = self.timing.unwrap_or(constraints.initial_timing);
            let timing = set_fields(&previous, TIMING_PREFIX, &timing_changes)?;
            parameters.timing = Some(constraints.check_change(&previous, timing)?);
        }
        Ok(parameters)
    }

    /// Returns whether a proposal that results in `version` changes nothing but the version.
    ///
    /// Only software that implements `version` knows its parameters and their limits. Older
    /// software has the result in its state for an epoch, so from version 4 on all ignore them.
    fn ignores_changes(&self, version: ProtocolVersion) -> bool {
        let is_activation =
            version > self.protocol_version && version.rules().has_exclusive_activation;
        is_activation || !version.is_supported()
    }

    /// Returns these parameters with `changes` applied. Each name is a path in the genesis file's
    /// `parameters`, such as `max_body_bytes` or `ledger.fee_per_byte`. The result must satisfy
    /// the same limits as a genesis.
    pub fn apply_changes(&self, changes: &BTreeMap<String, u64>) -> Result<Self, ProposalError> {
        let mut changes = changes.clone();
        let version = match changes.remove(PROTOCOL_VERSION_NAME) {
            None => self.protocol_version,
            Some(actual) => u16::try_from(actual)
                .ok()
                .map(ProtocolVersion)
                .filter(|version| *version >= self.protocol_version)
                .ok_or(ProposalError::Version {
                    actual,
                    active: self.protocol_version,
                })?,
        };
        let upgraded = self.clone().with_version(version);
        if self.ignores_changes(version) {
            return Ok(upgraded);
        }
        let parameters = set_fields(&upgraded, "", &changes)?;
        check_parameters(&parameters)?;
        // Older releases enact a change of the version alone, whatever the inherited values are.
        if !changes.is_empty() {
            check_transaction_work(&parameters)?;
        }
        Ok(parameters)
    }
}

/// Returns `original` with the integer at each path of `changes`, after `prefix`, replaced.
fn set_fields<T: Serialize + DeserializeOwned>(
    original: &T,
    prefix: &str,
    changes: &BTreeMap<String, u64>,
) -> Result<T, ProposalError> {
    let mut fields = serde_json::to_value(original).map_err(GenesisError::from)?;
    for (name, value) in changes {
        // The timing changes only through its own checks.
        let path = name.strip_prefix(prefix);
        let field = path
            .filter(|path| !path.starts_with(TIMING_PREFIX))
            .and_then(|path| {
                (path.split('.')).try_fold(&mut fields, |parent, key| parent.get_mut(key))
            });
        match field {
            Some(field) if field.is_u64() && !FIXED_NAMES.contains(&name.as_str()) => {
                *field = (*value).into()
            }
            _ => return Err(ProposalError::UnknownParameter(name.clone())),
        }
    }
    Ok(serde_json::from_value(fields).map_err(GenesisError::from)?)
}

/// Returns the changed parameters of the epoch after `context`, which a block has just entered
/// from `parent_epoch`, if a quorum of its stake endorses one valid proposal that is due.
///
/// A proposal is counted once: at the start of the epoch before its own, or at the next transition
/// if that epoch has no block. A pool has one endorsement, so at most one proposal has a quorum.
pub(crate) fn enact_proposal(
    config: &ChainConfig,
    ledger: &LedgerState,
    context: &EpochContext,
    parent_epoch: Epoch,
) -> Option<Parameters> {
    let due_epochs = parent_epoch.checked_add(2)?..=context.epoch.checked_add(1)?;
    let mut stake_by_proposal = BTreeMap::<_, Coin>::new();
    for (pool_id, proposal) in ledger.iter_endorsements() {
        if let Some(pool) = context.stake.get_pool(&pool_id)
            && due_epochs.contains(&proposal.epoch)
        {
            let stake = stake_by_proposal.entry(proposal).or_default();
            *stake = stake.saturating_add(pool.stake);
        }
    }
    let (proposal, _) = stake_by_proposal
        .into_iter()
        .find(|(_, stake)| *stake >= context.committee.quorum_stake())?;
    (context.parameters)
        .apply_proposal(&config.get_timing_constraints(), &proposal.changes)
        .ok()
}
