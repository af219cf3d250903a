//! Pruning of a block without stored script outcomes whose bundle cannot be read.

use super::*;

/// Returns a store whose block 2 lacks `failed_indexes`, and the blob file with its bundles.
fn create_legacy_store() -> (Fixture, PathBuf) {
    let mut fixture = Fixture::new();
    fixture.flush_tables();
    let payments = fixture.create_payments(0..24);
    fixture.confirm_endorser_block(&payments, &[]);
    fixture.confirm_transactions(0, &[]);
    fixture.wait_for_outputs();
    let reader = fixture.database.read().unwrap();
    let mut record = reader.require_block(2).unwrap();
    record.failed_indexes = None;
    let mut batch = reader.tables.engine.batch();
    crate::indexing::store_block_record(&mut batch, &reader.tables, &record);
    batch.commit().unwrap();
    fixture.flush_tables();
    let blob_directory = reader.tables.objects.path().join("blobs");
    let blob_path = blob_directory.join(list_files(&blob_directory).pop().unwrap());
    drop(reader);
    // Closes the engine's cached descriptor of the blob file.
    fixture.restart();
    (fixture, blob_path)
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

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "a block was pruned without its script outcomes")]
    fn block_with_a_damaged_bundle_is_not_pruned_without_its_script_outcomes() {
        let (fixture, blob_path) = create_legacy_store();
        let payment = fixture.network.create_payment(0);
        damage_content(blob_path.parent().unwrap(), payment.bytes());
        fixture.database.prune_history(1).unwrap();
        assert!(
            fixture.get_pruned_height() < 2 || get_failed_indexes(&fixture).is_some(),
            "a block was pruned without its script outcomes"
        );
    }
}
