//! Writes small scripts for tests, benchmarks and load generators.

use num_bigint::{BigInt, Sign};
use surge_crypto::codec;

use crate::{Builtin, Language};

/// A term, as the fields of its `flat` encoding.
#[derive(Clone, Debug)]
#[must_use]
pub struct Expression(Vec<Field>);

#[derive(Clone, Copy, Debug)]
enum Field {
    Bits { count: u8, value: u8 },
    Padding,
}

impl Expression {
    /// The variable with de Bruijn `index`, which is 1 for the innermost lambda.
    pub fn from_variable(index: u32) -> Self {
        Self::from_tag(0).push_natural(index.into())
    }

    /// The term that fails.
    pub fn create_error() -> Self {
        Self::from_tag(6)
    }

    pub fn create_unit() -> Self {
        Self::from_type(3)
    }

    pub fn from_bool(value: bool) -> Self {
        Self::from_type(4).push_bits(1, value.into())
    }

    pub fn from_integer(value: impl Into<BigInt>) -> Self {
        Self::from_type(0).push_integer(value.into())
    }

    pub fn from_integer_list(values: &[i64]) -> Self {
        let elements = values
            .iter()
            .map(|&value| Self(Vec::new()).push_integer(value.into()));
        Self::from_tag(4)
            .push_list([7, 5, 0].map(Self::from_tag))
            .push_list(elements)
    }

    #[expect(
        clippy::arithmetic_side_effects,
        reason = "a `BigInt` does not overflow"
    )]
    fn push_integer(self, value: BigInt) -> Self {
        let doubled: BigInt = value << 1;
        self.push_natural(if doubled.sign() == Sign::Minus {
            !doubled
        } else {
            doubled
        })
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self::from_type(1).push_byte_string(bytes)
    }

    pub fn from_text(text: &str) -> Self {
        Self::from_type(2).push_byte_string(text.as_bytes())
    }

    /// The data constant with the encoding `cbor`.
    pub fn from_data(cbor: &[u8]) -> Self {
        Self::from_type(8).push_byte_string(cbor)
    }

    /// Forces `builtin` as often as it needs, and applies it to `arguments`.
    pub fn call_builtin(builtin: Builtin, arguments: impl IntoIterator<Item = Self>) -> Self {
        let function = Self::from_tag(7).push_bits(7, builtin as u8);
        let function =
            (0..builtin.get_force_count()).fold(function, |term, _| term.wrap_in_force());
        arguments.into_iter().fold(function, Self::apply_to)
    }

    pub fn create_constr(tag: u64, fields: impl IntoIterator<Item = Self>) -> Self {
        Self::from_tag(8).push_natural(tag.into()).push_list(fields)
    }

    pub fn wrap_in_delay(self) -> Self {
        Self::from_tag(1).push_term(self)
    }

    pub fn wrap_in_lambda(self) -> Self {
        Self::from_tag(2).push_term(self)
    }

    pub fn wrap_in_force(self) -> Self {
        Self::from_tag(5).push_term(self)
    }

    pub fn apply_to(self, argument: Self) -> Self {
        Self::from_tag(3).push_term(self).push_term(argument)
    }

    /// Evaluates this term with `value` as variable 1.
    pub fn bind_variable(self, value: Self) -> Self {
        self.wrap_in_lambda().apply_to(value)
    }

    /// Evaluates this term until the budget ends. Its variable 1 is the loop itself.
    pub fn repeat_forever(self) -> Self {
        let apply_to_itself =
            |index| Self::from_variable(index).apply_to(Self::from_variable(index));
        apply_to_itself(1).bind_variable(apply_to_itself(2).bind_variable(self).wrap_in_lambda())
    }

    /// Returns the script whose program is this term.
    #[expect(clippy::arithmetic_side_effects, reason = "the remainder is below 8")]
    pub fn to_script(&self, language: Language) -> Vec<u8> {
        let mut bits = Vec::new();
        for &field in self.0.iter().chain([&Field::Padding]) {
            let (count, value) = match field {
                Field::Bits { count, value } => (count, value),
                Field::Padding => (8 - (bits.len() % 8) as u8, 1),
            };
            bits.extend((0..count).rev().map(|index| value >> index & 1));
        }
        let mut bytes = vec![1, u8::from(language == Language::V3), 0];
        bytes.extend(
            bits.chunks(8)
                .map(|bits| bits.iter().fold(0, |byte, bit| byte << 1 | bit)),
        );
        codec::encode(&minicbor::bytes::ByteVec::from(bytes))
    }

    fn from_tag(tag: u8) -> Self {
        Self(Vec::new()).push_bits(4, tag)
    }

    fn from_type(type_tag: u8) -> Self {
        Self::from_tag(4).push_list([Self::from_tag(type_tag)])
    }

    fn push_bits(mut self, count: u8, value: u8) -> Self {
        self.0.push(Field::Bits { count, value });
        self
    }

    fn push_term(mut self, term: Self) -> Self {
        self.0.extend(term.0);
        self
    }

    fn push_list(self, elements: impl IntoIterator<Item = Self>) -> Self {
        let list = elements.into_iter().fold(self, |list, element| {
            list.push_bits(1, 1).push_term(element)
        });
        list.push_bits(1, 0)
    }

    fn push_natural(self, value: BigInt) -> Self {
        let (_, digits) = value.to_radix_be(0x80);
        let digits = digits.into_iter().enumerate();
        digits.rfold(self, |term, (index, digit)| {
            term.push_bits(1, (index > 0).into()).push_bits(7, digit)
        })
    }

    fn push_byte_string(mut self, bytes: &[u8]) -> Self {
        self.0.push(Field::Padding);
        let chunks = bytes
            .chunks(255)
            .flat_map(|chunk| [&[chunk.len() as u8], chunk].concat());
        chunks
            .chain([0])
            .fold(self, |term, byte| term.push_bits(8, byte))
    }
}
