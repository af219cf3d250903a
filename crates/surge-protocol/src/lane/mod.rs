//! The second lane: announcements of endorser blocks (EBs), their validation and the decision to vote.
//!
//! The live branch is the ancestry of the tip's newest announcement, or else of its `eb_tip`.
//! Voters vote only on it. A producer continues it as far as it is usable.

mod budget;
mod equivocation;
mod gossip;
mod graph;
mod plan;
mod replacement;
mod traffic;
mod validation;
mod voting;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use surge_consensus::{
    Anchor, Announcement, AnnouncementId, Bundle, Certificate, ChainConfig, ChainRule, Committee,
    Timestamp, ValidatedEb,
};
use surge_ledger::{Coin, PoolId, WriteSetSegment};

pub(crate) use self::{
    budget::collect_bundles,
    plan::{AnnouncementPlan, BlockPlan},
};
use self::{
    equivocation::EquivocationDetector,
    graph::{AnnouncementGraph, MissingAncestor, PendingEb, Validation},
    traffic::TrafficModel,
    validation::update_conflict,
    voting::Abstention,
};
pub use self::{gossip::LaneMessage, validation::LaneJobResult};
use crate::{
    BranchView, ChainView, Effects, Metric, Notification, PeerId,
    diffusion::{Diffusion, EbDemand},
};

/// How often branches are recomputed without an event, to notice deadlines.
const REFRESH_INTERVAL: Duration = Duration::from_millis(500);

/// A node trails the lane if it has not validated a certified EB of this age.
const TRAILING_AGE: Duration = Duration::from_secs(14);

/// What the lane reports to the other components.
#[derive(Debug)]
pub(crate) enum LaneEvent {
    /// Votes for an announcement count until `voting_ends`, and its certificate until `expires`.
    Announced {
        id: AnnouncementId,
        committee: Arc<Committee>,
        voting_ends: Timestamp,
        expires: Timestamp,
    },
    Validated,
    SegmentMismatch(WriteSetSegment),
    /// The announcement meets every voting condition.
    Vote(AnnouncementId),
    /// The chain, or the branch that this node would build on, changed.
    BranchChanged(Arc<ChainView>, Arc<BranchView>),
}

#[derive(Debug)]
pub(crate) struct Lane {
    config: Arc<ChainConfig>,
    view: Arc<ChainView>,
    is_synced: bool,
    is_trailing: bool,
    /// The node votes for no announcement whose slot began at or before this time.
    signing_floor: Timestamp,
    graph: AnnouncementGraph,
    equivocations: EquivocationDetector,
    traffic: TrafficModel,
    /// The live branch, up to the first EB that can no longer be committed.
    live_branch: Vec<AnnouncementId>,
    /// The ids of the last [`LaneEvent::BranchChanged`]; `None` after the chain has changed.
    reported_branch: Option<Vec<AnnouncementId>>,
    missing_ancestor: Option<AnnouncementId>,
    /// When each peer's next request may be served.
    peers: BTreeMap<PeerId, Timestamp>,
    next_request_time: Timestamp,
    next_refresh_time: Timestamp,
    is_dirty: bool,
    events: VecDeque<LaneEvent>,
    announced_count: u64,
    approved_count: u64,
    certified_count: u64,
    invalid_count: u64,
    abstention_counts: BTreeMap<Abstention, u64>,
    conflicting_block_counts: BTreeMap<PoolId, u64>,
}

impl Lane {
    pub fn new(config: Arc<ChainConfig>, view: Arc<ChainView>, signing_floor: Timestamp) -> Self {
        Self {
            signing_floor,
            config,
            view,
            is_synced: false,
            is_trailing: false,
            graph: AnnouncementGraph::default(),
            equivocations: EquivocationDetector::default(),
            traffic: TrafficModel::default(),
            live_branch: Vec::new(),
            reported_branch: None,
            missing_ancestor: None,
            peers: BTreeMap::new(),
            next_request_time: Timestamp::default(),
            next_refresh_time: Timestamp::default(),
            is_dirty: true,
            events: VecDeque::new(),
            announced_count: 0,
            approved_count: 0,
            certified_count: 0,
            invalid_count: 0,
            abstention_counts: BTreeMap::new(),
            conflicting_block_counts: BTreeMap::new(),
        }
    }

    pub fn poll_event(&mut self) -> Option<LaneEvent> {
        self.events.pop_front()
    }

    /// Returns the result of validating exactly this announcement.
    pub fn get_validated(&self, announcement: &Announcement) -> Option<&Arc<ValidatedEb>> {
        self.graph
            .entries
            .get(&announcement.id())
            .filter(|entry| entry.announcement == *announcement)?
            .validated()
    }

    /// Returns whether a validated EB is known only by its write set.
    pub fn lacks_bundles(&self, id: &AnnouncementId) -> bool {
        self.graph
            .entries
            .get(id)
            .is_some_and(|entry| entry.data_ticket.is_none())
    }

