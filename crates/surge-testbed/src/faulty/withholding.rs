//! Withholds votes, or the data of blocks and endorser blocks.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::Rng;
use surge_consensus::{BlockHash, EbHash, Timestamp};
use surge_core::ObjectKey;
use surge_protocol::{
    Event, JobResult, Message, Output,
    chain::ChainMessage,
    diffusion::{ChunkMessage, DiffusionMessage},
    production::Draft,
    votes::VoteMessage,
};

use super::{Behavior, Context};

/// Neither sends nor relays any vote. It still relays certificates.
pub struct VoteWithholding;

impl Behavior for VoteWithholding {
    /// With the votes of others, the node would add its own and publish the certificate.
    fn filter_event(&mut self, _context: &mut Context, mut event: Event) -> Option<Event> {
        match &mut event {
            Event::Message { message, .. } => remove_votes(message).then_some(event),
            _ => Some(event),
        }
    }

    fn filter_output(&mut self, context: &mut Context, mut output: Output) -> Option<Output> {
        if let Output::Send { message, .. } = &mut output
            && !remove_votes(message)
        {
            context.count_action("withheld_vote");
            return None;
        }
        Some(output)
    }
}

/// Removes all votes from `message`. Returns false if it is no reply, and had only votes.
fn remove_votes(message: &mut Message) -> bool {
    if let Message::Votes(VoteMessage::Votes { votes, .. }) = message {
        votes.clear();
    }
    !matches!(message, Message::Votes(message) if !message.get_votes().is_empty())
}

/// Offers bundles, manifests and other pools' bodies to all peers, but sends them to one only. Even
/// that peer gets the node's own manifests at a random time before the vote deadline, so that some of
/// them reach just enough voters for a certificate.
#[derive(Default)]
pub struct DataWithholding {
    own_blocks: BTreeSet<BlockHash>,
    release_times: BTreeMap<EbHash, Timestamp>,
    delayed_outputs: Vec<(Timestamp, Output)>,
}

impl Behavior for DataWithholding {
    fn filter_event(&mut self, context: &mut Context, event: Event) -> Option<Event> {
        let now = context.now;
        if let Event::JobFinished(JobResult::Production(result)) = &event
            && let Some(
                Draft::Block {
                    data: Some(data), ..
                }
                | Draft::FollowUp { data, .. },
            ) = result.draft.as_deref()
        {
            let delay = Duration::from_millis(
                context
                    .rng
                    .random_range(0..context.config.initial_timing.vote_deadline_ms),
            );
            self.release_times.insert(data.manifest.hash(), now + delay);
            context.count_action("delayed_manifest");
        }
        self.release_times.retain(|_, time| *time > now);
        context.outputs.extend(
            self.delayed_outputs
                .extract_if(.., |(time, _)| *time <= now)
                .map(|(_, output)| output),
        );
        Some(event)
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        if let Output::Send {
            message: Message::Chain(ChainMessage::Header(header)),
            ..
        } = &output
            && context
                .keys
                .pool
                .as_ref()
                .is_some_and(|pool| pool.pool_id == header.issuer())
        {
            self.own_blocks.insert(header.hash());
        }
        let Output::Send {
            peer,
            message: Message::Diffusion(message),
            ..
        } = &output
        else {
            return Some(output);
        };
        let is_data = match message {
            DiffusionMessage::Chunks(ObjectKey::Body(hash), _)
                if self.own_blocks.contains(hash) =>
            {
                false
            }
            DiffusionMessage::Bundle(_)
            | DiffusionMessage::AbridgedBundle(_)
            | DiffusionMessage::Strings(..)
            | DiffusionMessage::Segment { .. }
            | DiffusionMessage::Chunks(_, ChunkMessage::Data { .. } | ChunkMessage::Outline(_)) => {
                true
            }
            _ => false,
        };
        if is_data && context.peer_salts.keys().next() != Some(peer) {
            context.count_action("withheld_data");
            return None;
        }
        if let DiffusionMessage::Chunks(ObjectKey::Manifest(hash), _) = message
            && let Some(&time) = self.release_times.get(hash)
        {
            self.delayed_outputs.push((time, output));
            return None;
        }
        Some(output)
    }
}
