//! The store and the replica repair each other.

use std::fs;

use surge_core::Store;

use super::*;

/// The first payment has finally expired, and the two others are pending.
fn admit_payments(fixture: &Fixture) -> Vec<Arc<VerifiedTransaction>> {
    let payments = fixture.create_payments(0..3);
    for payment in &payments {
        fixture.write_durably(&[create_admission(payment, AdmissionStatus::Pending)]);
    }
    fixture.write_durably(&[
        create_admission(&payments[0], create_expiry(true)),
        create_signed_record(SignedKind::Vote, 77),
    ]);
    payments
}

fn flush_replica(fixture: &Fixture) {
    let result = fixture.database.run_writer(|_, replica, _| {
        replica.tables.live.rotate_memtable_and_wait()?;
        Ok(replica.tables.expired.rotate_memtable_and_wait()?)
    });
    result.unwrap();
}

/// Deletes the store, and checks what the replica restores.
#[track_caller]
fn assert_replicated(fixture: &mut Fixture, expired: &VerifiedTransaction, pending_count: usize) {
    fixture.database.close();
    fs::remove_dir_all(fixture.get_path("store")).unwrap();
    let state = fixture.restart();
    assert_eq!(
        (state.admissions.len(), state.last_signed_slot),
        (pending_count, Some(77))
    );
    let admission = fixture.database.get_admission(&expired.id()).unwrap();
    assert_eq!(
        admission.map(|admission| admission.status),
        Some(create_expiry(true))
    );
}

#[test]
fn truncated_replica_regains_final_expiries() {
    let mut fixture = Fixture::new();
    fixture.write_durably(&[create_signed_record(SignedKind::Vote, 1)]);
    fixture.restart();
    let journal = fixture.get_path("replica/0.jnl");
    let old_bytes = fs::read(&journal).unwrap();
    let payments = admit_payments(&fixture);
    fixture.database.close();
    fs::write(journal, old_bytes).unwrap();
    fixture.restart();
    assert_replicated(&mut fixture, &payments[0], 2);
}

#[test]
fn start_repairs_a_damaged_admission_of_the_replica() {
    let mut fixture = Fixture::new();
    let payments = admit_payments(&fixture);
    flush_replica(&fixture);
    fixture.database.close();
    damage_content(&fixture.get_path("replica"), payments[1].bytes());
    fixture.restart();
    assert_replicated(&mut fixture, &payments[0], 2);
}

#[test]
fn damaged_store_does_not_replace_a_replica_that_is_behind() {
    let mut fixture = Fixture::new();
    let payments = admit_payments(&fixture);
    // The marker stays in this first table, so only the comparison reads the damaged one.
    fixture.flush_tables();
    let status = AdmissionStatus::Expired(Expiry {
        reason: "damaged reason".into(),
        is_final: true,
    });
    // Without a sync, only the store gets this record.
    fixture
        .database
        .write(&[create_admission(&payments[1], status)])
        .unwrap();
    fixture.flush_tables();
    fixture.database.close();
    damage_content(&fixture.get_path("store"), b"damaged reason");
    fixture.restart();
    assert_replicated(&mut fixture, &payments[0], 2);
}

#[test]
fn damage_to_both_copies_loses_only_the_damaged_admission() {
    let mut fixture = Fixture::new();
    let payments = admit_payments(&fixture);
    flush_replica(&fixture);
    fixture.database.close();
    damage_content(&fixture.get_path("replica"), payments[1].bytes());
    assert_replicated(&mut fixture, &payments[0], 1);
}

#[test]
fn store_that_was_set_aside_is_kept_when_another_follows() {
    let mut fixture = Fixture::new();
    for cause in ["first", "second"] {
        fs::write(fixture.get_path("store/corrupt"), cause).unwrap();
        fixture.restart();
    }
    let causes = ["store.corrupt/corrupt", "store.corrupt.1/corrupt"]
        .map(|path| fs::read_to_string(fixture.get_path(path)).unwrap());
    assert_eq!(causes, ["first", "second"]);
}

#[test]
fn discarded_chain_leaves_the_open_admissions_and_no_final_expiry() {
    let mut fixture = Fixture::new();
    let payments = admit_payments(&fixture);
    fixture.confirm_transactions(1, &payments[1..2]);
    let (id, height) = (surge_crypto::Hash32([1; 32]), 1);
    let orphan = fixture
        .network
        .extend_chain(&fixture.tip, BlockContent::default());
    fixture.write_durably(&[Record::Header(orphan.header.clone().unwrap())]);
    fixture.write_durably(&[Record::Era { id, height }]);
    let state = fixture.restart();
    assert_eq!((state.era_id, state.headers.len()), (Some(id), 0));
    fixture.database.close();

    let (database, _) = open_database(&fixture.network, fixture.directory.path());
    let path = database.discard_chain().unwrap();
    assert_eq!(path, fixture.get_path("store.discarded"));
    let state = fixture.restart();
    assert_eq!(
        (state.confirmed.height, state.era_id, state.last_signed_slot),
        (0, None, Some(77))
    );
    let ids = Vec::from_iter(state.admissions.iter().map(|admission| admission.id));
    assert_eq!(ids, [payments[2].id()]);
    assert!(
        fixture
            .database
            .get_admission(&payments[0].id())
            .unwrap()
            .is_none()
    );
}
