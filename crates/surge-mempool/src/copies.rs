//! Chooses which encoding of a transaction the node tracks.
//!
//! An id covers neither the witnesses nor `is_valid`, so anyone can make an invalid copy. The node
//! therefore takes responsibility only for bytes that it has validated, or that a batch has applied.

use std::{collections::VecDeque, sync::Arc};

use surge_consensus::{BundleHash, Timestamp};
use surge_core::{JobPriority, SubmissionId, SubmitError, cost, restore_bundle};
use surge_ledger::{TransactionId, VerifiedTransaction, restore_transaction};

use super::{
    JobOutput, MAX_BATCH_COUNT, Mempool, MempoolJobResult,
    admission::{OVERLOADED, WORK_RETRY_DELAY},
    answers::MAX_UNANSWERED_SUBMISSIONS,
    batches::{AppliedBatch, BatchId},
    local::{Stage, Verification},
    validation::Purpose,
};
use crate::{Effects, Job};

/// Most bundled copies of one id that are tried instead of an invalid one.
const MAX_COPY_COUNT: usize = 8;

/// The submissions that wait for the bytes that an EB applied.
#[derive(Debug, Default)]
pub(super) struct CopyRequests {
    /// Each has the bundle to read, and the index in it.
    queue: VecDeque<(SubmissionId, TransactionId, (BundleHash, usize))>,
    is_running: bool,
    /// Those whose copy was read, and that wait until a deadline for its ancestors to be stored.
    loaded: VecDeque<(SubmissionId, Option<Arc<VerifiedTransaction>>, Timestamp)>,
}

impl AppliedBatch<'_> {
    /// Returns the bundle from which an EB selects transaction `id`, and the index in that bundle.
    pub fn locate_in_bundles(&self, id: &TransactionId) -> Option<(BundleHash, usize)> {
        let mut offset = self.diff.transaction_ids().get_index_of(id)?;
        for entry in self.manifest?.entries() {
            match offset.checked_sub(entry.selection.count_ones()) {
                Some(remainder) => offset = remainder,
                None => return Some((entry.bundle, entry.selection.iter_ones().nth(offset)?)),
            }
        }
        None
    }
}

impl Mempool {
    /// Returns whether `transaction` is pending, in these bytes or in others that are valid.
    pub(super) fn is_already_pending(&self, transaction: &VerifiedTransaction) -> bool {
        self.local
            .get_entry(&transaction.id())
            .is_some_and(|entry| {
                entry.is_pending()
                    && (entry.verification == Verification::Passed
                        || entry.transaction.bytes() == transaction.bytes())
            })
    }

    /// Returns the copy of transaction `id` that `batch` applied, if it is in memory.
    pub(super) fn find_applied_copy(
        &self,
        batch: AppliedBatch,
        id: &TransactionId,
    ) -> Option<Arc<VerifiedTransaction>> {
        let copy = match batch.id {
            BatchId::Body(_) => {
                let index = batch.diff.transaction_ids().get_index_of(id)?;
                let block = self.views.chain.find_transaction(id)?;
                restore_transaction(block.body.transactions().get(index)?).ok()?
            }
            BatchId::EndorserBlock(_) => {
                let (hash, index) = batch.locate_in_bundles(id)?;
                let bundle =
                    (self.pool.get_bundle(hash)).or_else(|| self.announced.get_bundle(hash))?;
                bundle.transactions.get(index)?.clone()
            }
        };
        (copy.id() == *id).then_some(copy)
    }

    /// Records the `transaction` that `batch` applied, with its ancestors, because that batch may be lost.
    pub(super) fn track_applied_copy(
        &mut self,
        effects: &Effects,
        transaction: Arc<VerifiedTransaction>,
        batch: BatchId,
    ) -> Result<(), SubmitError> {
        self.track_announced_ancestors(effects, transaction.clone())?;
        self.track_selected(effects, transaction, batch);
        Ok(())
    }

    pub(super) fn track_selected(
        &mut self,
        effects: &Effects,
        transaction: Arc<VerifiedTransaction>,
        batch: BatchId,
    ) {
        let (id, rank) = (transaction.id(), self.rank_transaction(&transaction));
        self.track_transaction(effects, transaction, rank, Stage::Selected(batch));
        self.local.set_bundle_time(&id, effects.now());
    }

    /// Starts to read the copy of transaction `id` that an EB applied, and then answers `submission`.
    /// Returns false if no EB has it, or if too many submissions wait.
    pub(super) fn load_applied_copy(
        &mut self,
        effects: &mut Effects,
        submission: SubmissionId,
        id: TransactionId,
    ) -> bool {
        let batch = (self.views.find_applied_batch(&id)).filter(|_| {
            self.copy_requests.queue.len() + self.copy_requests.loaded.len()
                < MAX_UNANSWERED_SUBMISSIONS
        });
        let Some(position) = batch.and_then(|batch| batch.locate_in_bundles(&id)) else {
            return false;
        };
        self.copy_requests
            .queue
            .push_back((submission, id, position));
        self.start_copy_job(effects);
        true
    }

