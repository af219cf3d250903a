//! Auxiliary data: its hash, the limits on metadata, and the pool update that it may carry.

use minicbor::data::Type;
use pallas_primitives::Metadatum;
use surge_crypto::Hash32;
use surge_crypto::codec::{self, DecodeError};

use crate::cbor::{self, Fields, MAX_CHUNK_BYTES};
use crate::{
    NativeScript, POOL_METADATA_LABEL, StakeAction, TransactionError, UnsupportedFeature, stake,
};

/// The tag of auxiliary data in the format introduced by Alonzo.
const ALONZO_FORMAT_TAG: u64 = 259;
const PLUTUS_SCRIPT_FIELDS: [usize; 3] = [2, 3, 4];

/// Checks the auxiliary data `item`, which may be null, and returns its pool update.
pub fn check_auxiliary_data(
    item: &[u8],
    declared: Option<Hash32>,
) -> Result<Option<StakeAction>, TransactionError> {
    let computed = (cbor::get_type(item)? != Type::Null).then(|| Hash32::digest(item));
    if declared != computed {
        return Err(TransactionError::AuxiliaryDataHashMismatch { declared, computed });
    }
    let mut pool_update = None;
    let Some(metadata) = find_metadata(item)? else {
        return Ok(pool_update);
    };
    for (label, bytes) in cbor::read_map::<u64>("metadata", metadata)? {
        let actual = get_max_string_size(&codec::decode(bytes)?);
        if actual > MAX_CHUNK_BYTES {
            return Err(TransactionError::MetadataStringTooLong {
                label,
                actual,
                maximum: MAX_CHUNK_BYTES,
            });
        }
        if label == POOL_METADATA_LABEL {
            pool_update = Some(stake::decode_pool_update(bytes)?);
        }
    }
    Ok(pool_update)
}

/// Returns the metadata map of any of the three formats, after checking the scripts beside it.
pub fn find_metadata(item: &[u8]) -> Result<Option<&[u8]>, TransactionError> {
    let (metadata, scripts) = match cbor::get_type(item)? {
        Type::Null => (None, None),
        Type::Array | Type::ArrayIndef => {
            let fields = Fields::<2>::from_array("auxiliary data", item)?;
            (Some(fields.require(0)?), Some(fields.require(1)?))
        }
        Type::Tag => {
            let fields = Fields::<5>::from_map("auxiliary data", strip_format_tag(item)?)?;
            for scripts in PLUTUS_SCRIPT_FIELDS
                .into_iter()
                .filter_map(|key| fields.get(key))
            {
                cbor::read_array(scripts, |_| {
                    Err::<(), TransactionError>(UnsupportedFeature::Plutus.into())
                })?;
            }
            (fields.get(0), fields.get(1))
        }
        _ => (Some(item), None),
    };
    if let Some(scripts) = scripts {
        cbor::read_array(scripts, NativeScript::from_bytes)?;
    }
    Ok(metadata)
}

fn strip_format_tag(item: &[u8]) -> Result<&[u8], DecodeError> {
    let mut decoder = minicbor::Decoder::new(item);
    match decoder.tag()?.as_u64() {
        ALONZO_FORMAT_TAG => Ok(&item[decoder.position()..]),
        tag => cbor::reject(format!(
            "auxiliary data has tag {tag}, expected {ALONZO_FORMAT_TAG}"
        )),
    }
}

fn get_max_string_size(metadatum: &Metadatum) -> usize {
    match metadatum {
        Metadatum::Int(_) => 0,
        Metadatum::Bytes(bytes) => bytes.len(),
        Metadatum::Text(text) => text.len(),
        Metadatum::Array(elements) => elements.iter().map(get_max_string_size).fold(0, usize::max),
        Metadatum::Map(entries) => entries
            .iter()
            .flat_map(|(key, value)| [key, value])
            .map(get_max_string_size)
            .fold(0, usize::max),
    }
}
