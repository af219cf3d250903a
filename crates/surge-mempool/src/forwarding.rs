//! A node without stake, or a pool near its limit as an origin, submits its transactions to the pools
//! among its peers. It stays responsible, and sends again whatever no bundle carries in time.
//!
//! Forwarded transactions are paced by the sender's release rate and by refusals, not by the
//! receiver's queue.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use surge_consensus::{MAX_BUNDLE_BYTES, MAX_BUNDLE_TRANSACTIONS, Timestamp};
use surge_core::{JobPriority, MAX_BACKLOG, PeerId, Priority, TokenBucket, cost};
use surge_crypto::ed25519;
use surge_ledger::{
    TransactionError, TransactionId, VerifiedTransaction, Work, compute_transaction_id,
    verify_transactions,
};

use super::{
    JobOutput, MAINTENANCE_INTERVAL, Mempool, MempoolJobResult, MempoolMessage, batches::Views,
    delegation::Delegation, fees::WORK_PER_BYTE, local::Stage, scripts::Submitter,
    work_queue::WorkQueue,
};
use crate::{Effects, Job};

/// Transactions that peers refuse use at most this fraction of the link, in equal parts per peer.
const REFUSED_LINK_DIVISOR: usize = 4;
/// The link time for refusals of one peer's unverified batches. An id is under a quarter of a
/// transaction, so a correct peer with an equal link stays below it. Any other times out.
const REFUSAL_US_PER_S: u64 = 1_000_000 / (4 * REFUSED_LINK_DIVISOR as u64);

/// A peer's batch after its stateless checks, and whether it is delegated.
pub(super) type VerifiedBatch = (
    PeerId,
    bool,
    Result<Vec<Arc<VerifiedTransaction>>, TransactionError>,
);

/// A transaction as its client encoded it.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct EncodedTransaction(#[cbor(n(0), with = "surge_crypto::codec::bytes")] pub Bytes);

fn count_batch_bytes(batch: &[EncodedTransaction]) -> usize {
    batch.iter().map(|transaction| transaction.0.len()).sum()
}

fn has_room(batch: &[EncodedTransaction], size: usize) -> bool {
    batch.len() < MAX_BUNDLE_TRANSACTIONS && count_batch_bytes(batch) + size <= MAX_BUNDLE_BYTES
}

/// Sends `transactions` in messages of at most one bundle's worth.
pub(super) fn send_batches(
    effects: &mut Effects,
    peer: PeerId,
    transactions: Vec<EncodedTransaction>,
    create_message: fn(Vec<EncodedTransaction>) -> MempoolMessage,
) {
    let mut transactions = transactions.into_iter().peekable();
    while let Some(first) = transactions.next() {
        let mut batch = vec![first];
        while let Some(next) = transactions.next_if(|next| has_room(&batch, next.0.len())) {
            batch.push(next);
        }
        // Peers can fetch EB data from others, but these transactions only from this node.
        effects.send(peer, Priority::Committed, create_message(batch));
    }
}

#[derive(Debug)]
struct PeerState {
    identity: ed25519::PublicKey,
    unsent: Vec<EncodedTransaction>,
    /// Other pools are preferred until this time.
    backoff_time: Timestamp,
    /// The peer is no target until this time, even if there is no other.
    resume_time: Timestamp,
    refusal_allowance_us: TokenBucket,
}

#[derive(Debug, Default)]
pub(super) struct Forwarder {
    peers: BTreeMap<PeerId, PeerState>,
    /// The pools that take turns to receive a batch.
    targets: Vec<PeerId>,
    /// The number of peers that could be targets, paused or not.
    candidate_count: usize,
    /// Bytes assigned by turn, which determine whose turn it is.
    assigned_bytes: usize,
    /// The batches that peers have forwarded to this node.
    unverified: WorkQueue<PeerId, (PeerId, bool, Vec<Bytes>)>,
}

impl Forwarder {
    pub fn add_peer(&mut self, peer: PeerId, identity: ed25519::PublicKey) {
        let state = PeerState {
            identity,
            unsent: Vec::new(),
            backoff_time: Timestamp::default(),
            resume_time: Timestamp::default(),
            refusal_allowance_us: TokenBucket::new(REFUSAL_US_PER_S, 3 * REFUSAL_US_PER_S),
        };
        self.peers.insert(peer, state);
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
    }

    fn has_pool_peer(&self, views: &Views) -> bool {
        self.peers
            .values()
            .any(|state| views.find_pool(&state.identity).is_some())
    }

    /// Chooses the peers for the next batches, and returns whether there is one. A node without stake
    /// that has no pool among its peers, such as a new producer behind its relays, uses any peer.
    pub fn select_targets(&mut self, now: Timestamp, views: &Views, has_stake: bool) -> bool {
        let needs_relay = !has_stake && !self.has_pool_peer(views);
        let pools = self
            .peers
            .iter()
            .filter(|(_, state)| needs_relay || views.find_pool(&state.identity).is_some());
        self.candidate_count = pools.clone().count();
        let pools = pools.filter(|(_, state)| state.resume_time <= now);
        let earliest_time = pools
            .clone()
            .map(|(_, state)| state.backoff_time.max(now))
            .min();
        let available = pools.filter(|(_, state)| Some(state.backoff_time) <= earliest_time);
        self.targets = available.map(|(peer, _)| *peer).collect();
        !self.targets.is_empty()
    }

