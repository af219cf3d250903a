//! Reads a CSV trace.

use std::path::Path;

use anyhow::{Context, Result};
use serde::Deserialize;

use super::row::{self, EntryNodes, MAX_OFFSET_MS, MAX_ROW_COUNT, Row, RowKind, RowTable};
use crate::{csv_input::read_rows, scenario::check_range};

const COLUMNS: [&str; 8] = [
    "offset_ms",
    "trader",
    "market",
    "kind",
    "size_bytes",
    "fee_multiplier",
    "ttl_s",
    "entry_nodes",
];

#[derive(Deserialize)]
struct TraceRow {
    offset_ms: u32,
    trader: u32,
    market: u16,
    kind: RowKind,
    size_bytes: u32,
    fee_multiplier: f64,
    ttl_s: u32,
    entry_nodes: String,
}

pub(super) fn read_trace(path: &Path, trader_count: u32, node_count: usize) -> Result<RowTable> {
    let mut table = RowTable::default();
    read_rows(path, &COLUMNS, &[], |fields: TraceRow| {
        let row = convert_row(&fields, &mut table, trader_count, node_count)?;
        table.rows.push(row);
        Ok(())
    })?;
    check_range("the number of rows", table.rows.len(), 1..=MAX_ROW_COUNT)?;
    table.rows.sort_by_key(|row| row.offset_ms);
    table.duration_ms = table.rows.last().map_or(0, |row| row.offset_ms + 1);
    Ok(table)
}

fn convert_row(
    fields: &TraceRow,
    table: &mut RowTable,
    trader_count: u32,
    node_count: usize,
) -> Result<Row> {
    check_range("offset_ms", fields.offset_ms, 0..=MAX_OFFSET_MS)?;
    check_range(
        "trader (limited by load.trader_count)",
        fields.trader,
        0..=trader_count - 1,
    )?;
    let nodes: Result<EntryNodes, _> = fields
        .entry_nodes
        .split('|')
        .map(|index| index.trim().parse())
        .collect();
    let nodes = nodes.with_context(|| {
        format!(
            "entry_nodes is {:?}; expected indexes joined by |",
            fields.entry_nodes
        )
    })?;
    row::check_entry_nodes(&nodes, node_count)?;
    Ok(Row {
        offset_ms: fields.offset_ms,
        trader: fields.trader,
        market: fields.market,
        kind: fields.kind,
        size_bytes: row::check_size("size_bytes", fields.size_bytes)?,
        fee_percent: row::convert_fee_multiplier(fields.fee_multiplier)?,
        ttl_s: row::check_ttl(fields.ttl_s)?,
        entry_set: table.intern_entry_nodes(nodes, fields.kind, node_count),
    })
}
