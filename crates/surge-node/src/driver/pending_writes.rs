//! Bounds the data that waits for the disk.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use surge_core::{Object, Record, WriteTicket};

/// About half a minute of a surge.
const MAX_PENDING_BYTES: usize = 32 << 20;

/// The writes that the disk thread has not completed.
#[derive(Default)]
pub struct PendingWrites {
    /// In ticket order, each with its size.
    writes: VecDeque<(WriteTicket, usize)>,
    total_bytes: usize,
}

impl PendingWrites {
    pub fn add_write(&mut self, ticket: WriteTicket, records: &[Record]) {
        let size_bytes =
            size_of_val(records) + records.iter().map(count_payload_bytes).sum::<usize>();
        self.total_bytes += size_bytes;
        self.writes.push_back((ticket, size_bytes));
    }

    /// Removes the writes up to `written_ticket`.
    pub fn complete_writes(&mut self, written_ticket: WriteTicket) {
        while let Some((_, size_bytes)) = self
            .writes
            .pop_front_if(|(ticket, _)| *ticket <= written_ticket)
        {
            self.total_bytes -= size_bytes;
        }
    }

    /// While this holds, the node reads no message and no submission, so their senders must wait.
    pub fn is_full(&self) -> bool {
        self.total_bytes >= MAX_PENDING_BYTES
    }
}

/// Omits what the state machine holds anyway, such as the blocks that it confirms.
fn count_payload_bytes(record: &Record) -> usize {
    match record {
        Record::Object { object, .. } => match object {
            Object::Body(_, body) => body.bytes().len(),
            Object::Manifest(manifest) => manifest.bytes().len(),
            Object::Bundle(bundle) => bundle.size() as usize,
        },
        Record::Admission(admission) => admission.bytes.len(),
        Record::StageChunk(_, bytes) => bytes.len(),
        _ => 0,
    }
}
