//! Fees, limits and deposits.

use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::stake::MIN_KEY_REGISTRATION_BYTES;
use crate::{
    Coin, ExecutionParameters, MAX_TRANSACTION_BYTES, ProtocolVersion, StateError,
    UnsupportedFeature,
};

/// The network id of addresses that start with `addr_test`.
pub const TEST_NETWORK_ID: u8 = 0;

/// Upper bound of every price and deposit, which keeps fee arithmetic within 64 bits.
pub(crate) const MAX_PRICE: Coin = 1_000_000_000_000;
/// Cardano's limit. Protocol version 1 has no work limit, and so a lower default.
const MAX_REFERENCE_SCRIPT_BYTES: u64 = 204_800;

fn get_v1_reference_script_limit() -> u64 {
    4_096
}

/// The parameters of the transaction rules. Default prices are those of Cardano mainnet.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LedgerParameters {
    #[n(0)]
    pub network_id: u8,
    /// Cardano's `min_fee_a`.
    #[n(1)]
    pub fee_per_byte: Coin,
    /// Cardano's `min_fee_b`.
    #[n(2)]
    pub fee_constant: Coin,
    #[n(3)]
    pub fee_per_reference_script_byte: Coin,
    /// As on Cardano, this size excludes the one-byte `is_valid` flag.
    #[n(4)]
    pub max_transaction_bytes: u64,
    /// Limit on the encoded value of one output.
    #[n(5)]
    pub max_value_bytes: u64,
    /// Limit on the scripts in all the outputs that one transaction spends or references.
    #[n(6)]
    #[serde(default = "get_v1_reference_script_limit")]
    pub max_reference_script_bytes: u64,
    #[n(7)]
    pub coins_per_utxo_byte: Coin,
    #[n(8)]
    pub key_deposit: Coin,
    #[n(9)]
    pub pool_deposit: Coin,
    #[n(10)]
    pub min_pool_cost: Coin,
    /// How many epochs ahead a retirement may be scheduled.
    #[n(11)]
    pub max_retirement_epochs: u64,
    /// The major version of the Cardano protocol whose transaction rules apply.
    #[n(12)]
    pub protocol_version: u64,
    /// Absent under [`ProtocolVersion::V1`].
    #[n(13)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub execution: Option<ExecutionParameters>,
}

impl Default for LedgerParameters {
    fn default() -> Self {
        Self {
            network_id: TEST_NETWORK_ID,
            fee_per_byte: 44,
            fee_constant: 155_381,
            fee_per_reference_script_byte: 15,
            max_transaction_bytes: 16_384,
            max_value_bytes: 5_000,
            max_reference_script_bytes: MAX_REFERENCE_SCRIPT_BYTES,
            coins_per_utxo_byte: 4_310,
            key_deposit: 2_000_000,
            pool_deposit: 500_000_000,
            min_pool_cost: 170_000_000,
            max_retirement_epochs: 18,
            protocol_version: 10,
            execution: Some(ExecutionParameters::default()),
        }
    }
}

impl LedgerParameters {
    /// Adds the defaults of the parameters that `version` introduces, or removes those it lacks.
    pub fn with_version(self, version: ProtocolVersion) -> Self {
        let (execution, max_reference_script_bytes) =
            match (version.rules().has_execution_parameters, &self.execution) {
                (true, None) => (
                    Some(ExecutionParameters::default()),
                    MAX_REFERENCE_SCRIPT_BYTES,
                ),
                (false, Some(_)) => (None, get_v1_reference_script_limit()),
                _ => return self,
            };
        Self {
            execution,
            max_reference_script_bytes,
            ..self
        }
    }

    pub(crate) fn require_execution(&self) -> Result<&ExecutionParameters, UnsupportedFeature> {
        self.execution.as_ref().ok_or(UnsupportedFeature::Plutus)
    }

    /// Checks that every parameter is in the range in which the chain stays usable.
    pub fn validate(&self, version: ProtocolVersion) -> Result<(), StateError> {
        if self.execution.is_some() != version.rules().has_execution_parameters {
            return Err(StateError::ExecutionParametersMismatch(version));
        }
        let max_size = (MAX_TRANSACTION_BYTES - 1) as u64;
        // Below the size of a transaction, an output could hold a script that makes it unspendable.
        let min_script_limit = self.execution.as_ref().map_or(0, |_| max_size);
        let limits = [
            ("network_id", u64::from(self.network_id), 0..=1),
            ("fee_per_byte", self.fee_per_byte, 0..=MAX_PRICE),
            ("fee_constant", self.fee_constant, 0..=MAX_PRICE),
            (
                "fee_per_reference_script_byte",
                self.fee_per_reference_script_byte,
                0..=MAX_PRICE,
            ),
            (
                "max_transaction_bytes",
                self.max_transaction_bytes,
                MIN_KEY_REGISTRATION_BYTES as u64..=max_size,
            ),
            ("max_value_bytes", self.max_value_bytes, 128..=max_size),
            (
                "max_reference_script_bytes",
                self.max_reference_script_bytes,
                min_script_limit..=MAX_REFERENCE_SCRIPT_BYTES,
            ),
            (
                "coins_per_utxo_byte",
                self.coins_per_utxo_byte,
                0..=MAX_PRICE,
            ),
            ("protocol_version", self.protocol_version, 10..=11),
            ("key_deposit", self.key_deposit, 0..=MAX_PRICE),
            ("pool_deposit", self.pool_deposit, 0..=MAX_PRICE),
            ("min_pool_cost", self.min_pool_cost, 0..=MAX_PRICE),
            (
                "max_retirement_epochs",
                self.max_retirement_epochs,
                1..=1_000_000,
            ),
        ];
        match limits
            .into_iter()
            .chain(
                self.execution
                    .iter()
                    .flat_map(ExecutionParameters::list_limits),
            )
            .find(|(_, actual, permitted)| !permitted.contains(actual))
        {
            Some((name, actual, permitted)) => Err(StateError::ParameterOutOfRange {
                name,
                actual,
                permitted,
            }),
            None => Ok(()),
        }
    }
}
