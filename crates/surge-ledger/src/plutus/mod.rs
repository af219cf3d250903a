//! Plutus scripts in transactions, as Conway defines them.
//!
//! [`PlutusFields`] holds what decoding finds. With resolved inputs, [`list_invocations`] matches
//! each script with its redeemer and datum, and [`check_invocations`] completes phase 1.
//! [`check_validity_flag`] is phase 2: it builds the script contexts and runs the scripts.

mod context;
mod error;
mod execution;
mod fields;
mod invocation;
mod redeemer;
mod result_cache;
mod script_data_hash;

pub use error::{PlutusError, ScriptFailure};
pub(crate) use execution::check_validity_flag;
pub use execution::{collect_inputs, evaluate_transaction};
pub(crate) use fields::PlutusFields;
pub use invocation::ScriptRun;
pub(crate) use invocation::{Invocation, check_invocations, list_invocations};
pub(crate) use redeemer::decode_redeemers;
pub use redeemer::{RedeemerPointer, RedeemerTag};
pub(crate) use script_data_hash::{check_script_data_hash, compute_script_data_hash};
