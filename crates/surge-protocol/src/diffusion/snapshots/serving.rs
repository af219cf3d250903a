//! Creates a snapshot when a peer asks for one, and sends its parts.

use std::time::Duration;

use bytes::Bytes;
use surge_core::{ChainPoint, JobPriority, PeerId, Priority, cost};
use surge_crypto::codec;
use surge_ledger::OutputReference;

use super::contents::{Creation, Part};
use super::{PartKey, Snapshot, SnapshotJobResult, SnapshotMessage};
use crate::diffusion::{Diffusion, DiffusionMessage, server::send_replies};
use crate::requests::PeerIndex;
use crate::{Effects, Job};

/// A query for another block replaces a snapshot of this age even while peers request its parts, so
/// that no peer can pin an old one.
const MAX_SNAPSHOT_AGE: Duration = Duration::from_secs(90);
/// That age grows by this multiple of its link time.
const DOWNLOAD_TIME_FACTOR: u32 = 3;

impl Diffusion {
    /// Returns whether the node's own bundles must leave most of the uplink to peers that catch up,
    /// or to its queue. Bundles that wait there are sent again, which lengthens it further.
    pub fn is_release_throttled(&self, effects: &Effects) -> bool {
        self.scheduler.mesh.throttle.is_active(effects.now) || self.scheduler.mesh.is_uplink_full()
    }

    pub(super) fn offer_snapshot(
        &mut self,
        effects: &mut Effects,
        peer: PeerIndex,
        point: ChainPoint,
    ) {
        let (link_time, idle_timeout) = (
            self.estimate_snapshot_link_time(),
            self.compute_idle_timeout(),
        );
        let (now, exchange) = (effects.now, &mut self.snapshots);
        if !self.scheduler.mesh[peer].segment_allowance.try_take(now, 1) {
            return;
        }
        exchange.use_time = now;
        let is_unused = exchange.request_time + idle_timeout <= now;
        let is_old =
            exchange.start_time + MAX_SNAPSHOT_AGE + link_time * DOWNLOAD_TIME_FACTOR <= now;
        let is_replaceable = exchange.download.is_none() && (is_unused || is_old);
        exchange
            .snapshot
            .take_if(|snapshot| is_replaceable && snapshot.descriptor.block != point);
        if let Some(snapshot) = &exchange.snapshot {
            let offer = DiffusionMessage::Snapshot(snapshot.create_offer());
            let mesh = &mut self.scheduler.mesh;
            mesh.try_send_reply(effects, peer, Priority::Committed, offer);
            return;
        }
        // A snapshot flattens its block's state, and each newer block would keep that copy for long.
        // No checkpoint is that shallow.
        let block = (self.view.get_block(point.height))
            .filter(|block| self.config.is_deep(block, self.view.tip().height))
            // An earlier release may have left outputs without their positions.
            .filter(|block| block.ledger.get_unpositioned_heights().is_empty());
        if let Some(block) = block.filter(|block| block.hash == point.hash && !exchange.is_creating)
        {
            (exchange.is_creating, exchange.start_time) = (true, now);
            let block = block.clone();
            spawn_creation_step(effects, point, Default::default(), || Creation::new(block));
        }
    }

    pub(super) fn continue_creation(
        &mut self,
        effects: &mut Effects,
        creation: Creation,
        snapshot: Option<Snapshot>,
    ) {
        let exchange = &mut self.snapshots;
        match snapshot {
            Some(snapshot) => {
                (exchange.is_creating, exchange.use_time) = (false, effects.now);
                exchange.request_time = effects.now;
                exchange.snapshot.get_or_insert(snapshot);
            }
            None if creation.is_too_large() => {
                tracing::warn!("the UTxO set is too large for a snapshot");
                exchange.is_creating = false;
            }
            None => spawn_creation_step(
                effects,
                (&*creation.block).into(),
                creation.next_start,
                || creation,
            ),
        }
    }

    pub(super) fn serve_part(
        &mut self,
        effects: &mut Effects,
        peer: PeerIndex,
        key: PartKey,
        fingerprints: Bytes,
    ) {
        let is_allowed = self.scheduler.mesh[peer]
            .segment_allowance
            .try_take(effects.now, 1);
        let snapshot = self.snapshots.snapshot.as_ref().filter(|_| is_allowed);
        let priority = match self.scheduler.mesh[peer].has_stake {
            true => JobPriority::Unreferenced,
            false => JobPriority::History,
        };
        let peer = self.scheduler.mesh[peer].id;
        let part = snapshot.and_then(|snapshot| snapshot.get_part(key));
        if part.is_some() {
            (self.snapshots.use_time, self.snapshots.request_time) = (effects.now, effects.now);
        }
        match part {
            None => self.send_part(effects, peer, key, None),
            Some(Part::Page(bytes)) => self.send_part(effects, peer, key, Some(bytes)),
            Some(Part::Chunk(list, chunk_key, outputs)) => {
                effects.spawn(Job::new(
                    "encode_chunk",
                    priority,
                    cost::PROCESS_CHUNK,
                    move |context| {
                        let read_staged = || {
                            chunk_key
                                .decode_chunk(&context.store.get_staged_chunk(&chunk_key).ok()??)
                        };
                        let bytes =
                            (outputs.map(|chunk| *chunk).or_else(read_staged)).map(|chunk| {
                                chunk
                                    .encode_difference(&fingerprints, &list.dictionary)
                                    .into()
                            });
                        SnapshotJobResult::PartEncoded(peer, key, bytes)
                    },
                ));
            }
        }
    }

    pub(super) fn send_part(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        key: PartKey,
        bytes: Option<Bytes>,
    ) {
        let reply =
            bytes.map(|bytes| DiffusionMessage::Snapshot(SnapshotMessage::Part(key, bytes)));
        send_replies(
            effects,
            &mut self.scheduler.mesh,
            peer,
            Priority::Certified,
            [(key.into(), reply)],
        );
    }
}

/// Spawns the job that hashes the chunks of `block` from `start` on. One job for a large state would
/// occupy its worker for many seconds.
fn spawn_creation_step(
    effects: &mut Effects,
    block: ChainPoint,
    start: OutputReference,
    get_creation: impl FnOnce() -> Creation + Send + 'static,
) {
    let job = Job::new(
        "create_snapshot",
        JobPriority::History,
        cost::CREATE_SNAPSHOT / 2,
        move |_| {
            let mut creation = get_creation();
            let snapshot = creation.advance().map(Box::new);
            SnapshotJobResult::CreationAdvanced(creation, snapshot)
        },
    );
    effects.spawn(job.with_key(&[&codec::encode(&(block, start))]));
}
