//! Members in virtual time. Each has its own runtime, which a crash drops and a pause does not run.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures_util::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use surge_gateway_pool::*;
use tokio::{runtime::Runtime, sync::oneshot};

use crate::{
    history::{Answer, Operation, check_history},
    host::{ModelHost, Spend, Store, create_submission},
};

/// A few seconds of the load, so that members need snapshots.
pub const MAX_LOG_BYTES: u64 = 40_000;
const BLOCK_INTERVAL_MS: u64 = 700;
const MILLISECOND: Duration = Duration::from_millis(1);

enum Packet {
    Request(Request, oneshot::Sender<Option<Response>>),
    Response(Option<Response>, oneshot::Sender<Option<Response>>),
}

/// The packets that were sent in this step, with their source and destination.
type Outbox = Arc<Mutex<Vec<(usize, usize, Packet)>>>;

struct Endpoint(usize, Outbox);

impl Transport for Endpoint {
    fn send_request(&self, target: MemberId, request: Request) -> BoxFuture<'_, Option<Response>> {
        let (sender, receiver) = oneshot::channel();
        let request = postcard::from_bytes(&postcard::to_stdvec(&request).unwrap()).unwrap();
        (self.1.lock()).push((self.0, target as usize, Packet::Request(request, sender)));
        receiver.map(|response| response.ok().flatten()).boxed()
    }
}

#[derive(Default)]
struct UnsyncedWrites(Mutex<Vec<(Vec<LogRecord>, WriteCallback)>>);

impl LogDisk for UnsyncedWrites {
    fn write_records(&self, records: Vec<LogRecord>, callback: WriteCallback) {
        self.0.lock().push((records, callback));
    }
}

pub struct Process {
    runtime: Runtime,
    pub member: Arc<Member>,
    pub host: Arc<ModelHost>,
    writes: Arc<UnsyncedWrites>,
    /// Each request that the member is still serving holds a reference.
    request_counter: Arc<()>,
}

impl Process {
    pub fn count_open_requests(&self) -> usize {
        Arc::strong_count(&self.request_counter) - 1
    }
}

#[derive(Default)]
pub struct Machine {
    pub log: Vec<LogRecord>,
    pub store: Arc<Mutex<Store>>,
    pub process: Option<Process>,
    pub is_paused: bool,
    /// Whether no write of the log completes.
    pub has_hung_disk: bool,
    /// Time by which its chain is behind, or `None` while it catches up.
    pub chain_lag_ms: Option<u64>,
}

pub struct Cluster {
    pub machines: Vec<Machine>,
    /// Pairs of a source and a destination between which packets vanish.
    pub cut_links: BTreeSet<(usize, usize)>,
    pub rng: SmallRng,
    pub operations: Arc<Mutex<Vec<Operation>>>,
    pub has_load: bool,
    pub snapshot_count: usize,
    /// Whether the connection fails while it carries the next submission.
    pub delays_next_submission: bool,
    /// The source, the destination and the request of that submission.
    delayed_submission: Option<(usize, usize, Request)>,
    now_ms: Arc<AtomicU64>,
    outbox: Outbox,
    /// By arrival time.
    packets: BTreeMap<u64, Vec<(usize, usize, Packet)>>,
    /// A connection would keep them open until its timeout.
    lost_packets: Vec<Packet>,
}

impl Cluster {
    /// Returns a pool that has a leader, under load.
    pub fn new(member_count: usize, seed: u64) -> Self {
        let mut cluster = Self {
            machines: (0..member_count).map(|_| Machine::default()).collect(),
            cut_links: BTreeSet::new(),
            rng: SmallRng::seed_from_u64(seed),
            operations: Arc::default(),
            has_load: true,
            snapshot_count: 0,
            delays_next_submission: false,
            delayed_submission: None,
            now_ms: Arc::default(),
            outbox: Arc::default(),
            packets: BTreeMap::new(),
            lost_packets: Vec::new(),
        };
        cluster.end_faults();
        cluster.run_until(|cluster| {
            cluster.count_available() == member_count && cluster.find_leader().is_some()
        });
        cluster
    }

    pub fn get_time_ms(&self) -> u64 {
        self.now_ms.load(Ordering::Relaxed)
    }

    pub fn iter_processes(&self) -> impl Iterator<Item = &Process> {
        self.machines.iter().flat_map(|machine| &machine.process)
    }

