//! Converts the responses of a node's API into the client's records.

use anyhow::Result;
use bytes::Bytes;
use surge_api::types::Block;
use surge_client::NodeApi;
use surge_consensus::BlockHash;

use crate::{client::BlockContents, record::Answer};

pub(super) async fn get_block_contents(api: &NodeApi, hash: BlockHash) -> Result<BlockContents> {
    let block: Block = api.get_json(&format!("/v1/blocks/{hash}")).await?;
    Ok(BlockContents {
        height: block.height,
        eb_count: block.endorser_blocks.len(),
        eb_transaction_count: block
            .endorser_blocks
            .iter()
            .map(|eb| eb.transaction_count as usize)
            .sum(),
        transaction_ids: api
            .get_json(&format!("/v1/blocks/{hash}/transactions"))
            .await?,
    })
}

/// Submits `transactions` in order, and returns one answer for each.
pub(super) async fn submit_transactions(api: &NodeApi, transactions: &[Bytes]) -> Vec<Answer> {
    let status_codes = api
        .submit_transactions(transactions)
        .await
        .unwrap_or_default();
    (status_codes.into_iter().map(Answer::from_status_code))
        .chain(std::iter::repeat(Answer::NoResponse))
        .take(transactions.len())
        .collect()
}
