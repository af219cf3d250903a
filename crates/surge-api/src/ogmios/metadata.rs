//! The JSON form of a metadatum.

use minicbor::{Decoder, data::Type};
use serde_json::{Map, Value};
use surge_crypto::codec::{self, DecodeError};

/// Many JSON parsers refuse a document that nests much deeper.
const MAX_DEPTH: usize = 32;
/// The parser of Ogmios's TypeScript client throws at a key that contains one of these, so one
/// transaction could stop every indexer.
const FORBIDDEN_KEY_PARTS: [&str; 2] = ["__proto__", "constructor"];

/// Returns `None` if the valid metadatum `bytes` has byte strings, or if JSON would lose a part of
/// it. Clients then read its CBOR.
pub fn convert_metadatum(bytes: &[u8]) -> Option<Value> {
    read_metadatum(&mut Decoder::new(bytes), 0).ok()
}

fn read_metadatum(decoder: &mut Decoder<'_>, depth: usize) -> Result<Value, DecodeError> {
    let report_unconvertible = || DecodeError::Malformed(String::new());
    Ok(match decoder.datatype()? {
        _ if depth > MAX_DEPTH => return Err(DecodeError::TooDeep),
        Type::Bytes | Type::BytesIndef => return Err(report_unconvertible()),
        Type::String | Type::StringIndef => {
            Value::String(decoder.str_iter()?.collect::<Result<_, _>>()?)
        }
        Type::Array | Type::ArrayIndef => {
            let (length, mut elements) = (decoder.array()?, Vec::new());
            codec::visit_entries(decoder, length, |decoder| {
                read_metadatum(decoder, depth + 1).map(|element| elements.push(element))
            })?;
            elements.into()
        }
        Type::Map | Type::MapIndef => {
            let (length, mut entries) = (decoder.map()?, Map::new());
            codec::visit_entries(decoder, length, |decoder| {
                let key = match read_metadatum(decoder, depth + 1)? {
                    Value::String(key) => key,
                    Value::Number(key) => key.to_string(),
                    _ => return Err(report_unconvertible()),
                };
                let is_forbidden = FORBIDDEN_KEY_PARTS.iter().any(|part| key.contains(part));
                match entries.insert(key, read_metadatum(decoder, depth + 1)?) {
                    None if !is_forbidden => Ok(()),
                    _ => Err(report_unconvertible()),
                }
            })?;
            entries.into()
        }
        _ => {
            serde_json::to_value(i128::from(decoder.int()?)).map_err(|_| report_unconvertible())?
        }
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_a_lossless_and_parsable_form_is_json() {
        let convert_hex = |text: &str| convert_metadatum(&hex::decode(text).unwrap());
        assert_eq!(
            convert_hex("a2616182012007616a"),
            Some(json!({"a": [1, -1], "7": "j"}))
        );
        let prototype_key = format!("a169{}00", hex::encode("__proto__"));
        let deep_list = format!("{}00", "81".repeat(MAX_DEPTH + 1));
        let (bytes, equal_keys, list_key) = ("814100", "a20100613100", "a18000");
        let least_integer = "3bffffffffffffffff";
        for text in [
            bytes,
            equal_keys,
            list_key,
            least_integer,
            &prototype_key,
            &deep_list,
        ] {
            assert_eq!(convert_hex(text), None, "{text}");
        }
    }
}
