//! The tree of verified headers and applied blocks that descend from the confirmed block.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    sync::Arc,
};

use indexmap::IndexSet;
use surge_consensus::{
    AdoptedBlock, Anchor, AppliedBlock, BlockHash, ChainConfig, Header, HeaderError, Height,
    PraosState, TieRank, Timing, break_tie,
};
use surge_core::ChainView;
use surge_ledger::Slot;

/// Number of invalid block hashes that are remembered. A forgotten one is validated again.
const MAX_INVALID_HASH_COUNT: usize = 1024;

/// Why a header was not inserted.
#[derive(Debug)]
pub(super) enum InsertError {
    UnknownParent,
    /// The header is, or extends, a block that failed validation.
    InvalidBlock,
    Header(HeaderError),
}

#[derive(Debug)]
enum EntryState {
    Verified(Box<PraosState>),
    /// The body and its certificates are valid too.
    Checked(Box<PraosState>, AdoptedBlock),
    Applied(Arc<AppliedBlock>),
}

#[derive(Debug)]
struct Entry {
    header: Header,
    state: EntryState,
    /// The ancestor at [`get_skip_height`], unless it was confirmed before the insertion.
    skip_hash: Option<BlockHash>,
}

/// Every entry's parent is the root or another entry, and an applied entry's parent is applied.
/// A checked entry's parent is adopted.
#[derive(Debug)]
pub(super) struct BlockTree {
    config: Arc<ChainConfig>,
    root: Arc<AppliedBlock>,
    entries: BTreeMap<BlockHash, Entry>,
    /// The keys of `entries`, parents before children.
    heights: BTreeSet<(Height, BlockHash)>,
    /// Those of `heights` that are adopted.
    adopted_heights: BTreeSet<(Height, BlockHash)>,
    /// Those of `heights` that have no child.
    leaves: BTreeSet<(Height, BlockHash)>,
    invalid_hashes: IndexSet<BlockHash>,
}

impl BlockTree {
    pub fn new(config: Arc<ChainConfig>, root: Arc<AppliedBlock>) -> Self {
        Self {
            config,
            root,
            entries: BTreeMap::new(),
            heights: BTreeSet::new(),
            adopted_heights: BTreeSet::new(),
            leaves: BTreeSet::new(),
            invalid_hashes: IndexSet::new(),
        }
    }

    pub fn root(&self) -> &AppliedBlock {
        &self.root
    }

    pub fn contains(&self, hash: &BlockHash) -> bool {
        *hash == self.root.hash || self.entries.contains_key(hash)
    }

    pub fn is_invalid(&self, hash: &BlockHash) -> bool {
        self.invalid_hashes.contains(hash)
    }

    pub fn get_header(&self, hash: &BlockHash) -> Option<&Header> {
        self.entries.get(hash).map(|entry| &entry.header)
    }

    pub fn get_applied(&self, hash: &BlockHash) -> Option<&Arc<AppliedBlock>> {
        match self.entries.get(hash) {
            Some(Entry {
                state: EntryState::Applied(block),
                ..
            }) => Some(block),
            _ => (*hash == self.root.hash).then_some(&self.root),
        }
    }

    /// Returns a block whose body and certificates are valid, and that is not executed yet.
    pub fn get_checked(&self, hash: &BlockHash) -> Option<&AdoptedBlock> {
        match &self.entries.get(hash)?.state {
            EntryState::Checked(_, block) => Some(block),
            _ => None,
        }
    }

    /// Returns whether the block is known to be valid, so that fork choice may select it.
    pub fn is_adopted(&self, hash: &BlockHash) -> bool {
        self.get_adopted_anchors(hash).is_some()
    }

    /// Returns the anchors of an adopted block.
    pub fn get_adopted_anchors(&self, hash: &BlockHash) -> Option<&[Anchor]> {
        match self.get_checked(hash) {
            Some(block) => self
                .config
                .is_execution_deferred(&block.context.parameters)
                .then_some(&block.anchors),
            None => self.get_applied(hash).map(|block| block.anchors()),
        }
    }

