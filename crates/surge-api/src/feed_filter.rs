//! The filter and the outputs that the feed of blocks and the pending feed have in common.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use surge_crypto::Hash28;
use surge_ledger::{AssetId, Output, VerifiedTransaction};
use utoipa::{IntoParams, ToSchema};

use super::ApiState;
use super::error::{ApiError, ApiResult};
use super::history::Term;
use super::owner::parse_owner;
use super::quantity::{self, Quantity};
use super::scripts::get_inline_datum;

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FilterQuery {
    /// Comma-separated addresses, stake addresses, and payment credentials (`addr_vkh`, `script`).
    addresses: Option<String>,
    /// Comma-separated units: a policy id followed by an asset name.
    assets: Option<String>,
    /// Comma-separated policy ids.
    policies: Option<String>,
    /// Adds the bytes of each transaction.
    #[serde(default)]
    pub cbor: bool,
}

/// Extends the filter of the query string, whose length is limited.
#[derive(Default, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FeedFilter {
    pub addresses: Vec<String>,
    pub assets: Vec<String>,
    pub policies: Vec<String>,
}

/// An output in an event of a feed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FeedOutput {
    pub index: u16,
    pub address: String,
    #[serde(with = "quantity")]
    #[schema(value_type = Quantity)]
    pub lovelace: u64,
    #[serde(with = "quantity::map")]
    #[schema(value_type = BTreeMap<String, Quantity>)]
    pub assets: BTreeMap<String, u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub inline_datum: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub reference_script_hash: Option<surge_crypto::Hash28>,
}

/// Returns the outputs that `transaction` spends, as `id#index`.
pub fn list_inputs(transaction: &VerifiedTransaction) -> Vec<String> {
    Vec::from_iter(transaction.inputs().iter().map(ToString::to_string))
}

impl FeedOutput {
    pub(super) fn list_outputs(transaction: &VerifiedTransaction) -> Vec<Self> {
        (transaction.iter_outputs())
            .map(|(reference, output)| Self::new(reference.index, &output.to_output()))
            .collect()
    }

    pub(super) fn new(index: u16, output: &Output) -> Self {
        let assets = output.value().assets.into_iter();
        Self {
            index,
            address: output.address().to_string(),
            lovelace: output.coin(),
            assets: BTreeMap::from_iter(
                assets.map(|(asset, quantity)| (asset.to_string(), quantity)),
            ),
            inline_datum: get_inline_datum(output).map(hex::encode),
            reference_script_hash: output.reference_script_hash(),
        }
    }
}

/// The sorted, distinct hashes of the terms of which a transaction must match one.
pub struct Filter(Vec<Hash28>);

impl Filter {
    pub fn parse(state: &ApiState, query: &FilterQuery, body: &FeedFilter) -> ApiResult<Self> {
        let mut terms = Vec::new();
        for text in iter_elements(&query.addresses, &body.addresses) {
            terms.push(parse_owner(state, text)?.into());
        }
        for text in iter_elements(&query.assets, &body.assets) {
            terms.push(Term::Asset(parse_element::<AssetId>("asset", text)?));
        }
        for text in iter_elements(&query.policies, &body.policies) {
            terms.push(Term::Policy(parse_element("policy", text)?));
        }
        if terms.is_empty() {
            return Err(ApiError::bad_request(
                "the filter needs `addresses`, `assets` or `policies`",
            ));
        }
        let mut terms = Vec::from_iter(terms.iter().map(Term::compute_hash));
        terms.sort_unstable();
        terms.dedup();
        Ok(Self(terms))
    }

    pub fn terms(&self) -> &[Hash28] {
        &self.0
    }

    pub fn matches_output(&self, output: &Output) -> bool {
        let asset_terms = (output.value().assets.into_keys()).flat_map(Term::list_for_asset);
        let mut terms = Term::iter_for_address(output.address()).chain(asset_terms);
        terms.any(|term| self.0.binary_search(&term.compute_hash()).is_ok())
    }
}

fn iter_elements<'a>(
    text: &'a Option<String>,
    list: &'a [String],
) -> impl Iterator<Item = &'a str> {
    text.iter()
        .flat_map(|text| text.split(','))
        .chain(list.iter().map(String::as_str))
}

fn parse_element<T: std::str::FromStr<Err: std::fmt::Display>>(
    name: &str,
    text: &str,
) -> ApiResult<T> {
    text.parse()
        .map_err(|error| ApiError::bad_request(format!("invalid {name} `{text}`: {error}")))
}
