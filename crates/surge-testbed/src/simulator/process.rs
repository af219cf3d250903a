//! Runs the node process of a host: delivers its events and carries out its outputs.

use std::{mem, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use rand::Rng;
use surge_api::ApiError;
use surge_consensus::Timestamp;
use surge_core::{
    ClientKey, NodeSettings, Record, SubmissionId, SubmitError, TICK_INTERVAL, WorkerPool,
    WriteTicket,
};
use surge_ledger::{VerifiedTransaction, verify_transactions};
use surge_mempool::FeeFloor;
use surge_protocol::{
    Event, InputQueue, Job, JobResult, Node, Notification, Output, StateMachine,
    compute_tick_pause, finality::SigningRecord,
};

use super::{
    cost,
    cpu::{Cpu, ThreadId},
    disk_writer::{DiskWriter, Write},
    event_queue::{EventQueue, NEVER},
    host::{Host, Observation},
    transport::get_address,
};
use crate::{
    faulty,
    record::{Answer, EbEvent, EbPhase},
};

/// Something that happens inside a process at a known time, or after some CPU time.
pub enum Task {
    Restart,
    FinishJob(usize, Vec<JobResult>),
    /// A client's request. Its transactions have consecutive ids.
    Submit(SubmissionId, Vec<Bytes>),
    QueueSubmission(SubmissionId, Arc<VerifiedTransaction>),
    StartSyncs(u32),
    FinishSyncs,
    LogSignature(WriteTicket, Vec<Record>),
}

/// The threads of `surge node`.
struct Threads {
    event_loop: ThreadId,
    network: ThreadId,
    disk: ThreadId,
    store: ThreadId,
    api: ThreadId,
    workers: Vec<ThreadId>,
}

/// Everything that is lost when a node is killed, except its connections.
pub struct Process {
    pub machine: Box<dyn StateMachine>,
    pub tasks: EventQueue<Task>,
    pub cpu: Cpu<Task>,
    /// The sum of the durations of its syncs.
    pub sync_time: Duration,
    threads: Threads,
    disk_writer: DiskWriter,
    /// Joins the next write.
    signing_record: Option<SigningRecord>,
    /// The start and end of the newest sync of the signature log.
    signature_sync: Range<Timestamp>,
    next_tick_time: Timestamp,
    /// Set while a tick occupies the state machine.
    tick_start_time: Option<Timestamp>,
    last_tick_duration: Duration,
    inputs: InputQueue<Event>,
    fee_floor: FeeFloor,
}

impl Process {
    fn new(now: Timestamp, core_count: f64, machine: Box<dyn StateMachine>) -> Self {
        let mut cpu = Cpu::new(now, core_count);
        Self {
            machine,
            tasks: EventQueue::default(),
            threads: Threads {
                event_loop: cpu.add_thread(0),
                network: cpu.add_thread(0),
                disk: cpu.add_thread(0),
                store: cpu.add_thread(17),
                api: cpu.add_thread(WorkerPool::API_NICE_VALUE),
                workers: (WorkerPool::list_workers(core_count as usize).into_iter())
                    .map(|pool| cpu.add_thread(pool.get_nice_value()))
                    .collect(),
            },
            cpu,
            sync_time: Duration::ZERO,
            disk_writer: DiskWriter::default(),
            signing_record: None,
            signature_sync: now..now,
            next_tick_time: now,
            tick_start_time: None,
            last_tick_duration: Duration::ZERO,
            inputs: InputQueue::default(),
            fee_floor: FeeFloor::default(),
        }
    }

    /// Returns when [`Host::step_process`] is due, if the transport has an event at `message_time`.
    pub fn get_next_time(&self, message_time: Timestamp) -> Timestamp {
        let event_time = match self.cpu.is_busy(self.threads.event_loop) {
            true => NEVER,
            false if !self.inputs.is_empty() => Timestamp::default(),
            false => message_time.min(self.next_tick_time),
        };
        event_time
            .min(self.tasks.get_next_time())
            .min(self.cpu.get_next_time())
            .min(self.disk_writer.get_next_time())
    }

    /// The API refuses such a transaction without verification, and without the state machine's thread.
    fn is_below_fee_floor(&self, transaction: &VerifiedTransaction) -> bool {
        self.fee_floor
            .find_underpaying_id(transaction.bytes())
            .is_some()
    }

    fn finish_cpu_task(&mut self, now: Timestamp) -> Option<Task> {
        let task = self.cpu.finish_task();
        let is_idle = !self.cpu.is_busy(self.threads.event_loop);
        if let Some(start_time) = self.tick_start_time.take_if(|_| is_idle) {
            let pause =
                compute_tick_pause(&mut self.last_tick_duration, now.duration_since(start_time));
            self.next_tick_time = self.next_tick_time.max(now + pause);
        }
        task
    }

    fn start_write_group(&mut self, now: Timestamp) {
        let (group, threads) = (self.disk_writer.start_group(now), &self.threads);
        let task = Task::StartSyncs(group.sync_count);
        self.cpu
            .add_task(now, threads.disk, group.cpu_time, Some(task));
        let maintenance_time = group.cpu_time * cost::STORE_MAINTENANCE_FACTOR;
        self.cpu
            .add_task(now, threads.store, maintenance_time, None);
    }
}

impl Host<'_> {
    pub(super) fn start_process(&mut self) {
        let (plan, config) = (self.world.plan, &self.world.config);
        let core_count = self.world.get_core_count(self.now, self.index);
        let settings = NodeSettings {
            link_bytes_per_s: (plan.scenario.network.get_link_mbit_s(self.index) * 125_000.0)
                as u64,
            target_peer_count: plan.scenario.network.target_peer_count,
            public_address: Some(get_address(self.index)),
            relay_addresses: plan
                .scenario
                .network
                .iter_fixed_peers(self.index)
                .map(get_address)
                .collect(),
            bootstrap_addresses: plan
                .scenario
                .network
                .iter_bootstrap_nodes(self.index)
                .map(get_address)
                .collect(),
            memory_budget_bytes: None,
            core_count: core_count as usize,
            trusted_checkpoint: None,
            trusted_committees: None,
            fetches_history: true,
            snapshot_threshold: std::time::Duration::from_secs(
                plan.scenario.network.snapshot_threshold_s,
            ),
            random_seed: self.rng.random(),
        };
        let keys = &plan.nodes[self.index].keys;
        let node = Node::new(
            config.clone(),
            settings,
            keys.clone(),
            self.disk.recover_state(),
            self.signing_record.clone(),
            self.read_clock(),
        );
        let faults = plan.list_wrapper_faults(self.index);
        let machine = faulty::wrap_node(node, config.clone(), keys.clone(), faults);
        self.process = Some(Box::new(Process::new(self.now, core_count, machine)));
        self.observations.push((self.now, Observation::Started));
    }

    /// Ends the process as a power loss does: only a random prefix of its unsynced writes survives.
    /// An unsynced signing record survives or not, independently of them.
    pub(super) fn kill_process(&mut self) {
        self.feed.reset_state();
        self.accumulate_metrics(false);
        let Some(process) = self.process.take() else {
            return;
        };
        let surviving_count = self.rng.random_range(0..=process.disk_writer.writes.len());
        let writes = process.disk_writer.writes;
        if let Some(record) = (writes.iter().rev()).find_map(|write| write.signing_record.clone())
            && self.rng.random()
        {
            self.signing_record = record;
        }
        for write in writes.into_iter().take(surviving_count) {
            self.persist_records(write.records);
        }
        self.transport.reset();
        self.observations.push((self.now, Observation::Killed));
    }

    /// Runs one thing that is due at `self.now`.
    pub(super) fn step_process(&mut self) {
        let Some(process) = &mut self.process else {
            return;
        };
        if process.cpu.get_next_time() <= self.now {
            if let Some(task) = process.finish_cpu_task(self.now) {
                self.run_task(task);
            }
        } else if let Some(task) = process.tasks.pop_due(self.now) {
            self.run_task(task);
        } else if process.disk_writer.get_next_time() <= self.now {
            process.start_write_group(self.now);
        } else if let Some(event) = self.poll_event() {
            self.dispatch_event(event);
        }
    }

    /// Returns the next event in the order of the production driver's event loop.
    fn poll_event(&mut self) -> Option<Event> {
        let elapsed_us = self.read_clock().0 % TICK_INTERVAL.as_micros() as u64;
        let process = self.process.as_mut()?;
        if process.next_tick_time <= self.now {
            process.tick_start_time = Some(self.now);
            process.next_tick_time = self.now + TICK_INTERVAL - Duration::from_micros(elapsed_us);
            let counters = &self.transport.counters;
            let total_bytes = counters.sent_ip_bytes + counters.received_ip_bytes;
            let new_bytes =
                total_bytes.saturating_sub(mem::replace(&mut self.charged_ip_bytes, total_bytes));
            let cpu_time = cost::TRANSFER_BYTE * new_bytes as u32;
            process
                .cpu
                .add_task(self.now, process.threads.network, cpu_time, None);
            let uplink_queue_bytes = self.transport.handle_tick(self.now);
            Some(Event::Tick { uplink_queue_bytes })
        } else {
            while let Some((priority, event)) = self.transport.poll_event(self.now) {
                match event {
                    Event::Message { peer, .. } => {
                        process.inputs.push_message(peer, priority, event)
                    }
                    Event::PeerConnected { .. } => process.inputs.push_connection(event),
                    Event::PeerDisconnected { peer } => {
                        process.inputs.push_disconnection(peer, event)
                    }
                    _ => process.inputs.push_result(event),
                }
            }
            process.inputs.pop_input()
        }
    }

    fn run_task(&mut self, task: Task) {
        let Some(process) = &mut self.process else {
            return;
        };
        match task {
            Task::Restart => {
                self.kill_process();
                self.start_process();
            }
            Task::FinishJob(worker, results) => {
                for result in results {
                    process.inputs.push_result(Event::JobFinished(result));
                }
                process.inputs.push_result(Event::WorkerIdle(worker));
            }
            Task::Submit(first_id, transactions) => {
                self.verify_submissions(first_id, &transactions)
            }
            Task::QueueSubmission(id, transaction) => {
                // The whole load comes from one client, as in a run of processes.
                let client = ClientKey(0);
                process.inputs.push_submission(Event::Submit {
                    id,
                    client,
                    transaction,
                });
            }
            Task::StartSyncs(sync_count) => {
                let duration = self.world.get_sync_duration(self.now, self.index) * sync_count;
                process.sync_time += duration;
                process.tasks.push(self.now + duration, Task::FinishSyncs);
            }
            Task::LogSignature(ticket, records) => {
                process
                    .inputs
                    .push_result(Event::SignaturesLogged(ticket..=ticket));
                self.persist_records(records);
            }
            Task::FinishSyncs => {
                let writes = process.disk_writer.finish_group();
                if let Some(write) = writes.last() {
                    process.inputs.push_result(Event::Written(write.ticket));
                }
                for write in writes {
                    if let Some(record) = write.signing_record {
                        self.signing_record = record;
                    }
                    self.persist_records(write.records);
                }
            }
        }
    }

    fn read_clock(&self) -> Timestamp {
        self.now + self.clock_offset
    }

    fn dispatch_event(&mut self, event: Event) {
        let time_s = f64::from(self.world.get_run_time(self.now)) / 1e3;
        let _span =
            tracing::info_span!(target: "surge_protocol", "node", index = self.index, time_s)
                .entered();
        if let Event::Message { peer, message } = &event {
            tracing::trace!(
                ?peer,
                kind = message.kind(),
                "received {:.300}",
                format!("{message:?}")
            );
        }
        let clock_time = self.read_clock();
        let Some(mut process) = self.process.take() else {
            return;
        };
        let mut cpu_time = match &event {
            Event::Submit { transaction, .. } if process.is_below_fee_floor(transaction) => {
                Duration::ZERO
            }
            event => cost::estimate_event_cost(event),
        };
        process.machine.handle_event(clock_time, event);
        while let Some(output) = process.machine.poll_output() {
            if matches!(output, Output::Send { .. }) {
                cpu_time += cost::SEND_MESSAGE;
            }
            self.handle_output(&mut process, output);
        }
        process
            .cpu
            .add_task(self.now, process.threads.event_loop, cpu_time, None);
        self.process = Some(process);
    }

    fn start_job(&mut self, process: &mut Process, job: Job) {
        let (worker, mut cpu_time, mut results) = (job.worker, cost::CONTEXT_SWITCH, Vec::new());
        for part in job.split() {
            let estimated_cost = part.cost;
            let part_results = self.world.jobs.run_job(self.now, part, &self.disk);
            cpu_time +=
                estimated_cost.max(part_results.iter().map(JobResult::get_known_work).sum());
            results.extend(part_results);
        }
        let task = Task::FinishJob(worker, results);
        process.cpu.add_task(
            self.now,
            process.threads.workers[worker],
            cpu_time,
            Some(task),
        );
    }

    fn handle_output(&mut self, process: &mut Process, output: Output) {
        match output {
            Output::Send {
                peer,
                priority,
                message,
            } => {
                if let Some(audit) = &mut self.audit {
                    audit.check_message(&message);
                }
                self.transport
                    .send_message(self.now, peer, priority, message);
            }
            Output::Connect { address } => self.transport.connect(self.now, address),
            Output::Disconnect { peer, reason } => {
                tracing::debug!(?peer, reason, "disconnecting");
                self.transport.disconnect(self.now, peer);
            }
            Output::Job(job) => self.start_job(process, job),
            Output::Write {
                ticket,
                records,
                is_urgent,
            } => {
                if self.audit.is_some() {
                    let era_id = self.world.config.get_era_id();
                    self.world.jobs.share_own_votes(&era_id, &records);
                }
                if let ([Record::Signed { .. }], false) = (&records[..], is_urgent) {
                    self.log_signature(process, ticket, records.clone());
                }
                process.disk_writer.push_write(Write {
                    ticket,
                    records,
                    is_urgent,
                    signing_record: process.signing_record.take(),
                });
            }
            Output::WriteSigningRecord(record) => process.signing_record = Some(record),
            Output::SubmitResult { id, result } => self.answer_submission(id, result),
            Output::Propose { .. } => unreachable!("no simulated node joins a gateway pool"),
            Output::Restart => process.tasks.push(self.now, Task::Restart),
            Output::Notify(Notification::FeeFloorChanged(floor)) => process.fee_floor = floor,
            Output::Notify(notification) => self.handle_notification(notification),
        }
    }

    /// Joins the sync that has not started yet, or else queues one.
    fn log_signature(&self, process: &mut Process, ticket: WriteTicket, records: Vec<Record>) {
        let sync = &mut process.signature_sync;
        if sync.start <= self.now {
            let start_time = self.now.max(sync.end);
            *sync = start_time..start_time + self.world.get_sync_duration(self.now, self.index);
            process.sync_time += sync.end.duration_since(start_time);
        }
        process
            .tasks
            .push(sync.end, Task::LogSignature(ticket, records));
    }

    fn handle_notification(&mut self, notification: Notification) {
        if let Some(audit) = &mut self.audit {
            audit.handle_notification(&notification);
        }
        if let Some(event) = convert_to_eb_event(&notification) {
            self.observations
                .push((self.now, Observation::EbProgressed(event)));
        }
        match notification {
            Notification::ChainChanged(view) => {
                let tip = view.tip();
                tracing::debug!(tip.height, tip.slot, %tip.hash, view.confirmed.height, "the chain changed");
                self.feed.handle_chain(&view);
                self.observations
                    .push((self.now, Observation::ChainChanged(view)));
            }
            Notification::BackfillChanged { block_count } => self
                .observations
                .push((self.now, Observation::BackfillChanged(block_count))),
            Notification::ReadinessChanged(readiness) => self
                .observations
                .push((self.now, Observation::ReadinessChanged(readiness))),
            Notification::BlockAdopted(header) => self
                .observations
                .push((self.now, Observation::BlockAdopted(header.hash()))),
            Notification::PendingChanged(change) if self.world.plan.workload.has_exchange() => {
                self.feed.add_change(change)
            }
            Notification::BranchChanged(_)
            | Notification::PendingChanged(_)
            | Notification::BlockForged(_) => {}
            other => tracing::debug!("{other:?}"),
        }
    }

    fn persist_records(&mut self, records: Vec<Record>) {
        for record in records {
            if let Some(audit) = &mut self.audit {
                audit.check_record(&record);
            }
            self.disk.apply_record(record);
        }
    }

    /// Runs the stateless checks on the API's thread.
    fn verify_submissions(&mut self, first_id: SubmissionId, transactions: &[Bytes]) {
        let ids = (first_id.0..).map(SubmissionId);
        for (result, id) in verify_transactions(transactions).into_iter().zip(ids) {
            match (result, &mut self.process) {
                (Ok(transaction), Some(process)) => {
                    let work = match process.is_below_fee_floor(&transaction) {
                        true => Duration::ZERO,
                        false => Duration::from_nanos(transaction.get_verification_work()),
                    };
                    let task = Some(Task::QueueSubmission(id, transaction));
                    process.cpu.add_task(
                        self.now,
                        process.threads.api,
                        cost::SERVE_SUBMISSION + work,
                        task,
                    );
                }
                (Ok(_), None) => {}
                (Err(error), _) => self.answer_submission(id, Err(error.into())),
            }
        }
    }

    fn answer_submission(&mut self, id: SubmissionId, result: Result<(), SubmitError>) {
        let answer = result.err().map_or(Answer::Admitted, |error| {
            tracing::trace!(%error, "refused a transaction");
            Answer::from_status_code(ApiError::from(error).status.as_u16())
        });
        self.observations
            .push((self.now, Observation::Answered(id, answer)));
    }
}

fn convert_to_eb_event(notification: &Notification) -> Option<EbEvent> {
    let (id, phase, slot) = match *notification {
        Notification::EbAnnounced { id, slot, .. } => (id, EbPhase::Announced, Some(slot)),
        Notification::EbValidated { id, .. } => (id, EbPhase::Validated, None),
        Notification::EbVoted { id } => (id, EbPhase::Voted, None),
        Notification::EbCertified { id, .. } => (id, EbPhase::Certified, None),
        _ => return None,
    };
    Some(EbEvent { id, phase, slot })
}
