//! Reads all pages of the unspent outputs of an address, a stake address or a credential.

use anyhow::{Context, Result};
use surge_api::types::{REFERENCE_ORDER_PREFIX, UnspentOutput};
use surge_client::{NodeApi, UnknownOrder};
use surge_consensus::BlockHash;

const PAGE_SIZE: usize = 1_000;
/// Bounds the repetitions of a listing that a change of the chain has invalidated.
pub const MAX_LISTING_COUNT: usize = 5;

/// Returns the outputs of `owner` as of one block, the tip at the first page.
pub async fn list_chain_outputs(api: &NodeApi, owner: &str) -> Result<Vec<UnspentOutput>> {
    list_in_known_order(owner, async |route| {
        let mut listing_count = 0;
        loop {
            let (first_page, block) = api.get_page(&get_page_path(route, 1)).await?;
            let get_query = || {
                let block: BlockHash = block.context("the response has no header Surge-Block")?;
                Ok(format!("block={block}"))
            };
            // A later page fails if the block has been rolled back, or a newer one is confirmed.
            let result = append_pages(api, route, get_query, first_page).await;
            listing_count += 1;
            if result.is_ok() || is_order_unknown(&result) || listing_count == MAX_LISTING_COUNT {
                return result;
            }
        }
    })
    .await
}

/// Returns the outputs of `owner` after the pending transactions. No block names that state, so a
/// list of several pages can omit and repeat outputs.
pub async fn list_pending_outputs(api: &NodeApi, owner: &str) -> Result<Vec<UnspentOutput>> {
    const QUERY: &str = "pending=true";
    list_in_known_order(owner, async |route| {
        let first_page = api
            .get_json(&format!("{}&{QUERY}", get_page_path(route, 1)))
            .await?;
        append_pages(api, route, || Ok(QUERY.into()), first_page).await
    })
    .await
}

/// Calls `list_outputs` with the route of the chain order. If the node lacks that order, it starts
/// again with the route of the order by reference, which earlier releases do not have.
async fn list_in_known_order(
    owner: &str,
    list_outputs: impl AsyncFn(&str) -> Result<Vec<UnspentOutput>>,
) -> Result<Vec<UnspentOutput>> {
    let route = format!("/v1/addresses/{owner}/utxos");
    let result = list_outputs(&route).await;
    if is_order_unknown(&result) {
        return list_outputs(&format!("{REFERENCE_ORDER_PREFIX}{route}")).await;
    }
    result
}

fn is_order_unknown<T>(result: &Result<T>) -> bool {
    (result.as_ref()).is_err_and(|error| error.is::<UnknownOrder>())
}

async fn append_pages(
    api: &NodeApi,
    route: &str,
    get_query: impl Fn() -> Result<String>,
    mut outputs: Vec<UnspentOutput>,
) -> Result<Vec<UnspentOutput>> {
    let mut page = 1;
    while outputs.len() == page * PAGE_SIZE {
        page += 1;
        let path = format!("{}&{}", get_page_path(route, page), get_query()?);
        outputs.extend(api.get_json::<Vec<UnspentOutput>>(&path).await?);
    }
    Ok(outputs)
}

fn get_page_path(route: &str, page: usize) -> String {
    format!("{route}?count={PAGE_SIZE}&page={page}")
}
