//! An in-memory store, and records to write to any store.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use bytes::Bytes;
use surge_consensus::{
    AnnouncementId, AppliedBlock, BlockLink, ChainConfig, Checkpoint, CheckpointCertificate,
    CheckpointLink, EpochSummary, Header, Height, ValidatedEb, VoteSubject, testing::TestNetwork,
};
use surge_crypto::Hash32;
use surge_ledger::{Epoch, OutputHashes, OutputSet, Slot, TransactionId, VerifiedTransaction};

use super::SnapshotRecords;
use crate::{
    Admission, AdmissionStatus, ChunkKey, ConfirmedBlock, HistoryGap, NO_EXPIRY_SLOT, Object,
    ObjectKey, ReadError, ReadResult, Record, SnapshotImport, Store, TransactionLocation,
    load_staged_outputs,
};

/// A [`Store`] whose contents a test can read and change. It keeps the headers of confirmed blocks,
/// so that a node can restart from genesis.
#[derive(Debug, Default)]
pub struct MemoryStore {
    pub objects: BTreeMap<ObjectKey, Object>,
    expiry_slots: BTreeMap<ObjectKey, Slot>,
    pub headers: Vec<Header>,
    pub committed_ebs: BTreeMap<AnnouncementId, Arc<ValidatedEb>>,
    pub backfill_heights: Range<Height>,
    pub history_gap: HistoryGap,
    pub snapshots: SnapshotRecords,
    pub confirmed_blocks: BTreeMap<Height, ConfirmedBlock>,
    pub locations: BTreeMap<TransactionId, TransactionLocation>,
    pub admissions: BTreeMap<TransactionId, Admission>,
    /// The admissions for which every read fails.
    pub unreadable_ids: Vec<TransactionId>,
    pub era_id: Option<Hash32>,
    pub justified: Option<CheckpointCertificate>,
    pub finalized: BTreeMap<Height, CheckpointCertificate>,
    /// The reads up to and including the one that fails, or 0.
    reads_until_failure: AtomicUsize,
}

impl MemoryStore {
    /// Makes one read fail, after `read_count` reads that succeed.
    pub fn fail_read_after(&self, read_count: usize) {
        self.reads_until_failure
            .store(read_count + 1, Ordering::Relaxed);
    }

    /// Returns whether the failure that [`Self::fail_read_after`] scheduled has occurred.
    pub fn has_read_failed(&self) -> bool {
        self.reads_until_failure.load(Ordering::Relaxed) == 0
    }

    fn begin_read(&self) -> ReadResult<()> {
        let decrement = |count: usize| count.checked_sub(1);
        match self
            .reads_until_failure
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, decrement)
        {
            Ok(1) => Err(ReadError),
            _ => Ok(()),
        }
    }

    pub fn write_records(&mut self, records: Vec<Record>) {
        for record in records {
            self.snapshots.apply_record(&record);
            match record {
                Record::Object {
                    object,
                    expiry_slot,
                } => {
                    let slot = self.expiry_slots.entry(object.key()).or_default();
                    *slot = expiry_slot.max(*slot);
                    self.objects.insert(object.key(), object);
                }
                Record::Confirm(block) => self.confirm_block(&block),
                Record::Header(header) => self.headers.push(header),
                Record::CommittedEb { id, eb, .. } => _ = self.committed_ebs.insert(id, eb),
                Record::Admission(admission) => _ = self.admissions.insert(admission.id, admission),
                Record::BackfillHeights(heights) => self.backfill_heights = heights,
                Record::SnapshotImport(import) => self.history_gap.add_snapshot_import(&import),

                Record::IndexSnapshotBlock(data) => {
                    assert!(self.history_gap.remove_first(&data));
                    let block = self.snapshots.links[&data.height].clone().into();
                    self.confirmed_blocks.insert(data.height, block);
                    let transactions = data.list_transactions();
                    self.index_transactions(
                        data.height,
                        transactions.iter().map(|transaction| transaction.id()),
                    );
                }
                Record::Era { id, height } => {
                    (self.era_id, self.justified) = (Some(id), None);
                    self.headers.retain(|header| header.height <= height);
                }
                Record::Justified(proof) => self.justified = Some(proof),
                Record::DeleteFinalityProof(height) => _ = self.finalized.remove(&height),
                Record::Finalized(proof) => {
                    _ = self.finalized.insert(proof.link.source.height, proof)
                }
                _ => {}
            }
        }
    }

    fn confirm_block(&mut self, block: &AppliedBlock) {
        self.confirmed_blocks.insert(block.height, block.into());
        (self.snapshots).add_epoch_proof(block, self.finalized.get(&block.height));
        self.index_transactions(
            block.height,
            block
                .diffs()
                .flat_map(|diff| diff.transaction_ids())
                .copied(),
        );
        self.expiry_slots
            .extend(ObjectKey::iter_block(block).map(|key| (key, NO_EXPIRY_SLOT)));
        self.objects.retain(|key, _| {
            self.expiry_slots
                .get(key)
                .is_none_or(|slot| *slot >= block.slot)
        });
    }

    fn index_transactions(&mut self, height: Height, ids: impl Iterator<Item = TransactionId>) {
        self.locations
            .extend(ids.zip((0..).map(|index| TransactionLocation { height, index })));
    }
}

