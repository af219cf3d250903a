//! Chooses for each origin the peer that pushes its new bundles to this node, its *source*.
//!
//! The sources of all nodes form one tree per origin, in which a hop takes half a round trip instead of
//! one and a half. The offers of the other peers repair that tree, and shorten its paths. A source
//! changes only when a valid bundle arrives, so false offers cannot remove one.
//!
//! Pushes precede all requests on the downlink. A node that must order its downloads therefore *pauses*
//! them, and keeps its sources, because trees need several bundles of each origin to form.

use std::{collections::BTreeMap, mem, time::Duration};

use rand::Rng;
use surge_consensus::Timestamp;
use surge_core::WireVersion;

use crate::diffusion::{BundleOffer, OriginHint, ShortId, SubscriptionChange};
use crate::requests::{Mesh, PeerIndex, PeerSet};
use crate::{Effects, peers::MAX_PEERS};

/// Time from the first offer of a bundle until it is requested, although its origin has a source.
const PUSH_TIMEOUT: Duration = Duration::from_millis(400);
/// A peer replaces the source if its offer, plus twice its uplink queue, precedes the push by this much.
const MIN_SOURCE_GAIN: Duration = Duration::from_millis(40);
/// It does so once in this many cases. Otherwise all subscribers leave a queue together, for the same
/// peers, and the uplinks oscillate: see `journal/push-trees.md`.
const SWITCH_DIVISOR: u32 = 4;
/// Most offers of one peer that wait for a push. Further ones are dropped.
const MAX_DEFERRED_OFFER_COUNT: usize = 1_024;

/// An offered bundle that the source of its origin is expected to push.
#[derive(Debug)]
struct AwaitedBundle {
    deadline: Timestamp,
    offers: Vec<(PeerIndex, BundleOffer, Timestamp)>,
}

#[derive(Debug)]
pub(in crate::diffusion) struct Subscriptions {
    sources: BTreeMap<OriginHint, PeerIndex>,
    awaited: BTreeMap<ShortId, AwaitedBundle>,
    deferred_counts: [usize; MAX_PEERS],
    unsent_changes: BTreeMap<PeerIndex, SubscriptionChange>,
    paused_until: Timestamp,
    /// The peers that were last told to pause.
    paused_peers: PeerSet,
    pub late_push_count: u64,
    pub pause_count: u64,
}

impl Subscriptions {
    pub fn new() -> Self {
        Self {
            sources: BTreeMap::new(),
            awaited: BTreeMap::new(),
            deferred_counts: [0; MAX_PEERS],
            unsent_changes: BTreeMap::new(),
            paused_until: Timestamp::default(),
            paused_peers: PeerSet::default(),
            late_push_count: 0,
            pause_count: 0,
        }
    }

    pub fn count_sources(&self) -> usize {
        self.sources.len()
    }

    pub fn is_paused(&self, now: Timestamp) -> bool {
        now < self.paused_until
    }

    pub fn get_source(&self, origin: OriginHint) -> Option<PeerIndex> {
        self.sources.get(&origin).copied()
    }

    /// Keeps `offer` until its bundle is pushed or late. Returns false if no push is expected.
    pub fn defer_offer(&mut self, now: Timestamp, peer: PeerIndex, offer: BundleOffer) -> bool {
        let source = self.get_source(offer.origin());
        if (source.is_none() || self.is_paused(now)) && !self.awaited.contains_key(&offer.id()) {
            return false;
        }
        if self.deferred_counts[peer] < MAX_DEFERRED_OFFER_COUNT {
            self.deferred_counts[peer] += 1;
            let awaited = self.awaited.entry(offer.id()).or_insert(AwaitedBundle {
                deadline: now + PUSH_TIMEOUT,
                offers: Vec::new(),
            });
            awaited.offers.push((peer, offer, now));
            // A source offers what it does not push.
            if source == Some(peer) {
                awaited.deadline = now;
            }
        }
        true
    }

    /// Returns the offers of the bundles that were not pushed in time, and tells their sources to skip them.
    pub fn take_late_offers(&mut self, now: Timestamp) -> Vec<(PeerIndex, BundleOffer)> {
        let late = self
            .awaited
            .extract_if(.., |_, awaited| awaited.deadline <= now);
        let mut offers = Vec::new();
        for (id, awaited) in late {
            let mut sources = PeerSet::default();
            let mut holders = PeerSet::default();
            for (peer, offer, _) in awaited.offers {
                self.deferred_counts[peer] -= 1;
                holders.insert(peer);
                sources |= self
                    .sources
                    .get(&offer.origin())
                    .copied()
                    .into_iter()
                    .collect();
                offers.push((peer, offer));
            }
            self.late_push_count += 1;
            for source in (sources & !holders).iter() {
                let change = self.unsent_changes.entry(source).or_default();
                change.skipped_ids.push(id);
            }
        }
        offers
    }

