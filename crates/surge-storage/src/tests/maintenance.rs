//! Pruning, backup and restore.

use surge_core::{ObjectKey, Store};

use super::*;
use crate::{HistoryIndex, IndexedBlock, StorageError, restore_backup};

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
        keys.map(|key| fixture.database.get_object(&key).unwrap().is_some()),
        [false, true, true]
    );
    assert_eq!(
        fixture
            .database
            .get_transaction_location(&payments[0].id())
            .unwrap()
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
    let is_stored = keys.map(|key| fixture.database.get_object(&key).unwrap().is_some());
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
    fixture
        .database
        .write_backup(&mut backup, || Ok(None))
        .unwrap();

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
    assert_eq!(restore_bytes(&backup).unwrap().confirmed_height, 3);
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
            .unwrap()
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

#[test]
fn pruning_waits_for_the_history_index_and_then_for_the_feeds() {
    let mut fixture = Fixture::new();
    let index = HistoryIndex::open(&fixture.database.get_history_path()).unwrap();
    index.set_base(0, std::iter::empty()).unwrap();
    for (confirmed_height, indexed_height, expected) in [
        (2, 2, 0),
        (10, 2, 2),
        (10, 10, 2),
        (11, 11, 2),
        (12, 12, 10),
        (13, 13, 11),
    ] {
        while fixture.tip.height < confirmed_height {
            fixture.confirm_transactions(0, &[]);
        }
        while index.get_range().unwrap().unwrap().height < indexed_height {
            index.append_block(&IndexedBlock::default()).unwrap();
        }
        fixture.database.commit_history_index(&index).unwrap();
        fixture.database.prune_history(2).unwrap();
        assert_eq!(fixture.get_pruned_height(), expected);
    }
}

/// Runs `interruption` in the first write, like a download that stalls at its start.
struct InterruptedSink<F> {
    bytes: Vec<u8>,
    interruption: Option<F>,
}

impl<F: FnOnce()> std::io::Write for InterruptedSink<F> {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        if let Some(interruption) = self.interruption.take() {
            interruption();
        }
        self.bytes.write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

pub(super) fn run_during_backup(
    database: &Database,
    interruption: impl FnOnce(),
) -> Result<Vec<u8>, StorageError> {
    let mut sink = InterruptedSink {
        bytes: Vec::new(),
        interruption: Some(interruption),
    };
    database.write_backup(&mut sink, || Ok(None))?;
    Ok(sink.bytes)
}

#[test]
fn backup_holds_no_snapshot_and_survives_pruning_and_compaction() {
    let mut fixture = Fixture::new();
    let payments = fixture.create_payments(0..9);
    let data = fixture.confirm_endorser_block(&payments[..8], &[]);
    let key = ObjectKey::Bundle(data.bundles[0].bundle.hash());
    fixture.write_durably(&[create_admission(&payments[8], AdmissionStatus::Pending)]);
    fixture.flush_tables();
    let backup = run_during_backup(&fixture.database, || {
        let content = BlockContent {
            min_slot: 10_000,
            transactions: payments[8..].to_vec(),
            ..Default::default()
        };
        fixture.write_durably(&[Record::Confirm(
            fixture.network.extend_chain(&fixture.tip, content),
        )]);
        fixture.database.prune_history(0).unwrap();
        assert!(fixture.database.get_object(&key).unwrap().is_none());
        fixture.wait_for_outputs();
        let tables = fixture.database.read().unwrap().tables.clone();
        assert_eq!(
            tables.engine.supervisor.snapshot_tracker.open_snapshots(),
            0
        );
        // The engine releases the files of a compaction during a later one.
        for slot in 0..3 {
            fixture.write_durably(&[create_signed_record(SignedKind::Vote, slot)]);
            fixture.flush_tables();
            for keyspace in tables.all() {
                keyspace.major_compact().unwrap();
            }
        }
    });

    let directory = TempDir::new().unwrap();
    restore_backup(
        &backup.unwrap()[..],
        directory.path(),
        &fixture.network.config,
    )
    .unwrap();
    let (database, state) = open_database(&fixture.network, directory.path());
    assert_eq!(state.confirmed.state_hash, fixture.tip.state_hash);
    assert_eq!(state.admissions[0].id, payments[8].id());
    assert!(database.get_object(&key).unwrap().is_some());
}

#[test]
fn store_reopens_during_a_backup_and_the_backup_fails() {
    let mut fixture = Fixture::new();
    let backup = run_during_backup(&fixture.database, || {
        let error = StorageError::Io(rustix::io::Errno::IO.into());
        assert!(
            fixture
                .database
                .run_writer(|_, _, _| Err::<(), _>(error))
                .is_err()
        );
        fixture.write_durably(&[create_signed_record(SignedKind::Vote, 7)]);
    });
    assert!(matches!(backup, Err(StorageError::Io(_))));
    assert_eq!(fixture.restart().last_signed_slot, Some(7));
}

#[test]
fn only_a_store_of_an_older_format_needs_space_to_start() {
    use crate::migration::prepare_migration;
    use crate::outputs::{Manifest, OutputFiles};

    let fixture = Fixture::new();
    fixture.database.close();
    let path = fixture.directory.path().join("store");
    assert!(!prepare_migration(&path, 1 << 60).unwrap());
    let manifest = Manifest {
        progress: Default::default(),
        output_runs: Vec::new(),
        location_runs: None,
        has_index: None,
    };
    let files = OutputFiles::new(&path, fixture.database.corruption.clone()).unwrap();
    files.commit_manifest(&manifest).unwrap();
    assert!(matches!(
        prepare_migration(&path, 1 << 60),
        Err(StorageError::InsufficientSpace { .. })
    ));
}

#[test]
fn backup_that_lacks_or_repeats_a_frame_is_refused() {
    let mut fixture = Fixture::new();
    let payments = fixture.create_payments(0..2);
    fixture.confirm_transactions(0, &payments[..1]);
    fixture.write_durably(&[create_admission(&payments[1], AdmissionStatus::Pending)]);
    fixture.wait_for_outputs();
    let backup = legacy_backup::write_frames(&fixture);
    let mut frames = Vec::from_iter(backup.iter().map(Vec::as_slice));
    let is_refused = |frames: &[&[u8]]| {
        let directory = TempDir::new().unwrap();
        let result = restore_backup(
            &frames.concat()[..],
            directory.path(),
            &fixture.network.config,
        );
        matches!(result, Err(StorageError::InvalidBackup(_)))
    };
    let find_frame = |content: &[u8]| {
        let has_content = |frame: &&[u8]| memchr::memmem::find(frame, content).is_some();
        frames.iter().rposition(has_content).unwrap()
    };

    assert!(!is_refused(&frames));
    let index = find_frame(payments[1].bytes());
    assert!(is_refused(
        &[&frames[..index], &frames[index + 1..]].concat()
    ));
    assert!(is_refused(&[&frames[..=index], &frames[index..]].concat()));

    // The last frame of an earlier release has no checksum of the stream.
    let id = payments[0].id().0.0;
    let is_location_frame = |frame: &&[u8]| {
        surge_crypto::codec::decode::<Vec<crate::runs::Entry>>(&frame[16..])
            .is_ok_and(|entries| entries.iter().any(|entry| entry.key[1..] == id))
    };
    let indexes = [
        find_frame(&crate::schema::Prefix::BlockHeight.join(fixture.tip.hash)),
        frames.iter().position(is_location_frame).unwrap(),
    ];
    let end = legacy_backup::create_legacy_end_frame();
    *frames.last_mut().unwrap() = &end;
    assert!(!is_refused(&frames));
    for index in indexes {
        assert!(is_refused(
            &[&frames[..index], &frames[index + 1..]].concat()
        ));
    }
}

#[test]
fn backup_is_refused_while_a_confirmed_block_lacks_transactions() {
    let mut fixture = Fixture::new();
    fixture.write_durably(&[Record::BackfillHeights(1..3)]);
    fixture.confirm_transactions(0, &[]);
    let write_backup = || fixture.database.write_backup(Vec::new(), || Ok(None));
    assert!(
        write_backup()
            .unwrap_err()
            .to_string()
            .contains("heights 1 to 1")
    );
    fixture.write_durably(&[Record::BackfillHeights(2..3)]);
    write_backup().unwrap();
}

#[test]
fn failed_restore_leaves_no_file() {
    let fixture = Fixture::new();
    let (mut backup, directory) = (Vec::new(), TempDir::new().unwrap());
    fixture
        .database
        .write_backup(&mut backup, || Ok(None))
        .unwrap();
    let other_network = TestNetwork::new(ChainRule::Pipelined, &[1_000, 2_000]);
    for (bytes, network) in [
        (&backup[..], &other_network),
        (&backup[..backup.len() - 1], &fixture.network),
    ] {
        assert!(restore_backup(bytes, directory.path(), &network.config).is_err());
        assert_eq!(list_files(directory.path()), [""; 0].map(PathBuf::from));
    }
    restore_backup(&backup[..], directory.path(), &fixture.network.config).unwrap();
}

/// A kill runs no cleanup, so nothing may bind the directory to a genesis before the end.
#[test]
fn running_restore_has_written_no_format_file() {
    struct CheckingSource(PathBuf);

    impl std::io::Read for CheckingSource {
        fn read(&mut self, _: &mut [u8]) -> std::io::Result<usize> {
            assert!(!self.0.exists());
            Ok(0)
        }
    }

    let (fixture, directory) = (Fixture::new(), TempDir::new().unwrap());
    let source = CheckingSource(directory.path().join("format"));
    restore_backup(source, directory.path(), &fixture.network.config).unwrap_err();
}

#[test]
fn pruning_first_records_the_outcomes_that_an_earlier_release_omitted() {
    let mut fixture = Fixture::new();
    let payments = fixture.create_payments(0..3);
    fixture.confirm_endorser_block(&payments[..2], &payments[2..]);
    let reader = fixture.database.read().unwrap();
    let mut record = reader.require_block(2).unwrap();
    record.failed_indexes = None;
    let mut batch = reader.tables.engine.batch();
    crate::indexing::store_block_record(&mut batch, &reader.tables, &record);
    batch.commit().unwrap();
    drop(reader);
    // The validity flag follows the transaction's body and witnesses.
    let mut decoder = minicbor::Decoder::new(payments[2].bytes());
    decoder.array().unwrap();
    (0..2).for_each(|_| decoder.skip().unwrap());
    let mut bytes = fixture.tip.body.bytes().to_vec();
    let offset = memchr::memmem::find(&bytes, payments[2].bytes()).unwrap();
    let flag = &mut bytes[offset + decoder.position()];
    assert_eq!(std::mem::replace(flag, 0xf4), 0xf5);
    let body = surge_consensus::BlockBody::from_bytes(bytes.into()).unwrap();
    fixture.write_durably(&[Record::Object {
        object: Object::Body(fixture.tip.hash, body),
        expiry_slot: 0,
    }]);

    fixture.confirm_transactions(0, &[]);
    fixture.database.prune_history(1).unwrap();
    assert_eq!(fixture.get_pruned_height(), 2);
    let record = fixture.database.read().unwrap().require_block(2).unwrap();
    assert_eq!(record.failed_indexes, Some(vec![2]));
}
