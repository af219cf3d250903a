use super::*;

#[test]
fn defers_submissions_only_while_they_are_concurrent() {
    let mut batcher = SubmissionBatcher::new();
    assert_eq!(batcher.add_submissions(vec![1], false), [1]);
    assert!(batcher.add_submissions(vec![2], true).is_empty());
    assert!(batcher.add_submissions(vec![3], false).is_empty());
    assert_eq!(batcher.handle_tick(), [2, 3]);
    assert!(batcher.add_submissions(vec![4], false).is_empty());
    assert_eq!(batcher.handle_tick(), [4]);
    assert_eq!(batcher.add_submissions(vec![5], false), [5]);
}

#[test]
fn releases_a_full_batch_in_order_before_the_tick() {
    let mut batcher = SubmissionBatcher::new();
    assert!(batcher.add_submissions(vec![0], true).is_empty());
    let released = batcher.add_submissions((1..FULL_BATCH_COUNT).collect(), true);
    assert_eq!(released, Vec::from_iter(0..FULL_BATCH_COUNT));
}
