//! Reads a CSV trace.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use csv::{ErrorKind, ReaderBuilder, StringRecord, Trim};
use serde::Deserialize;

use super::row::{self, EntryNodes, MAX_OFFSET_MS, MAX_ROW_COUNT, Row, RowKind, RowTable};
use crate::scenario::check_range;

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
struct TraceRow<'a> {
    offset_ms: u32,
    trader: u32,
    market: u16,
    kind: RowKind,
    size_bytes: u32,
    fee_multiplier: f64,
    ttl_s: u32,
    entry_nodes: &'a str,
}

pub(super) fn read_trace(path: &Path, trader_count: u32, node_count: usize) -> Result<RowTable> {
    let mut reader = ReaderBuilder::new().trim(Trim::All).from_path(path)?;
    let header = reader.headers()?.clone();
    let names: Vec<_> = header.iter().collect();
    ensure!(
        names.len() == COLUMNS.len() && COLUMNS.iter().all(|column| names.contains(column)),
        "line 1 has the columns {names:?}; expected the comma-separated header {}",
        COLUMNS.join(",")
    );
    let mut table = RowTable::default();
    let mut record = StringRecord::new();
    while reader.read_record(&mut record)? {
        if record.iter().all(str::is_empty) {
            continue;
        }
        let line = record.position().map_or(0, csv::Position::line);
        let row = parse_record(&record, &header)
            .and_then(|fields| convert_row(&fields, &mut table, trader_count, node_count));
        table
            .rows
            .push(row.with_context(|| format!("line {line}"))?);
    }
    check_range("the number of rows", table.rows.len(), 1..=MAX_ROW_COUNT)?;
    table.rows.sort_by_key(|row| row.offset_ms);
    table.duration_ms = table.rows.last().map_or(0, |row| row.offset_ms + 1);
    Ok(table)
}

fn parse_record<'a>(record: &'a StringRecord, header: &'a StringRecord) -> Result<TraceRow<'a>> {
    record
        .deserialize(Some(header))
        .map_err(|error| match error.kind() {
            ErrorKind::Deserialize { err, .. } => match err.field().map(|index| index as usize) {
                Some(index) => {
                    anyhow!("{} is {:?}: {}", &header[index], &record[index], err.kind())
                }
                None => anyhow!("{}", err.kind()),
            },
            _ => error.into(),
        })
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
