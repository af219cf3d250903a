//! The minimum gap, changes of the timing, and the stake bound.

use std::{collections::BTreeMap, time::Duration};

use surge_consensus::*;
use surge_crypto::codec;
use surge_ledger::ParameterProposal;

use crate::{parameter_updates::endorse_proposals, *};

const EPOCH_SLOTS: u64 = 2_000;
const GAP_CHANGES: [(&str, u64); 6] = [
    ("min_gap_slots", 8),
    ("slots_per_block", 11),
    ("confirmation_depth", 28),
    ("security_parameter", 7_855),
    ("checkpoint_round_ms", 2_000),
    ("follow_up_interval_ms", 250),
];

fn create_changes(values: &[(&str, u64)]) -> BTreeMap<String, u64> {
    let changes = (values.iter()).map(|(name, value)| (format!("timing.{name}"), *value));
    changes.collect()
}

fn create_gap_network() -> TestNetwork {
    TestNetwork::with_genesis(ChainRule::Pipelined, &STAKES, |genesis| {
        genesis.consensus.set_min_gap(8)
    })
}

/// Returns the first block of each of the epochs 0 to 2, after an endorsement of `GAP_CHANGES` for 2.
fn change_timing(version: ProtocolVersion) -> (TestNetwork, [Arc<AppliedBlock>; 3]) {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |genesis| {
        genesis.reset_to_version(version);
        genesis.set_min_gap(PRAOS_GAP_SLOTS);
        genesis.consensus.epoch_length_slots = EPOCH_SLOTS;
    });
    let changes = create_changes(&GAP_CHANGES);
    let mut tip = endorse_proposals(&network, &[ParameterProposal { epoch: 2, changes }]);
    let blocks = [0, 1, 2].map(|epoch| {
        let block = network.extend_chain(&tip, create_empty_content(epoch * EPOCH_SLOTS));
        let summary = codec::decode(&codec::encode(&block.get_summary())).unwrap();
        tip = AppliedBlock::restore(&network.config, summary, &block.ledger).unwrap();
        tip.clone()
    });
    (network, blocks)
}

#[test]
fn a_header_is_valid_exactly_from_the_end_of_the_gap() {
    let network = create_gap_network();
    let (config, mut parent) = (&network.config, network.genesis_block.clone());
    let mut verdicts = BTreeMap::new();
    // The VRF input omits the parent, so a block of the genesis supplies an election for any slot.
    while verdicts.len() < 2 {
        parent = network.extend_chain(&parent, BlockContent::default());
        let (slot, pool_index, proof) =
            network.find_leader(&network.genesis_block, parent.slot + 7);
        let draft = HeaderDraft {
            next_validators_hash: None,
            slot,
            height: parent.height + 1,
            parent_hash: parent.hash,
            parent_state_hash: None,
            eb_tip: None,
            proposal: None,
        };
        let keys = &mut network.get_pool_keys(pool_index);
        let header = Header::sign(config, draft, &BlockBody::default(), proof, keys).unwrap();
        if slot <= parent.slot + 8 {
            let error = parent.praos.apply_header(config, &header).err();
            let is_too_short = error.map(|error| matches!(error, HeaderError::GapTooShort { .. }));
            verdicts.insert(slot - parent.slot, is_too_short);
        }
    }
    assert_eq!(verdicts, [(7, Some(true)), (8, None)].into());
}

#[test]
fn endorsed_timing_applies_from_its_epoch_and_only_from_version_5() {
    for (version, expected_gaps) in [
        (ProtocolVersion::V4, [1, 1, 1]),
        (ProtocolVersion::V5, [1, 1, 8]),
    ] {
        let (network, blocks) = change_timing(version);
        let gaps = blocks.map(|block| network.config.get_block_timing(&block).min_gap_slots);
        assert_eq!(gaps, expected_gaps);
    }
}

#[test]
fn blocks_and_follow_ups_have_the_spacing_of_their_epoch() {
    let (network, [old, _, new]) = change_timing(ProtocolVersion::V5);
    for (first, mean_range, follow_up_slots) in [(old, 15..25, 4), (new, 10..12, 2)] {
        let anchor = first.anchors().last().unwrap();
        assert_eq!(
            anchor.get_announcement_slot(&network.config, 1),
            first.slot + follow_up_slots
        );
        let last = (0..60).fold(first.clone(), |tip, _| {
            network.extend_chain(&tip, BlockContent::default())
        });
        let mean_slots = (last.slot - first.slot) / 60;
        assert!(mean_range.contains(&mean_slots), "{mean_slots}");
    }
}

#[test]
fn a_new_round_length_starts_a_series_whose_times_every_node_knows() {
    let (network, [unaware, aware, _]) = change_timing(ProtocolVersion::V5);
    let config = &network.config;
    let change_time = config.get_slot_start(2 * EPOCH_SLOTS);
    let last_old = config.get_current_round(&aware, change_time - Duration::from_millis(1));
    let first_new = config.get_current_round(&aware, change_time);
    assert_eq!((last_old, first_new), (99, 10_160_000_000_250));
    assert_eq!(config.get_current_round(&unaware, change_time), 100);
    let next_time = change_time + Duration::from_secs(2);
    assert_eq!(config.get_round_start(first_new), change_time);
    assert_eq!(config.get_round_start(first_new + 1), next_time);
    assert_eq!(config.get_current_round(&aware, next_time), first_new + 1);
    assert!(config.get_round_start(Round::MAX) > next_time);
}

