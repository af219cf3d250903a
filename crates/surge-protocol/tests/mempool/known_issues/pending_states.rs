//! Answers and statuses for which the mempool lacks the information.

#[test]
#[should_panic(expected = "the expiry is not final")]
fn an_expiry_whose_bytes_were_deleted_becomes_final_after_a_restart() {
    crate::stake::assert_expiry_without_bytes_becomes_final(|node| {
        node.restart_mempool();
        node.set_problems([]);
    });
}

#[test]
#[should_panic(expected = "the expiry of the child is not final")]
fn an_expiry_becomes_final_although_a_crash_interrupts_the_rollback_of_a_committed_eb() {
    crate::recovery::assert_orphan_becomes_final_after_crash(|node, parent| {
        let data = (node.network).create_endorser_block(0, std::slice::from_ref(parent));
        node.add_bundle(data.bundles[0].clone());
        node.announce_endorser_block(&data);
        node.commit_branch();
    });
}
