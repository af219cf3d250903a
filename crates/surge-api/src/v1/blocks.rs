//! Blocks of the selected chain.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use minicbor::bytes::ByteSlice;
use surge_crypto::codec;
use surge_storage::BlockRecord;

use crate::chain::Chain;
use crate::error::ApiResult;
use crate::paths::BlockPath;
use crate::routes::SharedState;
use crate::state::QueryClass;
use crate::types::{Block, EndorserBlock};

impl From<BlockRecord> for Block {
    fn from(record: BlockRecord) -> Self {
        let block = &record.block;
        let endorser_blocks =
            block
                .endorser_blocks
                .iter()
                .zip(&record.commits)
                .map(|(eb, commit)| EndorserBlock {
                    announcement_id: eb.announcement_id,
                    hash: eb.hash,
                    transaction_count: eb.transaction_count,
                    signer_stake: eb.signer_stake,
                    total_stake: eb.total_stake,
                    slot: commit.slot,
                    snapshot_index: commit.snapshot_index,
                    signers: commit.certificate.signers.iter_ones().collect(),
                    signature: commit.certificate.signature,
                });
        Self {
            height: record.height(),
            slot: record.slot(),
            hash: block.hash,
            void: block.is_void() && block.endorser_blocks.is_empty(),
            parent_hash: block.header.as_ref().map(|header| header.parent_hash),
            state_hash: block.state_hash,
            issuer: block.header.as_ref().map(|header| header.issuer()),
            transaction_count: block.transaction_count,
            endorser_blocks: endorser_blocks.collect(),
        }
    }
}

/// Returns a block with the endorser blocks that it commits.
#[utoipa::path(get, path = "/v1/blocks/{block}", params(BlockPath), responses((status = 200, body = Block)))]
pub async fn get_block(
    State(state): SharedState,
    Path(path): Path<BlockPath>,
) -> ApiResult<Json<Block>> {
    state
        .query_chain(QueryClass::Lookup, move |chain| {
            Ok(Json(chain.select_block(path.block)?.into()))
        })
        .await
}

/// Returns the ids of all transactions that a block applies, in ledger order.
#[utoipa::path(get, path = "/v1/blocks/{block}/transactions", params(BlockPath), responses((status = 200, body = Vec<String>)))]
pub async fn get_block_transactions(
    State(state): SharedState,
    Path(path): Path<BlockPath>,
) -> ApiResult<Response> {
    let list_ids = move |chain: &Chain| {
        let height = chain.select_block(path.block)?.height();
        Ok(Json(chain.get_transaction_ids(height)?).into_response())
    };
    state.query_chain(QueryClass::Bulk, list_ids).await
}

/// Returns the CBOR array `[header, body, [transactions in ledger order]]` of byte strings.
#[utoipa::path(get, path = "/v1/blocks/{block}/raw", params(BlockPath), responses((status = 200, content_type = "application/cbor")))]
pub async fn get_raw_block(
    State(state): SharedState,
    Path(path): Path<BlockPath>,
) -> ApiResult<Response> {
    let encode_block = move |chain: &Chain| {
        let record = chain.select_block(path.block)?;
        let (body, transactions) = (
            chain.get_signed_body(&record)?,
            chain.get_block_transactions(&record)?,
        );
        let header_bytes = record
            .block
            .header
            .as_ref()
            .map_or(&[][..], |header| header.bytes());
        let transactions: Vec<&ByteSlice> =
            transactions.iter().map(|bytes| bytes[..].into()).collect();
        let parts: (&ByteSlice, &ByteSlice, _) =
            (header_bytes.into(), body.bytes()[..].into(), transactions);
        Ok((
            [(header::CONTENT_TYPE, "application/cbor")],
            codec::encode(&parts),
        )
            .into_response())
    };
    state.query_chain(QueryClass::Bulk, encode_block).await
}

/// Returns the CBOR array `[header, body, [manifests], [bundles]]` of byte strings, from which a
/// client can verify that the block's transactions are the certified ones.
#[utoipa::path(get, path = "/v1/blocks/{block}/objects", params(BlockPath), responses((status = 200, content_type = "application/cbor")))]
pub async fn get_block_objects(
    State(state): SharedState,
    Path(path): Path<BlockPath>,
) -> ApiResult<Response> {
    let encode_objects = move |chain: &Chain| {
        let objects = chain.get_block_objects(&chain.select_block(path.block)?)?;
        let headers = [(header::CONTENT_TYPE, "application/cbor")];
        Ok((headers, codec::encode(&objects)).into_response())
    };
    state.query_chain(QueryClass::Bulk, encode_objects).await
}
