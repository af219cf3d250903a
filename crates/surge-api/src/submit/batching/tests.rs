use super::*;

#[tokio::test(start_paused = true)]
async fn only_overlapping_submissions_below_a_full_batch_wait() {
    let (sender, mut queue) = tokio::sync::mpsc::channel(MAX_BATCH_COUNT);
    let mut has_waited = async |batcher: &mut Batcher, count: usize| {
        (0..count).for_each(|index| sender.try_send(index).unwrap());
        let start_time = Instant::now();
        assert_eq!(
            batcher.receive_batch(&mut queue).await,
            Some((0..count).collect())
        );
        !start_time.elapsed().is_zero()
    };
    let mut batcher = Batcher::new();
    assert!(!has_waited(&mut batcher, 3).await);
    assert!(!has_waited(&mut batcher, 1).await);
    let token = batcher.create_token();
    assert!(has_waited(&mut batcher, 2).await);
    assert!(!has_waited(&mut batcher, MAX_BATCH_COUNT).await);
    drop(token);
    assert!(has_waited(&mut batcher, 1).await);
    assert!(!has_waited(&mut batcher, 1).await);
}