#[test]
fn a_return_to_the_first_round_length_starts_a_further_series() {
    let (network, [.., block]) = change_timing(ProtocolVersion::V5);
    let get_series = |name, value| {
        let constraints = network.config.get_timing_constraints();
        let parameters = (block.praos.context().parameters)
            .apply_proposal(&constraints, &create_changes(&[(name, value)]));
        parameters.unwrap().timing.unwrap().round_series
    };
    assert_eq!(get_series("checkpoint_round_ms", 5_000), 2);
    assert_eq!(get_series("confirmation_depth", 30), 1);
}

#[test]
fn a_proposal_that_weakens_a_bound_is_refused_by_name() {
    let network = create_network();
    let constraints = network.config.get_timing_constraints();
    let apply_values = |values: &[(&str, u64)]| {
        (network.genesis.parameters).apply_proposal(&constraints, &create_changes(values))
    };
    apply_values(&GAP_CHANGES).unwrap();
    for (name, value, expected) in [
        ("min_gap_slots", 0, "min_gap_slots"),
        ("min_gap_slots", 1, "slots_per_block"),
        ("min_gap_slots", 6, "min_gap_slots"),
        ("delta_slots", 7, "min_gap_slots"),
        ("slots_per_block", 10, "slots_per_block"),
        ("slots_per_block", u64::MAX, "slots_per_block"),
        ("security_parameter", 7_679, "security_parameter"),
        ("confirmation_depth", 0, "confirmation_depth"),
        ("confirmation_depth", 27, "confirmation_depth"),
        ("delta_slots", 4, "delta_slots"),
        ("checkpoint_round_ms", 1_125, "checkpoint_round_ms"),
        ("checkpoint_round_ms", 2_001, "checkpoint_round_ms"),
        ("checkpoint_round_ms", 125_000, "checkpoint_round_ms"),
        ("vote_deadline_ms", 18_001, "vote_deadline_ms"),
        ("header_diffusion_ms", 4_000, "vote_deadline_ms"),
        ("follow_up_interval_ms", 0, "follow_up_interval_ms"),
        ("round_series", 7, "round_series"),
        ("slot_length_ms", 100, "slot_length_ms"),
    ] {
        let error = apply_values(&[&GAP_CHANGES[..], &[(name, value)]].concat()).unwrap_err();
        assert!(error.to_string().contains(expected), "{name}: {error}");
    }
}

#[test]
fn changed_timing_cannot_change_again_without_its_checks() {
    let (_, [.., block]) = change_timing(ProtocolVersion::V5);
    let changes = create_changes(&[("slots_per_block", 1)]);
    assert_error!(
        block.praos.context().parameters.apply_changes(&changes),
        ProposalError::UnknownParameter(_)
    );
}

#[test]
fn a_genesis_needs_version_5_for_a_gap_and_a_flag_for_a_low_depth() {
    let check_edit = |edit_genesis: fn(&mut Genesis)| {
        let mut genesis = create_gap_network().genesis;
        edit_genesis(&mut genesis);
        genesis.build_config()
    };
    assert_error!(
        check_edit(|genesis| genesis.parameters.protocol_version = ProtocolVersion::V4),
        GenesisError::GapNotPermitted
    );
    assert_error!(
        check_edit(|genesis| genesis.chain_rule = ChainRule::Cip164),
        GenesisError::GapNotPermitted
    );
    assert_error!(
        check_edit(|genesis| genesis.consensus.security_parameter = 4_320),
        GenesisError::WeakSettlement { .. }
    );
    assert_error!(
        check_edit(|genesis| genesis.parameters.timing = Some(genesis.get_timing())),
        GenesisError::TimingPresence
    );
    check_edit(|genesis| {
        genesis.consensus.security_parameter = 100;
        genesis.consensus.allow_weak_settlement = true;
    })
    .unwrap();
    check_edit(|genesis| {
        genesis.reset_to_version(ProtocolVersion::V4);
        genesis.consensus.security_parameter = 100;
    })
    .unwrap();
}

/// The expected values are the table of `docs/security.md`.
#[test]
fn stake_bound_of_each_rule_follows_the_delay() {
    let [praos, gap] =
        [create_praos_network(), create_gap_network()].map(|network| network.genesis);
    let compute_permille = |genesis: &Genesis, delays: &BlockDelays| {
        let bound = compute_stake_bound(&genesis.get_timing(), 125, delays)?;
        Some((1_000.0 * bound).round() as u64)
    };
    let create_delays = |delay_ms| BlockDelays {
        honest: vec![Duration::from_millis(delay_ms); 20],
        ..BlockDelays::default()
    };
    for (delay_ms, expected) in [
        (625, [469, 500]),
        (1_000, [450, 500]),
        (1_125, [444, 464]),
        (1_250, [438, 429]),
        (1_500, [427, 366]),
    ] {
        let actual = [&praos, &gap].map(|rule| compute_permille(rule, &create_delays(delay_ms)));
        assert_eq!(actual, expected.map(Some), "{delay_ms} ms");
    }
    let with_faulty_blocks = BlockDelays {
        faulty: vec![Duration::from_millis(1_500); 5],
        ..create_delays(625)
    };
    let with_clock_error = BlockDelays {
        clock_error: Duration::from_millis(500),
        ..create_delays(625)
    };
    assert_eq!(compute_permille(&gap, &with_faulty_blocks), Some(464));
    assert_eq!(compute_permille(&gap, &with_clock_error), Some(464));
    assert_eq!(compute_permille(&gap, &BlockDelays::default()), None);
}
