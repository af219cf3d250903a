//! Makes the chain commit endorser blocks that many honest nodes lack.
//!
//! A producer adds about as much unseen data to each EB as the links can deliver by the vote
//! deadline, so only a part of the honest stake votes. The colluders add their votes in private,
//! and reveal a certificate only in the block that commits it. EBs that miss the quorum still
//! occupy the links of those who lack the certified ones.

use indexmap::IndexSet;
use rand::Rng;
use surge_consensus::{AnnouncementId, PoolKeys, Vote, VoteSubject};
use surge_protocol::{Event, Message, Notification, Output, production::Draft, votes::VoteMessage};

use super::{
    Behavior, Context, get_draft,
    unseen::{self, Fund},
};
use crate::record::FaultRecord;

/// The unseen data of an EB, as a share of what the budget's rate carries until the vote deadline.
const DEADLINE_PERCENT_RANGE: std::ops::RangeInclusive<u64> = 10..=70;

pub struct LateData {
    colluders: Vec<PoolKeys>,
    /// The announcements of the colluders.
    private_ebs: IndexSet<AnnouncementId>,
}

impl LateData {
    pub fn new(fault: &FaultRecord) -> Self {
        Self {
            colluders: super::derive_target_keys(fault),
            private_ebs: IndexSet::new(),
        }
    }

    /// Gives the node the votes of all colluders, as if a peer had sent them.
    fn deliver_votes(&self, context: &mut Context, id: AnnouncementId) -> Option<()> {
        let (subject, &peer) = (
            VoteSubject::EndorserBlock(id),
            context.peer_salts.keys().next()?,
        );
        let committee = &context.view.as_ref()?.tip().praos.context().committee;
        for keys in &self.colluders {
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
        let (fund, slot, proposal, data) = match get_draft(&mut event) {
            Some(Draft::Block {
                header:
                    surge_consensus::HeaderDraft {
                        slot,
                        proposal: Some(proposal),
                        ..
                    },
                data: Some(data),
                ..
            }) => (Fund::FirstAnnouncement, *slot, proposal, data),
            Some(Draft::FollowUp {
                announcement,
                anchor,
                data,
            }) => {
                let slot = config.get_announcement_slot(anchor.slot, announcement.index);
                (Fund::FollowUp, slot, &mut announcement.proposal, data)
            }
            _ => return Some(event),
        };
        let deadline_bytes =
            config.initial_parameters.budget_rate_bytes_s * config.lane.vote_deadline_ms / 1_000;
        let max_bytes = deadline_bytes * context.rng.random_range(DEADLINE_PERCENT_RANGE) / 100;
        if unseen::extend_endorser_block(context, fund, slot, max_bytes, proposal, data).is_some() {
            context.count_action("unseen_eb");
        }
        Some(event)
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        match output {
            Output::Notify(Notification::EbAnnounced { id, issuer, .. })
                if self.colluders.iter().any(|keys| keys.pool_id == issuer) =>
            {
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
