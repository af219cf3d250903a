//! The rules that depend on the UTxO set or on parameters, one module per family. The rules for
//! accounts and pools are in [`crate::stake`].

mod balance;
mod collateral;
mod fees;
mod inputs;
mod network;
mod outputs;
mod validity_interval;
mod witnesses;

pub use fees::REFERENCE_SCRIPT_TIER_BYTES;

use std::collections::BTreeMap;

use surge_crypto::Hash28;

use crate::plutus::{self, Invocation};
use crate::stake::StakeFlows;
use crate::{
    BatchContext, EncodedOutput, LedgerParameters, Output, OutputReference, Script,
    TransactionError, VerifiedTransaction, Work,
};

pub(crate) use validity_interval::check_validity_interval;

/// A transaction with the outputs that its body names, in the order of their references.
pub(crate) struct ResolvedTransaction<'a> {
    pub transaction: &'a VerifiedTransaction,
    pub spent: Vec<Output>,
    pub referenced: Vec<Output>,
    pub collateral: Vec<Output>,
}

impl<'a> ResolvedTransaction<'a> {
    /// Calls `resolve_input` with each reference, and whether the transaction could spend it.
    pub fn resolve(
        transaction: &'a VerifiedTransaction,
        mut resolve_input: impl FnMut(&OutputReference, bool) -> Result<Output, TransactionError>,
    ) -> Result<Self, TransactionError> {
        let mut resolve_inputs = |references: &[OutputReference], is_spent| -> Result<Vec<_>, _> {
            references
                .iter()
                .map(|reference| resolve_input(reference, is_spent))
                .collect()
        };
        Ok(Self {
            transaction,
            spent: resolve_inputs(transaction.body_inputs(), true)?,
            referenced: resolve_inputs(&transaction.extras().reference_inputs, false)?,
            collateral: resolve_inputs(
                transaction
                    .plutus()
                    .map_or(&[], |plutus| &plutus.collateral),
                true,
            )?,
        })
    }

    /// Checks every rule that needs the resolved outputs or `parameters`, but runs no Plutus
    /// script. Returns the scripts to run.
    #[expect(
        clippy::indexing_slicing,
        reason = "`created` starts with the outputs of the body"
    )]
    pub fn check_rules(
        &self,
        parameters: &LedgerParameters,
        context: &BatchContext,
        flows: StakeFlows,
        work: Work,
    ) -> Result<Vec<Invocation<'_>>, TransactionError> {
        let (transaction, version) = (self.transaction, context.protocol_version);
        inputs::check_disjoint_inputs(transaction, parameters)?;
        let mut created = Vec::from_iter(
            transaction
                .iter_body_outputs()
                .map(EncodedOutput::to_output),
        );
        let body_output_count = created.len();
        created.extend(
            transaction
                .plutus()
                .and_then(|plutus| plutus.collateral_return.clone()),
        );
        network::check_network_ids(transaction, &created, parameters.network_id)?;
        fees::check_size_and_fee(self, parameters, version, work)?;
        outputs::check_outputs(&created, parameters, version)?;
        balance::check_balance(self, &created[..body_output_count], flows)?;
        let reference_scripts = self.hash_reference_scripts();
        witnesses::check_witnesses(self, &reference_scripts)?;
        let invocations = plutus::list_invocations(self, &reference_scripts, version.rules())?;
        witnesses::check_datums(self, &invocations)?;
        if let Some(fields) = transaction.plutus() {
            let execution = parameters.require_execution()?;
            plutus::check_invocations(self, fields, &invocations, execution, context.slot)?;
            collateral::check_collateral(self, fields, execution)?;
        }
        Ok(invocations)
    }

    /// Returns the outputs that the transaction removes from the UTxO set.
    pub fn into_consumed(self) -> Vec<Output> {
        if self.transaction.is_valid() {
            self.spent
        } else {
            self.collateral
        }
    }

    pub fn hash_reference_scripts(&self) -> BTreeMap<Hash28, Script<'_>> {
        self.iter_reference_scripts()
            .map(|script| (script.hash(), script))
            .collect()
    }

    fn iter_reference_scripts(&self) -> impl Iterator<Item = Script<'_>> {
        let referenced = self
            .transaction
            .extras()
            .reference_inputs
            .iter()
            .zip(&self.referenced);
        let unspent = referenced.filter(|(reference, _)| !self.transaction.spends(reference));
        unspent
            .map(|(_, output)| output)
            .chain(&self.spent)
            .filter_map(Output::reference_script)
    }
}
