//! The records of snapshot sync, for the stores that keep everything in memory.

use std::collections::BTreeMap;

use bytes::Bytes;
use surge_consensus::{
    AppliedBlock, BlockLink, CheckpointCertificate, EpochProof, EpochSummary, Height,
};
use surge_crypto::codec;
use surge_ledger::Epoch;

use crate::{ChunkKey, Record, UnlinkedHistory};

#[derive(Clone, Debug, Default)]
pub struct SnapshotRecords {
    pub staged_chunks: BTreeMap<ChunkKey, Bytes>,
    pub links: BTreeMap<Height, BlockLink>,
    pub unlinked_history: Vec<UnlinkedHistory>,
    pub epochs: BTreeMap<Epoch, EpochSummary>,
    pub epoch_proofs: BTreeMap<u64, Bytes>,
}

impl SnapshotRecords {
    /// Applies what `record` changes of these records.
    pub fn apply_record(&mut self, record: &Record) {
        match record {
            Record::StageChunk(key, bytes) => _ = self.staged_chunks.insert(*key, bytes.clone()),
            Record::DeleteStagedChunks => self.staged_chunks.clear(),
            Record::BlockLinks(links) => self.insert_links(links),
            Record::UnlinkedHistory(history) => self.unlinked_history = history.clone(),
            Record::Epoch(summary, proof) => {
                self.epochs.insert(summary.epoch, (**summary).clone());
                (self.epoch_proofs).insert(summary.snapshot_index, proof.clone());
            }
            Record::SnapshotImport(import) => {
                self.staged_chunks.clear();
                self.insert_links(&import.links);
                (self.epochs).extend(import.iter_epochs().map(|summary| (summary.epoch, summary)));
            }
            _ => {}
        }
    }

    /// Keeps the first proof of an epoch. `certificate` finalizes the height of the confirmed `block`.
    pub fn add_epoch_proof(
        &mut self,
        block: &AppliedBlock,
        certificate: Option<&CheckpointCertificate>,
    ) {
        let index = block.praos.context().snapshot_index;
        if !self.epoch_proofs.contains_key(&index)
            && let Some(proof) =
                certificate.and_then(|certificate| EpochProof::new(block, certificate.clone()))
        {
            self.epoch_proofs
                .insert(index, codec::encode(&proof).into());
        }
    }

    pub fn is_unlinked(&self, height: Height) -> bool {
        (self.unlinked_history.iter()).any(|history| history.heights.contains(&height))
    }

    fn insert_links(&mut self, links: &[BlockLink]) {
        (self.links).extend(links.iter().map(|link| (link.header.height, link.clone())));
    }
}
