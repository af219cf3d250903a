//! The table of the transactions that this node is responsible for, indexed by input, fee and deadline.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::Arc,
};

use foldhash::{HashMap, fast::RandomState};
use indexmap::{IndexMap, IndexSet};
use surge_consensus::Timestamp;
use surge_core::{ClientKey, PeerId};
use surge_ledger::{
    Coin, Credential, OutputReference, Slot, StakeAction, TransactionId, VerifiedTransaction,
};

use super::{
    backlog_lists::{BacklogKey, compute_backlog_key},
    batches::BatchId,
    delegation::Delegation,
    fees::{FeeHistogram, FeeLevel, PackageFees},
    id_index::{BatchIndex, ChildIndex},
    pending::{
        ListedTransactions, ReaderIndex, Tracked, TrackedChange, TrackedTransactions, Visibility,
    },
};
use crate::Effects;

/// The state of a tracked transaction. The first five are *active*: the transaction is valid on the
/// live branch plus the other active transactions, and no two of them spend the same input.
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
    /// In a bundle, of any origin, from which producers can select it since this time.
    Bundled(Timestamp),
    /// In an EB of the live branch, or in an unconfirmed block.
    Selected(BatchId),
    /// Pending but not valid since this time, for a reason that no block has decided.
    Suspended(Timestamp),
    /// Reported as expired at this time. Tracked until that is final.
    Expired(Timestamp),
}

impl Stage {
    pub fn is_active(self) -> bool {
        self.is_unselected() && !self.is_suspended()
    }

    /// Whether the transaction is pending and in no block or EB.
    pub fn is_unselected(self) -> bool {
        !self.is_selected() && !self.is_expired()
    }

    pub fn is_selected(self) -> bool {
        matches!(self, Self::Selected(_))
    }

    fn get_batch(self) -> Option<BatchId> {
        match self {
            Self::Selected(batch) => Some(batch),
            _ => None,
        }
    }

    pub fn is_suspended(self) -> bool {
        matches!(self, Self::Suspended(_))
    }

    pub fn is_expired(self) -> bool {
        matches!(self, Self::Expired(_))
    }
}

/// The parts of the queue, in the order in which they are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum QueueClass {
    New,
    /// Another node has refused a child of it, whose client retries for a limited time.
    Requested,
    /// It has an ancestor in the backlog.
    Dependent,
    /// It was queued during an outage.
    Backlog,
    /// Another pool has listed it, and probably releases it first.
    Copy,
}

/// The orders in which the queue is served.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum QueueOrder {
    /// The highest fee first, of those that are new or pay an urgent fee themselves.
    Fee,
    Age(QueueClass),
}

/// Determines when a transaction is released.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rank {
    pub level: FeeLevel,
    /// The lowest level of the transaction and its queued ancestors.
    pub chain_level: FeeLevel,
    pub package: PackageFees,
    pub is_urgent: bool,
    /// `level` and `is_urgent` of the transaction without its ancestors.
    pub own_level: FeeLevel,
    pub has_urgent_fee: bool,
    /// Whether no EB can carry it.
    pub is_ranking_only: bool,
    pub has_scripts: bool,
    /// The transaction, this one or an ancestor, that made this one speculative at its admission.
    pub speculative_root: Option<TransactionId>,
}

impl Rank {
    /// Returns the rank that decides admission. A cheap parent delays a child, but does not get it refused.
    pub fn omit_ancestors(self) -> Self {
        Self {
            level: self.own_level,
            is_urgent: self.has_urgent_fee,
            ..self
        }
    }

    /// Sets `speculative_root`. If there is one, `transaction` ranks as if it paid the minimum fee.
    pub fn set_speculative_root(
        &mut self,
        transaction: &VerifiedTransaction,
        speculative_root: Option<TransactionId>,
    ) {
        if speculative_root.is_some() {
            *self = Self {
                package: PackageFees::new(transaction, FeeLevel::default()),
                is_ranking_only: self.is_ranking_only,
                has_scripts: self.has_scripts,
                speculative_root,
                ..Self::default()
            };
        }
    }
}

/// What the node knows of the witnesses and the `is_valid` flag of a tracked encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verification {
    /// It was read from the disk or from a bundle, and has not been valid since.
    Unverified,
    RunningScripts,
    Failed,
    /// It has been valid, with its scripts, or a batch has applied it.
    Passed,
}

