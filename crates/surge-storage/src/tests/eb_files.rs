//! The file of an EB as a part of its block's delta.

use std::fs;

use surge_core::Store;

use super::*;
use crate::restore_backup;

/// Returns a store that has the file of an EB, and the blocks that commit it.
fn store_eb_file() -> (Fixture, [Arc<AppliedBlock>; 2]) {
    let fixture = Fixture::new();
    let network = &fixture.network;
    let data = network.create_endorser_block(0, &fixture.create_payments(0..9));
    let blocks =
        network.commit_endorser_block(&fixture.tip, &data, &fixture.create_payments(9..11));
    fixture.write_durably(&Record::list_for_applied_block(&blocks[1]));
    let count_files = |writer: &mut crate::writer::Writer, _: &_, _: &mut _| {
        Ok(writer.committed_ebs.count_movable_files())
    };
    while fixture.database.run_writer(count_files).unwrap() == 0 {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    (fixture, blocks)
}

fn list_confirmed_files(root: &Path) -> Vec<PathBuf> {
    let entries = root.join("store/confirmed").read_dir().unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

fn check_store(fixture: &Fixture, path: &Path, expected: &AppliedBlock) {
    let (database, state) = open_database(&fixture.network, path);
    assert_eq!(state.confirmed.state_hash, expected.state_hash);
    assert!(state.confirmed.ledger.verify_outputs());
    for (id, index) in crate::indexing::iter_ids(expected).zip(0..) {
        assert_eq!(
            database
                .get_transaction_location(id)
                .unwrap()
                .unwrap()
                .index,
            index
        );
    }
}

#[test]
fn restart_and_backup_apply_the_moved_file_and_a_later_confirmation_deletes_it() {
    let (mut fixture, blocks) = store_eb_file();
    fixture.write_durably(&blocks.clone().map(Record::Confirm));
    assert_eq!(list_confirmed_files(fixture.directory.path()).len(), 1);
    let (mut backup, restored) = (Vec::new(), TempDir::new().unwrap());
    fixture
        .database
        .write_backup(&mut backup, || Ok(None))
        .unwrap();
    fixture.database.close();
    restore_backup(&backup[..], restored.path(), &fixture.network.config).unwrap();
    for directory in [&restored, &fixture.directory] {
        check_store(&fixture, directory.path(), &blocks[1]);
    }
    fixture.tip = fixture.restart().confirmed;
    fixture.confirm_transactions(0, &[]);
    fixture.database.close();
    assert!(list_confirmed_files(fixture.directory.path()).is_empty());
}

#[test]
fn confirmation_stores_the_diff_of_a_deleted_file() {
    let (fixture, blocks) = store_eb_file();
    fs::remove_dir_all(fixture.directory.path().join("store/committed")).unwrap();
    fixture.write_durably(&blocks.clone().map(Record::Confirm));
    fixture.database.close();
    check_store(&fixture, fixture.directory.path(), &blocks[1]);
}

#[test]
fn confirmation_is_repeated_after_a_crash_between_the_move_and_the_batch() {
    let (mut fixture, blocks) = store_eb_file();
    let ids = fixture
        .database
        .run_writer(|writer, _, _| writer.committed_ebs.confirm_ebs(&blocks[1]));
    assert_eq!(ids.unwrap(), [Some(blocks[1].endorser_blocks[0].id)]);
    assert_eq!(fixture.restart().confirmed.height, 0);
    fixture.write_durably(&blocks.clone().map(Record::Confirm));
    fixture.database.close();
    check_store(&fixture, fixture.directory.path(), &blocks[1]);
}

#[test]
fn damaged_file_of_a_delta_sets_the_store_aside() {
    let (fixture, blocks) = store_eb_file();
    fixture.write_durably(&blocks.map(Record::Confirm));
    fixture.database.close();
    let damages: [fn(&Path, Vec<u8>); 3] = [
        |path, _| fs::remove_file(path).unwrap(),
        |path, bytes| fs::write(path, &bytes[..bytes.len() - 1]).unwrap(),
        |path, mut bytes| {
            bytes[500] ^= 1;
            fs::write(path, bytes).unwrap();
        },
    ];
    for damage_file in damages {
        let copy = TempDir::new().unwrap();
        copy_directory(fixture.directory.path(), copy.path());
        let path = &list_confirmed_files(copy.path())[0];
        damage_file(path, fs::read(path).unwrap());
        check_store(&fixture, copy.path(), &fixture.network.genesis_block);
        assert!(copy.path().join("store.corrupt").exists());
    }
}
