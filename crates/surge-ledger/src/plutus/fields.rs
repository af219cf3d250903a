//! The fields of a transaction that concern Plutus scripts.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use surge_crypto::{Hash28, Hash32};

use super::redeemer::{Redeemer, decode_redeemers};
use crate::transaction::body::{self, Body};
use crate::transaction::witness_set::WitnessSet;
use crate::{
    Coin, ExUnits, Language, Output, OutputReference, ProtocolVersion, RedeemerPointer, Rules,
    StakeAction, TransactionError, UnsupportedFeature, VerifiedTransaction,
};

/// Present in a transaction that has Plutus scripts, redeemers or collateral.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct PlutusFields {
    pub is_valid: bool,
    /// Sorted.
    pub collateral: Vec<OutputReference>,
    pub collateral_return: Option<Output>,
    /// Its start and end in the transaction, or empty.
    pub collateral_return_offsets: Box<[u16]>,
    pub total_collateral: Option<Coin>,
    /// The outputs that the body names and that the transaction leaves unspent.
    pub reads: Vec<OutputReference>,
    pub redeemers: BTreeMap<RedeemerPointer, Redeemer>,
    /// The sum over `redeemers`.
    pub units: ExUnits,
    pub(super) scripts: BTreeMap<Hash28, (Language, Bytes)>,
    pub(super) datums: BTreeMap<Hash32, Bytes>,
    pub(super) redeemer_field: Option<Bytes>,
    pub(super) datum_field: Option<Bytes>,
    pub(super) script_data_hash: Option<Hash32>,
    /// Sorted.
    pub(super) required_signers: Vec<Hash28>,
    /// The actions of each certificate.
    pub(super) certificates: Vec<Vec<StakeAction>>,
}

impl PlutusFields {
    /// Collects the fields from the parts of `transaction`, if it has any.
    pub fn decode(
        transaction: &Bytes,
        body: &Body<'_>,
        witnesses: &WitnessSet<'_>,
        is_valid: bool,
        version: ProtocolVersion,
    ) -> Result<Option<Box<Self>>, TransactionError> {
        let has_witnesses =
            witnesses.redeemer_field.is_some() || !witnesses.plutus_scripts.is_empty();
        if is_valid && !has_witnesses && !body.contains_any(&body::COLLATERAL_FIELDS) {
            return Ok(None);
        }
        UnsupportedFeature::Plutus.require_conway_format(version)?;
        let share_bytes = |part| transaction.slice_ref(part);
        let redeemers = witnesses
            .redeemer_field
            .map(|field| decode_redeemers(transaction, field));
        let redeemers = redeemers.transpose()?.unwrap_or_default();
        let collateral = body::read_optional_inputs(body, body::COLLATERAL, "collateral")?;
        let returned = body.get(body::COLLATERAL_RETURN);
        let mut certificates = body::read_stake_actions(body, version)?;
        certificates.retain(|actions| !matches!(actions[..], [StakeAction::Withdraw { .. }]));
        Ok(Some(Box::new(Self {
            is_valid,
            reads: list_reads(body, &collateral, is_valid)?,
            collateral,
            collateral_return: returned
                .map(|output| Output::validate_created(output, version))
                .transpose()?,
            collateral_return_offsets: returned
                .iter()
                .flat_map(|output| body::locate_part(transaction, output))
                .collect(),
            total_collateral: body.decode_optional(body::TOTAL_COLLATERAL)?,
            units: redeemers
                .values()
                .fold(ExUnits::default(), |sum, redeemer| {
                    sum.saturating_add(redeemer.units)
                }),
            redeemers,
            scripts: witnesses
                .plutus_scripts
                .iter()
                .map(|(&hash, &(language, bytes))| (hash, (language, share_bytes(bytes))))
                .collect(),
            datums: witnesses
                .datums
                .iter()
                .map(|(&hash, &datum)| (hash, share_bytes(datum)))
                .collect(),
            redeemer_field: witnesses.redeemer_field.map(share_bytes),
            datum_field: witnesses.datum_field.map(share_bytes),
            script_data_hash: body.decode_optional(body::SCRIPT_DATA_HASH)?,
            required_signers: body::read_required_signers(body, version)?,
            certificates,
        })))
    }

    /// Checks that `rules` permit the language of each witness script.
    pub fn check_languages(&self, rules: Rules) -> Result<(), UnsupportedFeature> {
        (self.scripts.values()).try_for_each(|(language, _)| rules.check_language(*language))
    }
}

fn list_reads(
    body: &Body<'_>,
    collateral: &[OutputReference],
    is_valid: bool,
) -> Result<Vec<OutputReference>, TransactionError> {
    let (inputs, reference_inputs) = body::read_inputs(body)?;
    let spent = if is_valid { &inputs } else { collateral };
    let references = BTreeSet::from_iter(inputs.iter().chain(&reference_inputs).chain(collateral));
    Ok(references
        .into_iter()
        .filter(|reference| spent.binary_search(reference).is_err())
        .copied()
        .collect())
}

impl VerifiedTransaction {
    /// Returns the sum of the execution units that the redeemers declare.
    pub fn get_execution_units(&self) -> ExUnits {
        self.plutus().map(|plutus| plutus.units).unwrap_or_default()
    }
}
