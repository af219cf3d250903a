//! What the built-in functions compute. The caller has charged for each call.

mod bitwise;
pub(crate) mod bls;
mod division;
mod integers;
mod signatures;

use cryptoxide::hashing;
use sha2::{Digest, Sha256};
use surge_crypto::{Hash28, Hash32};

use self::bls::{G1, G2};
use crate::Builtin::{self, *};
use crate::EvaluationError::{self, InvalidArgument};
use crate::builtin::MAX_ARITY;
use crate::data::DataKind;
use crate::value::{Integer, List, ListNode, Type};
use crate::{Arena, Language, Value};

type Result<T> = std::result::Result<T, EvaluationError>;

const DATA_PAIR: &Type = &Type::Pair(&Type::Data, &Type::Data);

/// Calls `builtin`. The elements of `arguments` beyond its arity are ignored.
#[inline]
#[expect(
    clippy::arithmetic_side_effects,
    reason = "a product in a finite field does not overflow"
)]
pub(crate) fn call_builtin<'a>(
    arena: &'a Arena,
    language: Language,
    builtin: Builtin,
    arguments: &[Value<'a>; MAX_ARITY],
) -> Result<Value<'a>> {
    let ([x, y, z, ..], bump) = (arguments, &arena.bump);
    let create_data = |kind| Value::Data(arena.create_data(kind));
    Ok(match builtin {
        AddInteger | SubtractInteger | MultiplyInteger | DivideInteger | QuotientInteger
        | RemainderInteger | ModInteger => Value::Integer(integers::compute_arithmetic(
            arena,
            builtin,
            x.to_integer()?,
            y.to_integer()?,
        )?),
        EqualsInteger => Value::Bool(x.to_integer()? == y.to_integer()?),
        LessThanInteger => Value::Bool(x.to_integer()?.compare(y.to_integer()?).is_lt()),
        LessThanEqualsInteger => Value::Bool(x.to_integer()?.compare(y.to_integer()?).is_le()),
        IntegerToByteString => arena.copy_bytes(&integers::encode_integer(
            x.to_bool()?,
            y.to_primitive()?,
            z.to_integer()?,
        )?),
        ByteStringToInteger => Value::Integer(
            arena.store_big_int(integers::decode_integer(x.to_bool()?, y.to_bytes()?)),
        ),

        AppendByteString => concatenate_bytes(arena, x.to_bytes()?, y.to_bytes()?),
        ConsByteString => {
            let byte = match language {
                Language::V3 => *x,
                _ => Value::Integer(integers::compute_arithmetic(
                    arena,
                    ModInteger,
                    x.to_integer()?,
                    Integer::Small(256),
                )?),
            };
            concatenate_bytes(arena, &[byte.to_primitive()?], y.to_bytes()?)
        }
        SliceByteString => Value::Bytes(slice_bytes(
            x.to_primitive()?,
            y.to_primitive()?,
            z.to_bytes()?,
        )),
        LengthOfByteString => create_integer(x.to_bytes()?.len() as i64),
        IndexByteString => {
            let byte = x.to_bytes()?.get(y.to_primitive::<usize>()?);
            create_integer((*byte.ok_or(InvalidArgument("a byte index is out of bounds"))?).into())
        }
        EqualsByteString => Value::Bool(x.to_bytes()? == y.to_bytes()?),
        LessThanByteString => Value::Bool(x.to_bytes()? < y.to_bytes()?),
        LessThanEqualsByteString => Value::Bool(x.to_bytes()? <= y.to_bytes()?),

        AndByteString => bitwise::combine_bytes(arena, [x, y, z], |left, right| left & right)?,
        OrByteString => bitwise::combine_bytes(arena, [x, y, z], |left, right| left | right)?,
        XorByteString => bitwise::combine_bytes(arena, [x, y, z], |left, right| left ^ right)?,
        ComplementByteString => {
            Value::Bytes(bump.alloc_slice_fill_iter(x.to_bytes()?.iter().map(|byte| !byte)))
        }
        ReadBit => Value::Bool(bitwise::read_bit(x.to_bytes()?, *y)?),
        WriteBits => bitwise::write_bits(
            arena,
            x.to_bytes()?,
            y.to_list_of(&Type::Integer)?,
            z.to_bool()?,
        )?,
        ReplicateByte => Value::Bytes(
            bump.alloc_slice_fill_copy(check_result_length(x.to_primitive()?)?, y.to_primitive()?),
        ),
        ShiftByteString => bitwise::shift_bytes(arena, x.to_bytes()?, y.to_primitive()?),
        RotateByteString => bitwise::rotate_bytes(arena, x.to_bytes()?, y.to_primitive()?),
        CountSetBits => create_integer(bitwise::count_set_bits(x.to_bytes()?)),
        FindFirstSetBit => create_integer(bitwise::find_first_set_bit(x.to_bytes()?)),

        Sha2_256 => arena.copy_bytes(&Sha256::digest(x.to_bytes()?)),
        Sha3_256 => arena.copy_bytes(&hashing::sha3_256(x.to_bytes()?)),
        Keccak256 => arena.copy_bytes(&hashing::keccak256(x.to_bytes()?)),
        Ripemd160 => arena.copy_bytes(&hashing::ripemd160(x.to_bytes()?)),
        Blake2b224 => arena.copy_bytes(&Hash28::digest(x.to_bytes()?).0),
        Blake2b256 => arena.copy_bytes(&Hash32::digest(x.to_bytes()?).0),
        VerifyEd25519Signature => signatures::verify_with(signatures::verify_ed25519, [x, y, z])?,
        VerifyEcdsaSignature => signatures::verify_with(signatures::verify_ecdsa, [x, y, z])?,
        VerifySchnorrSignature => signatures::verify_with(signatures::verify_schnorr, [x, y, z])?,

        AppendString => {
            arena.create_string(bump.alloc_str(&[x.to_text()?.text, y.to_text()?.text].concat()))
        }
        EqualsString => {
            let (left, right) = (x.to_text()?, y.to_text()?);
            // Strings with different character counts have a constant cost, whatever their size.
            Value::Bool(left.character_count == right.character_count && left.text == right.text)
        }
        EncodeUtf8 => Value::Bytes(x.to_text()?.text.as_bytes()),
        DecodeUtf8 => arena.create_string(
            str::from_utf8(x.to_bytes()?).or(Err(InvalidArgument("bytes are not UTF-8")))?,
        ),

        IfThenElse => *if x.to_bool()? { y } else { z },
        ChooseUnit => x.check_type(&Type::Unit).map(|()| *y)?,
        Trace => *y,
        FstPair => x.to_pair()?[0],
        SndPair => x.to_pair()?[1],
        ChooseList => *x.to_list()?.1.0.map_or(y, |_| z),
        MkCons => {
            let (element_type, tail) = y.to_list()?;
            x.check_type(element_type)?;
            Value::List(element_type, arena.prepend_element(*x, tail))
        }
        HeadList => get_first_node(*x)?.head,
        TailList => Value::List(x.to_list()?.0, get_first_node(*x)?.tail),
        NullList => Value::Bool(x.to_list()?.1.0.is_none()),

        ChooseData => match x.to_data()?.kind {
            DataKind::Constr(..) => arguments[1],
            DataKind::Map(_) => arguments[2],
            DataKind::List(_) => arguments[3],
            DataKind::Integer(_) => arguments[4],
            DataKind::Bytes(_) => arguments[5],
        },
        ConstrData => create_data(DataKind::Constr(
            x.to_primitive()?,
            y.to_list_of(&Type::Data)?,
        )),
        MapData => create_data(DataKind::Map(x.to_list_of(DATA_PAIR)?)),
        ListData => create_data(DataKind::List(x.to_list_of(&Type::Data)?)),
        IData => create_data(DataKind::Integer(x.to_integer()?)),
        BData => create_data(DataKind::Bytes(x.to_bytes()?)),
        UnConstrData | UnMapData | UnListData | UnIData | UnBData => {
            unwrap_data(arena, builtin, x.to_data()?.kind)?
        }
        EqualsData => Value::Bool(x.to_data()?.is_equal_to(y.to_data()?)),
        SerialiseData => arena.copy_bytes(&x.to_data()?.to_cbor()),
        MkPairData => arena.create_pair([x.to_data()?, y.to_data()?].map(Value::Data)),
        MkNilData => x
            .check_type(&Type::Unit)
            .map(|()| Value::List(&Type::Data, List::default()))?,
        MkNilPairData => x
            .check_type(&Type::Unit)
            .map(|()| Value::List(DATA_PAIR, List::default()))?,

        G1Add => Value::G1(bump.alloc(x.to_g1()?.add_point(y.to_g1()?))),
        G2Add => Value::G2(bump.alloc(x.to_g2()?.add_point(y.to_g2()?))),
        G1Neg => Value::G1(bump.alloc(x.to_g1()?.negate_point())),
        G2Neg => Value::G2(bump.alloc(x.to_g2()?.negate_point())),
        G1ScalarMul => Value::G1(bump.alloc(y.to_g1()?.multiply_point(x.to_integer()?))),
        G2ScalarMul => Value::G2(bump.alloc(y.to_g2()?.multiply_point(x.to_integer()?))),
        G1Equal => Value::Bool(x.to_g1()? == y.to_g1()?),
        G2Equal => Value::Bool(x.to_g2()? == y.to_g2()?),
        G1Compress => arena.copy_bytes(&x.to_g1()?.to_compressed()),
        G2Compress => arena.copy_bytes(&x.to_g2()?.to_compressed()),
        G1Uncompress => Value::G1(bump.alloc(G1::from_compressed(x.to_bytes()?)?)),
        G2Uncompress => Value::G2(bump.alloc(G2::from_compressed(x.to_bytes()?)?)),
        G1HashToGroup => Value::G1(bump.alloc(G1::hash_to_group(x.to_bytes()?, y.to_bytes()?)?)),
        G2HashToGroup => Value::G2(bump.alloc(G2::hash_to_group(x.to_bytes()?, y.to_bytes()?)?)),
        MillerLoop => {
            Value::MillerLoopResult(bump.alloc(bls::run_miller_loop(x.to_g1()?, y.to_g2()?)))
        }
        MulMlResult => Value::MillerLoopResult(
            bump.alloc(*x.to_miller_loop_result()? * *y.to_miller_loop_result()?),
        ),
        FinalVerify => Value::Bool(blst::blst_fp12::finalverify(
            x.to_miller_loop_result()?,
            y.to_miller_loop_result()?,
        )),
    })
}

