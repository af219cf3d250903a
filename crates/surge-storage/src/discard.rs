//! Replaces a store whose confirmed blocks a restart has discarded. No confirmation can be undone in place.

use std::path::PathBuf;

use crate::database::Database;
use crate::directory::{get_history_path, rename_directory};
use crate::error::{Result, StorageError};
use crate::replica::{LocalChange, Replica};
use crate::schema::Prefix;

const EXTENSION: &str = "discarded";
/// The local records that hold on any chain. A final expiry may rest on a discarded block.
const RETAINED_PREFIXES: [Prefix; 4] = [
    Prefix::Admission,
    Prefix::Signed,
    Prefix::PeerAddresses,
    Prefix::LocalSequence,
];

impl Database {
    /// Renames the store, the replica and the history index, and returns the store's new path. The next
    /// start begins at the genesis, with the open admissions and the last signed messages.
    ///
    /// The store is renamed last, so a call that was interrupted can be repeated.
    pub fn discard_chain(self) -> Result<PathBuf> {
        let mut changes = Vec::new();
        let reader = self.read()?;
        for prefix in RETAINED_PREFIXES {
            for entry in reader.scan_prefix(&reader.tables.local.live, prefix.to_key()) {
                let (key, value) = entry.into_inner()?;
                changes.push(LocalChange::Insert(key, value));
            }
        }
        drop(reader);
        let state = self.write_state.lock().take();
        let _lock = (state.map(|state| state.directory_lock)).ok_or(StorageError::Closed)?;
        self.close();

        let directory = &self.opener.directory;
        let history = get_history_path(&directory.root);
        if history.try_exists()? {
            rename_directory(&history, EXTENSION)?;
        }
        rename_directory(&directory.replica, EXTENSION)?;
        Replica::open(&directory.replica)?.write(&changes)?;
        rename_directory(&directory.store, EXTENSION)
    }
}
