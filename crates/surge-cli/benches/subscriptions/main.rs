//! Serves all traders of a surge at one gateway of a devnet, and checks every event and every list
//! of outputs against the chain. It needs Linux.
//!
//! All payments enter at the gateway. The first phase has only those, the second adds a WebSocket
//! per trader, and the third adds wallet queries. A twentieth of the sockets adds an address,
//! another twentieth reconnects, and one further socket stops reading until the node closes it.

#[path = "../devnet/mod.rs"]
mod devnet;
mod load;
mod subscriber;
mod wallets;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use surge_client::NodeApi;
use surge_testbed::report::Percentiles;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use self::devnet::Devnet;
use self::load::{Load, ObservedChain, get_time_ms};
use self::subscriber::{Action, EventKind, Subscriber};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The sockets open evenly during this time, between the first two phases.
const CONNECTION_DURATION: Duration = Duration::from_secs(15);
/// The descriptors that the gateway keeps for other purposes.
const OTHER_DESCRIPTOR_COUNT: u64 = 5_200;
const ACTION_PERIOD: usize = 20;
const STALLED_TRADER_COUNT: usize = 5_000;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 40_000)]
    trader_count: usize,
    /// Fewer sockets than traders divide the traders among them.
    #[arg(long, default_value_t = 40_000)]
    socket_count: usize,
    #[arg(long, default_value_t = 2_000)]
    tx_per_s: u32,
    #[arg(long, default_value_t = 10_000)]
    queries_per_s: u32,
    #[arg(long, default_value_t = 256)]
    query_connection_count: u32,
    /// Duration of each of the three phases.
    #[arg(long, default_value_t = 60)]
    phase_s: u64,
    /// Restricts the gateway to these cores, such as `0-3`.
    #[arg(long)]
    gateway_cores: Option<String>,
    #[arg(long, default_value = env!("CARGO_BIN_EXE_surge"))]
    binary: PathBuf,
    /// Holds the devnet's data until the end.
    #[arg(long, default_value = env!("CARGO_TARGET_TMPDIR"))]
    directory: PathBuf,
    /// The options of `surge devnet`.
    #[arg(
        long,
        allow_hyphen_values = true,
        default_value = "--nodes 3 --rtt-ms 100 --min-gap-slots 8"
    )]
    devnet_options: String,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

/// The gateway's use of resources up to one moment.
#[derive(Clone, Copy)]
struct Usage {
    time_ms: u64,
    cpu_s: f64,
    api_cpu_s: f64,
    resident_mib: u64,
    peak_resident_mib: u64,
}

impl Usage {
    fn read(pid: u32) -> Result<Self> {
        let read_cpu = |directory: &Path| {
            let text = std::fs::read_to_string(directory.join("stat")).ok()?;
            let (name, fields) = text.rsplit_once(") ")?;
            let ticks = fields
                .split(' ')
                .skip(11)
                .take(2)
                .flat_map(str::parse::<f64>);
            Some((name.contains("(api"), ticks.sum::<f64>() / 100.0))
        };
        let directory = PathBuf::from(format!("/proc/{pid}"));
        let (_, cpu_s) = read_cpu(&directory).context("the gateway has exited")?;
        // The API's threads are short-lived, so their time is what the others leave.
        let threads = std::fs::read_dir(directory.join("task"))?.flatten();
        let others = threads.filter_map(|thread| read_cpu(&thread.path()).filter(|own| !own.0));
        let status = std::fs::read_to_string(directory.join("status"))?;
        let read_mib = |name| {
            let line = status.lines().find_map(|line| line.strip_prefix(name))?;
            Some(line.trim_end_matches("kB").trim().parse::<u64>().ok()? >> 10)
        };
        Ok(Self {
            time_ms: get_time_ms(),
            cpu_s,
            api_cpu_s: cpu_s - others.map(|(_, cpu_s)| cpu_s).sum::<f64>(),
            resident_mib: read_mib("VmRSS:").context("no VmRSS")?,
            peak_resident_mib: read_mib("VmHWM:").context("no VmHWM")?,
        })
    }
}

fn summarize_durations<'a>(durations: impl Iterator<Item = &'a Duration>) -> String {
    describe_latencies(Vec::from_iter(
        durations.map(|duration| duration.as_millis() as u64),
    ))
}

