//! A directory entry is durable only if it existed at a sync of its directory.

use std::cell::RefCell;
use std::fs;

use super::*;

thread_local! {
    static SYNCED_ENTRIES: RefCell<Vec<PathBuf>> = RefCell::default();
}

pub fn record_sync(directory: &Path) {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    SYNCED_ENTRIES.with_borrow_mut(|synced| synced.extend(entries.map(|entry| entry.path())));
}

#[track_caller]
fn assert_synced(suffix: &str) {
    let is_synced =
        SYNCED_ENTRIES.with_borrow(|synced| synced.iter().any(|path| path.ends_with(suffix)));
    assert!(is_synced, "no sync covered the entry {suffix}");
}

#[test]
fn new_keyspaces_are_durable_before_the_first_write() {
    let fixture = Fixture::new();
    let _index = fixture.database.open_history_index(None).unwrap();
    let reader = fixture.database.read().unwrap();
    for number in 1..=reader.tables.all().len() {
        assert_synced(&format!("tables/keyspaces/{number}"));
    }
    for entry in [
        "replica",
        "replica/keyspaces/2",
        "history",
        "history/keyspaces/1",
    ] {
        assert_synced(entry);
    }
}

#[test]
fn start_syncs_the_current_versions_before_it_deletes_older_files() {
    let mut fixture = Fixture::new();
    fixture.database.close();
    let obsolete_files = ["store/outputs/999", "store/tables/keyspaces/1/v999"];
    for file in obsolete_files {
        fs::write(fixture.get_path(file), []).unwrap();
    }
    fixture.restart();
    for file in obsolete_files {
        assert!(!fixture.get_path(file).exists());
        assert_synced(file);
    }
}

#[test]
fn every_new_ancestor_of_the_data_directory_is_durable() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    open_database(&fixture.network, &directory.path().join("nodes/first/data"));
    for entry in ["nodes", "nodes/first", "nodes/first/data"] {
        assert_synced(entry);
    }
}
