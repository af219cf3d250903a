//! The UTxO set on disk, against a list in memory.

use std::panic::{AssertUnwindSafe, catch_unwind};

use surge_crypto::{Hash28, Hash32};
use surge_ledger::{
    Address, AssetId, Credential, GenesisOutput, LedgerState, NativeScript, Output, OutputKey,
    OutputReference, ScriptExpression, TransactionBuilder, Value, WriteSetForm, WriteSetSegment,
    encode_write_set, hash_write_set, verify_transaction,
};

use super::*;
use crate::schema::Prefix;

/// A chain whose outputs anyone can spend.
struct Model {
    fixture: Fixture,
    script: NativeScript,
    /// With one payment credential. All but the first have a stake credential.
    addresses: Vec<Address>,
    asset: AssetId,
    /// In chain order.
    unspent: Vec<(OutputReference, Output)>,
}

impl Model {
    fn new() -> Self {
        let script = NativeScript::new(ScriptExpression::ScriptAll(Vec::new()));
        let hash = Hash28([u8::MAX; 28]);
        let addresses = [
            None,
            Some(Credential::Key(hash)),
            Some(Credential::Script(hash)),
        ]
        .map(|stake| Address::new(0, Credential::Script(script.hash()), stake));
        let asset = AssetId {
            policy: hash,
            name: b"token".into(),
        };
        let fixture = Fixture::with_network(TestNetwork::with_genesis(
            ChainRule::Pipelined,
            &[1_000],
            |genesis| {
                let value = Value::from_coin(1 << 40);
                genesis.ledger.outputs = vec![
                    GenesisOutput::new(addresses[0].clone(), value.clone(), 30),
                    GenesisOutput::new(addresses[1].clone(), value.with_asset(asset.clone(), 5), 5),
                ];
            },
        ));
        Self {
            unspent: fixture
                .network
                .genesis_block
                .ledger
                .iter_outputs()
                .collect(),
            addresses: addresses.into(),
            fixture,
            script,
            asset,
        }
    }

    /// Returns a block whose transactions each split a pseudorandom output.
    fn extend_chain(&mut self, parent: &AppliedBlock) -> Arc<AppliedBlock> {
        let network = &self.fixture.network;
        let create_transaction = |byte: &u8| {
            let index = usize::from(*byte);
            let (reference, output) = self.unspent.remove(index % self.unspent.len());
            let built = TransactionBuilder::new()
                .add_input(reference, &output)
                .add_output(Output::new(
                    &self.addresses[index % 3],
                    &Value::from_coin(output.coin() / 2),
                ))
                .add_script(self.script.clone())
                .build(
                    &network.genesis.parameters.ledger,
                    &self.addresses[index / 3 % 3],
                    &[],
                )
                .unwrap();
            self.unspent.extend(built.outputs);
            verify_transaction(&built.bytes).unwrap()
        };
        let seed = Hash32::digest(&parent.height.to_be_bytes());
        let transactions = seed.0[..6].iter().map(create_transaction).collect();
        network.extend_chain(
            parent,
            BlockContent {
                transactions,
                ..Default::default()
            },
        )
    }

    fn check_state(&self, ledger: &LedgerState, unspent: &[(OutputReference, Output)]) {
        let mut sorted = unspent.to_vec();
        sorted.sort_by_key(|(reference, _)| *reference);
        assert_eq!(Vec::from_iter(ledger.iter_outputs()), sorted);
        assert_eq!(
            Vec::from_iter(
                (ledger.to_output_chunk().iter_outputs())
                    .map(|(reference, _, output)| (reference, output))
            ),
            sorted
        );
        for (reference, _) in self.unspent.iter().chain(&self.fixture.network.funds) {
            let expected = unspent.iter().find(|entry| entry.0 == *reference);
            assert_eq!(
                ledger.get_output(reference),
                expected.map(|entry| entry.1.clone())
            );
        }
        let check_key = |key: OutputKey, is_selected: &dyn Fn(&Output) -> bool| {
            let expected = unspent.iter().filter(|entry| is_selected(&entry.1));
            let references = expected.clone().map(|entry| entry.0);
            assert!(
                ledger.iter_references(&key, false).eq(references.clone()),
                "{key:?}"
            );
            assert!(
                ledger.iter_references(&key, true).eq(references.rev()),
                "{key:?}"
            );
            expected.map(|entry| entry.1.coin()).sum::<u64>()
        };
        check_key(
            OutputKey::Payment(self.addresses[0].payment_credential()),
            &|_| true,
        );
        check_key(OutputKey::Asset(self.asset.clone()), &|output| {
            !output.value().assets.is_empty()
        });
        for address in &self.addresses {
            let has_address = |output: &Output| output.address() == *address;
            check_key(OutputKey::Address(address.clone()), &has_address);
            if let Some(credential) = address.stake_credential() {
                let stake = check_key(OutputKey::Stake(credential), &has_address);
                assert_eq!(ledger.get_utxo_stake(&credential), stake);
            }
        }
    }
}

