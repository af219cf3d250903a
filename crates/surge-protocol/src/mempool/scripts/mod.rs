//! Runs Plutus scripts in jobs, before a transaction is admitted or becomes selectable.
//!
//! A result holds on every state, so revalidation and forging run no script, and the ledger's cache
//! spares block validation a second run. A client's failing script costs only its entry node. Work
//! that no block pays for lowers its source's share of the workers.

mod queues;

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use foldhash::HashMap;
use surge_consensus::Timestamp;
use surge_ledger::{
    LedgerBatch, PlutusError, TransactionError, TransactionId, VerifiedTransaction, Work,
};

pub(super) use self::queues::Submitter;
use self::queues::{BundledRequest, FairQueues, Request, Source};
use super::{JobOutput, Mempool, MempoolJobResult, MempoolMessage, admission::OVERLOADED};
use crate::{Effects, Job, JobPriority, PeerId, Priority, SubmitError};

/// A job takes no further transaction once it has this much work, so that votes do not wait long.
const MAX_JOB_WORK: Work = 10_000_000;
/// A transaction that declares more fails its check at once, under the default parameters.
const MAX_ESTIMATED_WORK: Work = 50_000_000;
/// Work counts this many times if its script fails, or if no block selects it within the timeout.
const UNPAID_WORK_FACTOR: Work = 16;
const PAYMENT_TIMEOUT: Duration = Duration::from_secs(30);
/// Time for which a passed check is remembered. A repeated check finds the ledger's cached result.
const RESULT_RETENTION: Duration = Duration::from_secs(150);
/// Delay before a bundled transaction with a missing input is checked again. It doubles each time.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(125);
const MAX_RETRY_DOUBLINGS: u32 = 6;

/// Script backlog from which further scripts are refused, or twice that for those with priority.
const MAX_DEFERRED_EB_COUNT: u64 = 8;

/// The id does not cover the `is_valid` flag.
type CheckKey = (TransactionId, bool);

#[derive(Debug, Default)]
pub(super) struct ScriptChecks {
    queues: FairQueues,
    retries: BTreeSet<(Timestamp, Source, BundledRequest)>,
    passed: foldhash::HashSet<CheckKey>,
    /// When each key of `passed` is forgotten.
    expiries: VecDeque<(Timestamp, CheckKey)>,
    payment_deadlines: VecDeque<(Timestamp, Source, TransactionId, Work)>,
}

/// The results of one job.
#[derive(Clone, Debug)]
pub(super) struct CheckResults {
    source: Source,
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
    /// `None` if the transaction only waits for the admission of a parent.
    batch: Option<LedgerBatch>,
    pending_parents: HashMap<TransactionId, Arc<VerifiedTransaction>>,
}

impl Check {
    fn run_scripts(&self) -> Result<(), TransactionError> {
        self.batch.as_ref().map_or(Ok(()), |batch| {
            batch.check_with_scripts(&self.transaction, |reference| {
                let parent = self.pending_parents.get(&reference.transaction_id);
                parent
                    .and_then(|parent| parent.get_output(reference.index))
                    .or_else(|| batch.get_output(reference))
            })
        })
    }
}

fn get_check_key(transaction: &VerifiedTransaction) -> CheckKey {
    (transaction.id(), transaction.is_valid())
}

fn estimate_work(transaction: &VerifiedTransaction) -> Work {
    transaction.get_stateless_work().min(MAX_ESTIMATED_WORK)
}

/// Returns whether the scripts ran and contradict the transaction's `is_valid` flag.
fn is_flag_mismatch(error: &TransactionError) -> bool {
    matches!(
        error,
        TransactionError::Plutus(PlutusError::ScriptFailed(_) | PlutusError::NoScriptFailed)
    )
}

impl ScriptChecks {
    /// Returns whether `transaction` has scripts that this node has not seen to match its flag.
    pub fn is_unchecked(&self, transaction: &VerifiedTransaction) -> bool {
        transaction.has_plutus_scripts() && !self.passed.contains(&get_check_key(transaction))
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.queues.remove_source(Source::Peer(peer));
    }

    fn record_result(
        &mut self,
        now: Timestamp,
        source: Source,
        transaction: &VerifiedTransaction,
        result: &Result<(), TransactionError>,
    ) {
        let (key, work) = (get_check_key(transaction), estimate_work(transaction));
        let is_unpaid = result.as_ref().is_err_and(is_flag_mismatch);
        self.queues.add_usage(
            source,
            work * if is_unpaid { UNPAID_WORK_FACTOR } else { 1 },
        );
        if result.is_ok() && self.is_unchecked(transaction) {
            self.passed.insert(key);
            self.expiries.push_back((now + RESULT_RETENTION, key));
            self.payment_deadlines.push_back((
                now + PAYMENT_TIMEOUT,
                source,
                transaction.id(),
                work,
            ));
        }
    }

