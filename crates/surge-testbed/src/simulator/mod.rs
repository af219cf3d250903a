//! Runs a whole network of production state machines in virtual time.
//!
//! Time advances in windows as long as the shortest one-way delay. No packet arrives in the window
//! in which it was sent, so the hosts run each window in parallel, and the result depends on the
//! seed alone. The clients run between windows.
//!
//! `transport`, `cpu` and `disk_writer` are the models of a host. Each clock has a fixed offset of
//! up to 10 ms. A crash keeps a random prefix of the unsynced writes. Messages travel by reference
//! and are charged their encoded size, and clients reach their node without delay. The models omit
//! memory, the CPU time of queries, the growth of an event's cost with the backlog, and a full
//! disk.

mod api;
mod archive;
mod audit;
mod chain;
mod cost;
mod cpu;
mod disk;
mod disk_writer;
mod event_queue;
mod feed;
mod host;
mod metrics;
mod process;
pub mod randomized;
mod transport;
mod workers;
mod world;

use std::{iter, num::NonZeroUsize, thread, time::Duration};

use anyhow::Result;
use parking_lot::Mutex;
use rayon::prelude::*;
use surge_consensus::Timestamp;

use self::{api::Api, host::Host, world::World};
pub use self::{
    chain::{SimulatedBlock, SimulatedChain},
    metrics::MetricTotals,
};
use crate::{
    checker::{check_history, check_simulated_chain},
    client::{Progress, SAMPLE_INTERVAL},
    network::{NetworkPlan, get_load_start},
    record::{Mode, RunRecord, Violation},
};

/// The default of [`Settings::max_clock_offset`].
pub(crate) const MAX_CLOCK_OFFSET: Duration = Duration::from_millis(10);
/// Period of the clients' timers and of progress reports.
const CLIENT_TICK_INTERVAL: Duration = Duration::from_secs(1);
/// By default, each thread runs at least this many hosts.
const MIN_HOSTS_PER_THREAD: usize = 8;
/// More threads spend most of each window waiting for its longest job.
const MAX_DEFAULT_THREAD_COUNT: usize = 16;

/// The properties of the simulated hosts that a scenario does not describe.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Unix time of slot 0. It is part of the genesis, so it determines the slot leaders.
    pub start_time_s: u64,
    /// Has no effect on the result. `None` selects it from the node count.
    pub thread_count: Option<NonZeroUsize>,
    /// Whether nodes share the results of keyed jobs. Has no effect on the result if all keys are correct.
    pub shares_job_results: bool,
    /// Upper bound on the difference between the clocks of two hosts without a `clock_skew` fault.
    pub max_clock_offset: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            start_time_s: 1_800_000_000,
            thread_count: None,
            shares_job_results: true,
            max_clock_offset: MAX_CLOCK_OFFSET,
        }
    }
}

/// The result of a simulation.
pub struct Simulation {
    /// What the clients observed.
    pub record: RunRecord,
    /// The contents of `record.chain`.
    pub chain: SimulatedChain,
    /// The protocol metrics of all nodes.
    pub metrics: MetricTotals,
    /// The checker's findings, and breaches of the signing rules, which clients cannot observe.
    pub violations: Vec<Violation>,
}

/// Runs `plan` until its load has drained. Calls `on_progress` once per virtual second.
pub fn simulate(
    plan: &NetworkPlan,
    settings: &Settings,
    mut on_progress: impl FnMut(Progress) + Send,
) -> Result<Simulation> {
    plan.scenario.network.check_no_gateway_pool()?;
    let default_thread_count = (plan.nodes.len() / MIN_HOSTS_PER_THREAD)
        .min(thread::available_parallelism()?.get())
        .clamp(1, MAX_DEFAULT_THREAD_COUNT);
    let thread_count = settings
        .thread_count
        .map_or(default_thread_count, NonZeroUsize::get);
    let seed = plan.scenario.seed;
    // A panic message names its thread, and so the seed that replays it.
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .thread_name(move |_| format!("seed {seed}"))
        .build()?;
    pool.install(|| {
        let world = World::new(plan, settings)?;
        let mut simulator = Simulator::new(&world);
        while !simulator
            .api
            .client
            .is_drained(world.get_run_time(simulator.now))
        {
            on_progress(simulator.run_client_tick());
        }
        let mut simulation = simulator.finish();
        let replay = check_simulated_chain(plan, &simulation.record, &simulation.chain)?;
        simulation.violations.extend(replay.violations);
        simulation.record.replayed_blocks = replay.blocks;
        simulation
            .violations
            .extend(check_history(plan, &simulation.record));
        Ok(simulation)
    })
}

