//! Makes the chain commit endorser blocks that many honest nodes lack.
//!
//! A producer adds up to as much unseen data to an EB as one link delivers by the vote deadline.
//! Every colluder derives that data at once and serves it, so mostly their neighbours get it in
//! time. The colluders add their votes in private, and reveal a certificate only in the block that
//! commits it. EBs that miss the quorum still occupy the links of those who lack the certified ones.

use std::{ops::RangeInclusive, time::Duration};

use indexmap::{IndexMap, IndexSet};
use rand::Rng;
use surge_consensus::{
    AnnouncementId, Bundle, BundleHash, EbReference, NodeKeys, Timestamp, Vote, VoteSubject,
};
use surge_ledger::{PoolId, Slot, Work};
use surge_protocol::{
    Event, Message, Notification, Output, diffusion::DiffusionMessage, votes::VoteMessage,
};

use super::{
    Behavior, Context, get_draft,
    unseen::{self, Content},
};
use crate::record::FaultRecord;

/// The unseen data of an EB, as a share of what the budget's rate carries until the vote deadline.
const DEADLINE_PERCENT_RANGE: RangeInclusive<u64> = 10..=80;
/// Covers the unseen data of several EBs.
const MAX_BUNDLE_COUNT: usize = 1_000;

pub struct LateData {
    colluders: IndexMap<PoolId, NodeKeys>,
    /// The newest unseen bundles of the colluders.
    bundles: IndexMap<BundleHash, Bundle>,
    /// Until then, the previous EB with unseen data occupies the links.
    next_attack_time: Timestamp,
    /// The announcements of the colluders.
    private_ebs: IndexSet<AnnouncementId>,
}

impl LateData {
    pub fn new(fault: &FaultRecord) -> Self {
        let pools = super::derive_target_keys(fault)
            .filter_map(|keys| Some((keys.pool.as_ref()?.pool_id, keys)));
        Self {
            colluders: pools.collect(),
            bundles: IndexMap::new(),
            next_attack_time: Timestamp::default(),
            private_ebs: IndexSet::new(),
        }
    }

    fn derive_bundles(
        &mut self,
        context: &Context,
        issuer: PoolId,
        slot: Slot,
        eb: EbReference,
    ) -> Option<()> {
        let limits = (eb.referenced_bytes() * 11 / 10, Work::MAX);
        let (bundles, _) = unseen::build_bundles(
            context,
            &Content::Padding,
            &self.colluders[&issuer].node_key,
            slot,
            limits,
        )?;
        self.bundles.extend(
            bundles
                .iter()
                .map(|verified| (verified.bundle.hash(), verified.bundle.clone())),
        );
        self.bundles
            .drain(..self.bundles.len().saturating_sub(MAX_BUNDLE_COUNT));
        Some(())
    }

    /// Gives the node the votes of all colluders, as if a peer had sent them.
    fn deliver_votes(&self, context: &mut Context, id: AnnouncementId) -> Option<()> {
        let (subject, &peer) = (
            VoteSubject::EndorserBlock(id),
            context.peer_salts.keys().next()?,
        );
        let committee = &context.view.as_ref()?.tip().praos.context().committee;
        for keys in self.colluders.values().flat_map(|keys| &keys.pool) {
            let signature = subject.sign(&context.config.genesis_hash, &keys.voting_keys[0]);
            let vote = Vote {
                seat: committee.find_seat(&keys.pool_id)?,
                signature,
            };
            let message = VoteMessage::OwnVote { subject, vote }.into();
            context
                .injected_events
                .push(Event::Message { peer, message });
        }
        Some(())
    }
}

impl Behavior for LateData {
    fn filter_event(&mut self, context: &mut Context, mut event: Event) -> Option<Event> {
        let config = context.config.clone();
        let Some(draft) = get_draft(&mut event).filter(|_| context.now >= self.next_attack_time)
        else {
            return Some(event);
        };
        let deadline_bytes =
            config.initial_parameters.budget_rate_bytes_s * config.lane.vote_deadline_ms / 1_000;
        let max_bytes = deadline_bytes * context.rng.random_range(DEADLINE_PERCENT_RANGE) / 100;
        if unseen::extend_endorser_block(context, &Content::Padding, draft, max_bytes).is_some() {
            self.next_attack_time =
                context.now + Duration::from_millis(config.lane.vote_deadline_ms);
            context.count_action("unseen_eb");
        }
        Some(event)
    }

    fn filter_output(&mut self, context: &mut Context, mut output: Output) -> Option<Output> {
        match output {
            Output::Send {
                peer,
                message: Message::Diffusion(DiffusionMessage::GetBundles { ref mut hashes, .. }),
                ..
            } => {
                for hash in hashes.extract_if(.., |hash| self.bundles.contains_key(hash)) {
                    let message = DiffusionMessage::Bundle(self.bundles[&hash].clone()).into();
                    context
                        .injected_events
                        .push(Event::Message { peer, message });
                }
                if hashes.is_empty() {
                    return None;
                }
            }
            Output::Notify(Notification::EbAnnounced {
                id,
                issuer,
                slot,
                eb,
            }) if self.colluders.contains_key(&issuer) => {
                self.derive_bundles(context, issuer, slot, eb);
                self.private_ebs.insert(id);
            }
            Output::Notify(Notification::EbValidated { id, .. })
                if self.private_ebs.contains(&id) =>
            {
                self.deliver_votes(context, id);
            }
            Output::Notify(Notification::EbCertified { id, .. })
                if self.private_ebs.contains(&id) =>
            {
                context.count_action("withheld_certificate")
            }
            Output::Send {
                message:
                    Message::Votes(
                        VoteMessage::OwnVote {
                            subject: VoteSubject::EndorserBlock(id),
                            ..
                        }
                        | VoteMessage::Votes {
                            subject: VoteSubject::EndorserBlock(id),
                            ..
                        }
                        | VoteMessage::Certificate {
                            subject: VoteSubject::EndorserBlock(id),
                            ..
                        },
                    ),
                ..
            } if self.private_ebs.contains(&id) => return None,
            _ => {}
        }
        Some(output)
    }
}
