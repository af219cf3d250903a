//! An evaluator of Untyped Plutus Core, as in Cardano's protocol version 10.
//!
//! Scripts are untrusted, and every node runs them. So decoding takes time linear in a script's
//! size, evaluation takes time and memory linear in its budget, and neither panics nor recurses
//! without a bound. `journal/plutus.md` says why no existing evaluator is used.
//!
//! [`Program::decode`] reads a script, an [`Arena`] builds its arguments, and
//! [`Program::evaluate`] runs it. The crate knows nothing of transactions.
// A panic on a peer's input would stop every node at once.
#![cfg_attr(
    not(test),
    deny(
        clippy::arithmetic_side_effects,
        clippy::expect_used,
        clippy::indexing_slicing,
        clippy::panic,
        clippy::unreachable,
        clippy::unwrap_used
    )
)]

mod arena;
mod assembler;
mod builtin;
mod builtins;
mod cost_model;
mod data;
mod flat;
mod machine;
mod meter;
mod value;

pub use arena::Arena;
pub use assembler::Expression;
pub use builtin::Builtin;
pub use cost_model::CostModel;
pub use data::Data;
pub use flat::Program;
pub use machine::{Evaluation, EvaluationError};
pub use meter::ExUnits;
pub use value::Value;

/// A Plutus ledger language. The discriminant is its tag in script hashes and reference scripts.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, strum::FromRepr, strum::Display,
)]
#[repr(u8)]
pub enum Language {
    V1 = 1,
    V2 = 2,
    V3 = 3,
}

impl Language {
    pub const ALL: [Self; 3] = [Self::V1, Self::V2, Self::V3];
}
