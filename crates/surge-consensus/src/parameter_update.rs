//! Parameter changes that pools agree on by endorsing one proposal on the chain.
//!
//! The parameters of an epoch are fixed together with its stake snapshot, when the previous epoch
//! begins, so headers can be validated as far ahead as before.

use std::collections::BTreeMap;

use surge_ledger::{Coin, Epoch, LedgerState, ProtocolVersion};

use crate::genesis::{check_parameters, check_transaction_work};
use crate::{EpochContext, GenesisError, Parameters};

/// Changing it would make every existing address unusable.
const NETWORK_ID_NAME: &str = "ledger.network_id";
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
        // Only software that implements `version` knows its parameters and their limits. Older
        // software has the result in its state for an epoch, so from version 4 on all ignore them.
        let is_activation =
            version > self.protocol_version && version.rules().has_exclusive_activation;
        if is_activation || !version.is_supported() {
            return Ok(upgraded);
        }
        let mut fields = serde_json::to_value(upgraded).map_err(GenesisError::from)?;
        for (name, value) in &changes {
            let field = name
                .split('.')
                .try_fold(&mut fields, |parent, key| parent.get_mut(key));
            match field {
                Some(field) if field.is_u64() && name != NETWORK_ID_NAME => {
                    *field = (*value).into()
                }
                _ => return Err(ProposalError::UnknownParameter(name.clone())),
            }
        }
        let parameters = serde_json::from_value(fields).map_err(GenesisError::from)?;
        check_parameters(&parameters)?;
        // Older releases enact a change of the version alone, whatever the inherited values are.
        if !changes.is_empty() {
            check_transaction_work(&parameters)?;
        }
        Ok(parameters)
    }
}

/// Returns the changed parameters of the epoch after `context`, which a block has just entered
/// from `parent_epoch`, if a quorum of its stake endorses one valid proposal that is due.
///
/// A proposal is counted once: at the start of the epoch before its own, or at the next transition
/// if that epoch has no block. A pool has one endorsement, so at most one proposal has a quorum.
pub(crate) fn enact_proposal(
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
    context.parameters.apply_changes(&proposal.changes).ok()
}
