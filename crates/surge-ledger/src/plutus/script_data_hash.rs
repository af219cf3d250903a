//! The hash by which the signed body covers redeemers, datums and cost models.

use std::collections::BTreeMap;

use minicbor::bytes::ByteVec;
use surge_crypto::{Hash32, codec};

use crate::cbor::Raw;
use crate::{CostModel, Language, TransactionError};

/// The encoding of no redeemers.
const EMPTY_MAP: &[u8] = &[0xa0];
const BEGIN_ARRAY: u8 = 0x9f;
const BREAK: u8 = 0xff;

/// Hashes the encoded witness fields with the cost models of the languages that run.
pub(crate) fn compute_script_data_hash<'a>(
    redeemers: Option<&[u8]>,
    datums: Option<&[u8]>,
    models: impl IntoIterator<Item = (Language, &'a CostModel)>,
) -> Option<Hash32> {
    redeemers.or(datums)?;
    let views = models.into_iter().map(encode_language_view);
    let views = views.map(|[key, value]| (Raw(key), Raw(value)));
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

/// Returns the encoded key and value of a language view. The keys sort as canonical CBOR requires.
fn encode_language_view((language, model): (Language, &CostModel)) -> [Vec<u8>; 2] {
    let parameters = model.parameters();
    match language {
        // Alonzo used an indefinite length, and wrapped both encodings in byte strings.
        Language::V1 => {
            let mut list = codec::encode(&parameters);
            list.splice(..minicbor::len(parameters.len()), [BEGIN_ARRAY]);
            list.push(BREAK);
            [codec::encode(&0), list].map(|bytes| codec::encode(&ByteVec::from(bytes)))
        }
        Language::V2 => [codec::encode(&1), codec::encode(&parameters)],
        Language::V3 => [codec::encode(&2), codec::encode(&parameters)],
    }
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
