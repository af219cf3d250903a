//! A transaction is valid from `valid_from`, inclusive, until `ttl`, exclusive.

use crate::{Slot, TransactionError, VerifiedTransaction};

pub fn check_validity_interval(
    transaction: &VerifiedTransaction,
    slot: Slot,
) -> Result<(), TransactionError> {
    match (transaction.valid_from(), transaction.ttl()) {
        (_, Some(ttl)) if slot >= ttl => Err(TransactionError::Expired { ttl, slot }),
        (Some(valid_from), _) if slot < valid_from => {
            Err(TransactionError::NotYetValid { valid_from, slot })
        }
        _ => Ok(()),
    }
}
