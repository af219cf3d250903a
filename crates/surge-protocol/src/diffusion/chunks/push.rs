//! Sends chunks without waiting for requests. `journal/block-relay.md` has the measurements.
//!
//! For its first hops almost no peer has a chunk, so the sender picks random peers. Later that would
//! mostly send duplicates, so the receiver decides: it divides the chunks of every body into
//! stripes, and subscribes to each stripe at two of the peers that have recently delivered first.
//!
//! Subscriptions follow past behaviour. Peers that relay promptly and then all withhold one block
//! delay it more than steady withholding does.

use std::cmp::Reverse;

use surge_core::{ObjectKey, Priority};

use super::transfer::{Restoration, Transfer};
use crate::requests::{Mesh, Peer, PeerIndex, PeerSet};
use crate::{
    Effects,
    diffusion::{DiffusionMessage, SAMPLE_PEER_COUNT},
};

/// Most hops beyond the producer's peers over which a chunk is pushed to random peers.
const MAX_PUSH_HOP_COUNT: u8 = 3;
/// Random peers to which each node after the producer pushes a chunk of a body.
const BODY_FANOUT: usize = 4;
/// A manifest has until its vote, so it is pushed only as far as almost no copy is a duplicate.
const MANIFEST_FANOUT: usize = 2;
/// One target is the farthest of this many, so that each chunk soon reaches every region.
const FAR_SAMPLE_COUNT: usize = 8;
/// A chunk belongs to the stripe of its index modulo this.
const STRIPE_COUNT: u16 = 16;
/// Least and most peers among which a node divides its subscriptions.
const PARENT_COUNTS: (usize, usize) = (4, 6);

impl Transfer {
    /// Pushes every chunk of an object that this node has created. Returns the number of copies.
    pub fn push_object(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        pool_count: usize,
    ) -> usize {
        // The last hop sends at most this many copies of a chunk. More would mostly be duplicates.
        let max_copy_count = match self.key {
            ObjectKey::Body(_) => pool_count,
            _ => pool_count / 3,
        };
        let (fanout, first_fanout) = (self.get_fanout(), self.get_fanout().min(SAMPLE_PEER_COUNT));
        let hop_count = (max_copy_count / first_fanout).max(1).ilog(fanout) as u8;
        let mut copies = Vec::new();
        for index in (0..=u16::MAX).take(self.chunks.len()) {
            let targets = self.select_targets(effects, mesh, index, first_fanout);
            copies.extend((0..).zip(targets).map(|(round, peer)| (round, index, peer)));
        }
        // Every chunk leaves once before any leaves twice.
        copies.sort_unstable();
        if let Some(outline) = &self.outline {
            // Peers restore the older half of the body, and parity replaces any chunk that they lack.
            copies.sort_by_cached_key(|&(round, index, _)| {
                let is_restorable = usize::from(index) < self.chunks.len() / 2
                    && outline.covers_chunk(self.body_bytes, index.into());
                (is_restorable, round, Reverse(index))
            });
        }
        for &(_, index, peer) in &copies {
            self.push_copy(
                effects,
                mesh,
                peer,
                index,
                hop_count.min(MAX_PUSH_HOP_COUNT),
            );
        }
        copies.len()
    }

    /// Passes on a chunk that has just arrived with `push_hop_count`, or has been recovered.
    pub fn push_chunk(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        index: u16,
        push_hop_count: u8,
        is_new_body: bool,
    ) {
        let remaining_count = push_hop_count.min(MAX_PUSH_HOP_COUNT).saturating_sub(1);
        if push_hop_count > 0 || is_new_body && self.is_flooded() {
            for peer in self.select_targets(effects, mesh, index, self.get_fanout()) {
                self.push_copy(effects, mesh, peer, index, remaining_count);
            }
        }
        if is_new_body {
            self.push_to_subscribers(effects, mesh, mesh.members(), index, remaining_count);
        }
    }

    /// Passes on the random push of a chunk that this node had already restored. Near peers have
    /// probably done the same, but other regions may lack its bundles.
    pub fn continue_push(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        index: u16,
        push_hop_count: u8,
    ) {
        if let Some(chunk) = self.chunks.get_mut(usize::from(index))
            && self.outline.is_some()
            && chunk.sender.is_none()
            && push_hop_count > 0
            && !std::mem::replace(&mut chunk.is_push_continued, true)
        {
            let candidates = mesh.members() & !chunk.holders;
            let targets = mesh.shuffle_push_targets(effects, candidates, Peer::relays_chunks);
            let sample = targets.into_iter().take(FAR_SAMPLE_COUNT);
            if let Some(peer) = sample.max_by_key(|&peer| mesh[peer].round_trip_time) {
                let remaining_count = push_hop_count.min(MAX_PUSH_HOP_COUNT) - 1;
                self.push_copy(effects, mesh, peer, index, remaining_count);
            }
        }
    }

