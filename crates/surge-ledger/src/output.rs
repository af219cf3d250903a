//! A transaction output, stored as its exact CBOR in one shared allocation.

use std::collections::BTreeMap;
use std::fmt;

use minicbor::bytes::ByteSlice;
use minicbor::data::Type;
use minicbor::{CborLen, Decode, Decoder, Encode, Encoder};
use surge_crypto::{Hash28, Hash32, codec};
use triomphe::ThinArc;

use crate::cbor::{self, Fields, Raw};
use crate::value::{self, AssetEntry};
use crate::{
    Address, Coin, Credential, Language, NativeScript, ProtocolVersion, Script, TransactionError,
    Value, address,
};

const DATUM_HASH_VARIANT: u8 = 0;
const INLINE_DATUM_VARIANT: u8 = 1;

/// Data attached to an output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Datum<'a> {
    Hash(Hash32),
    /// The CBOR of a Plutus data value.
    Inline(&'a [u8]),
}

impl Datum<'_> {
    /// The hash of the datum's encoding.
    pub fn hash(&self) -> Hash32 {
        match self {
            Self::Hash(hash) => *hash,
            Self::Inline(bytes) => Hash32::digest(bytes),
        }
    }
}

/// A validated output. It is one pointer wide and clones share the allocation.
#[derive(Clone)]
pub struct Output(ThinArc<Layout, u8>);

/// The CBOR of a valid output, borrowed from a ledger state or a diff.
#[derive(Clone, Copy, Debug)]
pub struct EncodedOutput<'a>(pub(crate) &'a [u8]);

impl<'a> EncodedOutput<'a> {
    #[expect(
        clippy::expect_used,
        clippy::indexing_slicing,
        reason = "the bytes are those of a valid output"
    )]
    pub(crate) fn address_bytes(self) -> &'a [u8] {
        let layout = Layout::parse(self.0).expect("the bytes are those of a valid output");
        &self.0[layout.address.start.into()..layout.address.end.into()]
    }

    /// Copies the output and locates its parts, without validating them again.
    #[expect(clippy::expect_used, reason = "the bytes are those of a valid output")]
    pub fn to_output(self) -> Output {
        Output::locate_parts(self.0).expect("the bytes are those of a valid output")
    }

    /// Returns false only if the output's address does not have `credential`. It decodes nothing.
    pub fn may_have_credential(self, credential: &Credential) -> bool {
        let (Credential::Key(hash) | Credential::Script(hash)) = credential;
        self.0.array_windows().any(|window| *window == hash.0)
    }
}

impl<'a> From<&'a Output> for EncodedOutput<'a> {
    fn from(output: &'a Output) -> Self {
        Self(output.bytes())
    }
}

impl<C> Encode<C> for EncodedOutput<'_> {
    fn encode<W: minicbor::encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        Raw(self.0).encode(encoder, context)
    }
}

/// Where the parts of an output lie in its encoding. An absent part has an empty span.
#[derive(Default)]
struct Layout {
    coin: Coin,
    address: Span,
    assets: Span,
    datum: Span,
    script: Span,
    value_bytes: u16,
    is_datum_inline: bool,
    /// The `[language tag, script]` around `script`.
    tagged_script: Span,
    script_language: Option<Language>,
}

#[derive(Clone, Copy, Default)]
struct Span {
    start: u16,
    end: u16,
}

impl Span {
    /// Locates `part`, a subslice of `whole`, which has at most `u16::MAX` bytes.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "`part` is a subslice of `whole`"
    )]
    fn locate(whole: &[u8], part: &[u8]) -> Self {
        let start = part.as_ptr().addr() - whole.as_ptr().addr();
        Self {
            start: start as u16,
            end: (start + part.len()) as u16,
        }
    }
}

impl Layout {
    fn parse(bytes: &[u8]) -> Result<Self, TransactionError> {
        if bytes.len() > usize::from(u16::MAX) {
            cbor::reject::<()>(format!(
                "output has {} bytes, the maximum is {}",
                bytes.len(),
                u16::MAX
            ))?;
        }
        let mut layout = Self::default();
        let (address, value): (&ByteSlice, _) =
            if matches!(cbor::get_type(bytes)?, Type::Map | Type::MapIndef) {
                let fields = Fields::<4>::from_map("output", bytes)?;
                if let Some(datum) = fields.get(2) {
                    layout.parse_datum_option(bytes, datum)?;
                }
                if let Some(script) = fields.get(3) {
                    layout.parse_reference_script(bytes, cbor::unwrap_embedded(script)?)?;
                }
                (fields.decode(0)?, fields.require(1)?)
            } else {
                let fields = Fields::<3>::from_array("output", bytes)?;
                if let Some(hash) = fields.get(2) {
                    layout.datum = Span::locate(bytes, parse_datum_hash(hash)?);
                }
                (fields.decode(0)?, fields.require(1)?)
            };
        layout.address = Span::locate(bytes, address);
        layout.parse_value(bytes, value)?;
        Ok(layout)
    }

