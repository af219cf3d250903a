//! Queries on the whole selected chain: the unconfirmed blocks in memory, and the store below them.

use std::cell::{OnceCell, RefCell};
use std::{collections::BTreeMap, fmt, num::NonZero, sync::Arc};

use itertools::Itertools;
use lru::LruCache;
use serde::Deserialize;
use surge_consensus::{AppliedBlock, BlockHash, Height};
use surge_core::{
    BranchView, ChainView, ConfirmedBlock, HistoryGap, SubmitError, TransactionLocation,
};
use surge_ledger::{
    LedgerState, Output, OutputReference, Slot, TransactionId, VerifiedTransaction, get_height,
};
use surge_mempool::PendingView;
use surge_storage::{BlockRecord, Reader};

use super::error::{ApiError, ApiResult};
use super::state::{ApiState, NodeView};
use super::types::BlockPoint;

const CACHED_BLOCK_COUNT: NonZero<usize> = NonZero::new(128).unwrap();

/// Names a block in a path.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub enum BlockSelector {
    Latest,
    Height(Height),
    Hash(BlockHash),
}

impl TryFrom<String> for BlockSelector {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        if text == "latest" {
            return Ok(Self::Latest);
        }
        let selector = text
            .parse()
            .map(Self::Hash)
            .or_else(|_| text.parse().map(Self::Height));
        selector.map_err(|_| "expected a block height, a block hash or `latest`")
    }
}

impl fmt::Display for BlockSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Latest => formatter.write_str("latest"),
            Self::Height(height) => height.fmt(formatter),
            Self::Hash(hash) => hash.fmt(formatter),
        }
    }
}

impl From<&AppliedBlock> for BlockPoint {
    fn from(block: &AppliedBlock) -> Self {
        Self {
            height: block.height,
            slot: block.slot,
            hash: block.hash,
            state_hash: block.state_hash,
        }
    }
}

impl From<&ConfirmedBlock> for BlockPoint {
    fn from(block: &ConfirmedBlock) -> Self {
        let header = block.header.as_ref();
        let (height, slot) = header.map_or((0, 0), |header| (header.height, header.slot));
        Self {
            height,
            slot,
            hash: block.hash,
            state_hash: block.state_hash,
        }
    }
}

/// Returns the height of the newest block that both views hold.
pub fn find_fork_height(previous: &ChainView, view: &ChainView) -> Option<Height> {
    let mut blocks = view.unconfirmed.iter().rev().chain([&view.confirmed]);
    Some(blocks.find(|block| previous.contains_block(block))?.height)
}

/// Returns the unconfirmed blocks above `height`, oldest first.
pub fn get_blocks_after(view: &ChainView, height: Height) -> &[Arc<AppliedBlock>] {
    &view.unconfirmed[view
        .unconfirmed
        .partition_point(|block| block.height <= height)..]
}

/// One consistent state of the chain.
pub struct Chain<'a> {
    pub state: &'a ApiState,
    pub view: Arc<ChainView>,
    pub branch: Arc<BranchView>,
    pub readiness: surge_core::Readiness,
    /// Taken after `view`, so it has every block up to `view.confirmed`. Any later block that it
    /// has counts as absent, because its confirmation may not be durable.
    pub store: Reader,
    pub gap: HistoryGap,
    /// The uncommitted outputs that the transaction of [`Self::align_with_transaction`] names.
    pending_inputs: BTreeMap<OutputReference, Output>,
    cached_blocks: RefCell<LruCache<Height, Arc<BlockRecord>>>,
    shared_tip: OnceCell<Arc<AppliedBlock>>,
}

impl<'a> Chain<'a> {
    pub fn new(state: &'a ApiState, view: NodeView) -> ApiResult<Self> {
        // The node confirms the ancestors of a restart block before it can verify the statement.
        if view.chain.confirmed.height < state.config.get_era_checkpoint().height {
            let problem = view.readiness.check_chain().err();
            return Err(problem.unwrap_or(surge_core::Problem::CatchingUp).into());
        }
        let store = state.database.read()?;
        Ok(Self {
            state,
            view: view.chain,
            branch: view.branch,
            readiness: view.readiness,
            gap: store.get_history_gap()?,
            store,
            pending_inputs: BTreeMap::new(),
            cached_blocks: RefCell::new(LruCache::sparse(CACHED_BLOCK_COUNT)),
            shared_tip: OnceCell::new(),
        })
    }

    /// Fails with 503 unless the node may assert that something is absent from the chain.
    pub fn require_evidence(&self) -> ApiResult<()> {
        Ok(self.readiness.check_absence()?)
    }

