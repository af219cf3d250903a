//! Plutus scripts, their validity flag and collateral.

use surge_crypto::codec;
use surge_ledger::costly::CostlyScript;
use surge_plutus::{Arena, Builtin, EvaluationError, Expression};

use crate::fixture::*;

pub const UNITS: ExUnits = ExUnits {
    memory: 100_000,
    steps: 200_000_000,
};
pub const SPEND: RedeemerPointer = RedeemerPointer {
    tag: RedeemerTag::Spend,
    index: 0,
};

/// Returns a term that is unit if both `operands` are equal data, and else fails with a trace.
pub fn require_equal(operands: [Expression; 2]) -> Expression {
    let trace = Expression::call_builtin(
        Builtin::Trace,
        [
            Expression::from_text("not equal"),
            Expression::create_unit(),
        ],
    );
    let [success, failure] = [
        Expression::create_unit(),
        Expression::create_error().bind_variable(trace),
    ]
    .map(Expression::wrap_in_delay);
    Expression::call_builtin(
        Builtin::IfThenElse,
        [
            Expression::call_builtin(Builtin::EqualsData, operands),
            success,
            failure,
        ],
    )
    .wrap_in_force()
}

pub fn select_field(data: Expression, index: usize) -> Expression {
    let builtins = [
        &[Builtin::UnConstrData, Builtin::SndPair],
        &vec![Builtin::TailList; index][..],
        &[Builtin::HeadList],
    ]
    .concat();
    builtins.into_iter().fold(data, |term, builtin| {
        Expression::call_builtin(builtin, [term])
    })
}

/// Locks an output with datum 7 under `term`, and returns a builder that spends it by reference.
fn lock_output(chain: &mut Chain, language: Language, term: Expression) -> TransactionBuilder {
    let (bytes, value) = (term.to_script(language), Value::from_coin(20 * ADA));
    let script = Script::from_plutus(language, &bytes);
    let address = Address::new(TEST_NETWORK_ID, Credential::Script(script.hash()), None);
    let locked = Output::with_script(&address, &value, Some(Datum::Inline(&[7])), None).unwrap();
    let published = Output::with_script(&get_address(None), &value, None, Some(script)).unwrap();
    let outputs = chain
        .submit(&[], |builder| {
            builder.add_output(locked).add_output(published)
        })
        .unwrap()
        .outputs;
    spend_output(&outputs[0])
        .add_reference_input(outputs[1].0, &outputs[1].1)
        .add_collateral(chain.list_funds()[0].0)
}

pub fn get_failure(chain: &Chain, builder: TransactionBuilder) -> ScriptFailure {
    match chain.clone().apply(&[&chain.sign(builder, &[])]) {
        Err(TransactionError::Plutus(PlutusError::ScriptFailed(failure))) => *failure,
        other => panic!("expected a script failure, got {other:?}"),
    }
}

#[test]
fn a_validator_needs_its_redeemer_and_exactly_the_evaluated_units() {
    let mut chain = Chain::new();
    let validator = require_equal([3, 2].map(Expression::from_variable))
        .wrap_in_lambda()
        .wrap_in_lambda()
        .wrap_in_lambda();
    let builder = lock_output(&mut chain, Language::V2, validator);
    let redeem = |data, units| builder.clone().set_redeemer(SPEND, &[data], units);
    let draft = redeem(7, ExUnits::default()).build_with_fee(0, &[]);
    let evaluation = evaluate_transaction(
        &draft.bytes,
        |reference| chain.state.get_output(reference),
        &chain.parameters,
        chain.version,
        SLOT_SCHEDULE,
    );
    let units = evaluation.unwrap()[0].1;

    assert_eq!(get_failure(&chain, redeem(8, UNITS)).traces, ["not equal"]);
    for units in [
        ExUnits {
            steps: units.steps - 1,
            ..units
        },
        ExUnits {
            memory: units.memory - 1,
            ..units
        },
    ] {
        assert_eq!(
            get_failure(&chain, redeem(7, units)).cause,
            EvaluationError::BudgetExceeded
        );
    }
    chain
        .clone()
        .apply(&[&chain.sign(redeem(7, units), &[])])
        .unwrap();
    // The flag is outside the id, so this also checks the cached result.
    let forfeiture = chain.sign(redeem(7, units).forfeit_collateral(), &[]);
    assert_error!(
        chain.apply(&[&forfeiture]),
        TransactionError::Plutus(PlutusError::NoScriptFailed)
    );
}

