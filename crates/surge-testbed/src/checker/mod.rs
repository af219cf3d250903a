//! Checks the promises from the outside: from what clients saw, and from the bytes of the blocks.
//!
//! The checker calls none of the node's validation code, so that a fault there cannot hide itself.
//! `Promise` in `findings.rs` lists the checks. A finding is inconclusive instead of a violation if
//! the recorded chain ends below it, if the driver was over 2 s late at that time, if only the
//! timestamps of events show it, or if a connection of the replay failed.

mod findings;
mod history;
mod live;
mod replay;
mod simulated;

use itertools::Itertools;
use surge_consensus::Genesis;

pub use findings::Promise;
pub use history::check_history;
pub use live::check_live_chain;
pub use replay::ReplaySummary;
pub use simulated::check_simulated_chain;

/// The share of all stake that a certificate needs, and from which blocks must confirm.
const QUORUM_PERCENT: u128 = 75;

/// Where a committee grows, it stops at this share of all stake, or at this many seats.
const SEATED_PERCENT: u128 = 99;
const MAX_GROWN_SEAT_COUNT: usize = 4_096;

/// Returns how many of the largest pools of `genesis` may have a seat.
fn count_genesis_seats(genesis: &Genesis) -> usize {
    let committee_size = usize::from(genesis.consensus.committee_size);
    if !genesis.parameters.rules().has_growing_committee {
        return committee_size;
    }
    let stakes = (genesis.ledger.pools.iter()).map(|pool| u128::from(pool.stake));
    let (total_stake, mut seated_stake) = (stakes.clone().sum::<u128>(), 0);
    let needed_stakes = stakes.sorted().rev().take_while_inclusive(|stake| {
        seated_stake += stake;
        seated_stake * 100 < total_stake * SEATED_PERCENT
    });
    committee_size.max(needed_stakes.count().min(MAX_GROWN_SEAT_COUNT))
}

fn is_quorum(stake: u64, total_stake: u64) -> bool {
    u128::from(stake) * 100 >= u128::from(total_stake) * QUORUM_PERCENT
}
