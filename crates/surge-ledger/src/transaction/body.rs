//! The fields of a Conway transaction body.

use minicbor::bytes::ByteSlice;
use surge_crypto::{Hash28, codec};

use super::{MAX_TRANSACTION_BYTES, certificate};
use crate::cbor::{self, Fields};
use crate::{
    Coin, Output, OutputReference, ProtocolVersion, RewardAddress, StakeAction, TransactionError,
    UnsupportedFeature, value,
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
pub const COLLATERAL: usize = 13;
pub const REQUIRED_SIGNERS: usize = 14;
pub const NETWORK_ID: usize = 15;
pub const COLLATERAL_RETURN: usize = 16;
pub const TOTAL_COLLATERAL: usize = 17;
pub const REFERENCE_INPUTS: usize = 18;
const UNASSIGNED_FIELDS: [usize; 3] = [6, 10, 12];
pub const COLLATERAL_FIELDS: [usize; 3] = [COLLATERAL, COLLATERAL_RETURN, TOTAL_COLLATERAL];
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
    let reference_inputs = read_optional_inputs(body, REFERENCE_INPUTS, "reference inputs")?;
    cbor::sort_set("inputs", &mut inputs)?;
    if inputs.is_empty() {
        return Err(TransactionError::NoInputs);
    }
    Ok((inputs, reference_inputs))
}

/// Returns the sorted references of the field `key`. `name` appears in errors.
pub fn read_optional_inputs(
    body: &Body<'_>,
    key: usize,
    name: &str,
) -> cbor::Result<Vec<OutputReference>> {
    let mut references = body.read_optional_set(key, decode_reference)?;
    cbor::sort_set(name, &mut references).map(|()| references)
}

/// Returns the start and end of `part`, a subslice of `transaction`.
#[expect(
    clippy::arithmetic_side_effects,
    reason = "`part` is a subslice of `transaction`"
)]
pub fn locate_part(transaction: &[u8], part: &[u8]) -> [u16; 2] {
    const _: () = assert!(MAX_TRANSACTION_BYTES <= u16::MAX as usize);
    let start = part.as_ptr().addr() - transaction.as_ptr().addr();
    [start as u16, (start + part.len()) as u16]
}

/// Returns the outputs of `body`, and their boundaries in the `transaction` that contains it.
pub fn read_outputs(
    transaction: &[u8],
    body: &Body<'_>,
    version: ProtocolVersion,
) -> Result<(Vec<Output>, Box<[u16]>), TransactionError> {
    let mut offsets = Vec::new();
    let outputs = cbor::read_array(body.require(OUTPUTS)?, |output| {
        // The end of the previous array element is the start of this one.
        offsets.pop();
        offsets.extend(locate_part(transaction, output));
        Output::validate_created(output, version)
    })?;
    Ok((outputs, offsets[..].into()))
}

/// Returns the required signers, which are distinct and sorted from protocol version 2.
pub fn read_required_signers(
    body: &Body<'_>,
    version: ProtocolVersion,
) -> cbor::Result<Vec<Hash28>> {
    let mut signers = body.read_optional_set(REQUIRED_SIGNERS, codec::decode)?;
    if version.rules().has_conway_format {
        cbor::sort_set("required signers", &mut signers)?;
    }
    Ok(signers)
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

pub fn read_withdrawals(body: &Body<'_>) -> Result<Vec<(RewardAddress, Coin)>, TransactionError> {
    let Some(withdrawals) = body.get(WITHDRAWALS) else {
        return Ok(Vec::new());
    };
    let entries = cbor::read_map::<&ByteSlice>("withdrawal map", withdrawals)?;
    if entries.is_empty() {
        cbor::reject::<()>("withdrawal map is empty")?;
    }
    (entries.into_iter())
        .map(|(address, amount)| Ok((RewardAddress::from_bytes(address)?, codec::decode(amount)?)))
        .collect()
}

/// Returns the actions of each withdrawal and then of each certificate, as Conway orders them.
pub fn read_stake_actions(
    body: &Body<'_>,
    version: ProtocolVersion,
) -> Result<Vec<Vec<StakeAction>>, TransactionError> {
    let withdrawals = read_withdrawals(body)?.into_iter();
    let mut actions = Vec::from_iter(
        withdrawals.map(|(address, amount)| vec![StakeAction::Withdraw { address, amount }]),
    );
    actions.extend(certificate::read_certificates(body, version)?);
    Ok(actions)
}
