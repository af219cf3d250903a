//! Lists the unspent outputs of an address or a credential, one page at a time.

use std::sync::Arc;

use axum::http::StatusCode;
use surge_consensus::{AppliedBlock, BlockHash};
use surge_ledger::{AssetId, Credential, EncodedOutput, Output, OutputKey, OutputReference};
use surge_protocol::mempool::PendingView;

use super::ApiState;
use super::chain::{BlockSelector, Chain};
use super::error::{ApiError, ApiResult};
use super::listing_order::{Listing, ListingOrder};
use super::paging::Paging;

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
    match source {
        OutputSource::Block(selector) => {
            let listing = chain.begin_listing(chain.select_state(selector)?, key, order)?;
            let page = chain.read_references(&listing, paging.is_reversed(), |references| {
                select_page(&listing, references, &CreatedOutputs::new(), asset, paging)
            });
            Ok(page.map(|page| (listing.block.hash, page)))
        }
        OutputSource::Pending => {
            let pending = chain.state.pending.read_view();
            let chain = &chain.align_with(&pending)?;
            let listing = chain.begin_listing(chain.get_verified_tip()?, key, order)?;
            let (mut references, created) = chain.read_references(&listing, false, |references| {
                apply_pending(chain, &pending, key, references)
            });
            drop(pending);
            if paging.is_reversed() {
                references.reverse();
            }
            let page = select_page(&listing, references.into_iter(), &created, asset, paging);
            Ok(page.map(|page| (listing.block.hash, page)))
        }
    }
}

/// Resolves one page of `references`, in `created` or else in the state of `listing`.
fn select_page<const MAX_SIZE: usize>(
    listing: &Listing,
    references: impl Iterator<Item = OutputReference>,
    created: &CreatedOutputs,
    asset: Option<&AssetId>,
    paging: Paging<MAX_SIZE>,
) -> Option<Vec<ListedOutput>> {
    let get_output = listing.block.ledger.create_output_lookup();
    let resolve_output = |reference| {
        let pending = created.get(&reference).cloned();
        Some(ListedOutput {
            reference,
            is_pending: pending.is_some(),
            output: pending.or_else(|| get_output(&reference))?,
        })
    };
    match asset {
        Some(asset) => {
            let outputs = (references.filter_map(resolve_output))
                .filter(|listed| listed.output.value().get_quantity(asset) > 0);
            listing.select_page(paging, outputs, |listed| listed.reference)
        }
        None => {
            let page = listing.select_page(paging, references, |reference| *reference)?;
            Some(page.into_iter().filter_map(resolve_output).collect())
        }
    }
}

fn get_credential(key: &OutputKey) -> Option<Credential> {
    match key {
        OutputKey::Address(address) => Some(address.payment_credential()),
        OutputKey::Payment(credential) | OutputKey::Stake(credential) => Some(*credential),
        OutputKey::Asset(_) | OutputKey::ReferenceScript(_) => None,
    }
}

type CreatedOutputs = indexmap::IndexMap<OutputReference, Output>;

/// Appends the pending outputs with `key` to `references`, and removes what pending transactions spend.
fn apply_pending(
    chain: &Chain,
    pending: &PendingView,
    key: &OutputKey,
    references: impl Iterator<Item = OutputReference>,
) -> (Vec<OutputReference>, CreatedOutputs) {
    let credential = get_credential(key);
    let mut query = chain.state.begin_pending_query(pending);
    let is_match = |output: EncodedOutput| {
        credential.is_none_or(|credential| output.may_have_credential(&credential))
            && key.matches_output(&output.to_output())
    };
    let mut created: CreatedOutputs = (chain.branch.endorser_blocks.iter())
        .flat_map(|(_, eb)| eb.diff.created())
        .filter(|(_, output)| {
            credential.is_none_or(|credential| output.may_have_credential(&credential))
        })
        .map(|(reference, output)| (reference, output.to_output()))
        .filter(|(_, output)| key.matches_output(output))
        .collect();
    let transactions =
        query.list_transactions(|transaction| transaction.encoded_outputs().any(is_match));
    created.extend(
        (transactions.iter())
            .flat_map(|transaction| transaction.iter_outputs())
            .filter(|(_, output)| is_match(*output))
            .map(|(reference, output)| (reference, output.to_output())),
    );
    let unspent = (references.chain(created.keys().copied()))
        .filter(|reference| query.find_spender(reference).is_none());
    (unspent.collect(), created)
}

/// Indexes the outputs of each new block, so that queries rarely have to.
pub async fn maintain_indexes(state: Arc<ApiState>) {
    let mut receiver = state.view.subscribe();
    while receiver.changed().await.is_ok() {
        let ledger = state.get_view().chain.tip().ledger.clone();
        // After a failure, the next query builds the index.
        drop(tokio::task::spawn_blocking(move || ledger.index_layers()).await);
    }
}
