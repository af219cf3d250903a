//! The announcements that the node knows, linked by their parents, and the branches among them.

use std::{collections::BTreeMap, iter, sync::Arc, time::Duration};

use surge_consensus::{
    Anchor, Announcement, AnnouncementId, AppliedBlock, BlockHash, Certificate, ChainConfig,
    ChainRule, CommittedEb, EbData, FollowUp, Header, Manifest, Timestamp, Timing, ValidatedEb,
    check_eb_order,
};
use surge_core::{ChainView, JobId, PeerId, WriteTicket, limits::EndorsementLimits};
use surge_ledger::{Coin, Slot};

use super::{
    echo::EchoState,
    traffic::LinkQueue,
    voting::VoteState,
    wait::{EquivocationWait, WaitRule},
};

/// Progress of an EB's validation.
#[derive(Debug)]
pub(super) enum Validation {
    Waiting,
    Running {
        /// `None` if the write set stands in for the bundles.
        data: Option<Arc<EbData>>,
        view: Arc<ChainView>,
    },
    Valid(Arc<ValidatedEb>),
    Invalid,
}

/// An announcement with a valid signature, and all that the node knows about its EB.
#[derive(Debug)]
pub(super) struct PendingEb {
    pub id: AnnouncementId,
    pub announcement: Announcement,
    pub anchor: Anchor,
    /// Of the anchor's epoch.
    pub timing: Timing,
    min_cut_distance: u16,
    /// What the chain records if it commits the EB.
    pub record: CommittedEb,
    pub slot: Slot,
    /// The start of `slot`.
    pub time: Timestamp,
    pub receipt_time: Timestamp,
    /// `None` for the announcement in the anchor's header.
    pub follow_up: Option<FollowUp>,
    /// The peer that sent the announcement first, until the node has asked it for the manifest.
    pub upstream: Option<PeerId>,
    /// `None` until it arrives, and once the EB has missed its quorum and is no longer demanded.
    pub manifest: Option<Manifest>,
    pub validation: Validation,
    /// The time from `time` to the end of the first successful validation.
    pub validation_delay: Option<Duration>,
    /// The job of the newest [`Validation::Running`].
    pub validation_job: JobId,
    /// The EB's data is on disk once this is written. `None` while the node lacks bundles.
    pub data_ticket: Option<WriteTicket>,
    /// The ranking block whose own transactions spend an input of the EB.
    pub conflicting_block: Option<Header>,
    pub certificate: Option<Certificate>,
    /// The stake that signed `certificate`.
    pub signer_stake: Coin,
    pub vote: VoteState,
    /// Whether its producer's equivocation has been reported.
    pub is_equivocated: bool,
    pub wait_rule: WaitRule,
    pub wait: EquivocationWait,
    pub echo: EchoState,
    /// The data of the branch up to this EB. Empty until the EB is validated.
    pub link_queue: LinkQueue,
    /// Whether the EB exceeds a budget, even if the node had already abstained.
    pub exceeds_budget: bool,
    /// Whether the EB was on the live branch in its voting period, so a certificate may exist.
    pub was_votable: bool,
    /// Whether its data gets only spare capacity, so that it is not worth waiting for.
    pub is_speculative: bool,
    /// Whether a job is verifying the certificate in `replaces`, which the budget check needs.
    pub is_verifying_replacement: bool,
}

impl PendingEb {
    pub fn new(
        config: &ChainConfig,
        announcement: Announcement,
        anchor: Anchor,
        follow_up: Option<FollowUp>,
        receipt_time: Timestamp,
    ) -> Self {
        let record = CommittedEb::new(config, &anchor, &announcement);
        let CommittedEb { id, slot, .. } = record;
        let time = config.get_slot_start(slot);
        let wait_rule = WaitRule::new(config, &anchor.context);
        let parameters = &anchor.context.parameters;
        Self {
            timing: config.get_timing(parameters),
            min_cut_distance: EndorsementLimits::get_min_cut_distance(config, parameters),
            id,
            record,
            announcement,
            anchor,
            slot,
            time,
            receipt_time,
            follow_up,
            upstream: None,
            validation_delay: None,
            manifest: None,
            validation: Validation::Waiting,
            validation_job: JobId::default(),
            data_ticket: None,
            conflicting_block: None,
            certificate: None,
            signer_stake: 0,
            vote: VoteState::Undecided,
            is_equivocated: false,
            wait_rule,
            wait: EquivocationWait::new(wait_rule, time, receipt_time),
            echo: EchoState::Disabled,
            link_queue: LinkQueue::default(),
            exceeds_budget: false,
            was_votable: false,
            is_speculative: false,
            is_verifying_replacement: false,
        }
    }

