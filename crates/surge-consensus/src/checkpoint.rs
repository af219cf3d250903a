//! Checkpoints and the Casper FFG rules that justify and finalize them.
//!
//! In each round a pool votes for one link from the newest justified checkpoint to a block deep in
//! its chain. A certificate on a link justifies the target, and finalizes the source if the two
//! rounds are consecutive.
//!
//! Two quorums share 50% of the stake. While less than that is faulty, every certificate has an
//! honest signer, who checked that the source is justified and that the target descends from it.
//! One certificate therefore proves its conclusion without the chain of links before it.

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::Hash32;
use surge_ledger::Coin;

use crate::{BlockHash, Certificate, CertificateError, Committee, Height, Round, VoteSubject};

/// A block as a candidate for finality in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, CborLen)]
pub struct Checkpoint {
    /// The round whose votes target this checkpoint.
    #[n(0)]
    pub round: Round,
    /// The hash of the block.
    #[n(1)]
    pub block: BlockHash,
    /// The height of the block.
    #[n(2)]
    pub height: Height,
    /// The stake snapshot of the block's epoch, whose committee votes on this checkpoint.
    #[n(3)]
    pub snapshot_index: u64,
}

impl Checkpoint {
    /// The checkpoint that is justified and finalized without votes.
    pub fn genesis(genesis_hash: Hash32) -> Self {
        Self {
            round: 0,
            block: BlockHash(genesis_hash),
            height: 0,
            snapshot_index: 0,
        }
    }
}

/// The subject of a checkpoint vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, CborLen)]
pub struct CheckpointLink {
    /// The newest justified checkpoint that the voter knows.
    #[n(0)]
    pub source: Checkpoint,
    /// A checkpoint of a later round, whose block equals or descends from the source's.
    #[n(1)]
    pub target: Checkpoint,
}

impl CheckpointLink {
    /// Whether a certificate on this link finalizes its source.
    pub fn is_finalizing(&self) -> bool {
        self.source.round.checked_add(1) == Some(self.target.round)
    }

    /// Whether the target can descend from the source, judging by the fields alone.
    pub fn is_well_formed(&self) -> bool {
        let Self { source, target } = self;
        source.round < target.round
            && source.height <= target.height
            && source.snapshot_index <= target.snapshot_index
    }
}

/// A quorum's votes on one link.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct CheckpointCertificate {
    /// The certified link.
    #[n(0)]
    pub link: CheckpointLink,
    /// The aggregate of the votes.
    #[n(1)]
    pub certificate: Certificate,
}

impl CheckpointCertificate {
    /// Checks the certificate against the committee of the target's snapshot, and returns the
    /// signers' stake.
    pub fn verify(
        &self,
        genesis_hash: &Hash32,
        committee: &Committee,
    ) -> Result<Coin, CertificateError> {
        self.certificate
            .verify(genesis_hash, &VoteSubject::Checkpoint(self.link), committee)
    }
}

/// The conclusion of every checkpoint certificate that a node has stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FinalityState {
    /// The justified checkpoint with the highest round. Fork choice must pass through its block.
    pub justified: Checkpoint,
    /// The first finalized checkpoint of the highest block, which is never rolled back.
    pub finalized: Checkpoint,
}

impl FinalityState {
    /// The state before any certificate.
    pub fn new(genesis_hash: Hash32) -> Self {
        let genesis = Checkpoint::genesis(genesis_hash);
        Self {
            justified: genesis,
            finalized: genesis,
        }
    }

    /// Returns the state after a certificate on `link`. The order of links does not matter.
    #[must_use]
    pub fn apply_link(mut self, link: &CheckpointLink) -> Self {
        if link.target.round > self.justified.round {
            self.justified = link.target;
        }
        if link.is_finalizing() && link.source.height > self.finalized.height {
            self.finalized = link.source;
        }
        self
    }
}

/// Prevents a pool from signing two links for one round.
///
/// The other Casper rule, that no link surrounds an earlier one, needs no state here: the source is
/// always [`FinalityState::justified`], which is durable and whose round never decreases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CheckpointVoter {
    last_round: Round,
}

impl CheckpointVoter {
    /// Creates the voter of a node that started during `start_round`. It skips that round, because
    /// a lost or old disk may lack a vote cast in it.
    pub fn new(start_round: Round) -> Self {
        Self {
            last_round: start_round,
        }
    }

    /// Records a vote for `link` if the rules permit it, and returns whether they do. The caller
    /// must store the vote before sending it.
    #[must_use]
    pub fn try_record_vote(&mut self, link: &CheckpointLink) -> bool {
        let is_permitted = link.is_well_formed() && link.target.round > self.last_round;
        if is_permitted {
            self.last_round = link.target.round;
        }
        is_permitted
    }
}

/// Selects the link to vote for, or `None` if the voter's chain lacks the `source` block.
///
/// `chain` lists the voter's chain from the tip downwards, as checkpoints of the current round.
/// The target is the newest block that is `confirmation_depth` deep and whose committee the
/// confirmed block determines, or the source's block if that is newer. The confirmed block holds
/// the snapshots up to `confirmed_snapshot_index + 1`; forks can disagree about later ones.
pub fn select_link(
    source: Checkpoint,
    chain: impl IntoIterator<Item = Checkpoint>,
    confirmation_depth: u64,
    confirmed_snapshot_index: u64,
) -> Option<CheckpointLink> {
    let mut target = None;
    let candidates = chain
        .into_iter()
        .take_while(|candidate| candidate.height >= source.height);
    for (depth, candidate) in (0..).zip(candidates) {
        if candidate.block == source.block {
            return Some(CheckpointLink {
                source,
                target: target.unwrap_or(candidate),
            });
        }
        if depth >= confirmation_depth && candidate.snapshot_index <= confirmed_snapshot_index + 1 {
            target.get_or_insert(candidate);
        }
    }
    None
}
