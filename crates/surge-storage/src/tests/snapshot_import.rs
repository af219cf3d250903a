//! An import of a snapshot, a crash during it, and the indexing of the skipped blocks.

use surge_crypto::codec;
use surge_protocol::{BlockData, Store, testing::create_snapshot_import};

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
    fixture.database.prune_history(0).unwrap();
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
