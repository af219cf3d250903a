//! A consistent scan of whole keyspaces that may take hours.
//!
//! While a snapshot of the engine is open, every write buffer that is flushed stays in memory, and
//! the engine cannot be reopened. An iterator of a tree pins only the buffers and the files that
//! existed at its creation. So all iterators are created under one snapshot, which is then closed.

use std::cell::Cell;
use std::io;
use std::sync::{Arc, Weak};

use fjall::{AbstractTree, Keyspace, Slice};
use lsm_tree::Guard;
use parking_lot::Mutex;

use super::Engine;
use crate::error::{Result, StorageError};

/// The index of a keyspace, a key and its value. The scan continues after an unreadable value.
type ScanEntry = (usize, Slice, Result<Slice>);
/// `None` once the engine is closed.
type SharedEntries = Mutex<Option<Box<dyn Iterator<Item = Result<ScanEntry>> + Send>>>;

/// Yields only errors once its engine is closed.
pub struct DetachedScan(Arc<SharedEntries>);

impl Iterator for DetachedScan {
    type Item = Result<ScanEntry>;

    fn next(&mut self) -> Option<Self::Item> {
        match &mut *self.0.lock() {
            Some(entries) => entries.next(),
            None => Some(Err(StorageError::Io(io::Error::other(
                "the store was closed or reopened during the scan",
            )))),
        }
    }
}

/// Dropping it cancels the scans. An iterator deletes its obsolete files by name when it ends, and
/// a reopened engine may reuse those names.
#[derive(Default)]
pub(super) struct ScanRegistry(Mutex<Vec<Weak<SharedEntries>>>);

impl Drop for ScanRegistry {
    fn drop(&mut self) {
        for entries in self.0.get_mut().iter().filter_map(Weak::upgrade) {
            *entries.lock() = None;
        }
    }
}

impl Engine {
    /// Starts a scan of the current entries of `keyspaces`, in their order.
    pub fn start_detached_scan<'a>(
        &self,
        keyspaces: impl IntoIterator<Item = &'a Keyspace>,
    ) -> DetachedScan {
        let snapshot = self.snapshot();
        let scans = keyspaces.into_iter().enumerate().map(|(index, keyspace)| {
            let entries = keyspace.tree.iter(snapshot.seqno(), None);
            entries.filter_map(move |entry| {
                let read_key = Cell::new(None);
                let result = entry.into_inner_if(|key| {
                    read_key.set(Some(key.clone()));
                    true
                });
                match result.map_err(|error| StorageError::from(fjall::Error::from(error))) {
                    Ok((key, value)) => Some(Ok((index, key, Ok(value?)))),
                    Err(error) => Some(match read_key.take() {
                        Some(key) => Ok((index, key, Err(error))),
                        None => Err(error),
                    }),
                }
            })
        });
        let entries = Vec::from_iter(scans).into_iter().flatten();
        let entries: Arc<SharedEntries> = Arc::new(Mutex::new(Some(Box::new(entries))));
        let mut registered = self.scans.0.lock();
        registered.retain(|entries| entries.strong_count() > 0);
        registered.push(Arc::downgrade(&entries));
        DetachedScan(entries)
    }
}
