//! Applies transactions one by one on top of a state.

use std::cell::Cell;
use std::fmt;
use std::sync::Arc;

use foldhash::HashMap;
use surge_crypto::LatticeHash;

use super::flat::FoundOutput;
use super::shared_view::SharedView;
use super::{CreatedOutput, LedgerDiff, LedgerState};
use crate::rules::{self, ResolvedTransaction};
use crate::stake::{StakeEnvironment, StakeFlows, StakeState};
use crate::{
    Epoch, LedgerParameters, Output, OutputReference, ProtocolVersion, Slot, SlotSchedule,
    TransactionError, TransactionId, VerifiedTransaction, Work, plutus, work,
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
    pub slot_schedule: SlotSchedule,
}

/// A state under construction; see [`LedgerState::begin_batch`].
#[derive(Clone)]
pub struct LedgerBatch {
    /// The starting state, with the batch's stake actions applied.
    state: LedgerState,
    pub(super) view: Arc<SharedView>,
    /// Results of lookups in `view`, which never changes.
    pub(super) prefetched_outputs: HashMap<OutputReference, Option<FoundOutput>>,
    /// How many of those were looked up ahead, and no group has reached yet.
    pub(super) remaining_window_length: usize,
    diff: LedgerDiff,
    parameters: LedgerParameters,
    context: BatchContext,
    applied_work: Work,
    work_limit: Work,
    consumed_work: Cell<Work>,
    runs_scripts: bool,
    checks_zero_withdrawals: bool,
}

/// The transactions that a [`LedgerBatch`] has applied, with everything on which their validity depends.
#[derive(Debug)]
pub struct BatchRecord {
    base_hash: Arc<LatticeHash>,
    diff: LedgerDiff,
    parameters: LedgerParameters,
    context: BatchContext,
    applied_work: Work,
}

impl BatchRecord {
    /// In order of application.
    pub fn transaction_ids(&self) -> &[TransactionId] {
        self.diff.transaction_ids()
    }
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
            view: self.utxo.get_shared_view(),
            prefetched_outputs: HashMap::default(),
            remaining_window_length: 0,
            diff: LedgerDiff::default(),
            parameters: parameters.clone(),
            context,
            applied_work: 0,
            work_limit: Work::MAX,
            consumed_work: Cell::new(0),
            runs_scripts: true,
            checks_zero_withdrawals: true,
        }
    }

    /// Checks that each account from which `transaction` withdraws is registered, and that the
    /// amount equals its reward balance.
    pub fn check_withdrawals(
        &self,
        transaction: &VerifiedTransaction,
    ) -> Result<(), TransactionError> {
        Ok(self.stake.check_withdrawals(transaction.stake_actions())?)
    }
}

impl LedgerBatch {
    /// Checks `transaction`, with its Plutus scripts, and applies it. On error the batch is unchanged.
    pub fn apply(&mut self, transaction: &VerifiedTransaction) -> Result<(), TransactionError> {
        let previous_work = self.consumed_work();
        let Evaluation { spent, stake, work } =
            self.evaluate_transaction(transaction, self.runs_scripts, |reference| {
                self.get_output(reference)
            })?;
        if let Some(stake) = stake {
            self.state.stake = stake;
            self.diff.has_stake_actions = true;
        }
        self.diff.push(transaction.into(), spent);
        (self.diff).record_final_positions(|input| {
            self.prefetched_outputs.get(input)?.as_ref()?.final_position
        });
        let consumed_work = self.consumed_work().saturating_sub(previous_work);
        self.diff.consumed_work = self.diff.consumed_work.saturating_add(consumed_work);
        self.applied_work = self.applied_work.saturating_add(work);
        Ok(())
    }

    /// Applies only the stake actions of `transaction`, if they are valid, so that a mempool can
    /// check a descendant of it. The batch must not be finished afterwards.
    pub fn assume_stake_actions(&mut self, transaction: &VerifiedTransaction) {
        if let Ok((Some(stake), _)) = self.run_stake_actions(transaction) {
            self.state.stake = stake;
        }
    }

    /// Makes [`Self::apply`] run no Plutus script. The caller must apply only transactions that
    /// have passed [`Self::check_with_scripts`]; that result holds on every state.
    pub fn assume_scripts_checked(&mut self) {
        self.runs_scripts = false;
    }

