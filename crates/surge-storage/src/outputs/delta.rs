//! A block's change of the UTxO set, which its confirmation stores until a run has it.

use std::sync::Arc;

use fjall::OwnedWriteBatch;
use surge_consensus::{AnnouncementId, AppliedBlock, Height};
use surge_crypto::codec;
use surge_ledger::LedgerDiff;

use crate::committed_ebs::{CommittedEbFiles, read_confirmed_diff};
use crate::error::Result;
use crate::reader::{Reader, require};
use crate::schema::{Prefix, Tables};

/// Size of the parts of a stored delta. The engine copies each value twice, and keeps a buffer as
/// large as the largest.
const PART_BYTES: usize = if cfg!(test) { 1 << 10 } else { 256 << 10 };

#[derive(Clone)]
pub struct Delta {
    pub height: Height,
    /// In ledger order. None is empty.
    pub diffs: Vec<Arc<LedgerDiff>>,
}

impl Delta {
    pub fn estimate_memory_bytes(&self) -> usize {
        let sizes = self.diffs.iter().map(|diff| diff.estimate_memory_bytes());
        sizes.sum()
    }
}

impl From<&AppliedBlock> for Delta {
    fn from(block: &AppliedBlock) -> Self {
        let diffs = block.diffs().filter(|diff| has_transactions(diff));
        Self {
            height: block.height,
            diffs: diffs.cloned().collect(),
        }
    }
}

fn has_transactions(diff: &LedgerDiff) -> bool {
    !diff.transaction_ids().is_empty()
}

/// Stores one pair for each diff of `block`: either the id of the EB whose file has it, or the diff.
pub fn store_delta(
    batch: &mut OwnedWriteBatch,
    tables: &Tables,
    eb_files: &CommittedEbFiles,
    block: &AppliedBlock,
) -> Result<()> {
    let file_ids = eb_files.confirm_ebs(block)?.into_iter().chain([None]);
    let pairs = (file_ids.zip(block.diffs()))
        .filter(|(_, diff)| has_transactions(diff))
        .map(|(id, diff)| (id, id.is_none().then_some(&**diff)));
    let prefix = Prefix::Delta.join_number(block.height);
    let bytes = codec::encode(&Vec::from_iter(pairs));
    for (part, index) in bytes.chunks(PART_BYTES).zip(0u32..) {
        let key = [&prefix[..], &index.to_be_bytes()].concat();
        batch.insert(&tables.ledger, key, part);
    }
    Ok(())
}

impl Reader {
    pub(super) fn read_delta(&self, height: Height) -> Result<Delta> {
        let mut bytes = Vec::new();
        for part in self.scan_prefix(&self.tables.ledger, Prefix::Delta.join_number(height)) {
            bytes.extend_from_slice(&part.value()?);
        }
        let name = format_args!("the UTxO delta of height {height}");
        require(bytes.first(), name)?;
        let pairs: Vec<(Option<AnnouncementId>, Option<LedgerDiff>)> = codec::decode(&bytes)?;
        let diffs = pairs.into_iter().map(|(id, diff)| match id {
            Some(id) => read_confirmed_diff(&self.tables.store_path, id, height),
            None => require(diff, name).map(Arc::new),
        });
        Ok(Delta {
            height,
            diffs: diffs.collect::<Result<_>>()?,
        })
    }
}
