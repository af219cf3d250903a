//! Pinned encodings, round trips and mutation fuzzing of the wire and disk formats.

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use surge_consensus::*;
use surge_crypto::{Hash32, codec};

use crate::*;

const MUTATION_COUNT: usize = 5_000;

/// A value of every format, from a chain that has committed one endorser block.
struct Samples {
    network: TestNetwork,
    announced: Announced,
    block: Arc<AppliedBlock>,
    header: Header,
    follow_up: FollowUp,
}

fn create_samples() -> Samples {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &STAKES, |genesis| {
        genesis.reset_to_version(surge_ledger::ProtocolVersion::V1);
        genesis.ledger.outputs[0].count = 2
    });
    let announced = Announced::from_genesis(&network);
    let replaces = Some(Replacement {
        id: announced.commit.announcement.id(),
        certificate: announced.commit.certificate.clone(),
    });
    let content = BlockContent {
        transactions: vec![network.create_payment(1)],
        proposal: Some(EbProposal {
            replaces,
            budget_level: 0,
            ..network.create_proposal(&announced.data)
        }),
        ..announced.create_content(&network)
    };
    let block = network.extend_chain(&announced.block, content);
    let header = block.header.clone().unwrap();
    let announcement = Announcement {
        index: 1,
        ..header.announcement().unwrap()
    };
    let mut keys = network.get_pool_keys(network.find_issuer(&header));
    let follow_up = FollowUp::sign(
        &network.config,
        announcement,
        block.anchors().last().unwrap(),
        &mut keys,
    )
    .unwrap();
    Samples {
        network,
        announced,
        block,
        header,
        follow_up,
    }
}

/// Returns variants of `bytes` with changed, inserted, removed or truncated bytes.
fn generate_mutations(bytes: &[u8]) -> impl Iterator<Item = Bytes> {
    /// CBOR heads of longer integers, huge lengths and indefinite arrays.
    const CBOR_HEADS: [u8; 8] = [0x18, 0x1b, 0x5b, 0x98, 0x9b, 0x9f, 0xf6, 0xff];
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mutations = std::iter::repeat_with(move || {
        let mut mutated = bytes.to_vec();
        let index = rng.random_range(0..mutated.len());
        let head = CBOR_HEADS[rng.random_range(0..CBOR_HEADS.len())];
        match rng.random_range(0..6) {
            0 => mutated[index] ^= 1 << rng.random_range(0..8),
            1 => mutated[index] = head,
            2 => mutated.insert(index, head),
            3 => drop(mutated.remove(index)),
            4 => mutated.push(head),
            _ => mutated.truncate(index),
        }
        Bytes::from(mutated)
    });
    mutations
        .filter(move |mutated| mutated != bytes)
        .take(MUTATION_COUNT)
}

/// A failure means that existing chains no longer load. If that is intended, raise the format's
/// version and replace `formats.txt` with the actual text.
#[test]
fn encodings_match_the_pinned_hashes() {
    let Samples {
        network,
        announced,
        block,
        header,
        follow_up,
    } = create_samples();
    let encodings = [
        ("genesis", serde_json::to_vec(&network.genesis).unwrap()),
        ("keys", serde_json::to_vec(&network.pools[0].keys).unwrap()),
        ("header", codec::encode(&header)),
        ("body", codec::encode(&block.body)),
        ("follow_up", codec::encode(&follow_up)),
        ("bundle", codec::encode(&announced.data.bundles[0].bundle)),
        ("manifest", codec::encode(&announced.data.manifest)),
        ("summary", codec::encode(&block.get_summary())),
    ];
    let actual = encodings
        .map(|(name, bytes)| format!("{name} {}\n", Hash32::digest(&bytes)))
        .concat();
    assert!(
        actual == include_str!("formats.txt"),
        "actual hashes:\n{actual}"
    );
}