/// Runs all `hosts` until `end_time`. Each thread starts with the same hosts in every window, whose
/// state is then still in its CPU's cache, and afterwards takes from the ends of the other groups.
fn run_hosts(hosts: &mut [Host], end_time: Timestamp) {
    let group_length = hosts.len().div_ceil(rayon::current_num_threads());
    let groups = hosts.chunks_mut(group_length);
    let groups: Vec<_> = groups.map(|group| Mutex::new(group.iter_mut())).collect();
    groups.par_iter().with_max_len(1).for_each(|_| {
        let index = rayon::current_thread_index().unwrap_or(0) % groups.len();
        let own_hosts = iter::from_fn(|| groups[index].lock().next());
        let other_groups = groups[index + 1..].iter().chain(&groups[..index]);
        let other_hosts = other_groups.flat_map(|group| iter::from_fn(|| group.lock().next_back()));
        own_hosts
            .chain(other_hosts)
            .for_each(|host| host.run_until(end_time));
    });
}

struct Simulator<'a> {
    world: &'a World<'a>,
    now: Timestamp,
    hosts: Vec<Host<'a>>,
    api: Api<'a>,
    load: crate::workload::LoadGenerator<'a>,
    next_sample_time: Timestamp,
}

impl<'a> Simulator<'a> {
    fn new(world: &'a World<'a>) -> Self {
        Self {
            world,
            now: world.config.start_time,
            hosts: (0..world.plan.nodes.len())
                .map(|index| Host::new(world, index))
                .collect(),
            api: Api::new(world),
            load: world
                .plan
                .workload
                .generate(&world.config, get_load_start(&world.config)),
            next_sample_time: world.config.start_time,
        }
    }

    /// Advances virtual time by [`CLIENT_TICK_INTERVAL`].
    fn run_client_tick(&mut self) -> Progress {
        let (tick_time, lookahead) = (
            self.now + CLIENT_TICK_INTERVAL,
            self.world.compute_lookahead(),
        );
        while self.now < tick_time {
            self.run_window(tick_time.min(self.now + lookahead));
        }
        if self.now >= self.next_sample_time {
            self.next_sample_time += SAMPLE_INTERVAL;
            self.sample_counters();
            self.world.jobs.evict_results(self.now);
        }
        let run_time = self.world.get_run_time(self.now);
        self.api.client.handle_tick(run_time);
        for (market, node, addresses) in self.api.client.take_subscription_changes(run_time) {
            for host in &mut self.hosts {
                host.feed.remove_subscription(market);
            }
            self.hosts[node].feed.add_subscription(market, addresses);
        }
        self.api.answer_queries(self.now, &self.hosts);
        self.api.client.get_progress(run_time)
    }

    fn run_window(&mut self, end_time: Timestamp) {
        self.send_load(end_time);
        run_hosts(&mut self.hosts, end_time);
        self.now = end_time;
        self.api.collect_observations(end_time, &mut self.hosts);
        for (market, event) in self
            .hosts
            .iter_mut()
            .flat_map(|host| host.feed.events.drain(..))
        {
            self.load.apply_feed_event(market, event);
        }
    }

    /// Schedules the clients' retries, and the rows that are due before `end_time`.
    fn send_load(&mut self, end_time: Timestamp) {
        while let Some((row_index, feedback)) = self.api.client.poll_feedback() {
            self.load.apply_feedback(row_index, feedback);
        }
        self.api.send_requests(self.now, &mut self.hosts);
        let load_start = get_load_start(&self.world.config);
        for item in self
            .load
            .generate_until(end_time.duration_since(load_start).as_millis() as u64)
        {
            let time = load_start + Duration::from_millis(item.offset_ms);
            self.api.client.start_row(item);
            self.api.send_requests(time, &mut self.hosts);
        }
    }

    fn sample_counters(&mut self) {
        for host in &self.hosts {
            if let Some(sample) = host.sample_counters() {
                self.api.client.add_sample(host.index, sample);
            }
        }
    }

    fn finish(mut self) -> Simulation {
        self.sample_counters();
        self.api
            .client
            .start_final_queries(self.world.get_run_time(self.now));
        self.api.answer_queries(self.now, &self.hosts);
        let mut record = self.api.client.finish(
            Mode::Simulation,
            self.world.settings.start_time_s,
            self.world.get_run_time(self.now),
        );
        record.duplicate_bundle_byte_fraction = self.world.archive.compute_duplicate_fraction();
        let blocks = record
            .chain
            .iter()
            .filter_map(|block| self.api.blocks.remove(&block.point.hash))
            .collect();
        let (mut metrics, mut violations) = (MetricTotals::default(), Vec::new());
        // Any other fault may separate honest pools, and then their votes can split.
        let mut faults = self.world.plan.scenario.faults.iter();
        if faults.all(|fault| fault.kind == crate::scenario::FaultKind::LateEquivocation) {
            let audits = self.hosts.iter().flat_map(|host| &host.audit);
            violations.extend(audit::find_split_votes(audits));
        }
        for host in &mut self.hosts {
            host.accumulate_metrics(true);
            metrics.merge(&host.metrics);
            violations.extend(
                host.audit
                    .take()
                    .into_iter()
                    .flat_map(|audit| audit.violations),
            );
        }
        self.hosts.into_par_iter().for_each(drop);
        Simulation {
            record,
            chain: SimulatedChain {
                blocks,
                archive: self.world.archive.clone(),
            },
            metrics,
            violations,
        }
    }
}
