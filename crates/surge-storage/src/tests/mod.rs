//! The fixture of the store's tests.

mod backup_damage;
mod compaction;
mod damage;
pub mod directory_syncs;
mod eb_files;
mod history;
mod indexes;
mod journals;
mod legacy_backup;
mod maintenance;
mod outputs;
mod records;
mod replica;
mod script_outcomes;
mod snapshot_import;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use surge_consensus::testing::{BlockContent, TestNetwork};
use surge_consensus::{AppliedBlock, ChainRule, EbData};
use surge_core::{
    AdmissionStatus, Expiry, Object, Record, RecoveredState, SignedKind, testing::create_admission,
};
use surge_ledger::{Slot, VerifiedTransaction};
use tempfile::TempDir;

use crate::Database;

struct Fixture {
    network: TestNetwork,
    database: Database,
    tip: Arc<AppliedBlock>,
    directory: TempDir,
}

impl Fixture {
    fn new() -> Self {
        Self::with_network(TestNetwork::new(ChainRule::Pipelined, &[1_000]))
    }

    fn with_network(network: TestNetwork) -> Self {
        let directory = TempDir::new().unwrap();
        let (database, state) = open_database(&network, directory.path());
        Self {
            network,
            database,
            tip: state.confirmed,
            directory,
        }
    }

    fn restart(&mut self) -> RecoveredState {
        self.database.close();
        let (database, state) = open_database(&self.network, self.directory.path());
        self.database = database;
        state
    }

    fn write_durably(&self, records: &[Record]) {
        self.database.write(records).unwrap();
        self.database.sync().unwrap();
    }

    fn create_payments(
        &self,
        fund_indexes: std::ops::Range<usize>,
    ) -> Vec<Arc<VerifiedTransaction>> {
        fund_indexes
            .map(|index| self.network.create_payment(index))
            .collect()
    }

    fn confirm_block(&mut self, block: Arc<AppliedBlock>) {
        let object = Object::Body(block.hash, block.body.clone());
        self.database
            .write(&[
                Record::Header(block.header.clone().unwrap()),
                Record::Object {
                    object,
                    expiry_slot: block.slot,
                },
            ])
            .unwrap();
        self.write_durably(&[Record::Confirm(block.clone())]);
        self.tip = block;
    }

    fn confirm_transactions(&mut self, min_slot: Slot, transactions: &[Arc<VerifiedTransaction>]) {
        let content = BlockContent {
            min_slot,
            transactions: transactions.to_vec(),
            ..Default::default()
        };
        self.confirm_block(self.network.extend_chain(&self.tip, content));
    }

    /// Confirms an anchor and then a block that commits `endorsed` and carries `own`.
    fn confirm_endorser_block(
        &mut self,
        endorsed: &[Arc<VerifiedTransaction>],
        own: &[Arc<VerifiedTransaction>],
    ) -> Arc<EbData> {
        let data = self.network.create_endorser_block(self.tip.slot, endorsed);
        let bundles = data
            .bundles
            .iter()
            .map(|verified| Object::Bundle(verified.bundle.clone()));
        for object in bundles.chain([Object::Manifest(data.manifest.clone())]) {
            self.database
                .write(&[Record::Object {
                    object,
                    expiry_slot: self.tip.slot + 1_200,
                }])
                .unwrap();
        }
        for block in self.network.commit_endorser_block(&self.tip, &data, own) {
            self.confirm_block(block);
        }
        data
    }

    /// Waits until the runs have every confirmed block and every known position.
    fn wait_for_outputs(&self) {
        let gap = self.database.read().unwrap().get_history_gap().unwrap();
        let is_complete = |writer: &mut crate::writer::Writer, _: &_, _: &mut _| {
            writer.outputs.poll_tasks()?;
            writer.outputs.request_flush(writer.confirmed_height);
            let progress = writer.outputs.get_version().progress;
            Ok(progress.height == writer.confirmed_height
                && progress.unindexed_heights.min() == gap.first_height())
        };
        while !self.database.run_writer(is_complete).unwrap() {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
    }

    fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    /// Makes the next operation reopen the store, as a failed write or sync does.
    fn fail_operation(&self) {
        let error = crate::StorageError::Io(std::io::ErrorKind::StorageFull.into());
        let result = self.database.run_writer(|_, _, _| Err::<(), _>(error));
        result.unwrap_err();
    }

    fn get_pruned_height(&self) -> u64 {
        self.database.read().unwrap().get_pruned_height().unwrap()
    }

    fn flush_tables(&self) {
        for keyspace in self.database.read().unwrap().tables.all() {
            keyspace.rotate_memtable_and_wait().unwrap();
        }
    }
}

fn open_database(network: &TestNetwork, path: &Path) -> (Database, RecoveredState) {
    Database::open(path, &network.config, &network.genesis).unwrap()
}

fn create_expiry(is_final: bool) -> AdmissionStatus {
    AdmissionStatus::Expired(Expiry {
        reason: "an input is spent".into(),
        is_final,
    })
}

fn create_signed_record(kind: SignedKind, slot: Slot) -> Record {
    Record::Signed {
        kind,
        slot,
        bytes: Bytes::from_static(b"message"),
    }
}

/// Flips a bit of the first occurrence of `content` in each file below `root` but the journals.
fn damage_content(root: &Path, content: &[u8]) {
    let mut damaged_count = 0;
    for path in list_files(root).iter().map(|file| root.join(file)) {
        if path.extension().is_some_and(|extension| extension == "jnl") {
            continue;
        }
        let mut bytes = std::fs::read(&path).unwrap();
        if let Some(offset) = memchr::memmem::find(&bytes, content) {
            bytes[offset + content.len() / 2] ^= 1;
            std::fs::write(path, bytes).unwrap();
            damaged_count += 1;
        }
    }
    assert!(damaged_count > 0);
}

/// Returns the files below `root`, relative to it.
fn list_files(root: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(root)
        .sort_by_file_name()
        .into_iter()
        .map(Result::unwrap);
    entries
        .filter(|entry| entry.file_type().is_file())
        .map(|entry| entry.path().strip_prefix(root).unwrap().into())
        .collect()
}

fn copy_directory(source: &Path, destination: &Path) {
    for entry in walkdir::WalkDir::new(source)
        .into_iter()
        .map(Result::unwrap)
    {
        let path = destination.join(entry.path().strip_prefix(source).unwrap());
        if entry.file_type().is_dir() {
            std::fs::create_dir_all(path).unwrap();
        } else {
            std::fs::copy(entry.path(), path).unwrap();
        }
    }
}
