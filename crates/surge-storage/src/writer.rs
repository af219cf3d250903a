//! Turns records into atomic batches.

mod epochs;
mod proofs;
mod snapshot_import;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeBounds;
use std::sync::Arc;

use fjall::OwnedWriteBatch;
use itertools::Itertools;
use minicbor::bytes::ByteSlice;
use surge_consensus::{AppliedBlock, ChainConfig, EpochContext, Height, StakeSnapshot};
use surge_core::{Admission, HistoryGap, NO_EXPIRY_SLOT, Object, ObjectKey, Record};
use surge_crypto::codec;
use surge_ledger::{Slot, TransactionId};

use crate::committed_ebs::CommittedEbFiles;
use crate::error::{Result, StorageError};
use crate::indexing::{index_block, iter_ids};
use crate::outputs::{OutputStore, store_delta};
use crate::reader::{CorruptionFlag, Reader};
use crate::replica::{LocalChange, Replica};
use crate::schema::{Prefix, Tables, get_header_key, get_signed_key};
use crate::transaction_ids::store_rebuilt_ids;

/// The only mutator of the store. After any error, drop it and recover another from the disk.
pub struct Writer {
    pub tables: Arc<Tables>,
    pub corruption: Arc<CorruptionFlag>,
    pub outputs: OutputStore,
    pub committed_ebs: CommittedEbFiles,
    pub confirmed_height: Height,
    pub history_gap: HistoryGap,
    pub config: ChainConfig,
    /// The newest epoch whose proof a confirmation has stored since the store was opened.
    pub proved_snapshot_index: Option<u64>,
    /// The epoch that the indexing of a skipped block has needed last.
    pub indexed_epoch: Option<Arc<EpochContext>>,
    /// The smallest height whose UTxO delta may be stored.
    pub first_delta_height: Height,
    /// The stake snapshots that the confirmed block needs. No later one is stored.
    pub stake_snapshots: BTreeMap<u64, StakeSnapshot>,
    /// The expiry slots of the stored objects that no confirmed block references.
    pub leases: HashMap<ObjectKey, Slot>,
    /// The keys of the stored headers.
    pub headers: Vec<(Height, Vec<u8>)>,
    /// The admissions that are neither confirmed nor finally expired.
    pub open_admissions: HashSet<TransactionId>,
    pub last_signed_slot: Slot,
    pub local_sequence: u64,
    /// Changes that the replica does not have yet.
    pub local_changes: Vec<LocalChange>,
}

impl Writer {
    pub fn create_reader(&self) -> Reader {
        Reader::new(self.tables.clone(), self.corruption.clone())
    }

    /// Applies `records` atomically. Repeating the latest writes in their order changes nothing.
    pub fn write(&mut self, records: &[Record]) -> Result<()> {
        let change_count = self.local_changes.len();
        let mut builder = BatchBuilder {
            batch: self.tables.engine.batch(),
            reader: self.create_reader(),
            confirmed_blocks: Vec::new(),
            confirmed_objects: HashSet::new(),
            skip_target: None,
            finality_proofs: BTreeMap::new(),
            tree_nodes: BTreeMap::new(),
            writer: self,
        };
        records
            .iter()
            .try_for_each(|record| builder.add_record(record))?;
        if builder.writer.local_changes.len() > change_count {
            builder.writer.local_sequence += 1;
            let sequence = codec::encode(&builder.writer.local_sequence);
            builder.insert_live(Prefix::LocalSequence.to_key().into(), sequence);
        }
        builder.batch.commit()?;
        if let Some(block) = builder.skip_target {
            self.tables.engine.sync_journal()?;
            self.outputs
                .commit_replacement(&self.create_reader(), &block)?;
        }
        for record in records {
            if let Record::Object {
                object: Object::Body(hash, _),
                expiry_slot: NO_EXPIRY_SLOT,
            } = record
            {
                self.complete_fetched_block(hash)?;
            } else if let Record::IndexSnapshotBlock(data) = record
                && let Some(record) = self.create_reader().get_block(data.height)?
            {
                self.complete_fetched_block(&record.block.hash)?;
            }
        }
        let mut keyspaces = self.tables.all().into_iter();
        keyspaces.try_for_each(|keyspace| self.tables.engine.maintain_keyspace(keyspace))
    }

