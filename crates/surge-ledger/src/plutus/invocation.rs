//! Finds the Plutus scripts that a transaction must run, and checks that it supplies their arguments.

use std::collections::BTreeMap;

use surge_crypto::Hash28;

use super::redeemer::Redeemer;
use super::{PlutusFields, check_script_data_hash, compute_script_data_hash};
use crate::rules::ResolvedTransaction;
use crate::{
    Coin, CostModel, Credential, Datum, EncodedOutput, ExUnits, ExecutionParameters, Language,
    Output, OutputReference, PlutusError, RedeemerPointer, RedeemerTag, Rules, Script, Slot,
    StakeAction, TransactionError, VerifiedTransaction, address, value,
};

/// A part of a transaction that a credential authorizes.
#[derive(Clone, Copy)]
pub(crate) enum Purpose<'a> {
    Spend(OutputReference, &'a Output),
    Mint(Hash28),
    Certificate(&'a [StakeAction]),
    Withdrawal(Credential),
}

impl<'a> Purpose<'a> {
    pub fn get_spent_output(self) -> Option<&'a Output> {
        match self {
            Self::Spend(_, output) => Some(output),
            _ => None,
        }
    }

    #[expect(clippy::indexing_slicing, reason = "each certificate has an action")]
    fn get_tag_and_authorizer(self) -> (RedeemerTag, Option<Credential>) {
        match self {
            Self::Spend(_, output) => (RedeemerTag::Spend, Some(output.payment_credential())),
            Self::Mint(policy) => (RedeemerTag::Mint, Some(Credential::Script(policy))),
            Self::Certificate(actions) => {
                (RedeemerTag::Certificate, actions[0].get_authorizers().pop())
            }
            Self::Withdrawal(credential) => (RedeemerTag::Withdrawal, Some(credential)),
        }
    }
}

/// One run of a Plutus script.
pub(crate) struct Invocation<'a> {
    pub pointer: RedeemerPointer,
    pub purpose: Purpose<'a>,
    pub hash: Hash28,
    pub language: Language,
    pub script: &'a [u8],
    pub datum: Option<&'a [u8]>,
    pub redeemer: &'a Redeemer,
}

impl Invocation<'_> {
    pub fn require_cost_model<'p>(
        &self,
        parameters: &'p ExecutionParameters,
    ) -> Result<&'p CostModel, PlutusError> {
        (parameters.cost_models.0.get(&self.language))
            .ok_or(PlutusError::MissingCostModel(self.language))
    }
}

/// Returns the withdrawals in the ledger's order, in which script credentials precede keys.
pub(super) fn list_withdrawals(transaction: &VerifiedTransaction) -> Vec<(Credential, Coin)> {
    let actions = transaction.extras().stake_actions.iter();
    let mut withdrawals = Vec::from_iter(actions.filter_map(|action| match action {
        StakeAction::Withdraw { address, amount } => Some((address.credential, *amount)),
        _ => None,
    }));
    withdrawals.sort_unstable_by_key(|(credential, _)| {
        (matches!(credential, Credential::Key(_)), credential.hash())
    });
    withdrawals
}

/// Returns the purposes of each tag, in the order of their indexes.
fn list_purposes<'a>(resolved: &'a ResolvedTransaction<'_>) -> [Vec<Purpose<'a>>; 4] {
    let transaction = resolved.transaction;
    let inputs = transaction.body_inputs().iter().zip(&resolved.spent);
    let policies = value::list_policies(&transaction.extras().mint).into_iter();
    let certificates = transaction
        .plutus()
        .into_iter()
        .flat_map(|fields| &fields.certificates);
    let withdrawals = list_withdrawals(transaction).into_iter();
    [
        inputs
            .map(|(reference, output)| Purpose::Spend(*reference, output))
            .collect(),
        policies.map(Purpose::Mint).collect(),
        certificates
            .map(|actions| Purpose::Certificate(actions))
            .collect(),
        withdrawals
            .map(|(credential, _)| Purpose::Withdrawal(credential))
            .collect(),
    ]
}

