//! An import of a snapshot, a crash during it, and the indexing of the skipped blocks.

use itertools::Itertools;
use surge_consensus::{Checkpoint, CheckpointCertificate, CheckpointLink, EpochProof, VoteSubject};
use surge_core::{
    BlockData, ChunkKey, SnapshotImport, Store, UnlinkedHistory, testing::create_snapshot_import,
};
use surge_crypto::codec;
use surge_ledger::{OutputChunk, get_position};

use super::*;

/// Returns a store that has replayed three blocks, one that has the first, and the records that
/// import and index the others.
fn create_stores() -> (Fixture, Fixture, Vec<Arc<VerifiedTransaction>>, Vec<Record>) {
    let (mut replayed, mut fixture) = (Fixture::new(), Fixture::new());
    let mut transactions = fixture.create_payments(0..20);
    replayed.confirm_transactions(0, &transactions[..2]);
    fixture.confirm_block(replayed.tip.clone());
    transactions.extend([0, 5].map(|index| fixture.network.create_child(&transactions[index])));
    let data = fixture
        .network
        .create_endorser_block(0, &transactions[2..21]);
    let blocks = fixture
        .network
        .commit_endorser_block(&fixture.tip, &data, &transactions[21..]);
    let mut records = vec![Record::SnapshotImport(create_snapshot_import(
        &fixture.network.config,
        &fixture.tip,
        &blocks,
    ))];
    for block in blocks {
        records.push(Record::IndexSnapshotBlock(BlockData {
            is_void: false,
            height: block.height,
            body: block.body.clone(),
            endorser_blocks: vec![data.clone(); block.endorser_blocks.len()],
        }));
        replayed.confirm_block(block);
    }
    (replayed, fixture, transactions, records)
}

fn describe_indexes(fixture: &Fixture, transactions: &[Arc<VerifiedTransaction>]) -> Vec<Vec<u8>> {
    let reader = fixture.database.read().unwrap();
    let blocks = (0..=4).map(|height| {
        codec::encode(&(
            reader.get_block(height).unwrap(),
            reader.get_transaction_ids(height).unwrap(),
        ))
    });
    let transactions = transactions.iter().map(|transaction| {
        let id = transaction.id();
        codec::encode(&(
            reader.get_transaction_location(&id).unwrap(),
            reader.find_spenders(&id, 0, 1).unwrap(),
        ))
    });
    blocks.chain(transactions).collect()
}

#[test]
fn skip_and_backfill_yield_the_indexes_of_a_replay_across_restarts_and_repeated_writes() {
    let (mut replayed, mut fixture, transactions, records) = create_stores();
    fixture.write_durably(&[create_admission(&transactions[5], AdmissionStatus::Pending)]);
    fixture.write_durably(&records[..1]);
    replayed.confirm_transactions(0, &[fixture.network.create_child(&transactions[6])]);
    fixture.confirm_block(replayed.tip.clone());
    fixture.database.prune_history(2).unwrap();
    assert_eq!(fixture.get_pruned_height(), 1);

    for (index, first_height) in [Some(2), Some(3), None].into_iter().enumerate() {
        assert_eq!(
            fixture
                .database
                .get_transaction_location(&transactions[5].id())
                .unwrap(),
            None
        );
        records[..=index]
            .chunks(1)
            .for_each(|record| fixture.write_durably(record));
        let state = fixture.restart();
        assert_eq!(state.confirmed.state_hash, replayed.tip.state_hash);
        assert_eq!(state.history_gap.first_height(), first_height);
        assert_eq!(state.admissions.len(), usize::from(first_height.is_some()));
    }
    assert_eq!(
        describe_indexes(&fixture, &transactions),
        describe_indexes(&replayed, &transactions)
    );
    let [actual, expected] = [fixture, replayed].map(|mut fixture| {
        fixture.wait_for_outputs();
        let ledger = fixture.restart().confirmed.ledger.clone();
        assert!(ledger.verify_outputs());
        let key = surge_ledger::OutputKey::Address(fixture.network.funds[0].1.address());
        Vec::from_iter(ledger.iter_references(&key, false))
    });
    assert_eq!(actual, expected);
}

