//! An in-memory store, and records, for the tests of this crate and of those above it.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use surge_consensus::{
    AnnouncementId, AppliedBlock, ChainConfig, CheckpointCertificate, Header, Height, Timestamp,
    ValidatedEb, verify_skipped_blocks,
};
use surge_ledger::TransactionId;

use crate::{
    Admission, ConfirmedBlock, Effects, HistoryGap, Job, JobContext, JobResult, NodeSettings,
    Object, ObjectKey, ProtocolLimits, Record, Skip, Store, TransactionLocation,
};

/// Returns the effects of a node with default settings on the chain of `config`.
pub fn create_effects(config: &ChainConfig, now: Timestamp, random_seed: [u8; 32]) -> Effects {
    let limits = ProtocolLimits::from_genesis(config, &NodeSettings::default());
    Effects::new(now, random_seed, limits)
}

/// A [`Store`] whose contents a test can read and change. It never deletes anything.
#[derive(Debug, Default)]
pub struct MemoryStore {
    pub objects: BTreeMap<ObjectKey, Object>,
    pub headers: Vec<Header>,
    pub committed_ebs: BTreeMap<AnnouncementId, Arc<ValidatedEb>>,
    pub backfill_heights: Range<Height>,
    pub history_gap: HistoryGap,
    pub confirmed_blocks: BTreeMap<Height, ConfirmedBlock>,
    pub locations: BTreeMap<TransactionId, TransactionLocation>,
    pub admissions: BTreeMap<TransactionId, Admission>,
    pub justified: Option<CheckpointCertificate>,
    pub finalized: BTreeMap<Height, CheckpointCertificate>,
}

impl MemoryStore {
    /// Stores `records`. A test adds blocks that were not skipped to `confirmed_blocks` and
    /// `locations` itself.
    pub fn write_records(&mut self, records: Vec<Record>) {
        for record in records {
            match record {
                Record::Object { object, .. } => _ = self.objects.insert(object.key(), object),
                Record::Header(header) => self.headers.push(header),
                Record::CommittedEb { id, eb, .. } => _ = self.committed_ebs.insert(id, eb),
                Record::Admission(admission) => _ = self.admissions.insert(admission.id, admission),
                Record::BackfillHeights(heights) => self.backfill_heights = heights,
                Record::Skip(skip) => {
                    self.history_gap.add_skip(&skip);
                    let entries = skip.iter_entries();
                    self.confirmed_blocks
                        .extend(entries.map(|(block, entry)| (block.header.height, entry)));
                }
                Record::IndexSkipped(data) => {
                    assert!(self.history_gap.remove_first(data.height));
                    for (transaction, index) in data.list_transactions().iter().zip(0..) {
                        let height = data.height;
                        self.locations
                            .insert(transaction.id(), TransactionLocation { height, index });
                    }
                }
                Record::Justified(proof) => self.justified = Some(proof),
                Record::Finalized(proof) => {
                    _ = self.finalized.insert(proof.link.source.height, proof)
                }
                _ => {}
            }
        }
    }

    /// Runs `job` on this store, with an empty vote cache.
    pub fn run_job(&self, job: Job) -> JobResult {
        job.run(&JobContext {
            store: self,
            vote_cache: &Default::default(),
        })
    }
}

impl Store for MemoryStore {
    fn get_object(&self, key: &ObjectKey) -> Option<Object> {
        self.objects.get(key).cloned()
    }

    fn get_confirmed_block(&self, height: Height) -> Option<ConfirmedBlock> {
        self.confirmed_blocks.get(&height).cloned()
    }

    fn get_transaction_location(&self, id: &TransactionId) -> Option<TransactionLocation> {
        self.locations.get(id).copied()
    }

    fn get_history_gap(&self) -> Option<HistoryGap> {
        Some(self.history_gap.clone())
    }

    fn get_admission(&self, id: &TransactionId) -> Option<Admission> {
        let admission = self.admissions.get(id).cloned();
        admission.filter(|_| !self.locations.contains_key(id))
    }

    fn get_finality_proof(&self, max_height: Height) -> Option<CheckpointCertificate> {
        let (_, proof) = self.finalized.range(..=max_height).next_back()?;
        Some(proof.clone())
    }
}

/// Creates the skip in slot 5 over `blocks`, which extend `base`.
pub fn create_skip(
    config: &ChainConfig,
    base: &AppliedBlock,
    blocks: &[Arc<AppliedBlock>],
) -> Arc<Skip> {
    let last = blocks.last().expect("a skip has a block");
    let target = AppliedBlock::restore(config, last.get_summary(), last.ledger.iter_outputs());
    let pairs = blocks
        .iter()
        .filter_map(|block| Some((block.anchors().last()?.clone(), block.body.clone())));
    let skipped =
        verify_skipped_blocks(config, base, pairs.collect()).expect("the blocks are valid");
    let outcomes = blocks.iter().map(|block| block.get_outcome());
    Arc::new(Skip {
        blocks: skipped.into_iter().zip(outcomes).collect(),
        target: target.expect("the summary is that of the outputs"),
        slot: 5,
    })
}
