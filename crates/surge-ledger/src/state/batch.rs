//! Applies transactions one by one on top of a state.

use std::fmt;
use std::sync::Arc;

use foldhash::HashMap;

use super::utxo::UtxoView;
use super::{LedgerDiff, LedgerState};
use crate::rules::{self, ResolvedTransaction};
use crate::stake::{StakeEnvironment, StakeFlows, StakeState};
use crate::{
    Epoch, LedgerParameters, Output, OutputReference, ProtocolVersion, Slot, TransactionError,
    VerifiedTransaction,
};

/// The kind of block that carries a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Ranking,
    Endorser,
}

/// Where on the chain a batch is applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchContext {
    pub slot: Slot,
    pub epoch: Epoch,
    pub lane: Lane,
    /// The version of `epoch`.
    pub protocol_version: ProtocolVersion,
}

/// A state under construction; see [`LedgerState::begin_batch`].
#[derive(Clone)]
pub struct LedgerBatch {
    /// The starting state, with the batch's stake actions applied.
    state: LedgerState,
    pub(super) view: UtxoView,
    /// Results of lookups in `view`, which never changes.
    pub(super) prefetched_outputs: HashMap<OutputReference, Option<Output>>,
    diff: LedgerDiff,
    parameters: LedgerParameters,
    context: BatchContext,
}

impl LedgerState {
    /// Starts applying transactions on top of this state, which stays unchanged.
    pub fn begin_batch(&self, parameters: &LedgerParameters, context: BatchContext) -> LedgerBatch {
        LedgerBatch {
            state: self.clone(),
            view: self.utxo.get_view(),
            prefetched_outputs: HashMap::default(),
            diff: LedgerDiff::default(),
            parameters: parameters.clone(),
            context,
        }
    }
}

impl LedgerBatch {
    /// Checks `transaction` and applies it. On error the batch is unchanged.
    pub fn apply(&mut self, transaction: &VerifiedTransaction) -> Result<(), TransactionError> {
        let (spent, stake) =
            self.evaluate_transaction(transaction, |reference| self.get_output(reference))?;
        if let Some(stake) = stake {
            self.state.stake = stake;
            self.diff.has_stake_actions = true;
        }
        self.diff.push(transaction.into(), spent);
        Ok(())
    }

    /// Checks `transaction` without applying it. `resolve_input` takes the role of
    /// [`Self::get_output`], so that a mempool can add the outputs of pending transactions.
    pub fn check_transaction(
        &self,
        transaction: &VerifiedTransaction,
        resolve_input: impl FnMut(&OutputReference) -> Option<Output>,
    ) -> Result<(), TransactionError> {
        self.evaluate_transaction(transaction, resolve_input)
            .map(drop)
    }

    /// Returns the output at `reference` if it is unspent after the transactions applied so far.
    pub fn get_output(&self, reference: &OutputReference) -> Option<Output> {
        match self.prefetched_outputs.get(reference) {
            Some(output) if self.diff.get_effect(reference).is_none() => output.clone(),
            _ => self.view.get_output_after(&self.diff, reference),
        }
    }

    /// The ids of the transactions applied so far.
    pub fn transaction_ids(&self) -> &super::TransactionIdSet {
        self.diff.transaction_ids()
    }

    /// Hashes the net change and returns the new state with its diff.
    pub fn finish(self) -> (LedgerState, Arc<LedgerDiff>) {
        self.state.finish_diff(self.diff, self.context.lane)
    }

    /// Checks every rule. Returns the spent outputs, and the new stake state if it changes.
    fn evaluate_transaction(
        &self,
        transaction: &VerifiedTransaction,
        mut resolve_input: impl FnMut(&OutputReference) -> Option<Output>,
    ) -> Result<(Vec<Output>, Option<Arc<StakeState>>), TransactionError> {
        rules::check_validity_interval(transaction, self.context.slot)?;
        let mut resolve_inputs = |references: &[OutputReference]| -> Result<Vec<Output>, _> {
            references
                .iter()
                .map(|reference| {
                    resolve_input(reference).ok_or(TransactionError::MissingInput(*reference))
                })
                .collect()
        };
        let spent = resolve_inputs(transaction.inputs())?;
        let referenced = resolve_inputs(transaction.reference_inputs())?;
        let resolved = ResolvedTransaction {
            transaction,
            spent: &spent,
            referenced: &referenced,
        };
        let (stake, flows) = if transaction.is_ranking_block_only() {
            let (stake, flows) = self.run_stake_actions(transaction)?;
            (Some(Arc::new(stake)), flows)
        } else {
            (None, StakeFlows::default())
        };
        resolved.check_rules(&self.parameters, flows)?;
        Ok((spent, stake))
    }

    /// Applies the stake actions of `transaction` to a copy of the stake state.
    fn run_stake_actions(
        &self,
        transaction: &VerifiedTransaction,
    ) -> Result<(StakeState, StakeFlows), TransactionError> {
        if self.context.lane == Lane::Endorser {
            return Err(TransactionError::RankingBlockOnly);
        }
        let environment = StakeEnvironment {
            parameters: &self.parameters,
            epoch: self.context.epoch,
            // Accounts hold their stake as of the start of the batch until `finish` adds its change.
            get_utxo_stake: &|credential| self.view.get_stake(credential),
        };
        let mut stake = StakeState::clone(&self.state.stake);
        let flows = stake.apply_actions(transaction.stake_actions(), &environment)?;
        Ok((stake, flows))
    }
}

impl fmt::Debug for LedgerBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "LedgerBatch({} transactions)",
            self.transaction_ids().len()
        )
    }
}
