//! Protocol parameters, eras and genesis configurations.
//!
//! This chain has no governance, treasury or monetary expansion. Clients require those parameters,
//! so they are zero, and every voting threshold is one.

use serde::Deserialize;
use serde_json::{Map, Value, json};
use surge_consensus::{ChainConfig, MAX_HEADER_BYTES, Parameters};
use surge_crypto::{Hash32, kes};
use surge_ledger::{EX_UNIT_PRICE_DENOMINATOR, Language, REFERENCE_SCRIPT_TIER_BYTES, Slot};

use super::format::{Ada, Units, format_ratio, format_time, get_language_name, get_network_name};
use crate::ApiState;
use crate::era::{EraHorizon, get_network_magic};
use crate::state::to_unix_ms;
use crate::types::Fees;

/// Byron to Babbage.
const EMPTY_ERA_COUNT: usize = 6;
const ZERO: &str = "0/1";
const ONE: &str = "1/1";

fn merge_objects<const N: usize>(objects: [Value; N]) -> Value {
    let fields = objects.into_iter().flat_map(|object| match object {
        Value::Object(fields) => fields,
        _ => Map::new(),
    });
    fields.collect()
}

/// Raises the prices by the recommended surplus, so that an SDK's minimum fee includes it.
pub fn add_surplus(parameters: &Parameters, fees: &Fees, max_fee_per_byte: u64) -> Parameters {
    let (mut parameters, surplus) = (parameters.clone(), fees.limit_surplus(max_fee_per_byte));
    let ledger = &mut parameters.ledger;
    ledger.fee_per_byte = ledger.fee_per_byte.saturating_add(surplus);
    if let Some(execution) = &mut ledger.execution {
        let price = surplus
            .saturating_mul(EX_UNIT_PRICE_DENOMINATOR)
            .div_ceil(fees.steps_per_byte);
        execution.step_price = execution.step_price.saturating_add(price);
    }
    parameters
}

pub fn describe_parameters(parameters: &Parameters) -> Value {
    let ledger = &parameters.ledger;
    merge_objects([
        describe_shelley_parameters(parameters),
        describe_alonzo_parameters(parameters),
        describe_governance_parameters(),
        json!({
            "maxReferenceScriptsSize": {"bytes": ledger.max_reference_script_bytes},
            "minFeeReferenceScripts": {
                "base": ledger.fee_per_reference_script_byte,
                "range": REFERENCE_SCRIPT_TIER_BYTES,
                "multiplier": 1.2,
            },
        }),
    ])
}

fn describe_shelley_parameters(parameters: &Parameters) -> Value {
    let ledger = &parameters.ledger;
    json!({
        "minFeeCoefficient": ledger.fee_per_byte,
        "minFeeConstant": Ada::new(ledger.fee_constant),
        "minUtxoDepositCoefficient": ledger.coins_per_utxo_byte,
        "minUtxoDepositConstant": Ada::new(0),
        "maxBlockBodySize": {"bytes": parameters.max_body_bytes},
        "maxBlockHeaderSize": {"bytes": MAX_HEADER_BYTES},
        "maxTransactionSize": {"bytes": ledger.max_transaction_bytes},
        "stakeCredentialDeposit": Ada::new(ledger.key_deposit),
        "stakePoolDeposit": Ada::new(ledger.pool_deposit),
        "stakePoolRetirementEpochBound": ledger.max_retirement_epochs,
        "stakePoolPledgeInfluence": ZERO,
        "minStakePoolCost": Ada::new(ledger.min_pool_cost),
        "desiredNumberOfStakePools": 0,
        "monetaryExpansion": ZERO,
        "treasuryExpansion": ZERO,
        "version": {"major": ledger.protocol_version, "minor": 0},
    })
}

fn describe_alonzo_parameters(parameters: &Parameters) -> Value {
    let (ledger, execution) = (&parameters.ledger, parameters.ledger.execution.as_ref());
    // Lucid requires every language, so one that the chain lacks has an empty model.
    let cost_models = Language::ALL.map(|language| {
        let model =
            execution.and_then(|execution| execution.get_cost_model(language, parameters.rules()));
        let costs = model.map_or(&[][..], |model| model.parameters());
        (get_language_name(Some(language)), costs)
    });
    let format_price =
        |price: Option<u64>| format_ratio(price.unwrap_or(0), EX_UNIT_PRICE_DENOMINATOR);
    let max_units = Units::from(
        execution
            .map(|execution| execution.get_max_units())
            .unwrap_or_default(),
    );
    json!({
        "minUtxoDepositCoefficient": ledger.coins_per_utxo_byte,
        "maxValueSize": {"bytes": ledger.max_value_bytes},
        "collateralPercentage": execution.map_or(0, |execution| execution.collateral_percent),
        "maxCollateralInputs": execution.map_or(0, |execution| execution.max_collateral_inputs),
        "plutusCostModels": Value::from_iter(cost_models),
        "scriptExecutionPrices": {
            "memory": format_price(execution.map(|execution| execution.memory_price)),
            "cpu": format_price(execution.map(|execution| execution.step_price)),
        },
        "maxExecutionUnitsPerTransaction": max_units,
        // A block is limited by work instead of units, and always has room for one transaction.
        "maxExecutionUnitsPerBlock": max_units,
    })
}

