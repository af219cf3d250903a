//! The key files of a pool, and the operations on them that need no node.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use surge_consensus::{Genesis, NodeKeys, OperationalCertificate, PoolKeys, generate_pool};
use surge_crypto::{Hash28, Hash32, bls, ed25519, kes};
use surge_ledger::{Coin, GenesisPool, PoolId, PoolKeyRegistration, PoolUpdate, StakeAction};
use surge_node::{get_time, read_json, read_keys, write_keys};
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
        let pool = generate_pool(&rand::random(), 0);
        let stake_key = ed25519::SecretKey::from_seed(&rand::random());
        write_signing_key(&self.dir.join(COLD_KEY_FILE), KeyRole::Cold, &pool.cold_key)?;
        write_signing_key(&self.dir.join(STAKE_KEY_FILE), KeyRole::Stake, &stake_key)?;
        write_keys(&self.dir.join(NODE_KEYS_FILE), &pool.keys)?;
        let GenesisPool {
            id,
            vrf_key_hash,
            keys,
            ..
        } = pool.genesis_pool;
        let public_keys = PublicKeys {
            version: PUBLIC_KEYS_VERSION,
            id,
            vrf_key_hash,
            keys,
            reward_key_hash: stake_key.public_key().hash(),
        };
        write_json(&self.dir.join(PUBLIC_KEYS_FILE), &public_keys)?;
        Ok(id)
    }

    /// Reads the key of the account that owns the pool and receives its rewards.
    pub fn read_stake_key(&self) -> Result<ed25519::SecretKey> {
        read_signing_key(&self.dir.join(STAKE_KEY_FILE), KeyRole::Stake)
    }

    pub fn read_secrets(&self) -> Result<PoolSecrets> {
        let cold_key = read_signing_key(&self.dir.join(COLD_KEY_FILE), KeyRole::Cold)?;
        let keys_file = self.dir.join(NODE_KEYS_FILE);
        let NodeKeys { node_key, pool } = read_keys(&keys_file)?;
        let keys = pool.filter(|keys| keys.pool_id.0 == cold_key.public_key().hash());
        let keys = keys.with_context(|| {
            format!(
                "{} does not belong to the pool of {COLD_KEY_FILE}",
                keys_file.display()
            )
        })?;
        Ok(PoolSecrets {
            cold_key,
            keys,
            node_key,
            keys_file,
        })
    }
}

/// A pool's cold key and the keys of its node.
pub struct PoolSecrets {
    pub cold_key: ed25519::SecretKey,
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

    /// Replaces the KES key in the key file by one that starts in the current KES period.
    pub fn replace_kes_key(&mut self, genesis: &Genesis) -> Result<()> {
        let config = genesis.build_config()?;
        let period = config.get_kes_period(config.get_slot(get_time()));
        let counter = self.keys.operational_certificate.counter + 1;
        self.keys.kes = kes::SecretKey::from_seed(&rand::random());
        self.keys.operational_certificate = OperationalCertificate::sign(
            &self.cold_key,
            self.keys.kes.public_key(),
            counter,
            period,
        );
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
