//! Announcements of endorser blocks (EBs), their validation and the decision to vote.
//!
//! The live branch is the ancestry of the [announcer]'s newest announcement, or else of its `eb_tip`.
//! Voters vote only on it. A producer continues it as far as it is usable.

mod announcer;
mod branch;
mod budget;
mod echo;
mod equivocation;
mod gossip;
mod graph;
mod handover;
mod metrics;
mod plan;
mod probe;
mod replacement;
mod traffic;
mod turnout;
mod validation;
mod voting;
mod wait;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use surge_consensus::{
    Anchor, Announcement, AnnouncementId, Bundle, Certificate, ChainConfig, Committee, EbCommit,
    EbReference, Timestamp, ValidatedEb,
};
use surge_ledger::{Coin, PoolId, WriteSetSegment};

pub(crate) use self::{
    budget::collect_bundles,
    plan::{AnnouncementPlan, BlockPlan, BodyPlan},
};
use self::{
    equivocation::EquivocationDetector,
    gossip::PeerState,
    graph::{AnnouncementGraph, PendingEb, Validation},
    traffic::TrafficModel,
    voting::Abstention,
};
pub use self::{gossip::EndorsementMessage, validation::EndorsementJobResult};
use surge_core::{BranchView, ChainView, PeerId, limits::EndorsementLimits};

use crate::{
    Effects, Message, Notification,
    diffusion::{Diffusion, EbDemand},
    votes::Flood,
};

/// How often branches are recomputed without an event, to notice deadlines.
const REFRESH_INTERVAL: Duration = Duration::from_millis(500);

/// What endorsement reports to the other components.
#[derive(Debug)]
pub(crate) enum EndorsementEvent {
    /// Votes for an announcement count until `voting_ends`, and its certificate until `expires`.
    Announced {
        id: AnnouncementId,
        committee: Arc<Committee>,
        voting_ends: Timestamp,
        expires: Timestamp,
        flood: Flood,
        voting_starts: Timestamp,
    },
    /// Echoes of an announcement count during `period`.
    EchoOpened {
        id: AnnouncementId,
        committee: Arc<Committee>,
        flood: Flood,
        period: RangeInclusive<Timestamp>,
    },
    /// The node knows no other announcement for the position of this one.
    Echo(AnnouncementId),
    /// The node has begun to fetch an EB whose announcement this peer sent first.
    ManifestNeeded(PeerId, EbReference),
    /// A validation has finished, whatever its verdict, or was cancelled.
    ValidationEnded,
    SegmentMismatch(WriteSetSegment),
    /// The announcement meets every voting condition.
    Vote(AnnouncementId),
    /// Its producer has equivocated. Honest producers cut it unless it is certified, so further votes are wasted.
    Equivocated(AnnouncementId),
    /// The chain, or the branch that this node would build on, changed.
    BranchChanged(Arc<ChainView>, Arc<BranchView>),
}

#[derive(Debug)]
pub(crate) struct Endorsement {
    config: Arc<ChainConfig>,
    limits: EndorsementLimits,
    view: Arc<ChainView>,
    has_overdue_eb: bool,
    /// Most uncertified bundle bytes of a branch that this pool extends, while the quorum is short of CPU time.
    pub validation_window: Option<u64>,
    /// The rate at which the quorum certifies a backlog, relative to that of this node's link.
    pub capacity_fraction: f64,
    /// Whether checkpoints have stopped, or have only just resumed.
    pub has_absent_voters: bool,
    /// The time for which bundles wait for this node's downlink.
    pub download_wait: Duration,
    /// Whether the last certificate came after the end of its route.
    are_votes_polled: bool,
    /// The smoothed age at which recent EBs were certified.
    certification_delay: Duration,
    /// The node votes for no announcement whose slot began at or before this time.
    signing_floor: Timestamp,
    graph: AnnouncementGraph,
    equivocations: EquivocationDetector,
    traffic: TrafficModel,
    /// The live branch, up to the first EB that can no longer be committed.
    live_branch: Vec<AnnouncementId>,
    /// The ids of the last [`EndorsementEvent::BranchChanged`]; `None` after the chain has changed.
    reported_branch: Option<Vec<AnnouncementId>>,
    missing_ancestor: Option<AnnouncementId>,
    peers: BTreeMap<PeerId, PeerState>,
    next_request_time: Timestamp,
    next_refresh_time: Timestamp,
    is_dirty: bool,
    events: VecDeque<EndorsementEvent>,
    announced_count: u64,
    approved_count: u64,
    certified_count: u64,
    echo_certificate_count: u64,
    /// EBs that a quorum certified although they were not on this node's live branch.
    certified_off_branch_count: u64,
    turnout: turnout::Turnout,
    /// The sum of the ages at which EBs were certified.
    certification_time: Duration,
    invalid_count: u64,
    abstention_counts: BTreeMap<Abstention, u64>,
    conflicting_block_counts: BTreeMap<PoolId, u64>,
}

