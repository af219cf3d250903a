//! Collects released transactions, and seals them into signed bundles.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use surge_consensus::{
    BUNDLE_OVERHEAD_BYTES, Bundle, BundleMarks, ChainConfig, MAX_BUNDLE_BYTES,
    MAX_BUNDLE_TRANSACTIONS, QueueReport, TRANSACTION_FRAMING_BYTES, Timestamp, VerifiedBundle,
};
use surge_core::TICK_INTERVAL;
use surge_crypto::ed25519;
use surge_ledger::{ProtocolVersion, TransactionId, VerifiedTransaction};

use super::{
    capacity::MovingRatio,
    local::{LocalTransactions, Stage},
};
use crate::Effects;

/// A transaction waits at most this long for a turn, unless the node has just sealed out of turn.
pub(super) const MAX_TURN_WAIT: Duration = Duration::from_millis(700);

/// Transactions of different classes are sealed separately, because EBs select them at different times.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BundleClass {
    Urgent,
    Ordinary,
    DeferredScripts,
}

#[derive(Debug)]
pub(super) struct StagedTransaction {
    pub transaction: Arc<VerifiedTransaction>,
    /// When a denial of its claim would have arrived.
    pub ready_time: Timestamp,
    /// Least time between the previous bundle and a partial one with this transaction.
    pub seal_interval: Duration,
}

/// The content of the next bundles of one class.
#[derive(Debug, Default)]
struct Staging {
    transactions: VecDeque<StagedTransaction>,
    /// The time of the last bundle that was not sealed at a turn.
    last_seal_time: Timestamp,
}

impl Staging {
    /// Takes the transactions of a bundle that is full or due. `turn_wait` is the time until the next turn.
    fn take_sealable(
        &mut self,
        now: Timestamp,
        turn_wait: Option<Duration>,
    ) -> Option<Vec<Arc<VerifiedTransaction>>> {
        let (mut bundle_bytes, mut count, mut is_due) = (BUNDLE_OVERHEAD_BYTES, 0, false);
        let is_turn = turn_wait == Some(Duration::ZERO);
        for next in self
            .transactions
            .iter()
            .take_while(|next| next.ready_time <= now)
        {
            bundle_bytes += next.transaction.size() + TRANSACTION_FRAMING_BYTES;
            if bundle_bytes > MAX_BUNDLE_BYTES || count == MAX_BUNDLE_TRANSACTIONS {
                is_due = true;
                break;
            }
            let is_turn_near =
                turn_wait.is_some_and(|wait| wait <= MAX_TURN_WAIT.min(next.seal_interval));
            is_due |= is_turn || !is_turn_near && self.last_seal_time + next.seal_interval <= now;
            count += 1;
        }
        is_due.then(|| {
            if !is_turn {
                self.last_seal_time = now;
            }
            let staged = self.transactions.drain(..count);
            staged.map(|staged| staged.transaction).collect()
        })
    }
}

#[derive(Debug)]
pub(super) struct Bundler {
    pub node_key: ed25519::SecretKey,
    /// Whether peers accept bundles that `node_key` signs.
    pub has_stake: bool,
    pub is_near_origin_limit: bool,
    pub queue_report: Option<QueueReport>,
    /// When the node has promised its peers to seal its next ordinary bundle.
    pub turn_time: Option<Timestamp>,
    pub last_turn_time: Timestamp,
    /// By [`BundleClass`].
    staging: [Staging; 3],
    sealed: VecDeque<Arc<VerifiedBundle>>,
    /// Transaction bytes per bundle byte.
    pub compression: MovingRatio,
    pub bundled_bytes: u64,
}

impl Bundler {
    pub fn new(node_key: ed25519::SecretKey) -> Self {
        Self {
            node_key,
            has_stake: false,
            is_near_origin_limit: false,
            queue_report: None,
            turn_time: None,
            last_turn_time: Timestamp::default(),
            staging: Default::default(),
            sealed: VecDeque::new(),
            compression: MovingRatio::default(),
            bundled_bytes: 0,
        }
    }