#[test]
fn a_script_sees_the_validity_interval_in_the_slot_length_of_the_chain() {
    let arena = Arena::default();
    let bounds = [(1_800_000_001_000i64, 1), (1_800_000_100_000, 0)].map(|(time_ms, is_closed)| {
        arena.create_constr(
            0,
            [
                arena.create_constr(1, [arena.create_integer(time_ms)]),
                arena.create_constr(is_closed, []),
            ],
        )
    });
    let expected = Expression::from_data(&arena.create_constr(0, bounds).to_cbor());
    let actual = select_field(select_field(Expression::from_variable(1), 0), 7);
    let mut chain = Chain::new();
    let builder = lock_output(
        &mut chain,
        Language::V3,
        require_equal([actual, expected]).wrap_in_lambda(),
    );
    let builder = builder.set_redeemer(SPEND, &[0], UNITS).set_valid_from(8);
    assert_eq!(
        get_failure(&chain, builder.clone().set_ttl(801)).cause,
        EvaluationError::ErrorTerm
    );
    chain
        .apply(&[&chain.sign(builder.set_ttl(800), &[])])
        .unwrap();
}

#[test]
fn a_forfeiture_has_one_effect_in_a_batch_a_stored_diff_and_a_write_set() {
    let chain = Chain::new();
    let funds = chain.list_funds();
    let returned = create_output(None, FUND_COIN - 5 * ADA);
    let builder = CostlyScript::create_failing(UNITS).add_to(spend_output(&funds[0]), funds[1].0);
    let forfeiture = chain.sign(
        builder
            .set_collateral_return(returned.clone())
            .forfeit_collateral(),
        &[],
    );
    let child = chain.sign(
        spend_output(&(forfeiture.id.get_output_reference(1), returned)),
        &[],
    );
    let transactions = [&forfeiture, &child].map(|built| verify_transaction(&built.bytes).unwrap());
    let transactions = transactions.iter().map(AsRef::as_ref);
    let mut batch = chain.begin_batch(Lane::Endorser);
    transactions
        .clone()
        .try_for_each(|transaction| batch.apply(transaction))
        .unwrap();
    let (state, diff) = batch.finish();

    let references = [
        funds[0].0,
        funds[1].0,
        forfeiture.id.get_output_reference(0),
    ];
    assert_eq!(
        references.map(|reference| state.get_output(&reference).is_some()),
        [true, false, false]
    );
    assert_eq!(diff.fees(), 5 * ADA + child.fee);
    assert_eq!(crate::properties::sum_supply(&state), 64 * FUND_COIN);
    let stored: LedgerDiff = codec::decode(&codec::encode(&*diff)).unwrap();
    assert_eq!(
        chain.state.apply_diff(&stored.into()).unwrap().state_hash(),
        state.state_hash()
    );
    for form in [WriteSetForm::Compact, WriteSetForm::Full] {
        let segment = WriteSetSegment {
            hash: hash_write_set(transactions.clone()),
            bytes: encode_write_set(transactions.clone(), form).into(),
        };
        assert_eq!(
            chain
                .state
                .apply_write_set(&[segment])
                .unwrap()
                .0
                .state_hash(),
            state.state_hash()
        );
    }
}

#[test]
fn a_diff_depends_on_collateral_that_it_does_not_spend() {
    let mut chain = Chain::new();
    let funds = chain.list_funds();
    let transaction = chain.sign(
        CostlyScript::create_succeeding(UNITS).add_to(spend_output(&funds[0]), funds[1].0),
        &[],
    );
    let mut batch = chain.begin_batch(Lane::Endorser);
    batch
        .apply(&verify_transaction(&transaction.bytes).unwrap())
        .unwrap();
    let (_, diff) = batch.finish();
    chain
        .apply(&[&chain.sign(spend_output(&funds[1]), &[])])
        .unwrap();
    assert_error!(
        chain.state.apply_diff(&diff),
        TransactionError::MissingInput(_)
    );
}
