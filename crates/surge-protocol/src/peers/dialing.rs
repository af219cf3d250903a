//! Chooses the outbound peers.
//!
//! Half are drawn at random, which keeps the mesh connected and its diameter small: most of them by
//! stake, the rest from all known addresses. The other half are replaced by nearer pools as probes
//! find them. Unreachable addresses are redialed even when every slot is filled, because the two
//! sides of a partition would otherwise never rejoin.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use rand::{Rng, seq::IteratorRandom};
use surge_consensus::Timestamp;
use surge_core::{PeerId, PeerInfo};
use surge_crypto::ed25519;

use super::{
    Connection, ConnectionState, MAX_DISCOVERY_INTERVAL, PENDING_TIMEOUT, PeerManager,
    address_book::{RETRY_DELAY, is_dialable, is_loopback},
};
use crate::{Effects, Output};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
const REDIAL_INTERVAL: Duration = Duration::from_secs(3);
const MAX_JOIN_JITTER: Duration = Duration::from_secs(15);
/// A new peer needs about this long to join and to answer a request.
const REDRAW_INTERVAL: Duration = Duration::from_secs(2);
/// Smallest gain in round-trip time for which a near peer is replaced, besides a gain of a third.
const MIN_ROUND_TRIP_GAIN: Duration = Duration::from_millis(15);
/// Range of the time between two replacements of a random peer, which end any lasting eclipse.
const ROTATION_INTERVAL: std::ops::Range<Duration> =
    Duration::from_secs(120)..Duration::from_secs(480);

/// Why an outbound peer was chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// Drawn from the address book. It also fills the slots for which no pool is known.
    Random,
    /// Drawn in proportion to stake.
    Staked,
    Near,
    /// A pool that is much farther than all other peers, so that the blocks which this node
    /// forges reach every region directly. It takes a near slot.
    Far,
}

#[derive(Debug, Default)]
pub(super) struct DialSchedule {
    pending: BTreeMap<SocketAddr, Dial>,
    maintain_at: Timestamp,
    redial_at: Timestamp,
    redraw_at: Timestamp,
    probe_at: Timestamp,
    rotate_at: Option<Timestamp>,
    started_at: Option<Timestamp>,
    /// Time from the first dials to the latest.
    age: Duration,
}

#[derive(Debug)]
struct Dial {
    role: Role,
    started_at: Timestamp,
}

impl DialSchedule {
    /// Returns whether periodic maintenance is due, and if so schedules the next.
    pub fn begin_maintenance(&mut self, now: Timestamp) -> bool {
        let is_due = self.maintain_at <= now;
        if is_due {
            self.maintain_at = now + MAINTENANCE_INTERVAL;
        }
        is_due
    }

    /// Returns the node's age divided by `divisor`. Its first peers are among the few addresses that it
    /// has learned, so probes and rotation start fast, and slow down as the mesh settles.
    fn get_age_interval(&self, divisor: u32) -> Duration {
        RETRY_DELAY.max(self.age / divisor)
    }
}

impl PeerManager {
    pub fn handle_connect_failed(&mut self, effects: &mut Effects, address: SocketAddr) {
        self.dial_schedule.pending.remove(&address);
        self.directory.record_dial(address, None);
        self.address_book.record_failure(effects.now, address);
    }

    /// Replaces a peer that was drawn by stake, because no peer has some certified data. Most stake
    /// holds that, but after a partition all peers can be on the side that missed it.
    pub fn redraw_peer(&mut self, effects: &mut Effects) {
        if self.dial_schedule.redraw_at <= effects.now {
            tracing::info!("no peer serves the data of a certified EB; dialing another pool");
            self.dial_schedule.redraw_at = effects.now + REDRAW_INTERVAL;
            self.dial_candidate(effects, Role::Staked);
        }
    }

    /// Records a successful dial and returns the role for which it was made.
    pub(super) fn complete_dial(&mut self, info: &PeerInfo) -> Role {
        if self.address_book.reset_backoffs(info.address) {
            self.dial_schedule.redial_at = Timestamp::default();
        }
        self.address_book
            .record_success(info.address, info.identity, info.round_trip_time);
        let dial = self.dial_schedule.pending.remove(&info.address);
        self.directory
            .record_dial(info.address, Some(info.identity));
        let has_stake = self.directory.get_stake(&info.identity) > 0;
        let role = dial
            .map(|dial| dial.role)
            .filter(|role| has_stake || *role != Role::Staked);
        role.unwrap_or(Role::Random)
    }

