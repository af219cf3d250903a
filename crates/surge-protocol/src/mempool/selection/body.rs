//! Chooses a ranking block's own transactions, and those that an EB leaves to ranking blocks.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    sync::Arc,
};

use foldhash::HashSet;
use surge_consensus::{ChainConfig, ChainRule, EpochContext, TRANSACTION_FRAMING_BYTES};
use surge_ledger::{Lane, LedgerParameters, LedgerState, Slot, TransactionId, VerifiedTransaction};

use super::{
    BACKLOG_BLOCK_COUNT, Candidate, MempoolSnapshot, begin_batch,
    packages::{Package, collect_packages},
    selector::{Position, Selector},
};
use crate::{
    BranchView,
    mempool::{
        fees::{FeeLevel, Summary},
        lane::MAX_WAIT,
    },
};

/// While EBs carry the load, this fraction of a body is reserved for what they cannot carry, and at
/// most the same goes to transactions that have been in the pool for [`MAX_WAIT`].
const BODY_SHARE_DIVISOR: u64 = 6;

/// A selected transaction with its fee level.
type Ranked<'a> = (&'a Arc<VerifiedTransaction>, FeeLevel);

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
        let max_body_work = context.parameters.get_work_limits().max_body_ns;
        batch.set_work_limit(max_body_work);
        batch.limit_transaction_work(max_body_work);
        let selector = Selector::new(self, &candidates, batch);
        let mut builder = BodyBuilder::new(selector, context, pending, max_bytes);
        if self.is_lane_needed(pending) && !self.is_lane_stalled {
            let min_ttl = config.get_min_eb_ttl(&context.parameters, slot);
            let overdue_time = config.get_slot_start(slot) - MAX_WAIT;
            let share_bytes = max_bytes / BODY_SHARE_DIVISOR;
            builder.add_transactions(share_bytes, |_, summary| summary.min_ttl < min_ttl);
            builder.add_transactions(max_bytes, |_, summary| {
                summary.has_urgent || summary.min_ttl < min_ttl
            });
            builder.add_transactions(share_bytes, |candidate, _| {
                candidate.arrival_time <= overdue_time
            });
        } else {
            builder.add_transactions(max_bytes, |_, _| true);
        }
        let selected = builder.selected.into_iter();
        selected
            .map(|(transaction, _)| transaction.clone())
            .collect()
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
            let candidates = self.collect_unselected(pending);
            for (transaction, level) in
                self.select_reserved(config, context, slot, pending, &candidates)
            {
                snapshot.reserved_inputs.extend(
                    transaction
                        .inputs()
                        .iter()
                        .map(|input| (*input, (level, transaction.id()))),
                );
            }
        }
        snapshot
    }

    /// Selects as many transactions as fit the next bodies at a low load or while the lane is stalled,
    /// and otherwise the urgent ones.
    fn select_reserved<'a>(
        &'a self,
        config: &ChainConfig,
        context: &'a EpochContext,
        slot: Slot,
        pending: &'a BranchView,
        candidates: &'a [Candidate],
    ) -> Vec<Ranked<'a>> {
        // A body cannot take what a pending EB selects, and without a quorum that EB will fail.
        let body_count = match self.is_load_low || self.is_lane_stalled {
            true => BACKLOG_BLOCK_COUNT,
            false => 1,
        };
        let parameters = &context.parameters;
        let mut batch = begin_batch(config, context, &pending.ledger, slot, Lane::Ranking);
        let max_body_work = parameters.get_work_limits().max_body_ns;
        batch.set_work_limit(body_count.saturating_mul(max_body_work));
        batch.limit_transaction_work(max_body_work);
        let max_bytes = body_count * parameters.max_body_bytes;
        let selector = Selector::new(self, candidates, batch);
        let mut builder = BodyBuilder::new(selector, context, pending, max_bytes);
        builder.add_transactions(max_bytes, |_, summary| {
            summary.has_urgent || self.is_load_low
        });
        let mut always_reserved = Vec::new();
        if self.is_lane_stalled {
            always_reserved = std::mem::take(&mut builder.selected);
            builder.add_transactions(max_bytes, |_, _| true);
        }
        let mut reserved = std::mem::take(&mut builder.selected);
        // A chain that starts in a body is confined to bodies, which it can outgrow. It could also
        // leave nothing for the EB whose certificate ends a stall.
        if !reserved.is_empty() {
            let mut chained_ids = collect_backlog_ancestors(&reserved, &builder.selector);
            if !self.is_load_low && !self.is_lane_stalled {
                chained_ids.extend(collect_chained_ids(&reserved));
            }
            reserved.retain(|(transaction, _)| !chained_ids.contains(&transaction.id()));
        }
        // A body can spend what pending EBs read only once later EBs have stopped reading it.
        let min_ttl = config.get_min_eb_ttl(parameters, slot);
        builder.may_conflict_with_branch = true;
        builder.add_transactions(max_bytes, |_, summary| summary.min_ttl < min_ttl);
        [always_reserved, reserved, builder.selected].concat()
    }
}

