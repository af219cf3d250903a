//! Finds the bundles of a body's transactions, and orders the transactions by the age of those bundles.
//!
//! A peer restores a chunk of the body only if it has all of its transactions. It most likely lacks
//! the newest ones, so those should share as few chunks as possible.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use surge_consensus::Bundle;
use surge_ledger::{OutputReference, Slot, TransactionId, VerifiedTransaction};

use super::MempoolSnapshot;

/// The bundles that hold the transactions of a body.
#[derive(Debug, Default)]
pub struct BodySources {
    /// In order of arrival.
    pub bundles: Vec<Bundle>,
    seal_slots: HashMap<TransactionId, Slot>,
}

impl MempoolSnapshot {
    /// Finds the bundles of `transactions`, which were selected from this snapshot.
    pub fn find_sources(&self, transactions: &[Arc<VerifiedTransaction>]) -> BodySources {
        // Comparing addresses reads no unselected transaction.
        let mut addresses = HashSet::from_iter(transactions.iter().map(Arc::as_ptr));
        let mut sources = BodySources::default();
        for verified in self.candidates.iter().map(|candidate| &candidate.bundle) {
            let remaining_count = addresses.len();
            if remaining_count == 0 {
                break;
            }
            let selected = (verified.transactions.iter())
                .filter(|transaction| addresses.remove(&Arc::as_ptr(transaction)));
            let seal_slots = selected.map(|transaction| (transaction.id(), verified.bundle.slot()));
            sources.seal_slots.extend(seal_slots);
            if addresses.len() < remaining_count {
                sources.bundles.push(verified.bundle.clone());
            }
        }
        sources
    }
}

impl BodySources {
    /// Returns `transactions` oldest first, but each after its parents and after the readers of its
    /// inputs. It ignores dependencies through accounts, so the caller must validate the new order.
    pub fn sort_by_age(
        &self,
        transactions: &[Arc<VerifiedTransaction>],
    ) -> Vec<Arc<VerifiedTransaction>> {
        let mut ranks = self.seal_slots.clone();
        let mut reader_ranks: HashMap<OutputReference, Slot> = HashMap::default();
        for transaction in transactions {
            let id = transaction.id();
            let parent_ids = (transaction.iter_dependencies()).map(|input| &input.transaction_id);
            let readers = (transaction.inputs().iter()).filter_map(|input| reader_ranks.get(input));
            let lower_bounds = parent_ids.chain([&id]).filter_map(|id| ranks.get(id));
            let rank = lower_bounds.chain(readers).max().copied().unwrap_or(0);
            ranks.insert(id, rank);
            for input in transaction.reference_inputs() {
                let reader_rank = reader_ranks.entry(*input).or_default();
                *reader_rank = rank.max(*reader_rank);
            }
        }
        let mut sorted = transactions.to_vec();
        sorted.sort_by_key(|transaction| ranks[&transaction.id()]);
        sorted
    }
}

#[cfg(test)]
mod tests {
    use surge_consensus::{ChainRule, testing::TestNetwork};

    use super::*;

    #[test]
    fn old_transactions_come_first_unless_they_must_follow_a_new_one() {
        let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
        let (reference, output) = &network.funds[1];
        let reader = network.sign_transaction(
            network
                .begin_payment(0)
                .add_reference_input(*reference, output),
        );
        let [spender, parent, independent] = [1, 2, 3].map(|index| network.create_payment(index));
        let child = network.create_child(&parent);
        let selected = [parent, child, reader, spender, independent];
        let ids = selected.each_ref().map(|transaction| transaction.id());
        let sources = BodySources {
            bundles: Vec::new(),
            seal_slots: ids.into_iter().zip([9, 1, 8, 2, 5]).collect(),
        };
        let sorted = sources.sort_by_age(&selected);
        assert_eq!(
            Vec::from_iter(sorted.iter().map(|transaction| transaction.id())),
            [4, 2, 3, 0, 1].map(|index| ids[index])
        );
    }
}
