//! Exempts the first reversal within `security_parameter` blocks from the cool-down.
//!
//! A crash in a partition looks like a withheld certificate. A chain with a gap has the margin for one
//! further reversal, but not for two. So every pool that a nomination moves to another fork uses up its
//! exemption, even if it did not sign that, and even if it is timely. `journal/cool-down-exemption.md` has the model.

use minicbor::{Decode, Encode};
use surge_consensus::{
    AppliedBlock, BlockHash, ChainConfig, CheckpointLink, Height, Round, Timestamp,
};

/// The last nomination that arrived while the pool was on a fork without its nominee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Reversal {
    /// When it arrived, in the genesis's series.
    #[n(0)]
    round: Round,
    /// The height of that fork.
    #[n(1)]
    height: Height,
    /// Its nominee, if it starts no cool-down.
    #[n(2)]
    exempt_nominee: Option<BlockHash>,
}

impl Reversal {
    /// Creates the successor of `previous`, for a nomination `link` that the chain of `tip` omits.
    pub(super) fn new(
        config: &ChainConfig,
        previous: Option<Self>,
        link: &CheckpointLink,
        tip: &AppliedBlock,
        now: Timestamp,
    ) -> Self {
        let (round, timing) = (config.get_round(now), config.get_block_timing(tip));
        let nomination_round = config.get_round(config.get_round_start(link.target.round));
        // A restart applies a recorded certificate again, and a renewal can follow before the chain has changed.
        if let Some(previous) = previous.filter(|previous| {
            previous.exempt_nominee == link.nominee && nomination_round <= previous.round
        }) {
            return previous;
        }
        let is_first = previous.is_none_or(|previous| {
            round >= previous.round + count_cool_down_rounds(config, tip)
                && tip.height >= previous.height + timing.security_parameter
        });
        Self {
            round,
            height: tip.height.max(link.target.height),
            exempt_nominee: link.nominee.filter(|_| is_first && timing.has_gap()),
        }
    }

    pub(super) fn is_exempt(&self) -> bool {
        self.exempt_nominee.is_some()
    }
}

/// Returns the rounds of the genesis's series that `security_parameter` blocks take on average.
pub(super) fn count_cool_down_rounds(config: &ChainConfig, tip: &AppliedBlock) -> Round {
    let timing = config.get_block_timing(tip);
    config.get_round(config.get_slot_start(timing.security_parameter * timing.slots_per_block))
}
