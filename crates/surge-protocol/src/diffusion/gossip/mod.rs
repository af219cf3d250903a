//! Spreads the bundles that no EB references yet: pushes to subscribers, offers by short id to the other
//! peers, and requests in return.

mod offers;
mod publishing;
mod subscribers;
mod subscriptions;

use std::{mem, time::Duration};

use surge_consensus::{Bundle, MAX_BUNDLE_BYTES, Timestamp};
use surge_core::{Priority, TICK_INTERVAL, TokenBucket};

use self::{
    offers::OfferTable, publishing::Publisher, subscribers::Subscribers,
    subscriptions::Subscriptions,
};
use super::{BundleOffer, DiffusionMessage, MAINTENANCE_INTERVAL, OriginHint, cache::BundleCache};
use crate::requests::{
    Mesh, Peer, PeerIndex, PeerSet, Request, RequestKey, RequestScheduler, create_allowance,
    read_clock,
};
use crate::{Effects, peers::MAX_PEERS};

/// The least queue delay that a gateway advertises, so that its peers ask others first.
const GATEWAY_QUEUE_DELAY: Duration = Duration::from_secs(1);

/// Share of the link, and its burst in seconds, for urgent bundles. It covers what ranking blocks carry.
const URGENT_LINK_SHARE: (u64, u64) = (16, 1);

/// Pushed bundles are refused once the downlink is overdrawn by one bundle and this much of its time. Requests pause
/// at any overdraft, so only pushes can build such a queue, in which blocks wait too.
const MAX_DOWNLINK_OVERDRAFT: Duration = Duration::from_millis(150);
/// They are also refused beyond this measured queue, which a link slower than its configuration has without an overdraft.
const MAX_DOWNLINK_QUEUE_DELAY: Duration = Duration::from_millis(225);
/// How long those refusals outlast their cause.
const PUSH_REFUSAL_DURATION: Duration = Duration::from_secs(2);
/// How long it outlasts a lag behind the peers. A link that is slower than theirs would queue seconds
/// of their next burst before a refusal took effect, and such bursts recur about every 20 s.
const LAG_REFUSAL_DURATION: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct BundleGossip {
    pub offers: OfferTable,
    pub publisher: Publisher,
    pub subscriptions: Subscriptions,
    pub subscribers: Subscribers,
    /// Limits the urgent bundles that are requested ahead of the data of EBs.
    urgent_allowance: TokenBucket,
    /// A gateway reserves its uplink for its own bundles, and offers no others.
    pub is_gateway: bool,
    /// A node that catches up receives the effect of new bundles as write sets, and can use no other.
    pub is_catching_up: bool,
    /// Until this time, peers are asked to offer their bundles instead of pushing them.
    push_refusal_end: Timestamp,
}

impl BundleGossip {
    pub fn new(link_bytes_per_s: u64) -> Self {
        Self {
            offers: OfferTable::new(),
            publisher: Publisher::new(link_bytes_per_s),
            subscriptions: Subscriptions::new(),
            subscribers: Subscribers::new(link_bytes_per_s),
            urgent_allowance: create_allowance(link_bytes_per_s, URGENT_LINK_SHARE),
            is_gateway: false,
            is_catching_up: false,
            push_refusal_end: Timestamp::default(),
        }
    }

    pub fn remove_peer(&mut self, peer: PeerIndex) {
        self.offers.remove_peer(peer);
        self.publisher.remove_peer(peer);
        self.subscriptions.remove_peer(peer);
        self.subscribers.remove_peer(peer);
    }

    /// Sends a bundle that this node has sealed.
    pub fn publish_bundle(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        cache: &BundleCache,
        bundle: &Bundle,
    ) {
        self.publisher.origin = Some(*bundle.origin());
        if !(self.subscribers).admit_bundle(effects.now, &cache.origins, bundle) {
            self.publisher.push_bundle(effects, mesh, bundle);
            return;
        }
        let (holders, priority) = (PeerSet::default(), Priority::Uncertified);
        let mut targets = (self.subscribers).push_bundle(effects, mesh, bundle, holders, priority);
        if targets.is_empty() {
            targets = self.publisher.push_bundle(effects, mesh, bundle);
            // An overloaded node starts no tree, which would cost it one upload per peer.
            if self.subscriptions.is_paused(effects.now) {
                return;
            }
        }
        // The other peers can then subscribe too.
        queue_offers(mesh, bundle, targets);
    }

    /// Passes on a verified new bundle to the peers outside `holders`. `source` has shown that it
    /// should push the next bundles of that origin.
    pub fn relay_bundle(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        cache: &BundleCache,
        bundle: &Bundle,
        mut holders: PeerSet,
        source: Option<PeerIndex>,
    ) {
        let has_tree = (self.subscribers).admit_bundle(effects.now, &cache.origins, bundle);
        let origin = OriginHint::new(bundle.origin(), cache.origins.salt());
        if !has_tree || source.is_some() {
            (self.subscriptions).set_source(effects, mesh, origin, source.filter(|_| has_tree));
        }
        if self.is_gateway {
            return;
        }
        if has_tree {
            holders |= (self.subscribers).push_bundle(
                effects,
                mesh,
                bundle,
                holders,
                Priority::Unreferenced,
            );
        }
        queue_offers(mesh, bundle, holders);
    }