#[derive(Debug)]
pub(super) struct Entry {
    pub transaction: Arc<VerifiedTransaction>,
    pub admitted_slot: Slot,
    pub rank: Rank,
    /// When the newest bundle with it arrived. A lost EB can outlive that bundle.
    pub bundle_time: Option<Timestamp>,
    pub stage: Stage,
    pub verification: Verification,
    /// `false` for another node's transaction that has not been valid here. It has no status.
    pub is_recorded: bool,
    pub sequence: u64,
    /// The first client that submitted it since the node's start.
    pub client: Option<ClientKey>,
    /// Whether producers may select it after a later transaction with the same fee level.
    pub may_be_overtaken: bool,
    deadline: Option<Timestamp>,
    /// When its claim was first denied.
    pub denial_time: Option<Timestamp>,
    /// When this node [adopted](super::adoption) it.
    pub adoption_time: Option<Timestamp>,
    /// Whether this node has sent it to a peer that did not refuse it, or received it from one.
    pub was_forwarded: bool,
    pub delegation: Option<Delegation>,
    /// Whether it may have left this node without a reply, or before it was read from disk.
    was_sent: bool,
    /// Whether another node bundled it before this node had released it.
    pub was_copied: bool,
    /// Whether every member of the node's gateway pool tracks it, so that only the leader releases it.
    pub is_replicated: bool,
    pub class: QueueClass,
}

impl Entry {
    /// Whether its stored status is `pending`.
    pub fn is_pending(&self) -> bool {
        self.is_recorded && !self.stage.is_expired()
    }

    /// Returns whether a producer may select it, whatever this node does.
    pub fn may_be_on_network(&self) -> bool {
        self.was_sent || self.bundle_time.is_some() || matches!(self.stage, Stage::Forwarded(_))
    }

    pub fn has_unchecked_scripts(&self) -> bool {
        self.transaction.has_plutus_scripts() && self.verification != Verification::Passed
    }

    fn get_visibility(&self) -> Option<Visibility> {
        match self.stage {
            Stage::Selected(_) => None,
            _ if !self.is_pending() => Some(Visibility::Hidden),
            _ if self.has_unchecked_scripts() => Some(Visibility::Unchecked),
            Stage::Suspended(_) => Some(Visibility::Spendable),
            _ => Some(Visibility::Listed),
        }
    }

    fn iter_expired_spends(&self) -> impl Iterator<Item = (OutputReference, Coin, TransactionId)> {
        (self.transaction.inputs().iter())
            .filter(|_| self.stage.is_expired())
            .map(|input| (*input, self.transaction.fee(), self.transaction.id()))
    }

    fn to_change(&self) -> TrackedChange {
        let tracked = self.get_visibility().map(|visibility| Tracked {
            transaction: self.transaction.clone(),
            visibility,
        });
        (self.sequence, tracked)
    }
}

/// Sizes of the tracked transactions that no block or EB has.
#[derive(Debug, Default)]
pub(super) struct Sizes {
    pub total_bytes: u64,
    /// Those whose expiry is not final yet.
    pub expired_bytes: u64,
    /// Those that are pending and were admitted as speculative.
    pub speculative_bytes: u64,
    /// The active ones, and what they need of ranking blocks and of the work limit for scripts.
    pub unselected_bytes: FeeHistogram,
    pub ranking_only_bytes: FeeHistogram,
    pub script_work: FeeHistogram,
    /// The active ones that wait for release, by [`QueueClass`].
    queued_bytes: [u64; 5],
    /// The other active ones.
    pub in_flight_bytes: FeeHistogram,
}

impl Sizes {
    pub fn get_queued_bytes(&self, class: QueueClass) -> u64 {
        self.queued_bytes[class as usize]
    }

    pub fn count_queued_bytes(&self) -> u64 {
        self.queued_bytes.iter().sum()
    }

