//! The ledger state on which the mempool validates a transaction that no block has yet.
//!
//! Admission, script checks, queries, the feed, the pool's revalidation and selection differ only in
//! the batch below it, and in the transactions that they count as pending.

use std::sync::{Mutex, PoisonError};

use surge_consensus::ChainConfig;
use surge_ledger::{
    Epoch, Lane, LedgerBatch, LedgerState, Output, OutputReference, Slot, TransactionError,
    TransactionId, VerifiedTransaction, Work,
};

use crate::{
    ancestry::{assume_stake_actions, list_ancestors},
    batches::Views,
    validation::TraversalBudget,
};

/// A batch plus the outputs of pending transactions. What those spend stays unspent, so both sides
/// of a conflict are valid.
pub(crate) struct PendingState<'a, Lookup> {
    batch: &'a LedgerBatch,
    get_pending: Lookup,
}

impl<'a, Lookup> PendingState<'a, Lookup>
where
    Lookup: Fn(&TransactionId) -> Option<&'a VerifiedTransaction>,
{
    pub fn new(batch: &'a LedgerBatch, get_pending: Lookup) -> Self {
        Self { batch, get_pending }
    }

    pub fn get_output(&self, reference: &OutputReference) -> Option<Output> {
        (self.get_pending)(&reference.transaction_id)
            .and_then(|parent| parent.get_output(reference.index))
            .or_else(|| self.batch.get_output(reference))
    }

    /// Checks every rule but those of Plutus scripts, and returns the work of `transaction`.
    pub fn check_transaction(
        &self,
        transaction: &VerifiedTransaction,
    ) -> Result<Work, TransactionError> {
        (self.batch).check_transaction(transaction, |reference| self.get_output(reference))
    }

    pub fn check_with_scripts(
        &self,
        transaction: &VerifiedTransaction,
    ) -> Result<(), TransactionError> {
        (self.batch).check_with_scripts(transaction, |reference| self.get_output(reference))
    }

    /// Like [`Self::check_transaction`], but a dependency counts as missing unless `is_usable`. If
    /// `transaction` breaks a stake rule, and `budget` permits, it is checked again after the stake
    /// actions of its pending ancestors.
    pub fn check_after_ancestors(
        &self,
        transaction: &'a VerifiedTransaction,
        budget: &mut TraversalBudget,
        mut is_usable: impl FnMut(&OutputReference, &Output) -> bool,
    ) -> Result<Work, TransactionError> {
        let mut check = |batch: &LedgerBatch| {
            batch.check_transaction(transaction, |reference| {
                (self.get_output(reference)).filter(|output| is_usable(reference, output))
            })
        };
        let result = check(self.batch);
        if !matches!(result, Err(TransactionError::Stake(_))) {
            return result;
        }
        let mut batch = self.batch.clone();
        list_ancestors(transaction, &self.get_pending, budget)
            .and_then(|ancestors| assume_stake_actions(&mut batch, ancestors, budget))
            .map_or(result, |()| check(&batch))
    }
}

/// One live branch after a due epoch transition, which is too slow to repeat per submission or query.
#[derive(Debug, Default)]
pub(crate) struct TransitionCache(Mutex<Option<(Epoch, LedgerState)>>);

impl TransitionCache {
    /// Returns the state of the live branch of `views` as a block of `epoch` would find it.
    pub fn get_ledger(&self, views: &Views, epoch: Epoch) -> LedgerState {
        let ledger = &views.branch.ledger;
        if epoch <= views.chain.tip().praos.context().epoch {
            return ledger.clone();
        }
        let mut cached = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        cached.take_if(|(cached_epoch, _)| *cached_epoch != epoch);
        let (_, ledger) = cached.get_or_insert_with(|| (epoch, ledger.begin_epoch(epoch)));
        ledger.clone()
    }

    /// Returns an empty batch on the live branch of `views` at `slot`. Rewards and pools change at an
    /// epoch transition, so `for_stake_actions` includes one that is due but that no block has applied.
    pub fn begin_batch(
        &self,
        views: &Views,
        config: &ChainConfig,
        slot: Slot,
        for_stake_actions: bool,
    ) -> LedgerBatch {
        let epoch = config.get_epoch(slot);
        let parameters = views.chain.tip().praos.get_parameters(config, slot);
        let context = config.create_batch_context(parameters, slot, epoch, Lane::Ranking);
        match for_stake_actions {
            true => self
                .get_ledger(views, epoch)
                .begin_batch(&parameters.ledger, context),
            false => views.branch.ledger.begin_batch(&parameters.ledger, context),
        }
    }
}
