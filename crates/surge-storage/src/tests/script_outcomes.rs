//! Pruning of a block without stored script outcomes whose bundle cannot be read.

use surge_core::{NO_EXPIRY_SLOT, ObjectKey};

use super::*;
use crate::schema::Prefix;

/// Returns a store whose block 2 lacks `failed_indexes`, and the blob file with its bundles.
fn create_legacy_store() -> (Fixture, PathBuf) {
    let mut fixture = Fixture::new();
    fixture.flush_tables();
    let payments = fixture.create_payments(0..24);
    fixture.confirm_endorser_block(&payments, &[]);
    fixture.confirm_transactions(0, &[]);
    fixture.wait_for_outputs();
    remove_failed_indexes(&fixture);
    let reader = fixture.database.read().unwrap();
    fixture.flush_tables();
    let blob_directory = reader.tables.objects.path().join("blobs");
    let blob_path = blob_directory.join(list_files(&blob_directory).pop().unwrap());
    drop(reader);
    // Closes the engine's cached descriptor of the blob file.
    fixture.restart();
    (fixture, blob_path)
}

fn remove_failed_indexes(fixture: &Fixture) {
    let reader = fixture.database.read().unwrap();
    let mut record = reader.require_block(2).unwrap();
    record.failed_indexes = None;
    let mut batch = reader.tables.engine.batch();
    crate::indexing::store_block_record(&mut batch, &reader.tables, &record);
    batch.commit().unwrap();
}

fn get_failed_indexes(fixture: &Fixture) -> Option<Vec<u32>> {
    let reader = fixture.database.read().unwrap();
    reader.require_block(2).unwrap().failed_indexes
}

#[test]
fn unreadable_bundle_delays_pruning_and_does_not_fail_the_writer() {
    for is_transient in [true, false] {
        let (fixture, blob_path) = create_legacy_store();
        let saved_path = fixture.get_path("saved_blob");
        std::fs::rename(&blob_path, &saved_path).unwrap();
        // Opening the file fails with ELOOP.
        std::os::unix::fs::symlink(&blob_path, &blob_path).unwrap();
        fixture.database.prune_history(1).unwrap_err();
        let state = fixture.database.write_state.lock();
        assert!(state.as_ref().unwrap().engines.is_some(), "writer failed");
        drop(state);
        assert_eq!(fixture.get_pruned_height(), 0);

        if is_transient {
            std::fs::rename(&saved_path, &blob_path).unwrap();
        }
        assert!((0..3).any(|_| fixture.database.prune_history(1).is_ok()));
        assert_eq!(fixture.get_pruned_height(), 2);
        assert_eq!(get_failed_indexes(&fixture), is_transient.then(Vec::new));
    }
}

#[test]
fn block_with_a_damaged_bundle_is_not_pruned_without_its_script_outcomes() {
    let (fixture, blob_path) = create_legacy_store();
    let payment = fixture.network.create_payment(0);
    damage_content(blob_path.parent().unwrap(), payment.bytes());
    fixture.database.prune_history(1).unwrap();
    assert!(
        fixture.get_pruned_height() < 2 || get_failed_indexes(&fixture).is_some(),
        "a block was pruned without its script outcomes"
    );
    assert_eq!(fixture.database.take_unreadable_height(), Some(2));
}

/// Returns the objects of block 2.
fn read_objects(fixture: &Fixture) -> Vec<Object> {
    let reader = fixture.database.read().unwrap();
    let block = reader.require_block(2).unwrap().block;
    let get_object = |key| reader.get_object(&key).unwrap().unwrap();
    let Object::Manifest(manifest) = get_object(ObjectKey::Manifest(block.endorser_blocks[0].hash))
    else {
        unreachable!()
    };
    let keys = ObjectKey::iter_endorser_block(&manifest).chain([ObjectKey::Body(block.hash)]);
    keys.map(get_object).collect()
}

