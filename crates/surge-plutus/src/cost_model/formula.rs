//! The cost of a builtin as a function of the sizes of its arguments.

use crate::{Builtin, Language};

const MAX_COEFFICIENT_COUNT: usize = 8;

/// The sizes x, y and z of a builtin's first three arguments.
pub(crate) type Sizes = [u64; 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shape {
    Constant,
    LinearInX,
    LinearInY,
    LinearInZ,
    LinearInSum,
    LinearInProduct,
    LinearInMin,
    LinearInMax,
    LinearInMaxOfYAndZ,
    LinearInYAndZ,
    LinearInDifference,
    LinearOnDiagonal,
    YOrLinearInZ,
    QuadraticInY,
    QuadraticInZ,
    ProductBelowDiagonal,
    QuadraticBelowDiagonal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Formula {
    shape: Shape,
    /// In the alphabetical order of Cardano's parameter names.
    coefficients: [i64; MAX_COEFFICIENT_COUNT],
}

impl Formula {
    /// Takes the coefficients of `shape` from the start of `parameters`.
    #[expect(
        clippy::indexing_slicing,
        reason = "no shape has more than MAX_COEFFICIENT_COUNT coefficients"
    )]
    pub(super) fn read(shape: Shape, parameters: &mut &[i64]) -> Option<Self> {
        use Shape::*;
        let count = match shape {
            Constant => 1,
            LinearInYAndZ | LinearInDifference | LinearOnDiagonal | QuadraticInY | QuadraticInZ
            | ProductBelowDiagonal => 3,
            QuadraticBelowDiagonal => MAX_COEFFICIENT_COUNT,
            _ => 2,
        };
        let mut coefficients = [0; MAX_COEFFICIENT_COUNT];
        coefficients[..count].copy_from_slice(parameters.split_off(..count)?);
        Some(Self {
            shape,
            coefficients,
        })
    }

    /// Returns the cost if it does not depend on the arguments.
    pub fn get_constant(&self) -> Option<u64> {
        (self.shape == Shape::Constant).then_some(self.coefficients[0].cast_unsigned())
    }

    pub fn compute_cost(&self, sizes: Sizes) -> u64 {
        use Shape::*;
        use std::num::Saturating;
        let [x, y, z] = sizes.map(|size| Saturating(i64::try_from(size).unwrap_or(i64::MAX)));
        let c = self.coefficients.map(Saturating);
        let compute_linear = |size| c[0] + c[1] * size;
        let cost = match self.shape {
            Constant => c[0],
            LinearInX => compute_linear(x),
            LinearInY => compute_linear(y),
            YOrLinearInZ if y.0 != 0 => y,
            LinearInZ | YOrLinearInZ => compute_linear(z),
            LinearInSum => compute_linear(x + y),
            LinearInProduct => compute_linear(x * y),
            LinearInMin => compute_linear(x.min(y)),
            LinearInMax => compute_linear(x.max(y)),
            LinearInMaxOfYAndZ => compute_linear(y.max(z)),
            LinearInYAndZ => compute_linear(y) + c[2] * z,
            LinearInDifference => c[0] + c[2] * (x - y).max(c[1]),
            LinearOnDiagonal if x != y => c[0],
            LinearOnDiagonal => c[1] + c[2] * x,
            QuadraticInY => compute_linear(y) + c[2] * y * y,
            QuadraticInZ => compute_linear(z) + c[2] * z * z,
            ProductBelowDiagonal | QuadraticBelowDiagonal if x < y => c[0],
            ProductBelowDiagonal => c[1] + c[2] * x * y,
            QuadraticBelowDiagonal => {
                c[7].max(c[1] + c[2] * y + c[3] * y * y + c[4] * x + c[5] * x * y + c[6] * x * x)
            }
        };
        cost.0.cast_unsigned()
    }
}

/// Returns the shapes of the formulas for steps and for memory.
pub(super) fn get_shapes(builtin: Builtin, language: Language) -> [Shape; 2] {
    use Builtin::*;
    use Shape::*;
    match builtin {
        AddInteger | SubtractInteger => [LinearInMax, LinearInMax],
        MultiplyInteger => [LinearInProduct, LinearInSum],
        DivideInteger | QuotientInteger | RemainderInteger | ModInteger
            if language < Language::V3 =>
        {
            [ProductBelowDiagonal, LinearInDifference]
        }
        DivideInteger | QuotientInteger => [QuadraticBelowDiagonal, LinearInDifference],
        RemainderInteger | ModInteger => [QuadraticBelowDiagonal, LinearInY],
        EqualsInteger
        | LessThanInteger
        | LessThanEqualsInteger
        | LessThanByteString
        | LessThanEqualsByteString
        | EqualsData => [LinearInMin, Constant],
        AppendByteString | AppendString => [LinearInSum, LinearInSum],
        ConsByteString => [LinearInY, LinearInSum],
        SliceByteString => [LinearInZ, LinearInZ],
        EqualsByteString | EqualsString => [LinearOnDiagonal, Constant],
        Sha2_256 | Sha3_256 | Blake2b256 | Blake2b224 | Keccak256 | Ripemd160 | G1ScalarMul
        | G1HashToGroup | G2ScalarMul | G2HashToGroup | CountSetBits | FindFirstSetBit => {
            [LinearInX, Constant]
        }
        VerifyEd25519Signature | VerifySchnorrSignature => [LinearInY, Constant],
        EncodeUtf8 | DecodeUtf8 | SerialiseData | ComplementByteString | ReplicateByte
        | ShiftByteString | RotateByteString => [LinearInX, LinearInX],
        IntegerToByteString => [QuadraticInZ, YOrLinearInZ],
        ByteStringToInteger => [QuadraticInY, LinearInY],
        AndByteString | OrByteString | XorByteString => [LinearInYAndZ, LinearInMaxOfYAndZ],
        WriteBits => [LinearInY, LinearInX],
        _ => [Constant, Constant],
    }
}
