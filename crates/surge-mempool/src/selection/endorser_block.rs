//! Builds an EB's manifest: urgent bundles by fee, then the others in order of arrival.

use std::{cmp::Reverse, collections::BTreeSet};

use foldhash::HashSet;
use surge_consensus::{
    BundleHash, ChainConfig, EbData, EpochContext, MAX_MANIFEST_BYTES, ManifestEntry, Parameters,
    Timestamp, budget,
};
use surge_core::{BranchView, cost};
use surge_ledger::{Lane, Slot, VerifiedTransaction, Work};

use super::{
    MempoolSnapshot, begin_batch,
    selector::{Position, Selector},
};
use crate::{fees::FeeLevel, pending::PendingState, pool::Candidate, precedence::Contests};

/// Upper bound on the encoding of one manifest entry with its share of a write set hash.
const MAX_ENTRY_BYTES: u64 = 64;

/// The part of a common transaction's work that a selection does not do. The prices also cover the
/// state hash, and the slowest lookups.
const OMITTED_WORK_PER_TRANSACTION: Work = 10_000;

impl MempoolSnapshot {
    /// Returns an EB that is valid on `pending.ledger` and is within both budgets, with its
    /// work, or `None` if it would be empty. The bundles in `paid` are free. Once
    /// the estimated cost of the selection reaches `max_selection_work`, no further bundle is added.
    #[allow(clippy::too_many_arguments, reason = "the limits are independent")]
    pub fn select_endorser_block(
        &self,
        config: &ChainConfig,
        context: &EpochContext,
        slot: Slot,
        pending: &BranchView,
        (available_bytes, available_work): (u64, Work),
        paid: &HashSet<BundleHash>,
        max_selection_work: Work,
    ) -> Option<(EbData, Work)> {
        let mut candidates = self.collect_unselected(pending);
        candidates.retain_mut(|candidate| {
            candidate.mask &= !candidate.ranking_only;
            candidate.blocked &= !candidate.ranking_only;
            let bundle = &candidate.bundle.bundle;
            !bundle.is_expired(config, slot)
                && context.permits_origin(bundle.origin())
                && context.permits_format(bundle)
        });
        let mut batch = begin_batch(config, context, &pending.ledger, slot, Lane::Endorser);
        let max_work = available_work.min(context.parameters.get_work_limits().max_eb_ns);
        batch.set_work_limit(max_work);
        let contests = Contests::new(
            &candidates,
            self.limits.max_selection_work,
            self.diffusion_time,
        );
        candidates.sort_by_cached_key(|candidate| Reverse(compute_priority(candidate)));
        let mut builder = ManifestBuilder {
            parameters: &context.parameters,
            selector: Selector::new(self, &candidates, batch),
            contests,
            outbid: Vec::new(),
            now: config.get_slot_start(slot),
            paid,
            available_bytes,
            min_ttl: config.get_min_eb_ttl(&context.parameters, slot),
            is_referenced: vec![false; candidates.len()],
            sizes: Sizes::default(),
            selected: Vec::new(),
            justified_count: 0,
            sparse_indexes: BTreeSet::new(),
            remaining_script_work: self.limits.max_eb_script_work,
        };
        builder.add_candidates(max_work, max_selection_work);
        builder.add_lagging_chains(max_selection_work);
        let work = builder.selector.batch.applied_work();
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
    selector: Selector<'a>,
    parameters: &'a Parameters,

    now: Timestamp,
    contests: Contests,
    /// Transactions that are tried last, in case their rivals were not selected.
    outbid: Vec<Position>,
    paid: &'a HashSet<BundleHash>,
    available_bytes: u64,
    min_ttl: Slot,
    remaining_script_work: Work,
    /// By candidate index.
    is_referenced: Vec<bool>,
    sizes: Sizes,
    /// In ledger order.
    selected: Vec<Position>,
    /// Length of the longest prefix of `selected` that selects enough of what it pays for.
    justified_count: usize,
    /// The candidates of which the EB would have selected too little.
    sparse_indexes: BTreeSet<usize>,
}

impl ManifestBuilder<'_> {
    /// Returns the CPU time of the selection so far, in nanoseconds of the reference machine.
    fn estimate_cost(&self) -> Work {
        let (work, count) = (
            self.selector.get_selected_work(),
            self.selected.len() as Work,
        );
        let min_cost = count * cost::SELECT_TRANSACTION.as_nanos() as Work;
        min_cost.max(work.saturating_sub(count * OMITTED_WORK_PER_TRANSACTION))
    }