    /// Lets the node request the bundles that their sources have not pushed in time.
    pub fn release_late_offers(&mut self, effects: &mut Effects, cache: &BundleCache) {
        for (peer, offer) in self.subscriptions.take_late_offers(effects.now) {
            if !cache.is_known(offer.id()) {
                self.offers.insert_offer(effects, peer, offer);
            }
        }
    }

    pub fn handle_subscription(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        cache: &BundleCache,
        peer: PeerIndex,
        salt: u64,
    ) {
        if mesh[peer].salt.replace(salt).is_some() {
            return effects
                .report_violation(mesh[peer].id, "second subscription on one connection");
        }
        for bundle in cache
            .iter_unreferenced_bundles()
            .take(effects.limits.diffusion.max_offer_count)
        {
            queue_offer(&mut mesh[peer], bundle);
        }
        self.send_inventory(effects, mesh, peer);
    }

    pub fn handle_offers(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        cache: &BundleCache,
        peer: PeerIndex,
        offers: Vec<BundleOffer>,
    ) {
        let mut known_ids = Vec::new();
        for offer in offers
            .into_iter()
            .take(effects.limits.diffusion.max_offer_count)
        {
            if cache.is_known(offer.id()) {
                self.publisher.record_offer(peer, offer.id());
                known_ids.push(offer.id());
            } else if !self.offers.get_holders(offer.id()).is_empty()
                || !self.subscriptions.defer_offer(effects.now, peer, offer)
            {
                self.offers.insert_offer(effects, peer, offer);
            }
        }
        known_ids.sort_unstable();
        mesh[peer]
            .unsent_offers
            .retain(|unsent| known_ids.binary_search(&unsent.id()).is_err());
    }

    /// Requests urgent bundles within their allowance. EBs leave them to ranking blocks, so they would
    /// otherwise get only what EBs leave of the downlink.
    pub fn request_urgent_bundles(
        &mut self,
        now: Timestamp,
        scheduler: &mut RequestScheduler,
        cache: &BundleCache,
    ) {
        for (offer, holders) in self.offers.list_urgent(&cache.origins) {
            if !self.urgent_allowance.has_tokens(now) || !scheduler.downlink.has_tokens(now) {
                return;
            }
            let key = RequestKey::Bundle(offer.id());
            if let Some(peer) = scheduler.select_peer(now, key, Priority::Uncertified, holders) {
                self.urgent_allowance.take(now, offer.size());
                request_bundle(now, scheduler, offer, peer);
            }
        }
    }

    /// Requests regular bundles from all peers first. Otherwise a near peer that has only spam left
    /// to offer would take the downlink from the regular bundles of far peers.
    /// Returns whether those of rank 0 have left spare capacity.
    pub fn request_bundles(
        &self,
        now: Timestamp,
        scheduler: &mut RequestScheduler,
        cache: &BundleCache,
    ) -> bool {
        if !scheduler.downlink.has_tokens(now) {
            return false;
        }
        let mesh = &scheduler.mesh;
        let idle_peers =
            (mesh.members().iter()).filter(|&peer| mesh[peer].queue_delay <= TICK_INTERVAL);
        let lists = self
            .offers
            .list_candidates(now, &cache.origins, idle_peers.collect(), |id| {
                scheduler.is_requested(RequestKey::Bundle(id))
            });
        let first_count =
            lists.partition_point(|list| cache.origins.get_rank(list[0].0) == Some(0));
        for candidates in &lists[..first_count] {
            request_candidates(now, scheduler, candidates);
        }
        let has_spare_capacity = scheduler.downlink.has_tokens(now);
        for candidates in &lists[first_count..] {
            request_candidates(now, scheduler, candidates);
        }
        has_spare_capacity
    }

    /// Refuses pushes if `downlink` cannot carry the bundle that has just been pushed.
    pub fn record_push(&mut self, now: Timestamp, scheduler: &mut RequestScheduler) {
        let max_debt_bytes =
            scheduler.mesh.count_goodput_bytes(MAX_DOWNLINK_OVERDRAFT) + MAX_BUNDLE_BYTES as u64;
        if scheduler.downlink.get_debt(now) > max_debt_bytes {
            self.push_refusal_end = self.push_refusal_end.max(now + PUSH_REFUSAL_DURATION);
        }
    }

    /// Refuses pushes if blocks wait for `queue_delay` in front of the downlink, although requests have slowed.
    pub fn record_queue_delay(&mut self, now: Timestamp, queue_delay: Duration) {
        if queue_delay > MAX_DOWNLINK_QUEUE_DELAY {
            self.push_refusal_end = self.push_refusal_end.max(now + PUSH_REFUSAL_DURATION);
        }
    }

