//! Splits CBOR containers strictly: no unknown or duplicate key, and no surplus element.
//!
//! Untrusted bytes pass [`check_container`] once. Splitting then only locates items.

use minicbor::data::{IanaTag, Tag, Type};
use minicbor::{Decode, Decoder, Encode};
use surge_crypto::codec::{self, DecodeError, MAX_NESTING_DEPTH};
pub(crate) use surge_crypto::codec::{read_exact, reject, visit_entries};

use crate::ProtocolVersion;

/// Bound on a string in metadata, and on a chunk of a byte string in a datum.
pub(crate) const MAX_CHUNK_BYTES: usize = 64;

/// The optional tag of an array that is a set.
const SET_TAG: Tag = Tag::new(258);

pub(crate) type Result<T> = std::result::Result<T, DecodeError>;

fn check_item(decoder: &mut Decoder<'_>, level_count: usize, max_chunk_bytes: usize) -> Result<()> {
    let level_count = level_count.checked_sub(1).ok_or(DecodeError::TooDeep)?;
    let skip_child = |decoder: &mut Decoder<'_>| check_item(decoder, level_count, max_chunk_bytes);
    match decoder.datatype()? {
        Type::Array | Type::ArrayIndef => {
            let length = decoder.array()?;
            visit_entries(decoder, length, skip_child)
        }
        Type::Map | Type::MapIndef => {
            let length = decoder.map()?;
            visit_entries(decoder, length, |decoder| {
                skip_child(decoder)?;
                skip_child(decoder)
            })
        }
        Type::Tag => {
            decoder.tag()?;
            skip_child(decoder)
        }
        Type::Bytes | Type::BytesIndef => decoder.bytes_iter()?.try_for_each(|chunk| match chunk?
            .len()
        {
            size if size > max_chunk_bytes => reject(format!(
                "byte string has {size} bytes, the maximum is {max_chunk_bytes}"
            )),
            _ => Ok(()),
        }),
        Type::Break => reject("unexpected break code"),
        _ => Ok(decoder.skip()?),
    }
}

/// Checks that `bytes` are one well-formed item, whose children have a bounded depth.
pub(crate) fn check_container(bytes: &[u8]) -> Result<()> {
    read_exact(bytes, |decoder| {
        check_item(decoder, MAX_NESTING_DEPTH + 2, usize::MAX)
    })
}

/// Returns what follows the first item of `bytes`. It reads only headers.
fn skip_item(mut bytes: &[u8], level_count: usize) -> Option<&[u8]> {
    const BREAK: u8 = 0xff;
    let mut pending_count = 1u64;
    while let Some(remaining_count) = pending_count.checked_sub(1) {
        pending_count = remaining_count;
        let header = *bytes.split_off_first()?;
        let argument = match header & 0x1f {
            value @ 0..24 => value.into(),
            code @ 24..28 => {
                let digits = bytes.split_off(..1 << (code & 3))?.iter();
                digits.fold(0, |value, &digit| value << 8 | u64::from(digit))
            }
            _ => {
                while *bytes.first()? != BREAK {
                    bytes = skip_item(bytes, level_count.checked_sub(1)?)?;
                }
                bytes.split_off_first();
                0
            }
        };
        // The major types of strings, arrays, maps and tags.
        match header >> 5 {
            2 | 3 => bytes = bytes.get(argument.try_into().ok()?..)?,
            4 => pending_count = pending_count.checked_add(argument)?,
            5 => pending_count = pending_count.checked_add(argument.checked_mul(2)?)?,
            6 => pending_count = pending_count.checked_add(1)?,
            _ => {}
        }
    }
    Some(bytes)
}

/// Returns the bytes of the next item, without validating its contents.
#[expect(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "`remaining` is a suffix of `bytes`"
)]
pub(crate) fn read_item<'b>(decoder: &mut Decoder<'b>) -> Result<&'b [u8]> {
    let bytes = get_unread_bytes(decoder);
    let Some(remaining) = skip_item(bytes, MAX_NESTING_DEPTH + 2) else {
        return reject("an item is truncated or exceeds the maximum depth");
    };
    decoder.set_position(decoder.input().len() - remaining.len());
    Ok(&bytes[..bytes.len() - remaining.len()])
}

fn get_unread_bytes<'b>(decoder: &Decoder<'b>) -> &'b [u8] {
    decoder
        .input()
        .get(decoder.position()..)
        .unwrap_or_default()
}

