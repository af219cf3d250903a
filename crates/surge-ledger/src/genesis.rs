//! The initial outputs and pools.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use surge_crypto::{Hash28, Hash32, bls, ed25519};

use crate::{
    Address, Coin, Output, OutputReference, PoolId, PoolKeyRegistration, StateError, TransactionId,
    Value,
};

/// Bound on all lovelace plus all genesis stake, so that any sum or difference fits in 64 bits.
const MAX_SUPPLY: Coin = i64::MAX as Coin;

/// The ledger's part of the genesis file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerGenesis {
    pub outputs: Vec<GenesisOutput>,
    pub pools: Vec<GenesisPool>,
}

/// `count` identical outputs, which share one transaction id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisOutput {
    pub address: Address,
    /// The value of each output.
    pub value: Value,
    pub count: u16,
}

impl GenesisOutput {
    /// Creates an entry of `count` outputs that each hold `value`.
    pub fn new(address: Address, value: Value, count: u16) -> Self {
        Self {
            address,
            value,
            count,
        }
    }

    /// Returns the outputs of this entry when it is at `entry_index` of [`LedgerGenesis::outputs`].
    ///
    /// # Panics
    /// Like [`Output::new`]; never for a genesis that `LedgerState::from_genesis` accepts.
    pub fn iter_outputs(
        &self,
        entry_index: usize,
    ) -> impl Iterator<Item = (OutputReference, Output)> + use<> {
        let output = Output::new(&self.address, &self.value);
        let parts = [&(entry_index as u64).to_be_bytes(), output.bytes()];
        TransactionId(Hash32::digest_parts("surge/genesis-output/v1", &parts))
            .enumerate_outputs(std::iter::repeat_n(output, self.count.into()))
    }
}

/// A pool that is registered from the start, without a deposit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisPool {
    pub id: PoolId,
    /// Stake that no output backs. It stays with the pool until the pool retires.
    pub stake: Coin,
    pub vrf_key_hash: Hash32,
    pub keys: PoolKeyRegistration,
    /// The hash of the stake key that receives the pool's rewards; genesis registers its account.
    pub reward_key_hash: Hash28,
}

impl GenesisPool {
    /// Describes a pool whose rewards go to the account of its cold key. The secret keys only sign
    /// the proofs of possession.
    pub fn new(
        id: PoolId,
        stake: Coin,
        vrf_key_hash: Hash32,
        voting_key: &bls::SecretKey,
        node_key: &ed25519::SecretKey,
    ) -> Self {
        let keys = PoolKeyRegistration::new(id, voting_key, node_key);
        Self {
            id,
            stake,
            vrf_key_hash,
            keys,
            reward_key_hash: id.0,
        }
    }
}

impl LedgerGenesis {
    /// Returns every initial output, in the order of [`Self::outputs`].
    pub fn iter_outputs(&self) -> impl Iterator<Item = (OutputReference, Output)> {
        self.outputs
            .iter()
            .enumerate()
            .flat_map(|(index, entry)| entry.iter_outputs(index))
    }

    /// Returns, by transaction id, the index of each entry of [`Self::outputs`] that has an output.
    pub fn index_entries(&self) -> BTreeMap<TransactionId, usize> {
        let get_id = |(index, entry): (usize, &GenesisOutput)| {
            let (reference, _) = entry.iter_outputs(index).next()?;
            Some((reference.transaction_id, index))
        };
        self.outputs.iter().enumerate().filter_map(get_id).collect()
    }

    /// Checks that every output is well-formed and that the supply is within its bound.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "the sums and products of 64-bit amounts have 128 bits"
    )]
    pub fn check_funds(&self) -> Result<(), StateError> {
        let mut supply: u128 = self.pools.iter().map(|pool| u128::from(pool.stake)).sum();
        for (index, entry) in self.outputs.iter().enumerate() {
            Output::with_attachments(&entry.address, &entry.value, None, None)
                .map_err(|cause| StateError::InvalidOutput { index, cause })?;
            supply += u128::from(entry.value.coin) * u128::from(entry.count);
        }
        if supply > MAX_SUPPLY.into() {
            return Err(StateError::SupplyTooLarge {
                actual: supply,
                maximum: MAX_SUPPLY,
            });
        }
        Ok(())
    }
}
