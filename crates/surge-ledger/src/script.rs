//! Native scripts: multi-signature and time-lock conditions.

pub use pallas_primitives::conway::NativeScript as ScriptExpression;
use surge_crypto::Hash28;
use surge_crypto::codec::{self, DecodeError};

use crate::{Slot, cbor};

/// The language tag of native scripts, in script hashes and reference scripts.
pub(crate) const NATIVE_LANGUAGE: u8 = 0;

/// A native script with its exact encoding, which determines its hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NativeScript {
    expression: ScriptExpression,
    bytes: Vec<u8>,
}

/// The parts of a transaction that a native script can observe.
pub(crate) struct ScriptContext<'a> {
    /// Sorted hashes of the keys that signed.
    pub signers: &'a [Hash28],
    pub valid_from: Option<Slot>,
    pub ttl: Option<Slot>,
}

impl NativeScript {
    /// Encodes `expression`.
    pub fn new(expression: ScriptExpression) -> Self {
        Self {
            bytes: codec::encode(&expression),
            expression,
        }
    }

    /// Creates a script that a signature by any one of `key_hashes` satisfies.
    pub fn require_any_key(key_hashes: &[Hash28]) -> Self {
        let keys = key_hashes
            .iter()
            .map(|hash| ScriptExpression::ScriptPubkey(hash.0.into()));
        Self::new(ScriptExpression::ScriptAny(keys.collect()))
    }

    /// Decodes a script and keeps its encoding.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        cbor::Fields::<3>::from_array("native script", bytes)?;
        Ok(Self {
            expression: codec::decode(bytes)?,
            bytes: bytes.to_vec(),
        })
    }

    /// The CBOR encoding.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The hash that serves as credential and as minting policy.
    pub fn hash(&self) -> Hash28 {
        hash_script(&self.bytes)
    }

    pub(crate) fn is_satisfied(&self, context: &ScriptContext<'_>) -> bool {
        context.evaluate(&self.expression)
    }
}

pub(crate) fn hash_script(bytes: &[u8]) -> Hash28 {
    Hash28::digest(&[&[NATIVE_LANGUAGE], bytes].concat())
}

impl ScriptContext<'_> {
    fn evaluate(&self, expression: &ScriptExpression) -> bool {
        use ScriptExpression::*;
        match expression {
            ScriptPubkey(hash) => self.signers.binary_search(&Hash28(**hash)).is_ok(),
            ScriptAll(children) => children.iter().all(|child| self.evaluate(child)),
            ScriptAny(children) => children.iter().any(|child| self.evaluate(child)),
            ScriptNOfK(threshold, children) => {
                children.iter().filter(|child| self.evaluate(child)).count() as i64 >= *threshold
            }
            InvalidBefore(slot) => self
                .valid_from
                .is_some_and(|valid_from| *slot <= valid_from),
            InvalidHereafter(slot) => self.ttl.is_some_and(|ttl| ttl <= *slot),
        }
    }
}
