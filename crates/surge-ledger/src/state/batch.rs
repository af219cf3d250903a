//! Applies transactions one by one on top of a state.

use std::cell::Cell;
use std::fmt;
use std::sync::Arc;

use foldhash::HashMap;

use super::utxo::UtxoView;
use super::{LedgerDiff, LedgerState};
use crate::rules::{self, ResolvedTransaction};
use crate::stake::{StakeEnvironment, StakeFlows, StakeState};
use crate::{
    Epoch, LedgerParameters, Output, OutputReference, ProtocolVersion, Slot, TransactionError,
    VerifiedTransaction, Work, work,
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
    applied_work: Work,
    work_limit: Work,
    consumed_work: Cell<Work>,
}

/// What a valid transaction does to a batch.
struct Evaluation {
    spent: Vec<Output>,
    /// The new stake state, if it changes.
    stake: Option<Arc<StakeState>>,
    work: Work,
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
            applied_work: 0,
            work_limit: Work::MAX,
            consumed_work: Cell::new(0),
        }
    }
}

impl LedgerBatch {
    /// Checks `transaction` and applies it. On error the batch is unchanged.
    pub fn apply(&mut self, transaction: &VerifiedTransaction) -> Result<(), TransactionError> {
        let Evaluation { spent, stake, work } =
            self.evaluate_transaction(transaction, |reference| self.get_output(reference))?;
        if let Some(stake) = stake {
            self.state.stake = stake;
            self.diff.has_stake_actions = true;
        }
        self.diff.push(transaction.into(), spent);
        self.applied_work += work;
        Ok(())
    }

    /// Makes a transaction fail with [`TransactionError::BatchWorkExceeded`] if it would raise
    /// [`Self::applied_work`] above `limit`. It fails before that work is done.
    pub fn set_work_limit(&mut self, limit: Work) {
        self.work_limit = limit;
    }

    /// The total work of the transactions applied so far. Block limits apply to this sum.
    pub fn applied_work(&self) -> Work {
        self.applied_work
    }

    /// The work that this batch has done in checks and applications, including failed ones. It
    /// excludes verification, which happened before.
    pub fn consumed_work(&self) -> Work {
        self.consumed_work.get()
    }

    fn consume_work(&self, work: Work) {
        self.consumed_work.update(|consumed| consumed + work);
    }

    /// Checks `transaction` without applying it, and returns its total work. `resolve_input` takes
    /// the role of [`Self::get_output`], so that a mempool can add the outputs of pending transactions.
    pub fn check_transaction(
        &self,
        transaction: &VerifiedTransaction,
        resolve_input: impl FnMut(&OutputReference) -> Option<Output>,
    ) -> Result<Work, TransactionError> {
        self.evaluate_transaction(transaction, resolve_input)
            .map(|evaluation| evaluation.work)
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
    pub fn finish(mut self) -> (LedgerState, Arc<LedgerDiff>) {
        self.diff.work = Some(self.applied_work);
        self.state.finish_diff(self.diff, self.context.lane)
    }

    /// Checks every rule.
    fn evaluate_transaction(
        &self,
        transaction: &VerifiedTransaction,
        mut resolve_input: impl FnMut(&OutputReference) -> Option<Output>,
    ) -> Result<Evaluation, TransactionError> {
        self.consume_work(transaction.get_lookup_work());
        rules::check_validity_interval(transaction, self.context.slot)?;
        let mut work = transaction.get_stateless_work();
        self.check_work(work)?;
        let mut resolve_inputs = |references: &[OutputReference], is_spent| {
            let resolve_and_charge = |reference: &OutputReference| {
                let output =
                    resolve_input(reference).ok_or(TransactionError::MissingInput(*reference))?;
                let input_work = work::compute_input_work(&output, is_spent);
                self.consume_work(input_work);
                work += input_work;
                self.check_work(work).map(|()| output)
            };
            references
                .iter()
                .map(resolve_and_charge)
                .collect::<Result<Vec<_>, _>>()
        };
        let spent = resolve_inputs(transaction.inputs(), true)?;
        let referenced = resolve_inputs(transaction.reference_inputs(), false)?;
        self.consume_work(transaction.get_application_work() - transaction.get_lookup_work());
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
        Ok(Evaluation { spent, stake, work })
    }

    fn check_work(&self, actual: Work) -> Result<(), TransactionError> {
        let remaining = self.work_limit.saturating_sub(self.applied_work);
        if actual > remaining {
            return Err(TransactionError::BatchWorkExceeded { actual, remaining });
        }
        Ok(())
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
