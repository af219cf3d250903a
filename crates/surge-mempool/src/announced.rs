//! Stores the ancestors of an admission that uncommitted EBs and unconfirmed bodies have, because a
//! restart may lose those batches.

use std::sync::Arc;

use foldhash::fast::RandomState;
use indexmap::{IndexMap, IndexSet};
use surge_consensus::{BundleHash, Timestamp, VerifiedBundle};
use surge_core::{JobPriority, MAX_BACKLOG, SubmitError, cost, restore_bundle};
use surge_ledger::{TransactionId, VerifiedTransaction, Work};

use super::{
    JobOutput, Mempool, MempoolJobResult,
    admission::{OVERLOADED, WORK_EXHAUSTED},
    batches::{AppliedBatch, BatchId, Views},
    pending::WorkExhausted,
    validation::{Purpose, TraversalBudget},
};
use crate::{Effects, Job};

/// Work of finding and decoding an applied copy, per byte.
const COPY_BYTE_WORK: Work = 10;

/// Most bundles that one job reads, and most that stay cached.
const MAX_BUNDLE_COUNT: usize = 256;

/// `None` for a bundle that the store lacks or cannot read.
pub(super) type LoadedBundles = Vec<(BundleHash, Option<Arc<VerifiedBundle>>)>;

/// One transaction on the path of a depth-first traversal.
#[derive(Debug)]
struct Frame {
    transaction: Arc<VerifiedTransaction>,
    /// `None` for the transaction at which the traversal started.
    batch: Option<BatchId>,
    next_dependency_index: usize,
}

enum Interruption {
    WorkExhausted,
    BundleRequested,
    BundleUnavailable,
}

impl From<WorkExhausted> for Interruption {
    fn from(_: WorkExhausted) -> Self {
        Self::WorkExhausted
    }
}

#[derive(Debug, Default)]
pub(super) struct AnnouncedAncestors {
    /// The stack of one interrupted traversal. It continues without its submission, so that a
    /// retry finds the ancestors tracked, however long their chain is.
    interrupted_stack: Vec<Frame>,
    /// Bundles that the pool lacks, each with the time at which it is dropped.
    cache: IndexMap<BundleHash, (Timestamp, Option<Arc<VerifiedBundle>>), RandomState>,
    requested_hashes: IndexSet<BundleHash, RandomState>,
    is_loading: bool,
}

impl AnnouncedAncestors {
    pub fn get_bundle(&self, hash: BundleHash) -> Option<&VerifiedBundle> {
        self.cache.get(&hash)?.1.as_deref()
    }

    fn request_bundle(&mut self, batch: AppliedBatch, id: &TransactionId) -> Interruption {
        match batch.locate_in_bundles(id) {
            Some((hash, _)) if !self.cache.contains_key(&hash) => {
                if self.requested_hashes.len() < MAX_BUNDLE_COUNT {
                    self.requested_hashes.insert(hash);
                }
                Interruption::BundleRequested
            }
            _ => Interruption::BundleUnavailable,
        }
    }

    /// Starts to read the requested bundles, unless a job is running.
    pub fn load_bundles(&mut self, effects: &mut Effects) {
        if self.requested_hashes.is_empty() || std::mem::replace(&mut self.is_loading, true) {
            return;
        }
        let hashes = std::mem::take(&mut self.requested_hashes);
        effects.spawn(Job::new(
            "load_announced_bundles",
            JobPriority::Answer,
            (cost::READ_RECORD + cost::RESTORE_BUNDLE) * hashes.len() as u32,
            move |store| {
                let bundles = (hashes.into_iter())
                    .map(|hash| (hash, restore_bundle(store, hash).ok().flatten()));
                MempoolJobResult(JobOutput::AnnouncedBundles(bundles.collect()))
            },
        ));
    }
}

impl Mempool {
    /// Tracks the ancestors of `transaction` that an uncommitted EB or an unconfirmed body has.
    /// [`WORK_EXHAUSTED`] means that it waits for the work budget or for a read from the store.
    pub(super) fn track_announced_ancestors(
        &mut self,
        effects: &Effects,
        transaction: Arc<VerifiedTransaction>,
    ) -> Result<(), SubmitError> {
        let root = Frame {
            transaction,
            batch: None,
            next_dependency_index: 0,
        };
        self.continue_traversal(effects, vec![root])
    }

