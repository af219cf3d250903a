//! The outputs that match a pattern.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use foldhash::HashMap;
use itertools::Itertools;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use surge_consensus::BlockHash;
use surge_core::TransactionLocation;
use surge_crypto::{Hash28, Hash32};
use surge_ledger::{Address, Datum, Output, OutputReference, Slot, TransactionId};
use utoipa::IntoParams;

use super::ScriptDescription;
use super::pattern::Pattern;
use crate::ApiState;
use crate::access::Client;
use crate::chain::Chain;
use crate::chunked_text::{ChunkedText, LazyArray};
use crate::error::{ApiError, ApiResult};
use crate::outputs::{collect_unpaged, iter_unspent_entries};
use crate::routes::SharedState;
use crate::scripts::{find_included_datum, get_inline_datum};
use crate::state::QueryClass;
use crate::types::HexBytes;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct MatchQuery {
    /// A flag. Only the pattern of a transaction can omit it.
    #[param(value_type = Option<String>)]
    unspent: Option<IgnoredAny>,
    /// A flag. Adds `datum` and `script`.
    #[param(value_type = Option<String>)]
    resolve_hashes: Option<IgnoredAny>,
    #[param(value_type = Option<String>)]
    policy_id: Option<Hash28>,
    /// Needs `policy_id`.
    #[param(value_type = Option<String>)]
    asset_name: Option<HexBytes>,
    #[param(value_type = Option<String>)]
    transaction_id: Option<TransactionId>,
    output_index: Option<u16>,
    /// `most_recent_first`, the default, or `oldest_first`.
    #[serde(default)]
    #[param(value_type = Option<String>)]
    order: Order,
}

#[derive(Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Order {
    #[default]
    MostRecentFirst,
    OldestFirst,
}

impl MatchQuery {
    fn matches_output(&self, reference: &OutputReference, output: &Output) -> bool {
        let has_asset = |policy| {
            output.value().assets.keys().any(|asset| {
                asset.policy == policy
                    && (self.asset_name.as_ref()).is_none_or(|name| name.0 == asset.name)
            })
        };
        self.transaction_id
            .is_none_or(|id| id == reference.transaction_id)
            && self
                .output_index
                .is_none_or(|index| index == reference.index)
            && self.policy_id.is_none_or(has_asset)
    }
}

/// Lists the outputs at the tip that match an address, `POLICY.NAME`, `INDEX@TRANSACTION` or `*@TRANSACTION`.
///
/// A stake address is also a pattern. Only the patterns with a transaction work without `unspent`,
/// and their `spent_at` has no `input_index` or `redeemer`. Other patterns answer 501. For spent
/// outputs by address, Kupo itself would have to follow this node's Ogmios, which has not been
/// tested.
///
/// There are no pages: above 32 MiB of outputs, the route answers 413. `resolve_hashes` reads the
/// history index for a datum hash.
#[utoipa::path(get, path = "/matches/{pattern}", tag = "kupo", params(("pattern" = String, Path), MatchQuery), responses((status = 200, body = Vec<Object>)))]
pub async fn list_matches(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(pattern): Path<String>,
    Query(query): Query<MatchQuery>,
) -> ApiResult<Response> {
    let pattern = Pattern::parse(&state, &pattern)?;
    query_matches(state, client, pattern, query).await
}

/// Lists the unspent outputs with a payment and a stake credential, of which one may be `*`.
#[utoipa::path(get, path = "/matches/{pattern}/{stake}", tag = "kupo", params(("pattern" = String, Path), ("stake" = String, Path), MatchQuery), responses((status = 200, body = Vec<Object>)))]
pub async fn list_credential_matches(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path((payment, stake)): Path<(String, String)>,
    Query(query): Query<MatchQuery>,
) -> ApiResult<Response> {
    query_matches(
        state,
        client,
        Pattern::parse_credentials(&payment, &stake)?,
        query,
    )
    .await
}

