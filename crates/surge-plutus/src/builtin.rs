//! The names, signatures and availability of the built-in functions.

use crate::Language;

/// Most arguments that a builtin takes.
pub(crate) const MAX_ARITY: usize = 6;

/// A built-in function. The discriminant is its tag in a script.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::FromRepr, strum::EnumCount)]
#[repr(u8)]
pub enum Builtin {
    AddInteger,
    SubtractInteger,
    MultiplyInteger,
    DivideInteger,
    QuotientInteger,
    RemainderInteger,
    ModInteger,
    EqualsInteger,
    LessThanInteger,
    LessThanEqualsInteger,
    AppendByteString,
    ConsByteString,
    SliceByteString,
    LengthOfByteString,
    IndexByteString,
    EqualsByteString,
    LessThanByteString,
    LessThanEqualsByteString,
    Sha2_256,
    Sha3_256,
    Blake2b256,
    VerifyEd25519Signature,
    AppendString,
    EqualsString,
    EncodeUtf8,
    DecodeUtf8,
    IfThenElse,
    ChooseUnit,
    Trace,
    FstPair,
    SndPair,
    ChooseList,
    MkCons,
    HeadList,
    TailList,
    NullList,
    ChooseData,
    ConstrData,
    MapData,
    ListData,
    IData,
    BData,
    UnConstrData,
    UnMapData,
    UnListData,
    UnIData,
    UnBData,
    EqualsData,
    MkPairData,
    MkNilData,
    MkNilPairData,
    SerialiseData,
    VerifyEcdsaSignature,
    VerifySchnorrSignature,
    G1Add,
    G1Neg,
    G1ScalarMul,
    G1Equal,
    G1Compress,
    G1Uncompress,
    G1HashToGroup,
    G2Add,
    G2Neg,
    G2ScalarMul,
    G2Equal,
    G2Compress,
    G2Uncompress,
    G2HashToGroup,
    MillerLoop,
    MulMlResult,
    FinalVerify,
    Keccak256,
    Blake2b224,
    IntegerToByteString,
    ByteStringToInteger,
    AndByteString,
    OrByteString,
    XorByteString,
    ComplementByteString,
    ReadBit,
    WriteBits,
    ReplicateByte,
    ShiftByteString,
    RotateByteString,
    CountSetBits,
    FindFirstSetBit,
    Ripemd160,
}

impl Builtin {
    pub(crate) fn is_available_in(self, language: Language) -> bool {
        use Builtin::*;
        match language {
            Language::V1 => self <= MkNilPairData,
            Language::V2 => {
                self <= VerifySchnorrSignature
                    || matches!(self, IntegerToByteString | ByteStringToInteger)
            }
            Language::V3 => true,
        }
    }

    /// Returns the number of type parameters, each of which takes a `force`.
    pub fn get_force_count(self) -> u8 {
        use Builtin::*;
        match self {
            FstPair | SndPair | ChooseList => 2,
            IfThenElse | ChooseUnit | Trace | MkCons | HeadList | TailList | NullList
            | ChooseData => 1,
            _ => 0,
        }
    }

    /// Returns the number of arguments.
    pub fn get_arity(self) -> u8 {
        use Builtin::*;
        match self {
            LengthOfByteString | Sha2_256 | Sha3_256 | Blake2b256 | EncodeUtf8 | DecodeUtf8
            | FstPair | SndPair | HeadList | TailList | NullList | MapData | ListData | IData
            | BData | UnConstrData | UnMapData | UnListData | UnIData | UnBData | MkNilData
            | MkNilPairData | SerialiseData | G1Neg | G1Compress | G1Uncompress | G2Neg
            | G2Compress | G2Uncompress | Keccak256 | Blake2b224 | ComplementByteString
            | CountSetBits | FindFirstSetBit | Ripemd160 => 1,
            SliceByteString
            | VerifyEd25519Signature
            | IfThenElse
            | ChooseList
            | VerifyEcdsaSignature
            | VerifySchnorrSignature
            | IntegerToByteString
            | AndByteString
            | OrByteString
            | XorByteString
            | WriteBits => 3,
            ChooseData => 6,
            _ => 2,
        }
    }
}
