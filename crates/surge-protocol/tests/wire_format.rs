//! Validates the encoding of every kind of message against `docs/wire.cddl`.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use surge_consensus::testing::{BlockContent, TestNetwork, create_proposal, select_bundles};
use surge_consensus::*;
use surge_core::{ChainPoint, ObjectKey, Priority};
use surge_crypto::{Hash32, codec};
use surge_mempool::{BacklogList, EncodedTransaction, MempoolMessage};
use surge_protocol::Message;
use surge_protocol::chain::ChainMessage;
use surge_protocol::clock::ClockMessage;
use surge_protocol::diffusion::{
    BodyOutline, BundleOffer, ChunkMessage, DiffusionMessage, OriginHint, PartKey, SegmentKey,
    ShortId, SnapshotDescriptor, SnapshotMessage, SubscriptionChange,
};
use surge_protocol::endorsement::EndorsementMessage;
use surge_protocol::finality::FinalityMessage;
use surge_protocol::peers::{Advertisement, Endpoint, PeerMessage};
use surge_protocol::sync::SyncMessage;
use surge_protocol::votes::VoteMessage;

const SCHEMA: &str = include_str!("../../../docs/wire.cddl");

fn assert_valid(rule: &str, bytes: &[u8]) {
    if let Err(error) = cddl_cat::validate_cbor_bytes(rule, SCHEMA, bytes) {
        panic!("{bytes:02x?} is not a `{rule}` of docs/wire.cddl: {error}");
    }
}

/// Validates `samples`, and checks that they include every variant that the decoder of `T` knows.
fn check_variants<T>(samples: Vec<T>, to_message: impl Fn(T) -> Message)
where
    T: Encode<()> + for<'b> Decode<'b, ()>,
{
    let sampled: BTreeSet<u8> = samples
        .iter()
        .map(|sample| codec::encode(sample)[1])
        .collect();
    let is_known = |&variant: &u8| {
        !minicbor::decode::<T>(&[0x82, variant, 0x80])
            .is_err_and(|error| error.is_unknown_variant())
    };
    assert_eq!(
        sampled,
        (0..24).filter(is_known).collect(),
        "add each new variant to this test and to docs/wire.cddl"
    );
    for sample in samples {
        let bytes = codec::encode(&to_message(sample));
        assert_valid("message", &bytes);
        // The samples also seed the fuzz target `peer_message`.
        if let Ok(directory) = std::env::var("MESSAGE_CORPUS_DIRECTORY") {
            std::fs::create_dir_all(&directory).unwrap();
            std::fs::write(format!("{directory}/{}", Hash32::digest(&bytes)), bytes).unwrap();
        }
    }
}

fn create_snapshot_messages() -> Vec<SnapshotMessage> {
    let block = ChainPoint {
        height: 7,
        hash: BlockHash::default(),
    };
    let descriptor = SnapshotDescriptor {
        block,
        page_hashes: vec![Hash32::default()],
    };
    let key = PartKey {
        snapshot_id: descriptor.compute_id(),
        index: 1,
    };
    vec![
        SnapshotMessage::Query(block),
        SnapshotMessage::Offer(descriptor, Bitmap::from_ones(2, [1])),
        SnapshotMessage::Request(key, vec![1; 4].into()),
        SnapshotMessage::Part(key, vec![1].into()),
    ]
}

struct Objects {
    bundle: Bundle,
    manifest: Manifest,
    /// One header without optional fields, and one with all of them.
    headers: [Header; 2],
    commit: EbCommit,
    follow_up: FollowUp,
}

fn create_objects() -> Objects {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let payment = network.create_payment(0);
    let bundle = Bundle::sign(
        &network.config,
        &network.wallet_key,
        0,
        false,
        vec![payment.bytes().clone()],
    );
    let data = select_bundles(
        verify_bundles(&network.config, std::slice::from_ref(&bundle))
            .into_iter()
            .flatten()
            .collect(),
    );
    let forge_header = |content| network.forge_block(&network.genesis_block, content).header;
    let plain = forge_header(BlockContent::default());
    let announcement = Announcement {
        anchor: plain.hash(),
        index: 1,
        parent: None,
        proposal: create_proposal(&data),
    };
    let commit = network.create_commit(announcement.clone());
    let replaces = Some(Replacement {
        id: announcement.id(),
        certificate: commit.certificate.clone(),
    });
    let full = forge_header(BlockContent {
        transactions: vec![payment],
        eb_tip: Some(announcement.id()),
        proposal: Some(EbProposal {
            replaces,
            ..create_proposal(&data)
        }),
        ..BlockContent::default()
    });
    let child = Announcement {
        index: 2,
        parent: Some(announcement.id()),
        ..announcement
    };
    let follow_up = FollowUp::sign(
        &network.config,
        child,
        &network.create_anchor(&plain),
        &mut network.get_pool_keys(0),
    )
    .unwrap();
    Objects {
        bundle,
        manifest: data.manifest.clone(),
        headers: [plain, full],
        commit,
        follow_up,
    }
}

