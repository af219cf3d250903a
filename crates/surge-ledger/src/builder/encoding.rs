//! Encodes a builder's contents in the Conway format.

use std::collections::BTreeMap;

use minicbor::Encode;
use minicbor::bytes::ByteVec;
use surge_crypto::{Hash32, codec, ed25519};

use super::{BuiltTransaction, TransactionBuilder, padding};
use crate::cbor::Raw;
use crate::transaction::witness_set::{self, KeyWitness};
use crate::transaction::{body, certificate};
use crate::{
    Coin, Output, OutputReference, StakeAction, TransactionError, TransactionId, Work, value,
    verify_transaction, work,
};

/// A balanced transaction that lacks only its signatures. Its id is final, so dependent
/// transactions can be built before this one is signed.
#[derive(Clone, Debug)]
pub struct UnsignedTransaction {
    body: Vec<u8>,
    /// The witness set without signatures.
    witnesses: FieldMap,
    is_valid: bool,
    auxiliary_data: Option<Vec<u8>>,
    fee: Coin,
    outputs: Vec<Output>,
}

impl UnsignedTransaction {
    /// Returns the outputs in order, with the change output last.
    pub fn get_outputs(&self) -> Vec<(OutputReference, Output)> {
        self.compute_id()
            .enumerate_outputs(self.outputs.iter().cloned())
            .collect()
    }

    /// Signs the transaction with each of `keys`.
    pub fn sign(self, keys: &[&ed25519::SecretKey]) -> BuiltTransaction {
        let id = self.compute_id();
        let signatures: Vec<_> = keys
            .iter()
            .map(|key| (key.public_key(), key.sign(id.0.as_ref())))
            .collect();
        BuiltTransaction {
            id,
            bytes: self.encode(&signatures).into_boxed_slice().into(),
            fee: self.fee,
            outputs: id.enumerate_outputs(self.outputs).collect(),
        }
    }

    /// Returns the work of a transaction without Plutus scripts or reference inputs, which spends
    /// `inputs` and will have `signer_count` signatures.
    pub fn compute_work<'a>(
        &self,
        inputs: impl Iterator<Item = &'a Output>,
        signer_count: usize,
    ) -> Result<Work, TransactionError> {
        let placeholders =
            Vec::from_iter((0..signer_count).map(|index| {
                ed25519::SecretKey::from_seed(&Hash32::digest(&index.to_le_bytes()).0)
            }));
        let signed = self.clone().sign(&Vec::from_iter(&placeholders));
        let stateless_work = verify_transaction(&signed.bytes)?.get_stateless_work();
        Ok(inputs
            .map(|output| work::compute_input_work(output, true))
            .fold(stateless_work, Work::saturating_add))
    }

    pub(super) fn compute_size(&self, signer_count: usize) -> usize {
        let placeholder = (ed25519::PublicKey([0; 32]), ed25519::Signature([0; 64]));
        self.encode(&vec![placeholder; signer_count]).len()
    }

    fn compute_id(&self) -> TransactionId {
        TransactionId(Hash32::digest(&self.body))
    }

    fn encode(&self, signatures: &[KeyWitness]) -> Vec<u8> {
        let mut witnesses = self.witnesses.clone();
        witnesses.insert_list(witness_set::SIGNATURES, signatures);
        codec::encode(&(
            Raw(&self.body),
            witnesses.0,
            self.is_valid,
            self.auxiliary_data.as_ref().map(Raw),
        ))
    }
}

impl BuiltTransaction {
    /// Returns `transaction`, whose only witnesses are signatures, with those of `keys` added.
    pub fn add_signatures(
        transaction: &[u8],
        keys: &[ed25519::SecretKey],
    ) -> Result<Vec<u8>, codec::DecodeError> {
        let fields = crate::cbor::Fields::<4>::from_array("transaction", transaction)?;
        let (body, auxiliary_data) = (fields.require(0)?, fields.require(3)?);
        let id = Hash32::digest(body);
        let mut witnesses: BTreeMap<usize, Vec<KeyWitness>> = fields.decode(1)?;
        let signatures = keys
            .iter()
            .map(|key| (key.public_key(), key.sign(id.as_ref())));
        witnesses
            .entry(witness_set::SIGNATURES)
            .or_default()
            .extend(signatures);
        Ok(codec::encode(&(
            Raw(body),
            witnesses,
            true,
            Raw(auxiliary_data),
        )))
    }
}

