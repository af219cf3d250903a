//! Checkpoints and the Casper FFG rules that justify and finalize them.
//!
//! In each round a pool votes for one link from the newest justified checkpoint to a block deep in
//! its chain. A certificate on a link justifies the target, and finalizes the source if the two
//! rounds are consecutive.
//!
//! A justified block overrides chain length, and over 25% of stake can complete a certificate in
//! private and release it at any time. Since protocol version 2, a new target must therefore be the
//! *nominee* of the previous round's certificate. That certificate is public once an honest pool
//! uses it, and gives its nominee [`NOMINEE_WEIGHT`], so no fork can displace a hidden target.
//!
//! Nominations can be withheld too, and each can revert [`NOMINEE_WEIGHT`] blocks. A new nominee
//! needs a public nomination in the previous round, which supersedes all withheld ones, so an
//! adversary cannot collect nominations of several forks.
//!
//! A round lasts long enough for slow pools. If its certificate comes early, pools use the rest of it
//! for two [`Step`]s, which justify and finalize its nominee at once.
//!
//! Two quorums share 50% of the stake. While less than that is faulty, every certificate has an
//! honest signer, who checked that the source is justified and that the target descends from it.
//! One certificate therefore proves its conclusion without the chain of links before it.
//!
//! A link that may not name a new block justifies its source's block again and *renews* the newest
//! nomination. A target lies at most one epoch past the confirmed block, because forks can disagree
//! about later committees. Confirmation thus catches up by one epoch in two rounds. Protocol
//! version 1 has no nominations: over 25% of stake that wins one fork of `confirmation_depth` + 1
//! blocks can revert any number of unconfirmed blocks there.

use std::cmp;

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::Hash32;
use surge_ledger::Coin;

use crate::{
    AppliedBlock, BlockHash, Certificate, CertificateError, Committee, Height, Round, VoteSubject,
};

/// The blocks by which a chain must be longer to displace one that contains the newest nominee.
pub const NOMINEE_WEIGHT: Height = 128;

/// A link over more rounds has no nominee, so that pools agree on it even if their chains differ.
const MAX_RENEWAL_DISTANCE: Round = 2;

/// An optional vote within a round. Its source is the round's previous vote, and its target is the
/// round's nominee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, CborLen)]
#[cbor(index_only)]
pub enum Step {
    /// Follows the round's first certificate.
    #[n(1)]
    Justify,
    /// Follows the certificate of [`Self::Justify`].
    #[n(2)]
    Finalize,
}

impl Step {
    fn find_next(step: Option<Self>) -> Option<Self> {
        match step {
            None => Some(Self::Justify),
            Some(Self::Justify) => Some(Self::Finalize),
            Some(Self::Finalize) => None,
        }
    }
}

/// Orders the checkpoint votes of an era. A pool signs at most one link for each.
pub type VotePosition = (Round, Option<Step>);

/// A block as a candidate for finality in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, CborLen)]
pub struct Checkpoint {
    /// The round whose votes target this checkpoint.
    #[n(0)]
    pub round: Round,
    /// Absent in the round's first vote.
    #[n(5)]
    pub step: Option<Step>,
    /// The hash of the block.
    #[n(1)]
    pub block: BlockHash,
    /// The height of the block.
    #[n(2)]
    pub height: Height,
    /// The stake snapshot of the block's epoch, whose committee votes on this checkpoint.
    #[n(3)]
    pub snapshot_index: u64,
    /// The state hash after the block. Absent for a block of protocol version 1.
    #[n(4)]
    pub state_hash: Option<Hash32>,
}

impl Checkpoint {
    /// The checkpoint that is justified and finalized without votes.
    pub fn genesis(genesis_hash: Hash32) -> Self {
        Self {
            round: 0,
            step: None,
            block: BlockHash(genesis_hash),
            height: 0,
            snapshot_index: 0,
            state_hash: None,
        }
    }

    /// The checkpoint of `block` in `round`.
    pub fn from_block(block: &AppliedBlock, round: Round) -> Self {
        let context = block.praos.context();
        let has_state_hash = context.parameters.rules().has_nominations;
        Self {
            round,
            step: None,
            block: block.hash,
            height: block.height,
            snapshot_index: context.snapshot_index,
            state_hash: has_state_hash.then_some(block.state_hash),
        }
    }

    /// Returns the position of the votes that target this checkpoint.
    pub fn get_position(&self) -> VotePosition {
        (self.round, self.step)
    }
}

/// The subject of a checkpoint vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, CborLen)]
pub struct CheckpointLink {
    /// The newest justified checkpoint that the voter knows.
    #[n(0)]
    pub source: Checkpoint,
    /// A checkpoint of a later round or step, whose block equals or descends from the source's.
    #[n(1)]
    pub target: Checkpoint,
    /// The block that the next round may justify. It equals or descends from the target's.
    #[n(2)]
    pub nominee: Option<BlockHash>,
}

impl CheckpointLink {
    /// Creates the link of the step after `source`, unless that is its round's last. `nominee` is the
    /// checkpoint of that round's nominee.
    pub fn for_next_step(source: Checkpoint, nominee: Checkpoint) -> Option<Self> {
        Some(Self {
            source,
            target: Checkpoint {
                round: source.round,
                step: Some(Step::find_next(source.step)?),
                ..nominee
            },
            nominee: Some(nominee.block),
        })
    }

