use super::tasks::select_merge;

#[test]
fn merges_keep_runs_and_rewrites_logarithmic() {
    let (mut sizes, mut rewritten_bytes) = (Vec::new(), 0);
    for _ in 0..4_096 {
        sizes.push(1);
        while let Some(indexes) = select_merge(&sizes, u64::MAX) {
            let size: u64 = sizes.drain(indexes).sum();
            sizes.push(size);
            rewritten_bytes += size;
        }
        assert!(sizes.len() <= 13, "{sizes:?}");
    }
    assert!(rewritten_bytes <= 7 * 4_096, "{rewritten_bytes}");
}

#[test]
fn merge_leaves_out_the_runs_for_which_the_disk_has_no_space() {
    let sizes = [9, 5, 1, 1, 1, 1];
    let merges = [18, 17, 3].map(|max_bytes| select_merge(&sizes, max_bytes));
    assert_eq!(merges, [Some(0..6), Some(2..6), None]);
}