    fn update_counters(&mut self, entry: &Entry, operation: fn(u64, u64) -> u64) {
        let (size, level) = (entry.transaction.size() as u64, entry.rank.level);
        let update = |bytes: &mut u64| *bytes = operation(*bytes, size);
        match entry.stage {
            Stage::Selected(_) => return,
            Stage::Expired(_) => update(&mut self.expired_bytes),
            Stage::Suspended(_) => {}
            Stage::Queued => update(&mut self.queued_bytes[entry.class as usize]),
            Stage::Staged | Stage::Held | Stage::Forwarded(_) | Stage::Bundled(_) => {
                self.in_flight_bytes.update_amount(level, size, operation);
            }
        }
        if entry.stage.is_active() {
            self.unselected_bytes.update_amount(level, size, operation);
            if entry.rank.is_ranking_only {
                self.ranking_only_bytes
                    .update_amount(level, size, operation);
            }
            if entry.rank.has_scripts {
                self.script_work.update_amount(
                    level,
                    entry.transaction.get_script_work(),
                    operation,
                );
            }
        }
        update(&mut self.total_bytes);
        if entry.rank.speculative_root.is_some() && !entry.stage.is_expired() {
            update(&mut self.speculative_bytes);
        }
    }
}

/// The indexes that depend on an entry's stage.
#[derive(Debug, Default)]
struct StageIndex {
    /// The active transaction that spends each input.
    spenders: HashMap<OutputReference, TransactionId>,
    /// The active transactions that read each output.
    readers: ReaderIndex,
    /// Each input of an expired transaction, with the fee and the id of that transaction.
    expired_spenders: BTreeSet<(OutputReference, Coin, TransactionId)>,
    queue_by_fee: BTreeMap<(Reverse<FeeLevel>, u64), TransactionId>,
    /// By [`QueueClass`].
    queues_by_age: [BTreeMap<u64, TransactionId>; 5],
    backlog_by_key: BTreeMap<BacklogKey, TransactionId>,
    deadlines: BTreeMap<(Timestamp, u64), TransactionId>,
    sizes: Sizes,
}

impl StageIndex {
    fn insert_entry(&mut self, entry: &Entry) {
        let (id, rank) = (entry.transaction.id(), entry.rank);
        self.sizes.update_counters(entry, u64::saturating_add);
        self.expired_spenders.extend(entry.iter_expired_spends());
        if let Some(deadline) = entry.deadline {
            self.deadlines.insert((deadline, entry.sequence), id);
        }
        if entry.stage == Stage::Queued {
            if rank.has_urgent_fee || entry.class == QueueClass::New {
                self.queue_by_fee
                    .insert((Reverse(rank.level), entry.sequence), id);
            }
            self.queues_by_age[entry.class as usize].insert(entry.sequence, id);
            if entry.class >= QueueClass::Dependent {
                self.backlog_by_key.insert(compute_backlog_key(&id), id);
            }
        }
        if entry.stage.is_active() {
            let inputs = entry.transaction.inputs().iter();
            self.spenders.extend(inputs.map(|input| (*input, id)));
            self.readers.insert_transaction(&entry.transaction);
        }
    }

