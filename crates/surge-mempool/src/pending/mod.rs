//! The pending transactions of the whole network as one node knows them: the EBs of the live branch,
//! the transactions that the node tracks, and the bundles that it has received.

mod detail;
mod feed;
mod index;
mod order;
mod output_index;
mod query;
mod resolver;
mod state;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use foldhash::{HashMap, fast::RandomState};
use imbl::{GenericHashMap, OrdMap, shared_ptr::DefaultSharedPtr};
use surge_consensus::Timestamp;
use surge_ledger::{OutputReference, TransactionId, VerifiedTransaction};

pub use self::{
    detail::{Conflict, PendingDetail, PendingStage},
    feed::{FeedEvent, FeedTransaction, PendingFeed, Retraction},
    output_index::PendingOutputIndex,
    query::PendingQuery,
};
pub(super) use self::{
    index::{BundleIndex, Group, GroupChange, Source},
    order::{ListedTransactions, ReaderIndex},
    resolver::{Resolver, TrackedTransactions, Verdict, WorkExhausted},
    state::{PendingState, TransitionCache},
};
use surge_core::{BranchView, ChainView};

use super::batches::Views;

/// A hash map whose clones share their unchanged entries.
type PersistentMap<Key, Value> = GenericHashMap<Key, Value, RandomState, DefaultSharedPtr>;

/// What queries see of the outputs of a tracked transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Visibility {
    Listed,
    /// It is suspended, and so is a child.
    Spendable,
    /// Like `Spendable`, but its Plutus scripts have not run, so the feed does not report it.
    Unchecked,
    /// It is expired or has never been valid.
    Hidden,
}

/// A transaction that the node tracks, and that no block or EB has.
#[derive(Clone, Debug)]
pub(super) struct Tracked {
    pub transaction: Arc<VerifiedTransaction>,
    pub visibility: Visibility,
}

/// Inserts, replaces or removes a transaction, by its sequence number in the order of admission.
pub(super) type TrackedChange = (u64, Option<Tracked>);

/// An atomic update of a [`PendingView`].
#[derive(Clone, Debug)]
pub struct PendingChange {
    pub(super) views: Views,
    /// Like [`TrackedChange`] and [`GroupChange`].
    pub(super) tracked: BTreeMap<u64, Option<Tracked>>,
    pub(super) groups: BTreeMap<u64, Option<Group>>,
    pub(super) unreadable_spenders: Arc<HashMap<OutputReference, TransactionId>>,
    /// See [`PendingView::is_complete`].
    pub is_complete: bool,
    /// The time since its admission of each transaction that a new block includes.
    pub inclusion_latencies: Vec<Duration>,
}

impl PendingChange {
    /// Creates a change without a mempool. The index in `admitted` is the order of admission, and
    /// `None` stands for a transaction that is no longer pending.
    pub fn from_admitted(
        chain: Arc<ChainView>,
        branch: Arc<BranchView>,
        admitted: impl Iterator<Item = Option<Arc<VerifiedTransaction>>>,
    ) -> Self {
        let track = |transaction| Tracked {
            transaction,
            visibility: Visibility::Listed,
        };
        Self {
            views: Views { chain, branch },
            tracked: (0..)
                .zip(admitted.map(|transaction| transaction.map(track)))
                .collect(),
            groups: BTreeMap::new(),
            unreadable_spenders: Arc::default(),
            is_complete: true,
            inclusion_latencies: Vec::new(),
        }
    }

    /// Returns the change that has the effect of this one and then of `later`, with the latencies of
    /// `later`. A transaction that comes and goes between them then costs the view nothing.
    pub fn merge(mut self, later: Self) -> Self {
        self.tracked.extend(later.tracked);
        self.groups.extend(later.groups);
        Self {
            tracked: self.tracked,
            groups: self.groups,
            ..later
        }
    }

    /// Marks the transactions of [`Self::from_admitted`] as suspended.
    pub fn suspend_admitted(mut self) -> Self {
        for tracked in self.tracked.values_mut().flatten() {
            tracked.visibility = Visibility::Spendable;
        }
        self
    }
}

