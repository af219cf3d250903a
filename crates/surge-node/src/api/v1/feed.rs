//! The stream of the transactions that touch given addresses, credentials or assets.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use surge_consensus::{BlockHash, Height};
use surge_crypto::Hash28;
use surge_ledger::{AssetId, Output, TransactionId, VerifiedTransaction};
use utoipa::{IntoParams, ToSchema};

use crate::api::access::Client;
use crate::api::chain::Chain;
use crate::api::cursor::CursorStep;
use crate::api::error::{ApiError, ApiResult};
use crate::api::events::{EventFormat, stream_events};
use crate::api::history::{Term, enable_history};
use crate::api::owner::parse_owner;
use crate::api::quantity::Quantity;
use crate::api::routes::SharedState;
use crate::api::scripts::get_inline_datum;
use crate::api::state::{ApiState, QueryClass};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FeedQuery {
    /// Comma-separated addresses, stake addresses, and payment credentials (`addr_vkh`, `script`).
    addresses: Option<String>,
    /// Comma-separated units: a policy id followed by an asset name.
    assets: Option<String>,
    /// Comma-separated policy ids.
    policies: Option<String>,
    /// The first block of the feed. By default, the oldest unconfirmed block.
    from_height: Option<u64>,
    /// Sends transactions only once they are final, in `confirmation` events, and no rollback.
    #[serde(default)]
    confirmed: bool,
    /// Adds the bytes of each transaction.
    #[serde(default)]
    cbor: bool,
}

/// Extends the filter of the query string, whose length is limited.
#[derive(Default, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FeedFilter {
    addresses: Vec<String>,
    assets: Vec<String>,
    policies: Vec<String>,
}

/// A `block`, `confirmation` or `rollback`. The feed omits the blocks without a matching transaction.
#[derive(Serialize, ToSchema)]
struct FeedEvent {
    r#type: &'static str,
    height: u64,
    #[schema(value_type = String)]
    hash: BlockHash,
    /// In ledger order. Present in the first event about a block.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    transactions: Vec<FeedTransaction>,
}

#[derive(Serialize, ToSchema)]
struct FeedTransaction {
    #[schema(value_type = String)]
    id: TransactionId,
    /// `included` in a `block` event and `confirmed` in a `confirmation`, or `failed` in either.
    /// A failed transaction spends only its collateral, and creates only its collateral return.
    status: &'static str,
    /// All outputs that it spends, as `id#index`.
    inputs: Vec<String>,
    /// The outputs that match the filter.
    outputs: Vec<FeedOutput>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cbor: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct FeedOutput {
    index: u16,
    address: String,
    lovelace: Quantity,
    assets: std::collections::BTreeMap<String, Quantity>,
    #[serde(skip_serializing_if = "Option::is_none")]
    inline_datum: Option<String>,
}

/// Streams the transactions that match any element of the filter, as server-sent events.
#[utoipa::path(
    get,
    path = "/v1/feed",
    params(FeedQuery, ("Last-Event-ID" = Option<String>, Header, description = "Resumes after this event of any node")),
    responses((status = 200, body = FeedEvent, content_type = "text/event-stream"))
)]
pub async fn get_feed(
    state: SharedState,
    client: Extension<Client>,
    query: Query<FeedQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    post_feed(state, client, query, headers, Json(FeedFilter::default())).await
}

/// Streams the feed of a filter that is too long for a URL.
#[utoipa::path(
    post,
    path = "/v1/feed",
    params(FeedQuery),
    request_body = FeedFilter,
    responses((status = 200, body = FeedEvent, content_type = "text/event-stream"))
)]
pub async fn post_feed(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Query(query): Query<FeedQuery>,
    headers: HeaderMap,
    Json(filter): Json<FeedFilter>,
) -> ApiResult<Response> {
    let from_height = query.from_height;
    let create_feed = move |state: &ApiState| {
        let feed = Feed::new(state, &query, &filter)?;
        enable_history(state, &client).map(|()| feed)
    };
    let feed = state
        .clone()
        .run_blocking(QueryClass::History, create_feed)
        .await?;
    stream_events(state, &headers, from_height, feed).await
}

struct Feed {
    /// Sorted hashes.
    terms: Vec<Hash28>,
    is_confirmed_only: bool,
    includes_cbor: bool,
}

fn iter_elements<'a>(
    text: &'a Option<String>,
    list: &'a [String],
) -> impl Iterator<Item = &'a str> {
    text.iter()
        .flat_map(|text| text.split(','))
        .chain(list.iter().map(String::as_str))
}

