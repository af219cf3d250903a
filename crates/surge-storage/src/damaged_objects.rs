//! Tracks the objects that a compaction or a backup has found damaged, until a peer supplies them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use fjall::Keyspace;
use surge_consensus::Height;
use surge_core::{Object, ObjectKey};
use surge_crypto::codec;

use crate::Database;
use crate::error::Result;
use crate::reader::Reader;
use crate::schema::Prefix;

/// Time for which a backup waits for one block. It halves after each block that does not arrive.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(if cfg!(test) { 0 } else { 20 });
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub type ObjectKeys = BTreeSet<ObjectKey>;

/// Returns the key and the value of the entry of `objects` that marks `key` as damaged.
pub fn encode_damage_marker(key: &ObjectKey) -> (Vec<u8>, Vec<u8>) {
    let value = codec::encode(key);
    (Prefix::DamagedObject.join(&value), value)
}

pub fn insert_damage_marker(objects: &Keyspace, key: &ObjectKey) -> Result<()> {
    let (key, value) = encode_damage_marker(key);
    Ok(objects.insert(key, value)?)
}

impl Reader {
    /// Returns the marked objects, which may have been repaired or pruned since.
    pub(crate) fn list_damaged_objects(&self) -> Result<ObjectKeys> {
        let keys = self.collect_values(&self.tables.objects, Prefix::DamagedObject)?;
        Ok(keys.into_iter().collect())
    }

    /// Returns the damaged manifests of the block at `height`, and its unreadable objects among `keys`.
    /// The bundles of an unreadable manifest are unknown, so a repair can add to the result.
    fn list_unreadable_objects(&self, height: Height, keys: &ObjectKeys) -> Result<Vec<ObjectKey>> {
        let block = self.require_block(height)?.block;
        let (mut block_keys, mut unreadable_keys) = (vec![ObjectKey::Body(block.hash)], Vec::new());
        let is_unreadable_bundle =
            |key: &ObjectKey| matches!(key, ObjectKey::Bundle(_)) && !self.has_intact_object(key);
        for key in block.iter_eb_hashes().map(ObjectKey::Manifest) {
            match self.read_object(&key) {
                Ok(Some(Object::Manifest(manifest))) => {
                    block_keys.extend(ObjectKey::iter_endorser_block(&manifest))
                }
                // Pruning has deleted it since a backup's scan, so any bundle may belong to it.
                Ok(None)
                    if height <= self.get_pruned_height()?
                        && keys.iter().any(is_unreadable_bundle) =>
                {
                    unreadable_keys.push(key)
                }
                Ok(_) => block_keys.push(key),
                Err(_) => unreadable_keys.push(key),
            }
        }
        block_keys.retain(|key| keys.contains(key) && !self.has_intact_object(key));
        Ok([unreadable_keys, block_keys].concat())
    }

    pub(crate) fn has_intact_object(&self, key: &ObjectKey) -> bool {
        matches!(self.read_object(key), Ok(Some(_)))
    }
}

/// Returns each block above `pruned_height` that needs an unreadable one of `keys`, with those objects.
/// That reads every retained manifest, so each block gets its own reader.
pub fn find_damaged_blocks(
    create_reader: impl Fn() -> Result<Reader>,
    pruned_height: Height,
    mut keys: ObjectKeys,
) -> Result<BTreeMap<Height, Vec<ObjectKey>>> {
    let (reader, mut blocks) = (create_reader()?, BTreeMap::new());
    keys.retain(|key| !reader.has_intact_object(key));
    if keys.is_empty() {
        return Ok(blocks);
    }
    let heights = pruned_height + 1..=reader.get_confirmed_height()?;
    drop(reader);
    for height in heights {
        let block_keys = create_reader()?.list_unreadable_objects(height, &keys)?;
        if !block_keys.is_empty() {
            blocks.insert(height, block_keys);
        }
    }
    Ok(blocks)
}

impl Database {
    /// Returns the confirmed blocks with a marked object, which a peer must supply. It deletes the
    /// markers of the objects that are intact again, or that no block needs.
    pub fn list_damaged_heights(&self) -> Result<Vec<Height>> {
        let mut keys = self.read()?.list_damaged_objects()?;
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        self.run_writer(|writer, _, _| {
            // A later confirmation may reference a leased object, so its marker stays.
            keys.retain(|key| !writer.leases.contains_key(key));
            Ok(())
        })?;
        let pruned_height = self.read()?.get_pruned_height()?;
        let blocks = find_damaged_blocks(|| self.read(), pruned_height, keys.clone())?;
        for key in blocks.values().flatten() {
            keys.remove(key);
            // Any marked bundle may belong to an unreadable manifest.
            if matches!(key, ObjectKey::Manifest(_)) {
                keys.retain(|key| !matches!(key, ObjectKey::Bundle(_)));
            }
        }
        self.run_writer(|writer, _, _| {
            let mut markers = keys.iter().map(encode_damage_marker);
            Ok(markers.try_for_each(|(key, _)| writer.tables.objects.remove(key))?)
        })?;
        Ok(blocks.into_keys().collect())
    }

    /// Marks `keys` as damaged, and passes each confirmed block above `pruned_height` that needs one to
    /// `request_block` until it is repaired. Returns the heights that have timed out.
    pub(crate) fn repair_objects(
        &self,
        pruned_height: Height,
        keys: &ObjectKeys,
        request_block: impl Fn(Height),
    ) -> Result<Vec<Height>> {
        for key in keys {
            self.run_writer(|writer, _, _| insert_damage_marker(&writer.tables.objects, key))?;
        }
        let (mut timeout, mut damaged_heights) = (REPAIR_TIMEOUT, Vec::new());
        for height in find_damaged_blocks(|| self.read(), pruned_height, keys.clone())?.into_keys()
        {
            let deadline = Instant::now() + timeout;
            loop {
                request_block(height);
                std::thread::sleep(REPAIR_POLL_INTERVAL.min(timeout));
                if self
                    .read()?
                    .list_unreadable_objects(height, keys)?
                    .is_empty()
                {
                    break;
                }
                if Instant::now() >= deadline {
                    timeout /= 2;
                    damaged_heights.push(height);
                    break;
                }
            }
        }
        Ok(damaged_heights)
    }
}
