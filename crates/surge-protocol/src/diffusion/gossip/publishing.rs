//! Gets this node's own bundles into the mesh with as few uploads as its load requires.
//!
//! A gateway that takes the whole surge can upload each bundle only once, so an origin pushes a
//! bundle instead of offering it. An offer from a third node shows that the bundle is spreading.

use std::{collections::BTreeMap, time::Duration};

use surge_consensus::{Bundle, Timestamp};
use surge_core::{Priority, TokenBucket};
use surge_crypto::ed25519;

use super::queue_offers;
use crate::Effects;
use crate::diffusion::{DiffusionMessage, SAMPLE_PEER_COUNT, ShortId};
use crate::requests::{Mesh, Peer, PeerIndex, PeerSet, SPECULATIVE_LINK_SHARE, create_allowance};

/// More than one copy is pushed only while all pushes use less than this share of the uplink.
const PUSH_LINK_DIVISOR: u64 = 2;

/// Returns the time after its upload within which a pushed bundle reaches the origin's other peers.
fn get_spread_timeout(effects: &Effects) -> Duration {
    effects.request_timeout * 3 / 2
}

#[derive(Debug)]
struct PushedBundle {
    bundle: Bundle,
    targets: PeerSet,
    /// Peers outside `targets` that have offered the bundle.
    holders: PeerSet,
    due_at: Timestamp,
    /// Spread timeouts until the bundle is offered to all peers. A busy origin pushes one copy in each.
    remaining_wait_count: usize,
}

impl PushedBundle {
    /// Pushes the bundle to the better of two random peers that have not been sent it. A peer that
    /// catches up gets none, because the whole surge would leave no downlink for what it has missed.
    fn push_copy(&mut self, effects: &mut Effects, mesh: &mut Mesh) {
        let peers = (mesh.members() & !self.targets).iter();
        let peers = peers.filter(|&peer| !mesh[peer].is_catching_up).collect();
        let candidates = mesh.shuffle_push_targets(effects, peers, Peer::is_reliable);
        let sample = candidates.into_iter().take(2);
        if let Some(peer) = sample.min_by_key(|&peer| mesh[peer].queue_delay) {
            mesh.send_data(
                effects,
                peer,
                Priority::Uncertified,
                DiffusionMessage::from_bundle(&self.bundle),
            );
            self.targets.insert(peer);
        }
    }
}

#[derive(Debug)]
pub(in crate::diffusion) struct Publisher {
    /// The key of this node's bundles, once it has published one.
    pub origin: Option<ed25519::PublicKey>,
    pushed: BTreeMap<ShortId, PushedBundle>,
    push_allowance: TokenBucket,
    retry_allowance: TokenBucket,
}

impl Publisher {
    pub fn new(link_bytes_per_s: u64) -> Self {
        Self {
            origin: None,
            pushed: BTreeMap::new(),
            push_allowance: TokenBucket::new(
                link_bytes_per_s / PUSH_LINK_DIVISOR,
                link_bytes_per_s / 12,
            ),
            retry_allowance: create_allowance(link_bytes_per_s, SPECULATIVE_LINK_SHARE),
        }
    }

    pub fn record_offer(&mut self, peer: PeerIndex, id: ShortId) {
        if let Some(pushed) = self.pushed.get_mut(&id) {
            pushed.holders |= PeerSet::from_index(peer) & !pushed.targets;
        }
    }

    pub fn remove_peer(&mut self, peer: PeerIndex) {
        for pushed in self.pushed.values_mut() {
            pushed.targets.remove(peer);
            pushed.holders.remove(peer);
        }
    }

    /// Pushes a bundle that this node has sealed to random peers, and returns those.
    pub fn push_bundle(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        bundle: &Bundle,
    ) -> PeerSet {
        let allowance = &mut self.push_allowance;
        let mut copy_count = 0;
        let max_count = if mesh.throttle.is_active(effects.now) {
            1
        } else {
            SAMPLE_PEER_COUNT
        };
        while copy_count == 0 || copy_count < max_count && allowance.has_tokens(effects.now) {
            allowance.take(effects.now, bundle.size().into());
            copy_count += 1;
        }
        // This excess is remembered across pauses in the load.
        allowance.limit_debt(effects.limits.base.link_bytes_per_s);
        let mut pushed = PushedBundle {
            bundle: bundle.clone(),
            targets: PeerSet::default(),
            holders: PeerSet::default(),
            due_at: effects.now + mesh.get_uplink_queue_delay() + get_spread_timeout(effects),
            remaining_wait_count: if copy_count == 1 {
                SAMPLE_PEER_COUNT
            } else {
                1
            },
        };
        (0..copy_count).for_each(|_| pushed.push_copy(effects, mesh));
        // A node without peers offers the bundle when one subscribes.
        let targets = pushed.targets;
        if targets.is_empty() {
            queue_offers(mesh, bundle, PeerSet::default());
        } else {
            self.pushed.insert(bundle.hash().into(), pushed);
        }
        targets
    }

    /// Pushes again, or offers, the bundles that have not spread in time.
    pub fn follow_up_pushes(&mut self, effects: &mut Effects, mesh: &mut Mesh) {
        let now = effects.now;
        let due: Vec<_> = self
            .pushed
            .extract_if(.., |_, pushed| pushed.due_at <= now)
            .collect();
        for (id, mut pushed) in due {
            // With more holders than pushes could reach, the bundle no longer depends on its origin.
            if pushed.holders.len() as usize > SAMPLE_PEER_COUNT {
                continue;
            }
            pushed.remaining_wait_count -= 1;
            if pushed.remaining_wait_count == 0 {
                queue_offers(mesh, &pushed.bundle, pushed.holders);
                continue;
            }
            if pushed.holders.is_empty()
                && self
                    .retry_allowance
                    .try_take(now, pushed.bundle.size().into())
            {
                pushed
                    .targets
                    .iter()
                    .for_each(|peer| mesh[peer].score.start_stall_penalty(now));
                pushed.push_copy(effects, mesh);
            }
            pushed.due_at = now + get_spread_timeout(effects);
            self.pushed.insert(id, pushed);
        }
    }
}
