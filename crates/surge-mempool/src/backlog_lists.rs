//! Tells every node which transactions wait in the queues of pools.
//!
//! A client sends a transaction that stays pending to a second node. That node would take the copy for
//! new load, so the backlog of an outage would delay new transactions and get them refused. Each pool
//! therefore signs lists of the keys of its backlog. Peers offer them by id, so each crosses a link once.
//! A false key moves a transaction among the copies of its node, whose size is bounded.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use foldhash::{HashMap, HashSet};
use minicbor::{CborLen, Decode, Encode};
use surge_consensus::{ChainConfig, StakeDistribution, Timestamp};
use surge_core::{PeerId, Priority};
use surge_crypto::{Hash32, codec, ed25519};
use surge_ledger::{Slot, TransactionId};

use super::{
    MAINTENANCE_INTERVAL, MempoolMessage,
    lane::{MAX_OUTAGE, SPARE_DIVISOR},
};
use crate::Effects;

/// The first four bytes of a transaction id.
pub type BacklogKey = u32;
/// The first four bytes of the hash of a list's origin and slot.
pub type BacklogListId = u32;

/// The time between two lists of one pool, unless the first was full.
const LIST_INTERVAL: Duration = Duration::from_secs(8);
/// The time in which spare capacity drains the largest backlog.
const LIST_LIFETIME: Duration = MAX_OUTAGE.saturating_mul(SPARE_DIVISOR);
const MAX_LIST_KEY_COUNT: usize = 1_024;
/// The keys that all pools together may have listed, each by its stake: eight times the largest backlog.
const TOTAL_KEY_COUNT: u128 = 2_000_000;
/// What a list's signature and id count toward that, in keys.
const LIST_OVERHEAD_KEY_COUNT: usize = 32;
const MAX_LIST_COUNT: usize = TOTAL_KEY_COUNT as usize / LIST_OVERHEAD_KEY_COUNT;
const MAX_REQUEST_LIST_COUNT: usize = 16;
/// The time after which a list is requested from another peer.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

fn truncate_hash(bytes: &[u8]) -> u32 {
    (bytes.iter().take(4)).fold(0, |key, byte| key << 8 | u32::from(*byte))
}

pub(super) fn compute_backlog_key(id: &TransactionId) -> BacklogKey {
    truncate_hash(id.as_ref())
}

/// Transactions that waited in the queue of the pool `origin` in `slot`.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct BacklogList {
    #[n(0)]
    origin: ed25519::PublicKey,
    #[n(1)]
    slot: Slot,
    #[n(2)]
    keys: Vec<BacklogKey>,
    #[n(3)]
    signature: ed25519::Signature,
}

impl BacklogList {
    pub fn sign(
        config: &ChainConfig,
        node_key: &ed25519::SecretKey,
        slot: Slot,
        keys: Vec<BacklogKey>,
    ) -> Self {
        Self {
            origin: node_key.public_key(),
            signature: node_key.sign(Self::compute_digest(config, slot, &keys).as_ref()),
            slot,
            keys,
        }
    }

    /// Two versions of one list have the same id, so a node fetches only one.
    pub fn compute_id(&self) -> BacklogListId {
        truncate_hash(Hash32::digest(&codec::encode(&(self.origin, self.slot))).as_ref())
    }

    fn compute_digest(config: &ChainConfig, slot: Slot, keys: &[BacklogKey]) -> Hash32 {
        config.compute_signing_digest("surge/backlog", &codec::encode(&(slot, keys)))
    }

    fn is_valid(&self, config: &ChainConfig) -> bool {
        let digest = Self::compute_digest(config, self.slot, &self.keys);
        self.keys.len() <= MAX_LIST_KEY_COUNT
            && self.origin.verify(digest.as_ref(), &self.signature).is_ok()
    }

    fn count_charged_keys(&self) -> usize {
        self.keys.len() + LIST_OVERHEAD_KEY_COUNT
    }
}

