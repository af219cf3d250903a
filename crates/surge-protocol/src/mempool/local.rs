//! The admitted transactions that no block or live EB has decided, indexed by input, fee and deadline.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use foldhash::{HashMap, fast::RandomState};
use indexmap::{IndexMap, IndexSet};
use surge_consensus::Timestamp;
use surge_ledger::{Output, OutputReference, Slot, TransactionId, VerifiedTransaction};

use super::fees::FeeLevel;
use crate::PeerId;

/// Time after which a bundled transaction is overdue. A working lane selects it within 8 s.
pub(super) const SELECTION_TIMEOUT: Duration = Duration::from_secs(12);

/// How far an admitted transaction has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// Waits in the fee queue.
    Queued,
    /// Claimed, and waits for its bundle to be sealed.
    Staged,
    /// Returns to the queue at its deadline, unless a bundle with it arrives first.
    Held,
    /// Sent to a pool.
    Forwarded(PeerId),
    /// In a bundle, of any origin, that arrived at this time.
    Bundled(Timestamp),
    /// Has lacked an input since this time. A rollback or a cut removed its parent.
    Orphaned(Timestamp),
    /// Reported as expired at this time. Tracked until that is final.
    Expired(Timestamp),
}

/// A transaction with the slot of its admission.
#[derive(Clone, Debug)]
pub(super) struct Admitted {
    pub transaction: Arc<VerifiedTransaction>,
    pub slot: Slot,
    /// Whether it has counted toward the release window. A cut EB must not count twice.
    pub was_selected: bool,
    /// When the newest bundle with it arrived. A lost EB can outlive that bundle.
    pub bundle_time: Option<Timestamp>,
}

/// Determines when a transaction is released.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rank {
    pub level: FeeLevel,
    pub is_urgent: bool,
    /// The transaction, this one or an ancestor, that made this one speculative at its admission.
    pub speculative_root: Option<TransactionId>,
}

#[derive(Debug)]
pub(super) struct Entry {
    pub admitted: Admitted,
    pub rank: Rank,
    sequence: u64,
    stage: Stage,
    deadline: Timestamp,
    was_denied: bool,
}

impl Entry {
    pub fn transaction(&self) -> &Arc<VerifiedTransaction> {
        &self.admitted.transaction
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    pub fn is_pending(&self) -> bool {
        !matches!(self.stage, Stage::Expired(_))
    }

    fn count_speculative_bytes(&self) -> u64 {
        let root = self.rank.speculative_root.filter(|_| self.is_pending());
        root.map_or(0, |_| self.transaction().size() as u64)
    }
}

/// One value for ordinary transactions and one for urgent ones.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ByUrgency<T> {
    pub ordinary: T,
    pub urgent: T,
}

impl<T> ByUrgency<T> {
    pub fn get(&self, is_urgent: bool) -> &T {
        if is_urgent {
            &self.urgent
        } else {
            &self.ordinary
        }
    }

    pub fn get_mut(&mut self, is_urgent: bool) -> &mut T {
        if is_urgent {
            &mut self.urgent
        } else {
            &mut self.ordinary
        }
    }
}

impl ByUrgency<u64> {
    pub fn get_total(&self) -> u64 {
        self.ordinary + self.urgent
    }
}

#[derive(Debug, Default)]
pub(super) struct LocalTransactions {
    entries: IndexMap<TransactionId, Entry, RandomState>,
    /// The pending transaction that spends each input.
    spenders: HashMap<OutputReference, TransactionId>,
    queues: ByUrgency<BTreeMap<(Reverse<FeeLevel>, u64), TransactionId>>,
    queued_bytes_by_level: BTreeMap<FeeLevel, u64>,
    deadlines: BTreeSet<(Timestamp, u64, TransactionId)>,
    in_flight: ByUrgency<u64>,
    total_bytes: u64,
    expired_count: usize,
    expired_bytes: u64,
    speculative_bytes: u64,
    next_sequence: u64,
}

impl LocalTransactions {
    pub fn get_entry(&self, id: &TransactionId) -> Option<&Entry> {
        self.entries.get(id)
    }

    pub fn get_stage(&self, id: &TransactionId) -> Option<Stage> {
        self.get_entry(id).map(Entry::stage)
    }

