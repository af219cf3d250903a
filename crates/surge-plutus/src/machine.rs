//! The CEK machine. Each transition takes constant time, or logarithmic time for a variable.

use std::collections::VecDeque;

use crate::builtin::MAX_ARITY;
use crate::cost_model::Step;
use crate::flat::{Term, TermIndex};
use crate::meter::Meter;
use crate::{Arena, Builtin, CostModel, Data, ExUnits, Program, Value, builtins};

/// Bounds on what [`Evaluation::traces`] keeps.
const MAX_TRACE_COUNT: usize = 32;
const MAX_TRACE_BYTES: usize = 256;

/// Why a script fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvaluationError {
    #[error("the script evaluated `error`")]
    ErrorTerm,
    #[error("the script exceeded its execution units")]
    BudgetExceeded,
    #[error("a value has the wrong type, expected {expected}")]
    TypeMismatch { expected: &'static str },
    #[error("a builtin failed: {0}")]
    InvalidArgument(&'static str),
    #[error("a variable is not bound")]
    UnboundVariable,
    #[error("`case` has no branch for constructor {0}")]
    MissingBranch(u64),
    #[error("the script's Plutus Core version is not available in its language")]
    UnavailableVersion,
}

/// The outcome of [`Program::evaluate`].
pub struct Evaluation<'a> {
    pub result: Result<Value<'a>, EvaluationError>,
    /// The units used until the result or the error.
    pub units: ExUnits,
    /// The last messages of the builtin `trace`, truncated.
    pub traces: Vec<&'a str>,
}

/// A binding, and through it the enclosing ones. The `jump` pointers form a skew-binary skip list.
#[derive(Debug)]
struct Binding<'a> {
    value: Value<'a>,
    parent: Environment<'a>,
    jump: Environment<'a>,
    /// The number of `parent` pointers that `jump` replaces.
    jump_length: u32,
}

type Environment<'a> = Option<&'a Binding<'a>>;

/// A term with the values of its free variables.
#[derive(Clone, Copy, Debug)]
pub struct Closure<'a> {
    term: TermIndex,
    environment: Environment<'a>,
}

/// A builtin that still lacks forces or arguments.
#[derive(Clone, Copy, Debug)]
pub struct PartialApplication<'a> {
    builtin: Builtin,
    missing_force_count: u8,
    argument_count: u8,
    /// The last argument, and the application that preceded it.
    last_argument: Option<(Value<'a>, &'a PartialApplication<'a>)>,
}

/// What to do with the value of the term under evaluation.
enum Frame<'a> {
    Force,
    EvaluateArgument(Closure<'a>),
    ApplyFunction(Value<'a>),
    ApplyToFields(&'a [Value<'a>]),
    /// The value is a field of this constructor term, which has `start` as its index in `fields`.
    CollectField {
        constr: Closure<'a>,
        start: usize,
    },
    SelectBranch(&'a [TermIndex], Environment<'a>),
}

enum State<'a> {
    Compute(Closure<'a>),
    Return(Value<'a>),
}

type Transition<'a> = Result<State<'a>, EvaluationError>;

struct Machine<'a, 'p> {
    arena: &'a Arena,
    program: &'p Program<'a>,
    meter: Meter<'p>,
    frames: Vec<Frame<'a>>,
    /// The evaluated fields of all unfinished constructors.
    fields: Vec<Value<'a>>,
    traces: VecDeque<&'a str>,
}

impl<'a> Program<'a> {
    /// Applies the program to `arguments`, and evaluates it within `budget`.
    pub fn evaluate(
        &self,
        arena: &'a Arena,
        model: &CostModel,
        arguments: &[&'a Data<'a>],
        budget: ExUnits,
    ) -> Evaluation<'a> {
        let mut machine = Machine {
            arena,
            program: self,
            meter: Meter::new(model, budget),
            frames: Vec::new(),
            fields: Vec::new(),
            traces: VecDeque::new(),
        };
        Evaluation {
            result: self
                .static_error
                .map_or_else(|| machine.run_program(arguments), Err),
            units: machine.meter.get_used_units(),
            traces: machine.traces.into(),
        }
    }
}

