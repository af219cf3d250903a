//! CPU time of what a node does outside its jobs. `journal/simulated-cpu.md` has the calibration.

use std::time::Duration;

use surge_core::{Object, Record};
use surge_protocol::Event;

/// Waking a thread, with the cache misses that follow.
pub const CONTEXT_SWITCH: Duration = Duration::from_micros(20);
/// HTTP, and passing a submission between threads.
pub const SERVE_SUBMISSION: Duration = Duration::from_micros(70);
/// Encoding a message and queueing it for the network thread.
pub const SEND_MESSAGE: Duration = Duration::from_micros(5);
/// QUIC and the socket, in either direction.
pub const TRANSFER_BYTE: Duration = Duration::from_nanos(25);
pub const SYNC: Duration = Duration::from_micros(300);
const WRITE_BYTE: Duration = Duration::from_nanos(10);
const WRITE_RECORD: Duration = Duration::from_micros(20);
const INDEX_TRANSACTION: Duration = Duration::from_micros(1);
/// UTxO runs, merges and compaction cost this many times the write that causes them.
pub const STORE_MAINTENANCE_FACTOR: u32 = 2;

/// Returns the time for which `event` occupies the state machine's thread.
pub fn estimate_event_cost(event: &Event) -> Duration {
    Duration::from_micros(match event {
        Event::Tick { .. } => 400,
        Event::Submit { .. } => 80,
        Event::JobFinished(_) => 40,
        _ => 25,
    })
}

/// Returns the time for which `record` occupies the disk thread, without the sync.
pub fn estimate_write_cost(record: &Record) -> Duration {
    WRITE_RECORD
        + match record {
            Record::Object {
                object: Object::Bundle(bundle),
                ..
            } => WRITE_BYTE * bundle.size(),
            Record::Confirm(block) => {
                let counts = block.diffs().map(|diff| diff.transaction_ids().len());
                INDEX_TRANSACTION * counts.sum::<usize>() as u32
            }
            _ => Duration::ZERO,
        }
}
