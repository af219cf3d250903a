//! Reads CSV files with a header, with errors that name the line, the column and the value.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use csv::{ErrorKind, ReaderBuilder, StringRecord, Trim};
use itertools::Itertools;
use serde::de::DeserializeOwned;

/// Calls `handle_row` for each line that is not blank. Columns may have any order and case.
pub(crate) fn read_rows<T: DeserializeOwned>(
    path: &Path,
    required_columns: &[&str],
    optional_columns: &[&str],
    mut handle_row: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    let mut reader = ReaderBuilder::new()
        .trim(Trim::All)
        .flexible(true)
        .from_path(path)?;
    let header: StringRecord = reader.headers()?.iter().map(str::to_lowercase).collect();
    let names: Vec<_> = header.iter().collect();
    let other_names = names.iter().filter(|name| !optional_columns.contains(name));
    ensure!(
        other_names.sorted().eq(required_columns.iter().sorted()),
        "line 1 has the columns {names:?}; expected the comma-separated header {}{}",
        required_columns.join(","),
        optional_columns
            .iter()
            .map(|column| format!("[,{column}]"))
            .join("")
    );
    let mut record = StringRecord::new();
    while reader.read_record(&mut record)? {
        if !record.iter().all(str::is_empty) {
            let line = record.position().map_or(0, csv::Position::line);
            parse_record(&record, &header)
                .and_then(&mut handle_row)
                .with_context(|| format!("line {line}"))?;
        }
    }
    Ok(())
}

fn parse_record<T: DeserializeOwned>(record: &StringRecord, header: &StringRecord) -> Result<T> {
    ensure!(
        record.len() == header.len(),
        "it has {} fields, but the header has {}",
        record.len(),
        header.len()
    );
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