    pub fn count_available(&self) -> usize {
        let is_available = |process: &&Process| {
            let _context = process.runtime.enter();
            process.member.is_available()
        };
        self.iter_processes().filter(is_available).count()
    }

    pub fn get_report(&self, index: usize) -> Option<MemberReport> {
        let process = self.machines[index].process.as_ref()?;
        let _context = process.runtime.enter();
        Some(process.member.get_report())
    }

    pub fn find_leader(&self) -> Option<usize> {
        self.machines.iter().position(|machine| {
            !machine.is_paused && (machine.process.iter()).any(|process| process.host.is_leader())
        })
    }

    pub fn start_member(&mut self, index: usize) {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .build()
            .unwrap();
        let config = MemberConfig {
            id: index as u64,
            member_count: self.machines.len() as u64,
            max_log_bytes: MAX_LOG_BYTES,
        };
        let machine = &mut self.machines[index];
        let (host, writes) = (
            ModelHost::new(machine.store.clone()),
            Arc::<UnsyncedWrites>::default(),
        );
        let endpoint = Arc::new(Endpoint(index, self.outbox.clone()));
        let (member, run_member) = Member::new(
            config,
            host.clone(),
            endpoint,
            (writes.clone(), machine.log.clone()),
        );
        runtime.spawn(async move {
            eprintln!("member {index} has stopped: {}", run_member.await);
            std::process::abort();
        });
        machine.process = Some(Process {
            runtime,
            member,
            host,
            writes,
            request_counter: Arc::default(),
        });
    }

    /// Cuts the power, which keeps some of the unsynced writes of the log.
    pub fn kill_member(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        if let Some(process) = machine.process.take() {
            let writes = std::mem::take(&mut *process.writes.0.lock());
            let kept_count = self.rng.random_range(0..=writes.len());
            (machine.log).extend(
                writes
                    .into_iter()
                    .take(kept_count)
                    .flat_map(|(records, _)| records),
            );
        }
    }

    pub fn wipe_member(&mut self, index: usize) {
        self.kill_member(index);
        (self.machines[index].log, self.machines[index].store) = Default::default();
    }

    pub fn isolate_member(&mut self, index: usize) {
        (self.cut_links)
            .extend((0..self.machines.len()).flat_map(|other| [(index, other), (other, index)]));
    }

