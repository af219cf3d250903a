//! Finds the transactions that `--build` has written, so that no other spends their inputs.

use std::collections::BTreeSet;
use std::fs;
use std::path::{self, Path, PathBuf};
use std::sync::Arc;

use surge_ledger::{MAX_TRANSACTION_BYTES, Slot, VerifiedTransaction};
use surge_node::read_json;

use super::transaction::TransactionFile;

/// Covers the hexadecimal encoding and the other fields.
const MAX_FILE_BYTES: u64 = 3 * MAX_TRANSACTION_BYTES as u64;

pub struct BuiltFile {
    pub path: PathBuf,
    pub transaction: Arc<VerifiedTransaction>,
}

/// Returns the transaction files, in the working directory and beside `build_file`, that are still
/// valid at `slot`.
pub fn find_built_files(build_file: Option<&Path>, slot: Slot) -> Vec<BuiltFile> {
    let build_directory =
        build_file.and_then(|path| Some(path::absolute(path).ok()?.parent()?.to_owned()));
    let directories =
        BTreeSet::from_iter(std::env::current_dir().into_iter().chain(build_directory));
    let read_file = |path: PathBuf| {
        path.metadata().ok().filter(|metadata| {
            metadata.is_file() && (1..=MAX_FILE_BYTES).contains(&metadata.len())
        })?;
        let transaction = read_json::<TransactionFile>(&path)
            .ok()?
            .decode_transaction()
            .ok()?;
        (transaction.ttl()? > slot).then_some(BuiltFile { path, transaction })
    };
    let entries = directories
        .iter()
        .flat_map(fs::read_dir)
        .flatten()
        .flatten();
    entries
        .filter_map(|entry| read_file(entry.path()))
        .collect()
}
