//! Creates a snapshot when a peer asks for one, and sends its parts.

use std::time::Duration;

use bytes::Bytes;

use super::{PartKey, Snapshot, SnapshotJobResult, SnapshotMessage, contents::Part};
use crate::ChainPoint;
use crate::diffusion::{Diffusion, DiffusionMessage, server::send_replies};
use crate::requests::PeerIndex;
use crate::{Effects, Job, JobPriority, PeerId, Priority, cost};

/// A query for another block replaces a snapshot of this age, so that no peer can pin an old one.
const MAX_SNAPSHOT_AGE: Duration = Duration::from_secs(90);

impl Diffusion {
    /// Returns whether the node's own bundles must leave most of the uplink to peers that catch up,
    /// or to its queue. Bundles that wait there are sent again, which lengthens it further.
    pub fn is_lending_uplink(&self, effects: &Effects) -> bool {
        self.scheduler.mesh.loan.is_active(effects.now) || self.scheduler.mesh.is_uplink_full()
    }

    pub(super) fn offer_snapshot(
        &mut self,
        effects: &mut Effects,
        peer: PeerIndex,
        point: ChainPoint,
    ) {
        let (now, exchange) = (effects.now, &mut self.snapshots);
        if !self.scheduler.mesh[peer].segment_allowance.try_take(now, 1) {
            return;
        }
        exchange.use_time = now;
        let is_replaceable =
            exchange.download.is_none() && exchange.start_time + MAX_SNAPSHOT_AGE <= now;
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
            .filter(|block| self.config.is_deep(block, self.view.tip().height));
        if let Some(block) = block.filter(|block| block.hash == point.hash && !exchange.is_creating)
        {
            (exchange.is_creating, exchange.start_time) = (true, now);
            let block = block.clone();
            let job = Job::new(
                "create_snapshot",
                JobPriority::History,
                cost::CREATE_SNAPSHOT,
                move |_| SnapshotJobResult::Created(Snapshot::from_block(&block)),
            );
            effects.spawn(job.with_key(&[point.hash.as_ref()]));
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
        match snapshot.and_then(|snapshot| {
            Some((snapshot.get_part(key)?.clone(), snapshot.dictionary.clone()))
        }) {
            None => self.send_part(effects, peer, key, None),
            Some((Part::Page(bytes), _)) => self.send_part(effects, peer, key, Some(bytes)),
            Some((Part::Chunk(chunk), dictionary)) => {
                effects.spawn(Job::new(
                    "encode_chunk",
                    priority,
                    cost::PROCESS_CHUNK,
                    move |_| {
                        SnapshotJobResult::PartEncoded(
                            peer,
                            key,
                            chunk.encode_difference(&fingerprints, &dictionary).into(),
                        )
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
