//! Turns the successive states of a [`PendingView`] into events.
//!
//! A feed reports a transaction while an EB of the live branch has it, or while it is valid on that
//! branch together with its ancestors. Unlike a query, it reports both sides of an undecided conflict.
//! It compares states and has no queue, so a late update costs the state machine nothing.

mod graph;
mod withheld;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
};

use imbl::OrdMap;
use indexmap::IndexSet;
use itertools::{EitherOrBoth, Itertools};
use surge_consensus::{AppliedBlock, ChainConfig, Height, Timestamp};
use surge_core::BranchView;
use surge_ledger::{
    Address, Epoch, LedgerBatch, Output, OutputReference, Slot, TransactionError, TransactionId,
    VerifiedTransaction, restore_transaction,
};

use self::{graph::DependencyGraph, withheld::WithheldTransactions};
use super::{Conflict, Group, ListedTransactions, PendingState, PendingView, Tracked};
use crate::{
    batches::{AppliedBatch, Change, Views, iter_block_batches},
    validation::{MAX_TRANSACTION_WORK, TraversalBudget},
};

/// A transaction that a feed has reported.
#[derive(Debug)]
pub struct FeedTransaction {
    pub transaction: Arc<VerifiedTransaction>,
    /// The addresses of the outputs that it spends.
    pub spent_addresses: Vec<Address>,
    /// When its bundle entered the mempool. `None` if the node had the transaction first.
    pub bundle_arrival_time: Option<Timestamp>,
}

/// Each `Pending` is followed by one `Included` or `Retraction`, after which it can recur.
#[derive(Clone, Debug)]
pub enum FeedEvent {
    /// Follows that of each pending parent.
    Pending(Arc<FeedTransaction>),
    /// An input of the transaction has a second pending spender, or a transaction that must precede it
    /// spends what it reads. At most one of them will land.
    Conflict(Arc<FeedTransaction>, Conflict),
    Retraction(Arc<FeedTransaction>, Retraction),
    Included(Arc<FeedTransaction>, Height),
    /// The `Included` events do not add up to the view's tip: blocks were rolled back, or a block
    /// has transactions whose bytes the node lacks. Always the last event of an update.
    Baseline,
    /// The node has skipped blocks. All earlier events are void, and the feed starts again.
    Reset,
}

/// Why a transaction is no longer pending, although no block includes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Retraction {
    pub reason: String,
    /// The conflict that the transaction or an ancestor has lost.
    pub conflict: Option<Conflict>,
}

impl FeedEvent {
    /// The transaction that the event is about.
    pub fn subject(&self) -> Option<&Arc<FeedTransaction>> {
        match self {
            Self::Pending(subject)
            | Self::Conflict(subject, _)
            | Self::Retraction(subject, _)
            | Self::Included(subject, _) => Some(subject),
            Self::Baseline | Self::Reset => None,
        }
    }
}

/// What has been reported of one [`PendingView`], whose size bounds its own.
#[derive(Debug)]
pub struct PendingFeed {
    views: Views,
    /// The epoch of the previous update.
    epoch: Epoch,
    tracked: BTreeMap<u64, Tracked>,
    groups: BTreeMap<u64, Group>,
    graph: DependencyGraph,
    withheld: WithheldTransactions,
    /// The transactions of the live branch whose bytes the node lacks, and their descendants in it.
    missing_ids: IndexSet<TransactionId>,
}

impl PendingFeed {
    /// Creates a feed at the tip of `view`. Its first update reports all pending transactions.
    pub fn new(view: &PendingView) -> Self {
        let chain = view.chain().clone();
        let branch = Arc::new(BranchView::new(&chain.tip().ledger, Vec::new()));
        Self {
            views: Views { chain, branch },
            epoch: view.views.get_context().epoch,
            tracked: BTreeMap::new(),
            groups: BTreeMap::new(),
            graph: DependencyGraph::default(),
            withheld: WithheldTransactions::default(),
            missing_ids: IndexSet::new(),
        }
    }

