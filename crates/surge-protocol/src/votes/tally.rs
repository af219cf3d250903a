//! The votes on one subject, from receipt through verification to the quorum.

use std::collections::BTreeMap;
use std::sync::Arc;

use surge_consensus::{Bitmap, Committee, SeatIndex, Vote};
use surge_core::PeerId;
use surge_ledger::Coin;

use super::MAX_VOTES_PER_MESSAGE;

/// Holds one verified vote per seat, and as many unverified votes per peer as there are seats.
#[derive(Debug)]
pub(super) struct Tally {
    committee: Arc<Committee>,
    verified_votes: BTreeMap<SeatIndex, Vote>,
    verified_seats: Bitmap,
    verified_stake: Coin,
    /// Seats with a verified vote or with a vote that awaits verification.
    received_seats: Bitmap,
    unverified_votes: BTreeMap<PeerId, Vec<Vote>>,
    served_seats: BTreeMap<PeerId, Bitmap>,
}

impl Tally {
    pub fn new(committee: Arc<Committee>) -> Self {
        let seat_count = committee.seats().len();
        Self {
            committee,
            verified_votes: BTreeMap::new(),
            verified_seats: Bitmap::new(seat_count),
            verified_stake: 0,
            received_seats: Bitmap::new(seat_count),
            unverified_votes: BTreeMap::new(),
            served_seats: BTreeMap::new(),
        }
    }

    pub fn received_seats(&self) -> &Bitmap {
        &self.received_seats
    }

    pub fn has_quorum(&self) -> bool {
        !self.verified_votes.is_empty() && self.verified_stake >= self.committee.quorum_stake()
    }

    /// Returns the verified votes and their stake, if they are a quorum.
    pub fn get_quorum(&self) -> Option<(Vec<Vote>, Coin)> {
        let votes = self.verified_votes.values().copied();
        (self.has_quorum()).then(|| (votes.collect(), self.verified_stake))
    }

    pub fn verified_seats(&self) -> &Bitmap {
        &self.verified_seats
    }

    /// Queues the votes of seats without a verified vote. An unverified vote never displaces
    /// another peer's vote for the same seat, so a forged vote cannot suppress the valid one.
    pub fn add_unverified(&mut self, peer: PeerId, votes: &[Vote]) {
        let seat_count = self.verified_seats.len();
        for vote in votes {
            let seat = vote.seat.into();
            if self.verified_seats.contains(seat) {
                continue;
            }
            let queue = self.unverified_votes.entry(peer).or_default();
            if queue.len() == seat_count {
                break;
            }
            queue.push(*vote);
            if seat < seat_count {
                self.received_seats.set(seat);
            }
        }
    }

    /// Removes the queued votes, and returns those whose seats still have no verified vote.
    pub fn take_unverified(&mut self) -> BTreeMap<PeerId, Vec<Vote>> {
        let mut votes_by_peer = std::mem::take(&mut self.unverified_votes);
        votes_by_peer.retain(|_, votes| {
            votes.retain(|vote| !self.verified_seats.contains(vote.seat.into()));
            !votes.is_empty()
        });
        votes_by_peer
    }

    pub fn get_verified(&self, seat: SeatIndex) -> Option<Vote> {
        self.verified_votes.get(&seat).copied()
    }

    pub fn add_verified(&mut self, vote: Vote) {
        let seat = vote.seat.into();
        if !self.verified_seats.contains(seat) {
            self.verified_seats.set(seat);
            self.received_seats.set(seat);
            self.verified_stake += self.committee.seats()[seat].stake;
            self.verified_votes.insert(vote.seat, vote);
        }
    }

    /// Makes the next request ask again for every seat without a verified vote.
    pub fn reset_received_seats(&mut self) {
        self.received_seats = self.verified_seats.clone();
    }

    /// Selects verified votes outside `excluded_seats`. A peer gets each vote at most once, however
    /// often it asks.
    pub fn serve_votes(&mut self, peer: PeerId, excluded_seats: &Bitmap) -> Vec<Vote> {
        let seat_count = self.verified_seats.len();
        let served_seats = self
            .served_seats
            .entry(peer)
            .or_insert_with(|| Bitmap::new(seat_count));
        let is_missing = |seat| !excluded_seats.contains(seat) && !served_seats.contains(seat);
        let missing_votes = self
            .verified_votes
            .values()
            .filter(|vote| is_missing(vote.seat.into()));
        let votes: Vec<_> = missing_votes.take(MAX_VOTES_PER_MESSAGE).copied().collect();
        votes
            .iter()
            .for_each(|vote| served_seats.set(vote.seat.into()));
        votes
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.served_seats.remove(&peer);
        if self.unverified_votes.remove(&peer).is_some() {
            self.reset_received_seats();
        }
    }
}