async fn query_matches(
    state: Arc<ApiState>,
    client: Client,
    pattern: Pattern,
    query: MatchQuery,
) -> ApiResult<Response> {
    if query.asset_name.is_some() && query.policy_id.is_none() {
        return Err(ApiError::bad_request("`asset_name` needs `policy_id`"));
    }
    let quota = state.get_request_quota();
    let create_response = move |chain: &Chain| {
        let mut matches = find_matches(chain, pattern, &query)?;
        if query.order == Order::MostRecentFirst {
            matches.reverse();
        }
        let resolves_hashes = query.resolve_hashes.is_some();
        if resolves_hashes {
            resolve_datums(chain, &client, &mut matches)?;
        }
        let mut text = ChunkedText::default();
        text.append_array(LazyArray::new(
            matches,
            |found| found.output.bytes().len() + found.hashed_datum.as_ref().map_or(0, Bytes::len),
            move |found| found.describe_match(resolves_hashes),
        ));
        let slot = [("x-most-recent-checkpoint", chain.view.tip().slot)];
        Ok((slot, text.into_json_response(quota, QueryClass::Address)).into_response())
    };
    state
        .query_chain(QueryClass::Address, create_response)
        .await
}

/// Returns the matches in chain order.
fn find_matches(chain: &Chain, pattern: Pattern, query: &MatchQuery) -> ApiResult<Vec<Match>> {
    let tip = chain.get_verified_tip()?;
    let is_match =
        |(reference, output): &(OutputReference, Output)| query.matches_output(reference, output);
    let (outputs, spenders) = match (pattern, query.unspent) {
        (Pattern::Keys { keys, stake_hash }, Some(_)) => {
            let outputs = (keys.iter().flat_map(|key| iter_unspent_entries(tip, key))).filter(
                |(_, output)| {
                    stake_hash.is_none()
                        || output.stake_credential().map(|stake| stake.hash()) == stake_hash
                },
            );
            (collect_unpaged(outputs.filter(is_match))?, BTreeMap::new())
        }
        (Pattern::Keys { .. }, None) => {
            let message =
                "this node lists spent outputs only by transaction; add the flag `unspent`";
            return Err(ApiError::new(StatusCode::NOT_IMPLEMENTED, message));
        }
        (Pattern::Transaction(id, index), unspent) => {
            let mut outputs = list_transaction_outputs(chain, id, unspent.is_some())?;
            outputs.retain(|entry| {
                index.is_none_or(|index| index == entry.0.index) && is_match(entry)
            });
            let spenders = match unspent.is_some() || outputs.is_empty() {
                true => BTreeMap::new(),
                false => chain.find_spenders(id, outputs.iter().map(|entry| entry.0.index))?,
            };
            (outputs, spenders)
        }
    };
    let mut creations = HashMap::default();
    let mut matches = Vec::with_capacity(outputs.len());
    for (reference, output) in outputs {
        let id = reference.transaction_id;
        let (location, created_at) = match creations.get(&id) {
            Some(creation) => *creation,
            None => *creations.entry(id).or_insert(describe_location(
                chain,
                id,
                chain.locate_creator(&reference)?,
            )?),
        };
        let spent_at = spenders.get(&reference.index).map(|&transaction_id| {
            let location = chain.locate_transaction(&transaction_id)?;
            let (_, point) = describe_location(chain, transaction_id, location)?;
            ApiResult::Ok(Box::new(SpentAt {
                point,
                transaction_id,
                input_index: (),
                redeemer: (),
            }))
        });
        matches.push(Match {
            reference,
            output,
            location,
            created_at,
            spent_at: spent_at.transpose()?,
            hashed_datum: None,
        });
    }
    matches.sort_unstable_by_key(|found| {
        (found.location.height, found.location.index, found.reference)
    });
    Ok(matches)
}

fn list_transaction_outputs(
    chain: &Chain,
    id: TransactionId,
    is_unspent_only: bool,
) -> ApiResult<Vec<(OutputReference, Output)>> {
    let mut outputs = Vec::from_iter(chain.state.genesis.iter_outputs(id));
    if outputs.is_empty() {
        outputs = match chain.get_transaction(&id) {
            Ok((transaction, _)) => (transaction.iter_outputs())
                .map(|(reference, output)| (reference, output.to_output()))
                .collect(),
            Err(error) if error.status == StatusCode::NOT_FOUND => Vec::new(),
            Err(error) if error.status == StatusCode::GONE && is_unspent_only => {
                crate::scripts::iter_unspent_outputs(&chain.view.tip().ledger, id).collect()
            }
            Err(error) => return Err(error),
        };
    }
    if is_unspent_only {
        let get_output = chain.view.tip().ledger.create_output_lookup();
        outputs.retain(|(reference, _)| get_output(reference).is_some());
    }
    Ok(outputs)
}

