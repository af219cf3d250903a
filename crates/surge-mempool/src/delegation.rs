//! Shortens the wait for a partial bundle without adding bundles.
//!
//! With hundreds of pools, each can seal a partial bundle only every second or two. A pool therefore
//! tells its peers the time of its next one, its *turn*, and a peer whose own turn is later *delegates*
//! its staged transactions to it. That peer stays responsible, and seals whatever does not come back in
//! a bundle. Nodes with a backlog do neither, because a transaction then waits for other reasons.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::Rng;
use surge_consensus::{Timestamp, VerifiedBundle};
use surge_core::{PeerId, PeerInfo, Priority, TokenBucket, WireVersion};
use surge_crypto::ed25519;
use surge_ledger::{TransactionId, VerifiedTransaction};

use super::{
    EncodedTransaction, Mempool, MempoolMessage, SERVICE_INTERVAL,
    bundler::MAX_TURN_WAIT,
    local::{Entry, QueueClass, Stage},
    pending::ListedTransactions,
};
use crate::Effects;

/// With a shorter seal interval, a turn of a peer would gain little more than the way there costs.
const MIN_TURN_INTERVAL: Duration = Duration::from_millis(600);
/// Time for the queues on the way to a peer, and for its verification.
const TRANSFER_MARGIN: Duration = Duration::from_millis(30);
/// Time after a turn within which its bundle must have arrived.
const BUNDLE_TIMEOUT: Duration = Duration::from_millis(800);
/// Times for which a peer's turns are ignored after it has refused a transaction, and has lost one.
const REFUSAL_BACKOFF: Duration = Duration::from_secs(5);
const FAILURE_BACKOFF: Duration = Duration::from_secs(600);
/// Replaces [`FAILURE_BACKOFF`] if the bundle was only late, as after a pause. It doubles each time.
const MIN_LATENESS_BACKOFF: Duration = Duration::from_secs(10);
/// A node delegates at most this fraction of its link's rate, and accepts as much from each peer.
const LINK_DIVISOR: u64 = 100;

/// The part of this node in the delegation of a transaction. A transaction is delegated at most once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Delegation {
    /// To this peer, at this time.
    Sent(PeerId, Timestamp),
    Received,
}

#[derive(Debug)]
struct PeerState {
    identity: ed25519::PublicKey,
    round_trip_time: Duration,
    turn_time: Timestamp,
    /// Its announcements are ignored until this time, so that it cannot attract every transaction.
    next_announcement_time: Timestamp,
    backoff_time: Timestamp,
    /// The transaction whose timeout has set `backoff_time`.
    overdue_id: Option<TransactionId>,
    lateness_backoff: Duration,
    /// Whether nodes relay its bundles without delay.
    is_regular_origin: bool,
    /// Pays for what it delegates to this node.
    allowance: TokenBucket,
}

impl PeerState {
    /// Returns whether a transaction that is sent at `now` arrives before the peer's turn.
    fn is_turn_open(&self, now: Timestamp) -> bool {
        self.is_regular_origin
            && self.backoff_time <= now
            && now + self.round_trip_time / 2 + TRANSFER_MARGIN <= self.turn_time
    }
}

#[derive(Debug)]
pub(super) struct Delegator {
    peers: BTreeMap<PeerId, PeerState>,
    /// Pays for what this node delegates.
    allowance: TokenBucket,
}

/// The burst is `burst_s` seconds of the rate.
fn create_allowance(effects: &Effects, burst_s: u64) -> TokenBucket {
    let bytes_per_s = effects.limits().base.link_bytes_per_s / LINK_DIVISOR;
    TokenBucket::new(bytes_per_s, burst_s * bytes_per_s)
}

impl Delegator {
    pub fn new(effects: &Effects) -> Self {
        Self {
            peers: BTreeMap::new(),
            allowance: create_allowance(effects, 1),
        }
    }

    pub fn add_peer(&mut self, effects: &Effects, peer: PeerId, info: &PeerInfo) {
        let state = PeerState {
            identity: info.identity,
            round_trip_time: info.round_trip_time,
            turn_time: Timestamp::default(),
            next_announcement_time: Timestamp::default(),
            backoff_time: Timestamp::default(),
            overdue_id: None,
            lateness_backoff: MIN_LATENESS_BACKOFF,
            is_regular_origin: false,
            allowance: create_allowance(effects, 2),
        };
        self.peers.insert(peer, state);
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
    }

    pub fn update_origins(&mut self, mut is_regular: impl FnMut(&ed25519::PublicKey) -> bool) {
        for state in self.peers.values_mut() {
            state.is_regular_origin = is_regular(&state.identity);
        }
    }

