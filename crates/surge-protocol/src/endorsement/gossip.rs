//! Floods follow-up announcements and fetches those that the live branch lacks.
//!
//! No pool may vote for a follow-up that other nodes do not relay. So a node relays one up to 2 s
//! before its slot, but votes only if it came within L_hdr of the slot. It keeps one whose anchor
//! it lacks until it has that header. It neither relays nor votes for one whose slot is over 2Δ
//! after that of a block above its anchor, unless that block's producer has equivocated.

use std::{collections::VecDeque, time::Duration};

use minicbor::{CborLen, Decode, Encode};
use rand::seq::IteratorRandom;
use surge_consensus::{Anchor, AnnouncementId, FollowUp, Header, Timestamp};
use surge_core::{PeerId, PeerInfo, Priority, TokenBucket};

use super::{
    Endorsement,
    graph::PendingEb,
    probe::{Probe, create_probe_allowance},
};
use crate::Effects;

/// Upper bound on the follow-ups that answer one [`EndorsementMessage::GetAncestry`].
const MAX_ANCESTRY_COUNT: usize = 8;
/// Interval between requests for a missing ancestor. A peer is served at twice this rate at most.
const REQUEST_INTERVAL: Duration = Duration::from_millis(300);
/// Upper bound on the size of one peer's follow-ups that wait for their anchor. It holds about 100.
const MAX_UNANCHORED_BYTES: usize = 64 << 10;

