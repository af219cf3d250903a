//! Script contexts against Aiken's. The scripts' cost depends on a hash of all their arguments, so
//! equal execution units show that both sides built the same data.

use std::collections::BTreeMap;

use rand::prelude::*;
use surge_crypto::{Hash28, Hash32, codec};
use surge_ledger::*;
use surge_plutus::Builtin::*;
use surge_plutus::Expression;

const DATUM: &[u8] = &[0xd8, 0x79, 0x9f, 0x01, 0x41, 0x00, 0xff];

/// Plutus V1 lacks `serialiseData`, so this script walks its arguments, and hashes each node.
fn create_v1_hashing_script(arity: u32) -> Vec<u8> {
    let call = |builtin: &str, force_count: usize, arguments: &str| {
        let (forces, ends) = ("(force ".repeat(force_count), ")".repeat(force_count));
        format!("[{forces}(builtin {builtin}){ends} {arguments}]")
    };
    let join = |left: &str, right: &str| {
        call(
            "blake2b_256",
            0,
            &call("appendByteString", 0, &format!("{left} {right}")),
        )
    };
    // `consByteString` reduces its integer modulo 256, so a remainder by 257 also covers the higher bits.
    let hash_integer = |integer: &str| {
        let remainder = call("modInteger", 0, &format!("{integer} (con integer 257)"));
        call(
            "consByteString",
            0,
            &format!("{remainder} (con bytestring #)"),
        )
    };
    let hash_list = |list: &str, hash_head: &str| {
        let tail = format!("[next next {}]", call("tailList", 1, "list"));
        let head = format!("[(lam head {hash_head}) {}]", call("headList", 1, "list"));
        let branches = format!(
            "list (delay (con bytestring #)) (delay {})",
            join(&head, &tail)
        );
        let body = call("chooseList", 2, &branches);
        format!("[(lam next [next next {list}]) (lam next (lam list (force {body})))]")
    };
    let [constr, map, list, integer, bytes] = [
        "unConstrData",
        "unMapData",
        "unListData",
        "unIData",
        "unBData",
    ]
    .map(|builtin| call(builtin, 0, "data"));
    let [key, value] =
        ["fstPair", "sndPair"].map(|builtin| format!("[hash hash {}]", call(builtin, 2, "head")));
    let branches = [
        join(
            &hash_integer(&call("fstPair", 2, &constr)),
            &hash_list(&call("sndPair", 2, &constr), "[hash hash head]"),
        ),
        join(
            "(con bytestring #f1)",
            &hash_list(&map, &join(&key, &value)),
        ),
        join(
            "(con bytestring #f2)",
            &hash_list(&list, "[hash hash head]"),
        ),
        join("(con bytestring #f3)", &hash_integer(&integer)),
        join("(con bytestring #f4)", &bytes),
    ]
    .map(|branch| format!("(delay {branch})"));
    let hash = call("chooseData", 1, &format!("data {}", branches.join(" ")));
    let digest = (0..arity).fold("(con bytestring #)".to_owned(), |digest, index| {
        join(&digest, &format!("[hash hash argument{index}]"))
    });
    let [left, right] = [("sha2_256", 0), ("blake2b_256", 1)].map(|(builtin, index)| {
        let byte = call(
            "indexByteString",
            0,
            &format!("digest (con integer {index})"),
        );
        let length = call("multiplyInteger", 0, &format!("{byte} (con integer 8)"));
        let operands = format!(
            "(con integer 0) {length} (con bytestring #{})",
            "00".repeat(2_048)
        );
        call(builtin, 0, &call("sliceByteString", 0, &operands))
    });
    let comparison = call("equalsByteString", 0, &format!("{left} {right}"));
    let body = format!(
        "[(lam hash [(lam digest {comparison}) {digest}]) (lam hash (lam data (force {hash})))]"
    );
    let term = (0..arity).fold(body, |body, index| format!("(lam argument{index} {body})"));
    let program = uplc::parser::program(&format!("(program 1.0.0 {term})")).unwrap();
    program.to_debruijn().unwrap().to_cbor().unwrap()
}

