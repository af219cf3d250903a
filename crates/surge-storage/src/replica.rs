//! The second copy of the records that no peer can supply.
//!
//! A change reaches the replica after it is durable in the store and before it is acknowledged.
//! At most one of the two has unsynced writes at any time, so a power loss cannot tear both, and
//! a replica that is ahead of the store proves that the store lost data.

use std::path::Path;

use fjall::{Keyspace, OwnedWriteBatch, Slice};
use itertools::{EitherOrBoth, Itertools};
use surge_crypto::codec;

use crate::directory::set_directory_aside;
use crate::engine::{Engine, repair_compaction};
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

    /// Reads every record.
    pub fn check_records(&self) -> Result<()> {
        let mut entries = self.live.iter().chain(self.expired.iter());
        Ok(entries.try_for_each(|entry| entry.value().map(drop))?)
    }

    /// Inserts the records of `source`. It reports damage only after it has copied the intact ones.
    pub fn copy_from(&self, engine: &Engine, source: &Self) -> Result<()> {
        let expired_damage = copy_keyspace(engine, &source.expired, &self.expired)?;
        let live_damage = copy_keyspace(engine, &source.live, &self.live)?;
        (expired_damage.or(live_damage)).map_or(Ok(()), |cause| Err(StorageError::Corrupt(cause)))
    }
}

/// Returns the cause of any damage. A damaged table ends a scan, so another starts from the end.
fn copy_keyspace(
    engine: &Engine,
    source: &Keyspace,
    destination: &Keyspace,
) -> Result<Option<String>> {
    let copy_entries = |entries: &mut dyn Iterator<Item = fjall::Guard>| {
        let mut damage = None;
        for key in entries
            .map(fjall::Guard::key)
            .take_while_inclusive(fjall::Result::is_ok)
        {
            let entry = key.and_then(|key| Ok((source.get(&key)?, key)));
            match entry.map_err(StorageError::from) {
                Ok((Some(value), key)) => engine.insert_entry(destination, &key, &value)?,
                Ok((None, _)) => {}
                Err(StorageError::Corrupt(cause)) => damage = Some(cause),
                Err(error) => return Err(error),
            }
        }
        Ok(damage)
    };
    let damage = copy_entries(&mut source.iter())?;
    if damage.is_some() {
        copy_entries(&mut source.iter().rev())?;
    }
    Ok(damage)
}

/// Iterates over the keys whose values differ, each with its value in `source`, in one pass over both.
fn iter_differences(
    replica: &Keyspace,
    source: &Keyspace,
) -> impl Iterator<Item = Result<(Slice, Option<Slice>)>> {
    let iter_entries = |keyspace: &Keyspace| keyspace.iter().map(fjall::Guard::into_inner);
    let pairs = iter_entries(replica).merge_join_by(iter_entries(source), |old, new| {
        let [old, new] = [old, new].map(|entry| Some(&entry.as_ref().ok()?.0));
        old.cmp(&new)
    });
    let differences = pairs.map(EitherOrBoth::left_and_right).map(|(old, new)| {
        Ok(match (old.transpose()?, new.transpose()?) {
            (old, new) if old == new => None,
            (_, Some((key, value))) => Some((key, Some(value))),
            (old, None) => old.map(|(key, _)| (key, None)),
        })
    });
    differences
        .flatten_ok()
        .filter_ok(|(key, _)| !key.starts_with(&MARKER_PREFIX))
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

    /// See [`repair_compaction`]. It replaces a replica that it cannot repair with an empty one.
    pub fn repair_compaction(path: &Path) -> Result<()> {
        match repair_compaction(path, |_, _| Ok(false)) {
            Err(StorageError::Corrupt(cause)) => Self::recreate(path, &cause).map(drop),
            result => result,
        }
    }

    pub fn recreate(path: &Path, cause: &str) -> Result<Self> {
        tracing::warn!(
            cause,
            "the replica is corrupt; rebuilding it from the store"
        );
        set_directory_aside(path)?;
        Self::open_existing(path)
    }

    fn open_existing(path: &Path) -> Result<Self> {
        let engine = Engine::open(path, CACHE_BYTES)?;
        let tables = LocalTables::open(&engine)?;
        tables.get_sequence()?;
        Ok(Self { engine, tables })
    }

    /// Applies `changes` atomically and durably.
    pub fn write(&self, changes: &[LocalChange]) -> Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let mut batch = self.engine.batch();
        changes
            .iter()
            .for_each(|change| change.add_to_batch(&mut batch, &self.tables));
        batch.commit()?;
        self.engine.sync_journal()?;
        self.engine.maintain_keyspace(&self.tables.live)?;
        self.engine.maintain_keyspace(&self.tables.expired)
    }

    /// Applies the changes of `source` that a crash, a failed write or damage kept from the replica.
    ///
    /// The final expiries grow with the history, so without `checks_expiries` it compares them only
    /// if the live records differ or the replica has none.
    pub fn catch_up(&self, source: &LocalTables, checks_expiries: bool) -> Result<()> {
        let LocalTables { live, expired } = &self.tables;
        let changes = iter_differences(live, &source.live).map_ok(|(key, value)| match value {
            Some(value) => LocalChange::Insert(key, value),
            None => LocalChange::Remove(key),
        });
        let changes: Vec<_> = changes.try_collect()?;
        if checks_expiries || !changes.is_empty() || expired.is_empty()? {
            for difference in iter_differences(expired, &source.expired) {
                if let (key, Some(value)) = difference? {
                    self.engine.insert_entry(expired, &key, &value)?;
                }
            }
        }
        // The sequence number is in this last batch, so an interrupted call is repeated.
        self.write(&changes)?;
        self.engine.sync_journal()
    }
}
