//! Chooses a ranking block's own transactions.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use foldhash::HashMap;
use surge_consensus::{ChainConfig, EpochContext, TRANSACTION_FRAMING_BYTES};
use surge_ledger::{Lane, LedgerState, Slot, TransactionError, TransactionId, VerifiedTransaction};

use super::{AttemptBudget, Candidate, MempoolSnapshot, begin_batch, iter_transactions};
use crate::{
    BranchView,
    mempool::fees::{self, FeeLevel},
};

/// Size after which a body ends while the lane works, because every node receives these
/// transactions twice.
const SURGE_BODY_BYTES: u64 = 8_192;
/// Time in the pool after which a transaction goes into a body although the lane works.
const OVERDUE_AGE: Duration = Duration::from_secs(20);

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
        let mut stack = rank_transactions(config, context, slot, &candidates, is_lane_working);
        stack.reverse();

        let mut batch = begin_batch(ledger, context, slot, Lane::Ranking);
        let mut children: HashMap<TransactionId, Vec<Bundled>> = HashMap::default();
        let mut attempts = AttemptBudget::default();
        let mut selected = Vec::new();
        let mut used_bytes = 0;
        while let Some((candidate, transaction)) = stack.pop().filter(|_| used_bytes < target_bytes)
        {
            let size = (transaction.size() + TRANSACTION_FRAMING_BYTES) as u64;
            if used_bytes + size > max_bytes
                || !attempts.has_attempt(candidate)
                || conflicts_with_branch(transaction, pending)
            {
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

/// Returns the eligible transactions by fee, then those that no EB can carry, then by age.
fn rank_transactions<'a>(
    config: &ChainConfig,
    context: &EpochContext,
    slot: Slot,
    candidates: &'a [Candidate],
    is_lane_working: bool,
) -> Vec<Bundled<'a>> {
    let parameters = &context.parameters.ledger;
    let overdue_time = config.get_slot_start(slot) - OVERDUE_AGE;
    let eligible = iter_transactions(candidates).filter(|(candidate, transaction)| {
        !is_lane_working
            || candidate.arrival_time <= overdue_time
            || transaction.is_ranking_block_only()
            || fees::is_urgent(parameters, transaction)
    });
    let mut transactions: Vec<_> = eligible.collect();
    transactions.sort_by_cached_key(|(_, transaction)| {
        let has_no_alternative = transaction.is_ranking_block_only();
        // While the lane works, it carries the high fees that a small body leaves out.
        Reverse((
            has_no_alternative && is_lane_working,
            FeeLevel::new(parameters, transaction),
            has_no_alternative,
        ))
    });
    transactions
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
