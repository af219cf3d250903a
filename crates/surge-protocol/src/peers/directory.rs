//! The signed addresses of the pools, from which a node draws peers by stake.
//!
//! Only a registered node key can add an entry, and only its own. Unlike the address book, the
//! directory therefore cannot be filled or biased without stake.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

use minicbor::{CborLen, Decode, Encode};
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use surge_consensus::{Bitmap, StakeDistribution};
use surge_crypto::{Hash32, codec, ed25519};
use surge_ledger::Coin;

pub const MAX_POOL_ENDPOINTS: usize = 4;
/// Most advertisements in one message, which bounds the time to verify it to a few milliseconds.
pub(super) const MAX_SHARED_ADVERTISEMENTS: usize = 64;

/// A node that stands for a pool: its own, or one of its relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Endpoint {
    #[n(0)]
    pub identity: ed25519::PublicKey,
    #[n(1)]
    pub address: SocketAddr,
}

/// A pool's signed statement of where it accepts connections.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Advertisement {
    #[n(0)]
    node_key: ed25519::PublicKey,
    #[n(1)]
    endpoints: Vec<Endpoint>,
    #[n(2)]
    signature: ed25519::Signature,
}

impl Advertisement {
    pub fn sign(
        genesis_hash: &Hash32,
        node_key: &ed25519::SecretKey,
        endpoints: Vec<Endpoint>,
    ) -> Self {
        Self {
            node_key: node_key.public_key(),
            signature: node_key.sign(compute_digest(genesis_hash, &endpoints).as_ref()),
            endpoints,
        }
    }

    fn is_valid(&self, genesis_hash: &Hash32) -> bool {
        let verify_digest = |digest: Hash32| self.node_key.verify(digest.as_ref(), &self.signature);
        (1..=MAX_POOL_ENDPOINTS).contains(&self.endpoints.len())
            && verify_digest(compute_digest(genesis_hash, &self.endpoints)).is_ok()
    }

    fn names_node(&self, identity: &ed25519::PublicKey) -> bool {
        self.node_key == *identity
            || self
                .endpoints
                .iter()
                .any(|endpoint| endpoint.identity == *identity)
    }
}

fn compute_digest(genesis_hash: &Hash32, endpoints: &[Endpoint]) -> Hash32 {
    Hash32::digest_parts(
        "surge/advertisement",
        &[genesis_hash.as_ref(), &codec::encode(endpoints)],
    )
}

#[derive(Debug, thiserror::Error)]
#[error("a pool's advertisement has an invalid signature or endpoint count")]
pub(super) struct InvalidAdvertisement;

#[derive(Debug)]
struct Entry {
    advertisement: Advertisement,
    /// Whether a dial has failed. Only then may a third party replace the entry, so the replay of
    /// an old advertisement cannot hide a reachable pool.
    is_stale: bool,
}

#[derive(Debug)]
pub(super) struct PoolDirectory {
    genesis_hash: Hash32,
    stake: Arc<StakeDistribution>,
    /// By node key. Each belongs to a pool of `stake`.
    entries: BTreeMap<ed25519::PublicKey, Entry>,
}

impl PoolDirectory {
    pub fn new(genesis_hash: Hash32, stake: Arc<StakeDistribution>) -> Self {
        Self {
            genesis_hash,
            stake,
            entries: BTreeMap::new(),
        }
    }

    /// Returns whether `stake` differs from the previous distribution.
    pub fn set_stake(&mut self, stake: &Arc<StakeDistribution>) -> bool {
        let has_changed = !Arc::ptr_eq(&self.stake, stake);
        if has_changed {
            self.stake = stake.clone();
            self.entries
                .retain(|node_key, _| stake.find_by_node_key(node_key).is_some());
        }
        has_changed
    }

    /// Signs and stores this node's advertisement. Returns it if it is new and the node is a pool.
    pub fn advertise_endpoints(
        &mut self,
        node_key: &ed25519::SecretKey,
        endpoints: Vec<Endpoint>,
    ) -> Option<Advertisement> {
        let advertisement = Advertisement::sign(&self.genesis_hash, node_key, endpoints);
        let is_new = self.insert_advertisement(advertisement.clone(), &advertisement.node_key);
        is_new.ok()?.then_some(advertisement)
    }

    /// Stores what the peer `sender` has sent, and returns whether it was new.
    pub fn insert_advertisement(
        &mut self,
        advertisement: Advertisement,
        sender: &ed25519::PublicKey,
    ) -> Result<bool, InvalidAdvertisement> {
        let node_key = advertisement.node_key;
        let is_new = self.stake.find_by_node_key(&node_key).is_some()
            && self.entries.get(&node_key).is_none_or(|entry| {
                entry.advertisement != advertisement && (entry.is_stale || *sender == node_key)
            });
        if is_new {
            if !advertisement.is_valid(&self.genesis_hash) {
                return Err(InvalidAdvertisement);
            }
            self.entries.insert(
                node_key,
                Entry {
                    advertisement,
                    is_stale: false,
                },
            );
        }
        Ok(is_new)
    }