fn create_hashing_script(language: Language, arity: u32) -> Vec<u8> {
    if language == Language::V1 {
        return create_v1_hashing_script(arity);
    }
    let (variable, integer) = (Expression::from_variable, Expression::from_integer);
    let encodings =
        (1..=arity).map(|index| Expression::call_builtin(SerialiseData, [variable(index)]));
    let concatenation =
        encodings.reduce(|left, right| Expression::call_builtin(AppendByteString, [left, right]));
    let hash = Expression::call_builtin(Blake2b256, concatenation);
    let hash_prefix = |(builtin, byte_index)| {
        let byte = Expression::call_builtin(IndexByteString, [hash.clone(), integer(byte_index)]);
        let length = Expression::call_builtin(MultiplyInteger, [byte, integer(8)]);
        let prefix = Expression::call_builtin(
            SliceByteString,
            [integer(0), length, Expression::from_bytes(&[0; 2_048])],
        );
        Expression::call_builtin(builtin, [prefix])
    };
    let comparison = Expression::call_builtin(
        EqualsByteString,
        [(Sha2_256, 0), (Blake2b256, 1)].map(hash_prefix),
    );
    (0..arity)
        .fold(
            Expression::create_unit().bind_variable(comparison),
            |body, _| body.wrap_in_lambda(),
        )
        .to_script(language)
}

fn create_output(
    generator: &mut StdRng,
    language: Language,
    payment: Credential,
    datum: Option<Datum<'_>>,
) -> Output {
    let stake_hash = Hash28(generator.random());
    let address = match [
        Some(Credential::Key(stake_hash)),
        Some(Credential::Script(stake_hash)),
        None,
    ]
    .get(generator.random_range(0..4))
    {
        Some(stake) => Address::new(0, payment, *stake),
        None => {
            let mut bytes = [Address::new(0, payment, None).bytes(), &[0x81, 0, 2, 3]].concat();
            bytes[0] -= 0x20;
            Address::from_bytes(&bytes).unwrap()
        }
    };
    let mut value = Value::from_coin(generator.random_range(1..u64::MAX));
    for _ in 0..generator.random_range(0..5) {
        let asset = AssetId {
            policy: Hash28([generator.random_range(0..2); 28]),
            name: vec![generator.random(); generator.random_range(0..3)],
        };
        value = value.with_asset(asset, generator.random());
    }
    let script = (generator.random::<bool>() && language > Language::V1)
        .then(|| NativeScript::require_any_key(&[stake_hash]));
    Output::with_attachments(&address, &value, datum, script.as_ref()).unwrap()
}

fn list_stake_actions(key: Credential, script: Credential) -> [StakeAction; 7] {
    let (pool_id, get_address) = (PoolId(key.hash()), |credential| RewardAddress {
        network_id: 0,
        credential,
    });
    [
        StakeAction::Withdraw {
            address: get_address(key),
            amount: 0,
        },
        StakeAction::Withdraw {
            address: get_address(script),
            amount: 5,
        },
        StakeAction::Register {
            credential: key,
            deposit: None,
        },
        StakeAction::Delegate {
            credential: script,
            pool_id,
        },
        StakeAction::Deregister {
            credential: key,
            refund: None,
        },
        StakeAction::RegisterPool {
            pool_id,
            parameters: PoolParameters::new(Hash32([7; 32]), get_address(key)),
        },
        StakeAction::RetirePool { pool_id, epoch: 9 },
    ]
}

