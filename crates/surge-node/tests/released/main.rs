//! Opens the files of a pool that release 0.1.0 ran: disk format 2, genesis 1 and keys 1.
//!
//! The archive is one of two pools after 90 s of payments, a mint, a delegation and two replacements,
//! with a backup from just before it stopped. The constants are what its API reported then. The keys
//! belong to that chain alone. Never regenerate the archive with a newer program.

use std::{fs::File, path::Path, sync::Arc};

use surge_consensus::{
    AppliedBlock, ChainConfig, EbData, EbHash, EbInput, Genesis, Header, Height, apply_block,
    verify_bundles,
};
use surge_ledger::{OutputKey, TransactionId};
use surge_node::{NodeConfig, read_json, read_keys};
use surge_protocol::{AdmissionStatus, Object, ObjectKey, RecoveredState, Store};
use surge_storage::{Database, restore_backup};
use tempfile::TempDir;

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

struct ReleasedNode {
    directory: TempDir,
    config: NodeConfig,
    genesis: Genesis,
    chain: Arc<ChainConfig>,
}

impl ReleasedNode {
    fn unpack() -> Self {
        let directory = TempDir::new().unwrap();
        let decoder = zstd::Decoder::new(&include_bytes!("0.1.0.tar.zst")[..]).unwrap();
        tar::Archive::new(decoder).unpack(&directory).unwrap();
        let config = NodeConfig::load(&directory.path().join("node-0/config.toml")).unwrap();
        let genesis: Genesis = read_json(&config.genesis_file).unwrap();
        let chain = genesis.build_config().unwrap();
        assert_eq!(chain.genesis_hash.to_string(), GENESIS_HASH);
        Self {
            directory,
            config,
            genesis,
            chain,
        }
    }

    fn check_store(&self, path: &Path) -> RecoveredState {
        let (database, state) = Database::open(path, &self.chain, &self.genesis).unwrap();
        check_block(&state.confirmed, CONFIRMED);
        check_admissions(&database, &state);
        assert!(state.last_signed_slot > Some(state.confirmed.slot));
        assert!(state.justified.is_some());
        assert!(state.finalized.as_ref().unwrap().link.source.height >= CONFIRMED.0);

        let replayed = self.replay_history(&database);
        check_block(&replayed, CONFIRMED);
        let stored_outputs = state.confirmed.ledger.iter_outputs();
        assert!(stored_outputs.eq(replayed.ledger.iter_outputs()));
        for (_, output) in replayed.ledger.iter_outputs() {
            let key = OutputKey::Address(output.address());
            let indexed = state.confirmed.ledger.iter_references(&key, false);
            assert!(indexed.eq(replayed.ledger.iter_references(&key, false)));
        }

        let mut blocks = vec![state.confirmed.clone()];
        for header in &state.headers {
            if let Some(parent) = blocks.iter().find(|block| block.hash == header.parent_hash) {
                blocks.push(self.apply_stored_block(&database, parent, header));
            }
        }
        check_block(blocks.last().unwrap(), TIP);
        state
    }

    fn replay_history(&self, database: &Database) -> Arc<AppliedBlock> {
        let mut block = self.genesis.build_block(&self.chain).unwrap();
        let mut eb_count = 0;
        while let Some(stored) = database.get_confirmed_block(block.height + 1) {
            block = self.apply_stored_block(database, &block, &stored.header.unwrap());
            assert_eq!(block.state_hash, stored.state_hash);
            let ids = block.diffs().flat_map(|diff| diff.transaction_ids());
            for (id, index) in ids.zip(0..) {
                let location = database.get_transaction_location(id).unwrap();
                assert_eq!((location.height, location.index), (block.height, index));
            }
            eb_count += block.endorser_blocks.len();
        }
        assert!(eb_count > 0);
        assert_eq!(block.praos.context().epoch, 1);
        block
    }

    fn apply_stored_block(
        &self,
        database: &Database,
        parent: &AppliedBlock,
        header: &Header,
    ) -> Arc<AppliedBlock> {
        let Some(Object::Body(_, body)) = database.get_object(&ObjectKey::Body(header.hash()))
        else {
            panic!("the body at height {} is missing", header.height);
        };
        let hashes = body
            .commits()
            .iter()
            .map(|commit| commit.announcement.proposal.eb.hash);
        let inputs = Vec::from_iter(hashes.map(|hash| self.read_endorser_block(database, hash)));
        apply_block(&self.chain, parent, header, &body, &inputs).unwrap()
    }

    fn read_endorser_block(&self, database: &Database, hash: EbHash) -> EbInput {
        let Some(Object::Manifest(manifest)) = database.get_object(&ObjectKey::Manifest(hash))
        else {
            panic!("manifest {hash} is missing");
        };
        let bundles = manifest.entries().iter().map(|entry| {
            match database.get_object(&ObjectKey::Bundle(entry.bundle)) {
                Some(Object::Bundle(bundle)) => bundle,
                _ => panic!("bundle {} is missing", entry.bundle),
            }
        });
        let results = verify_bundles(&self.chain, &Vec::from_iter(bundles));
        let bundles = results.into_iter().map(Result::unwrap).collect();
        EbInput::Data(Arc::new(EbData { manifest, bundles }))
    }
}

fn check_block(block: &AppliedBlock, expected: (Height, &str)) {
    assert_eq!((block.height, &*block.state_hash.to_string()), expected);
}

fn check_admissions(database: &Database, state: &RecoveredState) {
    assert_eq!(state.admissions.len(), OPEN_ADMISSION_COUNT);
    let final_flags = [PENDING_ID, EXPIRED_ID, FINALLY_EXPIRED_ID].map(|id| {
        let admission = database.get_admission(&TransactionId(id.parse().unwrap()));
        match admission.unwrap().status {
            AdmissionStatus::Pending => None,
            AdmissionStatus::Expired(expiry) => Some(expiry.is_final),
        }
    });
    assert_eq!(final_flags, [None, Some(false), Some(true)]);
}

#[test]
fn released_data_directory_opens_whole_and_replays_from_genesis() {
    let node = ReleasedNode::unpack();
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
    let node = ReleasedNode::unpack();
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
    let node = ReleasedNode::unpack();
    let backup = File::open(node.directory.path().join("node.backup")).unwrap();
    let path = node.directory.path().join("restored");
    assert_eq!(
        restore_backup(backup, &path, &node.chain).unwrap(),
        CONFIRMED.0
    );
    node.check_store(&path);
}

#[test]
fn released_replica_keeps_the_admissions_of_a_lost_store() {
    let node = ReleasedNode::unpack();
    let path = &node.config.data_directory;
    std::fs::remove_dir_all(path.join("store")).unwrap();
    let (database, state) = Database::open(path, &node.chain, &node.genesis).unwrap();
    check_admissions(&database, &state);
}
