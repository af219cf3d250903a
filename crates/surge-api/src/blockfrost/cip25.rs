//! The metadata that a minting transaction gives its assets, by CIP-25.

use serde_json::Value;
use surge_ledger::{AssetId, VerifiedTransaction};

use super::json::convert_metadatum;

const METADATA_LABEL: u64 = 721;

/// The value under the label in one transaction's metadata, or null.
pub struct MintMetadata(Value);

impl MintMetadata {
    pub fn new(mint: &VerifiedTransaction) -> Self {
        let mut metadata = mint.decode_contents().metadata.into_iter();
        let entry = metadata.find(|(label, _)| *label == METADATA_LABEL);
        Self(
            entry
                .and_then(|(_, bytes)| convert_metadatum(bytes).ok())
                .unwrap_or_default(),
        )
    }

    /// Returns the version of the standard, and the JSON of the entry of `asset`.
    pub fn find_entry(&self, asset: &AssetId) -> Option<(u8, String)> {
        let policies = self.0.as_object()?;
        let find_version = |version, policy: String, name: &str| {
            let entry = policies.get(&policy)?.get(name)?;
            entry.is_object().then(|| (version, entry.to_string()))
        };
        (str::from_utf8(&asset.name).ok())
            .and_then(|name| find_version(1, asset.policy.to_string(), name))
            .or_else(|| {
                find_version(
                    2,
                    format!("0x{}", asset.policy),
                    &format!("0x{}", hex::encode(&asset.name)),
                )
            })
    }
}
