//! Frees the space of deleted values, which otherwise returns only as further writes cause compactions.

use fjall::{AbstractTree, Keyspace};

use super::Engine;
use crate::error::Result;

impl Engine {
    /// Starts one pass in the background. It deletes the value files that earlier passes have left
    /// unreferenced, and rewrites a quarter of the stale ones. Returns false if the queue is full.
    pub fn reclaim_space(&self, keyspace: &Keyspace) -> Result<bool> {
        self.run_unless_failed(|| self.flush_keyspace(keyspace))?;
        Ok(self
            .compactor
            .try_send((keyspace.clone(), merge_all_tables)))
    }
}

/// Does nothing if the result may take over half of the free space.
fn merge_all_tables(keyspace: &Keyspace) -> Result<()> {
    let (tree, version) = (&keyspace.tree, keyspace.tree.current_version());
    let table_bytes: u64 = version
        .iter_tables()
        .map(|table| table.metadata.file_size)
        .sum();
    // A stale file has at most three live bytes for each deleted one.
    let live_bytes = tree.disk_space().saturating_sub(tree.stale_blob_bytes());
    let moved_bytes = live_bytes.min(3 * tree.stale_blob_bytes()) / 4;
    if table_bytes + moved_bytes <= fs4::available_space(keyspace.path())? / 2 {
        keyspace.major_compact()?;
    }
    Ok(())
}
