//! Searches for the scripts that take the most time per step, and per byte to decode.
//!
//! It calls each builtin in a loop, on every combination of operands that the builtin accepts.
//! Arguments such as `XorByteString` limit the search to those builtins.

use std::time::Instant;

use num_bigint::BigInt;
use surge_plutus::Builtin::{self, *};
use surge_plutus::{Arena, CostModel, EvaluationError, ExUnits, Expression, Language, Program};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BUDGET: ExUnits = ExUnits {
    memory: 14_000_000,
    steps: 10_000_000_000,
};
const REPORTED_COUNT: usize = 25;

fn list_operands() -> Vec<(String, Expression)> {
    let call = |builtin, argument| Expression::call_builtin(builtin, [argument]);
    let [g1, g2] = [G1HashToGroup, G2HashToGroup]
        .map(|builtin| Expression::call_builtin(builtin, [&[][..]; 2].map(Expression::from_bytes)));
    let key = surge_crypto::ed25519::SecretKey::from_seed(&[1; 32]);
    let mut operands = vec![
        ("bool".to_owned(), Expression::from_bool(true)),
        ("3".to_owned(), Expression::from_integer(3)),
        ("8192".to_owned(), Expression::from_integer(8_192)),
        (
            "key".to_owned(),
            Expression::from_bytes(&key.public_key().0),
        ),
        (
            "signature".to_owned(),
            Expression::from_bytes(&key.sign(b"").0),
        ),
        (
            "pairing".to_owned(),
            Expression::call_builtin(MillerLoop, [g1.clone(), g2.clone()]),
        ),
        (
            "indexes".to_owned(),
            Expression::from_integer_list(&[3; 4_000]),
        ),
        ("g1".to_owned(), g1),
        ("g2".to_owned(), g2),
    ];
    // Divisions with mixed signs, with a short quotient, and with the shortest long divisor.
    for size in [16, 520, 1_040, 7_992, 8_000, 8_200] {
        let value = BigInt::from_signed_bytes_be(&vec![0xb5; size]);
        operands.push((
            format!("{size} B negative"),
            Expression::from_integer(value),
        ));
    }
    for size in [16u16, 400, 8_000, 60_000] {
        let data = Expression::from_data(
            &[&[0x99], &size.to_be_bytes()[..], &vec![1; size.into()]].concat(),
        );
        operands.extend([
            (
                format!("{size} B integer"),
                Expression::from_integer(BigInt::from_signed_bytes_be(&vec![0x5b; size.into()])),
            ),
            (
                format!("{size} B"),
                Expression::from_bytes("é".repeat(usize::from(size) / 2).as_bytes()),
            ),
            (
                format!("{size} B text"),
                Expression::from_text(&"𝄞".repeat(usize::from(size) / 4)),
            ),
            (format!("{size} elements"), call(UnListData, data.clone())),
            (format!("{size} B data"), data),
        ]);
    }
    operands
}

fn measure_min_ns(repeat_count: usize, mut run: impl FnMut()) -> f64 {
    let measure_run = |_| {
        let start_time = Instant::now();
        run();
        start_time.elapsed().as_nanos() as f64
    };
    (0..repeat_count).map(measure_run).fold(f64::MAX, f64::min)
}

/// Returns the nanoseconds per 1,000 steps of a term that runs until the budget ends.
fn measure_term(term: &Expression) -> Option<f64> {
    let (script_arena, model) = (Arena::default(), CostModel::get_default(Language::V3));
    let program =
        Program::decode(&script_arena, Language::V3, &term.to_script(Language::V3)).ok()?;
    let count_steps = || {
        let arena = Arena::default();
        let evaluation = program.evaluate(&arena, model, &[], BUDGET);
        (evaluation.result.err() == Some(EvaluationError::BudgetExceeded))
            .then_some(evaluation.units.steps.min(BUDGET.steps))
    };
    let step_count = count_steps()?;
    Some(measure_min_ns(3, || _ = count_steps()) * 1e3 / step_count as f64)
}

fn find_slowest_call(builtin: Builtin, operands: &[(String, Expression)]) -> Option<(f64, String)> {
    let arity = u32::from(builtin.get_arity());
    // A call with three operands of all kinds has a constant cost, or takes only scalars and bytes.
    let operands = Vec::from_iter(operands.iter().filter(|(name, _)| {
        arity < 3
            || !["text", "elements", "data", "negative", "60000"]
                .iter()
                .any(|word| name.contains(word))
    }));
    let measure_combination = |combination: usize| {
        let arguments = (0..arity)
            .map(|index| operands[combination / operands.len().pow(index) % operands.len()]);
        let body = Expression::call_builtin(
            builtin,
            (0..arity).map(|index| Expression::from_variable(index + 2)),
        );
        let term = arguments
            .clone()
            .fold(body.repeat_forever(), |term, (_, operand)| {
                term.bind_variable(operand.clone())
            });
        let names = Vec::from_iter(arguments.map(|(name, _)| name.as_str()));
        Some((
            measure_term(&term)?,
            format!("{builtin:?}({})", names.join(", ")),
        ))
    };
    (0..operands.len().pow(arity.min(3)))
        .filter_map(measure_combination)
        .max_by(|left, right| left.0.total_cmp(&right.0))
}

fn main() {
    let operands = list_operands();
    let names = Vec::from_iter(std::env::args().skip(1).filter(|name| name != "--bench"));
    let mut results = Vec::from_iter(
        (0..)
            .map_while(Builtin::from_repr)
            .filter(|builtin| names.is_empty() || names.contains(&format!("{builtin:?}")))
            .filter_map(|builtin| find_slowest_call(builtin, &operands)),
    );
    let unit = Expression::create_unit();
    let distant_variables =
        Expression::create_constr(0, (2..4_000).step_by(7).map(Expression::from_variable));
    let deep_scope = (0..4_000).fold(distant_variables.repeat_forever(), |term, _| {
        term.bind_variable(unit.clone())
    });
    for (name, term) in [
        ("distant variables", deep_scope),
        ("empty loop", unit.clone().repeat_forever()),
    ] {
        println!(
            "{:6.2} ns per 1,000 steps: {name}",
            measure_term(&term).unwrap()
        );
    }
    results.sort_by(|left, right| right.0.total_cmp(&left.0));
    for (time_ns, name) in results.iter().take(REPORTED_COUNT) {
        println!("{time_ns:6.2} ns per 1,000 steps: {name}");
    }
    for (name, field) in [
        ("errors", Expression::create_error()),
        ("constructors", Expression::create_constr(0, [])),
        ("units", unit),
        ("integers", Expression::from_integer(1)),
        (
            "nested data",
            Expression::from_data(&[[0x81; 200].as_slice(), &[0]].concat()),
        ),
    ] {
        let script = Expression::create_constr(0, vec![field; 1_000]).to_script(Language::V3);
        let time_ns = measure_min_ns(20, || {
            assert!(Program::decode(&Arena::default(), Language::V3, &script).is_ok())
        });
        println!(
            "{:6.2} ns per byte to decode: {name}",
            time_ns / script.len() as f64
        );
    }
}