    fn parse_value(&mut self, output: &[u8], value: &[u8]) -> cbor::Result<()> {
        self.value_bytes = value.len() as u16;
        if matches!(cbor::get_type(value)?, Type::Array | Type::ArrayIndef) {
            let fields = Fields::<2>::from_array("value", value)?;
            let assets = fields.require(1)?;
            self.coin = fields.decode(0)?;
            self.assets = Span::locate(output, assets);
        } else {
            self.coin = codec::decode(value)?;
        }
        Ok(())
    }

    fn parse_reference_script(&mut self, output: &[u8], tagged_script: &[u8]) -> cbor::Result<()> {
        let script = Script::from_tagged(tagged_script)?;
        self.tagged_script = Span::locate(output, tagged_script);
        self.script = Span::locate(output, script.bytes);
        self.script_language = script.language;
        Ok(())
    }

    fn parse_datum_option(&mut self, output: &[u8], option: &[u8]) -> cbor::Result<()> {
        let fields = Fields::<2>::from_array("datum option", option)?;
        let datum = match fields.decode(0)? {
            DATUM_HASH_VARIANT => parse_datum_hash(fields.require(1)?)?,
            INLINE_DATUM_VARIANT => {
                let datum = cbor::unwrap_embedded(fields.require(1)?)?;
                self.is_datum_inline = true;
                datum
            }
            variant => {
                return cbor::reject(format!(
                    "datum option has variant {variant}, expected 0 or 1"
                ));
            }
        };
        self.datum = Span::locate(output, datum);
        Ok(())
    }
}

fn parse_datum_hash(item: &[u8]) -> cbor::Result<&[u8]> {
    codec::decode::<Hash32>(item)?;
    Ok(codec::decode::<&ByteSlice>(item)?)
}

