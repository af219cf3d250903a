//! Keeps the node's dictionary up to date with its chain.
//!
//! Only transactions that blocks have applied add strings, so each string has paid its fee, and nodes
//! on one chain agree. A node that has missed blocks restores what its UTxO set still shows.
//!
//! A transaction id is referenced by its first 4 bytes, for 4 minutes. Any other string is
//! referenced by the first 4 bytes of its Blake2b-256, for 10 minutes after its last use. If two
//! strings share a reference, origins use 8 bytes. Flooding the dictionary costs fees, and evicts
//! the least recently used strings, which then travel whole.
//!
//! Limits:
//!
//! - An input whose parent is older than 3.5 minutes, or younger than about 15 s and in another
//!   bundle, takes its whole 32 bytes.
//! - The dictionary is not stored. For up to ten minutes after a start, many bundles need a repair.
//!   If over a quarter of the stake starts at once, the lane carries only what those nodes can
//!   download.
//! - Voters do not charge for a string that they still have, but that expires at their next update.
//!   A node that fetches such a withheld EB later downloads up to four times its size. No honest
//!   origin shares those strings.

use std::{collections::VecDeque, mem, sync::Arc};

use bytes::Bytes;
use surge_codec::{Dictionary, Retention, StringKind, Update, visit_reusable_strings};
use surge_consensus::{AppliedBlock, BlockHash, ChainConfig, Height};
use surge_core::{ChainView, JobPriority, cost};
use surge_crypto::Hash32;
use surge_ledger::{LedgerDiff, LedgerState, Output, Slot, TransactionId, get_height};

use super::{DiffusionJobResult, EbStatus, downloader::Downloader};
use crate::{Effects, Job, JobContext};

/// An update copies the dictionary, so it takes this many blocks at once. Origins share a string
/// from the second update on, so this is also how far the chain of a receiver may lag.
const BLOCKS_PER_UPDATE: u64 = 4;
/// Few blocks of this depth are orphaned.
const MIN_BLOCK_DEPTH: u64 = 2;
/// The head of a CBOR array with one item.
const SINGLETON_ARRAY: u8 = 0x81;

/// The source of one block's strings.
#[derive(Debug)]
struct BlockContent {
    height: Height,
    hash: BlockHash,
    time_s: u32,
    diffs: Vec<Arc<LedgerDiff>>,
    transactions: Vec<Bytes>,
    /// Those of `diffs` whose transactions the node lacks.
    diffs_without_data: Vec<Arc<LedgerDiff>>,
}

/// The strings of the recent outputs of a UTxO set.
#[derive(Debug, Default)]
pub struct RestoredStrings {
    time_s: u32,
    ids: Vec<TransactionId>,
    strings: Vec<Box<[u8]>>,
}

/// The result of a job of [`DictionaryUpdater`].
#[derive(Clone, Debug)]
pub enum DictionaryJobResult {
    Updated(Arc<Dictionary>),
    Restored(Arc<RestoredStrings>),
}

#[derive(Debug)]
pub(super) struct DictionaryUpdater {
    /// The blocks of the selected chain that the dictionary lacks, oldest first.
    pending_blocks: VecDeque<BlockContent>,
    restored_strings: Option<Arc<RestoredStrings>>,
    /// Of the last block that was added to the dictionary, and of the tip.
    added_height: Height,
    tip_height: Height,
    is_updating: bool,
    /// Identifies the dictionary, for the simulator. `None` once it depends on what this node has missed.
    history_hash: Option<Hash32>,
}

fn get_time_s(config: &ChainConfig, slot: Slot) -> u32 {
    (slot.saturating_mul(config.consensus.slot_length_ms) / 1_000) as u32
}

fn append_output_strings(strings: &mut Vec<Box<[u8]>>, output: &Output) {
    let item = [&[SINGLETON_ARRAY], output.bytes()].concat();
    visit_reusable_strings(&item, |string| strings.push(string.into()));
}