    /// Returns the tip, for an answer that claims to be complete and current.
    pub fn get_verified_tip(&self) -> ApiResult<&AppliedBlock> {
        self.require_evidence().map(|()| self.get_shared_tip())
    }

    /// Returns a copy of the tip whose ledger lists its hundreds of layers once, for all queries.
    fn get_shared_tip(&self) -> &AppliedBlock {
        self.shared_tip.get_or_init(|| {
            let (tip, shared) = (self.view.tip(), self.state.shared_tip.lock().clone());
            match shared.filter(|shared| shared.hash == tip.hash) {
                Some(shared) => shared,
                // A copy would not follow the store's changes.
                None if !tip.ledger.has_final_index() => tip.clone(),
                None => {
                    let mut shared = AppliedBlock::clone(tip);
                    shared.ledger = tip.ledger.share_layers();
                    let shared = Arc::new(shared);
                    let previous = self.state.shared_tip.lock().replace(shared.clone());
                    drop(previous);
                    shared
                }
            }
        })
    }

    /// Returns the state that a transaction submitted now would meet.
    pub fn get_current_ledger(&self) -> ApiResult<LedgerState> {
        Ok(self
            .get_verified_tip()?
            .get_ledger_at(&self.state.config, self.state.get_current_slot()))
    }

    /// Returns a block with its ledger state. Only a hash or a confirmed height names the same
    /// block on every chain, so any other selector needs evidence.
    pub fn select_state(&self, selector: BlockSelector) -> ApiResult<&AppliedBlock> {
        let confirmed_height = self.view.confirmed.height;
        match selector {
            BlockSelector::Latest => return self.get_verified_tip(),
            BlockSelector::Height(height) if height > confirmed_height => {
                self.require_evidence()?
            }
            _ => {}
        }
        let block = self
            .view
            .get_block(self.get_block(self.select_height(selector)?)?.height());
        block.map(Arc::as_ref).ok_or_else(|| {
            let message = format!("the oldest ledger state that this node has is that of its confirmed block, at height {confirmed_height}");
            ApiError::new(axum::http::StatusCode::GONE, message)
        })
    }

    pub fn get_block(&self, height: Height) -> ApiResult<BlockRecord> {
        if height <= self.view.confirmed.height {
            return self
                .store
                .get_block(height)?
                .ok_or_else(|| report_missing_data(height));
        }
        let block = self
            .view
            .get_block(height)
            .map(|block| block.as_ref().into());
        block.ok_or_else(|| {
            ApiError::not_found(format!(
                "height {height} is above the tip, {}",
                self.view.tip().height
            ))
        })
    }

    /// Like [`Self::get_block`], for a query that reads the same few blocks many times.
    pub fn get_cached_block(&self, height: Height) -> ApiResult<Arc<BlockRecord>> {
        let mut blocks = self.cached_blocks.borrow_mut();
        blocks
            .try_get_or_insert(height, || self.get_block(height).map(Arc::new))
            .cloned()
    }

    pub fn get_block_hash(&self, height: Height) -> ApiResult<BlockHash> {
        match self.view.get_block(height) {
            Some(block) => Ok(block.hash),
            None => Ok(self.get_cached_block(height)?.block.hash),
        }
    }

