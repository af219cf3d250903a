//! The deterministic cost of a transaction, which bounds CPU time as its size bounds bandwidth.
//!
//! The prices are consensus rules. `benches/work.rs` compares them with measured times.
//!
//! The minimum fee is the larger of Cardano's and `fee_per_byte` × work / `work_per_fee_byte`.
#![expect(
    clippy::arithmetic_side_effects,
    reason = "each price is below 2^22, and the size of a transaction bounds each count"
)]

use crate::{
    ExecutionParameters, Output, PlutusError, PoolUpdate, StakeAction, TransactionError,
    VerifiedTransaction,
};

/// Estimated CPU time in nanoseconds, on one core of a reference machine.
pub type Work = u64;

// Verification: decoding and signatures, once per node.
const VERIFY_TRANSACTION: Work = 3_000;
const VERIFY_BYTE: Work = 80;
const VERIFY_SIGNATURE: Work = 35_000;
const VERIFY_KEY_REGISTRATION: Work = 2_500_000;

// Application: the ledger rules and the state hash, once per batch that has the transaction.
const APPLY_TRANSACTION: Work = 1_000;
const LOOK_UP_OUTPUT: Work = 4_000;
const READ_OUTPUT_BYTE: Work = 5;
const WRITE_OUTPUT: Work = 2_000;
const WRITE_OUTPUT_BYTE: Work = 30;
const APPLY_STAKE_ACTION: Work = 20_000;
/// It compares the VRF key with that of every pool. The price covers 5,000 pools.
const REGISTER_POOL: Work = 100_000;
const READ_NATIVE_SCRIPT_BYTE: Work = 60;
const HASH_COST_MODELS: Work = 10_000;

// Plutus scripts, once per node.
pub const STEPS_PER_WORK_UNIT: u64 = 500;
const START_SCRIPT: Work = 25_000;
const DECODE_SCRIPT_BYTE: Work = 50;
const CONVERT_CONTEXT_BYTE: Work = 100;

impl VerifiedTransaction {
    /// Returns the work of decoding the transaction and verifying its signatures.
    pub fn get_verification_work(&self) -> Work {
        self.verification_work
    }

    pub(crate) fn compute_verification_work(&self) -> Work {
        let has_key_registration = matches!(
            self.stake_actions().last(),
            Some(StakeAction::UpdatePool {
                update: PoolUpdate::Keys(_),
                ..
            })
        );
        VERIFY_TRANSACTION
            + VERIFY_BYTE * self.size() as u64
            + VERIFY_SIGNATURE * u64::from(self.signature_count)
            + VERIFY_KEY_REGISTRATION * u64::from(has_key_registration)
    }

    /// Returns the work of applying the transaction, without what depends on resolved outputs.
    pub fn get_application_work(&self) -> Work {
        self.application_work
    }

    pub(crate) fn compute_application_work(&self) -> Work {
        let returned = self
            .plutus()
            .and_then(|plutus| plutus.collateral_return.as_ref());
        let outputs = self.iter_body_outputs().chain(returned.map(Into::into));
        self.get_lookup_work()
            + outputs
                .map(|output| compute_write_work(output.0))
                .sum::<Work>()
            + WRITE_OUTPUT_BYTE * self.extras().mint.len() as u64
            + self
                .extras()
                .stake_actions
                .iter()
                .map(get_action_work)
                .sum::<Work>()
            + HASH_COST_MODELS * u64::from(self.has_plutus_scripts())
    }

    /// Returns the work of running the Plutus scripts, without what depends on resolved outputs.
    pub fn get_script_work(&self) -> Work {
        let redeemer_count = self
            .plutus()
            .map_or(0, |plutus| plutus.redeemers.len() as u64);
        // No parameter permits this many steps. The cap keeps sums of work from overflowing.
        self.get_execution_units().steps.min(1 << 40) / STEPS_PER_WORK_UNIT
            + START_SCRIPT * redeemer_count
            + CONVERT_CONTEXT_BYTE * self.size() as u64 * redeemer_count.min(1)
    }

    /// Returns the lower bound on the transaction's work that needs no state.
    /// [`crate::LedgerBatch::check_transaction`] returns the total.
    pub fn get_stateless_work(&self) -> Work {
        self.get_verification_work() + self.get_application_work() + self.get_script_work()
    }

    /// Returns the part of the application work that a transaction with a missing input consumes.
    pub(crate) fn get_lookup_work(&self) -> Work {
        APPLY_TRANSACTION + LOOK_UP_OUTPUT * self.iter_dependencies().count() as u64
    }
}

fn get_action_work(action: &StakeAction) -> Work {
    match action {
        StakeAction::RegisterPool { .. } => REGISTER_POOL,
        _ => APPLY_STAKE_ACTION,
    }
}

fn compute_write_work(output: &[u8]) -> Work {
    WRITE_OUTPUT + WRITE_OUTPUT_BYTE * output.len() as u64
}

/// Returns the work that `output` adds to a transaction that spends or reads it.
pub(crate) fn compute_input_work(output: &Output, is_spent: bool) -> Work {
    let native_script = output
        .reference_script()
        .filter(|script| script.language.is_none());
    READ_OUTPUT_BYTE * output.bytes().len() as u64
        + READ_NATIVE_SCRIPT_BYTE * native_script.map_or(0, |script| script.bytes.len() as u64)
        + compute_write_work(output.bytes()) * u64::from(is_spent)
}

/// Returns the further work that a resolved `output` adds if the transaction runs Plutus scripts.
pub(crate) fn compute_context_work(output: &Output) -> Work {
    let script_bytes = output
        .reference_script()
        .map_or(0, |script| script.bytes.len() as u64);
    DECODE_SCRIPT_BYTE * script_bytes
        + CONVERT_CONTEXT_BYTE * (output.bytes().len() as u64 - script_bytes)
}

impl ExecutionParameters {
    pub(crate) fn check_units(&self, transaction: &VerifiedTransaction) -> Result<(), PlutusError> {
        match (transaction.get_execution_units(), self.get_max_units()) {
            (actual, maximum) if actual.exceeds(maximum) => {
                Err(PlutusError::UnitsTooLarge { actual, maximum })
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn check_work(&self, actual: Work) -> Result<(), TransactionError> {
        match self.max_transaction_work {
            maximum if actual > maximum => Err(TransactionError::WorkTooLarge { actual, maximum }),
            _ => Ok(()),
        }
    }
}
