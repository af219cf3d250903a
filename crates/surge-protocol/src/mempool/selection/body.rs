//! Chooses a ranking block's own transactions.

use std::{cmp::Reverse, collections::BinaryHeap, sync::Arc, time::Duration};

use foldhash::HashMap;
use surge_consensus::{ChainConfig, EpochContext, TRANSACTION_FRAMING_BYTES, Timestamp};
use surge_ledger::{
    Lane, LedgerParameters, LedgerState, Slot, TransactionError, TransactionId, VerifiedTransaction,
};

use super::{AttemptBudget, Candidate, MempoolSnapshot, begin_batch};
use crate::{
    BranchView,
    mempool::fees::{self, FeeLevel},
};

/// Size after which a body ends while the lane works, because every node receives these
/// transactions twice.
const SURGE_BODY_BYTES: u64 = 8_192;
/// Time in the pool after which a transaction goes into a body although the lane works.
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
        let is_lane_working =
            self.is_lane_needed(config, context, pending) && !self.is_lane_stalled;
        let target_bytes = if is_lane_working {
            SURGE_BODY_BYTES
        } else {
            max_bytes
        };
        let candidates = self.collect_unselected(context, pending);
        let overdue_time = config.get_slot_start(slot) - OVERDUE_AGE;
        let mut queue = FeeQueue::new(
            self,
            &context.parameters.ledger,
            &candidates,
            is_lane_working.then_some(overdue_time),
        );

        let mut stack = Vec::new();
        let mut oversized_count = 0;
        let mut batch = begin_batch(ledger, context, slot, Lane::Ranking);
        batch.set_work_limit(context.parameters.get_work_limits().max_body_ns);
        let mut children: HashMap<TransactionId, Vec<Bundled>> = HashMap::default();
        let mut attempts = AttemptBudget::default();
        let mut selected = Vec::new();
        let mut used_bytes = 0;
        while used_bytes < target_bytes
            && oversized_count < MAX_OVERSIZED_COUNT
            && let Some((candidate, transaction)) =
                stack.pop().or_else(|| queue.pop_transaction(&attempts))
        {
            if !attempts.has_attempt(candidate) {
                continue;
            }
            let size = (transaction.size() + TRANSACTION_FRAMING_BYTES) as u64;
            if used_bytes + size > max_bytes {
                oversized_count += 1;
                continue;
            }
            if conflicts_with_branch(transaction, pending) {
                attempts.record_attempt(candidate, false);
                continue;
            }
            let result = batch.apply(transaction);
            attempts.record_attempt(candidate, result.is_ok());
            match result {
                Ok(()) => {
                    used_bytes += size;
                    stack.extend(
                        children
                            .remove(&transaction.id())
                            .into_iter()
                            .flatten()
                            .rev(),
                    );
                    selected.push(transaction.clone());
                }
                Err(TransactionError::MissingInput(input)) => children
                    .entry(input.transaction_id)
                    .or_default()
                    .push((candidate, transaction)),
                Err(_) => {}
            }
        }
        selected
    }
}

/// Orders transactions by fee, then those first that no EB can carry. While the lane works, those
/// precede all others, because it carries the high fees that a small body leaves out.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank(bool, FeeLevel, bool);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct QueueEntry {
    rank: Rank,
    candidate_index: Reverse<usize>,
    /// `None` for an unread bundle, whose `rank` is an upper bound on those of its transactions.
    transaction_index: Reverse<Option<usize>>,
}

/// Yields the eligible transactions by rank, then by age. It reads a bundle only when that bundle
/// may hold the next transaction.
struct FeeQueue<'a> {
    snapshot: &'a MempoolSnapshot,
    parameters: &'a LedgerParameters,
    candidates: &'a [Candidate],
    /// While the lane works, ordinary transactions that arrived after this time are left to it.
    overdue_time: Option<Timestamp>,
    entries: BinaryHeap<QueueEntry>,
}

impl<'a> FeeQueue<'a> {
    fn new(
        snapshot: &'a MempoolSnapshot,
        parameters: &'a LedgerParameters,
        candidates: &'a [Candidate],
        overdue_time: Option<Timestamp>,
    ) -> Self {
        let mut queue = Self {
            snapshot,
            parameters,
            candidates,
            overdue_time,
            entries: BinaryHeap::new(),
        };
        for (index, Candidate { fees, .. }) in candidates.iter().enumerate() {
            queue.push_if_eligible(
                (index, None),
                fees.max_level,
                fees.has_urgent,
                fees.has_ranking_block_only,
            );
        }
        queue
    }

    fn push_if_eligible(
        &mut self,
        (candidate_index, transaction_index): (usize, Option<usize>),
        level: FeeLevel,
        is_urgent: bool,
        has_no_alternative: bool,
    ) {
        let arrival_time = self.candidates[candidate_index].arrival_time;
        if is_urgent
            || has_no_alternative
            || self.overdue_time.is_none_or(|time| arrival_time <= time)
        {
            let is_lane_working = self.overdue_time.is_some();
            self.entries.push(QueueEntry {
                rank: Rank(
                    has_no_alternative && is_lane_working,
                    level,
                    has_no_alternative,
                ),
                candidate_index: Reverse(candidate_index),
                transaction_index: Reverse(transaction_index),
            });
        }
    }

    fn pop_transaction(&mut self, attempts: &AttemptBudget) -> Option<Bundled<'a>> {
        loop {
            let entry = self.entries.pop()?;
            let candidate = &self.candidates[entry.candidate_index.0];
            if let Reverse(Some(index)) = entry.transaction_index {
                return Some((candidate, &candidate.bundle.transactions[index]));
            }
            if !attempts.has_attempt(candidate) {
                continue;
            }
            for (index, transaction) in self.snapshot.read_transactions(candidate) {
                self.push_if_eligible(
                    (entry.candidate_index.0, Some(index)),
                    FeeLevel::new(self.parameters, transaction),
                    fees::is_urgent(self.parameters, transaction),
                    transaction.is_ranking_block_only(),
                );
            }
        }
    }
}

fn conflicts_with_branch(transaction: &VerifiedTransaction, pending: &BranchView) -> bool {
    let mut diffs = pending.endorser_blocks.iter().map(|(_, eb)| &eb.diff);
    diffs.any(|diff| {
        transaction
            .inputs()
            .iter()
            .any(|input| diff.depends_on(input))
    })
}