    /// Pushes a chunk to those of `peers` that have subscribed to its stripe and lack it.
    pub fn push_to_subscribers(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        peers: PeerSet,
        index: u16,
        push_hop_count: u8,
    ) {
        for peer in (peers & !self.chunks[usize::from(index)].informed).iter() {
            if mesh[peer].served_stripes >> (index % STRIPE_COUNT) & 1 == 1
                && let Some(message) =
                    self.prepare_chunk(effects, mesh, peer, index, push_hop_count)
                && !mesh.try_send_reply(effects, peer, Priority::Block, message)
            {
                self.chunks[usize::from(index)].informed.remove(peer);
            }
        }
    }

    fn get_fanout(&self) -> usize {
        match self.key {
            ObjectKey::Body(_) => BODY_FANOUT,
            _ => MANIFEST_FANOUT,
        }
    }

    /// A body of one chunk is pushed to every peer, like its header.
    fn is_flooded(&self) -> bool {
        matches!(self.key, ObjectKey::Body(_)) && self.chunks.len() == 1
    }

    /// Returns `fanout` random peers that lack a chunk, one of them far.
    fn select_targets(
        &self,
        effects: &mut Effects,
        mesh: &Mesh,
        index: u16,
        fanout: usize,
    ) -> Vec<PeerIndex> {
        let candidates = mesh.members() & !self.chunks[usize::from(index)].informed;
        let mut targets = mesh.shuffle_push_targets(effects, candidates, Peer::relays_chunks);
        if self.is_flooded() {
            return targets;
        }
        let sample_count = targets.len().min(FAR_SAMPLE_COUNT);
        targets[..sample_count].sort_by_key(|&peer| mesh[peer].round_trip_time);
        targets.rotate_left(sample_count.saturating_sub(1));
        targets.truncate(fanout);
        targets
    }

    fn push_copy(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        peer: PeerIndex,
        index: u16,
        push_hop_count: u8,
    ) {
        let priority = match self.key {
            ObjectKey::Body(_) => Priority::Block,
            _ => Priority::Uncertified,
        };
        if let Some(message) = self.prepare_chunk(effects, mesh, peer, index, push_hop_count) {
            mesh.send_data(effects, peer, priority, message);
            self.record_pushed_copy(peer, index);
        }
    }

    /// Scores the peers by their part in this complete body, and subscribes at the best ones.
    pub fn update_subscriptions(&self, effects: &mut Effects, mesh: &mut Mesh) {
        if self.is_flooded() || self.chunks.iter().all(|chunk| chunk.sender.is_none()) {
            return;
        }
        // A partly restored body needs too few chunks for every parent to deliver one.
        let used_stripes = match self
            .chunks
            .iter()
            .any(|chunk| chunk.restoration == Restoration::Succeeded)
        {
            true => 0,
            false => u16::MAX >> usize::from(STRIPE_COUNT).saturating_sub(self.chunks.len()),
        };
        for index in mesh.members().iter() {
            // The limit keeps one lucky position next to a producer from outweighing many blocks.
            let delivered = self
                .chunks
                .iter()
                .filter(|chunk| chunk.sender == Some(index));
            let peer = &mut mesh[index];
            let reward = match delivered.take(2).count() as i32 {
                0 if (peer.subscribed_stripes & used_stripes).count_ones() > 1 => -128,
                chunk_count => 256 * chunk_count,
            };
            peer.relay_score += reward - peer.relay_score / 8;
        }
        subscribe_to_stripes(effects, mesh);
    }
}

/// Gives each stripe one parent from the better half of the parents and one from the other half.
pub(in crate::diffusion) fn subscribe_to_stripes(effects: &mut Effects, mesh: &mut Mesh) {
    let mut peers = Vec::from_iter(mesh.members().iter());
    peers.sort_by_key(|&peer| {
        (
            Reverse(mesh[peer].relay_score),
            !mesh[peer].relays_chunks(effects.now),
            mesh[peer].round_trip_time,
        )
    });
    let proven_count = peers.partition_point(|&peer| mesh[peer].relay_score > 0);
    let parent_count = proven_count
        .clamp(PARENT_COUNTS.0, PARENT_COUNTS.1)
        .min(peers.len());
    let mut masks = vec![0; peers.len()];
    for half in masks[..parent_count].chunks_mut(parent_count.div_ceil(2).max(1)) {
        for stripe in 0..usize::from(STRIPE_COUNT) {
            half[stripe % half.len()] |= 1 << stripe;
        }
    }
    for (peer, mask) in peers.into_iter().zip(masks) {
        if std::mem::replace(&mut mesh[peer].subscribed_stripes, mask) != mask {
            mesh.send_control(effects, peer, DiffusionMessage::SubscribeToStripes(mask));
        }
    }
}