/// Iterates in ascending order of pointer over the purposes that a script authorizes, with its hash.
fn iter_script_purposes<'a>(
    resolved: &'a ResolvedTransaction<'_>,
) -> impl Iterator<Item = (RedeemerPointer, Purpose<'a>, Hash28)> {
    let purposes =
        (list_purposes(resolved).into_iter()).flat_map(|purposes| purposes.into_iter().zip(0..));
    purposes.filter_map(|(purpose, index)| match purpose.get_tag_and_authorizer() {
        (tag, Some(Credential::Script(hash))) => {
            Some((RedeemerPointer { tag, index }, purpose, hash))
        }
        _ => None,
    })
}

/// Returns the invocations in ascending order of pointer, one for each redeemer.
pub(crate) fn list_invocations<'a>(
    resolved: &'a ResolvedTransaction<'_>,
    reference_scripts: &BTreeMap<Hash28, Script<'a>>,
    rules: Rules,
) -> Result<Vec<Invocation<'a>>, TransactionError> {
    let (fields, mut invocations) = (resolved.transaction.plutus(), Vec::new());
    if fields.is_none()
        && reference_scripts
            .values()
            .all(|script| script.language.is_none())
    {
        return Ok(invocations);
    }
    for (pointer, purpose, hash) in iter_script_purposes(resolved) {
        let Some((language, script)) =
            find_plutus_script(resolved.transaction, reference_scripts, hash)?
        else {
            continue;
        };
        rules.check_language(language)?;
        let datum = find_datum(fields, purpose, language)?;
        let redeemer = fields
            .and_then(|fields| fields.redeemers.get(&pointer))
            .ok_or(PlutusError::MissingRedeemer(pointer))?;
        invocations.push(Invocation {
            pointer,
            purpose,
            hash,
            language,
            script,
            datum,
            redeemer,
        });
    }
    let mut pointers = fields
        .into_iter()
        .flat_map(|fields| fields.redeemers.keys());
    match pointers.find(|pointer| {
        invocations
            .binary_search_by_key(*pointer, |invocation| invocation.pointer)
            .is_err()
    }) {
        Some(pointer) => Err(PlutusError::ExtraneousRedeemer(*pointer).into()),
        None => Ok(invocations),
    }
}

/// A redeemer, and the script that receives it.
#[derive(Clone, Copy, Debug)]
pub struct ScriptRun<'a> {
    pub pointer: RedeemerPointer,
    pub script_hash: Hash28,
    /// The exact CBOR of its data.
    pub redeemer: &'a [u8],
    pub units: ExUnits,
}

impl VerifiedTransaction {
    /// Returns the redeemers in ascending order of pointer. It runs no script.
    pub fn list_script_runs<E>(
        &self,
        resolve_input: impl FnMut(&OutputReference) -> Result<Output, E>,
    ) -> Result<Vec<ScriptRun<'_>>, E> {
        let Some(fields) = self.plutus() else {
            return Ok(Vec::new());
        };
        let spent = self.body_inputs().iter().map(resolve_input);
        let resolved = ResolvedTransaction {
            transaction: self,
            spent: spent.collect::<Result<_, _>>()?,
            referenced: Vec::new(),
            collateral: Vec::new(),
        };
        let runs = iter_script_purposes(&resolved).filter_map(|(pointer, _, script_hash)| {
            let redeemer = fields.redeemers.get(&pointer)?;
            Some(ScriptRun {
                pointer,
                script_hash,
                redeemer: &redeemer.data,
                units: redeemer.units,
            })
        });
        Ok(runs.collect())
    }
}

/// Returns the script with `hash`, or `None` if it is a native script.
fn find_plutus_script<'a>(
    transaction: &'a VerifiedTransaction,
    reference_scripts: &BTreeMap<Hash28, Script<'a>>,
    hash: Hash28,
) -> Result<Option<(Language, &'a [u8])>, TransactionError> {
    match reference_scripts.get(&hash) {
        Some(script) => Ok(script.language.map(|language| (language, script.bytes))),
        None if transaction.scripts().binary_search(&hash).is_err() => {
            Err(TransactionError::MissingScript(hash))
        }
        None => {
            let witness = transaction
                .plutus()
                .and_then(|fields| fields.scripts.get(&hash));
            Ok(witness.map(|(language, bytes)| (*language, &bytes[..])))
        }
    }
}