fn create_integer<'a>(value: i64) -> Value<'a> {
    Value::Integer(Integer::Small(value))
}

/// Checks the length of a byte string that a builtin creates from an integer.
fn check_result_length(length: usize) -> Result<usize> {
    match length {
        0..=8_192 => Ok(length),
        _ => Err(InvalidArgument("the result would exceed 8,192 bytes")),
    }
}

#[expect(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "the result has the length of both operands, which are in memory"
)]
fn concatenate_bytes<'a>(arena: &'a Arena, left: &[u8], right: &[u8]) -> Value<'a> {
    let bytes = arena
        .bump
        .alloc_slice_fill_copy(left.len() + right.len(), 0);
    bytes[..left.len()].copy_from_slice(left);
    bytes[left.len()..].copy_from_slice(right);
    Value::Bytes(bytes)
}

#[expect(
    clippy::indexing_slicing,
    reason = "each bound is clamped to the length"
)]
fn slice_bytes(start: i64, length: i64, bytes: &[u8]) -> &[u8] {
    let suffix = &bytes[start.clamp(0, bytes.len() as i64) as usize..];
    &suffix[..length.clamp(0, suffix.len() as i64) as usize]
}

fn get_first_node(list: Value<'_>) -> Result<&ListNode<'_>> {
    list.to_list()?
        .1
        .0
        .ok_or(InvalidArgument("the list is empty"))
}

fn unwrap_data<'a>(arena: &'a Arena, builtin: Builtin, kind: DataKind<'a>) -> Result<Value<'a>> {
    Ok(match (builtin, kind) {
        (UnConstrData, DataKind::Constr(tag, fields)) => arena.create_pair([
            Value::Integer(arena.store_i128(tag.into())),
            Value::List(&Type::Data, fields),
        ]),
        (UnMapData, DataKind::Map(entries)) => Value::List(DATA_PAIR, entries),
        (UnListData, DataKind::List(elements)) => Value::List(&Type::Data, elements),
        (UnIData, DataKind::Integer(integer)) => Value::Integer(integer),
        (UnBData, DataKind::Bytes(bytes)) => Value::Bytes(bytes),
        _ => return Err(InvalidArgument("the data is of another kind")),
    })
}