impl BlockContent {
    fn new(config: &ChainConfig, block: &AppliedBlock, downloader: &Downloader) -> Self {
        let (mut transactions, mut diffs_without_data) =
            (block.body.transactions().to_vec(), Vec::new());
        for applied in &block.endorser_blocks {
            match downloader.get_endorser_block(&applied.eb.scope.0) {
                EbStatus::Complete { data, .. } => {
                    let selected = data.iter_transactions();
                    transactions.extend(selected.map(|transaction| transaction.bytes().clone()));
                }
                _ => diffs_without_data.push(applied.eb.diff.clone()),
            }
        }
        Self {
            height: block.height,
            hash: block.hash,
            time_s: get_time_s(config, block.slot),
            diffs: block.diffs().cloned().collect(),
            transactions,
            diffs_without_data,
        }
    }

    fn count_transactions(&self) -> usize {
        self.diffs
            .iter()
            .map(|diff| diff.transaction_ids().len())
            .sum()
    }
}

fn add_blocks(
    dictionary: &Dictionary,
    blocks: &[BlockContent],
    retention: [Retention; 2],
) -> Dictionary {
    let (mut update, mut output_strings) = (Update::default(), Vec::new());
    let [ids, strings] = &mut update.strings;
    for block in blocks {
        update.time_s = block.time_s;
        ids.extend(
            block
                .diffs
                .iter()
                .flat_map(|diff| diff.transaction_ids())
                .map(AsRef::as_ref),
        );
        for transaction in &block.transactions {
            visit_reusable_strings(transaction, |string| strings.push(string));
        }
        for (_, output) in block
            .diffs_without_data
            .iter()
            .flat_map(|diff| diff.created())
        {
            append_output_strings(&mut output_strings, &output.to_output());
        }
    }
    strings.extend(output_strings.iter().map(AsRef::as_ref));
    dictionary.apply_update(&update, retention)
}

impl RestoredStrings {
    /// Reads the outputs that are not below `min_heights`, which is indexed by [`StringKind`].
    fn read_from(ledger: &LedgerState, time_s: u32, min_heights: [Height; 2]) -> Self {
        let mut result = Self {
            time_s,
            ..Self::default()
        };
        for (reference, position, output) in ledger.iter_positioned_outputs() {
            let is_recent = |kind: StringKind| get_height(position) >= min_heights[kind as usize];
            if is_recent(StringKind::TransactionId) {
                result.ids.push(reference.transaction_id);
            }
            if is_recent(StringKind::Reusable) {
                append_output_strings(&mut result.strings, &output);
            }
        }
        result
    }

    fn to_update(&self) -> Update<'_> {
        Update {
            time_s: self.time_s,
            strings: [
                self.ids.iter().map(AsRef::as_ref).collect(),
                self.strings.iter().map(AsRef::as_ref).collect(),
            ],
            is_restoration: true,
        }
    }
}

impl DictionaryUpdater {
    pub fn new() -> Self {
        Self {
            pending_blocks: VecDeque::new(),
            restored_strings: None,
            added_height: 0,
            tip_height: 0,
            is_updating: false,
            history_hash: Some(Hash32::default()),
        }
    }