    /// Returns whether peers will fetch further ordinary bundles of this node.
    pub fn can_bundle(&self) -> bool {
        self.has_stake && !self.is_near_origin_limit
    }

    pub fn get_origin(&self) -> ed25519::PublicKey {
        self.node_key.public_key()
    }

    pub fn stage_transaction(&mut self, class: BundleClass, staged: StagedTransaction) {
        self.staging[class as usize].transactions.push_back(staged);
    }

    pub fn is_staged_as_urgent(&self, id: &TransactionId) -> bool {
        (self.staging[BundleClass::Urgent as usize]
            .transactions
            .iter())
        .any(|staged| staged.transaction.id() == *id)
    }

    /// Returns the time until the node's turn, less the jitter of ticks.
    pub fn get_turn_wait(&self, now: Timestamp) -> Option<Duration> {
        Some(self.turn_time?.duration_since(now + TICK_INTERVAL / 2))
    }

    /// Lists the ordinary transactions that wait only for the next partial bundle.
    pub fn list_waiting(&self, now: Timestamp) -> Vec<Arc<VerifiedTransaction>> {
        (self.staging[BundleClass::Ordinary as usize]
            .transactions
            .iter())
        .take_while(|staged| staged.ready_time <= now)
        .map(|staged| staged.transaction.clone())
        .collect()
    }

    pub fn poll_bundle(&mut self) -> Option<Arc<VerifiedBundle>> {
        self.sealed.pop_front()
    }

    /// Seals every bundle that is full or due, without the transactions that have left [`Stage::Staged`].
    pub fn seal_bundles(
        &mut self,
        effects: &Effects,
        config: &ChainConfig,
        version: ProtocolVersion,
        local: &mut LocalTransactions,
    ) {
        let turn_wait = self.get_turn_wait(effects.now());
        if turn_wait == Some(Duration::ZERO) {
            (self.turn_time, self.last_turn_time) = (None, effects.now());
        }
        for (class_index, staging) in self.staging.iter_mut().enumerate() {
            let turn_wait = turn_wait.filter(|_| class_index == BundleClass::Ordinary as usize);
            for StagedTransaction { transaction, .. } in &staging.transactions {
                // A rollback can undo an upgrade, and peers ban the origin of an invalid bundle.
                if transaction.check_version(version).is_err()
                    && local.get_stage(&transaction.id()) == Some(Stage::Staged)
                {
                    local.set_stage(&transaction.id(), Stage::Held, effects.now());
                }
            }
            (staging.transactions)
                .retain(|staged| local.get_stage(&staged.transaction.id()) == Some(Stage::Staged));
            while let Some(transactions) = staging.take_sealable(effects.now(), turn_wait) {
                let encodings = Vec::from_iter(
                    transactions
                        .iter()
                        .map(|transaction| transaction.bytes().clone()),
                );
                let transaction_bytes: u64 = encodings.iter().map(|bytes| bytes.len() as u64).sum();
                let (key, slot) = (&self.node_key, config.get_slot(effects.now()));
                let marks = BundleMarks {
                    is_urgent: class_index == BundleClass::Urgent as usize,
                    queue_report: self.queue_report,
                };
                let bundle = match effects.limits().diffusion.dictionary_retention {
                    Some(_) => Bundle::sign_with_dictionary(
                        config,
                        version,
                        key,
                        slot,
                        marks,
                        encodings,
                        effects.dictionary(),
                    ),
                    None => Bundle::sign_for_version(config, version, key, slot, marks, encodings),
                };
                self.bundled_bytes += transaction_bytes;
                let window_bytes = effects.limits().mempool.release_bytes_per_s as f64;
                self.compression
                    .add_sample(transaction_bytes, bundle.size().into(), window_bytes);
                local.mark_bundled(effects, &transactions);
                self.sealed.push_back(Arc::new(VerifiedBundle {
                    bundle,
                    transactions,
                }));
            }
        }
    }
}
