//! Shares one worker fairly among the sources of unverified input.

use std::{collections::BTreeMap, hash::Hash, time::Duration};

use foldhash::HashMap;
use surge_core::MAX_BACKLOG;
use surge_ledger::Work;

/// Start-time fair queueing. The requests of one source stay in order.
#[derive(Debug)]
pub(super) struct WorkQueue<Source, Request> {
    /// By start tag and sequence number.
    requests: BTreeMap<(Work, u64), (Request, Work)>,
    /// The start tag of each source's next request, if it exceeds `virtual_time`.
    next_tags: HashMap<Source, Work>,
    /// The start tag of the last request that was taken.
    virtual_time: Work,
    next_sequence: u64,
    queued_work: Work,
    /// Whether a job has the requests that were taken last.
    pub is_running: bool,
}

impl<Source, Request> Default for WorkQueue<Source, Request> {
    fn default() -> Self {
        Self {
            requests: BTreeMap::new(),
            next_tags: HashMap::default(),
            virtual_time: 0,
            next_sequence: 0,
            queued_work: 0,
            is_running: false,
        }
    }
}

impl<Source: Eq + Hash, Request> WorkQueue<Source, Request> {
    /// Returns whether a further request of `source` would finish within [`MAX_BACKLOG`].
    pub fn has_capacity(&self, source: &Source, work: Work) -> bool {
        let next_tag = self.next_tags.get(source).copied().unwrap_or(0);
        let own_work = next_tag.saturating_sub(self.virtual_time) + work;
        let shared_work = own_work.saturating_mul(self.next_tags.len() as Work);
        Duration::from_nanos(shared_work.min(self.queued_work)) < MAX_BACKLOG
    }

    pub fn push_request(&mut self, source: Source, request: Request, work: Work) {
        let tag = self.charge_work(source, work);
        self.next_sequence += 1;
        self.queued_work += work;
        self.requests
            .insert((tag, self.next_sequence), (request, work));
    }

    /// Delays the later requests of `source` by `work`. Returns its previous start tag.
    pub fn charge_work(&mut self, source: Source, work: Work) -> Work {
        let next_tag = self.next_tags.entry(source).or_default();
        let tag = self.virtual_time.max(*next_tag);
        *next_tag = tag.saturating_add(work);
        tag
    }

    /// Takes the next request with its work, unless a job is running.
    pub fn pop_request(&mut self) -> Option<(Request, Work)> {
        if self.is_running {
            return None;
        }
        let ((tag, _), (request, work)) = self.requests.pop_first()?;
        self.virtual_time = tag;
        self.queued_work -= work;
        Some((request, work))
    }

    /// Forgets the sources that are not ahead of their share, or all if the worker is idle.
    pub fn remove_idle_sources(&mut self) {
        let is_busy = self.is_running || !self.requests.is_empty();
        self.next_tags
            .retain(|_, tag| is_busy && *tag > self.virtual_time);
    }
}
