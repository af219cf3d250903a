//! Runs Plutus scripts in jobs, before a transaction is admitted or becomes selectable.
//!
//! A result holds on every state, so revalidation and forging run no script, and the ledger's cache
//! spares block validation a second run. A client's failing script costs only its entry node. Work
//! that no block pays for lowers its source's share of the worker.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    iter,
    sync::Arc,
    time::Duration,
};

use foldhash::HashMap;
use surge_consensus::{BundleHash, Timestamp};
use surge_core::{
    ClientKey, JobId, JobPriority, MAX_BACKLOG, MAX_BATCH_COST, PeerId, Priority, SubmissionId,
    SubmitError,
};
use surge_crypto::ed25519;
use surge_ledger::{
    LedgerBatch, PlutusError, TransactionError, TransactionId, VerifiedTransaction, Work,
};

use super::{
    JobOutput, Mempool, MempoolJobResult, MempoolMessage, SERVICE_INTERVAL,
    admission::OVERLOADED,
    arrival_order::OrderIndex,
    fees::WORK_PER_BYTE,
    lane::MAX_WAIT,
    local::Verification,
    pending::PendingState,
    pool::CHECK_INTERVAL,
    postponement::{Arrival, Submission},
    validation::{MAX_TRANSACTION_WORK, Purpose},
    work_queue::WorkQueue,
};
use crate::{Effects, Job};

/// Work counts this many times if its script fails, or if no block selects it within twice [`MAX_WAIT`].
const UNPAID_WORK_FACTOR: Work = 16;

/// Longest wait of a client for its check, including a job that has started or waits for a worker.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Source {
    Client(ClientKey),
    Peer(PeerId),
    Origin(ed25519::PublicKey),
    Tracked,
}

/// A source and whether the request is urgent. Its urgent requests have a share of their own.
type QueueKey = (Source, bool);

/// Who awaits the admission of a transaction.
#[derive(Clone, Copy, Debug)]
pub(super) enum Submitter {
    Client(ClientKey, SubmissionId, Arrival),
    Peer(PeerId, Arrival),
}

impl Submitter {
    fn get_position(self) -> (Source, u64) {
        let (Self::Client(.., arrival) | Self::Peer(_, arrival)) = self;
        (self.into(), arrival.sequence)
    }
}

impl From<Submitter> for Source {
    fn from(submitter: Submitter) -> Self {
        match submitter {
            Submitter::Client(client, ..) => Self::Client(client),
            Submitter::Peer(peer, _) => Self::Peer(peer),
        }
    }
}

/// Each kind has its own queue and job, so that clients cannot starve origins.
#[derive(Clone, Copy, Debug)]
enum QueueKind {
    Admissions,
    Bundles,
}

#[derive(Clone, Debug)]
enum Request {
    /// It is refused unless its check is prepared by the deadline.
    Admission(Submitter, Arc<VerifiedTransaction>, Timestamp),
    /// A bundled ancestor of an admission, which cannot wait for the check of that bundle.
    Ancestor(Submitter, Arc<VerifiedTransaction>),
    Bundled(BundledRequest),
    /// A tracked transaction whose bytes come from the disk or from an unchecked bundle.
    Tracked(Arc<VerifiedTransaction>),
}

impl Request {
    fn get_source(&self) -> Source {
        match self {
            Self::Admission(submitter, ..) | Self::Ancestor(submitter, _) => (*submitter).into(),
            Self::Bundled(request) => Source::Origin(request.origin),
            Self::Tracked(_) => Source::Tracked,
        }
    }
}

/// Locates a transaction in the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct BundledRequest {
    origin: ed25519::PublicKey,
    hash: BundleHash,
    index: usize,
    /// Delay before the next check, if an input is missing in this one.
    retry_delay: Duration,
}

type Retry = (Timestamp, BundledRequest);

/// The id does not cover the `is_valid` flag.
type CheckKey = (TransactionId, bool);

