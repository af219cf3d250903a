//! The confirmed blocks whose transactions a node does not know, because it imported a snapshot.

use std::{
    collections::BTreeMap,
    iter,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use foldhash::{HashMap, HashSet};
use minicbor::{Decode, Encode};
use surge_consensus::{AnnouncementId, AppliedBlock, BlockBody, BlockLink, EbData, Height};
use surge_ledger::{LedgerState, Slot, TransactionId, VerifiedTransaction, restore_transaction};

use super::{Admission, AdmissionStatus};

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
    /// By the end of each range: the last committed EB before its start. Absent in disk formats 2 to 5.
    #[n(2)]
    committed_ids: Option<BTreeMap<Height, Option<AnnouncementId>>>,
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

    /// Returns the least range that contains `heights` and every skipped block.
    pub fn extend_heights(&self, heights: Range<Height>) -> Range<Height> {
        match self.ranges.first().zip(self.ranges.last()) {
            Some((first, last)) if heights.is_empty() => first.start..last.end,
            Some((first, last)) => heights.start.min(first.start)..heights.end.max(last.end),
            None => heights,
        }
    }

    /// Returns the heights that the import of the block at `height` has skipped, and that remain.
    pub fn find_range(&self, height: Height) -> Option<Range<Height>> {
        (self.ranges.iter().find(|range| range.contains(&height))).cloned()
    }

    /// Returns `height`, or if an import has skipped it, the last height of that import.
    pub fn skip_to_last(&self, height: Height) -> Height {
        self.find_range(height)
            .map_or(height, |heights| heights.end - 1)
    }

    /// Iterates over `heights`, with only the last of the blocks that each import has skipped.
    pub fn iter_skipping(&self, heights: RangeInclusive<Height>) -> impl Iterator<Item = Height> {
        let first = self.skip_to_last(*heights.start());
        iter::successors(Some(first), |height| Some(self.skip_to_last(height + 1)))
            .take_while(move |height| height <= heights.end())
    }

    pub fn add_snapshot_import(&mut self, import: &SnapshotImport) {
        self.ranges.push(import.heights());
        self.import_slot = self.import_slot.max(import.slot);
        let committed_id = import.base.last_committed_eb.map(|eb| eb.id);
        (self.committed_ids.get_or_insert_default()).insert(import.heights().end, committed_id);
    }

    /// Returns whether the first commit of `body`, which is that of the block at `height`, follows the
    /// last committed EB. Returns `None` unless that block is the first. Voters check the rest of the order.
    pub fn is_commit_in_order(&self, height: Height, body: &BlockBody) -> Option<bool> {
        let range = self.ranges.first().filter(|range| range.start == height)?;
        let committed_id = self.committed_ids.as_ref()?.get(&range.end)?;
        Some(
            (body.commits().first())
                .is_none_or(|commit| commit.announcement.parent == *committed_id),
        )
    }

    /// Removes the block of `data` if it is the first, and returns whether it was.
    pub fn remove_first(&mut self, data: &BlockData) -> bool {
        let Some(range) = (self.ranges.first_mut()).filter(|range| range.start == data.height)
        else {
            return false;
        };
        range.start += 1;
        let ids = self.committed_ids.get_or_insert_default();
        if range.is_empty() {
            ids.remove(&range.end);
            self.ranges.remove(0);
        } else if let Some(commit) = data.body.commits()[..data.endorser_blocks.len()].last() {
            ids.insert(range.end, Some(commit.announcement.id()));
        }
        true
    }
}

/// The skipped blocks of one import whose headers the node has yet to fetch.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct UnlinkedHistory {
    /// The blocks without a link. Those before and after this range have one.
    #[n(0)]
    pub heights: Range<Height>,
    /// The epochs of the skipped blocks whose proofs are missing.
    #[n(1)]
    pub snapshot_indexes: Range<u64>,
}

/// The state after a finalized block, which replaces that of the confirmed one.
#[derive(Debug)]
pub struct SnapshotImport {
    /// The confirmed block.
    pub base: Arc<AppliedBlock>,
    /// The links after `base` that no [`Record::BlockLinks`](super::Record::BlockLinks) has stored, and that
    /// are not [unlinked](UnlinkedHistory). They end with that of `target`.
    pub links: Vec<BlockLink>,
    /// Restored from a snapshot, so it has no diffs.
    pub target: Arc<AppliedBlock>,
    /// The current slot.
    pub slot: Slot,
}

impl SnapshotImport {
    pub fn heights(&self) -> Range<Height> {
        self.base.height + 1..self.target.height + 1
    }

    /// Iterates over the epochs of `base`, of `target` and of their anchors. The backfill needs those.
    pub fn iter_epochs(&self) -> impl Iterator<Item = surge_consensus::EpochSummary> {
        let contexts = [&self.base, &self.target].into_iter().flat_map(|block| {
            let contexts = block.anchors().iter().map(|anchor| &anchor.context);
            contexts.chain([block.praos.context()])
        });
        let contexts = BTreeMap::from_iter(contexts.map(|context| (context.epoch, context)));
        contexts.into_values().map(|context| (&**context).into())
    }
}

/// All transaction data of one block.
#[derive(Clone, Debug)]
pub struct BlockData {
    pub height: Height,
    /// The signed body.
    pub body: BlockBody,
    pub is_void: bool,
    /// One element per commit that took effect.
    pub endorser_blocks: Vec<Arc<EbData>>,
}

impl BlockData {
    /// Returns the transactions of a valid block in ledger order.
    pub fn list_transactions(&self) -> Vec<Arc<VerifiedTransaction>> {
        let endorsed = self
            .endorser_blocks
            .iter()
            .flat_map(|eb| eb.iter_transactions());
        let own = (self.body.transactions().iter().filter(|_| !self.is_void)).map(|bytes| {
            restore_transaction(bytes).expect("the transactions of a valid block decode")
        });
        endorsed.cloned().chain(own).collect()
    }
}
