//! Runs Plutus scripts in jobs, before a transaction is admitted or becomes selectable.
//!
//! A result holds on every state, so revalidation and forging run no script, and the ledger's cache
//! spares block validation a second run. A client's failing script costs only its entry node. Work
//! that no block pays for lowers its source's share of the worker.

mod bundles;
mod jobs;
mod submissions;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use foldhash::HashMap;
use surge_consensus::Timestamp;
use surge_core::{ClientKey, JobId, JobPriority, PeerId, SubmissionId};
use surge_crypto::ed25519;
use surge_ledger::{PlutusError, TransactionError, TransactionId, VerifiedTransaction, Work};

use self::bundles::{BundledRequest, Retry};
pub(crate) use self::jobs::CheckResults;
use crate::{
    Effects, Mempool,
    arrival_order::OrderIndex,
    lane::MAX_WAIT,
    local::Verification,
    postponement::{Arrival, Submission},
    validation::MAX_TRANSACTION_WORK,
    work_queue::WorkQueue,
};

/// Work counts this many times if its script fails, or if no block selects it within twice [`MAX_WAIT`].
const UNPAID_WORK_FACTOR: Work = 16;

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
pub(crate) enum Submitter {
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

/// The id does not cover the `is_valid` flag.
type CheckKey = (TransactionId, bool);

#[derive(Debug, Default)]
pub(crate) struct ScriptChecks {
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
}

impl Mempool {
    /// Updates the verification of a tracked `transaction` that meets all rules but those of its
    /// Plutus scripts. Queues those scripts if they have not run.
    pub(crate) fn verify_tracked(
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

    pub(crate) fn handle_script_deadlines(&mut self, effects: &mut Effects) {
        self.answer_overdue_submissions(effects);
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
}