/// An observer's copy of what admission reads. Cloning is O(1), so a query can keep a snapshot
/// while the view changes.
#[derive(Clone, Debug)]
pub struct PendingView {
    views: Views,
    transitioned_ledger: Arc<TransitionCache>,
    tracked: OrdMap<u64, Tracked>,
    sequences: PersistentMap<TransactionId, u64>,
    /// The tracked and listed transaction that spends each input.
    spenders: PersistentMap<OutputReference, TransactionId>,
    /// The inputs of the pending admissions that the node cannot read.
    unreadable_spenders: Arc<HashMap<OutputReference, TransactionId>>,
    readers: ReaderIndex,
    bundles: BundleIndex,
    is_complete: bool,
}

impl PendingView {
    pub fn new(chain: Arc<ChainView>) -> Self {
        let branch = Arc::new(BranchView::new(&chain.tip().ledger, Vec::new()));
        Self {
            views: Views { chain, branch },
            transitioned_ledger: Arc::default(),
            tracked: OrdMap::new(),
            sequences: PersistentMap::default(),
            spenders: PersistentMap::default(),
            unreadable_spenders: Arc::default(),
            readers: ReaderIndex::default(),
            bundles: BundleIndex::new(true),
            is_complete: true,
        }
    }

    pub fn apply_change(&mut self, change: PendingChange) {
        // One change can move an id or an input from one sequence number to another.
        for sequence in change.tracked.keys() {
            if let Some(old) = self.tracked.remove(sequence) {
                self.sequences.remove(&old.transaction.id());
                self.readers.remove_transaction(&old.transaction);
                for input in old.get_claimed_inputs() {
                    self.spenders.remove(input);
                }
            }
        }
        for (sequence, new) in change.tracked {
            if let Some(new) = new {
                let id = new.transaction.id();
                self.sequences.insert(id, sequence);
                self.spenders
                    .extend(new.get_claimed_inputs().iter().map(|input| (*input, id)));
                if new.visibility == Visibility::Listed {
                    self.readers.insert_transaction(&new.transaction);
                }
                self.tracked.insert(sequence, new);
            }
        }
        for group in change.groups {
            self.bundles.apply_change(group);
        }
        if !Arc::ptr_eq(&self.views.branch, &change.views.branch) {
            self.transitioned_ledger = Arc::default();
        }
        self.unreadable_spenders = change.unreadable_spenders;
        (self.views, self.is_complete) = (change.views, change.is_complete);
    }

    /// Builds the indexes that are otherwise built at their first lookup, so that later clones share them.
    pub fn build_indexes(&self) {
        self.bundles.build_indexes();
    }

    /// The chain on which the transactions are pending.
    pub fn chain(&self) -> &Arc<ChainView> {
        &self.views.chain
    }

    pub fn branch(&self) -> &Arc<BranchView> {
        &self.views.branch
    }

    /// `false` while the node reads pending transactions back from its disk.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    fn get_tracked(&self, id: &TransactionId) -> Option<&Tracked> {
        self.tracked.get(self.sequences.get(id)?)
    }

    /// Iterates over the copies of transaction `id` whose Plutus scripts have passed, each with the
    /// arrival time of its bundle.
    fn iter_checked_copies(
        &self,
        id: TransactionId,
    ) -> impl Iterator<Item = (&Arc<VerifiedTransaction>, Option<Timestamp>)> {
        let tracked = self.get_tracked(&id).filter(|tracked| tracked.is_checked());
        let bundled = (self.bundles.iter_copies(id))
            .filter(|copy| !copy.has_unchecked_scripts)
            .map(|copy| (copy.transaction, copy.arrival_time));
        (tracked
            .map(|tracked| (&tracked.transaction, None))
            .into_iter())
        .chain(bundled)
    }
}

impl PartialEq for Tracked {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.transaction, &other.transaction) && self.visibility == other.visibility
    }
}

impl Tracked {
    fn is_visible(&self) -> bool {
        self.visibility != Visibility::Hidden
    }

    fn is_checked(&self) -> bool {
        matches!(self.visibility, Visibility::Listed | Visibility::Spendable)
    }

    fn get_claimed_inputs(&self) -> &[OutputReference] {
        match self.visibility {
            Visibility::Listed => self.transaction.inputs(),
            _ => &[],
        }
    }
}

impl TrackedTransactions for PendingView {
    fn is_tracked(&self, id: &TransactionId) -> bool {
        self.sequences.contains_key(id)
    }

    fn get_pending(&self, id: &TransactionId) -> Option<&VerifiedTransaction> {
        let tracked = self.get_tracked(id)?;
        tracked.is_visible().then_some(&tracked.transaction)
    }
}