    /// Records that `peer` seals `delay` after it sent its announcement. `interval` is this node's own.
    pub fn record_turn(
        &mut self,
        now: Timestamp,
        peer: PeerId,
        delay: Duration,
        interval: Duration,
    ) {
        if let Some(state) = self.peers.get_mut(&peer)
            && state.next_announcement_time <= now
        {
            state.turn_time = now + delay - state.round_trip_time / 2;
            state.next_announcement_time = now + interval / 2;
        }
    }

    pub fn record_refusal(&mut self, now: Timestamp, peer: PeerId) {
        self.extend_backoff(peer, now + REFUSAL_BACKOFF);
    }

    /// Avoids a peer that has not sealed a transaction, or has sealed it in a bundle that producers skipped.
    pub fn record_failure(&mut self, now: Timestamp, peer: PeerId) {
        self.extend_backoff(peer, now + FAILURE_BACKOFF);
    }

    fn record_timeout(&mut self, now: Timestamp, peer: PeerId, id: TransactionId) {
        self.record_failure(now, peer);
        if let Some(state) = self.peers.get_mut(&peer) {
            state.overdue_id = Some(id);
        }
    }

    /// Shortens the backoff of the origin of `verified` if that has its overdue transaction.
    pub fn record_bundle(&mut self, now: Timestamp, verified: &VerifiedBundle) {
        let is_included =
            |id: &mut _| (verified.transactions.iter()).any(|transaction| transaction.id() == *id);
        for state in self.peers.values_mut() {
            if state.identity == *verified.bundle.origin()
                && state.overdue_id.take_if(is_included).is_some()
            {
                state.backoff_time = now + state.lateness_backoff;
                state.lateness_backoff = FAILURE_BACKOFF.min(2 * state.lateness_backoff);
            }
        }
    }

    fn extend_backoff(&mut self, peer: PeerId, time: Timestamp) {
        if let Some(state) = self.peers.get_mut(&peer) {
            state.backoff_time = state.backoff_time.max(time);
        }
    }

    /// Returns the earliest open turn up to `max_time`, of `required_peer` if there is one.
    fn find_turn(
        &self,
        now: Timestamp,
        max_time: Timestamp,
        required_peer: Option<PeerId>,
    ) -> Option<(Timestamp, PeerId)> {
        (self.peers.iter())
            .filter(|(peer, _)| required_peer.is_none_or(|required| required == **peer))
            .filter(|(_, state)| state.is_turn_open(now) && state.turn_time <= max_time)
            .map(|(peer, state)| (state.turn_time, *peer))
            .min()
    }
}

impl Mempool {
    /// Returns whether bundles spread and are certified without queueing.
    pub(super) fn is_network_clear(&self) -> bool {
        let lane = &self.flow.lane;
        !lane.has_backlog() && !lane.is_quorum_slow() && !self.has_download_backlog()
    }

    /// Returns whether half a second of bundles waits for the links.
    pub(super) fn has_download_backlog(&self) -> bool {
        let lane = &self.flow.lane;
        lane.load.download_backlog_bytes >= lane.limits().release_bytes_per_s / 2
    }

    /// Returns whether a new transaction or the node's turn must not wait for the next service
    /// interval. While there are turns, an earlier release adds no bundle.
    pub(super) fn is_release_due(&self, effects: &Effects) -> bool {
        let Some(turn_wait) = self.bundler.get_turn_wait(effects.now()) else {
            return false;
        };
        self.flow.pacer.has_spare_capacity
            && effects.readiness().may_report_chain()
            && (turn_wait.is_zero() || self.local.sizes().get_queued_bytes(QueueClass::New) > 0)
    }

    /// Announces the next turn of this node, if the previous one has passed.
    pub(super) fn schedule_turn(&mut self, effects: &mut Effects) {
        if self.bundler.turn_time.is_some() {
            return;
        }
        let interval = self.get_seal_interval(effects);
        let peers = (self.delegator.peers.iter()).filter(|(peer, state)| {
            // No peer is regular while this node takes no part in pushes, and its bundles would be late.
            state.is_regular_origin
                && self.views.find_pool(&state.identity).is_some()
                && effects.get_peer_version(**peer) >= WireVersion::V6
        });
        let peers = Vec::from_iter(peers.map(|(peer, _)| *peer));
        if interval < MIN_TURN_INTERVAL
            || peers.is_empty()
            || !self.bundler.can_bundle()
            || !self.is_network_clear()
        {
            return;
        }
        // The remaining fifth of the bundles are sealed out of turn.
        let mut service_count = (interval * 5 / 4)
            .div_duration_f64(SERVICE_INTERVAL)
            .round() as u32;
        // The load of all nodes rises at once, but their turns must be spread evenly.
        if self.bundler.last_turn_time != effects.now() {
            service_count = effects.rng().random_range(1..=service_count);
        }
        let delay = SERVICE_INTERVAL * service_count;
        self.bundler.turn_time = Some(effects.now() + delay);
        let delay_ms = delay.as_millis() as u16;
        for peer in peers {
            effects.send(peer, Priority::Control, MempoolMessage::Turn { delay_ms });
        }
    }

