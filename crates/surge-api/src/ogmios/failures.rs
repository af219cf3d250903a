//! Ogmios's codes and data for the errors of the ledger. The message is always the node's own.

use axum::http::StatusCode;
use bytes::Bytes;
use serde_json::{Value, json};
use surge_ledger::{PlutusError, StakeError, TransactionDeclaration, TransactionError};

use super::format::{
    Ada, OutputDescription, Reference, Units, Validator, format_pool_id, get_credential_origin,
    get_language_name,
};
use super::rpc::{INVALID_PARAMETERS_CODE, RpcError};
use super::transaction::ValidityInterval;
use crate::ApiState;
use crate::error::ApiError;

const NO_EVALUATION_CONTEXT_CODE: i32 = 3004;
const EXECUTION_FAILURE_CODE: i32 = 3010;
const VALIDATION_FAILURE_CODE: i32 = 3012;
/// A refusal for which Ogmios has no code, or none whose data the ledger reports.
const OTHER_REFUSAL_CODE: i32 = 3997;

/// A code, and its data or null.
type Failure = (i32, Value);

/// Describes why the node did not admit the transaction `bytes`.
pub fn describe_refusal(state: &ApiState, error: ApiError, bytes: &Bytes) -> RpcError {
    let failure = error.violation.as_deref().and_then(|violation| {
        let declaration = TransactionDeclaration::decode(bytes).ok();
        describe_violation(violation, declaration.as_ref())
    });
    match (failure, error.status) {
        (Some((code, data)), _) => RpcError::new(code, error.message, data),
        (None, StatusCode::BAD_REQUEST) => {
            let data = json!({"error": error.message});
            RpcError::from_refusal(OTHER_REFUSAL_CODE, error, data)
        }
        (None, StatusCode::TOO_EARLY) => {
            let data = json!({"error": error.message, "fees": state.get_fees().ok()});
            RpcError::from_refusal(OTHER_REFUSAL_CODE, error, data)
        }
        // It says nothing about the transaction.
        (None, _) => error.into(),
    }
}

pub fn describe_evaluation_failure(error: &TransactionError) -> RpcError {
    let describe_script_failure = |pointer, (code, data): Failure| {
        let cause = RpcError::new(code, error, data);
        let failure = json!({"validator": Validator::from(pointer), "error": cause});
        (EXECUTION_FAILURE_CODE, json!([failure]))
    };
    let (code, data) = match (error, describe_violation(error, None)) {
        (TransactionError::Plutus(PlutusError::ScriptFailed(failure)), _) => {
            let data =
                json!({"validationError": failure.cause.to_string(), "traces": failure.traces});
            describe_script_failure(failure.pointer, (VALIDATION_FAILURE_CODE, data))
        }
        (TransactionError::Plutus(PlutusError::ExtraneousRedeemer(pointer)), Some(failure)) => {
            describe_script_failure(*pointer, failure)
        }
        (TransactionError::Malformed(_), Some(failure)) => failure,
        _ => (
            NO_EVALUATION_CONTEXT_CODE,
            json!({"reason": error.to_string()}),
        ),
    };
    RpcError::new(code, error, data)
}

fn describe_violation(
    error: &TransactionError,
    transaction: Option<&TransactionDeclaration>,
) -> Option<Failure> {
    use TransactionError::*;
    let get_output = |index: &usize| {
        let transaction = transaction?;
        let mut outputs = transaction
            .outputs
            .iter()
            .chain(&transaction.collateral_return);
        outputs.nth(*index).map(OutputDescription::from)
    };
    Some(match error {
        Malformed(cause) => {
            let eras = ["shelley", "allegra", "mary", "alonzo", "babbage"];
            let mut data =
                Value::from_iter(eras.map(|era| (era, "this chain has only the Conway era")));
            data["conway"] = cause.to_string().into();
            (INVALID_PARAMETERS_CODE, data)
        }
        InvalidSignature(hash) => {
            let mut keys = transaction?.signatures.iter().map(|witness| witness.key);
            (
                3100,
                json!({"invalidSignatories": [keys.find(|key| key.hash() == *hash)?]}),
            )
        }
        MissingSignature(hash) => (3101, json!({"missingSignatories": [hash]})),
        MissingScript(hash) => (3102, json!({"missingScripts": [hash]})),
        ScriptFailed(hash) => (3103, json!({"failingNativeScripts": [hash]})),
        ExtraneousScript(hash) => (3104, json!({"extraneousScripts": [hash]})),
        AuxiliaryDataHashMismatch { declared, computed } => match (declared, computed) {
            (None, hash) => (3105, json!({"metadata": {"hash": hash}})),
            (hash, None) => (3106, json!({"metadata": {"hash": hash}})),
            _ => (
                3107,
                json!({"provided": {"hash": declared}, "computed": {"hash": computed}}),
            ),
        },
        MetadataStringTooLong { .. } => (3108, Value::Null),
        ExtraneousDatum(hash) => (3112, json!({"extraneousDatums": [hash]})),
        ScriptDataHashMismatch { declared, computed } => (
            3113,
            json!({"providedScriptIntegrity": declared, "computedScriptIntegrity": computed}),
        ),
        MalformedScript { hash, .. } => (3116, json!({"malformedScripts": [hash]})),
        MissingInput(input) => (
            3117,
            json!({"unknownOutputReferences": [Reference::from(input)]}),
        ),
        NotYetValid { slot, .. } | Expired { slot, .. } => {
            let interval = ValidityInterval {
                invalid_before: transaction?.valid_from,
                invalid_after: transaction?.ttl,
            };
            (
                3118,
                json!({"validityInterval": interval, "currentSlot": slot}),
            )
        }
        TooLarge { actual, maximum } => (
            3119,
            json!({"measuredTransactionSize": {"bytes": actual}, "maximumTransactionSize": {"bytes": maximum}}),
        ),
        ValueTooLarge { index, .. } => (
            3120,
            json!({"excessivelyLargeOutputs": [get_output(index)?]}),
        ),
        NoInputs => (3121, Value::Null),
        FeeTooSmall { actual, minimum } => (
            3122,
            json!({"minimumRequiredFee": Ada::new(minimum), "providedFee": Ada::new(actual)}),
        ),
        CoinNotConserved { consumed, produced } => {
            let data = json!({"valueConsumed": convert_amount(*consumed)?, "valueProduced": convert_amount(*produced)?});
            (3123, data)
        }
        OutputTooSmall { index, minimum, .. } => {
            let output =
                json!({"output": get_output(index)?, "minimumRequiredValue": Ada::new(minimum)});
            (3125, json!({"insufficientlyFundedOutputs": [output]}))
        }
        SpentReferenceInput(input) | Plutus(PlutusError::SpentReferenceInput(input)) => (
            3164,
            json!({"conflictingReferences": [Reference::from(input)]}),
        ),
        ReferenceScriptsTooLarge { actual, maximum } => (
            3166,
            json!({"measuredReferenceScriptsSize": {"bytes": actual}, "maximumReferenceScriptsSize": {"bytes": maximum}}),
        ),
        Plutus(error) => describe_plutus_violation(error)?,
        Stake(error) => describe_stake_violation(error)?,
        _ => return None,
    })
}

