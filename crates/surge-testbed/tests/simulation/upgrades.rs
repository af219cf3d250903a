//! Chains that start at an earlier protocol version, and endorse the newest.

use surge_ledger::{ProtocolVersion, Slot};

use crate::run::{Run, describe_surge};

const ACTIVATION_S: u32 = 165;
const MIN_COMMIT_AGE_SLOTS: Slot = 2;

fn run_upgrade(version: ProtocolVersion, network: &str) -> Run {
    let chain = "upgrade_epoch = 2\nepoch_length_slots = 90";
    let run = Run::new(&format!("protocol_version = {version}\n{chain}\n{network}"));
    for (period_s, expected) in [
        (0..ACTIVATION_S, version),
        (ACTIVATION_S..260, ProtocolVersion::LATEST),
    ] {
        assert!(run.count_confirmations(0, period_s.clone()) > 0);
        for block in run.iter_blocks(period_s) {
            assert_eq!(block.protocol_version, expected);
            let is_deferred = expected >= ProtocolVersion(2);
            assert_eq!(block.header.parent_state_hash.is_none(), is_deferred);
            let mut ebs = block.endorser_blocks.iter();
            assert!(ebs.all(|eb| eb.slot + MIN_COMMIT_AGE_SLOTS <= block.header.slot));
        }
    }
    assert!(run.iter_ebs(ACTIVATION_S..260).count() > 0);
    run.assert_all_landed();
    run
}

#[test]
fn chain_of_version_4_upgrades_under_load() {
    let run = run_upgrade(ProtocolVersion::V4, &describe_surge(4, 260));
    assert!(run.iter_ebs(0..ACTIVATION_S).count() > 0);
}

#[test]
fn chain_without_a_second_lane_lands_a_burst_in_ranking_blocks_and_upgrades() {
    let network = "[network]\nnode_count = 4\n[load]\ntrader_count = 100\nphases = [
        { duration_s = 3, tx_per_s = 4, size_bytes = 6000 },
        { duration_s = 197, tx_per_s = 0.2 },
        { duration_s = 60, tx_per_s = 4, size_bytes = 6000 },
    ]";
    for version in [1, 2, 3].map(ProtocolVersion) {
        let run = run_upgrade(version, network);
        assert_eq!(run.iter_ebs(0..ACTIVATION_S).count(), 0);
        let mut blocks = run.iter_blocks(0..ACTIVATION_S);
        assert!(blocks.all(|block| block.header.proposal.is_none()));
    }
}
