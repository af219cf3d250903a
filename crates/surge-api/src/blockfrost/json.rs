//! Cardano's JSON forms of metadata, datums and native scripts.

use axum::http::StatusCode;
use itertools::Itertools;
use minicbor::{Decoder, data::Type};
use num_bigint::Sign;
use pallas_primitives::{BigInt, PlutusData};
use serde_json::{Value, json};
use surge_crypto::codec::{self, DecodeError};
use surge_ledger::ScriptExpression;
use surge_plutus::Arena;

use crate::error::ApiError;

pub fn report_missing_json_form(cause: impl std::fmt::Display) -> ApiError {
    ApiError::new(
        StatusCode::NOT_IMPLEMENTED,
        format!("this value has no JSON form ({cause}); request its CBOR"),
    )
}

/// Converts the CBOR of a valid metadatum without a schema: bytes get the prefix `0x`, and every
/// key becomes a string.
pub fn convert_metadatum(bytes: &[u8]) -> Result<Value, DecodeError> {
    codec::read_exact(bytes, read_metadatum)
}

/// The ledger has bounded the depth.
fn read_metadatum(decoder: &mut Decoder<'_>) -> Result<Value, DecodeError> {
    Ok(match decoder.datatype()? {
        Type::Bytes | Type::BytesIndef => {
            let text: String = decoder.bytes_iter()?.map_ok(hex::encode).try_collect()?;
            format!("0x{text}").into()
        }
        Type::String | Type::StringIndef => Value::String(decoder.str_iter()?.try_collect()?),
        Type::Array | Type::ArrayIndef => {
            let (length, mut elements) = (decoder.array()?, Vec::new());
            codec::visit_entries(decoder, length, |decoder| {
                read_metadatum(decoder).map(|element| elements.push(element))
            })?;
            elements.into()
        }
        Type::Map | Type::MapIndef => {
            let (length, mut entries) = (decoder.map()?, Vec::new());
            codec::visit_entries(decoder, length, |decoder| {
                entries.push([read_metadatum(decoder)?, read_metadatum(decoder)?]);
                Ok(())
            })?;
            collect_object(entries.into_iter())
        }
        _ => convert_integer(decoder.int()?.into()),
    })
}

fn convert_integer(integer: i128) -> Value {
    serde_json::to_value(integer).unwrap_or_else(|_| integer.to_string().into())
}

fn collect_object(entries: impl Iterator<Item = [Value; 2]>) -> Value {
    // A key that is itself a container is omitted: nested quoting would grow exponentially.
    let entries = entries.filter_map(|[key, value]| match key {
        Value::String(key) => Some((key, value)),
        Value::Number(key) => Some((key.to_string(), value)),
        _ => None,
    });
    entries.collect()
}

/// Decodes a datum of any protocol version. `PlutusData` reads only the encodings of version 1,
/// so a datum of a later version is encoded canonically first.
pub fn decode_datum(bytes: &[u8]) -> Result<PlutusData, DecodeError> {
    let canonical = Arena::default()
        .decode_data(bytes)
        .map(|data| data.to_cbor());
    codec::decode(canonical.as_deref().unwrap_or(bytes))
}

/// Returns JSON text in the detailed schema. A [`Value`] cannot hold an integer above 64 bits.
pub fn format_datum(datum: &PlutusData) -> String {
    let format_list = |elements: &[PlutusData]| elements.iter().map(format_datum).join(",");
    match datum {
        PlutusData::Constr(constructor) => {
            let (index, fields) = (constructor.constr_index(), format_list(&constructor.fields));
            format!(r#"{{"constructor":{index},"fields":[{fields}]}}"#)
        }
        PlutusData::Map(entries) => {
            let mut entries = entries.iter().map(|(key, value)| {
                format!(
                    r#"{{"k":{},"v":{}}}"#,
                    format_datum(key),
                    format_datum(value)
                )
            });
            format!(r#"{{"map":[{}]}}"#, entries.join(","))
        }
        PlutusData::Array(elements) => format!(r#"{{"list":[{}]}}"#, format_list(elements)),
        PlutusData::BoundedBytes(bytes) => format!(r#"{{"bytes":"{}"}}"#, hex::encode(&bytes[..])),
        PlutusData::BigInt(integer) => {
            let read_magnitude =
                |bytes: &[u8]| num_bigint::BigInt::from_bytes_be(Sign::Plus, bytes);
            let value = match integer {
                BigInt::Int(integer) => i128::from(*integer).into(),
                BigInt::BigUInt(bytes) => read_magnitude(bytes),
                BigInt::BigNInt(bytes) => !read_magnitude(bytes),
            };
            format!(r#"{{"int":{value}}}"#)
        }
    }
}

/// Converts the metadata of a CIP-68 datum, whose byte strings are text where possible.
pub fn convert_token_metadata(datum: &PlutusData) -> Value {
    match datum {
        PlutusData::Map(entries) => collect_object(
            entries
                .iter()
                .map(|(key, value)| [key, value].map(convert_token_metadata)),
        ),
        PlutusData::Array(elements) => elements.iter().map(convert_token_metadata).collect(),
        PlutusData::BoundedBytes(bytes) => {
            str::from_utf8(bytes).map_or_else(|_| hex::encode(&bytes[..]).into(), Value::from)
        }
        PlutusData::BigInt(BigInt::Int(integer)) => convert_integer((*integer).into()),
        _ => hex::encode(codec::encode(datum)).into(),
    }
}

pub fn convert_native_script(expression: &ScriptExpression) -> Value {
    use ScriptExpression::*;
    let convert_list = |children: &[ScriptExpression]| {
        Value::from_iter(children.iter().map(convert_native_script))
    };
    match expression {
        ScriptPubkey(hash) => json!({"type": "sig", "keyHash": hash.to_string()}),
        ScriptAll(children) => json!({"type": "all", "scripts": convert_list(children)}),
        ScriptAny(children) => json!({"type": "any", "scripts": convert_list(children)}),
        ScriptNOfK(count, children) => {
            json!({"type": "atLeast", "required": count, "scripts": convert_list(children)})
        }
        InvalidBefore(slot) => json!({"type": "after", "slot": slot}),
        InvalidHereafter(slot) => json!({"type": "before", "slot": slot}),
    }
}
