//! Damage that only a background compaction finds.

use fjall::{AbstractTree, Keyspace};
use surge_consensus::BlockHash;
use surge_core::ObjectKey;
use surge_crypto::{Hash32, codec};

use super::*;
use crate::StorageError;
use crate::engine::LEVEL_0_TABLE_COUNT;
use crate::schema::Prefix;

const FILE_COUNT: u8 = 8;

fn create_value(index: u8) -> Vec<u8> {
    [index, 0xab].repeat(1_000)
}

fn get_body_key(index: u8) -> Vec<u8> {
    codec::encode(&ObjectKey::Body(BlockHash(Hash32::digest(&[index]))))
}

/// Flushes without the compaction step that the engine's own flush requests.
fn flush_overlapping_table(keyspace: &Keyspace) {
    for key in [[0], [0xff]] {
        keyspace.insert(key, []).unwrap();
    }
    keyspace.flush(true).unwrap();
}

/// Writes files of three values, and deletes the last of each. It damages value `damaged_index`.
fn write_stale_files(fixture: &Fixture, get_key: fn(u8) -> Vec<u8>, damaged_index: u8) -> Keyspace {
    let objects = fixture.database.read().unwrap().tables.objects.clone();
    for index in 0..3 * FILE_COUNT {
        objects.insert(get_key(index), create_value(index)).unwrap();
        if index % 3 == 2 {
            flush_overlapping_table(&objects);
        }
    }
    for index in (2..3 * FILE_COUNT).step_by(3) {
        objects.remove(get_key(index)).unwrap();
    }
    flush_overlapping_table(&objects);
    objects.tree.major_compact(u64::MAX, u64::MAX).unwrap();
    damage_content(objects.path(), &create_value(damaged_index));
    objects
}

/// Leaves a compaction due that moves the first file of [`write_stale_files`].
fn prepare_failing_compaction(fixture: &Fixture, get_key: fn(u8) -> Vec<u8>, damaged_index: u8) {
    let objects = write_stale_files(fixture, get_key, damaged_index);
    (0..LEVEL_0_TABLE_COUNT).for_each(|_| flush_overlapping_table(&objects));
    objects.compact().unwrap_err();
}

/// Fails two operations, as the failing compaction does, and returns the result of the next.
pub(super) fn fail_repeatedly(fixture: &Fixture) -> Result<(), StorageError> {
    (0..2).for_each(|_| fixture.fail_operation());
    fixture.database.sync()
}

#[test]
fn compaction_resumes_without_a_damaged_body_or_obsolete_value() {
    for damaged_index in [0, 2] {
        let mut fixture = Fixture::new();
        fixture.confirm_transactions(0, &[]);
        prepare_failing_compaction(&fixture, get_body_key, damaged_index);
        fail_repeatedly(&fixture).unwrap();

        fixture.confirm_transactions(0, &[]);
        assert_eq!(fixture.restart().confirmed.height, 2);
        let objects = fixture.database.read().unwrap().tables.objects.clone();
        objects.major_compact().unwrap();
        for index in 0..3 * FILE_COUNT {
            let expected = (index % 3 != 2 && index != damaged_index).then(|| create_value(index));
            assert_eq!(
                objects.get(get_body_key(index)).unwrap().as_deref(),
                expected.as_deref()
            );
        }
    }
}

#[test]
fn compaction_of_another_damaged_value_sets_the_store_aside() {
    let mut fixture = Fixture::new();
    let get_key = |index| Prefix::Delta.join_number(u64::from(index) + 1);
    prepare_failing_compaction(&fixture, get_key, 0);
    assert!(matches!(
        fail_repeatedly(&fixture),
        Err(StorageError::Corrupt(_))
    ));
    fixture.restart();
    assert!(fixture.get_path("store.corrupt").exists());
}

#[test]
fn deleted_objects_free_their_space_on_a_low_disk() {
    let mut fixture = Fixture::new();
    let get_objects = |fixture: &Fixture| fixture.database.read().unwrap().tables.objects.clone();
    let objects = get_objects(&fixture);
    objects.flush(true).unwrap();
    objects.insert(get_body_key(0), vec![0; 1 << 20]).unwrap();
    objects.flush(true).unwrap();
    objects.remove(get_body_key(0)).unwrap();
    objects.flush(true).unwrap();
    drop(objects);
    for _ in 0..3 {
        fixture.confirm_transactions(0, &[]);
        fixture.database.reclaim_space(400 << 20).unwrap();
    }
    // Closing waits for the passes.
    fixture.restart();
    assert!(get_objects(&fixture).disk_space() < 1 << 19);
}

