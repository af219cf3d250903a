//! Committee selection and the conditions under which a certificate is valid.

use surge_consensus::{
    AnnouncementId, Bitmap, Certificate, CertificateError, ChainRule, Committee, Vote, VoteSubject,
    testing::TestNetwork,
};
use surge_crypto::{Hash28, Hash32, bls, codec};
use surge_ledger::{PoolId, PoolStake, ProtocolVersion};

const GENESIS_HASH: Hash32 = Hash32([1; 32]);
const SUBJECT: VoteSubject = VoteSubject::EndorserBlock(AnnouncementId(Hash32([2; 32])));

fn derive_key(index: u8) -> bls::SecretKey {
    bls::SecretKey::from_seed(&[index; 32])
}

fn create_pools(stakes: &[u64]) -> Vec<PoolStake> {
    let pools = (0..).zip(stakes).map(|(index, &stake)| PoolStake {
        id: PoolId(Hash28([index; 28])),
        stake,
        vrf_key_hash: Hash32::default(),
        voting_key: Some(derive_key(index).public_key()),
        node_key: None,
    });
    pools.collect()
}

fn certify_subject(committee: &Committee, seats: &[u8]) -> Certificate {
    let votes: Vec<_> = seats
        .iter()
        .map(|&seat| Vote {
            seat: seat.into(),
            signature: SUBJECT.sign(&GENESIS_HASH, &derive_key(seat)),
        })
        .collect();
    Certificate::aggregate(committee, &votes).unwrap()
}

fn verify_signers(committee: &Committee, seats: &[u8]) -> Result<u64, CertificateError> {
    certify_subject(committee, seats).verify(&GENESIS_HASH, &SUBJECT, committee)
}

#[test]
fn seats_are_ordered_by_stake_then_pool_id() {
    let pools = create_pools(&[5, 9, 5, 1]);
    let committee = Committee::new(&pools, 3);
    let seats: Vec<_> = pools
        .iter()
        .map(|pool| committee.find_seat(&pool.id))
        .collect();
    assert_eq!(seats, [Some(1), Some(0), Some(2), None]);
}

#[test]
fn committee_grows_to_99_percent_of_stake_from_version_5() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |genesis| {
        genesis.consensus.committee_size = 2
    });
    let count_seats = |pools: &[PoolStake], version| {
        let committee = network.config.select_committee(pools, version);
        committee.seats().len()
    };
    for (stakes, expected) in [
        ([995, 2, 2, 1], 2),
        ([500, 490, 5, 5], 2),
        ([500, 489, 6, 5], 3),
        ([500, 400, 89, 11], 4),
    ] {
        let pools = create_pools(&stakes);
        assert_eq!(count_seats(&pools, ProtocolVersion::V5), expected);
        assert_eq!(count_seats(&pools, ProtocolVersion::V4), 2);
    }
    let equal_pools = vec![create_pools(&[1]).remove(0); 5_000];
    assert_eq!(count_seats(&equal_pools, ProtocolVersion::V5), 4_096);
}

#[test]
fn quorum_is_exactly_75_percent() {
    let committee = Committee::new(&create_pools(&[500, 250, 249, 1]), 4);
    assert_eq!(verify_signers(&committee, &[0, 1]), Ok(750));
    let expected = CertificateError::InsufficientStake {
        actual: 749,
        required: 750,
    };
    assert_eq!(verify_signers(&committee, &[0, 2, 2]), Err(expected));
}

#[test]
fn quorum_counts_unseated_stake_and_rounds_up() {
    let committee = Committee::new(&create_pools(&[4, 3, 3]), 2);
    let expected = CertificateError::InsufficientStake {
        actual: 7,
        required: 8,
    };
    assert_eq!(verify_signers(&committee, &[0, 1]), Err(expected));
}

#[test]
fn certificate_is_bound_to_announcement_chain_and_committee() {
    let committee = Committee::new(&create_pools(&[3, 3, 2]), 3);
    let certificate = certify_subject(&committee, &[0, 1]);
    let other_subject = VoteSubject::EndorserBlock(AnnouncementId::default());
    let other_committee = Committee::new(&create_pools(&[2, 3, 3]), 3);
    for result in [
        certificate.verify(&GENESIS_HASH, &other_subject, &committee),
        certificate.verify(&Hash32::default(), &SUBJECT, &committee),
        certificate.verify(&GENESIS_HASH, &SUBJECT, &other_committee),
    ] {
        assert_eq!(result, Err(CertificateError::InvalidSignature));
    }
}

#[test]
fn forged_signer_bitmaps_are_rejected() {
    let mut pools = create_pools(&[1; 4]);
    pools[3].voting_key = None;
    let committee = Committee::new(&pools, 4);
    let signature = certify_subject(&committee, &[0]).signature;
    for (bit_count, signer_count, expected) in [
        (4, 3, CertificateError::InvalidSignature),
        (4, 4, CertificateError::MissingVotingKey { seat: 3 }),
        (
            5,
            5,
            CertificateError::WrongBitmapLength {
                actual: 5,
                expected: 4,
            },
        ),
    ] {
        let certificate = Certificate {
            signers: Bitmap::from_ones(bit_count, 0..signer_count),
            signature,
        };
        assert_eq!(
            certificate.verify(&GENESIS_HASH, &SUBJECT, &committee),
            Err(expected)
        );
    }
}

#[test]
fn bitmap_decoding_rejects_padding_bits_and_wrong_sizes() {
    let bitmap = Bitmap::from_ones(10, [0, 9]);
    let encoded = codec::encode(&bitmap);
    assert_eq!(encoded, [0x82, 10, 0x42, 0b1, 0b10]);
    assert_eq!(minicbor::len(&bitmap), encoded.len());
    assert!(
        codec::decode::<Bitmap>(&encoded)
            .unwrap()
            .iter_ones()
            .eq([0, 9])
    );
    assert!(codec::decode::<Bitmap>(&[0x82, 10, 0x42, 0b1, 0b100]).is_err());
    assert!(codec::decode::<Bitmap>(&[0x82, 17, 0x42, 0b1, 0b10]).is_err());
}
