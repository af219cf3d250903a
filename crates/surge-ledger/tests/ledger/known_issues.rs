//! Expected failures: each test asserts the correct behaviour for a known issue of the README.

use surge_crypto::codec;

use crate::fixture::*;

const DELEGATOR: u8 = 1;

/// Applies a joint endorsement of version 3, and returns the number of pools that then endorse it.
fn endorse_version_3(chain: &mut Chain, signers: &[u8]) -> usize {
    let metadatum = codec::decode(&codec::encode(&(3, 7))).unwrap();
    let result = chain.submit(signers, |builder| {
        builder
            .add_stake_action(create_registration(WALLET))
            .set_metadata(JOINT_ENDORSEMENT_LABEL, &metadatum)
    });
    result.unwrap();
    chain.state.iter_endorsements().count()
}

#[test]
#[should_panic(expected = "a delegation of the current epoch completed the quorum")]
fn joint_endorsement_counts_only_active_stake() {
    let mut chain = Chain::new().with_version(ProtocolVersion::V1);
    assert_eq!(
        endorse_version_3(&mut chain.clone(), &GENESIS_POOLS[..1]),
        0
    );
    let result = chain.submit(&[DELEGATOR], |builder| {
        builder
            .add_stake_action(create_registration(DELEGATOR))
            .add_stake_action(create_delegation(DELEGATOR, GENESIS_POOLS[0]))
            .add_output(create_output(Some(DELEGATOR), 6 * GENESIS_POOL_STAKE))
    });
    result.unwrap();
    assert_eq!(
        endorse_version_3(&mut chain, &GENESIS_POOLS[..1]),
        0,
        "a delegation of the current epoch completed the quorum"
    );
}

/// A release that supports only version 2 ignores the metadatum, and the state hash covers endorsements.
#[test]
#[should_panic(expected = "the state differs from that of a release without version 3")]
fn joint_endorsement_of_version_3_keeps_releases_in_agreement_under_version_2() {
    let mut chain = Chain::new().with_version(ProtocolVersion::V2);
    assert_eq!(
        endorse_version_3(&mut chain, &GENESIS_POOLS),
        0,
        "the state differs from that of a release without version 3"
    );
}