impl<'a> Machine<'a, '_> {
    fn run_program(&mut self, arguments: &[&'a Data<'a>]) -> Result<Value<'a>, EvaluationError> {
        self.meter.charge_step(Step::Startup)?;
        for _ in arguments {
            self.meter.charge_step(Step::Apply)?;
            self.meter.charge_step(Step::Constant)?;
        }
        let arguments = arguments.iter().copied().map(Value::Data);
        self.frames.push(Frame::ApplyToFields(
            self.arena.bump.alloc_slice_fill_iter(arguments),
        ));
        let mut state = State::Compute(Closure {
            term: 0,
            environment: None,
        });
        loop {
            state = match state {
                State::Compute(closure) => self.compute_term(closure)?,
                State::Return(value) => match self.frames.pop() {
                    Some(frame) => self.return_value(frame, value)?,
                    None => return Ok(value),
                },
            };
        }
    }

    #[inline]
    #[expect(
        clippy::arithmetic_side_effects,
        clippy::indexing_slicing,
        reason = "the decoder yields only indexes of `terms`"
    )]
    fn compute_term(&mut self, closure: Closure<'a>) -> Transition<'a> {
        let Closure { term, environment } = closure;
        let first_child = Closure {
            term: term + 1,
            environment,
        };
        let mut descend = |frame| {
            self.frames.push(frame);
            State::Compute(first_child)
        };
        let (step, state) = match self.program.terms[term as usize] {
            Term::Variable(index) => {
                self.meter.charge_lookup(index)?;
                (
                    Step::Variable,
                    State::Return(look_up_variable(environment, index)?),
                )
            }
            Term::Delay => (Step::Delay, State::Return(Value::Delay(first_child))),
            Term::Lambda => (Step::Lambda, State::Return(Value::Lambda(first_child))),
            Term::Apply { argument: term } => (
                Step::Apply,
                descend(Frame::EvaluateArgument(Closure { term, environment })),
            ),
            Term::Constant(value) => (Step::Constant, State::Return(*value)),
            Term::Force => (Step::Force, descend(Frame::Force)),
            Term::Error => return Err(EvaluationError::ErrorTerm),
            Term::Builtin(builtin) => {
                let application = PartialApplication {
                    builtin,
                    missing_force_count: builtin.get_force_count(),
                    argument_count: 0,
                    last_argument: None,
                };
                (Step::Builtin, self.return_application(application))
            }
            Term::Constr(_) => (
                Step::Constr,
                self.continue_constr(closure, self.fields.len()),
            ),
            Term::Case(branches) => (
                Step::Case,
                descend(Frame::SelectBranch(branches, environment)),
            ),
        };
        self.meter.charge_step(step).map(|()| state)
    }

    #[inline]
    fn return_value(&mut self, frame: Frame<'a>, value: Value<'a>) -> Transition<'a> {
        match frame {
            Frame::Force => self.force_value(value),
            Frame::EvaluateArgument(argument) => {
                self.frames.push(Frame::ApplyFunction(value));
                Ok(State::Compute(argument))
            }
            Frame::ApplyFunction(function) => self.apply_function(function, value),
            Frame::ApplyToFields([]) => Ok(State::Return(value)),
            Frame::ApplyToFields([field, remaining @ ..]) => {
                self.frames.push(Frame::ApplyToFields(remaining));
                self.apply_function(value, *field)
            }
            Frame::CollectField { constr, start } => {
                self.fields.push(value);
                Ok(self.continue_constr(constr, start))
            }
            Frame::SelectBranch(branches, environment) => {
                let &(tag, fields) = value.to_constr()?;
                let branch = usize::try_from(tag)
                    .ok()
                    .and_then(|index| branches.get(index));
                let &term = branch.ok_or(EvaluationError::MissingBranch(tag))?;
                self.frames.push(Frame::ApplyToFields(fields));
                Ok(State::Compute(Closure { term, environment }))
            }
        }
    }

    /// Evaluates the next field of `constr`, or returns its value if there is none.
    #[expect(
        clippy::arithmetic_side_effects,
        clippy::indexing_slicing,
        clippy::unreachable,
        reason = "callers pass a constructor term, and an earlier length of `fields`"
    )]
    fn continue_constr(&mut self, constr: Closure<'a>, start: usize) -> State<'a> {
        let Term::Constr(&(tag, field_terms)) = self.program.terms[constr.term as usize] else {
            unreachable!("only constructor terms have fields");
        };
        if let Some(&term) = field_terms.get(self.fields.len() - start) {
            self.frames.push(Frame::CollectField { constr, start });
            return State::Compute(Closure { term, ..constr });
        }
        let fields = &*self
            .arena
            .bump
            .alloc_slice_fill_iter(self.fields.drain(start..));
        State::Return(Value::Constr(self.arena.bump.alloc((tag, fields))))
    }

    #[inline]
    #[expect(clippy::arithmetic_side_effects, reason = "the guard excludes 0")]
    fn force_value(&self, value: Value<'a>) -> Transition<'a> {
        match value {
            Value::Delay(body) => Ok(State::Compute(body)),
            Value::Builtin(&application) if application.missing_force_count > 0 => Ok(self
                .return_application(PartialApplication {
                    missing_force_count: application.missing_force_count - 1,
                    ..application
                })),
            _ => Err(EvaluationError::TypeMismatch { expected: "Delay" }),
        }
    }

    #[inline]
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "the count is below the arity"
    )]
    fn apply_function(&mut self, function: Value<'a>, argument: Value<'a>) -> Transition<'a> {
        match function {
            Value::Lambda(Closure { term, environment }) => {
                let environment =
                    Some(&*self.arena.bump.alloc(bind_variable(environment, argument)));
                Ok(State::Compute(Closure { term, environment }))
            }
            Value::Builtin(previous) if previous.missing_force_count == 0 => {
                let application = PartialApplication {
                    argument_count: previous.argument_count + 1,
                    last_argument: Some((argument, previous)),
                    ..*previous
                };
                match application.argument_count == application.builtin.get_arity() {
                    true => self.call_builtin(&application).map(State::Return),
                    false => Ok(self.return_application(application)),
                }
            }
            _ => Err(EvaluationError::TypeMismatch { expected: "Lambda" }),
        }
    }

    #[inline]
    fn return_application(&self, application: PartialApplication<'a>) -> State<'a> {
        State::Return(Value::Builtin(self.arena.bump.alloc(application)))
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "no builtin has more than MAX_ARITY arguments"
    )]
    fn call_builtin(
        &mut self,
        mut application: &PartialApplication<'a>,
    ) -> Result<Value<'a>, EvaluationError> {
        let (builtin, mut arguments) = (application.builtin, [Value::Unit; MAX_ARITY]);
        while let Some((argument, previous)) = application.last_argument {
            arguments[usize::from(previous.argument_count)] = argument;
            application = previous;
        }
        self.meter.charge_builtin(builtin, &arguments)?;
        if builtin == Builtin::Trace {
            let text = arguments[0].to_text()?.text;
            if self.traces.len() == MAX_TRACE_COUNT {
                self.traces.pop_front();
            }
            self.traces
                .push_back(&text[..text.floor_char_boundary(MAX_TRACE_BYTES)]);
        }
        builtins::call_builtin(self.arena, self.program.language, builtin, &arguments)
    }
}

#[inline]
#[expect(
    clippy::arithmetic_side_effects,
    reason = "no jump is longer than the number of enclosing lambdas"
)]
fn bind_variable<'a>(parent: Environment<'a>, value: Value<'a>) -> Binding<'a> {
    let (jump, jump_length) = match parent {
        Some(Binding {
            jump: Some(next),
            jump_length,
            ..
        }) if *jump_length == next.jump_length => (next.jump, 2 * jump_length + 1),
        _ => (parent, 1),
    };
    Binding {
        value,
        parent,
        jump,
        jump_length,
    }
}

/// Returns the value of de Bruijn `index`, which is 1 for the innermost binding.
#[inline]
#[expect(
    clippy::arithmetic_side_effects,
    reason = "`index` exceeds what is subtracted"
)]
fn look_up_variable(
    mut environment: Environment<'_>,
    mut index: u32,
) -> Result<Value<'_>, EvaluationError> {
    while let Some(binding) = environment {
        (environment, index) = match index {
            0 => break,
            1 => return Ok(binding.value),
            _ if index > binding.jump_length => (binding.jump, index - binding.jump_length),
            _ => (binding.parent, index - 1),
        };
    }
    Err(EvaluationError::UnboundVariable)
}
