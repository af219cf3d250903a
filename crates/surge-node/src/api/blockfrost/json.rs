//! Cardano's JSON forms of metadata, datums and native scripts.

use pallas_primitives::{BigInt, PlutusData};
use serde_json::{Value, json};
use surge_ledger::{Metadatum, ScriptExpression};

/// Converts metadata without a schema: bytes get the prefix `0x`, and every key becomes a string.
pub fn convert_metadatum(metadatum: &Metadatum) -> Value {
    match metadatum {
        Metadatum::Int(integer) => {
            let integer = i128::from(*integer);
            serde_json::to_value(integer).unwrap_or_else(|_| integer.to_string().into())
        }
        Metadatum::Bytes(bytes) => format!("0x{}", hex::encode(&bytes[..])).into(),
        Metadatum::Text(text) => text.as_str().into(),
        Metadatum::Array(elements) => elements.iter().map(convert_metadatum).collect(),
        Metadatum::Map(entries) => convert_map(entries, convert_metadatum),
    }
}

fn convert_map<T>(entries: &[(T, T)], convert: fn(&T) -> Value) -> Value {
    // A key that is itself a container is omitted: nested quoting would grow exponentially.
    let entries = entries
        .iter()
        .filter_map(|(key, value)| match convert(key) {
            Value::String(key) => Some((key, convert(value))),
            Value::Number(key) => Some((key.to_string(), convert(value))),
            _ => None,
        });
    entries.collect()
}

/// Converts to the detailed schema. Returns `None` if an integer exceeds 64 bits.
pub fn convert_datum(datum: &PlutusData) -> Option<Value> {
    let convert_list = |elements: &[PlutusData]| {
        elements
            .iter()
            .map(convert_datum)
            .collect::<Option<Value>>()
    };
    Some(match datum {
        PlutusData::Constr(constructor) => {
            json!({"constructor": constructor.constr_index(), "fields": convert_list(&constructor.fields)?})
        }
        PlutusData::Map(entries) => {
            let entries = entries.iter().map(|(key, value)| {
                Some(json!({"k": convert_datum(key)?, "v": convert_datum(value)?}))
            });
            json!({"map": entries.collect::<Option<Value>>()?})
        }
        PlutusData::Array(elements) => json!({"list": convert_list(elements)?}),
        PlutusData::BoundedBytes(bytes) => json!({"bytes": hex::encode(&bytes[..])}),
        PlutusData::BigInt(BigInt::Int(integer)) => {
            json!({"int": serde_json::Number::from_i128((*integer).into())?})
        }
        PlutusData::BigInt(_) => return None,
    })
}

/// Converts the metadata of a CIP-68 datum, whose byte strings are text where possible.
pub fn convert_token_metadata(datum: &PlutusData) -> Value {
    match datum {
        PlutusData::Map(entries) => convert_map(entries, convert_token_metadata),
        PlutusData::Array(elements) => elements.iter().map(convert_token_metadata).collect(),
        PlutusData::BoundedBytes(bytes) => {
            str::from_utf8(bytes).map_or_else(|_| hex::encode(&bytes[..]).into(), Value::from)
        }
        PlutusData::BigInt(BigInt::Int(integer)) => convert_metadatum(&Metadatum::Int(*integer)),
        _ => hex::encode(surge_crypto::codec::encode(datum)).into(),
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
