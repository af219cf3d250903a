//! The Cardano predicate failure that corresponds to each ledger error.

use surge_ledger::{StakeError, TransactionError};

pub const DECODING_FAILURE: &str = "DecodingFailure";
pub const DREP_DELEGATION_REQUIRED: &str = "ConwayWdrlNotDelegatedToDRep";

/// Returns the names under which the vectors expect `error`.
pub fn get_predicates(error: &TransactionError) -> &'static [&'static str] {
    use TransactionError::*;
    match error {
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
        Unsupported(_) | RankingBlockOnly | BatchWorkExceeded { .. } => &[],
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
        DuplicateKey { .. } | KeyRegistrationTooSmall { .. } | InvalidPossessionProof { .. } => &[],
    }
}
