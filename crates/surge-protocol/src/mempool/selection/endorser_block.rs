//! Builds an EB's manifest: urgent bundles by fee, then the others in order of arrival.

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering},
};

use foldhash::HashMap;
use foldhash::HashSet;
use surge_consensus::{
    BundleHash, ChainConfig, EbData, EpochContext, MAX_MANIFEST_BYTES, ManifestEntry, Parameters,
    budget,
};
use surge_ledger::{Lane, LedgerBatch, Slot, TransactionError, TransactionId, Work};

use super::{MempoolSnapshot, WorkBudget, begin_batch, compute_level};
use crate::{
    BranchView,
    mempool::{
        fees::FeeLevel,
        pool::{Candidate, iter_masked},
    },
};

/// Upper bound on the encoding of one manifest entry with its share of a write set hash.
const MAX_ENTRY_BYTES: u64 = 64;
/// The same for the first entry, which also brings a whole hash and the array headers.
const MAX_FIRST_ENTRY_BYTES: u64 = MAX_ENTRY_BYTES + 48;

impl MempoolSnapshot {
    /// Returns an EB that is valid on `pending.ledger` and is within both budgets, with its
    /// work, or `None` if it would be empty. The bundles in `paid` are free. Once
    /// `is_stopped` is set, no further bundle is added.
    #[allow(clippy::too_many_arguments, reason = "the limits are independent")]
    pub fn select_endorser_block(
        &self,
        config: &ChainConfig,
        context: &EpochContext,
        slot: Slot,
        pending: &BranchView,
        (available_bytes, available_work): (u64, Work),
        paid: &HashSet<BundleHash>,
        is_stopped: &AtomicBool,
    ) -> Option<(EbData, Work)> {
        let mut candidates = self.collect_unselected(pending);
        candidates.retain(|candidate| {
            let bundle = &candidate.bundle.bundle;
            !bundle.is_expired(config, slot)
                && context.permits_origin(bundle.origin())
                && context.permits_format(bundle)
        });
        let mut batch = begin_batch(config, context, &pending.ledger, slot, Lane::Endorser);
        batch.set_work_limit(available_work.min(context.parameters.get_work_limits().max_eb_ns));
        candidates.sort_by_cached_key(|candidate| Reverse(compute_priority(candidate)));
        let mut builder = ManifestBuilder {
            parameters: &context.parameters,
            candidates: &candidates,
            paid,
            available_bytes,
            min_ttl: config.get_min_eb_ttl(&context.parameters, slot),
            snapshot: self,
            batch,
            is_referenced: vec![false; candidates.len()],
            sizes: Sizes::default(),
            selected: Vec::new(),
            justified_count: 0,
            remaining_script_work: self.limits.max_eb_script_work,
            children: HashMap::default(),
            budget: WorkBudget::new(self.limits.max_selection_work),
        };
        for index in 0..candidates.len() {
            if builder.is_full() || is_stopped.load(Ordering::Relaxed) {
                break;
            }
            builder.add_candidate(index);
        }
        let work = builder.batch.applied_work();
        Some((builder.build_data()?, work))
    }
}

/// An origin sets the urgent flag freely, so the lowest fee in the bundle determines its priority.
fn compute_priority(candidate: &Candidate) -> FeeLevel {
    if candidate.bundle.bundle.is_urgent() {
        candidate.summary.min_level
    } else {
        FeeLevel::default()
    }
}

/// Locates a transaction among the candidates.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    candidate_index: usize,
    transaction_index: usize,
}

impl Position {
    /// Returns whether one manifest entry can select `self` and then `next`.
    fn shares_entry_with(&self, next: &Self) -> bool {
        self.candidate_index == next.candidate_index
            && self.transaction_index < next.transaction_index
    }
}

#[derive(Clone, Copy, Default)]
struct Sizes {
    manifest_bytes: u64,
    bundle_bytes: u64,
    unpaid_bundle_bytes: u64,
    /// Size of the transactions selected from unpaid bundles.
    unpaid_selected_bytes: u64,
}

impl Sizes {
    fn get_charge(&self) -> u64 {
        self.manifest_bytes + self.unpaid_bundle_bytes
    }
}

struct ManifestBuilder<'a> {
    snapshot: &'a MempoolSnapshot,
    parameters: &'a Parameters,
    candidates: &'a [Candidate],
    paid: &'a HashSet<BundleHash>,
    available_bytes: u64,
    min_ttl: Slot,
    remaining_script_work: Work,
    batch: LedgerBatch,
    /// By candidate index.
    is_referenced: Vec<bool>,
    sizes: Sizes,
    /// In ledger order.
    selected: Vec<Position>,
    /// Length of the longest prefix of `selected` that selects enough of what it pays for.
    justified_count: usize,
    /// Transactions that wait for a parent, which may be in a later bundle.
    children: HashMap<TransactionId, Vec<Position>>,
    budget: WorkBudget,
}

