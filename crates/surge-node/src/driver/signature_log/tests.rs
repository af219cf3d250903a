use super::*;

#[test]
fn greatest_slot_survives_restarts_wraparound_and_a_torn_write() {
    let directory = tempfile::tempdir().unwrap();
    let open_log = || SignatureLog::open(directory.path()).unwrap();
    let create_message = |slot| SignedMessage {
        ticket: WriteTicket(1),
        slot,
        bytes: vec![7; PAGE_BYTES + 1].into(),
    };
    assert_eq!(open_log().last_slot, None);
    let messages = Vec::from_iter((1..=100).rev().map(create_message));
    open_log().append_messages(&messages).unwrap();
    assert_eq!(open_log().last_slot, Some(100));

    let mut log = open_log();
    log.append_messages(&[create_message(101)]).unwrap();
    assert_eq!(open_log().last_slot, Some(101));
    let last_page_offset = (log.next_offset - PAGE_BYTES) as u64;
    log.file
        .write_all_at(&[0; PAGE_BYTES], last_page_offset)
        .unwrap();
    assert_eq!(open_log().last_slot, Some(100));
    assert_eq!(log.file.metadata().unwrap().len(), RING_BYTES as u64);
}

#[test]
fn failed_sync_does_not_advance_the_ring() {
    let directory = tempfile::tempdir().unwrap();
    let mut log = SignatureLog::open(directory.path()).unwrap();
    // This device accepts writes, and fails every sync.
    log.file = File::options().write(true).open("/dev/null").unwrap();
    let message = SignedMessage {
        ticket: WriteTicket(1),
        slot: 1,
        bytes: Bytes::new(),
    };
    log.append_messages(&[message]).unwrap_err();
    assert_eq!(log.next_offset, 0);
}
