//! Answers and statuses for which the mempool lacks the information.

#[test]
#[should_panic(expected = "the expiry is not final")]
fn an_expiry_whose_bytes_were_deleted_becomes_final_after_a_restart() {
    crate::stake::assert_expiry_without_bytes_becomes_final(|node| {
        node.restart_mempool();
        node.set_problems([]);
    });
}