fn describe_governance_parameters() -> Value {
    let committee = json!({"default": ONE, "stateOfNoConfidence": ONE});
    json!({
        "stakePoolVotingThresholds": {
            "noConfidence": ONE,
            "constitutionalCommittee": committee,
            "hardForkInitiation": ONE,
            "protocolParametersUpdate": {"security": ONE},
        },
        "delegateRepresentativeVotingThresholds": {
            "noConfidence": ONE,
            "constitution": ONE,
            "constitutionalCommittee": committee,
            "hardForkInitiation": ONE,
            "protocolParametersUpdate": {"network": ONE, "economic": ONE, "technical": ONE, "governance": ONE},
            "treasuryWithdrawals": ONE,
        },
        "constitutionalCommitteeMinSize": 0,
        "constitutionalCommitteeMaxTermLength": 0,
        "governanceActionLifetime": 0,
        "governanceActionDeposit": Ada::new(0),
        "delegateRepresentativeDeposit": Ada::new(0),
        "delegateRepresentativeMaxIdleTime": 0,
    })
}

pub fn describe_era_start() -> Value {
    json!({"time": {"seconds": 0}, "slot": 0, "epoch": 0})
}

/// Clients name the era by its index, so empty eras precede Conway, as on Cardano's test networks.
pub fn describe_eras(config: &ChainConfig, parameters: &Parameters, slot: Slot) -> Value {
    let horizon = EraHorizon::new(config, parameters, slot);
    let describe_era = |end| {
        json!({
            "start": describe_era_start(),
            "end": end,
            "parameters": {
                "epochLength": config.consensus.epoch_length_slots,
                "slotLength": {"milliseconds": config.consensus.slot_length_ms},
                "safeZone": horizon.safe_zone_slots,
            },
        })
    };
    let end = json!({"time": {"seconds": horizon.end_time_s}, "slot": horizon.end_slot, "epoch": horizon.end_epoch});
    let empty_ends = std::iter::repeat_n(describe_era_start(), EMPTY_ERA_COUNT);
    empty_ends.chain([end]).map(describe_era).collect()
}

pub fn describe_start_time(config: &ChainConfig) -> Value {
    format_time(to_unix_ms(config.start_time)).into()
}

#[derive(Deserialize)]
#[serde(tag = "era", rename_all = "lowercase")]
pub enum GenesisRequest {
    Byron,
    Shelley,
    Alonzo,
    Conway,
}

/// Like a Cardano node, it omits the initial funds and pools. The timing is that of the tip.
pub fn describe_genesis(state: &ApiState, request: GenesisRequest) -> Value {
    let config = &state.config;
    let (consensus, parameters) = (&config.consensus, &config.initial_parameters);
    let timing = config.get_block_timing(state.get_view().chain.tip());
    match request {
        GenesisRequest::Byron => json!({
            "era": "byron",
            "startTime": describe_start_time(config),
            "networkMagic": get_network_magic(config),
            "securityParameter": timing.security_parameter,
            "genesisKeyHashes": [],
            "genesisDelegations": {},
            "initialFunds": {},
            "initialVouchers": {},
            "updatableParameters": {},
        }),
        GenesisRequest::Shelley => json!({
            "era": "shelley",
            "startTime": describe_start_time(config),
            "networkMagic": get_network_magic(config),
            "network": get_network_name(parameters.ledger.network_id),
            "activeSlotsCoefficient": format_ratio(1, timing.get_slots_per_election()),
            "securityParameter": timing.security_parameter,
            "epochLength": consensus.epoch_length_slots,
            "slotsPerKesPeriod": consensus.kes_period_slots,
            "maxKesEvolutions": kes::PERIOD_COUNT,
            "slotLength": {"milliseconds": consensus.slot_length_ms},
            "updateQuorum": 0,
            "maxLovelaceSupply": state.genesis.supply(),
            "initialParameters": describe_shelley_parameters(parameters),
            "initialDelegates": [],
            "initialFunds": {},
            "initialStakePools": {"stakePools": {}, "delegators": {}},
        }),
        GenesisRequest::Alonzo => {
            json!({"era": "alonzo", "updatableParameters": describe_alonzo_parameters(parameters)})
        }
        GenesisRequest::Conway => json!({
            "era": "conway",
            "constitution": {"guardrails": null, "metadata": {"url": "", "hash": Hash32::default()}},
            "constitutionalCommittee": {"members": [], "quorum": ONE},
            "updatableParameters": describe_governance_parameters(),
        }),
    }
}
