//! Chooses the transactions of a ranking block or an EB. Runs in a forging job, on a snapshot.

mod body;
mod endorser_block;

use std::{cell::Cell, sync::Arc};

use foldhash::HashMap;
use surge_consensus::{BundleHash, ChainConfig, ChainRule, EpochContext, ValidatedEb};
use surge_crypto::ed25519;
use surge_ledger::{BatchContext, Lane, LedgerBatch, LedgerState, Slot, VerifiedTransaction};

use super::pool::{Candidate, Mask, get_selection_mask, iter_masked};
use crate::BranchView;

/// The lane switches on when the backlog exceeds this many full ranking blocks.
const BACKLOG_BLOCK_COUNT: u64 = 3;
/// Most transactions that a producer puts into one EB under `pipelined`. It bounds the time to
/// forge and to validate; a larger backlog goes into consecutive follow-ups.
pub const MAX_EB_TRANSACTIONS: usize = 8_000;
/// Most transactions that one selection tries, which bounds the time to forge.
const MAX_ATTEMPTS: usize = 60_000;

/// Excess of invalid over valid transactions that excludes an origin from the last half of the attempts.
const MAX_ORIGIN_FAILURES: i32 = 4_000;

/// Bounds the work of one selection, and keeps one origin's junk from using all of it.
#[derive(Default)]
struct AttemptBudget {
    attempt_count: usize,
    excess_failures: HashMap<ed25519::PublicKey, i32>,
}

impl AttemptBudget {
    fn has_attempt(&self, candidate: &Candidate) -> bool {
        let failures = self.excess_failures.get(candidate.bundle.bundle.origin());
        // An honest gateway also fails often while one bundle of a long chain is late.
        let is_failing = failures >= Some(&MAX_ORIGIN_FAILURES);
        self.attempt_count
            < if is_failing {
                MAX_ATTEMPTS / 2
            } else {
                MAX_ATTEMPTS
            }
    }

    fn record_attempt(&mut self, candidate: &Candidate, is_valid: bool) {
        self.attempt_count += 1;
        *self
            .excess_failures
            .entry(*candidate.bundle.bundle.origin())
            .or_default() += if is_valid { -1 } else { 1 };
    }
}

/// The selectable transactions at one moment.
#[derive(Clone, Debug)]
pub struct MempoolSnapshot {
    /// In order of arrival.
    pub(super) candidates: Vec<Candidate>,
    /// The live branch before the producer commits or cuts any of it.
    pub(super) branch: Arc<BranchView>,
    pub(super) arrival_bytes_per_s: u64,
    pub(super) is_lane_stalled: bool,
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
        pending: &BranchView,
    ) -> bool {
        self.is_lane_needed(config, context, pending) || self.has_backlog(context, pending)
    }

    /// Estimates how many transactions a selection tries.
    pub fn estimate_transaction_count(&self, config: &ChainConfig) -> usize {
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
            .min(get_max_transaction_count(config))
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
    fn is_lane_needed(
        &self,
        config: &ChainConfig,
        context: &EpochContext,
        pending: &BranchView,
    ) -> bool {
        let block_interval_ms = config.consensus.slots_per_block * config.consensus.slot_length_ms;
        let capacity_bytes_per_s = context.parameters.max_body_bytes * 1_000 / block_interval_ms;
        !pending.endorser_blocks.is_empty() && self.arrival_bytes_per_s > capacity_bytes_per_s
    }

    /// Returns whether the transactions whose inputs exist fill the next few ranking blocks.
    fn has_backlog(&self, context: &EpochContext, pending: &BranchView) -> bool {
        let threshold_bytes = BACKLOG_BLOCK_COUNT * context.parameters.max_body_bytes;
        // The batch only looks up outputs, so its slot is irrelevant.
        let batch = begin_batch(&pending.ledger, context, 0, Lane::Endorser);
        let candidates = self.collect_unselected(context, pending);
        let mut counted_ids = foldhash::HashSet::default();
        let mut backlog_bytes = 0;
        candidates
            .iter()
            .flat_map(|candidate| self.read_transactions(candidate))
            .take(MAX_ATTEMPTS)
            .any(|(_, transaction)| {
                let mut inputs = transaction.inputs().iter();
                let has_inputs = inputs.all(|input| {
                    counted_ids.contains(&input.transaction_id) || batch.get_output(input).is_some()
                });
                if has_inputs && counted_ids.insert(transaction.id()) {
                    backlog_bytes += transaction.size() as u64;
                }
                backlog_bytes > threshold_bytes
            })
    }

    /// Returns the candidates without the transactions of `pending`, and without those of the EBs
    /// that the block being forged commits.
    fn collect_unselected(&self, context: &EpochContext, pending: &BranchView) -> Vec<Candidate> {
        let batch = begin_batch(&pending.ledger, context, 0, Lane::Endorser);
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
            .filter(|(id, eb)| !is_pending(id) && is_applied(&batch, eb));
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

/// Returns the most transactions that a producer selects for one EB.
fn get_max_transaction_count(config: &ChainConfig) -> usize {
    match config.chain_rule {
        ChainRule::Cip164 => MAX_ATTEMPTS,
        ChainRule::Pipelined => MAX_EB_TRANSACTIONS,
    }
}

/// Distinguishes a committed EB from a cut one by a sample of its inputs. A wrong `true` only
/// defers transactions to the next selection.
fn is_applied(batch: &LedgerBatch, eb: &ValidatedEb) -> bool {
    const SAMPLE_COUNT: usize = 64;
    let step = eb.diff.transaction_ids().len() / SAMPLE_COUNT + 1;
    eb.diff
        .spent()
        .step_by(step)
        .all(|input| batch.get_output(&input).is_none())
}

fn begin_batch(
    ledger: &LedgerState,
    context: &EpochContext,
    slot: Slot,
    lane: Lane,
) -> LedgerBatch {
    ledger.begin_batch(
        &context.parameters.ledger,
        BatchContext {
            protocol_version: context.parameters.protocol_version,
            slot,
            epoch: context.epoch,
            lane,
            // Selection runs no scripts.
            slot_schedule: Default::default(),
        },
    )
}
