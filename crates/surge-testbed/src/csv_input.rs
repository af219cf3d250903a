//! Reads CSV files with a header, with errors that name the line, the column and the value.

use std::{fs, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use csv::{ErrorKind, ReaderBuilder, StringRecord, Trim};
use itertools::Itertools;
use serde::de::DeserializeOwned;

/// No column name contains one of these, so the first one in a file's header is its delimiter.
const DELIMITERS: &[u8] = b",;\t";

/// Calls `handle_row` for each line that is not blank, with its fields in lower case. Columns may
/// have any order, and lines may end in delimiters.
pub(crate) fn read_rows<T: DeserializeOwned>(
    path: &Path,
    required_columns: &[&str],
    optional_columns: &[&str],
    mut handle_row: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    let bytes = fs::read(path)?;
    let mut header_bytes = bytes
        .trim_ascii_start()
        .iter()
        .take_while(|&&byte| byte != b'\n');
    let delimiter = header_bytes.find(|byte| DELIMITERS.contains(byte));
    let reader = ReaderBuilder::new()
        .delimiter(*delimiter.unwrap_or(&b','))
        .has_headers(false)
        .trim(Trim::All)
        .flexible(true)
        .from_reader(&bytes[..]);
    let mut records = reader
        .into_records()
        .filter_ok(|record| count_fields(record) > 0);
    let header = records.next().transpose()?.unwrap_or_default();
    let header = convert_to_lowercase(&header, count_fields(&header));
    let names: Vec<_> = header.iter().collect();
    let other_names = names.iter().filter(|name| !optional_columns.contains(name));
    ensure!(
        other_names.sorted().eq(required_columns.iter().sorted()),
        "the first line has the columns {names:?}; expected the header {}{}",
        required_columns.join(","),
        optional_columns
            .iter()
            .map(|column| format!("[,{column}]"))
            .join("")
    );
    for record in records {
        let record = record?;
        let line = record.position().map_or(0, csv::Position::line);
        parse_record(&record, &header)
            .and_then(&mut handle_row)
            .with_context(|| format!("line {line}"))?;
    }
    Ok(())
}

/// Returns the number of fields without the trailing empty ones.
fn count_fields(record: &StringRecord) -> usize {
    record.len()
        - record
            .iter()
            .rev()
            .take_while(|field| field.is_empty())
            .count()
}

fn convert_to_lowercase(record: &StringRecord, field_count: usize) -> StringRecord {
    record
        .iter()
        .take(field_count)
        .map(str::to_lowercase)
        .collect()
}

fn parse_record<T: DeserializeOwned>(record: &StringRecord, header: &StringRecord) -> Result<T> {
    ensure!(
        (count_fields(record)..=record.len()).contains(&header.len()),
        "it has {} fields, but the header has {}",
        record.len(),
        header.len()
    );
    convert_to_lowercase(record, header.len())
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
