//! Redeemers: the argument and the budget of each script run.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use minicbor::data::Type;

use crate::cbor::{self, Fields};
use crate::{ExUnits, ProtocolVersion};

/// What a script authorizes. The text forms are those of Ogmios and Blockfrost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::FromRepr, strum::Display)]
#[strum(serialize_all = "lowercase")]
#[repr(u8)]
pub enum RedeemerTag {
    Spend,
    Mint,
    Certificate,
    Withdrawal,
    Vote,
    Propose,
}

/// Names an input, policy or withdrawal by its index in ascending order, or a certificate by its
/// index in the body. Among withdrawals, script credentials precede keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RedeemerPointer {
    pub tag: RedeemerTag,
    pub index: u32,
}

impl fmt::Display for RedeemerPointer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.tag, self.index)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Redeemer {
    pub data: Bytes,
    pub units: ExUnits,
}

/// Decodes the map or the list `field` of `transaction`. Of two equal pointers, the last prevails.
pub(crate) fn decode_redeemers(
    transaction: &Bytes,
    field: &[u8],
) -> cbor::Result<BTreeMap<RedeemerPointer, Redeemer>> {
    let mut redeemers = BTreeMap::new();
    let mut insert_redeemer = |key: &Fields<'_, 4>, data, units| {
        cbor::check_datum(data, ProtocolVersion::V2)?;
        let redeemer = Redeemer {
            data: transaction.slice_ref(data),
            units: decode_units(units)?,
        };
        redeemers.insert(decode_pointer(key)?, redeemer);
        cbor::Result::Ok(())
    };
    if matches!(cbor::get_type(field)?, Type::Map | Type::MapIndef) {
        let mut decoder = minicbor::Decoder::new(field);
        let length = decoder.map()?;
        cbor::visit_entries(&mut decoder, length, |decoder| {
            let key = Fields::from_array("redeemer key", cbor::read_item(decoder)?)?;
            let value = Fields::<2>::from_array("redeemer", cbor::read_item(decoder)?)?;
            key.check_max_count(2)?;
            insert_redeemer(&key, value.require(0)?, value.require(1)?)
        })?;
    } else {
        cbor::read_array(field, |item| {
            let fields = Fields::from_array("redeemer", item)?;
            insert_redeemer(&fields, fields.require(2)?, fields.require(3)?)
        })?;
    }
    match redeemers.is_empty() {
        true => cbor::reject("the redeemers field is empty"),
        false => Ok(redeemers),
    }
}

fn decode_pointer(fields: &Fields<'_, 4>) -> cbor::Result<RedeemerPointer> {
    let (tag, index) = (fields.decode(0)?, fields.decode(1)?);
    match RedeemerTag::from_repr(tag) {
        Some(tag) => Ok(RedeemerPointer { tag, index }),
        None => cbor::reject(format!("redeemer has tag {tag}, expected 0 to 5")),
    }
}

fn decode_units(bytes: &[u8]) -> cbor::Result<ExUnits> {
    let fields = Fields::<2>::from_array("execution units", bytes)?;
    let units = ExUnits {
        memory: fields.decode(0)?,
        steps: fields.decode(1)?,
    };
    match i64::try_from(units.memory.max(units.steps)) {
        Ok(_) => Ok(units),
        Err(_) => cbor::reject(format!(
            "a redeemer declares {units}, which exceeds 63 bits"
        )),
    }
}
