//! The key files of a pool, and the operations on them that need no node.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use surge_consensus::{Genesis, NodeKeys, OperationalCertificate, PoolKeys};
use surge_crypto::{Hash28, Hash32, bls, ed25519, kes, vrf};
use surge_ledger::{Coin, GenesisPool, PoolId, PoolKeyRegistration, PoolUpdate, StakeAction};
use surge_node::{get_time, read_json, read_keys, write_keys};
use surge_testbed::driver::get_unix_time_s;
use surge_testbed::key_file::{KeyRole, read_signing_key, write_signing_key};
use surge_testbed::process::write_json;

/// The only secret file that the node needs.
pub const NODE_KEYS_FILE: &str = "keys.json";
const COLD_KEY_FILE: &str = "cold.skey";
const STAKE_KEY_FILE: &str = "stake.skey";
const PUBLIC_KEYS_FILE: &str = "pool.json";
const PUBLIC_KEYS_VERSION: u32 = 1;

/// The contents of `pool.json`: all that a genesis needs of a pool, and no secret.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PublicKeys {
    version: u32,
    id: PoolId,
    vrf_key_hash: Hash32,
    keys: PoolKeyRegistration,
    reward_key_hash: Hash28,
}

/// Reads a `pool.json` and assigns `stake` to its pool.
pub fn read_genesis_pool(path: &Path, stake: Coin) -> Result<GenesisPool> {
    let PublicKeys {
        version,
        id,
        vrf_key_hash,
        keys,
        reward_key_hash,
    } = read_json(path)?;
    ensure!(
        version == PUBLIC_KEYS_VERSION,
        "{} has version {version}; expected {PUBLIC_KEYS_VERSION}",
        path.display()
    );
    Ok(GenesisPool {
        id,
        stake,
        vrf_key_hash,
        keys,
        reward_key_hash,
    })
}

/// Fails if `path` exists, so that no command replaces keys, a genesis or a configuration.
pub fn check_absent(path: &Path) -> Result<()> {
    ensure!(!path.exists(), "{} already exists", path.display());
    Ok(())
}

#[derive(clap::Args)]
pub struct PoolDirectory {
    /// The directory of the pool's keys.
    #[arg(long)]
    dir: PathBuf,
}

impl PoolDirectory {
    /// Generates all keys of a new pool and returns its id.
    pub fn create_keys(&self) -> Result<PoolId> {
        for name in [
            NODE_KEYS_FILE,
            COLD_KEY_FILE,
            STAKE_KEY_FILE,
            PUBLIC_KEYS_FILE,
        ] {
            check_absent(&self.dir.join(name))?;
        }
        fs::create_dir_all(&self.dir)
            .with_context(|| format!("cannot create {}", self.dir.display()))?;
        let cold_key = self.create_offline_key(KeyRole::Cold)?;
        self.create_node_keys(&cold_key, 0, 0)
    }

    /// Generates the keys that a directory with only the cold key lacks, and returns the pool's id.
    pub fn recover_keys(&self, genesis: &Genesis) -> Result<PoolId> {
        check_absent(&self.dir.join(NODE_KEYS_FILE))?;
        // The time exceeds every earlier counter, so the new certificate revokes the lost ones.
        let (counter, cold_key) = (get_unix_time_s(), self.read_offline_key(KeyRole::Cold)?);
        self.create_node_keys(&cold_key, counter, get_kes_period(genesis)?)
    }

    /// Replaces the KES key in the key file by one that starts in the current KES period.
    pub fn replace_kes_key(&self, genesis: &Genesis) -> Result<()> {
        let (mut secrets, cold_key) = (self.read_secrets()?, self.read_offline_key(KeyRole::Cold)?);
        let keys = &mut secrets.keys;
        ensure!(
            keys.pool_id.0 == cold_key.public_key().hash(),
            "{} does not belong to the pool of {COLD_KEY_FILE}",
            secrets.keys_file.display()
        );
        let counter = keys.operational_certificate.counter + 1;
        (keys.kes, keys.operational_certificate) =
            create_kes_key(&cold_key, counter, get_kes_period(genesis)?);
        secrets.save_keys()
    }

    /// Reads the cold key, or the key of the account that owns the pool and receives its rewards.
    pub fn read_offline_key(&self, role: KeyRole) -> Result<ed25519::SecretKey> {
        read_signing_key(&self.get_offline_key_file(role), role)
    }

