//! What each record does, before and after a restart.

use surge_consensus::CheckpointCertificate;
use surge_core::{ObjectKey, Store, TransactionLocation, testing::create_finality_proof};

use super::*;
use crate::StorageError;

#[test]
fn past_committee_keeps_the_size_of_its_protocol_version() {
    use surge_ledger::ProtocolVersion;
    for (version, expected_seat_count) in [(ProtocolVersion::V4, 1), (ProtocolVersion::V5, 2)] {
        let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[800, 200], |genesis| {
            genesis.reset_to_version(version);
            genesis.consensus.committee_size = 1;
        });
        let (config, mut fixture) = (network.config.clone(), Fixture::with_network(network));
        for epoch in 0..4 {
            fixture.confirm_transactions(epoch * config.consensus.epoch_length_slots, &[]);
        }
        fixture.restart();
        let committee = fixture.database.read().unwrap().get_committee(&config, 0);
        assert_eq!(
            committee.unwrap().unwrap().seats().len(),
            expected_seat_count
        );
    }
}

#[test]
fn confirmation_indexes_transactions_in_ledger_order() {
    let mut fixture = Fixture::new();
    let mut endorsed = fixture.create_payments(0..20);
    endorsed.push(fixture.network.create_child(&endorsed[0]));
    let own = [fixture.network.create_child(&endorsed[1])];
    fixture.confirm_endorser_block(&endorsed, &own);
    assert_eq!(
        fixture.restart().confirmed.state_hash,
        fixture.tip.state_hash
    );

    let reader = fixture.database.read().unwrap();
    let ids: Vec<_> = endorsed
        .iter()
        .chain(&own)
        .map(|transaction| transaction.id())
        .collect();
    let get_location = |index| Some(TransactionLocation { height: 2, index });
    for (id, index) in ids.iter().zip(0..) {
        assert_eq!(
            reader.get_transaction_location(id).unwrap(),
            get_location(index)
        );
    }
    let spenders =
        [0, 1, 2].map(|index| Some(reader.find_spenders(&ids[index], 2, 1).unwrap().pop()?.1));
    assert_eq!(spenders, [get_location(20), get_location(21), None]);
    assert_eq!(reader.get_transaction_ids(2).unwrap(), Some(ids));
    assert_eq!(reader.get_block_height(&fixture.tip.hash).unwrap(), Some(2));
    assert_eq!(
        reader
            .get_block(2)
            .unwrap()
            .unwrap()
            .block
            .transaction_count,
        22
    );
}

#[test]
fn restart_recovers_headers_checkpoints_and_the_signing_record() {
    let mut fixture = Fixture::new();
    let orphan = fixture.network.extend_chain(
        &fixture.tip,
        BlockContent {
            min_slot: 500,
            ..Default::default()
        },
    );
    fixture.write_durably(&[Record::Header(orphan.header.clone().unwrap())]);
    fixture.confirm_transactions(0, &[]);
    let child = fixture
        .network
        .extend_chain(&fixture.tip, BlockContent::default());
    let peer_addresses = vec!["127.0.0.1:3001".parse().unwrap()];
    fixture.write_durably(&[
        Record::PeerAddresses(peer_addresses.clone()),
        Record::Header(child.header.clone().unwrap()),
        Record::Finalized(create_finality_proof(&fixture.network, 300)),
        Record::Finalized(create_finality_proof(&fixture.network, 5)),
        Record::Justified(create_finality_proof(&fixture.network, 301)),
        create_signed_record(SignedKind::Header, 90),
        create_signed_record(SignedKind::Vote, 80),
    ]);
    // The clock stepped back.
    fixture.write_durably(&[create_signed_record(SignedKind::Header, 70)]);

    let state = fixture.restart();
    let get_height =
        |certificate: Option<CheckpointCertificate>| Some(certificate?.link.source.height);
    assert_eq!(
        state
            .headers
            .iter()
            .map(|header| header.hash())
            .collect::<Vec<_>>(),
        [child.hash]
    );
    assert_eq!(
        [state.justified, state.finalized].map(get_height),
        [Some(301), Some(300)]
    );
    assert_eq!(state.last_signed_slot, Some(90));
    assert_eq!(state.peer_addresses, peer_addresses);
    let proofs =
        [4, 5, 299].map(|height| get_height(fixture.database.get_finality_proof(height).unwrap()));
    assert_eq!(proofs, [None, Some(5), Some(5)]);
}

#[test]
fn a_final_expiry_is_durable_only_after_a_sync() {
    let network = Fixture::new().network;
    let directory = tempfile::tempdir().unwrap();
    let (database, _) = open_database(&network, directory.path());
    let payment = network.create_payment(0);
    database
        .write(&[create_admission(&payment, create_expiry(true))])
        .unwrap();
    assert!(!database.is_expiry_durable(&payment.id()));
    database.sync().unwrap();
    assert!(database.is_expiry_durable(&payment.id()));
}

