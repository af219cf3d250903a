//! The durable contents of one node's store.

#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, net::SocketAddr, ops::Range, sync::Arc};

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use surge_consensus::{
    AnnouncementId, AppliedBlock, BlockHash, BlockLink, CheckpointCertificate, EpochSummary,
    Header, Height, ValidatedEb,
};
use surge_core::{
    Admission, BlockData, ChunkKey, ConfirmedBlock, HistoryGap, NO_EXPIRY_SLOT, Object, ObjectKey,
    ReadResult, Record, RecoveredState, SnapshotImport, Store, TransactionLocation,
    load_staged_outputs, testing::SnapshotRecords,
};
use surge_crypto::{Hash32, codec};
use surge_ledger::{Epoch, OutputHashes, OutputSet, Slot, TransactionId};

use super::archive::{Archive, ObjectIndex};

/// One in this many objects and headers is lost when a disk is corrupted.
const CORRUPTION_PERIOD: u8 = 3;

/// An in-memory store with the semantics of [`Record`]. It holds one bit per stored object.
#[derive(Clone)]
pub struct Disk {
    archive: Arc<Archive>,
    objects: FixedBitSet,
    /// The expiry slots of the objects that no confirmed block references.
    leases: HashMap<ObjectIndex, Slot>,
    /// If it is set, the manifests and bundles below this many confirmed blocks are deleted.
    retained_block_count: Option<u64>,
    /// While it prunes: the height of the newest confirmed block that references each object.
    reference_heights: HashMap<ObjectIndex, Height>,
    confirmed: Arc<AppliedBlock>,
    headers: BTreeMap<(Height, BlockHash), Header>,
    committed_ebs: BTreeMap<(Height, AnnouncementId), Arc<ValidatedEb>>,
    open_admissions: BTreeMap<TransactionId, Admission>,
    expired_admissions: HashMap<TransactionId, Admission>,
    justified: Option<CheckpointCertificate>,
    finality_proofs: BTreeMap<Height, CheckpointCertificate>,
    last_signed_slot: Option<Slot>,
    peer_addresses: Vec<SocketAddr>,
    backfill_heights: Range<Height>,
    history_gap: HistoryGap,
    snapshots: SnapshotRecords,
}

impl Disk {
    pub fn new(archive: Arc<Archive>, genesis_block: Arc<AppliedBlock>) -> Self {
        archive.confirm_block(&genesis_block);
        Self {
            archive,
            objects: FixedBitSet::new(),
            leases: HashMap::default(),
            retained_block_count: None,
            reference_heights: HashMap::default(),
            confirmed: genesis_block,
            headers: BTreeMap::new(),
            committed_ebs: BTreeMap::new(),
            open_admissions: BTreeMap::new(),
            expired_admissions: HashMap::default(),
            justified: None,
            finality_proofs: BTreeMap::new(),
            last_signed_slot: None,
            peer_addresses: Vec::new(),
            backfill_heights: Range::default(),
            history_gap: HistoryGap::default(),
            snapshots: SnapshotRecords::default(),
        }
    }

    pub fn with_pruning(self, retained_block_count: Option<u64>) -> Self {
        Self {
            retained_block_count,
            ..self
        }
    }

    pub fn apply_record(&mut self, record: Record) {
        self.snapshots.apply_record(&record);
        match record {
            Record::Object {
                object,
                expiry_slot,
            } => self.insert_object(object, expiry_slot),
            Record::Header(header) if header.height <= self.confirmed.height => {}
            Record::Header(header) => {
                self.headers.insert((header.height, header.hash()), header);
            }
            Record::CommittedEb { height, id, eb } => {
                self.committed_ebs.insert((height, id), eb);
            }
            Record::Confirm(block) => self.confirm_block(block),
            Record::SnapshotImport(import) => self.import_snapshot(&import),
            Record::StageChunk(..)
            | Record::DeleteStagedChunks
            | Record::BlockLinks(_)
            | Record::UnlinkedHistory(_)
            | Record::Epoch(..) => {}
            Record::IndexSnapshotBlock(data) => self.index_skipped_block(&data),
            Record::Admission(admission) => self.insert_admission(admission),
            Record::PeerAddresses(addresses) => self.peer_addresses = addresses,
            Record::BackfillHeights(heights) => self.backfill_heights = heights,
            Record::Justified(certificate) => self.justified = Some(certificate),
            Record::DeleteFinalityProof(_) | Record::Era { .. } => {
                unreachable!("no scenario installs a restart statement")
            }
            Record::Finalized(certificate) => {
                self.finality_proofs
                    .insert(certificate.link.source.height, certificate);
            }
            Record::Signed { slot, .. } => {
                self.last_signed_slot = self.last_signed_slot.max(Some(slot))
            }
        }
    }

