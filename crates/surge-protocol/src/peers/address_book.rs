//! The addresses that a node has learned, and what it knows about each.

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use indexmap::IndexMap;
use rand::{Rng, seq::index::sample};
use surge_consensus::Timestamp;
use surge_core::Record;
use surge_crypto::ed25519;

use super::MAX_TRACKED_NODES;
use crate::Effects;

/// Most addresses in one message.
pub(super) const MAX_SHARED_ADDRESSES: usize = 16;
/// Most unreachable addresses that are redialed to detect the end of a partition.
const MAX_UNREACHABLE_ADDRESSES: usize = 4;
/// Delay before an address is dialed again. It doubles with each consecutive failure.
pub(super) const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DOUBLINGS: u32 = 6;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct AddressRecord {
    /// The identity that answered at this address most recently.
    pub identity: Option<ed25519::PublicKey>,
    pub round_trip_time: Option<Duration>,
    failure_count: u32,
    pub retry_at: Timestamp,
    /// The node has not answered a join, so nothing dials it before this time.
    pub overloaded_until: Timestamp,
}

pub(super) fn is_loopback(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}

/// Returns whether a node could be listening at `address`.
pub(super) fn is_dialable(address: SocketAddr, permits_loopback: bool) -> bool {
    let ip = address.ip().to_canonical();
    address.port() != 0
        && !ip.is_unspecified()
        && !ip.is_multicast()
        && (permits_loopback || !ip.is_loopback())
}

#[derive(Debug)]
pub(super) struct AddressBook {
    /// The bootstrap addresses come first and are never removed.
    records: IndexMap<SocketAddr, AddressRecord>,
    bootstrap_count: usize,
    unreachable: VecDeque<SocketAddr>,
    has_unstored_addresses: bool,
}

impl AddressBook {
    pub fn new(bootstrap_addresses: &[SocketAddr], stored_addresses: &[SocketAddr]) -> Self {
        let mut records: IndexMap<_, _> = bootstrap_addresses
            .iter()
            .map(|&address| (address, AddressRecord::default()))
            .collect();
        let bootstrap_count = records.len();
        for &address in stored_addresses.iter().take(MAX_TRACKED_NODES) {
            records.entry(address).or_default();
        }
        Self {
            bootstrap_count,
            records,
            unreachable: VecDeque::new(),
            has_unstored_addresses: false,
        }
    }

    /// Replaces the bootstrap addresses, and forgets the former ones.
    pub fn set_bootstrap_addresses(&mut self, addresses: &[SocketAddr]) {
        let get_entry = |address: &SocketAddr| {
            (
                *address,
                self.records.get(address).copied().unwrap_or_default(),
            )
        };
        let mut records: IndexMap<_, _> = addresses.iter().map(get_entry).collect();
        let learned_records = self.records.split_off(self.bootstrap_count);
        self.bootstrap_count = records.len();
        records.extend(learned_records);
        self.unreachable
            .retain(|address| records.contains_key(address) || !self.records.contains_key(address));
        self.records = records;
    }

    /// Writes the learned addresses, if they have changed.
    pub fn store_addresses(&mut self, effects: &mut Effects) {
        if self.has_unstored_addresses {
            self.has_unstored_addresses = false;
            let addresses = self.records.keys().skip(self.bootstrap_count).copied();
            effects.write(vec![Record::PeerAddresses(addresses.collect())]);
        }
    }

    /// Adds an address that the peer at `source` named, unless no node could be listening there.
    pub fn insert_address(
        &mut self,
        effects: &mut Effects,
        address: SocketAddr,
        source: SocketAddr,
    ) -> Option<&mut AddressRecord> {
        if !is_dialable(address, is_loopback(source)) {
            return None;
        }
        let is_full = self.records.len() >= self.bootstrap_count + MAX_TRACKED_NODES;
        if is_full && !self.records.contains_key(&address) {
            let index = effects
                .rng
                .random_range(self.bootstrap_count..self.records.len());
            self.records.swap_remove_index(index);
        }
        self.has_unstored_addresses |= !self.records.contains_key(&address);
        Some(self.records.entry(address).or_default())
    }

