//! Answers bundle requests from memory or from disk.

use surge_consensus::{Bundle, BundleHash};

use super::{
    Diffusion, DiffusionJobResult, DiffusionMessage, ShortId,
    peer::{MAX_PENDING_REQUESTS, PeerIndex},
};
use crate::{Effects, Job, JobClass, Object, ObjectKey, PeerId, Priority, Store, cost};

/// Charged to a peer's overhead allowance for each disk read that finds nothing.
pub(super) const FAILED_READ_CHARGE_BYTES: u64 = 128;

pub(super) fn read_bundle(store: &dyn Store, hash: BundleHash) -> Option<Bundle> {
    match store.get_object(&ObjectKey::Bundle(hash))? {
        Object::Bundle(bundle) => Some(bundle),
        _ => None,
    }
}

impl Diffusion {
    pub(super) fn serve_by_id(&mut self, effects: &mut Effects, peer: PeerIndex, ids: &[ShortId]) {
        let find_bundle = |&id| {
            (
                id,
                self.cache
                    .get_by_id(id)
                    .map(|verified| verified.bundle.clone()),
            )
        };
        let replies = ids
            .iter()
            .take(MAX_PENDING_REQUESTS)
            .map(find_bundle)
            .collect();
        self.send_bundles(effects, peer, Priority::Loose, replies);
    }

    pub(super) fn serve_by_hash(
        &mut self,
        effects: &mut Effects,
        peer: PeerIndex,
        priority: Priority,
        hashes: &[BundleHash],
    ) {
        let priority = priority.max(Priority::Committed);
        let (mut replies, mut uncached) = (Vec::new(), Vec::new());
        for &hash in hashes.iter().take(MAX_PENDING_REQUESTS) {
            let cached = self
                .cache
                .get_by_hash(hash)
                .map(|verified| verified.bundle.clone());
            if cached.is_none() && self.mesh[peer].pending_read_count < MAX_PENDING_REQUESTS {
                self.mesh[peer].pending_read_count += 1;
                uncached.push(hash);
            } else {
                replies.push((hash.into(), cached));
            }
        }
        self.send_bundles(effects, peer, priority, replies);
        if uncached.is_empty() {
            return;
        }
        let peer = self.mesh[peer].id;
        let class = if priority == Priority::History {
            JobClass::Background
        } else {
            JobClass::Lane
        };
        effects.spawn(Job::new(
            "serve_bundles",
            class,
            cost::READ_RECORD * uncached.len() as u32,
            move |context| {
                let replies = uncached
                    .into_iter()
                    .map(|hash| (hash.into(), read_bundle(context.store, hash)))
                    .collect();
                DiffusionJobResult::BundlesReadForPeer {
                    peer,
                    priority,
                    replies,
                }
            },
        ));
    }

    pub(super) fn finish_serving(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        priority: Priority,
        replies: Vec<(ShortId, Option<Bundle>)>,
    ) {
        let Some(peer) = self.mesh.find_peer(peer) else {
            return;
        };
        self.mesh[peer].pending_read_count -= replies.len();
        let failure_count = replies
            .iter()
            .filter(|(_, bundle)| bundle.is_none())
            .count() as u64;
        self.mesh
            .record_overhead(effects.now, peer, failure_count * FAILED_READ_CHARGE_BYTES);
        self.send_bundles(effects, peer, priority, replies);
    }

    fn send_bundles(
        &mut self,
        effects: &mut Effects,
        peer: PeerIndex,
        priority: Priority,
        replies: Vec<(ShortId, Option<Bundle>)>,
    ) {
        let replies = replies
            .into_iter()
            .map(|(id, bundle)| (id, bundle.map(DiffusionMessage::Bundle)));
        self.send_replies(effects, self.mesh[peer].id, priority, replies);
    }

    /// Sends each reply that fits the peer's share of the uplink, and refuses the other requests.
    pub(super) fn send_replies(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        priority: Priority,
        replies: impl IntoIterator<Item = (ShortId, Option<DiffusionMessage>)>,
    ) {
        let Some(peer) = self.mesh.find_peer(peer) else {
            return;
        };
        let get_size = |reply: &DiffusionMessage| match reply {
            DiffusionMessage::Bundle(bundle) => bundle.size().into(),
            other => minicbor::len(other) as u64,
        };
        let mut unavailable = Vec::new();
        for (id, reply) in replies {
            if let Some(reply) = reply
                && let Some(priority) =
                    self.mesh
                        .admit_request(effects.now, peer, priority, get_size(&reply))
            {
                self.mesh.send_data(effects, peer, priority, reply);
            } else {
                unavailable.push(id);
            }
        }
        if !unavailable.is_empty() {
            self.mesh.send_control(
                effects,
                peer,
                DiffusionMessage::BundlesUnavailable(unavailable),
            );
        }
    }
}
