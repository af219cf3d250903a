//! Suspends the cool-down for a nomination that the pool missed because it stopped in its round.
//!
//! Such a certificate is late without being withheld. But a withholder can wait for a crash, so an
//! exemption bounds what a reversal may cost: a pool has one for the duration of a cool-down, and
//! only while its chain has lost at most [`MAX_EXEMPT_HEIGHT_LOSS`].

use minicbor::{Decode, Encode};
use surge_ledger::Slot;

use crate::{Height, Round, checkpoint::MAX_RENEWAL_DISTANCE};

/// Two such losses and one of [`NOMINEE_WEIGHT`](crate::NOMINEE_WEIGHT) keep the stake bound of
/// settlement by depth above Cardano's.
pub const MAX_EXEMPT_HEIGHT_LOSS: Height = 32;

/// The state of one pool's exemption.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct CrashExemption {
    /// The round in which the pool stopped without the certificate.
    #[n(0)]
    crash_round: Round,
    /// The end of the last cool-down. A nomination before this round gets no exemption.
    #[n(1)]
    min_round: Round,
    /// The cool-down is suspended while the chain had this height in this slot.
    #[n(2)]
    min_height: Option<(Slot, Height)>,
}

impl CrashExemption {
    /// Records that the pool signed nothing after `last_signed_round` before it stopped.
    pub fn record_crash(&mut self, last_signed_round: Round, justified_round: Round) {
        let nomination_rounds = justified_round.saturating_add(1)
            ..=justified_round.saturating_add(MAX_RENEWAL_DISTANCE);
        if nomination_rounds.contains(&last_signed_round)
            && !nomination_rounds.contains(&self.crash_round)
        {
            self.crash_round = last_signed_round;
        }
    }

    /// Records that the nomination of `round` starts a cool-down until `end_round`. It arrives in
    /// `slot`, when the fork that it reverts has `height`.
    pub fn record_cool_down(&mut self, round: Round, end_round: Round, slot: Slot, height: Height) {
        self.min_height = (round == self.crash_round && round >= self.min_round)
            .then_some((slot, height.saturating_sub(MAX_EXEMPT_HEIGHT_LOSS)));
        self.min_round = end_round;
    }

    /// Ends the exemption for good if its certificate arrived before `min_slot`, and it is not active.
    ///
    /// Old blocks that arrive later would hide the loss, and discard the honest ones forged since.
    /// Without `has_nominee`, the chain has not returned yet, which can still cost the whole weight.
    pub fn revoke_if_inactive(
        &mut self,
        min_slot: Slot,
        has_nominee: bool,
        get_height: impl FnOnce(Slot) -> Height,
    ) {
        if self.min_height.is_some_and(|(slot, _)| slot < min_slot)
            && !(has_nominee && self.is_active(get_height))
        {
            self.min_height = None;
        }
    }

    /// Returns whether the cool-down is suspended. `get_height` returns the height that the
    /// selected chain had in a slot.
    pub fn is_active(&self, get_height: impl FnOnce(Slot) -> Height) -> bool {
        (self.min_height).is_some_and(|(slot, min_height)| get_height(slot) >= min_height)
    }
}