/// Checks that `bytes` are one Plutus data value.
pub(crate) fn check_datum(bytes: &[u8], version: ProtocolVersion) -> Result<()> {
    if version.rules().has_conway_format {
        return surge_plutus::Arena::default().decode_data(bytes).map(drop);
    }
    read_exact(bytes, |decoder| {
        check_item(decoder, MAX_NESTING_DEPTH + 1, MAX_CHUNK_BYTES)
    })?;
    codec::decode::<pallas_primitives::PlutusData>(bytes).map(drop)
}

/// Returns the contents of a byte string of definite length.
pub(crate) fn read_bytes(item: &[u8]) -> Result<&[u8]> {
    read_exact(item, |decoder| Ok(decoder.bytes()?))
}

/// Returns the contents of a byte string with tag 24 (embedded CBOR).
pub(crate) fn unwrap_embedded(bytes: &[u8]) -> Result<&[u8]> {
    read_exact(bytes, |decoder| match decoder.tag()? {
        tag if tag == IanaTag::Cbor.tag() => Ok(decoder.bytes()?),
        tag => reject(format!("embedded CBOR has tag {tag}, expected 24")),
    })
}

/// Encodes `bytes` as embedded CBOR.
pub(crate) fn wrap_embedded(bytes: &[u8]) -> Vec<u8> {
    let contents: &minicbor::bytes::ByteSlice = bytes.into();
    codec::encode(&minicbor::data::Tagged::<24, _>::new(contents))
}

/// Converts each element of an array with `convert`.
pub(crate) fn read_array<'b, T, E: From<DecodeError>>(
    bytes: &'b [u8],
    convert: impl FnMut(&'b [u8]) -> std::result::Result<T, E>,
) -> std::result::Result<Vec<T>, E> {
    let mut items = Vec::new();
    read_exact(bytes, |decoder| {
        let length = decoder.array()?;
        visit_entries(decoder, length, |decoder| {
            read_item(decoder).map(|item| items.push(item))
        })
    })?;
    // The exact capacity matters: verified transactions keep these vectors.
    let mut elements = Vec::with_capacity(items.len());
    for element in items.into_iter().map(convert) {
        elements.push(element?);
    }
    Ok(elements)
}

/// Splits a map, whose keys must be distinct, into entries in ascending key order.
pub(crate) fn read_map<'b, K: Decode<'b, ()> + Ord>(
    name: &str,
    bytes: &'b [u8],
) -> Result<Vec<(K, &'b [u8])>> {
    let mut entries: Vec<(K, &[u8])> = Vec::new();
    read_exact(bytes, |decoder| {
        let length = decoder.map()?;
        visit_entries(decoder, length, |decoder| {
            entries.push((decoder.decode()?, read_item(decoder)?));
            Ok(())
        })
    })?;
    entries.sort_unstable();
    if entries
        .array_windows()
        .any(|[left, right]| left.0 == right.0)
    {
        return reject(format!("{name} has a duplicate key"));
    }
    Ok(entries)
}

/// Sorts `elements`, which must be distinct.
pub(crate) fn sort_set<T: Ord>(name: &str, elements: &mut [T]) -> Result<()> {
    elements.sort_unstable();
    if elements.array_windows().any(|[left, right]| left == right) {
        return reject(format!("duplicate element in {name}"));
    }
    Ok(())
}

/// The undecoded fields of an array, or of a map with integer keys, indexed from 0 to `N - 1`.
pub(crate) struct Fields<'b, const N: usize> {
    name: &'static str,
    items: [Option<&'b [u8]>; N],
}

impl<'b, const N: usize> Fields<'b, N> {
    /// Splits an array of at most `N` elements. `name` appears in errors.
    pub fn from_array(name: &'static str, bytes: &'b [u8]) -> Result<Self> {
        Self::split(name, bytes, false)
    }

    /// Splits a map whose keys are distinct and below `N`. `name` appears in errors.
    pub fn from_map(name: &'static str, bytes: &'b [u8]) -> Result<Self> {
        Self::split(name, bytes, true)
    }

