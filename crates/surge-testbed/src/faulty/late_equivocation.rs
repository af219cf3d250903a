//! Shows a second announcement to a minority at the last moment.
//!
//! Half of the attacks hold both versions back until the announcement window closes, so that pools
//! receive different ones first. The others flood the original at once, and the variant as the
//! equivocation wait ends, so that a minority abstains and the colluders' votes decide the quorum.

use std::time::Duration;

use rand::{Rng, seq::IteratorRandom};
use surge_consensus::Timestamp;
use surge_core::PeerId;
use surge_protocol::{
    Event, Message, Output, chain::ChainMessage, endorsement::EndorsementMessage,
};

use super::{
    Behavior, Context,
    equivocation::{Equivocation, has_same_position},
};

/// How long before the end of the window or of the wait the variant is sent.
const LEAD_MS_RANGE: std::ops::RangeInclusive<u64> = 25..=300;

#[derive(Default)]
pub struct LateEquivocation {
    variants: Equivocation,
    /// The original of the current attack, and the peers that get the variant instead.
    minority: Option<(Message, Vec<PeerId>)>,
    /// Until then, every message that would reveal the original waits in `held_outputs`.
    release_time: Timestamp,
    held_outputs: Vec<Output>,
}

impl LateEquivocation {
    fn start_attack(&mut self, context: &mut Context, original: &Message) -> Option<()> {
        let variant = (self.variants.variant)
            .take_if(|variant| has_same_position(original, &variant.message))?;
        // An equivocation ends the votes of its election, so some headers must pass for follow-ups to matter.
        context.rng.random_ratio(2, 3).then_some(())?;
        let (config, view) = (context.config.clone(), context.view.clone()?);
        let holds_original = context.rng.random();
        let deadline_ms = match holds_original {
            true => config.initial_timing.header_diffusion_ms,
            false => config.get_min_vote_age_ms(&view.tip().praos.context().parameters) + 200,
        };
        let delay_ms = deadline_ms.saturating_sub(context.rng.random_range(LEAD_MS_RANGE));
        let time = context.now + Duration::from_millis(delay_ms);
        let peer_count = context.peer_salts.len().div_ceil(4);
        let peers =
            (context.peer_salts.keys().copied()).choose_multiple(&mut context.rng, peer_count);
        for &peer in &peers {
            self.variants.schedule_variant(time, peer, variant.clone());
        }
        if holds_original {
            self.release_time = time;
            self.minority = Some((original.clone(), peers));
        }
        Some(())
    }
}

impl Behavior for LateEquivocation {
    fn filter_event(&mut self, context: &mut Context, event: Event) -> Option<Event> {
        let event = self.variants.filter_event(context, event);
        if context.now >= self.release_time {
            self.end_fault(context);
        }
        event
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        let Output::Send {
            peer,
            message:
                message @ (Message::Endorsement(EndorsementMessage::FollowUp(_))
                | Message::Chain(ChainMessage::Header(_) | ChainMessage::Tip(_))),
            ..
        } = &output
        else {
            return Some(output);
        };
        if context.now >= self.release_time {
            self.start_attack(context, message);
        }
        if let Some((original, peers)) = &self.minority
            && peers.contains(peer)
            && has_same_position(message, original)
        {
            return None;
        }
        if context.now >= self.release_time {
            return Some(output);
        }
        self.held_outputs.push(output);
        None
    }

    fn end_fault(&mut self, context: &mut Context) {
        context.outputs.extend(self.held_outputs.drain(..));
    }
}
