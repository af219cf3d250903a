//! Reverts as many blocks as a withheld checkpoint certificate and a private fork permit.
//!
//! The first target signs for all targets, and their own nodes sign nothing. It repeats these steps:
//!
//! 1. Forge a private fork, and complete the certificates that do not conflict with it.
//! 2. Withhold the first certificate that does, and publish the fork once it is longer.
//! 3. Extend the abandoned chain in private, while honest pools build on the fork.
//! 4. Release the certificate just before the fork outweighs it. Either publish the private blocks
//!    too, for the deepest rollback, or keep them as the lead of the next fork.

mod private_chain;

use std::{collections::BTreeMap, mem, time::Duration};

use itertools::Itertools;
use rand::Rng;
use surge_consensus::{
    Certificate, CheckpointCertificate, CheckpointLink, Height, NOMINEE_WEIGHT, PoolKeys, Round,
    Timestamp, Vote, VoteSubject,
};
use surge_core::{ChainPoint, ChainView, Priority, Problem};
use surge_protocol::{
    Event, Message, chain::ChainMessage, finality::FinalityMessage, votes::VoteMessage,
};

use self::private_chain::{PrivateChain, contains_block, list_headers};
use super::{Behavior, Context};

/// A fork that is this many blocks behind starts again at the public tip.
const MAX_DEFICIT_BLOCK_COUNT: Height = 4;
/// The blocks that honest pools may add while they fetch what the coalition releases.
const RELEASE_MARGIN_BLOCK_COUNT: Height = 8;
const ROLLBACK_TIMEOUT: Duration = Duration::from_secs(30);
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct CheckpointWithholding {
    coalition_keys: Vec<PoolKeys>,
    has_started: bool,
    private: Option<PrivateChain>,
    /// The honest votes of the newest round.
    votes: BTreeMap<CheckpointLink, Vec<Vote>>,
    certified_round: Round,
    withheld: Option<WithheldCertificate>,
    /// The chain that the coalition has published last.
    published: Option<ChainView>,
    next_announcement_time: Timestamp,
    /// Until then, honest pools may still be returning to the chain of a released certificate.
    rollback_deadline: Timestamp,
}

struct WithheldCertificate {
    certificate: CheckpointCertificate,
    /// The newest public chain that agrees with it. `None` once honest pools have left that chain.
    public_chain: Option<ChainView>,
    keeps_lead: bool,
}

impl Behavior for CheckpointWithholding {
    fn filter_event(&mut self, context: &mut Context, event: Event) -> Option<Event> {
        if !mem::replace(&mut self.has_started, true) {
            set_signing(context, false);
        }
        let get_id = |keys: &PoolKeys| keys.pool_id;
        match &event {
            _ if self.coalition_keys.first().map(get_id)
                != context.keys.pool.as_ref().map(get_id) => {}
            Event::Tick { .. } => _ = self.advance_attack(context),
            Event::Message {
                message: Message::Votes(message),
                ..
            } => self.record_votes(message),
            Event::Message {
                peer,
                message:
                    Message::Chain(ChainMessage::GetHeaders {
                        from_height,
                        target,
                    }),
            } => {
                let published = self.published.as_ref();
                if let Some(headers) =
                    published.and_then(|view| list_headers(view, *from_height, *target))
                {
                    context.send_message(*peer, Priority::Vote, ChainMessage::Headers(headers));
                    return None;
                }
            }
            _ => {}
        }
        Some(event)
    }

    fn end_fault(&mut self, context: &mut Context) {
        set_signing(context, true);
    }
}

impl CheckpointWithholding {
    pub fn new(coalition_keys: Vec<PoolKeys>) -> Self {
        Self {
            coalition_keys,
            ..Self::default()
        }
    }

    fn record_votes(&mut self, message: &VoteMessage) {
        if let VoteSubject::Checkpoint(link) = message.get_subject()
            && !message.get_votes().is_empty()
        {
            (self.votes.entry(link).or_default()).extend(message.get_votes());
        }
    }

    fn advance_attack(&mut self, context: &mut Context) -> Option<()> {
        let public = context.view.clone()?;
        let mut private = self
            .private
            .take()
            .unwrap_or_else(|| PrivateChain::new(&public));
        private.forge_blocks(
            &context.config,
            &self.coalition_keys,
            context.config.get_slot(context.now),
        );
        if self.withheld.is_none()
            && let Some(certificate) = self.complete_certificate(context, &public)
        {
            if agrees_with(&private.view, &certificate) {
                publish_certificate(context, certificate);
            } else {
                context.count_action("withheld_checkpoint");
                let (public_chain, keeps_lead) = (Some((*public).clone()), context.rng.random());
                self.withheld = Some(WithheldCertificate {
                    certificate,
                    public_chain,
                    keeps_lead,
                });
            }
        }
        if let Some(withheld) = &mut self.withheld
            && let Some(chain) = withheld.public_chain.take()
        {
            if agrees_with(&public, &withheld.certificate) {
                withheld.public_chain = Some((*public).clone());
            } else {
                context.count_action("won_fork");
                private = PrivateChain::new(&chain);
            }
        }
        if self
            .withheld
            .as_ref()
            .is_some_and(|withheld| withheld.public_chain.is_none())
        {
            self.release_certificate(context, &private, public.tip().height);
        } else if context.now >= self.rollback_deadline {
            self.advance_fork(context, &mut private, &public);
        }
        self.private = Some(private);
        let tip = self.published.as_ref()?.tip();
        if tip.height > public.confirmed.height
            && !public.contains_block(tip)
            && self.next_announcement_time <= context.now
        {
            self.next_announcement_time = context.now + ANNOUNCEMENT_INTERVAL;
            context.broadcast_message(
                Priority::Control,
                ChainMessage::Tip(ChainPoint::from(&**tip)),
            );
        }
        Some(())
    }

