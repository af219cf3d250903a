//! Every credential that a transaction uses authorizes it, and no script or datum is superfluous.

use std::collections::{BTreeMap, BTreeSet};

use surge_crypto::Hash28;

use super::ResolvedTransaction;
use crate::plutus::Invocation;
use crate::{Credential, Datum, NativeScript, Output, Script, TransactionError};

pub fn check_witnesses(
    resolved: &ResolvedTransaction<'_>,
    reference_scripts: &BTreeMap<Hash28, Script<'_>>,
) -> Result<(), TransactionError> {
    let transaction = resolved.transaction;
    let owners = resolved.spent.iter().map(Output::payment_credential);
    // Collateral under a script needs no witness; it is refused if the transaction has redeemers.
    let collateral_owners = resolved.collateral.iter().map(Output::payment_credential);
    let owners =
        owners.chain(collateral_owners.filter(|owner| matches!(owner, Credential::Key(_))));
    let mut needed_scripts = Vec::new();
    for credential in owners.chain(transaction.extras().authorizers.iter().copied()) {
        match credential {
            Credential::Key(hash) if transaction.signers().binary_search(&hash).is_ok() => {}
            Credential::Key(hash) => return Err(TransactionError::MissingSignature(hash)),
            Credential::Script(hash) => needed_scripts.push(hash),
        }
    }
    needed_scripts.sort_unstable();
    needed_scripts.dedup();
    check_scripts(resolved, reference_scripts, &needed_scripts)
}

/// Native witness scripts were evaluated during verification; referenced ones are evaluated here.
fn check_scripts(
    resolved: &ResolvedTransaction<'_>,
    referenced: &BTreeMap<Hash28, Script<'_>>,
    needed: &[Hash28],
) -> Result<(), TransactionError> {
    let transaction = resolved.transaction;
    for hash in needed {
        if let Some(script) = referenced.get(hash) {
            if script.language.is_none()
                && !NativeScript::from_bytes(script.bytes)?
                    .is_satisfied(&transaction.script_context())
            {
                return Err(TransactionError::ScriptFailed(*hash));
            }
        } else if transaction.scripts().binary_search(hash).is_err() {
            return Err(TransactionError::MissingScript(*hash));
        }
    }
    let is_extraneous =
        |hash: &&Hash28| needed.binary_search(hash).is_err() || referenced.contains_key(hash);
    match transaction.scripts().iter().find(is_extraneous) {
        Some(hash) => Err(TransactionError::ExtraneousScript(*hash)),
        None => transaction
            .extras()
            .failed_script
            .map_or(Ok(()), |hash| Err(TransactionError::ScriptFailed(hash))),
    }
}

/// Checks that a reference input names, or a script receives, each datum that no output names.
pub fn check_datums(
    resolved: &ResolvedTransaction<'_>,
    invocations: &[Invocation<'_>],
) -> Result<(), TransactionError> {
    let mut unmatched = BTreeSet::from_iter(&resolved.transaction.extras().unmatched_datums);
    let script_inputs = invocations
        .iter()
        .filter_map(|invocation| invocation.purpose.get_spent_output());
    for output in resolved.referenced.iter().chain(script_inputs) {
        if let Some(Datum::Hash(hash)) = output.datum() {
            unmatched.remove(&hash);
        }
    }
    unmatched.first().map_or(Ok(()), |hash| {
        Err(TransactionError::ExtraneousDatum(**hash))
    })
}