/// A peer message about announcements.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub enum EndorsementMessage {
    #[n(0)]
    FollowUp(#[n(0)] FollowUp),
    /// Asks for the follow-ups in the ancestry of an announcement, newest first.
    #[n(1)]
    GetAncestry(#[n(0)] AnnouncementId),
    /// Asks for a `ProbeReply` with this nonce.
    #[n(2)]
    Probe(#[n(0)] u64),
    #[n(3)]
    ProbeReply(#[n(0)] u64),
}

impl surge_core::VersionedMessage for EndorsementMessage {}

#[derive(Debug)]
pub(super) struct PeerState {
    pub connection_time: Timestamp,
    pub probe: Option<Probe>,
    pub next_probe_time: Timestamp,
    /// Smoothed over the handshake and the peer's replies to probes.
    pub round_trip_time: Duration,
    /// Pays for the replies to the peer's probes.
    pub probe_allowance: TokenBucket,
    /// The nonce of the peer's newest probe, until `probe_allowance` permits the reply.
    pub unanswered_nonce: Option<u64>,
    /// When the peer's next request may be served.
    next_serve_time: Timestamp,
    /// Unverified follow-ups whose anchor is unknown, oldest first.
    unanchored_follow_ups: VecDeque<FollowUp>,
}

impl Endorsement {
    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId, info: &PeerInfo) {
        let state = PeerState {
            connection_time: effects.now,
            probe: None,
            next_probe_time: effects.now,
            round_trip_time: info.round_trip_time,
            probe_allowance: create_probe_allowance(),
            unanswered_nonce: None,
            next_serve_time: effects.now,
            unanchored_follow_ups: VecDeque::new(),
        };
        self.peers.insert(peer, state);
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
    }

    /// Processes any message but a follow-up, which needs its anchor from the chain.
    pub fn handle_message(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        message: EndorsementMessage,
    ) {
        match message {
            EndorsementMessage::FollowUp(_) => {}
            EndorsementMessage::GetAncestry(id) => self.serve_ancestry(effects, peer, id),
            EndorsementMessage::Probe(nonce) => self.answer_probe(effects, peer, nonce),
            EndorsementMessage::ProbeReply(nonce) => {
                self.handle_probe_reply(effects.now, peer, nonce)
            }
        }
    }

    /// Accepts a follow-up of `anchor` from a peer, or from this node if `source` is `None`.
    pub fn handle_follow_up(
        &mut self,
        effects: &mut Effects,
        anchor: Anchor,
        source: Option<PeerId>,
        follow_up: FollowUp,
    ) {
        let (header, id) = (anchor.header.clone(), follow_up.announcement().id());
        if !self.graph.entries.contains_key(&id) {
            self.insert_follow_up(effects, anchor, source, follow_up);
        }
        if let Some(peer) = source {
            self.equivocations
                .return_evidence(effects, peer, &header, id);
        }
    }

    /// Keeps a follow-up until its anchor is verified. The peer sends it only once, so dropping it
    /// would end its flood, and hide it from the pools that vote for another version.
    pub fn defer_follow_up(&mut self, peer: PeerId, follow_up: FollowUp) {
        if let Some(state) = self.peers.get_mut(&peer) {
            let queue = &mut state.unanchored_follow_ups;
            queue.push_back(follow_up);
            while queue.iter().map(minicbor::len).sum::<usize>() > MAX_UNANCHORED_BYTES {
                queue.pop_front();
            }
        }
    }

    pub(super) fn resume_follow_ups(&mut self, effects: &mut Effects, anchor: &Anchor) {
        let mut resumed = Vec::new();
        for (&peer, state) in &mut self.peers {
            state.unanchored_follow_ups.retain(|follow_up| {
                let is_anchored = follow_up.announcement().anchor == anchor.header.hash();
                resumed.extend(is_anchored.then(|| (peer, follow_up.clone())));
                !is_anchored
            });
        }
        for (peer, follow_up) in resumed {
            self.handle_follow_up(effects, anchor.clone(), Some(peer), follow_up);
        }
    }

    /// Answers a flooded header, which may be a duplicate or unverified, with what conflicts with it.
    pub fn answer_header(&mut self, effects: &mut Effects, peer: PeerId, header: &Header) {
        let id = AnnouncementId(header.hash().0);
        self.equivocations
            .return_evidence(effects, peer, header, id);
    }

    fn insert_follow_up(
        &mut self,
        effects: &mut Effects,
        anchor: Anchor,
        source: Option<PeerId>,
        follow_up: FollowUp,
    ) {
        let announcement = follow_up.announcement();
        let entry = PendingEb::new(
            &self.config,
            announcement.clone(),
            anchor,
            Some(follow_up.clone()),
            effects.now,
        );
        // It may be timely at a node whose clock is L_hdr ahead.
        let clock_tolerance = 2 * Duration::from_millis(entry.timing.header_diffusion_ms);
        let is_floodable = self.is_floodable(effects, &entry);
        if entry.time > effects.now + clock_tolerance
            || !is_floodable && !self.is_requested_ancestor(&entry)
        {
            return;
        }
        if let Err(error) = follow_up.verify(&self.config, &entry.anchor) {
            return source
                .into_iter()
                .for_each(|peer| effects.report_violation(peer, &error));
        }
        for &peer in self
            .peers
            .keys()
            .filter(|&&peer| is_floodable && Some(peer) != source)
        {
            effects.send(
                peer,
                Priority::Control,
                EndorsementMessage::FollowUp(follow_up.clone()),
            );
        }
        self.equivocations.record_message(
            effects.now,
            &entry.anchor.header,
            announcement.index,
            (
                entry.id,
                EndorsementMessage::FollowUp(follow_up.clone()).into(),
            ),
        );
        self.insert_entry(effects, entry, source);
    }

    pub(super) fn request_missing_ancestor(&mut self, effects: &mut Effects) {
        if let Some(id) = self.missing_ancestor
            && effects.now >= self.next_request_time
            && let Some(&peer) = self.peers.keys().choose(&mut effects.rng)
        {
            self.next_request_time = effects.now + REQUEST_INTERVAL;
            effects.send(peer, Priority::Control, EndorsementMessage::GetAncestry(id));
        }
    }

    fn serve_ancestry(&mut self, effects: &mut Effects, peer: PeerId, id: AnnouncementId) {
        let Some(state) = self
            .peers
            .get_mut(&peer)
            .filter(|state| state.next_serve_time <= effects.now)
        else {
            return;
        };
        state.next_serve_time = effects.now + REQUEST_INTERVAL / 2;
        // The requester has the announcements in headers, and asks again for what precedes one.
        let follow_ups = self
            .graph
            .iter_ancestry(Some(id))
            .map_while(|entry| entry.follow_up.clone());
        for follow_up in follow_ups.take(MAX_ANCESTRY_COUNT) {
            effects.send(
                peer,
                Priority::Vote,
                EndorsementMessage::FollowUp(follow_up),
            );
        }
    }

    /// Returns whether a follow-up can still earn votes or prove an equivocation.
    fn is_floodable(&self, effects: &Effects, entry: &PendingEb) -> bool {
        effects.now <= entry.get_vote_deadline() && self.is_within_election_limit(entry)
    }

    /// An election permits two follow-ups per index, for as long as its block may be the announcer.
    fn is_within_election_limit(&self, entry: &PendingEb) -> bool {
        self.equivocations
            .has_capacity(&entry.anchor.header, entry.announcement.index)
            && !self.is_superseded(&entry.anchor, entry.slot, entry.receipt_time)
    }

    /// Returns whether `entry` fills the gap in the live branch. Beyond the limit of its election,
    /// the announcer or a certified child must name it, because a producer cannot multiply those.
    fn is_requested_ancestor(&self, entry: &PendingEb) -> bool {
        let id = Some(entry.id);
        let eb_tip = (self.get_announcer().header.as_ref()).and_then(|header| header.eb_tip);
        let is_named_by = |child: &PendingEb| {
            child.announcement.parent == id
                && child.may_follow(Some(entry.record))
                && (child.certificate.is_some() || self.is_within_election_limit(entry))
        };
        self.missing_ancestor == id
            && (eb_tip == id || self.graph.entries.values().any(is_named_by))
    }
}