    /// Whether a certificate on this link finalizes its source. No checkpoint that conflicts with the
    /// source can then lie between the two: the link skips at most steps, which all descend from it.
    pub fn is_finalizing(&self) -> bool {
        let Self { source, target, .. } = self;
        match target.step {
            None => source.round.checked_add(1) == Some(target.round),
            step => source.round == target.round && Step::find_next(source.step) == step,
        }
    }

    /// Whether the target can descend from the source, judging by the fields alone.
    pub fn is_well_formed(&self) -> bool {
        let Self { source, target, .. } = self;
        source.get_position() < target.get_position()
            && (target.step.is_none() || self.is_finalizing())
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
    pub fn verify(&self, era_id: &Hash32, committee: &Committee) -> Result<Coin, CertificateError> {
        self.certificate
            .verify(era_id, &VoteSubject::Checkpoint(self.link), committee)
    }
}

/// The conclusion of every checkpoint certificate that a node has stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FinalityState {
    /// The justified checkpoint with the highest position. Fork choice must pass through its block.
    pub justified: Checkpoint,
    /// The first finalized checkpoint of the highest block, which is never rolled back.
    pub finalized: Checkpoint,
    /// The round and the nominee of the newest certificate that has one.
    pub nomination: Option<(Round, BlockHash)>,
}

impl FinalityState {
    /// The state before any certificate of era 0.
    pub fn new(genesis_hash: Hash32) -> Self {
        Self::from_checkpoint(Checkpoint::genesis(genesis_hash))
    }

    /// The state before any certificate of the era that begins at `checkpoint`.
    pub fn from_checkpoint(checkpoint: Checkpoint) -> Self {
        Self {
            justified: checkpoint,
            finalized: checkpoint,
            nomination: None,
        }
    }

    /// Returns the state after a certificate on `link`. The order of links does not matter.
    ///
    /// A target below the finalized block is ignored, whatever its round. Only a quorum that lost
    /// its history signs one, and no pool with that history could vote from it.
    #[must_use]
    pub fn apply_link(mut self, link: &CheckpointLink) -> Self {
        if link.is_finalizing() && link.source.height > self.finalized.height {
            self.finalized = link.source;
        }
        let get_rank = |target: Checkpoint| {
            (
                target.height >= self.finalized.height,
                target.get_position(),
            )
        };
        if get_rank(link.target) > get_rank(self.justified) {
            self.justified = link.target;
        }
        let nomination = link.nominee.map(|block| (link.target.round, block));
        self.nomination = self.nomination.max(nomination);
        self
    }

    /// Selects the link to vote for, or `None` if the voter's chain lacks the justified block.
    ///
    /// `chain` lists the voter's chain from the tip downwards, as checkpoints of the current round.
    /// The newest block that `is_eligible` becomes the nominee, or under protocol version 1 the
    /// target. That requires a nomination in the previous round. Any other link justifies its
    /// source's block again, and at most renews the newest nomination.
    pub fn select_link(
        &self,
        chain: impl Iterator<Item = Checkpoint> + Clone,
        is_eligible: impl Fn(&Checkpoint) -> bool,
    ) -> Option<CheckpointLink> {
        let source = self.justified;
        let chain = chain.take_while(|checkpoint| checkpoint.height >= source.height);
        let find_block = |block| chain.clone().find(|checkpoint| checkpoint.block == block);
        let mut link = CheckpointLink {
            source,
            target: find_block(source.block)?,
            nominee: None,
        };
        let newest = chain.clone().find(is_eligible).unwrap_or(link.target);
        if link.target.state_hash.is_none() {
            link.target = newest;
            return Some(link);
        }
        let (nomination_round, nominee) = self.nomination.unzip();
        let nominee = nominee.and_then(find_block).unwrap_or(link.target);
        if link.is_finalizing() && nomination_round == Some(source.round) {
            link.target = nominee;
            link.nominee = Some(cmp::max_by_key(newest, nominee, |block| block.height).block);
        } else if link.target.round <= source.round.saturating_add(MAX_RENEWAL_DISTANCE) {
            link.nominee = Some(nominee.block);
        }
        Some(link)
    }
}

/// Prevents a pool from signing two links for one round and step.
///
/// The other Casper rule, that no link surrounds an earlier one, needs no state here: the source is
/// always [`FinalityState::justified`], which is durable and whose position never decreases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CheckpointVoter {
    last_position: VotePosition,
}

impl CheckpointVoter {
    /// Creates the voter of a node that started during `start_round`. It skips that round, because
    /// a lost or old disk may lack a vote cast in it.
    pub fn new(start_round: Round) -> Self {
        Self {
            last_position: (start_round, Some(Step::Finalize)),
        }
    }

    /// Records a vote for `link` if the rules permit it, and returns whether they do. The caller
    /// must store the vote before sending it.
    #[must_use]
    pub fn try_record_vote(&mut self, link: &CheckpointLink) -> bool {
        let is_permitted = link.is_well_formed() && link.target.get_position() > self.last_position;
        if is_permitted {
            self.last_position = link.target.get_position();
        }
        is_permitted
    }
}
