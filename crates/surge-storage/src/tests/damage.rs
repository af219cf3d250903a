//! Torn writes, failed writes and damaged files.

use std::fs;

use surge_core::{ObjectKey, Store};

use super::*;
use crate::StorageError;

/// Of `payments`, 0..4 are confirmed, 4 is pending and 5 has finally expired. Some of the data is
/// in tables and some only in the journal.
fn populate_store() -> (Fixture, Vec<Arc<VerifiedTransaction>>) {
    let mut fixture = Fixture::new();
    let payments = fixture.create_payments(0..6);
    fixture.confirm_endorser_block(&payments[..2], &payments[2..3]);
    fixture.write_durably(&[create_admission(&payments[5], create_expiry(true))]);
    fixture.flush_tables();
    fixture.confirm_transactions(0, &payments[3..4]);
    fixture.write_durably(&[
        create_admission(&payments[4], AdmissionStatus::Pending),
        create_signed_record(SignedKind::Vote, 77),
    ]);
    // Opening trims the preallocated space from the journals.
    fixture.restart();
    fixture.database.close();
    (fixture, payments)
}

/// Checks that the store at `path` gives no wrong answer and has lost nothing irreplaceable.
fn check_store(
    fixture: &Fixture,
    payments: &[Arc<VerifiedTransaction>],
    path: &Path,
) -> Result<(), StorageError> {
    let (database, state) = open_database(&fixture.network, path);
    let reader = database.read()?;
    // This reads every block of the UTxO set, and fails instead of panicking.
    database.run_writer(|writer, _, _| {
        let mut entries = writer
            .outputs
            .get_version()
            .table
            .runs
            .scan_prefix(&[], false);
        entries.try_for_each(|entry| entry.map(drop))
    })?;
    assert!(state.confirmed.ledger.verify_outputs());
    for (payment, height) in payments.iter().zip([2, 2, 2, 3]) {
        let actual = reader
            .get_transaction_location(&payment.id())?
            .map(|location| location.height);
        assert_eq!(actual, (height <= state.confirmed.height).then_some(height));
    }
    for height in 0..=state.confirmed.height {
        assert!(
            reader.get_block(height)?.is_some() && reader.get_transaction_ids(height)?.is_some()
        );
    }
    assert_eq!(
        state
            .admissions
            .iter()
            .map(|admission| &admission.bytes)
            .collect::<Vec<_>>(),
        [payments[4].bytes()]
    );
    assert_eq!(
        reader.get_admission(&payments[5].id())?.unwrap().status,
        create_expiry(true)
    );
    assert_eq!(state.last_signed_slot, Some(77));
    Ok(())
}

fn damage_each_file(damage_file: impl Fn(&Path, Vec<u8>)) {
    let (fixture, payments) = populate_store();
    let files = list_files(fixture.directory.path());
    assert!(files.len() > 20);
    for file in files {
        println!("damaging {}", file.display());
        let copy = TempDir::new().unwrap();
        copy_directory(fixture.directory.path(), copy.path());
        let path = copy.path().join(file);
        damage_file(&path, fs::read(&path).unwrap());
        // Damage that only a read finds costs one more restart.
        if let Err(error) = check_store(&fixture, &payments, copy.path()) {
            assert!(matches!(error, StorageError::Corrupt(_)), "{error}");
            check_store(&fixture, &payments, copy.path()).unwrap();
        }
    }
}

#[test]
fn any_file_may_have_a_wrong_byte() {
    for percent in [10, 60] {
        damage_each_file(|path, mut bytes| {
            let index = bytes.len() * percent / 100;
            bytes
                .iter_mut()
                .skip(index)
                .take(1)
                .for_each(|byte| *byte ^= 0x10);
            fs::write(path, bytes).unwrap();
        });
    }
}

#[test]
fn any_file_may_be_truncated() {
    damage_each_file(|path, bytes| fs::write(path, &bytes[..bytes.len() / 2]).unwrap());
}

#[test]
fn any_file_may_be_deleted() {
    damage_each_file(|path, _| fs::remove_file(path).unwrap());
}

