//! Transactions.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::ser::Error;
use serde::{Serialize, Serializer};
use serde_json::Value;
use serde_with::skip_serializing_none;
use surge_crypto::{Hash28, Hash32, ed25519};
use surge_ledger::{OutputReference, Slot, TransactionDeclaration, TransactionId};

use super::certificate::describe_certificate;
use super::format::{
    Ada, Assets, Hex, OutputDescription, Reference, ScriptDescription, Units, Validator,
    get_network_name, group_assets,
};
use super::metadata::convert_metadatum;

/// The bytes of a verified transaction, which it decodes when it is serialized.
pub struct EncodedTransaction {
    pub bytes: Bytes,
    pub includes_cbor: bool,
}

impl Serialize for EncodedTransaction {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let declaration = TransactionDeclaration::decode(&self.bytes).map_err(S::Error::custom)?;
        let cbor = self.includes_cbor.then_some(&self.bytes[..]);
        describe_transaction(&declaration, cbor).serialize(serializer)
    }
}

#[skip_serializing_none]
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Transaction<'a> {
    id: TransactionId,
    spends: &'static str,
    inputs: Vec<Reference>,
    references: Option<Vec<Reference>>,
    collaterals: Option<Vec<Reference>>,
    total_collateral: Option<Ada>,
    collateral_return: Option<OutputDescription<'a>>,
    outputs: Vec<OutputDescription<'a>>,
    certificates: Option<Vec<Value>>,
    withdrawals: Option<BTreeMap<String, Ada>>,
    fee: Ada,
    validity_interval: ValidityInterval,
    mint: Option<Assets<i128>>,
    network: Option<&'static str>,
    script_integrity_hash: Option<Hash32>,
    required_extra_signatories: Option<Vec<&'a Hash28>>,
    metadata: Option<Metadata<'a>>,
    signatories: Vec<Signatory<'a>>,
    scripts: Option<BTreeMap<Hash28, ScriptDescription<'a>>>,
    datums: Option<BTreeMap<Hash32, Hex<&'a [u8]>>>,
    redeemers: Option<Vec<Redeemer<'a>>>,
    cbor: Option<Hex<&'a [u8]>>,
}

#[skip_serializing_none]
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct ValidityInterval {
    pub invalid_before: Option<Slot>,
    /// Despite its name, the first slot in which the transaction is invalid.
    pub invalid_after: Option<Slot>,
}

#[derive(Serialize)]
struct Metadata<'a> {
    hash: Hash32,
    labels: BTreeMap<u64, Metadatum<'a>>,
}

#[skip_serializing_none]
#[derive(Serialize)]
struct Metadatum<'a> {
    json: Option<Value>,
    cbor: Hex<&'a [u8]>,
}

#[skip_serializing_none]
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Signatory<'a> {
    key: ed25519::PublicKey,
    signature: ed25519::Signature,
    chain_code: Option<Hex<&'a [u8]>>,
    address_attributes: Option<Hex<&'a [u8]>>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Redeemer<'a> {
    validator: Validator,
    redeemer: Hex<&'a [u8]>,
    execution_units: Units,
}

/// Ogmios omits an optional collection that is empty.
fn collect_nonempty<C: FromIterator<T>, T>(items: impl Iterator<Item = T>) -> Option<C> {
    let mut items = items.peekable();
    items.peek().is_some().then(|| items.collect())
}

fn describe_transaction<'a>(
    transaction: &'a TransactionDeclaration,
    cbor: Option<&'a [u8]>,
) -> Transaction<'a> {
    let contents = &transaction.contents;
    let list_references =
        |references: &[OutputReference]| collect_nonempty(references.iter().map(Reference::from));
    let signatories = transaction.signatures.iter().map(|witness| Signatory {
        key: witness.key,
        signature: witness.signature,
        chain_code: witness.chain_code.map(Hex),
        address_attributes: witness.address_attributes.map(Hex),
    });
    let redeemers = (transaction.redeemers.iter()).map(|(pointer, units, data)| Redeemer {
        validator: (*pointer).into(),
        redeemer: Hex(data),
        execution_units: (*units).into(),
    });
    let labels = contents.metadata.iter().map(|&(label, bytes)| {
        let (json, cbor) = (convert_metadatum(bytes), Hex(bytes));
        (label, Metadatum { json, cbor })
    });
    let withdrawals = (transaction.withdrawals.iter())
        .map(|(address, amount)| (address.to_string(), Ada::new(*amount)));
    let scripts =
        (contents.scripts.iter()).map(|script| (script.hash(), ScriptDescription(*script)));
    let datums = (contents.datums.iter()).map(|datum| (Hash32::digest(datum), Hex(*datum)));
    Transaction {
        id: transaction.id,
        spends: match transaction.is_valid {
            true => "inputs",
            false => "collaterals",
        },
        inputs: transaction.inputs.iter().map(Reference::from).collect(),
        references: list_references(&transaction.reference_inputs),
        collaterals: list_references(&contents.collateral),
        total_collateral: transaction.total_collateral.map(Ada::new),
        collateral_return: transaction.collateral_return.as_ref().map(Into::into),
        outputs: transaction.outputs.iter().map(Into::into).collect(),
        certificates: collect_nonempty(
            transaction
                .certificates
                .iter()
                .flat_map(describe_certificate),
        ),
        withdrawals: collect_nonempty(withdrawals),
        fee: Ada::new(transaction.fee),
        validity_interval: ValidityInterval {
            invalid_before: transaction.valid_from,
            invalid_after: transaction.ttl,
        },
        mint: (!contents.mints.is_empty()).then(|| group_assets(contents.mints.iter().cloned())),
        network: transaction.network_id.map(get_network_name),
        script_integrity_hash: transaction.script_data_hash,
        required_extra_signatories: collect_nonempty(transaction.required_signers.iter()),
        metadata: transaction.auxiliary_data_hash.map(|hash| Metadata {
            hash,
            labels: labels.collect(),
        }),
        signatories: signatories.collect(),
        scripts: collect_nonempty(scripts),
        datums: collect_nonempty(datums),
        redeemers: collect_nonempty(redeemers),
        cbor: cbor.map(Hex),
    }
}
