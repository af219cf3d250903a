//! Lists the unspent outputs of an address or a credential, one page at a time.

use std::sync::Arc;

use surge_consensus::{AppliedBlock, BlockHash};
use surge_ledger::{AssetId, Credential, EncodedOutput, Output, OutputKey, OutputReference};
use surge_protocol::mempool::PendingView;

use super::ApiState;
use super::chain::{BlockSelector, Chain};
use super::error::ApiResult;
use super::listing_order::{Listing, ListingOrder};
use super::paging::Paging;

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
    let references = block.ledger.iter_references(key, false);
    let get_output = block.ledger.create_output_lookup();
    references.filter_map(move |reference| get_output(&reference))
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