#[test]
fn torn_confirmation_is_absent_as_a_whole() {
    let (mut fixture, payments) = populate_store();
    let journal = Path::new("store/tables/0.jnl");
    let get_length = |fixture: &Fixture| {
        fixture
            .directory
            .path()
            .join(journal)
            .metadata()
            .unwrap()
            .len()
    };
    let synced_length = get_length(&fixture);
    // The runs advance only after a confirmation is durable.
    let (outputs, synced_outputs) = (
        fixture.directory.path().join("store/outputs"),
        TempDir::new().unwrap(),
    );
    copy_directory(&outputs, synced_outputs.path());
    fixture.restart();
    let payment = fixture.network.create_payment(9);
    fixture.confirm_transactions(0, std::slice::from_ref(&payment));
    fixture.restart();
    fixture.database.close();

    copy_directory(synced_outputs.path(), &outputs);
    let full_length = get_length(&fixture);
    for step in 0..=8 {
        let copy = TempDir::new().unwrap();
        copy_directory(fixture.directory.path(), copy.path());
        let file = fs::File::options()
            .write(true)
            .open(copy.path().join(journal))
            .unwrap();
        file.set_len(synced_length + (full_length - synced_length) * step / 8)
            .unwrap();
        check_store(&fixture, &payments, copy.path()).unwrap();
        let (database, state) = open_database(&fixture.network, copy.path());
        let actual = (
            state.confirmed.height,
            database
                .get_transaction_location(&payment.id())
                .unwrap()
                .is_some(),
        );
        assert_eq!(actual, if step == 8 { (4, true) } else { (3, false) });
    }
}

#[test]
fn keyspace_that_lost_a_confirmation_is_detected() {
    let mut fixture = Fixture::new();
    fixture.restart();
    let journal = fixture.directory.path().join("store/tables/0.jnl");
    let old_journal = fs::read(&journal).unwrap();
    fixture.confirm_transactions(0, &fixture.create_payments(0..1));
    fixture
        .database
        .read()
        .unwrap()
        .tables
        .ledger
        .rotate_memtable_and_wait()
        .unwrap();
    fixture.database.close();
    fs::write(journal, old_journal).unwrap();
    assert_eq!(fixture.restart().confirmed.height, 0);
    assert!(fixture.directory.path().join("store.corrupt").exists());
}

#[test]
fn replica_that_missed_a_batch_catches_up() {
    let (mut fixture, payments) = populate_store();
    let (root, old_replica) = (fixture.directory.path().to_owned(), TempDir::new().unwrap());
    copy_directory(&root.join("replica"), old_replica.path());
    fixture.restart();
    let payment = fixture.network.create_payment(9);
    fixture.write_durably(&[
        create_admission(&payments[4], create_expiry(true)),
        create_admission(&payment, AdmissionStatus::Pending),
    ]);
    fixture.database.close();
    fs::remove_dir_all(root.join("replica")).unwrap();
    copy_directory(old_replica.path(), &root.join("replica"));
    assert_eq!(fixture.restart().confirmed.height, 3);

    fixture.database.close();
    fs::remove_dir_all(root.join("store")).unwrap();
    assert_eq!(
        fixture
            .restart()
            .admissions
            .iter()
            .map(|admission| admission.id)
            .collect::<Vec<_>>(),
        [payment.id()]
    );
    assert_eq!(
        fixture
            .database
            .get_admission(&payments[4].id())
            .unwrap()
            .unwrap()
            .status,
        create_expiry(true)
    );
}

#[test]
fn failed_operation_loses_no_unsynced_write() {
    let (mut fixture, payments) = populate_store();
    let journal = fixture.directory.path().join("store/tables/0.jnl");
    let synced_journal = fs::read(&journal).unwrap();
    fixture.restart();
    let block = fixture.network.extend_chain(
        &fixture.tip,
        BlockContent {
            transactions: payments[4..5].to_vec(),
            ..Default::default()
        },
    );
    fixture
        .database
        .write(&[
            Record::Confirm(block.clone()),
            create_signed_record(SignedKind::Vote, 99),
        ])
        .unwrap();
    fixture.fail_operation();
    // The engine's buffered writes go to the unlinked file.
    fs::remove_file(&journal).unwrap();
    fs::write(&journal, synced_journal).unwrap();

    fixture.database.sync().unwrap();
    let state = fixture.restart();
    assert_eq!(
        (
            state.confirmed.state_hash,
            state.last_signed_slot,
            state.admissions.len()
        ),
        (block.state_hash, Some(99), 0)
    );
}

