//! Charges an evaluation against its budget.
//!
//! Cardano's cost model underprices large operands: it prices a comparison at 200 GB/s, and some
//! divisions of huge integers at a constant. So a second meter counts the words that builtins copy,
//! compare, multiply and divide, and a script needs the larger of the two counts. The second one
//! prevails only in a script that spends most of its time on operands of kilobytes.
#![expect(
    clippy::indexing_slicing,
    reason = "each table has one element per variant, and `arguments` has MAX_ARITY elements"
)]

use std::num::Saturating;

use minicbor::{CborLen, Decode, Encode};

use crate::cost_model::{CostModel, Sizes, Step};
use crate::{Builtin, EvaluationError, Value};

/// Operand steps that a script may use without declaring them.
const FREE_OPERAND_STEPS: u64 = 10_000_000;
const STEPS_PER_WRITTEN_WORD: Saturating<u64> = Saturating(2_500);
const STEPS_PER_COMPARED_WORD: Saturating<u64> = Saturating(300);
const STEPS_PER_WORD_PRODUCT: Saturating<u64> = Saturating(1_000);
const STEPS_PER_DIVIDED_WORD: Saturating<u64> = Saturating(5_000);
/// The lookup of a variable beyond this de Bruijn index misses the processor's first cache.
const MAX_NEAR_VARIABLE_INDEX: u32 = 256;
const STEPS_PER_DISTANT_VARIABLE: u64 = 45_000;

/// Execution units: the budget or the cost of a script.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct ExUnits {
    #[n(0)]
    pub memory: u64,
    #[n(1)]
    pub steps: u64,
}

impl ExUnits {
    pub const MAX: Self = Self {
        memory: u64::MAX,
        steps: u64::MAX,
    };

    pub fn saturating_add(self, other: Self) -> Self {
        Self {
            memory: self.memory.saturating_add(other.memory),
            steps: self.steps.saturating_add(other.steps),
        }
    }

    /// Returns whether either component is above that of `limit`.
    pub fn exceeds(self, limit: Self) -> bool {
        self.memory > limit.memory || self.steps > limit.steps
    }
}

impl std::fmt::Display for ExUnits {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "{} memory units and {} steps",
            self.memory, self.steps
        )
    }
}

pub(crate) struct Meter<'m> {
    model: &'m CostModel,
    budget: ExUnits,
    model_units: ExUnits,
    operand_steps: Saturating<u64>,
}

impl<'m> Meter<'m> {
    pub fn new(model: &'m CostModel, budget: ExUnits) -> Self {
        Self {
            model,
            budget,
            model_units: ExUnits::default(),
            operand_steps: Saturating(0),
        }
    }

    /// Returns the least budget that covers everything charged so far.
    pub fn get_used_units(&self) -> ExUnits {
        let operand_steps = self.operand_steps.0.saturating_sub(FREE_OPERAND_STEPS);
        ExUnits {
            steps: self.model_units.steps.max(operand_steps),
            ..self.model_units
        }
    }

    #[inline]
    pub fn charge_step(&mut self, step: Step) -> Result<(), EvaluationError> {
        self.charge_units(self.model.step_costs[step as usize])
    }

    /// Charges for the distance of a variable, beyond its step.
    #[inline]
    pub fn charge_lookup(&mut self, index: u32) -> Result<(), EvaluationError> {
        if index <= MAX_NEAR_VARIABLE_INDEX {
            return Ok(());
        }
        self.operand_steps += STEPS_PER_DISTANT_VARIABLE;
        self.check_budget(self.get_used_units())
    }

    /// Charges for a call, before it runs.
    #[inline]
    pub fn charge_builtin(
        &mut self,
        builtin: Builtin,
        arguments: &[Value<'_>],
    ) -> Result<(), EvaluationError> {
        let cost = self.model.builtin_costs[builtin as usize]
            .as_ref()
            .ok_or(EvaluationError::BudgetExceeded)?;
        if let (Some(steps), Some(memory)) = (cost.steps.get_constant(), cost.memory.get_constant())
        {
            return self.charge_units(ExUnits { memory, steps });
        }
        let sizes = measure_arguments(builtin, arguments)?;
        let (steps, memory) = (
            cost.steps.compute_cost(sizes),
            cost.memory.compute_cost(sizes),
        );
        self.operand_steps +=
            STEPS_PER_WRITTEN_WORD * Saturating(memory) + compute_arithmetic_steps(builtin, sizes);
        self.charge_units(ExUnits { memory, steps })?;
        self.check_budget(self.get_used_units())
    }

    #[inline]
    fn charge_units(&mut self, units: ExUnits) -> Result<(), EvaluationError> {
        self.model_units = self.model_units.saturating_add(units);
        self.check_budget(self.model_units)
    }

    #[inline]
    fn check_budget(&self, units: ExUnits) -> Result<(), EvaluationError> {
        match units.exceeds(self.budget) {
            true => Err(EvaluationError::BudgetExceeded),
            false => Ok(()),
        }
    }
}

fn measure_arguments(builtin: Builtin, arguments: &[Value<'_>]) -> Result<Sizes, EvaluationError> {
    let mut sizes: Sizes = std::array::from_fn(|index| arguments[index].get_size());
    if builtin == Builtin::WriteBits {
        sizes[1] = arguments[1].to_list()?.1.iter().count() as u64;
    }
    // An argument that states the length of the result has that length as its size.
    let length_index = match builtin {
        Builtin::ReplicateByte => 0,
        Builtin::IntegerToByteString => 1,
        _ => return Ok(sizes),
    };
    sizes[length_index] = arguments[length_index].to_primitive::<u64>()?.div_ceil(8);
    Ok(sizes)
}

fn compute_arithmetic_steps(builtin: Builtin, sizes: Sizes) -> Saturating<u64> {
    use Builtin::*;
    let [x, y, _] = sizes.map(Saturating);
    match builtin {
        EqualsInteger
        | LessThanInteger
        | LessThanEqualsInteger
        | EqualsByteString
        | LessThanByteString
        | LessThanEqualsByteString => STEPS_PER_COMPARED_WORD * x.min(y),
        ConsByteString => STEPS_PER_DIVIDED_WORD * x,
        MultiplyInteger => STEPS_PER_WORD_PRODUCT * x * y,
        DivideInteger | QuotientInteger | RemainderInteger | ModInteger => {
            STEPS_PER_WORD_PRODUCT * (x - y) * y + STEPS_PER_DIVIDED_WORD * x.max(y)
        }
        _ => Saturating(0),
    }
}
