//! The text forms of addresses.

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32, Hrp};

use super::{AddressError, ByronAddress, REWARD_TYPE, is_byron};

/// Payment and reward prefixes, each by network id.
const PREFIXES: [[&str; 2]; 2] = [["addr_test", "addr"], ["stake_test", "stake"]];
/// Decoding base58 takes quadratic time.
const MAX_BASE58_BYTES: usize = 2_048;

fn get_prefix(bytes: &[u8]) -> Option<&'static str> {
    let header = bytes.first()?;
    PREFIXES
        .get(usize::from(header >> 4 >= REWARD_TYPE))?
        .get(usize::from(header & 0x0f))
        .copied()
}

/// Returns bech32 or base58, or hex for a network id that has no bech32 prefix.
pub(super) fn format_address(bytes: &[u8]) -> String {
    if is_byron(bytes) {
        return bs58::encode(bytes).into_string();
    }
    get_prefix(bytes)
        .and_then(|prefix| bech32::encode::<Bech32>(Hrp::parse_unchecked(prefix), bytes).ok())
        .unwrap_or_else(|| hex::encode(bytes))
}

/// Returns the bytes of a Byron address, or of bech32 whose prefix matches its header byte.
pub(super) fn parse_address(text: &str) -> Result<Vec<u8>, AddressError> {
    let decoded = match CheckedHrpstring::new::<Bech32>(text) {
        Ok(decoded) => decoded,
        Err(error) => {
            return parse_base58(text).ok_or_else(|| AddressError::Bech32(error.to_string()));
        }
    };
    let (actual, bytes) = (
        decoded.hrp().to_lowercase(),
        Vec::from_iter(decoded.byte_iter()),
    );
    if !PREFIXES.as_flattened().contains(&actual.as_str()) {
        return Err(AddressError::UnknownPrefix(actual));
    }
    match get_prefix(&bytes) {
        Some(expected) if expected == actual => Ok(bytes),
        Some(expected) => Err(AddressError::WrongPrefix { actual, expected }),
        None => Err(AddressError::Invalid {
            address_hex: hex::encode(bytes),
            expected: "Shelley",
        }),
    }
}

fn parse_base58(text: &str) -> Option<Vec<u8>> {
    if !(1..=MAX_BASE58_BYTES).contains(&text.len()) {
        return None;
    }
    let bytes = bs58::decode(text).into_vec().ok()?;
    ByronAddress::parse(&bytes).map(|_| bytes)
}
