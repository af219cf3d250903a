//! Backups of a store with a damaged or missing value.

use surge_consensus::Height;
use surge_core::{NO_EXPIRY_SLOT, ObjectKey, Store};
use surge_crypto::codec;

use super::*;
use crate::{StorageError, restore_backup};

/// Returns a store in which the body or the bundle of block 2 is damaged, and that object.
fn create_damaged_store(is_body: bool) -> (Fixture, Object) {
    let mut fixture = Fixture::new();
    let payments = fixture.create_payments(0..20);
    let data = fixture.confirm_endorser_block(&payments[..10], &payments[10..]);
    let (object, payment) = match is_body {
        true => (
            Object::Body(fixture.tip.hash, fixture.tip.body.clone()),
            &payments[10],
        ),
        false => (Object::Bundle(data.bundles[0].bundle.clone()), &payments[0]),
    };
    fixture.confirm_transactions(0, &[]);
    damage_value(&fixture, payment.bytes());
    fixture.restart();
    (fixture, object)
}

fn damage_value(fixture: &Fixture, content: &[u8]) {
    fixture.flush_tables();
    damage_content(
        &compaction::get_objects_path(fixture).join("blobs"),
        content,
    );
}

fn supply_object(database: &Database, object: &Object) {
    let record = Record::Object {
        object: object.clone(),
        expiry_slot: NO_EXPIRY_SLOT,
    };
    database.write(&[record]).unwrap();
}

/// Returns the store that a backup restores to, and the heights that the restore names as damaged.
fn copy_store(
    fixture: &Fixture,
    allows_incomplete: bool,
    request_block: impl Fn(Height),
) -> Result<(Database, Vec<Height>, TempDir), StorageError> {
    let (mut backup, directory) = (Vec::new(), TempDir::new().unwrap());
    (fixture.database).write_backup_with(
        &mut backup,
        || Ok(None),
        allows_incomplete,
        request_block,
    )?;
    let restored = restore_backup(&backup[..], directory.path(), &fixture.network.config).unwrap();
    let (database, _) = open_database(&fixture.network, directory.path());
    Ok((database, restored.damaged_heights, directory))
}

#[test]
fn backup_fetches_a_damaged_body_or_bundle() {
    for (is_body, is_compacted) in itertools::iproduct!([true, false], [false, true]) {
        let (fixture, object) = create_damaged_store(is_body);
        if is_compacted {
            std::fs::File::create(compaction::get_objects_path(&fixture).join("repair")).unwrap();
            compaction::fail_repeatedly(&fixture).unwrap();
            assert_eq!(fixture.database.list_damaged_heights().unwrap(), [2]);
        }
        let supply_block = |height| {
            assert_eq!(height, 2);
            supply_object(&fixture.database, &object);
        };
        let (restored, heights, _directory) = copy_store(&fixture, false, supply_block).unwrap();
        assert!(heights.is_empty());
        for database in [&restored, &fixture.database] {
            assert!(database.get_object(&object.key()).unwrap().is_some());
            assert!(database.list_damaged_heights().unwrap().is_empty());
            assert!(
                database
                    .read()
                    .unwrap()
                    .list_damaged_objects()
                    .unwrap()
                    .is_empty()
            );
        }
    }
}

#[test]
fn backup_omits_a_block_that_no_peer_supplies_only_on_request() {
    let (mut fixture, _) = create_damaged_store(false);
    let result = copy_store(&fixture, false, |_| {});
    assert!(matches!(result, Err(StorageError::DamagedBlocks(heights)) if heights == [2]));
    let (restored, heights, _directory) = copy_store(&fixture, true, |_| {}).unwrap();
    assert_eq!(heights, [2]);
    fixture.database.sync().unwrap();
    fixture.restart();
    for database in [&restored, &fixture.database] {
        assert_eq!(database.list_damaged_heights().unwrap(), [2]);
    }
}

