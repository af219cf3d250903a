//! Queries on the whole selected chain: the unconfirmed blocks in memory, and the store below them.

use std::{cell::RefCell, collections::BTreeMap, fmt, sync::Arc};

use bytes::Bytes;
use serde::Deserialize;
use surge_consensus::{
    AppliedBlock, BlockBody, BlockHash, Bundle, BundleHash, EbHash, Height, Manifest, ManifestEntry,
};
use surge_ledger::{Output, TransactionId, VerifiedTransaction, verify_transaction};
use surge_protocol::mempool::{TransactionState, get_transaction_state};
use surge_protocol::{
    ChainView, ConfirmedBlock, Expiry, HistoryGap, Object, ObjectKey, TransactionLocation,
};
use surge_storage::{BlockRecord, Reader};

use super::ApiState;
use super::error::{ApiError, ApiResult};
use super::types::{BlockObjects, BlockPoint, Inclusion, TransactionStatus};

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
    /// Taken after `view`, so it has every block up to `view.confirmed`. Any later block that it
    /// has counts as absent, because its confirmation may not be durable.
    pub store: Reader,
    pub gap: HistoryGap,
    /// The hashes of the confirmed blocks read so far. A batch of statuses names few blocks.
    block_hashes: RefCell<BTreeMap<Height, BlockHash>>,
}

