//! The Cardano predicate failure that corresponds to each ledger error.

use surge_ledger::{AddressError, PlutusError, StakeError, TransactionError};

pub const DECODING_FAILURE: &str = "DecodingFailure";
pub const DREP_DELEGATION_REQUIRED: &str = "ConwayWdrlNotDelegatedToDRep";

/// Returns the names under which the vectors expect `error`.
pub fn get_predicates(error: &TransactionError) -> &'static [&'static str] {
    use TransactionError::*;
    match error {
        InvalidAddress(AddressError::ByronAttributesTooLarge(_)) => &["OutputTooBigUTxO"],
        MalformedScript { field, .. } => match *field {
            "reference script" => &["MalformedReferenceScripts"],
            "script witness" => &["MalformedScriptWitnesses"],
            _ => &["InvalidMetadata"],
        },
        Plutus(error) => get_plutus_predicates(error),
        Malformed(_) | InvalidAddress(_) => &[DECODING_FAILURE],
        TooLarge { .. } => &["MaxTxSizeUTxO"],
        NoInputs => &["InputSetEmptyUTxO"],
        MissingInput(_) => &["BadInputsUTxO"],
        SpentReferenceInput(_) => &["BabbageNonDisjointRefInputs"],
        NotYetValid { .. } | Expired { .. } => &["OutsideValidityIntervalUTxO"],
        FeeTooSmall { .. } => &["FeeTooSmallUTxO"],
        ReferenceScriptsTooLarge { .. } => &["ConwayTxRefScriptsSizeTooBig"],
        CoinNotConserved { .. } | AssetNotConserved { .. } => &["ValueNotConservedUTxO"],
        OutputTooSmall { .. } => &["BabbageOutputTooSmallUTxO"],
        ValueTooLarge { .. } => &["OutputTooBigUTxO"],
        WrongNetwork { field, .. } => match *field {
            "transaction body" => &["WrongNetworkInTxBody"],
            "output address" => &["WrongNetworkInTxOutput"],
            "withdrawal address" => &["WrongNetworkWithdrawal"],
            _ => &["WrongNetworkPOOL"],
        },
        InvalidSignature(_) => &["InvalidWitnessesUTXOW"],
        MissingSignature(_) => &["MissingVerificationKeyWitnessesUTXOW"],
        MissingScript(_) => &["MissingScriptWitnessesUTXOW"],
        ExtraneousScript(_) => &["ExtraneousScriptWitnessesUTXOW"],
        ScriptFailed(_) => &["ScriptWitnessNotValidatingUTXOW"],
        ExtraneousDatum(_) => &["NotAllowedSupplementalDatums"],
        ScriptDataHashMismatch { .. } => &["PPViewHashesDontMatch"],
        AuxiliaryDataHashMismatch { declared: None, .. } => &["MissingTxBodyMetadataHash"],
        AuxiliaryDataHashMismatch { computed: None, .. } => &["MissingTxMetadata"],
        AuxiliaryDataHashMismatch { .. } => &["ConflictingMetadataHash"],
        MetadataStringTooLong { .. } => &["InvalidMetadata"],
        Stake(error) => get_stake_predicates(error),
        Unsupported(_) | RankingBlockOnly | WorkTooLarge { .. } | BatchWorkExceeded { .. } => &[],
    }
}

fn get_stake_predicates(error: &StakeError) -> &'static [&'static str] {
    use StakeError::*;
    match error {
        AccountAlreadyRegistered(_) => &["StakeKeyRegistered"],
        AccountNotRegistered(_) => &[
            "StakeKeyNotRegistered",
            "StakeCredentialInvalidPoolDelegation",
            "WithdrawalsNotInRewardsCERTS",
        ],
        WrongDeposit { .. } => &["IncorrectDepositDELEG"],
        WrongWithdrawal { .. } => &["WithdrawalsNotInRewardsCERTS"],
        RewardsNotWithdrawn { .. } => &["StakeKeyHasNonZeroAccountBalance"],
        PoolNotRegistered(_) => &[
            "DelegateeStakePoolNotRegistered",
            "StakePoolNotRegisteredOnKeyPOOL",
        ],
        PoolCostTooLow { .. } => &["StakePoolCostTooLowPOOL"],
        PoolMetadataHashTooLong(_) => &["PoolMetadataHashTooBig"],
        WrongRetirementEpoch { .. } => &["StakePoolRetirementWrongEpochPOOL"],
        DuplicateKey { .. }
        | ReplacedKey { .. }
        | KeyRegistrationTooSmall { .. }
        | InvalidPossessionProof { .. } => &[],
    }
}

fn get_plutus_predicates(error: &PlutusError) -> &'static [&'static str] {
    use PlutusError::*;
    match error {
        ScriptFailed(_) | NoScriptFailed => &["ValidationTagMismatch"],
        MissingRedeemer(_) | ScriptWithoutRedeemer(_) => &["MissingRedeemers"],
        ExtraneousRedeemer(_) => &["ExtraRedeemers"],
        MissingDatum(_) => &["MissingRequiredDatums"],
        InputWithoutDatum(_) => &["UnspendableUTxONoDatumHash"],
        MissingCostModel(_) => &["MissingCostModel"],
        // No fee covers such units, and Cardano checks the fee first.
        UnitsTooLarge { actual, .. } if i64::try_from(actual.steps.max(actual.memory)).is_err() => {
            &["FeeTooSmallUTxO"]
        }
        UnitsTooLarge { .. } => &["ExUnitsTooBigUTxO"],
        TtlBeyondForecast { .. } => &["OutsideForecast"],
        ByronAddressInContext => &["ByronTxOutInContext"],
        InlineDatumInContext(_) => &["InlineDatumsNotSupported"],
        CertificateNotInContext => &["CertificateNotSupported"],
        SpentReferenceInput(_) => &["ReferenceInputsNotDisjointFromInputs"],
        NoCollateral => &["NoCollateralInputs"],
        TooManyCollateralInputs { .. } => &["TooManyCollateralInputs"],
        CollateralLockedByScript(_) => &["ScriptsNotPaidUTxO"],
        CollateralAssetsNotReturned => &["CollateralContainsNonADA"],
        InsufficientCollateral { actual: ..0, .. } => &["ValueNotConservedUTxO"],
        InsufficientCollateral { .. } => &["InsufficientCollateral"],
        TotalCollateralMismatch { .. } => &["IncorrectTotalCollateralField"],
    }
}
