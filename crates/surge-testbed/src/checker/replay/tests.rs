//! Plants one violation at a time in a chain of signed blocks.

use std::sync::Arc;

use bytes::Bytes;
use surge_api::types::BlockObjects;
use surge_consensus::{
    Announcement, BlockBody, Bundle, ChainRule, EbCommit, EbProposal, EbReference, Header,
    HeaderDraft, Manifest, ManifestEntry, VoteSubject, testing::TestNetwork,
};
use surge_crypto::Hash32;
use surge_ledger::{Output, ProtocolVersion, TransactionBuilder, Value, compute_transaction_id};

use super::{BlockReport, EbReport, Replay, Voters};
use crate::{
    checker::{
        Promise::{self, *},
        findings::assert_promises,
    },
    record::BlockPoint,
};

/// The first two pools hold 74% of the stake, and the first three exactly 75%.
const STAKES: [u64; 4] = [40, 34, 1, 25];

/// A first block that announces one payment, and the contents of a second block.
struct Fixture {
    network: TestNetwork,
    anchor: Header,
    commits: Vec<EbCommit>,
    reports: Vec<EbReport>,
    bundles: Vec<Bundle>,
    transactions: Vec<Bytes>,
    ttl: u64,
}

fn create_bundle(network: &TestNetwork, fund_index: usize) -> Bundle {
    network
        .create_bundle(0, &[network.create_payment(fund_index)])
        .bundle
        .clone()
}

fn create_manifest(bundle: &Bundle) -> Manifest {
    Manifest::new(vec![ManifestEntry::new(bundle, [0])], Vec::new())
}

fn create_proposal(bundle: &Bundle) -> EbProposal {
    let eb = EbReference {
        hash: create_manifest(bundle).hash(),
        manifest_bytes: 0,
        bundle_bytes: 0,
        transaction_bytes: 0,
    };
    EbProposal {
        eb,
        budget_level: 0,
        replaces: None,
        valid_until: None,
        work_level: None,
    }
}

fn sign_header(
    network: &TestNetwork,
    parent: Option<&Header>,
    proposal: Option<EbProposal>,
    body: &BlockBody,
) -> Header {
    let (slot, pool_index, proof) = network.find_leader(
        &network.genesis_block,
        parent.map_or(0, |parent| parent.slot + 1),
    );
    let draft = HeaderDraft {
        next_validators_hash: None,
        slot,
        height: parent.map_or(1, |parent| parent.height + 1),
        parent_hash: parent.map_or(network.genesis_block.hash, Header::hash),
        parent_state_hash: Some(Hash32::default()),
        eb_tip: None,
        proposal,
    };
    Header::sign(
        &network.config,
        draft,
        body,
        proof,
        &mut network.get_pool_keys(pool_index),
    )
    .unwrap()
}

fn create_block(
    header: Header,
    body: BlockBody,
    bundles: Vec<Bundle>,
    endorser_blocks: Vec<EbReport>,
) -> (BlockObjects, BlockReport) {
    let transactions = bundles
        .iter()
        .flat_map(Bundle::transactions)
        .chain(body.transactions());
    let report = BlockReport {
        point: BlockPoint {
            height: header.height,
            slot: header.slot,
            hash: header.hash(),
            state_hash: Hash32::default(),
        },
        protocol_version: None,
        is_void: false,
        endorser_blocks,
        transaction_ids: transactions
            .map(|bytes| compute_transaction_id(bytes).ok())
            .collect(),
    };
    let manifests = bundles.iter().map(create_manifest).collect();
    (
        BlockObjects {
            header,
            body,
            manifests,
            bundles,
        },
        report,
    )
}

impl Fixture {
    fn new() -> Self {
        Self::with_version(ProtocolVersion::LATEST)
    }

    fn with_version(version: ProtocolVersion) -> Self {
        let network = TestNetwork::with_genesis(ChainRule::Pipelined, &STAKES, |genesis| {
            genesis.reset_to_version(version)
        });
        let proposal = create_proposal(&create_bundle(&network, 0));
        let anchor = sign_header(&network, None, Some(proposal), &BlockBody::default());
        Self {
            network,
            anchor,
            commits: Vec::new(),
            reports: Vec::new(),
            bundles: Vec::new(),
            transactions: Vec::new(),
            ttl: u64::MAX,
        }
    }

