//! Opens the files that each release wrote.

mod format_2;
mod format_3;
mod formats_4_and_5;

use std::{fs::File, path::Path, sync::Arc};

use surge_consensus::{
    AppliedBlock, ChainConfig, EbData, EbHash, EbInput, Genesis, Header, Height, apply_block,
    verify_bundles,
};
use surge_core::{AdmissionStatus, Object, ObjectKey, RecoveredState, Store};
use surge_ledger::{OutputKey, TransactionId};
use surge_node::{NodeConfig, read_json, read_keys};
use surge_storage::{Database, StorageError, restore_backup};
use tempfile::TempDir;

/// An archive of a pool's files, with what the API of its release reported.
struct Release {
    archive: &'static [u8],
    genesis_hash: &'static str,
    /// A height and its state hash.
    confirmed: (Height, &'static str),
    tip: (Height, &'static str),
    epoch: u64,
    check_admissions: fn(&Database, &RecoveredState),
}

struct ReleasedNode {
    release: Release,
    directory: TempDir,
    config: NodeConfig,
    genesis: Genesis,
    chain: Arc<ChainConfig>,
}

impl ReleasedNode {
    fn unpack(release: Release) -> Self {
        let directory = TempDir::new().unwrap();
        let decoder = zstd::Decoder::new(release.archive).unwrap();
        tar::Archive::new(decoder).unpack(&directory).unwrap();
        let config = NodeConfig::load(&directory.path().join("node-0/config.toml")).unwrap();
        let genesis: Genesis = read_json(&config.genesis_file).unwrap();
        let chain = genesis.build_config().unwrap();
        assert_eq!(chain.genesis_hash.to_string(), release.genesis_hash);
        Self {
            release,
            directory,
            config,
            genesis,
            chain,
        }
    }

    fn check_store(&self, path: &Path) -> RecoveredState {
        let (database, state) = Database::open(path, &self.chain, &self.genesis).unwrap();
        check_block(&state.confirmed, self.release.confirmed);
        (self.release.check_admissions)(&database, &state);
        assert!(state.last_signed_slot > Some(state.confirmed.slot));
        assert!(state.justified.is_some());
        assert!(state.finalized.as_ref().unwrap().link.source.height >= state.confirmed.height);

        let replayed = self.replay_history(&database);
        check_block(&replayed, self.release.confirmed);
        let stored_outputs = state.confirmed.ledger.iter_outputs();
        assert!(stored_outputs.eq(replayed.ledger.iter_outputs()));
        for (_, output) in replayed.ledger.iter_outputs() {
            let key = OutputKey::Address(output.address());
            let indexed = state.confirmed.ledger.iter_references(&key, false);
            assert!(indexed.eq(replayed.ledger.iter_references(&key, false)));
        }

        let mut child = state.confirmed.as_ref().into();
        for height in (0..state.confirmed.height).rev() {
            let parent = database.get_confirmed_block(height).unwrap().unwrap();
            assert!(parent.is_parent_of(&surge_core::ConfirmedBlock::to_link(&child).unwrap()));
            child = parent;
        }

        let mut blocks = vec![state.confirmed.clone()];
        for header in &state.headers {
            if let Some(parent) = blocks.iter().find(|block| block.hash == header.parent_hash) {
                blocks.push(self.apply_stored_block(&database, parent, header));
            }
        }
        check_block(blocks.last().unwrap(), self.release.tip);
        state
    }

    fn check_backup(&self) {
        let backup = File::open(self.directory.path().join("node.backup")).unwrap();
        let path = self.directory.path().join("restored");
        assert_eq!(
            restore_backup(backup, &path, &self.chain)
                .unwrap()
                .confirmed_height,
            self.release.confirmed.0
        );
        self.check_store(&path);
    }

    fn check_replica(&self) {
        let path = &self.config.data_directory;
        std::fs::remove_dir_all(path.join("store")).unwrap();
        let (database, state) = Database::open(path, &self.chain, &self.genesis).unwrap();
        (self.release.check_admissions)(&database, &state);
    }

    fn replay_history(&self, database: &Database) -> Arc<AppliedBlock> {
        let mut block = self.genesis.build_block(&self.chain).unwrap();
        let mut eb_count = 0;
        while let Some(stored) = database.get_confirmed_block(block.height + 1).unwrap() {
            block = self.apply_stored_block(database, &block, &stored.header.unwrap());
            assert_eq!(block.state_hash, stored.state_hash);
            let ids = block.diffs().flat_map(|diff| diff.transaction_ids());
            for (id, index) in ids.zip(0..) {
                let location = database.get_transaction_location(id).unwrap().unwrap();
                assert_eq!((location.height, location.index), (block.height, index));
            }
            eb_count += block.endorser_blocks.len();
        }
        assert!(eb_count > 0);
        assert_eq!(block.praos.context().epoch, self.release.epoch);
        block
    }

    fn apply_stored_block(
        &self,
        database: &Database,
        parent: &AppliedBlock,
        header: &Header,
    ) -> Arc<AppliedBlock> {
        let Some(Object::Body(_, body)) = database
            .get_object(&ObjectKey::Body(header.hash()))
            .unwrap()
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
        let Some(Object::Manifest(manifest)) =
            database.get_object(&ObjectKey::Manifest(hash)).unwrap()
        else {
            panic!("manifest {hash} is missing");
        };
        let bundles = manifest.entries().iter().map(|entry| {
            match database
                .get_object(&ObjectKey::Bundle(entry.bundle))
                .unwrap()
            {
                Some(Object::Bundle(bundle)) => bundle,
                _ => panic!("bundle {} is missing", entry.bundle),
            }
        });
        let results = verify_bundles(&self.chain, &Vec::from_iter(bundles));
        let bundles = results.into_iter().map(Result::unwrap).collect();
        EbInput::Data(Arc::new(EbData::from_manifest(manifest, bundles)))
    }
}

fn check_block(block: &AppliedBlock, expected: (Height, &str)) {
    assert_eq!((block.height, &*block.state_hash.to_string()), expected);
}
