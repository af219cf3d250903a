//! Decides whether some order of blocks can apply a transaction together with the listed ones.
//!
//! A parent precedes its child, and a reader of an output precedes its spender. A cycle is a conflict.

use foldhash::HashSet;
use imbl::OrdSet;
use surge_ledger::{OutputReference, TransactionId, VerifiedTransaction};

use super::{Conflict, WorkExhausted};
use crate::validation::TraversalBudget;

/// Most edges that [`ListedTransactions::may_precede`] follows.
const MAX_SUCCESSOR_EDGE_COUNT: usize = 128;

/// Pairs of an output and a transaction that reads it.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReaderIndex(OrdSet<(OutputReference, Option<TransactionId>)>);

impl ReaderIndex {
    pub fn insert_transaction(&mut self, transaction: &VerifiedTransaction) {
        let references = transaction.reference_inputs().iter();
        (self.0).extend(references.map(|reference| (*reference, Some(transaction.id()))));
    }

    pub fn remove_transaction(&mut self, transaction: &VerifiedTransaction) {
        for reference in transaction.reference_inputs() {
            self.0.remove(&(*reference, Some(transaction.id())));
        }
    }

    pub fn iter_readers(&self, reference: OutputReference) -> impl Iterator<Item = TransactionId> {
        let pairs = self.0.range((reference, None)..);
        pairs.map_while(move |(read, reader)| reader.filter(|_| *read == reference))
    }
}

/// Transactions outside the live branch that some order of blocks can apply together.
pub(crate) trait ListedTransactions {
    fn get_listed(&self, id: &TransactionId) -> Option<&VerifiedTransaction>;

    fn get_spender(&self, reference: &OutputReference) -> Option<TransactionId>;

    fn iter_readers(&self, reference: OutputReference) -> impl Iterator<Item = TransactionId>;

    /// Iterates over at least the listed children of transaction `id`, if they are indexed.
    fn iter_listed_children(
        &self,
        _id: TransactionId,
    ) -> Option<impl Iterator<Item = TransactionId>> {
        None::<std::iter::Empty<_>>
    }

    /// Returns false only if none of the listed `ids` must precede `transaction`. It follows their
    /// successors, so that a long chain before `transaction` costs nothing while those are few.
    fn may_precede(
        &self,
        mut ids: Vec<TransactionId>,
        transaction: &VerifiedTransaction,
        budget: &mut TraversalBudget,
    ) -> Result<bool, WorkExhausted> {
        let (mut visited_ids, mut edge_count) = (HashSet::default(), 0);
        while let Some(id) = ids.pop() {
            if !visited_ids.insert(id) {
                continue;
            }
            let Some(children) = self.iter_listed_children(id) else {
                return Ok(true);
            };
            let reads = (self.get_listed(&id)).map_or(&[][..], |listed| listed.reference_inputs());
            let spenders =
                reads
                    .iter()
                    .map(|read| match transaction.inputs().binary_search(read) {
                        Ok(_) => Some(transaction.id()),
                        Err(_) => self.get_spender(read),
                    });
            for successor in children.map(Some).chain(spenders) {
                budget.charge_lookups(1)?;
                edge_count += 1;
                if edge_count > MAX_SUCCESSOR_EDGE_COUNT || successor == Some(transaction.id()) {
                    return Ok(true);
                }
                ids.extend(successor);
            }
        }
        Ok((transaction.iter_dependencies())
            .any(|input| visited_ids.contains(&input.transaction_id)))
    }

    /// Returns an output that the unlisted `transaction` reads, and whose spender must precede it.
    /// It ignores the spenders of the inputs of `transaction`, which conflict with it in any order.
    fn find_order_conflict(
        &self,
        transaction: &VerifiedTransaction,
        budget: &mut TraversalBudget,
    ) -> Result<Option<Conflict>, WorkExhausted> {
        let reads = transaction.reference_inputs().iter();
        let (spent_reads, spender_ids): (HashSet<&OutputReference>, Vec<_>) = reads
            .filter_map(|read| Some((read, self.get_spender(read)?)))
            .unzip();
        if spent_reads.is_empty() || !self.may_precede(spender_ids, transaction, budget)? {
            return Ok(None);
        }
        let rival_ids = transaction
            .inputs()
            .iter()
            .filter_map(|input| self.get_spender(input));
        let (mut stack, mut visited_ids) = (vec![transaction], HashSet::from_iter(rival_ids));
        while let Some(successor) = stack.pop() {
            let parent_ids = successor
                .iter_dependencies()
                .map(|input| input.transaction_id);
            let reader_ids = successor
                .inputs()
                .iter()
                .flat_map(|input| self.iter_readers(*input));
            for id in parent_ids.chain(reader_ids) {
                budget.charge_lookups(1)?;
                let Some(predecessor) = self.get_listed(&id).filter(|_| visited_ids.insert(id))
                else {
                    continue;
                };
                if let Some(&input) = predecessor
                    .inputs()
                    .iter()
                    .find(|input| spent_reads.contains(input))
                {
                    return Ok(Some(Conflict { input, spender: id }));
                }
                stack.push(predecessor);
            }
        }
        Ok(None)
    }
}
