//! Chooses a ranking block's own transactions, and those that an EB leaves to ranking blocks.

use std::{cmp::Reverse, collections::BinaryHeap, slice, sync::Arc, time::Duration};

use foldhash::{HashMap, HashSet};
use surge_consensus::{ChainConfig, ChainRule, EpochContext, TRANSACTION_FRAMING_BYTES};
use surge_ledger::{
    Lane, LedgerBatch, LedgerParameters, LedgerState, Slot, TransactionError, TransactionId,
    VerifiedTransaction,
};

use super::{
    BACKLOG_BLOCK_COUNT, Candidate, MAX_BACKLOG_LOOKUPS, MempoolSnapshot, WorkBudget, begin_batch,
    compute_level,
};
use crate::{BranchView, mempool::fees::Summary};

/// While EBs carry the load, this fraction of a body is reserved for what they cannot carry, and at
/// most the same goes to overdue transactions.
const BODY_SHARE_DIVISOR: u64 = 6;
/// Time in the pool after which a transaction goes into a body although EBs carry the load.
const OVERDUE_AGE: Duration = Duration::from_secs(20);
/// A body is full once this many transactions have exceeded its free space.
const MAX_OVERSIZED_COUNT: usize = 256;

/// A transaction with the bundle that holds it.
type Bundled<'a> = (&'a Candidate, &'a Arc<VerifiedTransaction>);

impl MempoolSnapshot {
    /// Returns transactions that are valid in order on `ledger` and leave `pending` committable.
    /// With their framing, they take at most `max_bytes`.
    pub fn select_body(
        &self,
        config: &ChainConfig,
        context: &EpochContext,
        slot: Slot,
        ledger: &LedgerState,
        pending: &BranchView,
        max_bytes: u64,
    ) -> Vec<Arc<VerifiedTransaction>> {
        let candidates = self.collect_unselected(pending);
        let mut batch = begin_batch(config, context, ledger, slot, Lane::Ranking);
        batch.set_work_limit(context.parameters.get_work_limits().max_body_ns);
        let mut builder = BodyBuilder::new(self, context, &candidates, pending, batch, max_bytes);
        if self.is_lane_needed(pending) && !self.is_lane_stalled {
            let min_ttl = config.get_min_eb_ttl(&context.parameters, slot);
            let overdue_time = config.get_slot_start(slot) - OVERDUE_AGE;
            let share_bytes = max_bytes / BODY_SHARE_DIVISOR;
            builder.add_transactions(share_bytes, |_, summary| summary.min_eb_ttl < min_ttl);
            builder.add_transactions(max_bytes, |_, summary| {
                summary.has_urgent || summary.min_eb_ttl < min_ttl
            });
            builder.add_transactions(share_bytes, |candidate, _| {
                candidate.arrival_time <= overdue_time
            });
        } else {
            builder.add_transactions(max_bytes, |_, _| true);
        }
        builder.selected
    }

    /// Returns a snapshot whose EBs omit what the next ranking blocks will carry sooner, and the cheaper
    /// transactions that conflict with it.
    pub fn reserve_for_bodies(
        &self,
        config: &ChainConfig,
        context: &EpochContext,
        slot: Slot,
        pending: &BranchView,
    ) -> Self {
        let mut snapshot = self.clone();
        // Under CIP-164, the block that commits an EB has no transactions.
        if config.chain_rule == ChainRule::Pipelined {
            for transaction in self.select_reserved(config, context, slot, pending) {
                let level = compute_level(&context.parameters, &transaction);
                snapshot
                    .reserved_inputs
                    .extend(transaction.inputs().iter().map(|input| (*input, level)));
            }
        }
        snapshot
    }

    /// Selects as many transactions as fit the next bodies at a low load, and otherwise the urgent ones.
    fn select_reserved(
        &self,
        config: &ChainConfig,
        context: &EpochContext,
        slot: Slot,
        pending: &BranchView,
    ) -> Vec<Arc<VerifiedTransaction>> {
        let candidates = &self.collect_unselected(pending);
        // A body cannot take what a pending EB selects, and without a quorum that EB will fail.
        let body_count = match self.is_load_low || self.is_lane_stalled {
            true => BACKLOG_BLOCK_COUNT,
            false => 1,
        };
        let parameters = &context.parameters;
        let mut batch = begin_batch(config, context, &pending.ledger, slot, Lane::Ranking);
        batch.set_work_limit(body_count.saturating_mul(parameters.get_work_limits().max_body_ns));
        let max_bytes = body_count * parameters.max_body_bytes;
        let mut builder = BodyBuilder::new(self, context, candidates, pending, batch, max_bytes);
        builder.add_transactions(max_bytes, |_, summary| {
            summary.has_urgent || self.is_load_low
        });
        let mut reserved = builder.selected;
        // A chain that starts in a body is confined to bodies, which it can outgrow.
        if !self.is_lane_stalled {
            let chained_ids = match self.is_load_low {
                true => self.collect_backlog_ancestors(&reserved, candidates),
                false => collect_chained_ids(&reserved),
            };
            reserved.retain(|transaction| !chained_ids.contains(&transaction.id()));
        }
        reserved
    }

    /// Returns ids that include those of `reserved` with a descendant among the other `candidates`.
    fn collect_backlog_ancestors(
        &self,
        reserved: &[Arc<VerifiedTransaction>],
        candidates: &[Candidate],
    ) -> HashSet<TransactionId> {
        let reserved_ids = collect_ids(reserved);
        let mut ancestor_ids: HashSet<_> = candidates
            .iter()
            .flat_map(|candidate| self.read_transactions(candidate))
            .filter(|(_, transaction)| !reserved_ids.contains(&transaction.id()))
            .flat_map(|(_, transaction)| iter_parent_ids(transaction))
            .take(MAX_BACKLOG_LOOKUPS)
            .collect();
        for transaction in reserved.iter().rev() {
            if ancestor_ids.contains(&transaction.id()) {
                ancestor_ids.extend(iter_parent_ids(transaction));
            }
        }
        ancestor_ids
    }
}

