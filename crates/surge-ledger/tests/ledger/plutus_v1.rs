//! What Plutus V1 has beside the later languages: its context, restrictions and language view.

use surge_crypto::{Hash32, codec};
use surge_plutus::{Arena, Builtin, EvaluationError, Expression};

use crate::fixture::*;
use crate::plutus::{SPEND, UNITS, get_failure, require_equal, select_field};

const DATUM: &[u8] = &[7];

/// An output that a Plutus V1 script locks, and another that holds the script.
struct Contract {
    chain: Chain,
    script: Vec<u8>,
    locked: (OutputReference, Output),
    published: (OutputReference, Output),
}

fn create_datum_output(datum: Option<Datum<'_>>, script: Option<Script<'_>>) -> Output {
    Output::with_script(
        &get_address(None),
        &Value::from_coin(20 * ADA),
        datum,
        script,
    )
    .unwrap()
}

impl Contract {
    /// In `body`, variable 1 is the context, 2 the redeemer and 3 the datum.
    fn new(chain: Chain, body: Expression) -> Self {
        Self::with_datum(chain, body, Some(Datum::Hash(Hash32::digest(DATUM))))
    }

    fn with_datum(mut chain: Chain, body: Expression, datum: Option<Datum<'_>>) -> Self {
        let script = (0..3)
            .fold(body, |term, _| term.wrap_in_lambda())
            .to_script(Language::V1);
        let tagged = Script::from_plutus(Language::V1, &script);
        let address = Address::new(TEST_NETWORK_ID, Credential::Script(tagged.hash()), None);
        let locked =
            Output::with_script(&address, &Value::from_coin(50 * ADA), datum, None).unwrap();
        let published = create_datum_output(None, Some(tagged));
        let add_outputs =
            |builder: TransactionBuilder| builder.add_output(locked).add_output(published);
        let outputs = chain.submit(&[], add_outputs).unwrap().outputs;
        Self {
            chain,
            script,
            locked: outputs[0].clone(),
            published: outputs[1].clone(),
        }
    }

    fn begin_spend(&self) -> TransactionBuilder {
        spend_output(&self.locked)
            .set_redeemer(SPEND, DATUM, UNITS)
            .add_collateral(self.chain.list_funds()[0].0)
    }

    fn spend_by_witness(&self) -> TransactionBuilder {
        self.begin_spend()
            .add_datum(DATUM)
            .add_plutus_script(Language::V1, &self.script)
    }

    fn spend_by_reference(&self) -> TransactionBuilder {
        self.begin_spend()
            .add_datum(DATUM)
            .add_reference_input(self.published.0, &self.published.1)
    }

    /// Returns the verdict on `builder`, after asserting that evaluation agrees with it.
    fn check_spend(
        &self,
        builder: TransactionBuilder,
        signers: &[u8],
    ) -> Result<(), TransactionError> {
        let (chain, transaction) = (&self.chain, self.chain.sign(builder, signers));
        let evaluation = evaluate_transaction(
            &transaction.bytes,
            |reference| chain.state.get_output(reference),
            &chain.parameters,
            chain.version,
            SLOT_SCHEDULE,
        );
        let verdict = chain.clone().apply(&[&transaction]).map(drop);
        assert_eq!(evaluation.map(drop), verdict);
        verdict
    }
}

#[test]
fn script_runs_as_a_witness_and_by_reference_from_version_5() {
    for version in ProtocolVersion::iter_supported().skip(1) {
        let validator = require_equal([3, 2].map(Expression::from_variable));
        let contract = Contract::new(Chain::new().with_version(version), validator);
        for builder in [contract.spend_by_witness(), contract.spend_by_reference()] {
            let verdict = contract.check_spend(builder.clone(), &[]);
            if version < ProtocolVersion::V5 {
                assert_eq!(verdict, Err(UnsupportedFeature::PlutusV1.into()));
                continue;
            }
            assert_eq!(verdict, Ok(()));
            let failing = builder.set_redeemer(SPEND, &[8], UNITS);
            assert_eq!(
                get_failure(&contract.chain, failing.clone()).cause,
                EvaluationError::ErrorTerm
            );
            let forfeiture = contract.chain.sign(failing.forfeit_collateral(), &[]);
            contract.chain.clone().apply(&[&forfeiture]).unwrap();
        }
    }
}

#[test]
fn only_a_witness_breaks_the_stateless_rules_of_older_versions() {
    let contract = Contract::new(Chain::new(), Expression::create_unit());
    for (builder, is_witness) in [
        (contract.spend_by_witness(), true),
        (contract.spend_by_reference(), false),
    ] {
        let bytes = contract.chain.sign(builder, &[]).bytes;
        assert_eq!(has_plutus_v1_witness(&bytes), is_witness);
        let transaction = verify_transaction(&bytes).unwrap();
        assert_eq!(
            transaction.check_version(ProtocolVersion::V4).is_err(),
            is_witness
        );
        assert_eq!(transaction.check_version(ProtocolVersion::V5), Ok(()));
    }
}

