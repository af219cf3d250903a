//! The pending transactions that concern one address or credential.

use std::collections::BTreeSet;
use std::sync::Arc;

use indexmap::IndexMap;
use surge_ledger::{
    Credential, Output, OutputKey, OutputReference, TransactionId, VerifiedTransaction,
};
use surge_mempool::{PendingQuery, PendingView};

use crate::chain::Chain;
use crate::error::ApiResult;
use crate::listing_order::ListingOrder;

pub type CreatedOutputs = IndexMap<OutputReference, Output>;

fn iter_matching_outputs(
    transaction: &VerifiedTransaction,
    key: &OutputKey,
) -> impl Iterator<Item = (OutputReference, Output)> {
    (transaction.iter_outputs())
        .map(|(reference, output)| (reference, output.to_output()))
        .filter(|(_, output)| key.matches_output(output))
}

/// The chain must be aligned with `view`.
impl Chain<'_> {
    /// Returns the uncommitted transactions, valid or not, that have an output with `key`.
    fn find_creators<'a>(
        &self,
        view: &'a PendingView,
        key: &OutputKey,
    ) -> Vec<&'a Arc<VerifiedTransaction>> {
        let mut transactions = match key {
            OutputKey::Address(address) => self.find_candidates(view, address.payment_credential()),
            OutputKey::Payment(credential) | OutputKey::Stake(credential) => {
                self.find_candidates(view, *credential)
            }
            OutputKey::Asset(_) | OutputKey::ReferenceScript(_) => {
                view.iter_transactions().collect()
            }
        };
        transactions.retain(|transaction| iter_matching_outputs(transaction, key).next().is_some());
        transactions
    }

    fn find_candidates<'a>(
        &self,
        view: &'a PendingView,
        credential: Credential,
    ) -> Vec<&'a Arc<VerifiedTransaction>> {
        let index = self.state.pending.get_output_index(view);
        let ids = index.iter_candidates(credential);
        ids.filter_map(|id| view.get_transaction(id)).collect()
    }

    /// Returns the outputs with `key` of the live branch and of the listed transactions, in their
    /// order. A pending transaction may spend them.
    pub fn list_pending_outputs(
        &self,
        view: &PendingView,
        query: &mut PendingQuery,
        key: &OutputKey,
    ) -> CreatedOutputs {
        let get_output = self.branch.ledger.create_output_lookup();
        let mut created: CreatedOutputs = (self.branch.endorser_blocks.iter())
            .flat_map(|(_, eb)| eb.diff.find_created(key))
            .filter_map(|reference| Some((reference, get_output(&reference)?)))
            .collect();
        let ids = self
            .find_creators(view, key)
            .into_iter()
            .map(|found| found.id());
        for transaction in query.select_listed(ids) {
            created.extend(iter_matching_outputs(transaction, key));
        }
        created
    }

    /// Returns the transactions of the live branch and then the listed ones that spend or create
    /// an output with `key`.
    pub fn list_pending_transactions(
        &self,
        view: &PendingView,
        key: &OutputKey,
    ) -> ApiResult<Vec<TransactionId>> {
        let (mut query, creators) = (
            self.state.begin_pending_query(view),
            self.find_creators(view, key),
        );
        let mut ids = Vec::from_iter(creators.iter().map(|found| found.id()));
        let created = (creators
            .iter()
            .flat_map(|found| iter_matching_outputs(found, key)))
        .map(|(reference, _)| reference);
        let listing = self.begin_listing(self.get_verified_tip()?, key, ListingOrder::Chain)?;
        self.read_references(&listing, false, |references| {
            ids.extend((references.chain(created)).filter_map(|spent| query.find_spender(&spent)));
        });
        let mut result = Vec::new();
        for (_, eb) in &self.branch.endorser_blocks {
            let eb_ids = eb.diff.transaction_ids();
            let indexes = ids.iter().filter_map(|id| eb_ids.get_index_of(id));
            let indexes = BTreeSet::from_iter(indexes);
            result.extend(indexes.into_iter().map(|index| eb_ids[index]));
        }
        result.extend(query.select_listed(ids).iter().map(|found| found.id()));
        Ok(result)
    }
}
