//! Times one producer's selection of a block body and an EB from mempools of several sizes.
//!
//! Run with `cargo run --release --example selection_benchmark`.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};
use surge_consensus::{ChainRule, testing::TestNetwork};
use surge_core::{BranchView, ChainView};
use surge_ledger::{
    BatchContext, Lane, LedgerState, ProtocolVersion, TransactionBuilder, VerifiedTransaction,
};
use surge_mempool::{Effects, Mempool};

/// The allocator of the `surge` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Unconfirmed EBs under the producer's state, and the transactions in each: two minutes of a surge.
const LAYER_COUNT: usize = 30;
const LAYER_TRANSACTION_COUNT: usize = 8_000;
/// A prime that spreads consecutive transactions' inputs over those EBs.
const LAYER_STRIDE: usize = 7_919;
/// Transactions of 500 B in a full mempool, and in a full bundle.
const POOL_TRANSACTION_COUNT: usize = 192_000;
const BUNDLE_TRANSACTION_COUNT: usize = 32;
const REPEAT_COUNT: usize = 31;

fn create_layered_ledger(
    network: &TestNetwork,
    transactions: &[Arc<VerifiedTransaction>],
) -> LedgerState {
    let context = BatchContext {
        protocol_version: ProtocolVersion::LATEST,
        slot: 0,
        epoch: 0,
        lane: Lane::Endorser,
        slot_schedule: Default::default(),
    };
    let layers = transactions.chunks(LAYER_TRANSACTION_COUNT);
    layers.fold(network.genesis_block.ledger.clone(), |ledger, layer| {
        let mut batch = ledger.begin_batch(&network.genesis.parameters.ledger, context);
        for transaction in layer {
            batch.apply(transaction).expect("the payment is valid");
        }
        batch.finish().0
    })
}

/// Returns a child of the same size as `parent`.
fn create_child(network: &TestNetwork, parent: &VerifiedTransaction) -> Arc<VerifiedTransaction> {
    let (reference, output) = parent
        .iter_outputs()
        .last()
        .expect("a payment has an output");
    let builder = TransactionBuilder::new().add_input(reference, &output.to_output());
    network.sign_transaction(builder.pad_to(parent.size()))
}

fn create_mempool(effects: &mut Effects, network: &TestNetwork) -> Mempool {
    let chain = ChainView::new(network.genesis_block.clone());
    Mempool::new(
        effects,
        network.config.clone(),
        network.wallet_key.clone(),
        Vec::new(),
        Arc::new(chain),
    )
}

/// Unlike wall time, this excludes the time for which other processes had the core.
fn get_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is not negative")
}

fn format_durations(mut durations: [Duration; REPEAT_COUNT]) -> String {
    durations.sort();
    let (median, maximum) = (durations[REPEAT_COUNT / 2], durations[REPEAT_COUNT - 1]);
    format!("median {median:.1?}, maximum {maximum:.1?}")
}

struct Sample {
    selected_count: usize,
    read_count: usize,
    cpu_time: Duration,
    wall_time: Duration,
}

fn time_selection(network: &TestNetwork, mempool: &Mempool, pending: &BranchView) -> Sample {
    let (config, context) = (&network.config, network.genesis_block.praos.context());
    let (start, cpu_start) = (Instant::now(), get_cpu_time());
    let snapshot = mempool.get_snapshot();
    snapshot.select_body(
        config,
        context,
        1,
        &pending.ledger,
        pending,
        context.parameters.max_body_bytes,
    );
    assert!(snapshot.should_announce(config, context, 1, pending));
    let data = snapshot
        .select_endorser_block(
            config,
            context,
            1,
            pending,
            (context.parameters.budget_depth_bytes, u64::MAX),
            &Default::default(),
            u64::MAX,
        )
        .map(|(data, _)| data);
    Sample {
        selected_count: data.map_or(0, |data| data.manifest.count_transactions()),
        read_count: snapshot.read_count(),
        cpu_time: get_cpu_time() - cpu_start,
        wall_time: start.elapsed(),
    }
}

fn main() {
    // As in `surge node`.
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(true).expect("the kernel supports the option");
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |genesis| {
        genesis.ledger.outputs[0].count = 1;
        genesis.ledger.outputs = vec![
            genesis.ledger.outputs[0].clone();
            LAYER_COUNT * LAYER_TRANSACTION_COUNT + POOL_TRANSACTION_COUNT
        ];
    });
    let mut effects = surge_mempool::testing::TestHost::new(&network.config);
    let first_fund_index = LAYER_COUNT * LAYER_TRANSACTION_COUNT;
    let applied = Vec::from_iter((0..first_fund_index).map(|index| network.create_payment(index)));
    let pending = BranchView::new(&create_layered_ledger(&network, &applied), Vec::new());
    // Half of the valid transactions spend an output of an unconfirmed EB.
    let valid = Vec::from_iter((0..POOL_TRANSACTION_COUNT).map(|index| match index % 2 {
        0 => network.create_payment(first_fund_index + index),
        _ => create_child(&network, &applied[index * LAYER_STRIDE % applied.len()]),
    }));
    let indexes = (0..POOL_TRANSACTION_COUNT / 2).map(|index| index * LAYER_STRIDE % applied.len());
    let conflicting = Vec::from_iter(indexes.map(|index| network.create_payment(index)));
    let cases = [(3, 3), (14, 3), (96, 3), (96, 16), (48, 30)];
    let mempools = cases.map(|(megabytes, conflict_count)| {
        let mut mempool = create_mempool(&mut effects, &network);
        let parts = valid
            .chunks(BUNDLE_TRANSACTION_COUNT - conflict_count)
            .zip(conflicting.chunks(conflict_count));
        for (valid, conflicting) in parts.take(megabytes * 2_000 / BUNDLE_TRANSACTION_COUNT) {
            mempool.add_bundle(
                &mut effects,
                network.create_bundle(0, &[valid, conflicting].concat()),
            );
        }
        mempool
    });
    // Alternating the cases evicts the caches, and exposes all cases to the same load on the host.
    let rounds = [(); REPEAT_COUNT].map(|()| {
        mempools
            .each_ref()
            .map(|mempool| time_selection(&network, mempool, &pending))
    });
    for (index, (megabytes, conflict_count)) in cases.into_iter().enumerate() {
        let samples = rounds.each_ref().map(|round| &round[index]);
        let Sample {
            selected_count,
            read_count,
            ..
        } = samples[0];
        let cpu_time = format_durations(samples.map(|sample| sample.cpu_time));
        let wall_time = format_durations(samples.map(|sample| sample.wall_time));
        println!(
            "{megabytes} MB, {conflict_count} of {BUNDLE_TRANSACTION_COUNT} transactions in conflict with an earlier EB"
        );
        println!(
            "  EB of {selected_count} transactions, {read_count} read: CPU time {cpu_time}; wall time {wall_time}"
        );
    }
}