    /// Avoids a pool that neither bundled nor refused a transaction.
    pub fn record_timeout(&mut self, effects: &Effects, peer: PeerId) {
        self.extend_backoff(
            peer,
            effects.now() + 6 * effects.limits().mempool.diffusion_timeout,
        );
    }

    pub fn flush_batches(&mut self, effects: &mut Effects) {
        for (peer, state) in &mut self.peers {
            send_batches(
                effects,
                *peer,
                std::mem::take(&mut state.unsent),
                MempoolMessage::Forward,
            );
        }
    }

    /// Starts the stateless checks of a batch that `peer` forwarded or delegated.
    pub fn verify_batch(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        batch: Vec<EncodedTransaction>,
        is_delegated: bool,
    ) {
        let (count, size) = (batch.len(), count_batch_bytes(&batch));
        if count > MAX_BUNDLE_TRANSACTIONS || size > MAX_BUNDLE_BYTES {
            let reason = format!(
                "forwarded {count} transactions of {size} bytes; the maximum is {MAX_BUNDLE_TRANSACTIONS} of {MAX_BUNDLE_BYTES} bytes"
            );
            return effects.report_violation(peer, reason);
        }
        let encodings: Vec<Bytes> = batch.into_iter().map(|transaction| transaction.0).collect();
        // Charging by size also bounds the memory of the queue.
        let work = size as Work * WORK_PER_BYTE
            + (count as Work + 1) * cost::VERIFY_TRANSACTION.as_nanos() as Work;
        if !self.unverified.has_capacity(&peer, work) {
            let Some(PeerState {
                refusal_allowance_us,
                ..
            }) = self.peers.get_mut(&peer)
            else {
                return;
            };
            if !refusal_allowance_us.has_tokens(effects.now()) {
                return;
            }
            let ids = encodings
                .iter()
                .flat_map(|bytes| compute_transaction_id(bytes))
                .collect();
            let refusal = MempoolMessage::Refuse(ids);
            let link_time =
                (effects.limits().base).compute_transfer_time(effects.count_link_bytes(&refusal));
            refusal_allowance_us.take(effects.now(), link_time.as_micros().max(1) as u64);
            return effects.send(peer, Priority::Committed, refusal);
        }
        self.unverified
            .push_request(peer, (peer, is_delegated, encodings), work);
        self.start_verification(effects);
    }

    pub fn finish_verification(&mut self, effects: &mut Effects) {
        self.unverified.is_running = false;
        self.start_verification(effects);
        self.unverified.remove_idle_sources();
    }

    fn start_verification(&mut self, effects: &mut Effects) {
        let (mut batches, mut job_work, mut count) = (Vec::new(), 0, 0);
        while Duration::from_nanos(job_work) < MAX_BACKLOG / 16
            && let Some((batch, work)) = self.unverified.pop_request()
        {
            job_work += work;
            count += batch.2.len();
            batches.push(batch);
        }
        if batches.is_empty() {
            return;
        }
        self.unverified.is_running = true;
        let cost = cost::VERIFY_TRANSACTION * count as u32;
        effects.spawn(Job::new(
            "verify_forwarded",
            JobPriority::Unreferenced,
            cost,
            move |_| {
                let results = batches.into_iter().map(|(peer, is_delegated, encodings)| {
                    (
                        peer,
                        is_delegated,
                        verify_transactions(&encodings).into_iter().collect(),
                    )
                });
                MempoolJobResult(JobOutput::Forwarded(results.collect()))
            },
        ));
    }

    fn extend_backoff(&mut self, peer: PeerId, time: Timestamp) {
        if let Some(state) = self.peers.get_mut(&peer) {
            state.backoff_time = state.backoff_time.max(time);
        }
    }

    /// Pauses `peer` until its part of the link has paid for `refused_bytes`.
    fn charge_refusal(&mut self, effects: &Effects, peer: PeerId, refused_bytes: usize) {
        let charged_bytes = refused_bytes * REFUSED_LINK_DIVISOR * self.candidate_count;
        if let Some(state) = self.peers.get_mut(&peer) {
            state.resume_time = state.resume_time.max(effects.now())
                + (effects.limits().base).compute_transfer_time(charged_bytes as u64);
        }
    }

