//! Executes one step of the merge schedule. It writes tables directly, without the journal.

use fjall::AbstractTree;
use itertools::Itertools;
use surge_crypto::Hash32;
use surge_ledger::TransactionId;

use super::runs::{Runs, SliceMerge};
use crate::error::Result;
use crate::reader::{Reader, require};

/// Returns the runs after the step. No lookup reads its slices until a catalog names them, so a
/// step that fails or is lost in a crash can be repeated.
pub fn run_step(reader: &Reader) -> Result<Runs> {
    let (tables, catalog) = (&reader.tables, reader.get_catalog()?);
    let (open_generation, mut runs) = (catalog.get_open_generation(), catalog.runs);
    for slice in &runs.obsolete_slices {
        let tree = &slice.get_keyspace(tables).tree;
        tree.drop_range(slice.get_obsolete_keys())
            .map_err(fjall::Error::from)?;
    }
    let abandoned_keys = runs.step_count.to_be_bytes()..;
    let tree = &tables.merged_transactions.tree;
    tree.drop_range(abandoned_keys)
        .map_err(fjall::Error::from)?;
    for merge in runs.plan_step(open_generation) {
        merge_slices(reader, &merge)?;
    }
    Ok(runs)
}

fn merge_slices(reader: &Reader, merge: &SliceMerge) -> Result<()> {
    let inputs = merge.inputs.iter().map(|slice| {
        let keys = slice.get_key(merge.ids.start())..=slice.get_key(merge.ids.end());
        reader
            .scan_range(slice.get_keyspace(&reader.tables), keys)
            .map(read_entry)
    });
    // An error sorts first, so it ends the merge at once.
    let get_id = |entry: &Result<(TransactionId, _)>| Some(entry.as_ref().ok()?.0);
    let mut ingestion = reader.tables.merged_transactions.start_ingestion()?;
    let mut previous_id = None;
    for entry in inputs.kmerge_by(|left, right| get_id(left) < get_id(right)) {
        let (id, location) = entry?;
        // A restart in the middle of a confirmation indexes some transactions twice.
        if previous_id.replace(id) != Some(id) {
            ingestion.write(merge.output.get_key(&id), location)?;
        }
    }
    Ok(ingestion.finish()?)
}

fn read_entry(entry: fjall::Guard) -> Result<(TransactionId, fjall::Slice)> {
    let (key, location) = entry.into_inner()?;
    let id = require(key.last_chunk(), "the transaction id of a key")?;
    Ok((TransactionId(Hash32(*id)), location))
}