#[test]
fn repaired_manifest_does_not_hide_its_damaged_bundle() {
    let (fixture, _) = create_damaged_store(false);
    std::fs::File::create(compaction::get_objects_path(&fixture).join("repair")).unwrap();
    compaction::fail_repeatedly(&fixture).unwrap();
    let reader = fixture.database.read().unwrap();
    let key = ObjectKey::Manifest(reader.require_block(2).unwrap().block.endorser_blocks[0].hash);
    let manifest = reader.get_object(&key).unwrap().unwrap();
    reader.tables.objects.remove(codec::encode(&key)).unwrap();
    crate::damaged_objects::insert_damage_marker(&reader.tables.objects, &key).unwrap();
    assert_eq!(fixture.database.list_damaged_heights().unwrap(), [2]);

    let result = copy_store(&fixture, false, |_| {
        supply_object(&fixture.database, &manifest)
    });
    assert!(matches!(result, Err(StorageError::DamagedBlocks(heights)) if heights == [2]));
}

#[test]
fn pruning_during_a_backup_does_not_hide_a_damaged_block() {
    let (fixture, _) = create_damaged_store(false);
    let database = &fixture.database;
    let result = maintenance::run_during_backup(database, || database.prune_history(0).unwrap());
    assert!(matches!(result, Err(StorageError::DamagedBlocks(heights)) if heights == [2]));
}

#[test]
fn deletion_of_a_manifest_during_a_backup_does_not_hide_its_damaged_bundle() {
    let (fixture, _) = create_damaged_store(false);
    let database = &fixture.database;
    let block = database.read().unwrap().require_block(2).unwrap().block;
    let key = codec::encode(&ObjectKey::Manifest(block.iter_eb_hashes().next().unwrap()));
    let result = maintenance::run_during_backup(database, || {
        database.prune_history(0).unwrap();
        (database.run_writer(|writer, _, _| Ok(writer.tables.objects.remove(&key[..])?))).unwrap();
    });
    assert!(matches!(result, Err(StorageError::DamagedBlocks(heights)) if heights == [2]));
}

#[test]
fn backup_omits_the_damaged_body_of_a_pruned_block() {
    let (fixture, _) = create_damaged_store(true);
    fixture.database.prune_history(0).unwrap();
    copy_store(&fixture, false, |height| panic!("requested block {height}")).unwrap();
}

#[test]
fn backup_repairs_a_stake_snapshot_in_use_and_omits_an_unused_one() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1_000; 8]);
    let mut fixture = Fixture::with_network(network);
    fixture.confirm_transactions(0, &[]);
    let (_, snapshot) = fixture.tip.get_summary().snapshots.pop_first().unwrap();
    damage_value(&fixture, &codec::encode(&snapshot));
    let objects = fixture.database.read().unwrap().tables.objects.clone();
    let unused_key = crate::schema::Prefix::Stake.join_number(100);
    objects.insert(unused_key, [0xab; 2_000]).unwrap();
    drop(objects);
    damage_value(&fixture, &[0xab; 2_000]);

    copy_store(&fixture, false, |_| {}).unwrap();
    fixture.database.sync().unwrap();
    assert_eq!(fixture.restart().confirmed.height, 1);
}

#[test]
fn backup_omits_the_unconfirmed_blocks_from_the_first_that_lacks_a_bundle() {
    let fixture = Fixture::new();
    let network = &fixture.network;
    let data = network.create_endorser_block(0, &fixture.create_payments(0..2));
    let [anchor, block] = network.commit_endorser_block(&fixture.tip, &data, &[]);
    let child = network.extend_chain(&block, BlockContent::default());
    for block in [anchor, block, child] {
        fixture.write_durably(&[Record::Header(block.header.clone().unwrap())]);
        supply_object(
            &fixture.database,
            &Object::Body(block.hash, block.body.clone()),
        );
    }
    for (object, expected_count) in [
        (Object::Manifest(data.manifest.clone()), 1),
        (Object::Bundle(data.bundles[0].bundle.clone()), 3),
    ] {
        supply_object(&fixture.database, &object);
        let (restored, _, directory) = copy_store(&fixture, false, |_| {}).unwrap();
        restored.close();
        let (_, state) = open_database(network, directory.path());
        assert_eq!(state.headers.len(), expected_count);
    }
}
