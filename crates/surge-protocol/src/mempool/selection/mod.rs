//! Chooses the transactions of a ranking block or an EB. Runs in a forging job, on a snapshot.

mod body;
mod endorser_block;

use std::{cell::Cell, sync::Arc};

use foldhash::HashMap;
use surge_consensus::{BundleHash, ChainConfig, EpochContext, Parameters, ValidatedEb};
use surge_crypto::ed25519;
use surge_ledger::{
    Lane, LedgerBatch, LedgerState, OutputReference, Slot, TransactionError, VerifiedTransaction,
    Work,
};

use super::{
    fees::FeeLevel,
    pool::{Candidate, Mask, get_selection_mask, iter_masked},
};
use crate::{BranchView, limits::MempoolLimits};

/// The lane switches on when the backlog exceeds this many full ranking blocks.
const BACKLOG_BLOCK_COUNT: u64 = 3;
/// Most inputs that the lane switch looks up.
const MAX_BACKLOG_LOOKUPS: usize = 60_000;
/// Work of checking one input of a transaction that is excluded without a ledger lookup.
const EXCLUSION_WORK: Work = 1_000;

/// Bounds the work of one selection, and keeps one origin's junk from using all of it.
struct WorkBudget {
    limit: Work,
    /// The work that the batch has not counted.
    exclusion_work: Work,
    /// By origin, the work of its failed candidates less that of its selected ones.
    wasted_work: HashMap<ed25519::PublicKey, i64>,
}

impl WorkBudget {
    fn new(limit: Work) -> Self {
        Self {
            limit,
            exclusion_work: 0,
            wasted_work: HashMap::default(),
        }
    }

    fn permits(&self, candidate: &Candidate, batch: &LedgerBatch) -> bool {
        // An honest gateway also fails often while one bundle of a long chain is late, so a failing
        // origin is excluded only from the second half.
        let used_work = batch.consumed_work() + self.exclusion_work;
        let is_failing = || {
            self.wasted_work.get(candidate.bundle.bundle.origin())
                >= Some(&(self.limit as i64 / 64))
        };
        used_work < self.limit / 2 || used_work < self.limit && !is_failing()
    }

    /// Applies `transaction` to `batch`. Returns `None` if the budget or `is_excluded` prevents it.
    fn try_apply(
        &mut self,
        batch: &mut LedgerBatch,
        candidate: &Candidate,
        transaction: &VerifiedTransaction,
        is_excluded: impl FnOnce() -> bool,
    ) -> Option<Result<(), TransactionError>> {
        if !self.permits(candidate, batch) {
            return None;
        }
        if is_excluded() {
            let work = EXCLUSION_WORK * transaction.iter_dependencies().count() as Work;
            self.exclusion_work += work;
            self.record_work(candidate, work, false);
            return None;
        }
        let previous_work = batch.consumed_work();
        let result = batch.apply(transaction);
        self.record_work(
            candidate,
            batch.consumed_work() - previous_work,
            result.is_ok(),
        );
        Some(result)
    }

    fn record_work(&mut self, candidate: &Candidate, work: Work, is_selected: bool) {
        let wasted_work = self
            .wasted_work
            .entry(*candidate.bundle.bundle.origin())
            .or_default();
        *wasted_work += if is_selected {
            -(work as i64)
        } else {
            work as i64
        };
    }
}

/// The selectable transactions at one moment.
#[derive(Clone, Debug)]
pub struct MempoolSnapshot {
    /// In order of arrival.
    pub(super) candidates: Vec<Candidate>,
    /// The live branch before the producer commits or cuts any of it.
    pub(super) branch: Arc<BranchView>,
    pub(super) limits: MempoolLimits,
    /// Whether bundles arrive no faster than ranking blocks can carry them.
    pub(super) is_load_low: bool,
    pub(super) is_lane_stalled: bool,
    /// The inputs of the transactions that EBs leave to ranking blocks, with their fee levels.
    pub(super) reserved_inputs: HashMap<OutputReference, FeeLevel>,
    pub(super) read_count: Cell<usize>,
}

impl MempoolSnapshot {
    /// The number of transactions that selections from this snapshot have read.
    pub fn read_count(&self) -> usize {
        self.read_count.get()
    }

    /// The lane switch: returns whether ranking blocks alone cannot carry the load.
    pub fn should_announce(&self, context: &EpochContext, pending: &BranchView) -> bool {
        self.is_lane_needed(pending) || self.has_backlog(context, pending)
    }

