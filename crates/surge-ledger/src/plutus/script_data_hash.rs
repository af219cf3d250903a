//! The hash by which the signed body covers redeemers, datums and cost models.

use std::collections::BTreeMap;

use surge_crypto::{Hash32, codec};

use crate::{CostModel, Language, TransactionError};

/// The encoding of no redeemers.
const EMPTY_MAP: &[u8] = &[0xa0];

/// Hashes the encoded witness fields with the cost models of the languages that run.
#[expect(clippy::arithmetic_side_effects, reason = "language tags start at 1")]
pub(crate) fn compute_script_data_hash<'a>(
    redeemers: Option<&[u8]>,
    datums: Option<&[u8]>,
    models: impl IntoIterator<Item = (Language, &'a CostModel)>,
) -> Option<Hash32> {
    redeemers.or(datums)?;
    // Here Plutus V1 is 0.
    let views = models
        .into_iter()
        .map(|(language, model)| (language as u8 - 1, model.parameters()));
    let views = codec::encode(&BTreeMap::from_iter(views));
    Some(Hash32::digest(
        &[
            redeemers.unwrap_or(EMPTY_MAP),
            datums.unwrap_or_default(),
            &views,
        ]
        .concat(),
    ))
}

pub(crate) fn check_script_data_hash(
    declared: Option<Hash32>,
    computed: Option<Hash32>,
) -> Result<(), TransactionError> {
    match declared == computed {
        true => Ok(()),
        false => Err(TransactionError::ScriptDataHashMismatch { declared, computed }),
    }
}
