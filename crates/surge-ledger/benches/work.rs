//! Compares the work of the costliest transactions with the time to verify, apply and hash them.

use std::time::Instant;

use surge_crypto::{Hash28, Hash32, bls, codec, ed25519};
use surge_ledger::costly::{self, CostlyScript};
use surge_ledger::*;
use surge_plutus::{Builtin, Expression};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REPEAT_COUNT: u64 = 15;
const POOL_COUNT: u16 = 1_000;

/// A transaction under construction, with the outputs that must exist for it.
#[derive(Clone)]
struct Case {
    builder: TransactionBuilder,
    outputs: Vec<(OutputReference, Output)>,
    keys: Vec<ed25519::SecretKey>,
}

impl Case {
    fn new() -> Self {
        let case = Self {
            builder: TransactionBuilder::new(),
            outputs: Vec::new(),
            keys: costly::create_signing_keys(1),
        };
        let funds = case.create_output(&Value::from_coin(1 << 50), None, None);
        case.add_inputs(&funds, 1, TransactionBuilder::add_input)
    }

    fn get_address(&self) -> Address {
        Address::from_key(TEST_NETWORK_ID, &self.keys[0].public_key())
    }

    fn create_output(
        &self,
        value: &Value,
        datum: Option<&[u8]>,
        script: Option<&NativeScript>,
    ) -> Output {
        Output::with_attachments(&self.get_address(), value, datum.map(Datum::Inline), script)
            .unwrap()
    }

    fn add_inputs(
        &self,
        output: &Output,
        count: usize,
        add_input: fn(TransactionBuilder, OutputReference, &Output) -> TransactionBuilder,
    ) -> Self {
        let mut case = self.clone();
        for _ in 0..count {
            let reference = TransactionId(Hash32::digest(&case.outputs.len().to_be_bytes()))
                .get_output_reference(0);
            case.builder = add_input(case.builder, reference, output);
            case.outputs.push((reference, output.clone()));
        }
        case
    }

    fn add_references(&self, output: &Output, count: usize) -> Self {
        self.add_inputs(output, count, TransactionBuilder::add_reference_input)
    }

    fn edit_builder(
        &self,
        count: u16,
        edit: impl FnMut(TransactionBuilder, u16) -> TransactionBuilder,
    ) -> Self {
        Self {
            builder: (0..count).fold(self.builder.clone(), edit),
            ..self.clone()
        }
    }

    fn print_measurement(&self, name: &str) {
        let own_pool = PoolId(self.keys[0].public_key().hash());
        let pool_ids = Vec::from_iter(
            (1..POOL_COUNT)
                .map(|index| PoolId(Hash28::digest(&index.to_be_bytes())))
                .chain([own_pool]),
        );
        let state = LedgerState::from_fixture(self.outputs.clone(), &pool_ids, &[]).unwrap();
        let (parameters, keys) = (LedgerParameters::default(), Vec::from_iter(&self.keys));
        let context = BatchContext {
            slot: 0,
            epoch: 0,
            lane: Lane::Ranking,
            protocol_version: ProtocolVersion::LATEST,
            slot_schedule: SlotSchedule::default(),
        };
        // Each TTL gives a new id, so that no script result is cached.
        let measurements = (1..=REPEAT_COUNT).map(|ttl| {
            let built = self
                .builder
                .clone()
                .set_ttl(ttl)
                .build(&parameters, &self.get_address(), &keys)
                .unwrap();
            let start_time = Instant::now();
            let transaction = verify_transaction(&built.bytes).unwrap();
            let mut batch = state.begin_batch(&parameters, context);
            let result = batch.apply(&transaction);
            let work = batch
                .applied_work()
                .max(batch.consumed_work() + transaction.get_verification_work());
            batch.finish();
            (
                start_time.elapsed().as_nanos() as u64,
                work,
                transaction.size(),
                result,
            )
        });
        let (time_ns, work, size, result) = measurements
            .min_by_key(|measurement| measurement.0)
            .unwrap();
        let error = result
            .err()
            .map_or(String::new(), |error| error.to_string());
        println!(
            "{name:<34}{size:>7}{:>9}{:>9}{:>7.2} {error}",
            work / 1_000,
            time_ns / 1_000,
            time_ns as f64 / work as f64
        );
    }
}

