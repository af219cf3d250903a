//! The ledger state at the tip: outputs, parameters and stake.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::Deserialize;
use surge_consensus::{Committee, Parameters};
use surge_ledger::{PoolId, RewardAddress};
use utoipa::IntoParams;

use crate::base_url::BaseUrlOptions;
use crate::chain::{BlockSelector, Chain};
use crate::chunked_text::{ChunkedText, LazyArray};
use crate::error::{ApiError, ApiResult};
use crate::outputs::{ListedOutput, OutputSource, list_outputs};
use crate::owner::{parse_account, parse_owner};
use crate::paths::AddressPath;
use crate::routes::SharedState;
use crate::scripts::get_inline_datum;
use crate::state::QueryClass;
use crate::types::{Account, CommitteeReport, CommitteeSeat, Fees, HexBytes, Pool, UnspentOutput};

const MAX_PAGE_SIZE: usize = 1_000;

type Paging = crate::paging::Paging<MAX_PAGE_SIZE>;

impl From<&ListedOutput> for UnspentOutput {
    fn from(
        ListedOutput {
            reference,
            output,
            is_pending,
        }: &ListedOutput,
    ) -> Self {
        let assets = output.value().assets.into_iter();
        Self {
            transaction_id: reference.transaction_id,
            index: reference.index,
            address: output.address().to_string(),
            lovelace: output.coin(),
            assets: assets
                .map(|(asset, quantity)| (asset.to_string(), quantity))
                .collect(),
            inline_datum: get_inline_datum(output).map(hex::encode),
            reference_script_hash: output.reference_script_hash(),
            cbor: HexBytes(output.bytes().to_vec()),
            pending: *is_pending,
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct OutputQuery {
    /// Also applies the network's pending transactions and the uncommitted endorser blocks.
    #[serde(default)]
    pending: bool,
    /// Lists the outputs as of this height or hash, from the confirmed block to the tip.
    #[param(value_type = Option<String>)]
    block: Option<BlockSelector>,
}

/// Lists the unspent outputs of an address in chain order. The header `Surge-Block` names the block
/// that the page reflects. Under the prefix `/by-reference`, the list is sorted by reference instead.
///
/// The pages of one `block` form one list, even from different nodes. A block below the confirmed
/// one gets 410.
///
/// Of two pending transactions that conflict, `pending` applies the one in an endorser block, else
/// the one that this node admitted, else either. It validates the address's pending transactions
/// for each request, so a batcher should use `/v1/feed/pending`.
#[utoipa::path(get, path = "/v1/addresses/{address}/utxos", params(AddressPath, Paging, OutputQuery), responses((status = 200, body = Vec<UnspentOutput>)))]
pub async fn list_unspent_outputs(
    State(state): SharedState,
    Extension(options): Extension<BaseUrlOptions>,
    Path(path): Path<AddressPath>,
    Query(paging): Query<Paging>,
    Query(query): Query<OutputQuery>,
) -> ApiResult<Response> {
    let key = parse_owner(&state, &path.address)?;
    let selector = query.block.unwrap_or(BlockSelector::Latest);
    let source = match (query.pending, query.block) {
        (false, _) => OutputSource::Block(selector),
        (true, None) => OutputSource::Pending,
        (true, Some(_)) => {
            return Err(ApiError::bad_request(
                "`pending` and `block` exclude each other",
            ));
        }
    };
    let (quota, order) = (state.get_request_quota(), options.listing_order);
    let create_page = move |chain: &Chain| {
        let Some((hash, outputs)) = list_outputs(chain, order, source, &key, None, paging)? else {
            return Ok(None);
        };
        let mut text = ChunkedText::default();
        text.append_array(LazyArray::new(
            outputs,
            |listed| listed.output.bytes().len(),
            |listed| UnspentOutput::from(listed),
        ));
        let response = text.into_json_response(quota, QueryClass::Address);
        let headers = [("surge-block", hash.to_string())];
        Ok(Some((headers, response).into_response()))
    };
    state.query_page(QueryClass::Address, create_page).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ParameterQuery {
    /// A future slot, such as a transaction's TTL. Parameters are known one epoch ahead.
    #[serde(default)]
    slot: u64,
}

/// Returns the parameters of the current epoch or at `slot`, in the format of the genesis file.
#[utoipa::path(get, path = "/v1/parameters", params(ParameterQuery), responses((status = 200, body = Object)))]
pub async fn get_parameters(
    State(state): SharedState,
    Query(query): Query<ParameterQuery>,
) -> ApiResult<Json<Arc<Parameters>>> {
    let (chain, slot) = (
        state.get_synced_view()?.chain,
        query.slot.max(state.get_current_slot()),
    );
    Ok(Json(
        chain
            .tip()
            .praos
            .get_parameters(&state.config, slot)
            .clone(),
    ))
}

/// Returns the minimum fee and the fee that currently lands in time.
///
/// For a transaction with scripts, certificates, withdrawals or large inputs, the surplus per byte
/// is the greatest of those that apply:
///
/// | Transaction | Surplus |
/// |---|---|
/// | Any | The lesser of `recommended_surplus_per_byte` and `recommended_fee_per_byte - min_fee_per_byte` |
/// | It runs Plutus scripts | `recommended_surplus_per_byte` |
/// | It has a certificate, a pool update or a withdrawal above zero | `recommended_ranking_surplus_per_byte` |
#[utoipa::path(get, path = "/v1/fees", responses((status = 200, body = Fees)))]
pub async fn get_fees(State(state): SharedState) -> ApiResult<Json<Fees>> {
    state.get_fees().map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CommitteeQuery {
    /// The tip's snapshot by default.
    snapshot_index: Option<u64>,
}

/// Returns the voting committee of a stake snapshot.
#[utoipa::path(get, path = "/v1/committee", params(CommitteeQuery), responses((status = 200, body = CommitteeReport)))]
pub async fn get_committee(
    State(state): SharedState,
    Query(query): Query<CommitteeQuery>,
) -> ApiResult<Json<CommitteeReport>> {
    let create_report = move |chain: &Chain| {
        let snapshot_index = query
            .snapshot_index
            .unwrap_or(chain.view.tip().praos.context().snapshot_index);
        let committee = find_committee(chain, snapshot_index)?;
        let seats = committee.seats().iter().map(|seat| CommitteeSeat {
            pool_id: seat.pool_id,
            stake: seat.stake,
            voting_key: seat.voting_key,
        });
        Ok(Json(CommitteeReport {
            snapshot_index,
            total_stake: committee.total_stake(),
            seats: seats.collect(),
        }))
    };
    state.query_chain(QueryClass::Bulk, create_report).await
}

fn find_committee(chain: &Chain, snapshot_index: u64) -> ApiResult<Arc<Committee>> {
    let mut blocks = chain.view.unconfirmed.iter().chain([&chain.view.confirmed]);
    if let Some(committee) = blocks.find_map(|block| block.praos.get_committee(snapshot_index)) {
        return Ok(committee);
    }
    let committee = (chain.store).get_committee(&chain.state.config, snapshot_index)?;
    committee.map(Arc::new).ok_or_else(|| {
        match snapshot_index < chain.view.confirmed.praos.context().snapshot_index {
            true => {
                ApiError::unavailable(format!("this node lacks stake snapshot {snapshot_index}"))
            }
            false => {
                ApiError::not_found(format!("the chain has no stake snapshot {snapshot_index}"))
            }
        }
    })
}

/// Returns a registered pool.
#[utoipa::path(get, path = "/v1/pools/{id}", params(("id" = String, Path, description = "The pool's id, in hexadecimal or bech32")), responses((status = 200, body = Pool)))]
pub async fn get_pool(State(state): SharedState, Path(id): Path<String>) -> ApiResult<Json<Pool>> {
    let id = PoolId::parse_text(&id).map_err(ApiError::bad_request)?;
    let describe_pool = move |chain: &Chain| {
        let pool = chain.get_current_ledger()?.get_pool(&id);
        let pool =
            pool.ok_or_else(|| ApiError::not_found(format!("pool {id} is not registered")))?;
        let margin = pool.parameters.margin;
        let context = chain.state.get_epoch_context()?;
        let active = context.stake.get_pool(&id);
        Ok(Json(Pool {
            id,
            live_stake: pool.live.stake,
            active_stake: active.map_or(0, |active| active.stake),
            active_vrf_key_hash: active.map(|active| active.vrf_key_hash),
            vrf_key_hash: Some(
                pool.pending_parameters
                    .as_ref()
                    .unwrap_or(&pool.parameters)
                    .vrf_key_hash,
            ),
            node_key: pool.live.node_key,
            voting_key: pool.live.voting_key,
            reward_address: RewardAddress {
                // The state hash covers the stored id, which is 0 for every pool of the genesis.
                network_id: chain.state.get_network_id(),
                ..pool.parameters.reward_address
            }
            .to_string(),
            pledge: pool.parameters.pledge,
            cost: pool.parameters.cost,
            margin: margin.numerator as f64 / margin.denominator as f64,
            operational_certificate_counter: chain.view.tip().praos.get_counter(&id),
            delegator_count: pool.delegator_count,
            block_count: pool.block_count,
            retirement_epoch: pool.retirement_epoch,
        }))
    };
    state.query_chain(QueryClass::Bulk, describe_pool).await
}

/// Returns a registered stake account.
#[utoipa::path(get, path = "/v1/accounts/{address}", params(("address" = String, Path, description = "A bech32 stake address")), responses((status = 200, body = Account)))]
pub async fn get_account(
    State(state): SharedState,
    Path(address): Path<String>,
) -> ApiResult<Json<Account>> {
    let credential = parse_account(&state, &address)?;
    let describe_account = move |chain: &Chain| {
        let account = chain.get_current_ledger()?.get_account(&credential);
        let account = account
            .ok_or_else(|| ApiError::not_found(format!("account {address} is not registered")))?;
        Ok(Json(Account {
            deposit: account.deposit,
            stake: account.stake,
            rewards: account.rewards,
            pool_id: account.pool_id,
        }))
    };
    state.query_chain(QueryClass::Bulk, describe_account).await
}

#[cfg(test)]
mod tests {
    use surge_consensus::Timestamp;
    use surge_core::{Metric, Readiness};
    use surge_protocol::Notification;

    use super::*;
    use crate::testing::create_state;

    #[tokio::test]
    async fn each_recommended_fee_follows_its_metric() {
        let (state, _network, _directory) = create_state();
        let notification = Notification::ReadinessChanged(Readiness::new([]));
        state.handle_notification(Timestamp::from_secs(7), notification);
        state.metrics.set_protocol_metrics(vec![
            Metric::new("mempool_fee_per_byte", "", 1_000),
            Metric::new("mempool_surplus_per_byte", "", 2_000),
            Metric::new("mempool_ranking_surplus_per_byte", "", 3_000),
        ]);
        let Json(fees) = get_fees(State(state)).await.unwrap();
        assert_eq!(
            fees.recommended_fee_per_byte,
            1_000 + fees.min_fee_constant.div_ceil(190)
        );
        assert_eq!(fees.recommended_surplus_per_byte, 2_000);
        assert_eq!(fees.recommended_ranking_surplus_per_byte, 3_000);
    }
}
