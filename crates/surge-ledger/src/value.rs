//! Amounts of lovelace and native assets.

use std::collections::BTreeMap;
use std::fmt;

use minicbor::Decoder;
use minicbor::bytes::ByteSlice;
use serde::{Deserialize, Serialize};
use surge_crypto::{Hash28, codec};

use crate::{Coin, cbor};

const MAX_ASSET_NAME_BYTES: usize = 32;

/// Identifies a native asset. The text form is the hex of the policy followed by that of the name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct AssetId {
    /// The hash of the script that authorizes minting and burning.
    pub policy: Hash28,
    /// At most 32 bytes.
    pub name: Vec<u8>,
}

impl fmt::Display for AssetId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.policy, hex::encode(&self.name))
    }
}

impl TryFrom<String> for AssetId {
    type Error = hex::FromHexError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl std::str::FromStr for AssetId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match hex::decode(text)?.split_first_chunk() {
            Some((policy, name)) if name.len() <= MAX_ASSET_NAME_BYTES => Ok(Self {
                policy: Hash28(*policy),
                name: name.to_vec(),
            }),
            _ => Err(hex::FromHexError::InvalidStringLength),
        }
    }
}

impl From<AssetId> for String {
    fn from(asset: AssetId) -> Self {
        asset.to_string()
    }
}

/// Lovelace and native assets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Value {
    pub coin: Coin,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub assets: BTreeMap<AssetId, u64>,
}

impl Value {
    /// Creates a value without native assets.
    pub fn from_coin(coin: Coin) -> Self {
        Self {
            coin,
            assets: BTreeMap::new(),
        }
    }

    /// Sets the quantity of `asset`.
    pub fn with_asset(mut self, asset: AssetId, quantity: u64) -> Self {
        match quantity {
            0 => self.assets.remove(&asset),
            _ => self.assets.insert(asset, quantity),
        };
        self
    }

    /// Returns the quantity of `asset`.
    pub fn get_quantity(&self, asset: &AssetId) -> u64 {
        self.assets.get(asset).copied().unwrap_or(0)
    }

    /// Adds `other`, or returns `None` if a quantity overflows.
    pub fn checked_add(self, other: &Self) -> Option<Self> {
        self.combine(other, u64::checked_add)
    }

    /// Subtracts `other`, or returns `None` if a quantity would be negative.
    pub fn checked_sub(self, other: &Self) -> Option<Self> {
        self.combine(other, u64::checked_sub)
    }

    fn combine(mut self, other: &Self, operation: fn(u64, u64) -> Option<u64>) -> Option<Self> {
        self.coin = operation(self.coin, other.coin)?;
        other
            .assets
            .iter()
            .try_fold(self, |value, (asset, &operand)| {
                let quantity = operation(value.get_quantity(asset), operand)?;
                Some(value.with_asset(asset.clone(), quantity))
            })
    }

    pub(crate) fn to_cbor(&self) -> Vec<u8> {
        let policies = group_by_policy(&self.assets);
        if policies.is_empty() {
            codec::encode(&self.coin)
        } else {
            codec::encode(&(self.coin, policies))
        }
    }
}

/// Arranges the non-zero quantities of `assets` as Conway's `multiasset` map.
pub(crate) fn group_by_policy<Q: Copy + Default + PartialEq>(
    assets: &BTreeMap<AssetId, Q>,
) -> BTreeMap<Hash28, BTreeMap<&ByteSlice, Q>> {
    let mut policies = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (asset, &quantity) in assets {
        if quantity != Q::default() {
            policies
                .entry(asset.policy)
                .or_default()
                .insert(asset.name.as_slice().into(), quantity);
        }
    }
    policies
}

/// One asset of an encoded `multiasset` map.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct AssetEntry<'b> {
    pub key: (Hash28, &'b [u8]),
    pub quantity: i128,
}

impl AssetEntry<'_> {
    pub fn to_asset_id(self) -> AssetId {
        AssetId {
            policy: self.key.0,
            name: self.key.1.to_vec(),
        }
    }
}

/// Checks a `multiasset` map: distinct keys, no empty policy, and non-zero quantities of type `Q`.
/// Returns the number of policies.
pub(crate) fn check_assets<Q>(bytes: &[u8]) -> cbor::Result<usize>
where
    Q: for<'b> minicbor::Decode<'b, ()> + Default + PartialEq,
{
    let policies = cbor::read_map::<Hash28>("multi-asset map", bytes)?;
    for (policy, assets) in &policies {
        let assets = cbor::read_map::<&ByteSlice>("asset map", assets)?;
        if assets.is_empty() {
            return cbor::reject(format!("policy {policy} has no assets"));
        }
        for (name, quantity) in assets {
            if name.len() > MAX_ASSET_NAME_BYTES {
                let size = name.len();
                return cbor::reject(format!(
                    "asset name has {size} bytes, the maximum is {MAX_ASSET_NAME_BYTES}"
                ));
            }
            if codec::decode::<Q>(quantity)? == Q::default() {
                return cbor::reject(format!("an asset of policy {policy} has quantity 0"));
            }
        }
    }
    Ok(policies.len())
}

/// Visits the entries of a map that passed [`check_assets`], without allocating. Empty `bytes`
/// stand for no assets.
#[expect(
    clippy::expect_used,
    reason = "`check_assets` has decoded the same bytes"
)]
pub(crate) fn visit_assets<'b>(bytes: &'b [u8], mut visit: impl FnMut(AssetEntry<'b>)) {
    let mut visit_policies = |decoder: &mut Decoder<'b>| {
        let policy_count = decoder.map()?;
        cbor::visit_entries(decoder, policy_count, |decoder| {
            let policy = decoder.decode()?;
            let asset_count = decoder.map()?;
            cbor::visit_entries(decoder, asset_count, |decoder| {
                visit(AssetEntry {
                    key: (policy, decoder.bytes()?),
                    quantity: decoder.int()?.into(),
                });
                Ok(())
            })
        })
    };
    if !bytes.is_empty() {
        visit_policies(&mut Decoder::new(bytes)).expect("check_assets accepted these bytes");
    }
}

/// Returns the entries of a map that passed [`check_assets`], in ascending order.
pub(crate) fn list_assets(bytes: &[u8]) -> Vec<AssetEntry<'_>> {
    let mut entries = Vec::new();
    visit_assets(bytes, |entry| entries.push(entry));
    entries.sort_unstable();
    entries
}

/// Returns the policies of a map that passed [`check_assets`], in ascending order.
pub(crate) fn list_policies(bytes: &[u8]) -> Vec<Hash28> {
    let mut policies = Vec::new();
    visit_assets(bytes, |entry| policies.push(entry.key.0));
    policies.dedup();
    policies.sort_unstable();
    policies
}
