//! Opens the files of a pool that release 0.1.0 ran: disk format 2, genesis 1 and keys 1.
//!
//! The archive is one of two pools after 90 s of payments, a mint, a delegation and two replacements,
//! with a backup from just before it stopped. The constants are what its API reported then. The keys
//! belong to that chain alone. Never regenerate the archive with a newer program.

use super::*;

const GENESIS_HASH: &str = "4569596535c330eed1ab8049c43448bda21c8d7df5ba94e13b920f7a410953cb";
const CONFIRMED: (Height, &str) = (
    67,
    "66bad0868415fb01c1704ca4b8838352d362976049d79b6a141044f0558b9489",
);
const TIP: (Height, &str) = (
    73,
    "4feacbc3432adc137f4664155f98e9a0641779eee8bf26a5bd9c8f1c5ea57e04",
);
/// 86 pending, 83 included and one expired, but not finally.
const OPEN_ADMISSION_COUNT: usize = 170;
const PENDING_ID: &str = "88baca871e9eedc23243de171cad1dbd834a3027c80c42660f19e4220d0f9758";
const EXPIRED_ID: &str = "a6c85137f68ecb6f194535927ebe916385db2977f7705e8bc4210508c6227c66";
const FINALLY_EXPIRED_ID: &str = "24431308a76507fdd8137ed5772f91b3952e17f89e78da538a1b2b5595449399";

const RELEASE: Release = Release {
    archive: include_bytes!("0.1.0.tar.zst"),
    genesis_hash: GENESIS_HASH,
    confirmed: CONFIRMED,
    tip: TIP,
    epoch: 1,
    check_admissions,
};

fn check_admissions(database: &Database, state: &RecoveredState) {
    assert_eq!(state.admissions.len(), OPEN_ADMISSION_COUNT);
    let final_flags = [PENDING_ID, EXPIRED_ID, FINALLY_EXPIRED_ID].map(|id| {
        let admission = database
            .get_admission(&TransactionId(id.parse().unwrap()))
            .unwrap();
        match admission.unwrap().status {
            AdmissionStatus::Pending => None,
            AdmissionStatus::Expired(expiry) => Some(expiry.is_final),
        }
    });
    assert_eq!(final_flags, [None, Some(false), Some(true)]);
}

#[test]
fn released_data_directory_opens_whole_and_replays_from_genesis() {
    let node = ReleasedNode::unpack(RELEASE);
    let mut pool = read_keys(&node.config.keys_file).unwrap().pool.unwrap();
    // The second start reads what the first has migrated.
    for _ in 0..2 {
        let state = node.check_store(&node.config.data_directory);
        assert!(!state.committed_ebs.is_empty());
        pool.evolve_kes_key(&node.chain, state.confirmed.slot)
            .unwrap();
    }
}

#[test]
fn interrupted_migration_is_repeated() {
    let node = ReleasedNode::unpack(RELEASE);
    let path = &node.config.data_directory;
    let snapshot = std::fs::read(path.join("store/utxo")).unwrap();
    drop(Database::open(path, &node.chain, &node.genesis).unwrap());
    // The snapshot is deleted last, so any other new file may be incomplete.
    std::fs::write(path.join("store/utxo"), snapshot).unwrap();
    std::fs::write(path.join("store/outputs/0.run"), b"incomplete").unwrap();
    node.check_store(path);
    assert!(!path.join("store/utxo").exists());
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
fn refused_or_failed_migration_leaves_format_2() {
    let node = ReleasedNode::unpack(RELEASE);
    let path = &node.config.data_directory;
    let read_files =
        || ["format", "store/utxo"].map(|name| std::fs::read(path.join(name)).unwrap());
    let get_open_error = || Database::open(path, &node.chain, &node.genesis).err();
    let expected = read_files();

    // A sparse file, whose conversion would need 16 TiB.
    let snapshot = File::options()
        .write(true)
        .open(path.join("store/utxo"))
        .unwrap();
    snapshot.set_len(4 << 40).unwrap();
    assert!(matches!(
        get_open_error(),
        Some(StorageError::InsufficientSpace { .. })
    ));
    snapshot.set_len(expected[1].len() as u64).unwrap();
    assert!(read_files() == expected);

    // This makes the last write of the migration fail.
    std::fs::create_dir(path.join("format.tmp")).unwrap();
    assert!(matches!(get_open_error(), Some(StorageError::Io(_))));
    assert!(read_files() == expected);
    std::fs::remove_dir(path.join("format.tmp")).unwrap();
    node.check_store(path);
    assert_ne!(std::fs::read(path.join("format")).unwrap(), expected[0]);
}
