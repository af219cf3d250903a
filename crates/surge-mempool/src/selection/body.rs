//! Chooses a ranking block's own transactions.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    sync::Arc,
};

use surge_consensus::{ChainConfig, EpochContext, TRANSACTION_FRAMING_BYTES};
use surge_core::BranchView;
use surge_ledger::{Lane, LedgerParameters, LedgerState, Slot, VerifiedTransaction};

use super::{
    Candidate, MempoolSnapshot, begin_batch,
    packages::{Package, collect_packages},
    selector::{Position, Selector},
};
use crate::{
    fees::{FeeLevel, Summary},
    lane::MAX_WAIT,
};

/// While EBs carry the load, this fraction of a body is reserved for what they cannot carry, and at
/// most the same goes to transactions that have been in the pool for [`MAX_WAIT`].
const BODY_SHARE_DIVISOR: u64 = 6;

/// A selected transaction with its fee level.
pub(super) type Ranked = (Position, FeeLevel);

impl MempoolSnapshot {
    /// Returns transactions that are valid in order on `ledger`. With their framing, they take at
    /// most `max_bytes`. They leave `pending` committable, unless that is overdue and holds nearly
    /// the whole backlog.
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
        let selector = self.create_body_selector(config, context, slot, ledger, &candidates, 1);
        let mut builder = BodyBuilder::new(selector, context, Some(pending), max_bytes);
        let is_quorum_missing = self.is_quorum_missing(config, slot, pending);
        if self.is_lane_needed(pending) && !is_quorum_missing {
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
        // This gives up one branch per outage, because later EBs leave enough to bodies.
        if is_quorum_missing && !self.is_lane_stalled && builder.used_bytes < max_bytes / 2 {
            let stalled = Self {
                is_lane_stalled: true,
                ..self.clone()
            };
            let pending = BranchView::new(ledger, Vec::new());
            return stalled.select_body(config, context, slot, ledger, &pending, max_bytes);
        }
        let positions = builder.selected.iter().map(|(position, _)| *position);
        positions
            .map(|position| builder.selector.get_transaction(position).clone())
            .collect()
    }

    /// Creates a selector with the work limit of `body_count` bodies.
    pub(super) fn create_body_selector<'a>(
        &'a self,
        config: &ChainConfig,
        context: &EpochContext,
        slot: Slot,
        ledger: &LedgerState,
        candidates: &'a [Candidate],
        body_count: u64,
    ) -> Selector<'a> {
        let mut batch = begin_batch(config, context, ledger, slot, Lane::Ranking);
        let max_body_work = context.parameters.get_work_limits().max_body_ns;
        batch.set_work_limit(body_count.saturating_mul(max_body_work));
        batch.limit_transaction_work(max_body_work);
        Selector::new(self, candidates, batch)
    }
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

pub(super) struct BodyBuilder<'a> {
    pub selector: Selector<'a>,
    parameters: &'a LedgerParameters,
    /// The EBs that must stay committable.
    pending: Option<&'a BranchView>,
    packages: BTreeMap<Position, Package>,
    max_bytes: u64,
    used_bytes: u64,
    pub selected: Vec<Ranked>,
}

impl<'a> BodyBuilder<'a> {
    pub fn new(
        selector: Selector<'a>,
        context: &'a EpochContext,
        pending: Option<&'a BranchView>,
        max_bytes: u64,
    ) -> Self {
        Self {
            packages: collect_packages(&selector, &context.parameters.ledger),
            selector,
            parameters: &context.parameters.ledger,
            pending,
            max_bytes,
            used_bytes: 0,
            selected: Vec::new(),
        }
    }

    /// Adds eligible transactions until the body has `target_bytes`: by fee, then those first that no
    /// EB can carry, then by age. It reads a bundle only when that bundle may hold the next one.
    pub fn add_transactions(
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
                    if conflicts_with_branch(transaction, selector, self.pending) => {}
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
            self.selected.push((position, level));
        }
    }

    /// Selects the rest of the package of `child` only if all of it is valid, so that an invalid child promotes nothing.
    fn select_package(&mut self, child: Position, level: FeeLevel) {
        let Some(Package { mut positions, .. }) = self.packages.remove(&child) else {
            return;
        };
        let selector = &self.selector;
        positions.retain(|position| {
            !self
                .selected
                .iter()
                .any(|(selected, _)| selected == position)
        });
        let (mut batch, mut used_bytes) = (selector.batch.clone(), self.used_bytes);
        let is_applicable = positions.iter().all(|position| {
            let transaction = selector.get_transaction(*position);
            used_bytes += get_framed_size(transaction);
            used_bytes <= self.max_bytes
                && !conflicts_with_branch(transaction, selector, self.pending)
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

/// Returns whether `transaction` spends what an awaited EB or one of `pending` needs, or needs what it creates.
fn conflicts_with_branch(
    transaction: &VerifiedTransaction,
    selector: &Selector,
    pending: Option<&BranchView>,
) -> bool {
    let awaited_inputs = &selector.snapshot.awaited_inputs;
    let endorser_blocks = pending
        .into_iter()
        .flat_map(|pending| &pending.endorser_blocks);
    (transaction.inputs().iter()).any(|input| awaited_inputs.contains(input))
        || endorser_blocks.map(|(_, eb)| &eb.diff).any(|diff| {
            transaction
                .inputs()
                .iter()
                .any(|input| diff.depends_on(input))
                || (transaction.iter_dependencies())
                    .any(|input| diff.transaction_ids().contains(&input.transaction_id))
        })
}
