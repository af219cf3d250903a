//! Turns bytes into verified transactions.

use std::sync::Arc;

use bytes::Bytes;
use surge_crypto::{Hash32, codec, ed25519};

use super::body::{self, Body};
use super::witness_set::{KeyWitness, WitnessSet};
use super::{Extras, MAX_TRANSACTION_BYTES, NO_EXTRAS, VerifiedTransaction, metadata};
use crate::cbor::{self, Fields};
use crate::script::ScriptContext;
use crate::{Credential, Datum, Output, StakeAction, TransactionError, TransactionId, value};

/// Decodes each transaction and checks its stateless rules and signatures. All signatures are
/// verified in one batch; if that fails, each is verified alone to attribute the failure.
pub fn verify_transactions(
    transactions: &[Bytes],
) -> Vec<Result<Arc<VerifiedTransaction>, TransactionError>> {
    let candidates: Vec<_> = transactions.iter().map(Candidate::decode).collect();
    let signatures = candidates
        .iter()
        .flatten()
        .flat_map(Candidate::iter_signatures);
    let is_batch_valid = ed25519::verify_batch(signatures).is_ok();
    candidates
        .into_iter()
        .map(|candidate| candidate?.verify(is_batch_valid))
        .collect()
}

/// Like [`verify_transactions`], for one transaction.
pub fn verify_transaction(bytes: &Bytes) -> Result<Arc<VerifiedTransaction>, TransactionError> {
    Candidate::decode(bytes)?.verify(false)
}

/// Decodes a transaction whose exact bytes this node has verified before, without verifying its
/// Ed25519 signatures again.
pub fn restore_transaction(bytes: &Bytes) -> Result<Arc<VerifiedTransaction>, TransactionError> {
    Candidate::decode(bytes)?.verify(true)
}

/// Hashes the body of an encoded transaction without validating its contents.
pub fn compute_transaction_id(bytes: &[u8]) -> Result<TransactionId, TransactionError> {
    Ok(Envelope::split(bytes)?.compute_id())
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

/// A transaction that has passed every stateless check except the cryptographic ones.
struct Candidate {
    transaction: VerifiedTransaction,
    signatures: Vec<KeyWitness>,
}

impl Candidate {
    fn decode(bytes: &Bytes) -> Result<Self, TransactionError> {
        let envelope = Envelope::split(bytes)?;
        if !envelope.is_valid {
            return Err(crate::UnsupportedFeature::Plutus.into());
        }
        let body = body::split_body(envelope.body)?;
        let witnesses = WitnessSet::decode(envelope.witness_set)?;
        let (outputs, output_offsets) = read_outputs(bytes, &body)?;
        let mut stake_actions = body::read_stake_actions(&body)?;
        let (inputs, reference_inputs) = body::read_inputs(&body)?;
        let auxiliary_data_hash = body.decode_optional(body::AUXILIARY_DATA_HASH)?;
        stake_actions.extend(metadata::check_auxiliary_data(
            envelope.auxiliary_data,
            auxiliary_data_hash,
        )?);
        let mint = body::read_mint(&body)?;
        let signers = witnesses.get_signers();
        let (valid_from, ttl) = (
            body.decode_optional(body::VALID_FROM)?,
            body.decode_optional(body::TTL)?,
        );
        let extras = Extras {
            failed_script: witnesses.find_failed_script(&ScriptContext {
                signers: &signers,
                valid_from,
                ttl,
            }),
            reference_inputs,
            mint: mint.to_vec(),
            authorizers: collect_authorizers(&body, mint, &stake_actions)?,
            unmatched_datums: find_unmatched_datums(&body, &witnesses, &outputs)?,
            stake_actions,
        };
        let transaction = VerifiedTransaction {
            id: envelope.compute_id(),
            bytes: bytes.clone(),
            fee: body.decode(body::FEE)?,
            valid_from,
            ttl,
            inputs: inputs.into(),
            output_offsets,
            signer_count: signers.len() as u16,
            signature_count: witnesses.signatures.len() as u16,
            witness_hashes: [signers, witnesses.get_script_hashes()].concat().into(),
            network_id: body.decode_optional(body::NETWORK_ID)?,
            extras: (extras != NO_EXTRAS).then(|| Box::new(extras)),
        };
        Ok(Self {
            transaction,
            signatures: witnesses.signatures,
        })
    }

    fn iter_signatures(
        &self,
    ) -> impl Iterator<Item = (&ed25519::PublicKey, &[u8], &ed25519::Signature)> {
        let message = self.transaction.id.0.as_ref();
        self.signatures
            .iter()
            .map(move |(key, signature)| (key, message, signature))
    }

    fn verify(
        self,
        are_signatures_verified: bool,
    ) -> Result<Arc<VerifiedTransaction>, TransactionError> {
        if !are_signatures_verified {
            for (key, message, signature) in self.iter_signatures() {
                key.verify(message, signature)
                    .map_err(|_| TransactionError::InvalidSignature(key.hash()))?;
            }
        }
        self.transaction
            .stake_actions()
            .iter()
            .try_for_each(|action| action.verify_proofs(self.transaction.size()))?;
        Ok(Arc::new(self.transaction))
    }
}

/// Returns the outputs of `body`, and their boundaries in the `transaction` that contains it.
fn read_outputs(
    transaction: &[u8],
    body: &Body<'_>,
) -> Result<(Vec<Output>, Box<[u16]>), TransactionError> {
    const _: () = assert!(MAX_TRANSACTION_BYTES <= u16::MAX as usize);
    let mut offsets = Vec::new();
    let outputs = cbor::read_array(body.require(body::OUTPUTS)?, |output| {
        let start = output.as_ptr().addr() - transaction.as_ptr().addr();
        // The end of the previous array element is the start of this one.
        offsets.pop();
        offsets.extend([start as u16, (start + output.len()) as u16]);
        Output::from_bytes(output)
    })?;
    Ok((outputs, offsets[..].into()))
}

fn collect_authorizers(
    body: &Body<'_>,
    mint: &[u8],
    stake_actions: &[StakeAction],
) -> cbor::Result<Vec<Credential>> {
    let mut authorizers = body.read_optional_set(body::REQUIRED_SIGNERS, |bytes| {
        codec::decode(bytes).map(Credential::Key)
    })?;
    value::visit_assets(mint, |entry| {
        authorizers.push(Credential::Script(entry.key.0))
    });
    authorizers.extend(stake_actions.iter().flat_map(StakeAction::get_authorizers));
    authorizers.sort_unstable();
    authorizers.dedup();
    authorizers.shrink_to_fit();
    Ok(authorizers)
}

/// Checks the script data hash and returns the hashes of witness datums that no output names.
fn find_unmatched_datums(
    body: &Body<'_>,
    witnesses: &WitnessSet,
    outputs: &[Output],
) -> Result<Vec<Hash32>, TransactionError> {
    let declared = body.decode_optional(body::SCRIPT_DATA_HASH)?;
    if declared != witnesses.script_data_hash {
        return Err(TransactionError::ScriptDataHashMismatch {
            declared,
            computed: witnesses.script_data_hash,
        });
    }
    let mut hashes = std::collections::BTreeSet::from_iter(witnesses.datum_hashes.iter().copied());
    for output in outputs {
        if let Some(Datum::Hash(hash)) = output.datum() {
            hashes.remove(&hash);
        }
    }
    Ok(hashes.into_iter().collect())
}