impl<'a> Chain<'a> {
    pub fn new(state: &'a ApiState, view: Arc<ChainView>) -> ApiResult<Self> {
        let store = state.database.read()?;
        Ok(Self {
            state,
            view,
            gap: store.get_history_gap()?,
            store,
            block_hashes: RefCell::default(),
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

    fn get_block_hash(&self, height: Height) -> ApiResult<BlockHash> {
        if let Some(hash) = self.block_hashes.borrow().get(&height) {
            return Ok(*hash);
        }
        let hash = self.get_block(height)?.block.hash;
        self.block_hashes.borrow_mut().insert(height, hash);
        Ok(hash)
    }

    pub fn select_block(&self, selector: BlockSelector) -> ApiResult<BlockRecord> {
        let height = match selector {
            BlockSelector::Latest => Some(self.view.tip().height),
            BlockSelector::Height(height) => Some(height),
            BlockSelector::Hash(hash) => match self
                .view
                .unconfirmed
                .iter()
                .find(|block| block.hash == hash)
            {
                Some(block) => Some(block.height),
                None => self
                    .store
                    .get_block_height(&hash)?
                    .filter(|height| *height <= self.view.confirmed.height),
            },
        };
        let height = height
            .ok_or_else(|| ApiError::not_found(format!("block {selector} is not on the chain")))?;
        match self.gap.contains(height) {
            true => Err(report_missing_data(height)),
            false => self.get_block(height),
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

    fn locate_confirmed(&self, id: &TransactionId) -> ApiResult<Option<TransactionLocation>> {
        match self.store.get_transaction_location(id)? {
            // The confirmation has deleted the admission, so `None` would report the transaction unknown.
            Some(location) if location.height > self.view.confirmed.height => {
                Err(report_missing_data(location.height))
            }
            location => Ok(location),
        }
    }

    pub fn get_transaction_status(&self, id: &TransactionId) -> ApiResult<TransactionStatus> {
        let state = get_transaction_state(
            &self.view,
            &self.gap,
            id,
            || self.locate_confirmed(id),
            || Ok(self.store.get_admission(id)?),
        )?;
        let create_inclusion = |TransactionLocation { height, index }| {
            ApiResult::Ok(Inclusion {
                block_height: height,
                block_hash: self.get_block_hash(height)?,
                index,
                depth: self.view.tip().height - height,
            })
        };
        Ok(match state {
            TransactionState::Unknown => TransactionStatus::Unknown,
            TransactionState::Unavailable => TransactionStatus::Unavailable,
            TransactionState::Pending => TransactionStatus::Pending,
            TransactionState::Included(location) => {
                TransactionStatus::Included(create_inclusion(location)?)
            }
            TransactionState::Confirmed(location) => {
                TransactionStatus::Confirmed(create_inclusion(location)?)
            }
            TransactionState::Expired(Expiry { reason, is_final }) => {
                let is_final = is_final && self.state.database.is_expiry_durable(id);
                TransactionStatus::Expired { reason, is_final }
            }
        })
    }

    /// Returns a transaction of the chain with its block and its index in that block.
    pub fn get_transaction(
        &self,
        id: &TransactionId,
    ) -> ApiResult<(Arc<VerifiedTransaction>, BlockRecord, u32)> {
        let Some(location) = self.locate_transaction(id)? else {
            self.require_complete_index()?;
            return Err(ApiError::not_found(format!(
                "transaction {id} is not on the chain"
            )));
        };
        let record = self.get_block(location.height)?;
        let bytes = self.get_transaction_bytes(&record, location.index as usize)?;
        let transaction = bytes.and_then(|bytes| verify_transaction(&bytes).ok());
        let transaction = transaction.filter(|transaction| transaction.id() == *id);
        Ok((
            transaction.ok_or_else(|| report_missing_data(location.height))?,
            record,
            location.index,
        ))
    }

    /// Returns the outputs, spent or not, of a transaction or of a genesis entry.
    pub fn get_transaction_outputs(&self, id: &TransactionId) -> ApiResult<Vec<Output>> {
        match self.state.genesis.get_outputs(id) {
            Some(outputs) => Ok(outputs),
            None => Ok(self.get_transaction(id)?.0.decode_outputs()),
        }
    }

    /// Returns the spender of each of the `output_count` outputs of transaction `id`.
    pub fn find_spenders(
        &self,
        id: TransactionId,
        output_count: usize,
    ) -> ApiResult<Vec<Option<TransactionId>>> {
        let (mut spenders, mut confirmed_count) = (Vec::new(), 0);
        for reference in (0..=u16::MAX)
            .take(output_count)
            .map(|index| id.get_output_reference(index))
        {
            let mut diffs = self.view.unconfirmed.iter().flat_map(|block| block.diffs());
            let spender = diffs.find_map(|diff| diff.get_spender(&reference));
            confirmed_count += usize::from(
                spender.is_none() && self.view.tip().ledger.get_output(&reference).is_none(),
            );
            spenders.push(spender);
        }
        let height = self
            .locate_transaction(&id)?
            .map_or(0, |location| location.height);
        let confirmed = self.store.find_spenders(&id, height, confirmed_count)?;
        if confirmed.len() < confirmed_count {
            self.require_complete_index()?;
        }
        for block_spends in confirmed.chunk_by(|left, right| left.1.height == right.1.height) {
            let ids = self.get_transaction_ids(block_spends[0].1.height)?;
            for (output_index, location) in block_spends {
                spenders[usize::from(*output_index)] = Some(ids[location.index as usize]);
            }
        }
        Ok(spenders)
    }

    /// Returns the body that the block applies, which is empty if the block is void.
    pub fn get_body(&self, record: &BlockRecord) -> ApiResult<BlockBody> {
        match record.block.is_void() {
            true => Ok(BlockBody::default()),
            false => self.get_signed_body(record),
        }
    }

    pub fn get_signed_body(&self, record: &BlockRecord) -> ApiResult<BlockBody> {
        if let Some(block) = self.view.get_block(record.height()) {
            return Ok(block.get_signed_body().clone());
        }
        let Some(header) = record
            .block
            .header
            .as_ref()
            .filter(|header| header.body_bytes > 0)
        else {
            return Ok(BlockBody::default());
        };
        match self.store.get_object(&ObjectKey::Body(record.block.hash)) {
            Some(Object::Body(_, body)) if body.matches(header) => Ok(body),
            _ => Err(self.report_missing_object(record)),
        }
    }

    /// Returns the bytes of every transaction that a block applies, in ledger order.
    pub fn get_block_transactions(&self, record: &BlockRecord) -> ApiResult<Vec<Bytes>> {
        let mut transactions = Vec::new();
        for eb in &record.block.endorser_blocks {
            for entry in self.get_manifest(record, eb.hash)?.entries() {
                transactions.extend(self.get_selection(record, entry)?);
            }
        }
        transactions.extend_from_slice(self.get_body(record)?.transactions());
        Ok(transactions)
    }

    /// Reads only the manifest and the bundle that hold the transaction at `index`.
    fn get_transaction_bytes(
        &self,
        record: &BlockRecord,
        mut index: usize,
    ) -> ApiResult<Option<Bytes>> {
        for eb in &record.block.endorser_blocks {
            if let Some(remainder) = index.checked_sub(eb.transaction_count as usize) {
                index = remainder;
                continue;
            }
            for entry in self.get_manifest(record, eb.hash)?.entries() {
                match index.checked_sub(entry.selection.count_ones()) {
                    Some(remainder) => index = remainder,
                    None => return Ok(self.get_selection(record, entry)?.into_iter().nth(index)),
                }
            }
        }
        Ok(self.get_body(record)?.transactions().get(index).cloned())
    }

    fn get_manifest(&self, record: &BlockRecord, hash: EbHash) -> ApiResult<Manifest> {
        match self.store.get_object(&ObjectKey::Manifest(hash)) {
            Some(Object::Manifest(manifest)) => Ok(manifest),
            _ => Err(self.report_missing_object(record)),
        }
    }

    fn get_bundle(&self, record: &BlockRecord, hash: BundleHash) -> ApiResult<Bundle> {
        match self.store.get_object(&ObjectKey::Bundle(hash)) {
            Some(Object::Bundle(bundle)) => Ok(bundle),
            _ => Err(self.report_missing_object(record)),
        }
    }

    fn get_selection(&self, record: &BlockRecord, entry: &ManifestEntry) -> ApiResult<Vec<Bytes>> {
        let bundle = self.get_bundle(record, entry.bundle)?;
        Ok(entry.select_from(bundle.transactions()).cloned().collect())
    }

    /// Returns the header and body of a block, with the manifests and bundles that it commits.
    pub fn get_block_objects(&self, record: &BlockRecord) -> ApiResult<BlockObjects> {
        let header = record.block.header.clone();
        let header =
            header.ok_or_else(|| ApiError::not_found("the genesis block has no objects"))?;
        let endorser_blocks = record.block.iter_eb_hashes();
        let manifests = endorser_blocks
            .map(|hash| self.get_manifest(record, hash))
            .collect::<ApiResult<_>>()?;
        BlockObjects::collect(header, self.get_signed_body(record)?, manifests, |hash| {
            self.get_bundle(record, hash)
        })
    }

    fn get_unconfirmed_block(&self, height: Height) -> Option<&Arc<AppliedBlock>> {
        self.view
            .get_block(height)
            .filter(|_| height > self.view.confirmed.height)
    }

    fn report_missing_object(&self, record: &BlockRecord) -> ApiError {
        match self.store.get_pruned_height() {
            Ok(pruned_height) if record.height() <= pruned_height => ApiError::new(
                axum::http::StatusCode::GONE,
                format!("this node has pruned the transactions up to height {pruned_height}"),
            ),
            _ => {
                if record.height() <= self.view.confirmed.height {
                    self.state.damaged_height.send_replace(record.height());
                }
                report_missing_data(record.height())
            }
        }
    }
}

fn report_missing_data(height: Height) -> ApiError {
    ApiError::unavailable(format!(
        "this node does not have the data of height {height} yet"
    ))
}