#[test]
fn compact_write_sets_find_their_inputs_in_the_table() {
    let mut model = Model::new();
    for _ in 0..8 {
        let parent = model.fixture.tip.clone();
        let block = model.extend_chain(&parent);
        let transactions = Vec::from_iter(
            block
                .body
                .transactions()
                .iter()
                .map(|bytes| verify_transaction(bytes).unwrap()),
        );
        let iter_transactions = || transactions.iter().map(AsRef::as_ref);
        let segment = WriteSetSegment {
            hash: hash_write_set(iter_transactions()),
            bytes: encode_write_set(iter_transactions(), WriteSetForm::Compact).into(),
        };
        let (ledger, _) = parent.ledger.apply_write_set(&[segment]).unwrap();
        model.check_state(&ledger, &model.unspent);
        model.fixture.confirm_block(block);
        model.fixture.wait_for_outputs();
    }
}

#[test]
fn every_state_keeps_its_outputs_through_confirmations_merges_and_restarts() {
    let mut model = Model::new();
    let mut history = Vec::new();
    for round in 1..=12 {
        let parent = model.extend_chain(&model.fixture.tip.clone());
        history.push((parent.ledger.clone(), model.unspent.clone()));
        let child = model.extend_chain(&parent);
        model.check_state(&child.ledger, &model.unspent);
        model.fixture.confirm_block(parent);
        model.fixture.wait_for_outputs();
        model.check_state(&child.ledger, &model.unspent);
        if round % 4 == 0 {
            // Without a sync, only the restart applies the delta.
            model
                .fixture
                .database
                .write(&[Record::Confirm(child)])
                .unwrap();
            model.fixture.tip = model.fixture.restart().confirmed;
        } else {
            model.fixture.confirm_block(child);
        }
        model.check_state(&model.fixture.tip.ledger, &model.unspent);
    }
    for (ledger, unspent) in history {
        model.check_state(&ledger, &unspent);
    }
    let reader = model.fixture.database.read().unwrap();
    assert_eq!(
        reader
            .scan_prefix(&reader.tables.ledger, Prefix::Delta.join_number(23))
            .count(),
        0
    );
}

#[test]
fn first_query_is_answered_by_a_scan_and_starts_the_index() {
    let has_index = |model: &Model| {
        let get_version =
            |writer: &mut crate::writer::Writer, _: &_, _: &mut _| Ok(writer.outputs.get_version());
        model
            .fixture
            .database
            .run_writer(get_version)
            .unwrap()
            .table
            .has_index
    };
    let confirm_blocks = |model: &mut Model| {
        for _ in 0..10 {
            let block = model.extend_chain(&model.fixture.tip.clone());
            model.fixture.confirm_block(block);
        }
        model.fixture.tip = model.fixture.restart().confirmed;
    };
    let mut model = Model::new();
    confirm_blocks(&mut model);
    assert!(!has_index(&model));
    model.check_state(&model.fixture.tip.ledger, &model.unspent);
    while !has_index(&model) {
        model.fixture.database.sync().unwrap();
    }
    model.check_state(&model.fixture.tip.ledger, &model.unspent);
    confirm_blocks(&mut model);
    assert!(has_index(&model));
    model.check_state(&model.fixture.tip.ledger, &model.unspent);
}

#[test]
fn confirmed_state_releases_its_layers() {
    let mut fixture = Fixture::new();
    fixture.confirm_transactions(0, &fixture.create_payments(0..1));
    let diff = Arc::downgrade(&fixture.tip.body_diff);
    fixture.confirm_transactions(0, &fixture.create_payments(1..2));
    fixture.wait_for_outputs();
    fixture.database.close();
    assert_eq!(diff.strong_count(), 0);
}

#[test]
fn damaged_output_is_never_reported_as_absent() {
    // Its genesis fits one run, so no merge replaces the damaged file.
    let mut fixture = Model::new().fixture;
    let path = fixture.directory.path().join("store/outputs/0.run");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[10] ^= 1;
    std::fs::write(path, bytes).unwrap();
    let (reference, output) = fixture
        .network
        .genesis_block
        .ledger
        .iter_outputs()
        .next()
        .unwrap();
    assert!(
        catch_unwind(AssertUnwindSafe(|| fixture
            .tip
            .ledger
            .get_output(&reference)))
        .is_err()
    );
    assert_eq!(
        fixture.restart().confirmed.ledger.get_output(&reference),
        Some(output)
    );
    assert!(fixture.directory.path().join("store.corrupt").exists());
}

