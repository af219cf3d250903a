//! Writes statuses, and answers each submission once no later query can contradict the answer.

use std::{collections::VecDeque, mem};

use surge_consensus::Timestamp;
use surge_core::{JobPriority, Record, SubmissionId, SubmitError, WriteTicket, cost};
use surge_ledger::TransactionId;

use super::{JobOutput, MAX_BATCH_COUNT, MempoolJobResult};
use crate::{Effects, Job, Output};

/// Most submissions that wait for the disk.
pub(super) const MAX_UNANSWERED_SUBMISSIONS: usize = 65_536;

pub(super) type Answer = (SubmissionId, Result<(), SubmitError>);

#[derive(Debug, Default)]
pub(super) struct AnswerQueue {
    /// The changes of status that the current event has made.
    pub unwritten: Vec<Record>,
    /// The newest write of a status.
    status_ticket: WriteTicket,
    /// Answers that are sent once a write is durable, in ticket order.
    unsent: VecDeque<(WriteTicket, Answer)>,
    /// Refusals that hold only if no confirmed block has the transaction.
    lookups: VecDeque<(SubmissionId, TransactionId, SubmitError)>,
    is_lookup_running: bool,
}

impl AnswerQueue {
    pub fn is_full(&self) -> bool {
        self.unsent.len() + self.lookups.len() >= MAX_UNANSWERED_SUBMISSIONS
    }

    /// Returns whether queries may still read the status before one that changed at `change_time`.
    pub fn is_writing_status(&self, effects: &Effects, change_time: Timestamp) -> bool {
        self.status_ticket > effects.written_ticket()
            && effects.now() <= change_time + effects.get_write_delay()
    }

    /// Writes the statuses that have changed, atomically. Returns the newest write of a status.
    pub fn write_statuses(&mut self, effects: &mut Effects) -> WriteTicket {
        if !self.unwritten.is_empty() {
            let records = mem::take(&mut self.unwritten);
            // A sync per tick would take a fifth of a slow CPU, so its clients wait for the periodic one.
            self.status_ticket = match effects.is_cpu_scarce() {
                false => effects.write_urgently(records),
                true => effects.write(records),
            };
        }
        self.status_ticket
    }

    /// Queues `answer` behind every earlier status, and returns whether it is due.
    pub fn push_answer(&mut self, effects: &mut Effects, answer: Answer) -> bool {
        self.write_statuses(effects);
        self.unsent.push_back((self.status_ticket, answer));
        self.status_ticket <= effects.written_ticket()
    }

    pub fn send_due_answers(&mut self, effects: &mut Effects) {
        let written_ticket = effects.written_ticket();
        while let Some((_, (id, result))) = self
            .unsent
            .pop_front_if(|(ticket, _)| *ticket <= written_ticket)
        {
            effects.emit(Output::SubmitResult { id, result });
        }
    }

    /// Refuses submission `id` with `error`, unless a confirmed block has `transaction_id`.
    pub fn push_lookup(
        &mut self,
        effects: &mut Effects,
        id: SubmissionId,
        transaction_id: TransactionId,
        error: SubmitError,
    ) {
        self.lookups.push_back((id, transaction_id, error));
        if !self.is_lookup_running {
            self.start_next_lookup(effects);
        }
    }

    /// Starts a job for the waiting lookups, if any. The previous one must have finished.
    pub fn start_next_lookup(&mut self, effects: &mut Effects) {
        let count = self.lookups.len().min(MAX_BATCH_COUNT);
        self.is_lookup_running = count > 0;
        if count == 0 {
            return;
        }
        let lookups = Vec::from_iter(self.lookups.drain(..count));
        effects.spawn(Job::new(
            "find_submission",
            JobPriority::Answer,
            cost::READ_RECORD * count as u32,
            move |store| {
                let answers = lookups.into_iter().map(|(id, transaction_id, error)| {
                    match store.get_transaction_location(&transaction_id) {
                        Ok(location) => (id, location.map(drop).ok_or(error)),
                        Err(read_error) => (id, Err(read_error.into())),
                    }
                });
                MempoolJobResult(JobOutput::Answers(answers.collect()))
            },
        ));
    }
}
