//! Measures the time from a bundle's arrival until a subscriber has read its `pending` events.
//!
//! Usage: `pending_feed_benchmark NODE_CONFIG_FILE SUBSCRIBER_COUNT DURATION_S`, on the machine of a
//! node that `surge bench` runs. The subscribers divide the addresses of the genesis among them, and
//! a few more follow all of them. Exits with 1 if the 99th percentile misses its target.
//!
//! A child whose bundle overtakes its parent's is invalid until that arrives.
//! `p99_after_parents_ms` excludes that wait.

use std::error::Error;
use std::path::Path;
use std::time::Duration;

use itertools::Itertools;
use serde_json::json;
use surge_api::types::PendingEvent;
use surge_consensus::Genesis;
use surge_ledger::TransactionId;
use surge_node::{NodeConfig, get_time, read_json};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

const TARGET_P99_MS: u64 = 100;
const UNFILTERED_SUBSCRIBER_COUNT: usize = 4;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

#[derive(Default)]
struct Measurement {
    /// From the request to the first `baseline`.
    start_duration: Option<Duration>,
    /// From the arrival of the last bundle that a transaction needs, and from that of its own.
    latencies_ms: Vec<[u64; 2]>,
    retraction_count: usize,
    baseline_count: usize,
}

async fn follow_feed(request: reqwest::RequestBuilder, deadline: Instant) -> Result<Measurement> {
    let (start, mut measurement) = (Instant::now(), Measurement::default());
    let mut response = request.send().await?.error_for_status()?;
    let (mut buffer, mut pending_ids) = (String::new(), foldhash::HashSet::default());
    // When the last bundle of each transaction and its ancestors arrived.
    let mut complete_times_ms = foldhash::HashMap::<TransactionId, u64>::default();
    while let Ok(chunk) = timeout_at(deadline, response.chunk()).await {
        let now_ms = get_time().0 / 1_000;
        buffer += str::from_utf8(&chunk?.ok_or("the stream has ended")?)?;
        let length = buffer.rfind('\n').map_or(0, |index| index + 1);
        for data in (buffer[..length].lines()).filter_map(|line| line.strip_prefix("data: ")) {
            let is_consistent = match serde_json::from_str(data)? {
                PendingEvent::Pending {
                    id,
                    arrived_at_ms,
                    inputs,
                    ..
                } => {
                    let parent_times_ms = inputs.iter().filter_map(|input| {
                        complete_times_ms
                            .get(&input.split_once('#')?.0.parse::<TransactionId>().ok()?)
                            .copied()
                    });
                    let complete_at_ms = parent_times_ms.fold(arrived_at_ms.unwrap_or(0), u64::max);
                    // An initial or a repeated event is not the report of an arrival.
                    if complete_times_ms.insert(id, complete_at_ms).is_none()
                        && measurement.start_duration.is_some()
                        && let Some(arrived_at_ms) = arrived_at_ms
                    {
                        measurement.latencies_ms.push(
                            [complete_at_ms, arrived_at_ms]
                                .map(|time_ms| now_ms.saturating_sub(time_ms)),
                        );
                    }
                    pending_ids.insert(id)
                }
                PendingEvent::Conflict { id, .. } => pending_ids.contains(&id),
                PendingEvent::Included { id, .. } => pending_ids.remove(&id),
                PendingEvent::Retraction { id, .. } => {
                    measurement.retraction_count += 1;
                    pending_ids.remove(&id)
                }
                PendingEvent::Baseline { .. } => {
                    measurement.start_duration.get_or_insert(start.elapsed());
                    measurement.baseline_count += 1;
                    true
                }
                PendingEvent::Closed { .. } => false,
            };
            if !is_consistent {
                return Err(format!("unexpected event {data}").into());
            }
        }
        buffer.drain(..length);
    }
    Ok(measurement)
}

#[tokio::main]
async fn main() -> Result<()> {
    let (config_file, subscriber_count, duration_s) = (std::env::args().skip(1).collect_tuple())
        .ok_or("expected NODE_CONFIG_FILE SUBSCRIBER_COUNT DURATION_S")?;
    let config = NodeConfig::load(Path::new(&config_file))?;
    let genesis: Genesis = read_json(&config.genesis_file)?;
    let outputs = genesis.ledger.outputs.iter();
    let addresses = Vec::from_iter(outputs.map(|output| output.address.to_string()).unique());
    #[allow(deprecated, reason = "the node links only this provider")]
    drop(rustls::crypto::ring::default_provider().install_default());
    let client = reqwest::Client::builder().no_proxy().build()?;
    let url = format!(
        "http://127.0.0.1:{}/v1/feed/pending",
        config.api.listen_address.port()
    );
    let deadline = Instant::now() + Duration::from_secs(duration_s.parse()?);
    let subscriber_count: usize = subscriber_count.parse()?;
    let shares = (0..subscriber_count).map(|index| (index % addresses.len(), subscriber_count));
    let tasks = shares
        .chain([(0, 1); UNFILTERED_SUBSCRIBER_COUNT])
        .map(|(offset, step)| {
            let filter =
                json!({"addresses": Vec::from_iter(addresses[offset..].iter().step_by(step))});
            follow_feed(client.post(&url).json(&filter), deadline)
        });
    let measurements: Vec<_> = JoinSet::from_iter(tasks)
        .join_all()
        .await
        .into_iter()
        .try_collect()?;

    let compute_percentiles = |index: usize| {
        let samples = measurements.iter().flat_map(|each| &each.latencies_ms);
        let sorted_ms = Vec::from_iter(samples.map(|sample| sample[index]).sorted());
        let last_index = (sorted_ms.len().checked_sub(1)).ok_or("no bundle has arrived")?;
        Result::Ok([50, 99, 100].map(|percent| sorted_ms[last_index * percent / 100]))
    };
    let [p50_ms, p99_ms, max_ms] = compute_percentiles(1)?;
    let start_durations: Option<Vec<_>> = measurements
        .iter()
        .map(|each| each.start_duration)
        .collect();
    let report = json!({
        "pending_event_count": measurements.iter().map(|each| each.latencies_ms.len()).sum::<usize>(),
        "p50_ms": p50_ms,
        "p99_ms": p99_ms,
        "max_ms": max_ms,
        "p99_after_parents_ms": compute_percentiles(0)?[1],
        "max_start_ms": start_durations.ok_or("a subscriber got no baseline")?.iter().map(Duration::as_millis).max(),
        "retraction_count": measurements.iter().map(|each| each.retraction_count).max(),
        "baseline_count": measurements.iter().map(|each| each.baseline_count).max(),
    });
    println!("{report:#}");
    if p99_ms > TARGET_P99_MS {
        return Err(format!("p99 is {p99_ms} ms; the target is {TARGET_P99_MS} ms").into());
    }
    Ok(())
}
