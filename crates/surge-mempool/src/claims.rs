//! Arbitrates which node bundles a transaction that clients sent to several.
//!
//! The mesh forms a spanning tree whose root is the issuer of a recent block. Before a node bundles
//! a transaction, it sends a short key toward the root. The first node at which two claims of one
//! key meet denies the later one. Claims are advisory: silence grants a claim, and a denial only
//! delays bundling, so a faulty node on the path cannot censor.
//!
//! Such a node can add 3 s, or 10 s and more on congested links, or let duplicates through.

use std::{collections::BTreeMap, time::Duration};

use foldhash::HashMap;
use surge_consensus::{AppliedBlock, BlockHash, Timestamp};
use surge_core::{PeerId, Priority, TokenBucket};
use surge_crypto::{Hash32, codec};
use surge_ledger::{PoolId, TransactionId, VerifiedTransaction};

use super::{
    MempoolMessage, PROPAGATION_DELAY, SERVICE_INTERVAL,
    local::{LocalTransactions, Stage},
};
use crate::Effects;

/// Blocks between changes of the root.
const ROOT_INTERVAL_BLOCKS: u64 = 12;
/// Most keys in one message, and so sent per [`SERVICE_INTERVAL`]. It also bounds a generation.
const MAX_KEYS_PER_MESSAGE: usize = 800;
/// The rate at which a correct node sends keys.
const KEYS_PER_S: u64 = MAX_KEYS_PER_MESSAGE as u64 * 1_000 / SERVICE_INTERVAL.as_millis() as u64;

/// Hash of a transaction's inputs and fee. Copies and double spends of equal fee share a key. A conflict
/// with a higher fee is not delayed, and neither is a batch that is rebuilt from some of its inputs.
pub type ClaimKey = u32;

