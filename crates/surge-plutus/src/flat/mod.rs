//! Decodes a script from the bit-oriented `flat` format, without recursion over its terms.

mod constant;
mod reader;

use constant::ConstantDecoder;
use reader::BitReader;
use surge_crypto::codec::{DecodeError, reject};

use crate::{Arena, Builtin, EvaluationError, Language, Value};

const FIRST_VERSION: [u64; 3] = [1, 0, 0];
/// The Plutus Core version that adds `constr` and `case`.
const CONSTR_VERSION: [u64; 3] = [1, 1, 0];

/// An index in [`Program::terms`].
pub(crate) type TermIndex = u32;

/// A node of the syntax tree. A body, function or scrutinee is the term that follows its parent.
#[derive(Clone, Copy)]
pub(crate) enum Term<'a> {
    Variable(u32),
    Delay,
    Lambda,
    Apply {
        argument: TermIndex,
    },
    Constant(&'a Value<'a>),
    Force,
    Error,
    Builtin(Builtin),
    /// The tag and the fields.
    Constr(&'a (u64, &'a [TermIndex])),
    /// The branches, behind a thin pointer that keeps terms small.
    Case(&'a &'a [TermIndex]),
}

/// A decoded script.
pub struct Program<'a> {
    pub(crate) language: Language,
    /// In pre-order, starting with the root.
    pub(crate) terms: Vec<Term<'a>>,
    /// A fault that Cardano reports when the script runs, and not when it is decoded.
    pub(crate) static_error: Option<EvaluationError>,
}

/// The number of enclosing lambdas. It is `None` under `constr` and `case`, where Cardano does not
/// check that variables are bound until they are evaluated.
type Scope = Option<u32>;

/// The part of a term that follows the child being decoded.
enum Continuation {
    Argument {
        parent: usize,
    },
    /// Fields with their constructor's tag, or else branches. They begin at `start` in `children`.
    Children {
        parent: usize,
        tag: Option<u64>,
        start: usize,
    },
}

struct TermDecoder<'a, 'b> {
    arena: &'a Arena,
    reader: BitReader<'b>,
    constants: ConstantDecoder<'a>,
    version: [u64; 3],
    program: Program<'a>,
    continuations: Vec<(Continuation, Scope)>,
    /// The children of all unfinished `constr` and `case` terms.
    children: Vec<TermIndex>,
}

impl<'a> Program<'a> {
    /// Decodes `script`, which is a CBOR byte string that holds a flat-encoded program.
    pub fn decode(
        arena: &'a Arena,
        language: Language,
        script: &[u8],
    ) -> Result<Self, DecodeError> {
        let mut envelope = minicbor::Decoder::new(script);
        let bytes = envelope.bytes()?;
        if language >= Language::V3 && envelope.position() < script.len() {
            return reject("bytes follow the script's byte string");
        }
        let mut reader = BitReader::new(bytes);
        let mut read_number = || {
            reader
                .read_natural()
                .map(|number| number.try_into().unwrap_or(u64::MAX))
        };
        let version = [read_number()?, read_number()?, read_number()?];
        let is_available =
            version == FIRST_VERSION || (version == CONSTR_VERSION && language >= Language::V3);
        let decoder = TermDecoder {
            arena,
            reader,
            constants: ConstantDecoder::new(arena, bytes.len()),
            version,
            program: Self {
                language,
                terms: Vec::with_capacity(bytes.len().saturating_mul(2)),
                static_error: (!is_available).then_some(EvaluationError::UnavailableVersion),
            },
            continuations: Vec::new(),
            children: Vec::new(),
        };
        decoder.read_program()
    }
}

impl<'a> TermDecoder<'a, '_> {
    #[expect(
        clippy::indexing_slicing,
        reason = "`parent` is the index of a term that has been pushed"
    )]
    fn read_program(mut self) -> Result<Program<'a>, DecodeError> {
        self.read_until_leaf(Some(0))?;
        while let Some((continuation, scope)) = self.continuations.pop() {
            let next_index = self.program.terms.len() as TermIndex;
            match continuation {
                Continuation::Argument { parent } => {
                    self.program.terms[parent] = Term::Apply {
                        argument: next_index,
                    }
                }
                Continuation::Children { parent, tag, start } => {
                    if !self.reader.read_bit()? {
                        self.program.terms[parent] = self.finish_children(tag, start);
                        continue;
                    }
                    self.children.push(next_index);
                    self.continuations.push((continuation, scope));
                }
            }
            self.read_until_leaf(scope)?;
        }
        self.reader.read_end().map(|()| self.program)
    }

    fn finish_children(&mut self, tag: Option<u64>, start: usize) -> Term<'a> {
        let bump = &self.arena.bump;
        let children = &*bump.alloc_slice_fill_iter(self.children.drain(start..));
        match tag {
            Some(tag) => Term::Constr(bump.alloc((tag, children))),
            None => Term::Case(bump.alloc(children)),
        }
    }

    /// Reads a term, its first child, that child's first child, and so on.
    fn read_until_leaf(&mut self, mut scope: Scope) -> Result<(), DecodeError> {
        loop {
            let term = self.read_term(&mut scope)?;
            self.program.terms.push(term);
            if !matches!(
                term,
                Term::Delay | Term::Lambda | Term::Apply { .. } | Term::Force | Term::Case(_)
            ) {
                return Ok(());
            }
        }
    }

    /// Reads a term without its children, and changes `scope` to that of its first child.
    #[inline]
    fn read_term(&mut self, scope: &mut Scope) -> Result<Term<'a>, DecodeError> {
        let parent = self.program.terms.len();
        Ok(match self.reader.read_bits(4)? {
            0 => {
                let index = u32::try_from(self.reader.read_word()?).unwrap_or(u32::MAX);
                if scope.is_some_and(|depth| !(1..=depth).contains(&index)) {
                    self.program.static_error = Some(EvaluationError::UnboundVariable);
                }
                Term::Variable(index)
            }
            1 => Term::Delay,
            2 => {
                *scope = scope.map(|depth| depth.saturating_add(1));
                Term::Lambda
            }
            3 => {
                self.continuations
                    .push((Continuation::Argument { parent }, *scope));
                Term::Apply { argument: 0 }
            }
            4 => Term::Constant(
                self.arena
                    .bump
                    .alloc(self.constants.read_constant(&mut self.reader)?),
            ),
            5 => Term::Force,
            6 => Term::Error,
            7 => Term::Builtin(self.read_builtin()?),
            term_tag @ (8 | 9) if self.version >= CONSTR_VERSION => {
                let tag = (term_tag == 8)
                    .then(|| self.reader.read_word())
                    .transpose()?;
                let start = self.children.len();
                *scope = None;
                self.continuations
                    .push((Continuation::Children { parent, tag, start }, None));
                tag.map_or(Term::Case(&(&[] as &[_])), |_| Term::Constr(&(0, &[])))
            }
            tag => {
                return reject(format!(
                    "term tag {tag} is not valid in version {:?}",
                    self.version
                ));
            }
        })
    }

    fn read_builtin(&mut self) -> Result<Builtin, DecodeError> {
        let (tag, language) = (self.reader.read_bits(7)?, self.program.language);
        match Builtin::from_repr(tag) {
            Some(builtin) if builtin.is_available_in(language) => Ok(builtin),
            _ => reject(format!(
                "builtin {tag} is not available in Plutus {language}"
            )),
        }
    }
}