    /// Commits the payment of `fund_index` as announcement `index`, signed by the first `signer_count` pools.
    fn add_commit(mut self, index: u16, fund_index: usize, signer_count: usize) -> Self {
        let bundle = create_bundle(&self.network, fund_index);
        let announcement = Announcement {
            anchor: self.anchor.hash(),
            index,
            parent: self.commits.last().map(|commit| commit.announcement.id()),
            proposal: create_proposal(&bundle),
        };
        let committee = &self.network.genesis_block.praos.context().committee;
        let certificate = self.network.create_certificate(
            committee,
            VoteSubject::EndorserBlock(announcement.id()),
            0..signer_count,
        );
        self.commits.push(EbCommit {
            announcement,
            certificate,
        });
        // An empty committee shows that the checker uses that of the genesis instead.
        self.reports.push(EbReport {
            signer_stake: STAKES[..signer_count].iter().sum(),
            voters: Arc::new(Voters::new(std::iter::empty(), 0)),
        });
        self.bundles.push(bundle);
        self
    }

    /// Adds a body transaction that spends the fund at `fund_index`, and pays `edit_value` of it.
    fn add_spend(mut self, fund_index: usize, edit_value: impl FnOnce(&mut Value)) -> Self {
        let (reference, output) = &self.network.funds[fund_index];
        let mut value = output.value();
        edit_value(&mut value);
        let builder = TransactionBuilder::new()
            .set_ttl(self.ttl)
            .add_input(*reference, output)
            .add_output(Output::new(&self.network.wallet_address, &value));
        self.transactions
            .push(builder.build_with_fee(0, &[&self.network.wallet_key]).bytes);
        self
    }

    #[track_caller]
    fn assert_broken(
        self,
        expected: &[Promise],
        edit_block: impl FnOnce(&mut BlockObjects, &mut BlockReport),
    ) {
        assert_promises(
            &self.replay_chain(edit_block).into_summary().violations,
            expected,
        );
    }

    fn replay_chain(self, edit_block: impl FnOnce(&mut BlockObjects, &mut BlockReport)) -> Replay {
        let mut replay = Replay::new(&self.network.genesis).unwrap();
        let body = BlockBody::new(self.commits, self.transactions);
        let header = sign_header(&self.network, Some(&self.anchor), None, &body);
        let (objects, report) =
            create_block(self.anchor, BlockBody::default(), Vec::new(), Vec::new());
        replay.apply_block(&objects, &report);
        let (mut objects, mut report) = create_block(header, body, self.bundles, self.reports);
        edit_block(&mut objects, &mut report);
        replay.apply_block(&objects, &report);
        replay
    }
}

fn create_valid_fixture() -> Fixture {
    Fixture::new()
        .add_commit(0, 0, 3)
        .add_commit(1, 1, 4)
        .add_spend(2, |_| {})
}

#[test]
fn accepts_a_certificate_of_exactly_75_percent() {
    create_valid_fixture().assert_broken(&[], |_, _| {});
}

#[test]
fn detects_a_certificate_of_74_percent() {
    Fixture::new()
        .add_commit(0, 0, 2)
        .assert_broken(&[CertifiedByQuorum], |_, _| {});
}

#[test]
fn detects_a_signer_that_did_not_sign() {
    let mut fixture = create_valid_fixture();
    fixture.commits[0].certificate.signers = fixture.commits[1].certificate.signers.clone();
    fixture.assert_broken(&[CertifiedByQuorum], |_, report| {
        report.endorser_blocks[0].signer_stake = 100
    });
}

#[test]
fn detects_a_misreported_signer_stake() {
    create_valid_fixture().assert_broken(&[CertifiedByQuorum], |_, report| {
        report.endorser_blocks[0].signer_stake += 1
    });
}

#[test]
fn detects_a_body_that_the_voters_did_not_sign() {
    for index in [0, 1] {
        let mut fixture = Fixture::new().add_commit(index, 7, 4);
        fixture.commits[0].certificate = Fixture::new()
            .add_commit(index, 0, 4)
            .commits
            .remove(0)
            .certificate;
        fixture.assert_broken(&[CertifiedByQuorum], |_, _| {});
    }
}

#[test]
fn detects_a_substituted_bundle() {
    let fixture = create_valid_fixture();
    let bundle = create_bundle(&fixture.network, 7);
    fixture.assert_broken(&[CertifiedByQuorum, OneOrder], |objects, _| {
        objects.bundles[0] = bundle
    });
}