#[derive(Debug, Default)]
pub(super) struct ScriptChecks {
    /// By [`QueueKind`].
    queues: [WorkQueue<QueueKey, Request>; 2],
    /// The transactions of the queued and running admissions.
    unadmitted: HashMap<(Source, TransactionId), Arc<VerifiedTransaction>>,
    order: OrderIndex<Source>,
    /// Those of clients that have no answer yet, each with the end of its wait.
    unanswered: BTreeMap<(SubmissionId, TransactionId), (Timestamp, Submission)>,
    /// The newest job for admissions, and from when it overtakes bundles.
    admission_job: Option<(JobId, Timestamp)>,
    /// Each with the parent that its last check lacked.
    retries: BTreeMap<Retry, Option<TransactionId>>,
    retries_by_parent: HashMap<TransactionId, BTreeSet<Retry>>,
    passed: foldhash::HashSet<CheckKey>,
    /// When each key of `passed` is forgotten.
    expiries: VecDeque<(Timestamp, CheckKey)>,
    payment_deadlines: VecDeque<(Timestamp, Source, TransactionId, Work)>,
}

/// The results of one job.
#[derive(Clone, Debug)]
pub(super) struct CheckResults {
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

fn get_check_key(transaction: &VerifiedTransaction) -> CheckKey {
    (transaction.id(), transaction.is_valid())
}

fn estimate_work(transaction: &VerifiedTransaction) -> Work {
    transaction.get_stateless_work().min(MAX_TRANSACTION_WORK)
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

    /// Returns whether `transaction` cannot be judged before its scripts have run, or before the
    /// admission of a parent or an earlier rival from the same source.
    fn is_blocked(&self, submitter: Submitter, transaction: &VerifiedTransaction) -> bool {
        self.is_unchecked(transaction)
            || (transaction.iter_dependencies()).any(|input| {
                self.unadmitted
                    .contains_key(&(submitter.into(), input.transaction_id))
            })
            || self
                .order
                .has_parent_or_rival(submitter.get_position(), transaction)
    }

    /// Returns whether an earlier parent, rival or reader from the same source awaits its admission.
    fn has_unadmitted_predecessor(
        &self,
        submitter: Submitter,
        transaction: &VerifiedTransaction,
    ) -> bool {
        self.order
            .has_predecessor(submitter.get_position(), transaction)
    }

    /// Returns whether the client of a queued or running admission has left the queue at its timeout.
    fn is_answered(&self, submitter: Submitter, transaction_id: TransactionId) -> bool {
        match submitter {
            Submitter::Client(_, id, _) => !self.unanswered.contains_key(&(id, transaction_id)),
            Submitter::Peer(..) => false,
        }
    }

    fn insert_unadmitted(&mut self, submitter: Submitter, transaction: &Arc<VerifiedTransaction>) {
        self.unadmitted
            .insert((submitter.into(), transaction.id()), transaction.clone());
        self.order
            .insert_transaction(submitter.get_position(), transaction);
    }

    fn remove_unadmitted(&mut self, submitter: Submitter, transaction: &VerifiedTransaction) {
        self.unadmitted
            .remove(&(submitter.into(), transaction.id()));
        self.order
            .remove_transaction(submitter.get_position(), transaction);
    }

    fn charge_unpaid_work(&mut self, source: Source, work: Work) {
        let kind = match source {
            Source::Origin(_) => QueueKind::Bundles,
            _ => QueueKind::Admissions,
        };
        // A failing script can declare any fee.
        for is_urgent in [false, true] {
            self.queues[kind as usize].charge_work((source, is_urgent), UNPAID_WORK_FACTOR * work);
        }
    }

    /// Remembers a passed check for `retention`. A repeated check finds the ledger's cached result.
    fn record_result(
        &mut self,
        now: Timestamp,
        retention: Duration,
        source: Source,
        transaction: &VerifiedTransaction,
        result: &Result<(), TransactionError>,
    ) {
        let (key, work) = (get_check_key(transaction), estimate_work(transaction));
        if result.as_ref().is_err_and(is_flag_mismatch) {
            self.charge_unpaid_work(source, work);
        }
        if result.is_ok() && self.is_unchecked(transaction) {
            self.passed.insert(key);
            self.expiries.push_back((now + retention, key));
            self.payment_deadlines
                .push_back((now + 2 * MAX_WAIT, source, transaction.id(), work));
        }
    }

    fn schedule_retry(
        &mut self,
        now: Timestamp,
        mut request: BundledRequest,
        parent: Option<TransactionId>,
    ) {
        let delay = request.retry_delay;
        request.retry_delay = (2 * delay).min(CHECK_INTERVAL);
        let retry = (now + delay, request);
        self.retries.insert(retry, parent);
        if let Some(parent) = parent {
            self.retries_by_parent
                .entry(parent)
                .or_default()
                .insert(retry);
        }
    }

    fn pop_due_retry(&mut self, now: Timestamp) -> Option<BundledRequest> {
        let entry = self
            .retries
            .first_entry()
            .filter(|entry| entry.key().0 <= now)?;
        let (retry, parent) = entry.remove_entry();
        if let Some(parent) = parent
            && let Some(siblings) = self.retries_by_parent.get_mut(&parent)
            && siblings.remove(&retry)
            && siblings.is_empty()
        {
            self.retries_by_parent.remove(&parent);
        }
        Some(retry.1)
    }
}

impl Mempool {
    /// Returns true if `transaction` must wait for its scripts or for those of a predecessor. Its
    /// admission then resumes, or is refused, without the caller.
    pub(super) fn defer_admission(
        &mut self,
        effects: &mut Effects,
        submitter: Submitter,
        transaction: &Arc<VerifiedTransaction>,
    ) -> bool {
        // A known transaction must not be refused, even after the result of its check is forgotten.
        if self.is_already_pending(transaction) {
            return false;
        }
        let ancestors = self.list_unchecked_ancestors(effects, transaction);
        let is_blocked = !ancestors.is_empty() || self.scripts.is_blocked(submitter, transaction);
        let has_predecessor = (self.scripts).has_unadmitted_predecessor(submitter, transaction);
        if !is_blocked && !has_predecessor || self.views.find_batch(&transaction.id()).is_some() {
            return false;
        }
        let rank = self.rank_transaction(transaction).omit_ancestors();
        let wait = self.flow.check_admission(rank, self.local.sizes());
        let key = (submitter.into(), rank.is_urgent && !has_predecessor);
        // Charging by size also bounds the memory of the queue.
        let work = estimate_work(transaction).max(transaction.size() as Work * WORK_PER_BYTE);
        let ancestor_work: Work = ancestors
            .iter()
            .map(|ancestor| estimate_work(ancestor))
            .sum();
        let queue = &mut self.scripts.queues[QueueKind::Admissions as usize];
        let can_wait = wait.is_some() && queue.has_capacity(&key, work + ancestor_work);
        // Readers never cause the refusal of a spend.
        if !can_wait && !is_blocked {
            return false;
        }
        if let Submitter::Client(client, id, arrival) = submitter {
            let submission = Submission {
                id,
                client,
                arrival,
                transaction: transaction.clone(),
            };
            (self.scripts.unanswered.entry((id, transaction.id())))
                .or_insert((effects.now() + ANSWER_TIMEOUT, submission));
        }
        if can_wait {
            for ancestor in ancestors {
                let work = estimate_work(&ancestor);
                queue.push_request(key, Request::Ancestor(submitter, ancestor), work);
            }
            queue.push_request(
                key,
                Request::Admission(submitter, transaction.clone(), effects.now() + MAX_BACKLOG),
                work,
            );
            self.scripts.insert_unadmitted(submitter, transaction);
            self.start_script_jobs(effects);
        } else {
            self.counters.refused += 1;
            self.resume_admission(effects, submitter, Err((transaction.clone(), OVERLOADED)));
        }
        true
    }

