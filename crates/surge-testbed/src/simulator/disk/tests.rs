//! The conformance suite of [`Store`]: every assertion runs on the node's database, the simulator's
//! disk and the in-memory store of the protocol's tests.

use std::fmt::Debug;

use surge_consensus::{
    ChainRule, EbData,
    testing::{BlockContent, TestNetwork},
};
use surge_core::{
    AdmissionStatus, Expiry,
    testing::{MemoryStore, create_admission, create_finality_proof, create_snapshot_import},
};
use surge_ledger::VerifiedTransaction;
use surge_storage::Database;
use tempfile::TempDir;

use super::*;

struct Stores {
    network: TestNetwork,
    database: Database,
    disk: Disk,
    memory: MemoryStore,
    /// `blocks[1]` commits `data`, which has the first two, and has the third in its body.
    payments: [Arc<VerifiedTransaction>; 6],
    data: Arc<EbData>,
    blocks: [Arc<AppliedBlock>; 2],
    directory: TempDir,
}

impl Stores {
    fn new() -> Self {
        let network = TestNetwork::new(ChainRule::Pipelined, &[1_000]);
        let directory = TempDir::new().unwrap();
        let (database, _) =
            Database::open(directory.path(), &network.config, &network.genesis).unwrap();
        let disk = Disk::new(Arc::default(), network.genesis_block.clone());
        let payments: [_; 6] = std::array::from_fn(|index| network.create_payment(index));
        let data = network.create_endorser_block(0, &payments[..2]);
        let blocks = network.commit_endorser_block(&network.genesis_block, &data, &payments[2..3]);
        for block in &blocks {
            disk.archive.insert_adopted_block(block.clone());
        }
        Self {
            network,
            database,
            disk,
            memory: MemoryStore::default(),
            payments,
            data,
            blocks,
            directory,
        }
    }

    fn write_records(&mut self, records: impl IntoIterator<Item = Record>) {
        for record in records {
            self.database.write(std::slice::from_ref(&record)).unwrap();
            self.disk.apply_record(record.clone());
            self.memory.write_records(vec![record]);
        }
        self.database.sync().unwrap();
    }

    #[track_caller]
    fn assert_reads<T: Debug + PartialEq>(
        &self,
        read_store: impl Fn(&dyn Store) -> T,
        expected: T,
    ) {
        assert_eq!(read_store(&self.database), expected, "Database");
        assert_eq!(read_store(&self.disk), expected, "Disk");
        assert_eq!(read_store(&self.memory), expected, "MemoryStore");
    }

    #[track_caller]
    fn assert_indexed(&self, is_indexed: bool) {
        for (payment, index) in self.payments.iter().zip(0..) {
            let expected =
                (is_indexed && index < 3).then_some(TransactionLocation { height: 2, index });
            self.assert_reads(
                |store| store.get_transaction_location(&payment.id()).unwrap(),
                expected,
            );
        }
    }

    #[track_caller]
    fn assert_statuses(&self, expected: [Option<AdmissionStatus>; 6]) {
        let ids = self.payments.each_ref().map(|payment| payment.id());
        self.assert_reads(
            |store| ids.map(|id| Some(store.get_admission(&id).unwrap()?.status)),
            expected,
        );
    }

    /// Checks that a simulated node starts from the same state as a real one.
    fn assert_equal_recovery(self) {
        self.database.close();
        let (_, actual) = Database::open(
            self.directory.path(),
            &self.network.config,
            &self.network.genesis,
        )
        .unwrap();
        let [actual, simulated] = [actual, self.disk.recover_state()].map(|state| {
            codec::encode(&(
                state.confirmed.state_hash,
                state.headers,
                Vec::from_iter(state.committed_ebs.keys()),
                state.admissions,
                [state.justified, state.finalized],
                state.backfill_heights,
                state.history_gap,
            ))
        });
        assert_eq!(actual, simulated);
    }
}

#[test]
fn transactions_become_visible_with_their_block() {
    let mut stores = Stores::new();
    let [parent, block] = stores.blocks.clone();
    stores.write_records([Record::Confirm(parent)]);
    let get_count =
        |store: &dyn Store| Some(store.get_confirmed_block(2).unwrap()?.transaction_count);
    stores.assert_indexed(false);
    stores.assert_reads(get_count, None);
    stores.write_records([Record::Confirm(block)]);
    stores.assert_indexed(true);
    stores.assert_reads(get_count, Some(3));
    stores.assert_equal_recovery();
}

#[test]
fn unconfirmed_blocks_and_checkpoints_are_recovered() {
    let mut stores = Stores::new();
    let blocks = stores.blocks.clone();
    stores.write_records(
        blocks
            .iter()
            .flat_map(|block| Record::list_for_applied_block(block)),
    );
    let [new, old, justified] =
        [300, 5, 301].map(|height| create_finality_proof(&stores.network, height));
    stores.write_records([
        Record::Confirm(blocks[0].clone()),
        Record::Finalized(new),
        Record::Finalized(old),
        Record::Justified(justified),
    ]);
    stores.assert_reads(
        |store| {
            [4, 5, 299, 301].map(|height| {
                Some(
                    store
                        .get_finality_proof(height)
                        .unwrap()?
                        .link
                        .source
                        .height,
                )
            })
        },
        [None, Some(5), Some(5), Some(300)],
    );
    stores.assert_equal_recovery();
}

