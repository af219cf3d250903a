//! Queries on the ledger state at the tip, or at an acquired block.

use std::sync::Arc;

use axum::http::StatusCode;
use itertools::Itertools;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::{Value, json};
use surge_consensus::{AppliedBlock, BlockHash, EpochContext};
use surge_crypto::Hash28;
use surge_ledger::{
    Credential, LedgerState, Output, OutputKey, OutputReference, PoolId, RewardAddress, Slot,
};

use super::certificate::remove_nulls;
use super::format::{
    Ada, Id, OutputDescription, Point, Reference, describe_tip, format_pool_id, format_ratio,
    get_credential_origin,
};
use super::parameters::{
    add_surplus, describe_era_start, describe_eras, describe_genesis, describe_parameters,
    describe_start_time,
};
use super::rpc::{Method, Parameters, RpcError, RpcResult};
use super::session::Caller;
use crate::access::{Client, count_lookup_requests};
use crate::chain::{BlockSelector, Chain};
use crate::chunked_text::{ChunkedText, LazyArray};
use crate::error::{ApiError, ApiResult};
use crate::outputs::{collect_unpaged, iter_unspent_entries};
use crate::owner::{parse_account, parse_owner};
use crate::state::QueryClass;
use crate::types::BlockPoint;

const ACQUIRE_FAILURE_CODE: i32 = 2000;
const ACQUIRED_EXPIRED_CODE: i32 = 2003;

/// Returns the block `hash` with its state, or else the error `code`.
fn select_state<'a>(chain: &'a Chain, hash: BlockHash, code: i32) -> RpcResult<&'a AppliedBlock> {
    chain
        .select_state(BlockSelector::Hash(hash))
        .map_err(|error| match error.status {
            StatusCode::NOT_FOUND | StatusCode::GONE => {
                RpcError::new(code, &error.message, error.message.as_str().into())
            }
            _ => error.into(),
        })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AcquireRequest {
    point: Point,
}

pub async fn acquire_state(
    caller: &Caller,
    parameters: &Parameters,
) -> RpcResult<(BlockHash, ChunkedText)> {
    let AcquireRequest { point } = parameters.decode()?;
    let acquire = move |chain: &Chain| {
        let Some(BlockPoint { hash, .. }) = point.find_block(chain)? else {
            chain.require_evidence()?;
            let message = "the point is not on the chain";
            return Err(RpcError::new(ACQUIRE_FAILURE_CODE, message, message.into()));
        };
        select_state(chain, hash, ACQUIRE_FAILURE_CODE)?;
        Ok((
            hash,
            ChunkedText::from_json(&json!({"acquired": "ledgerState", "point": point})),
        ))
    };
    caller
        .query_chain(QueryClass::Lookup, move |chain| Ok(acquire(chain)))
        .await?
}

/// Answers `method`, a query on the network or the ledger state.
pub async fn run_query(
    caller: &Caller,
    acquired_hash: Option<BlockHash>,
    method: Method,
    parameters: &Parameters,
) -> RpcResult {
    let (parameters, client) = (parameters.clone(), caller.client.clone());
    let max_fee_per_byte = caller.max_fee_per_byte;
    let class = match method {
        Method::Utxo => QueryClass::Address,
        Method::RewardAccountSummaries | Method::StakePools | Method::LiveStakeDistribution => {
            QueryClass::Bulk
        }
        _ => QueryClass::Lookup,
    };
    let query = move |chain: &Chain| {
        let (config, get_tip) = (&chain.state.config, || chain.get_verified_tip());
        let get_state = || State::select(chain, acquired_hash);
        Ok(ChunkedText::from_json(&match method {
            Method::NetworkTip => json!(Point::from(BlockPoint::from(get_tip()?))),
            Method::BlockHeight => match get_tip()? {
                tip if tip.height == 0 => describe_tip(tip),
                tip => tip.height.into(),
            },
            Method::StartTime => describe_start_time(config),
            Method::GenesisConfiguration => describe_genesis(chain.state, parameters.decode()?),
            Method::EraStart => describe_era_start(),
            Method::TreasuryAndReserves => {
                json!({"treasury": Ada::new(0), "reserves": Ada::new(0)})
            }
            Method::Epoch => get_state()?.context.epoch.into(),
            Method::ProtocolParameters => {
                let fees = chain.state.get_fees()?;
                describe_parameters(&add_surplus(
                    &get_state()?.context.parameters,
                    &fees,
                    max_fee_per_byte,
                ))
            }
            Method::EraSummaries => {
                let state = get_state()?;
                describe_eras(config, &state.context.parameters, state.slot)
            }
            Method::LedgerTip => json!(Point::from(BlockPoint::from(get_state()?.get_block()?))),
            Method::LiveStakeDistribution => describe_stake(&get_state()?.get_ledger()?),
            Method::StakePools => {
                list_pools(chain, &get_state()?.get_ledger()?, parameters.decode()?)?
            }
            Method::RewardAccountSummaries => list_accounts(
                chain,
                &client,
                &get_state()?.get_ledger()?,
                parameters.decode()?,
            )?,
            _ => {
                return Ok(list_outputs(
                    chain,
                    &client,
                    get_state()?.get_block()?,
                    parameters.decode()?,
                )?);
            }
        }))
    };
    caller
        .query_chain(class, move |chain| Ok(query(chain)))
        .await?
}

