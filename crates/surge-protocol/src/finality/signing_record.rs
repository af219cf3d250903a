//! The signing record, which tells a node its era, and that its disk is empty or old.

use minicbor::{Decode, Encode};
use surge_consensus::{Checkpoint, CheckpointCertificate, RestartStatement, Round, SignedRestart};
use surge_crypto::{Hash32, codec};

/// What a node must remember even if it loses its data directory. Drivers keep it beside the keys.
///
/// A node signs and answers nothing until its chain contains the recorded checkpoints. A pool then
/// never votes from an older source than before, and pools that all lost their disks start no
/// second chain.
///
/// The default is the record of keys that have never voted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SigningRecord {
    /// The newest certificates of the current era that finalize, nominate and justify a block.
    pub certificates: Vec<CheckpointCertificate>,
    /// The pool nominates no block before this round.
    pub cool_down_end_round: Round,
    /// Whether the pool may have voted in the current era from a source that `certificates` lack.
    pub has_unknown_votes: bool,
    /// The restart that the operator has installed.
    pub restart: Option<SignedRestart>,
    /// The era of the last statement that the pool has signed. That era had not begun then.
    pub signed_era_id: Option<Hash32>,
}

/// The encoding of a [`SigningRecord`]. Earlier releases wrote fields 2 to 8 for a reset.
#[derive(Default, Encode, Decode)]
struct StoredRecord {
    #[n(0)]
    certificates: Vec<CheckpointCertificate>,
    #[n(1)]
    cool_down_end_round: Round,
    #[n(2)]
    reset_round: Option<Round>,
    /// A certificate that is as new as every source from which the pool voted before the reset.
    #[n(3)]
    lost_certificate: Option<CheckpointCertificate>,
    /// Present if a round after `reset_round` does not show that a certificate is that new.
    #[n(4)]
    has_vote_limit: Option<bool>,
    #[n(9)]
    has_unknown_votes: Option<bool>,
    #[n(10)]
    restart: Option<SignedRestart>,
    #[n(11)]
    signed_era_id: Option<Hash32>,
}

impl StoredRecord {
    /// Returns whether a reset has deleted certificates that no recorded one supersedes.
    fn has_incomplete_reset(&self) -> bool {
        let rounds = self
            .certificates
            .iter()
            .map(|proof| proof.link.target.round);
        let newest_round = rounds.max();
        match &self.lost_certificate {
            _ if self.reset_round.is_none() => false,
            Some(lost) => newest_round < Some(lost.link.target.round),
            None => self.has_vote_limit.is_some() || newest_round <= self.reset_round,
        }
    }
}

impl SigningRecord {
    /// Creates the record of a node whose own is missing.
    pub fn with_unknown_votes() -> Self {
        Self {
            has_unknown_votes: true,
            ..Self::default()
        }
    }

    /// Decodes the record of this or any earlier release.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, codec::DecodeError> {
        let stored: StoredRecord = codec::decode(bytes)?;
        Ok(Self {
            has_unknown_votes: stored.has_unknown_votes.is_some() || stored.has_incomplete_reset(),
            certificates: stored.certificates,
            cool_down_end_round: stored.cool_down_end_round,
            restart: stored.restart,
            signed_era_id: stored.signed_era_id,
        })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        codec::encode(&StoredRecord {
            certificates: self.certificates.clone(),
            cool_down_end_round: self.cool_down_end_round,
            has_unknown_votes: self.has_unknown_votes.then_some(true),
            restart: self.restart.clone(),
            signed_era_id: self.signed_era_id,
            ..StoredRecord::default()
        })
    }

    /// Returns the installed statements, oldest first.
    pub fn restarts(&self) -> &[RestartStatement] {
        (self.restart.as_ref()).map_or(&[], |restart| &restart.statements)
    }

    /// Moves the record to the newest era of `restart`. If it is in that era already, it keeps its
    /// certificates.
    ///
    /// Returns false, and changes nothing, if `restart` lacks an installed statement. A pool that
    /// returned to an era would have forgotten its votes there.
    #[must_use]
    pub fn install_restart(&mut self, restart: SignedRestart) -> bool {
        if !restart.statements.starts_with(self.restarts()) {
            return false;
        }
        if let [earlier @ .., last] = &restart.statements[..]
            && restart.statements != self.restarts()
        {
            // The pool may have voted in the new era with a record that it has lost since. A complete
            // record rules that out, unless it was completed because an earlier era had not begun.
            let begins_last = (earlier.iter()).all(|other| other.first_slot <= last.first_slot);
            let is_complete = self.signed_era_id == Some(last.compute_era_id())
                || !self.has_unknown_votes && begins_last;
            *self = Self {
                has_unknown_votes: !is_complete,
                ..Self::default()
            };
        }
        self.restart = Some(restart);
        true
    }

    /// Returns the highest finalized checkpoint of a certificate.
    pub fn find_finalized(&self) -> Option<Checkpoint> {
        let links = self.certificates.iter().map(|certificate| certificate.link);
        let sources = links
            .filter(|link| link.is_finalizing())
            .map(|link| link.source);
        sources.max_by_key(|source| source.height)
    }
}
