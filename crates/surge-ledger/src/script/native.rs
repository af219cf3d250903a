//! Native scripts: multi-signature and time-lock conditions.

pub use pallas_primitives::conway::NativeScript as ScriptExpression;
use surge_crypto::Hash28;
use surge_crypto::codec::{self, DecodeError};

use minicbor::Decoder;

use crate::{ProtocolVersion, Script, Slot, cbor};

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

    /// Decodes a script that is valid under any protocol version, and keeps its encoding.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        ProtocolVersion::try_each(|version| Self::decode(bytes, version))
    }

    pub(crate) fn decode(bytes: &[u8], version: ProtocolVersion) -> Result<Self, DecodeError> {
        cbor::check_container(bytes)?;
        let expression = if version.rules().has_conway_format {
            cbor::read_exact(bytes, read_expression)?
        } else {
            cbor::Fields::<3>::from_array("native script", bytes)?;
            codec::decode(bytes)?
        };
        Ok(Self {
            expression,
            bytes: bytes.to_vec(),
        })
    }

    /// The condition that the script expresses.
    pub fn expression(&self) -> &ScriptExpression {
        &self.expression
    }

    /// The CBOR encoding.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The hash that serves as credential and as minting policy.
    pub fn hash(&self) -> Hash28 {
        Script::from(self).hash()
    }

    pub(crate) fn is_satisfied(&self, context: &ScriptContext<'_>) -> bool {
        context.evaluate(&self.expression)
    }
}

/// Reads an expression whose depth has been checked.
fn read_expression(decoder: &mut Decoder<'_>) -> cbor::Result<ScriptExpression> {
    use ScriptExpression::*;
    let length = decoder.array()?;
    let (field_count, expression) = match decoder.u64()? {
        0 => (2, ScriptPubkey(decoder.decode::<Hash28>()?.0.into())),
        1 => (2, ScriptAll(read_children(decoder)?)),
        2 => (2, ScriptAny(read_children(decoder)?)),
        3 => (3, ScriptNOfK(decoder.i64()?, read_children(decoder)?)),
        4 => (2, InvalidBefore(decoder.u64()?)),
        5 => (2, InvalidHereafter(decoder.u64()?)),
        variant => {
            return cbor::reject(format!(
                "native script has variant {variant}, expected 0 to 5"
            ));
        }
    };
    codec::read_array_end(decoder, "native script", length, field_count).map(|()| expression)
}

fn read_children(decoder: &mut Decoder<'_>) -> cbor::Result<Vec<ScriptExpression>> {
    let (length, mut children) = (decoder.array()?, Vec::new());
    cbor::visit_entries(decoder, length, |decoder| {
        read_expression(decoder).map(|child| children.push(child))
    })?;
    Ok(children)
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
