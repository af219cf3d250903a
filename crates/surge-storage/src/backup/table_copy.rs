//! Copies the store's tables to a backup, and repairs the damaged values that it finds.

use std::collections::{BTreeMap, HashSet};
use std::io::Write;

use surge_consensus::{Height, StakeSnapshot};
use surge_core::ObjectKey;
use surge_crypto::codec;

use super::{Frame, KEYSPACE_NUMBERS};
use crate::Database;
use crate::damaged_objects::{ObjectKeys, encode_damage_marker};
use crate::engine::DetachedScan;
use crate::error::{Result, StorageError};
use crate::frame::write_frame;
use crate::schema::{Prefix, Tables};

/// The index of `objects` in [`Tables::all`].
const OBJECTS_INDEX: usize = 0;
/// The same for `unconfirmed`.
const UNCONFIRMED_INDEX: usize = 4;

pub(super) struct TableCopy<'a, W> {
    pub database: &'a Database,
    pub sink: &'a mut W,
    /// The snapshots that the confirmed block of the scan needs.
    pub stake_snapshots: BTreeMap<u64, StakeSnapshot>,
    /// That of the scan. The store may prune further meanwhile.
    pub pruned_height: Height,
    /// The headers to copy.
    pub header_keys: HashSet<Vec<u8>>,
    pub allows_incomplete: bool,
}

impl<W: Write> TableCopy<'_, W> {
    pub fn write_entries(
        mut self,
        scan: DetachedScan,
        request_block: impl Fn(Height),
    ) -> Result<()> {
        let mut damaged_keys = ObjectKeys::new();
        for entry in scan {
            match entry? {
                (OBJECTS_INDEX, key, Ok(value))
                    if key.starts_with(&Prefix::DamagedObject.to_key()) =>
                {
                    damaged_keys.insert(codec::decode(&value)?);
                }
                (OBJECTS_INDEX, key, Err(error)) => {
                    tracing::warn!(?key, %error, "the backup cannot read a stored value");
                    match codec::decode::<ObjectKey>(&key) {
                        Ok(key) => _ = damaged_keys.insert(key),
                        Err(_) => self.replace_value(&key, error)?,
                    }
                }
                (UNCONFIRMED_INDEX, key, _)
                    if key.starts_with(&Prefix::Header.to_key())
                        && !self.header_keys.contains(&key[..]) => {}
                (index, key, value) => self.write_entry(index, &key, &value?)?,
            }
        }
        let heights =
            self.database
                .repair_objects(self.pruned_height, &damaged_keys, request_block)?;
        if !heights.is_empty() {
            tracing::warn!(?heights, "no peer has supplied these damaged blocks");
            if !self.allows_incomplete {
                return Err(StorageError::DamagedBlocks(heights));
            }
        }
        damaged_keys
            .iter()
            .try_for_each(|key| self.write_object(key))
    }

    /// Writes the object if it is readable now, and otherwise a marker, so that a restored node fetches it.
    fn write_object(&mut self, object_key: &ObjectKey) -> Result<()> {
        let (reader, key) = (self.database.read()?, codec::encode(object_key));
        let (key, value) = match reader.get_bytes(&reader.tables.objects, &key) {
            Ok(Some(value)) => (key, value.to_vec()),
            _ => encode_damage_marker(object_key),
        };
        drop(reader);
        self.write_entry(OBJECTS_INDEX, &key, &value)
    }

    /// Handles the read `error` of a value of `objects` that no peer can supply.
    fn replace_value(&mut self, key: &[u8], error: StorageError) -> Result<()> {
        let mut snapshots = self.stake_snapshots.iter();
        if let Some((_, snapshot)) =
            snapshots.find(|(index, _)| Prefix::Stake.join_number(**index) == key)
        {
            let value = codec::encode(snapshot);
            (self.database)
                .run_writer(|writer, _, _| Ok(writer.tables.objects.insert(key, &value[..])?))?;
            return self.write_entry(OBJECTS_INDEX, key, &value);
        }
        // An I/O error may be transient.
        let may_omit = self.allows_incomplete || matches!(error, StorageError::Corrupt(_));
        match may_omit && Tables::is_optional(key) {
            true => Ok(()),
            false => Err(error),
        }
    }

    fn write_entry(&mut self, keyspace_index: usize, key: &[u8], value: &[u8]) -> Result<()> {
        let number = KEYSPACE_NUMBERS[keyspace_index];
        let frame = Frame::Entry(number, key.to_vec().into(), value.to_vec().into());
        write_frame(self.sink, &frame)
    }
}