    fn schedule_retry(&mut self, now: Timestamp, source: Source, mut request: BundledRequest) {
        let delay = MIN_RETRY_DELAY * (1 << request.attempt_count.min(MAX_RETRY_DOUBLINGS));
        request.attempt_count += 1;
        self.retries.insert((now + delay, source, request));
    }
}

impl Mempool {
    /// Returns true if `transaction` must wait for its scripts or for those of a parent. Its
    /// admission then resumes, or is refused, without the caller.
    pub(super) fn defer_admission(
        &mut self,
        effects: &mut Effects,
        submitter: Submitter,
        transaction: &Arc<VerifiedTransaction>,
    ) -> bool {
        // A pending transaction must not be refused, even after the result of its check is forgotten.
        if self
            .local
            .get_entry(&transaction.id())
            .is_some_and(|entry| entry.is_pending())
        {
            return false;
        }
        let source = submitter.into();
        let mut parent_ids = transaction
            .iter_dependencies()
            .map(|input| &input.transaction_id);
        if !self.scripts.is_unchecked(transaction)
            && parent_ids.all(|id| self.scripts.queues.get_unadmitted(source, id).is_none())
        {
            return false;
        }
        if !self.exceeds_script_backlog(transaction)
            && self
                .scripts
                .queues
                .push_request(source, Request::Admission(submitter, transaction.clone()))
        {
            self.start_script_jobs(effects);
        } else {
            self.counters.refused += 1;
            self.resume_admission(effects, submitter, Err((transaction.id(), OVERLOADED)));
        }
        true
    }

    /// Returns how many EBs the scripts would fill that earlier EBs had no room for.
    pub(super) fn count_deferred_ebs(&self) -> u64 {
        self.backlog.deferred_script_work / self.flow.limits().max_eb_script_work.max(1)
    }

    /// Returns whether `transaction` is new and its scripts would wait too long for an EB. Other
    /// transactions never wait for scripts.
    fn exceeds_script_backlog(&self, transaction: &VerifiedTransaction) -> bool {
        let has_priority = self.rank_transaction(transaction).level > Default::default();
        self.scripts.is_unchecked(transaction)
            && self.count_deferred_ebs() >= MAX_DEFERRED_EB_COUNT << u32::from(has_priority)
    }

    pub(super) fn handle_script_deadlines(&mut self, effects: &mut Effects) {
        let (now, scripts) = (effects.now, &mut self.scripts);
        scripts.queues.decay_usage(now);
        while let Some((_, key)) = scripts.expiries.pop_front_if(|(time, _)| *time <= now) {
            scripts.passed.remove(&key);
        }
        while let Some((_, source, id, work)) = scripts
            .payment_deadlines
            .pop_front_if(|(time, ..)| *time <= now)
        {
            if self.views.find_batch(&id).is_none() {
                scripts.queues.add_usage(source, UNPAID_WORK_FACTOR * work);
            }
        }
        while let Some(&(time, source, request)) = scripts.retries.first()
            && time <= now
        {
            scripts.retries.pop_first();
            scripts
                .queues
                .push_request(source, Request::Bundled(request));
        }
        self.start_script_jobs(effects);
    }

    /// Queues the transactions of new bundles, and starts as many jobs as are permitted.
    pub(super) fn start_script_jobs(&mut self, effects: &mut Effects) {
        for (origin, hash, index) in self.pool.take_new_unchecked() {
            let request = BundledRequest {
                hash,
                index,
                attempt_count: 0,
            };
            self.scripts
                .queues
                .push_request(Source::Origin(origin), Request::Bundled(request));
        }
        while let Some(source) = self.scripts.queues.select_source() {
            let (mut checks, mut work) = (Vec::new(), 0);
            while work < MAX_JOB_WORK
                && let Some(request) = self.scripts.queues.pop_request(source)
            {
                if let Some(check) = self.prepare_check(effects, source, request) {
                    work += estimate_work(&check.transaction);
                    checks.push(check);
                }
            }
            if !checks.is_empty() {
                self.scripts.queues.set_running(source, true);
                effects.spawn(create_job(source, checks, work));
            }
        }
    }

