//! Decodes a transaction under one protocol version, with every stateless check but cryptography.

use std::sync::OnceLock;

use bytes::Bytes;
use surge_crypto::{Hash28, Hash32};

use super::witness_set::{KeyWitness, PLUTUS_V1_SCRIPTS, WitnessSet};
use super::{Extras, MAX_TRANSACTION_BYTES, NO_EXTRAS, VerifiedTransaction, body, metadata};
use crate::cbor::{self, Fields};
use crate::plutus::{self, PlutusFields};
use crate::script::ScriptContext;
use crate::{
    Credential, Datum, Output, PlutusError, ProtocolVersion, StakeAction, TransactionError,
    TransactionId, value,
};

/// Hashes the body of an encoded transaction without validating its contents.
pub fn compute_transaction_id(bytes: &[u8]) -> Result<TransactionId, TransactionError> {
    Ok(Envelope::split(bytes)?.compute_id())
}

/// Returns whether an encoded transaction has Plutus V1 witnesses, without validating its contents.
pub fn has_plutus_v1_witness(bytes: &[u8]) -> bool {
    Envelope::split(bytes).is_ok_and(|envelope| {
        Fields::<8>::from_map("witness set", envelope.witness_set)
            .is_ok_and(|fields| fields.get(PLUTUS_V1_SCRIPTS).is_some())
    })
}

/// The four undecoded elements of a transaction.
struct Envelope<'b> {
    body: &'b [u8],
    witness_set: &'b [u8],
    /// False if the transaction declares that one of its Plutus scripts fails.
    is_valid: bool,
    auxiliary_data: &'b [u8],
}

impl<'b> Envelope<'b> {
    fn split(bytes: &'b [u8]) -> Result<Self, TransactionError> {
        if bytes.len() > MAX_TRANSACTION_BYTES {
            return Err(TransactionError::TooLarge {
                actual: bytes.len() as u64,
                maximum: MAX_TRANSACTION_BYTES as u64,
            });
        }
        cbor::check_container(bytes)?;
        let fields = Fields::<4>::from_array("transaction", bytes)?;
        Ok(Self {
            body: fields.require(0)?,
            witness_set: fields.require(1)?,
            is_valid: fields.decode(2)?,
            auxiliary_data: fields.require(3)?,
        })
    }

    fn compute_id(&self) -> TransactionId {
        TransactionId(Hash32::digest(self.body))
    }
}

/// Returns the transaction and the signatures that remain to be verified.
#[expect(
    clippy::arithmetic_side_effects,
    reason = "the size of a transaction bounds every operand"
)]
pub(crate) fn decode_transaction(
    bytes: &Bytes,
    version: ProtocolVersion,
) -> Result<(VerifiedTransaction, Vec<KeyWitness>), TransactionError> {
    let envelope = Envelope::split(bytes)?;
    let body = body::split_body(envelope.body)?;
    let witnesses = WitnessSet::decode(envelope.witness_set, version)?;
    let action_groups = body::read_stake_actions(&body, version)?;
    let (mut outputs, output_offsets) = body::read_outputs(bytes, &body, version)?;
    let (inputs, reference_inputs) = body::read_inputs(&body)?;
    let auxiliary_data_hash = body.decode_optional(body::AUXILIARY_DATA_HASH)?;
    let metadata =
        metadata::check_auxiliary_data(envelope.auxiliary_data, auxiliary_data_hash, version)?;
    let plutus = PlutusFields::decode(bytes, &body, &witnesses, envelope.is_valid, version)?;
    outputs.extend(
        plutus
            .as_ref()
            .and_then(|plutus| plutus.collateral_return.clone()),
    );
    // With redeemers, the hash also covers the cost models of referenced scripts.
    if witnesses.redeemer_field.is_none() {
        let computed = plutus::compute_script_data_hash(None, witnesses.datum_field, []);
        let declared = body.decode_optional(body::SCRIPT_DATA_HASH)?;
        // A hash that covers the cost model of a witness is not the cause.
        if declared != computed
            && let Some(hash) = witnesses.plutus_scripts.keys().next()
        {
            return Err(PlutusError::ScriptWithoutRedeemer(*hash).into());
        }
        plutus::check_script_data_hash(declared, computed)?;
    }
    let stake_actions = Vec::from_iter(
        action_groups
            .into_iter()
            .flatten()
            .chain(metadata.pool_update),
    );
    let mint = body::read_mint(&body)?;
    let context = ScriptContext {
        signers: &witnesses.signers,
        valid_from: body.decode_optional(body::VALID_FROM)?,
        ttl: body.decode_optional(body::TTL)?,
    };
    let extras = Extras {
        failed_script: witnesses.find_failed_script(&context),
        reference_inputs,
        mint: mint.to_vec(),
        authorizers: collect_authorizers(
            body::read_required_signers(&body, version)?,
            mint,
            &stake_actions,
        ),
        unmatched_datums: find_unmatched_datums(&witnesses, &outputs),
        stake_actions,
        joint_endorsement: metadata.joint_endorsement,
        plutus,
        v2_error: None,
    };
    let mut transaction = VerifiedTransaction {
        id: envelope.compute_id(),
        bytes: bytes.clone(),
        fee: body.decode(body::FEE)?,
        valid_from: context.valid_from,
        ttl: context.ttl,
        inputs: inputs.into(),
        output_offsets,
        signer_count: context.signers.len() as u16,
        signature_count: witnesses.signatures.len() as u16,
        content_bytes: (envelope.body.len()
            + envelope.witness_set.len()
            + envelope.auxiliary_data.len()) as u16,
        witness_hashes: [context.signers, &witnesses.get_script_hashes()]
            .concat()
            .into(),
        network_id: body.decode_optional(body::NETWORK_ID)?,
        extras: (extras != NO_EXTRAS).then(|| Box::new(extras)),
        verification_work: 0,
        application_work: 0,
        v1_error: OnceLock::new(),
    };
    transaction.verification_work = transaction.compute_verification_work();
    transaction.application_work = transaction.compute_application_work();
    Ok((transaction, witnesses.signatures))
}

fn collect_authorizers(
    required_signers: Vec<Hash28>,
    mint: &[u8],
    stake_actions: &[StakeAction],
) -> Vec<Credential> {
    let mut authorizers = Vec::from_iter(required_signers.into_iter().map(Credential::Key));
    authorizers.extend(
        value::list_policies(mint)
            .into_iter()
            .map(Credential::Script),
    );
    authorizers.extend(stake_actions.iter().flat_map(StakeAction::get_authorizers));
    authorizers.sort_unstable();
    authorizers.dedup();
    authorizers.shrink_to_fit();
    authorizers
}

/// Returns the sorted hashes of witness datums that no output names.
fn find_unmatched_datums(witnesses: &WitnessSet, outputs: &[Output]) -> Vec<Hash32> {
    let mut datums = witnesses.datums.clone();
    for output in outputs {
        if let Some(Datum::Hash(hash)) = output.datum() {
            datums.remove(&hash);
        }
    }
    datums.into_keys().collect()
}
