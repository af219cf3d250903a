//! The cause that a node names while it is not ready.

use std::time::Duration;

use surge_consensus::{ChainRule, testing::BlockContent};
use surge_core::{
    AdmissionStatus, ChainPoint, ClientKey, HistorySource, IsolationCause, PeerId, PeerInfo,
    Problem, StallCause, SubmissionId, testing::create_admission,
};
use surge_crypto::ed25519;
use surge_protocol::{Event, peers::PeerMessage};

use crate::{harness::Harness, sync_status::create_confirmed_chain};

fn disconnect_peer(harness: &mut Harness) {
    harness.handle_event(Event::PeerDisconnected { peer: harness.peer });
    harness.run_for_ms(4_000);
}

fn connect_identity(
    harness: &mut Harness,
    peer: PeerId,
    identity: ed25519::PublicKey,
    is_outbound: bool,
) {
    let info = PeerInfo {
        identity,
        address: ([127, 0, 2, 1], 3_001).into(),
        is_outbound,
        round_trip_time: Duration::from_millis(10),
        wire_version: surge_core::WireVersion::LATEST,
    };
    harness.handle_event(Event::PeerConnected { peer, info });
}

#[test]
fn node_without_peers_names_what_isolates_it() {
    for cause in [
        IsolationCause::PeersUnreachable,
        IsolationCause::RelaysUnreachable,
        IsolationCause::PeersIncompatible,
    ] {
        let mut harness = Harness::new(ChainRule::Pipelined);
        let is_behind_relays = cause == IsolationCause::RelaysUnreachable;
        if is_behind_relays {
            harness.settings.relay_addresses = vec![([127, 0, 2, 1], 3_001).into()];
            harness.restart_node(true, ChainPoint::from(&*harness.get_tip()));
        }
        harness.handle_event(Event::HostProblem {
            problem: Problem::IncompatiblePeer,
            is_present: cause == IsolationCause::PeersIncompatible,
        });
        disconnect_peer(&mut harness);
        assert_eq!(
            harness.readiness.check_ready(),
            Err(Problem::NoPeers(cause))
        );
        assert_eq!(harness.get_metric("problem", Some("no_peers")), 1);
        assert_eq!(
            harness.get_metric("behind_relays", None),
            u64::from(is_behind_relays)
        );
    }
}

#[test]
fn handshakes_with_the_own_key_reveal_a_duplicate_unless_the_node_dialed_itself() {
    for (directions, expected) in [
        (&[true][..], IsolationCause::DuplicateNodeKey),
        (&[false], IsolationCause::DuplicateNodeKey),
        (&[true, false], IsolationCause::PeersUnreachable),
    ] {
        let mut harness = Harness::new(ChainRule::Pipelined);
        disconnect_peer(&mut harness);
        let identity = harness.network.pools[3].keys.node_key.public_key();
        let mut peers = (100..).map(PeerId);
        for _ in 0..5 {
            for (&is_outbound, peer) in directions.iter().zip(&mut peers) {
                connect_identity(&mut harness, peer, identity, is_outbound);
            }
            harness.run_for_ms(5_000);
        }
        assert_eq!(
            harness.readiness.check_ready(),
            Err(Problem::NoPeers(expected))
        );
    }
}

#[test]
fn connections_that_a_peer_keeps_replacing_reveal_a_duplicate_until_that_ends() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    disconnect_peer(&mut harness);
    let identity = harness.network.pools[1].keys.node_key.public_key();
    let has_duplicate = |harness: &Harness| {
        harness
            .readiness
            .problems()
            .contains(&Problem::DuplicateNodeKey)
    };
    for peer in (100..103).map(PeerId) {
        assert!(!has_duplicate(&harness));
        connect_identity(&mut harness, peer, identity, true);
        let message = PeerMessage::JoinReply {
            is_accepted: true,
            addresses: Vec::new(),
        }
        .into();
        harness.handle_event(Event::Message { peer, message });
        harness.run_for_ms(500);
        harness.handle_event(Event::PeerDisconnected { peer });
        harness.run_for_ms(500);
    }
    assert!(has_duplicate(&harness));
    harness.run_for_ms(60_000);
    assert!(!has_duplicate(&harness));
}