    pub fn validated(&self) -> Option<&Arc<ValidatedEb>> {
        match &self.validation {
            Validation::Valid(eb) => Some(eb),
            _ => None,
        }
    }

    /// Returns whether a block may commit this EB after `parent`, and it is not earlier in time.
    pub fn may_follow(&self, parent: Option<CommittedEb>) -> bool {
        // Without a position, only a later slot proves that the two are different announcements.
        let is_in_time_order = |parent: CommittedEb| match parent.position {
            Some(_) => parent.slot <= self.slot,
            None => parent.slot < self.slot,
        };
        check_eb_order(parent, &self.announcement, &self.record).is_ok()
            && parent.is_none_or(is_in_time_order)
    }

    /// Returns when nodes without the certificate begin to poll for votes.
    pub fn get_route_end(&self, limits: &EndorsementLimits) -> Timestamp {
        self.time + self.wait_rule.get_max_age() + limits.aggregation_timeout
    }

    pub fn get_vote_deadline(&self) -> Timestamp {
        self.time + Duration::from_millis(self.timing.vote_deadline_ms)
    }

    pub fn get_quorum_deadline(&self) -> Timestamp {
        self.get_vote_deadline() + EndorsementLimits::get_quorum_grace_period(&self.timing)
    }

    pub fn get_commit_deadline(&self, config: &ChainConfig) -> Timestamp {
        self.time + Duration::from_millis(config.lane.max_commit_age_ms)
    }

    pub fn has_missed_quorum(&self, now: Timestamp) -> bool {
        self.certificate.is_none() && now >= self.get_quorum_deadline()
    }

    /// Returns whether a descendant of `tip` could commit the EB, given its ancestors and a certificate.
    pub fn is_viable(&self, config: &ChainConfig, tip: &AppliedBlock, now: Timestamp) -> bool {
        !matches!(self.validation, Validation::Invalid)
            && config.get_slot(now)
                <= config.get_last_commit_slot(&self.announcement.proposal, self.slot)
            && self.conflicting_block.is_none()
            && match config.chain_rule {
                ChainRule::Cip164 => tip.hash == self.announcement.anchor,
                ChainRule::Pipelined => tip.get_anchor(&self.announcement.anchor).is_some(),
            }
    }
}

/// An ancestor whose announcement the node does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct MissingAncestor(pub AnnouncementId);

/// The end of the live branch.
#[derive(Clone, Copy, Debug)]
pub(super) struct LiveEnd {
    pub id: Option<AnnouncementId>,
    /// The first index at which the announcer may choose another parent than `id`.
    min_cut_index: u16,
}

impl LiveEnd {
    /// Returns whether the announcer's announcement `index`, a child of `parent`, becomes the live end.
    pub fn accepts_announcement(self, index: u16, parent: Option<AnnouncementId>) -> bool {
        parent == self.id || index >= self.min_cut_index
    }
}

#[derive(Debug, Default)]
pub(super) struct AnnouncementGraph {
    pub entries: BTreeMap<AnnouncementId, PendingEb>,
}

impl AnnouncementGraph {
    /// Iterates from `id` through its known ancestors.
    pub fn iter_ancestry(&self, id: Option<AnnouncementId>) -> impl Iterator<Item = &PendingEb> {
        let get_entry = |id: Option<AnnouncementId>| self.entries.get(&id?);
        iter::successors(get_entry(id), move |entry| {
            get_entry(entry.announcement.parent)
        })
    }

