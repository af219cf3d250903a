//! Ed25519 signing keys in cardano-cli's text envelope format.

use std::path::Path;

use anyhow::{Context, Result};
use hex::FromHex;
use serde::{Deserialize, Serialize};
use surge_crypto::ed25519;
use surge_node::{PRIVATE_FILE_MODE, create_file};

/// The CBOR header of a 32-byte string, in hexadecimal.
const SEED_PREFIX: &str = "5820";

/// What a key is for, which determines the `type` of its envelope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyRole {
    #[serde(rename = "PaymentSigningKeyShelley_ed25519")]
    Payment,
    #[serde(rename = "StakeSigningKeyShelley_ed25519")]
    Stake,
    #[serde(rename = "StakePoolSigningKey_ed25519")]
    Cold,
}

#[derive(Serialize, Deserialize)]
struct Envelope {
    #[serde(rename = "type")]
    role: KeyRole,
    #[serde(default)]
    description: String,
    #[serde(rename = "cborHex")]
    cbor_hex: String,
}

/// Creates a key file that only its owner can read. It never replaces an existing file.
pub fn write_signing_key(path: &Path, role: KeyRole, key: &ed25519::SecretKey) -> Result<()> {
    let envelope = Envelope {
        role,
        description: format!("{role:?} Signing Key"),
        cbor_hex: format!("{SEED_PREFIX}{}", hex::encode(key.to_bytes())),
    };
    let bytes = serde_json::to_vec_pretty(&envelope)?;
    Ok(create_file(path, &bytes, PRIVATE_FILE_MODE)?)
}

/// Reads a key file, which must be for `role`.
pub fn read_signing_key(path: &Path, role: KeyRole) -> Result<ed25519::SecretKey> {
    let envelope: Envelope = surge_node::read_json(path)?;
    anyhow::ensure!(
        envelope.role == role,
        "{} holds a {:?} key; expected a {role:?} key",
        path.display(),
        envelope.role
    );
    let seed = envelope
        .cbor_hex
        .strip_prefix(SEED_PREFIX)
        .and_then(|text| <[u8; 32]>::from_hex(text).ok());
    let seed = seed.with_context(|| {
        format!(
            "{}: cborHex is not a CBOR string of 32 bytes",
            path.display()
        )
    })?;
    Ok(ed25519::SecretKey::from_seed(&seed))
}
