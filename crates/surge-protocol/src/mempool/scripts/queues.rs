//! Shares the script workers fairly among clients, forwarding peers and bundle origins.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use foldhash::HashMap;
use surge_consensus::{BundleHash, Timestamp};
use surge_crypto::ed25519;
use surge_ledger::{TransactionId, VerifiedTransaction, Work};

use crate::{ClientKey, PeerId, SubmissionId};

/// Most jobs at once. Each source has at most one, which keeps its results in order. All clients
/// together have at most one too, so that they cannot starve peers and origins.
const MAX_JOB_COUNT: usize = 2;
/// Most work that one peer may have waiting for admission. Clients get equal shares of it.
const MAX_QUEUED_WORK: Work = 2_000_000_000;
/// Most clients that have transactions waiting for admission.
const MAX_WAITING_CLIENT_COUNT: usize = 1_024;
/// Most requests of one source.
const MAX_QUEUED_COUNT: usize = 65_536;
const USAGE_HALF_LIFE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Client(ClientKey),
    Peer(PeerId),
    Origin(ed25519::PublicKey),
}

impl Source {
    fn is_client(&self) -> bool {
        matches!(self, Self::Client(_))
    }
}

/// Who awaits the admission of a transaction.
#[derive(Clone, Copy, Debug)]
pub enum Submitter {
    Client(ClientKey, SubmissionId),
    Peer(PeerId),
}

impl From<Submitter> for Source {
    fn from(submitter: Submitter) -> Self {
        match submitter {
            Submitter::Client(client, _) => Self::Client(client),
            Submitter::Peer(peer) => Self::Peer(peer),
        }
    }
}

#[derive(Clone, Debug)]
pub enum Request {
    Admission(Submitter, Arc<VerifiedTransaction>),
    Bundled(BundledRequest),
}

/// Locates a transaction in the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BundledRequest {
    pub hash: BundleHash,
    pub index: usize,
    pub attempt_count: u32,
}

#[derive(Debug, Default)]
struct Queue {
    requests: VecDeque<Request>,
    /// The transactions of the queued and running admissions, and their total work.
    unadmitted: HashMap<TransactionId, Arc<VerifiedTransaction>>,
    unadmitted_work: Work,
    /// Recent work. The source with the least is served first.
    usage: Work,
}

#[derive(Debug, Default)]
pub struct FairQueues {
    queues: BTreeMap<Source, Queue>,
    /// The sources with requests. Many more have only a usage.
    waiting_sources: BTreeSet<Source>,
    running_sources: Vec<Source>,
    next_decay_time: Timestamp,
}

impl FairQueues {
    /// Returns false if `source` has too much waiting.
    pub fn push_request(&mut self, source: Source, request: Request) -> bool {
        let is_competitor =
            |other: &&Source| source.is_client() && other.is_client() && **other != source;
        let share_count = 1 + self.waiting_sources.iter().filter(is_competitor).count();
        if share_count > MAX_WAITING_CLIENT_COUNT {
            return false;
        }
        let queue = self.queues.entry(source).or_default();
        if queue.unadmitted_work >= MAX_QUEUED_WORK / share_count as Work
            || queue.requests.len() >= MAX_QUEUED_COUNT
        {
            return false;
        }
        self.waiting_sources.insert(source);
        if let Request::Admission(_, transaction) = &request {
            queue.unadmitted_work += super::estimate_work(transaction);
            queue
                .unadmitted
                .insert(transaction.id(), transaction.clone());
        }
        queue.requests.push_back(request);
        true
    }

    /// Returns the source that may start a job now.
    pub fn select_source(&self) -> Option<Source> {
        if self.running_sources.len() >= MAX_JOB_COUNT {
            return None;
        }
        let has_client_job = self.running_sources.iter().any(Source::is_client);
        let is_blocked = |source: &Source| {
            self.running_sources.contains(source) || has_client_job && source.is_client()
        };
        self.waiting_sources
            .iter()
            .copied()
            .filter(|source| !is_blocked(source))
            .min_by_key(|source| self.queues.get(source).map(|queue| queue.usage))
    }

    pub fn pop_request(&mut self, source: Source) -> Option<Request> {
        let requests = &mut self.queues.get_mut(&source)?.requests;
        if requests.len() <= 1 {
            self.waiting_sources.remove(&source);
        }
        requests.pop_front()
    }

    pub fn set_running(&mut self, source: Source, is_running: bool) {
        self.running_sources.retain(|other| *other != source);
        self.running_sources.extend(is_running.then_some(source));
    }

    pub fn get_unadmitted(
        &self,
        source: Source,
        id: &TransactionId,
    ) -> Option<&Arc<VerifiedTransaction>> {
        self.queues.get(&source)?.unadmitted.get(id)
    }

    pub fn remove_unadmitted(&mut self, source: Source, transaction: &VerifiedTransaction) {
        if let Some(queue) = self.queues.get_mut(&source) {
            queue.unadmitted_work = queue
                .unadmitted_work
                .saturating_sub(super::estimate_work(transaction));
            queue.unadmitted.remove(&transaction.id());
        }
    }

    pub fn remove_source(&mut self, source: Source) {
        self.queues.remove(&source);
        self.waiting_sources.remove(&source);
    }

    pub fn add_usage(&mut self, source: Source, work: Work) {
        self.queues.entry(source).or_default().usage += work;
    }

    pub fn decay_usage(&mut self, now: Timestamp) {
        if now < self.next_decay_time {
            return;
        }
        self.next_decay_time = now + USAGE_HALF_LIFE;
        self.queues.retain(|_, queue| {
            queue.usage /= 2;
            queue.usage > 0 || !queue.requests.is_empty() || queue.unadmitted_work > 0
        });
    }
}
