//! The signing record, which tells a node that its disk is empty or old.

use minicbor::{Decode, Encode};
use surge_consensus::{Checkpoint, CheckpointCertificate, Round};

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
}

impl SigningRecord {
    /// Returns the highest finalized checkpoint.
    pub fn find_finalized(&self) -> Option<Checkpoint> {
        let links = self.certificates.iter().map(|certificate| certificate.link);
        let sources = links
            .filter(|link| link.is_finalizing())
            .map(|link| link.source);
        sources.max_by_key(|source| source.height)
    }
}