    /// Updates the verification of a tracked `transaction` that meets all rules but those of its
    /// Plutus scripts. Queues those scripts if they have not run.
    pub(super) fn verify_tracked(
        &mut self,
        transaction: &Arc<VerifiedTransaction>,
    ) -> Verification {
        let id = transaction.id();
        let verification = match self.local.get_entry(&id).map(|entry| entry.verification) {
            _ if !self.scripts.is_unchecked(transaction) => Verification::Passed,
            None | Some(Verification::Unverified) => {
                self.scripts.queues[QueueKind::Admissions as usize].push_request(
                    (Source::Tracked, false),
                    Request::Tracked(transaction.clone()),
                    estimate_work(transaction),
                );
                Verification::RunningScripts
            }
            Some(verification) => verification,
        };
        self.local.set_verification(&id, verification);
        verification
    }

    fn finish_tracked_check(
        &mut self,
        effects: &Effects,
        transaction: &VerifiedTransaction,
        result: Result<(), TransactionError>,
    ) {
        let id = transaction.id();
        let is_awaited = self.local.get_entry(&id).is_some_and(|entry| {
            entry.verification == Verification::RunningScripts
                && entry.transaction.bytes() == transaction.bytes()
        });
        let verification = match result {
            _ if !is_awaited => return,
            Ok(()) => Verification::Passed,
            Err(error) if is_flag_mismatch(&error) => Verification::Failed,
            // The state has changed since the request. The next tick revalidates it.
            Err(_) => return self.local.set_verification(&id, Verification::Unverified),
        };
        self.local.set_verification(&id, verification);
        self.validator.deferred_ids.swap_remove(&id);
        self.revalidate_transactions(effects, vec![id]);
    }