    /// Iterates over the unexecuted blocks of the adopted chain that ends in `hash`, newest first.
    pub fn iter_unexecuted(
        &self,
        hash: &BlockHash,
    ) -> impl Iterator<Item = &AdoptedBlock> + use<'_> {
        iter::successors(self.get_checked(hash), |block| {
            self.get_checked(&block.header.parent_hash)
        })
    }

    pub fn get_praos_state(&self, hash: &BlockHash) -> Option<&PraosState> {
        match self.entries.get(hash) {
            Some(Entry {
                state: EntryState::Verified(praos) | EntryState::Checked(praos, _),
                ..
            }) => Some(praos),
            _ => self.get_applied(hash).map(|block| &block.praos),
        }
    }

    /// Iterates from the header of `hash` down to the root's child.
    pub fn iter_ancestry(&self, hash: &BlockHash) -> impl Iterator<Item = &Header> + use<'_> {
        iter::successors(self.get_header(hash), |header| {
            self.get_header(&header.parent_hash)
        })
    }

    /// Iterates over the headers at `min_height` and above, parents before children.
    pub fn iter_from_height(&self, min_height: Height) -> impl DoubleEndedIterator<Item = &Header> {
        let keys = self.heights.range((min_height, BlockHash::default())..);
        keys.filter_map(|(_, hash)| self.get_header(hash))
    }

    /// Iterates over the childless headers at `min_height` and above, highest first.
    pub fn iter_leaves(&self, min_height: Height) -> impl Iterator<Item = &Header> {
        let keys = self.leaves.range((min_height, BlockHash::default())..);
        keys.rev().filter_map(|(_, hash)| self.get_header(hash))
    }

    /// Returns the header at `height` in [`Self::iter_ancestry`], in polylogarithmic time.
    pub fn find_ancestor(&self, hash: &BlockHash, height: Height) -> Option<&Header> {
        let mut entry = self.entries.get(hash)?;
        while entry.header.height > height {
            let skip_hash = entry
                .skip_hash
                .filter(|_| get_skip_height(entry.header.height) >= height);
            entry = self
                .entries
                .get(&skip_hash.unwrap_or(entry.header.parent_hash))?;
        }
        (entry.header.height == height).then_some(&entry.header)
    }

    /// Returns whether `block` equals or descends from `ancestor`.
    pub fn is_ancestor(&self, ancestor: BlockHash, block: BlockHash) -> bool {
        match self.get_header(&ancestor) {
            Some(header) => {
                self.find_ancestor(&block, header.height).map(Header::hash) == Some(ancestor)
            }
            None => ancestor == block || ancestor == self.root.hash && self.contains(&block),
        }
    }

    /// Returns the headers that descend from `ancestor`, parents before children.
    pub fn collect_descendants(&self, ancestor: BlockHash) -> Vec<&Header> {
        let height = self
            .get_header(&ancestor)
            .map_or(self.root.height, |header| header.height);
        let mut hashes = BTreeSet::from([ancestor]);
        self.iter_from_height(height + 1)
            .filter(|header| hashes.contains(&header.parent_hash) && hashes.insert(header.hash()))
            .collect()
    }

    /// Verifies `header` on its parent's state and inserts it. Returns whether it was new.
    pub fn insert_header(
        &mut self,
        config: &ChainConfig,
        header: &Header,
    ) -> Result<bool, InsertError> {
        let hash = header.hash();
        if self.contains(&hash) {
            return Ok(false);
        }
        if self.is_invalid(&hash) || self.is_invalid(&header.parent_hash) {
            return Err(InsertError::InvalidBlock);
        }
        let parent = self
            .get_praos_state(&header.parent_hash)
            .ok_or(InsertError::UnknownParent)?;
        let praos = parent
            .apply_header(config, header)
            .map_err(InsertError::Header)?;
        let state = EntryState::Verified(Box::new(praos));
        self.entries.insert(
            hash,
            Entry {
                header: header.clone(),
                state,
                skip_hash: self
                    .find_ancestor(&header.parent_hash, get_skip_height(header.height))
                    .map(Header::hash),
            },
        );
        self.leaves.remove(&(header.height - 1, header.parent_hash));
        self.leaves.insert((header.height, hash));
        self.heights.insert((header.height, hash));
        Ok(true)
    }

    /// Records that a block with an adopted parent has a valid body and valid certificates.
    pub fn insert_checked(&mut self, block: AdoptedBlock) {
        let (height, hash) = (block.header.height, block.header.hash());
        if let Some(entry) = self.entries.get_mut(&hash)
            && let EntryState::Verified(praos) = &entry.state
        {
            entry.state = EntryState::Checked(praos.clone(), block);
        }
        if self.get_checked(&hash).is_some() && self.is_adopted(&hash) {
            self.adopted_heights.insert((height, hash));
        }
    }

    /// Records the state after a block. Returns false if its header has been removed.
    pub fn insert_applied(&mut self, block: Arc<AppliedBlock>) -> bool {
        self.propagate_next_snapshot(&block);
        let Some(entry) = self.entries.get_mut(&block.hash) else {
            return false;
        };
        self.adopted_heights.insert((block.height, block.hash));
        entry.state = EntryState::Applied(block);
        true
    }

    /// Removes a block that failed validation, with its descendants.
    pub fn invalidate(&mut self, hash: BlockHash) {
        if self.invalid_hashes.len() == MAX_INVALID_HASH_COUNT {
            self.invalid_hashes.shift_remove_index(0);
        }
        self.invalid_hashes.insert(hash);
        let descendants = self.collect_descendant_hashes(hash);
        self.retain_entries(|key| *key != hash && !descendants.contains(key));
    }

    /// Makes `root` the root and removes everything that does not descend from it.
    pub fn advance_root(&mut self, root: Arc<AppliedBlock>) {
        self.propagate_next_snapshot(&root);
        let descendants = self.collect_descendant_hashes(root.hash);
        self.retain_entries(|hash| descendants.contains(hash));
        self.root = root;
    }

    /// Removes every unadopted header that is not in the ancestry of one of `leaves`.
    pub fn prune_unapplied(&mut self, leaves: impl Iterator<Item = BlockHash>) {
        let mut reachable = BTreeSet::new();
        for leaf in leaves {
            self.iter_ancestry(&leaf)
                .find(|header| !reachable.insert(header.hash()));
        }
        reachable.extend(self.entries.keys().filter(|hash| self.is_adopted(hash)));
        self.retain_entries(|hash| reachable.contains(hash));
    }

    /// Returns the tip of the best adopted chain through `base`. A tie keeps `current_tip` unless
    /// another block is preferred in time.
    pub fn select_tip(
        &self,
        base: BlockHash,
        current_tip: BlockHash,
        current_slot: Slot,
    ) -> BlockHash {
        let mut descendants = (self.adopted_heights.iter().rev())
            .filter(|&&(_, hash)| self.is_ancestor(base, hash))
            .filter_map(|(_, hash)| self.get_header(hash))
            .peekable();
        let max_height = descendants.peek().map(|header| header.height);
        let mut candidates =
            Vec::from_iter(descendants.take_while(|header| Some(header.height) == max_height));
        candidates.reverse();
        let timing = self.find_tie_timing(candidates.iter().copied());
        let ranks = Vec::from_iter(
            candidates
                .into_iter()
                .map(|header| (header.hash(), header.into())),
        );
        timing
            .and_then(|timing| break_tie(&timing, &ranks, current_tip, current_slot))
            .unwrap_or(base)
    }

    /// Returns whether to fetch the blocks up to `leaf`, which is at least as high as `tip`.
    pub fn is_worth_fetching(
        &self,
        leaf: &Header,
        tip: Option<&Header>,
        current_slot: Slot,
    ) -> bool {
        let tie = tip.filter(|tip| tip.height == leaf.height);
        tie.is_none_or(|tip| {
            self.find_tie_timing([tip, leaf]).is_none_or(|timing| {
                TieRank::from(leaf).is_worth_fetching(&timing, &tip.into(), current_slot)
            })
        })
    }

    /// Returns the timing of the latest of `headers`, so that one rule orders a tie that spans epochs.
    fn find_tie_timing<'a>(&self, headers: impl IntoIterator<Item = &'a Header>) -> Option<Timing> {
        let latest = headers.into_iter().max_by_key(|header| header.slot)?;
        let context = self.get_praos_state(&latest.hash())?.context();
        Some(self.config.get_timing(&context.parameters))
    }

    /// Returns the chain of the applied blocks in the ancestry of `hash`. It copies the part that
    /// `previous` has instead of looking up each block.
    pub fn create_view(&self, hash: BlockHash, previous: &ChainView) -> ChainView {
        let mut blocks = (self.iter_ancestry(&hash))
            .filter_map(|header| self.get_applied(&header.hash()))
            .peekable();
        let new_blocks = Vec::from_iter(iter::from_fn(|| {
            blocks.next_if(|block| !previous.contains_block(block))
        }));
        let common_heights = self.root.height + 1..=blocks.peek().map_or(0, |block| block.height);
        let common_blocks = common_heights.filter_map(|height| previous.get_block(height));
        let unconfirmed = common_blocks
            .chain(new_blocks.into_iter().rev())
            .cloned()
            .collect();
        ChainView {
            confirmed: self.root.clone(),
            unconfirmed,
        }
    }

    /// If the execution of `block` has revealed the next epoch's stake, passes it to the unexecuted
    /// descendants, so that headers of that epoch do not wait for their execution too.
    fn propagate_next_snapshot(&mut self, block: &AppliedBlock) {
        if (self.get_praos_state(&block.hash)).is_none_or(PraosState::has_next_snapshot) {
            return;
        }
        for hash in self.collect_descendant_hashes(block.hash) {
            if let Some(EntryState::Verified(praos) | EntryState::Checked(praos, _)) =
                self.entries.get_mut(&hash).map(|entry| &mut entry.state)
            {
                praos.inherit_next_snapshot(&block.praos);
            }
        }
    }

    fn collect_descendant_hashes(&self, ancestor: BlockHash) -> BTreeSet<BlockHash> {
        self.collect_descendants(ancestor)
            .into_iter()
            .map(Header::hash)
            .collect()
    }

    fn retain_entries(&mut self, is_retained: impl Fn(&BlockHash) -> bool) {
        self.entries.retain(|hash, _| is_retained(hash));
        for keys in [&mut self.heights, &mut self.adopted_heights] {
            keys.retain(|(_, hash)| self.entries.contains_key(hash));
        }
        self.leaves = self.heights.clone();
        for Entry { header, .. } in self.entries.values() {
            self.leaves.remove(&(header.height - 1, header.parent_hash));
        }
    }
}

/// Clears the lowest set bit, so that any height is within the square of its bit count in skips.
fn get_skip_height(height: Height) -> Height {
    height & (height - 1)
}