    /// Returns an output of a pending transaction.
    pub fn get_output(&self, reference: &OutputReference) -> Option<Output> {
        let entry = self
            .get_entry(&reference.transaction_id)
            .filter(|entry| entry.is_pending())?;
        entry.transaction().get_output(reference.index)
    }

    pub fn get_spender(&self, reference: &OutputReference) -> Option<TransactionId> {
        self.spenders.get(reference).copied()
    }

    /// Iterates over the tracked transactions whose outputs `transaction` spends or reads.
    pub fn iter_parents<'a>(
        &'a self,
        transaction: &'a VerifiedTransaction,
    ) -> impl Iterator<Item = &'a Entry> {
        transaction
            .iter_dependencies()
            .filter_map(|input| self.get_entry(&input.transaction_id))
    }

    /// Returns `roots`, followed by the pending transactions that descend from them.
    pub fn collect_descendants(
        &self,
        roots: impl IntoIterator<Item = TransactionId>,
    ) -> IndexSet<TransactionId> {
        let mut ids: IndexSet<_> = roots.into_iter().collect();
        let mut index = 0;
        while let Some(id) = ids.get_index(index) {
            let outputs = self
                .get_entry(id)
                .into_iter()
                .flat_map(|entry| entry.transaction().iter_outputs());
            ids.extend(outputs.filter_map(|(reference, _)| self.get_spender(&reference)));
            index += 1;
        }
        ids
    }

    /// Returns the matching transactions in order of admission.
    pub fn collect_ids(&self, is_match: impl Fn(&Entry) -> bool) -> Vec<TransactionId> {
        let mut matches: Vec<_> = self
            .entries
            .iter()
            .filter(|(_, entry)| is_match(entry))
            .collect();
        matches.sort_unstable_by_key(|(_, entry)| entry.sequence);
        matches.into_iter().map(|(id, _)| *id).collect()
    }

    /// Returns the oldest queued transaction of the highest fee level, or first its queued ancestors.
    /// A parent that returns from a lost EB is queued behind its children, which no producer can
    /// select, and which would otherwise fill the release window until they expire.
    pub fn peek_queue(&self, is_urgent: bool) -> Option<&Arc<VerifiedTransaction>> {
        let (_, id) = self.queues.get(is_urgent).first_key_value()?;
        let ancestry = std::iter::successors(self.get_entry(id), |entry| {
            self.iter_parents(entry.transaction())
                .find(|parent| parent.stage == Stage::Queued)
        });
        ancestry.last().map(Entry::transaction)
    }

    /// Returns a transaction whose deadline has passed.
    pub fn peek_due(&self, now: Timestamp) -> Option<&Entry> {
        let (_, _, id) = self
            .deadlines
            .first()
            .filter(|(deadline, ..)| *deadline <= now)?;
        self.get_entry(id)
    }

    /// Returns the queued bytes that precede a new transaction at `level`.
    pub fn count_bytes_ahead(&self, level: FeeLevel) -> u64 {
        self.queued_bytes_by_level
            .range(level..)
            .map(|(_, bytes)| bytes)
            .sum()
    }

    /// Returns the highest level at which `limit_bytes` or more precede a new transaction.
    pub fn find_full_level(&self, limit_bytes: u64) -> Option<FeeLevel> {
        let mut levels = self.queued_bytes_by_level.keys().copied();
        levels.rfind(|level| self.count_bytes_ahead(*level) >= limit_bytes)
    }

    pub fn queued_bytes(&self) -> u64 {
        self.count_bytes_ahead(FeeLevel::default())
    }

    /// Bytes that have left the queue and wait for a producer.
    pub fn in_flight(&self) -> ByUrgency<u64> {
        self.in_flight
    }

    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// The part of [`Self::total_bytes`] whose expiry is not final yet.
    pub fn expired_bytes(&self) -> u64 {
        self.expired_bytes
    }

    /// The part of [`Self::total_bytes`] that is pending and was admitted as speculative.
    pub fn speculative_bytes(&self) -> u64 {
        self.speculative_bytes
    }

    pub fn pending_count(&self) -> usize {
        self.entries.len() - self.expired_count
    }

    /// Tracks a transaction, replacing any entry with its id.
    pub fn insert_entry(
        &mut self,
        admitted: Admitted,
        rank: Rank,
        stage: Stage,
        deadline: Timestamp,
    ) {
        let id = admitted.transaction.id();
        self.remove_entry(&id);
        let entry = Entry {
            admitted,
            rank,
            sequence: self.next_sequence,
            stage,
            deadline,
            was_denied: false,
        };
        self.next_sequence += 1;
        self.attach_entry(entry);
    }

    pub fn remove_entry(&mut self, id: &TransactionId) -> Option<Admitted> {
        self.detach_entry(id).map(|entry| entry.admitted)
    }

    pub fn set_stage(&mut self, id: &TransactionId, stage: Stage, deadline: Timestamp) {
        if let Some(entry) = self.detach_entry(id) {
            self.attach_entry(Entry {
                stage,
                deadline,
                ..entry
            });
        }
    }

    /// Returns whether this is the first denial of the transaction's claim. Only that one delays it.
    pub fn record_denial(&mut self, id: &TransactionId) -> bool {
        self.entries
            .get_mut(id)
            .is_some_and(|entry| !std::mem::replace(&mut entry.was_denied, true))
    }

    /// Notes that a bundle carries `transactions`, so that this node does not bundle them again.
    pub fn mark_bundled(&mut self, now: Timestamp, transactions: &[Arc<VerifiedTransaction>]) {
        if self.entries.is_empty() {
            return;
        }
        for transaction in transactions {
            // A copy with the same id and other witnesses may be invalid.
            let is_first_copy = |entry: &Entry| {
                !matches!(entry.stage, Stage::Bundled(_) | Stage::Expired(_))
                    && entry.transaction().bytes() == transaction.bytes()
            };
            if self.get_entry(&transaction.id()).is_some_and(is_first_copy) {
                self.entries[&transaction.id()].admitted.bundle_time = Some(now);
                self.set_stage(
                    &transaction.id(),
                    Stage::Bundled(now),
                    now + SELECTION_TIMEOUT,
                );
            }
        }
    }

    fn attach_entry(&mut self, entry: Entry) {
        let Entry { rank, sequence, .. } = entry;
        let (id, size) = (entry.transaction().id(), entry.transaction().size() as u64);
        self.total_bytes += size;
        self.speculative_bytes += entry.count_speculative_bytes();
        self.deadlines.insert((entry.deadline, sequence, id));
        match entry.stage {
            Stage::Queued => {
                self.queues
                    .get_mut(rank.is_urgent)
                    .insert((Reverse(rank.level), sequence), id);
                *self.queued_bytes_by_level.entry(rank.level).or_default() += size;
            }
            Stage::Expired(_) => {
                self.expired_count += 1;
                self.expired_bytes += size;
            }
            Stage::Orphaned(_) => {}
            _ => *self.in_flight.get_mut(rank.is_urgent) += size,
        }
        if entry.is_pending() {
            for input in entry.transaction().inputs() {
                self.spenders.entry(*input).or_insert(id);
            }
        }
        self.entries.insert(id, entry);
    }

    fn detach_entry(&mut self, id: &TransactionId) -> Option<Entry> {
        let entry = self.entries.swap_remove(id)?;
        let Entry { rank, sequence, .. } = entry;
        let size = entry.transaction().size() as u64;
        self.total_bytes -= size;
        self.speculative_bytes -= entry.count_speculative_bytes();
        self.deadlines.remove(&(entry.deadline, sequence, *id));
        match entry.stage {
            Stage::Queued => {
                self.queues
                    .get_mut(rank.is_urgent)
                    .remove(&(Reverse(rank.level), sequence));
                *self.queued_bytes_by_level.entry(rank.level).or_default() -= size;
            }
            Stage::Expired(_) => {
                self.expired_count -= 1;
                self.expired_bytes -= size;
            }
            Stage::Orphaned(_) => {}
            _ => *self.in_flight.get_mut(rank.is_urgent) -= size,
        }
        for input in entry.transaction().inputs() {
            if self.spenders.get(input) == Some(id) {
                self.spenders.remove(input);
            }
        }
        Some(entry)
    }
}