    /// Stops waiting for the bundle `id`. Returns the peers that have offered it, and the one that
    /// would have pushed it sooner, if any.
    pub fn record_arrival(
        &mut self,
        effects: &mut Effects,
        mesh: &Mesh,
        id: ShortId,
    ) -> (PeerSet, Option<PeerIndex>) {
        let now = effects.now;
        let offers = self.awaited.remove(&id).map(|awaited| awaited.offers);
        let offers = offers.unwrap_or_default();
        for &(peer, ..) in &offers {
            self.deferred_counts[peer] -= 1;
        }
        let fastest = (offers.iter())
            .filter(|&&(peer, ..)| mesh[peer].is_reliable(now) && mesh[peer].score.has_delivered)
            .map(|&(peer, _, offered_at)| (offered_at + 2 * mesh[peer].queue_delay, peer))
            .min()
            .filter(|&(expected_at, _)| expected_at + MIN_SOURCE_GAIN <= now)
            .filter(|_| effects.rng.random_ratio(1, SWITCH_DIVISOR));
        (
            offers.iter().map(|&(peer, ..)| peer).collect(),
            fastest.map(|(_, peer)| peer),
        )
    }

    /// Makes `peer` the source of `origin`. It has none if `peer` is `None` or cannot push.
    /// Requests during a pause say nothing about the trees, so a source is then only removed.
    pub fn set_source(
        &mut self,
        effects: &Effects,
        mesh: &Mesh,
        origin: OriginHint,
        peer: Option<PeerIndex>,
    ) {
        if peer.is_some() && self.is_paused(effects.now) {
            return;
        }
        let peer = peer.filter(|&peer| effects.get_peer_version(mesh[peer].id) >= WireVersion::V6);
        let previous = match peer {
            Some(peer) => self.sources.insert(origin, peer),
            None => self.sources.remove(&origin),
        };
        if previous != peer {
            if let Some(previous) = previous {
                self.queue_removal(previous, origin);
            }
            if let Some(peer) = peer {
                let change = self.unsent_changes.entry(peer).or_default();
                change.added_origins.push(origin);
            }
        }
    }

    /// Makes the sources offer their bundles for at least `duration`.
    pub fn pause_pushes(&mut self, now: Timestamp, duration: Duration) {
        self.pause_count += u64::from(!self.is_paused(now) && !self.sources.is_empty());
        self.paused_until = self.paused_until.max(now + duration);
    }

    /// Queues the start of a pause for the sources, or its end for the peers that were told of it.
    pub fn announce_pause(&mut self, now: Timestamp) {
        let is_paused = self.is_paused(now);
        if is_paused != self.paused_peers.is_empty() {
            return;
        }
        let sources = self
            .sources
            .values()
            .copied()
            .filter(|_| is_paused)
            .collect();
        for peer in (mem::replace(&mut self.paused_peers, sources) | sources).iter() {
            self.unsent_changes.entry(peer).or_default().is_paused = Some(is_paused);
        }
    }

    pub fn remove_peer(&mut self, peer: PeerIndex) {
        self.sources.retain(|_, source| *source != peer);
        self.unsent_changes.remove(&peer);
        self.paused_peers.remove(peer);
        self.deferred_counts[peer] = 0;
        for awaited in self.awaited.values_mut() {
            awaited.offers.retain(|(holder, ..)| *holder != peer);
        }
    }

    /// Returns whether `peer` must be sent a change at once, because it could push a duplicate.
    pub fn has_urgent_change(&self, peer: PeerIndex) -> bool {
        (self.unsent_changes.get(&peer))
            .is_some_and(|change| !change.skipped_ids.is_empty() || change.is_paused.is_some())
    }

    pub fn has_change(&self, peer: PeerIndex) -> bool {
        self.unsent_changes.contains_key(&peer)
    }

    pub fn take_change(&mut self, peer: PeerIndex) -> Option<SubscriptionChange> {
        self.unsent_changes.remove(&peer)
    }

    fn queue_removal(&mut self, peer: PeerIndex, origin: OriginHint) {
        let change = self.unsent_changes.entry(peer).or_default();
        change.added_origins.retain(|&added| added != origin);
        change.removed_origins.push(origin);
    }
}