    /// Returns what a starting node reads.
    pub fn recover_state(&self) -> RecoveredState {
        // Equal to the result of `AppliedBlock::restore`, without a copy of the UTxO set.
        let mut confirmed = AppliedBlock::clone(&self.confirmed);
        confirmed.body_diff = Arc::default();
        confirmed.endorser_blocks.clear();
        RecoveredState {
            confirmed: Arc::new(confirmed),
            era_id: None,
            headers: self.headers.values().cloned().collect(),
            committed_ebs: self
                .committed_ebs
                .iter()
                .map(|(&(_, id), eb)| (id, eb.clone()))
                .collect(),
            admissions: self.open_admissions.values().cloned().collect(),
            justified: self.justified.clone(),
            finalized: self.finality_proofs.values().next_back().cloned(),
            last_signed_slot: self.last_signed_slot,
            peer_addresses: self.peer_addresses.clone(),
            backfill_heights: self.backfill_heights.clone(),
            history_gap: self.history_gap.clone(),
            unlinked_history: self.snapshots.unlinked_history.clone(),
        }
    }

    /// Makes the objects and headers that `salt` selects read as missing.
    pub fn corrupt_records(&mut self, salt: u64) {
        let is_corrupt = |key: ObjectKey| {
            Hash32::digest(&codec::encode(&(salt, key))).0[0].is_multiple_of(CORRUPTION_PERIOD)
        };
        self.objects = self
            .objects
            .ones()
            .filter(|&index| !is_corrupt(self.archive.get_object(index).key()))
            .collect();
        self.committed_ebs
            .retain(|_, eb| !is_corrupt(ObjectKey::Manifest(eb.manifest.hash())));
        self.headers
            .retain(|_, header| !is_corrupt(ObjectKey::Body(header.parent_hash)));
    }

    fn insert_object(&mut self, object: Object, expiry_slot: Slot) {
        let index = self.archive.insert_object(object);
        if expiry_slot == NO_EXPIRY_SLOT {
            self.objects.grow_and_insert(index);
            self.leases.remove(&index);
        } else if !self.objects.contains(index)
            || self
                .leases
                .get(&index)
                .is_some_and(|&slot| slot < expiry_slot)
        {
            self.objects.grow_and_insert(index);
            self.leases.insert(index, expiry_slot);
        }
    }

    fn confirm_block(&mut self, block: Arc<AppliedBlock>) {
        let parent_hash = block.header.as_ref().map(|header| header.parent_hash);
        assert_eq!(
            parent_hash,
            Some(self.confirmed.hash),
            "a confirmed block must extend the previous one"
        );
        (self.snapshots).add_epoch_proof(&block, self.finality_proofs.get(&block.height));
        self.replace_confirmed(block);
    }

    fn import_snapshot(&mut self, import: &SnapshotImport) {
        assert_eq!(
            import.base.hash, self.confirmed.hash,
            "an import must extend the confirmed block"
        );
        self.history_gap.add_snapshot_import(import);

        for (_, link) in self.snapshots.links.range(import.heights()) {
            self.archive.confirm_skipped_block(&link.header.hash());
        }
        self.replace_confirmed(import.target.clone());
    }

    fn index_skipped_block(&mut self, data: &BlockData) {
        assert!(
            self.history_gap.remove_first(data),
            "skipped blocks must be indexed in order"
        );
        for (transaction, index) in data.list_transactions().iter().zip(0..) {
            let expected = TransactionLocation {
                height: data.height,
                index,
            };
            assert_eq!(self.find_location(&transaction.id()), Some(expected));
            self.open_admissions.remove(&transaction.id());
        }
    }

    fn replace_confirmed(&mut self, block: Arc<AppliedBlock>) {
        for index in self.archive.confirm_block(&block) {
            self.leases.remove(&index);
            if self.retained_block_count.is_some() {
                self.reference_heights.insert(index, block.height);
            }
        }
        self.prune_objects(block.height);
        for (index, _) in self
            .leases
            .extract_if(|_, expiry_slot| *expiry_slot < block.slot)
        {
            self.objects.grow(index + 1);
            self.objects.remove(index);
        }
        self.headers.retain(|&(height, _), _| height > block.height);
        self.committed_ebs
            .retain(|&(height, _), _| height > block.height);
        self.open_admissions.retain(|id, _| {
            let location = self.archive.get_transaction_location(id);
            location.is_none_or(|location| {
                location.height > block.height || self.history_gap.contains(location.height)
            })
        });
        self.confirmed = block;
    }