    /// Returns whether the node lacks data that a quorum validated several seconds ago.
    pub fn is_trailing(&self) -> bool {
        self.is_trailing
    }

    pub fn set_synced(&mut self, is_synced: bool) {
        self.is_synced = is_synced;
    }

    pub fn set_chain(&mut self, effects: &mut Effects, view: Arc<ChainView>) {
        self.insert_selected_announcements(effects, &view);
        // An honest producer may miss or cut an uncertified EB, and with it all descendants. Under
        // cip164 it must also skip a certified one that is too young.
        let may_skip = self.config.chain_rule == ChainRule::Cip164;
        let branch = self.select_branch(effects.now, view.tip().slot).into_iter();
        let certified_ids: Vec<_> = branch
            .map_while(|entry| entry.certificate.as_ref().map(|_| entry.id))
            .collect();
        let mut conflicting_blocks = BTreeMap::new();
        for entry in self.graph.entries.values_mut() {
            if update_conflict(entry, &view) && !may_skip && certified_ids.contains(&entry.id) {
                conflicting_blocks.extend(
                    entry
                        .conflicting_block
                        .iter()
                        .map(|header| (header.hash(), header.issuer())),
                );
            }
        }
        for (hash, pool) in conflicting_blocks {
            tracing::warn!(%hash, %pool, "a ranking block conflicts with a certified EB");
            *self.conflicting_block_counts.entry(pool).or_default() += 1;
        }
        if let Some(oldest) = view.tip().anchors().first() {
            self.equivocations.prune_before(oldest.header.slot);
        }
        self.view = view;
        self.reported_branch = None;
        self.is_dirty = true;
        self.update_branches(effects.now);
    }

    pub fn handle_header(&mut self, effects: &mut Effects, anchor: Anchor) {
        let id = AnnouncementId(anchor.header.hash().0);
        let has_capacity = self.equivocations.has_capacity(&anchor.header, 0);
        self.equivocations
            .record_message(effects.now, &anchor.header, 0, id);
        if has_capacity {
            self.insert_header_announcement(effects, anchor);
        }
    }

    /// Inserts the announcements of newly selected blocks, which may be the third of an election.
    fn insert_selected_announcements(&mut self, effects: &mut Effects, view: &ChainView) {
        for anchor in view.tip().anchors() {
            if self.equivocations.has_equivocated(&anchor.header)
                && self.view.tip().get_anchor(&anchor.header.hash()).is_none()
            {
                self.insert_header_announcement(effects, anchor.clone());
            }
        }
    }

    fn insert_header_announcement(&mut self, effects: &mut Effects, anchor: Anchor) {
        if let Some(announcement) = anchor.header.announcement()
            && !self.graph.entries.contains_key(&announcement.id())
        {
            self.insert_entry(
                effects,
                PendingEb::new(&self.config, announcement, anchor, None),
            );
        }
    }

    /// Records that the node holds `bundle` and serves it to its peers.
    pub fn record_bundle(&mut self, now: Timestamp, bundle: &Bundle) {
        let slot = self.config.get_slot(now);
        self.traffic
            .record_arrival(&self.config, slot, bundle.hash(), bundle.size());
    }

    /// Records a verified certificate.
    pub fn handle_certificate(
        &mut self,
        effects: &mut Effects,
        id: AnnouncementId,
        certificate: Certificate,
        signer_stake: Coin,
    ) {
        let Some(entry) = self
            .graph
            .entries
            .get_mut(&id)
            .filter(|entry| entry.certificate.is_none())
        else {
            return;
        };
        entry.certificate = Some(certificate);
        let total_stake = entry.anchor.context.committee.total_stake();
        effects.notify(Notification::EbCertified {
            id,
            signer_stake,
            total_stake,
        });
        self.certified_count += 1;
        self.is_dirty = true;
    }

    pub fn handle_tick(&mut self, effects: &mut Effects) {
        if effects.now >= self.next_refresh_time && !self.graph.entries.is_empty() {
            self.next_refresh_time = effects.now + REFRESH_INTERVAL;
            self.prune_entries(effects.now);
            self.is_dirty = true;
        }
        self.request_missing_ancestor(effects);
        self.decide_votes(effects);
    }

    /// Recomputes the branches and starts validations. Returns the demand if it may have changed.
    pub fn advance(
        &mut self,
        effects: &mut Effects,
        diffusion: &Diffusion,
    ) -> Option<Vec<EbDemand>> {
        if !mem::take(&mut self.is_dirty) {
            return None;
        }
        self.update_branches(effects.now);
        Some(self.start_validations(effects, diffusion))
    }