    /// Restarts and resumes every member. A resumed one finds that its clock has not moved.
    pub fn end_faults(&mut self) {
        self.cut_links.clear();
        self.lost_packets.clear();
        for index in 0..self.machines.len() {
            (
                self.machines[index].is_paused,
                self.machines[index].chain_lag_ms,
            ) = (false, Some(0));
            self.machines[index].has_hung_disk = false;
            if self.machines[index].process.is_none() {
                self.start_member(index);
            }
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.run_step());
    }

    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let deadline_ms = self.get_time_ms() + 30_000;
        while !is_done(self) {
            let reports =
                Vec::from_iter((0..self.machines.len()).map(|index| self.get_report(index)));
            assert!(self.get_time_ms() < deadline_ms, "timeout: {reports:#?}");
            self.run_for(10);
        }
    }

    /// Ends the faults and the load, and checks that all members converge on a state that explains the history.
    pub fn check_outcome(&mut self) {
        self.end_faults();
        self.has_load = false;
        self.run_for(3_000);
        let member_count = self.machines.len();
        self.run_until(|cluster| {
            cluster.count_available() == member_count
                && (0..member_count)
                    .all(|index| cluster.get_report(index).unwrap().unapplied_count == 0)
        });
        self.run_for(500);
        let store = self.machines[0].store.lock().clone();
        for (index, machine) in self.machines.iter().enumerate() {
            let other = machine.store.lock();
            let spend = (store.keys().chain(other.keys()))
                .find(|spend| store.get(spend) != other.get(spend));
            let records = spend.map(|spend| (spend, store.get(spend), other.get(spend)));
            assert_eq!(records, None, "members 0 and {index} differ");
        }
        check_history(&self.operations.lock(), &store).unwrap();
    }

    fn run_step(&mut self) {
        let now_ms = self.now_ms.fetch_add(1, Ordering::Relaxed) + 1;
        if self.has_load && self.rng.random_bool(0.3) {
            // A few inputs are contested at a time, and fees mostly grow.
            let input = now_ms / 200 + self.rng.random_range(0..12);
            let fee = (now_ms + self.rng.random_range(0..300)) << 24 | now_ms;
            let (index, is_query) = (
                self.rng.random_range(0..self.machines.len()),
                self.rng.random(),
            );
            self.start_operation(index, (input, if is_query { 0 } else { fee }));
        }
        for (source, target, packet) in self.packets.remove(&now_ms).unwrap_or_default() {
            self.deliver_packet(source, target, packet);
        }
        for machine in self
            .machines
            .iter_mut()
            .filter(|machine| !machine.is_paused)
        {
            let Some(process) = &machine.process else {
                continue;
            };
            let position = machine.chain_lag_ms.map(|lag_ms| ChainPosition {
                tip_height: now_ms.saturating_sub(lag_ms) / BLOCK_INTERVAL_MS,
                confirmed_height: 0,
            });
            (process.host.position)
                .send_if_modified(|known| std::mem::replace(known, position) != position);
            if self.rng.random_bool(0.3) && !machine.has_hung_disk {
                for (records, callback) in std::mem::take(&mut *process.writes.0.lock()) {
                    machine.log.extend(records);
                    callback();
                }
            }
            if self.rng.random_bool(0.1) {
                process.host.finish_writes();
            }
            process
                .runtime
                .block_on(async { tokio::time::sleep(MILLISECOND).await });
        }
        for packet in self.outbox.lock().drain(..) {
            let max_delay_ms = if self.rng.random_bool(0.01) { 40 } else { 2 };
            let arrival_ms = now_ms + self.rng.random_range(1..=max_delay_ms);
            self.packets.entry(arrival_ms).or_default().push(packet);
        }
    }

    pub fn deliver_delayed_submission(&mut self) {
        let (source, target, request) = self.delayed_submission.take().unwrap();
        self.deliver_packet(
            source,
            target,
            Packet::Request(request, oneshot::channel().0),
        );
    }

    fn deliver_packet(&mut self, source: usize, target: usize, packet: Packet) {
        match (packet, &self.machines[target].process) {
            (packet, _) if self.cut_links.contains(&(source, target)) => {
                self.lost_packets.push(packet)
            }
            (Packet::Request(request @ Request::Submit { .. }, _), _)
                if self.delays_next_submission =>
            {
                self.delays_next_submission = false;
                self.delayed_submission = Some((source, target, request));
            }
            (Packet::Request(request, reply), Some(process)) => {
                self.snapshot_count += usize::from(matches!(
                    request,
                    Request::Snapshot(_, TransferStep::Finish)
                ));
                let (member, outbox) = (process.member.clone(), self.outbox.clone());
                let request_counter = process.request_counter.clone();
                process.runtime.spawn(async move {
                    let _request_counter = request_counter;
                    let response = Some(member.handle_request(request).await);
                    outbox
                        .lock()
                        .push((target, source, Packet::Response(response, reply)));
                });
            }
            (Packet::Request(..), None) => {}
            (Packet::Response(response, reply), _) => drop(reply.send(response)),
        }
    }

    /// Submits `spend` to a member, or queries its input if its fee is 0. Returns the operation's index.
    pub fn start_operation(&mut self, index: usize, spend: Spend) -> Option<usize> {
        let process = self.machines[index].process.as_ref()?;
        let (member, host) = (process.member.clone(), process.host.clone());
        let (operations, now_ms) = (self.operations.clone(), self.now_ms.clone());
        let operation_index = operations.lock().len();
        operations.lock().push(Operation {
            member: index,
            spend,
            start_ms: self.get_time_ms(),
            end: None,
        });
        process.runtime.spawn(async move {
            let answer = match spend {
                (input, 0) => {
                    let is_synchronized = member.is_available() && member.synchronize_host().await;
                    let position = host.position.borrow().filter(|_| is_synchronized);
                    Answer::Read(
                        position.map(|position| (host.read_fee(input), position.tip_height)),
                    )
                }
                _ => Answer::Submitted(
                    member
                        .enqueue_submission(create_submission(spend))
                        .await
                        .await,
                ),
            };
            operations.lock()[operation_index].end = Some((now_ms.load(Ordering::Relaxed), answer));
        });
        Some(operation_index)
    }

    pub fn run_operation(&mut self, index: usize, spend: Spend) -> Answer {
        let operation_index = self.start_operation(index, spend).unwrap();
        let get_end = |cluster: &Self| cluster.operations.lock()[operation_index].end.clone();
        self.run_until(|cluster| get_end(cluster).is_some());
        get_end(self).unwrap().1
    }
}