    /// Returns the events since the previous call, for any number of changes of `view`.
    pub fn collect_events(
        &mut self,
        view: &PendingView,
        config: &ChainConfig,
        slot: Slot,
    ) -> Vec<FeedEvent> {
        let mut events = Vec::new();
        if !self.views.chain.contains_block(&view.chain().confirmed) {
            *self = Self::new(view);
            events.push(FeedEvent::Reset);
        }
        let epoch = config.get_epoch(slot);
        let has_new_epoch = mem::replace(&mut self.epoch, epoch) != epoch;
        let mut update = Update {
            candidates: self.collect_changed_ids(view),
            feed: self,
            view,
            batch: view.begin_batch(config, slot),
            stake_budget: TraversalBudget(MAX_TRANSACTION_WORK),
            order_budget: TraversalBudget(MAX_TRANSACTION_WORK),
            retracted: Default::default(),
            events,
        };
        let needs_baseline = update.follow_views();
        if (update.candidates.iter()).any(|id| update.feed.missing_ids.contains(id)) {
            let ids = mem::take(&mut update.feed.missing_ids);
            update.select_uncommitted(ids);
        }
        // Rewards and pools change with the slot, even without a block.
        if has_new_epoch {
            update
                .candidates
                .extend(update.feed.withheld.iter_rejected_ids());
            update.retract_invalid(VerifiedTransaction::has_stake_actions);
        }
        update.examine_candidates();
        update
            .events
            .extend(needs_baseline.then_some(FeedEvent::Baseline));
        update.events
    }

    /// Returns whether it has reported every transaction of the live branch.
    pub fn is_complete(&self) -> bool {
        self.missing_ids.is_empty()
    }

    /// Returns the events that give a new subscriber the state of an old one.
    pub fn list_initial_events(&self) -> Vec<FeedEvent> {
        let transactions = self.graph.list_transactions(|_| true);
        let mut events = Vec::from_iter(transactions.into_iter().map(FeedEvent::Pending));
        for pending in self.graph.list_transactions(|entry| entry.is_contested) {
            events.extend(
                (self.graph.iter_conflicts(&pending.transaction))
                    .map(|conflict| FeedEvent::Conflict(pending.clone(), conflict)),
            );
        }
        for pending in (self.graph).list_transactions(|entry| entry.order_conflict.is_some()) {
            let conflict = self.graph.get_order_conflict(pending.transaction.id());
            events.extend(conflict.map(|conflict| FeedEvent::Conflict(pending, conflict)));
        }
        events.push(FeedEvent::Baseline);
        events
    }

    /// Returns the transactions of which a usable copy has appeared or disappeared.
    fn collect_changed_ids(&mut self, view: &PendingView) -> VecDeque<TransactionId> {
        let mut ids = VecDeque::new();
        synchronize_map(
            &mut self.tracked,
            &view.tracked,
            Tracked::is_checked,
            |tracked, _| ids.push_back(tracked.transaction.id()),
        );
        synchronize_map(
            &mut self.groups,
            view.bundles.groups(),
            |group| group.uncommitted & !group.unchecked,
            |group, mask| ids.extend(group.iter_ids(mask)),
        );
        ids
    }
}

/// Makes `copy` equal to `source` in the bits that `get_bits` returns, which are 0 for an absent
/// value. Calls `visit` with each value and those of its bits that have changed.
fn synchronize_map<Value: Clone, Bits: Default + PartialEq + std::ops::BitXor<Output = Bits>>(
    copy: &mut BTreeMap<u64, Value>,
    source: &OrdMap<u64, Value>,
    get_bits: impl Fn(&Value) -> Bits,
    mut visit: impl FnMut(&Value, Bits),
) {
    let mut changed_keys = Vec::new();
    for pair in (copy.iter()).merge_join_by(source, |old, new| old.0.cmp(new.0)) {
        let ((key, value), bits) = match pair {
            EitherOrBoth::Both(old, new) => (new, get_bits(old.1) ^ get_bits(new.1)),
            EitherOrBoth::Left(entry) | EitherOrBoth::Right(entry) => (entry, get_bits(entry.1)),
        };
        if bits != Bits::default() {
            visit(value, bits);
            changed_keys.push(*key);
        }
    }
    for key in changed_keys {
        match source.get(&key) {
            Some(value) => copy.insert(key, value.clone()),
            None => copy.remove(&key),
        };
    }
}

