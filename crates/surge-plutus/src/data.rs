//! Plutus data, the type of datums, redeemers and script contexts, and its CBOR encoding.

use std::convert::Infallible;
use std::ops::RangeInclusive;

use minicbor::data::{IanaTag, Int, Tag, Type};
use minicbor::{Decoder, Encoder};
use num_bigint::{BigInt, Sign};
use surge_crypto::codec::{self, DecodeError, MAX_NESTING_DEPTH};

use crate::Arena;
use crate::value::{Integer, List, Value};

/// Bound on a byte string, or on each of its chunks.
const MAX_CHUNK_BYTES: usize = 64;
/// The tags of constructors 0 to 6, of 7 to 127, and of any constructor.
const LOW_CONSTR_TAGS: RangeInclusive<u64> = 121..=127;
const HIGH_CONSTR_TAGS: RangeInclusive<u64> = 1280..=1400;
const GENERAL_CONSTR_TAG: u64 = 102;
const LOW_CONSTR_COUNT: u64 = 7;

type EncodeResult = Result<(), minicbor::encode::Error<Infallible>>;

/// A data value. Its lists have the representation of built-in lists, so that converting between
/// the two takes constant time, as the cost model assumes.
#[derive(Debug)]
pub struct Data<'a> {
    pub(crate) kind: DataKind<'a>,
    /// The size in the cost model. It counts a shared node once per use, and saturates.
    pub(crate) size: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum DataKind<'a> {
    Constr(u64, List<'a>),
    Map(List<'a>),
    List(List<'a>),
    Integer(Integer<'a>),
    Bytes(&'a [u8]),
}

/// A step of a depth-first traversal.
enum Event<'a> {
    Enter(DataKind<'a>),
    Leave(DataKind<'a>),
}

enum Pending<'a> {
    Value(Value<'a>),
    Elements(List<'a>),
    End(DataKind<'a>),
}

impl<'a> Data<'a> {
    /// Traverses the value without recursion, because a script can nest data to any depth.
    fn iter_events(&'a self) -> impl Iterator<Item = Event<'a>> {
        let mut stack = vec![Pending::Value(Value::Data(self))];
        std::iter::from_fn(move || {
            loop {
                match stack.pop()? {
                    Pending::End(kind) => return Some(Event::Leave(kind)),
                    Pending::Elements(List(Some(node))) => {
                        stack.extend([Pending::Elements(node.tail), Pending::Value(node.head)]);
                    }
                    Pending::Value(Value::Pair(&[key, value])) => {
                        stack.extend([value, key].map(Pending::Value))
                    }
                    Pending::Value(Value::Data(&Data { kind, .. })) => {
                        if let DataKind::Constr(_, list)
                        | DataKind::Map(list)
                        | DataKind::List(list) = kind
                        {
                            stack.extend([Pending::End(kind), Pending::Elements(list)]);
                        }
                        return Some(Event::Enter(kind));
                    }
                    Pending::Elements(_) | Pending::Value(_) => {}
                }
            }
        })
    }

    pub(crate) fn is_equal_to(&'a self, other: &'a Self) -> bool {
        use DataKind::*;
        let is_same_event = |events| match events {
            (Event::Enter(left), Event::Enter(right)) => match (left, right) {
                (Constr(left, _), Constr(right, _)) => left == right,
                (Integer(left), Integer(right)) => left == right,
                (Bytes(left), Bytes(right)) => left == right,
                kinds => matches!(kinds, (Map(_), Map(_)) | (List(_), List(_))),
            },
            events => matches!(events, (Event::Leave(_), Event::Leave(_))),
        };
        self.size == other.size
            && self
                .iter_events()
                .zip(other.iter_events())
                .all(is_same_event)
    }

    /// Returns the encoding that the builtin `serialiseData` gives.
    #[expect(clippy::expect_used, reason = "writing to a `Vec` does not fail")]
    pub fn to_cbor(&'a self) -> Vec<u8> {
        let mut encoder = Encoder::new(Vec::new());
        self.iter_events()
            .try_for_each(|event| encode_event(&mut encoder, event))
            .expect("writing to a Vec cannot fail");
        encoder.into_writer()
    }
}

fn encode_event(encoder: &mut Encoder<Vec<u8>>, event: Event<'_>) -> EncodeResult {
    match event {
        Event::Enter(DataKind::Constr(index, fields)) => {
            match LOW_CONSTR_TAGS.chain(HIGH_CONSTR_TAGS).nth(index as usize) {
                Some(tag) => encoder.tag(Tag::new(tag))?,
                None => encoder
                    .tag(Tag::new(GENERAL_CONSTR_TAG))?
                    .array(2)?
                    .u64(index)?,
            };
            encode_event(encoder, Event::Enter(DataKind::List(fields)))
        }
        Event::Enter(DataKind::List(List(None))) => encoder.array(0)?.ok(),
        Event::Enter(DataKind::List(_)) => encoder.begin_array()?.ok(),
        Event::Enter(DataKind::Map(entries)) => encoder.map(entries.iter().count() as u64)?.ok(),
        Event::Enter(DataKind::Integer(integer)) => encode_integer(encoder, &integer.to_big_int()),
        Event::Enter(DataKind::Bytes(bytes)) => encode_bytes(encoder, bytes),
        Event::Leave(DataKind::Constr(_, List(Some(_))) | DataKind::List(List(Some(_)))) => {
            encoder.end()?.ok()
        }
        Event::Leave(_) => Ok(()),
    }
}

fn encode_integer(encoder: &mut Encoder<Vec<u8>>, value: &BigInt) -> EncodeResult {
    if let Ok(Ok(value)) = i128::try_from(value).map(Int::try_from) {
        return encoder.int(value)?.ok();
    }
    let (tag, (_, magnitude)) = match value.sign() {
        Sign::Minus => (IanaTag::NegBignum, (!value).to_bytes_be()),
        _ => (IanaTag::PosBignum, value.to_bytes_be()),
    };
    encode_bytes(encoder.tag(tag)?, &magnitude)
}

fn encode_bytes(encoder: &mut Encoder<Vec<u8>>, bytes: &[u8]) -> EncodeResult {
    if bytes.len() <= MAX_CHUNK_BYTES {
        return encoder.bytes(bytes)?.ok();
    }
    bytes
        .chunks(MAX_CHUNK_BYTES)
        .try_fold(encoder.begin_bytes()?, Encoder::bytes)?
        .end()?
        .ok()
}

impl Arena {
    /// Decodes a data value that spans all of `bytes`.
    pub fn decode_data(&self, bytes: &[u8]) -> Result<&Data<'_>, DecodeError> {
        codec::read_exact(bytes, |decoder| self.read_data(decoder, 0))
    }

    pub(crate) fn read_data(
        &self,
        decoder: &mut Decoder<'_>,
        depth: usize,
    ) -> Result<&Data<'_>, DecodeError> {
        if depth > MAX_NESTING_DEPTH {
            return Err(DecodeError::TooDeep);
        }
        let kind = match decoder.datatype()? {
            Type::Array | Type::ArrayIndef => DataKind::List(self.read_list(decoder, depth)?),
            Type::Map | Type::MapIndef => {
                let (length, mut entries) = (decoder.map()?, Vec::new());
                codec::visit_entries(decoder, length, |decoder| {
                    let key = self.read_data(decoder, depth.saturating_add(1))?;
                    entries.push([key, self.read_data(decoder, depth.saturating_add(1))?]);
                    Ok(())
                })?;
                return Ok(self.create_map(entries));
            }
            Type::Bytes | Type::BytesIndef => return Ok(self.create_bytes(read_chunks(decoder)?)),
            Type::Tag => self.read_tagged_data(decoder, depth)?,
            _ => return Ok(self.create_integer(decoder.int()?)),
        };
        Ok(self.create_data(kind))
    }

    fn read_list(&self, decoder: &mut Decoder<'_>, depth: usize) -> Result<List<'_>, DecodeError> {
        let (length, mut elements) = (decoder.array()?, Vec::new());
        codec::visit_entries(decoder, length, |decoder| {
            self.read_data(decoder, depth.saturating_add(1))
                .map(|element| elements.push(element))
        })?;
        Ok(self.collect_list(elements.into_iter().map(Value::Data)))
    }

    #[expect(
        clippy::arithmetic_side_effects,
        reason = "`start` is an offset in the input, and `tag` is in its range"
    )]
    fn read_tagged_data(
        &self,
        decoder: &mut Decoder<'_>,
        depth: usize,
    ) -> Result<DataKind<'_>, DecodeError> {
        let start = decoder.position();
        let tag = decoder.tag()?.as_u64();
        let index = match tag {
            // Cardano recognizes a bignum only by the one-byte form of its tag.
            2 | 3 if decoder.position() == start + 1 => {
                let magnitude = BigInt::from_bytes_be(Sign::Plus, &read_chunks(decoder)?);
                let value = if tag == 2 { magnitude } else { !magnitude };
                return Ok(DataKind::Integer(self.store_big_int(value)));
            }
            GENERAL_CONSTR_TAG => {
                let length = decoder.array()?;
                let kind = DataKind::Constr(decoder.u64()?, self.read_list(decoder, depth)?);
                codec::read_array_end(decoder, "constructor with tag 102", length, 2)?;
                return Ok(kind);
            }
            _ if LOW_CONSTR_TAGS.contains(&tag) => tag - LOW_CONSTR_TAGS.start(),
            _ if HIGH_CONSTR_TAGS.contains(&tag) => {
                tag - HIGH_CONSTR_TAGS.start() + LOW_CONSTR_COUNT
            }
            _ => return codec::reject(format!("tag {tag} is not valid in Plutus data")),
        };
        Ok(DataKind::Constr(index, self.read_list(decoder, depth)?))
    }
}

fn read_chunks(decoder: &mut Decoder<'_>) -> Result<Vec<u8>, DecodeError> {
    let mut bytes = Vec::new();
    for chunk in decoder.bytes_iter()? {
        let chunk = chunk?;
        if chunk.len() > MAX_CHUNK_BYTES {
            let size = chunk.len();
            return codec::reject(format!(
                "byte string has {size} bytes, the maximum is {MAX_CHUNK_BYTES}"
            ));
        }
        bytes.extend_from_slice(chunk);
    }
    Ok(bytes)
}