    /// Records a completed outbound handshake.
    pub fn record_success(
        &mut self,
        address: SocketAddr,
        identity: ed25519::PublicKey,
        round_trip_time: Duration,
    ) {
        self.unreachable.retain(|&other| other != address);
        if let Some(record) = self.records.get_mut(&address) {
            record.identity = Some(identity);
            record.round_trip_time = Some(round_trip_time);
            record.failure_count = 0;
        }
    }

    /// Ends the backoff of every address if `address`, which has just answered, had failed
    /// repeatedly: a partition has probably ended. Returns whether it had.
    pub fn reset_backoffs(&mut self, address: SocketAddr) -> bool {
        let has_recovered =
            (self.records.get(&address)).is_some_and(|record| record.failure_count > 1);
        if has_recovered {
            for record in self.records.values_mut() {
                record.retry_at = Timestamp::default();
            }
        }
        has_recovered
    }

    /// Records a failed dial.
    pub fn record_failure(&mut self, now: Timestamp, address: SocketAddr) {
        if let Some(record) = self.records.get_mut(&address) {
            record.retry_at = now + RETRY_DELAY * (1 << record.failure_count);
            record.failure_count = (record.failure_count + 1).min(MAX_RETRY_DOUBLINGS);
        }
        if self.unreachable.len() < MAX_UNREACHABLE_ADDRESSES {
            self.mark_unreachable(address);
        }
    }

    /// Records that a connection ended without a `Leave` message, as it does when a partition begins.
    pub fn mark_unreachable(&mut self, address: SocketAddr) {
        if !self.unreachable.contains(&address) {
            self.unreachable.push_front(address);
            self.unreachable.truncate(MAX_UNREACHABLE_ADDRESSES);
        }
    }

    pub fn defer_address(&mut self, address: SocketAddr, retry_at: Timestamp) {
        if let Some(record) = self.records.get_mut(&address) {
            record.retry_at = retry_at;
        }
    }

    pub fn set_overloaded_until(&mut self, address: SocketAddr, time: Timestamp) {
        if let Some(record) = self.records.get_mut(&address) {
            record.overloaded_until = time;
        }
    }

    /// Returns the unreachable addresses in turn, and forgets those for which `is_connected` holds.
    pub fn select_unreachable(
        &mut self,
        is_connected: impl Fn(SocketAddr) -> bool,
    ) -> Option<SocketAddr> {
        self.unreachable.retain(|&address| !is_connected(address));
        let address = self.unreachable.pop_front()?;
        self.unreachable.push_back(address);
        Some(address)
    }

    pub fn get_record(&self, address: SocketAddr) -> Option<&AddressRecord> {
        self.records.get(&address)
    }

    /// Returns a random address that satisfies `is_eligible`.
    pub fn select_candidate(
        &self,
        effects: &mut Effects,
        is_eligible: impl Fn(SocketAddr) -> bool,
    ) -> Option<SocketAddr> {
        let count = self.records.len();
        sample(&mut effects.rng, count, count)
            .into_iter()
            .filter_map(|index| self.records.get_index(index))
            .map(|(&address, _)| address)
            .find(|&address| is_eligible(address))
    }

    /// Returns random addresses that are not known to be unreachable.
    pub fn sample_addresses(&self, effects: &mut Effects) -> Vec<SocketAddr> {
        let count = self.records.len();
        sample(&mut effects.rng, count, count.min(MAX_SHARED_ADDRESSES))
            .into_iter()
            .filter_map(|index| self.records.get_index(index))
            .filter(|(_, record)| record.failure_count == 0)
            .map(|(&address, _)| address)
            .collect()
    }

    pub fn count_addresses(&self) -> usize {
        self.records.len()
    }
}
