//! UTxO snapshots, pruning, backup and restore.

use surge_protocol::{ObjectKey, Store};

use super::*;
use crate::schema::Prefix;
use crate::{StorageError, restore_backup};

#[test]
fn snapshot_replaces_the_deltas_below_it() {
    let mut fixture = Fixture::new();
    let payments = fixture.create_payments(0..3);
    fixture.confirm_endorser_block(&payments, &[]);
    fixture.write_snapshot();
    assert_eq!(
        fixture.restart().confirmed.state_hash,
        fixture.tip.state_hash
    );
    fixture.confirm_transactions(0, &[fixture.network.create_child(&payments[0])]);
    assert_eq!(
        fixture.restart().confirmed.state_hash,
        fixture.tip.state_hash
    );
    let reader = fixture.database.read().unwrap();
    assert_eq!(
        reader
            .scan_prefix(&reader.tables.ledger, Prefix::Delta.to_key())
            .count(),
        1
    );
}

#[test]
fn due_snapshot_waits_for_a_flattened_block() {
    let mut fixture = Fixture::new();
    let get_snapshot_height = |fixture: &Fixture, added_bytes| {
        let result = fixture.database.run_writer(|writer, _, _| {
            writer.snapshotter.add_delta_bytes(added_bytes);
            writer.snapshotter.join_task();
            Ok(writer.snapshotter.height())
        });
        result.unwrap()
    };
    assert_eq!(get_snapshot_height(&fixture, 16 << 20), 0);
    fixture.confirm_transactions(0, &fixture.create_payments(0..1));
    fixture.confirm_transactions(0, &fixture.create_payments(1..2));
    assert_eq!(get_snapshot_height(&fixture, 0), 0);
    fixture.tip.ledger.flatten();
    fixture.database.sync().unwrap();
    assert_eq!(get_snapshot_height(&fixture, 32 << 20), 2);

    // At twice the threshold it does not wait.
    fixture.confirm_transactions(0, &fixture.create_payments(2..3));
    assert_eq!(get_snapshot_height(&fixture, 0), 3);
    assert_eq!(
        fixture.restart().confirmed.state_hash,
        fixture.tip.state_hash
    );
}

#[test]
fn deltas_correct_a_snapshot_whose_frames_have_different_heights() {
    let mut fixture = Fixture::new();
    let mut transactions = fixture.create_payments(0..20);
    fixture.confirm_transactions(0, &transactions);
    fixture.tip.ledger.flatten();
    let path = fixture.directory.path().join("store/utxo");
    // Between two frames, a block spends outputs of the previous one.
    let confirm_next_block = || {
        for transaction in &mut transactions {
            *transaction = fixture.network.create_child(transaction);
        }
        transactions.pop();
        fixture.confirm_transactions(0, &transactions);
        if fixture.tip.height.is_multiple_of(2) {
            fixture.tip.ledger.flatten();
        }
        fixture.tip.ledger.clone()
    };
    crate::utxo::write_fuzzy_snapshot(&path, 1, confirm_next_block).unwrap();
    assert!(fixture.tip.height > 10);
    assert_eq!(
        fixture.restart().confirmed.state_hash,
        fixture.tip.state_hash
    );
}

#[test]
fn snapshot_is_complete_while_its_source_is_not_flattened() {
    let mut fixture = Fixture::new();
    for indexes in [0..20, 20..40] {
        fixture.confirm_transactions(0, &fixture.create_payments(indexes));
    }
    assert!(!fixture.tip.ledger.is_flat());
    let path = fixture.directory.path().join("store/utxo");
    crate::utxo::write_fuzzy_snapshot(&path, 1, || fixture.tip.ledger.clone()).unwrap();
    assert_eq!(
        fixture.restart().confirmed.state_hash,
        fixture.tip.state_hash
    );
}

#[test]
fn pruning_deletes_old_data_and_keeps_every_status() {
    let mut fixture = Fixture::new();
    let payments = fixture.create_payments(0..3);
    let old = fixture.confirm_endorser_block(&payments[..1], &[]);
    fixture.confirm_transactions(5_000, &[]);
    let shareable = fixture.confirm_endorser_block(&payments[1..2], &[]);
    let retained = fixture.confirm_endorser_block(&payments[2..], &[]);
    fixture.database.prune_history(2).unwrap();
    fixture.database.sync().unwrap();

    assert_eq!(
        fixture.restart().confirmed.state_hash,
        fixture.tip.state_hash
    );
    let keys =
        [old, shareable, retained].map(|data| ObjectKey::Bundle(data.bundles[0].bundle.hash()));
    assert_eq!(
        keys.map(|key| fixture.database.get_object(&key).is_some()),
        [false, true, true]
    );
    assert_eq!(
        fixture
            .database
            .get_transaction_location(&payments[0].id())
            .unwrap()
            .height,
        2
    );
    assert_eq!(fixture.get_pruned_height(), 5);
}

#[test]
fn pruning_keeps_the_bodies_of_the_last_two_epochs() {
    let mut fixture = Fixture::new();
    let epoch_slots = fixture.network.config.consensus.epoch_length_slots;
    let keys = [0, 1, 2].map(|epoch| {
        fixture.confirm_transactions(epoch * epoch_slots, &[]);
        ObjectKey::Body(fixture.tip.hash)
    });
    fixture.database.prune_history(0).unwrap();
    let is_stored = keys.map(|key| fixture.database.get_object(&key).is_some());
    assert_eq!(is_stored, [false, true, true]);
}

#[test]
fn backup_restores_only_if_it_is_intact() {
    let mut fixture = Fixture::new();
    let payments = fixture.create_payments(0..3);
    let data = fixture.confirm_endorser_block(&payments[..1], &[]);
    fixture.write_snapshot();
    fixture.confirm_transactions(0, &payments[1..2]);
    fixture.write_durably(&[create_admission(&payments[2], AdmissionStatus::Pending)]);
    let mut backup = Vec::new();
    fixture.database.write_backup(&mut backup).unwrap();

    let directory = TempDir::new().unwrap();
    let restore_bytes =
        |bytes: &[u8]| restore_backup(bytes, directory.path(), &fixture.network.config);
    let mut damaged = backup.clone();
    damaged[backup.len() - 300] ^= 1;
    for bytes in [
        &damaged,
        &backup[..backup.len() - 1],
        b"{\"error\": \"Forbidden\"}",
    ] {
        assert!(matches!(
            restore_bytes(bytes),
            Err(StorageError::InvalidBackup(_))
        ));
    }
    assert_eq!(restore_bytes(&backup).unwrap(), 3);
    assert!(matches!(
        restore_bytes(&backup),
        Err(StorageError::NotEmpty(_))
    ));
    let (database, state) = open_database(&fixture.network, directory.path());
    assert_eq!(
        (state.confirmed.state_hash, state.admissions[0].id),
        (fixture.tip.state_hash, payments[2].id())
    );
    assert!(
        database
            .get_object(&ObjectKey::Manifest(data.manifest.hash()))
            .is_some()
    );
}

#[test]
fn writer_flushes_a_full_buffer_without_waiting_for_the_worker() {
    use fjall::AbstractTree;

    let fixture = Fixture::new();
    let live = fixture.database.read().unwrap().tables.local.live.clone();
    let record = Record::Signed {
        kind: SignedKind::Vote,
        slot: 1,
        bytes: vec![0; 1 << 20].into(),
    };
    for _ in 0..10 {
        fixture
            .database
            .write(std::slice::from_ref(&record))
            .unwrap();
        assert!(live.tree.active_memtable().size() <= 4 << 20);
    }
}