    pub(super) fn start_dials(&mut self, effects: &mut Effects) {
        let now = effects.now;
        let schedule = &mut self.dial_schedule;
        schedule.age = now.duration_since(*schedule.started_at.get_or_insert(now));
        for role in [Role::Staked, Role::Random, Role::Near] {
            for _ in self.count_reserved_slots(now, role)..self.get_slot_count(role) {
                self.dial_candidate(effects, role);
            }
        }
        if self.dial_schedule.redial_at <= now {
            self.redial_unreachable(effects);
        }
        if self.dial_schedule.probe_at <= now {
            let schedule = &mut self.dial_schedule;
            schedule.probe_at = now + schedule.get_age_interval(10).min(MAX_DISCOVERY_INTERVAL);
            self.dial_candidate(effects, Role::Near);
            self.dial_far_pool(effects);
            self.address_book.store_addresses(effects);
        }
        if self
            .dial_schedule
            .rotate_at
            .take_if(|rotate_at| *rotate_at <= now)
            .is_some()
        {
            let role = if effects.rng.random() {
                Role::Staked
            } else {
                Role::Random
            };
            self.dial_candidate(effects, role);
        }
        let max_interval = self.dial_schedule.get_age_interval(3);
        let rotate_at = &mut self.dial_schedule.rotate_at;
        rotate_at.get_or_insert_with(|| {
            now + effects
                .rng
                .random_range(ROTATION_INTERVAL)
                .min(max_interval)
        });
    }

    /// Returns the round-trip time below which a node may take a near slot. Any pool displaces a node
    /// without stake, which itself takes only a free slot.
    pub(super) fn get_near_threshold(&self, has_stake: bool) -> Duration {
        let is_full = self.iter_active(Some(Role::Near)).count() >= self.get_slot_count(Role::Near);
        match self.find_worst_near_peer().filter(|_| is_full) {
            Some(_) if !has_stake => Duration::ZERO,
            Some((_, worst)) if worst.stake > 0 => {
                let longest = worst.info.round_trip_time;
                longest.saturating_sub(MIN_ROUND_TRIP_GAIN.max(longest / 3))
            }
            _ => Duration::MAX,
        }
    }

    fn find_worst_near_peer(&self) -> Option<(PeerId, &Connection)> {
        self.iter_active(Some(Role::Near))
            .max_by_key(|(_, connection)| (connection.stake == 0, connection.info.round_trip_time))
    }

    /// Makes room for `new_peer` in each role that now has more peers than slots.
    pub(super) fn drop_excess_outbound(&mut self, effects: &mut Effects, new_peer: PeerId) {
        let has_excess =
            |role: &Role| self.iter_active(Some(*role)).count() > self.get_slot_count(*role);
        let new_role = self
            .connections
            .get(&new_peer)
            .and_then(|connection| connection.role);
        let borrowing_role = match new_role {
            Some(Role::Staked) => Some(Role::Random),
            Some(Role::Far) => Some(Role::Near),
            _ => None,
        };
        let Some(role) = new_role.into_iter().chain(borrowing_role).find(has_excess) else {
            return;
        };
        let excess = match role {
            Role::Near => self.find_worst_near_peer(),
            Role::Random | Role::Staked | Role::Far => self
                .iter_active(Some(role))
                .filter(|&(peer, _)| peer != new_peer)
                .choose(&mut effects.rng),
        };
        if let Some((peer, _)) = excess {
            self.leave_peer(effects, peer);
        }
    }

    /// Returns the number of outbound peers to keep in `role`. A node with few inbound peers dials
    /// more, because a low degree limits its download rate.
    fn get_slot_count(&self, role: Role) -> usize {
        let min_peer_count = self.target_peer_count - self.target_peer_count / 6;
        let inbound_pools = self
            .iter_active(None)
            .filter(|(_, connection)| connection.stake > 0);
        let shortfall = min_peer_count.saturating_sub(inbound_pools.count());
        // Inbound peers need a few seconds to find a new node.
        let is_established = self.dial_schedule.age > PENDING_TIMEOUT;
        let outbound_count =
            self.target_peer_count
                .div_ceil(2)
                .max(if is_established { shortfall } else { 0 });
        let drawn_count = outbound_count.div_ceil(2);
        match role {
            Role::Staked => drawn_count - 1,
            Role::Random => drawn_count
                .saturating_sub(self.iter_active(Some(Role::Staked)).count())
                .max(1),
            Role::Near => (outbound_count / 2)
                .saturating_sub(self.iter_active(Some(Role::Far)).count())
                .max(1),
            Role::Far => 1,
        }
    }

