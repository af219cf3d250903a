//! Certificates and pools.

use std::net::{Ipv4Addr, Ipv6Addr};

use pallas_primitives::conway::Certificate;
use pallas_primitives::{Relay, StakeCredential};
use serde_json::{Value, json};
use surge_crypto::Hash28;
use surge_ledger::{Coin, Credential, PoolId, RewardAddress};

use super::format::{Ada, Hex, format_pool_id, format_ratio, get_credential_origin};

/// As in Ogmios, a certificate that both registers and delegates becomes two.
pub fn describe_certificate(certificate: &Certificate) -> Vec<Value> {
    use Certificate::*;
    const REGISTRATION: &str = "stakeCredentialRegistration";
    const DEREGISTRATION: &str = "stakeCredentialDeregistration";
    let format_pool = |hash: &[u8; 28]| format_pool_id(PoolId(Hash28(*hash)));
    let describe_delegation = |credential, pool| {
        let mut delegation = describe_action("stakeDelegation", credential, None);
        delegation["stakePool"] = json!({"id": format_pool(pool)});
        delegation
    };
    vec![match certificate {
        StakeRegistration(credential) => describe_action(REGISTRATION, credential, None),
        Reg(credential, deposit) => describe_action(REGISTRATION, credential, Some(*deposit)),
        StakeDeregistration(credential) => describe_action(DEREGISTRATION, credential, None),
        UnReg(credential, refund) => describe_action(DEREGISTRATION, credential, Some(*refund)),
        StakeDelegation(credential, pool) => describe_delegation(credential, pool),
        StakeRegDeleg(credential, pool, deposit) => {
            let registration = describe_action(REGISTRATION, credential, Some(*deposit));
            return vec![registration, describe_delegation(credential, pool)];
        }
        PoolRetirement(pool, epoch) => json!({
            "type": "stakePoolRetirement",
            "stakePool": {"id": format_pool(pool), "retirementEpoch": epoch},
        }),
        PoolRegistration {
            operator,
            vrf_keyhash,
            pledge,
            cost,
            margin,
            reward_account,
            pool_owners,
            relays,
            pool_metadata,
        } => {
            let reward_address = RewardAddress::from_bytes(reward_account).ok();
            let mut pool = json!({
                "id": format_pool(operator),
                "vrfVerificationKeyHash": Hex(vrf_keyhash),
                "pledge": Ada::new(pledge),
                "cost": Ada::new(cost),
                "margin": format_ratio(margin.numerator, margin.denominator),
                "rewardAccount": reward_address.map(|address| address.to_string()),
                "owners": Vec::from_iter(pool_owners.iter().map(Hex)),
                "relays": Vec::from_iter(relays.iter().map(describe_relay)),
            });
            if let Some(metadata) = pool_metadata {
                pool["metadata"] = json!({"url": metadata.url, "hash": Hex(&metadata.hash[..])});
            }
            json!({"type": "stakePoolRegistration", "stakePool": pool})
        }
        // The ledger refuses the certificates of governance.
        _ => return Vec::new(),
    }]
}

fn describe_action(kind: &str, credential: &StakeCredential, deposit: Option<Coin>) -> Value {
    let credential = Credential::from(credential.clone());
    remove_nulls(json!({
        "type": kind,
        "from": get_credential_origin(credential),
        "credential": credential.hash(),
        "deposit": deposit.map(Ada::new),
    }))
}

fn describe_relay(relay: &Relay) -> Value {
    remove_nulls(match relay {
        Relay::SingleHostAddr(port, ipv4, ipv6) => {
            let ipv4 = ipv4
                .as_ref()
                .and_then(|bytes| <[u8; 4]>::try_from(&bytes[..]).ok());
            let ipv6 = ipv6
                .as_ref()
                .and_then(|bytes| <[u8; 16]>::try_from(&bytes[..]).ok());
            // Cardano encodes an IPv6 address as four little-endian words.
            let ipv6 = ipv6.map(|mut bytes| {
                bytes.chunks_mut(4).for_each(<[u8]>::reverse);
                Ipv6Addr::from(bytes)
            });
            json!({"type": "ipAddress", "ipv4": ipv4.map(Ipv4Addr::from), "ipv6": ipv6, "port": port})
        }
        Relay::SingleHostName(port, name) => {
            json!({"type": "hostname", "hostname": name, "port": port})
        }
        Relay::MultiHostName(name) => json!({"type": "hostname", "hostname": name}),
    })
}

/// Ogmios omits an absent field of `object`.
pub fn remove_nulls(mut object: Value) -> Value {
    if let Some(fields) = object.as_object_mut() {
        fields.retain(|_, value| !value.is_null());
    }
    object
}