    /// Makes every write durable, first in the store and then in `replica`.
    pub fn sync(&mut self, replica: &Replica) -> Result<()> {
        store_rebuilt_ids(&self.tables)?;
        self.tables.engine.sync_journal()?;
        // Reopening rebuilds a corrupt replica, so its errors must not condemn the store.
        replica.write(&self.local_changes).map_err(|error| {
            StorageError::Io(std::io::Error::other(format!("replica: {error}")))
        })?;
        self.local_changes.clear();
        Ok(())
    }
}

/// Stores the summary of `block`, with its stake snapshots that `stored_snapshots` lacks, and
/// replaces `stored_snapshots` with its own.
pub fn store_summary(
    batch: &mut OwnedWriteBatch,
    tables: &Tables,
    block: &AppliedBlock,
    stored_snapshots: &mut BTreeMap<u64, StakeSnapshot>,
) {
    let summary = block.get_summary();
    batch.insert(
        &tables.ledger,
        Prefix::Summary.to_key(),
        codec::encode(&summary.block),
    );
    let hash = codec::encode(block.ledger.utxo_hash());
    batch.insert(&tables.ledger, Prefix::UtxoHash.to_key(), hash);
    let next_index = stored_snapshots
        .last_key_value()
        .map_or(0, |(index, _)| index + 1);
    for (index, snapshot) in summary.snapshots.range(next_index..) {
        batch.insert(
            &tables.objects,
            Prefix::Stake.join_number(*index),
            codec::encode(snapshot),
        );
    }
    // An earlier release may have stored the older snapshots, without their versions.
    if summary.snapshots.range(next_index..).next().is_some() {
        for (index, version) in summary.block.iter_snapshot_versions() {
            let key = Prefix::SnapshotVersion.join_number(index);
            batch.insert(&tables.chain, key, codec::encode(&version));
        }
    }
    *stored_snapshots = summary.snapshots;
}

/// One batch under construction. `reader` does not see its earlier records.
struct BatchBuilder<'a> {
    writer: &'a mut Writer,
    batch: OwnedWriteBatch,
    reader: Reader,
    confirmed_blocks: Vec<&'a AppliedBlock>,
    confirmed_objects: HashSet<ObjectKey>,
    /// The block whose UTxO set is staged.
    skip_target: Option<Arc<AppliedBlock>>,
    finality_proofs: BTreeMap<Height, &'a surge_consensus::CheckpointCertificate>,
    tree_nodes: BTreeMap<surge_consensus::NodePosition, surge_crypto::Hash32>,
}