    fn remove_entry(&mut self, entry: &Entry) {
        self.sizes.update_counters(entry, u64::saturating_sub);
        for spend in entry.iter_expired_spends() {
            self.expired_spenders.remove(&spend);
        }
        if let Some(deadline) = entry.deadline {
            self.deadlines.remove(&(deadline, entry.sequence));
        }
        self.queue_by_fee
            .remove(&(Reverse(entry.rank.level), entry.sequence));
        self.queues_by_age[entry.class as usize].remove(&entry.sequence);
        if entry.class >= QueueClass::Dependent {
            (self.backlog_by_key).remove(&compute_backlog_key(&entry.transaction.id()));
        }
        if entry.stage.is_active() {
            self.readers.remove_transaction(&entry.transaction);
            for input in entry.transaction.inputs() {
                self.spenders.remove(input);
            }
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct LocalTransactions {
    entries: IndexMap<TransactionId, Entry, RandomState>,
    /// By parent, tracked or not, the tracked transactions that spend or read its outputs.
    children: ChildIndex,
    batches: BatchIndex,
    /// Pairs of a [`get_stake_account`] and a tracked transaction with an action on it.
    stake_writers: BTreeSet<(Option<Credential>, Option<TransactionId>)>,
    index: StageIndex,
    /// By sequence number, the entries that have changed for observers.
    changes: BTreeMap<u64, Option<Tracked>>,
    next_sequence: u64,
    /// Whether another member leads the node's gateway pool. Replicated entries are then held, not queued.
    pub is_standby: bool,
}

impl TrackedTransactions for LocalTransactions {
    fn is_tracked(&self, id: &TransactionId) -> bool {
        self.entries.contains_key(id)
    }

    fn get_pending(&self, id: &TransactionId) -> Option<&VerifiedTransaction> {
        let entry = self.get_entry(id)?;
        (entry.is_recorded && entry.stage.is_unselected()).then_some(&entry.transaction)
    }
}

impl ListedTransactions for LocalTransactions {
    fn get_listed(&self, id: &TransactionId) -> Option<&VerifiedTransaction> {
        Some(
            &self
                .get_entry(id)
                .filter(|entry| entry.stage.is_active())?
                .transaction,
        )
    }

    fn get_spender(&self, reference: &OutputReference) -> Option<TransactionId> {
        self.index.spenders.get(reference).copied()
    }

    fn iter_listed_children(
        &self,
        id: TransactionId,
    ) -> Option<impl Iterator<Item = TransactionId>> {
        Some(self.iter_children(id))
    }

    fn iter_readers(&self, reference: OutputReference) -> impl Iterator<Item = TransactionId> {
        self.index.readers.iter_readers(reference)
    }
}

fn sort_by_admission<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<TransactionId> {
    let mut pairs = Vec::from_iter(entries.map(|entry| (entry.sequence, entry.transaction.id())));
    pairs.sort_unstable_by_key(|(sequence, _)| *sequence);
    pairs.into_iter().map(|(_, id)| id).collect()
}

/// Returns the account that `action` changes, or `None` if it changes a pool.
fn get_stake_account(action: &StakeAction) -> Option<Credential> {
    match action {
        StakeAction::Withdraw { address, .. } => Some(address.credential),
        StakeAction::Register { credential, .. }
        | StakeAction::Deregister { credential, .. }
        | StakeAction::Delegate { credential, .. } => Some(*credential),
        StakeAction::RegisterPool { .. }
        | StakeAction::RetirePool { .. }
        | StakeAction::UpdatePool { .. } => None,
    }
}

impl LocalTransactions {
    /// Returns false only if no other tracked transaction affects the stake actions of `transaction`.
    pub fn may_affect_stake_actions(&self, transaction: &VerifiedTransaction) -> bool {
        let has_other_writer = |account| {
            (self.stake_writers.range((account, None)..))
                .take_while(|pair| pair.0 == account)
                .any(|pair| pair.1 != Some(transaction.id()))
        };
        transaction.stake_actions().iter().any(|action| {
            get_stake_account(action).is_none_or(|account| has_other_writer(Some(account)))
                || matches!(action, StakeAction::Delegate { .. }) && has_other_writer(None)
        })
    }

    pub fn get_entry(&self, id: &TransactionId) -> Option<&Entry> {
        self.entries.get(id)
    }

    pub fn get_stage(&self, id: &TransactionId) -> Option<Stage> {
        self.get_entry(id).map(|entry| entry.stage)
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }

    /// Iterates over the other active transactions that spend an input of `transaction`.
    pub fn iter_conflicts(
        &self,
        transaction: &VerifiedTransaction,
    ) -> impl Iterator<Item = TransactionId> {
        let inputs = transaction.inputs().iter();
        let spenders = inputs.filter_map(|input| self.get_spender(input));
        spenders.filter(|id| *id != transaction.id())
    }

    /// Returns the expired spender of `input` that follows transaction `id`, with `fee`, in the order of fees.
    pub fn find_next_expired_rival(
        &self,
        input: OutputReference,
        fee: Coin,
        id: TransactionId,
    ) -> Option<TransactionId> {
        let range = (Bound::Excluded((input, fee, id)), Bound::Unbounded);
        let (spent, _, rival_id) = self.index.expired_spenders.range(range).next()?;
        (*spent == input).then_some(*rival_id)
    }

    /// Iterates over the tracked transactions whose outputs `transaction` spends or reads, and that
    /// the live branch lacks.
    pub fn iter_parents<'a>(
        &'a self,
        transaction: &'a VerifiedTransaction,
    ) -> impl Iterator<Item = &'a Entry> {
        transaction
            .iter_dependencies()
            .filter_map(|input| self.get_entry(&input.transaction_id))
            .filter(|parent| !parent.stage.is_selected())
    }

    /// Iterates over the tracked transactions that spend or read an output of `parent`.
    pub fn iter_children(&self, parent: TransactionId) -> impl Iterator<Item = TransactionId> {
        self.children.iter_children(parent)
    }

    /// Returns `roots`, followed by their descendants through the stages that match.
    pub fn collect_descendants(
        &self,
        roots: impl IntoIterator<Item = TransactionId>,
        is_match: fn(Stage) -> bool,
    ) -> IndexSet<TransactionId> {
        let mut ids: IndexSet<_> = roots.into_iter().collect();
        let mut index = 0;
        while let Some(&id) = ids.get_index(index) {
            let children = self.iter_children(id);
            ids.extend(children.filter(|child| self.get_stage(child).is_some_and(is_match)));
            index += 1;
        }
        ids
    }

    /// Returns the matching transactions in order of admission.
    pub fn collect_ids(&self, is_match: impl Fn(&Entry) -> bool) -> Vec<TransactionId> {
        sort_by_admission(self.iter_entries().filter(|entry| is_match(entry)))
    }

    /// Like [`Self::collect_ids`], among those of [`Self::iter_batch`].
    pub fn collect_batch_ids(
        &self,
        batch: Option<BatchId>,
        is_match: impl Fn(&Entry) -> bool,
    ) -> Vec<TransactionId> {
        sort_by_admission(self.iter_batch(batch).filter(|entry| is_match(entry)))
    }

    /// Like [`Self::collect_batch_ids`] without a batch, but reads only the matching entries.
    pub fn collect_unselected_ids(
        &self,
        is_match: impl Fn(&TransactionId) -> bool,
    ) -> Vec<TransactionId> {
        let ids = self.batches.iter_ids(None).filter(|id| is_match(id));
        sort_by_admission(ids.map(|id| &self.entries[id]))
    }

    /// Iterates over the transactions that `batch` has selected, or that none has.
    pub fn iter_batch(&self, batch: Option<BatchId>) -> impl Iterator<Item = &Entry> {
        self.batches.iter_ids(batch).map(|id| &self.entries[id])
    }

    pub fn batches(&self) -> &BatchIndex {
        &self.batches
    }

    /// Returns `head`, or first its queued ancestors.
    /// A parent that returns from a lost EB can be queued behind its children, which no producer can
    /// select without it.
    ///
    /// `path` keeps the way to that ancestor between calls, so that releasing a chain takes linear time.
    pub fn find_first_ancestor<'a>(
        &'a self,
        head: &'a Entry,
        path: &mut Vec<TransactionId>,
    ) -> &'a Entry {
        while path
            .pop_if(|id| self.get_stage(id) != Some(Stage::Queued))
            .is_some()
        {}
        let start = path.pop().map_or(Some(head), |id| self.get_entry(&id));
        let ancestry = std::iter::successors(start, |entry| {
            self.iter_parents(&entry.transaction)
                .find(|parent| parent.stage == Stage::Queued)
        });
        path.extend(ancestry.map(|entry| entry.transaction.id()));
        (path.last().and_then(|id| self.get_entry(id))).unwrap_or(head)
    }

    pub fn get_queue_head(&self, order: QueueOrder) -> Option<&Entry> {
        self.get_entry(match order {
            QueueOrder::Fee => self.index.queue_by_fee.values().next()?,
            QueueOrder::Age(class) => self.index.queues_by_age[class as usize].values().next()?,
        })
    }

    /// Iterates over the queued transactions of `class`, oldest first.
    pub fn iter_queue(&self, class: QueueClass) -> impl Iterator<Item = &Entry> {
        (self.index.queues_by_age[class as usize].values()).filter_map(|id| self.get_entry(id))
    }

    /// Moves the queued transactions that were admitted before `slot` to the backlog.
    pub fn extend_backlog(&mut self, slot: Slot) {
        for class in [QueueClass::New, QueueClass::Dependent] {
            while let Some(head) = self.get_queue_head(QueueOrder::Age(class))
                && head.admitted_slot < slot
            {
                let id = head.transaction.id();
                self.set_class(id, QueueClass::Backlog);
            }
        }
    }

    /// Moves the transaction with `key` ahead of the backlog. Returns whether the backlog had it.
    pub fn promote_parent(&mut self, key: BacklogKey) -> bool {
        let id = self.index.backlog_by_key.get(&key).copied();
        id.map(|id| self.set_class(id, QueueClass::Requested))
            .is_some()
    }

    pub fn set_class(&mut self, id: TransactionId, class: QueueClass) {
        if let Some(entry) = self.entries.get_mut(&id) {
            self.index.remove_entry(entry);
            entry.class = class;
            self.index.insert_entry(entry);
        }
    }

    /// Returns a transaction whose deadline has passed.
    pub fn peek_due(&self, now: Timestamp) -> Option<&Entry> {
        let ((deadline, _), id) = self.index.deadlines.first_key_value()?;
        self.get_entry(id).filter(|_| *deadline <= now)
    }

    pub fn sizes(&self) -> &Sizes {
        &self.index.sizes
    }

    pub fn take_changes(&mut self) -> BTreeMap<u64, Option<Tracked>> {
        std::mem::take(&mut self.changes)
    }

    /// Tracks a transaction, replacing any entry with its id.
    pub fn insert_entry(
        &mut self,
        transaction: Arc<VerifiedTransaction>,
        admitted_slot: Slot,
        rank: Rank,
        stage: Stage,
        deadline: impl Into<Option<Timestamp>>,
    ) {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        self.remove_entry(&transaction.id());
        let is_delayed =
            |parent: &Entry| parent.stage == Stage::Queued && parent.class != QueueClass::New;
        let class = match self.iter_parents(&transaction).any(is_delayed) {
            true => QueueClass::Dependent,
            false => QueueClass::New,
        };
        self.add_entry(Entry {
            transaction,
            admitted_slot,
            rank,
            bundle_time: None,
            stage,
            verification: Verification::Unverified,
            is_recorded: true,
            client: None,
            may_be_overtaken: false,
            sequence,
            deadline: deadline.into(),
            denial_time: None,
            adoption_time: None,
            was_forwarded: false,
            delegation: None,
            was_sent: false,
            was_copied: false,
            is_replicated: false,
            class,
        });
    }

    /// Replaces the tracked encoding of a transaction with `copy`, which is valid.
    pub fn replace_copy(&mut self, copy: Arc<VerifiedTransaction>, rank: Rank) {
        if let Some(entry) = self.remove_entry(&copy.id()) {
            // Observers take the bytes of one sequence number for constant.
            let sequence = self.next_sequence;
            self.next_sequence += 1;
            self.add_entry(Entry {
                transaction: copy,
                rank,
                verification: Verification::Passed,
                sequence,
                ..entry
            });
        }
    }

    fn add_entry(&mut self, entry: Entry) {
        let id = entry.transaction.id();
        for input in entry.transaction.iter_dependencies() {
            self.children.insert_child(input.transaction_id, id);
        }
        self.batches.insert_id(entry.stage.get_batch(), id);
        let actions = entry.transaction.stake_actions().iter();
        (self.stake_writers).extend(actions.map(|action| (get_stake_account(action), Some(id))));
        self.index.insert_entry(&entry);
        self.changes.extend([entry.to_change()]);
        self.entries.insert(id, entry);
    }

    pub fn remove_entry(&mut self, id: &TransactionId) -> Option<Entry> {
        let entry = self.entries.swap_remove(id)?;
        self.index.remove_entry(&entry);
        for action in entry.transaction.stake_actions() {
            self.stake_writers
                .remove(&(get_stake_account(action), Some(*id)));
        }
        for input in entry.transaction.iter_dependencies() {
            self.children.remove_child(input.transaction_id, *id);
        }
        self.batches.remove_id(entry.stage.get_batch(), id);
        if !entry.stage.is_selected() {
            self.changes.insert(entry.sequence, None);
        }
        Some(entry)
    }

    pub fn set_stage(
        &mut self,
        id: &TransactionId,
        stage: Stage,
        deadline: impl Into<Option<Timestamp>>,
    ) {
        let Some(entry) = self.entries.get_mut(id) else {
            return;
        };
        let stage = match stage {
            Stage::Queued if self.is_standby && entry.is_replicated => Stage::Held,
            stage => stage,
        };
        let visibility = entry.get_visibility();
        self.index.remove_entry(entry);
        if entry.stage.get_batch() != stage.get_batch() {
            self.batches.remove_id(entry.stage.get_batch(), id);
            self.batches.insert_id(stage.get_batch(), *id);
        }
        (entry.stage, entry.deadline) = (stage, deadline.into());
        self.index.insert_entry(entry);
        if entry.get_visibility() != visibility {
            self.changes.extend([entry.to_change()]);
        }
    }

    pub fn set_recorded(&mut self, id: &TransactionId, is_recorded: bool) -> Option<&Entry> {
        let entry = self.entries.get_mut(id)?;
        entry.is_recorded = is_recorded;
        self.changes.extend([entry.to_change()]);
        Some(entry)
    }

    pub fn set_verification(&mut self, id: &TransactionId, verification: Verification) {
        if let Some(entry) = self.entries.get_mut(id) {
            let visibility = entry.get_visibility();
            entry.verification = verification;
            if entry.get_visibility() != visibility {
                self.changes.extend([entry.to_change()]);
            }
        }
    }

    pub fn set_bundle_time(&mut self, id: &TransactionId, time: Timestamp) {
        if let Some(entry) = self.entries.get_mut(id) {
            entry.bundle_time = Some(time);
        }
    }

    pub fn set_adoption_time(&mut self, id: &TransactionId, time: Timestamp) {
        if let Some(entry) = self.entries.get_mut(id) {
            entry.adoption_time = Some(time);
        }
    }

    pub fn set_client(&mut self, id: &TransactionId, client: ClientKey) {
        if let Some(entry) = self.entries.get_mut(id) {
            entry.client.get_or_insert(client);
        }
    }

    pub fn mark_overtakable(&mut self, id: &TransactionId) {
        if let Some(entry) = self.entries.get_mut(id) {
            entry.may_be_overtaken = true;
        }
    }

    pub fn set_replicated(&mut self, id: &TransactionId, is_replicated: bool) {
        if let Some(entry) = self.entries.get_mut(id) {
            entry.is_replicated = is_replicated;
        }
    }

    pub fn mark_sent(&mut self, id: &TransactionId) {
        if let Some(entry) = self.entries.get_mut(id) {
            entry.was_sent = true;
        }
    }

    pub fn set_forwarded(&mut self, id: &TransactionId, was_forwarded: bool) {
        if let Some(entry) = self.entries.get_mut(id) {
            entry.was_forwarded = was_forwarded;
        }
    }

    pub fn set_delegation(&mut self, id: &TransactionId, delegation: Delegation) {
        if let Some(entry) = self.entries.get_mut(id) {
            (entry.delegation, entry.was_forwarded) = (Some(delegation), true);
        }
    }

    /// Returns whether this is the first denial of the transaction's claim. Only that one delays it.
    pub fn record_denial(&mut self, now: Timestamp, id: &TransactionId) -> bool {
        let entry = self
            .entries
            .get_mut(id)
            .filter(|entry| entry.denial_time.is_none());
        entry.map(|entry| entry.denial_time = Some(now)).is_some()
    }

    /// Notes that a bundle carries `transactions`, so that this node does not bundle them again.
    pub fn mark_bundled(&mut self, effects: &Effects, transactions: &[Arc<VerifiedTransaction>]) {
        let now = effects.now();
        for transaction in transactions {
            let id = transaction.id();
            // A copy with the same id and other witnesses may be invalid.
            let is_first_copy = |entry: &Entry| {
                entry.stage.is_active()
                    && !matches!(entry.stage, Stage::Bundled(_))
                    && entry.transaction.bytes() == transaction.bytes()
            };
            if self.get_entry(&id).is_some_and(is_first_copy) {
                let entry = &mut self.entries[&id];
                entry.was_copied = matches!(entry.stage, Stage::Queued | Stage::Held);
                self.set_bundle_time(&id, now);
                self.set_stage(
                    &id,
                    Stage::Bundled(now),
                    now + effects.limits().mempool.diffusion_timeout,
                );
            }
        }
    }
}
