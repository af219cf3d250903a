//! Scripts of every language, and their hashes.

mod native;

use minicbor::bytes::ByteSlice;
pub(crate) use native::ScriptContext;
pub use native::{NativeScript, ScriptExpression};
use surge_crypto::{Hash28, codec};
use surge_plutus::{Arena, Language, Program};

use crate::cbor::{self, Fields, Raw};
use crate::{ProtocolVersion, TransactionError, UnsupportedFeature};

/// The language tag of native scripts, in script hashes and reference scripts.
const NATIVE_TAG: u8 = 0;

/// An encoded script.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Script<'a> {
    /// `None` for a native script.
    pub language: Option<Language>,
    /// The CBOR of a native script, or the CBOR byte string that holds a Plutus program.
    pub bytes: &'a [u8],
}

impl<'a> From<&'a NativeScript> for Script<'a> {
    fn from(script: &'a NativeScript) -> Self {
        Self {
            language: None,
            bytes: script.bytes(),
        }
    }
}

impl<'a> Script<'a> {
    /// Wraps the `bytes` of a Plutus script, which a blueprint calls `compiledCode`.
    pub fn from_plutus(language: Language, bytes: &'a [u8]) -> Self {
        Self {
            language: Some(language),
            bytes,
        }
    }

    /// The hash that serves as credential and as minting policy.
    pub fn hash(self) -> Hash28 {
        Hash28::digest(&[&[self.get_language_tag()], self.bytes].concat())
    }

    fn get_language_tag(self) -> u8 {
        self.language.map_or(NATIVE_TAG, |language| language as u8)
    }

    /// Splits the `[language tag, script]` of a reference script.
    pub(crate) fn from_tagged(bytes: &'a [u8]) -> cbor::Result<Self> {
        let fields = Fields::<2>::from_array("reference script", bytes)?;
        let (tag, bytes) = (fields.decode(0)?, fields.require(1)?);
        match Language::from_repr(tag) {
            Some(language) => Ok(Self::from_plutus(language, cbor::read_bytes(bytes)?)),
            None if tag == NATIVE_TAG => Ok(Self {
                language: None,
                bytes,
            }),
            None => cbor::reject(format!(
                "reference script has language {tag}, expected 0 to 3"
            )),
        }
    }

    pub(crate) fn to_tagged(self) -> Vec<u8> {
        match self.language {
            None => codec::encode(&(NATIVE_TAG, Raw(self.bytes))),
            Some(language) => codec::encode(&(language as u8, <&ByteSlice>::from(self.bytes))),
        }
    }

    /// Checks that the script decodes under `version`. `field` appears in errors.
    pub(crate) fn check_encoding(
        self,
        field: &'static str,
        version: ProtocolVersion,
    ) -> Result<(), TransactionError> {
        let Some(language) = self.language else {
            return Ok(NativeScript::decode(self.bytes, version).map(drop)?);
        };
        UnsupportedFeature::Plutus.require_conway_format(version)?;
        Program::decode(&Arena::default(), language, self.bytes)
            .map(drop)
            .map_err(|cause| TransactionError::MalformedScript {
                field,
                hash: self.hash(),
                cause,
            })
    }
}
