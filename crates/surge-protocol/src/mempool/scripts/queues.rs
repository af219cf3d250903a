//! Shares the script workers fairly among clients, forwarding peers and bundle origins.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use foldhash::HashMap;
use surge_consensus::{BundleHash, Timestamp};
use surge_crypto::ed25519;
use surge_ledger::{TransactionId, VerifiedTransaction, Work};

use crate::{PeerId, SubmissionId};

/// Most jobs at once. Each source has at most one, which keeps its results in order.
const MAX_JOB_COUNT: usize = 2;
/// Most work that the clients, or one peer, may have waiting for admission.
const MAX_QUEUED_WORK: Work = 2_000_000_000;
/// Most requests of one source.
const MAX_QUEUED_COUNT: usize = 65_536;
const USAGE_HALF_LIFE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Clients,
    Peer(PeerId),
    Origin(ed25519::PublicKey),
}

/// Who awaits the admission of a transaction.
#[derive(Clone, Copy, Debug)]
pub enum Submitter {
    Client(SubmissionId),
    Peer(PeerId),
}

impl From<Submitter> for Source {
    fn from(submitter: Submitter) -> Self {
        match submitter {
            Submitter::Client(_) => Self::Clients,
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
    running_sources: Vec<Source>,
    next_decay_time: Timestamp,
}

impl FairQueues {
    /// Returns false if `source` has too much waiting.
    pub fn push_request(&mut self, source: Source, request: Request) -> bool {
        let queue = self.queues.entry(source).or_default();
        if queue.unadmitted_work >= MAX_QUEUED_WORK || queue.requests.len() >= MAX_QUEUED_COUNT {
            return false;
        }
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
        self.queues
            .iter()
            .filter(|(source, queue)| {
                !queue.requests.is_empty() && !self.running_sources.contains(source)
            })
            .min_by_key(|(_, queue)| queue.usage)
            .map(|(source, _)| *source)
    }

    pub fn pop_request(&mut self, source: Source) -> Option<Request> {
        self.queues.get_mut(&source)?.requests.pop_front()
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
