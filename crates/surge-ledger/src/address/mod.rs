//! Payment and reward addresses (CIP-19).

pub(crate) mod byron;
mod text;

use std::fmt;
use std::str::FromStr;

use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use surge_crypto::{Hash28, ed25519};

use self::byron::ByronAddress;
use self::text::{format_address, parse_address};
use crate::ProtocolVersion;

const HASH_BYTES: usize = 28;
/// The size of an address that has a header and one credential.
const SHORT_ADDRESS_BYTES: usize = 1 + HASH_BYTES;
const ENTERPRISE_TYPE: u8 = 6;
const BYRON_TYPE: u8 = 8;
const REWARD_TYPE: u8 = 14;

/// Why bytes or text are not an address of the expected kind.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("Byron addresses need protocol version 2")]
    Byron,
    #[error("attributes of a Byron address have {0} bytes, the maximum is 64")]
    ByronAttributesTooLarge(usize),
    #[error("address has the bech32 prefix `{actual}`, expected `{expected}`")]
    WrongPrefix {
        actual: String,
        expected: &'static str,
    },
    #[error(
        "bech32 prefix `{0}` is not that of an address: `addr`, `addr_test`, `stake` or `stake_test`"
    )]
    UnknownPrefix(String),
    #[error("{address_hex} is not a valid {expected} address")]
    Invalid {
        address_hex: String,
        expected: &'static str,
    },
    #[error("invalid bech32 address: {0}")]
    Bech32(String),
}

/// What authorizes spending an output or using a stake account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(flat)]
pub enum Credential {
    /// The hash of a verification key.
    #[n(0)]
    Key(#[n(0)] Hash28),
    /// The hash of a script.
    #[n(1)]
    Script(#[n(0)] Hash28),
}

impl<C> CborLen<C> for Credential {
    fn cbor_len(&self, context: &mut C) -> usize {
        (self.script_bit(), self.hash()).cbor_len(context)
    }
}

impl Credential {
    /// The hash of the key or script.
    pub fn hash(&self) -> Hash28 {
        let (Self::Key(hash) | Self::Script(hash)) = self;
        *hash
    }

    fn script_bit(&self) -> u8 {
        u8::from(matches!(self, Self::Script(_)))
    }

    /// Reads the credential at `index` (0 or 1) of a validated address.
    #[expect(
        clippy::arithmetic_side_effects,
        clippy::indexing_slicing,
        reason = "the address is valid, so its header determines its length"
    )]
    fn from_address(address: &[u8], index: usize) -> Self {
        let (hashes, _) = address[1..].as_chunks();
        let hash = Hash28(hashes[index]);
        match address[0] >> (4 + index) & 1 {
            0 => Self::Key(hash),
            _ => Self::Script(hash),
        }
    }
}

impl fmt::Display for Credential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Key(hash) => write!(formatter, "key {hash}"),
            Self::Script(hash) => write!(formatter, "script {hash}"),
        }
    }
}

/// A base, pointer, enterprise or Byron address. Text and serde forms are bech32, or Byron's base58.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address(pub(crate) Box<[u8]>);

impl Address {
    /// Creates a base address, or an enterprise address if `stake` is `None`.
    pub fn new(network_id: u8, payment: Credential, stake: Option<Credential>) -> Self {
        let address_type = stake.map_or(ENTERPRISE_TYPE, |stake| stake.script_bit() << 1);
        let mut bytes = encode_prefix(address_type, network_id, payment);
        bytes.extend(stake.iter().flat_map(|stake| stake.hash().0));
        Self(bytes.into())
    }

    /// Creates the enterprise address of `key`.
    pub fn from_key(network_id: u8, key: &ed25519::PublicKey) -> Self {
        Self::new(network_id, Credential::Key(key.hash()), None)
    }

    /// Parses the binary form.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, AddressError> {
        ProtocolVersion::try_each(|version| check_payment_address(bytes, version))
            .map(|()| Self(bytes.into()))
    }

    /// The binary form.
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// The network that the address belongs to.
    pub fn network_id(&self) -> u8 {
        get_network_id(&self.0)
    }

    /// The credential that authorizes spending.
    pub fn payment_credential(&self) -> Credential {
        get_payment_credential(&self.0)
    }

    /// The credential whose stake the address's coins count toward, if it is a base address.
    pub fn stake_credential(&self) -> Option<Credential> {
        get_stake_credential(&self.0)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format_address(&self.0))
    }
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        Self::from_bytes(&parse_address(text)?)
    }
}

impl TryFrom<String> for Address {
    type Error = AddressError;

