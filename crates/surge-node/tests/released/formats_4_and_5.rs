//! Opens the files of pools that commits d9f89c1 (disk format 4, protocol version 3) and 7a509e5
//! (disk format 5, protocol version 4) ran.
//!
//! `audit/record_release.py` wrote both archives. Each is one of eight pools, with confirmed and
//! unconfirmed endorser blocks, a failed script, a pending payment, a history index and a backup. The keys belong to
//! that chain alone. Never regenerate an archive with a newer program.

use std::collections::BTreeMap;

use surge_node::SigningRecordFile;
use surge_storage::HistoryIndex;

use super::*;

const RELEASES: [Release; 2] = [
    Release {
        archive: include_bytes!("d9f89c1.tar.zst"),
        genesis_hash: "a356daca9b6c9ca1a0b98a0a44fdc7618a4a51daaf6be8dd119a5286615ec614",
        confirmed: (
            19,
            "ded0a194cbc5a598c1f50c0739245fd944e16472b4143803bf5496a5b2346720",
        ),
        tip: (
            30,
            "7809f799a693911c829727905b5e3803f2a1b54b562f29d2a6dcd6f649cd907c",
        ),
        epoch: 1,
        check_admissions,
    },
    Release {
        archive: include_bytes!("7a509e5.tar.zst"),
        genesis_hash: "2485aa20e1dc937fbe2cd1ceaa716f8edc196c9b2a4de30680aea0c5484fbec6",
        confirmed: (
            22,
            "516ecf26af04663e987133b40e7704b18577c2ef2ac985e95b7539ebf211277e",
        ),
        tip: (
            28,
            "5fcca2ca6792a6ebd6a527071ba39c244a278960ee28996bae29d3059376c442",
        ),
        epoch: 1,
        check_admissions,
    },
];

/// One admission is pending, and 200 are in unconfirmed blocks.
fn check_admissions(_: &Database, state: &RecoveredState) {
    let statuses = state.admissions.iter().map(|admission| &admission.status);
    assert_eq!(Vec::from_iter(statuses), [&AdmissionStatus::Pending; 201]);
}

#[test]
fn released_data_directory_opens_whole_and_replays_from_genesis() {
    for node in RELEASES.map(ReleasedNode::unpack) {
        let path = &node.config.data_directory;
        let mut pool = read_keys(&node.config.keys_file).unwrap().pool.unwrap();
        // The second start reads what the first has migrated.
        for _ in 0..2 {
            let state = node.check_store(path);
            assert!(!state.committed_ebs.is_empty());
            pool.evolve_kes_key(&node.chain, state.confirmed.slot)
                .unwrap();
        }
        let record = SigningRecordFile::new(&node.config, &node.chain).read_record();
        assert!(record.unwrap() != Default::default());
        let index = HistoryIndex::open(&path.join("history")).unwrap();
        let range = index.get_range().unwrap().unwrap();
        assert_eq!(
            (range.base_height, range.height),
            (0, node.release.confirmed.0)
        );
    }
}

#[test]
fn released_store_has_every_transaction_that_its_api_reported() {
    for node in RELEASES.map(ReleasedNode::unpack) {
        let statuses: BTreeMap<String, String> =
            read_json(&node.directory.path().join("statuses.json")).unwrap();
        assert_eq!(statuses.len(), 403);
        let path = &node.config.data_directory;
        let (database, state) = Database::open(path, &node.chain, &node.genesis).unwrap();
        for (id, status) in statuses {
            let id = TransactionId(id.parse().unwrap());
            let is_open = matches!(status.as_str(), "pending" | "included");
            let is_admitted = state.admissions.iter().any(|admission| admission.id == id);
            let is_confirmed = database.get_transaction_location(&id).unwrap().is_some();
            assert_eq!((is_admitted, is_confirmed), (is_open, !is_open), "{id}");
        }
    }
}

#[test]
fn released_backup_restores_whole() {
    for node in RELEASES.map(ReleasedNode::unpack) {
        node.check_backup();
    }
}

#[test]
fn released_replica_keeps_the_admissions_of_a_lost_store() {
    for node in RELEASES.map(ReleasedNode::unpack) {
        node.check_replica();
    }
}
