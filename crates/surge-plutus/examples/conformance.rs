//! Runs the evaluation cases of the Plutus conformance suite, and compares results and budgets.
//!
//! Usage: `cargo run -p surge-plutus --example conformance -- DIRECTORY`, where `DIRECTORY` is
//! `plutus-conformance/test-cases` of `IntersectMBO/plutus`. It lists each case that differs. The
//! suite follows Cardano's newest protocol version, so it has cases for rules that came after 10.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use surge_plutus::{Arena, CostModel, Evaluation, ExUnits, Language, Program, Value};

const BUDGET: ExUnits = ExUnits {
    memory: 1 << 40,
    steps: 1 << 50,
};

fn main() -> Result<()> {
    let directory = std::env::args_os()
        .nth(1)
        .context("usage: conformance DIRECTORY")?;
    let mut counts = BTreeMap::<_, usize>::new();
    for entry in walkdir::WalkDir::new(directory).sort_by_file_name() {
        let path = entry?.into_path();
        if path
            .extension()
            .is_some_and(|extension| extension == "flat")
        {
            let outcome = run_case(&path)?;
            if outcome.starts_with("different") {
                println!("{outcome}: {}", path.display());
            }
            *counts.entry(outcome).or_default() += 1;
        }
    }
    for (outcome, count) in counts {
        println!("{count:4} {outcome}");
    }
    Ok(())
}

fn evaluate_flat<'a>(arena: &'a Arena, flat: &[u8]) -> Result<Evaluation<'a>> {
    let script = minicbor::to_vec(<&minicbor::bytes::ByteSlice>::from(flat))?;
    let model = CostModel::get_default(Language::V3);
    Ok(Program::decode(arena, Language::V3, &script)?.evaluate(arena, model, &[], BUDGET))
}

/// Returns a text that is equal for equal constants. Other values are not distinguished.
fn format_constant(value: Value<'_>) -> Option<String> {
    let is_constant = !matches!(
        value,
        Value::Delay(_) | Value::Lambda(_) | Value::Builtin(_) | Value::Constr(_)
    );
    is_constant.then(|| format!("{value:?}"))
}

fn run_case(path: &Path) -> Result<&'static str> {
    let arena = Arena::default();
    let expected = fs::read(path.with_extension("flat.expected"))?;
    let evaluation = match evaluate_flat(&arena, &fs::read(path)?) {
        Err(_) if expected.starts_with(b"parse/decode error") => {
            return Ok("same decoding failure");
        }
        Err(error)
            if ["is not available", "are not a type"]
                .iter()
                .any(|text| error.to_string().contains(text)) =>
        {
            return Ok("skipped: uses a later builtin or type");
        }
        Err(_) => return Ok("different decoding"),
        Ok(evaluation) => evaluation,
    };
    let value = match (evaluation.result, evaluate_flat(&arena, &expected)) {
        (Err(_), _) if expected.starts_with(b"evaluation failure") => {
            return Ok("same evaluation failure");
        }
        (Ok(actual), Ok(expected)) => [actual, expected.result?].map(format_constant),
        _ => return Ok("different verdict"),
    };
    let ExUnits { memory, steps } = evaluation.units;
    let budget = fs::read_to_string(path.with_extension("budget.expected"))?;
    Ok(if value[0] != value[1] {
        "different result"
    } else if budget.trim() != format!("({{cpu: {steps}\n| mem: {memory}}})") {
        "different budget"
    } else {
        "same result and budget"
    })
}
