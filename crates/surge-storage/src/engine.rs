//! The LSM engine, with flow control in which no thread waits for another to catch up.
//!
//! The engine runs one compaction step per flush, and a tree with several levels needs more. Its own
//! flow control then halts the writer at 30 runs in level 0, which ends the flushes and so the
//! compaction, for good. That flow control is therefore off. A thread of this module adds the missing
//! steps, and a writer that outpaces the background threads does their next step itself.

mod detached_scan;
#[cfg(test)]
mod tests;

use std::ops::Deref;
use std::path::Path;

use fjall::{AbstractTree, Keyspace};

pub use self::detached_scan::DetachedScan;
use self::detached_scan::ScanRegistry;
use crate::error::Result;
use crate::worker::Worker;

/// Size at which a keyspace's write buffer is flushed. The engine keeps a flushed buffer until the
/// next flush starts, and small entries take twice their size.
pub const MEMTABLE_BYTES: u64 = 2 << 20;
/// The same for a keyspace with separate value files, where each flush leaves a file for good.
const BLOB_MEMTABLE_BYTES: u64 = 4 << 20;
/// Tables in level 0 from which the engine considers merging them.
pub const LEVEL_0_TABLE_COUNT: u8 = 14;
/// The smallest journal size that the engine accepts. A restart replays at most twice this.
const JOURNAL_BYTES: u64 = 64 << 20;
/// Queued flushes from which the writer flushes. The engine's worker sends to its own queue of 1,000
/// requests and would block for good if that filled.
const MAX_QUEUED_FLUSH_COUNT: usize = 8;
/// Most compaction steps for one request, so that every keyspace gets its turn.
const MAX_STEP_COUNT: usize = 16;
const MAX_QUEUED_COMPACTION_COUNT: usize = 4;
/// At the state machine's priority, a flush would leave bundles and scripts 3% of a core.
const FLUSH_NICE_INCREMENT: i32 = 10;

/// An open engine. Dropping it waits for the requested compaction steps.
pub struct Engine {
    scans: ScanRegistry,
    compactor: Worker<Keyspace>,
    database: fjall::Database,
}

impl Engine {
    pub fn open(path: &Path, cache_bytes: u64) -> Result<Self> {
        let builder = fjall::Database::builder(path)
            .worker_threads(1)
            .disable_write_stalls(true)
            .cache_size(cache_bytes)
            .max_cached_files(Some(128))
            .max_journaling_size(JOURNAL_BYTES)
            .manual_journal_persist(true);
        // The engine's threads inherit the priority of the thread that opens it.
        let opener = std::thread::spawn(|| {
            crate::lower_thread_priority(FLUSH_NICE_INCREMENT);
            builder.open()
        });
        Ok(Self {
            scans: ScanRegistry::default(),
            database: (opener.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))?,
            compactor: Worker::spawn("compaction", MAX_QUEUED_COMPACTION_COUNT, compact_keyspace)?,
        })
    }

    /// Starts the flush and the compaction that `keyspace` needs. Call it after every write.
    pub fn maintain_keyspace(&self, keyspace: &Keyspace) -> Result<()> {
        let max_bytes = match keyspace.is_kv_separated() {
            true => BLOB_MEMTABLE_BYTES,
            false => MEMTABLE_BYTES,
        };
        if keyspace.tree.active_memtable().size() > max_bytes {
            self.flush_keyspace(keyspace)?;
        }
        Ok(())
    }

    /// Inserts one entry outside any batch.
    pub fn insert_entry(&self, keyspace: &Keyspace, key: &[u8], value: &[u8]) -> Result<()> {
        keyspace.insert(key, value)?;
        self.maintain_keyspace(keyspace)
    }

    fn flush_keyspace(&self, keyspace: &Keyspace) -> Result<()> {
        if self.outstanding_flushes() < MAX_QUEUED_FLUSH_COUNT {
            keyspace.rotate_memtable()?;
        } else {
            keyspace.flush(true)?;
        }
        if keyspace.tree.l0_run_count() > LEVEL_0_TABLE_COUNT.into() {
            self.compactor.try_send(keyspace.clone());
        }
        reduce_level_0(keyspace, 2 * LEVEL_0_TABLE_COUNT)
    }
}

impl Deref for Engine {
    type Target = fjall::Database;

    fn deref(&self) -> &Self::Target {
        &self.database
    }
}

/// A lasting error reaches the writer, once level 0 has grown so far that the writer compacts.
fn compact_keyspace(keyspace: Keyspace) {
    if let Err(error) = reduce_level_0(&keyspace, LEVEL_0_TABLE_COUNT) {
        tracing::warn!(keyspace = &keyspace.name()[..], %error, "cannot compact");
    }
}

/// Runs a bounded number of compaction steps while level 0 has over `max_run_count` runs.
fn reduce_level_0(keyspace: &Keyspace, max_run_count: u8) -> Result<()> {
    (0..MAX_STEP_COUNT)
        .take_while(|_| keyspace.tree.l0_run_count() > max_run_count.into())
        .try_for_each(|_| Ok(keyspace.compact()?))
}