fn list_stake_cases(base: &Case) -> [(&'static str, Case); 3] {
    let (key, hash) = (&base.keys[0], base.keys[0].public_key().hash());
    let (pool_id, reward_address) = (
        PoolId(hash),
        RewardAddress {
            network_id: TEST_NETWORK_ID,
            credential: Credential::Key(hash),
        },
    );
    let register_account = |builder: TransactionBuilder, index: u16| {
        let credential = Credential::Key(Hash28::digest(&index.to_be_bytes()));
        builder
            .add_stake_action(StakeAction::Register {
                credential,
                deposit: None,
            })
            .add_deposit(2_000_000)
    };
    let register_pool = |builder: TransactionBuilder, index: u16| {
        let parameters = PoolParameters {
            cost: 170_000_000,
            ..PoolParameters::new(Hash32::digest(&index.to_be_bytes()), reward_address)
        };
        builder.add_stake_action(StakeAction::RegisterPool {
            pool_id,
            parameters,
        })
    };
    let update = PoolUpdate::Keys(
        PoolKeyRegistration::new(pool_id, &bls::SecretKey::from_seed(&[1; 32]), key).into(),
    );
    let register_keys = |builder: TransactionBuilder, _| {
        builder.add_stake_action(StakeAction::UpdatePool {
            pool_id,
            update: update.clone(),
        })
    };
    [
        (
            "470 account registrations",
            base.edit_builder(470, register_account),
        ),
        (
            "140 pool registrations",
            base.edit_builder(140, register_pool),
        ),
        ("key registration", base.edit_builder(1, register_keys)),
    ]
}

fn share_witness_datum(base: &Case, datum: &[u8]) -> Case {
    let script = Expression::create_unit()
        .wrap_in_lambda()
        .to_script(Language::V3);
    let owner = Credential::Script(Script::from_plutus(Language::V3, &script).hash());
    let (address, value) = (
        Address::new(TEST_NETWORK_ID, owner, None),
        Value::from_coin(9_000_000),
    );
    let locked = Output::with_script(
        &address,
        &value,
        Some(Datum::Hash(Hash32::digest(datum))),
        None,
    )
    .unwrap();
    let builder = TransactionBuilder::new()
        .add_plutus_script(Language::V3, &script)
        .add_datum(datum)
        .add_collateral(base.outputs[0].0);
    let case = Case {
        builder,
        ..base.clone()
    }
    .add_inputs(&locked, 150, TransactionBuilder::add_input);
    case.edit_builder(150, |builder, index| {
        let pointer = RedeemerPointer {
            tag: RedeemerTag::Spend,
            index: index.into(),
        };
        builder.set_redeemer(
            pointer,
            &[0],
            ExUnits {
                memory: 500,
                steps: 64_100,
            },
        )
    })
}

/// Adds a minting policy of each of `languages`. Each language has its own context.
fn add_policies(base: &Case, languages: &[Language], body: &Expression, units: ExUnits) -> Case {
    base.edit_builder(languages.len() as u16, |builder, index| {
        let language = languages[usize::from(index)];
        let arity = if language == Language::V3 { 1 } else { 2 };
        let term = (0..arity).fold(body.clone(), |term, _| term.wrap_in_lambda());
        let script = term.to_script(language);
        let asset = AssetId {
            policy: Script::from_plutus(language, &script).hash(),
            name: Vec::new(),
        };
        let pointer = RedeemerPointer {
            tag: RedeemerTag::Mint,
            index: index.into(),
        };
        builder
            .mint_asset(asset, 1)
            .add_plutus_script(language, &script)
            .set_redeemer(pointer, &[0], units)
            .add_collateral(base.outputs[0].0)
    })
}

/// Returns the cheapest and the costliest contexts of `languages`.
fn list_language_cases(
    base: &Case,
    nested_lists: &[u8],
    languages: &[Language],
) -> [(String, Case); 3] {
    let units = ExUnits {
        memory: 1_000,
        steps: 200_000,
    };
    let short = add_policies(base, languages, &Expression::create_unit(), units);
    let coin = Value::from_coin(100_000_000);
    let hash = Some(Datum::Hash(Hash32::digest(nested_lists)));
    let named = Output::with_script(&base.get_address(), &coin, hash, None).unwrap();
    let assets = base.create_output(&costly::create_large_value(), None, None);
    [
        ("nothing", short.clone()),
        (
            "nested datum",
            short.edit_builder(1, |builder, _| {
                builder.add_output(named.clone()).add_datum(nested_lists)
            }),
        ),
        (
            "3,600 assets",
            short
                .add_inputs(&assets, 3, TransactionBuilder::add_input)
                .edit_builder(3, |builder, _| builder.add_output(assets.clone())),
        ),
    ]
    .map(|(name, case)| (format!("{languages:?}: {name}"), case))
}

fn main() {
    let base = Case::new();
    let coin = Value::from_coin(100_000_000);
    // 80 chains of 199 nested lists, which are valid as a datum and as a metadatum.
    let nested_lists = [
        &[0x98, 80],
        &[&[0x81; 199][..], &[0]].concat().repeat(80)[..],
    ]
    .concat();
    let native_script = NativeScript::new(ScriptExpression::ScriptAll(vec![
            ScriptExpression::ScriptAll(
                vec![ScriptExpression::ScriptAll(Vec::new())]
            );
            2_600
        ]));
    let plain = base.create_output(&coin, None, None);
    let assets = base.create_output(&costly::create_large_value(), None, None);
    let datum = base.create_output(&coin, Some(&nested_lists), None);
    let script = base.create_output(&coin, None, Some(&native_script));
    let locked = Output::new(
        &Address::new(
            TEST_NETWORK_ID,
            Credential::Script(native_script.hash()),
            None,
        ),
        &coin,
    );
    let add_outputs = |case: &Case, output: &Output, count| {
        case.edit_builder(count, |builder, _| builder.add_output(output.clone()))
    };
    let add_script = |script: CostlyScript| {
        base.edit_builder(1, |builder, _| script.add_to(builder, base.outputs[0].0))
    };
    let max_units = ExecutionParameters::default().get_max_units();
    let short_script = add_script(CostlyScript::create_succeeding(ExUnits {
        memory: 10_000,
        steps: 1_000_000,
    }));
    let cases = [
        (
            "150 scripts with one datum",
            share_witness_datum(&base, &[&[0x98, 40], &nested_lists[2..8_002]].concat()),
        ),
        (
            "payment",
            add_outputs(&base, &plain, 1).edit_builder(1, |builder, _| builder.pad_to(500)),
        ),
        (
            "160 signatures",
            Case {
                keys: costly::create_signing_keys(160),
                ..base.clone()
            },
        ),
        (
            "440 inputs",
            base.add_inputs(&plain, 440, TransactionBuilder::add_input),
        ),
        ("430 outputs", add_outputs(&base, &plain, 430)),
        (
            "3,600 assets",
            add_outputs(
                &base.add_inputs(&assets, 3, TransactionBuilder::add_input),
                &assets,
                3,
            ),
        ),
        ("nested datum", add_outputs(&base, &datum, 1)),
        (
            "nested metadata",
            base.edit_builder(1, |builder, _| {
                builder.set_metadata(1, &codec::decode(&nested_lists).unwrap())
            }),
        ),
        ("native script in an output", add_outputs(&base, &script, 1)),
        (
            "native script by reference",
            base.add_inputs(&locked, 1, TransactionBuilder::add_input)
                .add_references(&script, 1),
        ),
        (
            "440 references to assets",
            base.add_references(&assets, 440),
        ),
        ("440 references to datums", base.add_references(&datum, 440)),
        (
            "unsigned, 100 inputs with assets",
            base.add_inputs(&assets, 100, TransactionBuilder::add_input)
                .edit_builder(1, |builder, _| {
                    builder.add_required_signer(Hash28::default())
                }),
        ),
        (
            "script, 70 references to assets",
            short_script.add_references(&assets, 70),
        ),
        (
            "script, 20 references to datums",
            // Equal datums would be decoded once.
            (0..20).fold(short_script.clone(), |case, last_byte| {
                let distinct = [&nested_lists[..nested_lists.len() - 1], &[last_byte]].concat();
                case.add_references(&base.create_output(&coin, Some(&distinct), None), 1)
            }),
        ),
        ("script that does nothing", short_script.clone()),
        (
            "script that uses its budget",
            add_script(CostlyScript::create_succeeding(max_units)),
        ),
        (
            "script that exceeds its budget",
            add_script(CostlyScript::create_failing(max_units))
                .edit_builder(1, |builder, _| builder.forfeit_collateral()),
        ),
    ];
    println!(
        "{:<34}{:>7}{:>9}{:>9}{:>7}",
        "transaction", "bytes", "work us", "time us", "ratio"
    );
    for (name, case) in cases.into_iter().chain(list_stake_cases(&base)) {
        case.print_measurement(name);
    }
    // It leaves room for three policies.
    let datum = [&[0x98, 78], &nested_lists[2..15_602]].concat();
    for languages in [&[Language::V1][..], &[Language::V2], &Language::ALL] {
        for (name, case) in list_language_cases(&base, &datum, languages) {
            case.print_measurement(&name);
        }
    }
    let hash = Expression::call_builtin(Builtin::Sha3_256, [Expression::from_bytes(&[0; 8])]);
    for language in Language::ALL {
        add_policies(
            &base,
            &[language],
            &hash.clone().repeat_forever(),
            max_units,
        )
        .edit_builder(1, |builder, _| builder.forfeit_collateral())
        .print_measurement(&format!("[{language}]: endless hashing"));
    }
}
