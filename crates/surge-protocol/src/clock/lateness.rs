//! Estimates how late the local clock is, also if the peers do not outvote it.
//!
//! A late clock makes a delayed certificate look recent. The estimate only ages the evidence of a
//! majority. It neither changes the time nor stops a pool from signing.
//!
//! A node cannot tell its own late clock from a peer's fast one. So a node with a correct clock has
//! no evidence while its only relay is many seconds ahead, or while one of its two relays is after
//! all other clocks have stepped back. Before a launch, one peer whose clock is past the lifetime
//! of the genesis has that effect until the first votes. Conversely, one dialed or staked peer that
//! shares a late clock hides the lead of the others, so a delayed certificate can count as
//! evidence.

use std::time::Duration;

use surge_consensus::Timestamp;
use surge_core::PeerId;
use surge_ledger::Coin;

use super::{Clock, MAX_OFFSET_US, has_majority, subtract_times};
use crate::peers::PeerWeight;

/// A lower bound on the offset of the voters' clocks: they sign for no round before it begins.
#[derive(Debug, Default)]
pub(super) struct CertifiedOffset {
    /// The start of the justified round at the previous tick.
    justified_time: Option<Timestamp>,
    offset_us: Option<i128>,
    /// The monotonic time of the latest certificate that raised `offset_us` or arrived early.
    measurement_time: Timestamp,
}

impl Clock {
    /// `justified_time` is the start of the justified round. A pool that `has_stake_majority` is in
    /// every quorum, so no block is confirmed on another clock.
    pub fn update_lateness(
        &mut self,
        justified_time: Timestamp,
        has_stake_majority: bool,
        get_weight: impl Fn(PeerId) -> PeerWeight,
    ) {
        self.record_justified_time(justified_time);
        if has_stake_majority || self.is_certified_offset_refuted(&get_weight) {
            self.certified.offset_us = None;
        }
        self.unanimous_offset_us = self
            .find_unanimous_offset_us(get_weight)
            .filter(|_| !has_stake_majority);
    }

    /// Returns how far the certificates prove the protocol's time to be behind their voters' clocks.
    pub(super) fn get_certified_lead(&self) -> Duration {
        self.measure_lead(self.find_certified_offset_us())
    }

    /// Returns the least offset that the dialed peers and those with stake report, if it contradicts the
    /// accepted one. Other peers do not count, because anyone can fill the inbound slots.
    fn find_unanimous_offset_us(&self, get_weight: impl Fn(PeerId) -> PeerWeight) -> Option<i128> {
        let peers = self.peers.iter().filter(|&(&peer, _)| {
            let weight = get_weight(peer);
            weight.is_dialed || weight.stake > 0
        });
        let offsets_us =
            peers.filter_map(|(_, clock)| Some(*clock.offset_range_us.as_ref()?.start()));
        (offsets_us.min()).filter(|&offset_us| offset_us > self.accepted_offset_us + MAX_OFFSET_US)
    }

    /// Returns the certified offset if it contradicts the accepted one.
    fn find_certified_offset_us(&self) -> Option<i128> {
        (self.certified.offset_us)
            .filter(|&offset_us| offset_us > self.accepted_offset_us + MAX_OFFSET_US)
    }

    /// Ignores the first value, which is the genesis or a stored certificate.
    fn record_justified_time(&mut self, time: Timestamp) {
        let certified = &mut self.certified;
        let offset_us = subtract_times(time, self.monotonic_time);
        let previous_time = certified.justified_time.replace(time);
        if previous_time.is_some_and(|previous_time| previous_time < time)
            && (Some(offset_us) > certified.offset_us
                || offset_us > self.accepted_offset_us + MAX_OFFSET_US)
        {
            certified.offset_us = certified.offset_us.max(Some(offset_us));
            certified.measurement_time = self.monotonic_time;
        }
    }

    /// Returns whether most peers have since reported about the accepted time, as they do once the
    /// voters' clocks have stepped back. They count by stake. If none has any, the dialed ones count,
    /// or else all.
    fn is_certified_offset_refuted(&self, get_weight: impl Fn(PeerId) -> PeerWeight) -> bool {
        let Some(offset_us) = self.find_certified_offset_us() else {
            return false;
        };
        let max_offset_us = (self.accepted_offset_us + MAX_OFFSET_US)
            .max(self.accepted_offset_us.midpoint(offset_us));
        let iter_weights = || self.peers.keys().map(|&peer| get_weight(peer));
        let has_stake = iter_weights().any(|weight| weight.stake > 0);
        let has_dialed_peer = iter_weights().any(|weight| weight.is_dialed);
        has_majority(self.peers.iter().map(|(&peer, clock)| {
            let is_refuting = clock.is_refuting(self.certified.measurement_time, max_offset_us);
            let weight = get_weight(peer);
            let vote_weight = match has_stake {
                true => weight.stake,
                false => Coin::from(weight.is_dialed || !has_dialed_peer),
            };
            (is_refuting, vote_weight)
        }))
    }
}
