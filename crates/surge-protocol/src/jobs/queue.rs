//! The jobs of one priority. Their sources get equal shares of work.

use std::{collections::BTreeMap, time::Duration};

use surge_consensus::Timestamp;

use super::{Job, JobId, JobSource};

/// The jobs of one source, oldest first.
#[derive(Debug, Default)]
struct Flow {
    jobs: BTreeMap<JobId, Job>,
    cost: Duration,
    /// The virtual time at which the source's next job is due.
    start_tag: Duration,
    is_running: bool,
}

/// A start-time fair queue. All jobs without a source form one flow.
#[derive(Debug, Default)]
pub(super) struct FairQueue {
    flows: BTreeMap<Option<JobSource>, Flow>,
    /// The start tag of the newest job that has left the queue.
    virtual_time: Duration,
}

impl FairQueue {
    pub fn insert_job(&mut self, id: JobId, job: Job) {
        let flow = self.get_flow(job.source);
        flow.cost += job.cost;
        flow.jobs.insert(id, job);
    }

    pub fn remove_job(&mut self, source: Option<JobSource>, id: JobId) -> Option<Job> {
        let flow = self.flows.get_mut(&source)?;
        let job = flow.jobs.remove(&id)?;
        flow.cost -= job.cost;
        Some(job)
    }

    /// Returns the oldest eligible job of the source that is due first. A source has at most one
    /// running job, which keeps its results in order.
    pub fn find_next_job(&self, is_eligible: impl Fn(JobId, &Job) -> bool) -> Option<&Job> {
        let flows = self.flows.values().filter(|flow| !flow.is_running);
        let candidates = flows.filter_map(|flow| {
            let (id, job) = flow.jobs.iter().find(|(id, job)| is_eligible(**id, job))?;
            Some(((flow.start_tag, id), job))
        });
        Some(candidates.min_by_key(|(order, _)| *order)?.1)
    }

    /// Returns `first` and the later jobs of its source and name that fit within `max_cost`.
    pub fn list_batch(&self, first: &Job, max_cost: Duration) -> Vec<JobId> {
        let (max_cost, mut cost) = (max_cost.max(first.cost), Duration::ZERO);
        let jobs = self.flows[&first.source].jobs.iter();
        jobs.filter(|(_, job)| job.name == first.name)
            .map_while(|(id, job)| {
                cost += job.cost;
                (cost <= max_cost).then_some(*id)
            })
            .collect()
    }

    pub fn record_start(&mut self, job: &Job) {
        let flow = self.get_flow(job.source);
        flow.is_running = job.source.is_some();
        self.virtual_time = flow.start_tag;
        self.charge_source(job.source, job.cost);
    }

    pub fn record_finish(&mut self, source: Option<JobSource>) {
        self.get_flow(source).is_running = false;
        let is_active = |flow: &Flow| flow.is_running || !flow.jobs.is_empty();
        // Debts matter only among competitors, so they end when the queue is idle.
        let is_busy = self.flows.values().any(is_active);
        self.flows
            .retain(|_, flow| is_active(flow) || is_busy && flow.start_tag > self.virtual_time);
    }

    /// Delays `source` until the others have had `work` too. All clients together have one share.
    pub fn charge_source(&mut self, source: Option<JobSource>, work: Duration) {
        let share_count = self.count_shares(source);
        self.get_flow(source).start_tag += work * share_count;
    }

    /// Returns the queued work of `source`, times the number of sources that divide its share.
    pub fn get_source_backlog(&self, source: JobSource) -> Duration {
        let cost = self.flows.get(&Some(source)).map(|flow| flow.cost);
        cost.unwrap_or_default() * self.count_shares(Some(source))
    }

    /// Returns the age of the oldest job, and the total work, of the sources that pass `filter`.
    pub fn measure_backlog(
        &self,
        now: Timestamp,
        filter: impl Fn(Option<JobSource>) -> bool,
    ) -> (Duration, Duration) {
        let flows = self.flows.iter().filter(|(source, _)| filter(**source));
        flows.fold(Default::default(), |(age, cost), (_, flow)| {
            let oldest = flow.jobs.values().next();
            let spawn_time = oldest.map_or(now, |job| job.spawn_time);
            (age.max(now.duration_since(spawn_time)), cost + flow.cost)
        })
    }

    fn count_shares(&self, source: Option<JobSource>) -> u32 {
        let is_client = |source| matches!(source, Some(JobSource::Client(_)));
        let rivals = self.flows.iter().filter(|(other, flow)| {
            is_client(**other) && **other != source && !flow.jobs.is_empty()
        });
        1 + if is_client(source) {
            rivals.count() as u32
        } else {
            0
        }
    }

    fn get_flow(&mut self, source: Option<JobSource>) -> &mut Flow {
        let flow = self.flows.entry(source).or_default();
        flow.start_tag = flow.start_tag.max(self.virtual_time);
        flow
    }
}