    /// Adds `bytes` to the batch for `required_peer`, or else for the pool whose turn it is.
    fn append_transaction(
        &mut self,
        required_peer: Option<PeerId>,
        bytes: &Bytes,
    ) -> Option<PeerId> {
        let peer = required_peer.or_else(|| {
            self.assigned_bytes += bytes.len();
            let turn = (self.assigned_bytes / MAX_BUNDLE_BYTES).checked_rem(self.targets.len())?;
            Some(self.targets[turn])
        })?;
        let state = self.peers.get_mut(&peer)?;
        state.unsent.push(EncodedTransaction(bytes.clone()));
        Some(peer)
    }
}

impl Mempool {
    /// Returns whether a peer can know all parents of `transaction`. Sets `required_peer` if only one can.
    pub(super) fn has_known_parents(
        &self,
        transaction: &VerifiedTransaction,
        required_peer: &mut Option<PeerId>,
    ) -> bool {
        (self.local.iter_parents(transaction)).all(|parent| match parent.stage {
            Stage::Bundled(_) => true,
            Stage::Forwarded(peer) => *required_peer.get_or_insert(peer) == peer,
            _ => false,
        })
    }

    /// Sends `transaction` to a pool that knows all its parents, or holds it until one does.
    pub(super) fn forward_transaction(
        &mut self,
        effects: &mut Effects,
        transaction: &VerifiedTransaction,
    ) {
        let mut required_peer = None;
        if self.has_known_parents(transaction, &mut required_peer)
            && let Some(peer) = self
                .forwarder
                .append_transaction(required_peer, transaction.bytes())
        {
            self.local.set_forwarded(&transaction.id(), true);
            self.local.set_stage(
                &transaction.id(),
                Stage::Forwarded(peer),
                // It waits in that pool's queue, and then for the links.
                effects.now() + 2 * self.flow.lane.get_retry_timeout(),
            );
        } else {
            self.local.set_stage(
                &transaction.id(),
                Stage::Held,
                super::get_next_multiple(effects.now(), MAINTENANCE_INTERVAL),
            );
        }
    }

    /// Schedules another attempt for transactions that `peer` will not bundle.
    pub(super) fn retry_forwarding(
        &mut self,
        effects: &Effects,
        peer: PeerId,
        ids: &[TransactionId],
    ) {
        let retry_time = super::get_next_multiple(effects.now(), MAINTENANCE_INTERVAL);
        self.forwarder
            .extend_backoff(peer, retry_time + MAINTENANCE_INTERVAL);
        for id in ids {
            if let Some(entry) = self.local.get_entry(id)
                && entry.stage == Stage::Forwarded(peer)
            {
                if matches!(entry.delegation, Some(Delegation::Sent(..)))
                    && self.bundler.can_bundle()
                {
                    let transaction = entry.transaction.clone();
                    self.counters.delegation_refusals += 1;
                    self.delegator.record_refusal(effects.now(), peer);
                    self.stage_transaction(effects, transaction, false);
                    continue;
                }
                let size = entry.transaction.size();
                // No pool takes a fee that the floor has passed, so this node must bundle it.
                let is_outbid = entry.rank.chain_level < self.flow.prices().floor;
                self.forwarder.charge_refusal(effects, peer, size);
                self.flow.pacer.refund_release(size as u64);
                self.local.set_forwarded(id, is_outbid);
                self.local.set_stage(id, Stage::Held, retry_time);
            }
        }
    }

    /// Admits a peer's transactions under the same rules as a client's.
    pub(super) fn admit_forwarded(
        &mut self,
        effects: &mut Effects,
        (peer, is_delegated, result): VerifiedBatch,
    ) {
        let Some(sender) = self.forwarder.peers.get(&peer) else {
            return;
        };
        let is_from_pool = self.views.find_pool(&sender.identity).is_some();
        let transactions = match result {
            Ok(transactions) => transactions,
            Err(error) => {
                return effects
                    .report_violation(peer, format!("forwarded an invalid transaction: {error}"));
            }
        };
        // A relay passes them on only to a pool, so no transaction can loop.
        let can_admit = effects.readiness().may_report_chain()
            && (self.bundler.can_bundle()
                || !self.bundler.has_stake && self.forwarder.has_pool_peer(&self.views));
        let mut refused_ids = Vec::new();
        for transaction in transactions {
            let id = transaction.id();
            if is_delegated {
                if !(can_admit && is_from_pool && self.admit_delegated(effects, peer, transaction))
                {
                    refused_ids.push(id);
                }
                continue;
            }
            let submitter = Submitter::Peer(peer, self.postponed.record_arrival(effects.now()));
            if can_admit && self.defer_admission(effects, submitter, &transaction) {
                continue;
            }
            if !can_admit || self.admit_transaction(effects, transaction).is_err() {
                refused_ids.push(id);
            }
            self.local.set_forwarded(&id, true);
            if can_admit {
                self.release_replica(&id);
            }
            // The claim that would deny it is that pool's own, for the bundle that producers skipped.
            if is_from_pool {
                self.local.record_denial(Timestamp::default(), &id);
            }
        }
        if !refused_ids.is_empty() {
            effects.send(
                peer,
                Priority::Committed,
                MempoolMessage::Refuse(refused_ids),
            );
        }
    }
}