#[test]
fn pruned_block_that_a_peer_supplies_leaves_only_its_script_outcomes() {
    let (mut fixture, blob_path) = create_legacy_store();
    let objects = read_objects(&fixture);
    let payment = fixture.network.create_payment(0);
    damage_content(blob_path.parent().unwrap(), payment.bytes());
    fixture.restart();
    fixture.confirm_transactions(10_000, &[]);
    (0..10).for_each(|_| fixture.database.prune_history(0).unwrap());
    assert_eq!(fixture.get_pruned_height(), 4);
    assert_eq!(get_failed_indexes(&fixture), None);

    let bundle_key = objects[0].key();
    let records = objects.into_iter().map(|object| Record::Object {
        object,
        expiry_slot: NO_EXPIRY_SLOT,
    });
    fixture.write_durably(&Vec::from_iter(records));
    assert_eq!(get_failed_indexes(&fixture), Some(Vec::new()));
    let bundle = fixture.database.read().unwrap().get_object(&bundle_key);
    assert!(bundle.unwrap().is_none());
}

#[test]
fn unreadable_manifest_only_delays_pruning() {
    let mut fixture = Fixture::new();
    fixture.flush_tables();
    let payments = fixture.create_payments(0..2);
    let unreadable = fixture.confirm_endorser_block(&payments[..1], &[]);
    let objects = fixture.database.read().unwrap().tables.objects.clone();
    // Only a large value goes to a blob file.
    let key = surge_crypto::codec::encode(&ObjectKey::Manifest(unreadable.manifest.hash()));
    objects.insert(key, [0; 2_000]).unwrap();
    fixture.flush_tables();
    let blob_directory = objects.path().join("blobs");
    let blob_path = blob_directory.join(list_files(&blob_directory).pop().unwrap());
    drop(objects);
    let later = fixture.confirm_endorser_block(&payments[1..], &[]);
    fixture.confirm_transactions(10_000, &[]);
    fixture.restart();
    std::fs::remove_file(&blob_path).unwrap();
    std::os::unix::fs::symlink(&blob_path, &blob_path).unwrap();

    (0..10).for_each(|_| drop(fixture.database.prune_history(0)));
    let key = ObjectKey::Manifest(later.manifest.hash());
    let manifest = fixture.database.read().unwrap().get_object(&key);
    assert!(manifest.unwrap().is_none());
}

#[test]
fn bundles_that_an_earlier_release_left_below_the_pruned_height_yield_their_outcomes() {
    let (mut fixture, _) = create_legacy_store();
    let bundle_key = read_objects(&fixture)[0].key();
    let chain = fixture.database.read().unwrap().tables.chain.clone();
    let pruned_height = surge_crypto::codec::encode(&3);
    chain
        .insert(Prefix::Pruned.to_key(), pruned_height)
        .unwrap();
    fixture.confirm_transactions(10_000, &[]);
    fixture.database.prune_history(0).unwrap();
    let bundle = fixture.database.read().unwrap().get_object(&bundle_key);
    assert!(bundle.unwrap().is_none());
    assert_eq!(get_failed_indexes(&fixture), Some(Vec::new()));
}

#[test]
fn body_whose_ebs_an_earlier_release_deleted_yields_only_its_own_outcomes() {
    let mut fixture = Fixture::new();
    let payments = fixture.create_payments(0..4);
    fixture.confirm_endorser_block(&payments[..2], &payments[2..]);
    let body_key = ObjectKey::Body(fixture.tip.hash);
    let epoch_length_slots = fixture.network.config.consensus.epoch_length_slots;
    fixture.confirm_transactions(epoch_length_slots * 3 / 2, &[]);
    fixture.database.prune_history(0).unwrap();
    remove_failed_indexes(&fixture);
    for has_body in [true, false] {
        let reader = fixture.database.read().unwrap();
        assert_eq!(reader.get_object(&body_key).unwrap().is_some(), has_body);
        let record = reader.require_block(2).unwrap();
        let actual = [0, 1, 2, 3].map(|index| reader.find_pruned_failure(&record, index).unwrap());
        assert_eq!(actual, [None, None, Some(false), Some(false)]);
        fixture.confirm_transactions(3 * epoch_length_slots, &[]);
        fixture.database.prune_history(0).unwrap();
    }
}