/// Returns ids that include those of `reserved` with a descendant that `selector` has not selected.
fn collect_backlog_ancestors(reserved: &[Ranked], selector: &Selector) -> HashSet<TransactionId> {
    let mut ancestor_ids: HashSet<_> = (0..selector.candidates.len())
        .flat_map(|index| selector.read_ready(index))
        .take(selector.snapshot.limits.max_eb_transactions)
        .flat_map(|(_, transaction)| iter_parent_ids(transaction))
        .collect();
    for (transaction, _) in reserved.iter().rev() {
        if ancestor_ids.contains(&transaction.id()) {
            ancestor_ids.extend(iter_parent_ids(transaction));
        }
    }
    ancestor_ids
}

fn iter_parent_ids(transaction: &VerifiedTransaction) -> impl Iterator<Item = TransactionId> {
    transaction
        .iter_dependencies()
        .map(|input| input.transaction_id)
}

/// Returns the ids of the `transactions` that have a parent or a child among them.
fn collect_chained_ids(transactions: &[Ranked]) -> HashSet<TransactionId> {
    let ids: HashSet<_> = transactions
        .iter()
        .map(|(transaction, _)| transaction.id())
        .collect();
    let links = transactions.iter().flat_map(|(child, _)| {
        let parent_ids = iter_parent_ids(child).filter(|id| ids.contains(id));
        parent_ids.flat_map(|parent_id| [parent_id, child.id()])
    });
    links.collect()
}

/// An entry of a body's queue. Each step lowers an upper bound on the fee level.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    /// Rank each transaction of a bundle without the ledger state.
    ReadBundle,
    /// Deduct the fee for the transaction's reference scripts.
    ResolveInputs,
    Select,
    SelectPackage,
}

struct BodyBuilder<'a> {
    selector: Selector<'a>,
    parameters: &'a LedgerParameters,
    pending: &'a BranchView,
    packages: BTreeMap<Position, Package>,
    may_conflict_with_branch: bool,
    max_bytes: u64,
    used_bytes: u64,
    selected: Vec<Ranked<'a>>,
}

impl<'a> BodyBuilder<'a> {
    fn new(
        selector: Selector<'a>,
        context: &'a EpochContext,
        pending: &'a BranchView,
        max_bytes: u64,
    ) -> Self {
        Self {
            packages: match selector.snapshot.is_lane_stalled {
                true => collect_packages(&selector, &context.parameters.ledger),
                false => BTreeMap::new(),
            },
            selector,
            parameters: &context.parameters.ledger,
            pending,
            max_bytes,
            may_conflict_with_branch: false,
            used_bytes: 0,
            selected: Vec::new(),
        }
    }

