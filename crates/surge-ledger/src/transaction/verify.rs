//! Turns bytes into verified transactions.

use std::iter;
use std::sync::Arc;

use bytes::Bytes;
use surge_crypto::ed25519;

use super::decoding::decode_transaction;
use super::witness_set::KeyWitness;
use super::{NO_EXTRAS, VerifiedTransaction};
use crate::{ProtocolVersion, TransactionError};

/// After a batch has failed, its transactions are tried again in groups of this many.
const RETRY_BATCH_COUNT: usize = 32;

/// Decodes each transaction and checks its stateless rules and signatures. All signatures are
/// verified in one batch. If that fails, smaller batches and then single checks attribute the failure.
pub fn verify_transactions(
    transactions: &[Bytes],
) -> Vec<Result<Arc<VerifiedTransaction>, TransactionError>> {
    let candidates: Vec<_> = transactions.iter().map(Candidate::decode).collect();
    let are_valid = |group: &[Result<Candidate, TransactionError>]| {
        ed25519::verify_batch(group.iter().flatten().flat_map(Candidate::iter_signatures)).is_ok()
    };
    let (is_batch_valid, may_retry) =
        (are_valid(&candidates), candidates.len() > RETRY_BATCH_COUNT);
    let verdicts = Vec::from_iter(candidates.chunks(RETRY_BATCH_COUNT).flat_map(|group| {
        iter::repeat_n(is_batch_valid || may_retry && are_valid(group), group.len())
    }));
    iter::zip(candidates, verdicts)
        .map(|(candidate, is_verified)| candidate?.verify(is_verified))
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

impl VerifiedTransaction {
    /// Checks the stateless rules of `version`. Verification requires only those of some version,
    /// because a transaction may be in flight while the chain changes its version.
    pub fn check_version(&self, version: ProtocolVersion) -> Result<(), TransactionError> {
        let error = match version.rules().has_conway_format {
            true => &self.extras().v2_error,
            // Version 1 accepts every signature that version 2 does.
            false => self
                .v1_error
                .get_or_init(|| decode_transaction(&self.bytes, version).err().map(Box::new)),
        };
        error.as_deref().cloned().map_or(Ok(()), Err)?;
        Ok((self.plutus()).map_or(Ok(()), |plutus| plutus.check_languages(version.rules()))?)
    }
}

/// A transaction that has passed every stateless check except the cryptographic ones.
struct Candidate {
    transaction: VerifiedTransaction,
    signatures: Vec<KeyWitness>,
}

impl Candidate {
    fn decode(bytes: &Bytes) -> Result<Self, TransactionError> {
        Self::decode_version(bytes, ProtocolVersion::V2).or_else(|error| {
            let Ok(mut candidate) = Self::decode_version(bytes, ProtocolVersion::V1) else {
                return Err(error);
            };
            let extras = &mut candidate.transaction.extras;
            extras
                .get_or_insert_with(|| NO_EXTRAS.clone().into())
                .v2_error = Some(error.into());
            Ok(candidate)
        })
    }

    fn decode_version(bytes: &Bytes, version: ProtocolVersion) -> Result<Self, TransactionError> {
        let (transaction, signatures) = decode_transaction(bytes, version)?;
        if version.rules().has_conway_format {
            for (key, signature) in &signatures {
                key.check_points(signature)
                    .map_err(|_| TransactionError::InvalidSignature(key.hash()))?;
            }
        }
        Ok(Self {
            transaction,
            signatures,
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
