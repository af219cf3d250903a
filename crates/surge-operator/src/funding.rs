//! Selects the inputs of a wallet's transaction.

use std::collections::BTreeSet;
use std::path::PathBuf;

use surge_ledger::{
    Address, BuildError, LedgerParameters, Output, OutputReference, TransactionBuilder,
    UnsignedTransaction, Value,
};

use super::built_files::BuiltFile;

/// The size of an output reference in a transaction.
const INPUT_BYTES: usize = 36;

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
    let exists = |candidate: &Candidate| candidate.side_effect != SideEffect::DependsOnFile;
    let mut reserved = Vec::new();
    while let Some(index) = files
        .iter()
        .position(|file| is_applicable(file, candidates))
    {
        let BuiltFile { path, transaction } = files.swap_remove(index);
        let inputs = Vec::from_iter(candidates.extract_if(.., |candidate| {
            transaction.inputs().contains(&candidate.reference)
        }));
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
            outputs.filter(|change| Some(change.output.address().payment_credential()) == owner),
        );
        reserved.extend(inputs.into_iter().filter(exists).map(|input| Candidate {
            side_effect: SideEffect::InvalidatesFile,
            file: path.clone(),
            ..input
        }));
    }
    if !is_deferred {
        candidates.retain(exists);
        candidates.append(&mut reserved);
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
            for allows_excess in [false, true] {
                result = result.or_else(|_| {
                    self.select_inputs(builder.clone(), allowed.clone().collect(), allows_excess)
                });
            }
        }
        result
    }

    /// Adds `candidates` as inputs until the transaction balances: each time the output that holds
    /// the most of what is still missing, per byte that it adds. Only with `allows_excess` may the sum of
    /// an asset exceed 64 bits, which binds lovelace in further change outputs.
    fn select_inputs(
        &self,
        mut builder: TransactionBuilder,
        mut candidates: Vec<&Candidate>,
        allows_excess: bool,
    ) -> Result<FundedTransaction, BuildError> {
        let (mut inputs, mut total) = (Vec::new(), Value::default());
        loop {
            let error = match self.balance_transaction(&builder, &inputs) {
                Ok(transaction) => {
                    return Ok(FundedTransaction {
                        transaction,
                        inputs,
                    });
                }
                Err(error) => error,
            };
            let scores =
                (candidates.iter()).map(|candidate| self.compute_score(&candidate.output, &error));
            let Some((1.., index)) = scores.zip(0..).max() else {
                return Err(error);
            };
            let input = candidates.swap_remove(index);
            // Anyone can send the wallet assets whose sum exceeds 64 bits.
            let sum = total.clone().checked_add(&input.output.value());
            if sum.is_some() || allows_excess {
                total = sum.unwrap_or(total);
                builder = builder.add_input(input.reference, &input.output);
                inputs.push(input.clone());
            }
        }
    }

    /// Returns how much `output` has of what `error` lacks, per byte that it adds to the
    /// transaction, as a fixed-point number.
    fn compute_score(&self, output: &Output, error: &BuildError) -> u128 {
        let value = output.value();
        let get_size = |value: &Value| Output::new(self.wallet_address, value).bytes().len();
        let asset_bytes = match value.assets.is_empty() {
            true => 0,
            false => get_size(&value) - get_size(&Value::from_coin(value.coin)),
        };
        let quantity = match error {
            BuildError::InsufficientAsset { asset, .. } => value.get_quantity(asset),
            // The assets move to the change, and bind lovelace there.
            BuildError::NoInputs | BuildError::InsufficientCoin { .. } => {
                value.coin.saturating_sub(
                    self.parameters
                        .coins_per_utxo_byte
                        .saturating_mul(asset_bytes as u64),
                )
            }
            BuildError::Overflow => 0,
        };
        (u128::from(quantity) << 32) / (INPUT_BYTES + asset_bytes) as u128
    }

    /// Balances `builder`, which has `inputs`, with a fee that covers both its size and its work.
    fn balance_transaction(
        &self,
        builder: &TransactionBuilder,
        inputs: &[Candidate],
    ) -> Result<UnsignedTransaction, BuildError> {
        let (change_address, mut work_fee) = (self.select_change_address(inputs), 0);
        loop {
            let builder = builder.clone().set_work_fee(work_fee);
            let transaction =
                builder.balance(self.parameters, &change_address, self.signer_count)?;
            let outputs = inputs.iter().map(|input| &input.output);
            // The node names the cause if the transaction is malformed.
            let work = transaction
                .compute_work(outputs, self.signer_count)
                .unwrap_or(0);
            let required_fee = self.parameters.compute_work_fee(work);
            if required_fee <= work_fee {
                return Ok(transaction);
            }
            work_fee = required_fee;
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
