//! Inputs on which an evaluator could panic, overflow its stack or run without bound.

use surge_plutus::Builtin::*;
use surge_plutus::{
    Arena, CostModel, EvaluationError, ExUnits, Expression, Language, Program, Value,
};

const BUDGET: ExUnits = ExUnits {
    memory: 14_000_000,
    steps: 10_000_000_000,
};

/// Returns the result if it is a byte string or a Boolean, and the units used.
fn evaluate_term(
    language: Language,
    term: &Expression,
) -> (Result<Vec<u8>, EvaluationError>, ExUnits) {
    let arena = Arena::default();
    let program = Program::decode(&arena, language, &term.to_script(language)).unwrap();
    let evaluation = program.evaluate(&arena, CostModel::get_default(language), &[], BUDGET);
    let result = evaluation.result.map(|value| match value {
        Value::Bytes(bytes) => bytes.to_vec(),
        Value::Bool(value) => vec![value.into()],
        _ => Vec::new(),
    });
    (result, evaluation.units)
}

/// Applies the function with `body` to `initial`, `count` times.
fn iterate_function(body: &Expression, initial: Expression, count: usize) -> Expression {
    (0..count)
        .fold(initial, |term, _| {
            Expression::from_variable(1).apply_to(term)
        })
        .bind_variable(body.clone().wrap_in_lambda())
}

/// Returns data that is `depth` lists deep, each with `width` copies of the next.
fn create_nested_data(depth: usize, width: usize) -> Expression {
    let empty = Expression::call_builtin(MkNilData, [Expression::create_unit()]);
    let list = (0..width).fold(empty, |tail, _| {
        Expression::call_builtin(MkCons, [Expression::from_variable(1), tail])
    });
    iterate_function(
        &Expression::call_builtin(ListData, [list]),
        Expression::from_data(&[0]),
        depth,
    )
}

#[test]
fn an_addition_costs_what_the_conformance_suite_states() {
    let term = Expression::call_builtin(AddInteger, [1, 2].map(Expression::from_integer));
    assert_eq!(
        evaluate_term(Language::V3, &term).1,
        ExUnits {
            memory: 602,
            steps: 181_308
        }
    );
}

#[test]
fn extreme_arguments_give_a_result_or_an_error() {
    let (integer, bytes) = (
        |value: i128| Expression::from_integer(value),
        Expression::from_bytes(&[1, 2]),
    );
    let no_fields = Expression::call_builtin(MkNilData, [Expression::create_unit()]);
    for (language, builtin, arguments, expected) in [
        (
            Language::V2,
            ConsByteString,
            [integer(-1), bytes.clone()],
            Some(vec![255, 1, 2]),
        ),
        (
            Language::V3,
            ConsByteString,
            [integer(-1), bytes.clone()],
            None,
        ),
        (
            Language::V3,
            IndexByteString,
            [bytes.clone(), integer(1 << 64)],
            None,
        ),
        (Language::V3, ConstrData, [integer(-1), no_fields], None),
        (
            Language::V3,
            ShiftByteString,
            [bytes.clone(), integer(8)],
            Some(vec![2, 0]),
        ),
        (
            Language::V3,
            ShiftByteString,
            [bytes.clone(), integer(i64::MIN.into())],
            Some(vec![0, 0]),
        ),
        (
            Language::V3,
            RotateByteString,
            [bytes.clone(), integer(i64::MIN.into())],
            Some(vec![1, 2]),
        ),
        (
            Language::V3,
            ReplicateByte,
            [integer(u64::MAX.into()), integer(0)],
            None,
        ),
        (
            Language::V3,
            DivideInteger,
            [integer(i64::MIN.into()), integer(-1)],
            Some(vec![]),
        ),
    ] {
        let (result, _) = evaluate_term(language, &Expression::call_builtin(builtin, arguments));
        assert_eq!(result.ok(), expected, "{builtin:?}");
    }
}

#[test]
fn exponentially_shared_values_are_never_expanded() {
    let data = create_nested_data(200, 2);
    let closure = Expression::from_variable(1)
        .apply_to(Expression::from_variable(1))
        .wrap_in_delay();
    for (term, expected) in [
        (
            iterate_function(&closure, Expression::create_unit(), 200),
            Ok(vec![]),
        ),
        (
            Expression::call_builtin(UnListData, [data.clone()]),
            Ok(vec![]),
        ),
        (
            Expression::call_builtin(SerialiseData, [data.clone()]),
            Err(EvaluationError::BudgetExceeded),
        ),
        (
            Expression::call_builtin(EqualsData, [data.clone(), Expression::from_data(&[0])]),
            Ok(vec![0]),
        ),
        (
            Expression::call_builtin(EqualsData, [data.clone(), data]),
            Err(EvaluationError::BudgetExceeded),
        ),
    ] {
        assert_eq!(evaluate_term(Language::V3, &term).0, expected);
    }
}

