//! Exchanges the pools' advertisements with peers.

use std::{sync::Arc, time::Duration};

use rand::seq::IteratorRandom;
use surge_consensus::{Bitmap, StakeDistribution};
use surge_core::{PeerId, Priority};

use super::{
    ConnectionState, MAX_DISCOVERY_INTERVAL, PENDING_TIMEOUT, PeerManager, PeerMessage,
    directory::{Advertisement, Endpoint, MAX_POOL_ENDPOINTS, MAX_SHARED_ADVERTISEMENTS},
};
use crate::Effects;

/// The time between two queries for missing pools. It doubles while they yield nothing.
pub(super) const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(500);

impl PeerManager {
    /// Sets the stake by which peers are drawn and ranked.
    pub fn set_stake(&mut self, effects: &mut Effects, stake: &Arc<StakeDistribution>) {
        if self.directory.set_stake(stake) {
            self.advertise_pool(effects);
            self.update_peer_stakes();
        }
    }

    /// Advertises this pool's address, or its relays in its place, if that has changed.
    pub(super) fn advertise_pool(&mut self, effects: &mut Effects) {
        let relays = (self.relay_addresses.iter()).filter_map(|&address| {
            Some((self.address_book.get_record(address)?.identity?, address))
        });
        let endpoints = (self
            .own_address
            .map(|address| (self.own_identity, address))
            .into_iter())
        .chain(relays)
        .map(|(identity, address)| Endpoint { identity, address })
        .take(MAX_POOL_ENDPOINTS);
        if let Some(advertisement) = self
            .directory
            .advertise_endpoints(&self.node_key, endpoints.collect())
        {
            for &peer in self.connections.keys() {
                effects.send(
                    peer,
                    Priority::Control,
                    PeerMessage::Pools(vec![advertisement.clone()]),
                );
            }
        }
    }

    /// Tells a new peer for which pools this node stands, before it decides on a join.
    pub(super) fn present_advertisements(&self, effects: &mut Effects, peer: PeerId) {
        let advertisements = self
            .directory
            .iter_naming(&self.own_identity)
            .take(MAX_SHARED_ADVERTISEMENTS);
        let advertisements: Vec<_> = advertisements.cloned().collect();
        if !advertisements.is_empty() {
            effects.send(peer, Priority::Control, PeerMessage::Pools(advertisements));
        }
    }

    pub(super) fn query_pools(&mut self, effects: &mut Effects) {
        if effects.now < self.queried_at + self.query_interval {
            return;
        }
        let active = self.connections.iter().filter(|(_, connection)| {
            connection.state == ConnectionState::Active
                && (connection.info.is_outbound || connection.stake > 0)
        });
        if let Some((&peer, _)) = active.choose(&mut effects.rng) {
            self.queried_at = effects.now;
            self.query_interval = (2 * self.query_interval).min(MAX_DISCOVERY_INTERVAL);
            let missing_pools = self.directory.list_missing_pools();
            if missing_pools.count_ones() > 0 {
                effects.send(
                    peer,
                    Priority::Control,
                    PeerMessage::FindPools(missing_pools),
                );
            }
        }
    }

    pub(super) fn handle_pool_query(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        missing_pools: &Bitmap,
    ) {
        if self.charge_pool_message(effects, peer) {
            let advertisements = self
                .directory
                .sample_advertisements(&mut effects.rng, missing_pools);
            effects.send(
                peer,
                Priority::Unreferenced,
                PeerMessage::Pools(advertisements),
            );
        }
    }

    pub(super) fn handle_advertisements(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        advertisements: Vec<Advertisement>,
    ) {
        if !self.charge_pool_message(effects, peer) {
            return;
        }
        let sender = self.connections[&peer].info.identity;
        for advertisement in advertisements.into_iter().take(MAX_SHARED_ADVERTISEMENTS) {
            match self.directory.insert_advertisement(advertisement, &sender) {
                Ok(true) => self.query_interval = MIN_QUERY_INTERVAL,
                Ok(false) => {}
                Err(error) => return effects.report_violation(peer, error),
            }
        }
        self.update_peer_stakes();
    }

    /// Returns whether `peer` sends at most one message per [`MIN_QUERY_INTERVAL`]. It may send at
    /// once what that permits while a connection joins.
    fn charge_pool_message(&mut self, effects: &Effects, peer: PeerId) -> bool {
        let limit = effects.now + PENDING_TIMEOUT;
        let Some(connection) = self
            .connections
            .get_mut(&peer)
            .filter(|connection| connection.charged_until < limit)
        else {
            return false;
        };
        connection.charged_until = connection.charged_until.max(effects.now) + MIN_QUERY_INTERVAL;
        true
    }

    fn update_peer_stakes(&mut self) {
        for connection in self.connections.values_mut() {
            connection.stake = self.directory.get_stake(&connection.info.identity);
        }
    }
}
