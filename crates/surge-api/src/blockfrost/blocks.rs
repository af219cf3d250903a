//! Blocks. `confirmations` is a block's depth, and does not imply finality.

use std::num::NonZeroUsize;

use axum::extract::{Path, Query, State};
use axum::response::Response;
use lru::LruCache;
use parking_lot::Mutex;
use serde_json::{Value, json};
use surge_consensus::{BlockHash, Height};
use surge_crypto::Hash32;
use surge_storage::{BlockRecord, Totals};

use super::Paging;
use super::format::{encode_bech32, get_slot_time};
use crate::chain::{BlockSelector, Chain};
use crate::error::ApiResult;
use crate::history::{History, compute_totals, require_current_index};
use crate::paths::BlockPath;
use crate::routes::SharedState;
use crate::state::QueryClass;

const CACHED_BLOCK_COUNT: NonZeroUsize = NonZeroUsize::new(1_024).unwrap();

/// Clients poll the newest blocks, and a block's sums need all of its transactions.
pub struct BlockTotals(Mutex<LruCache<BlockHash, Totals>>);

impl Default for BlockTotals {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(CACHED_BLOCK_COUNT)))
    }
}

impl BlockTotals {
    /// Returns `None` if the node lacks the bytes of the block's transactions.
    fn find_totals(
        &self,
        chain: &Chain,
        record: &BlockRecord,
        history: Option<&History>,
    ) -> Option<Totals> {
        if let Some(totals) = self.0.lock().get(&record.block.hash) {
            return Some(*totals);
        }
        let history = history.filter(|_| chain.require_unpruned(record.height()).is_ok());
        let totals = match history.and_then(|history| history.find_block_totals(record.height())) {
            Some(totals) => totals,
            None => compute_totals(&chain.decode_block_transactions(record).ok()?),
        };
        self.0.lock().put(record.block.hash, totals);
        Some(totals)
    }
}

fn create_description(
    chain: &Chain,
    selector: BlockSelector,
    history: Option<&History>,
) -> ApiResult<Value> {
    let (config, record) = (&chain.state.config, chain.select_block(selector)?);
    let (header, slot) = (record.block.header.as_ref(), record.slot());
    let certificate = header.map(|header| &header.operational_certificate);
    let depth = chain.view.tip().height - record.height();
    let next_block = (depth > 0).then(|| chain.get_block_hash(record.height() + 1));
    let totals = chain
        .state
        .block_totals
        .find_totals(chain, &record, history);
    Ok(json!({
        "hash": record.block.hash,
        "height": record.height(),
        "time": get_slot_time(config, slot),
        "slot": slot,
        "epoch": config.get_epoch(slot),
        "epoch_slot": slot % config.consensus.epoch_length_slots,
        "slot_leader": header.map_or("Genesis slot leader".into(), |header| encode_bech32("pool", header.issuer().as_ref())),
        "size": header.map_or(0, |header| header.body_bytes),
        "tx_count": record.block.transaction_count,
        "output": totals.map(|totals| totals.output_lovelace.to_string()),
        "fees": totals.map(|totals| totals.fees.to_string()),
        "block_vrf": header.map(|header| encode_bech32("vrf_vk", header.leader_proof.vrf_key.as_ref())),
        "op_cert": certificate.map(|certificate| Hash32::digest(&surge_crypto::codec::encode(certificate))),
        "op_cert_counter": certificate.map(|certificate| certificate.counter.to_string()),
        "previous_block": header.map(|header| header.parent_hash),
        "next_block": next_block.transpose()?,
        "confirmations": depth,
    }))
}

fn describe_heights(chain: &Chain, mut heights: Vec<Height>) -> ApiResult<Value> {
    heights.sort_unstable();
    // It has the sums, which otherwise need every transaction of the page's blocks.
    let history = (require_current_index(chain.state).and_then(|()| chain.read_history())).ok();
    heights
        .into_iter()
        .map(|height| create_description(chain, BlockSelector::Height(height), history.as_ref()))
        .collect()
}

/// Returns a block. `output` and `fees` are null if the node lacks its transactions.
///
/// Both sum the declared fee of a transaction whose script failed, not its collateral. So do those
/// of `/epochs/latest`.
#[utoipa::path(get, path = "/api/v0/blocks/{block}", tag = "blockfrost", params(BlockPath), responses((status = 200, body = Object)))]
pub async fn describe_block(
    State(state): SharedState,
    Path(path): Path<BlockPath>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| create_description(chain, path.block, None);
    state.query_json(QueryClass::Address, describe).await
}

/// Lists the ids of a block's transactions in ledger order.
#[utoipa::path(get, path = "/api/v0/blocks/{block}/txs", tag = "blockfrost", params(BlockPath, Paging), responses((status = 200, body = Vec<String>)))]
pub async fn list_block_transactions(
    State(state): SharedState,
    Path(path): Path<BlockPath>,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    let list_ids = move |chain: &Chain| {
        let ids = chain.get_transaction_ids(chain.select_block(path.block)?.height())?;
        Ok(paging.select_page(ids.into_iter()))
    };
    state.query_json(QueryClass::Bulk, list_ids).await
}

/// Lists the blocks after a block.
#[utoipa::path(get, path = "/api/v0/blocks/{block}/next", tag = "blockfrost", params(BlockPath, ("page" = Option<u32>, Query), ("count" = Option<u32>, Query)), responses((status = 200, body = Vec<Object>)))]
pub async fn list_next_blocks(
    State(state): SharedState,
    Path(path): Path<BlockPath>,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let heights =
            chain.select_block(path.block)?.height() + 1..=chain.get_verified_tip()?.height;
        describe_heights(chain, paging.select_ordered_page(heights))
    };
    state.query_json(QueryClass::Bulk, describe).await
}

/// Lists the blocks before a block. The first page has the nearest ones.
#[utoipa::path(get, path = "/api/v0/blocks/{block}/previous", tag = "blockfrost", params(BlockPath, ("page" = Option<u32>, Query), ("count" = Option<u32>, Query)), responses((status = 200, body = Vec<Object>)))]
pub async fn list_previous_blocks(
    State(state): SharedState,
    Path(path): Path<BlockPath>,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let heights = 0..chain.select_block(path.block)?.height();
        describe_heights(chain, paging.select_ordered_page(heights.rev()))
    };
    state.query_json(QueryClass::Bulk, describe).await
}
