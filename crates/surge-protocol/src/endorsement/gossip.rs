//! Floods follow-up announcements and fetches those that the live branch lacks.

use std::time::Duration;

use minicbor::{CborLen, Decode, Encode};
use rand::seq::IteratorRandom;
use surge_consensus::{Anchor, AnnouncementId, FollowUp};

use super::{Endorsement, graph::PendingEb};
use crate::{Effects, PeerId, Priority};

/// Upper bound on the follow-ups that answer one [`EndorsementMessage::GetAncestry`].
const MAX_ANCESTRY_COUNT: usize = 8;
/// Interval between requests for a missing ancestor. A peer is served at twice this rate at most.
const REQUEST_INTERVAL: Duration = Duration::from_millis(300);

/// A peer message about announcements.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub enum EndorsementMessage {
    #[n(0)]
    FollowUp(#[n(0)] FollowUp),
    /// Asks for the follow-ups in the ancestry of an announcement, newest first.
    #[n(1)]
    GetAncestry(#[n(0)] AnnouncementId),
}

impl crate::VersionedMessage for EndorsementMessage {}

impl Endorsement {
    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId) {
        self.peers.insert(peer, effects.now);
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
    }

    /// Accepts a follow-up of `anchor` from a peer, or from this node if `source` is `None`.
    pub fn handle_follow_up(
        &mut self,
        effects: &mut Effects,
        anchor: Anchor,
        source: Option<PeerId>,
        follow_up: FollowUp,
    ) {
        let announcement = follow_up.announcement();
        if self.graph.entries.contains_key(&announcement.id()) {
            return;
        }
        let entry = PendingEb::new(
            &self.config,
            announcement.clone(),
            anchor,
            Some(follow_up.clone()),
        );
        let clock_tolerance = Duration::from_millis(self.config.lane.header_diffusion_ms);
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
            entry.id,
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

    pub fn serve_ancestry(&mut self, effects: &mut Effects, peer: PeerId, id: AnnouncementId) {
        let Some(next_serve_time) = self
            .peers
            .get_mut(&peer)
            .filter(|time| **time <= effects.now)
        else {
            return;
        };
        *next_serve_time = effects.now + REQUEST_INTERVAL / 2;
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
        effects.now <= entry.get_vote_deadline(&self.config) && self.is_within_election_limit(entry)
    }

    /// An election permits two follow-ups per index, for as long as its block may be the tip.
    fn is_within_election_limit(&self, entry: &PendingEb) -> bool {
        self.equivocations
            .has_capacity(&entry.anchor.header, entry.announcement.index)
            && !self.is_superseded(&entry.anchor, entry.slot)
    }

    /// Returns whether `entry` fills the gap in the live branch. Beyond the limit of its election,
    /// the tip or a certified child must name it, because a producer cannot multiply those.
    fn is_requested_ancestor(&self, entry: &PendingEb) -> bool {
        let id = Some(entry.id);
        let eb_tip = self.view.tip().header.as_ref().and_then(|tip| tip.eb_tip);
        let is_named_by = |child: &PendingEb| {
            child.announcement.parent == id
                && child.may_follow(Some(entry.record))
                && (child.certificate.is_some() || self.is_within_election_limit(entry))
        };
        self.missing_ancestor == id
            && (eb_tip == id || self.graph.entries.values().any(is_named_by))
    }

    /// Returns whether the anchor's producer must have seen a longer chain by `slot`.
    fn is_superseded(&self, anchor: &Anchor, slot: surge_ledger::Slot) -> bool {
        let delta_slots = self.config.consensus.delta_slots;
        let mut headers = self.view.tip().anchors().iter().map(|other| &other.header);
        headers.any(|header| {
            header.height > anchor.header.height && header.slot + 2 * delta_slots < slot
        })
    }
}
