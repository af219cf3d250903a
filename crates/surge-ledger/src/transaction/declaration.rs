//! Every field of a transaction, for the interfaces that describe it whole.

use bytes::Bytes;
use pallas_primitives::conway::Certificate;
use surge_crypto::{Hash28, Hash32, codec, ed25519};

use super::TransactionContents;
use super::body::{self, Body};
use super::certificate::decode_certificate;
use super::witness_set::{BOOTSTRAP_WITNESSES, REDEEMERS, SIGNATURES};
use crate::cbor::{self, Fields};
use crate::plutus::decode_redeemers;
use crate::{
    Coin, ExUnits, Output, OutputReference, RedeemerPointer, RewardAddress, Slot, TransactionError,
    TransactionId,
};

/// What a transaction declares, whether or not its scripts succeed.
pub struct TransactionDeclaration<'a> {
    pub id: TransactionId,
    /// False if it declares that a script fails.
    pub is_valid: bool,
    /// Sorted, as redeemers index them.
    pub inputs: Vec<OutputReference>,
    pub reference_inputs: Vec<OutputReference>,
    pub outputs: Vec<Output>,
    pub collateral_return: Option<Output>,
    pub total_collateral: Option<Coin>,
    pub fee: Coin,
    pub valid_from: Option<Slot>,
    pub ttl: Option<Slot>,
    pub network_id: Option<u8>,
    pub script_data_hash: Option<Hash32>,
    pub auxiliary_data_hash: Option<Hash32>,
    pub required_signers: Vec<Hash28>,
    pub withdrawals: Vec<(RewardAddress, Coin)>,
    pub certificates: Vec<Certificate>,
    pub signatures: Vec<SignatureWitness<'a>>,
    pub redeemers: Vec<(RedeemerPointer, ExUnits, Bytes)>,
    pub contents: TransactionContents<'a>,
}

/// A key witness or a bootstrap witness.
pub struct SignatureWitness<'a> {
    pub key: ed25519::PublicKey,
    pub signature: ed25519::Signature,
    /// Only in a bootstrap witness.
    pub chain_code: Option<&'a [u8]>,
    /// Only in a bootstrap witness.
    pub address_attributes: Option<&'a [u8]>,
}

impl<'a> TransactionDeclaration<'a> {
    /// Decodes a transaction that is valid under any protocol version. It checks no rule, so it
    /// is several times faster than [`restore_transaction`](crate::restore_transaction).
    pub fn decode(bytes: &'a Bytes) -> Result<Self, TransactionError> {
        let parts = Fields::<4>::from_array("transaction", bytes)?;
        let body = Body::from_map("transaction body", parts.require(0)?)?;
        let witnesses = Fields::<8>::from_map("witness set", parts.require(1)?)?;
        let (inputs, reference_inputs) = body::read_inputs(&body)?;
        let mut signatures = witnesses.read_optional_set(SIGNATURES, decode_signature)?;
        signatures.extend(witnesses.read_optional_set(BOOTSTRAP_WITNESSES, decode_signature)?);
        let redeemers = (witnesses.get(REDEEMERS)).map(|field| decode_redeemers(bytes, field));
        let redeemers = Vec::from_iter(
            (redeemers.transpose()?.into_iter().flatten())
                .map(|(pointer, redeemer)| (pointer, redeemer.units, redeemer.data)),
        );
        let collateral_return = body.get(body::COLLATERAL_RETURN).map(Output::from_bytes);
        Ok(Self {
            id: TransactionId(Hash32::digest(parts.require(0)?)),
            is_valid: parts.decode(2)?,
            inputs,
            reference_inputs,
            outputs: cbor::read_array(body.require(body::OUTPUTS)?, Output::from_bytes)?,
            collateral_return: collateral_return.transpose()?,
            total_collateral: body.decode_optional(body::TOTAL_COLLATERAL)?,
            fee: body.decode(body::FEE)?,
            valid_from: body.decode_optional(body::VALID_FROM)?,
            ttl: body.decode_optional(body::TTL)?,
            network_id: body.decode_optional(body::NETWORK_ID)?,
            script_data_hash: body.decode_optional(body::SCRIPT_DATA_HASH)?,
            auxiliary_data_hash: body.decode_optional(body::AUXILIARY_DATA_HASH)?,
            required_signers: body.read_optional_set(body::REQUIRED_SIGNERS, codec::decode)?,
            withdrawals: body::read_withdrawals(&body)?,
            // Protocol version 1 accepts the certificates of Pallas's decoder.
            certificates: body.read_optional_set(body::CERTIFICATES, |certificate| {
                decode_certificate(certificate).or_else(|_| codec::decode(certificate))
            })?,
            signatures,
            contents: TransactionContents::from_parts(
                &body,
                &witnesses,
                parts.require(3)?,
                redeemers.len(),
            )?,
            redeemers,
        })
    }
}

fn decode_signature(bytes: &[u8]) -> cbor::Result<SignatureWitness<'_>> {
    let fields = Fields::<4>::from_array("witness", bytes)?;
    let read_bytes = |key| fields.get(key).map(cbor::read_bytes).transpose();
    Ok(SignatureWitness {
        key: fields.decode(0)?,
        signature: fields.decode(1)?,
        chain_code: read_bytes(2)?,
        address_attributes: read_bytes(3)?,
    })
}
