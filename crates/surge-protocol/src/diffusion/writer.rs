//! Batches the objects that diffusion stores.

use surge_core::{Object, Record, WriteTicket};
use surge_ledger::Slot;

use crate::Effects;

#[derive(Debug, Default)]
pub(super) struct ObjectWriter {
    records: Vec<Record>,
    last_ticket: WriteTicket,
}

impl ObjectWriter {
    pub fn queue_object(&mut self, object: Object, expiry_slot: Slot) {
        self.records.push(Record::Object {
            object,
            expiry_slot,
        });
    }

    /// Writes the queued objects. Returns a ticket that covers every object queued so far.
    pub fn flush(&mut self, effects: &mut Effects) -> WriteTicket {
        if !self.records.is_empty() {
            self.last_ticket = effects.write(std::mem::take(&mut self.records));
        }
        self.last_ticket
    }
}