impl<'a> BatchBuilder<'a> {
    fn add_record(&mut self, record: &'a Record) -> Result<()> {
        let tables = &self.reader.tables;
        match record {
            Record::Object {
                object,
                expiry_slot,
            } => self.add_object(object, *expiry_slot),
            Record::Confirm(block) => self.confirm_block(block)?,
            Record::SnapshotImport(import) => self.import_snapshot(import)?,
            Record::IndexSnapshotBlock(data) => self.index_skipped_block(data)?,
            Record::BlockLinks(links) => self.store_links(links),
            Record::UnlinkedHistory(history) => self.batch.insert(
                &tables.chain,
                Prefix::UnlinkedHistory.to_key(),
                codec::encode(history),
            ),
            Record::Epoch(summary, proof) => {
                self.store_epoch(summary);
                self.store_epoch_proof(summary.snapshot_index, proof);
            }
            Record::StageChunk(key, bytes) => tables.staged_chunks.write_chunk(key, bytes)?,
            Record::DeleteStagedChunks => tables.staged_chunks.remove_all()?,
            Record::Admission(admission) => self.add_admission(admission)?,
            Record::Header(header) if header.height <= self.writer.confirmed_height => {}
            Record::Header(header) => {
                let key = get_header_key(header.height, &header.hash());
                self.batch
                    .insert(&tables.unconfirmed, &key[..], codec::encode(header));
                self.writer.headers.push((header.height, key));
            }
            // `Database::sync` stores it.
            Record::CommittedEb { .. } => {}
            Record::DeleteFinalityProof(height) => self
                .batch
                .remove(&tables.chain, Prefix::Finalized.join_number(*height)),
            Record::Era { id, height } => {
                self.remove_headers(height + 1..);
                self.change_local(LocalChange::Remove(Prefix::Justified.to_key().into()));
                self.insert_live(Prefix::Era.to_key().into(), codec::encode(id));
            }
            Record::Finalized(certificate) => {
                (self.finality_proofs).insert(certificate.link.source.height, certificate);
                let key = Prefix::Finalized.join_number(certificate.link.source.height);
                self.batch
                    .insert(&tables.chain, key, codec::encode(certificate));
            }
            Record::PeerAddresses(addresses) => self.insert_live(
                Prefix::PeerAddresses.to_key().into(),
                codec::encode(addresses),
            ),
            Record::BackfillHeights(heights) => self.insert_live(
                Prefix::BackfillHeights.to_key().into(),
                codec::encode(heights),
            ),
            Record::Justified(certificate) => self.insert_live(
                Prefix::Justified.to_key().into(),
                codec::encode(certificate),
            ),
            Record::Signed { kind, slot, bytes } => {
                self.writer.last_signed_slot = self.writer.last_signed_slot.max(*slot);
                let slot = self.writer.last_signed_slot;
                self.insert_live(
                    get_signed_key(*kind),
                    codec::encode(&(slot, <&ByteSlice>::from(&bytes[..]))),
                );
            }
        }
        Ok(())
    }

    fn add_object(&mut self, object: &Object, expiry_slot: Slot) {
        let (key, tables) = (object.key(), &self.reader.tables);
        let bytes = match object {
            Object::Body(_, body) => body.bytes(),
            Object::Manifest(manifest) => manifest.bytes(),
            Object::Bundle(bundle) => &bundle.to_bytes(),
        };
        let stored = self.reader.get_bytes(&tables.objects, codec::encode(&key));
        if !matches!(&stored, Ok(Some(stored_bytes)) if stored_bytes[..] == bytes[..]) {
            self.batch
                .insert(&tables.objects, codec::encode(&key), &bytes[..]);
        }
        if expiry_slot == NO_EXPIRY_SLOT {
            return self.keep_object(key);
        }
        // A stored object without a lease, intact or not, belongs to a confirmed block.
        let needs_lease = match self.writer.leases.get(&key) {
            Some(&lease_slot) => lease_slot < expiry_slot,
            None => matches!(stored, Ok(None)) && !self.confirmed_objects.contains(&key),
        };
        if needs_lease {
            self.writer.leases.insert(key, expiry_slot);
            self.batch.insert(
                &tables.unconfirmed,
                get_lease_key(&key),
                codec::encode(&(key, expiry_slot)),
            );
        }
    }

    fn add_admission(&mut self, admission: &Admission) -> Result<()> {
        let id = admission.id;
        if !self.writer.open_admissions.contains(&id) && self.is_confirmed(&id)? {
            return Ok(());
        }
        let value = codec::encode(admission);
        if admission.is_closed() {
            // In this order, so that a `Reader` of the incomplete batch finds one of the two.
            self.change_local(LocalChange::InsertExpired(id.as_ref().into(), value.into()));
            self.close_admission(&id);
        } else {
            self.writer.open_admissions.insert(id);
            self.insert_live(Prefix::Admission.join(id), value);
        }
        Ok(())
    }