    fn is_full(&self) -> bool {
        let limits = &self.selector.snapshot.limits;
        self.selected.len() >= limits.max_eb_transactions
            || self.selector.get_selected_work() >= limits.max_selection_work
            || self.selector.is_full()
    }

    /// Returns whether the EB has used three quarters of any limit.
    fn is_nearly_full(&self, max_work: Work, max_selection_work: Work) -> bool {
        let (selector, limits, sizes) =
            (&self.selector, &self.selector.snapshot.limits, self.sizes);
        let usages = [
            (
                self.selected.len() as u64,
                limits.max_eb_transactions as u64,
            ),
            (
                selector.get_selected_work(),
                limits.max_selection_work.min(max_selection_work),
            ),
            (selector.batch.applied_work(), max_work),
            (
                limits.max_eb_script_work - self.remaining_script_work,
                limits.max_eb_script_work,
            ),
            (sizes.get_charge(), self.available_bytes),
            (sizes.manifest_bytes, MAX_MANIFEST_BYTES as u64),
            (sizes.bundle_bytes, self.parameters.max_eb_bytes),
        ];
        usages.iter().any(|&(used, limit)| used >= limit / 4 * 3)
    }

    /// Tries the outbid transactions by descending fee, each with the descendants that waited for it.
    fn add_outbid(&mut self) {
        let selector = &self.selector;
        self.outbid
            .sort_by_key(|&position| (selector.get_transaction(position).fee(), Reverse(position)));
        while let Some(position) = self.outbid.pop() {
            self.try_transaction(position);
            self.outbid.append(&mut self.selector.released);
        }
    }

    fn add_candidates(&mut self, max_work: Work, max_selection_work: Work) {
        for index in 0..self.selector.candidates.len() {
            if self.is_full() || self.estimate_cost() >= max_selection_work {
                break;
            }
            self.add_candidate(index);
            // A rival beyond the end of a full EB must not keep them out of it.
            if self.is_nearly_full(max_work, max_selection_work) {
                self.add_outbid();
            }
        }
        self.add_outbid();
    }

    /// Retries the chained transactions of sparse bundles. A chain that has fallen behind
    /// is left alone in old bundles, and only the later, full bundles justify paying for those again.
    fn add_lagging_chains(&mut self, max_selection_work: Work) {
        let mut queue = self.selector.collect_chained(&self.sparse_indexes);
        while self.estimate_cost() < max_selection_work
            && let Some(position) = queue.pop_first()
        {
            self.try_transaction(position);
            queue.extend(self.selector.released.drain(..));
        }
    }

    /// Selects what it can of one bundle, then the transactions of earlier bundles that waited for those.
    fn add_candidate(&mut self, candidate_index: usize) {
        if !self.selector.has_ready(candidate_index) || !self.has_space(candidate_index) {
            return;
        }
        self.selector.prefetch_candidate(candidate_index);
        let get_key = |position: Position| (position.candidate_index != candidate_index, position);
        let ready = self.selector.read_ready(candidate_index);
        let mut queue = BTreeSet::from_iter(ready.map(|(position, _)| get_key(position)));
        while let Some((is_earlier, position)) = queue.pop_first() {
            let id = self.selector.get_transaction(position).id();
            if self.contests.get_outbidder(&id).is_some() {
                self.outbid.push(position);
            } else if !self.try_transaction(position) && !is_earlier {
                queue.retain(|(is_earlier, _)| *is_earlier);
            }
            let released = self.selector.released.drain(..);
            queue.extend(
                released
                    .filter(|child| child.candidate_index <= candidate_index)
                    .map(get_key),
            );
        }
    }