    fn start_copy_job(&mut self, effects: &mut Effects) {
        let count = self.copy_requests.queue.len().min(MAX_BATCH_COUNT);
        if count == 0 || std::mem::replace(&mut self.copy_requests.is_running, true) {
            return;
        }
        let mut requests = indexmap::IndexMap::<_, Vec<_>>::new();
        for (submission, id, (hash, index)) in self.copy_requests.queue.drain(..count) {
            requests
                .entry(hash)
                .or_default()
                .push((submission, id, index));
        }
        effects.spawn(Job::new(
            "load_applied_copies",
            JobPriority::Answer,
            (cost::READ_RECORD + cost::RESTORE_BUNDLE) * requests.len() as u32,
            move |store| {
                let copies = requests.into_iter().flat_map(|(hash, requests)| {
                    let bundle = restore_bundle(store, hash).ok().flatten();
                    requests.into_iter().map(move |(submission, id, index)| {
                        let copy = bundle
                            .as_ref()
                            .and_then(|bundle| bundle.transactions.get(index));
                        (submission, copy.filter(|copy| copy.id() == id).cloned())
                    })
                });
                MempoolJobResult(JobOutput::AppliedCopies(copies.collect()))
            },
        ));
    }

    /// Continues [`Self::load_applied_copy`].
    pub(super) fn finish_applied_copies(
        &mut self,
        effects: &mut Effects,
        copies: Vec<(SubmissionId, Option<Arc<VerifiedTransaction>>)>,
    ) {
        let deadline = effects.now() + WORK_RETRY_DELAY;
        let copies = copies
            .into_iter()
            .map(|(submission, copy)| (submission, copy, deadline));
        self.copy_requests.loaded.extend(copies);
        self.resume_applied_copies(effects);
        self.announced.load_bundles(effects);
        self.copy_requests.is_running = false;
        self.start_copy_job(effects);
    }

    /// Answers the submissions whose copies were read, up to the first that must wait for its ancestors.
    pub(super) fn resume_applied_copies(&mut self, effects: &mut Effects) {
        let mut answers = Vec::new();
        while answers.len() < MAX_BATCH_COUNT
            && let Some((submission, copy, deadline)) = self.copy_requests.loaded.front().cloned()
        {
            let applied = copy.and_then(|copy| Some((self.views.find_batch(&copy.id())?, copy)));
            let result = applied.map(|(batch, copy)| self.track_applied_copy(effects, copy, batch));
            match result.unwrap_or(Err(OVERLOADED)) {
                Err(SubmitError::Overloaded {
                    retry_after: WORK_RETRY_DELAY,
                }) if effects.now() < deadline => break,
                result => answers.push((submission, result)),
            }
            self.copy_requests.loaded.pop_front();
        }
        for (submission, result) in answers {
            self.answer_submission(effects, submission, result);
        }
    }

    /// Makes `copy`, whose scripts have passed, the tracked encoding of its id, if it is valid.
    /// Returns whether it did, in which case the caller must revalidate that id.
    pub(super) fn adopt_copy(
        &mut self,
        effects: &Effects,
        copy: Arc<VerifiedTransaction>,
        purpose: Purpose,
    ) -> bool {
        let result = self.validate_transaction(effects, &copy, &Default::default(), purpose);
        if result.is_ok() {
            let (id, rank) = (copy.id(), self.rank_transaction(&copy));
            self.local.replace_copy(copy, rank);
            if self
                .local
                .get_entry(&id)
                .is_some_and(|entry| entry.is_pending())
            {
                self.record_pending(&id);
            }
        }
        result.is_ok()
    }

    /// Does what [`Self::adopt_copy`] does with a copy in the pool, unless the tracked one has been valid.
    pub(super) fn adopt_bundled_copy(&mut self, effects: &Effects, id: TransactionId) -> bool {
        let entry = self.local.get_entry(&id);
        let Some(entry) = entry.filter(|entry| entry.verification != Verification::Passed) else {
            return false;
        };
        let copies = self.pool.index().iter_copies(id).filter(|copy| {
            !copy.has_unchecked_scripts && copy.transaction.bytes() != entry.transaction.bytes()
        });
        Vec::from_iter(
            copies
                .take(MAX_COPY_COUNT)
                .map(|copy| copy.transaction.clone()),
        )
        .into_iter()
        .any(|copy| self.adopt_copy(effects, copy, Purpose::Revalidation))
    }
}
