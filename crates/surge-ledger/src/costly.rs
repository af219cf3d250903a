//! The transactions with the most work per byte, for benchmarks and load generators.
//!
//! Each function extends a builder that has inputs, which the caller then balances and signs.
#![expect(
    clippy::arithmetic_side_effects,
    clippy::expect_used,
    reason = "it measures only the scripts that it assembles, whose cost grows with each call"
)]

use surge_crypto::{Hash32, ed25519};
use surge_plutus::{Arena, Builtin, CostModel, Expression, Program};

use crate::{
    AssetId, ExUnits, Language, NativeScript, OutputReference, RedeemerPointer, RedeemerTag,
    Script, ScriptExpression, TransactionBuilder, Value,
};

/// The most assets with distinct names that fit the default `max_value_bytes`.
const ASSET_COUNT: u16 = 1_200;

/// Returns `count` keys. Their needless signatures are the costliest bytes that need no state.
pub fn create_signing_keys(count: u64) -> Vec<ed25519::SecretKey> {
    let create_key =
        |index: u64| ed25519::SecretKey::from_seed(&Hash32::digest(&index.to_be_bytes()).0);
    (0..count).map(create_key).collect()
}

/// Returns the value that is costliest to spend, or to reference from a transaction with a script.
pub fn create_large_value() -> Value {
    let policy = NativeScript::new(ScriptExpression::ScriptAll(Vec::new())).hash();
    let create_asset = |index: u16| {
        (
            AssetId {
                policy,
                name: index.to_be_bytes().into(),
            },
            1,
        )
    };
    Value {
        coin: 25_000_000,
        assets: (0..ASSET_COUNT).map(create_asset).collect(),
    }
}

/// A minting policy that uses nearly all of its execution units.
#[derive(Clone, Debug)]
pub struct CostlyScript {
    bytes: Vec<u8>,
    units: ExUnits,
}

impl CostlyScript {
    /// Creates a script that succeeds within `units`.
    pub fn create_succeeding(units: ExUnits) -> Self {
        let [base_steps, next_steps] = [0, 1].map(|count| measure_steps(&assemble_script(count)));
        let call_count = units.steps.saturating_sub(base_steps) / (next_steps - base_steps);
        Self {
            bytes: assemble_script(call_count.into()),
            units,
        }
    }

    /// Creates a script that fails when `units` are used up. Its transaction is valid only after
    /// [`TransactionBuilder::forfeit_collateral`].
    pub fn create_failing(units: ExUnits) -> Self {
        Self {
            bytes: assemble_script(-1),
            units,
        }
    }

    /// Mints one token under this policy, which must be the only one of `builder`. The `collateral`
    /// may be one of the inputs; if it has assets, the builder needs a collateral return.
    pub fn add_to(
        &self,
        builder: TransactionBuilder,
        collateral: OutputReference,
    ) -> TransactionBuilder {
        let policy = Script::from_plutus(Language::V3, &self.bytes).hash();
        builder
            .mint_asset(
                AssetId {
                    policy,
                    name: Vec::new(),
                },
                1,
            )
            .add_plutus_script(Language::V3, &self.bytes)
            .set_redeemer(
                RedeemerPointer {
                    tag: RedeemerTag::Mint,
                    index: 0,
                },
                &[0],
                self.units,
            )
            .add_collateral(collateral)
    }
}

/// Assembles a script that hashes to a curve `call_count` times, or without end if it is negative.
fn assemble_script(call_count: i128) -> Vec<u8> {
    let call_with_integer = |builtin, index, operand: i128| {
        Expression::call_builtin(
            builtin,
            [
                Expression::from_variable(index),
                Expression::from_integer(operand),
            ],
        )
    };
    let apply_to_itself =
        |index| Expression::from_variable(index).apply_to(Expression::from_variable(index));
    let hash = Expression::call_builtin(
        Builtin::G1HashToGroup,
        [&[][..]; 2].map(Expression::from_bytes),
    );
    let iteration = apply_to_itself(3)
        .apply_to(call_with_integer(Builtin::SubtractInteger, 2, 1))
        .bind_variable(hash);
    let is_finished = call_with_integer(Builtin::EqualsInteger, 1, 0);
    let body = Expression::call_builtin(
        Builtin::IfThenElse,
        [
            is_finished,
            Expression::create_unit().wrap_in_delay(),
            iteration.wrap_in_delay(),
        ],
    );
    let function = body.wrap_in_force().wrap_in_lambda().wrap_in_lambda();
    let term = apply_to_itself(1)
        .apply_to(Expression::from_integer(call_count))
        .bind_variable(function);
    term.wrap_in_lambda().to_script(Language::V3)
}

fn measure_steps(script: &[u8]) -> u64 {
    let (arena, model) = (Arena::default(), CostModel::get_default(Language::V3));
    let program = Program::decode(&arena, Language::V3, script).expect("the script is well formed");
    program
        .evaluate(&arena, model, &[arena.create_integer(0)], ExUnits::MAX)
        .units
        .steps
}