fn describe_latencies(latencies_ms: Vec<u64>) -> String {
    let Percentiles { p50, p99, max, .. } =
        latencies_ms.iter().map(|&ms| Some(ms as u32)).collect();
    let [p50, p99, max] = [p50, p99, max].map(|seconds| seconds.unwrap_or(0.0) * 1_000.0);
    format!(
        "{}, p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms",
        latencies_ms.len()
    )
}

/// Prints the latencies of the events that arrived at `times_ms`, and returns their number. They
/// run from the answer to the submission, the gateway's adoption of the block, or its confirmation.
fn report_events(
    subscribers: &[Subscriber],
    load: &Load,
    chain: &ObservedChain,
    times_ms: Range<u64>,
) -> usize {
    let mut latencies_ms = BTreeMap::<_, Vec<_>>::new();
    let samples = subscribers.iter().flat_map(|own| &own.samples);
    for sample in samples.filter(|sample| times_ms.contains(&sample.time_ms)) {
        let start_ms = match sample.kind {
            EventKind::Pending => {
                Some((load.payments[sample.payment_index].answered_at_ms).load(Ordering::Relaxed))
            }
            EventKind::Included => chain.adoption_times_ms.get(&sample.block_hash).copied(),
            EventKind::Confirmed => Some(chain.confirmations[&sample.block_hash].1),
            _ => None,
        };
        let latency_ms = start_ms.map(|start_ms| sample.time_ms.saturating_sub(start_ms));
        (latencies_ms.entry(sample.kind).or_default()).extend(latency_ms);
    }
    let all_ms = Vec::from_iter(latencies_ms.values().flatten().copied());
    let event_count = all_ms.len();
    for (kind, latencies_ms) in latencies_ms.into_iter().filter(|own| !own.1.is_empty()) {
        println!("  {kind:?}: {}", describe_latencies(latencies_ms));
    }
    println!("  all events: {}", describe_latencies(all_ms));
    event_count
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let (trader_count, socket_count) = (arguments.trader_count, arguments.socket_count);
    let expected_limit = socket_count as u64 + OTHER_DESCRIPTOR_COUNT;
    let limit = rlimit::increase_nofile_limit(expected_limit)?;
    ensure!(
        limit >= expected_limit,
        "{socket_count} sockets need {expected_limit} file descriptors, but `ulimit -Hn` is {limit}; raise it, or lower --socket-count"
    );
    let options = Vec::from_iter(arguments.devnet_options.split_whitespace());
    let devnet = Devnet::start(&arguments.binary, &arguments.directory, &options).await?;
    let (url, pid) = (
        &devnet.manifest.nodes[0].api_url,
        devnet.manifest.nodes[0].pid,
    );
    let pid = pid.context("the gateway has no process")?;
    if let Some(cores) = &arguments.gateway_cores {
        let options = ["-a", "-p", "-c", cores, &pid.to_string()];
        let output = Command::new("taskset").args(options).output()?;
        ensure!(output.status.success(), "taskset failed: {output:?}");
    }
    let gateway: SocketAddr = url.trim_start_matches("http://").parse()?;
    let api = NodeApi::connect(url, None)?.with_retry_timeout(Duration::from_secs(60));
    let phase = Duration::from_secs(arguments.phase_s);
    let payment_count = (3 * phase + CONNECTION_DURATION).as_secs() * u64::from(arguments.tx_per_s);
    let load = Load::prepare(&devnet, &api, trader_count, payment_count as usize).await?;

    let chain = tokio::spawn(ObservedChain::follow_chain(api.clone(), load.clone()));
    let submissions = tokio::spawn((load.clone()).submit_payments(api.clone(), arguments.tx_per_s));
    let measure_phase = async |name| {
        eprintln!("phase: {name}; gateway process: {pid}");
        let start = Usage::read(pid)?;
        sleep(phase).await;
        anyhow::Ok((name, start, Usage::read(pid)?))
    };
    let first_phase = measure_phase("payments").await?;

    let (start, is_finished, mut sockets) =
        (Instant::now(), watch::Sender::new(false), JoinSet::new());
    let follow_traders = |index, traders, action| {
        let is_finished = is_finished.subscribe();
        Subscriber::follow_traders(load.clone(), (gateway, index), traders, action, is_finished)
    };
    let stalled = (socket_count > 0).then(|| {
        let traders = Vec::from_iter(0..STALLED_TRADER_COUNT.min(trader_count));
        tokio::spawn(follow_traders(0, traders, Some((start, Action::Stall))))
    });
    for index in 0..socket_count {
        let fraction = index as f64 / socket_count as f64;
        sleep_until(start + CONNECTION_DURATION.mul_f64(fraction)).await;
        let action = match index % ACTION_PERIOD {
            0 => Some(Action::AddTrader((index + 1) % trader_count)),
            1 => Some(Action::Reconnect),
            _ => None,
        };
        let action_time = start + CONNECTION_DURATION + 2 * phase.mul_f64(fraction);
        let traders = Vec::from_iter((index % trader_count..trader_count).step_by(socket_count));
        sockets.spawn(follow_traders(
            index,
            traders,
            action.map(|action| (action_time, action)),
        ));
    }
    sleep_until(start + CONNECTION_DURATION).await;
    let second_phase = measure_phase("and sockets").await?;

    let rate = (arguments.queries_per_s, arguments.query_connection_count);
    let queries = wallets::send_queries(load.clone(), (api.http_client(), url), rate, phase);
    let (third_phase, answers) = tokio::try_join!(measure_phase("and queries"), queries)?;
    submissions.await??;
    let chain = chain.await??;
    is_finished.send_replace(true);
    let subscribers = (sockets.join_all().await.into_iter()).collect::<Result<Vec<_>>>()?;
    let mut checked_count = 0;
    for subscriber in &subscribers {
        checked_count += subscriber.check_states(&load, &chain)?;
    }
    for answer in &answers {
        answer.check_outputs(&load, &chain)?;
    }

    println!(
        "{trader_count} traders, {socket_count} sockets, {} tx/s; largest block {}, {} rollbacks; {checked_count} confirmations and {} lists agree with the chain",
        arguments.tx_per_s,
        chain.max_transaction_count,
        chain.rollback_count,
        answers.len()
    );
    if let Some(stalled) = stalled {
        let stalled = stalled.await??;
        stalled.check_states(&load, &chain)?;
        println!("stalled socket: {}", stalled.close_reasons.join(", "));
    }
    let close_count: usize = subscribers.iter().map(|own| own.close_reasons.len()).sum();
    let subscriptions = subscribers.iter().flat_map(|own| &own.subscribe_durations);
    let resumptions = subscribers.iter().flat_map(|own| &own.resume_durations);
    println!("other sockets that the node closed: {close_count}");
    println!("subscriptions: {}", summarize_durations(subscriptions));
    println!("resumptions: {}", summarize_durations(resumptions));
    let [_, with_sockets, with_queries] =
        [first_phase, second_phase, third_phase].map(|(name, start, end)| {
            let duration_s = (end.time_ms - start.time_ms) as f64 / 1_000.0;
            let api_cpu_s = end.api_cpu_s - start.api_cpu_s;
            println!(
                "{name}: {:.2} cores, of which the API {:.2}; {} MiB, peak {} MiB",
                (end.cpu_s - start.cpu_s) / duration_s,
                api_cpu_s / duration_s,
                end.resident_mib,
                end.peak_resident_mib
            );
            let event_count =
                report_events(&subscribers, &load, &chain, start.time_ms..end.time_ms);
            (api_cpu_s, event_count)
        });
    let baseline_cpu_s = first_phase.2.api_cpu_s - first_phase.1.api_cpu_s;
    let durations = answers.iter().map(|answer| &answer.duration);
    println!("  queries: {}", summarize_durations(durations));
    println!(
        "{:.1} us of CPU per event, {:.1} us per query, {} MiB more memory, {} queries/s",
        (with_sockets.0 - baseline_cpu_s) * 1e6 / with_sockets.1.max(1) as f64,
        (with_queries.0 - with_sockets.0) * 1e6 / answers.len().max(1) as f64,
        third_phase.2.peak_resident_mib - first_phase.2.peak_resident_mib,
        answers.len() as u64 / arguments.phase_s
    );
    Ok(())
}