    pub(super) fn finish_script_job(
        &mut self,
        effects: &mut Effects,
        CheckResults { source, results }: CheckResults,
    ) {
        for (request, transaction, result) in results {
            self.scripts
                .record_result(effects.now, source, &transaction, &result);
            match (request, result) {
                (Request::Admission(submitter, _), result) => {
                    self.scripts.queues.remove_unadmitted(source, &transaction);
                    if self.has_input_arrived(&result)
                        && self.defer_admission(effects, submitter, &transaction)
                    {
                        continue;
                    }
                    // Admission finds any other error again, and knows what it means for the client.
                    let refusal = result
                        .err()
                        .filter(is_flag_mismatch)
                        .map(|error| (transaction.id(), error.into()));
                    self.resume_admission(effects, submitter, refusal.map_or(Ok(transaction), Err));
                }
                (Request::Bundled(request), Ok(())) => {
                    self.pool.mark_checked(request.hash, request.index)
                }
                (Request::Bundled(_), Err(error)) if is_flag_mismatch(&error) => {}
                (Request::Bundled(request), Err(_)) => {
                    self.scripts.schedule_retry(effects.now, source, request)
                }
            }
        }
        self.scripts.queues.set_running(source, false);
        self.start_script_jobs(effects);
    }

    /// Returns whether a check lacked an input whose transaction has been admitted since.
    fn has_input_arrived(&self, result: &Result<(), TransactionError>) -> bool {
        let Err(TransactionError::MissingInput(input)) = result else {
            return false;
        };
        let parent = self.local.get_entry(&input.transaction_id);
        parent.is_some_and(|parent| parent.transaction.get_output(input.index).is_some())
    }

    fn resume_admission(
        &mut self,
        effects: &mut Effects,
        submitter: Submitter,
        result: Result<Arc<VerifiedTransaction>, (TransactionId, SubmitError)>,
    ) {
        match (submitter, result) {
            (Submitter::Client(_, id), Ok(transaction)) => {
                self.finish_submission(effects, id, transaction)
            }
            (Submitter::Client(_, id), Err((_, error))) => {
                self.answer_submission(effects, id, Err(error))
            }
            (Submitter::Peer(peer), Ok(transaction)) => {
                if let Err(error) = self.admit_transaction(effects, transaction.clone()) {
                    self.resume_admission(
                        effects,
                        Submitter::Peer(peer),
                        Err((transaction.id(), error)),
                    );
                }
            }
            (Submitter::Peer(peer), Err((id, _))) => {
                effects.send(peer, Priority::Committed, MempoolMessage::Refuse(vec![id]))
            }
        }
    }

    fn prepare_check(
        &mut self,
        effects: &Effects,
        source: Source,
        request: Request,
    ) -> Option<Check> {
        let transaction = match &request {
            Request::Admission(_, transaction) => transaction.clone(),
            Request::Bundled(request) => self.find_bundled(effects.now, source, *request)?,
        };
        let mut pending_parents = HashMap::default();
        for id in transaction
            .iter_dependencies()
            .map(|input| &input.transaction_id)
        {
            let parent = (self.scripts.queues.get_unadmitted(source, id))
                .or_else(|| self.local.get_entry(id).map(|entry| &entry.transaction))
                .or_else(|| Some(self.pool.index().iter_copies(*id).next()?.transaction));
            pending_parents.extend(parent.map(|parent| (*id, parent.clone())));
        }
        let batch = self
            .scripts
            .is_unchecked(&transaction)
            .then(|| self.begin_validation(effects, &transaction));
        Some(Check {
            request,
            transaction,
            batch,
            pending_parents,
        })
    }

    /// Returns the transaction of `request` if it needs a check now.
    fn find_bundled(
        &mut self,
        now: Timestamp,
        source: Source,
        request: BundledRequest,
    ) -> Option<Arc<VerifiedTransaction>> {
        let (transaction, is_selectable) =
            self.pool
                .get_bundled(request.hash, request.index, &self.views)?;
        if !self.scripts.is_unchecked(&transaction) {
            self.pool.mark_checked(request.hash, request.index);
            return None;
        }
        if !is_selectable {
            self.scripts.schedule_retry(now, source, request);
        }
        is_selectable.then_some(transaction)
    }
}

fn create_job(source: Source, checks: Vec<Check>, work: Work) -> Job {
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
            MempoolJobResult(JobOutput::Scripts(CheckResults { source, results }))
        },
    )
}