/// Adds the block's point to the `location` of transaction `id`, which is on the chain.
fn describe_location(
    chain: &Chain,
    id: TransactionId,
    location: Option<TransactionLocation>,
) -> ApiResult<(TransactionLocation, Point)> {
    let location = location.ok_or_else(|| {
        ApiError::unavailable(format!("this node has not indexed transaction {id} yet"))
    })?;
    let record = chain.get_cached_block(location.height)?;
    let point = Point {
        slot_no: record.slot(),
        header_hash: record.block.hash,
    };
    Ok((location, point))
}

fn resolve_datums(chain: &Chain, client: &Client, matches: &mut [Match]) -> ApiResult<()> {
    let get_hash = |found: &Match| match found.output.datum()? {
        Datum::Hash(hash) => Some(hash),
        Datum::Inline(_) => None,
    };
    let datums: HashMap<_, _> = (matches.iter().filter_map(get_hash).unique())
        .map(|hash| match find_included_datum(chain, client, hash) {
            // As in a Kupo that has not seen the transaction with the datum.
            Err(error) if error.status == StatusCode::GONE => Ok((hash, None)),
            result => result.map(|datum| (hash, datum)),
        })
        .try_collect()?;
    for found in matches {
        found.hashed_datum = get_hash(found).and_then(|hash| datums[&hash].clone());
    }
    Ok(())
}

struct Match {
    reference: OutputReference,
    output: Output,
    location: TransactionLocation,
    created_at: Point,
    spent_at: Option<Box<SpentAt>>,
    hashed_datum: Option<Bytes>,
}

#[derive(Clone, Copy, Serialize)]
struct Point {
    slot_no: Slot,
    header_hash: BlockHash,
}

#[derive(Clone, Serialize)]
struct SpentAt {
    #[serde(flatten)]
    point: Point,
    transaction_id: TransactionId,
    input_index: (),
    redeemer: (),
}

#[derive(Serialize)]
struct MatchDescription {
    transaction_index: u32,
    transaction_id: TransactionId,
    output_index: u16,
    address: Address,
    value: ValueDescription,
    datum_hash: Option<Hash32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    datum_type: Option<&'static str>,
    script_hash: Option<Hash28>,
    #[serde(flatten)]
    resolved: Option<ResolvedHashes>,
    created_at: Point,
    spent_at: Option<Box<SpentAt>>,
}

#[derive(Serialize)]
struct ValueDescription {
    coins: u64,
    assets: BTreeMap<String, u64>,
}

#[derive(Serialize)]
struct ResolvedHashes {
    datum: Option<String>,
    script: Option<ScriptDescription>,
}

impl Match {
    fn describe_match(&self, resolves_hashes: bool) -> MatchDescription {
        let output = &self.output;
        let assets = output.value().assets.into_iter().map(|(asset, quantity)| {
            let unit = match asset.name.is_empty() {
                true => asset.policy.to_string(),
                false => format!("{}.{}", asset.policy, const_hex::encode(asset.name)),
            };
            (unit, quantity)
        });
        MatchDescription {
            transaction_index: self.location.index,
            transaction_id: self.reference.transaction_id,
            output_index: self.reference.index,
            address: output.address(),
            value: ValueDescription {
                coins: output.coin(),
                assets: assets.collect(),
            },
            datum_hash: output.datum().map(|datum| datum.hash()),
            datum_type: output.datum().map(|datum| match datum {
                Datum::Hash(_) => "hash",
                Datum::Inline(_) => "inline",
            }),
            script_hash: output.reference_script_hash(),
            resolved: resolves_hashes.then(|| ResolvedHashes {
                datum: (get_inline_datum(output).or(self.hashed_datum.as_deref()))
                    .map(const_hex::encode),
                script: (output.reference_script())
                    .map(|script| ScriptDescription::new(script.language, script.bytes)),
            }),
            created_at: self.created_at,
            spent_at: self.spent_at.clone(),
        }
    }
}
