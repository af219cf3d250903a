//! Time and heap use per transaction at the peak of a surge, and the cost of tracking stake.
//!
//! Run it with `cargo bench -p surge-ledger`. Heap figures exclude the allocator's overhead.

use std::alloc::System;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use surge_crypto::{Hash28, codec, ed25519};
use surge_ledger::*;

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// Unconfirmed endorser blocks at 2,000 tx/s, with 310,000 transactions in total.
const LAYER_COUNT: usize = 62;
const BATCH_SIZE: usize = 5_000;
const BUNDLE_SIZE: usize = 32;
const CONTEXT: BatchContext = BatchContext {
    protocol_version: ProtocolVersion::LATEST,
    slot: 1,
    epoch: 0,
    lane: Lane::Endorser,
    slot_schedule: SlotSchedule {
        start_time_ms: 0,
        slot_length_ms: 250,
    },
};

fn main() {
    measure_surge();
    for account_count in [10_000, 100_000] {
        measure_stake(account_count);
    }
}

fn get_heap_bytes() -> usize {
    let statistics = ALLOCATOR.stats();
    statistics.bytes_allocated - statistics.bytes_deallocated
}

#[derive(Default)]
struct Timers(BTreeMap<&'static str, Duration>);

impl Timers {
    fn measure<T>(&mut self, name: &'static str, operation: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = operation();
        *self.0.entry(name).or_default() += start.elapsed();
        result
    }

    fn print_means(&self, count: usize) {
        for (name, total) in &self.0 {
            println!("  {name:24}{:10.2?}", *total / count as u32);
        }
    }
}

/// Makes 500 B payments with two outputs and one or two inputs, drawn from the whole UTxO set.
struct Wallet {
    key: ed25519::SecretKey,
    address: Address,
    funds: Vec<(OutputReference, Output)>,
    generator: ChaCha8Rng,
}

impl Wallet {
    fn create_payment(&mut self) -> Bytes {
        let mut builder = TransactionBuilder::new().set_ttl(1_000).pad_to(500);
        let mut coin = 0;
        for _ in 0..self.generator.random_range(1..=2) {
            let (reference, output) = self
                .funds
                .swap_remove(self.generator.random_range(0..self.funds.len()));
            coin += output.coin();
            builder = builder.add_input(reference, &output);
        }
        let builder = builder.add_output(Output::new(&self.address, &Value::from_coin(coin / 2)));
        let payment = builder
            .build(&LedgerParameters::default(), &self.address, &[&self.key])
            .unwrap();
        self.funds.extend(payment.outputs);
        payment.bytes
    }
}

fn create_workload() -> (LedgerGenesis, Vec<Bytes>) {
    let key = ed25519::SecretKey::from_seed(&[1; 32]);
    let address = Address::from_key(TEST_NETWORK_ID, &key.public_key());
    let entry = GenesisOutput::new(address.clone(), Value::from_coin(1 << 44), 4);
    let genesis = LedgerGenesis {
        outputs: vec![entry; 40_000],
        pools: Vec::new(),
    };
    let mut wallet = Wallet {
        key,
        address,
        funds: genesis.iter_outputs().collect(),
        generator: ChaCha8Rng::seed_from_u64(1),
    };
    let transactions = (0..LAYER_COUNT * BATCH_SIZE * 3 / 2)
        .map(|_| wallet.create_payment())
        .collect();
    (genesis, transactions)
}

/// Verifies, validates and commits one endorser block.
fn process_batch(
    tip: &mut LedgerState,
    height: u64,
    batch: &[Bytes],
    timers: &mut Timers,
) -> Vec<Arc<VerifiedTransaction>> {
    let verified: Vec<_> = timers.measure("verify_transactions", || {
        batch
            .chunks(BUNDLE_SIZE)
            .flat_map(verify_transactions)
            .map(Result::unwrap)
            .collect()
    });
    *tip = tip.clone().begin_block(height);
    let mut batch = tip.begin_batch(&LedgerParameters::default(), CONTEXT);
    timers
        .measure("apply", || {
            verified
                .iter()
                .try_for_each(|transaction| batch.apply(transaction))
        })
        .unwrap();
    let (_, diff) = timers.measure("finish", || batch.finish());
    let parent = tip.clone();
    *tip = timers
        .measure("apply_diff", || tip.apply_diff(&diff))
        .unwrap();
    timers.measure("hash_positions", || {
        tip.hash_positions(&parent, [&diff].into_iter())
    });
    verified
}

fn measure_surge() {
    let (genesis, transactions) = create_workload();
    let (warm_up, steady) = transactions.split_at(LAYER_COUNT * BATCH_SIZE);
    // The first clone of `Bytes` allocates its reference count, which must not count as ledger memory.
    drop(transactions.clone());
    let mut tip = LedgerState::from_genesis(&genesis).unwrap();
    let mut states = Vec::new();
    let initial_heap_bytes = get_heap_bytes();
    for (batch, height) in warm_up.chunks(BATCH_SIZE).zip(1..) {
        process_batch(&mut tip, height, batch, &mut Timers::default());
        states.push(tip.clone());
    }
    let diff_bytes = (get_heap_bytes() - initial_heap_bytes) / warm_up.len();
    let (mut timers, mut verified_bytes) = (Timers::default(), 0);
    for (batch, height) in steady.chunks(BATCH_SIZE).zip(LAYER_COUNT as u64 + 1..) {
        verified_bytes =
            count_freed_bytes(process_batch(&mut tip, height, batch, &mut timers)) / batch.len();
        states.push(tip.clone());
        timers.measure("flatten", || states.remove(0).flatten());
    }
    tip.flatten();
    drop(states);
    let output_count = tip.iter_outputs().count();
    println!("Per transaction, above {LAYER_COUNT} layers of {BATCH_SIZE}:");
    timers.print_means(steady.len());
    println!("  {diff_bytes} B in a diff, with its outputs");
    println!("  {verified_bytes} B as a VerifiedTransaction, without its bytes and outputs");
    println!(
        "{} B per entry of a flat set of {output_count} outputs",
        count_freed_bytes(tip) / output_count
    );
}

fn count_freed_bytes<T>(value: T) -> usize {
    let before = get_heap_bytes();
    drop(value);
    before - get_heap_bytes()
}

fn create_hash(index: usize) -> Hash28 {
    Hash28::digest(&index.to_be_bytes())
}

/// Returns a diff that spends `fund` and pays to each of the first 10,000 delegators.
fn pay_delegators(
    state: &LedgerState,
    mut fund: (OutputReference, Output),
    key: &ed25519::SecretKey,
) -> Arc<LedgerDiff> {
    let (parameters, address) = (LedgerParameters::default(), fund.1.address());
    let mut batch = state.begin_batch(&parameters, CONTEXT);
    for start in (0..10_000).step_by(100) {
        let outputs = (start..start + 100).map(|index| {
            let stake = Some(Credential::Key(create_hash(index)));
            Output::new(
                &Address::new(TEST_NETWORK_ID, address.payment_credential(), stake),
                &Value::from_coin(1 << 21),
            )
        });
        let builder = outputs.fold(
            TransactionBuilder::new().add_input(fund.0, &fund.1),
            TransactionBuilder::add_output,
        );
        let mut payment = builder.build(&parameters, &address, &[key]).unwrap();
        batch
            .apply(&verify_transaction(&payment.bytes).unwrap())
            .unwrap();
        fund = payment.outputs.pop().unwrap();
    }
    batch.finish().1
}

fn measure_stake(account_count: usize) {
    let pool_ids: Vec<_> = (0..1_000).map(|index| PoolId(create_hash(index))).collect();
    let create_account = |index: usize| {
        let pool_id = Some(pool_ids[index % pool_ids.len()]);
        (
            Credential::Key(create_hash(index)),
            AccountStatus {
                deposit: 0,
                stake: 1 << 30,
                pool_id,
                rewards: 0,
            },
        )
    };
    let key = ed25519::SecretKey::from_seed(&[1; 32]);
    let output = Output::new(
        &Address::from_key(TEST_NETWORK_ID, &key.public_key()),
        &Value::from_coin(1 << 40),
    );
    let fund = (TransactionId::default().get_output_reference(0), output);
    let accounts: Vec<_> = (0..account_count).map(create_account).collect();
    let state = LedgerState::from_fixture([fund.clone()], &pool_ids, &accounts).unwrap();
    let state = pool_ids
        .iter()
        .fold(state, |state, pool_id| state.record_block(pool_id));
    let diff = pay_delegators(&state, fund, &key);

    let mut timers = Timers::default();
    let paid = timers
        .measure("apply_diff, 10,000 paid", || state.apply_diff(&diff))
        .unwrap();
    let next = timers.measure("begin_epoch", || paid.begin_epoch(1));
    assert!(next.get_pots().rewards > 0);
    timers.measure("get_pool_stakes", || next.get_pool_stakes());
    let summary = timers.measure("encode summary", || codec::encode(&next.get_summary()));
    println!(
        "1,000 pools, {account_count} delegators, summary of {} B:",
        summary.len()
    );
    timers.print_means(1);
}
