//! Refuses a late rival of a script spend that a received bundle already carries.
//!
//! Such a rival could still be selected first, whenever the earlier spend waits for a parent, and
//! would undo all its descendants. A reserving transaction has not paid yet, so its reservation is
//! short, later spends of the input do not renew it, and an urgent fee overrides it.

use surge_core::SubmitError;
use surge_ledger::{OutputReference, TransactionId, VerifiedTransaction};

use crate::{
    Effects, Mempool, SELECTION_TIMEOUT, local::Rank, pending::Verdict, validation::Purpose,
};

/// Most spenders of one input that are examined.
const MAX_SPENDER_COUNT: usize = 8;

impl Mempool {
    /// Fails if a bundled transaction has reserved an input of `transaction`.
    pub(crate) fn check_reservations(
        &mut self,
        effects: &Effects,
        transaction: &VerifiedTransaction,
        rank: Rank,
    ) -> Result<(), SubmitError> {
        // One that a bundle already carries is pending anyway.
        if !rank.has_scripts
            || rank.is_urgent
            || self
                .pool
                .index()
                .iter_copies(transaction.id())
                .next()
                .is_some()
        {
            return Ok(());
        }
        for &input in transaction.inputs() {
            let mut spenders = self.list_recent_spenders(effects, input).into_iter();
            if let Some(id) = spenders.find(|&id| self.can_eb_select(effects, id)) {
                return Err(SubmitError::Conflict(format!(
                    "pending transaction {id} spends the same input {input}: it has reserved that input for up to {} s, against all but urgent fees",
                    SELECTION_TIMEOUT.as_secs()
                )));
            }
        }
        Ok(())
    }

    /// Returns the bundled spenders of `input`, or none if the first is older than [`SELECTION_TIMEOUT`].
    fn list_recent_spenders(
        &self,
        effects: &Effects,
        input: OutputReference,
    ) -> Vec<TransactionId> {
        (self.pool.index().iter_spenders(input))
            .take(MAX_SPENDER_COUNT)
            .take_while(|copy| {
                copy.arrival_time
                    .is_some_and(|time| effects.now() < time + SELECTION_TIMEOUT)
            })
            .map(|copy| copy.transaction.id())
            .collect()
    }

    /// Returns whether the untracked `rival_id` and its ancestors are valid and fit for an EB.
    fn can_eb_select(&mut self, effects: &Effects, rival_id: TransactionId) -> bool {
        let verdicts = self
            .resolve_untracked(effects, [rival_id], Purpose::Reservation)
            .unwrap_or_default();
        let min_ttl = self.config.get_min_eb_ttl(
            self.get_parameters(),
            self.config.get_slot(effects.now() + SELECTION_TIMEOUT),
        );
        !verdicts.is_empty()
            && verdicts.iter().all(|(bundled, verdict)| {
                *verdict == Verdict::Valid
                    && bundled.is_endorsable(self.get_parameters().protocol_version)
                    && bundled.ttl().is_none_or(|ttl| ttl >= min_ttl)
            })
    }
}
