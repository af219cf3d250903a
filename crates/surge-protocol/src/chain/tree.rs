//! The tree of verified headers and applied blocks that descend from the confirmed block.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    sync::Arc,
};

use indexmap::IndexSet;
use surge_consensus::{
    AdoptedBlock, Anchor, AppliedBlock, BlockHash, ChainConfig, Header, HeaderError, Height,
    PraosState, is_preferred,
};

use crate::ChainView;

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
    invalid_hashes: IndexSet<BlockHash>,
}

impl BlockTree {
    pub fn new(config: Arc<ChainConfig>, root: Arc<AppliedBlock>) -> Self {
        Self {
            config,
            root,
            entries: BTreeMap::new(),
            heights: BTreeSet::new(),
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
            },
        );
        self.heights.insert((header.height, hash));
        Ok(true)
    }

    /// Records that a block with an adopted parent has a valid body and valid certificates.
    pub fn insert_checked(&mut self, block: AdoptedBlock) {
        if let Some(entry) = self.entries.get_mut(&block.header.hash())
            && let EntryState::Verified(praos) = &entry.state
        {
            entry.state = EntryState::Checked(praos.clone(), block);
        }
    }

    /// Records the state after a block. Returns false if its header has been removed.
    pub fn insert_applied(&mut self, block: Arc<AppliedBlock>) -> bool {
        self.propagate_next_snapshot(&block);
        let Some(entry) = self.entries.get_mut(&block.hash) else {
            return false;
        };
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

    /// Returns the tip of the best adopted chain through `base`. A tie keeps `current_tip`.
    pub fn select_tip(&self, base: BlockHash, current_tip: BlockHash) -> BlockHash {
        let mut candidates = self.collect_descendants(base);
        candidates.retain(|header| self.is_adopted(&header.hash()));
        let current = candidates
            .iter()
            .copied()
            .find(|header| header.hash() == current_tip);
        let best = candidates.into_iter().fold(current, |best, candidate| {
            if is_preferred(&self.config, candidate, best) {
                Some(candidate)
            } else {
                best
            }
        });
        best.map_or(base, Header::hash)
    }

    /// Returns the chain of the applied blocks in the ancestry of `hash`.
    pub fn create_view(&self, hash: BlockHash) -> ChainView {
        let ancestry = self.iter_ancestry(&hash);
        let mut unconfirmed: Vec<_> = ancestry
            .filter_map(|header| self.get_applied(&header.hash()).cloned())
            .collect();
        unconfirmed.reverse();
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
        self.heights
            .retain(|(_, hash)| self.entries.contains_key(hash));
    }
}
