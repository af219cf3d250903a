//! Checks the promises from the outside: from what clients saw, and from the bytes of the blocks.
//!
//! The checker calls none of the node's validation code, so that a fault there cannot hide
//! itself. `docs/checker.md` lists each check with its tolerances.

mod findings;
mod history;
mod live;
mod replay;
mod simulated;

pub use findings::Promise;
pub use history::check_history;
pub use live::check_live_chain;
pub use replay::ReplaySummary;
pub use simulated::check_simulated_chain;

/// The share of all stake that a certificate needs, and from which blocks must confirm.
const QUORUM_PERCENT: u128 = 75;

fn is_quorum(stake: u64, total_stake: u64) -> bool {
    u128::from(stake) * 100 >= u128::from(total_stake) * QUORUM_PERCENT
}
