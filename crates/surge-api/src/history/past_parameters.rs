//! Derives the parameters of a past epoch, which no node stores.
//!
//! A parameter changes only by an endorsed proposal that names it. So it had its current value if
//! no proposal for a later epoch names it, and that of the genesis if none for an earlier epoch does.

use std::sync::Arc;

use axum::http::StatusCode;
use foldhash::HashSet;
use surge_consensus::Parameters;
use surge_ledger::{Epoch, LedgerParameters};

use super::{History, Term};
use crate::error::{ApiError, ApiResult};

/// The parameters at the two ends of the chain, each with the names of those that may have changed
/// between it and one epoch.
pub struct PastParameters([(Arc<Parameters>, HashSet<Vec<u8>>); 2]);

impl PastParameters {
    /// Returns the epoch's parameters, if all of them are known.
    pub fn get_all(&self) -> Option<&Parameters> {
        let (parameters, _) = self.0.iter().find(|(_, names)| names.is_empty())?;
        Some(parameters)
    }

    /// Returns the parameter that has `name` in a proposal and that `get_field` reads, if it is known.
    pub fn get_value(&self, name: &str, get_field: fn(&LedgerParameters) -> u64) -> Option<u64> {
        let (parameters, _) =
            (self.0.iter()).find(|(_, names)| !names.contains(name.as_bytes()))?;
        Some(get_field(&parameters.ledger))
    }
}

impl History<'_> {
    /// `epoch` must not be after the current one.
    pub fn find_past_parameters(&self, epoch: Epoch) -> ApiResult<PastParameters> {
        let (chain, state) = (self.chain, self.chain.state);
        if self.get_stake_base_height() > 0 {
            let message = "the history index lacks the endorsements that an earlier release indexed or that were pruned, so only the current parameters are known; rebuild the index";
            return Err(ApiError::new(StatusCode::GONE, message));
        }
        let current = state.get_epoch_context()?;
        // A proposal is counted in the first epoch with a block from the one before its own, and
        // takes effect in the next.
        let first_height =
            chain.find_first_height(epoch * state.config.consensus.epoch_length_slots)?;
        let last_settled_epoch = match first_height - 1 {
            0 => 0,
            height => state.config.get_epoch(chain.get_block(height)?.slot()) + 1,
        };
        let (mut earlier, mut later) = (HashSet::default(), HashSet::default());
        for change in self.iter_matches(&Term::Endorsement)? {
            let change = change?;
            let due_epoch = change.quantity as Epoch;
            if due_epoch <= epoch {
                earlier.insert(change.asset_name.clone());
            }
            if epoch < current.epoch
                && (last_settled_epoch + 1..=current.epoch).contains(&due_epoch)
            {
                later.insert(change.asset_name);
            }
        }
        Ok(PastParameters([
            (current.parameters.clone(), later),
            (state.genesis_parameters.clone(), earlier),
        ]))
    }
}
