//! Selects the inputs of a wallet's transaction.

use std::collections::BTreeSet;
use std::path::PathBuf;

use surge_ledger::{
    Address, BuildError, LedgerParameters, Output, OutputReference, TransactionBuilder,
    UnsignedTransaction,
};

use super::built_files::BuiltFile;

/// The side effect of spending an output, from none to the most harmful.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SideEffect {
    None,
    /// The address has a stake credential other than the wallet's.
    MovesStake,
    /// The output is the change of a built file, which must be submitted first.
    DependsOnFile,
    /// Other transactions may read the output's datum or script.
    RemovesReference,
    /// A built file spends the output.
    InvalidatesFile,
}

/// An output that the wallet's payment key can spend.
#[derive(Clone)]
pub struct Candidate {
    pub reference: OutputReference,
    pub output: Output,
    side_effect: SideEffect,
    /// The file that `side_effect` concerns.
    file: PathBuf,
}

impl Candidate {
    pub fn new(reference: OutputReference, output: Output, wallet_address: &Address) -> Self {
        let side_effect = if output.datum().is_some() || output.reference_script().is_some() {
            SideEffect::RemovesReference
        } else if [None, wallet_address.stake_credential()]
            .contains(&output.address().stake_credential())
        {
            SideEffect::None
        } else {
            SideEffect::MovesStake
        };
        Self {
            reference,
            output,
            side_effect,
            file: PathBuf::new(),
        }
    }

    pub fn describe_side_effect(&self) -> Option<String> {
        let file = self.file.display();
        Some(match self.side_effect {
            SideEffect::None => return None,
            SideEffect::MovesStake => format!(
                "spends from {}, whose stake key is not --stake-key",
                self.output.address()
            ),
            SideEffect::DependsOnFile => {
                format!("spends the change of {file}; submit that file first")
            }
            SideEffect::RemovesReference => format!(
                "spends {}, which removes its datum or reference script",
                self.reference
            ),
            SideEffect::InvalidatesFile => {
                format!("spends an input of {file}; build that file again")
            }
        })
    }
}

/// Accounts for the `files` that are not submitted yet. A transaction that is only built
/// (`is_deferred`) never spends their inputs, and may spend their change.
pub fn reserve_inputs(
    candidates: &mut Vec<Candidate>,
    mut files: Vec<BuiltFile>,
    is_deferred: bool,
) {
    let is_applicable = |file: &BuiltFile, candidates: &[Candidate]| {
        file.transaction.inputs().iter().all(|input| {
            candidates
                .iter()
                .any(|candidate| candidate.reference == *input)
        })
    };
    while let Some(index) = files
        .iter()
        .position(|file| is_applicable(file, candidates))
    {
        let BuiltFile { path, transaction } = files.swap_remove(index);
        let inputs = Vec::from_iter(candidates.extract_if(.., |candidate| {
            transaction.inputs().contains(&candidate.reference)
        }));
        if is_deferred {
            let owner = inputs
                .first()
                .map(|input| input.output.address().payment_credential());
            let outputs = transaction
                .iter_outputs()
                .map(|(reference, output)| Candidate {
                    reference,
                    output: output.to_output(),
                    side_effect: SideEffect::DependsOnFile,
                    file: path.clone(),
                });
            candidates.extend(
                outputs
                    .filter(|change| Some(change.output.address().payment_credential()) == owner),
            );
        } else {
            candidates.extend(inputs.into_iter().map(|input| Candidate {
                side_effect: SideEffect::InvalidatesFile,
                file: path.clone(),
                ..input
            }));
        }
    }
}

pub struct FundedTransaction {
    pub transaction: UnsignedTransaction,
    pub inputs: Vec<Candidate>,
}

pub struct InputSelector<'a> {
    pub parameters: &'a LedgerParameters,
    pub wallet_address: &'a Address,
    pub signer_count: usize,
}

impl InputSelector<'_> {
    /// Balances `builder` with the least harmful side effect that suffices.
    pub fn fund_transaction(
        &self,
        builder: &TransactionBuilder,
        candidates: &[Candidate],
    ) -> Result<FundedTransaction, BuildError> {
        let mut result = Err(BuildError::NoInputs);
        for limit in BTreeSet::from_iter(candidates.iter().map(|candidate| candidate.side_effect)) {
            let allowed = candidates
                .iter()
                .filter(|candidate| candidate.side_effect <= limit);
            result = result.or_else(|_| self.select_inputs(builder.clone(), allowed.collect()));
        }
        result
    }

    /// Adds `candidates` as inputs until the transaction balances: each time the output that holds
    /// the most of what is still missing.
    fn select_inputs(
        &self,
        mut builder: TransactionBuilder,
        mut candidates: Vec<&Candidate>,
    ) -> Result<FundedTransaction, BuildError> {
        let mut inputs = Vec::new();
        loop {
            let error = match builder.clone().balance(
                self.parameters,
                &self.select_change_address(&inputs),
                self.signer_count,
            ) {
                Ok(transaction) => {
                    return Ok(FundedTransaction {
                        transaction,
                        inputs,
                    });
                }
                Err(error) => error,
            };
            let quantities = candidates
                .iter()
                .map(|Candidate { output, .. }| match &error {
                    BuildError::InsufficientAsset { asset, .. } => {
                        output.value().get_quantity(asset)
                    }
                    BuildError::NoInputs | BuildError::InsufficientCoin { .. } => output.coin(),
                    BuildError::Overflow => 0,
                });
            let Some((1.., index)) = quantities.zip(0..).max() else {
                return Err(error);
            };
            let input = candidates.swap_remove(index);
            builder = builder.add_input(input.reference, &input.output);
            inputs.push(input.clone());
        }
    }

    /// Without a stake key, change returns to the address that all `inputs` share, and so stays delegated.
    fn select_change_address(&self, inputs: &[Candidate]) -> Address {
        let mut addresses = BTreeSet::from_iter(inputs.iter().map(|input| input.output.address()));
        match addresses.pop_first() {
            Some(address)
                if addresses.is_empty() && self.wallet_address.stake_credential().is_none() =>
            {
                address
            }
            _ => self.wallet_address.clone(),
        }
    }
}