impl Feed {
    fn new(state: &ApiState, query: &FeedQuery, filter: &FeedFilter) -> ApiResult<Self> {
        let mut terms = Vec::new();
        for text in iter_elements(&query.addresses, &filter.addresses) {
            terms.push(parse_owner(state, text)?.into());
        }
        for text in iter_elements(&query.assets, &filter.assets) {
            terms.push(Term::Asset(parse_element::<AssetId>("asset", text)?));
        }
        for text in iter_elements(&query.policies, &filter.policies) {
            terms.push(Term::Policy(parse_element("policy", text)?));
        }
        if terms.is_empty() {
            return Err(ApiError::bad_request(
                "the filter needs `addresses`, `assets` or `policies`",
            ));
        }
        let mut terms = Vec::from_iter(terms.iter().map(Term::compute_hash));
        terms.sort_unstable();
        Ok(Self {
            terms,
            is_confirmed_only: query.confirmed,
            includes_cbor: query.cbor,
        })
    }

    fn matches_output(&self, output: &Output) -> bool {
        let asset_terms = output
            .value()
            .assets
            .into_keys()
            .flat_map(Term::list_for_asset);
        let mut terms = Term::iter_for_address(output.address()).chain(asset_terms);
        terms.any(|term| self.terms.binary_search(&term.compute_hash()).is_ok())
    }

    fn describe_transaction(&self, transaction: Arc<VerifiedTransaction>) -> FeedTransaction {
        let outputs = transaction
            .iter_outputs()
            .map(|(reference, output)| (reference.index, output.to_output()));
        let outputs = outputs
            .filter(|(_, output)| self.matches_output(output))
            .map(|(index, output)| FeedOutput {
                index,
                address: output.address().to_string(),
                lovelace: output.coin().into(),
                assets: output
                    .value()
                    .assets
                    .into_iter()
                    .map(|(asset, quantity)| (asset.to_string(), quantity.into()))
                    .collect(),
                inline_datum: get_inline_datum(&output).map(hex::encode),
            });
        FeedTransaction {
            id: transaction.id(),
            status: match (transaction.is_valid(), self.is_confirmed_only) {
                (false, _) => "failed",
                (true, false) => "included",
                (true, true) => "confirmed",
            },
            inputs: transaction
                .inputs()
                .iter()
                .map(ToString::to_string)
                .collect(),
            outputs: outputs.collect(),
            cbor: self.includes_cbor.then(|| hex::encode(transaction.bytes())),
        }
    }
}

fn parse_element<T: std::str::FromStr<Err: std::fmt::Display>>(
    name: &str,
    text: &str,
) -> ApiResult<T> {
    text.parse()
        .map_err(|error| ApiError::bad_request(format!("invalid {name} `{text}`: {error}")))
}

impl EventFormat for Feed {
    const QUERY_CLASS: QueryClass = QueryClass::History;

    fn check_start(&self, chain: &Chain, height: Height) -> ApiResult<()> {
        match chain.read_history() {
            Ok(history) => history.require_unpruned_matches(&self.terms, height),
            // While the index is being built, the stream waits for it.
            Err(error) if error.status == StatusCode::SERVICE_UNAVAILABLE => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn describe_step(&self, chain: &Chain, step: CursorStep) -> ApiResult<Option<Value>> {
        let (r#type, point, has_transactions) = match step {
            CursorStep::Confirmation(point) => ("confirmation", point, self.is_confirmed_only),
            _ if self.is_confirmed_only => return Ok(None),
            CursorStep::Block { point, .. } => ("block", point, true),
            CursorStep::Rollback(point) => ("rollback", point, false),
        };
        let mut event = FeedEvent {
            r#type,
            height: point.height,
            hash: point.hash,
            transactions: Vec::new(),
        };
        if !matches!(step, CursorStep::Rollback(_)) {
            let history = chain.read_history()?;
            history.require_height(point.height)?;
            let indexes = history.search_block(point, &self.terms)?;
            if indexes.is_empty() {
                return Ok(None);
            }
            if has_transactions {
                let transactions =
                    chain.select_transactions(&chain.get_block(point.height)?, &indexes)?;
                event.transactions.extend(
                    transactions
                        .into_iter()
                        .map(|transaction| self.describe_transaction(transaction)),
                );
            }
        }
        Ok(Some(json!(event)))
    }
}
