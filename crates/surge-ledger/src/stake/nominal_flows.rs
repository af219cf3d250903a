//! The deposits and refunds of stake actions that are not applied.

use std::collections::BTreeSet;

use super::{StakeFlows, StakeState};
use crate::{LedgerParameters, StakeAction};

impl StakeState {
    /// Returns what `actions` would move. Conway requires a transaction that forfeits its
    /// collateral to balance with these amounts, but does not otherwise check its actions.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "the sums and products of 64-bit amounts have 128 bits"
    )]
    pub fn compute_nominal_flows(
        &self,
        actions: &[StakeAction],
        parameters: &LedgerParameters,
    ) -> StakeFlows {
        let (mut new_accounts, mut new_pools) = (BTreeSet::new(), BTreeSet::new());
        let mut flows = StakeFlows::default();
        for action in actions {
            let (deposit, refund) = match action {
                StakeAction::Withdraw { amount, .. } => (0, *amount),
                StakeAction::Register { credential, .. } => {
                    new_accounts.insert(credential);
                    (parameters.key_deposit, 0)
                }
                StakeAction::Deregister { credential, .. } if new_accounts.remove(credential) => {
                    (0, parameters.key_deposit)
                }
                StakeAction::Deregister { credential, .. } => (
                    0,
                    self.get_account_status(credential)
                        .map_or(0, |account| account.deposit),
                ),
                StakeAction::RegisterPool { pool_id, .. }
                    if self.pools.get(pool_id).is_none() && new_pools.insert(pool_id) =>
                {
                    (parameters.pool_deposit, 0)
                }
                _ => (0, 0),
            };
            flows.deposited += u128::from(deposit);
            flows.released += u128::from(refund);
        }
        flows
    }
}