#[test]
fn detects_two_bodies_for_one_announcement() {
    create_valid_fixture()
        .add_commit(1, 7, 4)
        .assert_broken(&[OneBodyPerAnnouncement], |_, _| {});
}

#[test]
fn detects_a_double_spend() {
    create_valid_fixture()
        .add_spend(0, |_| {})
        .assert_broken(&[NoDoubleSpend], |_, _| {});
}

#[test]
fn detects_a_duplicate() {
    create_valid_fixture()
        .add_commit(2, 1, 4)
        .assert_broken(&[NoDuplicate], |_, _| {});
}

#[test]
fn detects_created_and_destroyed_value() {
    let edits: [fn(&mut Value); 3] = [
        |value| value.coin += 1,
        |value| value.coin -= 1,
        |value| {
            value
                .assets
                .extend([("ab".repeat(29).parse::<surge_ledger::AssetId>().unwrap(), 1)])
        },
    ];
    for edit_value in edits {
        Fixture::new()
            .add_spend(0, edit_value)
            .assert_broken(&[ValueIsConserved], |_, _| {});
    }
}

#[test]
fn detects_a_reordered_id_list() {
    create_valid_fixture().assert_broken(&[OneOrder], |_, report| {
        report.transaction_ids.as_mut().unwrap().swap(0, 1)
    });
}

#[test]
fn detects_a_body_that_the_header_does_not_cover() {
    create_valid_fixture().assert_broken(&[ChainIsLinked, OneOrder], |objects, _| {
        objects.body = BlockBody::default()
    });
}

#[test]
fn detects_a_transaction_at_its_ttl() {
    for (margin, expected) in [(1, &[][..]), (0, &[TtlHolds])] {
        let mut fixture = Fixture::new();
        fixture.ttl = sign_header(
            &fixture.network,
            Some(&fixture.anchor),
            None,
            &BlockBody::default(),
        )
        .slot
            + margin;
        fixture
            .add_spend(0, |_| {})
            .assert_broken(expected, |_, _| {});
    }
}

#[test]
fn detects_commits_in_the_wrong_order() {
    let mut fixture = create_valid_fixture();
    fixture.commits.reverse();
    fixture.reports.reverse();
    fixture.bundles.reverse();
    fixture.assert_broken(&[OneOrder], |_, _| {});
}

#[test]
fn void_block_must_fail_the_replay_and_list_only_the_commits_before_the_failure() {
    // The second commit or the body conflicts with the first commit if it spends fund 0.
    for (version, [commit_fund, body_fund], listed_count, is_correct) in [
        (3, [1, 0], 0, true),
        (3, [1, 2], 0, false),
        (4, [1, 0], 2, true),
        (4, [1, 0], 1, false),
        (4, [1, 0], 0, false),
        (4, [0, 2], 1, true),
        (4, [1, 2], 2, false),
    ] {
        let mut fixture = Fixture::with_version(ProtocolVersion(version));
        fixture = fixture.add_commit(0, 0, 3).add_commit(1, commit_fund, 4);
        let replay = fixture
            .add_spend(body_fund, |_| {})
            .replay_chain(|_, report| {
                report.is_void = true;
                report.endorser_blocks.truncate(listed_count);
                report
                    .transaction_ids
                    .as_mut()
                    .unwrap()
                    .truncate(listed_count);
            });
        assert_eq!(replay.unexplained_void_heights.is_empty(), is_correct);
        let summary = replay.into_summary();
        assert_eq!(
            (summary.transaction_count, summary.violations),
            (listed_count as _, vec![])
        );
    }
    create_valid_fixture()
        .add_spend(0, |_| {})
        .assert_broken(&[OneOrder], |_, report| report.is_void = true);
}

#[test]
fn void_block_must_list_its_valid_commits_after_an_upgrade() {
    let replay = Fixture::with_version(ProtocolVersion::V3)
        .add_commit(0, 0, 3)
        .add_spend(0, |_| {})
        .replay_chain(|_, report| {
            report.protocol_version = Some(ProtocolVersion::V4);
            report.is_void = true;
            report.endorser_blocks.clear();
            report.transaction_ids = Some(Vec::new());
        });
    assert_eq!(replay.unexplained_void_heights, [2]);
}
