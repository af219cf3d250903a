use surge_core::{Admission, AdmissionStatus};

use super::*;

#[test]
fn queue_is_full_until_the_disk_completes_a_write() {
    let records = [Record::Admission(Admission {
        id: Default::default(),
        admitted_slot: 0,
        status: AdmissionStatus::Pending,
        bytes: vec![0; MAX_PENDING_BYTES / 32].into(),
        conditions: None,
        is_replicated: None,
    })];
    let mut writes = PendingWrites::default();
    for ticket in 1..=32 {
        assert!(!writes.is_full());
        writes.add_write(WriteTicket(ticket), &records);
    }
    assert!(writes.is_full());
    writes.complete_writes(WriteTicket(1));
    assert!(!writes.is_full());
}
