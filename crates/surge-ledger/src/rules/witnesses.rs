//! Every credential that a transaction uses authorizes it, and no script or datum is superfluous.

use std::collections::BTreeMap;

use surge_crypto::Hash28;

use super::ResolvedTransaction;
use crate::{Credential, Datum, NativeScript, Output, TransactionError, script};

pub fn check_witnesses(resolved: &ResolvedTransaction<'_>) -> Result<(), TransactionError> {
    let transaction = resolved.transaction;
    let owners = resolved.spent.iter().map(Output::payment_credential);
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
    check_scripts(resolved, &needed_scripts)?;
    check_datums(resolved)
}

/// Witness scripts were evaluated during verification; reference scripts are evaluated here.
fn check_scripts(
    resolved: &ResolvedTransaction<'_>,
    needed: &[Hash28],
) -> Result<(), TransactionError> {
    let transaction = resolved.transaction;
    let referenced: BTreeMap<_, _> = resolved
        .iter_reference_scripts()
        .map(|bytes| (script::hash_script(bytes), bytes))
        .collect();
    for hash in needed {
        if let Some(bytes) = referenced.get(hash) {
            if !NativeScript::from_bytes(bytes)?.is_satisfied(&transaction.script_context()) {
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

fn check_datums(resolved: &ResolvedTransaction<'_>) -> Result<(), TransactionError> {
    for &hash in &resolved.transaction.extras().unmatched_datums {
        if !resolved
            .referenced
            .iter()
            .any(|output| output.datum() == Some(Datum::Hash(hash)))
        {
            return Err(TransactionError::ExtraneousDatum(hash));
        }
    }
    Ok(())
}
