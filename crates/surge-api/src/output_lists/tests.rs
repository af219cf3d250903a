use std::cell::Cell;

use surge_consensus::ChainRule;
use surge_consensus::testing::{BlockContent, TestNetwork};
use surge_crypto::Hash28;
use surge_ledger::{Address, AssetId, Credential, Output, OutputKey, Value};

use super::*;

thread_local! {
    static READ_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Counts the outputs that are read.
struct ReadCounter;

impl Aggregate for ReadCounter {
    type Row = ();

    fn extract_row(_: &OutputKey, _: impl FnOnce() -> Option<Output>) -> Option<()> {
        READ_COUNT.set(READ_COUNT.get() + 1);
        Some(())
    }

    fn from_rows(_: &[()]) -> Self {
        Self
    }

    fn estimate_heap_bytes(&self, _: &[()]) -> usize {
        0
    }
}

fn create_asset() -> AssetId {
    AssetId {
        policy: Hash28([1; 28]),
        name: b"token".into(),
    }
}

struct Fixture {
    network: TestNetwork,
    view: ChainView,
    lists: OutputLists,
    fund_index: usize,
}

impl Fixture {
    /// Each output of the genesis holds 10 of the asset.
    fn new() -> Self {
        let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1_000], |genesis| {
            let entry = &mut genesis.ledger.outputs[0];
            (entry.count, entry.value) = (100, entry.value.clone().with_asset(create_asset(), 10));
        });
        Self {
            view: ChainView::new(network.genesis_block.clone()),
            network,
            lists: OutputLists::default(),
            fund_index: 0,
        }
    }

    /// Adds a block that pays the asset to one of three addresses, and leaves one output as change.
    fn extend_chain(&mut self) {
        let credential = Credential::Key(Hash28([self.fund_index as u8 % 3; 28]));
        let value = Value::from_coin(2_000_000)
            .with_asset(create_asset(), 4 + self.fund_index as u64 % 2 * 6);
        let output = Output::new(&Address::new(0, credential, None), &value);
        let builder = self.network.begin_payment(self.fund_index);
        let payment = self.network.sign_transaction(builder.add_output(output));
        let content = BlockContent {
            transactions: vec![payment.clone(), self.network.create_child(&payment)],
            ..Default::default()
        };
        let block = self.network.extend_chain(self.view.tip(), content);
        self.view.unconfirmed.push(block);
        self.fund_index += 1;
    }

    fn select_wallet(&self) -> Selection {
        Selection::new(OutputKey::Address(self.network.wallet_address.clone()))
    }

    /// Returns the cached list at `height`, and the result of a scan.
    fn get_lists<A: Aggregate>(
        &self,
        selection: &Selection,
        height: Height,
    ) -> [Arc<OutputList<A>>; 2] {
        let listing = Listing {
            block: self.view.get_block(height).unwrap(),
            selection: selection.clone(),
        };
        let scanned = OutputList::scan_ledger(&listing).into();
        READ_COUNT.set(0);
        [
            self.lists.get_list(&self.view, &listing, Duration::ZERO),
            scanned,
        ]
    }

    fn count_reads(&self, selection: &Selection, height: Height) -> usize {
        self.get_lists::<ReadCounter>(selection, height);
        READ_COUNT.get()
    }
}

#[test]
fn every_list_equals_a_scan_after_new_blocks_and_rollbacks() {
    let mut fixture = Fixture::new();
    for (step, kept_block_count) in [0, 1, 2, 2, 1, 2, 3, 4, 5, 3, 4].into_iter().enumerate() {
        fixture.view.unconfirmed.truncate(kept_block_count);
        fixture.extend_chain();
        if step % 3 == 0 {
            fixture.extend_chain();
            fixture.lists.follow_chain(&fixture.view, Instant::now());
        }
        let tip_height = fixture.view.tip().height;
        for (order, height) in itertools::iproduct!(
            [ListingOrder::Chain, ListingOrder::Reference],
            [tip_height, tip_height / 2]
        ) {
            for asset in [None, Some(create_asset())] {
                let selection = Selection {
                    order,
                    asset,
                    ..fixture.select_wallet()
                };
                let [actual, expected] = fixture.get_lists::<()>(&selection, height);
                assert_eq!(actual.references, expected.references);
                let [actual, expected] = fixture.get_lists::<Balance>(&selection, height);
                assert_eq!(actual.aggregate.lovelace, expected.aggregate.lovelace);
                assert_eq!(actual.aggregate.assets, expected.aggregate.assets);
            }
            let selection = Selection {
                order,
                ..Selection::new(OutputKey::Asset(create_asset()))
            };
            let [actual, expected] = fixture.get_lists::<Holders>(&selection, height);
            assert_eq!(actual.rows, expected.rows);
            assert_eq!(actual.aggregate.0, expected.aggregate.0);
            assert_eq!(
                actual
                    .aggregate
                    .0
                    .iter()
                    .map(|holder| holder.1)
                    .sum::<u128>(),
                1_000
            );
        }
    }
}

#[test]
fn a_cached_list_reads_only_new_outputs_at_the_tip_a_pinned_block_and_after_a_rollback() {
    let mut fixture = Fixture::new();
    let selection = fixture.select_wallet();
    assert_eq!(fixture.count_reads(&selection, 0), 100);
    for height in 1..=5 {
        fixture.extend_chain();
        assert_eq!(fixture.count_reads(&selection, height), 1);
        assert_eq!(fixture.count_reads(&selection, 0), 0);
    }
    fixture.extend_chain();
    fixture.lists.follow_chain(&fixture.view, Instant::now());
    fixture.view.unconfirmed.pop();
    fixture.extend_chain();
    assert_eq!(fixture.count_reads(&selection, 6), 1);
}

#[test]
fn a_list_follows_the_chain_without_queries_until_its_timeout() {
    let mut fixture = Fixture::new();
    let selection = fixture.select_wallet();
    fixture.count_reads(&selection, 0);
    for _ in 0..4 {
        fixture.extend_chain();
        fixture.lists.follow_chain(&fixture.view, Instant::now());
        fixture.view = ChainView::new(fixture.view.tip().clone());
    }
    assert_eq!(fixture.count_reads(&selection, 4), 0);
    (fixture.lists).follow_chain(&fixture.view, Instant::now() + IDLE_TIMEOUT);
    assert_eq!(fixture.count_reads(&selection, 4), 100);
}

#[test]
fn list_in_the_provisional_order_is_not_served_as_the_chain_order() {
    let fixture = Fixture::new();
    let provisional = Selection {
        unordered_heights: 0..1,
        ..fixture.select_wallet()
    };
    fixture.count_reads(&provisional, 0);
    assert_eq!(fixture.count_reads(&fixture.select_wallet(), 0), 100);
}