impl Endorsement {
    pub fn new(
        effects: &Effects,
        config: Arc<ChainConfig>,
        view: Arc<ChainView>,
        signing_floor: Timestamp,
    ) -> Self {
        Self {
            limits: effects.limits.endorsement,
            signing_floor,
            graph: AnnouncementGraph::default(),
            config,
            view,
            has_overdue_eb: false,
            validation_window: None,
            capacity_fraction: 1.0,
            has_absent_voters: false,
            download_wait: Duration::ZERO,
            are_votes_polled: false,
            certification_delay: Duration::ZERO,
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
            echo_certificate_count: 0,
            certified_off_branch_count: 0,
            turnout: Default::default(),
            certification_time: Duration::ZERO,
            invalid_count: 0,
            abstention_counts: BTreeMap::new(),
            conflicting_block_counts: BTreeMap::new(),
        }
    }

    pub fn poll_event(&mut self) -> Option<EndorsementEvent> {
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

    /// Returns the signers' stake if the node has verified exactly the certificate of `commit`.
    pub fn get_verified_stake(&self, commit: &EbCommit) -> Option<Coin> {
        let entry = self.graph.entries.get(&commit.announcement.id())?;
        (entry.certificate.as_ref() == Some(&commit.certificate)).then_some(entry.signer_stake)
    }

    /// Returns whether a validated EB is known only by its write set.
    pub fn lacks_bundles(&self, id: &AnnouncementId) -> bool {
        self.graph
            .entries
            .get(id)
            .is_some_and(|entry| entry.data_ticket.is_none())
    }

    /// Returns whether the node lacks data that a quorum validated several seconds ago.
    pub fn has_overdue_eb(&self) -> bool {
        self.has_overdue_eb
    }

    /// Records a verified header. `message` carries it, and serves as evidence of an equivocation.
    pub fn handle_header(
        &mut self,
        effects: &mut Effects,
        anchor: Anchor,
        message: Message,
        source: Option<PeerId>,
    ) {
        let id = AnnouncementId(anchor.header.hash().0);
        let has_capacity = self.equivocations.has_capacity(&anchor.header, 0);
        self.equivocations
            .record_message(effects.now, &anchor.header, 0, (id, message));
        if let Some(peer) = source {
            self.answer_header(effects, peer, &anchor.header);
        }
        if has_capacity {
            self.insert_header_announcement(effects, anchor.clone(), source);
        }
        self.resume_follow_ups(effects, &anchor);
    }

    fn insert_header_announcement(
        &mut self,
        effects: &mut Effects,
        anchor: Anchor,
        source: Option<PeerId>,
    ) {
        if let Some(announcement) = anchor.header.announcement()
            && !self.graph.entries.contains_key(&announcement.id())
        {
            self.insert_entry(
                effects,
                PendingEb::new(&self.config, announcement, anchor, None, effects.now),
                source,
            );
        }
    }

    /// Records that the node holds `bundle` and serves it to its peers. The burst limit also counts its
    /// `unresolved_bytes`, which the node has downloaded beyond its size.
    pub fn record_bundle(&mut self, now: Timestamp, bundle: &Bundle, unresolved_bytes: u32) {
        let slot = self.config.get_slot(now);
        self.traffic.record_arrival(
            &self.config,
            slot,
            bundle.hash(),
            bundle.size() + unresolved_bytes,
        );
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
        let committee = &entry.anchor.context.committee;
        (self.turnout).record_certificate(effects.now, committee, &certificate.signers);
        (entry.certificate, entry.signer_stake) = (Some(certificate), signer_stake);
        self.certified_off_branch_count += u64::from(entry.is_certified_off_branch());
        let total_stake = committee.total_stake();
        effects.notify(Notification::EbCertified {
            id,
            signer_stake,
            total_stake,
        });
        self.are_votes_polled = effects.now > entry.get_route_end(&self.limits);
        let age = effects.now.duration_since(entry.time);
        // One withheld certificate must not slow the lane.
        let sample = age.min(self.limits.validation_timeout);
        self.certification_delay = (self.certification_delay * 7 + sample) / 8;
        self.certification_time += age;
        self.certified_count += 1;
        self.is_dirty = true;
    }

    pub fn handle_tick(&mut self, effects: &mut Effects) {
        self.turnout.remove_expired(effects.now);
        self.limits = effects.limits.endorsement;
        if effects.now >= self.next_refresh_time && !self.graph.entries.is_empty() {
            self.next_refresh_time = effects.now + REFRESH_INTERVAL;
            self.prune_entries(effects.now);
            self.is_dirty = true;
        }
        self.request_missing_ancestor(effects);
        self.answer_delayed_probes(effects);
        self.send_probe(effects);
        self.decide_votes(effects);
    }

    /// Recomputes the branches and starts validations. Returns the demand if it may have changed.
    pub fn update_demand(
        &mut self,
        effects: &mut Effects,
        diffusion: &Diffusion,
        is_tip_executed: bool,
    ) -> Option<Vec<EbDemand>> {
        if !mem::take(&mut self.is_dirty) {
            return None;
        }
        self.update_branches(effects.now);
        // Without echoes, the wait ends last, and only a tick notices that.
        if effects.limits.base.timing.has_gap() {
            self.decide_votes(effects);
        }
        Some(self.start_validations(effects, diffusion, is_tip_executed))
    }

    /// Records that the data of an EB has arrived.
    pub fn handle_data_progress(&mut self) {
        self.is_dirty = true;
    }

    fn insert_entry(
        &mut self,
        effects: &mut Effects,
        mut entry: PendingEb,
        source: Option<PeerId>,
    ) {
        let expires = entry.get_commit_deadline(&self.config);
        if effects.now > expires {
            return;
        }
        let (id, slot, eb) = (entry.id, entry.slot, entry.announcement.proposal.eb);
        let (proposal, parameters) = (
            &entry.announcement.proposal,
            &entry.anchor.context.parameters,
        );
        if let Err(error) = proposal.check_declarations(&self.config, parameters, slot) {
            tracing::warn!(%id, %error, "rejected an invalid EB");
            entry.validation = Validation::Invalid;
            self.invalid_count += 1;
        }
        let arrival_result = match parameters.rules().has_second_lane {
            true => {
                voting::check_arrival(&entry.timing, entry.time, self.signing_floor, effects.now)
            }
            false => Err(voting::Abstention::ObsoleteVersion),
        };
        let voting_ends = entry.get_quorum_deadline();
        let committee = entry.anchor.context.committee.clone();
        let flood = Flood {
            source,
            parent_hash: entry.anchor.header.parent_hash,
        };
        self.open_echo(&mut entry, flood);
        self.events.push_back(EndorsementEvent::Announced {
            flood,
            voting_starts: entry.time + entry.wait_rule.get_max_age(),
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
        entry.upstream = source.filter(|_| arrival_result.is_ok());
        self.verify_replacement(effects, &mut entry);
        self.graph.entries.insert(id, entry);
        if let Err(reason) = arrival_result {
            self.record_decision(id, Some(reason));
        }
        self.announced_count += 1;
        self.is_dirty = true;
    }
}
