//! Lists the unspent outputs of an address or a payment credential, one page at a time.

use std::num::NonZeroU32;
use std::sync::Arc;

use foldhash::HashMap;
use serde::Deserialize;
use surge_crypto::Hash28;
use surge_ledger::{
    Address, AssetId, Credential, Output, OutputKey, OutputReference, TransactionId,
};
use surge_protocol::BranchView;
use utoipa::{IntoParams, ToSchema};

use super::ApiState;
use super::chain::Chain;
use super::error::{ApiResult, check_count};
use super::types::TransactionStatus;

const DEFAULT_PAGE_SIZE: usize = 100;

/// A bech32 address, or a payment credential with the prefix `addr_vkh` or `script`.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub enum Owner {
    Address(Address),
    Credential(Credential),
}

impl TryFrom<String> for Owner {
    type Error = Box<dyn std::error::Error>;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let (prefix, bytes) =
            bech32::decode(&text).map_err(|error| format!("the address is not bech32: {error}"))?;
        Ok(match prefix.as_str() {
            "addr_vkh" => Self::Credential(Credential::Key(Hash28::try_from(&bytes[..])?)),
            "script" => Self::Credential(Credential::Script(Hash28::try_from(&bytes[..])?)),
            _ => Self::Address(text.parse()?),
        })
    }
}

impl Owner {
    pub fn credential(&self) -> Credential {
        match self {
            Self::Address(address) => address.payment_credential(),
            Self::Credential(credential) => *credential,
        }
    }

    pub fn to_key(&self) -> OutputKey {
        match self {
            Self::Address(address) => OutputKey::Address(address.clone()),
            Self::Credential(credential) => OutputKey::Payment(*credential),
        }
    }

    fn owns_output(&self, output: &Output) -> bool {
        match self {
            Self::Address(address) => address.bytes() == output.address_bytes(),
            Self::Credential(credential) => *credential == output.payment_credential(),
        }
    }
}

/// The direction of a list, relative to the order of the chain.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Order {
    #[default]
    Asc,
    Desc,
}

/// Selects one page of a list.
#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// From 1. A page past the end is empty.
    #[param(value_type = Option<u32>, minimum = 1)]
    page: Option<NonZeroU32>,
    /// The page size: 100 by default; at most 100 under `/api/v0` and 1,000 under `/v1`.
    #[param(value_type = Option<u32>, minimum = 1)]
    count: Option<NonZeroU32>,
    #[param(inline)]
    order: Option<Order>,
}

impl Paging {
    pub fn limit_size(self, maximum: usize) -> ApiResult<Self> {
        check_count("count", self.size(), maximum).map(|()| self)
    }

    /// Returns the page of `items`, which are in chain order.
    pub fn select_page<T>(&self, items: impl DoubleEndedIterator<Item = T>) -> Vec<T> {
        match self.is_reversed() {
            false => self.select_ordered_page(items),
            true => self.select_ordered_page(items.rev()),
        }
    }

    /// Returns the page of `items`, which are in the order that [`Self::is_reversed`] gives.
    pub fn select_ordered_page<T>(&self, items: impl Iterator<Item = T>) -> Vec<T> {
        let offset = self.page.map_or(0, |page| {
            (page.get() as usize - 1).saturating_mul(self.size())
        });
        items.skip(offset).take(self.size()).collect()
    }

    pub fn is_reversed(&self) -> bool {
        self.order == Some(Order::Desc)
    }

    fn size(&self) -> usize {
        self.count
            .map_or(DEFAULT_PAGE_SIZE, |count| count.get() as usize)
    }
}

/// Which outputs of an owner a list has.
pub enum OutputFilter {
    /// Those at the tip.
    All,
    /// Those at the tip that hold the asset.
    Asset(AssetId),
    /// Those that exist once the live branch and this node's pending transactions have landed.
    WithPending,
}

pub struct ListedOutput {
    pub reference: OutputReference,
    pub output: Output,
    pub is_pending: bool,
}