#[test]
fn pages_of_admissions_include_one_that_closes_meanwhile() {
    let fixture = Fixture::new();
    let mut payments = fixture.create_payments(0..6);
    payments.sort_by_key(|payment| payment.id());
    let records =
        (payments.iter()).map(|payment| create_admission(payment, AdmissionStatus::Pending));
    fixture.write_durably(&Vec::from_iter(records));
    let (mut cursor, mut ids) = (Some(crate::AdmissionCursor::default()), Vec::new());
    while let Some(start) = cursor {
        let reader = fixture.database.read().unwrap();
        let admissions;
        (admissions, cursor) = reader.list_admissions(start, 1).unwrap();
        assert!(admissions.len() <= 1);
        ids.extend(admissions.iter().map(|admission| admission.id));
        let closed = payments[4..].iter();
        fixture.write_durably(&Vec::from_iter(
            closed.map(|payment| create_admission(payment, create_expiry(true))),
        ));
    }
    assert_eq!(
        ids,
        Vec::from_iter(payments.iter().map(|payment| payment.id()))
    );
}

#[test]
fn admission_ends_confirmed_or_finally_expired() {
    let mut fixture = Fixture::new();
    let payments = fixture.create_payments(0..4);
    let mut records: Vec<_> = payments
        .iter()
        .map(|payment| create_admission(payment, AdmissionStatus::Pending))
        .collect();
    records.extend([
        create_admission(&payments[2], create_expiry(false)),
        create_admission(&payments[3], create_expiry(true)),
    ]);
    fixture.write_durably(&records);
    fixture.confirm_transactions(0, &payments[..1]);
    fixture.write_durably(&[create_admission(&payments[0], create_expiry(true))]);

    for _ in 0..2 {
        let statuses: Vec<_> = payments
            .iter()
            .map(|payment| {
                Some(
                    fixture
                        .database
                        .get_admission(&payment.id())
                        .unwrap()?
                        .status,
                )
            })
            .collect();
        assert_eq!(
            statuses,
            [
                None,
                Some(AdmissionStatus::Pending),
                Some(create_expiry(false)),
                Some(create_expiry(true))
            ]
        );
        assert_eq!(fixture.restart().admissions.len(), 2);
    }
}

#[test]
fn an_expiry_with_conditions_instead_of_bytes_is_resumed_until_it_is_final() {
    let mut fixture = Fixture::new();
    let payment = fixture.network.create_payment(0);
    fixture.write_durably(&[Record::Admission(surge_core::Admission {
        id: payment.id(),
        admitted_slot: 1,
        status: create_expiry(false),
        bytes: Default::default(),
        is_replicated: None,
        conditions: Some(Box::new(surge_core::ValidityConditions {
            dependencies: payment.inputs().to_vec(),
            ttl: Some(7),
            fee: payment.fee(),
        })),
    })]);
    let conditions = fixture.restart().admissions[0].conditions.clone().unwrap();
    assert_eq!(
        (&conditions.dependencies[..], conditions.ttl, conditions.fee),
        (payment.inputs(), Some(7), payment.fee())
    );

    fixture.write_durably(&[create_admission(&payment, create_expiry(true))]);
    assert_eq!(fixture.restart().admissions.len(), 0);
}

#[test]
fn an_expiry_without_bytes_keeps_its_status_but_is_not_resumed() {
    let mut fixture = Fixture::new();
    let payment = fixture.network.create_payment(0);
    fixture.write_durably(&[create_admission(&payment, AdmissionStatus::Pending)]);
    fixture.write_durably(&[Record::Admission(surge_core::Admission {
        id: payment.id(),
        admitted_slot: 1,
        status: create_expiry(false),
        bytes: Default::default(),
        conditions: None,
        is_replicated: None,
    })]);
    assert_eq!(fixture.restart().admissions.len(), 0);
    let admission = fixture.database.get_admission(&payment.id()).unwrap();
    assert_eq!(admission.unwrap().status, create_expiry(false));

    fixture.write_durably(&[create_admission(&payment, AdmissionStatus::Pending)]);
    assert_eq!(fixture.restart().admissions.len(), 1);
}

