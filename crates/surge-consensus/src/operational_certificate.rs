//! Operational certificates: a pool's offline cold key delegates block signing to a KES key.

use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use surge_crypto::{Hash32, codec, ed25519, kes};
use surge_ledger::{PoolId, Slot};

use crate::ChainConfig;

/// Why a KES signature cannot be created or accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KesError {
    #[error(
        "KES period {period} is outside the {} periods from {start_period} that the operational certificate covers",
        kes::PERIOD_COUNT
    )]
    PeriodOutOfRange { period: u64, start_period: u64 },
    #[error("the KES key has evolved {actual} times and cannot return to evolution {required}")]
    AlreadyEvolved { actual: u32, required: u32 },
    #[error("the cold key's signature on the operational certificate is invalid")]
    InvalidCertificate,
    #[error("the KES signature is invalid")]
    InvalidSignature,
}

/// Authorizes `kes_key` to sign for a pool during `kes::PERIOD_COUNT` KES periods.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(deny_unknown_fields)]
pub struct OperationalCertificate {
    /// The key whose hash is the pool id.
    #[n(0)]
    pub cold_key: ed25519::PublicKey,
    /// The authorized key.
    #[n(1)]
    pub kes_key: kes::PublicKey,
    /// A header with this counter revokes all of the pool's certificates with a lower one.
    #[n(2)]
    pub counter: u64,
    /// KES period of the chain at which the key has not yet evolved.
    #[n(3)]
    pub start_period: u64,
    /// The cold key's signature on `kes_key`, `counter` and `start_period`.
    #[n(4)]
    pub signature: ed25519::Signature,
}

impl OperationalCertificate {
    /// Issues a certificate. It names no chain, so that a pool can create it before genesis.
    pub fn sign(
        cold_key: &ed25519::SecretKey,
        kes_key: kes::PublicKey,
        counter: u64,
        start_period: u64,
    ) -> Self {
        let digest = compute_signing_digest(&kes_key, counter, start_period);
        Self {
            cold_key: cold_key.public_key(),
            kes_key,
            counter,
            start_period,
            signature: cold_key.sign(digest.as_ref()),
        }
    }

    /// Returns the pool that issued this certificate.
    pub fn pool_id(&self) -> PoolId {
        PoolId(self.cold_key.hash())
    }

    /// Returns how many times the KES key must have evolved to sign at `slot`.
    pub fn get_evolution(&self, config: &ChainConfig, slot: Slot) -> Result<u32, KesError> {
        let (period, start_period) = (config.get_kes_period(slot), self.start_period);
        period
            .checked_sub(start_period)
            .and_then(|evolution| u32::try_from(evolution).ok())
            .filter(|evolution| *evolution < kes::PERIOD_COUNT)
            .ok_or(KesError::PeriodOutOfRange {
                period,
                start_period,
            })
    }

    /// Verifies the cold key's signature.
    pub fn verify(&self) -> Result<(), KesError> {
        let digest = compute_signing_digest(&self.kes_key, self.counter, self.start_period);
        self.cold_key
            .verify(digest.as_ref(), &self.signature)
            .map_err(|_| KesError::InvalidCertificate)
    }

    /// Verifies that the authorized key signed `digest` in the KES period of `slot`.
    pub(crate) fn verify_kes_signature(
        &self,
        config: &ChainConfig,
        slot: Slot,
        digest: &Hash32,
        signature: &kes::Signature,
    ) -> Result<(), KesError> {
        self.kes_key
            .verify(
                self.get_evolution(config, slot)?,
                digest.as_ref(),
                signature,
            )
            .map_err(|_| KesError::InvalidSignature)
    }
}

fn compute_signing_digest(kes_key: &kes::PublicKey, counter: u64, start_period: u64) -> Hash32 {
    let content = codec::encode(&(kes_key, counter, start_period));
    Hash32::digest_parts("surge/operational-certificate", &[&content])
}
