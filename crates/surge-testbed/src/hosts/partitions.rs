//! Applies the scenario's partitions to the nodes of one host. Only nodes that emulate their links
//! read the files.

use std::{collections::BTreeSet, ops::Range, path::PathBuf};

use anyhow::Result;

use crate::{
    driver::RunClock,
    process::{Endpoint, NodeFiles},
    record::FaultRecord,
    scenario::FaultKind,
};

/// Writes the partition files of `nodes` whenever a partition starts or ends.
pub(super) async fn apply_partitions(
    faults: Vec<FaultRecord>,
    endpoints: Vec<Endpoint>,
    nodes: Range<usize>,
    directory: PathBuf,
    clock: RunClock,
) -> Result<()> {
    let partitions = faults
        .iter()
        .filter(|fault| fault.kind == FaultKind::Partition);
    let times: BTreeSet<_> = partitions
        .flat_map(|fault| [fault.start_ms, fault.end_ms])
        .collect();
    for time_ms in times {
        tokio::time::sleep(clock.get_remaining(time_ms)).await;
        let now = clock.now().max(time_ms);
        let active_faults = faults
            .iter()
            .filter(|fault| (fault.start_ms..fault.end_ms).contains(&now));
        for node in nodes.clone() {
            NodeFiles::new(&directory, node).write_partition(
                node,
                &endpoints,
                active_faults.clone(),
            )?;
        }
    }
    Ok(())
}
