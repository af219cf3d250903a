//! The second copy of the records that no peer can supply.
//!
//! A change reaches the replica after it is durable in the store and before it is acknowledged.
//! At most one of the two has unsynced writes at any time, so a power loss cannot tear both, and
//! a replica that is ahead of the store proves that the store lost data.

use std::path::Path;

use fjall::{Keyspace, OwnedWriteBatch, PersistMode, Slice};
use itertools::{EitherOrBoth, Itertools};
use surge_crypto::codec;

use crate::directory::{remove_directory, sync_parent};
use crate::engine::Engine;
use crate::error::{Result, StorageError};
use crate::schema::{LocalTables, MARKER_PREFIX, Prefix};

/// Only a start reads the replica.
const CACHE_BYTES: u64 = 1 << 20;

/// One change of the [`LocalTables`].
pub enum LocalChange {
    Insert(Slice, Slice),
    Remove(Slice),
    InsertExpired(Slice, Slice),
}

impl LocalChange {
    pub fn add_to_batch(&self, batch: &mut OwnedWriteBatch, tables: &LocalTables) {
        match self {
            Self::Insert(key, value) => batch.insert(&tables.live, key.clone(), value.clone()),
            Self::Remove(key) => batch.remove(&tables.live, key.clone()),
            Self::InsertExpired(key, value) => {
                batch.insert(&tables.expired, key.clone(), value.clone())
            }
        }
    }
}

impl LocalTables {
    /// Returns the number of the last batch of changes.
    pub fn get_sequence(&self) -> Result<u64> {
        let bytes = self.live.get(Prefix::LocalSequence.to_key())?;
        Ok(bytes
            .as_deref()
            .map(codec::decode)
            .transpose()?
            .unwrap_or(0))
    }

    /// Inserts every record of `source`. The sequence number is last, so it proves completion.
    pub fn copy_from(&self, engine: &Engine, source: &Self) -> Result<()> {
        copy_keyspace(engine, &source.expired, &self.expired)?;
        copy_keyspace(engine, &source.live, &self.live)
    }
}

fn copy_keyspace(engine: &Engine, source: &Keyspace, destination: &Keyspace) -> Result<()> {
    for entry in source.iter() {
        let (key, value) = entry.into_inner()?;
        if !key.starts_with(&MARKER_PREFIX) && destination.get(&key)?.as_ref() != Some(&value) {
            engine.insert_entry(destination, &key, &value)?;
        }
    }
    Ok(())
}

pub struct Replica {
    engine: Engine,
    pub tables: LocalTables,
}

impl Replica {
    /// Opens the replica, and replaces it with an empty one if it is corrupt.
    pub fn open(path: &Path) -> Result<Self> {
        match Self::open_existing(path) {
            Err(StorageError::Corrupt(cause)) => Self::recreate(path, &cause),
            result => result,
        }
    }

    pub fn recreate(path: &Path, cause: &str) -> Result<Self> {
        tracing::warn!(
            cause,
            "the replica is corrupt; rebuilding it from the store"
        );
        remove_directory(path)?;
        Self::open_existing(path)
    }

    fn open_existing(path: &Path) -> Result<Self> {
        let engine = Engine::open(path, CACHE_BYTES)?;
        let tables = LocalTables::open(&engine)?;
        tables.get_sequence()?;
        sync_parent(path)?;
        Ok(Self { engine, tables })
    }

    /// Applies `changes` atomically and durably.
    pub fn write(&self, changes: &[LocalChange]) -> Result<()> {
        let mut batch = self.engine.batch().durability(Some(PersistMode::SyncData));
        changes
            .iter()
            .for_each(|change| change.add_to_batch(&mut batch, &self.tables));
        batch.commit()?;
        self.engine.maintain_keyspace(&self.tables.live)?;
        self.engine.maintain_keyspace(&self.tables.expired)
    }

    /// Applies the changes of `source` that a crash or a failed write kept from the replica.
    pub fn catch_up(&self, source: &LocalTables) -> Result<()> {
        match self.tables.get_sequence()? {
            sequence if sequence == source.get_sequence()? => return Ok(()),
            0 => self.tables.copy_from(&self.engine, source)?,
            _ => self.write(&self.list_changes(source)?)?,
        }
        Ok(self.engine.persist(PersistMode::SyncData)?)
    }

    /// Compares the live records with those of `source`, in one pass over both.
    fn list_changes(&self, source: &LocalTables) -> Result<Vec<LocalChange>> {
        let iter_entries = |tables: &LocalTables| tables.live.iter().map(fjall::Guard::into_inner);
        let pairs = iter_entries(&self.tables).merge_join_by(iter_entries(source), |old, new| {
            let [old, new] = [old, new].map(|entry| Some(&entry.as_ref().ok()?.0));
            old.cmp(&new)
        });
        let mut changes = Vec::new();
        for (old, new) in pairs.map(EitherOrBoth::left_and_right) {
            match (old.transpose()?, new.transpose()?) {
                (old, new) if old == new => {}
                (_, Some((key, value))) if !key.starts_with(&MARKER_PREFIX) => {
                    changes.push(LocalChange::Insert(key, value))
                }
                (Some((key, _)), None) if key.starts_with(&Prefix::Admission.to_key()) => {
                    if let Some(admission) = source.expired.get(&key[1..])? {
                        changes.push(LocalChange::InsertExpired(key[1..].into(), admission));
                    }
                    changes.push(LocalChange::Remove(key));
                }
                _ => {}
            }
        }
        Ok(changes)
    }
}
