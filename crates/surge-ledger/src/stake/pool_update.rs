//! Pool updates: voting keys, node keys and parameter endorsements.
//!
//! Conway has no certificate for these, so a transaction that the pool's cold key signs carries
//! one in its metadata. The metadatum is the CBOR of `[pool id, update]`, split into a list of byte
//! strings of at most 64 bytes. Any Cardano library can build and parse such a transaction.

use std::collections::BTreeMap;

use minicbor::bytes::ByteSlice;
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use surge_crypto::{Hash32, bls, codec, ed25519};

use crate::cbor::{self, MAX_CHUNK_BYTES};
use crate::{Epoch, PoolId, ProtocolVersion, StakeAction, StakeError};

/// The metadata label reserved for a pool update ("surge" on a telephone keypad).
pub const POOL_METADATA_LABEL: u64 = 78_743;

/// Bound on an encoded pool update, and so on the proposal that the state keeps for each pool.
const MAX_POOL_UPDATE_BYTES: usize = 1_024;

/// The least size of a transaction that registers keys. Verifying the BLS proof costs as much as
/// verifying this many bytes of Ed25519 witnesses, so a peer gains no CPU time per byte from it.
pub(crate) const MIN_KEY_REGISTRATION_BYTES: usize = 4_096;

/// A change to a registered pool.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum PoolUpdate {
    /// Sets the keys that later stake snapshots record.
    #[n(0)]
    Keys(#[n(0)] Box<PoolKeyRegistration>),
    /// Replaces the proposal that the pool endorses.
    #[n(1)]
    Endorsement(#[n(0)] ParameterProposal),
}

/// New values for named parameters. The ledger records endorsements; consensus counts them.
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, CborLen, Serialize, Deserialize,
)]
pub struct ParameterProposal {
    /// The first epoch in which the values apply.
    #[n(0)]
    pub epoch: Epoch,
    #[n(1)]
    pub changes: BTreeMap<String, u64>,
}

/// A pool's voting key and node key, with proofs that the pool holds both.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PoolKeyRegistration {
    #[n(0)]
    pub voting_key: bls::PublicKey,
    /// The voting key's signature on the pool id and both keys. Covering the key excludes rogue
    /// keys from aggregation; covering the pool id prevents another pool from copying the proof.
    #[n(1)]
    pub voting_key_proof: bls::Signature,
    #[n(2)]
    pub node_key: ed25519::PublicKey,
    /// The node key's signature on the same message.
    #[n(3)]
    pub node_key_proof: ed25519::Signature,
}

impl PoolKeyRegistration {
    /// Proves possession of both keys for the pool with `pool_id`.
    pub fn new(
        pool_id: PoolId,
        voting_secret: &bls::SecretKey,
        node_secret: &ed25519::SecretKey,
    ) -> Self {
        let (voting_key, node_key) = (voting_secret.public_key(), node_secret.public_key());
        let message = compute_proof_message(pool_id, &voting_key, &node_key);
        Self {
            voting_key,
            voting_key_proof: voting_secret.sign(message.as_ref()),
            node_key,
            node_key_proof: node_secret.sign(message.as_ref()),
        }
    }

    /// From version 4, refuses a node key of small order, whose proof anyone can make.
    pub fn check_version(
        &self,
        pool_id: PoolId,
        version: ProtocolVersion,
    ) -> Result<(), StakeError> {
        if version.rules().has_strict_pool_keys
            && self.node_key.check_points(&self.node_key_proof).is_err()
        {
            return Err(StakeError::InvalidPossessionProof {
                key_name: "node key",
                pool_id,
            });
        }
        Ok(())
    }

    /// Verifies both proofs for the pool with `pool_id`.
    pub fn verify(&self, pool_id: PoolId) -> Result<(), StakeError> {
        let message = compute_proof_message(pool_id, &self.voting_key, &self.node_key);
        let to_error = |key_name| StakeError::InvalidPossessionProof { key_name, pool_id };
        self.node_key
            .verify(message.as_ref(), &self.node_key_proof)
            .map_err(|_| to_error("node key"))?;
        self.voting_key
            .verify(message.as_ref(), &self.voting_key_proof)
            .map_err(|_| to_error("voting key"))
    }
}

fn compute_proof_message(
    pool_id: PoolId,
    voting_key: &bls::PublicKey,
    node_key: &ed25519::PublicKey,
) -> Hash32 {
    Hash32::digest_parts(
        "surge/pool-key-possession/v1",
        &[pool_id.0.as_ref(), &voting_key.to_bytes(), &node_key.0],
    )
}

/// Returns the metadatum that carries `update`.
pub(crate) fn encode_pool_update(pool_id: PoolId, update: &PoolUpdate) -> Vec<u8> {
    let payload = codec::encode(&(pool_id, update));
    codec::encode(&Vec::from_iter(
        payload.chunks(MAX_CHUNK_BYTES).map(<&ByteSlice>::from),
    ))
}

/// Decodes the metadatum at [`POOL_METADATA_LABEL`].
pub(crate) fn decode_pool_update(metadatum: &[u8]) -> cbor::Result<StakeAction> {
    let payload = cbor::read_array(metadatum, cbor::read_bytes)?.concat();
    if payload.len() > MAX_POOL_UPDATE_BYTES {
        let size = payload.len();
        return cbor::reject(format!(
            "pool update has {size} bytes, the maximum is {MAX_POOL_UPDATE_BYTES}"
        ));
    }
    cbor::check_container(&payload)?;
    let fields = cbor::Fields::<2>::from_array("pool update", &payload)?;
    Ok(StakeAction::UpdatePool {
        pool_id: fields.decode(0)?,
        update: fields.decode(1)?,
    })
}
