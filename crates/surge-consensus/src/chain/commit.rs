//! The commit rules: which certified announcements a ranking block may carry.

use std::sync::Arc;

use surge_ledger::{Coin, Slot};

use crate::{
    Anchor, Announcement, AnnouncementId, AppliedBlock, BlockError, ChainConfig, ChainRule,
    CommitError, EbCommit, EpochContext, VoteSubject,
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
}

/// Checks the commit rules and the certificates of a child of `parent` at `slot`.
/// It needs no endorser block data.
pub fn verify_commits(
    config: &ChainConfig,
    parent: &AppliedBlock,
    slot: Slot,
    commits: &[EbCommit],
) -> Result<Vec<VerifiedCommit>, BlockError> {
    CommitSequence::new(config, parent, slot).verify_commits(commits)
}

/// Returns how many leading `announcements` a child of `parent` at `slot` may commit, given that
/// they are certified and apply to the ledger.
pub fn count_committable<'a>(
    config: &ChainConfig,
    parent: &AppliedBlock,
    slot: Slot,
    announcements: impl IntoIterator<Item = &'a Announcement>,
) -> usize {
    let mut sequence = CommitSequence::new(config, parent, slot);
    announcements
        .into_iter()
        .take_while(|announcement| sequence.append_announcement(announcement).is_ok())
        .count()
}

/// The commits of one block that have been checked so far.
pub(super) struct CommitSequence<'a> {
    pub config: &'a ChainConfig,
    /// Ends with the block's parent.
    pub anchors: &'a [Anchor],
    pub slot: Slot,
    pub last_id: Option<AnnouncementId>,
    pub referenced_bytes: u64,
}

impl<'a> CommitSequence<'a> {
    fn new(config: &'a ChainConfig, parent: &'a AppliedBlock, slot: Slot) -> Self {
        Self {
            config,
            anchors: parent.anchors(),
            slot,
            last_id: parent.last_committed_eb.map(|eb| eb.id),
            referenced_bytes: 0,
        }
    }

    pub fn verify_commits(
        &mut self,
        commits: &[EbCommit],
    ) -> Result<Vec<VerifiedCommit>, BlockError> {
        let results = commits.iter().enumerate().map(|(index, commit)| {
            self.verify_commit(commit)
                .map_err(|error| BlockError::Commit { index, error })
        });
        results.collect()
    }

    fn verify_commit(&mut self, commit: &EbCommit) -> Result<VerifiedCommit, CommitError> {
        let (anchor, slot) = self.append_announcement(&commit.announcement)?;
        let id = commit.announcement.id();
        let context = anchor.context.clone();
        let subject = VoteSubject::EndorserBlock(id);
        let signer_stake =
            commit
                .certificate
                .verify(&self.config.genesis_hash, &subject, &context.committee)?;
        Ok(VerifiedCommit {
            id,
            slot,
            context,
            signer_stake,
        })
    }

    /// Checks `announcement` as the next commit, and returns its anchor and its slot.
    fn append_announcement(
        &mut self,
        announcement: &Announcement,
    ) -> Result<(&'a Anchor, Slot), CommitError> {
        let (actual, expected) = (announcement.parent, self.last_id);
        ensure!(actual == expected, CommitError::Parent { actual, expected });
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
        let slot = self
            .config
            .get_announcement_slot(anchor.header.slot, announcement.index);
        self.check_window(slot)?;

        let actual = self.referenced_bytes + announcement.proposal.eb.referenced_bytes();
        // The anchor's limit applies, so that lowering it cannot strand a certified block.
        let maximum = anchor.context.parameters.max_commit_bytes;
        ensure!(actual <= maximum, CommitError::TooLarge { actual, maximum });
        self.referenced_bytes = actual;
        self.last_id = Some(announcement.id());
        Ok((anchor, slot))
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

    fn check_window(&self, announcement_slot: Slot) -> Result<(), CommitError> {
        let Self { config, slot, .. } = *self;
        let add_age = |age_ms| announcement_slot.saturating_add(config.count_slots(age_ms));
        let earliest = add_age(config.lane.min_commit_age_ms);
        let latest = add_age(config.lane.max_commit_age_ms);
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