#[test]
fn damaged_object_reads_as_missing_until_it_is_written_again() {
    let mut fixture = Fixture::new();
    let bundle = fixture
        .confirm_endorser_block(&fixture.create_payments(0..1), &[])
        .bundles[0]
        .bundle
        .clone();
    let (key, mut bytes) = (ObjectKey::Bundle(bundle.hash()), bundle.to_bytes().to_vec());
    bytes[200] ^= 1;
    fixture
        .database
        .read()
        .unwrap()
        .tables
        .objects
        .insert(surge_crypto::codec::encode(&key), bytes)
        .unwrap();
    assert!(fixture.database.get_object(&key).unwrap().is_none());
    fixture.write_durably(&[Record::Object {
        object: Object::Bundle(bundle),
        expiry_slot: 0,
    }]);
    fixture.confirm_transactions(0, &[]);
    assert!(fixture.database.get_object(&key).unwrap().is_some());
}

#[test]
fn short_read_proves_corruption_only_past_the_end_of_the_file() {
    let file = tempfile::tempfile().unwrap();
    file.set_len(4_096).unwrap();
    let message = lsm_tree::file::read_exact(&file, 1_000, 5_000)
        .unwrap_err()
        .to_string();
    let convert_error = |message: String| {
        let error = std::io::Error::new(std::io::ErrorKind::UnexpectedEof, message);
        StorageError::from(fjall::Error::Storage(error.into()))
    };
    // The same result from a file that has the whole range.
    let transient = convert_error(message.replace("length 4096", "length 6000"));
    assert!(matches!(transient, StorageError::Io(_)), "{transient}");
    assert!(matches!(convert_error(message), StorageError::Corrupt(_)));
}

#[test]
fn corrupt_history_index_is_kept_if_pruning_prevents_a_rebuild() {
    let mut fixture = Fixture::new();
    (0..3).for_each(|_| fixture.confirm_transactions(0, &[]));
    let (database, aside_path) = (&fixture.database, fixture.get_path("history.corrupt.1"));
    for is_pruned in [false, false, true] {
        if is_pruned {
            fs::remove_dir_all(database.get_history_path()).unwrap();
            database.prune_history(1).unwrap();
        }
        let index = database.open_history_index(None).unwrap();
        index.set_base(1, std::iter::empty()).unwrap();
        drop(index);
        let failure = StorageError::Corrupt("a wrong checksum".into());
        let successor = database.open_history_index(Some(failure)).unwrap();
        assert!(successor.get_range().unwrap().is_none());
        assert!(fixture.get_path("history.corrupt").exists());
        assert_eq!(aside_path.exists(), is_pruned);
    }
    let index = crate::HistoryIndex::open(&aside_path).unwrap();
    assert_eq!(index.get_range().unwrap().unwrap().height, 1);
}

#[test]
fn a_copy_without_lock_files_or_with_metadata_files_opens_whole() {
    let change_files: [fn(&Path); 2] = [
        |path| {
            if path.ends_with("lock") {
                fs::remove_file(path).unwrap();
            }
        },
        // macOS adds such a file for each file that it copies to another file system.
        |path| {
            let name = format!("._{}", path.file_name().unwrap().display());
            fs::write(path.with_file_name(name), [7; 163]).unwrap();
        },
    ];
    for change_file in change_files {
        let (mut fixture, payments) = populate_store();
        for file in list_files(fixture.directory.path()) {
            change_file(&fixture.directory.path().join(file));
        }
        check_store(&fixture, &payments, fixture.directory.path()).unwrap();
        assert_eq!(fixture.restart().confirmed.height, 3);
    }
}
