use super::*;

#[test]
fn only_running_time_counts_toward_a_stall() {
    let start = Instant::now();
    let mut writes = PendingWrites::new(start);
    writes.add_write(WriteTicket(1));
    // The process is suspended for the first 600 s.
    for second in 600..=631 {
        writes.advance_time(start + Duration::from_secs(second));
        assert_eq!(writes.is_disk_stalled(), second == 631);
    }
    writes.add_write(WriteTicket(2));
    writes.complete_writes(WriteTicket(1));
    assert!(!writes.is_disk_stalled());
}