    /// Continues the interrupted traversal, and then the submissions that may have waited for it.
    pub(super) fn resume_announced_ancestors(&mut self, effects: &mut Effects) {
        (self.announced.cache).retain(|_, (drop_time, _)| effects.now() < *drop_time);
        let stack = std::mem::take(&mut self.announced.interrupted_stack);
        if !stack.is_empty() {
            // Each submission gets its result from its own traversal.
            let _ = self.continue_traversal(effects, stack);
        }
        self.resume_applied_copies(effects);
        self.resume_submissions(effects);
        self.announced.load_bundles(effects);
    }

    pub(super) fn finish_bundle_load(&mut self, effects: &mut Effects, bundles: LoadedBundles) {
        let announced = &mut self.announced;
        announced.is_loading = false;
        for (hash, bundle) in bundles {
            announced.requested_hashes.swap_remove(&hash);
            (announced.cache).insert(hash, (effects.now() + MAX_BACKLOG, bundle));
        }
        let excess_count = announced.cache.len().saturating_sub(MAX_BUNDLE_COUNT);
        announced.cache.drain(..excess_count);
        self.resume_announced_ancestors(effects);
    }

    fn continue_traversal(
        &mut self,
        effects: &Effects,
        mut stack: Vec<Frame>,
    ) -> Result<(), SubmitError> {
        let (now, purpose) = (effects.now(), Purpose::Admission);
        let max_work = self.validator.get_search_limit(now, purpose);
        let mut budget = TraversalBudget(max_work);
        let result = self.track_parents_first(effects, &mut stack, &mut budget);
        self.validator
            .charge_work(now, purpose, max_work - budget.0);
        result.map_err(|interruption| match interruption {
            Interruption::BundleUnavailable => OVERLOADED,
            Interruption::WorkExhausted | Interruption::BundleRequested => {
                if self.announced.interrupted_stack.is_empty() {
                    self.announced.interrupted_stack = stack;
                }
                WORK_EXHAUSTED
            }
        })
    }

    /// The traversal ends at tracked transactions, so each is tracked only after its own ancestors.
    fn track_parents_first(
        &mut self,
        effects: &Effects,
        stack: &mut Vec<Frame>,
        budget: &mut TraversalBudget,
    ) -> Result<(), Interruption> {
        let views = self.views.clone();
        while let Some(frame) = stack.last_mut() {
            let transaction = &frame.transaction;
            let Some(input) = (transaction.iter_dependencies()).nth(frame.next_dependency_index)
            else {
                // The views and the tracked transactions may have changed during an interruption.
                if let Some(batch_id) = frame.batch
                    && (self.find_unstored_batch(&views, &transaction.id()))
                        .is_some_and(|batch| batch.id == batch_id)
                {
                    budget.charge_work(transaction.get_application_work())?;
                    self.track_selected(effects, transaction.clone(), batch_id);
                }
                stack.pop();
                continue;
            };
            let id = input.transaction_id;
            let Some(batch) = self.find_unstored_batch(&views, &id) else {
                frame.next_dependency_index += 1;
                continue;
            };
            let Some(parent) = self.find_applied_copy(batch, &id) else {
                return Err(self.announced.request_bundle(batch, &id));
            };
            budget.charge_work(COPY_BYTE_WORK * parent.size() as Work)?;
            budget.charge_lookups(parent.iter_dependencies().count())?;
            frame.next_dependency_index += 1;
            stack.push(Frame {
                transaction: parent,
                batch: Some(batch.id),
                next_dependency_index: 0,
            });
        }
        Ok(())
    }

    /// Returns the uncommitted EB or unconfirmed body with transaction `id`, unless that has a record.
    fn find_unstored_batch<'a>(
        &self,
        views: &'a Views,
        id: &TransactionId,
    ) -> Option<AppliedBatch<'a>> {
        if self.local.get_entry(id).is_some() {
            return None;
        }
        (views.find_uncommitted_or_body(id)).filter(|batch| !self.stored.is_included(*batch, id))
    }
}
