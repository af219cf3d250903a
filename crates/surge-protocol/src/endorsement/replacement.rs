//! Verifies the certificate that an announcement attaches to claim reuse credit.

use surge_consensus::{AnnouncementId, VoteSubject};
use surge_core::{JobPriority, cost};
use surge_ledger::Coin;

use super::{Endorsement, EndorsementJobResult, graph::PendingEb};
use crate::{Effects, Job};

impl Endorsement {
    /// Spawns the verification, unless the replaced EB is unknown or already has a certificate.
    pub(super) fn verify_replacement(&self, effects: &mut Effects, entry: &mut PendingEb) {
        if let Some(replacement) = entry.announcement.proposal.replaces.clone()
            && let Some(replaced) = self.graph.entries.get(&replacement.id)
            && replaced.certificate.is_none()
        {
            let (id, era_id) = (entry.id, self.config.get_era_id());
            let committee = replaced.anchor.context.committee.clone();
            let job = Job::new(
                "verify_replacement",
                JobPriority::Vote,
                cost::VERIFY_CERTIFICATE,
                move |_| {
                    let subject = VoteSubject::EndorserBlock(replacement.id);
                    let result = replacement
                        .certificate
                        .verify(&era_id, &subject, &committee);
                    EndorsementJobResult::ReplacementVerified {
                        id,
                        signer_stake: result.ok(),
                    }
                },
            );
            entry.is_verifying_replacement = true;
            effects.spawn(job.with_key(&[id.as_ref()]));
        }
    }

    pub(super) fn adopt_replacement_certificate(
        &mut self,
        effects: &mut Effects,
        id: AnnouncementId,
        signer_stake: Option<Coin>,
    ) {
        let Some(entry) = self.graph.entries.get_mut(&id) else {
            return;
        };
        entry.is_verifying_replacement = false;
        self.is_dirty = true;
        if let Some(signer_stake) = signer_stake
            && let Some(replacement) = entry.announcement.proposal.replaces.clone()
        {
            self.handle_certificate(
                effects,
                replacement.id,
                replacement.certificate,
                signer_stake,
            );
        }
    }
}
