//! The links that a pool selects, and what their certificates conclude.

use surge_consensus::{Checkpoint, FinalityState};
use surge_ledger::ProtocolVersion;

use crate::{GENESIS_HASH, create_link, get_block_hash, list_checkpoints};

const CHAIN: [u8; 10] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9];

#[test]
fn nominations_begin_once_a_block_of_version_2_is_justified() {
    let mut state = FinalityState::new(GENESIS_HASH);
    // In each round, the block at that height becomes eligible. Rounds 5, 8 and 9 have no certificate.
    for (round, target_height, nominee_number, finalized_height) in [
        (1, 1, None, 0),
        (2, 2, None, 1),
        (3, 2, Some(2), 2),
        (4, 2, Some(4), 2),
        (6, 2, Some(4), 2),
        (7, 4, Some(7), 2),
        (10, 4, None, 2),
        (11, 4, Some(7), 4),
        (12, 7, Some(9), 4),
        (13, 9, Some(9), 7),
    ] {
        let chain = list_checkpoints(&CHAIN, round, ProtocolVersion::V2).map(|block| Checkpoint {
            state_hash: block.state_hash.filter(|_| block.height >= 2),
            ..block
        });
        let link = state
            .select_link(chain, |block| block.height <= round)
            .unwrap();
        state = state.apply_link(&link);
        assert_eq!(
            (link.target.height, link.nominee, state.finalized.height),
            (
                target_height,
                nominee_number.map(get_block_hash),
                finalized_height
            )
        );
    }
}

#[test]
fn later_target_below_the_finalized_block_is_ignored_in_either_order() {
    let get_checkpoint = |height: usize, round| {
        list_checkpoints(&CHAIN[..=height], round, ProtocolVersion::V1)
            .next()
            .unwrap()
    };
    let finalizing = create_link(get_checkpoint(8, 10), get_checkpoint(9, 11));
    let stale = create_link(get_checkpoint(0, 0), get_checkpoint(2, 15));
    for links in [[finalizing, stale], [stale, finalizing]] {
        let state = links
            .iter()
            .fold(FinalityState::new(GENESIS_HASH), FinalityState::apply_link);
        assert_eq!(
            (state.finalized, state.justified),
            (finalizing.source, finalizing.target)
        );
    }
}