    /// Makes a zero withdrawal in [`Lane::Endorser`] read no account. This is the validity rule of
    /// an endorser block, whose verdict must hold on every state that has its inputs.
    pub fn assume_zero_withdrawals_checked(&mut self) {
        self.checks_zero_withdrawals = false;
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
    /// excludes verification and Plutus scripts, which a node runs only once.
    pub fn consumed_work(&self) -> Work {
        self.consumed_work.get()
    }

    fn consume_work(&self, work: Work) {
        self.consumed_work
            .update(|consumed| consumed.saturating_add(work));
    }

    /// Checks `transaction` without applying it or running its Plutus scripts, and returns its total
    /// work. `resolve_input` takes the role of [`Self::get_output`], so
    /// that a mempool can add the outputs of pending transactions.
    pub fn check_transaction(
        &self,
        transaction: &VerifiedTransaction,
        resolve_input: impl FnMut(&OutputReference) -> Option<Output>,
    ) -> Result<Work, TransactionError> {
        self.evaluate_transaction(transaction, false, resolve_input)
            .map(|evaluation| evaluation.work)
    }

    /// Like [`Self::check_transaction`], but also runs the Plutus scripts.
    pub fn check_with_scripts(
        &self,
        transaction: &VerifiedTransaction,
        resolve_input: impl FnMut(&OutputReference) -> Option<Output>,
    ) -> Result<(), TransactionError> {
        self.evaluate_transaction(transaction, true, resolve_input)
            .map(drop)
    }

    /// Returns the output at `reference` if it is unspent after the transactions applied so far.
    pub fn get_output(&self, reference: &OutputReference) -> Option<Output> {
        match self.diff.get_effect(reference) {
            Some(effect) => effect.map(CreatedOutput::to_output),
            None => match self.prefetched_outputs.get(reference) {
                Some(found) => found.as_ref().map(|found| found.output.clone()),
                None => self.view.get_output(reference),
            },
        }
    }

    /// The ids of the transactions applied so far.
    pub fn transaction_ids(&self) -> &super::TransactionIdSet {
        self.diff.transaction_ids()
    }

    /// Ends the batch without hashing it, so that [`Self::adopt_record`] can continue it.
    pub fn into_record(self) -> BatchRecord {
        BatchRecord {
            base_hash: self.state.utxo_hash,
            diff: self.diff,
            parameters: self.parameters,
            context: self.context,
            applied_work: self.applied_work,
        }
    }

    /// Has the effect of applying the transactions of `record` to this empty endorser-lane batch,
    /// without the scripts that its batch assumed. If that could have had another result, it changes
    /// nothing and returns false.
    pub fn adopt_record(&mut self, record: BatchRecord) -> bool {
        let is_equivalent = record.context == self.context
            && record.parameters == self.parameters
            && record.base_hash == self.state.utxo_hash
            && record.applied_work <= self.work_limit
            && self.context.lane == Lane::Endorser
            && !self.checks_zero_withdrawals
            && self.transaction_ids().is_empty();
        if is_equivalent {
            (self.diff, self.applied_work) = (record.diff, record.applied_work);
        }
        is_equivalent
    }

    /// Hashes the net change and returns the new state with its diff.
    pub fn finish(mut self) -> (LedgerState, Arc<LedgerDiff>) {
        self.diff.work = Some(self.applied_work);
        self.state.finish_diff(self.diff, self.context.lane)
    }

    /// Checks every rule.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "the size of a transaction bounds its work, which includes its lookups"
    )]
    fn evaluate_transaction(
        &self,
        transaction: &VerifiedTransaction,
        runs_scripts: bool,
        mut resolve_input: impl FnMut(&OutputReference) -> Option<Output>,
    ) -> Result<Evaluation, TransactionError> {
        self.consume_work(transaction.get_lookup_work());
        transaction.check_version(self.context.protocol_version)?;
        rules::check_validity_interval(transaction, self.context.slot)?;
        if let Some(execution) = &self.parameters.execution {
            execution.check_units(transaction)?;
        }
        let mut work = transaction.get_stateless_work();
        self.check_work(work)?;
        let resolved = ResolvedTransaction::resolve(transaction, |reference, is_spent| {
            let output =
                resolve_input(reference).ok_or(TransactionError::MissingInput(*reference))?;
            let input_work = work::compute_input_work(&output, is_spent);
            self.consume_work(input_work);
            work += input_work;
            if transaction.has_plutus_scripts() {
                work += work::compute_context_work(&output);
            }
            self.check_work(work).map(|()| output)
        })?;
        self.consume_work(transaction.get_application_work() - transaction.get_lookup_work());
        let (stake, flows) = if transaction.has_stake_actions() {
            self.run_stake_actions(transaction)?
        } else {
            (None, StakeFlows::default())
        };
        let invocations = resolved.check_rules(&self.parameters, &self.context, flows, work)?;
        if runs_scripts && !invocations.is_empty() {
            let (execution, schedule) = (
                self.parameters.require_execution()?,
                self.context.slot_schedule,
            );
            plutus::check_validity_flag(&resolved, &invocations, execution, schedule)?;
        }
        let spent = resolved.into_consumed();
        Ok(Evaluation { spent, stake, work })
    }

    /// Lowers `max_transaction_work` to `max_work` for this batch.
    pub fn limit_transaction_work(&mut self, max_work: Work) {
        if let Some(execution) = &mut self.parameters.execution {
            execution.max_transaction_work = execution.max_transaction_work.min(max_work);
        }
    }

    fn check_work(&self, actual: Work) -> Result<(), TransactionError> {
        if let Some(execution) = &self.parameters.execution {
            execution.check_work(actual)?;
        }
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
    ) -> Result<(Option<Arc<StakeState>>, StakeFlows), TransactionError> {
        if self.context.lane == Lane::Endorser {
            if !transaction.is_endorsable(self.context.protocol_version) {
                return Err(TransactionError::RankingBlockOnly);
            }
            if self.checks_zero_withdrawals {
                self.state.check_withdrawals(transaction)?;
            }
            return Ok((None, StakeFlows::default()));
        }
        let extras = transaction.extras();
        if !transaction.is_valid() {
            let flows = self
                .state
                .stake
                .compute_nominal_flows(&extras.stake_actions, &self.parameters);
            return Ok((None, flows));
        }
        let environment = StakeEnvironment {
            parameters: &self.parameters,
            epoch: self.context.epoch,
            protocol_version: self.context.protocol_version,
            // Accounts hold their stake as of the start of the batch until `finish` adds its change.
            get_utxo_stake: &|credential| self.view.get_stake(credential),
        };
        let mut stake = StakeState::clone(&self.state.stake);
        let flows = stake.apply_actions(transaction.stake_actions(), &environment)?;
        if let Some(endorsement) = extras.joint_endorsement
            && endorsement.version > self.context.protocol_version
        {
            stake.endorse_jointly(transaction.signers(), endorsement);
        }
        Ok((Some(Arc::new(stake)), flows))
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
