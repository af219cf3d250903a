//! Opens the files of a pool that commit 2b63fc7 ran: disk format 3 and protocol version 2.
//!
//! The archive is one of two pools after 85 s of payments and of scripts that succeed and fail, with a
//! backup from just before it stopped. It has a history index, and retains 12 blocks. The keys belong
//! to that chain alone. Never regenerate the archive with a newer program.

use surge_node::SigningRecordFile;
use surge_storage::HistoryIndex;

use super::*;

const RELEASE: Release = Release {
    archive: include_bytes!("2b63fc7.tar.zst"),
    genesis_hash: "08a1c8c927822daffea70aa748d57e14a21409b4be1f4c5919b11c0e994adf8b",
    confirmed: (
        28,
        "fcef7c4ae57fd8e10255689cc9e26558d17479b0862eb43838b31e01602fea3a",
    ),
    tip: (
        34,
        "70201b5fca2caa21734c5affde6d8bf6d58bfc33cc13da30fb8d5032122e2e52",
    ),
    epoch: 0,
    check_admissions,
};
const PENDING_ID: &str = "00546ce86c59a1b1ad84a6e7e8579ef8dc75d080d5853066a9da60f8b5e74106";

fn check_admissions(_: &Database, state: &RecoveredState) {
    let admissions = state
        .admissions
        .iter()
        .map(|admission| (admission.id.to_string(), &admission.status));
    assert_eq!(
        Vec::from_iter(admissions),
        [(PENDING_ID.into(), &AdmissionStatus::Pending)]
    );
}

#[test]
fn released_data_directory_opens_whole_and_replays_from_genesis() {
    let node = ReleasedNode::unpack(RELEASE);
    let path = &node.config.data_directory;
    let state = node.check_store(path);
    let mut pool = read_keys(&node.config.keys_file).unwrap().pool.unwrap();
    pool.evolve_kes_key(&node.chain, state.confirmed.slot)
        .unwrap();
    let record = SigningRecordFile::new(&node.config, &node.chain).read_record();
    assert!(record.unwrap() != Default::default());
    let index = HistoryIndex::open(&path.join("history")).unwrap();
    let range = index.get_range().unwrap().unwrap();
    assert_eq!((range.base_height, range.height), (0, RELEASE.confirmed.0));
}

#[test]
fn released_backup_restores_whole() {
    ReleasedNode::unpack(RELEASE).check_backup();
}

#[test]
fn released_replica_keeps_the_admissions_of_a_lost_store() {
    ReleasedNode::unpack(RELEASE).check_replica();
}

#[test]
fn failed_migration_leaves_format_3_and_an_interrupted_one_is_repeated() {
    let [node, other] = [RELEASE; 2].map(ReleasedNode::unpack);
    let path = &node.config.data_directory;
    let read_files =
        || ["format", "store/outputs/manifest"].map(|name| std::fs::read(path.join(name)).unwrap());
    let expected = read_files();
    // This makes the replacement of the format file fail, once the new runs are durable.
    std::fs::create_dir(path.join("format.tmp")).unwrap();
    let result = Database::open(path, &node.chain, &node.genesis);
    assert!(matches!(result, Err(StorageError::Io(_))));
    assert!(read_files() == expected);
    std::fs::remove_dir(path.join("format.tmp")).unwrap();
    // The second start reads what the first has migrated.
    for _ in 0..2 {
        node.check_store(path);
    }
    assert_ne!(read_files()[0], expected[0]);

    // A crash between the format file and the manifest.
    let other_path = &other.config.data_directory;
    std::fs::copy(path.join("format"), other_path.join("format")).unwrap();
    other.check_store(other_path);
}

/// The program of format 4 would take a state of protocol version 4 for a corrupt one.
#[test]
fn start_raises_format_4_to_6() {
    use surge_crypto::{Hash32, codec};

    let node = ReleasedNode::unpack(RELEASE);
    let path = &node.config.data_directory;
    node.check_store(path);
    let encode_format = |version: u32| {
        let genesis_hash: Hash32 = RELEASE.genesis_hash.parse().unwrap();
        let checksum = Hash32::digest(&codec::encode(&(version, genesis_hash)));
        codec::encode(&(version, genesis_hash, checksum))
    };
    std::fs::write(path.join("format"), encode_format(4)).unwrap();
    node.check_store(path);
    assert_eq!(
        std::fs::read(path.join("format")).unwrap(),
        encode_format(6)
    );
}