/// Returns one page of the outputs of `owner`.
pub fn list_outputs(
    state: &ApiState,
    owner: &Owner,
    filter: &OutputFilter,
    paging: Paging,
) -> ApiResult<Vec<ListedOutput>> {
    let view = state.get_synced_view()?;
    let (chain, key) = (Chain::new(state, view.chain)?, owner.to_key());
    let ledger = &chain.view.tip().ledger;
    let resolve_output = |reference| {
        Some(ListedOutput {
            reference,
            output: ledger.get_output(&reference)?,
            is_pending: false,
        })
    };
    let iter_references = || ledger.iter_references(&key, paging.is_reversed());
    Ok(match filter {
        OutputFilter::All => {
            let page = paging.select_ordered_page(iter_references());
            page.into_iter().filter_map(resolve_output).collect()
        }
        OutputFilter::Asset(asset) => {
            let outputs = iter_references().filter_map(resolve_output);
            paging.select_ordered_page(
                outputs.filter(|listed| listed.output.value().get_quantity(asset) > 0),
            )
        }
        OutputFilter::WithPending => {
            let references = ledger.iter_references(&key, false);
            let (references, mut created) = apply_pending(&chain, &view.branch, owner, references)?;
            let page = paging.select_page(references.into_iter()).into_iter();
            page.filter_map(|reference| match created.swap_remove(&reference) {
                Some(output) => Some(ListedOutput {
                    reference,
                    output,
                    is_pending: true,
                }),
                None => resolve_output(reference),
            })
            .collect()
        }
    })
}

type CreatedOutputs = indexmap::IndexMap<OutputReference, Output>;

/// Appends the pending outputs of `owner` to `references`, and removes what pending transactions spend.
fn apply_pending(
    chain: &Chain,
    branch: &BranchView,
    owner: &Owner,
    references: impl Iterator<Item = OutputReference>,
) -> ApiResult<(Vec<OutputReference>, CreatedOutputs)> {
    let diffs = || branch.endorser_blocks.iter().map(|(_, eb)| &eb.diff);
    let transactions = chain.state.pending.get_transactions()?;
    // The mempool lists none that a skipped block may include.
    let is_pending = |id: &TransactionId| {
        let status = chain.get_transaction_status(id)?;
        ApiResult::Ok(matches!(
            status,
            TransactionStatus::Pending | TransactionStatus::Unavailable
        ))
    };
    let mut created = CreatedOutputs::new();
    let credential = owner.credential();
    let outputs = diffs().flat_map(|diff| diff.created());
    for (reference, output) in outputs.filter(|(_, output)| output.may_have_credential(&credential))
    {
        let output = &output.to_output();
        // The branch can lag the chain by one notification.
        if owner.owns_output(output)
            && chain
                .view
                .find_transaction(&reference.transaction_id)
                .is_none()
        {
            created.insert(reference, output.clone());
        }
    }
    for (reference, output) in transactions
        .iter()
        .flat_map(|transaction| transaction.iter_outputs())
        .filter(|(_, output)| output.may_have_credential(&credential))
    {
        let output = &output.to_output();
        if owner.owns_output(output)
            && !created.contains_key(&reference)
            && is_pending(&reference.transaction_id)?
        {
            created.insert(reference, output.clone());
        }
    }
    let spenders: HashMap<&OutputReference, TransactionId> = transactions
        .iter()
        .flat_map(|transaction| {
            transaction
                .inputs()
                .iter()
                .map(|input| (input, transaction.id()))
        })
        .collect();
    let mut unspent = Vec::new();
    for reference in references.chain(created.keys().copied()) {
        let is_spent = diffs().any(|diff| diff.get_spender(&reference).is_some())
            || spenders.get(&reference).map_or(Ok(false), is_pending)?;
        if !is_spent {
            unspent.push(reference);
        }
    }
    Ok((unspent, created))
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
