//! Values that several of Ogmios's messages contain. They are structs because a block has up to
//! 100,000 of them, for which a `serde_json::Value` is too slow.

use std::collections::BTreeMap;

use serde::ser::{Error, SerializeMap};
use serde::{Deserialize, Serialize, Serializer};
use serde_json::{Value, json};
use surge_consensus::{AppliedBlock, BlockHash};
use surge_crypto::{Hash28, Hash32};
use surge_ledger::{
    Address, AssetId, Credential, Datum, ExUnits, Language, NativeScript, Output, OutputReference,
    PoolId, RedeemerPointer, RedeemerTag, Script, ScriptExpression, Slot, TransactionId,
};

use crate::blockfrost::encode_bech32;
use crate::chain::Chain;
use crate::cursor::CursorSource;
use crate::error::ApiResult;
use crate::types::BlockPoint;

/// Bytes in hexadecimal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hex<T>(pub T);

impl<T: AsRef<[u8]>> Serialize for Hex<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&const_hex::encode(&self.0))
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(
    rename_all = "lowercase",
    expecting = r#"expected "origin" or {"slot": NUMBER, "id": BLOCK_HASH}"#
)]
pub enum Point {
    Origin,
    #[serde(untagged)]
    Block {
        slot: Slot,
        id: BlockHash,
    },
}

impl From<BlockPoint> for Point {
    fn from(
        BlockPoint {
            height, slot, hash, ..
        }: BlockPoint,
    ) -> Self {
        match height {
            0 => Self::Origin,
            _ => Self::Block { slot, id: hash },
        }
    }
}

impl Point {
    /// Returns `None` if the point is not on `chain`.
    pub fn find_block(self, chain: &Chain) -> ApiResult<Option<BlockPoint>> {
        let Self::Block { slot, id } = self else {
            return chain.get_point(0).map(Some);
        };
        let block = chain
            .find_height(&id)?
            .map(|height| chain.get_point(height));
        Ok(block.transpose()?.filter(|block| block.slot == slot))
    }
}

pub fn describe_tip(tip: &AppliedBlock) -> Value {
    match tip.height {
        0 => "origin".into(),
        height => json!({"slot": tip.slot, "id": tip.hash, "height": height}),
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Id<T> {
    pub id: T,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reference {
    pub transaction: Id<TransactionId>,
    pub index: u16,
}

impl From<&OutputReference> for Reference {
    fn from(reference: &OutputReference) -> Self {
        Self {
            transaction: Id {
                id: reference.transaction_id,
            },
            index: reference.index,
        }
    }
}

impl From<Reference> for OutputReference {
    fn from(reference: Reference) -> Self {
        reference
            .transaction
            .id
            .get_output_reference(reference.index)
    }
}

#[derive(Serialize)]
struct Lovelace<T> {
    lovelace: T,
}

#[derive(Serialize)]
pub struct Ada<T = u64> {
    ada: Lovelace<T>,
}

impl<T> Ada<T> {
    pub fn new(lovelace: T) -> Self {
        Self {
            ada: Lovelace { lovelace },
        }
    }
}

/// Quantities by policy and name.
pub type Assets<T> = BTreeMap<Hex<Hash28>, BTreeMap<Hex<Vec<u8>>, T>>;

pub fn group_assets<T>(quantities: impl IntoIterator<Item = (AssetId, T)>) -> Assets<T> {
    let mut assets = Assets::new();
    for (AssetId { policy, name }, quantity) in quantities {
        assets
            .entry(Hex(policy))
            .or_default()
            .insert(Hex(name), quantity);
    }
    assets
}

struct ValueDescription(surge_ledger::Value);

impl Serialize for ValueDescription {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("ada", &Ada::new(self.0.coin).ada)?;
        for (policy, quantities) in group_assets(self.0.assets.clone()) {
            map.serialize_entry(&policy, &quantities)?;
        }
        map.end()
    }
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct OutputDescription<'a> {
    address: Address,
    value: ValueDescription,
    #[serde(skip_serializing_if = "Option::is_none")]
    datum_hash: Option<Hash32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    datum: Option<Hex<&'a [u8]>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    script: Option<ScriptDescription<'a>>,
}

impl<'a> From<&'a Output> for OutputDescription<'a> {
    fn from(output: &'a Output) -> Self {
        let (datum_hash, datum) = match output.datum() {
            Some(Datum::Hash(hash)) => (Some(hash), None),
            Some(Datum::Inline(bytes)) => (None, Some(Hex(bytes))),
            None => (None, None),
        };
        Self {
            address: output.address(),
            value: ValueDescription(output.value()),
            datum_hash,
            datum,
            script: output.reference_script().map(ScriptDescription),
        }
    }
}

pub fn get_language_name(language: Option<Language>) -> &'static str {
    match language {
        None => "native",
        Some(Language::V1) => "plutus:v1",
        Some(Language::V2) => "plutus:v2",
        Some(Language::V3) => "plutus:v3",
    }
}

