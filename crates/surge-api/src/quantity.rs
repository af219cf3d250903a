//! The JSON form of an amount: a number if a double holds it exactly, and otherwise a decimal string.
//!
//! JavaScript's `BigInt(value)` and Python's `int(value)` read both.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use utoipa::ToSchema;

const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

/// A number up to 2^53 - 1, and a decimal string above it.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Quantity {
    Number(u64),
    Text(String),
}

impl From<u64> for Quantity {
    fn from(value: u64) -> Self {
        match value {
            ..=MAX_SAFE_INTEGER => Self::Number(value),
            _ => Self::Text(value.to_string()),
        }
    }
}

impl Quantity {
    fn parse<E: Error>(self) -> Result<u64, E> {
        match self {
            Self::Number(value) => Ok(value),
            Self::Text(text) => text.parse().map_err(E::custom),
        }
    }
}

pub fn serialize<S: Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    Quantity::from(*value).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    Quantity::deserialize(deserializer)?.parse()
}

/// The same for the values of a map.
pub mod map {
    use std::collections::BTreeMap;

    use super::*;

    pub fn serialize<S: Serializer>(
        map: &BTreeMap<String, u64>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_map(map.iter().map(|(key, value)| (key, Quantity::from(*value))))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<BTreeMap<String, u64>, D::Error> {
        let entries = BTreeMap::<String, Quantity>::deserialize(deserializer)?.into_iter();
        entries
            .map(|(key, value)| Ok((key, value.parse()?)))
            .collect()
    }
}