    /// Returns the hash of the owner's stake key, which may be offline.
    pub fn read_owner(&self) -> Result<Hash28> {
        if self.get_offline_key_file(KeyRole::Stake).exists() {
            return Ok(self.read_offline_key(KeyRole::Stake)?.public_key().hash());
        }
        Ok(read_genesis_pool(&self.dir.join(PUBLIC_KEYS_FILE), 0)?.reward_key_hash)
    }

    fn get_offline_key_file(&self, role: KeyRole) -> PathBuf {
        self.dir.join(if role == KeyRole::Cold {
            COLD_KEY_FILE
        } else {
            STAKE_KEY_FILE
        })
    }

    fn create_offline_key(&self, role: KeyRole) -> Result<ed25519::SecretKey> {
        let key = ed25519::SecretKey::from_seed(&rand::random());
        write_signing_key(&self.get_offline_key_file(role), role, &key)?;
        Ok(key)
    }

    fn create_node_keys(
        &self,
        cold_key: &ed25519::SecretKey,
        counter: u64,
        kes_period: u64,
    ) -> Result<PoolId> {
        if !self.get_offline_key_file(KeyRole::Stake).exists() {
            self.create_offline_key(KeyRole::Stake)?;
        }
        let (kes, operational_certificate) = create_kes_key(cold_key, counter, kes_period);
        let pool_id = operational_certificate.pool_id();
        let node_key = ed25519::SecretKey::from_seed(&rand::random());
        let voting_key = bls::SecretKey::from_seed(&rand::random());
        let vrf = vrf::SecretKey::from_seed(&rand::random());
        let public_keys = PublicKeys {
            version: PUBLIC_KEYS_VERSION,
            id: pool_id,
            vrf_key_hash: vrf.public_key().hash(),
            keys: PoolKeyRegistration::new(pool_id, &voting_key, &node_key),
            reward_key_hash: self.read_owner()?,
        };
        let pool = Some(PoolKeys {
            pool_id,
            vrf,
            kes,
            operational_certificate,
            voting_keys: vec![voting_key],
        });
        write_keys(&self.dir.join(NODE_KEYS_FILE), &NodeKeys { node_key, pool })?;
        write_json(&self.dir.join(PUBLIC_KEYS_FILE), &public_keys)?;
        Ok(pool_id)
    }

    pub fn read_secrets(&self) -> Result<PoolSecrets> {
        let keys_file = self.dir.join(NODE_KEYS_FILE);
        let NodeKeys { node_key, pool } = read_keys(&keys_file)?;
        let keys =
            pool.with_context(|| format!("{} holds the key of a relay", keys_file.display()))?;
        Ok(PoolSecrets {
            keys,
            node_key,
            keys_file,
        })
    }
}

fn get_kes_period(genesis: &Genesis) -> Result<u64> {
    let config = genesis.build_config()?;
    Ok(config.get_kes_period(config.get_slot(get_time())))
}

fn create_kes_key(
    cold_key: &ed25519::SecretKey,
    counter: u64,
    period: u64,
) -> (kes::SecretKey, OperationalCertificate) {
    let key = kes::SecretKey::from_seed(&rand::random());
    let certificate = OperationalCertificate::sign(cold_key, key.public_key(), counter, period);
    (key, certificate)
}

/// The keys of a pool's node.
pub struct PoolSecrets {
    pub keys: PoolKeys,
    node_key: ed25519::SecretKey,
    keys_file: PathBuf,
}

impl PoolSecrets {
    /// Returns the action that registers the node key and the newest voting key.
    pub fn create_key_registration(&self) -> Result<StakeAction> {
        let pool_id = self.keys.pool_id;
        let voting_key = self
            .keys
            .voting_keys
            .last()
            .with_context(|| format!("{} has no voting key", self.keys_file.display()))?;
        let keys = PoolKeyRegistration::new(pool_id, voting_key, &self.node_key);
        Ok(StakeAction::UpdatePool {
            pool_id,
            update: PoolUpdate::Keys(Box::new(keys)),
        })
    }

    /// Adds a voting key to the key file. The earlier ones stay, because committees that are
    /// already fixed expect them.
    pub fn add_voting_key(&mut self) -> Result<()> {
        self.keys
            .voting_keys
            .push(bls::SecretKey::from_seed(&rand::random()));
        self.save_keys()
    }

    fn save_keys(&self) -> Result<()> {
        let keys = NodeKeys {
            node_key: self.node_key.clone(),
            pool: Some(self.keys.clone()),
        };
        // Replacing a symbolic link would leave the old keys in its target.
        Ok(write_keys(&self.keys_file.canonicalize()?, &keys)?)
    }
}
