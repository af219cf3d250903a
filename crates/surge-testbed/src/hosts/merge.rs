//! Merges the records of all hosts into one [`RunRecord`].

use std::{collections::BTreeMap, path::PathBuf, str::FromStr};

use anyhow::{Context, Result, ensure};
use surge_consensus::ChainConfig;

use super::{Deployment, ShardMap, record_file::HostRecord};
use crate::{
    checker::check_history,
    driver::RunClock,
    network::{LOAD_START_MS, get_load_start},
    record::{ChainBlock, FaultRecord, Mode, NodeRecord, RowRecord, RunRecord, RunTime, Violation},
};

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
/// A host whose record is missing or incomplete yields a violation, and
/// its unrecorded rows count as misses.
pub fn merge_records(
    deployment: &Deployment,
    record_files: &[PathBuf],
    fault_times: &[FaultTimes],
) -> Result<(RunRecord, Vec<Violation>)> {
    let mut parts = BTreeMap::new();
    for path in record_files {
        let part = HostRecord::read(path)?;
        let index = part.host_index;
        ensure!(
            parts.insert(index, part).is_none(),
            "{} is the second record of host {index}",
            path.display()
        );
    }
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
    let mut record = RunRecord {
        mode: Mode::Processes,
        start_time_s: clock.start_time_s,
        end_ms: parts.values().map(|part| part.end_ms).max().unwrap_or(0),
        is_reduced: true,
        rows: Vec::new(),
        nodes: vec![NodeRecord::default(); deployment.plan.nodes.len()],
        chain: longest.history.chain.clone(),
        faults: apply_fault_times(deployment.plan.faults.clone(), fault_times, clock)?,
        status_samples: Vec::new(),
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
    let is_incomplete = |index: &usize| parts.get(index).is_none_or(|part| !part.is_complete);
    let incomplete_hosts: Vec<_> = (0..deployment.hosts.host_count())
        .filter(is_incomplete)
        .collect();
    let violation = (!incomplete_hosts.is_empty()).then(|| Violation {
        promise: "complete_record",
        evidence: format!("the records of hosts {incomplete_hosts:?} are missing or incomplete"),
    });
    record.rows = merge_rows(deployment, &config, parts, &record.chain, record.end_ms);
    let violations = violation
        .into_iter()
        .chain(check_history(&deployment.plan, &record))
        .collect();
    Ok((record, violations))
}

fn apply_fault_times(
    mut faults: Vec<FaultRecord>,
    fault_times: &[FaultTimes],
    clock: RunClock,
) -> Result<Vec<FaultRecord>> {
    let fault_count = faults.len();
    for times in fault_times {
        let fault = faults.get_mut(times.index).with_context(|| {
            format!(
                "--fault-times names fault {}, but the scenario has {fault_count}",
                times.index
            )
        })?;
        fault.start_ms = clock.convert_unix_ms((times.start_s * 1_000.0) as u64);
        fault.end_ms = clock.convert_unix_ms((times.end_s * 1_000.0) as u64);
    }
    Ok(faults)
}

/// Generates the load again, and joins each row with its history from the host that sent it.
fn merge_rows(
    deployment: &Deployment,
    config: &ChainConfig,
    parts: BTreeMap<usize, HostRecord>,
    chain: &[ChainBlock],
    end_ms: RunTime,
) -> Vec<RowRecord> {
    let shard_map = ShardMap::new(deployment.hosts.list_node_hosts(), &deployment.plan.faults);
    let open_history = |(index, HostRecord { history, .. })| {
        let common_height = history
            .chain
            .iter()
            .zip(chain)
            .take_while(|(own, winning)| own == winning)
            .count();
        (index, (history.rows.into_iter(), common_height))
    };
    let mut histories: BTreeMap<usize, _> = parts.into_iter().map(open_history).collect();
    let mut generator = deployment
        .plan
        .workload
        .generate(config, get_load_start(config));
    let offsets_ms = (0..end_ms.saturating_sub(LOAD_START_MS)).step_by(1_000);
    let items = offsets_ms.flat_map(|offset_ms| generator.generate_until(offset_ms.into()));
    let rows = items.map(|item| {
        let host = shard_map.get_host(item.offset_ms, item.submissions[0].entry_node);
        let (stored_rows, common_height) = histories.entry(host).or_default();
        let mut row = stored_rows.next().unwrap_or_default().into_record(&item);
        for submission in &mut row.submissions {
            submission
                .landing
                .take_if(|landing| landing.position.height as usize > *common_height);
        }
        row
    });
    rows.collect()
}
