//! Pushes new bundles to the peers that have subscribed to their origins.
//!
//! A node offers a bundle instead whenever a push could queue. Its subscribers then request that
//! bundle from the holder with the shortest queue, and subscribe there, which balances the uplinks.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use surge_consensus::{Bundle, MAX_BUNDLE_BYTES, Timestamp};
use surge_core::{Priority, TokenBucket};

use crate::Effects;
use crate::diffusion::{
    BundleOffer, DiffusionMessage, OriginHint, ShortId, SubscriptionChange, origins::Origins,
};
use crate::requests::{Mesh, PeerIndex, PeerSet};

/// Beyond this uplink queue, bundles are offered.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// The pushes to one peer use at most this fraction of the link, with a burst of this many full bundles.
const SUBSCRIBER_LIMITS: (u64, u64) = (3, 4);
/// Likewise for the bundles of one origin. The tree of a busier one would fill the uplinks of its inner nodes.
const ORIGIN_LIMITS: (u64, u64) = (24, 2);
/// Pushes bypass the order of downloads, so an origin of a higher rank has no tree.
const MAX_PUSHED_RANK: u32 = 1;
/// Most skipped ids that are remembered per peer.
const MAX_SKIPPED_ID_COUNT: usize = 256;

fn create_allowance(link_bytes_per_s: u64, (divisor, bundle_count): (u64, u64)) -> TokenBucket {
    TokenBucket::new(
        link_bytes_per_s / divisor,
        bundle_count * MAX_BUNDLE_BYTES as u64,
    )
}

#[derive(Debug)]
struct Subscriber {
    /// With the peer's salt.
    origins: BTreeSet<OriginHint>,
    skipped_ids: VecDeque<ShortId>,
    is_paused: bool,
    allowance: TokenBucket,
}

#[derive(Debug)]
pub(in crate::diffusion) struct Subscribers {
    link_bytes_per_s: u64,
    peers: BTreeMap<PeerIndex, Subscriber>,
    /// With this node's salt.
    origin_allowances: BTreeMap<OriginHint, TokenBucket>,
    pub pushed_bundle_count: u64,
}

impl Subscribers {
    pub fn new(link_bytes_per_s: u64) -> Self {
        Self {
            link_bytes_per_s,
            peers: BTreeMap::new(),
            origin_allowances: BTreeMap::new(),
            pushed_bundle_count: 0,
        }
    }

    pub fn apply_change(&mut self, peer: PeerIndex, change: SubscriptionChange) {
        let subscriber = self.peers.entry(peer).or_insert_with(|| Subscriber {
            origins: BTreeSet::new(),
            skipped_ids: VecDeque::new(),
            is_paused: false,
            allowance: create_allowance(self.link_bytes_per_s, SUBSCRIBER_LIMITS),
        });
        subscriber.is_paused = change.is_paused.unwrap_or(subscriber.is_paused);
        for origin in &change.removed_origins {
            subscriber.origins.remove(origin);
        }
        subscriber.origins.extend(change.added_origins);
        for id in change.skipped_ids {
            subscriber.skipped_ids.truncate(MAX_SKIPPED_ID_COUNT - 1);
            subscriber.skipped_ids.push_front(id);
        }
    }

    pub fn remove_peer(&mut self, peer: PeerIndex) {
        self.peers.remove(&peer);
    }

    /// Charges a new `bundle` to its origin's rate. Returns whether it may be pushed.
    pub fn admit_bundle(&mut self, now: Timestamp, origins: &Origins, bundle: &Bundle) -> bool {
        let offer = BundleOffer::new(bundle, origins.salt());
        let allowance = (self.origin_allowances.entry(offer.origin()))
            .or_insert_with(|| create_allowance(self.link_bytes_per_s, ORIGIN_LIMITS));
        allowance.take(now, bundle.size().into());
        // It is remembered for 12 s, because an overload releases in bursts.
        allowance.limit_debt(self.link_bytes_per_s / 2);
        self.may_push(now, origins, offer)
    }

    /// Returns whether the origin of `offer` is neither busy nor near its share.
    pub fn may_push(&mut self, now: Timestamp, origins: &Origins, offer: BundleOffer) -> bool {
        (self.origin_allowances.get_mut(&offer.origin()))
            .is_none_or(|allowance| allowance.has_tokens(now))
            && (origins.get_rank(offer)).is_some_and(|rank| rank <= MAX_PUSHED_RANK)
    }

    /// Pushes `bundle` to the subscribers outside `holders`, and returns those that it was sent to.
    pub fn push_bundle(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        bundle: &Bundle,
        holders: PeerSet,
        priority: Priority,
    ) -> PeerSet {
        let (now, id) = (effects.now, ShortId::from(bundle.hash()));
        let mut targets = PeerSet::default();
        for (&index, subscriber) in &mut self.peers {
            let is_subscribed =
                |salt| (subscriber.origins).contains(&OriginHint::new(bundle.origin(), salt));
            if holders.contains(index)
                || subscriber.is_paused
                || !mesh[index].salt.is_some_and(is_subscribed)
            {
                continue;
            }
            // The node's own bundles overtake the unreferenced ones that it relays.
            let has_short_queue = mesh.get_uplink_queue_delay() <= MAX_QUEUE_DELAY
                || priority < Priority::Unreferenced && !mesh.is_uplink_full();
            if has_short_queue
                && !subscriber.skipped_ids.contains(&id)
                && subscriber.allowance.try_take(now, bundle.size().into())
                && mesh.try_send_reply(
                    effects,
                    index,
                    priority,
                    DiffusionMessage::from_bundle(bundle),
                )
            {
                targets.insert(index);
            } else {
                // The subscriber waits for the offer.
                mesh[index].inventory_sent_at = Timestamp::default();
            }
        }
        self.pushed_bundle_count += u64::from(targets.len());
        targets
    }
}