    pub(super) fn handle_script_deadlines(&mut self, effects: &mut Effects) {
        let overdue =
            (self.scripts.unanswered).extract_if(.., |_, (time, _)| *time <= effects.now());
        let mut overdue = Vec::from_iter(overdue.map(|(_, (_, submission))| submission));
        overdue.sort_by_key(|submission| submission.arrival);
        for submission in overdue {
            let (submitter, transaction) = (submission.to_submitter(), &submission.transaction);
            if self.scripts.is_blocked(submitter, transaction) {
                self.counters.refused += 1;
                self.refuse_submission(effects, submission.id, transaction, OVERLOADED);
            } else {
                // It has waited only for readers.
                self.scripts.remove_unadmitted(submitter, transaction);
                self.finish_submission(effects, submission);
            }
        }
        let (now, scripts) = (effects.now(), &mut self.scripts);
        if let Some((id, _)) = scripts.admission_job.take_if(|(_, time)| *time <= now) {
            effects.raise_priority(id, JobPriority::Answer);
        }
        scripts
            .queues
            .iter_mut()
            .for_each(WorkQueue::remove_idle_sources);
        while let Some((_, key)) = scripts.expiries.pop_front_if(|(time, _)| *time <= now) {
            scripts.passed.remove(&key);
        }
        while let Some((_, source, id, work)) = scripts
            .payment_deadlines
            .pop_front_if(|(time, ..)| *time <= now)
        {
            if self.views.find_batch(&id).is_none() {
                scripts.charge_unpaid_work(source, work);
            }
        }
        while let Some(request) = self.scripts.pop_due_retry(now) {
            self.queue_bundled(request);
        }
        self.start_script_jobs(effects);
    }

    /// Ends the backoff of the checks that lacked one of `parents`.
    pub(super) fn resume_script_checks(&mut self, parents: &[Arc<VerifiedTransaction>]) {
        for parent in parents {
            for retry in (self.scripts.retries_by_parent.remove(&parent.id())).unwrap_or_default() {
                self.scripts.retries.remove(&retry);
                self.queue_bundled(retry.1);
            }
        }
    }