    /// Returns the height of the first block from `slot` on, or the height after the tip.
    pub fn find_first_height(&self, slot: Slot) -> ApiResult<Height> {
        let (mut low, mut high) = (1, self.view.tip().height + 1);
        while low < high {
            let middle = Height::midpoint(low, high);
            match self.get_block(middle)?.slot() < slot {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        Ok(low)
    }

    pub fn select_block(&self, selector: BlockSelector) -> ApiResult<BlockRecord> {
        let height = self.select_height(selector)?;
        match self.gap.contains(height) {
            true => Err(report_missing_data(height)),
            false => self.get_block(height),
        }
    }

    fn select_height(&self, selector: BlockSelector) -> ApiResult<Height> {
        let height = match selector {
            BlockSelector::Latest => Some(self.get_verified_tip()?.height),
            BlockSelector::Height(height) => Some(height),
            BlockSelector::Hash(hash) => self.find_height(&hash)?,
        };
        height.ok_or_else(|| ApiError::not_found(format!("block {selector} is not on the chain")))
    }

    /// Returns the height of block `hash` if it is on the chain.
    pub fn find_height(&self, hash: &BlockHash) -> ApiResult<Option<Height>> {
        match (self.view.unconfirmed.iter()).find(|block| block.hash == *hash) {
            Some(block) => Ok(Some(block.height)),
            None => match self.store.get_block_height(hash)? {
                None => match (self.store.get_unlinked_history()?.iter())
                    .find(|history| !history.heights.is_empty())
                {
                    Some(history) => Err(report_missing_data(history.heights.start)),
                    None => Ok(None),
                },
                height => Ok(height.filter(|height| *height <= self.view.confirmed.height)),
            },
        }
    }

    /// Fails with 503 while the absence of a transaction or a spend from the index proves nothing.
    pub fn require_complete_index(&self) -> ApiResult<()> {
        let height = self.gap.first_height();
        height.map_or(Ok(()), |height| Err(report_missing_data(height)))
    }

    /// Returns the ids of the transactions that the existing block at `height` applies, in ledger order.
    pub fn get_transaction_ids(&self, height: Height) -> ApiResult<Vec<TransactionId>> {
        match self.get_unconfirmed_block(height) {
            Some(block) => Ok(block
                .diffs()
                .flat_map(|diff| diff.transaction_ids())
                .copied()
                .collect()),
            None => self
                .store
                .get_transaction_ids(height)?
                .ok_or_else(|| report_missing_data(height)),
        }
    }

    pub fn locate_transaction(&self, id: &TransactionId) -> ApiResult<Option<TransactionLocation>> {
        if let Some(location) = self.view.locate_transaction(id) {
            return Ok(Some(location));
        }
        self.locate_confirmed(id)
    }

    pub fn locate_confirmed(&self, id: &TransactionId) -> ApiResult<Option<TransactionLocation>> {
        match self.store.get_transaction_location(id)? {
            // The confirmation has deleted the admission, so `None` would report the transaction unknown.
            Some(location) if location.height > self.view.confirmed.height => {
                Err(report_missing_data(location.height))
            }
            location => Ok(location),
        }
    }

    pub fn get_transaction_id(&self, location: TransactionLocation) -> ApiResult<TransactionId> {
        Ok(self.get_ids_at([location])?[0])
    }

    /// Returns the id at each of `locations`. It reads a block's list once for adjacent locations.
    pub fn get_ids_at(
        &self,
        locations: impl IntoIterator<Item = TransactionLocation>,
    ) -> ApiResult<Vec<TransactionId>> {
        let mut ids = Vec::new();
        for (height, locations) in &locations.into_iter().chunk_by(|location| location.height) {
            let block_ids = self.get_transaction_ids(height)?;
            for location in locations {
                ids.push(select_transaction_id(&block_ids, location)?);
            }
        }
        Ok(ids)
    }

    /// Locates the transaction of an output. That of an unspent output may be in a skipped block.
    pub fn locate_creator(
        &self,
        reference: &OutputReference,
    ) -> ApiResult<Option<TransactionLocation>> {
        let id = &reference.transaction_id;
        if self.state.config.is_genesis_transaction(id) {
            return Ok(Some(TransactionLocation {
                height: 0,
                index: 0,
            }));
        }
        Ok(self.locate_transaction(id)?.or_else(|| {
            let position = self.view.confirmed.ledger.get_position(reference)?;
            Some(TransactionLocation {
                height: get_height(position),
                index: u64::from_be_bytes(position) as u32,
            })
        }))
    }

    /// Returns the block that has created an output, if the node knows its header.
    pub fn find_block_hash(&self, reference: &OutputReference) -> ApiResult<Option<BlockHash>> {
        // Both lookups avoid a search of every unconfirmed block's ids.
        let height = (self.get_shared_tip().ledger.find_recent_height(reference)).or_else(|| {
            let location = self.locate_confirmed(&reference.transaction_id);
            Some(location.ok()??.height)
        });
        let height = match height {
            None => (self.locate_creator(reference)?).map(|location| location.height),
            height => height,
        };
        match height {
            Some(height) if self.gap.contains(height) => Ok(self
                .store
                .get_block(height)?
                .map(|record| record.block.hash)),
            height => height.map(|height| self.get_block_hash(height)).transpose(),
        }
    }

    /// Returns a transaction of the chain.
    pub fn get_transaction(
        &self,
        id: &TransactionId,
    ) -> ApiResult<(Arc<VerifiedTransaction>, TransactionLocation)> {
        let Some(location) = self.locate_transaction(id)? else {
            self.require_complete_index()?;
            return Err(ApiError::not_found(format!(
                "transaction {id} is not on the chain"
            )));
        };
        Ok((self.get_transaction_at(location)?, location))
    }

    /// Returns the same node's state at the chain and the branch of `pending`.
    pub fn align_with(&self, pending: &PendingView) -> ApiResult<Self> {
        if !pending.is_complete() {
            return Err(SubmitError::NotSynced.into());
        }
        let view = NodeView {
            chain: pending.chain().clone(),
            branch: pending.branch().clone(),
            ..self.state.get_view()
        };
        Self::new(self.state, view)
    }

    /// Like [`Self::align_with`], and also returns transaction `id` if it is pending. The result
    /// resolves its inputs after `pending` has changed.
    pub fn align_with_transaction(
        &self,
        pending: &PendingView,
        id: TransactionId,
    ) -> ApiResult<(Self, Option<Arc<VerifiedTransaction>>)> {
        let mut chain = self.align_with(pending)?;
        let transaction = self.state.begin_pending_query(pending).find_transaction(id);
        for reference in transaction
            .iter()
            .flat_map(|found| found.iter_dependencies())
        {
            let output = pending.branch().ledger.get_output(reference).or_else(|| {
                pending
                    .get_transaction(reference.transaction_id)?
                    .get_output(reference.index)
            });
            chain
                .pending_inputs
                .extend(output.map(|output| (*reference, output)));
        }
        Ok((chain, transaction.cloned()))
    }

    /// Returns an output that the valid `transaction` names, spent or not.
    pub fn resolve_input(
        &self,
        transaction: &VerifiedTransaction,
        reference: &OutputReference,
    ) -> ApiResult<Output> {
        let mut output = (self.state.genesis.get_output(reference))
            .or_else(|| self.pending_inputs.get(reference).cloned())
            .or_else(|| self.view.confirmed.ledger.get_output(reference))
            .or_else(|| self.view.tip().ledger.get_output(reference));
        if output.is_none()
            && let Some(location) = self.locate_transaction(&reference.transaction_id)?
        {
            output = match self.get_transaction_at(location) {
                Err(error) if error.status == axum::http::StatusCode::GONE => {
                    let user = self.locate_transaction(&transaction.id())?;
                    let min_height = user.unwrap_or(location).height;
                    Some(
                        self.state
                            .database
                            .find_spent_output(reference, min_height)?
                            .ok_or(error)?,
                    )
                }
                creator => creator?.get_output(reference.index),
            };
        }
        output.ok_or_else(|| {
            ApiError::unavailable(format!("this node cannot read output {reference} yet"))
        })
    }

    /// Returns the spender of each output of transaction `id` at `indexes`.
    pub fn find_spenders(
        &self,
        id: TransactionId,
        indexes: impl Iterator<Item = u16>,
    ) -> ApiResult<BTreeMap<u16, TransactionId>> {
        let (mut spenders, mut confirmed_count) = (BTreeMap::new(), 0);
        for reference in indexes.map(|index| id.get_output_reference(index)) {
            let mut diffs = self.view.unconfirmed.iter().flat_map(|block| block.diffs());
            match diffs.find_map(|diff| diff.get_spender(&reference)) {
                Some(spender) => drop(spenders.insert(reference.index, spender)),
                None if self.view.tip().ledger.get_output(&reference).is_none() => {
                    confirmed_count += 1
                }
                None => self.require_evidence()?,
            }
        }
        let location = self.locate_transaction(&id)?;
        let height = location.map_or(0, |location| location.height);
        let mut confirmed = self.store.find_spenders(&id, height, confirmed_count)?;
        // The store may be ahead of the view, whose unconfirmed blocks have been searched already.
        confirmed.retain(|(_, location)| location.height <= self.view.confirmed.height);
        // A skipped block has spent the other outputs, or they are not on this node's chain.
        if confirmed.len() < confirmed_count {
            self.require_complete_index()?;
            self.require_evidence()?;
            // A backup of an earlier release may lack a spend of a pruned block.
            if location.is_some() || self.state.genesis.iter_outputs(id).next().is_some() {
                return Err(ApiError::unavailable(format!(
                    "this node lacks the spender of an output of transaction {id}"
                )));
            }
        }
        let ids = self.get_ids_at(confirmed.iter().map(|(_, location)| *location))?;
        spenders.extend(confirmed.iter().map(|(index, _)| *index).zip(ids));
        Ok(spenders)
    }

    fn get_unconfirmed_block(&self, height: Height) -> Option<&Arc<AppliedBlock>> {
        self.view
            .get_block(height)
            .filter(|_| height > self.view.confirmed.height)
    }
}

/// Returns the id at `location`, given the `ids` of its block. A stored index can be out of range.
pub fn select_transaction_id(
    ids: &[TransactionId],
    TransactionLocation { height, index }: TransactionLocation,
) -> ApiResult<TransactionId> {
    ids.get(index as usize).copied().ok_or_else(|| {
        ApiError::unavailable(format!(
            "an index names transaction {index} at height {height}, but that block has {} transactions",
            ids.len()
        ))
    })
}

pub fn report_missing_data(height: Height) -> ApiError {
    ApiError::unavailable(format!(
        "this node does not have the data of height {height} yet"
    ))
}
