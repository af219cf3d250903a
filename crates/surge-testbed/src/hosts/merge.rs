//! Merges the records of all hosts into one [`RunRecord`].
//!
//! It does not replay the chain, so its report has no stages, void blocks or withdrawn inclusions,
//! and its Δ covers all pools. If a host's record is lost, a row that its backup saw land has the
//! latency of the backup's node, and any other is a miss. Incomplete records of over 2% of the
//! hosts make the run inconclusive.

use std::{collections::BTreeMap, path::PathBuf, str::FromStr};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use surge_consensus::ChainConfig;

use super::{Deployment, record_file::HostRecord, shard::ShardMap};
use crate::{
    checker::{Promise, check_history},
    client::{StoredRow, create_row},
    driver::RunClock,
    network::get_load_start,
    record::{
        Answer, Attempt, ChainBlock, FaultRecord, Mode, NodeRecord, RowRecord, RunRecord, RunTime,
        Violation,
    },
};

/// Share of the hosts whose records may be incomplete. The report names their nodes.
const MAX_INCOMPLETE_HOST_PERCENT: usize = 2;

/// When a fault was really injected. Its text form is `INDEX=START..END`, in Unix seconds.
#[derive(Clone, Copy, Debug)]
pub struct FaultTimes {
    index: usize,
    start_s: f64,
    end_s: f64,
}

impl FromStr for FaultTimes {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let fields = text
            .split_once('=')
            .and_then(|(index, times)| Some((index, times.split_once("..")?)));
        let (index, (start, end)) = fields.context("expected INDEX=START..END")?;
        let times = Self {
            index: index.parse()?,
            start_s: start.parse()?,
            end_s: end.parse()?,
        };
        ensure!(
            times.start_s <= times.end_s,
            "START {start} is after END {end}"
        );
        Ok(times)
    }
}

/// Reads `record_files` and checks the promises.
///
/// Of several records of one host, the newest counts. Rows that no record covers are misses.
pub fn merge_records(
    deployment: &Deployment,
    record_files: &[PathBuf],
    fault_times: &[FaultTimes],
) -> Result<(RunRecord, Vec<Violation>)> {
    let mut parts = record_files
        .par_iter()
        .map(|path| HostRecord::read(path))
        .collect::<Result<Vec<_>>>()?;
    parts.sort_by_key(|part| part.end_ms);
    let mut parts: BTreeMap<_, _> = parts
        .into_iter()
        .map(|part| (part.host_index, part))
        .collect();
    let longest = parts
        .values()
        .max_by_key(|part| (part.history.chain.len(), part.end_ms))
        .context("no record was given")?;
    let clock = RunClock {
        start_time_s: longest.start_time_s,
    };
    let config = deployment
        .plan
        .create_genesis(clock.start_time_s)
        .build_config()?;
    let end_ms = parts.values().map(|part| part.end_ms).max().unwrap_or(0);
    let mut record = RunRecord {
        mode: Mode::Processes,
        start_time_s: clock.start_time_s,
        end_ms,
        final_query_ms: end_ms.min(deployment.plan.drain_deadline_ms()),
        driver_stalls: Vec::new(),
        is_reduced: true,
        rows: Vec::new(),
        replayed_blocks: Vec::new(),
        nodes: vec![NodeRecord::default(); deployment.plan.nodes.len()],
        chain: longest.history.chain.clone(),
        faults: apply_fault_times(deployment.plan.faults.clone(), fault_times, clock)?,
        status_samples: Vec::new(),
        withdrawn_rows: None,
        duplicate_bundle_byte_fraction: None,
        host_cpu_fraction: parts
            .values()
            .filter_map(|part| part.cpu_fraction)
            .max_by(f64::total_cmp),
    };
    for part in parts.values_mut() {
        part.check_genesis(config.genesis_hash)?;
        record
            .status_samples
            .append(&mut part.history.status_samples);
        for (index, node) in part.history.nodes.drain(..) {
            record.nodes[index] = node;
        }
    }
    record.status_samples.sort_by_key(|sample| sample.at_ms);
    let violation = mark_incomplete_hosts(deployment, &parts, &mut record.nodes)?;
    record.rows = merge_rows(deployment, &config, parts, &record.chain, record.end_ms);
    let violations = violation
        .into_iter()
        .chain(check_history(&deployment.plan, &record))
        .collect();
    Ok((record, violations))
}

