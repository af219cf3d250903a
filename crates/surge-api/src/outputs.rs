//! Lists the unspent outputs of an address or a credential, one page at a time.

use std::sync::Arc;
use std::time::Instant;

use axum::http::StatusCode;
use itertools::Either;
use surge_consensus::{AppliedBlock, BlockHash};
use surge_ledger::{AssetId, Output, OutputKey, OutputReference};

use super::ApiState;
use super::chain::{BlockSelector, Chain};
use super::error::{ApiError, ApiResult};
use super::listing_order::{Listing, ListingOrder, Selection};
use super::output_lists::{Balance, OutputList};
use super::paging::Paging;
use super::pending_outputs::CreatedOutputs;

/// Most memory for the outputs of one unpaged response: about 300,000 plain ones.
const MAX_UNPAGED_BYTES: usize = 32 << 20;

/// The state whose outputs a list has.
#[derive(Clone, Copy)]
pub enum OutputSource {
    Block(BlockSelector),
    /// The tip, once the live branch and the listed pending transactions have landed.
    Pending,
}

pub struct ListedOutput {
    pub reference: OutputReference,
    pub output: Output,
    pub is_pending: bool,
}

/// Iterates over the outputs with `key` that are unspent after `block`. A backfill changes the order.
pub fn iter_unspent(block: &AppliedBlock, key: &OutputKey) -> impl Iterator<Item = Output> {
    iter_unspent_entries(block, key).map(|(_, output)| output)
}

/// Like [`iter_unspent`], with the references.
pub fn iter_unspent_entries(
    block: &AppliedBlock,
    key: &OutputKey,
) -> impl Iterator<Item = (OutputReference, Output)> {
    let references = block.ledger.iter_references(key, false);
    let get_output = block.ledger.create_output_lookup();
    references.filter_map(move |reference| Some((reference, get_output(&reference)?)))
}

/// Collects `outputs` for an interface without pages. Fails with 413 beyond [`MAX_UNPAGED_BYTES`].
pub fn collect_unpaged(
    outputs: impl Iterator<Item = (OutputReference, Output)>,
) -> ApiResult<Vec<(OutputReference, Output)>> {
    let mut byte_count = 0;
    let check_size = |entry: (OutputReference, Output)| {
        byte_count += size_of_val(&entry) + entry.1.bytes().len();
        (byte_count <= MAX_UNPAGED_BYTES).then_some(entry).ok_or_else(|| {
            let message = format!("the outputs have more than {MAX_UNPAGED_BYTES} bytes; narrow the query, or read the pages of /v1/addresses/{{address}}/utxos");
            ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, message)
        })
    };
    outputs.map(check_size).collect()
}

/// Returns one page of the outputs that have `key`, and that hold `asset` if it is given, with the
/// hash of the block that it reflects. Returns `None` if [`Listing::select_page`] does.
pub fn list_outputs<const MAX_SIZE: usize>(
    chain: &Chain,
    order: ListingOrder,
    source: OutputSource,
    key: &OutputKey,
    asset: Option<&AssetId>,
    paging: Paging<MAX_SIZE>,
) -> ApiResult<Option<(BlockHash, Vec<ListedOutput>)>> {
    let begin_listing = |chain: &Chain, block| {
        let mut listing = chain.begin_listing(block, key, order)?;
        listing.selection.asset = asset.cloned();
        ApiResult::Ok(listing)
    };
    let is_reversed = paging.is_reversed();
    match source {
        OutputSource::Block(selector) => {
            let listing = begin_listing(chain, chain.select_state(selector)?)?;
            Ok(chain.read_references(&listing, is_reversed, |references| {
                select_page(&listing, references, &CreatedOutputs::new(), paging)
            }))
        }
        OutputSource::Pending => {
            let view = chain.state.pending.read_view();
            let chain = &chain.align_with(&view)?;
            let listing = begin_listing(chain, chain.get_verified_tip()?)?;
            let mut query = chain.state.begin_pending_query(&view);
            let mut created = chain.list_pending_outputs(&view, &mut query, key);
            created.retain(|_, output| listing.selection.has_asset(output));
            Ok(chain.read_references(&listing, is_reversed, |stored| {
                let references = match is_reversed {
                    false => Either::Left(stored.chain(created.keys().copied())),
                    true => Either::Right(created.keys().rev().copied().chain(stored)),
                };
                let unspent =
                    references.filter(|reference| query.find_spender(reference).is_none());
                select_page(&listing, unspent, &created, paging)
            }))
        }
    }
}

/// Resolves one page of `references`, in `created` or else in the state of `listing`.
fn select_page<const MAX_SIZE: usize>(
    listing: &Listing,
    references: impl Iterator<Item = OutputReference>,
    created: &CreatedOutputs,
    paging: Paging<MAX_SIZE>,
) -> Option<(BlockHash, Vec<ListedOutput>)> {
    let get_output = listing.block.ledger.create_output_lookup();
    let resolve_output = |reference| {
        let pending = created.get(&reference).cloned();
        Some(ListedOutput {
            reference,
            is_pending: pending.is_some(),
            output: pending.or_else(|| get_output(&reference))?,
        })
    };
    let page = listing.select_page(paging, references, |reference| *reference)?;
    Some((
        listing.block.hash,
        page.into_iter().filter_map(resolve_output).collect(),
    ))
}

/// Returns the total of the outputs with `key` at the tip.
pub fn sum_balance(chain: &Chain, key: OutputKey) -> ApiResult<Arc<OutputList<Balance>>> {
    Ok(chain.get_list(&Listing {
        block: chain.get_verified_tip()?,
        selection: Selection::new(key),
    }))
}

/// Indexes the outputs of each new block and advances the cached lists, so that queries rarely have to.
pub async fn maintain_indexes(state: Arc<ApiState>) {
    let mut receiver = state.view.subscribe();
    while receiver.changed().await.is_ok() {
        let (state, view) = (state.clone(), state.get_view().chain);
        let update = move || {
            let previous_tip = (state.shared_tip.lock()).take_if(|tip| tip.hash != view.tip().hash);
            drop(previous_tip);
            view.tip().ledger.index_layers();
            state.output_lists.follow_chain(&view, Instant::now());
        };
        // After a failure, the next query builds the index.
        drop(tokio::task::spawn_blocking(update).await);
    }
}
