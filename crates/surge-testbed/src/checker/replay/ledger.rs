//! A second ledger, on pallas alone: each output is spent once, and value is conserved.

use std::collections::HashMap;

use anyhow::Result;
use bytes::Bytes;
use pallas_primitives::{PolicyId, conway::Certificate};
use pallas_traverse::{Era, MultiEraInput, MultiEraOutput, MultiEraPolicyAssets, MultiEraTx};
use smallvec::{SmallVec, smallvec};
use surge_consensus::Genesis;
use surge_crypto::Hash32;
use surge_ledger::TransactionId;

use crate::{
    checker::findings::{Findings, Promise},
    record::Position,
};

/// An index into [`Ledger::assets`], or `None` for lovelace.
type Asset = Option<u32>;
type Quantities = SmallVec<[(Asset, i128); 2]>;

pub(super) struct Ledger {
    outputs: HashMap<(TransactionId, u64), Quantities>,
    /// Of every applied transaction.
    pub positions: HashMap<TransactionId, Position>,
    /// The indexes of the applied transactions with `is_valid` false. The caller takes them after each block.
    pub failed_indexes: Vec<u32>,
    assets: indexmap::IndexSet<(PolicyId, Vec<u8>)>,
    key_deposit: i128,
    pool_deposit: i128,
}

impl Ledger {
    pub fn new(genesis: &Genesis) -> Result<Self> {
        let mut ledger = Self {
            outputs: HashMap::new(),
            positions: HashMap::new(),
            failed_indexes: Vec::new(),
            assets: Default::default(),
            key_deposit: genesis.parameters.ledger.key_deposit.into(),
            pool_deposit: genesis.parameters.ledger.pool_deposit.into(),
        };
        for (reference, output) in genesis.ledger.iter_outputs() {
            let value = ledger.read_value(&MultiEraOutput::decode(Era::Conway, output.bytes())?);
            ledger
                .outputs
                .insert((reference.transaction_id, reference.index.into()), value);
        }
        Ok(ledger)
    }

    /// Returns whether `transactions` would apply without a violation. Each comes with the slot
    /// that its TTL must exceed.
    pub fn can_apply(&self, transactions: &[(&Bytes, u64)]) -> bool {
        let decoded = transactions
            .iter()
            .flat_map(|(bytes, _)| MultiEraTx::decode_for_era(Era::Conway, bytes));
        let keys = decoded.flat_map(|transaction| {
            Vec::from_iter(transaction.requires().iter().map(get_output_key))
        });
        let mut scratch = Self {
            outputs: keys
                .filter_map(|key| Some((key, self.outputs.get(&key)?.clone())))
                .collect(),
            positions: HashMap::new(),
            failed_indexes: Vec::new(),
            assets: self.assets.clone(),
            ..*self
        };
        let mut findings = Findings::default();
        for (index, &(bytes, slot)) in (0..).zip(transactions) {
            scratch.apply_transaction(Position { height: 0, index }, bytes, slot, &mut findings);
        }
        findings.into_violations().is_empty()
    }

    /// Applies a transaction even if it breaks a promise, and returns its id if it decodes.
    pub fn apply_transaction(
        &mut self,
        position: Position,
        bytes: &[u8],
        slot: u64,
        findings: &mut Findings,
    ) -> Option<TransactionId> {
        let transaction = MultiEraTx::decode_for_era(Era::Conway, bytes)
            .inspect_err(|error| {
                findings.add_violation(
                    Promise::ValueIsConserved,
                    format_args!("the transaction at {position:?} does not decode: {error}"),
                )
            })
            .ok()?;
        let id = TransactionId(Hash32(*transaction.hash()));
        if let Some(first) = self.positions.insert(id, position) {
            findings.add_violation(
                Promise::NoDuplicate,
                format_args!("transaction {id} is applied at {first:?} and at {position:?}"),
            );
            return Some(id);
        }
        if !transaction.is_valid() {
            self.failed_indexes.push(position.index);
        }
        if let Some(ttl) = transaction.ttl().filter(|&ttl| ttl <= slot) {
            findings.add_violation(Promise::TtlHolds, format_args!("transaction {id} at {position:?} has the TTL {ttl}, but is applied in slot {slot}"));
        }
        for (source, index) in transaction.reference_inputs().iter().map(get_output_key) {
            if !self.outputs.contains_key(&(source, index)) {
                findings.add_violation(
                    Promise::NoDoubleSpend,
                    format_args!("transaction {id} reads {source}#{index}, which does not exist"),
                );
            }
        }
        let mut balance = Quantities::new();
        for input in transaction.consumes() {
            let (source, index) = get_output_key(&input);
            let Some(value) = self.outputs.remove(&(source, index)) else {
                findings.add_violation(Promise::NoDoubleSpend, format_args!("transaction {id} at {position:?} spends {source}#{index}, which is spent or was never created"));
                return Some(id);
            };
            add_quantities(&mut balance, &value, 1);
        }
        for (index, output) in transaction.produces() {
            let value = self.read_value(&output);
            add_quantities(&mut balance, &value, -1);
            self.outputs.insert((id, index as u64), value);
        }
        if let Some((asset, excess)) = self.find_imbalance(&transaction, balance) {
            let asset = asset.map(|index| &self.assets[index as usize]);
            let unit = asset.map_or("lovelace".into(), |(policy, name)| {
                format!("{policy}.{}", hex::encode(name))
            });
            findings.add_violation(Promise::ValueIsConserved, format_args!("transaction {id} at {position:?} consumes {excess} {unit} more than it produces"));
        }
        Some(id)
    }

