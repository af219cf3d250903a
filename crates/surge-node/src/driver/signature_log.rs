//! Makes signed messages durable with one sync that waits for no other write.
//!
//! The file is a ring of entries at page boundaries: checksum, slot, length and message. A torn write
//! damages no newer entry. The store gets each message too, with its next group commit.

#[cfg(test)]
mod tests;

use std::{
    fs::File,
    io::{self, Read, Write},
    iter,
    os::unix::fs::FileExt,
    path::Path,
    sync::mpsc::Receiver,
};

use bytes::Bytes;
use surge_core::WriteTicket;
use surge_crypto::Hash32;
use surge_ledger::Slot;
use surge_protocol::Event;

use super::Shared;

const PAGE_BYTES: usize = 4_096;
const RING_BYTES: usize = 64 * PAGE_BYTES;

/// A [`Record::Signed`](surge_core::Record::Signed) and the ticket of its write.
pub struct SignedMessage {
    pub ticket: WriteTicket,
    pub slot: Slot,
    pub bytes: Bytes,
}

/// The file `signatures` of a data directory.
pub struct SignatureLog {
    file: File,
    next_offset: usize,
    /// The greatest slot of any entry.
    pub last_slot: Option<Slot>,
}

impl SignatureLog {
    pub fn open(data_directory: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        let (mut file, mut content) =
            (options.open(data_directory.join("signatures"))?, Vec::new());
        file.read_to_end(&mut content)?;
        // Overwriting allocated pages needs neither free space nor a commit of the file system's journal.
        file.write_all(&vec![0; RING_BYTES.saturating_sub(content.len())])?;
        file.sync_all()?;
        File::open(data_directory)?.sync_all()?;
        let entries = (0..content.len()).step_by(PAGE_BYTES).filter_map(|offset| {
            let (slot, size_bytes) = decode_entry(&content[offset..])?;
            Some((slot, offset + size_bytes))
        });
        let (last_slot, end_offset) = entries.max().unzip();
        Ok(Self {
            file,
            next_offset: end_offset.unwrap_or(0),
            last_slot,
        })
    }

    /// Runs until `messages` is closed. After an error, a message waits for the store instead.
    pub fn run(mut self, shared: &Shared, messages: &Receiver<SignedMessage>) {
        let duration = shared
            .metrics
            .disk_seconds
            .with_label_values(&["signature"]);
        for first in messages {
            let group = Vec::from_iter(iter::once(first).chain(messages.try_iter()));
            (shared.before_sync)();
            match duration.observe_closure_duration(|| self.append_messages(&group)) {
                Ok(()) => shared.send_event(Event::SignaturesLogged(
                    group[0].ticket..=group[group.len() - 1].ticket,
                )),
                Err(error) => {
                    tracing::error!(%error, "cannot write the signature log");
                    shared.metrics.disk_errors.inc();
                }
            }
        }
    }

    /// Only a successful sync advances the ring, so that failed writes cannot overwrite all of it.
    fn append_messages(&mut self, messages: &[SignedMessage]) -> io::Result<()> {
        let mut offset = self.next_offset;
        for message in messages {
            // Each entry repeats the greatest slot, so that the ring cannot overwrite it.
            let slot = message.slot.max(self.last_slot.unwrap_or(0));
            let entry = encode_entry(slot, &message.bytes);
            if offset + entry.len() > RING_BYTES {
                offset = 0;
            }
            self.file.write_all_at(&entry, offset as u64)?;
            (self.last_slot, offset) = (Some(slot), offset + entry.len());
        }
        self.file.sync_data()?;
        self.next_offset = offset;
        Ok(())
    }
}

fn encode_entry(slot: Slot, message: &[u8]) -> Vec<u8> {
    let content = [
        &slot.to_le_bytes()[..],
        &(message.len() as u32).to_le_bytes(),
        message,
    ]
    .concat();
    let mut entry = [Hash32::digest(&content).as_ref(), &content].concat();
    entry.resize(entry.len().next_multiple_of(PAGE_BYTES), 0);
    entry
}

/// Returns the slot and the size of the entry at the start of `bytes`, if it is intact.
fn decode_entry(bytes: &[u8]) -> Option<(Slot, usize)> {
    let (slot, rest) = bytes.get(size_of::<Hash32>()..)?.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let slot = Slot::from_le_bytes(*slot);
    let entry = encode_entry(slot, rest.get(..u32::from_le_bytes(*length) as usize)?);
    bytes.starts_with(&entry).then_some((slot, entry.len()))
}
