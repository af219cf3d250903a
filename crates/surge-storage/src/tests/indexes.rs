//! The indexes of transactions and spends over a long history.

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

fn list_location_runs(database: &Database) -> Vec<u64> {
    let version = database.run_writer(|writer, _, _| Ok(writer.outputs.get_version()));
    version.unwrap().locations.list_numbers()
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
        let old_reader = fixture.database.read().unwrap();
        fixture.confirm_block(block);
        let (old_history, new_history) = history.split_at(history.len() - 7);
        check_locations(&old_reader, old_history);
        let id = new_history[0].0.id();
        assert_eq!(old_reader.get_transaction_location(&id).unwrap(), None);
        drop(old_reader);
        if height % 13 == 0 {
            fixture.restart();
        }
    }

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
        check_locations(&fixture.database.read().unwrap(), &history);
    }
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

/// Gives each block a run of its own, and waits until merges have replaced most of them.
fn confirm_and_merge(fixture: &mut Fixture, history: &mut History, block_count: usize) {
    for _ in 0..block_count {
        fixture.confirm_block(create_block(fixture, history));
        fixture.wait_for_outputs();
    }
    while list_location_runs(&fixture.database).len() > 8 {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
}

#[test]
fn reader_finds_locations_whose_runs_later_merges_delete() {
    let (mut fixture, mut history) = (Fixture::new(), History::new());
    confirm_and_merge(&mut fixture, &mut history, 3);
    let (reader, old_history) = (fixture.database.read().unwrap(), history.clone());
    let old_run = list_location_runs(&fixture.database)[0];
    confirm_and_merge(&mut fixture, &mut history, 20);
    assert!(!list_location_runs(&fixture.database).contains(&old_run));
    check_locations(&reader, &old_history);
}

#[test]
fn damaged_run_never_reports_a_transaction_as_absent() {
    let damages: [fn(&Path, Vec<u8>); 3] = [
        |path, _| std::fs::remove_file(path).unwrap(),
        |path, bytes| std::fs::write(path, &bytes[..bytes.len() / 2]).unwrap(),
        |path, mut bytes| {
            bytes[100] ^= 1;
            std::fs::write(path, bytes).unwrap();
        },
    ];
    for (index, damage_file) in damages.into_iter().enumerate() {
        let (mut fixture, mut history) = (Fixture::new(), History::new());
        confirm_and_merge(&mut fixture, &mut history, 2);
        let name = format!(
            "store/outputs/{}.run",
            list_location_runs(&fixture.database)[0]
        );
        let path = fixture.directory.path().join(name);
        fixture.database.close();
        damage_file(&path, std::fs::read(&path).unwrap());
        if fixture.restart().confirmed.height > 0 {
            let reader = fixture.database.read().unwrap();
            for (transaction, _) in &history {
                let result = reader.get_transaction_location(&transaction.id());
                assert!(!matches!(result, Ok(None)), "damage {index}");
            }
        }
        assert_eq!(fixture.restart().confirmed.height, 0, "damage {index}");
    }
}