fn find_datum<'a>(
    fields: Option<&'a PlutusFields>,
    purpose: Purpose<'a>,
    language: Language,
) -> Result<Option<&'a [u8]>, PlutusError> {
    let Purpose::Spend(reference, output) = purpose else {
        return Ok(None);
    };
    match output.datum() {
        Some(Datum::Inline(datum)) => Ok(Some(datum)),
        Some(Datum::Hash(hash)) => {
            let datum = fields.and_then(|fields| fields.datums.get(&hash));
            Ok(Some(datum.ok_or(PlutusError::MissingDatum(hash))?))
        }
        None if language < Language::V3 => Err(PlutusError::InputWithoutDatum(reference)),
        None => Ok(None),
    }
}

/// Checks that no output has an inline datum if a Plutus V1 script runs. Its context omits reference
/// inputs and reference scripts, which Conway permits.
pub(super) fn check_inline_datums(
    resolved: &ResolvedTransaction<'_>,
    invocations: &[Invocation<'_>],
) -> Result<(), PlutusError> {
    if (invocations.iter()).all(|invocation| invocation.language != Language::V1) {
        return Ok(());
    }
    let check_output = |reference: OutputReference, output: &Output| match output.datum() {
        Some(Datum::Inline(_)) => Err(PlutusError::InlineDatumInContext(reference)),
        _ => Ok(()),
    };
    let transaction = resolved.transaction;
    let spent = transaction.body_inputs().iter().zip(&resolved.spent);
    let referenced = (transaction.extras().reference_inputs.iter()).zip(&resolved.referenced);
    for (reference, output) in spent.chain(referenced) {
        check_output(*reference, output)?;
    }
    for (output, index) in transaction.iter_body_outputs().zip(0..) {
        check_output(
            transaction.id().get_output_reference(index),
            &output.to_output(),
        )?;
    }
    Ok(())
}

/// Checks the script data hash, and that the transaction can be shown to its scripts.
pub(crate) fn check_invocations(
    resolved: &ResolvedTransaction<'_>,
    fields: &PlutusFields,
    invocations: &[Invocation<'_>],
    parameters: &ExecutionParameters,
    slot: Slot,
) -> Result<(), TransactionError> {
    let (transaction, mut models) = (resolved.transaction, BTreeMap::new());
    for invocation in invocations {
        models.insert(
            invocation.language,
            invocation.require_cost_model(parameters)?,
        );
    }
    let created = transaction
        .iter_body_outputs()
        .map(EncodedOutput::address_bytes);
    let mut addresses = resolved
        .spent
        .iter()
        .chain(&resolved.referenced)
        .map(Output::address_bytes)
        .chain(created);
    if !models.is_empty() && addresses.any(address::is_byron) {
        return Err(PlutusError::ByronAddressInContext.into());
    }
    let horizon = slot.saturating_add(parameters.forecast_slots);
    if let Some(ttl) = transaction
        .ttl()
        .filter(|ttl| *ttl >= horizon && !models.is_empty())
    {
        return Err(PlutusError::TtlBeyondForecast { ttl, horizon }.into());
    }
    if models.contains_key(&Language::V3)
        && let Some(reference) = transaction.find_spent_reference_input()
    {
        return Err(PlutusError::SpentReferenceInput(reference).into());
    }
    check_inline_datums(resolved, invocations)?;
    if models.keys().any(|language| *language < Language::V3)
        && fields.certificates.iter().any(|actions| actions.len() > 1)
    {
        return Err(PlutusError::CertificateNotInContext.into());
    }
    let computed = compute_script_data_hash(
        fields.redeemer_field.as_deref(),
        fields.datum_field.as_deref(),
        models,
    );
    check_script_data_hash(fields.script_data_hash, computed)
}
