//! The key files of a pool, and the operations on them that need no node.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use surge_api::types::Pool;
use surge_client::{
    key_file::{KeyRole, read_signing_key, write_signing_key},
    write_json,
};
use surge_consensus::{NodeKeys, PoolKeys};
use surge_crypto::{Hash28, Hash32, bls, ed25519, vrf};
use surge_ledger::{Coin, GenesisPool, PoolId, PoolKeyRegistration, PoolUpdate, StakeAction};
use surge_node::{
    PRIVATE_FILE_MODE, archive_voting_keys, create_file, read_json, read_keys, update_keys,
};

use super::kes::CertifiedKesKey;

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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    recovery: Option<Recovery>,
}

/// Marks the keys of `pool recover`, which may replace the registered ones.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Recovery {
    /// The counter of the recovery's certificate. Unlike that in `keys.json`, no rotation raises it.
    counter: u64,
    /// Unknown until a command contacts a node.
    replaced_vrf_key_hash: Option<Hash32>,
}

/// Reads a `pool.json` and assigns `stake` to its pool.
pub fn read_genesis_pool(path: &Path, stake: Coin) -> Result<GenesisPool> {
    let PublicKeys {
        version,
        id,
        vrf_key_hash,
        keys,
        reward_key_hash,
        ..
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

/// Fails if `path` exists, even if a concurrent command has created it since [`check_absent`].
pub fn create_json(path: &Path, value: &impl Serialize, mode: u32) -> Result<()> {
    Ok(create_file(path, &serde_json::to_vec_pretty(value)?, mode)?)
}

#[derive(clap::Args)]
pub struct PoolDirectory {
    /// The directory of the pool's keys.
    #[arg(long)]
    pub dir: PathBuf,
}

impl PoolDirectory {
    /// Generates all keys of a new pool and returns its id.
    pub fn create_keys(&self, kes_period: u64) -> Result<PoolId> {
        for name in [
            NODE_KEYS_FILE,
            COLD_KEY_FILE,
            STAKE_KEY_FILE,
            PUBLIC_KEYS_FILE,
        ] {
            check_absent(&self.dir.join(name))?;
        }
        surge_storage::create_directory_tree(&self.dir)
            .with_context(|| format!("cannot create {}", self.dir.display()))?;
        let cold_key = self.create_offline_key(KeyRole::Cold)?;
        let kes_key = CertifiedKesKey::generate(&cold_key, 0, kes_period);
        let pool_id = self.create_node_keys(kes_key, None)?;
        surge_node::mark_keys_unused(&self.dir.join(NODE_KEYS_FILE))?;
        Ok(pool_id)
    }

    /// Generates the keys that a directory with only the cold key lacks, and returns the pool's id.
    pub fn recover_keys(&self, kes_key: CertifiedKesKey) -> Result<PoolId> {
        check_absent(&self.dir.join(NODE_KEYS_FILE))?;
        let recovery = Recovery {
            counter: kes_key.operational_certificate.counter,
            replaced_vrf_key_hash: None,
        };
        self.create_node_keys(kes_key, Some(recovery))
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

    pub fn get_offline_key_file(&self, role: KeyRole) -> PathBuf {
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
        kes_key: CertifiedKesKey,
        recovery: Option<Recovery>,
    ) -> Result<PoolId> {
        if !self.get_offline_key_file(KeyRole::Stake).exists() {
            self.create_offline_key(KeyRole::Stake)?;
        }
        let CertifiedKesKey {
            kes,
            operational_certificate,
        } = kes_key;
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
            recovery,
        };
        let pool = Some(PoolKeys {
            pool_id,
            vrf,
            kes,
            operational_certificate,
            voting_keys: vec![voting_key],
        });
        create_json(
            &self.dir.join(NODE_KEYS_FILE),
            &NodeKeys { node_key, pool },
            PRIVATE_FILE_MODE,
        )?;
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

/// The keys of a pool's node.
pub struct PoolSecrets {
    pub keys: PoolKeys,
    node_key: ed25519::SecretKey,
    keys_file: PathBuf,
}

impl PoolSecrets {
    /// Returns the action that registers the node key and the newest voting key.
    pub fn create_key_registration(&self) -> Result<StakeAction> {
        let voting_key = self
            .keys
            .voting_keys
            .last()
            .with_context(|| format!("{} has no voting key", self.keys_file.display()))?;
        Ok(self.create_registration_of(voting_key))
    }

    fn create_registration_of(&self, voting_key: &bls::SecretKey) -> StakeAction {
        let pool_id = self.keys.pool_id;
        let keys = PoolKeyRegistration::new(pool_id, voting_key, &self.node_key);
        StakeAction::UpdatePool {
            pool_id,
            update: PoolUpdate::Keys(Box::new(keys)),
        }
    }

    /// Returns the key registration that an update of `pool` needs, if any. Only recovered keys
    /// replace the registered voting key, so that an old copy of the key file undoes no rotation.
    pub fn find_key_registration(&self, pool: &Pool) -> Result<Option<StakeAction>> {
        if pool.node_key == Some(self.node_key.public_key()) {
            return Ok(None);
        }
        match self
            .keys
            .voting_keys
            .iter()
            .find(|key| Some(key.public_key()) == pool.voting_key)
        {
            Some(key) if !self.has_other_vrf_key(pool) => {
                Ok(Some(self.create_registration_of(key)))
            }
            _ => self.create_key_registration().map(Some),
        }
    }

    fn has_other_vrf_key(&self, pool: &Pool) -> bool {
        pool.vrf_key_hash != Some(self.keys.vrf.public_key().hash())
    }

    /// Fails for the keys that a recovery has replaced, which may be compromised. Only the keys of
    /// `pool recover` replace registered ones, and only those that this check has seen first.
    pub fn check_not_replaced(&self, pool: Option<&Pool>) -> Result<()> {
        let own_hash = self.keys.vrf.public_key().hash();
        let registered_hash = pool.and_then(|pool| pool.vrf_key_hash).unwrap_or(own_hash);
        let recovery = self.bind_recovery(registered_hash)?;
        let Some(pool) = pool.filter(|_| registered_hash != own_hash) else {
            return Ok(());
        };
        let (id, keys_file) = (pool.id, self.keys_file.display());
        let remedy = format!(
            "use the key file of its node, or the {NODE_KEYS_FILE} and {PUBLIC_KEYS_FILE} of a new `surge pool recover` with this release"
        );
        let Some(recovery) =
            recovery.filter(|recovery| recovery.replaced_vrf_key_hash == Some(registered_hash))
        else {
            bail!("pool {id} is registered with other keys than those in {keys_file}; {remedy}");
        };
        ensure!(
            recovery.counter >= pool.operational_certificate_counter,
            "pool {id} forges with newer keys than those in {keys_file}; {remedy}"
        );
        Ok(())
    }

    /// Returns the recovery that created these keys, if any. On the first call, it records
    /// `registered_hash` as the VRF key that they replace.
    fn bind_recovery(&self, registered_hash: Hash32) -> Result<Option<Recovery>> {
        let path = self.keys_file.with_file_name(PUBLIC_KEYS_FILE);
        if !path.exists() {
            return Ok(None);
        }
        let mut public_keys: PublicKeys = read_json(&path)?;
        if public_keys.vrf_key_hash != self.keys.vrf.public_key().hash() {
            return Ok(None);
        }
        if let Some(Recovery {
            replaced_vrf_key_hash: hash @ None,
            ..
        }) = &mut public_keys.recovery
        {
            *hash = Some(registered_hash);
            write_json(&path, &public_keys)?;
        }
        Ok(public_keys.recovery)
    }

    /// Adds a voting key to the key file. The earlier ones stay, because committees that are
    /// already fixed expect them.
    pub fn add_voting_key(&mut self) -> Result<()> {
        let keys_file = self.keys_file.clone();
        self.update_keys(|keys| {
            keys.voting_keys
                .push(bls::SecretKey::from_seed(&rand::random()));
            Ok(archive_voting_keys(&keys_file, keys)?)
        })
    }

    /// Applies `change_keys` to the keys that the file holds now, which another process may have
    /// rotated since `self` was read.
    pub fn update_keys(
        &mut self,
        change_keys: impl FnOnce(&mut PoolKeys) -> Result<()>,
    ) -> Result<()> {
        update_keys(&self.keys_file, |mut node_keys| {
            let is_same_node = node_keys.node_key.public_key() == self.node_key.public_key();
            let keys = node_keys
                .pool
                .as_mut()
                .filter(|_| is_same_node)
                .with_context(|| {
                    format!(
                        "{} was replaced while this command ran; run it again",
                        self.keys_file.display()
                    )
                })?;
            change_keys(keys)?;
            self.keys = keys.clone();
            Ok(Some(node_keys))
        })
    }
}