    /// Keeps the bodies, as a real store does for two epochs, and the blocks that a snapshot skipped.
    fn prune_objects(&mut self, confirmed_height: Height) {
        let Some(retained_count) = self.retained_block_count else {
            return;
        };
        // A real store prunes no block that is still being backfilled.
        let is_complete =
            |height| self.backfill_heights.is_empty() || height < self.backfill_heights.start;
        let max_height = confirmed_height.saturating_sub(retained_count);
        for (index, _) in (self.reference_heights)
            .extract_if(|_, height| *height <= max_height && is_complete(*height))
        {
            if !matches!(self.archive.get_object(index).key(), ObjectKey::Body(_)) {
                self.objects.grow(index + 1);
                self.objects.remove(index);
            }
        }
    }

    fn find_location(&self, id: &TransactionId) -> Option<TransactionLocation> {
        self.archive
            .get_transaction_location(id)
            .filter(|location| {
                location.height <= self.confirmed.height
                    && !self.history_gap.contains(location.height)
            })
    }

    fn insert_admission(&mut self, admission: Admission) {
        if self.find_location(&admission.id).is_some() {
            return;
        }
        if admission.is_closed() {
            self.open_admissions.remove(&admission.id);
            self.expired_admissions.insert(admission.id, admission);
        } else {
            self.open_admissions.insert(admission.id, admission);
        }
    }
}

impl Store for Disk {
    fn get_object(&self, key: &ObjectKey) -> ReadResult<Option<Object>> {
        Ok(self
            .archive
            .find_object(key)
            .filter(|&index| self.objects.contains(index))
            .map(|index| self.archive.get_object(index)))
    }

    fn get_confirmed_block(&self, height: Height) -> ReadResult<Option<ConfirmedBlock>> {
        if self.history_gap.contains(height) {
            let link =
                (self.snapshots.links.get(&height)).filter(|_| !self.snapshots.is_unlinked(height));
            return Ok(link.cloned().map(Into::into));
        }
        Ok(self
            .archive
            .get_confirmed_block(height)
            .filter(|_| height <= self.confirmed.height))
    }

    fn get_transaction_location(
        &self,
        id: &TransactionId,
    ) -> ReadResult<Option<TransactionLocation>> {
        Ok(self.find_location(id))
    }

    fn get_history_gap(&self) -> ReadResult<HistoryGap> {
        Ok(self.history_gap.clone())
    }

    fn get_admission(&self, id: &TransactionId) -> ReadResult<Option<Admission>> {
        Ok(self
            .open_admissions
            .get(id)
            .or_else(|| self.expired_admissions.get(id))
            .cloned())
    }

    fn get_staged_link(&self, height: Height) -> ReadResult<Option<BlockLink>> {
        Ok(self.snapshots.links.get(&height).cloned())
    }

    fn get_epoch(&self, epoch: Epoch) -> ReadResult<Option<EpochSummary>> {
        Ok(self.snapshots.epochs.get(&epoch).cloned())
    }

    fn get_epoch_proof(&self, snapshot_index: u64) -> ReadResult<Option<Bytes>> {
        Ok(self.snapshots.epoch_proofs.get(&snapshot_index).cloned())
    }

    fn list_staged_chunks(&self) -> ReadResult<Vec<ChunkKey>> {
        Ok(self.snapshots.staged_chunks.keys().copied().collect())
    }

    fn get_staged_chunk(&self, key: &ChunkKey) -> ReadResult<Option<Bytes>> {
        Ok(self.snapshots.staged_chunks.get(key).cloned())
    }

    fn open_staged_outputs(&self, keys: &[ChunkKey], _: OutputHashes) -> ReadResult<OutputSet> {
        load_staged_outputs(self, keys)
    }

    fn get_finality_proof(&self, max_height: Height) -> ReadResult<Option<CheckpointCertificate>> {
        Ok(self
            .finality_proofs
            .range(..=max_height)
            .next_back()
            .map(|(_, certificate)| certificate.clone()))
    }
}
