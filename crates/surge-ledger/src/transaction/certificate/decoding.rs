//! Decodes certificates by Conway's rules. Pallas's decoder, which protocol version 1 uses, accepts
//! surplus elements and malformed relays, and refuses arrays of indefinite length.

use minicbor::bytes::{ByteArray, ByteVec};
use pallas_primitives::conway::Certificate;
use pallas_primitives::{PoolMetadata, RationalNumber, Relay, StakeCredential};
use surge_crypto::codec;

use crate::cbor::{self, Fields};
use crate::{TransactionError, UnsupportedFeature};

const RATIONAL_TAG: u64 = 30;
/// Bound on a DNS name and on a URL.
const MAX_NAME_BYTES: usize = 128;

type CertificateFields<'b> = Fields<'b, 10>;

pub fn decode_certificate(bytes: &[u8]) -> Result<Certificate, TransactionError> {
    use Certificate::*;
    let fields = CertificateFields::from_array("certificate", bytes)?;
    let read_credential = || decode_credential(fields.require(1)?);
    let (field_count, certificate) = match fields.decode::<u64>(0)? {
        0 => (2, StakeRegistration(read_credential()?)),
        1 => (2, StakeDeregistration(read_credential()?)),
        2 => (3, StakeDelegation(read_credential()?, fields.decode(2)?)),
        3 => (10, decode_pool_registration(&fields)?),
        4 => (3, PoolRetirement(fields.decode(1)?, fields.decode(2)?)),
        7 => (3, Reg(read_credential()?, fields.decode(2)?)),
        8 => (3, UnReg(read_credential()?, fields.decode(2)?)),
        11 => (
            4,
            StakeRegDeleg(read_credential()?, fields.decode(2)?, fields.decode(3)?),
        ),
        9 | 10 | 12..=18 => return Err(UnsupportedFeature::Governance.into()),
        variant => cbor::reject(format!("certificate variant {variant} is unknown"))?,
    };
    fields.check_max_count(field_count)?;
    Ok(certificate)
}

fn decode_credential(bytes: &[u8]) -> cbor::Result<StakeCredential> {
    let fields = Fields::<2>::from_array("credential", bytes)?;
    match fields.decode::<u64>(0)? {
        0 => fields.decode(1).map(StakeCredential::AddrKeyhash),
        1 => fields.decode(1).map(StakeCredential::ScriptHash),
        variant => cbor::reject(format!("credential has variant {variant}, expected 0 or 1")),
    }
}

fn decode_pool_registration(fields: &CertificateFields<'_>) -> cbor::Result<Certificate> {
    let margin = cbor::strip_tag("pool margin", fields.require(5)?, RATIONAL_TAG)?;
    let margin = Fields::<2>::from_array("pool margin", margin)?;
    let mut owners = cbor::read_array(cbor::strip_set_tag(fields.require(7)?), codec::decode)?;
    owners.sort_unstable();
    let metadata = fields.require(9)?;
    let has_metadata = cbor::get_type(metadata)? != minicbor::data::Type::Null;
    Ok(Certificate::PoolRegistration {
        operator: fields.decode(1)?,
        vrf_keyhash: fields.decode(2)?,
        pledge: fields.decode(3)?,
        cost: fields.decode(4)?,
        margin: RationalNumber {
            numerator: margin.decode(0)?,
            denominator: margin.decode(1)?,
        },
        reward_account: cbor::read_bytes(fields.require(6)?)?.to_vec().into(),
        pool_owners: owners.into(),
        relays: cbor::read_array(fields.require(8)?, decode_relay)?,
        pool_metadata: has_metadata
            .then(|| decode_pool_metadata(metadata))
            .transpose()?,
    })
}

fn decode_relay(bytes: &[u8]) -> cbor::Result<Relay> {
    let fields = Fields::<4>::from_array("relay", bytes)?;
    let read_port = || {
        fields
            .decode::<Option<u16>>(1)
            .map(|port| port.map(Into::into))
    };
    let (field_count, relay) = match fields.decode::<u64>(0)? {
        0 => {
            let ipv4 = fields
                .decode::<Option<ByteArray<4>>>(2)?
                .map(|address| address.to_vec().into());
            let ipv6 = fields
                .decode::<Option<ByteArray<16>>>(3)?
                .map(|address| address.to_vec().into());
            (4, Relay::SingleHostAddr(read_port()?, ipv4, ipv6))
        }
        1 => (
            3,
            Relay::SingleHostName(read_port()?, check_name(fields.decode(2)?)?),
        ),
        2 => (2, Relay::MultiHostName(check_name(fields.decode(1)?)?)),
        variant => return cbor::reject(format!("relay has variant {variant}, expected 0 to 2")),
    };
    fields.check_max_count(field_count).map(|()| relay)
}

fn decode_pool_metadata(bytes: &[u8]) -> cbor::Result<PoolMetadata> {
    let fields = Fields::<2>::from_array("pool metadata", bytes)?;
    Ok(PoolMetadata {
        url: check_name(fields.decode(0)?)?,
        hash: Vec::from(fields.decode::<ByteVec>(1)?).into(),
    })
}

fn check_name(name: String) -> cbor::Result<String> {
    match name.len() {
        0..=MAX_NAME_BYTES => Ok(name),
        size => cbor::reject(format!(
            "DNS name or URL has {size} bytes, the maximum is {MAX_NAME_BYTES}"
        )),
    }
}