/// Returns a transaction with a script of each purpose, and the outputs that it resolves.
fn create_transaction(
    generator: &mut StdRng,
    language: Language,
) -> (BuiltTransaction, BTreeMap<OutputReference, Output>) {
    let [validator, policy] = [3, 2].map(|arity| {
        create_hashing_script(language, if language == Language::V3 { 1 } else { arity })
    });
    let [owner, authorizer] = [&validator, &policy]
        .map(|bytes| Credential::Script(Script::from_plutus(language, bytes).hash()));
    let key = Credential::Key(Hash28(generator.random()));
    let datum = *[Datum::Inline(DATUM), Datum::Hash(Hash32::digest(DATUM))]
        .choose(generator)
        .unwrap();
    let datum = match language {
        Language::V1 => Datum::Hash(Hash32::digest(DATUM)),
        _ => datum,
    };
    let [locked, funds, referenced] =
        [(owner, Some(datum)), (key, None), (key, Some(datum))].map(|(payment, datum)| {
            let reference =
                TransactionId(Hash32(generator.random())).get_output_reference(generator.random());
            (
                reference,
                create_output(generator, language, payment, datum),
            )
        });
    let mut builder = TransactionBuilder::new()
        .add_input(locked.0, &locked.1)
        .add_input(funds.0, &funds.1)
        .add_output(create_output(generator, language, key, Some(datum)))
        .mint_asset(
            AssetId {
                policy: authorizer.hash(),
                name: vec![1],
            },
            generator.random(),
        )
        .add_required_signer(key.hash())
        .add_plutus_script(language, &validator)
        .add_plutus_script(language, &policy)
        .add_datum(DATUM);
    // Aiken has Babbage's rule, which refuses reference inputs and scripts in Plutus V1.
    if language > Language::V1 {
        builder = builder.add_reference_input(referenced.0, &referenced.1);
    }
    // In Plutus V1 and V2, Cardano sorts withdrawals by keys first, and Aiken by scripts first.
    builder = list_stake_actions(key, authorizer)
        .into_iter()
        .skip((language < Language::V3).into())
        .fold(builder, TransactionBuilder::add_stake_action);
    for set_bound in [
        TransactionBuilder::set_valid_from,
        TransactionBuilder::set_ttl,
    ] {
        if generator.random() {
            builder = set_bound(builder, generator.random::<u32>().into());
        }
    }
    for (tag, index) in [
        (RedeemerTag::Spend, (locked.0 > funds.0).into()),
        (RedeemerTag::Mint, 0),
        (RedeemerTag::Certificate, 1),
        (RedeemerTag::Withdrawal, 0),
    ] {
        builder = builder.set_redeemer(
            RedeemerPointer { tag, index },
            &[tag as u8],
            ExUnits::default(),
        );
    }
    (
        builder.build_with_fee(generator.random_range(1..1 << 40), &[]),
        [locked, funds, referenced].into(),
    )
}

#[test]
fn contexts_and_units_are_equal() {
    let mut generator = StdRng::seed_from_u64(1);
    let schedule = SlotSchedule {
        start_time_ms: 1_800_000_000_000,
        slot_length_ms: 125,
    };
    for language in [Language::V3, Language::V2, Language::V1].repeat(300) {
        let (transaction, outputs) = create_transaction(&mut generator, language);
        let actual = evaluate_transaction(
            &transaction.bytes,
            |reference| outputs.get(reference).cloned(),
            &LedgerParameters::default(),
            ProtocolVersion::LATEST,
            schedule,
        );
        let encoded_outputs = Vec::from_iter(
            outputs
                .iter()
                .map(|(reference, output)| (codec::encode(reference), output.bytes().to_vec())),
        );
        let models = codec::encode(&BTreeMap::from([(
            language as u8 - 1,
            CostModel::get_default(language).parameters(),
        )]));
        let expected = uplc::tx::eval_phase_two_raw_with_protocol(
            &transaction.bytes,
            &encoded_outputs,
            Some(&models),
            (1 << 40, 1 << 40),
            (schedule.start_time_ms, 0, 125),
            10,
            false,
            |_| (),
        );
        let expected = expected.unwrap().into_iter().map(|(_, result)| ExUnits {
            memory: result.cost().mem as u64,
            steps: result.cost().cpu as u64,
        });
        assert_eq!(
            Vec::from_iter(actual.unwrap().into_iter().map(|(_, units)| units)),
            Vec::from_iter(expected),
            "Plutus {language}"
        );
    }
}
