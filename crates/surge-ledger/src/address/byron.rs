//! Byron addresses, and the hash by which a bootstrap witness authorizes one.

use std::collections::BTreeMap;

use minicbor::bytes::ByteSlice;
use minicbor::data::Tagged;
use minicbor::{Decode, Encode};
use surge_crypto::{Hash28, codec, ed25519};

use super::{AddressError, is_byron};
use crate::cbor;

static CRC32: crc::Crc<u32> = crc::Crc::<u32>::new(&crc::CRC_32_ISO_HDLC);
const DERIVATION_PATH_ATTRIBUTE: u8 = 1;
const NETWORK_MAGIC_ATTRIBUTE: u8 = 2;
const MAX_ATTRIBUTE_BYTES: usize = 64;
/// The address types of a verification key and of a redemption key.
const ADDRESS_TYPES: [u8; 2] = [0, 2];

pub(super) struct ByronAddress {
    /// The hash of the spending key and the attributes.
    pub root: Hash28,
    pub network_id: u8,
    attribute_bytes: usize,
}

fn decode_canonical<'b, T: Decode<'b, ()> + Encode<()>>(bytes: &'b [u8]) -> Option<T> {
    codec::decode(bytes)
        .ok()
        .filter(|value| codec::encode(value) == bytes)
}

impl ByronAddress {
    /// Returns `None` unless `bytes`, which are not empty, are a Byron address.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "the attributes are parts of `bytes`"
    )]
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        if !is_byron(bytes) {
            return None;
        }
        let (payload, checksum): (Tagged<24, &ByteSlice>, u32) = decode_canonical(bytes)?;
        let (root, attributes, address_type): (_, BTreeMap<u8, &ByteSlice>, _) =
            decode_canonical(payload.value())?;
        let mut address = Self {
            root,
            network_id: 1,
            attribute_bytes: 0,
        };
        for (key, value) in attributes {
            match key {
                DERIVATION_PATH_ATTRIBUTE => {
                    address.attribute_bytes += cbor::read_bytes(value).ok()?.len()
                }
                NETWORK_MAGIC_ATTRIBUTE => {
                    address.network_id = decode_canonical::<u32>(value).map(|_| 0)?
                }
                _ => address.attribute_bytes += value.len(),
            }
        }
        (CRC32.checksum(payload.value()) == checksum && ADDRESS_TYPES.contains(&address_type))
            .then_some(address)
    }

    pub fn check_attribute_size(&self) -> Result<(), AddressError> {
        match self.attribute_bytes {
            0..=MAX_ATTRIBUTE_BYTES => Ok(()),
            actual => Err(AddressError::ByronAttributesTooLarge(actual)),
        }
    }
}

/// Returns the root of the address that a bootstrap witness with these fields can spend from.
pub(crate) fn compute_root(
    key: &ed25519::PublicKey,
    chain_code: &[u8],
    attributes: &[u8],
) -> Hash28 {
    /// The CBOR that precedes the key in `[0, [0, key and chain code], attributes]`.
    const PREFIX: &[u8] = &[0x83, 0x00, 0x82, 0x00, 0x58, 0x40];
    Hash28::digest(&cryptoxide::hashing::sha3_256(
        &[PREFIX, &key.0, chain_code, attributes].concat(),
    ))
}