#[test]
fn admission_ends_confirmed_or_finally_expired() {
    let mut stores = Stores::new();
    let payments = stores.payments.clone();
    let [expired, finally_expired] = [false, true].map(|is_final| {
        AdmissionStatus::Expired(Expiry {
            reason: "an input is spent".into(),
            is_final,
        })
    });
    stores.write_records(
        payments
            .iter()
            .map(|payment| create_admission(payment, AdmissionStatus::Pending)),
    );
    stores.write_records([1, 4].map(|index| create_admission(&payments[index], expired.clone())));
    stores.write_records(stores.blocks.clone().map(Record::Confirm));
    stores.write_records(
        [0, 5].map(|index| create_admission(&payments[index], finally_expired.clone())),
    );
    stores.assert_statuses([
        None,
        None,
        None,
        Some(AdmissionStatus::Pending),
        Some(expired),
        Some(finally_expired),
    ]);
    stores.assert_equal_recovery();
}

#[test]
fn skipped_blocks_are_indexed_in_order() {
    let mut stores = Stores::new();
    let import = create_snapshot_import(
        &stores.network.config,
        &stores.network.genesis_block,
        &stores.blocks,
    );
    let admission = create_admission(&stores.payments[0], AdmissionStatus::Pending);
    stores.write_records([admission, Record::SnapshotImport(import)]);
    for block in stores.blocks.clone() {
        stores.assert_indexed(false);
        stores.assert_statuses([Some(AdmissionStatus::Pending), None, None, None, None, None]);
        stores.assert_reads(
            |store| store.get_history_gap().unwrap().first_height(),
            Some(block.height),
        );
        stores.assert_reads(
            |store| Some(store.get_confirmed_block(block.height).unwrap()?.state_hash),
            Some(block.state_hash),
        );
        stores.write_records([Record::IndexSnapshotBlock(BlockData {
            is_void: false,
            height: block.height,
            body: block.body.clone(),
            endorser_blocks: vec![stores.data.clone(); block.endorser_blocks.len()],
        })]);
    }
    stores.assert_indexed(true);
    stores.assert_statuses(Default::default());
    stores.assert_reads(|store| store.has_complete_index().unwrap(), true);
    stores.assert_equal_recovery();
}

#[test]
fn only_unreferenced_objects_expire() {
    let mut stores = Stores::new();
    let committed = Object::Bundle(stores.data.bundles[0].bundle.clone());
    let [short, extended, permanent] = [3, 4, 5].map(|index| {
        Object::Bundle(
            stores
                .network
                .create_bundle(0, &stores.payments[index..=index])
                .bundle
                .clone(),
        )
    });
    let create_record = |(object, expiry_slot): (&Object, Slot)| Record::Object {
        object: object.clone(),
        expiry_slot,
    };
    stores.write_records(
        [
            (&committed, 2_000),
            (&short, 2_000),
            (&extended, 5_000),
            (&permanent, NO_EXPIRY_SLOT),
        ]
        .map(create_record),
    );
    stores.write_records(stores.blocks.clone().map(Record::Confirm));
    let objects = [&committed, &short, &extended, &permanent];
    stores.write_records(objects.map(|object| create_record((object, 2_001))));
    let mut tip = stores.blocks[1].clone();
    for (min_slot, expected) in [
        (3_000, [true, false, true, true]),
        (6_000, [true, false, false, true]),
    ] {
        tip = stores.network.extend_chain(
            &tip,
            BlockContent {
                min_slot,
                ..Default::default()
            },
        );
        stores.write_records([Record::Confirm(tip.clone())]);
        stores.assert_reads(
            |store| objects.map(|object| store.get_object(&object.key()).unwrap().is_some()),
            expected,
        );
    }
}

#[test]
fn pruning_deletes_bundles_below_the_retained_blocks() {
    let mut stores = Stores::new();
    stores.disk = stores.disk.with_pruning(Some(1));
    let bundle = Object::Bundle(stores.data.bundles[0].bundle.clone());
    let key = bundle.key();
    let objects = [bundle, Object::Manifest(stores.data.manifest.clone())];
    stores.write_records(objects.map(|object| Record::Object {
        object,
        expiry_slot: 2_000,
    }));
    let confirm_block = |stores: &mut Stores, block: &Arc<AppliedBlock>| {
        stores.write_records(Record::list_for_applied_block(block));
        stores.write_records([Record::Confirm(block.clone())]);
        stores.database.prune_history(1).unwrap();
        let stores: [&dyn Store; 2] = [&stores.database, &stores.disk];
        stores.map(|store| store.get_object(&key).unwrap().is_some())
    };
    for block in stores.blocks.clone() {
        assert_eq!(confirm_block(&mut stores, &block), [true; 2]);
    }
    // The database also waits until no retained block can share the bundle.
    let content = BlockContent {
        min_slot: 20_000,
        ..BlockContent::default()
    };
    let child = stores.network.extend_chain(&stores.blocks[1], content);
    confirm_block(&mut stores, &child);
    let grandchild = stores.network.extend_chain(&child, BlockContent::default());
    assert_eq!(confirm_block(&mut stores, &grandchild), [false; 2]);
    stores.assert_indexed(true);
}
