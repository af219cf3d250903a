//! The indexes of transactions and spends over a long history. In tests, a generation has 8 entries.

use super::*;
use crate::restore_backup;

/// A chain of transactions, each with the height of its block.
type History = Vec<(Arc<VerifiedTransaction>, u64)>;

/// Returns a block that extends `history` by seven transactions.
fn create_block(fixture: &Fixture, history: &mut History) -> Arc<AppliedBlock> {
    let mut content = BlockContent::default();
    for _ in 0..7 {
        let transaction = match history.last() {
            Some((parent, _)) if !history.len().is_multiple_of(50) => {
                fixture.network.create_child(parent)
            }
            _ => fixture.network.create_payment(history.len() / 50),
        };
        history.push((transaction.clone(), fixture.tip.height + 1));
        content.transactions.push(transaction);
    }
    fixture.network.extend_chain(&fixture.tip, content)
}

fn wait_for_merge(database: &Database) {
    let result = database.run_writer(|writer, _, _| {
        writer.locations.join_merge_task();
        Ok(())
    });
    result.unwrap();
}

fn check_locations(reader: &crate::Reader, history: &[(Arc<VerifiedTransaction>, u64)]) {
    for (position, (transaction, height)) in (0..).zip(history) {
        let mut id = transaction.id();
        let location = reader.get_transaction_location(&id).unwrap().unwrap();
        assert_eq!((location.height, location.index), (*height, position % 7));
        id.0.0[31] ^= 1;
        assert_eq!(reader.get_transaction_location(&id).unwrap(), None);
    }
}

#[test]
fn locations_survive_merges_restarts_and_a_backup() {
    let (mut fixture, mut history) = (Fixture::new(), History::new());
    for height in 1..=150 {
        let block = create_block(&fixture, &mut history);
        if height % 13 == 0 {
            // The restart discards the running merge step, and these ids are indexed twice.
            fixture.write_durably(&[Record::PrepareConfirm {
                block: block.clone(),
                transaction_count: 6,
            }]);
            fixture.restart();
        }
        let old_reader = fixture.database.read().unwrap();
        fixture.confirm_block(block);
        wait_for_merge(&fixture.database);
        check_locations(&old_reader, &history[..history.len() - 7]);
    }
    let reader = fixture.database.read().unwrap();
    let merged = &reader.tables.merged_transactions;
    let tiers = merged.iter().map(|entry| entry.key().unwrap()[4]);
    assert_eq!(tiers.max(), Some(3));
    assert!(merged.len().unwrap() < history.len() * 5 / 4);

    let (mut backup, directory) = (Vec::new(), TempDir::new().unwrap());
    fixture
        .database
        .write_backup(&mut backup, || Ok(None))
        .unwrap();
    restore_backup(&backup[..], directory.path(), &fixture.network.config).unwrap();
    let _original_directory = std::mem::replace(&mut fixture.directory, directory);
    fixture.restart();
    for _ in 0..12 {
        fixture.confirm_block(create_block(&fixture, &mut history));
        fixture.flush_tables();
        wait_for_merge(&fixture.database);
        check_locations(&fixture.database.read().unwrap(), &history);
    }
    let reader = fixture.database.read().unwrap();
    assert!(reader.tables.merged_transactions.len().unwrap() > history.len() * 3 / 4);
}

#[test]
fn spender_is_found_from_any_earlier_height() {
    let (mut fixture, mut history) = (Fixture::new(), History::new());
    for _ in 0..6 {
        fixture.confirm_block(create_block(&fixture, &mut history));
    }
    let reader = fixture.database.read().unwrap();
    for [(parent, _), (_, spend_height)] in history.array_windows() {
        for min_height in 0..8 {
            let spenders = reader.find_spenders(&parent.id(), min_height, 2).unwrap();
            let actual = Vec::from_iter(spenders.iter().map(|(_, location)| location.height));
            let expected = (min_height <= *spend_height).then_some(*spend_height);
            assert_eq!(actual, Vec::from_iter(expected));
        }
    }
}

fn confirm_and_merge(fixture: &mut Fixture, history: &mut History, block_count: usize) {
    for _ in 0..block_count {
        fixture.confirm_block(create_block(fixture, history));
        fixture.flush_tables();
        wait_for_merge(&fixture.database);
    }
}

#[test]
fn reader_keeps_the_slices_that_later_merges_delete() {
    let (mut fixture, mut history) = (Fixture::new(), History::new());
    confirm_and_merge(&mut fixture, &mut history, 8);
    let (reader, old_history) = (fixture.database.read().unwrap(), history.clone());
    let count_entries = || {
        let keyspaces = reader.tables.iter_with_merged();
        Vec::from_iter(keyspaces.map(|keyspace| reader.scan_prefix(keyspace, []).count()))
    };
    let expected_counts = count_entries();
    confirm_and_merge(&mut fixture, &mut history, 20);
    check_locations(&reader, &old_history);
    assert_eq!(count_entries(), expected_counts);
}

#[test]
fn damaged_merged_tables_never_report_a_transaction_as_absent() {
    fn list_tables(path: &Path) -> impl Iterator<Item = std::path::PathBuf> {
        let entries = std::fs::read_dir(path.join("tables")).unwrap();
        entries.map(|entry| entry.unwrap().path())
    }
    let damages: [fn(&Path); 4] = [
        |path| list_tables(path).for_each(|table| std::fs::remove_file(table).unwrap()),
        |path| {
            for table in list_tables(path) {
                let mut bytes = std::fs::read(&table).unwrap();
                bytes[100] ^= 1;
                std::fs::write(table, bytes).unwrap();
            }
        },
        |path| std::fs::remove_file(path.join("current")).unwrap(),
        |path| std::fs::remove_dir_all(path).unwrap(),
    ];
    for (index, damage_keyspace) in damages.into_iter().enumerate() {
        let (mut fixture, mut history) = (Fixture::new(), History::new());
        confirm_and_merge(&mut fixture, &mut history, 10);
        let reader = fixture.database.read().unwrap();
        let path = reader.tables.merged_transactions.path().to_owned();
        drop(reader);
        fixture.database.close();
        damage_keyspace(&path);
        let is_rebuilt = fixture.restart().confirmed.height == 0;
        let reader = fixture.database.read().unwrap();
        let result = reader.get_transaction_location(&history[0].0.id());
        assert!(is_rebuilt || result.is_err(), "damage {index}: {result:?}");
    }
}