#[test]
fn peer_and_mempool_messages_match_the_schema() {
    let addresses = ["127.0.0.1:3001", "[::1]:3001"].map(|text| text.parse().unwrap());
    let node_key = surge_crypto::ed25519::SecretKey::from_seed(&[1; 32]);
    let endpoints = addresses.map(|address| Endpoint {
        identity: node_key.public_key(),
        address,
    });
    check_variants(
        vec![
            ClockMessage::Query,
            ClockMessage::Report(Timestamp(u64::MAX)),
            ClockMessage::SuspectReport(Timestamp(u64::MAX)),
        ],
        Message::from,
    );
    check_variants(
        vec![
            PeerMessage::FindPools(Bitmap::from_ones(9, [8])),
            PeerMessage::Pools(vec![Advertisement::sign(
                &Default::default(),
                &node_key,
                endpoints.into(),
            )]),
            PeerMessage::Join(None),
            PeerMessage::Join(Some(addresses[0])),
            PeerMessage::JoinReply {
                is_accepted: true,
                addresses: addresses.into(),
            },
            PeerMessage::Leave,
        ],
        Message::from,
    );
    check_variants(
        vec![
            MempoolMessage::Forward(vec![EncodedTransaction(
                create_objects().bundle.transactions()[0].clone(),
            )]),
            MempoolMessage::Refuse(vec![Default::default()]),
            MempoolMessage::Route {
                root: BlockHash::default(),
                delay_ms: u16::MAX,
            },
            MempoolMessage::Claim(vec![u32::MAX]),
            MempoolMessage::Deny(vec![0]),
            MempoolMessage::Waits,
            MempoolMessage::Cpu(Default::default()),
            MempoolMessage::MissingParents(vec![u32::MAX]),
            MempoolMessage::OfferBacklogLists(vec![u32::MAX]),
            MempoolMessage::RequestBacklogLists(vec![u32::MAX]),
            MempoolMessage::BacklogLists(vec![{
                let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
                BacklogList::sign(&network.config, &network.wallet_key, 1, vec![u32::MAX])
            }]),
            MempoolMessage::Turn { delay_ms: 1_700 },
            MempoolMessage::Delegate(Vec::new()),
        ],
        Message::from,
    );
}

#[test]
fn chain_and_endorsement_messages_match_the_schema() {
    let Objects {
        headers, follow_up, ..
    } = create_objects();
    check_variants(
        vec![
            ChainMessage::Header(headers[0].clone()),
            ChainMessage::Tip((&headers[0]).into()),
            ChainMessage::GetTip,
            ChainMessage::Live,
            ChainMessage::GenesisRefuted,
            ChainMessage::GetHeaders {
                from_height: 1,
                target: headers[0].hash(),
            },
            ChainMessage::Headers(headers.into()),
        ],
        Message::from,
    );
    check_variants(
        vec![
            EndorsementMessage::GetAncestry(follow_up.announcement().id()),
            EndorsementMessage::FollowUp(follow_up),
            EndorsementMessage::Probe(u64::MAX),
            EndorsementMessage::ProbeReply(0),
        ],
        Message::from,
    );
}

