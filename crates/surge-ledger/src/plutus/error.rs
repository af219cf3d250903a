//! Why the Plutus parts of a transaction are invalid.

use surge_crypto::{Hash28, Hash32};
use surge_plutus::EvaluationError;

use crate::{Coin, ExUnits, Language, OutputReference, RedeemerPointer, Slot};

/// A Plutus script that ran and failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "Plutus script {hash} of redeemer {pointer} failed after {units}: {cause}; traces: {traces:?}"
)]
pub struct ScriptFailure {
    pub pointer: RedeemerPointer,
    pub hash: Hash28,
    pub cause: EvaluationError,
    /// The units used until the failure.
    pub units: ExUnits,
    /// The script's last trace messages.
    pub traces: Vec<String>,
}

/// Why a transaction's scripts, redeemers, datums or collateral are invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlutusError {
    #[error(transparent)]
    ScriptFailed(Box<ScriptFailure>),
    #[error("is_valid is false, but no Plutus script fails")]
    NoScriptFailed,
    #[error("redeemer {0} is missing")]
    MissingRedeemer(RedeemerPointer),
    #[error("Plutus script {0} is a witness, but the transaction has no redeemer")]
    ScriptWithoutRedeemer(Hash28),
    #[error("redeemer {0} belongs to no Plutus script")]
    ExtraneousRedeemer(RedeemerPointer),
    #[error("witness datum {0} is missing")]
    MissingDatum(Hash32),
    #[error("input {0} has no datum, which its Plutus V1 or V2 script needs")]
    InputWithoutDatum(OutputReference),
    #[error("Plutus {0} has no cost model")]
    MissingCostModel(Language),
    #[error("redeemers declare {actual}, the maximum is {maximum}")]
    UnitsTooLarge { actual: ExUnits, maximum: ExUnits },
    #[error("TTL is slot {ttl}; with redeemers it must be below slot {horizon}")]
    TtlBeyondForecast { ttl: Slot, horizon: Slot },
    #[error("a transaction with Plutus scripts cannot spend, reference or create a Byron output")]
    ByronAddressInContext,
    #[error(
        "output {0} has an inline datum, so a transaction with a Plutus V1 script cannot spend, reference or create it"
    )]
    InlineDatumInContext(OutputReference),
    #[error("output {0} is both an input and a reference input, which Plutus V3 does not permit")]
    SpentReferenceInput(OutputReference),
    #[error(
        "Plutus V1 and V2 cannot see a certificate that both registers and delegates; use two certificates"
    )]
    CertificateNotInContext,
    #[error("a transaction with redeemers needs collateral")]
    NoCollateral,
    #[error("transaction has {actual} collateral inputs, the maximum is {maximum}")]
    TooManyCollateralInputs { actual: u64, maximum: u64 },
    #[error("collateral input {0} is locked by a script")]
    CollateralLockedByScript(OutputReference),
    #[error("the collateral return must hold exactly the native assets of the collateral inputs")]
    CollateralAssetsNotReturned,
    #[error("collateral is {actual} lovelace, the minimum is {minimum}")]
    InsufficientCollateral { actual: i128, minimum: u128 },
    #[error("total collateral is declared as {declared} lovelace, expected {actual}")]
    TotalCollateralMismatch { declared: Coin, actual: i128 },
}