    /// Tells the lane that the data of an EB has arrived.
    pub fn handle_data_progress(&mut self) {
        self.is_dirty = true;
    }

    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend([
            Metric::new(
                "ebs_announced_total",
                "EB announcements received",
                self.announced_count,
            ),
            Metric::new(
                "ebs_approved_total",
                "EBs that met every voting condition in time, even if already certified",
                self.approved_count,
            ),
            Metric::new(
                "ebs_missed_total",
                "Abstentions, except from invalid, equivocated and abandoned EBs",
                (self.abstention_counts.iter())
                    .filter(|(reason, _)| !reason.is_caused_by_producer())
                    .map(|(_, count)| count)
                    .sum(),
            ),
            Metric::new(
                "ebs_certified_total",
                "EB certificates received",
                self.certified_count,
            ),
            Metric::new(
                "invalid_ebs_total",
                "EBs that failed validation",
                self.invalid_count,
            ),
            Metric::new(
                "live_branch_ebs",
                "Uncommitted EBs on the live branch",
                self.live_branch.len() as u64,
            ),
        ]);
        metrics.extend(self.abstention_counts.iter().map(|(reason, &count)| {
            Metric::new(
                "eb_abstentions_total",
                "EBs that failed a voting condition",
                count,
            )
            .with_label("reason", reason)
        }));
        metrics.extend(self.equivocations.counts.iter().map(|(pool, &count)| {
            Metric::new(
                "equivocations_total",
                "Elections with conflicting signatures",
                count,
            )
            .with_label("pool", pool)
        }));
        metrics.extend(self.conflicting_block_counts.iter().map(|(pool, &count)| {
            Metric::new(
                "conflicting_blocks_total",
                "Ranking blocks that invalidated a certified EB",
                count,
            )
            .with_label("pool", pool)
        }));
    }

    fn insert_entry(&mut self, effects: &mut Effects, mut entry: PendingEb) {
        let expires = entry.get_commit_deadline(&self.config);
        if effects.now > expires {
            return;
        }
        let (id, slot, eb) = (entry.id, entry.slot, entry.announcement.proposal.eb);
        if let Err(error) = eb.check_sizes(&entry.anchor.context.parameters) {
            tracing::warn!(%id, %error, "rejected an invalid EB");
            entry.validation = Validation::Invalid;
            self.invalid_count += 1;
        }
        let is_late = voting::is_late(
            &self.config.lane,
            entry.time,
            self.signing_floor,
            effects.now,
        );
        let voting_ends = entry.get_quorum_deadline(&self.config);
        let committee = entry.anchor.context.committee.clone();
        self.events.push_back(LaneEvent::Announced {
            id,
            committee,
            voting_ends,
            expires,
        });
        effects.notify(Notification::EbAnnounced {
            id,
            slot,
            issuer: entry.anchor.header.issuer(),
            eb,
        });
        self.verify_replacement(effects, &mut entry);
        self.graph.entries.insert(id, entry);
        if is_late {
            self.record_decision(id, Some(Abstention::LateAnnouncement));
        }
        self.announced_count += 1;
        self.is_dirty = true;
    }

    fn update_branches(&mut self, now: Timestamp) {
        let tip = self.view.tip();
        let live_branch = self
            .graph
            .collect_branch(tip, self.graph.find_live_end(tip).id);
        let is_recent = |slot| {
            now <= self.config.get_slot_start(slot)
                + Duration::from_millis(self.config.lane.max_commit_age_ms)
        };
        // A gap may lie below `eb_tip`, or among the tip's own follow-ups.
        let own_entries = self
            .graph
            .entries
            .values()
            .filter(|entry| entry.announcement.anchor == tip.hash);
        let mut gaps =
            own_entries.filter_map(|entry| self.graph.collect_branch(tip, Some(entry.id)).err());
        let gap = live_branch.as_ref().err().copied().or_else(|| gaps.next());
        self.missing_ancestor = gap
            .filter(|_| is_recent(tip.slot))
            .map(|MissingAncestor(id)| id);
        let viable = live_branch
            .into_iter()
            .flatten()
            .take_while(|entry| entry.is_viable(&self.config, tip, now));
        self.live_branch = viable.map(|entry| entry.id).collect();

        let selected = self.select_branch(now, self.config.get_slot(now));
        let validated: Vec<_> = selected
            .iter()
            .map_while(|entry| Some((entry.id, entry.validated()?.clone())))
            .collect();
        self.is_trailing = selected
            .get(validated.len())
            .is_some_and(|entry| entry.time + TRAILING_AGE <= now);
        let ids = Some(validated.iter().map(|(id, _)| *id).collect());
        if self.reported_branch != ids {
            self.reported_branch = ids;
            let branch = Arc::new(BranchView::new(&tip.ledger, validated));
            self.events
                .push_back(LaneEvent::BranchChanged(self.view.clone(), branch));
        }
    }

    /// Drops the EBs that no chain can commit any more, once no vote can need them for reuse credit.
    fn prune_entries(&mut self, now: Timestamp) {
        let confirmed_slot = self
            .view
            .confirmed
            .last_committed_eb
            .map_or(0, |eb| eb.slot);
        let vote_period = Duration::from_millis(self.config.lane.vote_deadline_ms);
        self.graph.entries.retain(|_, entry| {
            entry.slot >= confirmed_slot
                && now <= entry.get_commit_deadline(&self.config) + vote_period
        });
    }
}
