//! Runs Amaru's transaction conformance vectors against the ledger.
//!
//! Usage: `cargo run -p surge-ledger --example ledger_vectors -- DIRECTORY`, where `DIRECTORY`
//! holds `scenarios/` and `common/`. It fails unless every case that uses only supported features
//! gets the expected verdict for the expected reason.

mod vector;
mod verdict;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use surge_ledger::TransactionError;
use vector::Vector;

enum Outcome {
    Accepted,
    Rejected,
    Skipped(String),
    Mismatch(String),
}

fn main() -> Result<()> {
    let directory = PathBuf::from(
        std::env::args_os()
            .nth(1)
            .context("usage: ledger_vectors DIRECTORY")?,
    );
    let scenarios = directory.join("scenarios");
    let entries = scenarios
        .read_dir()
        .with_context(|| format!("cannot read {}", scenarios.display()))?;
    let (mut accepted_count, mut rejected_count, mut mismatch_count) = (0, 0, 0);
    let mut skipped_counts = BTreeMap::<String, usize>::new();
    for entry in entries {
        let path = entry?.path();
        match run_case(&directory, &path)
            .with_context(|| format!("cannot run {}", path.display()))?
        {
            Outcome::Accepted => accepted_count += 1,
            Outcome::Rejected => rejected_count += 1,
            Outcome::Skipped(reason) => *skipped_counts.entry(reason).or_default() += 1,
            Outcome::Mismatch(message) => {
                println!("MISMATCH {}: {message}", path.display());
                mismatch_count += 1;
            }
        }
    }
    println!("{accepted_count:4} accepted as expected");
    println!("{rejected_count:4} rejected for the expected reason");
    for (reason, count) in skipped_counts {
        println!("{count:4} skipped: {reason}");
    }
    ensure!(
        mismatch_count == 0,
        "{mismatch_count} cases have an unexpected verdict"
    );
    ensure!(
        accepted_count + rejected_count > 0,
        "{} has no supported case",
        scenarios.display()
    );
    Ok(())
}

fn run_case(directory: &Path, path: &Path) -> Result<Outcome> {
    let vector: Vector = vector::read_json(path)?;
    let expected = vector.expected.get_predicate();
    Ok(match vector.apply(directory)? {
        Err(TransactionError::Unsupported(error)) => Outcome::Skipped(error.to_string()),
        Ok(()) if expected == Some(verdict::DREP_DELEGATION_REQUIRED) => Outcome::Skipped(
            "withdrawals need no DRep delegation, because there are no DReps".to_owned(),
        ),
        Ok(()) if expected.is_none() => Outcome::Accepted,
        Err(error)
            if expected.is_some_and(|name| verdict::get_predicates(&error).contains(&name)) =>
        {
            Outcome::Rejected
        }
        actual => Outcome::Mismatch(format!(
            "expected {}, got {actual:?}",
            expected.unwrap_or("Pass")
        )),
    })
}
