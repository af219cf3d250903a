//! Conversion between Conway certificates and stake actions.

mod decoding;

pub use decoding::decode_certificate;
use pallas_primitives::conway::Certificate;
use pallas_primitives::{RationalNumber, StakeCredential};
use surge_crypto::{Hash28, Hash32, codec};

use super::body::{self, Body};
use crate::{
    Credential, Margin, PoolId, PoolParameters, ProtocolVersion, RewardAddress, StakeAction,
    StakeError, TransactionError, UnsupportedFeature, cbor,
};

/// Returns the actions of each certificate of `body`.
pub fn read_certificates(
    body: &Body<'_>,
    version: ProtocolVersion,
) -> Result<Vec<Vec<StakeAction>>, TransactionError> {
    if !version.rules().has_conway_format {
        return body.read_optional_set(body::CERTIFICATES, |bytes| {
            to_actions(codec::decode(bytes)?)
        });
    }
    let certificates = body.read_optional_set(body::CERTIFICATES, decode_certificate)?;
    let mut encodings = Vec::from_iter(certificates.iter().map(codec::encode));
    cbor::sort_set("certificates", &mut encodings)?;
    certificates.into_iter().map(to_actions).collect()
}

fn to_actions(certificate: Certificate) -> Result<Vec<StakeAction>, TransactionError> {
    let mut actions = Vec::with_capacity(1);
    let action = match certificate {
        Certificate::StakeRegistration(credential) => StakeAction::Register {
            credential: credential.into(),
            deposit: None,
        },
        Certificate::Reg(credential, deposit) => StakeAction::Register {
            credential: credential.into(),
            deposit: Some(deposit),
        },
        Certificate::StakeDeregistration(credential) => StakeAction::Deregister {
            credential: credential.into(),
            refund: None,
        },
        Certificate::UnReg(credential, refund) => StakeAction::Deregister {
            credential: credential.into(),
            refund: Some(refund),
        },
        Certificate::StakeDelegation(credential, pool) => StakeAction::Delegate {
            credential: credential.into(),
            pool_id: PoolId(Hash28(*pool)),
        },
        Certificate::StakeRegDeleg(credential, pool, deposit) => {
            let credential = credential.into();
            actions.push(StakeAction::Register {
                credential,
                deposit: Some(deposit),
            });
            StakeAction::Delegate {
                credential,
                pool_id: PoolId(Hash28(*pool)),
            }
        }
        Certificate::PoolRetirement(pool, epoch) => StakeAction::RetirePool {
            pool_id: PoolId(Hash28(*pool)),
            epoch,
        },
        certificate => convert_pool_registration(certificate)?,
    };
    actions.push(action);
    Ok(actions)
}

/// Converts a pool registration. Every other remaining certificate belongs to governance.
fn convert_pool_registration(certificate: Certificate) -> Result<StakeAction, TransactionError> {
    let Certificate::PoolRegistration {
        operator,
        vrf_keyhash,
        pledge,
        cost,
        margin,
        reward_account,
        pool_owners,
        pool_metadata,
        ..
    } = certificate
    else {
        return Err(UnsupportedFeature::Governance.into());
    };
    let RationalNumber {
        numerator,
        denominator,
    } = margin;
    if denominator == 0 || numerator > denominator {
        cbor::reject::<()>(format!(
            "pool margin is {numerator}/{denominator}, expected 0 to 1"
        ))?;
    }
    let hash_bytes = pool_metadata.map_or(0, |metadata| metadata.hash.len());
    if hash_bytes > size_of::<Hash32>() {
        return Err(StakeError::PoolMetadataHashTooLong(hash_bytes).into());
    }
    let mut owners: Vec<_> = pool_owners.iter().map(|owner| Hash28(**owner)).collect();
    cbor::sort_set("pool owners", &mut owners)?;
    let parameters = PoolParameters {
        vrf_key_hash: Hash32(*vrf_keyhash),
        pledge,
        cost,
        margin: Margin {
            numerator,
            denominator,
        },
        reward_address: RewardAddress::from_bytes(&reward_account)?,
        owners,
    };
    Ok(StakeAction::RegisterPool {
        pool_id: PoolId(Hash28(*operator)),
        parameters,
    })
}

/// Returns the certificate that expresses `action`, if it is one.
pub fn to_certificate(action: &StakeAction) -> Option<Certificate> {
    let to_hash = |pool_id: PoolId| pool_id.0.0.into();
    Some(match *action {
        StakeAction::Withdraw { .. } | StakeAction::UpdatePool { .. } => return None,
        StakeAction::Register {
            credential,
            deposit,
        } => match deposit {
            Some(deposit) => Certificate::Reg(credential.into(), deposit),
            None => Certificate::StakeRegistration(credential.into()),
        },
        StakeAction::Deregister { credential, refund } => match refund {
            Some(refund) => Certificate::UnReg(credential.into(), refund),
            None => Certificate::StakeDeregistration(credential.into()),
        },
        StakeAction::Delegate {
            credential,
            pool_id,
        } => Certificate::StakeDelegation(credential.into(), to_hash(pool_id)),
        StakeAction::RetirePool { pool_id, epoch } => {
            Certificate::PoolRetirement(to_hash(pool_id), epoch)
        }
        StakeAction::RegisterPool {
            pool_id,
            ref parameters,
        } => Certificate::PoolRegistration {
            operator: to_hash(pool_id),
            vrf_keyhash: parameters.vrf_key_hash.0.into(),
            pledge: parameters.pledge,
            cost: parameters.cost,
            margin: RationalNumber {
                numerator: parameters.margin.numerator,
                denominator: parameters.margin.denominator,
            },
            reward_account: parameters.reward_address.to_bytes().into(),
            pool_owners: Vec::from_iter(parameters.owners.iter().map(|owner| owner.0.into()))
                .into(),
            relays: Vec::new(),
            pool_metadata: None,
        },
    })
}

impl From<StakeCredential> for Credential {
    fn from(credential: StakeCredential) -> Self {
        match credential {
            StakeCredential::AddrKeyhash(hash) => Self::Key(Hash28(*hash)),
            StakeCredential::ScriptHash(hash) => Self::Script(Hash28(*hash)),
        }
    }
}

impl From<Credential> for StakeCredential {
    fn from(credential: Credential) -> Self {
        match credential {
            Credential::Key(hash) => Self::AddrKeyhash(hash.0.into()),
            Credential::Script(hash) => Self::ScriptHash(hash.0.into()),
        }
    }
}