    fn try_from(text: String) -> Result<Self, AddressError> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

/// The address of a stake account. The text form is bech32.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct RewardAddress {
    #[n(0)]
    pub network_id: u8,
    #[n(1)]
    pub credential: Credential,
}

impl RewardAddress {
    /// Parses the binary form.
    #[expect(clippy::indexing_slicing, reason = "the length is checked first")]
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, AddressError> {
        if bytes.len() != SHORT_ADDRESS_BYTES || bytes[0] >> 4 < REWARD_TYPE {
            return Err(AddressError::Invalid {
                address_hex: hex::encode(bytes),
                expected: "reward",
            });
        }
        Ok(Self {
            network_id: get_network_id(bytes),
            credential: Credential::from_address(bytes, 0),
        })
    }

    /// Returns the binary form.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode_prefix(REWARD_TYPE, self.network_id, self.credential)
    }
}

impl fmt::Display for RewardAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format_address(&self.to_bytes()))
    }
}

impl FromStr for RewardAddress {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        Self::from_bytes(&parse_address(text)?)
    }
}

fn encode_prefix(address_type: u8, network_id: u8, credential: Credential) -> Vec<u8> {
    let header = (address_type | credential.script_bit()) << 4 | network_id & 0x0f;
    [&[header], &credential.hash().0[..]].concat()
}

/// Checks the type and the exact length.
pub(crate) fn check_payment_address(
    bytes: &[u8],
    version: ProtocolVersion,
) -> Result<(), AddressError> {
    let is_valid = match bytes.first().map(|header| header >> 4) {
        Some(0..=3) => bytes.len() == SHORT_ADDRESS_BYTES + HASH_BYTES,
        Some(4 | 5) if version.rules().has_conway_format => parse_pointer(bytes).is_some(),
        Some(4 | 5) => bytes
            .get(SHORT_ADDRESS_BYTES..)
            .is_some_and(|pointer| pallas_addresses::Pointer::parse_strict(pointer).is_ok()),
        Some(6 | 7) => bytes.len() == SHORT_ADDRESS_BYTES,
        Some(BYRON_TYPE) if !version.rules().has_conway_format => return Err(AddressError::Byron),
        Some(BYRON_TYPE) => match ByronAddress::parse(bytes) {
            Some(address) => return address.check_attribute_size(),
            None => false,
        },
        _ => false,
    };
    if !is_valid {
        return Err(AddressError::Invalid {
            address_hex: hex::encode(bytes),
            expected: "payment",
        });
    }
    Ok(())
}

/// Reads the slot, transaction index and certificate index, which have 32, 16 and 16 bits.
fn parse_pointer(address: &[u8]) -> Option<[u64; 3]> {
    let mut numbers = address
        .get(SHORT_ADDRESS_BYTES..)?
        .split_inclusive(|group| *group < 0x80);
    let mut read_number = |bit_count: usize| {
        let groups = numbers
            .next()
            .filter(|groups| groups.len() <= bit_count.div_ceil(7))?;
        let number = groups
            .iter()
            .fold(0, |number, group| number << 7 | u64::from(group & 0x7f));
        (*groups.last()? < 0x80 && number >> bit_count == 0).then_some(number)
    };
    let pointer = [read_number(32)?, read_number(16)?, read_number(16)?];
    numbers.next().is_none().then_some(pointer)
}

/// Returns the pointer of a pointer address. One that is out of range is zero, as on Cardano.
#[expect(
    clippy::indexing_slicing,
    reason = "the address is valid, so its header determines its length"
)]
pub(crate) fn get_pointer(address: &[u8]) -> Option<[u64; 3]> {
    matches!(address[0] >> 4, 4 | 5).then(|| parse_pointer(address).unwrap_or_default())
}

pub(crate) fn is_byron(address: &[u8]) -> bool {
    address
        .first()
        .is_some_and(|header| header >> 4 == BYRON_TYPE)
}

#[expect(
    clippy::indexing_slicing,
    reason = "the address is valid, so its header determines its length"
)]
pub(crate) fn get_network_id(address: &[u8]) -> u8 {
    ByronAddress::parse(address).map_or(address[0] & 0x0f, |byron| byron.network_id)
}

pub(crate) fn get_payment_credential(address: &[u8]) -> Credential {
    match ByronAddress::parse(address) {
        Some(byron) => Credential::Key(byron.root),
        None => Credential::from_address(address, 0),
    }
}

#[expect(
    clippy::indexing_slicing,
    reason = "the address is valid, so its header determines its length"
)]
pub(crate) fn get_stake_credential(address: &[u8]) -> Option<Credential> {
    (address[0] >> 4 <= 3).then(|| Credential::from_address(address, 1))
}