#[test]
fn context_has_outputs_with_three_fields_and_lists_of_tuples() {
    let arena = Arena::default();
    let create_constr = |tag, fields: &[_]| arena.create_constr(tag, fields.iter().copied());
    let create_credential =
        |seed| create_constr(0, &[arena.create_bytes(get_credential(seed).hash())]);
    let datum_hash = Hash32::digest(DATUM);
    let amounts = arena.create_map([[arena.create_bytes([]), arena.create_integer(20 * ADA)]]);
    let output = create_constr(
        0,
        &[
            create_constr(0, &[create_credential(WALLET), create_constr(1, &[])]),
            arena.create_map([[arena.create_bytes([]), amounts]]),
            create_constr(0, &[arena.create_bytes(datum_hash)]),
        ],
    );
    let withdrawal = [
        create_constr(0, &[create_credential(1)]),
        arena.create_integer(0),
    ];
    let datum = [arena.create_bytes(datum_hash), arena.create_integer(7)];
    let select_info = |index| select_field(select_field(Expression::from_variable(1), 0), index);
    let select_first = |list| {
        [Builtin::UnListData, Builtin::HeadList]
            .into_iter()
            .fold(list, |term, builtin| {
                Expression::call_builtin(builtin, [term])
            })
    };
    for (index, expected) in [
        (1, output),
        (5, create_constr(0, &withdrawal)),
        (8, create_constr(0, &datum)),
    ] {
        let mut chain = Chain::new();
        chain
            .submit(&[1], |builder| {
                builder.add_stake_action(create_registration(1))
            })
            .unwrap();
        let operands = [
            select_first(select_info(index)),
            Expression::from_data(&expected.to_cbor()),
        ];
        let contract = Contract::new(chain, require_equal(operands));
        let script = contract.published.1.reference_script();
        let builder = contract
            .spend_by_reference()
            .add_output(create_datum_output(Some(Datum::Hash(datum_hash)), script))
            .add_stake_action(StakeAction::Withdraw {
                address: get_reward_address(1),
                amount: 0,
            });
        assert_eq!(contract.check_spend(builder, &[1]), Ok(()), "field {index}");
    }
}

#[test]
fn inline_datum_is_refused_in_an_input_a_reference_input_and_an_output() {
    let create_error = |reference| Err(PlutusError::InlineDatumInContext(reference).into());
    let inline = create_datum_output(Some(Datum::Inline(DATUM)), None);
    let mut contract = Contract::new(Chain::new(), Expression::create_unit());
    // Its reference sorts last, so the locked output stays the first input.
    let reference = TransactionId(Hash32([0xff; 32])).get_output_reference(0);
    let outputs = contract
        .chain
        .state
        .iter_outputs()
        .chain([(reference, inline.clone())]);
    contract.chain.state = LedgerState::from_fixture(Vec::from_iter(outputs), &[], &[]).unwrap();
    let builder = contract.spend_by_witness();
    for add_input in [
        TransactionBuilder::add_input,
        TransactionBuilder::add_reference_input,
    ] {
        let builder = add_input(builder.clone(), reference, &inline);
        assert_eq!(contract.check_spend(builder, &[]), create_error(reference));
    }
    let builder = builder.add_output(inline.clone());
    let created = contract.chain.sign(builder.clone(), &[]).outputs[0].0;
    assert_eq!(contract.check_spend(builder, &[]), create_error(created));

    // The context has no collateral.
    let builder = contract.spend_by_witness().add_collateral(reference);
    assert_eq!(contract.check_spend(builder, &[]), Ok(()));
}

#[test]
fn spent_output_needs_a_datum_hash() {
    for datum in [None, Some(Datum::Inline(DATUM))] {
        let contract = Contract::with_datum(Chain::new(), Expression::create_unit(), datum);
        let builder = contract
            .begin_spend()
            .add_plutus_script(Language::V1, &contract.script);
        let expected = match datum {
            None => PlutusError::InputWithoutDatum(contract.locked.0),
            Some(_) => PlutusError::InlineDatumInContext(contract.locked.0),
        };
        assert_eq!(contract.check_spend(builder, &[]), Err(expected.into()));
    }
}

#[test]
fn language_view_is_wrapped_in_byte_strings_and_follows_the_others() {
    let contract = Contract::new(Chain::new(), Expression::create_unit());
    let policy = Expression::create_unit()
        .wrap_in_lambda()
        .wrap_in_lambda()
        .to_script(Language::V2);
    let asset = AssetId {
        policy: Script::from_plutus(Language::V2, &policy).hash(),
        name: Vec::new(),
    };
    let pointer = RedeemerPointer {
        tag: RedeemerTag::Mint,
        index: 0,
    };
    let builder = contract
        .spend_by_witness()
        .mint_asset(asset, 1)
        .add_plutus_script(Language::V2, &policy)
        .set_redeemer(pointer, DATUM, UNITS);
    assert_eq!(contract.check_spend(builder.clone(), &[]), Ok(()));

    let encode_costs = |language| {
        let costs = CostModel::get_default(language).parameters().iter();
        hex::encode(Vec::from_iter(costs.flat_map(codec::encode)))
    };
    let (redeemer, costs) = (
        format!("8207{}", hex::encode(codec::encode(&UNITS))),
        encode_costs(Language::V1),
    );
    let preimage = format!(
        "a2820000{redeemer}820100{redeemer}8107a20198af{}410059{:04x}9f{costs}ff",
        encode_costs(Language::V2),
        costs.len() / 2 + 2,
    );
    let bytes = contract.chain.sign(builder, &[]).bytes;
    assert_eq!(
        TransactionDeclaration::decode(&bytes)
            .unwrap()
            .script_data_hash,
        Some(Hash32::digest(&hex::decode(preimage).unwrap()))
    );
}