/// A map with integer keys that omits absent and empty fields.
#[derive(Clone, Debug, Default)]
pub(super) struct FieldMap(BTreeMap<usize, Raw<Vec<u8>>>);

impl FieldMap {
    pub fn get(&self, key: usize) -> Option<&[u8]> {
        self.0.get(&key).map(|field| &field.0[..])
    }

    pub fn insert(&mut self, key: usize, value: Option<impl Encode<()>>) {
        self.0
            .extend(value.map(|value| (key, Raw(codec::encode(&value)))));
    }

    pub fn insert_list(&mut self, key: usize, elements: impl IntoIterator<Item: Encode<()>>) {
        self.insert(
            key,
            Some(Vec::from_iter(elements)).filter(|list| !list.is_empty()),
        );
    }

    pub fn insert_map(
        &mut self,
        key: usize,
        map: BTreeMap<impl Encode<()> + Ord, impl Encode<()>>,
    ) {
        self.insert(key, Some(map).filter(|map| !map.is_empty()));
    }
}

impl TransactionBuilder {
    /// Encodes the transaction, padded to the target size if there is room for padding.
    pub(super) fn encode_padded(&self, fee: Coin, signer_count: usize) -> UnsignedTransaction {
        let mut fields = self.encode_body_fields(fee);
        let plain = self.assemble(&mut fields, fee, &self.metadata);
        if self.target_size == 0 {
            return plain;
        }
        let seed = (plain.compute_id().0, self.padding_seed);
        let mut metadata = self.metadata.clone();
        let mut assemble_with_padding = |size| {
            metadata.insert(padding::LABEL, Raw(padding::encode_padding(seed, size)));
            self.assemble(&mut fields, fee, &metadata)
        };
        let min_size = assemble_with_padding(0).compute_size(signer_count);
        self.target_size
            .checked_sub(min_size)
            .map_or(plain, assemble_with_padding)
    }

    fn assemble(
        &self,
        fields: &mut FieldMap,
        fee: Coin,
        metadata: &BTreeMap<u64, Raw<Vec<u8>>>,
    ) -> UnsignedTransaction {
        let auxiliary_data = (!metadata.is_empty()).then(|| codec::encode(metadata));
        fields.insert(
            body::AUXILIARY_DATA_HASH,
            auxiliary_data.as_deref().map(Hash32::digest),
        );
        let mut witnesses = self.plutus.encode_witness_fields();
        let scripts = self.scripts.iter().map(|script| Raw(script.bytes()));
        witnesses.insert_list(witness_set::NATIVE_SCRIPTS, scripts);
        UnsignedTransaction {
            body: codec::encode(&fields.0),
            witnesses,
            is_valid: !self.plutus.forfeits_collateral,
            auxiliary_data,
            fee,
            outputs: self.outputs.clone(),
        }
    }

    fn encode_body_fields(&self, fee: Coin) -> FieldMap {
        let withdrawals = self.stake_actions.iter().filter_map(|action| match action {
            StakeAction::Withdraw { address, amount } => {
                Some((ByteVec::from(address.to_bytes()), *amount))
            }
            _ => None,
        });
        let outputs = self.outputs.as_slice();
        let mut fields = FieldMap::default();
        fields.insert(body::INPUTS, Some(Vec::from_iter(self.inputs.keys())));
        fields.insert(body::OUTPUTS, Some(outputs));
        fields.insert(body::FEE, Some(fee));
        fields.insert(body::TTL, self.ttl);
        fields.insert(body::VALID_FROM, self.valid_from);
        fields.insert_list(
            body::CERTIFICATES,
            self.stake_actions
                .iter()
                .filter_map(certificate::to_certificate),
        );
        fields.insert_map(body::WITHDRAWALS, withdrawals.collect());
        fields.insert_map(body::MINT, value::group_by_policy(&self.mint));
        fields.insert_list(body::REQUIRED_SIGNERS, &self.required_signers);
        fields.insert_list(body::REFERENCE_INPUTS, self.reference_inputs.keys());
        self.encode_plutus_fields(&mut fields);
        fields
    }
}