pub struct ScriptDescription<'a>(pub Script<'a>);

impl Serialize for ScriptDescription<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (Script { language, bytes }, mut map) = (self.0, serializer.serialize_map(None)?);
        map.serialize_entry("language", get_language_name(language))?;
        if language.is_none() {
            let script = NativeScript::from_bytes(bytes).map_err(S::Error::custom)?;
            map.serialize_entry("json", &Clause::from(script.expression()))?;
        }
        map.serialize_entry("cbor", &Hex(bytes))?;
        map.end()
    }
}

/// A native script.
#[derive(Serialize, Deserialize)]
#[serde(
    tag = "clause",
    rename_all = "lowercase",
    rename_all_fields = "camelCase"
)]
pub enum Clause {
    Signature { from: Hash28 },
    All { from: Vec<Clause> },
    Any { from: Vec<Clause> },
    Some { at_least: i64, from: Vec<Clause> },
    Before { slot: Slot },
    After { slot: Slot },
}

impl From<&ScriptExpression> for Clause {
    fn from(expression: &ScriptExpression) -> Self {
        use ScriptExpression::*;
        let convert_list =
            |children: &[ScriptExpression]| children.iter().map(Self::from).collect();
        match expression {
            ScriptPubkey(hash) => Self::Signature {
                from: Hash28(**hash),
            },
            ScriptAll(children) => Self::All {
                from: convert_list(children),
            },
            ScriptAny(children) => Self::Any {
                from: convert_list(children),
            },
            ScriptNOfK(count, children) => Self::Some {
                at_least: *count,
                from: convert_list(children),
            },
            InvalidHereafter(slot) => Self::Before { slot: *slot },
            InvalidBefore(slot) => Self::After { slot: *slot },
        }
    }
}

impl From<Clause> for ScriptExpression {
    fn from(clause: Clause) -> Self {
        let convert_list = |children: Vec<Clause>| children.into_iter().map(Self::from).collect();
        match clause {
            Clause::Signature { from } => Self::ScriptPubkey(from.0.into()),
            Clause::All { from } => Self::ScriptAll(convert_list(from)),
            Clause::Any { from } => Self::ScriptAny(convert_list(from)),
            Clause::Some { at_least, from } => Self::ScriptNOfK(at_least, convert_list(from)),
            Clause::Before { slot } => Self::InvalidHereafter(slot),
            Clause::After { slot } => Self::InvalidBefore(slot),
        }
    }
}

#[derive(Serialize)]
pub struct Validator {
    purpose: &'static str,
    index: u32,
}

impl From<RedeemerPointer> for Validator {
    fn from(RedeemerPointer { tag, index }: RedeemerPointer) -> Self {
        let purpose = match tag {
            RedeemerTag::Spend => "spend",
            RedeemerTag::Mint => "mint",
            RedeemerTag::Certificate => "publish",
            RedeemerTag::Withdrawal => "withdraw",
            RedeemerTag::Vote => "vote",
            RedeemerTag::Propose => "propose",
        };
        Self { purpose, index }
    }
}

#[derive(Serialize)]
pub struct Units {
    memory: u64,
    cpu: u64,
}

impl From<ExUnits> for Units {
    fn from(ExUnits { memory, steps }: ExUnits) -> Self {
        Self { memory, cpu: steps }
    }
}

pub fn get_network_name(network_id: u8) -> &'static str {
    match network_id {
        1 => "mainnet",
        _ => "testnet",
    }
}

pub fn get_credential_origin(credential: Credential) -> &'static str {
    match credential {
        Credential::Key(_) => "verificationKey",
        Credential::Script(_) => "script",
    }
}

pub fn format_pool_id(id: PoolId) -> String {
    encode_bech32("pool", id.as_ref())
}

pub fn format_ratio(numerator: u64, denominator: u64) -> String {
    format!("{numerator}/{denominator}")
}

/// Returns RFC 3339 in UTC, or `None` after the year 9999.
pub fn format_time(unix_ms: u64) -> Option<String> {
    let time = jiff::Timestamp::from_millisecond(unix_ms.try_into().ok()?).ok()?;
    Some(time.to_string())
}
