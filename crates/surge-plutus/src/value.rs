//! The values of a running script. Each is a small copyable handle into an [`crate::Arena`].

use std::borrow::Cow;
use std::cmp::Ordering;
use std::iter;

use num_bigint::BigInt;

use crate::builtins::bls::{G1, G2};
use crate::machine::{Closure, PartialApplication};
use crate::{Data, EvaluationError};

/// The result of a term. Sharing can make its `Debug` form exponentially long.
#[derive(Clone, Copy, Debug)]
pub enum Value<'a> {
    Integer(Integer<'a>),
    Bytes(&'a [u8]),
    String(&'a Text<'a>),
    Unit,
    Bool(bool),
    Data(&'a Data<'a>),
    /// The type of the elements, and the elements.
    List(&'a Type<'a>, List<'a>),
    Pair(&'a [Value<'a>; 2]),
    G1(&'a G1),
    G2(&'a G2),
    MillerLoopResult(&'a blst::blst_fp12),
    Delay(Closure<'a>),
    Lambda(Closure<'a>),
    Builtin(&'a PartialApplication<'a>),
    /// A constructor's tag and fields.
    Constr(&'a (u64, &'a [Value<'a>])),
}

/// The type of a constant that a script can contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Type<'a> {
    Integer,
    Bytes,
    String,
    Unit,
    Bool,
    Data,
    List(&'a Type<'a>),
    Pair(&'a Type<'a>, &'a Type<'a>),
    G1,
    G2,
    MillerLoopResult,
}

/// An integer, which is `Large` only if it does not fit `Small`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Integer<'a> {
    Small(i64),
    Large(&'a BigInt),
}

impl<'a> Integer<'a> {
    pub(crate) fn to_big_int(self) -> Cow<'a, BigInt> {
        match self {
            Self::Small(value) => Cow::Owned(value.into()),
            Self::Large(value) => Cow::Borrowed(value),
        }
    }

    pub(crate) fn compare(self, other: Self) -> Ordering {
        match (self, other) {
            (Self::Small(left), Self::Small(right)) => left.cmp(&right),
            _ => self.to_big_int().cmp(&other.to_big_int()),
        }
    }

    pub(crate) fn count_words(self) -> u64 {
        match self {
            Self::Small(_) => 1,
            Self::Large(value) => value.bits().div_ceil(64),
        }
    }
}

pub(crate) fn count_byte_string_words(bytes: &[u8]) -> u64 {
    bytes.len().div_ceil(8).max(1) as u64
}

#[derive(Debug)]
pub struct Text<'a> {
    pub(crate) text: &'a str,
    pub(crate) character_count: u64,
}

/// A persistent linked list.
#[derive(Clone, Copy, Debug, Default)]
pub struct List<'a>(pub(crate) Option<&'a ListNode<'a>>);

#[derive(Debug)]
pub(crate) struct ListNode<'a> {
    pub head: Value<'a>,
    pub tail: List<'a>,
    /// The total size of the data in `head` and `tail`.
    pub data_size: u64,
}

impl<'a> List<'a> {
    pub(crate) fn iter(self) -> impl Iterator<Item = Value<'a>> {
        iter::successors(self.0, |node| node.tail.0).map(|node| node.head)
    }

    pub(crate) fn get_data_size(self) -> u64 {
        self.0.map_or(0, |node| node.data_size)
    }
}

macro_rules! define_accessors {
    ($($name:ident: $variant:ident => $type:ty,)*) => {$(
        pub(crate) fn $name(self) -> Result<$type, EvaluationError> {
            match self {
                Self::$variant(value) => Ok(value),
                _ => Err(EvaluationError::TypeMismatch { expected: stringify!($variant) }),
            }
        }
    )*};
}

impl<'a> Value<'a> {
    define_accessors! {
        to_integer: Integer => Integer<'a>,
        to_bytes: Bytes => &'a [u8],
        to_text: String => &'a Text<'a>,
        to_bool: Bool => bool,
        to_data: Data => &'a Data<'a>,
        to_pair: Pair => &'a [Value<'a>; 2],
        to_g1: G1 => &'a G1,
        to_g2: G2 => &'a G2,
        to_miller_loop_result: MillerLoopResult => &'a blst::blst_fp12,
        to_constr: Constr => &'a (u64, &'a [Value<'a>]),
    }

    pub(crate) fn to_list(self) -> Result<(&'a Type<'a>, List<'a>), EvaluationError> {
        match self {
            Self::List(element_type, list) => Ok((element_type, list)),
            _ => Err(EvaluationError::TypeMismatch { expected: "List" }),
        }
    }

    pub(crate) fn to_list_of(self, expected: &Type<'_>) -> Result<List<'a>, EvaluationError> {
        self.check_type(&Type::List(expected))?;
        Ok(self.to_list()?.1)
    }

    /// Converts an integer to a machine integer, which it must fit.
    pub(crate) fn to_primitive<T>(self) -> Result<T, EvaluationError>
    where
        T: TryFrom<i64> + TryFrom<&'a BigInt>,
    {
        let primitive = match self.to_integer()? {
            Integer::Small(value) => T::try_from(value).ok(),
            Integer::Large(value) => T::try_from(value).ok(),
        };
        primitive.ok_or(EvaluationError::InvalidArgument(
            "an integer is out of range",
        ))
    }

    pub(crate) fn check_type(self, expected: &Type<'_>) -> Result<(), EvaluationError> {
        match (self, expected) {
            (Self::Pair([first, second]), Type::Pair(first_type, second_type)) => first
                .check_type(first_type)
                .and(second.check_type(second_type)),
            (Self::List(actual, _), Type::List(expected)) if actual == *expected => Ok(()),
            (Self::Integer(_), Type::Integer)
            | (Self::Bytes(_), Type::Bytes)
            | (Self::String(_), Type::String)
            | (Self::Unit, Type::Unit)
            | (Self::Bool(_), Type::Bool)
            | (Self::Data(_), Type::Data)
            | (Self::G1(_), Type::G1)
            | (Self::G2(_), Type::G2)
            | (Self::MillerLoopResult(_), Type::MillerLoopResult) => Ok(()),
            _ => Err(EvaluationError::InvalidArgument(
                "a constant has the wrong type",
            )),
        }
    }

    /// Returns the size by which the cost model prices an argument, in constant time.
    pub(crate) fn get_size(self) -> u64 {
        match self {
            Self::Integer(integer) => integer.count_words(),
            Self::Bytes(bytes) => count_byte_string_words(bytes),
            Self::String(text) => text.character_count,
            Self::Data(data) => data.size,
            _ => 1,
        }
    }
}