#[test]
fn crash_during_a_skip_leaves_the_old_or_the_new_state() {
    let (replayed, mut fixture, _, records) = create_stores();
    let before = TempDir::new().unwrap();
    fixture.database.close();
    copy_directory(fixture.directory.path(), before.path());
    fixture.restart();
    fixture.write_durably(&records[..1]);
    fixture.database.close();

    // Both copies get the files as they are just before the batch is written.
    let after = fixture.directory.path();
    let [old_files, new_files] = [before.path(), after].map(|path| path.join("store/outputs"));
    std::fs::rename(new_files.join("manifest"), new_files.join("next-manifest")).unwrap();
    copy_directory(&new_files, &old_files);
    copy_directory(&old_files, &new_files);
    for (path, expected) in [(before.path(), &fixture.tip), (after, &replayed.tip)] {
        let (_, state) = open_database(&fixture.network, path);
        assert_eq!(state.confirmed.state_hash, expected.state_hash);
        assert!(state.confirmed.ledger.verify_outputs());
        assert!(!path.join("store/outputs/next-manifest").exists());
    }
}

#[test]
fn store_without_the_skipped_headers_prunes_is_restored_and_completes_its_history() {
    let (mut replayed, mut fixture, transactions, records) = create_stores();
    let Record::SnapshotImport(import) = &records[0] else {
        unreachable!()
    };
    let (skipped_link, target_link) = (import.links[0].clone(), import.links[1].clone());
    let unlinked = UnlinkedHistory {
        heights: 2..3,
        snapshot_indexes: 0..0,
    };
    let import = SnapshotImport {
        base: import.base.clone(),
        links: vec![target_link],
        target: import.target.clone(),
        slot: 5,
    };
    // A link from an attempt that failed must stay invisible.
    fixture.write_durably(&[Record::BlockLinks(vec![skipped_link.clone()])]);
    fixture.write_durably(&[
        Record::UnlinkedHistory(vec![unlinked.clone()]),
        Record::SnapshotImport(import.into()),
    ]);
    replayed.confirm_transactions(0, &[fixture.network.create_child(&transactions[6])]);
    fixture.confirm_block(replayed.tip.clone());
    fixture.database.prune_history(0).unwrap();
    assert_eq!(fixture.get_pruned_height(), 4);

    let (mut backup, restored) = (Vec::new(), TempDir::new().unwrap());
    (fixture
        .database
        .write_backup_with(&mut backup, || Ok(None), true, |_| {}))
    .unwrap();
    crate::restore_backup(&backup[..], restored.path(), &fixture.network.config).unwrap();
    let (database, state) = open_database(&fixture.network, restored.path());
    assert_eq!(state.unlinked_history, [unlinked]);
    assert!(database.get_confirmed_block(2).unwrap().is_none());
    assert_eq!(
        database
            .read()
            .unwrap()
            .get_block_height(&skipped_link.header.hash())
            .unwrap(),
        None
    );

    fixture.write_durably(&[
        Record::BlockLinks(vec![skipped_link]),
        Record::UnlinkedHistory(Vec::new()),
    ]);
    records[1..]
        .chunks(1)
        .for_each(|record| fixture.write_durably(record));
    assert_eq!(
        describe_indexes(&fixture, &transactions),
        describe_indexes(&replayed, &transactions)
    );
}

#[test]
fn confirmation_of_a_finalized_block_stores_the_proof_of_its_epoch() {
    let (replayed, mut fixture) = (&mut Fixture::new(), Fixture::new());
    replayed.confirm_transactions(0, &[]);
    let [source, target] = [1, 2].map(|round| Checkpoint::from_block(&replayed.tip, round));
    let link = CheckpointLink {
        source,
        target,
        nominee: None,
    };
    let committee = &replayed.tip.praos.context().committee;
    let certificate = (fixture.network).create_certificate(
        committee,
        VoteSubject::Checkpoint(link),
        0..committee.seats().len(),
    );
    fixture.write_durably(&[Record::Finalized(CheckpointCertificate {
        link,
        certificate,
    })]);
    assert_eq!(fixture.database.get_epoch_proof(0), Ok(None));
    fixture.confirm_block(replayed.tip.clone());
    fixture.restart();
    let proof: EpochProof =
        codec::decode(&fixture.database.get_epoch_proof(0).unwrap().unwrap()).unwrap();
    assert_eq!(
        proof.verify(&fixture.network.config).unwrap().checkpoint,
        source
    );
}

