//! The problems that stop a node from signing or from being ready.

use std::time::Duration;

use surge_consensus::{testing::BlockContent, *};
use surge_core::{Problem, TICK_INTERVAL};
use surge_ledger::{
    ParameterProposal, PoolUpdate, ProtocolVersion, StakeAction, verify_transaction,
};
use surge_protocol::Event;

use crate::harness::Harness;

const OWN_POOL_INDEX: usize = 3;

fn list_causes(harness: &Harness) -> Vec<&'static str> {
    let causes = harness.readiness.problems().iter().map(Problem::get_cause);
    // The scripted peer casts no checkpoint votes.
    causes
        .filter(|cause| !["no_majority_evidence", "no_quorum"].contains(cause))
        .collect()
}

fn give_stake_to_own_pool(genesis: &mut Genesis) {
    genesis.ledger.pools[OWN_POOL_INDEX].stake = 1_000_000_000;
}

#[test]
fn pool_forges_nothing_during_a_clock_step_and_resumes_after_it() {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, give_stake_to_own_pool);
    for (offset_s, expected_causes) in [(3_600, vec!["clock_step"]), (0, vec![])] {
        let forged_count = harness.get_metric("forged_blocks_total", None);
        for _ in 0..2_000 {
            harness.handle_event(Event::WallClock(
                harness.now + Duration::from_secs(offset_s),
            ));
            harness.run_until(harness.now + TICK_INTERVAL);
        }
        assert_eq!(list_causes(&harness), expected_causes);
        assert_eq!(
            harness.get_metric("forged_blocks_total", None) > forged_count,
            offset_s == 0
        );
    }
}

#[test]
fn pool_that_signed_for_a_future_slot_reports_it_until_that_slot() {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, give_stake_to_own_pool);
    harness.run_for_ms(100_000);
    for (offset_s, expected_causes) in [
        (0, vec!["catching_up"]),
        (60, vec!["catching_up", "future_slot_signed"]),
    ] {
        harness.now = harness.now - Duration::from_secs(offset_s);
        harness.restart_node(true, (&*harness.network.genesis_block).into());
        harness.run_for_ms(100);
        assert_eq!(list_causes(&harness), expected_causes);
    }
    harness.run_for_ms(60_000);
    assert!(list_causes(&harness).is_empty());
}

#[test]
fn each_wrong_credential_is_named_until_the_keys_are_replaced() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let (own, other) = (
        harness.network.get_pool_keys(OWN_POOL_INDEX),
        harness.network.get_pool_keys(0),
    );
    let mut wrong = PoolKeys {
        vrf: other.vrf,
        voting_keys: other.voting_keys,
        ..own.clone()
    };
    wrong.operational_certificate.start_period = 1;
    let wrong_causes = vec![
        "vrf_key_mismatch",
        "voting_key_mismatch",
        "kes_period_invalid",
    ];
    for (keys, expected_causes) in [(wrong, wrong_causes), (own, vec![])] {
        harness.handle_event(Event::PoolKeysReplaced(Box::new(keys)));
        harness.run_for_ms(11_000);
        assert_eq!(list_causes(&harness), expected_causes);
    }
}

#[test]
fn node_warns_of_an_unknown_version_and_stops_at_its_activation() {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.ledger.pools[0].stake = 9_000_000_000;
        genesis.consensus.confirmation_depth = 2;
        genesis.consensus.epoch_length_slots = 400;
    });
    let (network, version) = (
        &harness.network,
        ProtocolVersion(ProtocolVersion::LATEST.0 + 1),
    );
    let changes = [("protocol_version".into(), version.0.into())].into();
    let action = StakeAction::UpdatePool {
        pool_id: network.pools[0].genesis_pool.id,
        update: PoolUpdate::Endorsement(ParameterProposal { epoch: 2, changes }),
    };
    let keys = [&network.wallet_key, &network.pools[0].cold_key];
    let built = (network.begin_payment(0).add_stake_action(action)).build(
        &network.genesis.parameters.ledger,
        &network.wallet_address,
        &keys,
    );
    let mut transactions = vec![verify_transaction(&built.unwrap().bytes).unwrap()];
    let expected_problems = [
        None,
        Some(Problem::UpgradeRequired(version)),
        Some(Problem::UnsupportedVersion(version)),
    ];
    for (epoch, expected) in (0..).zip(expected_problems) {
        let content = BlockContent {
            min_slot: 400 * epoch,
            transactions: std::mem::take(&mut transactions),
            ..BlockContent::default()
        };
        let block = harness.forge_block(&harness.get_tip(), content);
        harness.send_block(&block);
        harness.run_for_ms(500);
        assert_eq!(
            list_causes(&harness),
            Vec::from_iter(expected.as_ref().map(Problem::get_cause))
        );
    }
    assert_eq!(harness.get_tip().height, 2);
    assert_eq!(harness.get_metric("peer_bans_total", None), 0);
}

#[test]
fn only_a_block_that_another_node_signed_reveals_a_duplicate_producer() {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.ledger.pools[OWN_POOL_INDEX].stake = 1_000_000_000_000
    });
    harness.run_for_ms(20_000);
    assert!(harness.get_metric("forged_blocks_total", None) > 0);
    assert!(list_causes(&harness).is_empty());
    let content = BlockContent {
        transactions: vec![harness.network.create_payment(0)],
        ..BlockContent::default()
    };
    let block = harness.forge_block(&harness.get_tip(), content);
    harness.send_block(&block);
    harness.run_for_ms(500);
    assert_eq!(list_causes(&harness), ["duplicate_producer"]);
}

#[test]
fn producer_stops_signing_while_its_clock_disagrees_with_its_relay() {
    use surge_core::{PeerId, PeerInfo};
    use surge_protocol::{clock::ClockMessage, peers::PeerMessage};

    let mut harness = Harness::new(ChainRule::Pipelined);
    let (peer, address) = (PeerId(100), ([127, 0, 2, 1], 3_001).into());
    harness.settings.relay_addresses = vec![address];
    harness.restart_node(true, (&*harness.get_tip()).into());
    harness.run_for_ms(500);
    let info = PeerInfo {
        identity: surge_crypto::ed25519::SecretKey::from_seed(&[9; 32]).public_key(),
        address,
        is_outbound: true,
        round_trip_time: Duration::from_millis(10),
        wire_version: surge_core::WireVersion::LATEST,
    };
    harness.handle_event(Event::PeerConnected { peer, info });
    harness.peer = peer;
    harness.send_message(PeerMessage::JoinReply {
        is_accepted: true,
        addresses: Vec::new(),
    });
    for (offset_s, expected) in [(86_400, true), (0, false)] {
        harness.send_message(ClockMessage::Report(
            harness.now - Duration::from_secs(offset_s),
        ));
        harness.run_for_ms(4_000);
        assert_eq!(
            harness
                .readiness
                .problems()
                .contains(&Problem::ClockDisagreement),
            expected
        );
    }
}
