//! Results and execution units of every builtin against Aiken's evaluator.

use rand::prelude::*;
use surge_plutus::Builtin::{self, *};
use surge_plutus::{Arena, CostModel, ExUnits, Expression, Language, Program, Value};
use uplc::ast::{DeBruijn, NamedDeBruijn};

const CALLS_PER_BUILTIN: usize = 2_000;

/// Returns operands, grouped by type.
fn list_operands(language: Language) -> Vec<Vec<Expression>> {
    let call = |builtin, argument| Expression::call_builtin(builtin, [argument]);
    let integers = [
        0,
        1,
        -1,
        3,
        8,
        -9,
        255,
        256,
        i64::MAX.into(),
        i64::MIN.into(),
        1 << 64,
        -(1 << 64),
        i128::MIN,
    ];
    let data = [
        "00",
        "3bffffffffffffffff",
        "c349020000000000000000",
        "4101",
        "80",
        "820141ff",
        "a201020304",
        "d87a9f0180ff",
        "d9050080",
        "d866821903e88101",
    ];
    let data = data.map(|text| Expression::from_data(&hex::decode(text).unwrap()));
    let mut groups = vec![
        integers.map(Expression::from_integer).into(),
        [0, 1, 8, 9, 32, 64, 70]
            .map(|length| Expression::from_bytes(&Vec::from_iter(1..=length)))
            .into(),
        ["", "a", "é𝄞", "ab"].map(Expression::from_text).into(),
        [false, true].map(Expression::from_bool).into(),
        vec![Expression::create_unit()],
        [&[][..], &[0, 7, 3], &[-1], &[64]]
            .map(Expression::from_integer_list)
            .into(),
        vec![
            call(UnListData, data[4].clone()),
            call(UnListData, data[5].clone()),
            call(UnMapData, data[6].clone()),
            call(UnConstrData, data[7].clone()),
        ],
        data.into(),
    ];
    if language == Language::V3 {
        let points = [G1HashToGroup, G2HashToGroup].map(|builtin| {
            Expression::call_builtin(
                builtin,
                [b"a", b"b"].map(|bytes| Expression::from_bytes(bytes)),
            )
        });
        groups.push(
            [
                &points[..],
                &[Expression::call_builtin(MillerLoop, points.clone())],
            ]
            .concat(),
        );
    }
    groups
}

fn run_script<'a>(
    arena: &'a Arena,
    language: Language,
    script: &[u8],
) -> surge_plutus::Evaluation<'a> {
    let model = CostModel::get_default(language);
    Program::decode(arena, language, script)
        .unwrap()
        .evaluate(arena, model, &[], ExUnits::MAX)
}

/// Returns the units of a script that succeeds, and its result if a script can contain that.
fn evaluate_script(language: Language, script: &[u8]) -> Option<(ExUnits, Option<String>)> {
    let arena = Arena::default();
    let evaluation = run_script(&arena, language, script);
    let value = evaluation.result.ok()?;
    let is_encodable = !matches!(
        value,
        Value::G1(_) | Value::G2(_) | Value::MillerLoopResult(_)
    );
    Some((evaluation.units, is_encodable.then(|| format!("{value:?}"))))
}

fn evaluate_with_aiken(language: Language, script: &[u8]) -> Option<(ExUnits, Option<String>)> {
    let program: uplc::ast::Program<NamedDeBruijn> =
        uplc::ast::Program::<DeBruijn>::from_cbor(script, &mut Vec::new())
            .unwrap()
            .into();
    let version = match language {
        Language::V1 => uplc::Language::PlutusV1,
        Language::V2 => uplc::Language::PlutusV2,
        Language::V3 => uplc::Language::PlutusV3,
    };
    let evaluation = program.eval_as_with_protocol(
        &version,
        10,
        CostModel::get_default(language).parameters(),
        None,
    );
    let units = ExUnits {
        memory: evaluation.cost().mem as u64,
        steps: evaluation.cost().cpu as u64,
    };
    let result = uplc::ast::Program {
        version: (1, 0, 0),
        term: evaluation.result().ok()?,
    };
    let script = uplc::ast::Program::<DeBruijn>::from(result).to_cbor().ok();
    Some((
        units,
        script.and_then(|script| evaluate_script(language, &script)?.1),
    ))
}

fn fails_on_integer_range(language: Language, script: &[u8]) -> bool {
    run_script(&Arena::default(), language, script)
        .result
        .is_err_and(|error| error.to_string().contains("out of range"))
}

#[test]
fn results_and_units_are_equal() {
    let mut generator = StdRng::seed_from_u64(1);
    let (mut success_count, mut differences) = (0, std::collections::BTreeMap::new());
    for (language, last_builtin) in [
        (Language::V2, VerifySchnorrSignature),
        (Language::V3, Ripemd160),
        (Language::V1, MkNilPairData),
    ] {
        let operands = list_operands(language);
        for builtin in (0..=last_builtin as u8).filter_map(Builtin::from_repr) {
            for _ in 0..CALLS_PER_BUILTIN {
                let arguments = (0..builtin.get_arity()).map(|_| {
                    operands
                        .choose(&mut generator)
                        .unwrap()
                        .choose(&mut generator)
                        .unwrap()
                        .clone()
                });
                let script = Expression::call_builtin(builtin, arguments).to_script(language);
                let actual = evaluate_script(language, &script);
                // Aiken's evaluator panics on some integers that are out of range.
                let expected = std::panic::catch_unwind(|| evaluate_with_aiken(language, &script))
                    .unwrap_or_default();
                success_count += usize::from(actual.is_some());
                // Cardano requires these builtins' integers to fit 64 bits, and Aiken does not.
                let is_range_error = [SliceByteString, ShiftByteString, RotateByteString]
                    .contains(&builtin)
                    && fails_on_integer_range(language, &script);
                if actual != expected && !is_range_error {
                    differences.insert(
                        (language, builtin),
                        format!("{}: {actual:?}, expected {expected:?}", hex::encode(script)),
                    );
                }
            }
        }
    }
    println!("{success_count} calls succeeded");
    assert!(
        differences.is_empty() && success_count > 10_000,
        "{differences:#?}"
    );
}
