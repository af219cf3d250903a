//! Why a transaction, a genesis or a stored state is rejected.

use std::ops::RangeInclusive;

use surge_crypto::codec::DecodeError;
use surge_crypto::{Hash28, Hash32};

use crate::{
    AddressError, AssetId, Coin, Credential, Epoch, OutputReference, PlutusError, PoolId,
    ProtocolVersion, Slot, Work,
};

/// A part of the Conway format that this ledger refuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsupportedFeature {
    #[error("Plutus (scripts, redeemers and collateral) needs protocol version 2")]
    Plutus,
    #[error("Plutus V1 needs protocol version 5")]
    PlutusV1,
    #[error("Conway governance (votes, proposals, DReps, committee and treasury) is not supported")]
    Governance,
    #[error("Byron bootstrap witnesses need protocol version 2")]
    BootstrapWitness,
}

impl UnsupportedFeature {
    /// Refuses this feature under protocol version 1.
    pub(crate) fn require_conway_format(self, version: ProtocolVersion) -> Result<(), Self> {
        if !version.rules().has_conway_format {
            Err(self)
        } else {
            Ok(())
        }
    }
}

/// Why a transaction is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransactionError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    InvalidAddress(#[from] AddressError),
    #[error(transparent)]
    Unsupported(#[from] UnsupportedFeature),
    #[error("transaction has {actual} bytes, the maximum is {maximum}")]
    TooLarge { actual: u64, maximum: u64 },
    /// Validation stops at the limit, so `actual` is a lower bound.
    #[error("transaction needs at least {actual} work units, the batch has {remaining} left")]
    BatchWorkExceeded { actual: Work, remaining: Work },
    #[error("transaction needs at least {actual} work units, the maximum is {maximum}")]
    WorkTooLarge { actual: Work, maximum: Work },
    #[error("transaction has no inputs")]
    NoInputs,
    #[error("input {0} does not exist or is already spent")]
    MissingInput(OutputReference),
    #[error("output {0} is both an input and a reference input")]
    SpentReferenceInput(OutputReference),
    #[error("transaction is valid from slot {valid_from}, the current slot is {slot}")]
    NotYetValid { valid_from: Slot, slot: Slot },
    #[error("transaction expired at slot {ttl}, the current slot is {slot}")]
    Expired { ttl: Slot, slot: Slot },
    #[error("fee is {actual} lovelace, the minimum is {minimum}")]
    FeeTooSmall { actual: Coin, minimum: Coin },
    #[error("reference scripts have {actual} bytes, the maximum is {maximum}")]
    ReferenceScriptsTooLarge { actual: u64, maximum: u64 },
    #[error("value is not conserved: {consumed} lovelace consumed, {produced} produced")]
    CoinNotConserved { consumed: u128, produced: u128 },
    #[error("value is not conserved: consumed minus produced is {difference} for asset {asset}")]
    AssetNotConserved { asset: AssetId, difference: i128 },
    #[error("output {index} holds {actual} lovelace, the minimum for its size is {minimum}")]
    OutputTooSmall {
        index: usize,
        actual: Coin,
        minimum: Coin,
    },
    #[error("value of output {index} has {actual} bytes, the maximum is {maximum}")]
    ValueTooLarge {
        index: usize,
        actual: u64,
        maximum: u64,
    },
    #[error("{field} has network id {actual}, expected {expected}")]
    WrongNetwork {
        field: &'static str,
        actual: u8,
        expected: u8,
    },
    #[error("signature of key {0} is invalid")]
    InvalidSignature(Hash28),
    #[error("signature of key {0} is missing")]
    MissingSignature(Hash28),
    #[error("script {0} is missing")]
    MissingScript(Hash28),
    #[error("{field} {hash} is not a Plutus program: {cause}")]
    MalformedScript {
        field: &'static str,
        hash: Hash28,
        cause: DecodeError,
    },
    #[error("script witness {0} is not needed")]
    ExtraneousScript(Hash28),
    #[error("native script {0} is not satisfied by the signatures and validity interval")]
    ScriptFailed(Hash28),
    #[error("witness datum {0} is not the datum hash of any output or reference input")]
    ExtraneousDatum(Hash32),
    #[error("script data hash is {}, expected {}", format_hash(.declared), format_hash(.computed))]
    ScriptDataHashMismatch {
        declared: Option<Hash32>,
        computed: Option<Hash32>,
    },
    #[error("auxiliary data hash is {}, expected {}", format_hash(.declared), format_hash(.computed))]
    AuxiliaryDataHashMismatch {
        declared: Option<Hash32>,
        computed: Option<Hash32>,
    },
    #[error("metadata label {label} has a string of {actual} bytes, the maximum is {maximum}")]
    MetadataStringTooLong {
        label: u64,
        actual: usize,
        maximum: usize,
    },
    #[error("certificates, withdrawals and pool updates are valid only in ranking blocks")]
    RankingBlockOnly,
    #[error(transparent)]
    Stake(#[from] StakeError),
    #[error(transparent)]
    Plutus(#[from] PlutusError),
}

fn format_hash(hash: &Option<Hash32>) -> String {
    hash.map_or_else(|| "absent".to_owned(), |hash| hash.to_string())
}

/// Why a certificate, withdrawal or pool update is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StakeError {
    #[error("stake {0} is already registered")]
    AccountAlreadyRegistered(Credential),
    #[error("stake {0} is not registered")]
    AccountNotRegistered(Credential),
    #[error("deposit is {actual} lovelace, expected {expected}")]
    WrongDeposit { actual: Coin, expected: Coin },
    #[error("withdrawal is {actual} lovelace, expected the whole reward balance of {expected}")]
    WrongWithdrawal { actual: Coin, expected: Coin },
    #[error("stake {credential} must withdraw {balance} lovelace of rewards before it deregisters")]
    RewardsNotWithdrawn {
        credential: Credential,
        balance: Coin,
    },
    #[error("pool {0} is not registered")]
    PoolNotRegistered(PoolId),
    #[error("pool cost is {actual} lovelace, the minimum is {minimum}")]
    PoolCostTooLow { actual: Coin, minimum: Coin },
    #[error("pool metadata hash has {0} bytes, the maximum is 32")]
    PoolMetadataHashTooLong(usize),
    #[error("retirement epoch is {actual}, permitted values are {permitted:?}")]
    WrongRetirementEpoch {
        actual: Epoch,
        permitted: RangeInclusive<Epoch>,
    },
    #[error("{key_name} is already registered by pool {owner}")]
    DuplicateKey {
        key_name: &'static str,
        owner: PoolId,
    },
    #[error("pool {pool_id} has replaced this {key_name}, and cannot register it again")]
    ReplacedKey {
        key_name: &'static str,
        pool_id: PoolId,
    },
    #[error(
        "a transaction that registers pool keys has {actual} bytes, the minimum is {minimum}; pad it with metadata"
    )]
    KeyRegistrationTooSmall { actual: usize, minimum: usize },
    #[error("proof of possession of the {key_name} of pool {pool_id} is invalid")]
    InvalidPossessionProof {
        key_name: &'static str,
        pool_id: PoolId,
    },
}

/// Why a genesis, parameter set or stored state is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    #[error("ledger parameter {name} is {actual}, permitted values are {permitted:?}")]
    ParameterOutOfRange {
        name: &'static str,
        actual: u64,
        permitted: RangeInclusive<u64>,
    },
    #[error(
        "parameters.ledger.execution must be present from protocol version 2 and absent before; the version is {0}"
    )]
    ExecutionParametersMismatch(ProtocolVersion),
    #[error("genesis output {index} is invalid: {cause}")]
    InvalidOutput {
        index: usize,
        cause: TransactionError,
    },
    #[error("genesis outputs and pool stake total {actual} lovelace, the maximum is {maximum}")]
    SupplyTooLarge { actual: u128, maximum: Coin },
    #[error("genesis lists pool {0} twice")]
    DuplicatePool(PoolId),
    #[error("genesis pool is invalid: {0}")]
    InvalidPool(StakeError),
    #[error("ledger summary has version {actual}, expected {expected}")]
    UnsupportedVersion { actual: u32, expected: u32 },
    #[error("restored ledger state has hash {actual}, expected {expected}")]
    HashMismatch { actual: Hash32, expected: Hash32 },
}