#[test]
fn import_of_repeated_updates_spans_runs_and_yields_the_final_set() {
    use crate::outputs::{OutputFiles, apply_updates};

    let fixture = Fixture::new();
    let funds = &fixture.network.funds;
    let import_updates = |ranges: &[(std::ops::Range<usize>, bool)]| {
        let directory = TempDir::new().unwrap();
        let files = OutputFiles::new(directory.path(), fixture.database.corruption.clone());
        let updates = ranges.iter().flat_map(|(indexes, is_insertion)| {
            let outputs = funds[indexes.clone()].iter();
            outputs
                .map(|(reference, output)| Ok((*reference, is_insertion.then(|| output.clone()))))
        });
        let files = files.unwrap();
        let mut table = files.create_empty_table(true);
        apply_updates(&mut table, &files.directory, updates, |_| Ok([0; 8])).unwrap();
        Vec::from_iter(table.runs.scan_prefix(&[], false).map(Result::unwrap))
    };
    let actual = import_updates(&[
        (500..3_000, true),
        (2_000..4_000, true),
        (0..1_000, false),
        (3_900..4_050, false),
    ]);
    assert!(actual.len() >= 3_000 && actual == import_updates(&[(1_000..3_900, true)]));
}

#[test]
fn positions_that_validation_read_from_the_table_give_the_hash_of_a_state_in_memory() {
    let mut fixture = Fixture::new();
    let parents = fixture.create_payments(0..6);
    fixture.confirm_transactions(0, &parents[..4]);
    let in_memory = {
        let content = BlockContent {
            transactions: parents[..4].to_vec(),
            ..Default::default()
        };
        (fixture.network).extend_chain(&fixture.network.genesis_block, content)
    };
    fixture.wait_for_outputs();
    let on_table = fixture.restart().confirmed;
    assert_eq!(on_table.state_hash, in_memory.state_hash);

    // The table has the outputs of four parents, a layer those of the fifth, and the EB creates the sixth.
    let network = &fixture.network;
    let children = parents.iter().map(|parent| network.create_child(parent));
    let endorsed = Vec::from_iter([parents[5].clone()].into_iter().chain(children));
    let [expected, actual] = [in_memory, on_table].map(|confirmed| {
        let content = BlockContent {
            transactions: parents[4..5].to_vec(),
            ..Default::default()
        };
        let parent = network.extend_chain(&confirmed, content);
        let data = network.create_endorser_block(parent.slot, &endorsed);
        network.commit_endorser_block(&parent, &data, &[])[1].state_hash
    });
    assert_eq!(actual, expected);
}

#[test]
fn a_diff_from_the_table_gives_one_position_hash_on_every_fork() {
    let mut fixture = Fixture::new();
    let parents = fixture.create_payments(0..8);
    fixture.confirm_transactions(0, &parents[..4]);
    let extend_chain = |network: &TestNetwork,
                        parent: &AppliedBlock,
                        transactions: &[Arc<VerifiedTransaction>]| {
        let content = BlockContent {
            transactions: transactions.to_vec(),
            ..Default::default()
        };
        network.extend_chain(parent, content)
    };
    let in_memory = extend_chain(
        &fixture.network,
        &fixture.network.genesis_block,
        &parents[..4],
    );
    fixture.wait_for_outputs();
    let on_table = fixture.restart().confirmed;
    let network = &fixture.network;
    let children = parents[..7]
        .iter()
        .map(|parent| network.create_child(parent));
    let endorsed = Vec::from_iter([parents[6].clone()].into_iter().chain(children));
    let forks = [vec![4, 5], vec![7, 5, 4]].map(|indexes| {
        Vec::from_iter(
            indexes
                .into_iter()
                .map(|index: usize| parents[index].clone()),
        )
    });
    for form in [WriteSetForm::Compact, WriteSetForm::Full] {
        let segments = Vec::from_iter(endorsed.chunks(3).map(|chunk| WriteSetSegment {
            hash: hash_write_set(chunk.iter().map(AsRef::as_ref)),
            bytes: encode_write_set(chunk.iter().map(AsRef::as_ref), form).into(),
        }));
        let results = [&in_memory, &on_table].map(|confirmed| {
            let tips = forks
                .each_ref()
                .map(|fork| extend_chain(network, confirmed, fork));
            let (_, diff) = tips[0].ledger.apply_write_set(&segments).unwrap();
            tips.map(|tip| {
                let mut ledger = tip
                    .ledger
                    .clone()
                    .begin_block(tip.height + 1)
                    .assume_diff(&diff);
                ledger.hash_positions(&tip.ledger, [&diff].into_iter());
                ledger.state_hash()
            })
        });
        assert_eq!(results[0], results[1]);
        assert_ne!(results[0][0], results[0][1]);
    }
}
