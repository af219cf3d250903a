//! The newest justified and finalized checkpoints, with the certificates that prove them.

use std::array;

use surge_consensus::{Checkpoint, CheckpointCertificate, CheckpointLink, FinalityState};
use surge_core::{ChainView, PeerId, Priority, Record};

use super::FinalityMessage;
use crate::Effects;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Proofs {
    pub state: FinalityState,
    /// The highest checkpoint that was proved final after a higher one had been.
    pub older_finalized: Checkpoint,
    pub justified: Option<CheckpointCertificate>,
    finalized: Option<CheckpointCertificate>,
    pub nominated: Option<CheckpointCertificate>,
}

impl Proofs {
    /// `first` is the first checkpoint of the era.
    pub fn new(first: Checkpoint) -> Self {
        Self {
            state: FinalityState::from_checkpoint(first),
            older_finalized: first,
            justified: None,
            finalized: None,
            nominated: None,
        }
    }

    pub fn with_certificates(mut self, certificates: &[CheckpointCertificate]) -> Self {
        for certificate in certificates {
            self.apply_certificate(certificate);
        }
        self
    }

    /// Whether `view` contains the newest nominee, if there is one.
    pub fn has_nominee_in(&self, view: &ChainView) -> bool {
        let mut blocks = view.unconfirmed.iter().rev().chain([&view.confirmed]);
        (self.state.nomination).is_none_or(|(_, nominee)| blocks.any(|block| block.hash == nominee))
    }

    /// Whether a certificate on `link` would justify or finalize something newer.
    pub fn is_advanced_by(&self, link: &CheckpointLink) -> bool {
        self.state.apply_link(link) != self.state
    }

    /// Whether the round before the justified checkpoint's had a certificate too.
    pub fn has_consecutive_rounds(&self) -> bool {
        (self.justified.as_ref()).is_some_and(|certificate| certificate.link.is_finalizing())
    }

    /// Whether a certificate on `link` would advance `older_finalized`.
    pub fn is_older_proof(&self, link: &CheckpointLink) -> bool {
        let heights = self.older_finalized.height + 1..self.state.finalized.height;
        link.is_finalizing() && heights.contains(&link.source.height)
    }

    /// Applies a verified `certificate` and returns the records for the store. A nomination is
    /// kept only in the signing record.
    ///
    /// The first proof of a finalized height is never replaced: a later one can be signed by a
    /// committee that a node learns only by confirming that same height.
    pub fn apply_certificate(&mut self, certificate: &CheckpointCertificate) -> Vec<Record> {
        let previous = self.state;
        self.state = previous.apply_link(&certificate.link);
        let mut records = Vec::new();
        if self.state.justified != previous.justified {
            self.justified = Some(certificate.clone());
            records.push(Record::Justified(certificate.clone()));
        }
        // A step repeats its round's nomination, so the node need not keep and send both.
        let nomination =
            (certificate.link.nominee).map(|block| (certificate.link.target.round, block));
        if self.state.nomination != previous.nomination
            || self.state.justified != previous.justified
                && nomination.is_some()
                && nomination == self.state.nomination
        {
            self.nominated = Some(certificate.clone());
        }
        if self.state.finalized != previous.finalized {
            self.finalized = Some(certificate.clone());
            records.push(Record::Finalized(certificate.clone()));
        } else if self.is_older_proof(&certificate.link) {
            self.older_finalized = certificate.link.source;
            records.push(Record::Finalized(certificate.clone()));
        }
        records
    }

    pub fn send_status(&self, effects: &mut Effects, peer: PeerId) {
        let [justified, finalized, nominated] =
            self.list_distinct().map(|proof| proof.map(Box::new));
        let status = FinalityMessage::Status {
            justified,
            finalized,
        };
        for message in [status]
            .into_iter()
            .chain(nominated.map(FinalityMessage::Nomination))
        {
            effects.send(peer, Priority::Control, message);
        }
    }

    pub fn list_certificates(&self) -> Vec<CheckpointCertificate> {
        self.list_distinct().into_iter().flatten().collect()
    }

    fn list_distinct(&self) -> [Option<CheckpointCertificate>; 3] {
        let all = [&self.justified, &self.finalized, &self.nominated];
        array::from_fn(|index| {
            all[index]
                .clone()
                .filter(|_| !all[..index].contains(&all[index]))
        })
    }
}