#[derive(Debug, Default)]
struct PeerLists {
    offered_ids: VecDeque<BacklogListId>,
    /// The number of lists that the unanswered request names.
    requested_count: usize,
    /// A peer that has omitted a list or sent a useless one gets no request before this time.
    next_request_time: Timestamp,
    served_ids: HashSet<BacklogListId>,
}

#[derive(Debug)]
pub(super) struct BacklogLists {
    config: Arc<ChainConfig>,
    lists: BTreeMap<BacklogListId, BacklogList>,
    keys: HashSet<BacklogKey>,
    charged_key_counts: HashMap<ed25519::PublicKey, usize>,
    unoffered_ids: Vec<BacklogListId>,
    request_times: BTreeMap<BacklogListId, Timestamp>,
    peers: BTreeMap<PeerId, PeerLists>,
    next_list_time: Timestamp,
    next_exchange_time: Timestamp,
}

impl BacklogLists {
    pub fn new(config: Arc<ChainConfig>) -> Self {
        Self {
            config,
            lists: BTreeMap::new(),
            keys: HashSet::default(),
            charged_key_counts: HashMap::default(),
            unoffered_ids: Vec::new(),
            request_times: BTreeMap::new(),
            peers: BTreeMap::new(),
            next_list_time: Timestamp::default(),
            next_exchange_time: Timestamp::default(),
        }
    }

