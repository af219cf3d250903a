//! Measures the store's cost per transaction, and its restart time, as history grows.
//!
//! Two threads build valid blocks of 10,000 transactions of 500 B, with two inputs and two
//! outputs each, on a UTxO set of 300,000 outputs. They spend from a script that needs no signature.
//! The store writes them as fast as it can, or at `--tx-per-s`. Linux only.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use surge_consensus::testing::{TestNetwork, select_bundles};
use surge_consensus::{AppliedBlock, ChainRule, EbData};
use surge_core::{Admission, AdmissionStatus, Object, Record, Store};
use surge_crypto::Hash32;
use surge_ledger::{
    Address, Credential, GenesisOutput, NativeScript, Output, ScriptExpression, TEST_NETWORK_ID,
    TransactionBuilder, TransactionId, Value, VerifiedTransaction, verify_transaction,
};
use surge_storage::Database;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRANSACTIONS_PER_BLOCK: usize = 10_000;
/// Thirty minutes at 2,000 transactions per second.
const BLOCKS_PER_SURGE: usize = 360;
const QUEUED_STEP_COUNT: usize = 4;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1)]
    surge_count: usize,
    /// Prunes old transaction data. Without it, each surge takes about 2.5 GB.
    #[arg(long)]
    retained_block_count: Option<u64>,
    /// Limits the average rate.
    #[arg(long, default_value_t = u32::MAX)]
    tx_per_s: u32,
    /// The share of the transactions that are first stored as admissions, in synced groups of 100.
    #[arg(long, default_value_t = 0)]
    admitted_percent: usize,
    /// Only opens this data directory. The benchmark uses it to measure a fresh process.
    #[arg(long)]
    restart: Option<PathBuf>,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

struct Step {
    data: Arc<EbData>,
    blocks: [Arc<AppliedBlock>; 2],
    /// CPU time that the generator spent on this step.
    generator_time: Duration,
}

fn get_cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

/// Returns the number after `field` in the file at `path`.
fn read_counter(path: &str, field: &str) -> u64 {
    let text = std::fs::read_to_string(path).unwrap();
    let mut words = text.split_whitespace().skip_while(|word| *word != field);
    words.nth(1).unwrap().parse().unwrap()
}

fn read_memory_mib(field: &str) -> u64 {
    read_counter("/proc/self/status", field) / 1_024
}

/// Unlike CPU time, this does not depend on the host's other work.
fn read_written_bytes() -> u64 {
    read_counter("/proc/self/io", "wchar:")
}

/// The transactions of one block, and the CPU time that they took.
type TransactionBatch = (Vec<Arc<VerifiedTransaction>>, Duration);

fn generate_transactions(
    network: &TestNetwork,
    script: &NativeScript,
    sender: &mpsc::SyncSender<TransactionBatch>,
) {
    let mut unspent = VecDeque::from(network.funds.clone());
    let address = unspent[0].1.address();
    loop {
        let start_time = get_cpu_time(ClockId::ThreadCPUTime);
        let create_transaction = |_| {
            let [first, second] = [(); 2].map(|()| unspent.pop_front().unwrap());
            let builder = TransactionBuilder::new()
                .add_input(first.0, &first.1)
                .add_input(second.0, &second.1)
                .add_output(Output::new(&address, &second.1.value()))
                .add_script(script.clone());
            let built = builder
                .pad_to(500)
                .build(&network.genesis.parameters.ledger, &address, &[])
                .unwrap();
            unspent.extend(built.outputs);
            verify_transaction(&built.bytes).unwrap()
        };
        let transactions: Vec<_> = (0..TRANSACTIONS_PER_BLOCK)
            .map(create_transaction)
            .collect();
        let cpu_time = get_cpu_time(ClockId::ThreadCPUTime) - start_time;
        if sender.send((transactions, cpu_time)).is_err() {
            return;
        }
    }
}