#[test]
fn no_mutation_of_a_signed_object_is_accepted() {
    let Samples {
        network,
        announced,
        block,
        header,
        follow_up,
    } = create_samples();
    let config = &network.config;
    for mutated in generate_mutations(header.bytes()).flat_map(Header::from_bytes) {
        assert!(
            announced
                .block
                .praos
                .apply_header(config, &mutated)
                .is_err()
        );
    }
    for mutated in generate_mutations(block.body.bytes()).flat_map(BlockBody::from_bytes) {
        assert!(!mutated.matches(&header));
        if mutated.commits() != block.body.commits() && !mutated.commits().is_empty() {
            assert!(
                verify_commits(config, &announced.block, block.slot, mutated.commits()).is_err()
            );
        }
    }
    for mutated in generate_mutations(&announced.data.bundles[0].bundle.to_bytes())
        .flat_map(Bundle::from_bytes)
    {
        assert!(mutated.verify_signature(config).is_err());
    }
    let context = network.genesis_block.praos.context().clone();
    let anchor = Anchor { header, context };
    for mutated in generate_mutations(&codec::encode(&follow_up))
        .flat_map(|bytes| codec::decode::<FollowUp>(&bytes))
    {
        assert!(
            mutated.announcement() == follow_up.announcement()
                || mutated.verify(config, &anchor).is_err()
        );
    }
}

#[test]
fn a_mutated_manifest_is_invalid_or_selects_the_same_transactions() {
    let Samples {
        network,
        announced: Announced { block, data, .. },
        ..
    } = create_samples();
    for manifest in generate_mutations(data.manifest.bytes()).flat_map(Manifest::from_bytes) {
        assert_ne!(manifest.hash(), data.manifest.hash());
        let mutated = EbData::from_manifest(manifest, data.bundles.clone());
        let result = validate_endorser_block(
            &network.config,
            block.praos.context(),
            &block.ledger,
            block.slot,
            &mutated.get_reference(),
            &mutated,
        );
        assert!(result.is_err() || mutated.manifest.entries() == data.manifest.entries());
    }
}

#[test]
fn a_mutated_summary_never_restores_another_state() {
    let Samples { network, block, .. } = create_samples();
    for summary in generate_mutations(&codec::encode(&block.get_summary()))
        .take(1_000)
        .flat_map(|bytes| codec::decode(&bytes))
    {
        if let Ok(restored) = AppliedBlock::restore(&network.config, summary, &block.ledger) {
            assert_eq!(
                codec::encode(&restored.get_summary()),
                codec::encode(&block.get_summary())
            );
        }
    }
}

#[test]
fn random_bundles_and_bodies_round_trip_within_their_size_bounds() {
    let Samples {
        network, announced, ..
    } = create_samples();
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for _ in 0..200 {
        let count = rng.random_range(1..=40);
        let transactions: Vec<Bytes> = (0..count)
            .map(|_| vec![rng.random(); rng.random_range(0..400)].into())
            .collect();
        let payload_bytes: usize = transactions
            .iter()
            .map(|bytes| bytes.len() + TRANSACTION_FRAMING_BYTES)
            .sum();

        let bundle = Bundle::sign(
            &network.config,
            &network.wallet_key,
            rng.random(),
            rng.random(),
            transactions.clone(),
        );
        assert!(bundle.to_bytes().len() <= BUNDLE_OVERHEAD_BYTES + payload_bytes);
        assert_eq!(minicbor::len(&bundle), codec::encode(&bundle).len());
        assert_eq!(
            codec::decode::<Bundle>(&codec::encode(&bundle))
                .unwrap()
                .transactions(),
            transactions
        );

        let commits = vec![announced.commit.clone(); rng.random_range(0..30)];
        let capacity = BlockBody::compute_transaction_capacity(&commits, 90_112) as usize;
        let body = BlockBody::new(commits, transactions);
        assert!(body.bytes().len() <= payload_bytes + 90_112 - capacity);
        assert_eq!(
            codec::decode::<BlockBody>(&codec::encode(&body)).unwrap(),
            body
        );
    }
}

#[test]
fn a_bundle_fits_the_largest_transaction_and_little_more() {
    let network = create_network();
    let decode_bundle = |size| {
        let bundle = Bundle::sign(
            &network.config,
            &network.wallet_key,
            u64::MAX,
            true,
            vec![vec![0; size].into()],
        );
        Bundle::from_bytes(bundle.to_bytes())
    };
    assert!(decode_bundle(surge_ledger::MAX_TRANSACTION_BYTES).is_ok());
    assert_error!(
        decode_bundle(surge_ledger::MAX_TRANSACTION_BYTES + 8),
        FormatError::TooLarge { .. }
    );
}

#[test]
fn bundle_is_compressed_again_after_its_frame_is_released() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1_000]);
    let verified = network.create_bundle(0, &[network.create_payment(0)]);
    let expected = verified.bundle.compressed_size();
    verified.bundle.release_compressed_bytes();
    assert_eq!(verified.bundle.compressed_size(), expected);
}