/// The acquired block, or else the tip at the current slot.
struct State<'a> {
    chain: &'a Chain<'a>,
    acquired: Option<&'a AppliedBlock>,
    slot: Slot,
    context: Arc<EpochContext>,
}

impl<'a> State<'a> {
    fn select(chain: &'a Chain, acquired_hash: Option<BlockHash>) -> RpcResult<Self> {
        let acquired = acquired_hash.map(|hash| select_state(chain, hash, ACQUIRED_EXPIRED_CODE));
        let acquired = acquired.transpose()?;
        let (slot, context) = match acquired {
            Some(block) => (block.slot, block.praos.context().clone()),
            None => (
                chain.state.get_current_slot(),
                chain.state.get_epoch_context()?,
            ),
        };
        Ok(Self {
            chain,
            acquired,
            slot,
            context,
        })
    }

    fn get_block(&self) -> ApiResult<&'a AppliedBlock> {
        self.acquired
            .map_or_else(|| self.chain.get_verified_tip(), Ok)
    }

    fn get_ledger(&self) -> ApiResult<LedgerState> {
        Ok(self
            .get_block()?
            .get_ledger_at(&self.chain.state.config, self.slot))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct OutputRequest {
    addresses: Option<Vec<String>>,
    output_references: Option<Vec<Reference>>,
}

struct UnspentOutput(OutputReference, Output);

impl Serialize for UnspentOutput {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Description<'a> {
            #[serde(flatten)]
            reference: Reference,
            #[serde(flatten)]
            output: OutputDescription<'a>,
        }
        let (reference, output) = ((&self.0).into(), (&self.1).into());
        Description { reference, output }.serialize(serializer)
    }
}

/// Charges what `key_count` keys add to the request that the client has paid for.
fn charge_lookups(client: &Client, name: &str, key_count: usize) -> ApiResult<()> {
    client.charge_remainder(count_lookup_requests(name, key_count)?)
}