fn generate_steps(
    network: &TestNetwork,
    batches: mpsc::Receiver<TransactionBatch>,
    sender: &mpsc::SyncSender<Arc<Step>>,
) {
    let mut tip = network.genesis_block.clone();
    // Keeps the last reference to each step, so that freeing it counts as the generator's time.
    let mut sent_steps = VecDeque::new();
    for (transactions, cpu_time) in batches {
        let start_time = get_cpu_time(ClockId::ThreadCPUTime);
        let data = select_bundles(
            transactions
                .chunks(32)
                .map(|chunk| network.create_bundle(tip.slot, chunk))
                .collect(),
        );
        let blocks = network.commit_endorser_block(&tip, &data, &[]);
        tip = blocks[1].clone();
        sent_steps.truncate(QUEUED_STEP_COUNT + 2);
        let generator_time = cpu_time + get_cpu_time(ClockId::ThreadCPUTime) - start_time;
        sent_steps.push_front(Arc::new(Step {
            data,
            blocks,
            generator_time,
        }));
        if sender.send(sent_steps[0].clone()).is_err() {
            return;
        }
    }
}

fn write_admissions(database: &Database, step: &Step, percent: usize) {
    let transactions = step
        .data
        .iter_transactions()
        .take(TRANSACTIONS_PER_BLOCK * percent / 100);
    for (transaction, number) in transactions.zip(1usize..) {
        let admission = Admission {
            id: transaction.id(),
            admitted_slot: step.blocks[0].slot,
            status: AdmissionStatus::Pending,
            bytes: transaction.bytes().clone(),
            conditions: None,
            is_replicated: None,
        };
        database.write(&[Record::Admission(admission)]).unwrap();
        if number.is_multiple_of(100) {
            database.sync().unwrap();
        }
    }
}

/// Returns the time for which the confirmation would delay an urgent write.
fn write_step(database: &Database, step: &Step) -> Duration {
    let bundles = step
        .data
        .bundles
        .iter()
        .map(|verified| Object::Bundle(verified.bundle.clone()));
    let bodies = step
        .blocks
        .iter()
        .map(|block| Object::Body(block.hash, block.body.clone()));
    for object in bundles
        .chain(bodies)
        .chain([Object::Manifest(step.data.manifest.clone())])
    {
        database
            .write(&[Record::Object {
                object,
                expiry_slot: step.blocks[1].slot,
            }])
            .unwrap();
    }
    database.sync().unwrap();
    let start_time = Instant::now();
    database
        .write(&step.blocks.clone().map(Record::Confirm))
        .unwrap();
    let duration = start_time.elapsed();
    database.sync().unwrap();
    duration
}

fn time_lookups(database: &Database, ids: &[TransactionId], is_present: bool) -> Duration {
    let start_time = get_cpu_time(ClockId::ThreadCPUTime);
    assert!(
        ids.iter()
            .all(|id| database.get_transaction_location(id).unwrap().is_some() == is_present)
    );
    (get_cpu_time(ClockId::ThreadCPUTime) - start_time) / ids.len() as u32
}