    /// Selects a transaction if it is valid. Returns `false` if a limit prevented the attempt.
    fn try_transaction(&mut self, position: Position) -> bool {
        let sizes = self.compute_sizes(position);
        if !self.is_within_limits(&sizes) {
            return false;
        }
        if !self.is_charge_justified(&sizes, position) {
            self.sparse_indexes.insert(position.candidate_index);
            return false;
        }
        let transaction = self.selector.get_transaction(position);
        if !self.is_excluded(transaction)
            && !self.awaits_rival(position)
            && self.selector.try_select(position)
        {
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
        }
        true
    }

    /// Returns whether `transaction` must wait for a body or a later EB, even if it is valid.
    fn is_excluded(&self, transaction: &VerifiedTransaction) -> bool {
        // This covers the reserved transactions themselves.
        let reserved_inputs = &self.selector.snapshot.reserved_inputs;
        let rival_levels = transaction
            .iter_dependencies()
            .filter_map(|input| reserved_inputs.get(input))
            .filter(|(_, rival)| self.contests.get_outbidder(rival) != Some(transaction.id()))
            .map(|(level, _)| level);
        transaction.ttl().is_some_and(|ttl| ttl < self.min_ttl)
            || self.remaining_script_work == 0 && transaction.has_plutus_scripts()
            || rival_levels.max().is_some_and(|rival_level| {
                self.selector
                    .compute_summary(&self.parameters.ledger, transaction)
                    .max_level
                    <= *rival_level
            })
    }

    /// Returns whether a rival may still outbid the transaction at `position`. An urgent one never waits.
    fn awaits_rival(&self, position: Position) -> bool {
        let (selector, transaction) = (&self.selector, self.selector.get_transaction(position));
        let age = self
            .now
            .duration_since(selector.candidates[position.candidate_index].arrival_time);
        self.contests.is_open(transaction, age)
            && !selector
                .compute_summary(&self.parameters.ledger, transaction)
                .has_urgent
    }

    /// Returns the EB's sizes after selecting the transaction at `position`.
    fn compute_sizes(&self, position: Position) -> Sizes {
        let bundle = &self.selector.candidates[position.candidate_index]
            .bundle
            .bundle;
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
            // The first entry also brings a whole hash and the array headers, which count as one more.
            sizes.manifest_bytes = sizes.manifest_bytes.max(MAX_ENTRY_BYTES) + MAX_ENTRY_BYTES;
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
    /// bundle. Spam that has used up the allowance must not block the good bundles after it.
    fn estimate_valid_bytes(&self, position: Position) -> u64 {
        let state = PendingState::new(&self.selector.batch, |_| None);
        let mut inputs = HashSet::default();
        self.selector
            .read_ready(position.candidate_index)
            .filter(|(other, transaction)| {
                *other >= position
                    && transaction
                        .inputs()
                        .iter()
                        .all(|input| inputs.insert(*input))
                    && state.check_transaction(transaction).is_ok()
            })
            .map(|(_, transaction)| transaction.size() as u64)
            .sum()
    }

    fn build_data(self) -> Option<EbData> {
        let runs = self.selected[..self.justified_count].chunk_by(Position::shares_entry_with);
        let (entries, bundles): (Vec<_>, Vec<_>) = runs
            .map(|run| {
                let verified = &self.selector.candidates[run[0].candidate_index].bundle;
                let indexes = run.iter().map(|position| position.transaction_index);
                (
                    ManifestEntry::new(&verified.bundle, indexes),
                    verified.clone(),
                )
            })
            .unzip();
        (!entries.is_empty()).then(|| EbData {
            selection: self.selector.batch.into(),
            ..EbData::new(entries, bundles)
        })
    }
}
