//! Packs queued checks into jobs, and routes their results.

use std::{iter, sync::Arc, time::Duration};

use foldhash::HashMap;
use surge_core::{JobPriority, MAX_BACKLOG, MAX_BATCH_COST};
use surge_ledger::{LedgerBatch, TransactionError, TransactionId, VerifiedTransaction, Work};

use super::{QueueKind, Request, estimate_work};
use crate::{
    Effects, Job, JobOutput, Mempool, MempoolJobResult, admission::OVERLOADED,
    pending::PendingState, validation::Purpose,
};

/// The results of one job.
#[derive(Clone, Debug)]
pub(crate) struct CheckResults {
    kind: QueueKind,
    results: Vec<(
        Request,
        Arc<VerifiedTransaction>,
        Result<(), TransactionError>,
    )>,
}

/// Everything that a job needs to check one transaction.
struct Check {
    request: Request,
    transaction: Arc<VerifiedTransaction>,
    /// `None` if the transaction only waits for the admission of a predecessor.
    batch: Option<LedgerBatch>,
    pending_parents: HashMap<TransactionId, Arc<VerifiedTransaction>>,
}

impl Check {
    fn run_scripts(&self) -> Result<(), TransactionError> {
        self.batch.as_ref().map_or(Ok(()), |batch| {
            PendingState::new(batch, |id| Some(self.pending_parents.get(id)?))
                .check_with_scripts(&self.transaction)
        })
    }
}

impl Mempool {
    /// Queues the transactions of new bundles, and starts a job for each queue that has none.
    pub(crate) fn start_script_jobs(&mut self, effects: &mut Effects) {
        self.queue_new_bundles();
        for kind in [QueueKind::Admissions, QueueKind::Bundles] {
            let (mut checks, mut work) = (Vec::new(), 0);
            while Duration::from_nanos(work) < MAX_BATCH_COST
                && let Some((request, _)) = self.scripts.queues[kind as usize].pop_request()
            {
                if let Some(check) = self.prepare_check(effects, request) {
                    work += estimate_work(&check.transaction);
                    checks.push(check);
                }
            }
            if !checks.is_empty() {
                self.scripts.queues[kind as usize].is_running = true;
                let id = effects.spawn(create_job(kind, checks, work));
                if matches!(kind, QueueKind::Admissions) {
                    self.scripts.admission_job = Some((id, effects.now() + MAX_BACKLOG / 4));
                }
            }
        }
    }

    pub(crate) fn finish_script_job(
        &mut self,
        effects: &mut Effects,
        CheckResults { kind, results }: CheckResults,
    ) {
        let retention = Duration::from_millis(self.config.lane.bundle_lifetime_ms);
        for (request, transaction, result) in results {
            let source = request.get_source();
            self.scripts
                .record_result(effects.now(), retention, source, &transaction, &result);
            match (request, result) {
                (Request::Admission(submitter, ..), result) => {
                    self.finish_admission_check(effects, submitter, transaction, result)
                }
                (Request::Ancestor(..), _) => {}
                (Request::Tracked(_), result) => {
                    self.finish_tracked_check(effects, &transaction, result)
                }
                (Request::Bundled(request), result) => {
                    self.finish_bundled_check(effects.now(), request, result)
                }
            }
        }
        self.scripts.queues[kind as usize].is_running = false;
        self.start_script_jobs(effects);
    }

    fn prepare_check(&mut self, effects: &mut Effects, request: Request) -> Option<Check> {
        let transaction = match &request {
            // The queue's bound assumes a whole core, but scripts get only what bundles leave.
            Request::Admission(submitter, transaction, deadline)
                if *deadline < effects.now() && self.scripts.is_unchecked(transaction) =>
            {
                self.scripts.remove_unadmitted(*submitter, transaction);
                self.counters.refused += 1;
                self.resume_admission(effects, *submitter, Err((transaction.clone(), OVERLOADED)));
                return None;
            }
            Request::Admission(_, transaction, _)
            | Request::Ancestor(_, transaction)
            | Request::Tracked(transaction) => transaction.clone(),
            Request::Bundled(request) => self.find_bundled(effects.now(), *request)?,
        };
        let mut pending_parents = HashMap::default();
        for input in transaction.iter_dependencies() {
            let id = &input.transaction_id;
            // A copy with the other `is_valid` flag has other outputs.
            let parent = (self
                .scripts
                .unadmitted
                .get(&(request.get_source(), *id))
                .into_iter())
            .chain(self.local.get_entry(id).map(|entry| &entry.transaction))
            .chain(
                iter::once(*id)
                    .flat_map(|id| self.pool.index().iter_copies(id))
                    .map(|copy| copy.transaction),
            )
            .find(|parent| {
                parent
                    .iter_outputs()
                    .any(|(reference, _)| reference == *input)
            });
            pending_parents.extend(parent.map(|parent| (*id, parent.clone())));
        }
        let batch = self.scripts.is_unchecked(&transaction).then(|| {
            let (mut batch, ancestors) = (
                self.begin_validation(effects, transaction.has_stake_actions()),
                Default::default(),
            );
            // Without them the check fails, and admission then reports the overload.
            let _ = self.apply_pending_stake_actions(
                effects.now(),
                &mut batch,
                &transaction,
                &ancestors,
                Purpose::Admission,
            );
            batch
        });
        Some(Check {
            request,
            transaction,
            batch,
            pending_parents,
        })
    }
}

fn create_job(kind: QueueKind, checks: Vec<Check>, work: Work) -> Job {
    Job::new(
        "run_scripts",
        JobPriority::Script,
        Duration::from_nanos(work),
        move |_| {
            let run_check = |check: Check| {
                let result = check.run_scripts();
                (check.request, check.transaction, result)
            };
            let results = checks.into_iter().map(run_check).collect();
            MempoolJobResult(JobOutput::Scripts(CheckResults { kind, results }))
        },
    )
}
