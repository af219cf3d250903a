//! Every network id in a transaction is that of this chain.

use crate::{Output, StakeAction, TransactionError, VerifiedTransaction, address};

pub fn check_network_ids(
    transaction: &VerifiedTransaction,
    created: &[Output],
    expected: u8,
) -> Result<(), TransactionError> {
    let in_body = transaction.network_id.map(|id| ("transaction body", id));
    let in_outputs = created.iter().map(|output| {
        (
            "output address",
            address::get_network_id(output.address_bytes()),
        )
    });
    let in_actions = transaction
        .extras()
        .stake_actions
        .iter()
        .filter_map(|action| match action {
            StakeAction::Withdraw { address, .. } => {
                Some(("withdrawal address", address.network_id))
            }
            StakeAction::RegisterPool { parameters, .. } => {
                Some(("pool reward address", parameters.reward_address.network_id))
            }
            _ => None,
        });
    match in_body
        .into_iter()
        .chain(in_outputs)
        .chain(in_actions)
        .find(|(_, id)| *id != expected)
    {
        Some((field, actual)) => Err(TransactionError::WrongNetwork {
            field,
            actual,
            expected,
        }),
        None => Ok(()),
    }
}