impl Output {
    /// Creates an output without datum or script.
    ///
    /// # Panics
    /// If an asset name exceeds 32 bytes or the encoding exceeds 65,535 bytes. Use
    /// [`Self::with_attachments`] for untrusted values.
    #[expect(
        clippy::expect_used,
        reason = "untrusted values go through `with_attachments`"
    )]
    pub fn new(address: &Address, value: &Value) -> Self {
        Self::with_attachments(address, value, None, None).expect("the value must be encodable")
    }

    /// Creates an output with an optional datum and reference script.
    pub fn with_attachments(
        address: &Address,
        value: &Value,
        datum: Option<Datum<'_>>,
        script: Option<&NativeScript>,
    ) -> Result<Self, TransactionError> {
        Self::with_script(address, value, datum, script.map(Script::from))
    }

    /// Like [`Self::with_attachments`], for a reference script of any language.
    pub fn with_script(
        address: &Address,
        value: &Value,
        datum: Option<Datum<'_>>,
        script: Option<Script<'_>>,
    ) -> Result<Self, TransactionError> {
        let address = Raw(codec::encode::<ByteSlice>(address.bytes().into()));
        let value = Raw(value.to_cbor());
        if datum.is_none() && script.is_none() {
            return Self::from_bytes(&codec::encode(&(address, value)));
        }
        let mut fields = BTreeMap::from([(0u8, address), (1, value)]);
        if let Some(datum) = datum {
            let option = match datum {
                Datum::Hash(hash) => codec::encode(&(DATUM_HASH_VARIANT, hash)),
                Datum::Inline(bytes) => {
                    codec::encode(&(INLINE_DATUM_VARIANT, Raw(cbor::wrap_embedded(bytes))))
                }
            };
            fields.insert(2, Raw(option));
        }
        if let Some(script) = script {
            fields.insert(3, Raw(cbor::wrap_embedded(&script.to_tagged())));
        }
        Self::from_bytes(&codec::encode(&fields))
    }

    /// Validates and copies the CBOR of an output, in the array or the map format. The UTxO set
    /// holds outputs of every protocol version, so it may be valid under any of them.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, TransactionError> {
        cbor::check_container(bytes)?;
        ProtocolVersion::try_each(|version| Self::validate_item(bytes, version))
    }

    /// Validates an output of a transaction, including the program of a Plutus reference script.
    pub(crate) fn validate_created(
        item: &[u8],
        version: ProtocolVersion,
    ) -> Result<Self, TransactionError> {
        let output = Self::validate_item(item, version)?;
        if let Some(script) = output
            .reference_script()
            .filter(|script| script.language.is_some())
        {
            script.check_encoding("reference script", version)?;
        }
        Ok(output)
    }

    /// Validates and copies a well-formed CBOR item.
    fn validate_item(bytes: &[u8], version: ProtocolVersion) -> Result<Self, TransactionError> {
        let output = Self::locate_parts(bytes)?;
        if let Some(Datum::Inline(datum)) = output.datum() {
            cbor::check_datum(datum, version)?;
        }
        if let Some(script) = output.reference_script() {
            cbor::check_container(output.get_part(output.layout().tagged_script))?;
            if script.language.is_none() {
                NativeScript::decode(script.bytes, version)?;
            }
        }
        address::check_payment_address(output.address_bytes(), version)?;
        if !output.asset_bytes().is_empty() {
            value::check_assets::<u64>(output.asset_bytes())?;
        }
        Ok(output)
    }

    fn locate_parts(bytes: &[u8]) -> Result<Self, TransactionError> {
        Ok(Self(ThinArc::from_header_and_slice(
            Layout::parse(bytes)?,
            bytes,
        )))
    }

    /// The CBOR, exactly as it appeared in the transaction.
    pub fn bytes(&self) -> &[u8] {
        &self.0.slice
    }

    /// A copy of the address.
    pub fn address(&self) -> Address {
        Address(self.address_bytes().into())
    }

    /// The binary form of the address.
    pub fn address_bytes(&self) -> &[u8] {
        self.get_part(self.layout().address)
    }

    /// The credential that authorizes spending.
    pub fn payment_credential(&self) -> Credential {
        address::get_payment_credential(self.address_bytes())
    }

    /// The credential whose stake this output counts toward.
    pub fn stake_credential(&self) -> Option<Credential> {
        address::get_stake_credential(self.address_bytes())
    }

    /// The lovelace in the output.
    pub fn coin(&self) -> Coin {
        self.layout().coin
    }

    /// The decoded value.
    pub fn value(&self) -> Value {
        let mut value = Value::from_coin(self.coin());
        self.visit_assets(|entry| {
            value
                .assets
                .insert(entry.to_asset_id(), entry.quantity as u64);
        });
        value
    }

    /// The datum hash or inline datum.
    pub fn datum(&self) -> Option<Datum<'_>> {
        let bytes = self.get_part(self.layout().datum);
        if self.layout().is_datum_inline {
            return Some(Datum::Inline(bytes));
        }
        bytes.first_chunk().map(|hash| Datum::Hash(Hash32(*hash)))
    }

    /// The script that other transactions may use by referencing this output.
    pub fn reference_script(&self) -> Option<Script<'_>> {
        let layout = self.layout();
        (layout.tagged_script.end > 0).then(|| Script {
            language: layout.script_language,
            bytes: self.get_part(layout.script),
        })
    }

    /// The hash of the reference script.
    pub fn reference_script_hash(&self) -> Option<Hash28> {
        self.reference_script().map(Script::hash)
    }

    /// The encoded multi-asset map, or no bytes.
    pub(crate) fn asset_bytes(&self) -> &[u8] {
        self.get_part(self.layout().assets)
    }

    pub(crate) fn value_size(&self) -> u64 {
        self.layout().value_bytes.into()
    }

    pub(crate) fn visit_assets<'a>(&'a self, visit: impl FnMut(AssetEntry<'a>)) {
        value::visit_assets(self.asset_bytes(), visit);
    }

    fn layout(&self) -> &Layout {
        &self.0.header.header
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "each span was located in these bytes"
    )]
    fn get_part(&self, span: Span) -> &[u8] {
        &self.bytes()[span.start.into()..span.end.into()]
    }
}

impl PartialEq for Output {
    fn eq(&self, other: &Self) -> bool {
        self.bytes() == other.bytes()
    }
}

impl Eq for Output {}

impl fmt::Debug for Output {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Output({})", hex::encode(self.bytes()))
    }
}

impl<C> Encode<C> for Output {
    fn encode<W: minicbor::encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        Raw(self.bytes()).encode(encoder, context)
    }
}

impl<'b, C> Decode<'b, C> for Output {
    fn decode(decoder: &mut Decoder<'b>, _: &mut C) -> Result<Self, minicbor::decode::Error> {
        let bytes = cbor::read_item(decoder).map_err(minicbor::decode::Error::message)?;
        Self::from_bytes(bytes).map_err(minicbor::decode::Error::message)
    }
}

impl<C> CborLen<C> for Output {
    fn cbor_len(&self, _: &mut C) -> usize {
        self.bytes().len()
    }
}