    /// Refuses pushes, because this node lacks many bundles that most of its peers have.
    pub fn record_lag(&mut self, now: Timestamp) {
        self.push_refusal_end = now + LAG_REFUSAL_DURATION;
    }

    pub fn refuses_pushes(&self, now: Timestamp) -> bool {
        self.is_catching_up || now < self.push_refusal_end
    }

    /// Sends the coalesced requests, and the offers that are due.
    pub fn send_inventories(&mut self, effects: &mut Effects, mesh: &mut Mesh) {
        self.subscriptions.announce_pause(effects.now);
        for index in mesh.members().iter() {
            let peer = &mesh[index];
            let are_offers_due = (!peer.unsent_offers.is_empty()
                || self.subscriptions.has_change(index))
                && peer.inventory_sent_at + MAINTENANCE_INTERVAL <= effects.now + TICK_INTERVAL / 2;
            if are_offers_due
                || !peer.unsent_requests.is_empty()
                || self.subscriptions.has_urgent_change(index)
                || peer.is_catch_up_announced != self.refuses_pushes(effects.now)
            {
                self.send_inventory(effects, mesh, index);
            }
        }
    }

    fn send_inventory(&mut self, effects: &mut Effects, mesh: &mut Mesh, index: PeerIndex) {
        let queue_delay =
            mesh.get_uplink_queue_delay() + GATEWAY_QUEUE_DELAY * self.is_gateway.into();
        let peer = &mut mesh[index];
        peer.inventory_sent_at = effects.now;
        let refuses_pushes = self.refuses_pushes(effects.now);
        let refused_pushes = mem::replace(&mut peer.is_catch_up_announced, refuses_pushes);
        let request_count = peer
            .unsent_requests
            .len()
            .min(crate::requests::MAX_PENDING_REQUESTS);
        let message = DiffusionMessage::Inventory {
            queue_delay_ms: u16::try_from(queue_delay.as_millis()).unwrap_or(u16::MAX),
            offers: mem::take(&mut peer.unsent_offers),
            requests: Vec::from_iter(peer.unsent_requests.drain(..request_count)),
            is_catching_up: (refuses_pushes != refused_pushes).then_some(refuses_pushes),
        };
        mesh.send_control(effects, index, message);
        if mesh[index].clock_sent_at + MAINTENANCE_INTERVAL <= effects.now + TICK_INTERVAL / 2 {
            mesh[index].clock_sent_at = effects.now;
            let reading = read_clock(effects.now);
            mesh.send_control(effects, index, DiffusionMessage::SendTime(reading));
        }
        if let Some(change) = self.subscriptions.take_change(index) {
            mesh.send_control(effects, index, DiffusionMessage::SubscribeToOrigins(change));
        }
    }
}

/// Repeatedly asks the peer with the shortest expected delay for the first candidate it holds.
fn request_candidates(
    now: Timestamp,
    scheduler: &mut RequestScheduler,
    candidates: &[(BundleOffer, PeerSet)],
) {
    let mut peers =
        (candidates.iter()).fold(PeerSet::default(), |all, &(_, holders)| all | holders);
    let mut remaining: [_; MAX_PEERS] = std::array::from_fn(|_| candidates.iter());
    let priority = Priority::Unreferenced;
    while scheduler.downlink.has_tokens(now)
        && let Some(peer) = scheduler.find_fastest_peer(now, peers, false)
    {
        let Some(&(offer, _)) = remaining[peer].find(|&&(offer, holders)| {
            let holder = holders & PeerSet::from_index(peer);
            scheduler
                .select_peer(now, RequestKey::Bundle(offer.id()), priority, holder)
                .is_some()
        }) else {
            peers.remove(peer);
            continue;
        };
        request_bundle(now, scheduler, offer, peer);
    }
}

fn request_bundle(
    now: Timestamp,
    scheduler: &mut RequestScheduler,
    offer: BundleOffer,
    peer: PeerIndex,
) {
    let (key, bytes) = (RequestKey::Bundle(offer.id()), offer.size());
    scheduler.insert_request(
        now,
        Request::new(key, peer, bytes, Priority::Unreferenced, None),
    );
    scheduler.mesh[peer].unsent_requests.push(offer.id());
}

/// Offers `bundle` to every peer but its `holders`, with the next inventory.
fn queue_offers(mesh: &mut Mesh, bundle: &Bundle, holders: PeerSet) {
    for index in (mesh.members() & !holders).iter() {
        queue_offer(&mut mesh[index], bundle);
    }
}

fn queue_offer(peer: &mut Peer, bundle: &Bundle) {
    if let Some(salt) = peer.salt {
        peer.unsent_offers.push(BundleOffer::new(bundle, salt));
    }
}
