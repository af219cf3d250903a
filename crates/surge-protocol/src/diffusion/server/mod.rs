//! Answers requests for bundles and write set segments, from memory or from disk.

mod segment_cache;

use bytes::Bytes;
use surge_consensus::{Bundle, BundleHash};
use surge_core::{JobPriority, Object, ObjectKey, PeerId, Priority, Store, cost};
use surge_ledger::{WriteSetForm, encode_write_set, restore_transaction};

use self::segment_cache::SegmentCache;
use super::{
    DiffusionJobResult, DiffusionMessage, SegmentKey, ShortId, StringRequest,
    downloader::Downloader,
};
use crate::requests::{MAX_PENDING_REQUESTS, Mesh, PeerIndex};
use crate::{Effects, Job, JobContext};

/// Charged to a peer's overhead allowance for each disk read that finds nothing.
pub(super) const FAILED_READ_CHARGE_BYTES: u64 = 128;

/// The id of a request, and its answer unless the node lacks the item.
pub(super) type Reply = (ShortId, Option<DiffusionMessage>);

/// The replies that a job has read from disk.
#[derive(Clone, Debug)]
pub struct StoredReplies {
    peer: PeerId,
    priority: Priority,
    replies: Vec<Reply>,
}

/// A request of a peer.
pub(super) enum PeerRequest {
    BundlesById(Vec<ShortId>),
    BundlesByHash(Vec<BundleHash>),
    Strings(StringRequest),
    Segment(SegmentKey, WriteSetForm),
}

#[derive(Debug, Default)]
pub(super) struct RequestServer {
    pub segment_cache: SegmentCache,
}

impl RequestServer {
    pub fn handle_request(
        &self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        downloader: &Downloader,
        index: PeerIndex,
        priority: Priority,
        request: PeerRequest,
    ) {
        let (peer, priority) = (mesh[index].id, priority.max(Priority::Committed));
        let job_priority = if priority == Priority::History || !mesh[index].has_stake {
            JobPriority::History
        } else {
            JobPriority::Unreferenced
        };
        let create_result = move |replies| {
            DiffusionJobResult::RepliesRead(StoredReplies {
                peer,
                priority,
                replies,
            })
        };
        // No dictionary has the strings of old bundles.
        let create_message = move |bundle: &Bundle| match priority {
            Priority::History => DiffusionMessage::Bundle(bundle.clone()),
            _ => DiffusionMessage::from_bundle(bundle),
        };
        let mut replies = Vec::new();
        match request {
            PeerRequest::BundlesById(ids) => {
                for id in ids.into_iter().take(MAX_PENDING_REQUESTS) {
                    let cached = downloader.cache.get_by_id(id);
                    replies.push((id, cached.map(|verified| create_message(&verified.bundle))));
                }
            }
            PeerRequest::BundlesByHash(hashes) => {
                let mut uncached = Vec::new();
                for hash in hashes.into_iter().take(MAX_PENDING_REQUESTS) {
                    let cached = downloader.cache.get_by_hash(hash);
                    if cached.is_none() && mesh[index].try_begin_read() {
                        uncached.push(hash);
                    } else {
                        replies.push((
                            hash.into(),
                            cached.map(|verified| create_message(&verified.bundle)),
                        ));
                    }
                }
                if !uncached.is_empty() {
                    let cost = cost::READ_RECORD * uncached.len() as u32;
                    effects.spawn(Job::new(
                        "serve_bundles",
                        job_priority,
                        cost,
                        move |context| {
                            let read_reply = |hash: BundleHash| {
                                (
                                    hash.into(),
                                    read_bundle(context.store, hash)
                                        .as_ref()
                                        .map(create_message),
                                )
                            };
                            create_result(uncached.into_iter().map(read_reply).collect())
                        },
                    ));
                }
            }
            PeerRequest::Strings(request) => {
                let cached = downloader.cache.find_body_source(request.id);
                let stored_hash = request
                    .hash
                    .filter(|_| cached.is_none() && mesh[index].try_begin_read());
                if let Some(hash) = stored_hash {
                    let read_reply = move |context: &JobContext| {
                        let reply = read_bundle(context.store, hash)
                            .map(|bundle| request.create_reply(&bundle));
                        create_result(vec![(request.id, reply)])
                    };
                    effects.spawn(Job::new(
                        "serve_bundles",
                        job_priority,
                        cost::READ_RECORD,
                        read_reply,
                    ));
                } else {
                    replies.push((
                        request.id,
                        cached.map(|bundle| request.create_reply(&bundle)),
                    ));
                }
            }
            PeerRequest::Segment(key, form) => {
                let create_reply = move |bytes: Option<Bytes>| {
                    (
                        key.into(),
                        bytes.map(|bytes| DiffusionMessage::Segment { key, form, bytes }),
                    )
                };
                let cached = self
                    .segment_cache
                    .get_segment(&key)
                    .filter(|_| form == WriteSetForm::Compact);
                if cached.is_none()
                    && !downloader.uses_write_set(key.eb)
                    && mesh[index].segment_allowance.try_take(effects.now, 1)
                    && mesh[index].try_begin_read()
                {
                    effects.spawn(Job::new(
                        "serve_write_set",
                        job_priority,
                        cost::ENCODE_SEGMENT,
                        move |context| {
                            create_result(vec![create_reply(compute_segment(
                                context.store,
                                key,
                                form,
                            ))])
                        },
                    ));
                } else {
                    replies.push(create_reply(cached));
                }
            }
        }
        send_replies(effects, mesh, peer, priority, replies);
    }
}

