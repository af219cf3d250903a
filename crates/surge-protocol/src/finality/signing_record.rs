//! The signing record, which tells a node that its disk is empty or old.

use minicbor::{Decode, Encode};
use surge_consensus::{Checkpoint, CheckpointCertificate, Round};

use super::ResetVotes;
use crate::{ReadResult, Record, RecoveredState, Store};

/// What a node must remember even if it loses its data directory. Drivers keep it beside the keys.
///
/// A node signs and answers nothing until its chain contains the recorded checkpoints. A pool then
/// never votes from an older source than before, and pools that all lost their disks start no
/// second chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct SigningRecord {
    /// The newest certificates that finalize, nominate and justify a block.
    #[n(0)]
    pub certificates: Vec<CheckpointCertificate>,
    /// The pool nominates no block before this round.
    #[n(1)]
    pub cool_down_end_round: Round,
    /// The round in which the operator accepted the loss of the recorded history. A certificate up
    /// to this round counts only if the node has its target.
    #[n(2)]
    pub reset_round: Option<Round>,
    /// The newest certificate that the reset gave up. The pool may have voted from its target, so it
    /// casts only reset votes while its justified checkpoint is of an earlier round. If the record was
    /// missing or corrupt, it is `None` until the pool has a certificate that is provably newer than
    /// the reset, and then that one.
    #[n(3)]
    pub lost_certificate: Option<Box<CheckpointCertificate>>,
    /// `Some(true)` if `certificates` may precede the reset whatever their rounds. Without this field,
    /// a certificate after `reset_round` marks the reset as completed.
    #[n(4)]
    pub has_vote_limit: Option<bool>,
    /// A certificate after this round ends the pool's reset votes. It is before `reset_round` if the
    /// clock was ahead during the reset, and defaults to that.
    #[n(5)]
    pub vote_end_round: Option<Round>,
    /// `reset_round` plus the rounds for which the pool ran before its reset expired. Defaults to `reset_round`.
    #[n(6)]
    pub renewal_round: Option<Round>,
    /// The pool's reset votes while `has_vote_limit` is set. A certificate on one of them ends the limit.
    #[n(7)]
    pub reset_votes: Option<ResetVotes>,
    /// The newest certificate on a reset link. It outlasts a later reset, in which it ends the reset
    /// votes of the pools that missed it.
    #[n(8)]
    pub reset_certificate: Option<Box<CheckpointCertificate>>,
}

impl SigningRecord {
    /// Forgets the certificates and the cool-down. With `loss_round`, it also gives up every other
    /// certificate up to that round whose block the node lacks.
    pub fn reset_history(&mut self, loss_round: Option<Round>) {
        // Certificates from before an earlier reset do not reveal what that one forgot.
        let forgotten = (self.certificates.iter())
            .filter(|_| loss_round.is_some() && !self.has_unknown_votes());
        let newest = (forgotten.chain(self.lost_certificate.as_deref()))
            .max_by_key(|certificate| certificate.link.target.round);
        let newest_round = newest.map(|certificate| certificate.link.target.round);
        *self = Self {
            reset_round: loss_round.map_or(self.reset_round, |round| newest_round.max(Some(round))),
            lost_certificate: newest.cloned().map(Box::new),
            vote_end_round: self.vote_end_round.filter(|_| loss_round.is_none()),
            renewal_round: self.renewal_round.filter(|_| loss_round.is_none()),
            reset_votes: self.reset_votes.take().filter(|_| loss_round.is_none()),
            reset_certificate: self.reset_certificate.take(),
            ..Self::default()
        };
    }

    /// Returns whether no certificate bounds the sources from which the pool voted before a reset.
    pub(super) fn has_unknown_votes(&self) -> bool {
        self.reset_round.is_some() && self.find_source_bound().is_none()
    }

    /// Returns a certificate that is as new as every source from which the pool voted before a reset.
    pub(super) fn find_source_bound(&self) -> Option<&CheckpointCertificate> {
        self.lost_certificate.as_deref().or_else(|| {
            let reset_round = self.reset_round.filter(|_| self.has_vote_limit.is_none())?;
            (self.certificates.iter()).find(|proof| proof.link.target.round > reset_round)
        })
    }

    /// Removes from `recovered` the certificates of the history that a reset gave up. Returns the
    /// records that delete them from `store`, which would otherwise serve them to peers.
    pub fn discard_lost_certificates(
        &self,
        recovered: &mut RecoveredState,
        store: &dyn Store,
    ) -> ReadResult<Vec<Record>> {
        if (recovered.justified.as_ref())
            .is_some_and(|proof| self.is_lost(recovered, proof.link.target))
        {
            recovered.justified = None;
        }
        let mut records = Vec::new();
        while let Some(proof) = &recovered.finalized
            && self.is_lost(recovered, proof.link.source)
        {
            let height = proof.link.source.height;
            records.push(Record::DeleteFinalityProof(height));
            recovered.finalized = store.get_finality_proof(height - 1)?;
        }
        Ok(records)
    }

    /// Returns whether `checkpoint` precedes a reset, and the store lacks its block.
    pub(super) fn is_lost(&self, recovered: &RecoveredState, checkpoint: Checkpoint) -> bool {
        Some(checkpoint.round) <= self.reset_round
            && checkpoint.height > recovered.confirmed.height
            && (recovered.headers.iter()).all(|header| header.hash() != checkpoint.block)
    }

    /// Returns the highest finalized checkpoint.
    pub fn find_finalized(&self) -> Option<Checkpoint> {
        let links = self.certificates.iter().map(|certificate| certificate.link);
        let sources = links
            .filter(|link| link.is_finalizing())
            .map(|link| link.source);
        sources.max_by_key(|source| source.height)
    }
}
