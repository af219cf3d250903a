//! Colluders add their votes for each other's EBs in private, and reveal a certificate only in the
//! block that commits it.

use indexmap::{IndexMap, IndexSet};
use surge_consensus::{AnnouncementId, NodeKeys, Vote, VoteSubject};
use surge_ledger::PoolId;
use surge_protocol::{Event, Message, Notification, Output, votes::VoteMessage};

use super::{Behavior, Context};
use crate::record::FaultRecord;

/// Adds the withholding of certificates to another behaviour.
pub struct PrivateCertificates<B> {
    inner: B,
    colluders: IndexMap<PoolId, NodeKeys>,
    /// The announcements of the colluders.
    private_ebs: IndexSet<AnnouncementId>,
}

impl<B> PrivateCertificates<B> {
    pub fn new(fault: &FaultRecord, inner: B) -> Self {
        Self {
            inner,
            colluders: super::derive_colluders(fault),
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
        for keys in self.colluders.values().flat_map(|keys| &keys.pool) {
            let signature = subject.sign(&context.config.get_era_id(), &keys.voting_keys[0]);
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

impl<B: Behavior> Behavior for PrivateCertificates<B> {
    fn filter_event(&mut self, context: &mut Context, event: Event) -> Option<Event> {
        self.inner.filter_event(context, event)
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        let output = self.inner.filter_output(context, output)?;
        match output {
            Output::Notify(Notification::EbAnnounced { id, issuer, .. })
                if self.colluders.contains_key(&issuer) =>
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
                message: Message::Votes(ref message),
                ..
            } if matches!(message.get_subject(), VoteSubject::EndorserBlock(id) if self.private_ebs.contains(&id))
                && !matches!(
                    message,
                    VoteMessage::VoteRequest { .. } | VoteMessage::CertificateRequest { .. }
                ) =>
            {
                return None;
            }
            _ => {}
        }
        Some(output)
    }

    fn end_fault(&mut self, context: &mut Context) {
        self.inner.end_fault(context);
    }
}