    /// Records the blocks of `view` that `previous` lacks. `downloader` must still hold their EBs.
    pub fn set_chain(
        &mut self,
        effects: &mut Effects,
        config: &ChainConfig,
        [previous, view]: [&ChainView; 2],
        downloader: &Downloader,
    ) {
        let has_missed_blocks =
            mem::replace(&mut self.tip_height, view.tip().height) < view.confirmed.height;
        let retention = effects.limits.diffusion.dictionary_retention;
        let Some(retention) = retention.filter(|_| {
            view.tip()
                .praos
                .context()
                .parameters
                .rules()
                .has_coded_bundles
        }) else {
            effects.dictionary = Arc::default();
            return self.pending_blocks.clear();
        };
        let now_s = get_time_s(config, config.get_slot(effects.now));
        let lifetimes_s = retention.map(|retention| retention.lifetime_s);
        let is_recent = |block: &AppliedBlock| {
            let age_s = now_s.saturating_sub(get_time_s(config, block.slot));
            lifetimes_s.iter().any(|lifetime_s| age_s <= *lifetime_s)
        };
        if has_missed_blocks && is_recent(&view.confirmed) {
            let block_interval_s = effects.limits.base.block_interval.as_secs_f64();
            let min_heights = lifetimes_s.map(|lifetime_s| {
                let block_count = (f64::from(lifetime_s) / block_interval_s) as u64;
                view.confirmed.height.saturating_sub(block_count).max(1)
            });
            let (ledger, time_s) = (
                view.confirmed.ledger.clone(),
                get_time_s(config, view.confirmed.slot),
            );
            let read_strings = move |_: &JobContext| {
                let strings = RestoredStrings::read_from(&ledger, time_s, min_heights);
                DiffusionJobResult::Dictionary(DictionaryJobResult::Restored(strings.into()))
            };
            effects.spawn(Job::new(
                "restore_dictionary",
                JobPriority::History,
                cost::CREATE_SNAPSHOT,
                read_strings,
            ));
        }
        let known_count =
            (view.unconfirmed).partition_point(|block| previous.contains_block(block));
        for block in &view.unconfirmed[known_count..] {
            self.pending_blocks
                .retain(|pending| pending.height < block.height);
            if block.height > self.added_height && is_recent(block) {
                self.pending_blocks
                    .push_back(BlockContent::new(config, block, downloader));
            }
        }
        self.start_update(effects);
    }

    pub fn handle_job_result(&mut self, effects: &mut Effects, result: DictionaryJobResult) {
        match result {
            DictionaryJobResult::Updated(dictionary) => {
                (effects.dictionary, self.is_updating) = (dictionary, false)
            }
            DictionaryJobResult::Restored(strings) => self.restored_strings = Some(strings),
        }
        self.start_update(effects);
    }

    fn start_update(&mut self, effects: &mut Effects) {
        let retention = effects.limits.diffusion.dictionary_retention;
        let Some(retention) = retention.filter(|_| !self.is_updating) else {
            return;
        };
        let deep_height = self.tip_height.saturating_sub(MIN_BLOCK_DEPTH);
        let last_height = deep_height - deep_height % BLOCKS_PER_UPDATE;
        let block_count =
            (self.pending_blocks).partition_point(|block| block.height <= last_height);
        let blocks = Vec::from_iter(self.pending_blocks.drain(..block_count));
        self.added_height = blocks
            .last()
            .map_or(self.added_height, |block| block.height);
        let (dictionary, restored) = (effects.dictionary.clone(), self.restored_strings.take());
        let transaction_count: usize = blocks.iter().map(BlockContent::count_transactions).sum();
        if restored.is_none()
            && (blocks.is_empty() || transaction_count == 0 && dictionary.is_empty())
        {
            return;
        }
        let is_complete = restored.is_none()
            && blocks.len() as u64 <= BLOCKS_PER_UPDATE
            && blocks
                .iter()
                .all(|block| block.diffs_without_data.is_empty());
        self.history_hash = self.history_hash.filter(|_| is_complete).map(|hash| {
            let hashes = blocks.iter().map(|block| block.hash.as_ref());
            Hash32::digest_parts(
                "surge/dictionary",
                &Vec::from_iter(hashes.chain([hash.as_ref()])),
            )
        });
        let cost = cost::ADD_STRINGS * transaction_count as u32
            + cost::COPY_DICTIONARY_KILOBYTE * (dictionary.count_bytes() / 1_000) as u32;
        let mut job = Job::new(
            "update_dictionary",
            JobPriority::Unreferenced,
            cost,
            move |_| {
                let mut dictionary = dictionary;
                if let Some(restored) = restored {
                    dictionary = dictionary
                        .apply_update(&restored.to_update(), retention)
                        .into();
                }
                if !blocks.is_empty() {
                    dictionary = add_blocks(&dictionary, &blocks, retention).into();
                }
                DiffusionJobResult::Dictionary(DictionaryJobResult::Updated(dictionary))
            },
        );
        job.key = self.history_hash;
        effects.spawn(job);
        self.is_updating = true;
    }
}