    /// Estimates how many transactions a selection tries.
    pub fn estimate_transaction_count(&self) -> usize {
        let count: u32 = self
            .candidates
            .iter()
            .map(|candidate| candidate.mask.count_ones())
            .sum();
        let selected_count = self
            .branch
            .endorser_blocks
            .iter()
            .map(|(_, eb)| eb.diff.transaction_ids().len())
            .sum();
        (count as usize)
            .saturating_sub(selected_count)
            .min(self.limits.max_eb_transactions)
    }

    /// Iterates over the transactions of `candidate` that are worth trying, with their indexes.
    fn read_transactions<'a>(
        &self,
        candidate: &'a Candidate,
    ) -> impl Iterator<Item = (usize, &'a Arc<VerifiedTransaction>)> {
        iter_masked(&candidate.bundle, candidate.mask)
            .inspect(|_| self.read_count.update(|count| count + 1))
    }

    /// Returns whether EBs are pending and the load is above the capacity of ranking blocks.
    fn is_lane_needed(&self, pending: &BranchView) -> bool {
        !pending.endorser_blocks.is_empty() && !self.is_load_low
    }

    /// Returns whether the transactions whose inputs exist fill the next few ranking blocks.
    fn has_backlog(&self, context: &EpochContext, pending: &BranchView) -> bool {
        let threshold_bytes = BACKLOG_BLOCK_COUNT * context.parameters.max_body_bytes;
        let candidates = self.collect_unselected(pending);
        let get_output = pending.ledger.create_output_lookup();
        let mut counted_ids = foldhash::HashSet::default();
        let (mut backlog_bytes, mut lookup_count) = (0, 0);
        candidates
            .iter()
            .flat_map(|candidate| self.read_transactions(candidate))
            .take_while(|(_, transaction)| {
                lookup_count += transaction.inputs().len();
                lookup_count <= MAX_BACKLOG_LOOKUPS
            })
            .any(|(_, transaction)| {
                let mut inputs = transaction.inputs().iter();
                let has_inputs = inputs.all(|input| {
                    counted_ids.contains(&input.transaction_id) || get_output(input).is_some()
                });
                if has_inputs && counted_ids.insert(transaction.id()) {
                    backlog_bytes += transaction.size() as u64;
                }
                backlog_bytes > threshold_bytes
            })
    }

    /// Returns the candidates without the transactions of `pending`, and without those of the EBs
    /// that the block being forged commits.
    fn collect_unselected(&self, pending: &BranchView) -> Vec<Candidate> {
        let is_pending = |id| {
            pending
                .endorser_blocks
                .iter()
                .any(|(pending_id, _)| pending_id == id)
        };
        let committed = self
            .branch
            .endorser_blocks
            .iter()
            .filter(|(id, eb)| !is_pending(id) && is_applied(&pending.ledger, eb));
        let mut selected: HashMap<BundleHash, Mask> = HashMap::default();
        for entry in committed
            .chain(&pending.endorser_blocks)
            .flat_map(|(_, eb)| eb.manifest.entries())
        {
            *selected.entry(entry.bundle).or_default() |= get_selection_mask(entry);
        }
        let unselected = self.candidates.iter().filter_map(|candidate| {
            let mask =
                candidate.mask & !selected.get(&candidate.bundle.bundle.hash()).unwrap_or(&0);
            (mask != 0).then(|| Candidate {
                mask,
                ..candidate.clone()
            })
        });
        unselected.collect()
    }
}

fn compute_level(parameters: &Parameters, transaction: &VerifiedTransaction) -> FeeLevel {
    FeeLevel::new(
        &parameters.ledger,
        transaction,
        transaction.get_stateless_work(),
    )
}

/// Distinguishes a committed EB from a cut one by a sample of its inputs. A wrong `true` only
/// defers transactions to the next selection.
fn is_applied(ledger: &LedgerState, eb: &ValidatedEb) -> bool {
    const SAMPLE_COUNT: usize = 64;
    let get_output = ledger.create_output_lookup();
    let step = eb.diff.transaction_ids().len() / SAMPLE_COUNT + 1;
    eb.diff
        .spent()
        .step_by(step)
        .all(|input| get_output(&input).is_none())
}

fn begin_batch(
    config: &ChainConfig,
    context: &EpochContext,
    ledger: &LedgerState,
    slot: Slot,
    lane: Lane,
) -> LedgerBatch {
    let batch_context = config.create_batch_context(&context.parameters, slot, context.epoch, lane);
    let mut batch = ledger.begin_batch(&context.parameters.ledger, batch_context);
    // The pool offers only transactions whose scripts have passed.
    batch.assume_scripts_checked();
    batch
}
