//! Holds the rows that a batcher has built ahead, until a node admits their parent.
//!
//! Concurrent requests can overtake each other, and a child that arrives first gets 400. The held
//! rows therefore follow in one ordered batch.

use super::Client;
use crate::record::Submission;

impl Client {
    /// Holds `row` if its batcher's previous row awaits admission, and returns whether it did.
    pub(super) fn hold_row(&mut self, row: u32) -> bool {
        let record = &self.rows[row as usize];
        let parent = record
            .effects
            .parent_rows
            .last()
            .copied()
            .filter(|&parent| {
                self.uses_backoff()
                    && record.kind.spends_pool_output()
                    && self.is_row_open(parent)
                    && !self.rows[parent as usize]
                        .submissions
                        .iter()
                        .any(Submission::is_admitted)
            });
        if let Some(parent) = parent {
            self.held_rows.insert((parent, row));
            self.rows[row as usize].was_deferred = true;
        }
        parent.is_some()
    }

    /// Sends the held descendants of `parent`, which was admitted or has landed.
    pub(super) fn release_held_rows(&mut self, parent: u32) {
        let (mut rows, mut keys) = (self.take_held_children(parent), Vec::new());
        while let Some(row) = rows.pop() {
            keys.extend(self.list_open_keys(row));
            rows.extend(self.take_held_children(row));
        }
        self.queue_batches(keys);
    }

    /// Discards the held children of the refused `parent`, so that they are built again.
    pub(super) fn abandon_held_rows(&mut self, parent: u32) {
        for row in self.take_held_children(parent) {
            for key in self.list_open_keys(row) {
                self.abandon_submission(key);
            }
        }
    }

    fn take_held_children(&mut self, parent: u32) -> Vec<u32> {
        let entries = self
            .held_rows
            .extract_if((parent, 0)..=(parent, u32::MAX), |_| true);
        entries.map(|(_, row)| row).collect()
    }
}
