//! The commit rules: which certified announcements a ranking block may carry.

use std::sync::Arc;

use surge_ledger::{Coin, Slot};

use crate::{
    Anchor, Announcement, AnnouncementId, AppliedBlock, BlockError, ChainConfig, ChainRule,
    CommitError, CommittedEb, EbCommit, EbProposal, EpochContext, Parameters, VoteSubject,
};

/// A commit that satisfies the chain rule and has a valid certificate.
#[derive(Clone, Debug)]
pub struct VerifiedCommit {
    /// The announcement's id.
    pub id: AnnouncementId,
    /// The announcement's slot.
    pub slot: Slot,
    /// The context of the anchor's epoch.
    pub context: Arc<EpochContext>,
    /// Stake of the certificate's signers.
    pub signer_stake: Coin,
    /// What the chain's state records once the commit is executed.
    pub committed: CommittedEb,
}

/// Checks the commit rules and the certificates of a child of `parent` at `slot`.
/// It needs no endorser block data.
pub fn verify_commits(
    config: &ChainConfig,
    parent: &AppliedBlock,
    slot: Slot,
    commits: &[EbCommit],
) -> Result<Vec<VerifiedCommit>, BlockError> {
    CommitSequence::from_parent(config, parent, slot).verify_commits(commits, &[])
}

/// Returns how many leading `announcements` a child of `parent` at `slot` may commit, given that
/// they are certified and apply to the ledger.
pub fn count_committable<'a>(
    config: &ChainConfig,
    parent: &AppliedBlock,
    slot: Slot,
    announcements: impl IntoIterator<Item = &'a Announcement>,
) -> usize {
    let mut sequence = CommitSequence::from_parent(config, parent, slot);
    announcements
        .into_iter()
        .take_while(|announcement| sequence.append_announcement(announcement).is_ok())
        .count()
}

impl CommittedEb {
    /// Creates the record of `announcement`, which is anchored in `anchor`.
    pub fn new(config: &ChainConfig, anchor: &Anchor, announcement: &Announcement) -> Self {
        Self {
            id: announcement.id(),
            slot: anchor.get_announcement_slot(config, announcement.index),
            budget_level: announcement.proposal.budget_level,
            position: Some((anchor.header.height, announcement.index)),
            work_level: announcement.proposal.work_level,
        }
    }
}

/// Checks that `announcement`, which has the record `next`, may be committed after `previous`.
/// Voters apply it too, so that they certify no endorser block that cannot be committed.
pub fn check_eb_order(
    previous: Option<CommittedEb>,
    announcement: &Announcement,
    next: &CommittedEb,
) -> Result<(), CommitError> {
    let (actual, expected) = (announcement.parent, previous.map(|eb| eb.id));
    ensure!(actual == expected, CommitError::Parent { actual, expected });
    if let Some((actual, previous)) = next.position.zip(previous.and_then(|eb| eb.position)) {
        ensure!(
            actual > previous,
            CommitError::Position { actual, previous }
        );
    }
    Ok(())
}

/// The last committed endorser block before a commit.
#[derive(Clone, Copy)]
enum Predecessor {
    /// It depends on which earlier bodies are void.
    Unknown,
    Known(Option<CommittedEb>),
}

/// The commits of one block that have been checked so far.
pub(super) struct CommitSequence<'a> {
    config: &'a ChainConfig,
    /// Ends with the block's parent.
    anchors: &'a [Anchor],
    parameters: &'a Parameters,
    slot: Slot,
    predecessor: Predecessor,
    commit_count: u64,
    referenced_bytes: u64,
}

impl<'a> CommitSequence<'a> {
    pub fn new(
        config: &'a ChainConfig,
        anchors: &'a [Anchor],
        parameters: &'a Parameters,
        slot: Slot,
    ) -> Self {
        Self {
            config,
            anchors,
            parameters,
            slot,
            predecessor: Predecessor::Unknown,
            commit_count: 0,
            referenced_bytes: 0,
        }
    }

    fn from_parent(config: &'a ChainConfig, parent: &'a AppliedBlock, slot: Slot) -> Self {
        let parameters = parent.praos.get_parameters(config, slot);
        Self {
            predecessor: Predecessor::Known(parent.last_committed_eb),
            ..Self::new(config, parent.anchors(), parameters, slot)
        }
    }