    fn is_confirmed(&self, id: &TransactionId) -> Result<bool> {
        let mut diffs = self.confirmed_blocks.iter().flat_map(|block| block.diffs());
        Ok(diffs.any(|diff| diff.transaction_ids().contains(id))
            || self.reader.get_transaction_location(id)?.is_some())
    }

    fn close_admission(&mut self, id: &TransactionId) {
        if self.writer.open_admissions.remove(id) {
            self.change_local(LocalChange::Remove(Prefix::Admission.join(id).into()));
        }
    }

    /// Returns false for a height that is confirmed already, because a write may be repeated.
    fn is_next_height(&self, actual: Height) -> Result<bool> {
        match self.writer.confirmed_height + 1 {
            expected if actual > expected => Err(StorageError::HeightGap { actual, expected }),
            expected => Ok(actual == expected),
        }
    }

    fn confirm_block(&mut self, block: &'a AppliedBlock) -> Result<()> {
        if !self.is_next_height(block.height)? {
            return Ok(());
        }
        self.writer.confirmed_height = block.height;
        self.confirmed_blocks.push(block);
        self.reader.tables.locations.add_block(block);
        index_block(&mut self.batch, &self.reader.tables, block);
        self.store_state(block)?;
        self.add_epoch_proof(block)?;
        self.add_proof_data(block)?;
        self.end_leases(block);
        self.remove_headers(..=block.height);
        // The engine's skip list takes sorted keys with fewer cache misses.
        let admitted_ids = iter_ids(block).filter(|id| self.writer.open_admissions.contains(id));
        for id in admitted_ids.sorted_unstable() {
            self.close_admission(id);
        }
        Ok(())
    }

    fn remove_headers(&mut self, heights: impl RangeBounds<Height>) {
        let headers = &mut self.writer.headers;
        for (_, key) in headers.extract_if(.., |(height, _)| heights.contains(height)) {
            self.batch.remove(&self.reader.tables.unconfirmed, key);
        }
    }

    fn store_state(&mut self, block: &AppliedBlock) -> Result<()> {
        let (writer, tables) = (&mut *self.writer, &self.reader.tables);
        store_summary(&mut self.batch, tables, block, &mut writer.stake_snapshots);
        store_delta(&mut self.batch, tables, &writer.committed_ebs, block)?;
        let table_height = writer.outputs.get_version().progress.height;
        while writer.first_delta_height <= table_height {
            let prefix = Prefix::Delta.join_number(writer.first_delta_height);
            for part in self.reader.scan_prefix(&tables.ledger, prefix) {
                self.batch.remove(&tables.ledger, part.key()?);
            }
            writer.first_delta_height += 1;
        }
        Ok(())
    }

    /// Keeps the objects of `block` for good, and deletes those that no later block can reference.
    fn end_leases(&mut self, block: &AppliedBlock) {
        for key in ObjectKey::iter_block(block) {
            self.keep_object(key);
        }
        let tables = &self.reader.tables;
        for (key, _) in self
            .writer
            .leases
            .extract_if(|_, expiry_slot| *expiry_slot < block.slot)
        {
            self.batch.remove(&tables.unconfirmed, get_lease_key(&key));
            self.batch.remove(&tables.objects, codec::encode(&key));
        }
    }

    fn keep_object(&mut self, key: ObjectKey) {
        self.confirmed_objects.insert(key);
        if self.writer.leases.remove(&key).is_some() {
            self.batch
                .remove(&self.reader.tables.unconfirmed, get_lease_key(&key));
        }
    }

    fn insert_live(&mut self, key: Vec<u8>, value: Vec<u8>) {
        self.change_local(LocalChange::Insert(key.into(), value.into()));
    }

    fn change_local(&mut self, change: LocalChange) {
        change.add_to_batch(&mut self.batch, &self.reader.tables.local);
        self.writer.local_changes.push(change);
    }
}

fn get_lease_key(key: &ObjectKey) -> Vec<u8> {
    Prefix::Lease.join(codec::encode(key))
}