    pub fn is_listed(&self, key: BacklogKey) -> bool {
        self.keys.contains(&key)
    }

    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId) {
        self.peers.insert(peer, PeerLists::default());
        send_offer(effects, peer, Vec::from_iter(self.lists.keys().copied()));
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
    }

    /// Lists those of `keys` that no list has, if this pool's next list is due.
    pub fn publish_keys(
        &mut self,
        now: Timestamp,
        node_key: &ed25519::SecretKey,
        stake: &StakeDistribution,
        keys: impl Iterator<Item = BacklogKey>,
    ) {
        if now < self.next_list_time {
            return;
        }
        self.remove_expired_lists(now);
        let free_count = self.count_free_keys(stake, &node_key.public_key());
        let max_count =
            (free_count.saturating_sub(LIST_OVERHEAD_KEY_COUNT)).min(MAX_LIST_KEY_COUNT);
        let keys = Vec::from_iter(keys.filter(|key| !self.is_listed(*key)).take(max_count));
        let slot = self.config.get_slot(now);
        self.next_list_time = match keys.len() {
            MAX_LIST_KEY_COUNT => self.config.get_slot_start(slot + 1),
            _ => now + LIST_INTERVAL,
        };
        if !keys.is_empty() {
            let list = BacklogList::sign(&self.config, node_key, slot, keys);
            self.insert_list(now, stake, list);
        }
    }

    pub fn handle_offer(&mut self, peer: PeerId, ids: Vec<BacklogListId>) {
        if let Some(PeerLists { offered_ids, .. }) = self.peers.get_mut(&peer) {
            let unknown_ids = ids.into_iter().filter(|id| !self.lists.contains_key(id));
            offered_ids.extend(unknown_ids.take(MAX_LIST_COUNT - offered_ids.len()));
        }
    }

    /// Sends each list to `peer` at most once.
    pub fn handle_request(&mut self, effects: &mut Effects, peer: PeerId, ids: &[BacklogListId]) {
        if let Some(PeerLists { served_ids, .. }) = self.peers.get_mut(&peer) {
            let lists = (ids.iter().take(MAX_REQUEST_LIST_COUNT))
                .filter_map(|id| self.lists.get(id).filter(|_| served_ids.insert(*id)));
            let message = MempoolMessage::BacklogLists(lists.cloned().collect());
            effects.send(peer, Priority::Unreferenced, message);
        }
    }

    pub fn handle_lists(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        stake: &StakeDistribution,
        lists: Vec<BacklogList>,
    ) {
        let Some(mut state) = self.peers.remove(&peer) else {
            return;
        };
        let requested_count = std::mem::take(&mut state.requested_count);
        if lists.len() > requested_count || !lists.iter().all(|list| list.is_valid(&self.config)) {
            effects.report_violation(
                peer,
                "it sent an unrequested or invalid backlog list".into(),
            );
            return;
        }
        if lists.len() < requested_count {
            state.offered_ids.clear();
            state.next_request_time = effects.now() + LIST_INTERVAL;
        }
        for list in lists {
            if !self.insert_list(effects.now(), stake, list) {
                state.next_request_time = effects.now() + LIST_INTERVAL;
            }
        }
        self.peers.insert(peer, state);
    }

    /// Offers the new lists, and requests the offered ones.
    pub fn exchange_lists(&mut self, effects: &mut Effects) {
        let now = effects.now();
        if now < self.next_exchange_time {
            return;
        }
        self.next_exchange_time = now + MAINTENANCE_INTERVAL;
        let new_ids = std::mem::take(&mut self.unoffered_ids);
        self.request_times
            .retain(|_, time| now < *time + REQUEST_TIMEOUT);
        for (&peer, state) in &mut self.peers {
            send_offer(effects, peer, new_ids.clone());
            if state.requested_count > 0 || now < state.next_request_time {
                continue;
            }
            let mut ids = Vec::new();
            state.offered_ids.retain(|id| {
                if self.lists.contains_key(id) {
                    return false;
                }
                if ids.len() == MAX_REQUEST_LIST_COUNT || self.request_times.contains_key(id) {
                    return true;
                }
                self.request_times.insert(*id, now);
                ids.push(*id);
                false
            });
            state.requested_count = ids.len();
            if !ids.is_empty() {
                let message = MempoolMessage::RequestBacklogLists(ids);
                effects.send(peer, Priority::Control, message);
            }
        }
    }

    fn count_free_keys(&self, stake: &StakeDistribution, origin: &ed25519::PublicKey) -> usize {
        let pool_stake = stake.find_by_node_key(origin).map_or(0, |pool| pool.stake);
        let max_count =
            TOTAL_KEY_COUNT * u128::from(pool_stake) / u128::from(stake.total_stake().max(1));
        (max_count as usize).saturating_sub(*self.charged_key_counts.get(origin).unwrap_or(&0))
    }

    /// Returns whether `list` is new, current and within the share of its origin.
    fn insert_list(
        &mut self,
        now: Timestamp,
        stake: &StakeDistribution,
        list: BacklogList,
    ) -> bool {
        let id = list.compute_id();
        let is_useful = !self.lists.contains_key(&id)
            && list.slot <= self.config.get_slot(now + LIST_INTERVAL)
            && now < self.config.get_slot_start(list.slot) + LIST_LIFETIME
            && list.count_charged_keys() <= self.count_free_keys(stake, &list.origin);
        if is_useful {
            *self.charged_key_counts.entry(list.origin).or_default() += list.count_charged_keys();
            self.keys.extend(&list.keys);
            self.lists.insert(id, list);
            self.unoffered_ids.push(id);
        }
        is_useful
    }

    fn remove_expired_lists(&mut self, now: Timestamp) {
        let expired_lists = self.lists.extract_if(.., |_, list| {
            self.config.get_slot_start(list.slot) + LIST_LIFETIME <= now
        });
        for (id, list) in expired_lists {
            for key in &list.keys {
                self.keys.remove(key);
            }
            for state in self.peers.values_mut() {
                state.served_ids.remove(&id);
            }
            if let Some(count) = self.charged_key_counts.remove(&list.origin)
                && count > list.count_charged_keys()
            {
                (self.charged_key_counts).insert(list.origin, count - list.count_charged_keys());
            }
        }
    }
}

fn send_offer(effects: &mut Effects, peer: PeerId, ids: Vec<BacklogListId>) {
    if !ids.is_empty() {
        let message = MempoolMessage::OfferBacklogLists(ids);
        effects.send(peer, Priority::Certified, message);
    }
}