    /// Returns the EBs after the last one that `tip` has committed, up to `end`, in ledger order.
    /// The branch is empty if `end` does not descend from that EB, and stops before an EB that
    /// precedes its parent in time or on the chain.
    pub fn collect_branch(
        &self,
        tip: &AppliedBlock,
        end: Option<AnnouncementId>,
    ) -> Result<Vec<&PendingEb>, MissingAncestor> {
        // A block of version 1 records no position, but the announcement has it.
        let committed = (tip.last_committed_eb)
            .map(|eb| self.entries.get(&eb.id).map_or(eb, |entry| entry.record));
        let mut branch: Vec<&PendingEb> = Vec::new();
        let mut next = end;
        while next != committed.map(|eb| eb.id) {
            let Some(id) = next else {
                return Ok(Vec::new());
            };
            let entry = self.entries.get(&id).ok_or(MissingAncestor(id))?;
            if committed.is_some_and(|eb| entry.slot < eb.slot) {
                return Ok(Vec::new());
            }
            branch.push(entry);
            next = entry.announcement.parent;
        }
        let mut parent = committed;
        let ordered = branch
            .into_iter()
            .rev()
            .take_while(|entry| entry.may_follow(parent.replace(entry.record)));
        Ok(ordered.collect())
    }

    /// Follows the announcer's own announcements from its `eb_tip`, as far as their ancestry is known.
    /// `announcer` has its header and the hash of the previous announcer.
    pub fn find_live_end(
        &self,
        announcer: Option<(&Header, BlockHash)>,
        tip: &AppliedBlock,
    ) -> LiveEnd {
        let header = announcer.map(|(header, _)| header);
        let mut own: Vec<_> = self
            .entries
            .values()
            .filter(|entry| Some(entry.announcement.anchor) == header.map(Header::hash))
            .collect();
        own.sort_by_key(|entry| (entry.announcement.index, entry.certificate.is_none()));
        own.dedup_by_key(|entry| entry.announcement.index);
        let mut end = LiveEnd {
            id: header.and_then(|header| header.eb_tip),
            min_cut_index: 1,
        };
        // The first announcement ends the handover, and may choose its parent as a header does.
        let mut predecessor =
            announcer.and_then(|(header, hash)| self.find_predecessor_end(header, hash));
        for entry in own {
            let Announcement { index, parent, .. } = entry.announcement;
            let is_whole =
                |branch: Vec<&PendingEb>| branch.last().is_some_and(|last| last.id == entry.id);
            if parent == end.id {
                end.id = Some(entry.id);
            } else if end.accepts_announcement(index, parent)
                && self.collect_branch(tip, Some(entry.id)).is_ok_and(is_whole)
            {
                end.id = Some(entry.id);
                if predecessor.is_none() {
                    end.min_cut_index = index.saturating_add(entry.min_cut_distance);
                }
            }
            predecessor.take_if(|_| end.id == Some(entry.id));
        }
        end.id = predecessor.or(end.id);
        end
    }

    /// Under a minimum gap, returns the last EB with which the producer of `predecessor_hash`
    /// has extended the `eb_tip` of `header` before it could know of that header.
    fn find_predecessor_end(
        &self,
        header: &Header,
        predecessor_hash: BlockHash,
    ) -> Option<AnnouncementId> {
        let is_inherited = |entry: &&PendingEb| {
            entry.announcement.anchor == predecessor_hash
                && entry.timing.has_gap()
                && entry.slot <= header.slot + entry.timing.delta_slots
        };
        let mut inherited = Vec::from_iter(self.entries.values().filter(is_inherited));
        inherited.sort_by_key(|entry| (entry.announcement.index, entry.certificate.is_none()));
        let end = inherited.into_iter().fold(header.eb_tip, |end, entry| {
            match entry.announcement.parent == end {
                true => Some(entry.id),
                false => end,
            }
        });
        end.filter(|_| end != header.eb_tip)
    }
}