fn compute_claim_key(transaction: &VerifiedTransaction) -> ClaimKey {
    let digest = Hash32::digest(&codec::encode(&(transaction.inputs(), transaction.fee())));
    ClaimKey::from_be_bytes(std::array::from_fn(|index| digest.0[index]))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Claimant {
    Local(TransactionId),
    /// A claim of this node that was repeated in a new tree. It may meet the original one, so its
    /// denial shows no duplicate.
    Repeated,
    Peer(PeerId),
}

#[derive(Debug)]
struct Neighbor {
    hop_delay_ms: u16,
    /// The root and delay that it advertised last.
    route: Option<(BlockHash, u16)>,
    /// Counts its claimed keys. Claims above the limit are ignored, which grants them.
    key_allowance: TokenBucket,
}

#[derive(Debug, Default)]
pub(super) struct ClaimTree {
    neighbors: BTreeMap<PeerId, Neighbor>,
    root: Option<BlockHash>,
    /// The delay that this node advertised for `root`. A parent's is lower, which excludes cycles.
    advertised_delay_ms: Option<u16>,
    /// The next hop, and the delay through it.
    parent: Option<(PeerId, u16)>,
    /// The first claimant of each key, and whether its claim went toward the current root. The newest
    /// generation comes first.
    generations: [HashMap<ClaimKey, (Claimant, bool)>; 2],
    /// This node's claims in the previous tree. Those whose bundles are under way are repeated.
    stale_claims: Vec<(ClaimKey, TransactionId)>,
    rotation_time: Timestamp,
    unsent_keys: Vec<ClaimKey>,
    /// Until this time, a recent denial predicts more duplicates. Most traffic has none.
    duplicates_end: Option<Timestamp>,
}

impl ClaimTree {
    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId, round_trip_time: Duration) {
        // A claim waits half an interval on average, and the other half covers the queues of a loaded link.
        let hop_delay = (round_trip_time + SERVICE_INTERVAL).min(PROPAGATION_DELAY);
        self.neighbors.insert(
            peer,
            Neighbor {
                hop_delay_ms: hop_delay.as_millis() as u16,
                route: None,
                key_allowance: TokenBucket::new(
                    KEYS_PER_S,
                    KEYS_PER_S * PROPAGATION_DELAY.as_secs(),
                ),
            },
        );
        self.send_route(effects, peer);
    }

    pub fn remove_peer(&mut self, effects: &mut Effects, peer: PeerId) {
        self.neighbors.remove(&peer);
        self.select_parent(effects);
    }

    /// Moves to the tree of the newest root block on the chain that ends in `tip`.
    pub fn set_tip(&mut self, effects: &mut Effects, tip: &AppliedBlock, own_pool: Option<PoolId>) {
        let mut headers = tip.anchors().iter().map(|anchor| &anchor.header);
        let root_header = headers.rfind(|header| header.height % ROOT_INTERVAL_BLOCKS == 1);
        let Some(header) = root_header.filter(|header| self.root != Some(header.hash())) else {
            return;
        };
        self.root = Some(header.hash());
        self.advertised_delay_ms = None;
        self.stale_claims.clear();
        for (key, (claimant, is_current)) in self.generations.iter_mut().flatten() {
            *is_current = false;
            if let Claimant::Local(id) = claimant {
                self.stale_claims.push((*key, *id));
            }
        }
        self.stale_claims.sort_unstable();
        if own_pool == Some(header.issuer()) {
            self.advertise_route(effects, 0);
        }
        self.select_parent(effects);
    }

    pub fn handle_route(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        root: BlockHash,
        delay_ms: u16,
    ) {
        if let Some(neighbor) = self.neighbors.get_mut(&peer) {
            neighbor.route = Some((root, delay_ms));
            self.select_parent(effects);
        }
    }

    /// Claims a local transaction. Returns `false` if another claim has already passed this node.
    pub fn claim_transaction(&mut self, transaction: &VerifiedTransaction) -> bool {
        self.register_claim(
            compute_claim_key(transaction),
            Claimant::Local(transaction.id()),
        )
    }

    /// Records that a claim of this node was denied, even if too late.
    pub fn record_denial(&mut self, effects: &Effects) {
        self.duplicates_end = Some(effects.now() + effects.limits().mempool.diffusion_timeout);
    }

    pub fn expects_duplicates(&self) -> bool {
        self.duplicates_end.is_some()
    }

    /// Returns how long a denial takes to arrive, or zero if none is expected.
    pub fn get_claim_wait(&self, is_congested: bool) -> Duration {
        let parent = self.parent.filter(|_| self.expects_duplicates());
        let delay_ms = parent.map_or(0, |(_, delay_ms)| delay_ms);
        PROPAGATION_DELAY.min(Duration::from_millis(
            u64::from(delay_ms) << u32::from(is_congested),
        ))
    }

    pub fn handle_claims(&mut self, effects: &mut Effects, peer: PeerId, mut keys: Vec<ClaimKey>) {
        if keys.len() > MAX_KEYS_PER_MESSAGE {
            let reason = format!(
                "claim has {} keys; the maximum is {MAX_KEYS_PER_MESSAGE}",
                keys.len()
            );
            return effects.report_violation(peer, reason);
        }
        if (self.neighbors.get_mut(&peer)).is_some_and(|neighbor| {
            !neighbor
                .key_allowance
                .try_take(effects.now(), keys.len() as u64)
        }) {
            return;
        }
        keys.retain(|key| !self.register_claim(*key, Claimant::Peer(peer)));
        if !keys.is_empty() {
            effects.send(peer, Priority::Vote, MempoolMessage::Deny(keys));
        }
    }

    /// Relays the parent's denials to their claimants, and returns the local transactions among them.
    pub fn handle_denials(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        keys: Vec<ClaimKey>,
    ) -> Vec<TransactionId> {
        let mut denied_ids = Vec::new();
        if self.parent.is_none_or(|(parent, _)| parent != peer) {
            return denied_ids;
        }
        let mut keys_by_child: BTreeMap<PeerId, Vec<ClaimKey>> = BTreeMap::new();
        for key in keys.into_iter().take(MAX_KEYS_PER_MESSAGE) {
            let claimant = self
                .generations
                .iter_mut()
                .find_map(|claims| claims.get_mut(&key));
            // The key now belongs to the parent, so a repeated denial is not relayed again.
            match claimant.map(|(claimant, _)| std::mem::replace(claimant, Claimant::Peer(peer))) {
                Some(Claimant::Local(id)) => denied_ids.push(id),
                Some(Claimant::Peer(child))
                    if child != peer && self.neighbors.contains_key(&child) =>
                {
                    keys_by_child.entry(child).or_default().push(key);
                }
                _ => {}
            }
        }
        for (child, keys) in keys_by_child {
            effects.send(child, Priority::Vote, MempoolMessage::Deny(keys));
        }
        denied_ids
    }

    /// Sends the new claims to the parent, and forgets each after one to two times `retention`.
    pub fn flush_claims(
        &mut self,
        effects: &mut Effects,
        local: &LocalTransactions,
        retention: Duration,
    ) {
        if self.advertised_delay_ms.is_some() {
            for (key, id) in std::mem::take(&mut self.stale_claims) {
                match local.get_stage(&id) {
                    // The repeated claim may meet the original one, and a denial would withdraw the transaction.
                    Some(Stage::Staged) => self.stale_claims.push((key, id)),
                    Some(Stage::Bundled(_) | Stage::Forwarded(_)) => {
                        for claims in &mut self.generations {
                            claims.remove(&key);
                        }
                        self.register_claim(key, Claimant::Repeated);
                    }
                    _ => {}
                }
            }
            // The newest claims go first, because their bundles wait for the answer.
            let keys = self
                .unsent_keys
                .split_off(self.unsent_keys.len().saturating_sub(MAX_KEYS_PER_MESSAGE));
            if let Some((parent, _)) = self.parent.filter(|_| !keys.is_empty()) {
                effects.send(parent, Priority::Vote, MempoolMessage::Claim(keys));
            }
        }
        self.duplicates_end.take_if(|end| *end <= effects.now());
        if effects.now() >= self.rotation_time + retention {
            self.rotation_time = effects.now();
            self.generations[1] = std::mem::take(&mut self.generations[0]);
        }
    }

    /// Returns whether `claimant` is the first to claim `key` here.
    fn register_claim(&mut self, key: ClaimKey, claimant: Claimant) -> bool {
        let known = self.generations.iter().find_map(|claims| claims.get(&key));
        let (first, is_current) = known.copied().unwrap_or((claimant, false));
        // A change of the root repeats seconds of claims at once.
        if !is_current
            && self.unsent_keys.len()
                < MAX_KEYS_PER_MESSAGE
                    * PROPAGATION_DELAY.div_duration_f64(SERVICE_INTERVAL) as usize
        {
            self.generations[0].insert(key, (first, true));
            self.unsent_keys.push(key);
        }
        // A node has one active spender of an input, so its own earlier claim is obsolete.
        first == claimant
            || matches!(
                (first, claimant),
                (Claimant::Local(_) | Claimant::Repeated, Claimant::Local(_))
            )
    }

    fn select_parent(&mut self, effects: &mut Effects) {
        let routes = self.neighbors.iter().filter_map(|(peer, neighbor)| {
            let (root, delay_ms) = neighbor.route?;
            let is_closer = self
                .advertised_delay_ms
                .is_none_or(|own_delay_ms| delay_ms < own_delay_ms);
            (self.root == Some(root) && is_closer)
                .then_some((*peer, delay_ms.saturating_add(neighbor.hop_delay_ms)))
        });
        self.parent = routes.min_by_key(|(_, delay_ms)| *delay_ms);
        if let (None, Some((_, delay_ms))) = (self.advertised_delay_ms, self.parent) {
            self.advertise_route(effects, delay_ms);
        }
    }

    fn advertise_route(&mut self, effects: &mut Effects, delay_ms: u16) {
        self.advertised_delay_ms = Some(delay_ms);
        for peer in self.neighbors.keys() {
            self.send_route(effects, *peer);
        }
    }

    fn send_route(&self, effects: &mut Effects, peer: PeerId) {
        if let Some((root, delay_ms)) = self.root.zip(self.advertised_delay_ms) {
            effects.send(
                peer,
                Priority::Control,
                MempoolMessage::Route { root, delay_ms },
            );
        }
    }
}
