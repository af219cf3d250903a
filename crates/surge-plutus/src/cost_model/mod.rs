//! The prices of machine steps and builtins, read from Cardano's flat list of parameters.

mod defaults;
mod formula;

use std::sync::LazyLock;

pub(crate) use formula::{Formula, Sizes};
use strum::EnumCount;

use crate::Builtin::{self, *};
use crate::{ExUnits, Language};

/// A kind of machine step, in the order of the parameters.
#[derive(Clone, Copy, EnumCount)]
pub(crate) enum Step {
    Apply,
    Builtin,
    Constant,
    Delay,
    Force,
    Lambda,
    Startup,
    Variable,
    Constr,
    Case,
}

// The builtins in the order of their parameters.
const BEFORE_STEPS: &[Builtin] = &[
    AddInteger,
    AppendByteString,
    AppendString,
    BData,
    Blake2b256,
];
#[rustfmt::skip]
const AFTER_STEPS: &[Builtin] = &[
    ChooseData, ChooseList, ChooseUnit, ConsByteString, ConstrData, DecodeUtf8, DivideInteger,
    EncodeUtf8, EqualsByteString, EqualsData, EqualsInteger, EqualsString, FstPair, HeadList, IData,
    IfThenElse, IndexByteString, LengthOfByteString, LessThanByteString, LessThanEqualsByteString,
    LessThanEqualsInteger, LessThanInteger, ListData, MapData, MkCons, MkNilData, MkNilPairData,
    MkPairData, ModInteger, MultiplyInteger, NullList, QuotientInteger, RemainderInteger,
    SerialiseData, Sha2_256, Sha3_256, SliceByteString, SndPair, SubtractInteger, TailList, Trace,
    UnBData, UnConstrData, UnIData, UnListData, UnMapData, VerifyEcdsaSignature,
    VerifyEd25519Signature, VerifySchnorrSignature,
];
const LAST_IN_V2: &[Builtin] = &[IntegerToByteString, ByteStringToInteger];
#[rustfmt::skip]
const LAST_IN_V3: &[Builtin] = &[
    G1Add, G1Compress, G1Equal, G1HashToGroup, G1Neg, G1ScalarMul, G1Uncompress, G2Add, G2Compress,
    G2Equal, G2HashToGroup, G2Neg, G2ScalarMul, G2Uncompress, FinalVerify, MillerLoop, MulMlResult,
    Keccak256, Blake2b224, IntegerToByteString, ByteStringToInteger, AndByteString, OrByteString,
    XorByteString, ComplementByteString, ReadBit, WriteBits, ReplicateByte, ShiftByteString,
    RotateByteString, CountSetBits, FindFirstSetBit, Ripemd160,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct BuiltinCost {
    pub steps: Formula,
    pub memory: Formula,
}

/// The cost model of one language.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CostModel {
    parameters: Vec<i64>,
    pub(crate) step_costs: [ExUnits; Step::COUNT],
    /// A builtin without parameters has no cost that a budget covers.
    pub(crate) builtin_costs: [Option<BuiltinCost>; Builtin::COUNT],
}

impl CostModel {
    /// Reads the `parameters` of `language`.
    #[expect(
        clippy::indexing_slicing,
        reason = "`builtin_costs` has one element per builtin"
    )]
    pub fn new(language: Language, parameters: &[i64]) -> Self {
        let mut model = Self {
            parameters: parameters.to_vec(),
            step_costs: [ExUnits::MAX; Step::COUNT],
            builtin_costs: [None; Builtin::COUNT],
        };
        let mut read_builtins = |builtins: &[Builtin], remaining: &mut &[i64]| {
            let is_available = |builtin: &&Builtin| builtin.is_available_in(language);
            for &builtin in builtins.iter().filter(is_available) {
                let [steps, memory] = formula::get_shapes(builtin, language)
                    .map(|shape| Formula::read(shape, remaining));
                model.builtin_costs[builtin as usize] = steps
                    .zip(memory)
                    .map(|(steps, memory)| BuiltinCost { steps, memory });
            }
        };
        let (common_steps, v3_steps) = model.step_costs.split_at_mut(Step::Constr as usize);
        let remaining = &mut &parameters[..];
        read_builtins(BEFORE_STEPS, remaining);
        read_step_costs(common_steps, remaining);
        read_builtins(AFTER_STEPS, remaining);
        if language == Language::V3 {
            read_step_costs(v3_steps, remaining);
            read_builtins(LAST_IN_V3, remaining);
        } else {
            read_builtins(LAST_IN_V2, remaining);
        }
        model
    }

    /// Returns Cardano's model in its protocol version 10.
    pub fn get_default(language: Language) -> &'static Self {
        static V1: LazyLock<CostModel> =
            LazyLock::new(|| CostModel::new(Language::V1, &defaults::PLUTUS_V1));
        static V2: LazyLock<CostModel> =
            LazyLock::new(|| CostModel::new(Language::V2, &defaults::PLUTUS_V2));
        static V3: LazyLock<CostModel> =
            LazyLock::new(|| CostModel::new(Language::V3, &defaults::PLUTUS_V3));
        match language {
            Language::V1 => &V1,
            Language::V2 => &V2,
            Language::V3 => &V3,
        }
    }

    /// The parameters, which the script data hash covers.
    pub fn parameters(&self) -> &[i64] {
        &self.parameters
    }
}

fn read_step_costs(costs: &mut [ExUnits], remaining: &mut &[i64]) {
    for cost in costs {
        if let Some(&[steps, memory]) = remaining.split_off(..2) {
            (cost.steps, cost.memory) = (steps.cast_unsigned(), memory.cast_unsigned());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So the price of a step, which is calibrated on the later languages, also covers Plutus V1.
    #[test]
    fn plutus_v1_has_the_costs_of_v2_for_its_builtins() {
        let [v1, v2] = [Language::V1, Language::V2].map(CostModel::get_default);
        assert_eq!(v1.step_costs, v2.step_costs);
        for builtin in (0..).map_while(Builtin::from_repr) {
            let expected = v2.builtin_costs[builtin as usize].filter(|_| builtin < SerialiseData);
            assert_eq!(v1.builtin_costs[builtin as usize], expected, "{builtin:?}");
        }
    }
}
