use rustix::io::Errno;

use super::tasks::select_merge;
use super::{run::retry_read, table::expect_read};
use crate::{StorageError, reader::CorruptionFlag};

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

#[test]
fn read_is_repeated_after_an_error_of_the_operating_system() {
    let mut results = [Err(Errno::IO.into()), Err(Errno::IO.into()), Ok(())].into_iter();
    retry_read(|| results.next().unwrap()).unwrap();
    let mut results = [Err(std::io::ErrorKind::UnexpectedEof.into()), Ok(())].into_iter();
    assert!(retry_read(|| results.next().unwrap()).is_err());
}

#[test]
fn only_wrong_content_marks_the_store_as_corrupt() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("corrupt");
    for (error, expected) in [
        (StorageError::from(std::io::Error::from(Errno::IO)), false),
        (StorageError::Corrupt("wrong checksum".into()), true),
    ] {
        let read = || expect_read::<()>(&CorruptionFlag::new(path.clone()), Err(error));
        assert!(std::panic::catch_unwind(std::panic::AssertUnwindSafe(read)).is_err());
        assert_eq!(path.exists(), expected);
    }
}
