//! Runs the node process of a host: delivers its events and carries out its outputs.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use rand::Rng;
use surge_consensus::Timestamp;
use surge_ledger::verify_transactions;
use surge_protocol::{
    ClientKey, Event, JobClass, JobResult, Node, NodeSettings, Notification, Output, Record,
    StateMachine, SubmissionId, SubmitError, TICK_INTERVAL, WriteTicket, get_sync_interval,
};

use super::{
    event_queue::{EventQueue, NEVER},
    host::{Host, Observation},
    transport::get_address,
    workers::Workers,
};
use crate::{faulty, record::Answer};

/// Something that happens inside a process at a known time.
pub enum Task {
    Tick,
    Restart,
    FinishJob(JobClass, Box<JobResult>),
    /// A client's request. Its transactions have consecutive ids.
    Submit(SubmissionId, Vec<Bytes>),
}

struct UnsyncedWrite {
    ticket: WriteTicket,
    records: Vec<Record>,
    write_time: Timestamp,
    is_urgent: bool,
}

/// Everything that is lost when a node is killed, except its connections.
pub struct Process {
    pub machine: Box<dyn StateMachine>,
    pub tasks: EventQueue<Task>,
    workers: Workers,
    unsynced_writes: VecDeque<UnsyncedWrite>,
    last_sync_end: Timestamp,
    /// When the next sync ends.
    sync_deadline: Timestamp,
}

impl Process {
    /// Returns when the sync that `write` asks for ends. One sync runs at a time.
    fn compute_sync_end(&self, write: &UnsyncedWrite, sync_duration: Duration) -> Timestamp {
        let interval = get_sync_interval(write.is_urgent).max(sync_duration);
        (write.write_time + sync_duration).max(self.last_sync_end + interval)
    }

    pub fn get_next_time(&self) -> Timestamp {
        self.tasks.get_next_time().min(self.sync_deadline)
    }
}

