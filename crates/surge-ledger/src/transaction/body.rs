//! The fields of a Conway transaction body.

use minicbor::bytes::ByteSlice;

use super::certificate;
use crate::cbor::{self, Fields};
use crate::{
    OutputReference, RewardAddress, StakeAction, TransactionError, UnsupportedFeature, value,
};

pub const INPUTS: usize = 0;
pub const OUTPUTS: usize = 1;
pub const FEE: usize = 2;
pub const TTL: usize = 3;
pub const CERTIFICATES: usize = 4;
pub const WITHDRAWALS: usize = 5;
pub const AUXILIARY_DATA_HASH: usize = 7;
pub const VALID_FROM: usize = 8;
pub const MINT: usize = 9;
pub const SCRIPT_DATA_HASH: usize = 11;
pub const REQUIRED_SIGNERS: usize = 14;
pub const NETWORK_ID: usize = 15;
pub const REFERENCE_INPUTS: usize = 18;
const UNASSIGNED_FIELDS: [usize; 3] = [6, 10, 12];
const COLLATERAL_FIELDS: [usize; 3] = [13, 16, 17];
const GOVERNANCE_FIELDS: [usize; 4] = [19, 20, 21, 22];

pub type Body<'b> = Fields<'b, 23>;

/// Splits a body into its fields and refuses the unsupported ones.
pub fn split_body(bytes: &[u8]) -> Result<Body<'_>, TransactionError> {
    let body = Body::from_map("transaction body", bytes)?;
    if let Some(key) = UNASSIGNED_FIELDS
        .into_iter()
        .find(|&key| body.get(key).is_some())
    {
        cbor::reject::<()>(format!("transaction body: field {key} is unknown"))?;
    }
    if body.contains_any(&COLLATERAL_FIELDS) {
        return Err(UnsupportedFeature::Plutus.into());
    }
    if body.contains_any(&GOVERNANCE_FIELDS) {
        return Err(UnsupportedFeature::Governance.into());
    }
    Ok(body)
}

pub fn decode_reference(bytes: &[u8]) -> cbor::Result<OutputReference> {
    let fields = Fields::<2>::from_array("input", bytes)?;
    Ok(OutputReference {
        transaction_id: fields.decode(0)?,
        index: fields.decode(1)?,
    })
}

/// Returns the sorted inputs and reference inputs.
pub fn read_inputs(
    body: &Body<'_>,
) -> Result<(Vec<OutputReference>, Vec<OutputReference>), TransactionError> {
    let mut inputs =
        cbor::read_array(cbor::strip_set_tag(body.require(INPUTS)?), decode_reference)?;
    let mut reference_inputs = body.read_optional_set(REFERENCE_INPUTS, decode_reference)?;
    cbor::sort_set("inputs", &mut inputs)?;
    cbor::sort_set("reference inputs", &mut reference_inputs)?;
    if inputs.is_empty() {
        return Err(TransactionError::NoInputs);
    }
    Ok((inputs, reference_inputs))
}

/// Returns the validated encoding of the mint field, or no bytes if it is absent.
pub fn read_mint<'b>(body: &Body<'b>) -> cbor::Result<&'b [u8]> {
    let Some(mint) = body.get(MINT) else {
        return Ok(&[]);
    };
    match value::check_assets::<i64>(mint)? {
        0 => cbor::reject("mint field is empty"),
        _ => Ok(mint),
    }
}

/// Returns the withdrawals followed by the certificates, the order in which Conway applies them.
pub fn read_stake_actions(body: &Body<'_>) -> Result<Vec<StakeAction>, TransactionError> {
    let mut actions = Vec::new();
    if let Some(withdrawals) = body.get(WITHDRAWALS) {
        for (address, amount) in cbor::read_map::<&ByteSlice>("withdrawal map", withdrawals)? {
            actions.push(StakeAction::Withdraw {
                address: RewardAddress::from_bytes(address)?,
                amount: surge_crypto::codec::decode(amount)?,
            });
        }
        if actions.is_empty() {
            cbor::reject::<()>("withdrawal map is empty")?;
        }
    }
    body.read_optional_set(CERTIFICATES, |bytes| {
        certificate::decode_certificate(bytes, &mut actions)
    })?;
    Ok(actions)
}