    /// Adds eligible transactions until the body has `target_bytes`: by fee, then those first that no
    /// EB can carry, then by age. It reads a bundle only when that bundle may hold the next one.
    fn add_transactions(
        &mut self,
        target_bytes: u64,
        is_eligible: impl Fn(&Candidate, &Summary) -> bool,
    ) {
        let (candidates, parameters) = (self.selector.candidates, self.parameters);
        let create_entry = |mut summary: Summary, position: Position, step| {
            let candidate = &candidates[position.candidate_index];
            let is_ranking_only = match step {
                Step::ReadBundle => candidate.ranking_only != 0,
                _ => candidate.ranking_only >> position.transaction_index & 1 == 1,
            };
            // It is eligible wherever a TTL that is too short for an EB would be.
            if is_ranking_only {
                summary.min_ttl = 0;
            }
            let rank = (summary.max_level, is_ranking_only);
            is_eligible(candidate, &summary).then_some((rank, Reverse((position, step))))
        };
        let rank_transaction = |(position, transaction): (Position, &Arc<VerifiedTransaction>)| {
            let summary = Summary::from_transaction(parameters, transaction, 0);
            create_entry(summary, position, Step::ResolveInputs)
        };
        let mut queue: BinaryHeap<_> = (0..candidates.len())
            .filter(|index| self.selector.has_ready(*index))
            .filter_map(|candidate_index| {
                let position = Position {
                    candidate_index,
                    transaction_index: 0,
                };
                create_entry(
                    candidates[candidate_index].summary,
                    position,
                    Step::ReadBundle,
                )
            })
            .collect();
        queue.extend(self.packages.iter().filter_map(|(position, package)| {
            create_entry(package.summary, *position, Step::SelectPackage)
        }));
        self.selector.oversized_count = 0;
        while self.used_bytes < target_bytes
            && !self.selector.is_full()
            && let Some(((level, _), Reverse((position, step)))) = queue.pop()
        {
            let selector = &mut self.selector;
            let transaction = selector.get_transaction(position);
            let size = get_framed_size(transaction);
            match step {
                Step::ReadBundle => queue.extend(
                    selector
                        .read_ready(position.candidate_index)
                        .filter_map(rank_transaction),
                ),
                Step::SelectPackage => self.select_package(position, level),
                _ if !selector.is_ready(position) => {}
                _ if self.used_bytes + size > self.max_bytes => selector.oversized_count += 1,
                Step::ResolveInputs
                    if !self.may_conflict_with_branch
                        && conflicts_with_branch(transaction, self.pending) => {}
                Step::ResolveInputs => {
                    let summary = selector.compute_summary(parameters, transaction);
                    queue.extend(create_entry(summary, position, Step::Select));
                }
                Step::Select => self.select_transaction(position, level),
            }
            for child in std::mem::take(&mut self.selector.released) {
                queue.extend(rank_transaction((
                    child,
                    self.selector.get_transaction(child),
                )));
            }
        }
    }

    fn select_transaction(&mut self, position: Position, level: FeeLevel) {
        if self.selector.try_select(position) {
            let transaction = self.selector.get_transaction(position);
            self.used_bytes += get_framed_size(transaction);
            self.selected.push((transaction, level));
        }
    }

    /// Selects the rest of the package of `child` only if all of it is valid, so that an invalid child promotes nothing.
    fn select_package(&mut self, child: Position, level: FeeLevel) {
        let Some(Package { mut positions, .. }) = self.packages.remove(&child) else {
            return;
        };
        let selector = &self.selector;
        positions.retain(|position| {
            let id = selector.get_transaction(*position).id();
            !self
                .selected
                .iter()
                .any(|(selected, _)| selected.id() == id)
        });
        let (mut batch, mut used_bytes) = (selector.batch.clone(), self.used_bytes);
        let is_applicable = positions.iter().all(|position| {
            let transaction = selector.get_transaction(*position);
            used_bytes += get_framed_size(transaction);
            used_bytes <= self.max_bytes
                && !conflicts_with_branch(transaction, self.pending)
                && batch.apply(transaction).is_ok()
        });
        if is_applicable {
            for position in positions {
                self.select_transaction(position, level);
            }
        }
    }
}

fn get_framed_size(transaction: &VerifiedTransaction) -> u64 {
    (transaction.size() + TRANSACTION_FRAMING_BYTES) as u64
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
