//! Builds, balances and signs transactions.

mod change;
mod encoding;
mod padding;
mod plutus;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
pub use encoding::UnsignedTransaction;
use surge_crypto::{Hash28, codec, ed25519};

use crate::cbor::Raw;
use crate::{
    Address, AssetId, Coin, LedgerParameters, Metadatum, NativeScript, Output, OutputReference,
    POOL_METADATA_LABEL, PoolUpdate, Slot, StakeAction, TransactionId, Value, stake, work,
};

/// Why a transaction cannot be balanced.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BuildError {
    #[error("a transaction needs at least one input")]
    NoInputs,
    #[error(
        "inputs hold {available} lovelace, but outputs, deposits, fee and minimum change need {required}"
    )]
    InsufficientCoin { available: Coin, required: Coin },
    #[error("inputs hold {available} of asset {asset}, but outputs need {required}")]
    InsufficientAsset {
        asset: AssetId,
        available: u64,
        required: u64,
    },
    #[error("the total of a quantity exceeds 64 bits")]
    Overflow,
}

/// A signed transaction.
#[derive(Clone, Debug)]
pub struct BuiltTransaction {
    pub id: TransactionId,
    pub bytes: Bytes,
    pub fee: Coin,
    /// The outputs in order, with the change output last.
    pub outputs: Vec<(OutputReference, Output)>,
}

/// The contents of a transaction. The builder does not check the ledger's rules.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct TransactionBuilder {
    inputs: BTreeMap<OutputReference, Output>,
    reference_inputs: BTreeMap<OutputReference, Output>,
    outputs: Vec<Output>,
    valid_from: Option<Slot>,
    ttl: Option<Slot>,
    mint: BTreeMap<AssetId, i64>,
    scripts: Vec<NativeScript>,
    required_signers: BTreeSet<Hash28>,
    metadata: BTreeMap<u64, Raw<Vec<u8>>>,
    stake_actions: Vec<StakeAction>,
    implicit_deposit: Coin,
    fee_percent: u64,
    work_fee: Coin,
    target_size: usize,
    padding_seed: u64,
    plutus: plutus::PlutusContents,
}

impl TransactionBuilder {
    /// Starts an empty transaction.
    pub fn new() -> Self {
        Self::default()
    }

    /// Spends `output`, which is at `reference`.
    pub fn add_input(mut self, reference: OutputReference, output: &Output) -> Self {
        self.inputs.insert(reference, output.clone());
        self
    }

    /// Reads `output`, which is at `reference`, without spending it.
    pub fn add_reference_input(mut self, reference: OutputReference, output: &Output) -> Self {
        self.reference_inputs.insert(reference, output.clone());
        self
    }

    /// Appends an output.
    pub fn add_output(mut self, output: Output) -> Self {
        self.outputs.push(output);
        self
    }

    /// Sets the first slot in which the transaction is valid.
    pub fn set_valid_from(mut self, slot: Slot) -> Self {
        self.valid_from = Some(slot);
        self
    }

    /// Sets the first slot in which the transaction is no longer valid.
    pub fn set_ttl(mut self, slot: Slot) -> Self {
        self.ttl = Some(slot);
        self
    }

    /// Mints `quantity` of `asset`, or burns it if negative. The policy's script is added separately.
    pub fn mint_asset(mut self, asset: AssetId, quantity: i64) -> Self {
        self.mint.insert(asset, quantity);
        self
    }

    /// Adds `script` to the witness set, unless it is already there.
    pub fn add_script(mut self, script: NativeScript) -> Self {
        if !self
            .scripts
            .iter()
            .any(|other| other.bytes() == script.bytes())
        {
            self.scripts.push(script);
        }
        self
    }

    /// Makes the transaction invalid without a signature by the key with `key_hash`.
    pub fn add_required_signer(mut self, key_hash: Hash28) -> Self {
        self.required_signers.insert(key_hash);
        self
    }

    /// Sets the metadatum at `label`.
    pub fn set_metadata(mut self, label: u64, metadatum: &Metadatum) -> Self {
        self.metadata.insert(label, Raw(codec::encode(metadatum)));
        self
    }

    /// Adds a withdrawal or certificate, or sets the transaction's only pool update.
    pub fn add_stake_action(mut self, action: StakeAction) -> Self {
        if let StakeAction::UpdatePool { pool_id, update } = &action {
            if matches!(update, PoolUpdate::Keys(_)) {
                self.target_size = self.target_size.max(stake::MIN_KEY_REGISTRATION_BYTES);
            }
            self.metadata.insert(
                POOL_METADATA_LABEL,
                Raw(stake::encode_pool_update(*pool_id, update)),
            );
        }
        self.stake_actions.push(action);
        self
    }

    /// Pays a deposit that no certificate states, such as that of a pool's first registration.
    pub fn add_deposit(mut self, deposit: Coin) -> Self {
        self.implicit_deposit = self.implicit_deposit.saturating_add(deposit);
        self
    }

    /// Pays `percent` of the minimum fee; values below 100 pay the minimum.
    pub fn set_fee_percent(mut self, percent: u64) -> Self {
        self.fee_percent = percent;
        self
    }

    /// Raises the minimum fee to `work_fee`, for parameters under which the fee for the size does
    /// not cover the work. See [`UnsignedTransaction::compute_work`].
    pub fn set_work_fee(mut self, work_fee: Coin) -> Self {
        self.work_fee = work_fee;
        self
    }

    /// Adds incompressible metadata so that the transaction has exactly `size` bytes. Metadata and
    /// its hash take about 42 bytes, so a transaction closer to `size` than that is not padded.
    pub fn pad_to(mut self, size: usize) -> Self {
        self.target_size = size;
        self
    }