    /// Completes `balance`, the inputs minus the outputs, and returns an asset that does not cancel.
    fn find_imbalance(
        &mut self,
        transaction: &MultiEraTx,
        mut balance: Quantities,
    ) -> Option<(Asset, i128)> {
        if !transaction.is_valid() {
            // A failed script forfeits the collateral's lovelace, and has no other effect.
            return balance
                .into_iter()
                .find(|&(asset, excess)| excess < 0 || (asset.is_some() && excess > 0));
        }
        add_quantities(&mut balance, &self.read_assets(&transaction.mints()), 1);
        let withdrawals: Vec<_> = transaction.withdrawals_sorted_set();
        let mut lovelace: i128 = withdrawals
            .iter()
            .map(|&(_, amount)| i128::from(amount))
            .sum();
        lovelace -= i128::from(transaction.fee().unwrap_or(0));
        let mut pool_count = 0;
        for certificate in transaction.certs() {
            match certificate.as_conway() {
                Some(Certificate::StakeRegistration(_)) => lovelace -= self.key_deposit,
                Some(Certificate::StakeDeregistration(_)) => lovelace += self.key_deposit,
                Some(
                    &(Certificate::Reg(_, deposit) | Certificate::StakeRegDeleg(_, _, deposit)),
                ) => lovelace -= i128::from(deposit),
                Some(&Certificate::UnReg(_, refund)) => lovelace += i128::from(refund),
                Some(Certificate::PoolRegistration { .. }) => pool_count += 1,
                _ => {}
            }
        }
        add_quantities(&mut balance, &[(None, lovelace)], 1);
        // A pool certificate pays a deposit only if the pool is not registered already.
        let is_pool_deposit =
            |excess| (0..=pool_count).any(|count| excess == count * self.pool_deposit);
        balance.into_iter().find(|&(asset, excess)| {
            if asset.is_some() {
                excess != 0
            } else {
                !is_pool_deposit(excess)
            }
        })
    }

    fn read_value(&mut self, output: &MultiEraOutput) -> Quantities {
        let value = output.value();
        let mut quantities: Quantities = smallvec![(None, value.coin().into())];
        quantities.extend(self.read_assets(&value.assets()));
        quantities
    }

    fn read_assets(&mut self, policies: &[MultiEraPolicyAssets]) -> Quantities {
        let quantities = policies
            .iter()
            .flat_map(|policy| policy.assets())
            .map(|asset| {
                let (index, _) = self
                    .assets
                    .insert_full((*asset.policy(), asset.name().to_vec()));
                (Some(index as u32), asset.any_coin())
            });
        quantities.collect()
    }
}

fn add_quantities(balance: &mut Quantities, quantities: &[(Asset, i128)], factor: i128) {
    for &(asset, quantity) in quantities {
        match balance.iter_mut().find(|(other, _)| *other == asset) {
            Some((_, total)) => *total += factor * quantity,
            None => balance.push((asset, factor * quantity)),
        }
    }
}

fn get_output_key(input: &MultiEraInput) -> (TransactionId, u64) {
    (TransactionId(Hash32(**input.hash())), input.index())
}
