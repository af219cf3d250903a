//! Signature verification. A verifier returns `None` for a malformed argument, which fails the script.

use secp256k1::{Message, PublicKey, SECP256K1, XOnlyPublicKey, ecdsa, schnorr};
use surge_crypto::ed25519;

use super::{InvalidArgument, Result};
use crate::Value;

pub fn verify_with<'a>(
    verify: impl Fn(&[u8], &[u8], &[u8]) -> Option<bool>,
    [key, message, signature]: [&Value<'_>; 3],
) -> Result<Value<'a>> {
    verify(key.to_bytes()?, message.to_bytes()?, signature.to_bytes()?)
        .map(Value::Bool)
        .ok_or(InvalidArgument(
            "the key, message or signature is malformed",
        ))
}

pub fn verify_ed25519(key: &[u8], message: &[u8], signature: &[u8]) -> Option<bool> {
    let key = ed25519::PublicKey(key.try_into().ok()?);
    let signature = ed25519::Signature(signature.try_into().ok()?);
    Some(key.verify_strict(message, &signature).is_ok())
}

pub fn verify_ecdsa(key: &[u8], digest: &[u8], signature: &[u8]) -> Option<bool> {
    let key = PublicKey::from_byte_array_compressed(key.try_into().ok()?).ok()?;
    let signature = ecdsa::Signature::from_compact(signature).ok()?;
    let message = Message::from_digest(digest.try_into().ok()?);
    Some(SECP256K1.verify_ecdsa(&message, &signature, &key).is_ok())
}

pub fn verify_schnorr(key: &[u8], message: &[u8], signature: &[u8]) -> Option<bool> {
    let key = XOnlyPublicKey::from_slice(key).ok()?;
    let signature = schnorr::Signature::from_slice(signature).ok()?;
    Some(SECP256K1.verify_schnorr(&signature, message, &key).is_ok())
}
