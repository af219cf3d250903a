//! The UTxO set on disk: a snapshot file, and one delta per block confirmed since.
//!
//! Only a restart reads the set, so it needs no index. A block costs one sequential write instead
//! of one tree update per output. A new snapshot bounds the deltas that a restart reads.
//!
//! The snapshot is fuzzy: each frame comes from the newest durable block, because an older one would
//! keep a second UTxO set in memory. The deltas since the first frame's block correct every frame.

use std::fs::File;
use std::io::{BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};

use foldhash::HashSet;
use parking_lot::Mutex;
use surge_consensus::{AppliedBlock, Height};
use surge_crypto::codec;
use surge_ledger::{LedgerState, Output, OutputReference};

use crate::directory::{replace_file, sync_parent};
use crate::error::Result;
use crate::frame::{read_frame, write_frame};
use crate::reader::{Reader, require};
use crate::schema::{Prefix, Tables};

/// A snapshot is due when the deltas exceed both its size and this total.
const MIN_DELTA_BYTES: u64 = 16 << 20;
/// Most entries in a frame of the snapshot, or in a part of a delta.
const OUTPUTS_PER_FRAME: usize = if cfg!(test) { 16 } else { 4_096 };

type Entries = Vec<(OutputReference, Output)>;

pub fn get_snapshot_path(store_path: &Path) -> PathBuf {
    store_path.join("utxo")
}

/// Returns where the set after a skip waits until the batch that confirms it is durable.
fn get_replacement_path(snapshot_path: &Path) -> PathBuf {
    snapshot_path.with_file_name("next-utxo")
}

fn install_replacement(tables: &Tables, snapshot_path: &Path) -> Result<()> {
    tables.engine.persist(fjall::PersistMode::SyncData)?;
    std::fs::rename(get_replacement_path(snapshot_path), snapshot_path)?;
    Ok(sync_parent(snapshot_path)?)
}

/// Encodes the references that `block` spends, then the outputs that it creates, in at least one
/// part. The engine copies each value twice, and keeps a buffer as large as the largest.
pub fn encode_delta(block: &AppliedBlock) -> impl Iterator<Item = Vec<u8>> {
    let mut spent = block.diffs().flat_map(|diff| diff.spent());
    let mut created = block.diffs().flat_map(|diff| diff.created());
    let mut is_complete = false;
    std::iter::from_fn(move || {
        if is_complete {
            return None;
        }
        let references = Vec::from_iter(spent.by_ref().take(OUTPUTS_PER_FRAME));
        let outputs = Vec::from_iter(created.by_ref().take(OUTPUTS_PER_FRAME - references.len()));
        is_complete = references.len() + outputs.len() < OUTPUTS_PER_FRAME;
        Some(codec::encode(&(references, outputs)))
    })
}

/// Decides when to write a snapshot, and writes it on a thread of its own.
pub struct Snapshotter {
    path: PathBuf,
    /// Height of the durable snapshot.
    height: Height,
    snapshot_bytes: u64,
    delta_bytes: u64,
    has_replacement: bool,
    /// The newest durable block, while a snapshot is due.
    due_block: Option<Arc<AppliedBlock>>,
    /// The state from which the running task takes its next frame.
    task_state: Weak<Mutex<LedgerState>>,
    task: Option<JoinHandle<Result<(Height, u64)>>>,
}

impl Snapshotter {
    /// Reads the UTxO set at `confirmed_height`.
    pub fn load(
        reader: &Reader,
        store_path: &Path,
        confirmed_height: Height,
    ) -> Result<(Self, Entries)> {
        let path = get_snapshot_path(store_path);
        let replacement_path = get_replacement_path(&path);
        if replacement_path.try_exists()? {
            match read_frame::<Height>(&mut File::open(&replacement_path)?)? == confirmed_height {
                true => install_replacement(&reader.tables, &path)?,
                false => std::fs::remove_file(replacement_path)?,
            }
        }
        let metadata = require(
            path.try_exists()?.then(|| path.metadata()),
            "the UTxO snapshot",
        )??;
        let mut file = BufReader::new(File::open(&path)?);
        let height = read_frame(&mut file)?;
        let mut this = Self {
            path,
            height,
            snapshot_bytes: metadata.len(),
            delta_bytes: 0,
            has_replacement: false,
            due_block: None,
            task_state: Weak::new(),
            task: None,
        };
        require(
            confirmed_height.checked_sub(this.height),
            "the block of the UTxO snapshot",
        )?;

        // Newest first, so that an output that was spent later is dropped as soon as it is read.
        let (mut spent, mut outputs) = (HashSet::<OutputReference>::default(), Entries::new());
        let mut add_unspent = |spent: &mut HashSet<_>, entries: Entries| {
            outputs.extend(
                entries
                    .into_iter()
                    .filter(|(reference, _)| !spent.contains(reference)),
            );
        };
        for height in (this.height + 1..=confirmed_height).rev() {
            let key = Prefix::Delta.join_number(height);
            let mut parts = reader.scan_prefix(&reader.tables.ledger, key).peekable();
            require(
                parts.peek(),
                format_args!("the UTxO delta of height {height}"),
            )?;
            for part in parts {
                let part = part.value()?;
                this.delta_bytes += part.len() as u64;
                let (references, created): (Vec<OutputReference>, Entries) = codec::decode(&part)?;
                spent.extend(references);
                add_unspent(&mut spent, created);
            }
        }
        while let Some(entries) = read_frame(&mut file)? {
            add_unspent(&mut spent, entries);
        }
        outputs.sort_unstable_by_key(|(reference, _)| *reference);
        outputs.dedup_by_key(|(reference, _)| *reference);
        Ok((this, outputs))
    }