#[test]
fn diffusion_messages_and_their_objects_match_the_schema() {
    let Objects {
        bundle,
        manifest,
        commit,
        ..
    } = create_objects();
    assert_valid("manifest", manifest.bytes());
    assert_valid(
        "body",
        BlockBody::new(vec![commit], bundle.transactions().to_vec()).bytes(),
    );
    let outline = BodyOutline::sign(
        &surge_crypto::ed25519::SecretKey::from_seed(&[1; 32]),
        BlockHash::default(),
        &BlockBody::new(Vec::new(), vec![bundle.transactions()[0].clone(); 10]),
        std::slice::from_ref(&bundle),
    );
    let (hash, priority) = (bundle.hash(), Priority::History);
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let payments = [network.create_payment(0)];
    let dictionary = surge_consensus::testing::create_dictionary(&payments);
    let coded = &network
        .create_coded_bundle(0, &payments, &dictionary)
        .bundle;
    let request = surge_protocol::diffusion::StringRequest {
        id: hash.into(),
        indexes: surge_consensus::Bitmap::from_ones(1, [0]),
        priority,
        hash: Some(hash),
    };
    check_variants(
        vec![
            DiffusionMessage::Subscribe { salt: u64::MAX },
            DiffusionMessage::Inventory {
                queue_delay_ms: 1,
                offers: vec![BundleOffer::new(&bundle, 1)],
                requests: vec![hash.into()],
                is_catching_up: Some(true),
            },
            DiffusionMessage::GetBundles {
                priority,
                hashes: vec![hash],
            },
            DiffusionMessage::Bundle(bundle),
            DiffusionMessage::BundlesUnavailable(vec![hash.into()]),
            DiffusionMessage::Chunks(ObjectKey::Body(BlockHash::default()), ChunkMessage::Query),
            DiffusionMessage::GetSegment {
                key: SegmentKey {
                    eb: Default::default(),
                    index: 3,
                },
                form: surge_ledger::WriteSetForm::Compact,
                priority,
            },
            DiffusionMessage::Segment {
                key: SegmentKey {
                    eb: Default::default(),
                    index: 3,
                },
                form: surge_ledger::WriteSetForm::Full,
                bytes: vec![1].into(),
            },
            DiffusionMessage::Snapshot(create_snapshot_messages().remove(0)),
            DiffusionMessage::SubscribeToStripes(5),
            DiffusionMessage::SubscribeToOrigins(SubscriptionChange {
                is_paused: Some(true),
                removed_origins: vec![OriginHint(0)],
                added_origins: vec![OriginHint(u16::MAX)],
                skipped_ids: vec![ShortId(1)],
            }),
            DiffusionMessage::Paced(true),
            DiffusionMessage::from_bundle(coded),
            DiffusionMessage::GetStrings(request.clone()),
            request.create_reply(coded),
            DiffusionMessage::SendTime(u16::MAX),
        ],
        Message::from,
    );
    check_variants(create_snapshot_messages(), |message| {
        DiffusionMessage::Snapshot(message).into()
    });
    check_variants(
        vec![
            ChunkMessage::Query,
            ChunkMessage::Hashes(vec![Hash32::default()]),
            ChunkMessage::Offer(vec![0, 1]),
            ChunkMessage::Request {
                priority,
                indexes: vec![0],
            },
            ChunkMessage::Data {
                index: 0,
                push_hop_count: 1,
                bytes: manifest.bytes().clone(),
            },
            ChunkMessage::Unavailable,
            ChunkMessage::Outline(Box::new(outline.unwrap())),
            ChunkMessage::Subscribe,
        ],
        |message| DiffusionMessage::Chunks(ObjectKey::Manifest(manifest.hash()), message).into(),
    );
}

#[test]
fn vote_and_finality_messages_match_the_schema() {
    let EbCommit {
        announcement,
        certificate,
    } = create_objects().commit;
    let checkpoint = Checkpoint {
        step: None,
        round: 1,
        block: announcement.anchor,
        height: 1,
        snapshot_index: 0,
        state_hash: Some(Hash32::default()),
    };
    let link = CheckpointLink {
        nominee: Some(checkpoint.block),
        source: checkpoint,
        target: checkpoint,
    };
    let subject = VoteSubject::EndorserBlock(announcement.id());
    let vote = Vote {
        seat: 0,
        signature: certificate.signature,
    };
    check_variants(
        vec![
            VoteMessage::OwnVote { subject, vote },
            VoteMessage::VoteRequest {
                subject,
                excluded_seats: certificate.signers.clone(),
            },
            VoteMessage::Votes {
                subject: VoteSubject::Heartbeat(checkpoint),
                votes: vec![vote],
            },
            VoteMessage::CertificateRequest {
                subject: VoteSubject::Checkpoint(link),
            },
            VoteMessage::Certificate {
                subject,
                certificate: certificate.clone(),
            },
            VoteMessage::RoutedVotes {
                subject,
                votes: vec![vote],
                tree_index: Some(2),
            },
        ],
        Message::from,
    );
    let proof = Some(Box::new(CheckpointCertificate { link, certificate }));
    check_variants(
        vec![
            FinalityMessage::Status {
                justified: None,
                finalized: None,
            },
            FinalityMessage::Status {
                justified: proof.clone(),
                finalized: proof.clone(),
            },
            FinalityMessage::ProofRequest { max_height: 1 },
            FinalityMessage::Nomination(proof.clone().unwrap()),
            FinalityMessage::Proof(None),
            FinalityMessage::Proof(proof),
        ],
        Message::from,
    );
}

