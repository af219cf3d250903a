//! Finds the node whose backlog holds the parent of a refused transaction.
//!
//! Clients fail over during an outage and return afterwards, so a child often reaches another node than
//! its parent. That parent may wait minutes for spare capacity. The node that lacks it floods its
//! key, if a pool has listed that. Its holder releases it ahead of the backlog, and the client's retry succeeds.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use foldhash::HashSet;
use rand::seq::IteratorRandom;
use surge_consensus::Timestamp;
use surge_core::{PeerId, Priority, TokenBucket};

use super::{BacklogKey, MempoolMessage};
use crate::Effects;

/// The most new keys per second that are taken from one source, and that are sent to each peer.
const KEYS_PER_S: u64 = 1_000;
/// Time for which a key is not sent again.
const KEY_RETENTION: Duration = Duration::from_secs(6);
/// The number of random peers that get each key. It then misses about one node in 150, and the next
/// retry of the client takes other paths.
const FANOUT: usize = 5;

fn create_budget() -> TokenBucket {
    TokenBucket::new(KEYS_PER_S, KEYS_PER_S)
}

#[derive(Debug)]
pub(super) struct MissingParents {
    /// By source: its unsent keys, oldest first. `None` stands for this node's clients.
    queues: BTreeMap<Option<PeerId>, (TokenBucket, VecDeque<BacklogKey>)>,
    send_budget: TokenBucket,
    known_keys: HashSet<BacklogKey>,
    expiries: VecDeque<(Timestamp, BacklogKey)>,
}

impl MissingParents {
    pub fn new() -> Self {
        Self {
            queues: BTreeMap::from([(None, (create_budget(), VecDeque::new()))]),
            send_budget: create_budget(),
            known_keys: HashSet::default(),
            expiries: VecDeque::new(),
        }
    }

    pub fn add_peer(&mut self, peer: PeerId) {
        (self.queues).insert(Some(peer), (create_budget(), VecDeque::new()));
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.queues.remove(&Some(peer));
    }

    /// Queues `key` for other peers than `source`, unless it is known or `source` exceeds its rate.
    pub fn insert_key(&mut self, now: Timestamp, source: Option<PeerId>, key: BacklogKey) {
        if let Some((budget, queue)) = self.queues.get_mut(&source)
            && !self.known_keys.contains(&key)
            && (queue.len() as u64) < KEYS_PER_S
            && budget.try_take(now, 1)
        {
            self.known_keys.insert(key);
            self.expiries.push_back((now + KEY_RETENTION, key));
            queue.push_back(key);
        }
    }

    /// Sends the queued keys. The sources take turns, so that one cannot displace the others.
    pub fn flush_keys(&mut self, effects: &mut Effects) {
        let now = effects.now();
        while let Some((_, key)) = self.expiries.pop_front_if(|(time, _)| *time <= now) {
            self.known_keys.remove(&key);
        }
        let mut keys = Vec::new();
        while self.send_budget.has_tokens(now) {
            let previous_count = keys.len();
            let queues = self.queues.iter_mut();
            keys.extend(
                queues.filter_map(|(source, (_, queue))| Some((*source, queue.pop_front()?))),
            );
            if keys.len() == previous_count {
                break;
            }
            (self.send_budget).take(now, (keys.len() - previous_count) as u64);
        }
        if keys.is_empty() {
            return;
        }
        let peers = self.queues.keys().flatten();
        for peer in peers.choose_multiple(effects.rng(), FANOUT) {
            let other_keys = keys.iter().filter(|(source, _)| *source != Some(*peer));
            let other_keys = Vec::from_iter(other_keys.map(|(_, key)| *key));
            if !other_keys.is_empty() {
                let message = MempoolMessage::MissingParents(other_keys);
                effects.send(*peer, Priority::Committed, message);
            }
        }
    }
}
