//! How far a pending transaction has come, and what keeps it from landing.

use std::fmt;

use surge_consensus::AnnouncementId;
use surge_ledger::{OutputReference, TransactionId, VerifiedTransaction};

use super::{PendingQuery, PendingView};
use crate::batches::BatchId;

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
        let stage = match self.view.views.find_batch(&id) {
            Some(BatchId::EndorserBlock(eb_id)) => PendingStage::Announced(eb_id),
            Some(BatchId::Body(_)) => PendingStage::Bundled,
            None if !self.is_spendable(id) => return None,
            None => {
                let is_suspended = self.find_listed(id).is_none();
                return Some(self.describe_unselected(id, is_suspended));
            }
        };
        Some(PendingDetail {
            stage,
            ..PendingDetail::default()
        })
    }

    /// Describes a transaction whose stored status is pending, or returns `None` until it is loaded.
    pub fn describe_admission(&mut self, id: TransactionId) -> Option<PendingDetail> {
        let (view, detail) = (self.view, self.describe_transaction(id));
        if !view.is_complete() {
            // It may be only on disk, or be suspended only for lack of a verdict.
            return detail.filter(|detail| !detail.is_suspended);
        }
        // A tracked one has expired, and that status is being written.
        detail.or_else(|| Some(self.describe_unselected(id, view.get_tracked(&id).is_some())))
    }

    fn describe_unselected(&mut self, id: TransactionId, is_suspended: bool) -> PendingDetail {
        PendingDetail {
            stage: match self.view.bundles.iter_copies(id).next() {
                Some(_) => PendingStage::Bundled,
                None => PendingStage::Queued,
            },
            is_suspended,
            conflict: is_suspended.then(|| self.find_conflict(id)).flatten(),
        }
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