impl ManifestBuilder<'_> {
    fn is_full(&self) -> bool {
        self.selected.len() >= self.snapshot.limits.max_eb_transactions
    }

    /// Selects what it can of one bundle, then the transactions that waited for those.
    fn add_candidate(&mut self, candidate_index: usize) {
        let candidate = &self.candidates[candidate_index];
        if !self.budget.permits(candidate, &self.batch) || !self.has_space(candidate_index) {
            return;
        }
        let transactions = iter_masked(&candidate.bundle, candidate.mask);
        self.batch
            .prefetch_transactions(transactions.map(|(_, transaction)| &**transaction));
        let mut ready = BTreeSet::new();
        for (transaction_index, _) in self.snapshot.read_transactions(candidate) {
            if !self.try_transaction(
                Position {
                    candidate_index,
                    transaction_index,
                },
                &mut ready,
            ) {
                break;
            }
        }
        while let Some(position) = ready.pop_first() {
            self.try_transaction(position, &mut ready);
        }
    }

    /// Selects a transaction if it is valid, and adds its children to `ready`. Returns `false` if a
    /// limit prevented the attempt.
    fn try_transaction(&mut self, position: Position, ready: &mut BTreeSet<Position>) -> bool {
        let sizes = self.compute_sizes(position);
        let candidate = &self.candidates[position.candidate_index];
        if !self.budget.permits(candidate, &self.batch) || !self.is_within_limits(&sizes) {
            return false;
        }
        let previous_work = self.batch.consumed_work();
        if !self.is_charge_justified(&sizes, position) {
            // The estimate has checked the rest of the bundle.
            self.budget
                .record_work(candidate, self.batch.consumed_work() - previous_work, false);
            return false;
        }
        let transaction = &candidate.bundle.transactions[position.transaction_index];
        // This covers the reserved transactions themselves.
        let is_outbid = |input| {
            (self.snapshot.reserved_inputs.get(input))
                .is_some_and(|level| compute_level(self.parameters, transaction) <= *level)
        };
        let is_excluded = || {
            transaction.ttl().is_some_and(|ttl| ttl < self.min_ttl)
                || self.remaining_script_work == 0 && transaction.has_plutus_scripts()
                || transaction.iter_dependencies().any(is_outbid)
        };
        match self
            .budget
            .try_apply(&mut self.batch, candidate, transaction, is_excluded)
        {
            Some(Ok(())) => {
                self.sizes = sizes;
                self.remaining_script_work = self
                    .remaining_script_work
                    .saturating_sub(transaction.get_script_work());
                self.is_referenced[position.candidate_index] = true;
                self.selected.push(position);
                if sizes.get_charge()
                    <= budget::compute_max_charge(self.parameters, sizes.unpaid_selected_bytes)
                {
                    self.justified_count = self.selected.len();
                }
                ready.extend(
                    self.children
                        .remove(&transaction.id())
                        .into_iter()
                        .flatten(),
                );
            }
            Some(Err(TransactionError::MissingInput(input))) => self
                .children
                .entry(input.transaction_id)
                .or_default()
                .push(position),
            _ => {}
        }
        true
    }

    /// Returns the EB's sizes after selecting the transaction at `position`.
    fn compute_sizes(&self, position: Position) -> Sizes {
        let bundle = &self.candidates[position.candidate_index].bundle.bundle;
        let added_bytes = if self.is_referenced[position.candidate_index] {
            0
        } else {
            u64::from(bundle.size())
        };
        let mut sizes = self.sizes;
        if !self
            .selected
            .last()
            .is_some_and(|last| last.shares_entry_with(&position))
        {
            sizes.manifest_bytes =
                MAX_FIRST_ENTRY_BYTES.max(sizes.manifest_bytes + MAX_ENTRY_BYTES);
        }
        sizes.bundle_bytes += added_bytes;
        if !self.paid.contains(&bundle.hash()) {
            sizes.unpaid_bundle_bytes += added_bytes;
            sizes.unpaid_selected_bytes +=
                bundle.transactions()[position.transaction_index].len() as u64;
        }
        sizes
    }

    /// Returns whether the EB can reference another bundle.
    fn has_space(&self, candidate_index: usize) -> bool {
        self.is_within_limits(&self.compute_sizes(Position {
            candidate_index,
            transaction_index: 0,
        }))
    }

    fn is_within_limits(&self, sizes: &Sizes) -> bool {
        sizes.get_charge() <= self.available_bytes
            && !self.is_full()
            && sizes.manifest_bytes <= MAX_MANIFEST_BYTES as u64
            && sizes.manifest_bytes + sizes.bundle_bytes <= self.parameters.max_eb_bytes
    }

    /// Returns whether the EB selects enough of what it pays for, or will with the bundle's rest.
    fn is_charge_justified(&self, sizes: &Sizes, position: Position) -> bool {
        let is_justified_by = |selected_bytes| {
            sizes.get_charge() <= budget::compute_max_charge(self.parameters, selected_bytes)
        };
        is_justified_by(sizes.unpaid_selected_bytes)
            || is_justified_by(
                self.sizes.unpaid_selected_bytes + self.estimate_valid_bytes(position),
            )
    }

    /// Returns the size of the independent, valid transactions from `position` to the end of its
    /// bundle. Junk that has used up the allowance must not block the good bundles after it.
    fn estimate_valid_bytes(&self, position: Position) -> u64 {
        let candidate = &self.candidates[position.candidate_index];
        let mut inputs = foldhash::HashSet::default();
        self.snapshot
            .read_transactions(candidate)
            .filter(|(index, transaction)| {
                *index >= position.transaction_index
                    && transaction
                        .iter_dependencies()
                        .all(|input| inputs.insert(*input))
                    && self
                        .batch
                        .check_transaction(transaction, |input| self.batch.get_output(input))
                        .is_ok()
            })
            .map(|(_, transaction)| transaction.size() as u64)
            .sum()
    }

    fn build_data(self) -> Option<EbData> {
        let runs = self.selected[..self.justified_count].chunk_by(Position::shares_entry_with);
        let (entries, bundles): (Vec<_>, Vec<_>) = runs
            .map(|run| {
                let verified = &self.candidates[run[0].candidate_index].bundle;
                let indexes = run.iter().map(|position| position.transaction_index);
                (
                    ManifestEntry::new(&verified.bundle, indexes),
                    verified.clone(),
                )
            })
            .unzip();
        (!entries.is_empty()).then(|| EbData::new(entries, bundles))
    }
}