impl Host<'_> {
    pub(super) fn start_process(&mut self) {
        let (plan, config) = (self.world.plan, &self.world.config);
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
            trusted_checkpoint: None,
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
        let mut tasks = EventQueue::default();
        tasks.push(self.now, Task::Tick);
        self.process = Some(Process {
            machine: faulty::wrap_node(
                node,
                config.clone(),
                keys.clone(),
                plan.list_wrapper_faults(self.index),
            ),
            tasks,
            workers: Workers::default(),
            unsynced_writes: VecDeque::new(),
            last_sync_end: self.now,
            sync_deadline: NEVER,
        });
        self.observations.push((self.now, Observation::Started));
    }

    /// Ends the process as a power loss does: only a random prefix of its unsynced writes survives.
    pub(super) fn kill_process(&mut self) {
        self.accumulate_metrics(false);
        let Some(process) = self.process.take() else {
            return;
        };
        let surviving_count = self.rng.random_range(0..=process.unsynced_writes.len());
        for write in process.unsynced_writes.into_iter().take(surviving_count) {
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
        if process.sync_deadline <= self.now {
            return self.finish_sync();
        }
        if let Some(event) = self.transport.poll_event(self.now) {
            return self.dispatch_event(event);
        }
        match process.tasks.pop_due(self.now) {
            Some(Task::Tick) => {
                let elapsed_us =
                    (self.now + self.clock_offset).0 % TICK_INTERVAL.as_micros() as u64;
                process.tasks.push(
                    self.now + TICK_INTERVAL - Duration::from_micros(elapsed_us),
                    Task::Tick,
                );
                let uplink_queue_bytes = self.transport.handle_tick(self.now);
                self.dispatch_event(Event::Tick { uplink_queue_bytes });
            }
            Some(Task::Restart) => {
                self.kill_process();
                self.start_process();
            }
            Some(Task::FinishJob(class, result)) => {
                process.workers.finish_job(class);
                self.dispatch_event(Event::JobFinished(*result));
            }
            Some(Task::Submit(first_id, transactions)) => {
                self.submit_transactions(first_id, &transactions)
            }
            None => {}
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
        process.machine.handle_event(clock_time, event);
        while let Some(output) = process.machine.poll_output() {
            self.handle_output(&mut process, output);
        }
        while let Some(job) = process.workers.start_job() {
            let (class, estimated_cost) = (job.class, job.cost);
            let result = self.world.jobs.run_job(self.now, job, &self.disk);
            let cost = estimated_cost.max(result.get_known_work());
            let finish_time = self.now + cost * self.world.settings.job_cost_factor;
            process
                .tasks
                .push(finish_time, Task::FinishJob(class, Box::new(result)));
        }
        self.process = Some(process);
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
            Output::Job(job) => process.workers.push_job(job),
            Output::Write {
                ticket,
                records,
                is_urgent,
            } => {
                let write = UnsyncedWrite {
                    ticket,
                    records,
                    write_time: self.now,
                    is_urgent,
                };
                let deadline =
                    process.compute_sync_end(&write, self.world.settings.disk_sync_duration);
                process.sync_deadline = process.sync_deadline.min(deadline);
                process.unsynced_writes.push_back(write);
            }
            Output::WriteSigningRecord(record) => self.signing_record = record,
            Output::SubmitResult { id, result } => self.answer_submission(id, result),
            Output::Restart => process.tasks.push(self.now, Task::Restart),
            Output::Notify(notification) => self.handle_notification(notification),
        }
    }

    fn handle_notification(&mut self, notification: Notification) {
        if let Some(audit) = &mut self.audit {
            audit.handle_notification(&notification);
        }
        match notification {
            Notification::ChainChanged(view) => {
                let tip = view.tip();
                tracing::debug!(tip.height, tip.slot, %tip.hash, view.confirmed.height, "the chain changed");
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
            Notification::BranchChanged(_)
            | Notification::PendingChanged(_)
            | Notification::BlockForged(_) => {}
            other => tracing::debug!("{other:?}"),
        }
    }

    /// Makes the writes durable that were issued before the sync that ends now began.
    fn finish_sync(&mut self) {
        let Some(process) = &mut self.process else {
            return;
        };
        let sync_start_time = self.now - self.world.settings.disk_sync_duration;
        let synced_count = process
            .unsynced_writes
            .partition_point(|write| write.write_time <= sync_start_time);
        let writes: Vec<_> = process.unsynced_writes.drain(..synced_count).collect();
        process.last_sync_end = self.now;
        process.sync_deadline = process
            .unsynced_writes
            .iter()
            .map(|write| process.compute_sync_end(write, self.world.settings.disk_sync_duration))
            .min()
            .unwrap_or(NEVER);
        let Some(ticket) = writes.last().map(|write| write.ticket) else {
            return;
        };
        for write in writes {
            self.persist_records(write.records);
        }
        self.dispatch_event(Event::Written(ticket));
    }

    fn persist_records(&mut self, records: Vec<Record>) {
        for record in records {
            if let Some(audit) = &mut self.audit {
                audit.check_record(&record);
            }
            self.disk.apply_record(record);
        }
    }

    /// The whole load comes from one client, as in a run of processes.
    fn submit_transactions(&mut self, first_id: SubmissionId, transactions: &[Bytes]) {
        for (result, id) in verify_transactions(transactions)
            .into_iter()
            .zip((first_id.0..).map(SubmissionId))
        {
            match result {
                Ok(transaction) => self.dispatch_event(Event::Submit {
                    id,
                    client: ClientKey(0),
                    transaction,
                }),
                Err(error) => self.answer_submission(id, Err(error.into())),
            }
        }
    }

    fn answer_submission(&mut self, id: SubmissionId, result: Result<(), SubmitError>) {
        let answer =
            match result.inspect_err(|error| tracing::trace!(%error, "refused a transaction")) {
                Ok(()) => Answer::Admitted,
                Err(SubmitError::Invalid(_) | SubmitError::Conflict(_)) => Answer::Invalid,
                Err(
                    SubmitError::Overloaded { .. }
                    | SubmitError::TtlTooShort { .. }
                    | SubmitError::ExecutionPending(_),
                ) => Answer::Overloaded,
                Err(
                    SubmitError::NotSynced
                    | SubmitError::HistoryIncomplete(_)
                    | SubmitError::ChainUnverified(_)
                    | SubmitError::Unavailable(_),
                ) => Answer::Unavailable,
            };
        self.observations
            .push((self.now, Observation::Answered(id, answer)));
    }
}