#[test]
fn deep_terms_and_data_need_no_deep_stack() {
    let run_scripts = || {
        let operands = [1, 1].map(Expression::from_variable);
        let term = Expression::call_builtin(EqualsData, operands)
            .bind_variable(create_nested_data(4_000, 1));
        assert_eq!(evaluate_term(Language::V3, &term).0, Ok(vec![1]));
        // 16,000 times `(force (delay ...))` around `error`.
        let script = [&[0x59, 0x3e, 0x84, 1, 0, 0], &[0x51; 16_000][..], &[0x61]].concat();
        let (arena, model) = (Arena::default(), CostModel::get_default(Language::V3));
        let program = Program::decode(&arena, Language::V3, &script).unwrap();
        assert_eq!(
            program.evaluate(&arena, model, &[], BUDGET).result.err(),
            Some(EvaluationError::ErrorTerm)
        );
    };
    std::thread::Builder::new()
        .stack_size(64 << 10)
        .spawn(run_scripts)
        .unwrap()
        .join()
        .unwrap();
}

#[test]
fn a_division_that_cardano_prices_at_a_constant_pays_for_its_operands() {
    let operands = [2_600, 2_000].map(|word_count| {
        Expression::from_integer(num_bigint::BigInt::from(3) << (64 * word_count))
    });
    let (result, units) = evaluate_term(
        Language::V3,
        &Expression::call_builtin(DivideInteger, operands),
    );
    assert!(result.is_ok() && units.steps > 1_000_000_000, "{units}");
}

#[test]
fn only_the_last_traces_are_kept() {
    let arguments = [
        Expression::from_text(&"é".repeat(5_000)),
        Expression::create_unit(),
    ];
    let script = Expression::call_builtin(Trace, arguments)
        .repeat_forever()
        .to_script(Language::V2);
    let (arena, model) = (Arena::default(), CostModel::get_default(Language::V2));
    let evaluation = Program::decode(&arena, Language::V2, &script)
        .unwrap()
        .evaluate(&arena, model, &[], BUDGET);
    assert_eq!(evaluation.traces, vec!["é".repeat(128); 32]);
}

#[test]
fn writing_bits_pays_for_each_index() {
    let [few_steps, many_steps] = [1, 101].map(|count| {
        let arguments = [
            Expression::from_bytes(&[0]),
            Expression::from_integer_list(&vec![3; count]),
            Expression::from_bool(true),
        ];
        evaluate_term(
            Language::V3,
            &Expression::call_builtin(WriteBits, arguments),
        )
        .1
        .steps
    });
    assert_eq!(many_steps - few_steps, 100 * 18_848);
}

#[test]
fn builtins_that_work_in_blocks_handle_every_length() {
    for length in 0..=130 {
        let bytes = vec![0xa7; length];
        let call_builtin =
            |builtin| Expression::call_builtin(builtin, [Expression::from_bytes(&bytes)]);
        let (digest, _) = evaluate_term(Language::V3, &call_builtin(Sha2_256));
        assert_eq!(digest.unwrap(), cryptoxide::hashing::sha256(&bytes));
        let counts = [
            call_builtin(CountSetBits),
            Expression::from_integer(5 * length),
        ];
        let (is_equal, _) = evaluate_term(
            Language::V3,
            &Expression::call_builtin(EqualsInteger, counts),
        );
        assert_eq!(is_equal, Ok(vec![1]));
    }
}

#[test]
fn four_builtins_have_the_operand_limits_of_version_11() {
    for (excess, is_valid) in [(0, true), (1, false)] {
        let mut calls = vec![(
            WriteBits,
            vec![
                Expression::from_bytes(&vec![0; 4_096 + excess as usize]),
                Expression::from_integer_list(&[0]),
                Expression::from_bool(true),
            ],
        )];
        for tag in [-excess, i128::from(u64::MAX) + excess] {
            let fields = Expression::call_builtin(MkNilData, [Expression::create_unit()]);
            calls.push((ConstrData, vec![Expression::from_integer(tag), fields]));
        }
        for distance in [i128::from(i64::MIN) - excess, i128::from(i64::MAX) + excess] {
            let arguments = vec![
                Expression::from_bytes(&[1, 2]),
                Expression::from_integer(distance),
            ];
            calls.extend(
                [ShiftByteString, RotateByteString].map(|builtin| (builtin, arguments.clone())),
            );
        }
        for (builtin, arguments) in calls {
            let (result, _) =
                evaluate_term(Language::V3, &Expression::call_builtin(builtin, arguments));
            assert!(
                matches!(result, Ok(_) | Err(EvaluationError::InvalidArgument(_))),
                "{result:?}"
            );
            assert_eq!(result.is_ok(), is_valid, "{builtin:?} with excess {excess}");
        }
    }
}

/// Expected failures: each test asserts the correct behaviour for a bug of `docs/known-issues.md`.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the written words take longer than their price")]
    fn price_of_a_budget_covers_the_words_that_it_can_write() {
        // From `benches/worst_case.rs` on a busy host: 23.8 ms for 4 million words.
        const MEASURED_PS_PER_WORD: u64 = 5_950;
        const BUDGET_PRICE_NS: u64 = 20_000_000;
        let operands = [
            Expression::from_bool(true),
            Expression::from_variable(2),
            Expression::from_variable(2),
        ];
        let term = Expression::call_builtin(XorByteString, operands)
            .repeat_forever()
            .bind_variable(Expression::from_bytes(&[1; 8_000]));
        let (result, units) = evaluate_term(Language::V3, &term);
        assert_eq!(result, Err(EvaluationError::BudgetExceeded));
        assert!(
            units.memory * MEASURED_PS_PER_WORD / 1_000 <= BUDGET_PRICE_NS,
            "the written words take longer than their price: {units}"
        );
    }
}
