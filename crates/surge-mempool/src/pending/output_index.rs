//! Finds the pending transactions that pay to a credential.
//!
//! Only listings need it, so it is not part of the view, which the state machine updates. It
//! compares snapshots instead, at a cost proportional to their difference.

use std::{hash::BuildHasher, slice, sync::Arc};

use foldhash::fast::RandomState;
use imbl::{OrdMap, OrdSet, ordmap::DiffItem};
use surge_ledger::{Credential, TransactionId, VerifiedTransaction};

use super::{Group, PendingView, Tracked};

/// The hash of a credential; whether the sequence number is that of a group; that sequence
/// number; and the transaction's index in its group.
type Entry = (u64, bool, u64, usize);

/// Cloning is O(1).
#[derive(Clone, Debug, Default)]
pub struct PendingOutputIndex {
    tracked: OrdMap<u64, Tracked>,
    groups: OrdMap<u64, Group>,
    hasher: RandomState,
    entries: OrdSet<Entry>,
}

impl PendingOutputIndex {
    /// Makes it the index of `view`, which may be older than the previous one.
    pub fn follow_view(&mut self, view: &PendingView) {
        let tracked = std::mem::replace(&mut self.tracked, view.tracked.clone());
        self.apply_difference(false, &tracked, &view.tracked, |tracked| {
            slice::from_ref(&tracked.transaction)
        });
        let groups = std::mem::replace(&mut self.groups, view.bundles.groups().clone());
        self.apply_difference(
            true,
            &groups,
            view.bundles.groups(),
            Group::get_transactions,
        );
    }

    /// Iterates over the transactions that may have an output with the payment or stake `credential`.
    /// They can be invalid, committed or repeated.
    pub fn iter_candidates(&self, credential: Credential) -> impl Iterator<Item = TransactionId> {
        let hash = self.hasher.hash_one(credential);
        let entries =
            (self.entries).range((hash, false, 0, 0)..=(hash, true, u64::MAX, usize::MAX));
        entries.map(|(_, is_group, sequence, index)| match is_group {
            true => self.groups[sequence].get_transactions()[*index].id(),
            false => self.tracked[sequence].transaction.id(),
        })
    }

    fn apply_difference<Value: Clone + PartialEq>(
        &mut self,
        is_group: bool,
        old: &OrdMap<u64, Value>,
        new: &OrdMap<u64, Value>,
        get_transactions: impl Fn(&Value) -> &[Arc<VerifiedTransaction>],
    ) {
        for item in old.diff(new) {
            let (sequence, old, new) = match item {
                DiffItem::Add(sequence, new) => (sequence, None, Some(new)),
                DiffItem::Update { old, new } => (new.0, Some(old.1), Some(new.1)),
                DiffItem::Remove(sequence, old) => (sequence, Some(old), None),
            };
            let [old, new] = [old, new].map(|value| value.map_or(&[][..], &get_transactions));
            if old.iter().map(Arc::as_ptr).eq(new.iter().map(Arc::as_ptr)) {
                continue;
            }
            for (hash, index) in iter_credential_hashes(&self.hasher, old) {
                self.entries.remove(&(hash, is_group, *sequence, index));
            }
            for (hash, index) in iter_credential_hashes(&self.hasher, new) {
                self.entries.insert((hash, is_group, *sequence, index));
            }
        }
    }
}

/// Iterates over the credentials of all outputs, each with the index of its transaction.
fn iter_credential_hashes(
    hasher: &RandomState,
    transactions: &[Arc<VerifiedTransaction>],
) -> impl Iterator<Item = (u64, usize)> {
    (transactions.iter().enumerate()).flat_map(move |(index, transaction)| {
        let outputs = transaction
            .iter_outputs()
            .map(|(_, output)| output.to_output());
        (outputs.flat_map(|output| [Some(output.payment_credential()), output.stake_credential()]))
            .flatten()
            .map(move |credential| (hasher.hash_one(credential), index))
    })
}
