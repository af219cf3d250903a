//! How far a pending transaction has come, and what keeps it from landing.

use std::fmt;

use surge_consensus::AnnouncementId;
use surge_ledger::{OutputReference, TransactionId, VerifiedTransaction};

use super::{PendingQuery, PendingView};
use crate::mempool::batches::BatchId;

/// Another transaction spends an output that a transaction needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Conflict {
    pub input: OutputReference,
    pub spender: TransactionId,
}

impl fmt::Display for Conflict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { input, spender } = self;
        write!(formatter, "transaction {spender} spends its input {input}")
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PendingStage {
    /// No bundle that the node holds has it.
    #[default]
    Queued,
    Bundled,
    /// In this EB of the live branch.
    Announced(AnnouncementId),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PendingDetail {
    pub stage: PendingStage,
    /// Whether it is not listed, for a reason that no block has decided.
    pub is_suspended: bool,
    /// The conflict of it or of an ancestor that suspends it.
    pub conflict: Option<Conflict>,
}

impl PendingView {
    /// Returns a conflict of `transaction` with an unconfirmed block or the live branch.
    pub(super) fn find_applied_conflict(
        &self,
        transaction: &VerifiedTransaction,
    ) -> Option<Conflict> {
        (self.views.iter_unconfirmed().rev())
            .find_map(|batch| batch.find_spent_input(transaction))
            .map(|(input, spender)| Conflict { input, spender })
    }
}

impl PendingQuery<'_> {
    /// Describes a transaction that is tracked and pending, or valid in a bundle. It also describes
    /// one in an unconfirmed block, which the caller's chain may not have yet.
    pub fn describe_transaction(&mut self, id: TransactionId) -> Option<PendingDetail> {
        let view = self.view;
        let (stage, is_suspended) = match view.views.find_batch(&id) {
            Some(BatchId::EndorserBlock(eb_id)) => (PendingStage::Announced(eb_id), false),
            Some(BatchId::Body(_)) => (PendingStage::Bundled, false),
            None if !self.is_spendable(id) => return None,
            None => match view.bundles.iter_copies(id).next() {
                Some(_) => (PendingStage::Bundled, self.find_listed(id).is_none()),
                None => (PendingStage::Queued, self.find_listed(id).is_none()),
            },
        };
        Some(PendingDetail {
            stage,
            is_suspended,
            conflict: is_suspended.then(|| self.find_conflict(id)).flatten(),
        })
    }

    /// Follows unlisted parents from the unlisted transaction `id` to the first conflict.
    fn find_conflict(&mut self, id: TransactionId) -> Option<Conflict> {
        let (view, mut next_id, mut path, mut conflict) = (self.view, Some(id), Vec::new(), None);
        while conflict.is_none()
            && let Some(transaction) = next_id.and_then(|id| view.get_transaction(id))
        {
            if let Some(known) = self.conflicts.get(&transaction.id()) {
                conflict = *known;
                break;
            }
            path.push(transaction.id());
            conflict = view.find_applied_conflict(transaction).or_else(|| {
                transaction.inputs().iter().find_map(|&input| {
                    let spender = self.find_spender(&input)?;
                    Some(Conflict { input, spender })
                })
            });
            next_id = (transaction
                .iter_dependencies()
                .map(|input| input.transaction_id))
            .find(|&id| self.is_spendable(id) && self.find_listed(id).is_none());
        }
        self.conflicts
            .extend(path.into_iter().map(|id| (id, conflict)));
        conflict
    }
}
