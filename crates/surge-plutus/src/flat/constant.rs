//! Decodes the typed constants of a script.

use surge_crypto::codec::{DecodeError, reject};

use super::reader::BitReader;
use crate::value::Type;
use crate::{Arena, Value};

/// Bounds every recursion over types and constants. Cardano has it from protocol version 11.
const MAX_TYPE_TAG_COUNT: usize = 32;
/// A unit has no bits and a list element one, so a short script could expand to millions of values.
const VALUES_PER_SCRIPT_BYTE: usize = 2;

type Result<T> = std::result::Result<T, DecodeError>;

pub(super) struct ConstantDecoder<'a> {
    arena: &'a Arena,
    remaining_value_count: usize,
}

impl<'a> ConstantDecoder<'a> {
    pub fn new(arena: &'a Arena, script_bytes: usize) -> Self {
        Self {
            arena,
            remaining_value_count: VALUES_PER_SCRIPT_BYTE.saturating_mul(script_bytes),
        }
    }

    #[expect(
        clippy::arithmetic_side_effects,
        clippy::indexing_slicing,
        reason = "`tag_count` grows only while it is an index of `tags`"
    )]
    pub fn read_constant(&mut self, reader: &mut BitReader<'_>) -> Result<Value<'a>> {
        let (mut tags, mut tag_count) = ([0; MAX_TYPE_TAG_COUNT], 0);
        while reader.read_bit()? {
            let Some(tag) = tags.get_mut(tag_count) else {
                return reject(format!(
                    "a constant's type has more than {MAX_TYPE_TAG_COUNT} tags"
                ));
            };
            *tag = reader.read_bits(4)?;
            tag_count += 1;
        }
        match self.parse_type(&tags[..tag_count]) {
            Some((constant_type, [])) => self.read_value(reader, constant_type),
            _ => reject(format!("tags {:?} are not a type", &tags[..tag_count])),
        }
    }

    /// Returns the type that `tags` start with, and the remaining tags.
    fn parse_type<'t>(&self, tags: &'t [u8]) -> Option<(&'a Type<'a>, &'t [u8])> {
        let simple_type = match tags {
            [0, ..] => &Type::Integer,
            [1, ..] => &Type::Bytes,
            [2, ..] => &Type::String,
            [3, ..] => &Type::Unit,
            [4, ..] => &Type::Bool,
            [7, 5, tags @ ..] => {
                let (element, tags) = self.parse_type(tags)?;
                return Some((self.arena.bump.alloc(Type::List(element)), tags));
            }
            [7, 7, 6, tags @ ..] => {
                let (first, tags) = self.parse_type(tags)?;
                let (second, tags) = self.parse_type(tags)?;
                return Some((self.arena.bump.alloc(Type::Pair(first, second)), tags));
            }
            [8, ..] => &Type::Data,
            [9, ..] => &Type::G1,
            [10, ..] => &Type::G2,
            [11, ..] => &Type::MillerLoopResult,
            _ => return None,
        };
        Some((simple_type, tags.get(1..)?))
    }

    fn read_value(
        &mut self,
        reader: &mut BitReader<'_>,
        value_type: &'a Type<'a>,
    ) -> Result<Value<'a>> {
        if self.remaining_value_count == 0 {
            return reject(format!(
                "the script's constants have more than {VALUES_PER_SCRIPT_BYTE} values per script byte"
            ));
        }
        self.remaining_value_count = self.remaining_value_count.saturating_sub(1);
        let arena = self.arena;
        Ok(match *value_type {
            Type::Integer => Value::Integer(arena.store_big_int(reader.read_integer()?)),
            Type::Bytes => arena.copy_bytes(&reader.read_byte_string()?),
            Type::String => {
                let text = String::from_utf8(reader.read_byte_string()?).or_else(reject)?;
                arena.create_string(arena.bump.alloc_str(&text))
            }
            Type::Unit => Value::Unit,
            Type::Bool => Value::Bool(reader.read_bit()?),
            // Cardano ignores bytes that follow the data.
            Type::Data => Value::Data(
                arena.read_data(&mut minicbor::Decoder::new(&reader.read_byte_string()?), 0)?,
            ),
            Type::List(element_type) => {
                let mut elements = Vec::new();
                while reader.read_bit()? {
                    elements.push(self.read_value(reader, element_type)?);
                }
                Value::List(element_type, arena.collect_list(elements.into_iter()))
            }
            Type::Pair(first, second) => arena.create_pair([
                self.read_value(reader, first)?,
                self.read_value(reader, second)?,
            ]),
            Type::G1 | Type::G2 | Type::MillerLoopResult => {
                return reject("a script cannot contain a BLS12-381 constant");
            }
        })
    }
}