    /// Records that `identity` answered a dial of `address`, or that no node did.
    pub fn record_dial(&mut self, address: SocketAddr, identity: Option<ed25519::PublicKey>) {
        for Entry {
            advertisement,
            is_stale,
        } in self.entries.values_mut()
        {
            if let Some(endpoint) = advertisement
                .endpoints
                .iter()
                .find(|endpoint| endpoint.address == address)
            {
                *is_stale = Some(endpoint.identity) != identity;
            }
        }
    }

    pub fn total_stake(&self) -> Coin {
        self.stake.total_stake()
    }

    /// Returns the stake for which `identity` stands. A pool's relays share its stake.
    pub fn get_stake(&self, identity: &ed25519::PublicKey) -> Coin {
        if let Some(pool) = self.stake.find_by_node_key(identity) {
            return pool.stake;
        }
        self.iter_naming(identity)
            .map(|advertisement| self.get_endpoint_stake(advertisement))
            .sum()
    }

    /// Returns whether the pool with `node_key` advertises `identity`, which is not a pool itself.
    pub fn is_relay_of(
        &self,
        identity: &ed25519::PublicKey,
        node_key: &ed25519::PublicKey,
    ) -> bool {
        self.stake.find_by_node_key(identity).is_none()
            && (self.entries.get(node_key))
                .is_some_and(|entry| entry.advertisement.names_node(identity))
    }

    /// Iterates over the advertisements that `identity` signed or is an endpoint of.
    pub fn iter_naming(
        &self,
        identity: &ed25519::PublicKey,
    ) -> impl Iterator<Item = &Advertisement> {
        let advertisements = self.entries.values().map(|entry| &entry.advertisement);
        advertisements.filter(move |advertisement| advertisement.names_node(identity))
    }

    /// Draws, in proportion to stake, one of the endpoints that satisfy `is_eligible`.
    pub fn draw_endpoint(
        &self,
        rng: &mut impl Rng,
        is_eligible: impl Fn(&Endpoint) -> bool,
    ) -> Option<Endpoint> {
        let mut candidates = Vec::new();
        for Entry { advertisement, .. } in self.entries.values() {
            let endpoints = advertisement
                .endpoints
                .iter()
                .filter(|endpoint| is_eligible(endpoint));
            candidates.extend(
                endpoints.map(|endpoint| (endpoint, self.get_endpoint_stake(advertisement))),
            );
        }
        Some(*candidates.choose_weighted(rng, |(_, stake)| *stake).ok()?.0)
    }

    /// Marks the pools, by their index in the stake distribution, that have no usable entry.
    pub fn list_missing_pools(&self) -> Bitmap {
        let pools = self.stake.pools();
        let is_missing = |&index: &usize| self.get_usable_entry(index).is_none();
        Bitmap::from_ones(pools.len(), (0..pools.len()).filter(is_missing))
    }

    /// Returns a random sample of the advertisements that a peer's `missing_pools` asks for.
    pub fn sample_advertisements(
        &self,
        rng: &mut impl Rng,
        missing_pools: &Bitmap,
    ) -> Vec<Advertisement> {
        let indexes = (0..self.stake.pools().len()).filter(|&index| missing_pools.contains(index));
        let advertisements = indexes.filter_map(|index| self.get_usable_entry(index));
        advertisements
            .choose_multiple(rng, MAX_SHARED_ADVERTISEMENTS)
            .into_iter()
            .cloned()
            .collect()
    }

    /// Iterates over the endpoints of the pools whose last dial has not failed.
    pub fn iter_usable_endpoints(&self) -> impl Iterator<Item = &Endpoint> {
        let entries = self.entries.values().filter(|entry| !entry.is_stale);
        entries.flat_map(|entry| &entry.advertisement.endpoints)
    }

    pub fn count_pools(&self) -> usize {
        self.entries.len()
    }

    fn get_usable_entry(&self, pool_index: usize) -> Option<&Advertisement> {
        let entry = self
            .entries
            .get(&self.stake.pools().get(pool_index)?.node_key?)?;
        (!entry.is_stale).then_some(&entry.advertisement)
    }

    fn get_endpoint_stake(&self, advertisement: &Advertisement) -> Coin {
        let pool = self.stake.find_by_node_key(&advertisement.node_key);
        pool.map_or(0, |pool| pool.stake / advertisement.endpoints.len() as u64)
    }
}
