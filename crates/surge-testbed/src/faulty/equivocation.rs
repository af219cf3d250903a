//! Signs a second version of each header and follow-up, and sends it to every other peer.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::Rng;
use surge_consensus::{
    Announcement, BlockBody, EbData, EbProposal, FollowUp, Header, HeaderDraft, Timestamp,
};
use surge_core::{ObjectKey, PeerId, Priority};
use surge_protocol::{
    Event, JobResult, Message, Output, chain::ChainMessage, endorsement::EndorsementMessage,
    production::Draft,
};

use super::{Behavior, Context, chunk_server::ChunkServer};

/// The second version of the node's newest draft.
#[derive(Clone)]
pub struct Variant {
    pub message: Message,
    objects: Vec<ObjectKey>,
    /// Time by which the variant follows the original.
    delay: Duration,
}

#[derive(Default)]
pub struct Equivocation {
    pub variant: Option<Variant>,
    scheduled_variants: BTreeMap<(Timestamp, PeerId), Variant>,
    server: ChunkServer,
}

impl Behavior for Equivocation {
    fn filter_event(&mut self, context: &mut Context, event: Event) -> Option<Event> {
        if let Event::JobFinished(JobResult::Production(result)) = &event {
            self.variant = result
                .draft
                .as_deref()
                .and_then(|draft| self.create_variant(context, draft));
        }
        self.send_due_variants(context);
        (!self.server.try_answer(context, &event)).then_some(event)
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        if let (Output::Send { peer, message, .. }, Some(variant)) = (&output, &self.variant)
            && has_same_position(message, &variant.message)
            && context.peer_salts.range(..peer).count() % 2 == 1
        {
            self.schedule_variant(context.now + variant.delay, *peer, variant.clone());
            self.send_due_variants(context);
            return None;
        }
        Some(output)
    }
}

impl Equivocation {
    pub fn schedule_variant(&mut self, time: Timestamp, peer: PeerId, variant: Variant) {
        self.scheduled_variants.insert((time, peer), variant);
    }

    fn send_due_variants(&mut self, context: &mut Context) {
        let now = context.now;
        for ((_, peer), variant) in self
            .scheduled_variants
            .extract_if(.., |&(time, _), _| time <= now)
        {
            context.send_message(peer, Priority::Control, variant.message);
            context.count_action("equivocation");
            for key in variant.objects {
                self.server.offer_object(context, peer, key);
            }
        }
    }

    fn create_variant(&mut self, context: &mut Context, draft: &Draft) -> Option<Variant> {
        let mut objects = Vec::new();
        let message = match draft {
            Draft::Block {
                header,
                body,
                leader_proof,
                data,
                ..
            } => {
                let proposal = self.vary_proposal(
                    context,
                    header.proposal.as_ref().zip(data.as_ref()),
                    &mut objects,
                );
                let draft = HeaderDraft {
                    proposal: Some(proposal),
                    ..header.clone()
                };
                let header = Header::sign(
                    &context.config,
                    draft,
                    body,
                    leader_proof.clone(),
                    context.keys.pool.as_mut()?,
                )
                .ok()?;
                objects.push(self.insert_body(&header, body));
                ChainMessage::Header(header).into()
            }
            Draft::FollowUp {
                announcement,
                anchor,
                data,
            } => {
                let proposal =
                    self.vary_proposal(context, Some((&announcement.proposal, data)), &mut objects);
                let announcement = Announcement {
                    proposal,
                    ..announcement.clone()
                };
                EndorsementMessage::FollowUp(
                    FollowUp::sign(
                        &context.config,
                        announcement,
                        anchor,
                        context.keys.pool.as_mut()?,
                    )
                    .ok()?,
                )
                .into()
            }
        };
        // Half of the variants split the network. The rest arrive during or after the voters' wait.
        let max_delay_ms = if context.rng.random() {
            let parameters = &context.view.as_ref()?.tip().praos.context().parameters;
            context.config.get_min_vote_age_ms(parameters) * 4 / 3
        } else {
            0
        };
        Some(Variant {
            message,
            objects,
            delay: Duration::from_millis(context.rng.random_range(0..=max_delay_ms)),
        })
    }

    fn insert_body(&mut self, header: &Header, body: &BlockBody) -> ObjectKey {
        let key = ObjectKey::Body(header.hash());
        self.server.insert_object(key, body.bytes().clone());
        key
    }

    /// Proposes the valid EB that lacks the last entry of `original`, or spam if there is none.
    fn vary_proposal(
        &mut self,
        context: &mut Context,
        original: Option<(&EbProposal, &Arc<EbData>)>,
        objects: &mut Vec<ObjectKey>,
    ) -> EbProposal {
        let Some((proposal, data)) = original.filter(|(_, data)| data.bundles.len() > 1) else {
            return context.create_spam_proposal();
        };
        let entry_count = data.bundles.len() - 1;
        let entries = data.manifest.entries()[..entry_count].to_vec();
        let shortened = EbData::new(entries, data.bundles[..entry_count].to_vec());
        let key = ObjectKey::Manifest(shortened.manifest.hash());
        self.server
            .insert_object(key, shortened.manifest.bytes().clone());
        objects.push(key);
        EbProposal {
            eb: shortened.get_reference(),
            valid_until: proposal.valid_until.and(
                shortened
                    .iter_transactions()
                    .filter_map(|transaction| transaction.ttl())
                    .min(),
            ),
            ..proposal.clone()
        }
    }
}

/// Whether two messages are announcements for one election and index.
pub fn has_same_position(left: &Message, right: &Message) -> bool {
    match (left, right) {
        (
            Message::Chain(ChainMessage::Header(left)),
            Message::Chain(ChainMessage::Header(right)),
        ) => left.slot == right.slot && left.issuer() == right.issuer(),
        (
            Message::Endorsement(EndorsementMessage::FollowUp(left)),
            Message::Endorsement(EndorsementMessage::FollowUp(right)),
        ) => {
            let (left, right) = (left.announcement(), right.announcement());
            (left.anchor, left.index) == (right.anchor, right.index)
        }
        _ => false,
    }
}
