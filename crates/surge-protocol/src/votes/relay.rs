//! Passes the verified votes on one subject on: toward the root of each tree, and to further peers.

use std::collections::BTreeMap;

use surge_consensus::{Bitmap, SeatIndex, Vote, VoteSubject};
use surge_core::{PeerId, Priority, WireVersion};

use super::peer_set::PeerSet;
use super::spreading::SPREAD_PEER_COUNT;
use super::tally::Tally;
use super::trees::{TREE_COUNT, Upstreams};
use super::{MAX_VOTES_PER_MESSAGE, VoteMessage};
use crate::Effects;

/// Votes that one peer may spread: its own, and those of the pools whose relay it is. Each takes
/// every tree, so without a limit a peer could make this node send three times what it received.
const MAX_SPREAD_VOTES_PER_PEER: usize = 8;

/// The seats whose votes go to one destination. Each is sent once, when its vote is verified.
#[derive(Debug)]
struct SeatQueue {
    added_seats: Bitmap,
    unsent_seats: Vec<SeatIndex>,
}

impl SeatQueue {
    fn new(seat_count: usize) -> Self {
        Self {
            added_seats: Bitmap::new(seat_count),
            unsent_seats: Vec::new(),
        }
    }

    fn add_votes(&mut self, votes: &[Vote]) {
        for vote in votes {
            let seat = vote.seat.into();
            if seat < self.added_seats.len() && !self.added_seats.contains(seat) {
                self.added_seats.set(seat);
                self.unsent_seats.push(vote.seat);
            }
        }
    }

    fn take_verified(&mut self, tally: &Tally) -> Vec<Vote> {
        (self.unsent_seats)
            .extract_if(.., |seat| tally.verified_seats().contains((*seat).into()))
            .filter_map(|seat| tally.get_verified(seat))
            .collect()
    }
}

#[derive(Debug)]
pub(super) struct Relay {
    subject: VoteSubject,
    pub upstreams: Upstreams,
    tree_queues: [SeatQueue; TREE_COUNT],
    /// The votes of this node's producers, which have too few peers to spread them.
    producer_queue: SeatQueue,
    spread_counts: BTreeMap<PeerId, usize>,
}

impl Relay {
    pub fn new(subject: VoteSubject, seat_count: usize) -> Self {
        Self {
            subject,
            upstreams: Upstreams::default(),
            tree_queues: std::array::from_fn(|_| SeatQueue::new(seat_count)),
            producer_queue: SeatQueue::new(seat_count),
            spread_counts: BTreeMap::new(),
        }
    }

    /// Queues `votes` for the tree at `tree_index`, if that exists.
    pub fn add_to_tree(&mut self, tree_index: u8, votes: &[Vote]) {
        if let Some(queue) = self.tree_queues.get_mut(usize::from(tree_index)) {
            queue.add_votes(votes);
        }
    }

    pub fn add_to_every_tree(&mut self, votes: &[Vote]) {
        (self.tree_queues.iter_mut()).for_each(|queue| queue.add_votes(votes));
    }

    /// Queues the `votes` that `peer` has spread. Those of an own producer are spread further.
    pub fn add_spread_votes(&mut self, peer: PeerId, is_own_producer: bool, votes: &[Vote]) {
        let count = self.spread_counts.entry(peer).or_default();
        if is_own_producer && *count == 0 {
            self.producer_queue.add_votes(&votes[..votes.len().min(1)]);
        }
        *count = count.saturating_add(votes.len());
        if *count <= MAX_SPREAD_VOTES_PER_PEER {
            self.add_to_every_tree(votes);
        }
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.spread_counts.remove(&peer);
        for upstream in &mut self.upstreams {
            upstream.take_if(|upstream| *upstream == peer);
        }
    }

    /// Sends the queued votes that `tally` has verified.
    pub fn send_votes(&mut self, effects: &mut Effects, peers: &PeerSet, tally: &Tally) {
        for ((queue, upstream), index) in self.tree_queues.iter_mut().zip(self.upstreams).zip(0..) {
            if let Some(peer) = upstream {
                let votes = queue.take_verified(tally);
                send_routed_votes(effects, peer, self.subject, &votes, Some(index));
            }
        }
        let votes = self.producer_queue.take_verified(tally);
        if !votes.is_empty() {
            for peer in peers.draw_peers(effects, SPREAD_PEER_COUNT, &[]) {
                send_routed_votes(effects, peer, self.subject, &votes, None);
            }
        }
    }
}

/// A peer of wire version 5 has only the first tree, and relays all `votes` along that.
fn send_routed_votes(
    effects: &mut Effects,
    peer: PeerId,
    subject: VoteSubject,
    votes: &[Vote],
    tree_index: Option<u8>,
) {
    for votes in votes.chunks(MAX_VOTES_PER_MESSAGE).map(<[_]>::to_vec) {
        let message = match effects.get_peer_version(peer) {
            WireVersion::V5 => VoteMessage::Votes { subject, votes },
            _ => VoteMessage::RoutedVotes {
                subject,
                votes,
                tree_index,
            },
        };
        effects.send(peer, Priority::Vote, message);
    }
}
