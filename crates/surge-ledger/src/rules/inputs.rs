//! Before protocol version 11, a transaction cannot both spend and reference an output.

use crate::{LedgerParameters, TransactionError, VerifiedTransaction};

const FIRST_VERSION_WITH_OVERLAP: u64 = 11;

pub fn check_disjoint_inputs(
    transaction: &VerifiedTransaction,
    parameters: &LedgerParameters,
) -> Result<(), TransactionError> {
    match transaction.find_spent_reference_input() {
        Some(reference) if parameters.protocol_version < FIRST_VERSION_WITH_OVERLAP => {
            Err(TransactionError::SpentReferenceInput(reference))
        }
        _ => Ok(()),
    }
}