    /// Returns the greatest height whose delta is obsolete.
    pub fn height(&self) -> Height {
        self.height
    }

    pub fn add_delta_bytes(&mut self, byte_count: usize) {
        self.delta_bytes += byte_count as u64;
    }

    /// Starts a snapshot if one is due. `newest_block` is the last one that this sync confirmed.
    ///
    /// It waits until the node has flattened a block, which it does for the last of those that it
    /// confirms together. Flattening an earlier one would create a second UTxO set in memory.
    pub fn handle_sync(&mut self, newest_block: Option<Arc<AppliedBlock>>) {
        if self.task.as_ref().is_some_and(JoinHandle::is_finished) {
            self.join_task();
        }
        if let Some((state, block)) = self.task_state.upgrade().zip(newest_block.as_ref()) {
            *state.lock() = block.ledger.clone();
        }
        let threshold = MIN_DELTA_BYTES.max(self.snapshot_bytes);
        if self.task.is_some() || self.delta_bytes < threshold {
            return;
        }
        self.due_block = newest_block.or(self.due_block.take());
        let is_overdue = self.delta_bytes >= 2 * threshold;
        if let Some(block) = self
            .due_block
            .take_if(|block| is_overdue || block.ledger.is_flat())
        {
            self.start_task(block);
        }
    }

    pub fn start_task(&mut self, block: Arc<AppliedBlock>) {
        let path = self.path.clone();
        self.delta_bytes = 0;
        let (height, ledger) = (block.height, block.ledger.clone());
        let state = Arc::new(Mutex::new(ledger.clone()));
        self.task_state = Arc::downgrade(&state);
        self.task = Some(thread::spawn(move || {
            ledger.flatten();
            drop(ledger);
            write_fuzzy_snapshot(&path, height, || state.lock().clone())?;
            Ok((height, path.metadata()?.len()))
        }));
    }

    /// Writes the set after `block`, to which no deltas lead.
    pub fn prepare_replacement(&mut self, block: Arc<AppliedBlock>) -> Result<()> {
        self.join_task();
        self.due_block = None;
        let path = get_replacement_path(&self.path);
        (self.height, self.delta_bytes, self.has_replacement) = (block.height, 0, true);
        write_snapshot(&path, block)?;
        self.snapshot_bytes = path.metadata()?.len();
        Ok(())
    }

    /// Makes a prepared replacement the snapshot. Call it once the batch is committed.
    pub fn commit_replacement(&mut self, tables: &Tables) -> Result<()> {
        match std::mem::take(&mut self.has_replacement) {
            true => install_replacement(tables, &self.path),
            false => Ok(()),
        }
    }

    /// Waits for the running snapshot, if there is one.
    pub fn join_task(&mut self) {
        match self.task.take().map(JoinHandle::join) {
            Some(Ok(Ok(result))) => (self.height, self.snapshot_bytes) = result,
            Some(Ok(Err(error))) => {
                tracing::warn!(%error, "cannot write the UTxO snapshot; keeping the deltas")
            }
            Some(Err(panic)) => std::panic::resume_unwind(panic),
            None => {}
        }
    }
}

impl Drop for Snapshotter {
    fn drop(&mut self) {
        self.join_task();
    }
}

/// Replaces the file at `path` with the UTxO set after `block`.
pub fn write_snapshot(path: &Path, block: Arc<AppliedBlock>) -> Result<()> {
    block.ledger.flatten();
    write_fuzzy_snapshot(path, block.height, || block.ledger.clone())
}

/// `get_state` returns the state at `height`, or that of a durable descendant.
pub fn write_fuzzy_snapshot(
    path: &Path,
    height: Height,
    mut get_state: impl FnMut() -> LedgerState,
) -> Result<()> {
    replace_file(path, |file| {
        write_frame(file, &height)?;
        let mut cursor = Some(OutputReference::default());
        while let Some(start) = cursor {
            let entries;
            (entries, cursor) = get_state().list_output_range(start, OUTPUTS_PER_FRAME);
            write_frame(file, &entries)?;
            // Small syncs keep an urgent sync of the journal from queueing behind the whole file.
            file.flush()?;
            file.get_ref().sync_data()?;
        }
        write_frame(file, &None::<Entries>)
    })
}