#[test]
fn staged_chunks_survive_a_restart_and_yield_the_imported_set_unless_damaged() {
    let (replayed, mut fixture, ..) = create_stores();
    let (ledger, summary) = (&replayed.tip.ledger, replayed.tip.get_summary());
    let (mut keys, mut hashes) = (Vec::new(), summary.block.ledger().create_empty_hashes());
    for chunk in ledger.to_output_chunk().iter_chunks() {
        let key = ChunkKey {
            start: chunk.start(),
            end: chunk.end(),
            hash: chunk.compute_hash(),
        };
        fixture.write_durably(&[Record::StageChunk(key, chunk.to_bytes().into())]);
        hashes = chunk.hash_outputs(hashes, replayed.tip.height).unwrap();
        keys.push(key);
    }
    let base = fixture.restart().confirmed;
    assert_eq!(
        Vec::from_iter(
            fixture
                .database
                .list_staged_chunks()
                .unwrap()
                .into_iter()
                .sorted()
        ),
        keys
    );
    let restore_block = |hashes| {
        let outputs = fixture.database.open_staged_outputs(&keys, hashes).unwrap();
        AppliedBlock::restore(&fixture.network.config, summary.clone(), outputs)
    };
    let shifted = ledger
        .to_output_chunk()
        .iter_outputs()
        .map(|(reference, position, output)| {
            let position = if position == get_position(3, 1) {
                get_position(3, 0)
            } else {
                position
            };
            (reference, [&position[..], output.bytes()].concat())
        })
        .collect_vec();
    let shifted = OutputChunk::default().replace_entries(
        shifted
            .iter()
            .map(|(reference, value)| (*reference, &value[..])),
    );
    let add_chunk = |hashes, chunk: OutputChunk| chunk.hash_outputs(hashes, 3).unwrap();
    assert!(
        restore_block(
            shifted
                .iter_chunks()
                .fold(summary.block.ledger().create_empty_hashes(), add_chunk)
        )
        .is_err()
    );

    let target = restore_block(hashes).unwrap();
    let extra = ChunkKey {
        hash: Default::default(),
        ..keys[0]
    };
    fixture.write_durably(&[Record::StageChunk(extra, vec![1].into())]);
    assert_eq!(fixture.database.get_staged_chunk(&extra), Ok(None));
    let import = SnapshotImport {
        base,
        links: Vec::new(),
        target: target.clone(),
        slot: 5,
    };
    fixture.write_durably(&[Record::SnapshotImport(import.into())]);
    assert_eq!(fixture.database.list_staged_chunks(), Ok(Vec::new()));
    assert!(
        target
            .ledger
            .iter_positioned_outputs()
            .eq(ledger.iter_positioned_outputs())
    );
}

#[test]
fn snapshot_changes_no_position_that_the_node_has_confirmed() {
    let (replayed, mut fixture, transactions, records) = create_stores();
    let Record::SnapshotImport(import) = &records[0] else {
        unreachable!()
    };
    // Only the outputs matter here. A state of protocol version 4 has the same hash with any positions.
    let outputs = replayed.tip.ledger.to_output_chunk();
    let entries = Vec::from_iter(outputs.iter_outputs().map(|(reference, _, output)| {
        (
            reference,
            [&get_position(0, 0)[..], output.bytes()].concat(),
        )
    }));
    let chunk = OutputChunk::default().replace_entries(
        entries
            .iter()
            .map(|(reference, value)| (*reference, &value[..])),
    );
    let key = ChunkKey {
        start: chunk.start(),
        end: None,
        hash: chunk.compute_hash(),
    };
    fixture.write_durably(&[Record::StageChunk(key, chunk.to_bytes().into())]);
    let table = (fixture
        .database
        .read()
        .unwrap()
        .tables
        .staged_chunks
        .clone())
    .open_table(&[key]);
    import.target.ledger.attach_table(table);
    fixture.write_durably(&records[..1]);
    let ledger = fixture.restart().confirmed.ledger.clone();
    let get_position_of =
        |index: usize| ledger.get_position(&transactions[index].id().get_output_reference(0));
    assert_eq!(
        [1, 7].map(get_position_of),
        [Some(get_position(1, 1)), Some(get_position(2, 0))]
    );
}