    /// Sends the staged transactions to the peers that seal before this node.
    pub(super) fn delegate_transactions(&mut self, effects: &mut Effects) {
        let now = effects.now();
        let Some(own_time) = self.bundler.turn_time.filter(|_| self.is_network_clear()) else {
            return;
        };
        let max_time = (own_time - SERVICE_INTERVAL / 2).min(now + MAX_TURN_WAIT);
        let mut batches: BTreeMap<PeerId, Vec<EncodedTransaction>> = BTreeMap::new();
        for transaction in self.bundler.list_waiting(now) {
            let (id, size) = (transaction.id(), transaction.size() as u64);
            let mut required_peer = None;
            if (self.local.get_entry(&id)).is_some_and(|entry| self.may_delegate(entry))
                && self.has_known_parents(&transaction, &mut required_peer)
                && let Some((turn_time, peer)) =
                    self.delegator.find_turn(now, max_time, required_peer)
                && self.delegator.allowance.try_take(now, size)
            {
                self.counters.delegated += 1;
                self.local.set_delegation(&id, Delegation::Sent(peer, now));
                (self.local).set_stage(&id, Stage::Forwarded(peer), turn_time + BUNDLE_TIMEOUT);
                let encoded = EncodedTransaction(transaction.bytes().clone());
                batches.entry(peer).or_default().push(encoded);
            }
        }
        for (peer, batch) in batches {
            super::forwarding::send_batches(effects, peer, batch, MempoolMessage::Delegate);
        }
    }

    /// Another bundle may be selected before or after this node's, so a transaction stays here if its
    /// order matters beyond its parents. Scripts would not be checked in time.
    fn may_delegate(&self, entry: &Entry) -> bool {
        let transaction = &entry.transaction;
        let has_reader = |input: &_| self.local.iter_readers(*input).next().is_some();
        entry.stage == Stage::Staged
            && entry.delegation.is_none()
            && entry.bundle_time.is_none()
            && !transaction.has_plutus_scripts()
            && !transaction.has_stake_actions()
            && transaction.reference_inputs().is_empty()
            && !transaction.inputs().iter().any(has_reader)
    }

    /// Admits and stages a transaction that `peer` has released and claimed. Returns whether this node
    /// will seal it, or has seen it in a bundle.
    pub(super) fn admit_delegated(
        &mut self,
        effects: &Effects,
        peer: PeerId,
        transaction: Arc<VerifiedTransaction>,
    ) -> bool {
        let (id, size) = (transaction.id(), transaction.size() as u64);
        let is_new = self.local.get_entry(&id).is_none();
        // One that has missed its turn would be sealed after the sender's timeout, and so twice.
        let is_admitted = (self.bundler.get_turn_wait(effects.now()))
            .is_some_and(|wait| wait <= MAX_TURN_WAIT)
            && !transaction.has_plutus_scripts()
            && (self.delegator.peers.get_mut(&peer))
                .is_some_and(|state| state.allowance.try_take(effects.now(), size))
            && self.admit_transaction(effects, transaction.clone()).is_ok();
        let has_queued_parent =
            (self.local.iter_parents(&transaction)).any(|parent| parent.stage == Stage::Queued);
        match self.local.get_stage(&id).filter(|_| is_admitted) {
            Some(Stage::Queued) if is_new && !has_queued_parent => {
                self.local.set_delegation(&id, Delegation::Received);
                self.stage_transaction(effects, transaction, false);
                true
            }
            stage => matches!(stage, Some(Stage::Bundled(_) | Stage::Selected(_))),
        }
    }

    /// Handles the deadline of the delegated transaction `id`. Returns whether it still waits for its peer.
    pub(super) fn extend_delegation(&mut self, now: Timestamp, id: &TransactionId) -> bool {
        let Some(Delegation::Sent(peer, time)) =
            self.local.get_entry(id).and_then(|entry| entry.delegation)
        else {
            return false;
        };
        // The bundle may be in a backlog that has formed since, to which a copy would only add.
        let is_pushed =
            (self.delegator.peers.get(&peer)).is_none_or(|state| state.is_regular_origin);
        let is_extended = !(self.is_network_clear() && is_pushed)
            && now < time + self.flow.lane.get_retry_timeout();
        if is_extended {
            (self.local).set_stage(id, Stage::Forwarded(peer), now + BUNDLE_TIMEOUT);
        } else {
            self.counters.delegation_timeouts += 1;
            self.delegator.record_timeout(now, peer, *id);
        }
        is_extended
    }
}