pub(crate) fn apply_fault_times(
    mut faults: Vec<FaultRecord>,
    fault_times: &[FaultTimes],
    clock: RunClock,
) -> Result<Vec<FaultRecord>> {
    let fault_count = faults.len();
    for times in fault_times {
        let fault = faults.get_mut(times.index).with_context(|| {
            format!(
                "the fault times name fault {}, but the scenario has {fault_count}",
                times.index
            )
        })?;
        fault.start_ms = clock.convert_unix_ms((times.start_s * 1_000.0) as u64);
        fault.end_ms = clock.convert_unix_ms((times.end_s * 1_000.0) as u64);
    }
    Ok(faults)
}

/// Marks the nodes of the hosts whose records are missing or incomplete. Returns a violation if
/// they are too many for the check to be conclusive.
fn mark_incomplete_hosts(
    deployment: &Deployment,
    parts: &BTreeMap<usize, HostRecord>,
    nodes: &mut [NodeRecord],
) -> Result<Option<Violation>> {
    let host_count = deployment.hosts.host_count();
    let is_incomplete = |host: &usize| parts.get(host).is_none_or(|part| !part.is_complete);
    let hosts: Vec<_> = (0..host_count).filter(is_incomplete).collect();
    for &host in &hosts {
        for node in &mut nodes[deployment.hosts.get_nodes(host)?] {
            node.truncated_at_ms = Some(parts.get(&host).map_or(0, |part| part.end_ms));
        }
    }
    Ok(
        (hosts.len() * 100 > host_count * MAX_INCOMPLETE_HOST_PERCENT).then(|| Violation {
            promise: Promise::CompleteRecord.into(),
            evidence: format!("the records of hosts {hosts:?} are missing or incomplete"),
        }),
    )
}

/// The rows of one host's record.
#[derive(Default)]
struct HostRows {
    rows: std::vec::IntoIter<StoredRow>,
    /// Number of blocks that the host's chain shares with the winning chain.
    common_height: usize,
    is_complete: bool,
}

/// Generates the load again, and joins each row with its histories from the hosts that held it.
fn merge_rows(
    deployment: &Deployment,
    config: &ChainConfig,
    parts: BTreeMap<usize, HostRecord>,
    chain: &[ChainBlock],
    end_ms: RunTime,
) -> Vec<RowRecord> {
    let shard_map = ShardMap::new(&deployment.hosts.list_node_hosts());
    let open_part = |(host, part): (usize, HostRecord)| {
        let blocks = part.history.chain.iter().zip(chain);
        let rows = HostRows {
            common_height: blocks.take_while(|(own, winning)| own == winning).count(),
            rows: part.history.rows.into_iter(),
            is_complete: part.is_complete,
        };
        (host, rows)
    };
    let mut hosts = parts.into_iter().map(open_part).collect();
    let rows = deployment
        .plan
        .workload
        .map_rows(config, get_load_start(config), create_row);
    rows.take_while(|row| row.scheduled_ms < end_ms)
        .map(|row| merge_row(&row, &shard_map, &mut hosts))
        .collect()
}

fn merge_row(
    unsent_row: &RowRecord,
    shard_map: &ShardMap,
    hosts: &mut BTreeMap<usize, HostRows>,
) -> RowRecord {
    let mut row = unsent_row.clone();
    let (mut witness_node, mut is_complete) = (None, true);
    for member in shard_map.get_group(row.submissions[0].entry_node.into()) {
        let host = hosts.entry(member.host).or_default();
        is_complete &= host.is_complete;
        let history = host
            .rows
            .next()
            .unwrap_or_default()
            .into_record(unsent_row.clone());
        for (merged, part) in row.submissions.iter_mut().zip(history.submissions) {
            merged.attempts.extend(part.attempts);
            if let Some(landing) = part.landing
                && landing.position.height as usize <= host.common_height
            {
                merged.landing = Some(landing);
                witness_node.get_or_insert(member.node as u16);
            }
        }
    }
    for submission in &mut row.submissions {
        submission.attempts.sort_by_key(|attempt| attempt.sent_ms);
        // With complete records, a refused transaction that landed is for the checker to report.
        let has_lost_admission =
            submission.attempts.is_empty() || !(is_complete || submission.is_admitted());
        if let Some(node) =
            witness_node.filter(|_| has_lost_admission && submission.landing.is_some())
        {
            submission.attempts.push(Attempt {
                node,
                sent_ms: row.scheduled_ms,
                answered_ms: row.scheduled_ms,
                answer: Answer::Unrecorded,
                final_status: None,
            });
        }
    }
    row
}