fn write_surge(
    database: &Database,
    steps: &mpsc::Receiver<Arc<Step>>,
    arguments: &Arguments,
    sample_ids: &mut Vec<TransactionId>,
) {
    let start_time = get_cpu_time(ClockId::ProcessCPUTime);
    let (mut generator_time, mut durations) = (Duration::ZERO, Vec::new());
    let (start_bytes, writer_start_time) =
        (read_written_bytes(), get_cpu_time(ClockId::ThreadCPUTime));
    let started_at = Instant::now();
    for (index, step) in steps.iter().take(BLOCKS_PER_SURGE).enumerate() {
        let offset =
            Duration::from_secs((index * TRANSACTIONS_PER_BLOCK) as u64) / arguments.tx_per_s;
        std::thread::sleep(offset.saturating_sub(started_at.elapsed()));
        write_admissions(database, &step, arguments.admitted_percent);
        generator_time += step.generator_time;
        durations.push(write_step(database, &step));
        sample_ids.extend(
            step.data
                .iter_transactions()
                .take(20)
                .map(|transaction| transaction.id()),
        );
        if let Some(count) = arguments.retained_block_count {
            database.prune_history(count).unwrap();
        }
    }
    let transaction_count = (BLOCKS_PER_SURGE * TRANSACTIONS_PER_BLOCK) as u32;
    println!(
        "  {:.0} tx/s",
        f64::from(transaction_count) / started_at.elapsed().as_secs_f64()
    );
    let cpu_time =
        (get_cpu_time(ClockId::ProcessCPUTime) - start_time - generator_time) / transaction_count;
    let writer_time =
        (get_cpu_time(ClockId::ThreadCPUTime) - writer_start_time) / transaction_count;
    println!(
        "  per transaction: {cpu_time:.1?} of CPU, {writer_time:.1?} of it in the writer; {} B written",
        (read_written_bytes() - start_bytes) / u64::from(transaction_count)
    );
    // The generator's work is constant, so its time shows how the speed of the host varies.
    println!("  generator: {:.1?}", generator_time / transaction_count);
    durations.sort();
    let [p50, p99] = [50, 99].map(|percent| durations[BLOCKS_PER_SURGE * percent / 100]);
    let absent_ids: Vec<_> = sample_ids
        .iter()
        .map(|id| TransactionId(Hash32::digest(id.as_ref())))
        .collect();
    let (hit, miss) = (
        time_lookups(database, sample_ids, true),
        time_lookups(database, &absent_ids, false),
    );
    println!("  confirmation p50 {p50:.0?}, p99 {p99:.0?}");
    println!(
        "  lookup: present {hit:.1?}, absent {miss:.1?}; RSS with the generator {} MiB",
        read_memory_mib("VmRSS:")
    );
}

fn measure_restart(network: &TestNetwork, path: &Path) {
    let files = walkdir::WalkDir::new(path).into_iter();
    let disk_bytes: u64 = files
        .map(|file| file.unwrap().metadata().unwrap().len())
        .sum();
    let (start_time, start_mib) = (Instant::now(), read_memory_mib("VmRSS:"));
    let (_database, state) = Database::open(path, &network.config, &network.genesis).unwrap();
    println!(
        "  {} MB on disk; restart at height {} takes {:.2?} and {} MiB with the ledger",
        disk_bytes / 1_000_000,
        state.confirmed.height,
        start_time.elapsed(),
        read_memory_mib("VmHWM:") - start_mib
    );
}

fn main() {
    let arguments = Arguments::parse();
    let script = NativeScript::new(ScriptExpression::ScriptAll(Vec::new()));
    let address = Address::new(TEST_NETWORK_ID, Credential::Script(script.hash()), None);
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1_000], |genesis| {
        genesis.ledger.outputs =
            vec![GenesisOutput::new(address, Value::from_coin(1_000_000_000), 50_000); 6];
    });
    if let Some(path) = &arguments.restart {
        return measure_restart(&network, path);
    }
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    std::thread::scope(|scope| {
        let ((sender, steps), network, mut sample_ids) =
            (mpsc::sync_channel(QUEUED_STEP_COUNT), &network, Vec::new());
        let (batch_sender, batches) = mpsc::sync_channel(QUEUED_STEP_COUNT);
        scope.spawn(move || generate_transactions(network, &script, &batch_sender));
        scope.spawn(move || generate_steps(network, batches, &sender));
        for surge_number in 1..=arguments.surge_count {
            println!("surge {surge_number}");
            let (database, _) =
                Database::open(directory.path(), &network.config, &network.genesis).unwrap();
            write_surge(&database, &steps, &arguments, &mut sample_ids);
            database.close();
            let status = Command::new(std::env::current_exe().unwrap())
                .arg("--restart")
                .arg(directory.path())
                .status();
            assert!(status.unwrap().success());
        }
    });
}
