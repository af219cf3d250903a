//! The parts of a transaction that only queries need, decoded on demand.

use minicbor::bytes::ByteSlice;
use surge_crypto::codec;

use super::witness_set::{DATUMS, NATIVE_SCRIPTS};
use super::{VerifiedTransaction, body, metadata};
use crate::cbor::{self, Fields};
use crate::{AssetId, Language, OutputReference, ProtocolVersion, Script, TransactionError, value};

/// The witness set's field for the scripts of each language.
const SCRIPT_FIELDS: [(usize, Option<Language>); 4] = [
    (NATIVE_SCRIPTS, None),
    (3, Some(Language::V1)),
    (6, Some(Language::V2)),
    (7, Some(Language::V3)),
];

/// What a transaction declares, whether or not its scripts succeed. Each slice is exact CBOR.
pub struct TransactionContents<'a> {
    pub collateral: Vec<OutputReference>,
    /// A negative quantity is burned.
    pub mints: Vec<(AssetId, i128)>,
    pub scripts: Vec<Script<'a>>,
    pub datums: Vec<&'a [u8]>,
    pub redeemer_count: usize,
    /// Sorted by label.
    pub metadata: Vec<(u64, &'a [u8])>,
}

impl VerifiedTransaction {
    /// Decodes what [`VerifiedTransaction`] does not retain.
    #[expect(
        clippy::expect_used,
        reason = "verification has decoded the same bytes"
    )]
    pub fn decode_contents(&self) -> TransactionContents<'_> {
        TransactionContents::decode(self).expect("the transaction has been verified")
    }
}

impl<'a> TransactionContents<'a> {
    fn decode(transaction: &'a VerifiedTransaction) -> Result<Self, TransactionError> {
        let parts = Fields::<4>::from_array("transaction", transaction.bytes())?;
        let body = body::Body::from_map("transaction body", parts.require(0)?)?;
        let witnesses = Fields::<8>::from_map("witness set", parts.require(1)?)?;
        let redeemer_count = (transaction.plutus()).map_or(0, |plutus| plutus.redeemers.len());
        Self::from_parts(&body, &witnesses, parts.require(3)?, redeemer_count)
    }

    pub(super) fn from_parts(
        body: &body::Body<'a>,
        witnesses: &Fields<'a, 8>,
        auxiliary_data: &'a [u8],
        redeemer_count: usize,
    ) -> Result<Self, TransactionError> {
        let list_witnesses = |field| witnesses.read_optional_set(field, cbor::Result::Ok);
        let (mut mints, mut scripts) = (Vec::new(), Vec::new());
        value::visit_assets(body.get(body::MINT).unwrap_or_default(), |entry| {
            mints.push((entry.to_asset_id(), entry.quantity));
        });
        for (field, language) in SCRIPT_FIELDS {
            for mut bytes in list_witnesses(field)? {
                if language.is_some() {
                    bytes = codec::decode::<&ByteSlice>(bytes)?;
                }
                scripts.push(Script { language, bytes });
            }
        }
        let metadata =
            ProtocolVersion::try_each(|version| metadata::find_metadata(auxiliary_data, version))?;
        Ok(Self {
            collateral: body.read_optional_set(body::COLLATERAL, body::decode_reference)?,
            mints,
            scripts,
            datums: list_witnesses(DATUMS)?,
            redeemer_count,
            metadata: metadata.map_or(Ok(Vec::new()), |map| cbor::read_map("metadata", map))?,
        })
    }
}