/// One call of [`PendingFeed::collect_events`].
struct Update<'a> {
    feed: &'a mut PendingFeed,
    view: &'a PendingView,
    /// An empty batch on the live branch.
    batch: LedgerBatch,
    /// Beyond it, the stake actions of ancestors are ignored.
    stake_budget: TraversalBudget,
    /// Beyond it, conflicts of order are not reported.
    order_budget: TraversalBudget,
    /// Transactions that may have become valid, or may have left the mempool.
    candidates: VecDeque<TransactionId>,
    /// What this update has retracted. The view lacks the bytes of those that a new block includes.
    retracted: foldhash::HashMap<TransactionId, Arc<FeedTransaction>>,
    events: Vec<FeedEvent>,
}

impl Update<'_> {
    /// Applies the change of the chain and the live branch. Returns whether it needs a baseline.
    fn follow_views(&mut self) -> bool {
        let views = &self.view.views;
        let previous = mem::replace(&mut self.feed.views, views.clone());
        if Arc::ptr_eq(&previous.chain, &views.chain)
            && Arc::ptr_eq(&previous.branch, &views.branch)
        {
            return false;
        }
        let change = views.compute_change(&previous);
        for id in (change.iter_removed()).flat_map(|batch| batch.diff.transaction_ids()) {
            if let Some(entry) = self.feed.graph.entries.get_mut(id) {
                entry.is_selected = false;
                self.candidates.push_back(*id);
            }
        }
        // A child must follow its parent, which may be reported again.
        for id in
            iter_block_batches(&change.old.blocks).flat_map(|batch| batch.diff.transaction_ids())
        {
            for child in Vec::from_iter(self.feed.graph.iter_children(*id)) {
                let retraction = Retraction {
                    reason: format!("its parent {id} was rolled back"),
                    conflict: None,
                };
                self.retract_transaction(child, retraction);
            }
        }
        let has_rollback = !change.old.blocks.is_empty();
        let mut needs_baseline = has_rollback;
        for block in &change.new.blocks {
            needs_baseline |= !self.include_block(block);
        }
        let is_new = |batch: &AppliedBatch| {
            has_rollback || previous.iter_uncommitted().all(|old| old.id != batch.id)
        };
        let missing_ids = mem::take(&mut self.feed.missing_ids);
        for &id in &missing_ids {
            self.candidates.extend(self.feed.withheld.iter_children(id));
        }
        let batches =
            (views.iter_uncommitted()).filter(|batch| is_new(batch) || !missing_ids.is_empty());
        self.select_uncommitted(
            batches
                .flat_map(|batch| batch.diff.transaction_ids())
                .copied(),
        );
        self.revalidate_affected(&change);
        needs_baseline
    }

    /// Reports `ids`, which the live branch has in this order, as far as the node has their bytes.
    fn select_uncommitted(&mut self, ids: impl IntoIterator<Item = TransactionId>) {
        let get_output = self.view.chain().tip().ledger.create_output_lookup();
        for id in ids {
            // Its retracted description would report a child before its parent.
            let missing_ids = &self.feed.missing_ids;
            if self.retracted.get(&id).is_some_and(|pending| {
                (pending.transaction.inputs().iter())
                    .any(|input| missing_ids.contains(&input.transaction_id))
            }) {
                self.retracted.remove(&id);
            }
            self.select_transaction(id, &get_output, None);
            if !self.feed.graph.entries.contains_key(&id) {
                self.feed.missing_ids.insert(id);
            }
        }
    }

    /// Returns whether it has reported every transaction of `block`.
    fn include_block(&mut self, block: &AppliedBlock) -> bool {
        let parent = (self.view.chain().get_block(block.height - 1))
            .expect("a view has the parent of each unconfirmed block");
        let get_output = parent.ledger.create_output_lookup();
        for applied in &block.endorser_blocks {
            for &id in applied.eb.diff.transaction_ids() {
                self.select_transaction(id, &get_output, None);
            }
        }
        let body_ids = block.body_diff.transaction_ids().into_iter();
        for (&id, bytes) in body_ids.zip(block.body.transactions()) {
            self.select_transaction(id, &get_output, Some(bytes));
        }
        let mut is_complete = true;
        for id in block.diffs().flat_map(|diff| diff.transaction_ids()) {
            match self.feed.graph.remove_included_entry(id) {
                Some(pending) => self.events.push(FeedEvent::Included(pending, block.height)),
                None => is_complete = false,
            }
        }
        is_complete
    }

    /// Records that a batch has transaction `id`, which proves that it is valid. `get_output` reads
    /// a state before that batch.
    fn select_transaction(
        &mut self,
        id: TransactionId,
        get_output: &impl Fn(&OutputReference) -> Option<Output>,
        bytes: Option<&bytes::Bytes>,
    ) {
        if let Some(entry) = self.feed.graph.entries.get_mut(&id) {
            entry.is_selected = true;
        } else if let Some(pending) = (self.describe_selected(id, get_output, bytes).map(Arc::new))
            .or_else(|| self.retracted.remove(&id))
        {
            self.report_transaction(pending, true);
        }
    }

    fn describe_selected(
        &self,
        id: TransactionId,
        get_output: &impl Fn(&OutputReference) -> Option<Output>,
        bytes: Option<&bytes::Bytes>,
    ) -> Option<FeedTransaction> {
        let (transaction, bundle_arrival_time) = match bytes {
            Some(bytes) => (restore_transaction(bytes).ok()?, None),
            None => (self.view.bundles.iter_copies(id))
                .find(|copy| {
                    // A bundle that arrives after its EB is not marked.
                    copy.is_selected
                        || copy.position.is_some_and(|position| {
                            let batch = self.view.views.find_applied_batch(&id);
                            batch.and_then(|batch| batch.locate_in_bundles(&id)) == Some(position)
                        })
                })
                .map(|copy| (copy.transaction.clone(), copy.arrival_time))?,
        };
        let spent_addresses = transaction.inputs().iter().map(|input| {
            let output = match self.feed.graph.entries.get(&input.transaction_id) {
                Some(parent) => parent.pending.transaction.get_output(input.index),
                None => get_output(input),
            };
            Some(output?.address())
        });
        Some(FeedTransaction {
            spent_addresses: spent_addresses.collect::<Option<_>>()?,
            transaction: Some(transaction).filter(|transaction| transaction.id() == id)?,
            bundle_arrival_time,
        })
    }

    /// Retracts the transactions that `change` has made invalid.
    fn revalidate_affected(&mut self, change: &Change) {
        let batches = Vec::from_iter(change.iter_removed().chain(change.iter_added()));
        self.candidates
            .extend(self.feed.withheld.select_retries(&batches));
        let has_new_tip = !change.new.blocks.is_empty() || !change.old.blocks.is_empty();
        let tip_slot = self.view.chain().tip().slot;
        self.retract_invalid(|transaction| {
            transaction.ttl().is_some_and(|ttl| ttl <= tip_slot)
                || has_new_tip && transaction.has_stake_actions()
                || batches.iter().any(|batch| batch.affects(transaction))
        });
    }

    /// Revalidates the unselected transactions for which `is_affected` returns true.
    fn retract_invalid(&mut self, is_affected: impl Fn(&VerifiedTransaction) -> bool) {
        let affected = (self.feed.graph).list_transactions(|entry| {
            !entry.is_selected && is_affected(&entry.pending.transaction)
        });
        for pending in affected {
            let transaction = &pending.transaction;
            if self.feed.graph.entries.contains_key(&transaction.id())
                && let Err(error) = self.validate_transaction(transaction)
            {
                let conflict = self.view.find_applied_conflict(transaction);
                let reason = conflict.map_or(error.to_string(), |conflict| conflict.to_string());
                self.retract_transaction(transaction.id(), Retraction { reason, conflict });
            }
        }
    }

    /// Reports the valid candidates, and then retracts those that the node no longer holds. In that
    /// order, the retraction of a replaced transaction can name its replacement.
    fn examine_candidates(&mut self) {
        while !self.candidates.is_empty() {
            let mut dropped = Vec::new();
            while let Some(id) = self.candidates.pop_front() {
                match self.feed.graph.entries.get(&id) {
                    None => self.examine_copies(id),
                    Some(entry) if entry.is_selected => {}
                    Some(_) if self.view.iter_checked_copies(id).next().is_some() => {}
                    Some(entry) => dropped.push(entry.pending.transaction.clone()),
                }
            }
            for transaction in dropped {
                let retraction = Retraction {
                    reason: "the node no longer holds it".into(),
                    conflict: self.feed.graph.iter_conflicts(&transaction).next(),
                };
                self.retract_transaction(transaction.id(), retraction);
            }
        }
    }

    /// Reports the first valid copy of transaction `id`, or else withholds it.
    fn examine_copies(&mut self, id: TransactionId) {
        self.feed.withheld.remove_transaction(id);
        let mut rejection = None;
        for (transaction, bundle_arrival_time) in self.view.iter_checked_copies(id) {
            match self.validate_transaction(transaction) {
                Ok(spent_addresses)
                    if !self.feed.graph.may_have_conflicting_ancestry(transaction) =>
                {
                    let pending = FeedTransaction {
                        transaction: transaction.clone(),
                        spent_addresses,
                        bundle_arrival_time,
                    };
                    return self.report_transaction(Arc::new(pending), false);
                }
                Err(TransactionError::MissingInput(input)) => rejection = Some(Some(input)),
                _ => rejection = rejection.or(Some(None)),
            }
        }
        if let Some(missing) = rejection {
            self.feed.withheld.insert_transaction(id, missing);
        }
    }

    /// Returns the addresses from which `transaction` spends.
    fn validate_transaction(
        &mut self,
        transaction: &VerifiedTransaction,
    ) -> Result<Vec<Address>, TransactionError> {
        let feed = &*self.feed;
        let mut spent_addresses = vec![None; transaction.inputs().len()];
        let state = PendingState::new(&self.batch, |id| feed.graph.get_listed(id));
        state.check_after_ancestors(transaction, &mut self.stake_budget, |reference, output| {
            if let Ok(index) = transaction.inputs().binary_search(reference) {
                spent_addresses[index] = Some(output.address());
            }
            !feed.missing_ids.contains(&reference.transaction_id)
        })?;
        Ok(spent_addresses.into_iter().flatten().collect())
    }

    fn report_transaction(&mut self, pending: Arc<FeedTransaction>, is_selected: bool) {
        let (graph, withheld) = (&mut self.feed.graph, &mut self.feed.withheld);
        let id = pending.transaction.id();
        withheld.remove_transaction(id);
        self.candidates.extend(withheld.iter_children(id));
        let order_conflict = (!is_selected)
            .then(|| graph.find_order_conflict(&pending.transaction, &mut self.order_budget));
        graph.insert_entry(pending.clone(), is_selected);
        self.events.push(FeedEvent::Pending(pending.clone()));
        // The same update retracts the rivals of a selected transaction.
        if is_selected {
            return;
        }
        if let Some(Ok(Some(conflict))) = order_conflict {
            let rival = graph.entries[&conflict.spender].pending.clone();
            let mut inputs = pending.transaction.inputs().iter();
            let reverse = (inputs
                .find(|input| rival.transaction.reference_inputs().contains(input)))
            .map(|&input| (rival, Conflict { input, spender: id }));
            for (subject, conflict) in [(pending.clone(), conflict)].into_iter().chain(reverse) {
                if graph.set_order_conflict(subject.transaction.id(), conflict) {
                    self.events.push(FeedEvent::Conflict(subject, conflict));
                }
            }
        }
        for conflict in Vec::from_iter(graph.iter_conflicts(&pending.transaction)) {
            let Conflict { input, spender } = conflict;
            graph.mark_contested(id);
            self.events
                .push(FeedEvent::Conflict(pending.clone(), conflict));
            // With a third spender, the others already have an event for this input.
            if graph.iter_spenders(input).nth(2).is_none() {
                let rival = graph.entries[&spender].pending.clone();
                self.events
                    .push(FeedEvent::Conflict(rival, Conflict { input, spender: id }));
            }
        }
    }

    /// Retracts transaction `id` and its descendants, which become candidates again.
    fn retract_transaction(&mut self, id: TransactionId, retraction: Retraction) {
        let (graph, conflict) = (&mut self.feed.graph, retraction.conflict);
        let mut queue = VecDeque::from([(id, retraction.reason)]);
        while let Some((id, reason)) = queue.pop_front() {
            let Some(pending) = graph.remove_entry(&id) else {
                continue;
            };
            let retraction = Retraction { reason, conflict };
            self.retracted.insert(id, pending.clone());
            self.events.push(FeedEvent::Retraction(pending, retraction));
            self.candidates.push_back(id);
            queue.extend(
                (graph.iter_children(id))
                    .map(|child| (child, format!("its parent {id} was retracted"))),
            );
        }
    }
}