    /// Counts the connections and recent dials in `role`. A slow dial releases its slot, so that
    /// dead addresses do not delay the replacement of lost peers.
    fn count_reserved_slots(&self, now: Timestamp, role: Role) -> usize {
        let dials = self.dial_schedule.pending.values();
        let dials = dials.filter(|dial| dial.role == role && now < dial.started_at + RETRY_DELAY);
        let connections = self.connections.values().filter(|connection| {
            connection.role == Some(role) && connection.state != ConnectionState::Closing
        });
        dials.count() + connections.count()
    }

    fn redial_unreachable(&mut self, effects: &mut Effects) {
        let is_connected = |address| {
            let mut connections = self.connections.values();
            connections.any(|connection| connection.listen_address == Some(address))
        };
        if let Some(address) = self.address_book.select_unreachable(is_connected) {
            let is_isolated = self.connections.is_empty();
            let interval = if is_isolated {
                MAINTENANCE_INTERVAL
            } else {
                REDIAL_INTERVAL
            };
            self.dial_schedule.redial_at = effects.now + interval;
            self.dial_address(effects, address, Role::Random);
        }
    }

    /// Fills the far slot with a pool whose round-trip time an earlier probe has measured.
    fn dial_far_pool(&mut self, effects: &mut Effects) {
        let now = effects.now;
        if self.count_reserved_slots(now, Role::Far) > 0 || !self.relay_addresses.is_empty() {
            return;
        }
        let pools = self.connections.values().filter(|connection| {
            connection.state == ConnectionState::Active && connection.stake > 0
        });
        let Some(longest) = pools
            .map(|connection| connection.info.round_trip_time)
            .max()
        else {
            return;
        };
        let threshold = longest * 4 / 3 + MIN_ROUND_TRIP_GAIN;
        let is_eligible = |address| {
            self.address_book.get_record(address).is_some_and(|record| {
                record.retry_at <= now
                    && record.round_trip_time > Some(threshold)
                    && record.identity.is_some_and(|identity| {
                        self.directory.get_stake(&identity) > 0
                            && !self.is_refused(now, &identity)
                            && self.find_member(&identity).is_none()
                    })
            })
        };
        if let Some(address) = self.address_book.select_candidate(effects, is_eligible) {
            self.dial_address(effects, address, Role::Far);
        }
    }

    fn dial_candidate(&mut self, effects: &mut Effects, role: Role) {
        let now = effects.now;
        let threshold = match role {
            Role::Random | Role::Staked | Role::Far => Duration::MAX,
            Role::Near => self.get_near_threshold(true),
        };
        let is_eligible = |address, identity: Option<ed25519::PublicKey>| {
            let record = self
                .address_book
                .get_record(address)
                .copied()
                .unwrap_or_default();
            record.retry_at <= now
                && Some(address) != self.own_address
                && !self.dial_schedule.pending.contains_key(&address)
                && record.round_trip_time.unwrap_or_default() < threshold
                && identity.or(record.identity).is_none_or(|identity| {
                    identity != self.own_identity
                        && !self.is_refused(now, &identity)
                        && self.find_member(&identity).is_none()
                })
        };
        if role != Role::Random && self.relay_addresses.is_empty() {
            let permits_loopback = self
                .connections
                .values()
                .any(|connection| is_loopback(connection.info.address));
            let endpoint = self.directory.draw_endpoint(&mut effects.rng, |endpoint| {
                is_dialable(endpoint.address, permits_loopback)
                    && is_eligible(endpoint.address, Some(endpoint.identity))
            });
            if let Some(endpoint) = endpoint {
                self.address_book
                    .insert_address(effects, endpoint.address, endpoint.address);
                return self.dial_address(effects, endpoint.address, role);
            }
        }
        if role != Role::Staked
            && let Some(address) = self
                .address_book
                .select_candidate(effects, |address| is_eligible(address, None))
        {
            self.dial_address(effects, address, role);
        }
    }

    /// Returns the time from an unanswered join until its address is dialed again. It differs between
    /// nodes, because thousands that start together would otherwise keep a bootstrap node's link full.
    pub(super) fn get_join_backoff(&self) -> Duration {
        let fraction = f64::from(self.own_identity.0[0]) / f64::from(u8::MAX);
        PENDING_TIMEOUT + MAX_JOIN_JITTER.mul_f64(fraction)
    }

    fn dial_address(&mut self, effects: &mut Effects, address: SocketAddr, role: Role) {
        let started_at = effects.now;
        let record = self.address_book.get_record(address);
        if record.is_some_and(|record| started_at < record.overloaded_until) {
            return;
        }
        self.dial_schedule
            .pending
            .entry(address)
            .or_insert_with(|| {
                self.address_book
                    .defer_address(address, started_at + RETRY_DELAY);
                effects.emit(Output::Connect { address });
                Dial { role, started_at }
            });
    }
}