    fn queue_bundled(&mut self, request: BundledRequest) {
        if let Some((transaction, _)) =
            self.pool
                .get_bundled(request.hash, request.index, &self.views)
        {
            self.scripts.queues[QueueKind::Bundles as usize].push_request(
                (Source::Origin(request.origin), false),
                Request::Bundled(request),
                estimate_work(&transaction),
            );
        }
    }

    /// Queues the transactions of new bundles, and starts a job for each queue that has none.
    pub(super) fn start_script_jobs(&mut self, effects: &mut Effects) {
        for (origin, hash, index) in self.pool.take_new_unchecked() {
            self.queue_bundled(BundledRequest {
                origin,
                hash,
                index,
                retry_delay: SERVICE_INTERVAL,
            });
        }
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

    pub(super) fn finish_script_job(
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
                    self.scripts.remove_unadmitted(submitter, &transaction);
                    // The successors of a repeated check follow it to the end of the queue.
                    let has_predecessor = !result.as_ref().is_err_and(is_flag_mismatch)
                        && self
                            .scripts
                            .has_unadmitted_predecessor(submitter, &transaction);
                    if (has_predecessor || self.has_input_arrived(&result))
                        && !self.scripts.is_answered(submitter, transaction.id())
                        && self.defer_admission(effects, submitter, &transaction)
                    {
                        continue;
                    }
                    // Admission finds any other error again, and knows what it means for the client.
                    let refusal = result
                        .err()
                        .filter(is_flag_mismatch)
                        .map(|error| (transaction.clone(), error.into()));
                    self.resume_admission(effects, submitter, refusal.map_or(Ok(transaction), Err));
                }
                (Request::Ancestor(..), _) => {}
                (Request::Tracked(_), result) => {
                    self.finish_tracked_check(effects, &transaction, result)
                }
                (Request::Bundled(request), Ok(())) => {
                    self.pool.mark_checked(request.hash, request.index)
                }
                (Request::Bundled(_), Err(error)) if is_flag_mismatch(&error) => {}
                (Request::Bundled(request), Err(error)) => {
                    // Copies of a known parent must not repeat the check.
                    let parent = match error {
                        TransactionError::MissingInput(input) => Some(input.transaction_id),
                        _ => None,
                    };
                    let parent =
                        parent.filter(|id| self.pool.index().iter_copies(*id).next().is_none());
                    self.scripts.schedule_retry(effects.now(), request, parent)
                }
            }
        }
        self.scripts.queues[kind as usize].is_running = false;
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
        result: Result<Arc<VerifiedTransaction>, (Arc<VerifiedTransaction>, SubmitError)>,
    ) {
        let (Ok(transaction) | Err((transaction, _))) = &result;
        if let Submitter::Client(_, id, _) = submitter
            && self
                .scripts
                .unanswered
                .remove(&(id, transaction.id()))
                .is_none()
        {
            return;
        }
        match (submitter, result) {
            (Submitter::Client(client, id, arrival), Ok(transaction)) => self.finish_submission(
                effects,
                Submission {
                    id,
                    client,
                    arrival,
                    transaction,
                },
            ),
            (Submitter::Client(_, id, _), Err((transaction, error))) => {
                self.refuse_submission(effects, id, &transaction, error)
            }
            (Submitter::Peer(..), Ok(transaction)) => {
                if let Err(error) = self.admit_transaction(effects, transaction.clone()) {
                    self.resume_admission(effects, submitter, Err((transaction.clone(), error)));
                }
                self.local.set_forwarded(&transaction.id(), true);
            }
            (Submitter::Peer(peer, _), Err((transaction, _))) => effects.send(
                peer,
                Priority::Committed,
                MempoolMessage::Refuse(vec![transaction.id()]),
            ),
        }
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

    /// Returns the transaction of `request` if it needs a check now.
    fn find_bundled(
        &mut self,
        now: Timestamp,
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
            self.scripts.schedule_retry(now, request, None);
        }
        is_selectable.then_some(transaction)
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
