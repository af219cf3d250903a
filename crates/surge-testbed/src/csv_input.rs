//! Reads CSV files with a header, with errors that name the line, the column and the value.
//!
//! The delimiter may be a comma, a semicolon or a tab, and lines above the header are skipped.
//! `1,5` is 1.5 unless the delimiter is a comma. An integer `1.000` and any `1,000` are ambiguous
//! and refused.

use std::{fs, path::Path};

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ErrorKind, ReaderBuilder, StringRecord, Trim};
use itertools::Itertools;
use serde::de::DeserializeOwned;

/// A file's delimiter is the one that splits its header into the most column names.
const DELIMITERS: &[u8] = b"\t;,";
const MAX_TITLE_LINE_COUNT: usize = 100;

/// Calls `handle_row` for each line below the header that is not blank, with its fields in lower
/// case. The header is the first line that names most of `required_columns`, in any order.
pub(crate) fn read_rows<T: DeserializeOwned>(
    path: &Path,
    required_columns: &[&str],
    optional_columns: &[&str],
    mut handle_row: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    let bytes = fs::read(path)?;
    let text = String::from_utf8_lossy(&bytes);
    ensure!(
        !text.contains('\0'),
        "the file is not UTF-8 text; save it as \"CSV UTF-8\""
    );
    let is_known = |name: &&str| required_columns.contains(name) || optional_columns.contains(name);
    let find_header = |&delimiter: &u8| {
        let mut records = iter_records(&text, delimiter);
        let header = records
            .by_ref()
            .take(MAX_TITLE_LINE_COUNT + 1)
            .map(|record| normalize_header(&record))
            .find(|header| {
                2 * required_columns
                    .iter()
                    .filter(|name| header.iter().contains(*name))
                    .count()
                    > required_columns.len()
            })?;
        Some((header, records, delimiter))
    };
    let expected_header = required_columns.join(",")
        + &optional_columns
            .iter()
            .map(|name| format!("[,{name}]"))
            .join("");
    let (header, records, delimiter) = DELIMITERS
        .iter()
        .filter_map(find_header)
        .max_by_key(|(header, ..)| header.iter().filter(is_known).count())
        .with_context(|| format!("none of the first lines is the header {expected_header}"))?;
    check_header(&header, required_columns, optional_columns)
        .with_context(|| format!("expected the header {expected_header}"))?;
    for record in records {
        let line = record.position().map_or(0, csv::Position::line);
        parse_record(&record, &header, delimiter)
            .and_then(&mut handle_row)
            .with_context(|| format!("line {line}"))?;
    }
    Ok(())
}

/// Iterates over the records that are not blank.
fn iter_records(text: &str, delimiter: u8) -> impl Iterator<Item = StringRecord> {
    ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .trim(Trim::All)
        .flexible(true)
        .from_reader(text.as_bytes())
        .into_records()
        .map(|record| record.expect("a flexible reader accepts any UTF-8 in memory"))
        .filter(|record| count_fields(record) > 0)
}

fn normalize_header(record: &StringRecord) -> StringRecord {
    let names = record.iter().take(count_fields(record));
    names
        .map(|name| name.to_lowercase().replace([' ', '-'], "_"))
        .collect()
}

fn check_header(
    header: &StringRecord,
    required_columns: &[&str],
    optional_columns: &[&str],
) -> Result<()> {
    let mut counts = header.iter().counts();
    let mut absent_columns = Vec::new();
    for name in required_columns.iter().chain(optional_columns) {
        match counts.remove(name) {
            Some(count) => ensure!(count == 1, "the column {name} occurs {count} times"),
            None if required_columns.contains(name) => bail!("the column {name} is missing"),
            None => absent_columns.push(name),
        }
    }
    // Ignoring a misspelled optional column would silently apply its default.
    let unknown_column = header
        .iter()
        .find(|name| !name.is_empty() && counts.contains_key(name));
    if let Some(name) = unknown_column.filter(|_| !absent_columns.is_empty()) {
        bail!(
            "the column {name:?} is unknown; remove it, or rename it to one of {absent_columns:?}"
        );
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

/// Rewrites `500.0` as an integer, and a decimal comma as a point. A separator before exactly three
/// digits may group thousands, so such a field stays as it is.
fn normalize_field(field: &str, delimiter: u8) -> String {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let split_number = |separator| {
        field.split_once(separator).filter(|&(whole, fraction)| {
            is_digits(whole) && is_digits(fraction) && fraction.len() != 3
        })
    };
    match (split_number('.'), split_number(',')) {
        (Some((whole, fraction)), _) if fraction.bytes().all(|byte| byte == b'0') => whole.into(),
        (_, Some((whole, fraction))) if delimiter != b',' => format!("{whole}.{fraction}"),
        _ => field.to_lowercase(),
    }
}

fn parse_record<T: DeserializeOwned>(
    record: &StringRecord,
    header: &StringRecord,
    delimiter: u8,
) -> Result<T> {
    ensure!(
        (count_fields(record)..=record.len()).contains(&header.len()),
        "it has {} fields, but the header has {}",
        record.len(),
        header.len()
    );
    let fields = record.iter().take(header.len());
    StringRecord::from_iter(fields.map(|field| normalize_field(field, delimiter)))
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

#[cfg(test)]
mod tests {
    #[derive(serde::Deserialize)]
    struct Row {
        size_bytes: u32,
        fee: f64,
    }

    fn read_bytes(bytes: &[u8], optional_columns: &[&str]) -> Result<Vec<(u32, f64)>, String> {
        let (file, mut rows) = (tempfile::NamedTempFile::new().unwrap(), Vec::new());
        std::fs::write(&file, bytes).unwrap();
        let result = super::read_rows(
            file.path(),
            &["size_bytes", "fee"],
            optional_columns,
            |row: Row| {
                rows.push((row.size_bytes, row.fee));
                Ok(())
            },
        );
        result.map(|()| rows).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn spreadsheet_export_gives_the_rows_of_a_clean_file() {
        for bytes in [
            &b"size_bytes,note,fee\n500,caf\xe9,1.5"[..],
            b",size_bytes,fee\n0,500.0,1.50",
            b"Trace, by desk\n\nSize Bytes;Fee\n500;1,5",
        ] {
            assert_eq!(read_bytes(bytes, &[]), Ok(vec![(500, 1.5)]));
        }
    }

    #[test]
    fn ambiguous_file_is_refused_with_its_cause() {
        for (text, expected_cause) in [
            (
                "Title\nsize_bytes,fee\n1.000,1",
                "line 3: size_bytes is \"1.000\"",
            ),
            ("size_bytes,fee\n500.5,1", "size_bytes is \"500.5\""),
            ("size_bytes;fee\n500;1,500", "fee is \"1,500\""),
            ("size_bytes,fee,fee\n500,1,2", "fee occurs 2 times"),
            ("size_bytes,fee,regoin\n500,1,2", "\"regoin\" is unknown"),
            ("500,1", "header size_bytes,fee[,region]"),
        ] {
            let message = read_bytes(text.as_bytes(), &["region"]).unwrap_err();
            assert!(message.contains(expected_cause), "{message}");
        }
    }
}
