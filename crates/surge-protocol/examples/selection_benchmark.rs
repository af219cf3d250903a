//! Times one producer's selection of a block body and an EB from mempools of several sizes.
//!
//! Run with `cargo run --release --example selection_benchmark`.

use std::{collections::HashSet, sync::Arc, time::Instant};

use surge_consensus::{ChainRule, testing::TestNetwork};
use surge_ledger::{BatchContext, Lane, LedgerState};
use surge_protocol::{BranchView, ChainView, Effects, NodeSettings, mempool::Mempool};

/// Unconfirmed EBs under the producer's state, and the transactions in each: two minutes of a surge.
const LAYER_COUNT: usize = 30;
const LAYER_TRANSACTION_COUNT: usize = 8_000;
const REPEAT_COUNT: usize = 9;

fn create_layered_ledger(network: &TestNetwork) -> LedgerState {
    let context = BatchContext {
        slot: 0,
        epoch: 0,
        lane: Lane::Endorser,
    };
    (0..LAYER_COUNT).fold(network.genesis_block.ledger.clone(), |ledger, layer| {
        let mut batch = ledger.begin_batch(&network.genesis.parameters.ledger, context);
        for index in 0..LAYER_TRANSACTION_COUNT {
            batch
                .apply(&network.create_payment(layer * LAYER_TRANSACTION_COUNT + index))
                .expect("the payment is valid");
        }
        batch.finish().0
    })
}

fn create_mempool(effects: &mut Effects, network: &TestNetwork) -> Mempool {
    let settings = NodeSettings {
        link_bytes_per_s: 1_250_000,
        target_peer_count: 12,
        public_address: None,
        bootstrap_addresses: Vec::new(),
        random_seed: [0; 32],
    };
    let chain = ChainView {
        confirmed: network.genesis_block.clone(),
        unconfirmed: Vec::new(),
    };
    Mempool::new(
        effects,
        network.config.clone(),
        &settings,
        network.wallet_key.clone(),
        Vec::new(),
        Arc::new(chain),
    )
}

fn time_selection(
    network: &TestNetwork,
    mempool: &Mempool,
    pending: &BranchView,
    available_bytes: u64,
) {
    let (config, context) = (&network.config, network.genesis_block.praos.context());
    let mut selected_count = 0;
    let mut durations = [(); REPEAT_COUNT].map(|()| {
        let start = Instant::now();
        let snapshot = mempool.get_snapshot();
        snapshot.select_body(
            config,
            context,
            1,
            &pending.ledger,
            pending,
            context.parameters.max_body_bytes,
        );
        assert!(snapshot.should_announce(config, context, pending));
        let data = snapshot.select_endorser_block(
            config,
            context,
            1,
            pending,
            available_bytes,
            &HashSet::new(),
        );
        selected_count = data.map_or(0, |data| data.manifest.count_transactions());
        start.elapsed()
    });
    durations.sort();
    let (minimum, median) = (durations[0], durations[REPEAT_COUNT / 2]);
    println!("  EB of {selected_count} transactions: minimum {minimum:.1?}, median {median:.1?}");
}

fn main() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |genesis| {
        genesis.ledger.outputs[0].count = 1;
        genesis.ledger.outputs = vec![genesis.ledger.outputs[0].clone(); 420_000];
    });
    let pending = BranchView::new(&create_layered_ledger(&network), Vec::new());
    let mut effects = Effects::new(network.config.start_time, [0; 32]);
    let mut mempool = create_mempool(&mut effects, &network);
    let mut fund_indexes = LAYER_COUNT * LAYER_TRANSACTION_COUNT..;
    let mut bundle_bytes = 0;
    for megabytes in [14, 96] {
        while bundle_bytes < megabytes * 1_000_000 {
            let indexes: Vec<_> = fund_indexes.by_ref().take(29).collect();
            let payments = indexes.iter().map(|index| network.create_payment(*index));
            let rivals = indexes[..3]
                .iter()
                .map(|index| network.sign_transaction(network.begin_payment(*index).pad_to(501)));
            let bundle = network.create_bundle(0, &payments.chain(rivals).collect::<Vec<_>>());
            bundle_bytes += bundle.bundle.size();
            mempool.add_bundle(&mut effects, bundle);
        }
        println!("{megabytes} MB of bundles, with a rival for a tenth of the transactions");
        for available_bytes in [4_400_000, 12_000_000] {
            time_selection(&network, &mempool, &pending, available_bytes);
        }
    }
}