    /// Selects the padding, which distinguishes transactions that are otherwise equal.
    pub fn set_padding_seed(mut self, seed: u64) -> Self {
        self.padding_seed = seed;
        self
    }

    /// Computes the fee, sends the remainder to `change_address` and signs with `keys`.
    pub fn build(
        self,
        parameters: &LedgerParameters,
        change_address: &Address,
        keys: &[&ed25519::SecretKey],
    ) -> Result<BuiltTransaction, BuildError> {
        Ok(self
            .balance(parameters, change_address, keys.len())?
            .sign(keys))
    }

    /// Signs the transaction with exactly its outputs and `fee`, whether or not it balances.
    pub fn build_with_fee(self, fee: Coin, keys: &[&ed25519::SecretKey]) -> BuiltTransaction {
        self.encode_padded(fee, keys.len()).sign(keys)
    }

    /// Like [`Self::build`], but leaves the signing by `signer_count` keys for later.
    pub fn balance(
        mut self,
        parameters: &LedgerParameters,
        change_address: &Address,
        signer_count: usize,
    ) -> Result<UnsignedTransaction, BuildError> {
        if self.inputs.is_empty() {
            return Err(BuildError::NoInputs);
        }
        let (consumed, excess_values, mut produced) =
            self.sum_values().ok_or(BuildError::Overflow)?;
        let mut change = subtract_assets(&consumed, &produced)?;
        let excess_outputs = (excess_values.into_iter())
            .flat_map(|value| change::create_asset_outputs(value, change_address, parameters));
        for output in excess_outputs.chain(change::split_off_outputs(
            &mut change,
            change_address,
            parameters,
        )) {
            produced.coin = produced.coin.saturating_add(output.coin());
            self.outputs.push(output);
        }
        let surcharge = self.compute_surcharge(parameters);
        let (fee_percent, work_fee) = (self.fee_percent.max(100), self.work_fee);
        let compute_fee = |size| {
            parameters
                .compute_min_fee(size, 0)
                .saturating_add(surcharge)
                .max(work_fee)
                .saturating_mul(fee_percent)
                .div_ceil(100)
        };
        // The size depends on the fee and the fee on the size; the fee only grows, so this ends.
        let mut fee = compute_fee(self.target_size);
        loop {
            change.coin = consumed
                .coin
                .saturating_sub(produced.coin)
                .saturating_sub(fee);
            let change_output = Output::new(change_address, &change);
            let required = produced
                .coin
                .saturating_add(fee)
                .saturating_add(parameters.compute_min_coin(&change_output));
            if consumed.coin < required {
                return Err(BuildError::InsufficientCoin {
                    available: consumed.coin,
                    required,
                });
            }
            self.outputs.push(change_output);
            let transaction = self.encode_padded(fee, signer_count);
            let required_fee = compute_fee(transaction.compute_size(signer_count));
            if required_fee <= fee {
                return Ok(transaction);
            }
            self.outputs.pop();
            fee = required_fee;
        }
    }

    /// Returns what scripts and the work on resolved outputs add to the fee for the size. With the
    /// default parameters, that fee covers all other work, even without its constant.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "the outputs are in memory, and the minimum fee includes `fee_constant`"
    )]
    fn compute_surcharge(&self, parameters: &LedgerParameters) -> Coin {
        let units = self.plutus.sum_units();
        let (mut script_bytes, mut input_work) = (0, 0);
        for (reference, output) in self.inputs.iter().chain(&self.reference_inputs) {
            script_bytes += output
                .reference_script()
                .map_or(0, |script| script.bytes.len() as u64);
            input_work += work::compute_input_work(output, self.inputs.contains_key(reference));
            input_work += units.map_or(0, |_| work::compute_context_work(output));
        }
        let fee = parameters
            .compute_min_fee(0, script_bytes)
            .max(parameters.compute_work_fee(input_work));
        (fee - parameters.fee_constant)
            .saturating_add(parameters.compute_execution_fee(units.unwrap_or_default()))
    }

    /// Returns what the transaction consumes, as [`change::sum_with_excess`] does, and what it produces
    /// without fee and change.
    fn sum_values(&self) -> Option<(Value, Vec<Value>, Value)> {
        let mut consumed: Vec<_> = self.inputs.values().map(Output::value).collect();
        let mut produced: Vec<_> = self.outputs.iter().map(Output::value).collect();
        produced.push(Value::from_coin(self.implicit_deposit));
        for (asset, &quantity) in &self.mint {
            let side = if quantity > 0 {
                &mut consumed
            } else {
                &mut produced
            };
            side.push(Value::default().with_asset(asset.clone(), quantity.unsigned_abs()));
        }
        for action in &self.stake_actions {
            match *action {
                StakeAction::Withdraw { amount, .. }
                | StakeAction::Deregister {
                    refund: Some(amount),
                    ..
                } => consumed.push(Value::from_coin(amount)),
                StakeAction::Register {
                    deposit: Some(amount),
                    ..
                } => produced.push(Value::from_coin(amount)),
                _ => {}
            }
        }
        let (consumed, excess_values) = change::sum_with_excess(consumed)?;
        let produced = produced
            .iter()
            .try_fold(Value::default(), Value::checked_add)?;
        Some((consumed, excess_values, produced))
    }
}

/// Returns the native assets of `consumed` that `produced` leaves over.
fn subtract_assets(consumed: &Value, produced: &Value) -> Result<Value, BuildError> {
    produced
        .assets
        .iter()
        .try_fold(consumed.clone(), |change, (asset, &required)| {
            let (asset, available) = (asset.clone(), change.get_quantity(asset));
            match available.checked_sub(required) {
                Some(quantity) => Ok(change.with_asset(asset, quantity)),
                None => Err(BuildError::InsufficientAsset {
                    asset,
                    available,
                    required,
                }),
            }
        })
}
