//! The confirmed blocks whose transactions a node does not know, because it imported a snapshot.

use std::{ops::Range, sync::Arc};

use foldhash::{HashMap, HashSet};
use minicbor::{Decode, Encode};
use surge_consensus::{
    AppliedBlock, BlockBody, BlockOutcome, CommittedEb, EbData, Height, SnapshotBlock,
};
use surge_ledger::{LedgerState, Slot, TransactionId, VerifiedTransaction, restore_transaction};

use super::{Admission, AdmissionStatus, ConfirmedBlock, ConfirmedEb};

/// The snapshot blocks whose transactions the store has not indexed yet.
///
/// While it is not empty, the absence of a transaction from the index proves nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct HistoryGap {
    /// Ascending and not empty. There is one range per import.
    #[n(0)]
    ranges: Vec<Range<Height>>,
    /// The slot in which the latest import happened.
    #[n(1)]
    import_slot: Slot,
}

impl HistoryGap {
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    pub fn contains(&self, height: Height) -> bool {
        self.ranges.iter().any(|range| range.contains(&height))
    }

    pub fn first_height(&self) -> Option<Height> {
        Some(self.ranges.first()?.start)
    }

    /// Returns whether a snapshot block may include a transaction that is not in the index and has
    /// this `admission`. One that was valid after the import, and is still pending, is in none.
    pub fn may_include(&self, admission: Option<&Admission>) -> bool {
        let is_excluded = |admission: &Admission| match &admission.status {
            AdmissionStatus::Pending => admission.admitted_slot > self.import_slot,
            AdmissionStatus::Expired(expiry) => expiry.is_final,
        };
        !self.is_empty() && !admission.is_some_and(is_excluded)
    }

    /// Returns those `transactions` that are in no snapshot block, because they or an ancestor among
    /// them have an input that is unspent in one of `ledgers`, which are states after the import.
    pub fn collect_excluded<'a>(
        transactions: impl Iterator<Item = &'a Arc<VerifiedTransaction>>,
        ledgers: &[&LedgerState],
    ) -> HashSet<TransactionId> {
        let mut children: HashMap<TransactionId, Vec<TransactionId>> = HashMap::default();
        let (mut stack, mut excluded) = (Vec::new(), HashSet::default());
        for transaction in transactions {
            for input in transaction.inputs() {
                match ledgers
                    .iter()
                    .any(|ledger| ledger.get_output(input).is_some())
                {
                    true => stack.push(transaction.id()),
                    false => children
                        .entry(input.transaction_id)
                        .or_default()
                        .push(transaction.id()),
                }
            }
        }
        while let Some(id) = stack.pop() {
            excluded.insert(id);
            stack.extend(children.remove(&id).unwrap_or_default());
        }
        excluded
    }

    pub fn add_snapshot_import(&mut self, import: &SnapshotImport) {
        self.ranges.push(import.heights());
        self.import_slot = self.import_slot.max(import.slot);
    }

    /// Removes `height` if it is the first, and returns whether it was.
    pub fn remove_first(&mut self, height: Height) -> bool {
        let is_first = self.first_height() == Some(height);
        if is_first {
            self.ranges[0].start += 1;
            self.ranges.retain(|range| !range.is_empty());
        }
        is_first
    }
}

/// Consecutive finalized blocks after the confirmed one, and the state after the last.
#[derive(Debug)]
pub struct SnapshotImport {
    /// The last committed EB before the first of `blocks`.
    pub base_committed_eb: Option<CommittedEb>,
    /// Ends with `target`.
    pub blocks: Vec<(SnapshotBlock, BlockOutcome)>,
    /// Restored from a snapshot, so it has no diffs.
    pub target: Arc<AppliedBlock>,
    /// The current slot.
    pub slot: Slot,
}

impl SnapshotImport {
    pub fn heights(&self) -> Range<Height> {
        let end = self.target.height + 1;
        end - self.blocks.len() as Height..end
    }

    /// Iterates over the blocks with their index entries, whose transaction counts are 0.
    pub fn iter_entries(&self) -> impl Iterator<Item = (&SnapshotBlock, ConfirmedBlock)> {
        let mut committed = self.base_committed_eb;
        self.blocks.iter().map(move |(block, outcome)| {
            let is_in_order = block.check_commit_order(committed).is_ok();
            let applied_count = match outcome.is_void {
                true => outcome.applied_commit_count.unwrap_or(0),
                false => block.commits.len(),
            };
            if let Some(last) = block.commits.iter().take(applied_count).next_back() {
                committed = Some(last.committed);
            }
            let commits = block.commits.iter().zip(block.body.commits());
            let endorser_blocks = commits.map(|(verified, commit)| ConfirmedEb {
                announcement_id: verified.id,
                hash: commit.announcement.proposal.eb.hash,
                transaction_count: 0,
                signer_stake: verified.signer_stake,
                total_stake: verified.context.committee.total_stake(),
            });
            let entry = ConfirmedBlock {
                hash: block.header.hash(),
                header: Some(block.header.clone()),
                state_hash: outcome.state_hash,
                void_ebs: outcome.is_void.then(|| {
                    endorser_blocks
                        .clone()
                        .skip(applied_count)
                        .filter(|_| is_in_order)
                        .map(|eb| eb.hash)
                        .collect()
                }),
                endorser_blocks: endorser_blocks.take(applied_count).collect(),
                transaction_count: 0,
            };
            (block, entry)
        })
    }
}

/// All transaction data of one block.
#[derive(Clone, Debug)]
pub struct BlockData {
    pub height: Height,
    pub body: BlockBody,
    /// One element per commit of the body.
    pub endorser_blocks: Vec<Arc<EbData>>,
}

impl BlockData {
    /// Returns the transactions of a valid block in ledger order.
    pub fn list_transactions(&self) -> Vec<Arc<VerifiedTransaction>> {
        let endorsed = self
            .endorser_blocks
            .iter()
            .flat_map(|eb| eb.iter_transactions());
        let own = self.body.transactions().iter().map(|bytes| {
            restore_transaction(bytes).expect("the transactions of a valid block decode")
        });
        endorsed.cloned().chain(own).collect()
    }
}
