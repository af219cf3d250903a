//! Auxiliary data: its hash, the limits on metadata, and the pool update that it may carry.

use minicbor::Decoder;
use minicbor::data::Type;
use pallas_primitives::Metadatum;
use surge_crypto::Hash32;
use surge_crypto::codec;

use crate::cbor::{self, Fields, MAX_CHUNK_BYTES};
use crate::{
    JOINT_ENDORSEMENT_LABEL, Language, NativeScript, POOL_METADATA_LABEL, ProtocolVersion, Script,
    StakeAction, TransactionError, stake,
};

/// The tag of auxiliary data in the format introduced by Alonzo.
const ALONZO_FORMAT_TAG: u64 = 259;
const PLUTUS_SCRIPT_FIELDS: [(usize, Language); 3] =
    [(2, Language::V1), (3, Language::V2), (4, Language::V3)];

/// What metadata asks of the ledger.
#[derive(Default)]
pub struct MetadataActions {
    pub pool_update: Option<StakeAction>,
    pub joint_endorsement: Option<stake::JointEndorsement>,
}

/// Checks the auxiliary data `item`, which may be null.
pub fn check_auxiliary_data(
    item: &[u8],
    declared: Option<Hash32>,
    version: ProtocolVersion,
) -> Result<MetadataActions, TransactionError> {
    let computed = (cbor::get_type(item)? != Type::Null).then(|| Hash32::digest(item));
    if declared != computed {
        return Err(TransactionError::AuxiliaryDataHashMismatch { declared, computed });
    }
    let mut actions = MetadataActions::default();
    let Some(metadata) = find_metadata(item, version)? else {
        return Ok(actions);
    };
    for (label, bytes) in cbor::read_map::<u64>("metadata", metadata)? {
        let actual = match version.rules().has_conway_format {
            true => cbor::read_exact(bytes, read_max_string_size)?,
            false => get_max_string_size(&codec::decode(bytes)?),
        };
        if actual > MAX_CHUNK_BYTES {
            return Err(TransactionError::MetadataStringTooLong {
                label,
                actual,
                maximum: MAX_CHUNK_BYTES,
            });
        }
        if label == POOL_METADATA_LABEL {
            actions.pool_update = Some(stake::decode_pool_update(bytes)?);
        } else if label == JOINT_ENDORSEMENT_LABEL {
            actions.joint_endorsement = stake::decode_joint_endorsement(bytes);
        }
    }
    Ok(actions)
}

/// Returns the metadata map of any of the three formats, after checking the scripts beside it.
pub fn find_metadata(
    item: &[u8],
    version: ProtocolVersion,
) -> Result<Option<&[u8]>, TransactionError> {
    let (metadata, scripts) = match cbor::get_type(item)? {
        Type::Null => (None, None),
        Type::Array | Type::ArrayIndef => {
            let fields = Fields::<2>::from_array("auxiliary data", item)?;
            (Some(fields.require(0)?), Some(fields.require(1)?))
        }
        Type::Tag => {
            let fields = Fields::<5>::from_map(
                "auxiliary data",
                cbor::strip_tag("auxiliary data", item, ALONZO_FORMAT_TAG)?,
            )?;
            for (key, language) in PLUTUS_SCRIPT_FIELDS {
                let check_script = |item| {
                    Script::from_plutus(language, cbor::read_bytes(item)?)
                        .check_encoding("auxiliary script", version)
                };
                fields
                    .get(key)
                    .map(|scripts| cbor::read_array(scripts, check_script))
                    .transpose()?;
            }
            (fields.get(0), fields.get(1))
        }
        _ => (Some(item), None),
    };
    if let Some(scripts) = scripts {
        cbor::read_array(scripts, |script| NativeScript::decode(script, version))?;
    }
    Ok(metadata)
}

/// Reads a metadatum whose depth has been checked, and returns the size of its longest string.
fn read_max_string_size(decoder: &mut Decoder<'_>) -> cbor::Result<usize> {
    let item_count = match decoder.datatype()? {
        Type::Array | Type::ArrayIndef => decoder.array()?,
        Type::Map | Type::MapIndef => decoder.map()?.map(|length| length.saturating_mul(2)),
        Type::Bytes | Type::BytesIndef => {
            return decoder.bytes_iter()?.map(|chunk| Ok(chunk?.len())).sum();
        }
        Type::String | Type::StringIndef => {
            return decoder.str_iter()?.map(|chunk| Ok(chunk?.len())).sum();
        }
        _ => return Ok(decoder.int().map(|_| 0)?),
    };
    let mut max_size = 0;
    cbor::visit_entries(decoder, item_count, |decoder| {
        read_max_string_size(decoder).map(|size| max_size = size.max(max_size))
    })?;
    Ok(max_size)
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