fn describe_plutus_violation(error: &PlutusError) -> Option<Failure> {
    use PlutusError::*;
    let describe_mismatch = |spending| {
        (
            3136,
            json!({"declaredSpending": spending, "mismatchReason": error.to_string()}),
        )
    };
    Some(match error {
        ExtraneousRedeemer(pointer) => (
            3110,
            json!({"extraneousRedeemers": [Validator::from(*pointer)]}),
        ),
        MissingDatum(hash) => (3111, json!({"missingDatums": [hash]})),
        InputWithoutDatum(input) => (
            3114,
            json!({"orphanScriptInputs": [Reference::from(input)]}),
        ),
        MissingCostModel(language) => (
            3115,
            json!({"missingCostModels": [get_language_name(Some(*language))]}),
        ),
        InsufficientCollateral { actual, minimum } => (
            3128,
            json!({"providedCollateral": convert_amount(*actual)?, "minimumRequiredCollateral": convert_amount(*minimum)?}),
        ),
        CollateralLockedByScript(input) => (
            3129,
            json!({"unsuitableCollateralInputs": [Reference::from(input)]}),
        ),
        TtlBeyondForecast { ttl, .. } => (3130, json!({"unforeseeableSlot": ttl})),
        TooManyCollateralInputs { actual, maximum } => (
            3131,
            json!({"maximumCollateralInputs": maximum, "countedCollateralInputs": actual}),
        ),
        NoCollateral => (3132, Value::Null),
        UnitsTooLarge { actual, maximum } => (
            3134,
            json!({"providedExecutionUnits": Units::from(*actual), "maximumExecutionUnits": Units::from(*maximum)}),
        ),
        TotalCollateralMismatch { declared, actual } => (
            3135,
            json!({"declaredTotalCollateral": Ada::new(declared), "computedTotalCollateral": convert_amount(*actual)?}),
        ),
        ScriptFailed(_) => describe_mismatch("inputs"),
        NoScriptFailed => describe_mismatch("collaterals"),
        _ => return None,
    })
}

fn describe_stake_violation(error: &StakeError) -> Option<Failure> {
    use StakeError::*;
    Some(match error {
        PoolNotRegistered(id) => (3140, json!({"unknownStakePool": format_pool_id(*id)})),
        PoolCostTooLow { actual, minimum } => (
            3143,
            json!({"minimumStakePoolCost": Ada::new(minimum), "declaredStakePoolCost": Ada::new(actual)}),
        ),
        AccountAlreadyRegistered(credential) => (
            3145,
            json!({"knownCredential": credential.hash(), "from": get_credential_origin(*credential)}),
        ),
        AccountNotRegistered(credential) => (
            3146,
            json!({"unknownCredential": credential.hash(), "from": get_credential_origin(*credential)}),
        ),
        RewardsNotWithdrawn { balance, .. } => (
            3147,
            json!({"nonEmptyRewardAccountBalance": Ada::new(balance)}),
        ),
        WrongDeposit { actual, expected } => (
            3151,
            json!({"providedDeposit": Ada::new(actual), "expectedDeposit": Ada::new(expected)}),
        ),
        _ => return None,
    })
}

/// Returns `None` for an amount above 64 bits, at which `json!` would panic.
fn convert_amount(lovelace: impl serde::Serialize) -> Option<Value> {
    serde_json::to_value(Ada::new(lovelace)).ok()
}