#[test]
fn trusted_checkpoint_is_blamed_only_if_no_peer_has_its_block() {
    for is_on_chain in [true, false] {
        let mut harness = Harness::new(ChainRule::Pipelined);
        let pruned = harness.create_endorser_block(0..10);
        let prefix = (harness.network).commit_endorser_block(&harness.get_tip(), &pruned, &[]);
        let blocks = harness.create_fork(&prefix[1], 5);
        harness.serve_blocks(&prefix);
        let mut trusted = ChainPoint::from(&*blocks[0]);
        let mut expected = Problem::BlocksUnavailable(1);
        if !is_on_chain {
            (trusted.height, trusted.hash) = (1_000, Default::default());
            expected = Problem::HistoryMissing(HistorySource::TrustedCheckpoint, 1_000);
        }
        harness.settings.trusted_checkpoint = Some(trusted);
        harness.restart_node(false, ChainPoint::from(&*blocks[4]));
        harness.run_for_ms(5_000);
        assert_eq!(harness.readiness.problems(), [Problem::CatchingUp]);
        harness.run_for_ms(60_000);
        assert!(!expected.to_string().contains("surge restart"));
        assert_eq!(harness.readiness.problems(), [expected]);
    }
}

#[test]
fn node_that_executes_late_stays_ready_but_reports_no_absence() {
    let (mut harness, blocks) = create_confirmed_chain();
    let delayed = harness.create_endorser_block(0..10);
    let commit = (harness.network).commit_endorser_block(&harness.get_tip(), &delayed, &[]);
    let children = harness.create_fork(&commit[1], 1);
    harness.serve_blocks(&commit);
    harness.finalize_block(&blocks[2]);
    for _ in 0..3 {
        harness.announce_tip(&children[0]);
        harness.finalize_block(&blocks[2]);
    }
    let readiness = &harness.readiness;
    assert_eq!(readiness.problems(), [Problem::Lagging]);
    assert!(readiness.is_ready() && readiness.may_sign() && readiness.may_admit());
    assert!(!readiness.may_report_absence());

    harness.run_for_ms(40_000);
    let expected = Problem::BlocksWithheld(harness.get_tip().height);
    assert_eq!(harness.readiness.check_admission(), Err(expected));
    assert!(harness.readiness.may_sign());
}

#[test]
fn transaction_that_does_not_land_is_reported_with_its_cause_until_it_lands() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let payment = harness.network.create_payment(0);
    harness.handle_event(Event::Submit {
        id: SubmissionId(0),
        client: ClientKey(0),
        transaction: payment.clone(),
    });
    let find_cause = |harness: &Harness| {
        harness
            .readiness
            .problems()
            .iter()
            .find_map(|problem| match problem {
                Problem::LandingStalled(cause) => Some(*cause),
                _ => None,
            })
    };
    harness.run_for_ms(55_000);
    assert_eq!(find_cause(&harness), None);
    harness.run_for_ms(20_000);
    assert_eq!(find_cause(&harness), Some(StallCause::NoBlocks));

    let data = harness.create_endorser_block(1..10);
    for (proposal, transactions, expected) in [
        (None, vec![], Some(StallCause::NotSelected)),
        (
            Some(harness.network.create_proposal(&data)),
            vec![],
            Some(StallCause::NoCertificates),
        ),
        (None, vec![payment], None),
    ] {
        let mut content = BlockContent {
            proposal,
            transactions,
            ..BlockContent::default()
        };
        let end_time = harness.now + Duration::from_secs(60);
        while harness.now < end_time {
            let block = harness.forge_block(&harness.get_tip(), std::mem::take(&mut content));
            harness.send_block(&block);
        }
        assert_eq!(find_cause(&harness), expected);
    }
}

#[test]
fn majority_without_a_quorum_is_ready_and_reports_paused_confirmation() {
    let (mut harness, blocks) = create_confirmed_chain();
    let config = harness.network.config.clone();
    for _ in 0..8 {
        harness.run_until(config.get_round_start(config.get_round(harness.now) + 1));
        harness.send_checkpoint_vote(0, *harness.voted_links.last().unwrap());
    }
    assert!(harness.readiness.is_ready());
    assert_eq!(harness.readiness.problems(), [Problem::NoQuorum]);
    harness.finalize_block(&blocks[2]);
    assert_eq!(harness.readiness.problems(), []);
}

#[test]
fn node_is_not_ready_until_it_has_loaded_its_admissions() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let payment = harness.network.create_payment(0);
    (harness.disk).write_records(vec![create_admission(&payment, AdmissionStatus::Pending)]);
    harness.restart_node(true, ChainPoint::from(&*harness.get_tip()));
    for _ in 0..200 {
        harness.disk.fail_read_after(0);
        harness.run_for_ms(100);
    }
    let problem = harness.readiness.check_admission().unwrap_err();
    assert_eq!(problem.get_cause(), "loading_admissions");
    assert!(!surge_core::Readiness::new([problem]).is_ready());
    harness.run_for_ms(2_000);
    assert_eq!(harness.readiness.check_admission(), Ok(()));
}
