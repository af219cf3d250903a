//! Failed syncs of the engine's journals, and damage that their checksums do not cover.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use super::*;
use crate::StorageError;
use crate::engine::Engine;
use crate::schema::create_options;

/// Linux keeps the pages of a failed writeback readable, and never writes them again. Zeroing
/// them through a descriptor from before the failure gives the content after a reboot.
#[test]
fn writes_after_a_failed_sync_survive_a_reboot() {
    for is_restarted in [false, true] {
        let mut fixture = Fixture::new();
        let payments = fixture.create_payments(0..3);
        fixture.write_durably(&[create_admission(&payments[0], AdmissionStatus::Pending)]);
        let failed_ranges = ["store/tables/0.jnl", "replica/0.jnl"].map(|name| {
            let path = fixture.get_path(name);
            let offset = memchr::memmem::find(&fs::read(&path).unwrap(), payments[0].bytes());
            (
                File::options().write(true).open(path).unwrap(),
                offset.unwrap() as u64,
            )
        });
        fixture.fail_operation();
        if is_restarted {
            fixture.restart();
        }
        fixture.write_durably(&[create_admission(&payments[1], AdmissionStatus::Pending)]);
        fixture.confirm_transactions(0, &payments[2..]);

        fixture.database.close();
        for (journal, offset) in failed_ranges {
            journal.write_all_at(&[0; 100], offset).unwrap();
        }
        let state = fixture.restart();
        assert_eq!((state.confirmed.height, state.admissions.len()), (1, 2));
    }
}

fn open_engine(path: &Path) -> Result<(fjall::Keyspace, Engine), StorageError> {
    let engine = Engine::open(path, 1 << 20)?;
    Ok((engine.keyspace("test", create_options)?, engine))
}

/// Batch `index` adds the key `[index]` and replaces the value of `last`. Three of the five are
/// in a table too. Returns the offset of each batch in the journal.
fn write_batches(path: &Path) -> Vec<usize> {
    let (keyspace, engine) = open_engine(path).unwrap();
    for index in 0..5 {
        let mut batch = engine.batch();
        batch.insert(&keyspace, [index], []);
        batch.insert(&keyspace, "last", [index]);
        batch.commit().unwrap();
        if index == 2 {
            keyspace.rotate_memtable_and_wait().unwrap();
        }
    }
    drop((keyspace, engine));
    // Opening trims the preallocated space.
    open_engine(path).unwrap();
    let journal_bytes = path.join("0.jnl").metadata().unwrap().len() as usize;
    (0..journal_bytes).step_by(journal_bytes / 5).collect()
}

#[test]
fn damaged_sequence_number_loses_and_reorders_no_batch() {
    let directory = TempDir::new().unwrap();
    let offsets = write_batches(directory.path());
    // After a rotation, the journal starts with a batch that no table has.
    for first_index in [0, 3] {
        for (index, bit) in itertools::iproduct!(first_index.max(2)..5, [1, 2, 3, 40, 63]) {
            let copy = TempDir::new().unwrap();
            copy_directory(directory.path(), copy.path());
            let journal = copy.path().join("0.jnl");
            let mut bytes = fs::read(&journal).unwrap();
            bytes[offsets[index] + 5 + bit / 8] ^= 1 << (bit % 8);
            fs::write(journal, &bytes[offsets[first_index]..]).unwrap();

            let (keyspace, _engine) = open_engine(copy.path()).unwrap();
            let actual = (
                keyspace.len().unwrap(),
                keyspace.get("last").unwrap().unwrap()[0],
            );
            assert_eq!(actual, (6, 4), "bit {bit} of batch {index}");
            keyspace.insert("last", [5]).unwrap();
            assert_eq!(keyspace.get("last").unwrap().unwrap()[0], 5);
        }
    }
}

#[test]
fn truncated_journal_before_another_is_corrupt() {
    let directory = TempDir::new().unwrap();
    let offsets = write_batches(directory.path());
    let bytes = fs::read(directory.path().join("0.jnl")).unwrap();
    fs::write(directory.path().join("0.jnl"), &bytes[..offsets[3]]).unwrap();
    fs::write(directory.path().join("1.jnl"), &bytes[offsets[4]..]).unwrap();
    assert!(matches!(
        open_engine(directory.path()),
        Err(StorageError::Corrupt(_))
    ));
}

#[test]
fn any_damaged_byte_of_a_version_file_is_corrupt() {
    let directory = TempDir::new().unwrap();
    write_batches(directory.path());
    let tree = directory.path().join("keyspaces/1");
    let path = tree.join(format!("v{}", fs::read(tree.join("current")).unwrap()[0]));
    let mut bytes = fs::read(&path).unwrap();
    for index in 0..bytes.len() {
        bytes[index] ^= 1;
        fs::write(&path, &bytes).unwrap();
        let result = open_engine(directory.path());
        assert!(
            matches!(result, Err(StorageError::Corrupt(_))),
            "byte {index}"
        );
        bytes[index] ^= 1;
    }
}

#[test]
fn tables_are_kept_when_the_file_that_names_their_version_is_missing() {
    for tree in ["keyspaces/0", "keyspaces/1"] {
        let directory = TempDir::new().unwrap();
        write_batches(directory.path());
        fs::remove_file(directory.path().join(tree).join("current")).unwrap();
        let files = list_files(directory.path());
        assert!(matches!(
            open_engine(directory.path()),
            Err(StorageError::Corrupt(_))
        ));
        assert_eq!(list_files(directory.path()), files);
    }
}

/// A power loss can persist the end of an unsynced batch, and later batches, without its middle.
#[test]
fn torn_batch_loses_only_the_unsynced_writes() {
    let mut fixture = Fixture::new();
    let payments = fixture.create_payments(0..4);
    fixture.confirm_transactions(0, &payments[..1]);
    fixture.write_durably(&[create_admission(&payments[1], AdmissionStatus::Pending)]);
    for payment in &payments[2..] {
        let record = create_admission(payment, AdmissionStatus::Pending);
        fixture.database.write(&[record]).unwrap();
    }
    let erase_admission = |fixture: &Fixture, payment: &VerifiedTransaction| {
        fixture.database.close();
        let path = fixture.get_path("store/tables/0.jnl");
        let mut bytes = fs::read(&path).unwrap();
        let offset = memchr::memmem::find(&bytes, payment.bytes()).unwrap();
        bytes[offset..offset + 50].fill(0);
        fs::write(path, bytes).unwrap();
    };
    erase_admission(&fixture, &payments[2]);
    let state = fixture.restart();
    assert_eq!((state.confirmed.height, state.admissions.len()), (1, 1));

    // The same damage in an acknowledged batch is corruption, and the later batches stay on disk.
    fixture.write_durably(&[create_admission(&payments[2], AdmissionStatus::Pending)]);
    erase_admission(&fixture, &payments[1]);
    assert_eq!(fixture.restart().admissions.len(), 2);
    let tables = fixture.get_path("store.corrupt/tables");
    let mut files = list_files(&tables);
    files.retain(|file| {
        file.extension()
            .is_some_and(|extension| extension == "discarded")
    });
    assert_eq!(files.len(), 2);
    for file in files {
        let discarded = fs::read(tables.join(file)).unwrap();
        assert!(memchr::memmem::find(&discarded, payments[2].id().as_ref()).is_some());
    }
}
