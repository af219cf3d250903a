//! Lists the unspent outputs of an address or a payment credential, one page at a time.

use std::num::NonZeroU32;
use std::sync::Arc;

use foldhash::HashMap;
use serde::Deserialize;
use surge_crypto::Hash28;
use surge_ledger::{Address, AssetId, Credential, Output, OutputReference, TransactionId};
use surge_protocol::BranchView;
use utoipa::{IntoParams, ToSchema};

use super::ApiState;
use super::address_index::{AddressIndex, Entry, Position};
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

    /// Returns whether an address that has this owner's credential belongs to it.
    pub fn allows_address(&self, address_bytes: &[u8]) -> bool {
        !matches!(self, Self::Address(address) if address.bytes() != address_bytes)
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
        let offset = self.page.map_or(0, |page| {
            (page.get() as usize - 1).saturating_mul(self.size())
        });
        match self.order.unwrap_or_default() {
            Order::Asc => items.skip(offset).take(self.size()).collect(),
            Order::Desc => items.rev().skip(offset).take(self.size()).collect(),
        }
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
    let (chain, branch, references) = read_index(state, owner, |entries| {
        let entries = match filter {
            OutputFilter::All => paging.select_page(entries.iter()),
            _ => entries.iter().collect(),
        };
        entries.into_iter().map(|entry| entry.reference).collect()
    })?;
    let ledger = &chain.view.tip().ledger;
    let resolve_output = |reference| {
        Some(ListedOutput {
            reference,
            output: ledger.get_output(&reference)?,
            is_pending: false,
        })
    };
    let references = references.into_iter();
    Ok(match filter {
        OutputFilter::All => references.filter_map(resolve_output).collect(),
        OutputFilter::Asset(asset) => {
            let outputs = references.filter_map(resolve_output);
            paging
                .select_page(outputs.filter(|listed| listed.output.value().get_quantity(asset) > 0))
        }
        OutputFilter::WithPending => {
            let (references, mut created) = apply_pending(&chain, &branch, owner, references)?;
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

/// Brings the index to the current tip, so that a client that saw a transaction included also sees
/// its outputs, and applies `select` to the entries of `owner`.
fn read_index<'a>(
    state: &'a ApiState,
    owner: &Owner,
    select: impl Fn(&[Entry]) -> Vec<OutputReference>,
) -> ApiResult<(Chain<'a>, Arc<BranchView>, Vec<OutputReference>)> {
    loop {
        let mut index = state.address_index.lock();
        let view = state.get_synced_view()?;
        let chain = Chain::new(state, view.chain)?;
        if index.has_provisional_positions && chain.gap.is_empty() {
            *index = AddressIndex::default();
        }
        index.follow_chain(&chain.view);
        let unknown_ids = match index.get_entries(owner) {
            Ok(entries) => return Ok((chain, view.branch, select(&entries))),
            Err(ids) => ids,
        };
        drop(index);
        let find_position = |id| {
            Ok((
                id,
                chain
                    .locate_transaction(&id)?
                    .map_or(Position::GENESIS, Position::from),
            ))
        };
        let positions = unknown_ids
            .into_iter()
            .map(find_position)
            .collect::<ApiResult<_>>()?;
        let mut index = state.address_index.lock();
        index.has_provisional_positions |= !chain.gap.is_empty();
        index.set_positions(owner, &positions);
    }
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

/// Updates the address index at every block, so that queries rarely have to.
pub async fn maintain_indexes(state: Arc<ApiState>) {
    let mut receiver = state.view.subscribe();
    receiver.mark_changed();
    while receiver.changed().await.is_ok() {
        let state = state.clone();
        let update = tokio::task::spawn_blocking(move || {
            let mut index = state.address_index.lock();
            // While the node catches up, an old view would keep a second UTxO set in memory.
            let view = state
                .get_synced_view()
                .inspect_err(|_| {
                    *index = AddressIndex::default();
                })?
                .chain;
            if index.is_built() {
                index.follow_chain(&view);
            }
            ApiResult::Ok(())
        });
        // After a failure, the next query or change of the view repeats the update.
        drop(update.await);
    }
}
