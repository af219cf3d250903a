//! Connects the mempool to the node's outputs, jobs and writes.

use std::{sync::Arc, time::Duration};

use rand_chacha::ChaCha8Rng;
use surge_codec::Dictionary;
use surge_consensus::Timestamp;
use surge_core::{
    JobId, JobPriority, PeerId, Priority, ProtocolLimits, Readiness, Record, WireVersion,
    WriteTicket,
};
use surge_mempool::{Host, MempoolMessage, Output as MempoolOutput};

use crate::{Effects, Job, Message, Notification, Output};

impl Host for Effects {
    fn now(&self) -> Timestamp {
        self.now
    }

    fn limits(&self) -> &ProtocolLimits {
        &self.limits
    }

    fn readiness(&self) -> &Readiness {
        &self.readiness
    }

    fn dictionary(&self) -> &Arc<Dictionary> {
        &self.dictionary
    }

    fn rng(&mut self) -> &mut ChaCha8Rng {
        &mut self.rng
    }

    fn emit(&mut self, output: MempoolOutput) {
        let output = match output {
            MempoolOutput::SubmitResult { id, result } => Output::SubmitResult { id, result },
            MempoolOutput::Propose { id, changes } => Output::Propose { id, changes },
            MempoolOutput::PendingChanged(change) => {
                Output::Notify(Notification::PendingChanged(change))
            }
            MempoolOutput::FeeFloorChanged(floor) => {
                Output::Notify(Notification::FeeFloorChanged(floor))
            }
        };
        Effects::emit(self, output);
    }

    fn send(&mut self, peer: PeerId, priority: Priority, message: MempoolMessage) {
        Effects::send(self, peer, priority, message);
    }

    fn count_link_bytes(&self, message: &MempoolMessage) -> u64 {
        Message::from(message.clone()).count_control_bytes()
    }

    fn get_peer_version(&self, peer: PeerId) -> WireVersion {
        Effects::get_peer_version(self, peer)
    }

    fn report_violation(&mut self, peer: PeerId, reason: String) {
        Effects::report_violation(self, peer, reason);
    }

    fn write(&mut self, records: Vec<Record>) -> WriteTicket {
        Effects::write(self, records)
    }

    fn write_urgently(&mut self, records: Vec<Record>) -> WriteTicket {
        Effects::write_urgently(self, records)
    }

    fn written_ticket(&self) -> WriteTicket {
        self.written_ticket
    }

    fn get_write_delay(&self) -> Duration {
        Effects::get_write_delay(self)
    }

    fn spawn(&mut self, job: surge_mempool::Job) -> JobId {
        let job = Job::new(job.name, job.priority, job.cost, |context| {
            job.run(context.store)
        });
        Effects::spawn(self, job)
    }

    fn raise_priority(&mut self, id: JobId, priority: JobPriority) {
        self.jobs.raise_priority(id, priority);
    }

    fn get_slowdown(&self) -> f64 {
        self.jobs.get_slowdown()
    }

    fn get_sustained_slowdown(&self) -> f64 {
        self.jobs.get_sustained_slowdown(self.now)
    }

    fn update_shortage(&mut self, wait: Duration, idle_timeout: Duration) {
        self.jobs.update_shortage(self.now, wait, idle_timeout);
    }

    fn is_cpu_scarce(&self) -> bool {
        self.jobs.is_cpu_scarce()
    }
}