fn collect_ids(transactions: &[Arc<VerifiedTransaction>]) -> HashSet<TransactionId> {
    transactions
        .iter()
        .map(|transaction| transaction.id())
        .collect()
}

fn iter_parent_ids(transaction: &VerifiedTransaction) -> impl Iterator<Item = TransactionId> {
    transaction
        .iter_dependencies()
        .map(|input| input.transaction_id)
}

/// Returns the ids of the `transactions` that have a parent or a child among them.
fn collect_chained_ids(transactions: &[Arc<VerifiedTransaction>]) -> HashSet<TransactionId> {
    let ids = collect_ids(transactions);
    let links = transactions.iter().flat_map(|child| {
        let parent_ids = iter_parent_ids(child).filter(|id| ids.contains(id));
        parent_ids.flat_map(|parent_id| [parent_id, child.id()])
    });
    links.collect()
}

struct BodyBuilder<'a> {
    snapshot: &'a MempoolSnapshot,
    parameters: &'a LedgerParameters,
    candidates: &'a [Candidate],
    pending: &'a BranchView,
    batch: LedgerBatch,
    budget: WorkBudget,
    max_bytes: u64,
    used_bytes: u64,
    selected: Vec<Arc<VerifiedTransaction>>,
    /// Transactions that wait for a parent of a lower rank.
    children: HashMap<TransactionId, Vec<Bundled<'a>>>,
}

impl<'a> BodyBuilder<'a> {
    fn new(
        snapshot: &'a MempoolSnapshot,
        context: &'a EpochContext,
        candidates: &'a [Candidate],
        pending: &'a BranchView,
        batch: LedgerBatch,
        max_bytes: u64,
    ) -> Self {
        Self {
            snapshot,
            parameters: &context.parameters.ledger,
            candidates,
            pending,
            batch,
            budget: WorkBudget::new(snapshot.limits.max_selection_work / 8),
            max_bytes,
            used_bytes: 0,
            selected: Vec::new(),
            children: HashMap::default(),
        }
    }

    /// Adds eligible transactions until the body has `target_bytes`: by fee, then those first that no
    /// EB can carry, then by age. It reads a bundle only when that bundle may hold the next one.
    fn add_transactions(
        &mut self,
        target_bytes: u64,
        is_eligible: impl Fn(&Candidate, &Summary) -> bool,
    ) {
        let candidates = self.candidates;
        // An unread bundle has no transaction index, and ranks as high as its best transaction.
        let create_entry = |summary: Summary, index: usize, transaction_index: Option<usize>| {
            let rank = (summary.max_level, summary.min_eb_ttl == 0);
            is_eligible(&candidates[index], &summary)
                .then_some((rank, Reverse((index, transaction_index))))
        };
        let mut queue: BinaryHeap<_> = (candidates.iter().enumerate())
            .filter_map(|(index, candidate)| create_entry(candidate.summary, index, None))
            .collect();
        let mut oversized_count = 0;
        while self.used_bytes < target_bytes
            && oversized_count < MAX_OVERSIZED_COUNT
            && let Some((_, Reverse((index, transaction_index)))) = queue.pop()
        {
            let candidate = &candidates[index];
            if let Some(transaction_index) = transaction_index {
                let transaction = &candidate.bundle.transactions[transaction_index];
                oversized_count += self.add_with_descendants((candidate, transaction));
            } else if self.budget.permits(candidate, &self.batch) {
                let transactions = self.snapshot.read_transactions(candidate);
                queue.extend(transactions.filter_map(|(transaction_index, transaction)| {
                    let summary = Summary::new(self.parameters, slice::from_ref(transaction));
                    create_entry(summary, index, Some(transaction_index))
                }));
            }
        }
    }

    /// Adds `root` if it is valid, then the transactions that waited for it. Returns how many did not fit.
    fn add_with_descendants(&mut self, root: Bundled<'a>) -> usize {
        let (mut stack, mut oversized_count) = (vec![root], 0);
        while let Some((candidate, transaction)) = stack.pop() {
            let size = (transaction.size() + TRANSACTION_FRAMING_BYTES) as u64;
            if self.used_bytes + size > self.max_bytes {
                oversized_count += 1;
                continue;
            }
            let is_excluded = || conflicts_with_branch(transaction, self.pending);
            match self
                .budget
                .try_apply(&mut self.batch, candidate, transaction, is_excluded)
            {
                Some(Ok(())) => {
                    self.used_bytes += size;
                    stack.extend(
                        self.children
                            .remove(&transaction.id())
                            .into_iter()
                            .flatten()
                            .rev(),
                    );
                    self.selected.push(transaction.clone());
                }
                Some(Err(TransactionError::MissingInput(input))) => self
                    .children
                    .entry(input.transaction_id)
                    .or_default()
                    .push((candidate, transaction)),
                _ => {}
            }
        }
        oversized_count
    }
}

/// Returns whether `transaction` spends what an EB of `pending` needs, or needs what it creates.
fn conflicts_with_branch(transaction: &VerifiedTransaction, pending: &BranchView) -> bool {
    let mut diffs = pending.endorser_blocks.iter().map(|(_, eb)| &eb.diff);
    diffs.any(|diff| {
        transaction
            .inputs()
            .iter()
            .any(|input| diff.depends_on(input))
            || (transaction.iter_dependencies())
                .any(|input| diff.transaction_ids().contains(&input.transaction_id))
    })
}
