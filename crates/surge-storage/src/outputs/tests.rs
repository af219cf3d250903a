use rustix::io::Errno;

use super::table::expect_read;
use crate::{StorageError, reader::CorruptionFlag};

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
