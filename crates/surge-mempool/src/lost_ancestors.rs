//! Finds the ancestors of stored admissions in the committed EBs that a rollback has removed.
//!
//! Such an ancestor is recorded only after that rollback, so a crash can lose its record. Its
//! descendants need it to become valid again, or finally expired.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use foldhash::HashSet;
use surge_consensus::{AnnouncementId, BundleHash, ValidatedEb, VerifiedBundle};
use surge_core::{ReadResult, Store, restore_bundle};
use surge_ledger::{TransactionId, VerifiedTransaction};

use super::batches::{AppliedBatch, Views};

pub(super) type CommittedEbs = BTreeMap<AnnouncementId, Arc<ValidatedEb>>;

/// Returns the ancestors of `transactions` that only `committed_ebs` have: they are in no block of
/// `views` or `store`, and have no record. Adds those whose read fails to `unread_ids`.
/// `store` must have no history gap.
pub(super) fn read_lost_ancestors<'a>(
    store: &dyn Store,
    views: &Views,
    committed_ebs: &CommittedEbs,
    transactions: impl Iterator<Item = &'a Arc<VerifiedTransaction>>,
    unread_ids: &mut Vec<TransactionId>,
) -> Vec<Arc<VerifiedTransaction>> {
    let selected_ids = HashSet::from_iter(views.iter_unconfirmed().map(|batch| batch.id));
    let lost_batches = Vec::from_iter(
        (committed_ebs.iter())
            .map(|(id, eb)| AppliedBatch::from_endorser_block(*id, eb))
            .filter(|batch| !selected_ids.contains(&batch.id)),
    );
    if lost_batches.is_empty() {
        return Vec::new();
    }
    let mut stack = Vec::from_iter(transactions.cloned());
    let (mut ancestors, mut visited_ids) = (Vec::new(), HashSet::default());
    let mut bundles = BTreeMap::new();
    while let Some(child) = stack.pop() {
        for id in child.iter_dependencies().map(|input| input.transaction_id) {
            if let Some(batch) = lost_batches.iter().find(|batch| batch.contains(&id))
                && visited_ids.insert(id)
                && views.find_batch(&id).is_none()
            {
                match read_unrecorded(store, *batch, id, &mut bundles) {
                    Ok(parent) => {
                        stack.extend(parent.clone());
                        ancestors.extend(parent);
                    }
                    Err(_) => unread_ids.push(id),
                }
            }
        }
    }
    // Within one chain, this puts parents before children.
    ancestors.reverse();
    ancestors
}

/// Reads transaction `id` of `batch`, unless it is confirmed or has a record. `bundles` is a cache.
fn read_unrecorded(
    store: &dyn Store,
    batch: AppliedBatch,
    id: TransactionId,
    bundles: &mut BTreeMap<BundleHash, Option<Arc<VerifiedBundle>>>,
) -> ReadResult<Option<Arc<VerifiedTransaction>>> {
    // In this order, because a confirmation deletes the record.
    if store.get_admission(&id)?.is_some() || store.get_transaction_location(&id)?.is_some() {
        return Ok(None);
    }
    let Some((hash, index)) = batch.locate_in_bundles(&id) else {
        return Ok(None);
    };
    if let Entry::Vacant(entry) = bundles.entry(hash) {
        entry.insert(restore_bundle(store, hash)?);
    }
    let transaction = (bundles[&hash].as_ref()).and_then(|bundle| bundle.transactions.get(index));
    Ok(transaction.filter(|copy| copy.id() == id).cloned())
}