    /// Publishes a fork that leads, once a certificate is withheld or its lead is about to end.
    fn advance_fork(&mut self, context: &Context, private: &mut PrivateChain, public: &ChainView) {
        let (private_height, public_height) = (private.view.tip().height, public.tip().height);
        let is_deep = || {
            private.view.get_undone_blocks(public).len() as Height
                > context.get_timing().confirmation_depth
        };
        if private_height + MAX_DEFICIT_BLOCK_COUNT <= public_height {
            (*private, self.withheld, self.published) = (PrivateChain::new(public), None, None);
        } else if private_height > public_height
            && (self.withheld.is_some() || private_height <= public_height + 2 && is_deep())
        {
            self.published = Some(private.view.clone());
        }
    }

    /// Under protocol version 1, a certificate outweighs any fork, so it can wait until it reverts
    /// `security_parameter` blocks.
    fn release_certificate(
        &mut self,
        context: &mut Context,
        private: &PrivateChain,
        public_height: Height,
    ) {
        let Some(withheld) = &self.withheld else {
            return;
        };
        let weight = match withheld.certificate.link.nominee {
            Some(_) => NOMINEE_WEIGHT - RELEASE_MARGIN_BLOCK_COUNT,
            None => context.get_timing().security_parameter,
        };
        let height = match withheld.keeps_lead || withheld.certificate.link.nominee.is_none() {
            true => private.base_height,
            false => private.view.tip().height,
        };
        if let Some(withheld) = self.withheld.take_if(|_| public_height >= height + weight) {
            let mut prefix = private.view.clone();
            prefix.unconfirmed.retain(|block| block.height <= height);
            self.published = Some(prefix);
            self.rollback_deadline = context.now + ROLLBACK_TIMEOUT;
            context.count_action("released_checkpoint");
            publish_certificate(context, withheld.certificate);
        }
    }

    /// Adds the coalition's votes to those of a link of this round, if they then are a quorum.
    fn complete_certificate(
        &mut self,
        context: &Context,
        public: &ChainView,
    ) -> Option<CheckpointCertificate> {
        let round = context.config.get_round(context.now);
        self.votes.retain(|link, _| {
            link.target.round >= round && link.target.round > self.certified_round
        });
        let (&link, votes) = self.votes.iter().max_by_key(|(_, votes)| votes.len())?;
        let committee = public
            .confirmed
            .praos
            .get_committee(link.target.snapshot_index)?;
        let members = (self.coalition_keys.iter())
            .filter_map(|keys| Some((committee.find_seat(&keys.pool_id)?, keys)));
        let seats = votes
            .iter()
            .map(|vote| vote.seat)
            .chain(members.clone().map(|(seat, _)| seat));
        let stake: u64 = seats
            .unique()
            .map(|seat| committee.seats()[usize::from(seat)].stake)
            .sum();
        if stake < committee.quorum_stake() {
            return None;
        }
        let subject = VoteSubject::Checkpoint(link);
        let own_votes = Vec::from_iter(members.map(|(seat, keys)| Vote {
            seat,
            signature: subject.sign(&context.config.get_era_id(), &keys.voting_keys[0]),
        }));
        let certificate =
            Certificate::aggregate(&committee, votes.iter().chain(&own_votes)).ok()?;
        self.certified_round = link.target.round;
        Some(CheckpointCertificate { link, certificate })
    }
}

/// A node with a clock problem follows the chain, but signs nothing.
fn set_signing(context: &mut Context, is_enabled: bool) {
    context.injected_events.push(Event::HostProblem {
        problem: Problem::ClockStep,
        is_present: !is_enabled,
    });
}

fn agrees_with(view: &ChainView, certificate: &CheckpointCertificate) -> bool {
    contains_block(
        view,
        certificate
            .link
            .nominee
            .unwrap_or(certificate.link.target.block),
    )
}

fn publish_certificate(context: &mut Context, certificate: CheckpointCertificate) {
    let status = FinalityMessage::Status {
        justified: Some(Box::new(certificate)),
        finalized: None,
    };
    context.broadcast_message(Priority::Control, status);
}