    fn split(name: &'static str, bytes: &'b [u8], is_map: bool) -> Result<Self> {
        let mut items = [None; N];
        let mut count = 0usize;
        let result = read_exact(bytes, |decoder| {
            let length = if is_map {
                decoder.map()?
            } else {
                decoder.array()?
            };
            visit_entries(decoder, length, |decoder| {
                let key: usize = if is_map { decoder.decode()? } else { count };
                count = count.saturating_add(1);
                match items.get_mut(key) {
                    None => reject(format!("field {key} is unknown")),
                    Some(Some(_)) => reject(format!("field {key} appears twice")),
                    Some(item) => read_item(decoder).map(|bytes| *item = Some(bytes)),
                }
            })
        });
        result.or_else(|error| add_context(name, error))?;
        Ok(Self { name, items })
    }

    /// Returns the bytes of an optional field.
    pub fn get(&self, key: usize) -> Option<&'b [u8]> {
        *self.items.get(key)?
    }

    /// Returns whether any of `keys` is present.
    pub fn contains_any(&self, keys: &[usize]) -> bool {
        keys.iter().any(|&key| self.get(key).is_some())
    }

    /// Returns the bytes of a mandatory field.
    pub fn require(&self, key: usize) -> Result<&'b [u8]> {
        self.get(key).map_or_else(
            || reject(format!("{}: field {key} is missing", self.name)),
            Ok,
        )
    }

    /// Decodes a mandatory field.
    pub fn decode<T: Decode<'b, ()>>(&self, key: usize) -> Result<T> {
        codec::decode(self.require(key)?)
            .or_else(|error| add_context(&format!("{} field {key}", self.name), error))
    }

    /// Checks that an array has no more than `count` elements.
    pub fn check_max_count(&self, count: usize) -> Result<()> {
        match self.items.get(count) {
            Some(Some(_)) => reject(format!("{}: field {count} is unknown", self.name)),
            _ => Ok(()),
        }
    }

    /// Decodes an optional field.
    pub fn decode_optional<T: Decode<'b, ()>>(&self, key: usize) -> Result<Option<T>> {
        self.get(key).map(|_| self.decode(key)).transpose()
    }

    /// Converts each element of an optional set, which must not be empty when present.
    pub fn read_optional_set<T, E: From<DecodeError>>(
        &self,
        key: usize,
        convert: impl FnMut(&'b [u8]) -> std::result::Result<T, E>,
    ) -> std::result::Result<Vec<T>, E> {
        let Some(bytes) = self.get(key) else {
            return Ok(Vec::new());
        };
        let elements = read_array(strip_set_tag(bytes), convert)?;
        if elements.is_empty() {
            reject::<()>(format!("{}: field {key} is an empty set", self.name))?;
        }
        Ok(elements)
    }
}

/// Returns the array of a set, with or without tag 258.
pub(crate) fn strip_set_tag(bytes: &[u8]) -> &[u8] {
    let mut decoder = Decoder::new(bytes);
    if matches!(decoder.datatype(), Ok(Type::Tag)) && decoder.tag().is_ok_and(|tag| tag == SET_TAG)
    {
        return get_unread_bytes(&decoder);
    }
    bytes
}

/// Returns the item that follows the tag `expected`. `name` appears in errors.
pub(crate) fn strip_tag<'b>(name: &str, bytes: &'b [u8], expected: u64) -> Result<&'b [u8]> {
    let mut decoder = Decoder::new(bytes);
    match decoder.tag()?.as_u64() {
        tag if tag == expected => Ok(get_unread_bytes(&decoder)),
        tag => reject(format!("{name} has tag {tag}, expected {expected}")),
    }
}

/// Returns the type of the item that `bytes` start with.
pub(crate) fn get_type(bytes: &[u8]) -> Result<Type> {
    Ok(Decoder::new(bytes).datatype()?)
}

fn add_context<T>(context: &str, error: DecodeError) -> Result<T> {
    match error {
        DecodeError::Malformed(message) => reject(format!("{context}: {message}")),
        error => reject(format!("{context}: {error}")),
    }
}

/// An encoded item, which is written verbatim.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Raw<T>(pub T);

impl<C, T: AsRef<[u8]>> Encode<C> for Raw<T> {
    fn encode<W: minicbor::encode::Write>(
        &self,
        encoder: &mut minicbor::Encoder<W>,
        _: &mut C,
    ) -> std::result::Result<(), minicbor::encode::Error<W::Error>> {
        encoder
            .writer_mut()
            .write_all(self.0.as_ref())
            .map_err(minicbor::encode::Error::write)
    }
}