impl StoredReplies {
    pub(super) fn send(self, effects: &mut Effects, mesh: &mut Mesh) {
        let Some(index) = mesh.find_peer(self.peer) else {
            return;
        };
        mesh[index].pending_read_count -= self.replies.len();
        let failures = self.replies.iter().filter(|(_, reply)| reply.is_none());
        mesh.record_overhead(
            effects.now,
            index,
            failures.count() as u64 * FAILED_READ_CHARGE_BYTES,
        );
        send_replies(effects, mesh, self.peer, self.priority, self.replies);
    }
}

/// Sends each reply that fits the peer's share of the uplink, and refuses the other requests.
pub(super) fn send_replies(
    effects: &mut Effects,
    mesh: &mut Mesh,
    peer: PeerId,
    priority: Priority,
    replies: impl IntoIterator<Item = Reply>,
) {
    let Some(peer) = mesh.find_peer(peer) else {
        return;
    };
    let mut unavailable = Vec::new();
    for (id, reply) in replies {
        if !reply.is_some_and(|reply| mesh.try_send_reply(effects, peer, priority, reply)) {
            unavailable.push(id);
        }
    }
    if !unavailable.is_empty() {
        mesh.send_control(
            effects,
            peer,
            DiffusionMessage::BundlesUnavailable(unavailable),
        );
    }
}

fn read_bundle(store: &dyn Store, hash: BundleHash) -> Option<Bundle> {
    match store.get_object(&ObjectKey::Bundle(hash)).ok()?? {
        Object::Bundle(bundle) => Some(bundle),
        _ => None,
    }
}

fn compute_segment(store: &dyn Store, key: SegmentKey, form: WriteSetForm) -> Option<Bytes> {
    let Object::Manifest(manifest) = store.get_object(&ObjectKey::Manifest(key.eb)).ok()?? else {
        return None;
    };
    let mut transactions = Vec::new();
    for entry in manifest.iter_segments().nth(key.index.into())? {
        let bundle = read_bundle(store, entry.bundle)?;
        // The declared sizes bound the work for a segment, and this manifest may be invalid.
        if bundle.size() != entry.bundle_bytes {
            return None;
        }
        for bytes in entry.select_from(bundle.transactions()) {
            transactions.push(restore_transaction(bytes).ok()?);
        }
    }
    Some(encode_write_set(transactions.iter().map(AsRef::as_ref), form).into())
}