impl Store for MemoryStore {
    fn get_object(&self, key: &ObjectKey) -> ReadResult<Option<Object>> {
        self.begin_read()?;
        Ok(self.objects.get(key).cloned())
    }

    fn get_confirmed_block(&self, height: Height) -> ReadResult<Option<ConfirmedBlock>> {
        self.begin_read()?;
        let is_linked = self.history_gap.contains(height) && !self.snapshots.is_unlinked(height);
        let link = self.snapshots.links.get(&height).filter(|_| is_linked);
        Ok((self.confirmed_blocks.get(&height).cloned()).or(link.cloned().map(Into::into)))
    }

    fn get_transaction_location(
        &self,
        id: &TransactionId,
    ) -> ReadResult<Option<TransactionLocation>> {
        self.begin_read()?;
        Ok(self.locations.get(id).copied())
    }

    fn get_history_gap(&self) -> ReadResult<HistoryGap> {
        self.begin_read()?;
        Ok(self.history_gap.clone())
    }

    fn get_admission(&self, id: &TransactionId) -> ReadResult<Option<Admission>> {
        if self.unreadable_ids.contains(id) {
            return Err(ReadError);
        }
        self.begin_read()?;
        Ok(self
            .admissions
            .get(id)
            .cloned()
            .filter(|_| !self.locations.contains_key(id)))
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
        self.begin_read()?;
        Ok(self
            .finalized
            .range(..=max_height)
            .next_back()
            .map(|(_, proof)| proof.clone()))
    }
}

/// Creates the import in slot 5 over `blocks`, which extend `base`.
pub fn create_snapshot_import(
    config: &ChainConfig,
    base: &Arc<AppliedBlock>,
    blocks: &[Arc<AppliedBlock>],
) -> Arc<SnapshotImport> {
    let last = blocks.last().expect("an import has a block");
    let target = AppliedBlock::restore(config, last.get_summary(), &last.ledger);
    Arc::new(SnapshotImport {
        base: base.clone(),
        links: blocks
            .iter()
            .filter_map(|block| BlockLink::from_block(block))
            .collect(),
        target: target.expect("the summary is that of the outputs"),
        slot: 5,
    })
}

/// Creates the record of `transaction`, admitted in slot 1.
pub fn create_admission(transaction: &VerifiedTransaction, status: AdmissionStatus) -> Record {
    Record::Admission(Admission {
        id: transaction.id(),
        admitted_slot: 1,
        status,
        bytes: transaction.bytes().clone(),
        conditions: None,
        is_replicated: None,
    })
}

/// Creates a certificate of the first pool that finalizes `height`.
pub fn create_finality_proof(network: &TestNetwork, height: u64) -> CheckpointCertificate {
    let source = Checkpoint {
        step: None,
        round: height,
        block: network.genesis_block.hash,
        height,
        snapshot_index: 0,
        state_hash: None,
    };
    let link = CheckpointLink {
        nominee: None,
        source,
        target: Checkpoint {
            round: height + 1,
            ..source
        },
    };
    let committee = &network.genesis_block.praos.context().committee;
    CheckpointCertificate {
        link,
        certificate: network.create_certificate(committee, VoteSubject::Checkpoint(link), [0]),
    }
}
