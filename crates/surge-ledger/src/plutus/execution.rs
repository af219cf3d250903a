//! Runs a transaction's Plutus scripts.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use surge_crypto::{Hash32, codec};
use surge_plutus::{Arena, EvaluationError, Program, Value};

use super::context::{ContextBuilder, DataCache};
use super::invocation::check_inline_datums;
use super::{Invocation, list_invocations, result_cache};
use crate::rules::ResolvedTransaction;
use crate::transaction::decoding::decode_transaction;
use crate::{
    ExUnits, ExecutionParameters, Language, LedgerParameters, Output, OutputReference, PlutusError,
    ProtocolVersion, RedeemerPointer, ScriptFailure, SlotSchedule, TransactionError, work,
};

/// Returns the execution units that each redeemer of an encoded transaction needs. The transaction
/// may be unsigned and unbalanced, and its declared units are ignored.
#[expect(
    clippy::arithmetic_side_effects,
    reason = "`check_work` bounds the sum after each output"
)]
pub fn evaluate_transaction(
    bytes: &Bytes,
    mut resolve_input: impl FnMut(&OutputReference) -> Option<Output>,
    parameters: &LedgerParameters,
    version: ProtocolVersion,
    schedule: SlotSchedule,
) -> Result<Vec<(RedeemerPointer, ExUnits)>, TransactionError> {
    let parameters = parameters.require_execution()?;
    let (transaction, _) = decode_transaction(bytes, ProtocolVersion::V2)?;
    let mut input_work = 0;
    let resolved = ResolvedTransaction::resolve(&transaction, |reference, is_spent| {
        let output = resolve_input(reference).ok_or(TransactionError::MissingInput(*reference))?;
        input_work +=
            work::compute_input_work(&output, is_spent) + work::compute_context_work(&output);
        parameters.check_work(input_work).map(|()| output)
    })?;
    let reference_scripts = resolved.hash_reference_scripts();
    let invocations = list_invocations(&resolved, &reference_scripts, version.rules())?;
    check_inline_datums(&resolved, &invocations)?;
    let limit = parameters.get_max_units();
    run_scripts(&resolved, &invocations, parameters, schedule, |_, used| {
        ExUnits {
            memory: limit.memory.saturating_sub(used.memory),
            steps: limit.steps.saturating_sub(used.steps),
        }
    })
}

/// Returns the results of `resolve_input` that [`evaluate_transaction`] needs, and runs no script.
/// It stops at the first error, which the evaluation then reports.
pub fn collect_inputs(
    bytes: &Bytes,
    mut resolve_input: impl FnMut(&OutputReference) -> Option<Output>,
) -> BTreeMap<OutputReference, Output> {
    let mut inputs = BTreeMap::new();
    if let Ok((transaction, _)) = decode_transaction(bytes, ProtocolVersion::V2) {
        drop(ResolvedTransaction::resolve(
            &transaction,
            |reference, _| {
                let output =
                    resolve_input(reference).ok_or(TransactionError::MissingInput(*reference))?;
                inputs.insert(*reference, output.clone());
                Ok(output)
            },
        ));
    }
    inputs
}

/// Checks that all scripts succeed within their units, or that one fails if `is_valid` is false.
pub(crate) fn check_validity_flag(
    resolved: &ResolvedTransaction<'_>,
    invocations: &[Invocation<'_>],
    parameters: &ExecutionParameters,
    schedule: SlotSchedule,
) -> Result<(), TransactionError> {
    let (key, is_valid) = (
        compute_result_key(resolved, schedule),
        resolved.transaction.is_valid(),
    );
    if result_cache::get_result(&key) == Some(is_valid) {
        return Ok(());
    }
    let error = match run_scripts(
        resolved,
        invocations,
        parameters,
        schedule,
        |invocation, _| invocation.redeemer.units,
    ) {
        Ok(_) => PlutusError::NoScriptFailed,
        Err(TransactionError::Plutus(error @ PlutusError::ScriptFailed(_))) => error,
        Err(error) => return Err(error),
    };
    if (error == PlutusError::NoScriptFailed) != is_valid {
        return Err(error.into());
    }
    result_cache::insert_result(key, is_valid);
    Ok(())
}

/// Hashes everything that the scripts' results depend on. Through the script data hash and the
/// credentials, the id covers redeemers, datums, cost models and scripts.
fn compute_result_key(resolved: &ResolvedTransaction<'_>, schedule: SlotSchedule) -> Hash32 {
    let (id, outputs) = (
        resolved.transaction.id(),
        [&resolved.spent, &resolved.referenced],
    );
    Hash32::digest(&codec::encode(&(
        id,
        schedule.start_time_ms,
        schedule.slot_length_ms,
        outputs,
    )))
}

/// Runs the scripts until one fails. `get_budget` also receives the units used so far.
fn run_scripts(
    resolved: &ResolvedTransaction<'_>,
    invocations: &[Invocation<'_>],
    parameters: &ExecutionParameters,
    schedule: SlotSchedule,
    get_budget: impl Fn(&Invocation<'_>, ExUnits) -> ExUnits,
) -> Result<Vec<(RedeemerPointer, ExUnits)>, TransactionError> {
    let arena = Arena::default();
    let (mut programs, mut transaction_infos) = (BTreeMap::new(), BTreeMap::new());
    let decoded_data = DataCache::default();
    let (mut results, mut used) = (Vec::new(), ExUnits::default());
    for invocation in invocations {
        let Invocation {
            pointer,
            hash,
            language,
            ..
        } = *invocation;
        let builder = ContextBuilder {
            arena: &arena,
            language,
            decoded_data: &decoded_data,
        };
        let info = get_or_try_insert(transaction_infos.entry(language), || {
            builder.create_transaction_info(resolved, invocations, schedule)
        })?;
        let arguments = builder.create_arguments(info, invocation)?;
        let program = get_or_try_insert(programs.entry(hash), || {
            Program::decode(&arena, language, invocation.script)
        })?;
        let model = invocation.require_cost_model(parameters)?;
        let evaluation = program.evaluate(&arena, model, &arguments, get_budget(invocation, used));
        let units = evaluation.units;
        if let Err(cause) = evaluation
            .result
            .and_then(|value| check_return_value(language, value))
        {
            let traces = evaluation.traces.into_iter().map(str::to_owned).collect();
            let failure = ScriptFailure {
                pointer,
                hash,
                cause,
                units,
                traces,
            };
            return Err(PlutusError::ScriptFailed(failure.into()).into());
        }
        used = used.saturating_add(units);
        results.push((pointer, units));
    }
    Ok(results)
}

fn check_return_value(language: Language, value: Value<'_>) -> Result<(), EvaluationError> {
    match language < Language::V3 || matches!(value, Value::Unit) {
        true => Ok(()),
        false => Err(EvaluationError::TypeMismatch { expected: "Unit" }),
    }
}

fn get_or_try_insert<K: Ord, V, E>(
    entry: Entry<'_, K, V>,
    create_value: impl FnOnce() -> Result<V, E>,
) -> Result<&V, E> {
    Ok(match entry {
        Entry::Occupied(entry) => entry.into_mut(),
        Entry::Vacant(entry) => entry.insert(create_value()?),
    })
}
