//! Chooses the transactions of a ranking block or an EB. Runs in a forging job, on a snapshot.

mod awaited;
mod body;
mod endorser_block;
mod packages;
mod reserve;
mod selector;
mod sources;

use std::{cell::Cell, collections::VecDeque, sync::Arc, time::Duration};

use foldhash::{HashMap, HashSet};
use surge_consensus::{BundleHash, ChainConfig, EpochContext, Manifest, Timestamp, ValidatedEb};
use surge_core::{BranchView, limits::MempoolLimits};
use surge_ledger::{Lane, LedgerBatch, LedgerState, OutputReference, Slot, TransactionId};

use self::selector::Selector;
use super::{
    fees::FeeLevel,
    pool::{BlockedTransactions, Candidate, Mask, get_selection_mask},
};

/// The lane switches on when the backlog exceeds this many full ranking blocks.
pub(super) const BACKLOG_BLOCK_COUNT: u64 = 3;

/// The selectable transactions at one moment.
#[derive(Clone, Debug)]
pub struct MempoolSnapshot {
    /// In order of arrival.
    pub(super) candidates: Vec<Candidate>,
    pub(super) blocked: BlockedTransactions,
    /// The live branch before the producer commits or cuts any of it.
    pub(super) branch: Arc<BranchView>,
    pub(super) limits: MempoolLimits,
    /// Whether bundles arrive no faster than ranking blocks can carry them.
    pub(super) is_load_low: bool,
    /// The same for urgent bundles.
    pub(super) is_urgent_load_low: bool,
    /// Whether bundles that this node has not downloaded yet probably repeat transactions of those that it has.
    pub(super) may_lack_copies: bool,
    pub(super) is_lane_active: bool,
    pub(super) is_lane_stalled: bool,
    pub(super) last_certificate_time: Timestamp,
    pub(super) tip_slot: Slot,
    /// The time in which nine of ten recently selected bundles have reached this node.
    pub(super) diffusion_time: Duration,
    /// What the known transactions of unvalidated EBs spend or read.
    pub(super) awaited_inputs: HashSet<OutputReference>,
    /// The inputs of the transactions that EBs leave to ranking blocks, with their fee levels and ids.
    pub(super) reserved_inputs: HashMap<OutputReference, (FeeLevel, TransactionId)>,
    pub(super) read_count: Cell<usize>,
}

impl MempoolSnapshot {
    /// The number of transactions that selections from this snapshot have read.
    pub fn read_count(&self) -> usize {
        self.read_count.get()
    }

    /// The lane switch: returns whether ranking blocks alone cannot carry the load.
    pub fn should_announce(
        &self,
        config: &ChainConfig,
        context: &EpochContext,
        slot: Slot,
        pending: &BranchView,
    ) -> bool {
        self.is_lane_needed(pending) || self.has_backlog(config, context, slot, pending)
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

    /// Returns whether `candidate` has outlasted a block that was forged long after its arrival.
    fn is_skipped(&self, config: &ChainConfig, candidate: &Candidate) -> bool {
        candidate.arrival_time + self.limits.certification_delay
            <= config.get_slot_start(self.tip_slot)
    }

    /// Returns whether the quorum seems lost: the branch has failed, or is overdue.
    fn is_quorum_missing(&self, config: &ChainConfig, slot: Slot, pending: &BranchView) -> bool {
        let is_overdue = pending.endorser_blocks.first().is_some_and(|(_, eb)| {
            let start_time = (config.get_slot_start(eb.scope.1)).max(self.last_certificate_time);
            start_time + self.limits.certification_delay * 3 / 4 <= config.get_slot_start(slot)
        });
        self.is_lane_stalled || is_overdue
    }

    /// Returns whether EBs carry the load, and that is above the capacity of ranking blocks.
    fn is_lane_needed(&self, pending: &BranchView) -> bool {
        (self.is_lane_active || !pending.endorser_blocks.is_empty()) && !self.is_load_low
    }

    /// Returns whether the valid transactions exceed the size or the work of the next few bodies,
    /// or one of them exceeds the work of a whole body or was skipped.
    fn has_backlog(
        &self,
        config: &ChainConfig,
        context: &EpochContext,
        slot: Slot,
        pending: &BranchView,
    ) -> bool {
        let parameters = &context.parameters;
        let max_body_work = parameters.get_work_limits().max_body_ns;
        let max_work = BACKLOG_BLOCK_COUNT.saturating_mul(max_body_work);
        let candidates = self.collect_unselected(pending);
        let batch = begin_batch(config, context, &pending.ledger, slot, Lane::Ranking);
        let mut selector = Selector::new(self, &candidates, batch);
        let mut backlog_bytes = 0;
        for index in 0..candidates.len() {
            let mut queue =
                VecDeque::from_iter(selector.read_ready(index).map(|(position, _)| position));
            while let Some(position) = queue.pop_front() {
                let previous_work = selector.batch.applied_work();
                if selector.try_select(position) {
                    let candidate = &candidates[position.candidate_index];
                    if candidate.ranking_only >> position.transaction_index & 1 == 0
                        && self.is_skipped(config, candidate)
                    {
                        return true;
                    }
                    backlog_bytes += selector.get_transaction(position).size() as u64;
                    queue.extend(selector.released.drain(..));
                }
                if backlog_bytes > BACKLOG_BLOCK_COUNT * parameters.max_body_bytes
                    || selector.batch.applied_work() > max_work
                    || selector.batch.applied_work() - previous_work > max_body_work
                {
                    return true;
                }
            }
        }
        false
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
        let endorser_blocks = committed.chain(&pending.endorser_blocks);
        let selected = collect_selections(endorser_blocks.map(|(_, eb)| &eb.manifest));
        let unselected = self.candidates.iter().filter_map(|candidate| {
            let unselected = !selected.get(&candidate.bundle.bundle.hash()).unwrap_or(&0);
            let (mask, blocked) = (candidate.mask & unselected, candidate.blocked & unselected);
            (mask | blocked | candidate.unchecked != 0).then(|| Candidate {
                mask,
                blocked,
                ..candidate.clone()
            })
        });
        unselected.collect()
    }
}

/// Returns the transactions that `manifests` select, by bundle.
fn collect_selections<'a>(
    manifests: impl Iterator<Item = &'a Manifest>,
) -> HashMap<BundleHash, Mask> {
    let mut selected: HashMap<BundleHash, Mask> = HashMap::default();
    for entry in manifests.flat_map(Manifest::entries) {
        *selected.entry(entry.bundle).or_default() |= get_selection_mask(entry);
    }
    selected
}

/// Distinguishes a committed EB from a cut one by a sample of its inputs. A wrong `true` only
/// defers transactions to the next selection.
fn is_applied(ledger: &LedgerState, eb: &ValidatedEb) -> bool {
    let get_output = ledger.create_output_lookup();
    let step = eb.diff.transaction_ids().len().isqrt().max(1);
    eb.diff
        .spent()
        .step_by(step)
        .all(|input| get_output(&input).is_none())
}

pub(super) fn begin_batch(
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