#[test]
fn only_unreferenced_objects_expire() {
    let mut fixture = Fixture::new();
    let payments = fixture.create_payments(0..3);
    let committed = fixture.confirm_endorser_block(&payments[..1], &[]).bundles[0].clone();
    let [short, extended] =
        [1, 2].map(|index| fixture.network.create_bundle(0, &payments[index..=index]));
    for (verified, expiry_slot) in [
        (&committed, 2_000),
        (&short, 2_000),
        (&extended, 2_000),
        (&extended, 5_000),
        (&extended, 2_001),
    ] {
        fixture.write_durably(&[Record::Object {
            object: Object::Bundle(verified.bundle.clone()),
            expiry_slot,
        }]);
    }
    fixture.restart();
    for (slot, expected) in [(3_000, [true, false, true]), (6_000, [true, false, false])] {
        fixture.confirm_transactions(slot, &[]);
        let keys = [&committed, &short, &extended]
            .map(|verified| ObjectKey::Bundle(verified.bundle.hash()));
        assert_eq!(
            keys.map(|key| fixture.database.get_object(&key).unwrap().is_some()),
            expected
        );
    }
}

#[test]
fn backfilled_objects_and_heights_survive_confirmations_and_a_restart() {
    let mut fixture = Fixture::new();
    let bundle = fixture
        .network
        .create_bundle(0, &fixture.create_payments(0..1))
        .bundle
        .clone();
    for expiry_slot in [2_000, surge_core::NO_EXPIRY_SLOT, 2_001] {
        let object = Object::Bundle(bundle.clone());
        fixture.write_durably(&[
            Record::Object {
                object,
                expiry_slot,
            },
            Record::BackfillHeights(3..7),
        ]);
    }
    fixture.confirm_transactions(3_000, &[]);
    assert_eq!(fixture.restart().backfill_heights, 3..7);
    assert!(
        fixture
            .database
            .get_object(&ObjectKey::Bundle(bundle.hash()))
            .unwrap()
            .is_some()
    );
}

#[test]
fn confirmation_cannot_skip_a_height() {
    let fixture = Fixture::new();
    let parent = fixture
        .network
        .extend_chain(&fixture.tip, BlockContent::default());
    let child = fixture
        .network
        .extend_chain(&parent, BlockContent::default());
    let result = fixture.database.write(&[Record::Confirm(child)]);
    assert!(matches!(
        result,
        Err(StorageError::HeightGap {
            actual: 2,
            expected: 1
        })
    ));
}

#[test]
fn one_write_confirms_several_blocks() {
    let mut fixture = Fixture::new();
    let data = fixture
        .network
        .create_endorser_block(0, &fixture.create_payments(0..1));
    let blocks = fixture
        .network
        .commit_endorser_block(&fixture.tip, &data, &[]);
    fixture.write_durably(&blocks.clone().map(Record::Confirm));
    fixture.flush_tables();
    assert_eq!(fixture.restart().confirmed.state_hash, blocks[1].state_hash);
}

#[test]
fn directory_belongs_to_one_process_and_one_genesis() {
    let fixture = Fixture::new();
    let other = TestNetwork::new(ChainRule::Cip164, &[1_000]);
    let open_other = || Database::open(fixture.directory.path(), &other.config, &other.genesis);
    assert!(matches!(open_other(), Err(StorageError::Locked(_))));
    fixture.database.close();
    assert!(matches!(
        open_other(),
        Err(StorageError::GenesisMismatch { .. })
    ));
}

#[test]
fn committed_eb_survives_a_restart_until_it_is_damaged_or_confirmed() {
    let mut fixture = Fixture::new();
    let data = fixture
        .network
        .create_endorser_block(0, &fixture.create_payments(0..5));
    let blocks = fixture
        .network
        .commit_endorser_block(&fixture.tip, &data, &[]);
    fixture.write_durably(&Record::list_for_applied_block(&blocks[1]));
    let stored = &fixture.restart().committed_ebs[&blocks[1].endorser_blocks[0].id];
    assert_eq!(stored.diff.transaction_ids().len(), 5);

    let directory = fixture.directory.path().join("store/committed");
    let path = directory.join(&list_files(&directory)[0]);
    let mut bytes = std::fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(&path, bytes).unwrap();
    let state = fixture.restart();
    assert_eq!((state.committed_ebs.len(), state.headers.len()), (0, 1));

    fixture.write_durably(&blocks.map(Record::Confirm));
    fixture.database.close();
    assert!(list_files(&directory).is_empty());
}

#[test]
fn final_expiry_is_added_before_its_open_admission_is_removed() {
    use crate::replica::LocalChange;

    let fixture = Fixture::new();
    let transaction = fixture.network.create_payment(0);
    fixture.write_durably(&[create_admission(&transaction, AdmissionStatus::Pending)]);
    let (reason, is_final) = (String::new(), true);
    let status = AdmissionStatus::Expired(surge_core::Expiry { reason, is_final });
    fixture
        .database
        .write(&[create_admission(&transaction, status)])
        .unwrap();
    let is_ordered = fixture.database.run_writer(|writer, _, _| {
        Ok(matches!(
            writer.local_changes[..],
            [LocalChange::InsertExpired(..), LocalChange::Remove(_), ..]
        ))
    });
    assert!(is_ordered.unwrap());
}
