//! The secret keys of a running node, and deterministic generation of a pool's keys.

use serde::{Deserialize, Serialize};
use surge_crypto::{Hash32, bls, ed25519, kes, vrf};
use surge_ledger::{Coin, GenesisPool, PoolId, Slot};

use crate::{ChainConfig, KesError, OperationalCertificate};

/// Version of the serialized form of [`NodeKeys`].
pub const KEY_FILE_VERSION: u32 = 1;

/// The secrets that a node needs online. The cold key is not among them.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "KeyFile", into = "KeyFile")]
pub struct NodeKeys {
    /// Authenticates the node to its peers and signs its bundles.
    pub node_key: ed25519::SecretKey,
    /// `None` for a relay without stake.
    pub pool: Option<PoolKeys>,
}

/// The keys with which a pool forges and votes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PoolKeys {
    /// Hash of the pool's cold key.
    pub pool_id: PoolId,
    /// Proves slot leadership.
    pub vrf: vrf::SecretKey,
    /// Signs headers and follow-up announcements.
    pub kes: kes::SecretKey,
    /// Binds `kes` to the pool.
    pub operational_certificate: OperationalCertificate,
    /// Several keys during a rotation; the epoch's committee determines which one signs.
    pub voting_keys: Vec<bls::SecretKey>,
}

impl PoolKeys {
    /// Evolves the KES key to the period of `slot`, which erases its earlier periods.
    pub fn evolve_kes_key(&mut self, config: &ChainConfig, slot: Slot) -> Result<(), KesError> {
        let required = self.operational_certificate.get_evolution(config, slot)?;
        let actual = self.kes.period();
        self.kes
            .evolve_to(required)
            .map_err(|_| KesError::AlreadyEvolved { actual, required })
    }

    pub(crate) fn sign_digest(
        &mut self,
        config: &ChainConfig,
        slot: Slot,
        digest: &Hash32,
    ) -> Result<kes::Signature, KesError> {
        self.evolve_kes_key(config, slot)?;
        Ok(self.kes.sign(digest.as_ref()))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    version: u32,
    node_key: ed25519::SecretKey,
    pool: Option<PoolKeys>,
}

impl From<NodeKeys> for KeyFile {
    fn from(NodeKeys { node_key, pool }: NodeKeys) -> Self {
        Self {
            version: KEY_FILE_VERSION,
            node_key,
            pool,
        }
    }
}

impl TryFrom<KeyFile> for NodeKeys {
    type Error = KeyFileError;

    fn try_from(
        KeyFile {
            version,
            node_key,
            pool,
        }: KeyFile,
    ) -> Result<Self, KeyFileError> {
        ensure!(version == KEY_FILE_VERSION, KeyFileError::Version(version));
        if let Some(pool) = &pool {
            let certificate = &pool.operational_certificate;
            certificate.verify()?;
            ensure!(
                certificate.pool_id() == pool.pool_id,
                KeyFileError::Mismatch("pool_id")
            );
            ensure!(
                certificate.kes_key == pool.kes.public_key(),
                KeyFileError::Mismatch("kes")
            );
        }
        Ok(Self { node_key, pool })
    }
}

#[derive(Debug, thiserror::Error)]
enum KeyFileError {
    #[error("key file version {0} is not supported; expected {KEY_FILE_VERSION}")]
    Version(u32),
    #[error("`operational_certificate` was not issued for this `{0}`")]
    Mismatch(&'static str),
    #[error(transparent)]
    Certificate(#[from] KesError),
}

/// All keys of a new pool, and its entry in genesis.
#[derive(Clone, Debug)]
pub struct GeneratedPool {
    /// Signs operational certificates and pool registrations. Keep it offline.
    pub cold_key: ed25519::SecretKey,
    /// The keys that the pool's node loads.
    pub keys: NodeKeys,
    /// The public keys and the stake.
    pub genesis_pool: GenesisPool,
}

/// Derives every key of a pool from `seed`, which is as secret as the cold key.
pub fn generate_pool(seed: &[u8; 32], stake: Coin) -> GeneratedPool {
    let derive_seed = |domain| Hash32::digest_parts(domain, &[seed]).0;
    let cold_key = ed25519::SecretKey::from_seed(&derive_seed("surge/seed/cold"));
    let node_key = ed25519::SecretKey::from_seed(&derive_seed("surge/seed/node"));
    let vrf = vrf::SecretKey::from_seed(&derive_seed("surge/seed/vrf"));
    let kes = kes::SecretKey::from_seed(&derive_seed("surge/seed/kes"));
    let voting_key = bls::SecretKey::from_seed(&derive_seed("surge/seed/voting"));
    let operational_certificate = OperationalCertificate::sign(&cold_key, kes.public_key(), 0, 0);
    let pool_id = operational_certificate.pool_id();
    let genesis_pool = GenesisPool::new(
        pool_id,
        stake,
        vrf.public_key().hash(),
        &voting_key,
        &node_key,
    );
    let pool = PoolKeys {
        pool_id,
        vrf,
        kes,
        operational_certificate,
        voting_keys: vec![voting_key],
    };
    GeneratedPool {
        cold_key,
        keys: NodeKeys {
            node_key,
            pool: Some(pool),
        },
        genesis_pool,
    }
}
