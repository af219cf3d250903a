//! Pruning, backup and restore.

use surge_protocol::{ObjectKey, Store};

use super::*;
use crate::{StorageError, restore_backup};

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
    fixture.wait_for_outputs();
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