#[test]
fn sync_messages_match_the_schema() {
    let target = ChainPoint {
        height: 7,
        hash: BlockHash::default(),
    };
    let outcomes = vec![BlockOutcome {
        state_hash: Hash32::default(),
        is_void: true,
        applied_commit_count: None,
    }];
    check_variants(
        vec![
            SyncMessage::GetOutcomes {
                from_height: 7,
                target,
            },
            SyncMessage::Outcomes {
                target,
                outcomes: outcomes.clone(),
            },
            SyncMessage::GetLinks {
                target,
                max_height: 6,
                count: 2,
            },
            SyncMessage::Links {
                target,
                max_height: 6,
                links: vec![BlockLink {
                    header: create_objects().headers[0].clone(),
                    outcome: outcomes[0],
                    history_hash: Some(Hash32::default()),
                }],
            },
            SyncMessage::GetEpochProof {
                snapshot_index: 3,
                offset: 0,
            },
            SyncMessage::EpochProof {
                snapshot_index: 3,
                part: Some(surge_protocol::sync::ProofPart {
                    hash: Hash32::default(),
                    offset: 0,
                    bytes: vec![1].into(),
                }),
            },
            SyncMessage::GetCertificate(7),
            SyncMessage::Certificate(
                surge_core::testing::create_finality_proof(
                    &TestNetwork::new(ChainRule::Pipelined, &[1_000_000_000]),
                    7,
                )
                .into(),
            ),
        ],
        Message::from,
    );
}

#[test]
fn the_validator_checks_embedded_objects() {
    let bundle = codec::encode(&create_objects().bundle);
    assert_valid("bundle", &bundle);
    assert!(cddl_cat::validate_cbor_bytes("header", SCHEMA, &bundle).is_err());
}

#[test]
fn packed_bundle_travels_as_it_was_signed() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let transactions = vec![network.create_payment(0).bytes().clone()];
    let version = surge_ledger::ProtocolVersion::V2;
    let bundle = Bundle::sign_for_version(
        &network.config,
        version,
        &network.wallet_key,
        0,
        false,
        transactions,
    );
    let message = Message::from(DiffusionMessage::Bundle(bundle.clone()));
    let bytes = codec::encode(&message);
    assert_valid("message", &bytes);
    assert!(bytes.ends_with(&bundle.to_bytes()) && bytes.len() == minicbor::len(&message));
    assert!(matches!(
        codec::decode(&bytes),
        Ok(Message::Diffusion(DiffusionMessage::Bundle(decoded))) if decoded == bundle
    ));
}

#[test]
fn bundle_frame_may_not_be_padded_or_expand_beyond_the_limit() {
    let bundle = create_objects().bundle;
    let decode_frame = |frame: Vec<u8>| {
        codec::decode::<DiffusionMessage>(&codec::encode(&(
            3,
            [minicbor::bytes::ByteVec::from(frame)],
        )))
    };
    let frame = zstd::bulk::compress(&bundle.to_bytes(), 1).unwrap();
    assert!(
        matches!(decode_frame(frame.clone()), Ok(DiffusionMessage::Bundle(decoded)) if decoded.hash() == bundle.hash())
    );
    let empty_frames = zstd::bulk::compress(&[], 1).unwrap().repeat(100);
    assert!(decode_frame([frame, empty_frames].concat()).is_err());
    assert!(decode_frame(zstd::bulk::compress(&vec![0; 10_000_000], 1).unwrap()).is_err());
}
