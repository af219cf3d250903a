//! The LSM engine, with flow control in which no thread waits for another to catch up.
//!
//! The engine runs one compaction step per flush, and a tree with several levels needs more. Its own
//! flow control then halts the writer at 30 runs in level 0, which ends the flushes and so the
//! compaction, for good. That flow control is therefore off. A thread of this module adds the missing
//! steps, and a writer that outpaces the background threads does their next step itself.

mod detached_scan;
mod journal;
mod journal_layout;
mod reclamation;
mod repair;
#[cfg(test)]
mod tests;
mod versions;

use std::fs::File;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use fjall::{AbstractTree, Keyspace, PersistMode};
use parking_lot::Mutex;

pub use self::detached_scan::DetachedScan;
use self::detached_scan::ScanRegistry;
use self::journal::JournalMonitor;
pub use self::repair::repair_compaction;
use crate::directory::{sync_directory, sync_parent};
use crate::error::{Result, StorageError};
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
/// As long as the engine itself waits for its lock.
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(200);

type Compaction = fn(&Keyspace) -> Result<()>;

/// An open engine. Dropping it waits for the requested compaction steps.
pub struct Engine {
    scans: ScanRegistry,
    compactor: Worker<(Keyspace, Compaction)>,
    journal: Mutex<JournalMonitor>,
    /// Set by a failure that the engine does not record itself. Only reopening clears it.
    has_failed: Arc<AtomicBool>,
    path: PathBuf,
    database: fjall::Database,
}

impl Engine {
    /// Opens or creates the engine at `path`. All that it recovers is durable.
    pub fn open(path: &Path, cache_bytes: u64) -> Result<Self> {
        Self::open_with_threads(path, cache_bytes, 1)
    }

    fn open_with_threads(path: &Path, cache_bytes: u64, thread_count: usize) -> Result<Self> {
        prepare_recovery(path)?;
        let builder = fjall::Database::builder(path)
            .worker_threads_unchecked(thread_count)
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
        let database = (opener.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        let has_failed = Arc::<AtomicBool>::default();
        Ok(Self {
            scans: ScanRegistry::default(),
            journal: JournalMonitor::open(path)?.into(),
            has_failed: has_failed.clone(),
            compactor: Worker::spawn(
                "compaction",
                MAX_QUEUED_COMPACTION_COUNT,
                move |(keyspace, compact)| compact_keyspace(&keyspace, compact, &has_failed),
            )?,
            path: path.into(),
            database,
        })
    }

    /// Makes the directory entries of the engine and of its keyspaces durable.
    pub fn sync_directories(&self) -> Result<()> {
        for directory in [&self.path.join("keyspaces"), &self.path] {
            sync_directory(directory)?;
        }
        Ok(sync_parent(&self.path)?)
    }

    /// Makes every earlier write durable. After one failure, all later calls fail.
    pub fn sync_journal(&self) -> Result<()> {
        let mut journal = self.journal.lock();
        self.run_unless_failed(|| {
            self.database.persist(PersistMode::SyncData)?;
            match self.is_flushing() {
                true => journal.check_writeback(),
                false => Ok(()),
            }
        })
    }

    fn is_flushing(&self) -> bool {
        let has_sealed = |keyspace: &Keyspace| keyspace.tree.sealed_memtable_count() > 0;
        let keyspaces = self.supervisor.keyspaces.read();
        keyspaces.map_or(true, |keyspaces| keyspaces.values().any(has_sealed))
    }

    fn run_unless_failed(&self, operation: impl FnOnce() -> Result<()>) -> Result<()> {
        if self.has_failed.load(Ordering::Relaxed) {
            return Err(fjall::Error::Poisoned.into());
        }
        operation().inspect_err(|_| self.has_failed.store(true, Ordering::Relaxed))
    }

    /// Starts the flush and the compaction that `keyspace` needs. Call it after every write.
    pub fn maintain_keyspace(&self, keyspace: &Keyspace) -> Result<()> {
        let max_bytes = match keyspace.is_kv_separated() {
            true => BLOB_MEMTABLE_BYTES,
            false => MEMTABLE_BYTES,
        };
        if keyspace.tree.active_memtable().size() > max_bytes {
            self.run_unless_failed(|| self.flush_keyspace(keyspace))?;
        }
        Ok(())
    }

    /// Inserts one entry outside any batch.
    pub fn insert_entry(&self, keyspace: &Keyspace, key: &[u8], value: &[u8]) -> Result<()> {
        keyspace.insert(key, value)?;
        self.maintain_keyspace(keyspace)
    }

    /// Returns once the tables have every earlier write.
    pub fn flush_all_keyspaces(&self) -> Result<()> {
        self.run_unless_failed(|| {
            for name in self.list_keyspace_names() {
                let keyspace = self.keyspace(&name, Default::default)?;
                self.flush_keyspace(&keyspace)?;
                keyspace.flush(false)?;
            }
            Ok(())
        })
    }

    fn flush_keyspace(&self, keyspace: &Keyspace) -> Result<()> {
        // A running flush has already synced the journal, and may also take the buffer sealed here.
        self.sync_journal()?;
        self.journal.lock().follow_rotation()?;
        if self.outstanding_flushes() < MAX_QUEUED_FLUSH_COUNT {
            keyspace.rotate_memtable()?;
        } else {
            keyspace.flush(true)?;
        }
        if keyspace.tree.l0_run_count() > LEVEL_0_TABLE_COUNT.into() {
            let compact: Compaction = |keyspace| reduce_level_0(keyspace, LEVEL_0_TABLE_COUNT);
            self.compactor.try_send((keyspace.clone(), compact));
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

/// Does what the recovery of the engine at `path` omits, if it exists.
fn prepare_recovery(path: &Path) -> Result<()> {
    if !path.join("version").try_exists()? {
        return Ok(());
    }
    // A reader may still keep the previous instance open.
    // The file holds no data, so operators delete it, and copies omit it.
    let lock = (File::options().create(true).append(true)).open(path.join("lock"))?;
    if lock.try_lock().is_err() {
        std::thread::sleep(LOCK_RETRY_DELAY);
        lock.try_lock().map_err(std::io::Error::from)?;
    }
    versions::check_versions(path)?;
    journal::discard_foreign_files(path)?;
    journal::rewrite_journals(path, fs4::available_space(path)?)?;
    Ok(lock.unlock()?)
}

/// A failed step may have installed a version file, which the next flush would overwrite in place.
fn compact_keyspace(keyspace: &Keyspace, compact: Compaction, has_failed: &AtomicBool) {
    if !has_failed.load(Ordering::Relaxed)
        && let Err(error) = compact(keyspace)
    {
        if let StorageError::Corrupt(_) = error {
            repair::request_repair(keyspace);
        }
        has_failed.store(true, Ordering::Relaxed);
        tracing::warn!(keyspace = &keyspace.name()[..], %error, "cannot compact");
    }
}

/// Runs a bounded number of compaction steps while level 0 has over `max_run_count` runs.
fn reduce_level_0(keyspace: &Keyspace, max_run_count: u8) -> Result<()> {
    (0..MAX_STEP_COUNT)
        .take_while(|_| keyspace.tree.l0_run_count() > max_run_count.into())
        .try_for_each(|_| Ok(keyspace.compact()?))
}
