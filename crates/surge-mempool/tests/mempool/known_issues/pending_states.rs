//! Answers and statuses for which the mempool lacks the information.

#[test]
#[should_panic(expected = "the expiry is not final")]
fn an_expiry_whose_bytes_were_deleted_becomes_final_although_the_index_was_full() {
    crate::stake::assert_expiry_without_bytes_becomes_final(0, |_| {});
}
