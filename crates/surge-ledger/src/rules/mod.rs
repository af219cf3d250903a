//! The rules that depend on the UTxO set or on parameters, one module per family. The rules for
//! accounts and pools are in [`crate::stake`].

mod balance;
mod fees;
mod inputs;
mod network;
mod outputs;
mod validity_interval;
mod witnesses;

use crate::stake::StakeFlows;
use crate::{LedgerParameters, Output, TransactionError, VerifiedTransaction};

pub(crate) use validity_interval::check_validity_interval;

/// A transaction with the outputs that it spends and references.
pub(crate) struct ResolvedTransaction<'a> {
    pub transaction: &'a VerifiedTransaction,
    pub spent: &'a [Output],
    pub referenced: &'a [Output],
}

impl ResolvedTransaction<'_> {
    /// Checks every rule that needs the resolved outputs or `parameters`.
    pub fn check_rules(
        &self,
        parameters: &LedgerParameters,
        flows: StakeFlows,
    ) -> Result<(), TransactionError> {
        inputs::check_disjoint_inputs(self.transaction, parameters)?;
        let created = self.transaction.decode_outputs();
        network::check_network_ids(self.transaction, &created, parameters.network_id)?;
        fees::check_size_and_fee(self, parameters)?;
        outputs::check_outputs(&created, parameters)?;
        balance::check_balance(self, &created, flows)?;
        witnesses::check_witnesses(self)
    }

    fn iter_reference_scripts(&self) -> impl Iterator<Item = &[u8]> {
        let referenced = self
            .transaction
            .reference_inputs()
            .iter()
            .zip(self.referenced);
        let unspent = referenced.filter(|(reference, _)| !self.transaction.spends(reference));
        unspent
            .map(|(_, output)| output)
            .chain(self.spent)
            .filter_map(Output::reference_script)
    }
}