fn list_outputs(
    chain: &Chain,
    client: &Client,
    block: &AppliedBlock,
    request: OutputRequest,
) -> ApiResult<ChunkedText> {
    let outputs = match (request.addresses, request.output_references) {
        (Some(addresses), None) => {
            charge_lookups(client, "the number of addresses", addresses.len())?;
            let keys: Vec<OutputKey> =
                (addresses.iter().map(|text| parse_owner(chain.state, text))).try_collect()?;
            let entries = keys
                .iter()
                .unique()
                .flat_map(|key| iter_unspent_entries(block, key));
            collect_unpaged(entries)?
        }
        (None, Some(references)) => {
            charge_lookups(client, "the number of outputReferences", references.len())?;
            let get_output = block.ledger.create_output_lookup();
            let references = references.into_iter().map(OutputReference::from).unique();
            collect_unpaged(
                references.filter_map(|reference| Some((reference, get_output(&reference)?))),
            )?
        }
        (None, None) => collect_unpaged(block.ledger.iter_outputs())?,
        _ => {
            let message = "`addresses` and `outputReferences` exclude each other";
            return Err(ApiError::bad_request(message));
        }
    };
    let mut text = ChunkedText::default();
    text.append_array(LazyArray::new(
        outputs,
        |(_, output)| output.bytes().len(),
        |(reference, output)| UnspentOutput(*reference, output.clone()),
    ));
    Ok(text)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AccountRequest {
    #[serde(default)]
    keys: Vec<String>,
    #[serde(default)]
    scripts: Vec<String>,
}

/// Parses a stake address, or a hash in hexadecimal or bech32, which `from_hash` completes.
fn parse_credential(
    chain: &Chain,
    text: &str,
    from_hash: fn(Hash28) -> Credential,
) -> ApiResult<Credential> {
    let hash = match bech32::decode(text) {
        Ok((prefix, bytes)) if ["stake_vkh", "script"].contains(&prefix.as_str()) => {
            Hash28::try_from(&bytes[..]).ok()
        }
        _ => text.parse().ok(),
    };
    hash.map_or_else(
        || parse_account(chain.state, text),
        |hash| Ok(from_hash(hash)),
    )
}

fn list_accounts(
    chain: &Chain,
    client: &Client,
    ledger: &LedgerState,
    AccountRequest { keys, scripts }: AccountRequest,
) -> ApiResult<Value> {
    charge_lookups(
        client,
        "the number of keys and scripts",
        keys.len() + scripts.len(),
    )?;
    let credentials: Vec<_> = (keys
        .iter()
        .map(|text| parse_credential(chain, text, Credential::Key)))
    .chain(
        scripts
            .iter()
            .map(|text| parse_credential(chain, text, Credential::Script)),
    )
    .try_collect()?;
    let summaries = credentials.into_iter().unique().filter_map(|credential| {
        let account = ledger.get_account(&credential)?;
        Some(remove_nulls(json!({
            "from": get_credential_origin(credential),
            "credential": credential.hash(),
            "stakePool": account.pool_id.map(|id| Id { id: format_pool_id(id) }),
            "rewards": Ada::new(account.rewards),
            "deposit": Ada::new(account.deposit),
        })))
    });
    Ok(summaries.collect())
}

fn describe_stake(ledger: &LedgerState) -> Value {
    let pools = ledger.get_pool_stakes();
    let total_stake = pools.iter().map(|pool| pool.stake).sum::<u64>().max(1);
    let entries = pools.iter().map(|pool| {
        let stake = format_ratio(pool.stake, total_stake);
        (
            format_pool_id(pool.id),
            json!({"stake": stake, "vrf": pool.vrf_key_hash}),
        )
    });
    entries.collect()
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct PoolRequest {
    stake_pools: Option<Vec<Id<String>>>,
    include_stake: Option<bool>,
}

/// The ledger keeps neither the relays nor the metadata of a pool.
fn list_pools(chain: &Chain, ledger: &LedgerState, request: PoolRequest) -> ApiResult<Value> {
    let ids: Vec<_> = match request.stake_pools {
        Some(pools) => (pools.iter().map(|pool| PoolId::parse_text(&pool.id)))
            .try_collect()
            .map_err(ApiError::bad_request)?,
        None => ledger
            .get_pool_stakes()
            .iter()
            .map(|pool| pool.id)
            .collect(),
    };
    let entries = ids.into_iter().unique().filter_map(|id| {
        let pool = ledger.get_pool(&id)?;
        let parameters = &pool.parameters;
        let reward_address = RewardAddress {
            // The stored id is 0 for every pool of the genesis.
            network_id: chain.state.get_network_id(),
            ..parameters.reward_address
        };
        let description = remove_nulls(json!({
            "id": format_pool_id(id),
            "vrfVerificationKeyHash": parameters.vrf_key_hash,
            "owners": parameters.owners,
            "cost": Ada::new(parameters.cost),
            "margin": format_ratio(parameters.margin.numerator, parameters.margin.denominator),
            "pledge": Ada::new(parameters.pledge),
            "rewardAccount": reward_address.to_string(),
            "relays": [],
            "stake": (request.include_stake == Some(true)).then(|| Ada::new(pool.live.stake)),
        }));
        Some((format_pool_id(id), description))
    });
    Ok(entries.collect())
}