    pub fn verify_commits(
        &mut self,
        commits: &[EbCommit],
        verified_stakes: &[Option<Coin>],
    ) -> Result<Vec<VerifiedCommit>, BlockError> {
        let results = commits.iter().enumerate().map(|(index, commit)| {
            self.verify_commit(commit, verified_stakes.get(index).copied().flatten())
                .map_err(|error| BlockError::Commit { index, error })
        });
        results.collect()
    }

    fn verify_commit(
        &mut self,
        commit: &EbCommit,
        verified_stake: Option<Coin>,
    ) -> Result<VerifiedCommit, CommitError> {
        let (anchor, committed) = self.append_announcement(&commit.announcement)?;
        let CommittedEb { id, slot, .. } = committed;
        let context = anchor.context.clone();
        let subject = VoteSubject::EndorserBlock(id);
        let signer_stake = match verified_stake {
            Some(stake) => stake,
            None => commit.certificate.verify(
                &self.config.get_era_id_at(self.slot),
                &subject,
                &context.committee,
            )?,
        };
        Ok(VerifiedCommit {
            id,
            slot,
            context,
            signer_stake,
            committed,
        })
    }

    /// Checks `announcement` as the next commit, and returns its anchor and its record.
    fn append_announcement(
        &mut self,
        announcement: &Announcement,
    ) -> Result<(&'a Anchor, CommittedEb), CommitError> {
        let maximum = self.config.get_max_commit_count(self.parameters);
        ensure!(
            self.commit_count < maximum,
            CommitError::TooMany { maximum }
        );
        let hash = announcement.anchor;
        let anchor =
            super::find_anchor(self.anchors, &hash).ok_or(CommitError::UnknownAnchor(hash))?;
        // A certificate for index 0 signs the header's hash, not this copy of the announcement.
        ensure!(
            announcement.index > 0 || anchor.header.announcement().as_ref() == Some(announcement),
            CommitError::HeaderMismatch(hash)
        );
        if self.config.chain_rule == ChainRule::Cip164 {
            self.check_direct_successor(announcement, anchor)?;
        }
        let proposal = &announcement.proposal;
        let mut committed = CommittedEb::new(self.config, anchor, announcement);
        if !self.parameters.rules().has_ordered_commits {
            committed.position = None;
        }
        if let Predecessor::Known(previous) = self.predecessor {
            check_eb_order(previous, announcement, &committed)?;
        }
        self.check_window(proposal, committed.slot)?;

        let actual = self
            .referenced_bytes
            .saturating_add(proposal.eb.referenced_bytes());
        // The anchor's limit applies, so that lowering it cannot strand a certified block.
        let maximum = anchor.context.parameters.max_commit_bytes;
        ensure!(actual <= maximum, CommitError::TooLarge { actual, maximum });
        self.referenced_bytes = actual;
        self.commit_count = self.commit_count.saturating_add(1);
        self.predecessor = Predecessor::Known(Some(committed));
        Ok((anchor, committed))
    }

    fn check_direct_successor(
        &self,
        announcement: &Announcement,
        anchor: &Anchor,
    ) -> Result<(), CommitError> {
        ensure!(
            self.anchors
                .last()
                .is_some_and(|parent| parent.header.hash() == announcement.anchor)
                && announcement.index == 0,
            CommitError::NotDirectSuccessor
        );
        let (epoch, anchor_epoch) = (self.config.get_epoch(self.slot), anchor.context.epoch);
        ensure!(
            epoch == anchor_epoch,
            CommitError::EpochBoundary {
                epoch,
                anchor_epoch
            }
        );
        Ok(())
    }

    fn check_window(
        &self,
        proposal: &EbProposal,
        announcement_slot: Slot,
    ) -> Result<(), CommitError> {
        let Self { config, slot, .. } = *self;
        let min_age_slots = config.count_slots(config.get_min_commit_age_ms(self.parameters));
        let earliest = announcement_slot.saturating_add(min_age_slots);
        let latest = config.get_last_commit_slot(proposal, announcement_slot);
        ensure!(
            (earliest..=latest).contains(&slot),
            CommitError::OutsideWindow {
                slot,
                earliest,
                latest
            }
        );
        Ok(())
    }
}