#[test]
fn damage_that_a_reclamation_finds_is_repaired() {
    let fixture = Fixture::new();
    write_stale_files(&fixture, get_body_key, 0);
    fixture.database.reclaim_space(400 << 20).unwrap();
    fail_repeatedly(&fixture).unwrap();
    let reader = fixture.database.read().unwrap();
    reader.tables.objects.major_compact().unwrap();
}

#[test]
fn damaged_list_of_ids_is_rebuilt() {
    for (is_pruned, is_compacted) in itertools::iproduct!([true, false], [true, false]) {
        let mut fixture = Fixture::new();
        let payments = fixture.create_payments(0..40);
        fixture.confirm_endorser_block(&payments[..38], &payments[38..]);
        fixture.confirm_transactions(10_000, &[]);
        if is_pruned {
            fixture.wait_for_outputs();
            fixture.database.prune_history(0).unwrap();
        }
        fixture.flush_tables();
        let ids = Vec::from_iter(payments.iter().map(|payment| payment.id()));
        let path = get_objects_path(&fixture);
        damage_content(&path.join("blobs"), &codec::encode(&ids));
        fixture.restart();
        let (mut backup, directory) = (Vec::new(), TempDir::new().unwrap());
        fixture
            .database
            .write_backup(&mut backup, || Ok(None))
            .unwrap();
        crate::restore_backup(&backup[..], directory.path(), &fixture.network.config).unwrap();
        let (restored, _) = open_database(&fixture.network, directory.path());
        let actual = restored.read().unwrap().get_transaction_ids(2);
        assert_eq!(actual.unwrap().as_ref(), Some(&ids));
        if is_compacted {
            std::fs::File::create(path.join("repair")).unwrap();
            fail_repeatedly(&fixture).unwrap();
        }
        let actual = fixture.database.read().unwrap().get_transaction_ids(2);
        assert_eq!(actual.unwrap().as_ref(), Some(&ids));

        fixture.confirm_transactions(0, &[]);
        assert_eq!(fixture.restart().confirmed.height, 4);
        let objects = fixture.database.read().unwrap().tables.objects.clone();
        let stored = objects.get(Prefix::TransactionIds.join_number(2));
        assert_eq!(stored.unwrap().unwrap(), codec::encode(&ids));
    }
}

pub(super) fn get_objects_path(fixture: &Fixture) -> PathBuf {
    let reader = fixture.database.read().unwrap();
    reader.tables.objects.path().into()
}

#[test]
fn damaged_spent_outputs_or_unused_stake_snapshot_do_not_set_the_store_aside() {
    let key_functions: [fn(u8) -> Vec<u8>; 2] = [
        |index| Prefix::SpentOutputs.join_number(index.into()),
        |index| Prefix::Stake.join_number(u64::from(index) + 100),
    ];
    for get_key in key_functions {
        let mut fixture = Fixture::new();
        fixture.confirm_transactions(0, &[]);
        prepare_failing_compaction(&fixture, get_key, 0);
        let snapshot = fixture.database.read().unwrap().get_stake_snapshot(100);
        assert!(snapshot.unwrap().is_none());
        fail_repeatedly(&fixture).unwrap();
        assert_eq!(fixture.restart().confirmed.height, 1);
    }
}

/// Opening stores the spent outputs of each block that the runs lack, so the compaction fails first.
#[test]
fn compaction_that_fails_while_a_pruned_store_opens_is_repaired() {
    for is_restart in [false, true] {
        let mut fixture = Fixture::new();
        fixture.confirm_transactions(0, &[]);
        fixture.confirm_transactions(10_000, &[]);
        fixture.wait_for_outputs();
        fixture.database.prune_history(0).unwrap();
        for payment in fixture.create_payments(0..40) {
            fixture.confirm_transactions(0, &[payment]);
        }
        prepare_failing_compaction(&fixture, get_body_key, 0);
        if is_restart {
            fixture.restart();
        } else {
            fixture.fail_operation();
        }
        // If an opening ends before the compaction, the next operation fails instead.
        let result = (0..4).find_map(|_| fixture.database.sync().ok());
        assert_eq!(result, Some(()), "is_restart: {is_restart}");
        fail_repeatedly(&fixture).unwrap();
        assert_eq!(fixture.restart().confirmed.height, 42);
        let reader = fixture.database.read().unwrap();
        reader.tables.objects.major_compact().unwrap();
    }
}
