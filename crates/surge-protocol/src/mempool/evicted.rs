//! Old expiries that are not final. Only their ids stay in memory, and they are read back from disk
//! in turn, until each one is valid again, confirmed or finally expired.

use std::collections::VecDeque;

use surge_consensus::Timestamp;
use surge_ledger::TransactionId;

use super::{
    JobOutput, MAX_BATCH_COUNT, Mempool, MempoolJobResult,
    expiry::Outcomes,
    lifecycle::RECHECK_INTERVAL,
    local::Stage,
    recovery::{DecodedAdmissions, LoadResult, read_admissions},
};
use crate::{AdmissionStatus, Effects, Job, JobPriority, ReadResult, cost};

/// The round-robin queue of the expiries whose transactions are only on disk.
#[derive(Debug, Default)]
pub(super) struct EvictedExpiries {
    ids: VecDeque<TransactionId>,
    next_reload_time: Timestamp,
    is_reloading: bool,
}

impl EvictedExpiries {
    pub fn push_id(&mut self, id: TransactionId) {
        self.ids.push_back(id);
    }

    pub fn count_bytes(&self) -> u64 {
        (self.ids.len() * size_of::<TransactionId>()) as u64
    }
}

/// The result of reading evicted expiries back.
#[derive(Clone, Debug)]
pub(super) struct ReloadedExpiries {
    admissions: DecodedAdmissions,
    /// One for each of `admissions`, as of the confirmed block of `confirmed_time`.
    outcomes: Outcomes,
    confirmed_time: Timestamp,
}

impl Mempool {
    /// Starts to read back the evicted expiries that were examined least recently.
    pub(super) fn reload_expiries(&mut self, effects: &mut Effects) {
        let evicted = &mut self.expiries.evicted;
        if evicted.ids.is_empty() || evicted.is_reloading || effects.now < evicted.next_reload_time
        {
            return;
        }
        evicted.is_reloading = true;
        evicted.next_reload_time = effects.now + RECHECK_INTERVAL;
        let count = evicted.ids.len().min(MAX_BATCH_COUNT);
        let ids = Vec::from_iter(evicted.ids.drain(..count));
        let check = self.create_finality_check();
        effects.spawn(Job::new(
            "reload_expiries",
            JobPriority::History,
            (cost::READ_RECORD + cost::VERIFY_TRANSACTION) * count as u32,
            move |context| {
                let reloaded = read_admissions(context.store, &ids).and_then(|mut admissions| {
                    // A resubmitted transaction is tracked as any other pending one.
                    admissions
                        .retain(|(admission, _)| admission.status != AdmissionStatus::Pending);
                    let transactions = admissions.iter().map(|(_, transaction)| transaction);
                    let outcomes = check
                        .iter_outcomes(context.store, transactions)
                        .collect::<ReadResult<_>>()?;
                    Ok(ReloadedExpiries {
                        outcomes,
                        admissions,
                        confirmed_time: check.get_confirmed_time(),
                    })
                });
                MempoolJobResult(JobOutput::Expiries(reloaded.map_err(|_| ids)))
            },
        ));
    }

    /// Examines the `reloaded` expiries, and evicts the undecided ones again.
    pub(super) fn recheck_expiries(
        &mut self,
        effects: &Effects,
        reloaded: LoadResult<ReloadedExpiries>,
    ) {
        self.expiries.evicted.is_reloading = false;
        let reloaded = match reloaded {
            Ok(reloaded) => reloaded,
            Err(unread_ids) => return self.expiries.evicted.ids.extend(unread_ids),
        };
        let mut outcomes = Outcomes::new();
        for ((admission, transaction), outcome) in
            reloaded.admissions.into_iter().zip(reloaded.outcomes)
        {
            match self.local.get_entry(&admission.id) {
                Some(entry) if entry.is_recorded => {}
                // It is tracked as an ancestor, whose outcome is not written.
                Some(_) => self.expiries.evicted.push_id(admission.id),
                None => {
                    let rank = self.rank_transaction(&transaction);
                    self.local.insert_entry(
                        transaction,
                        admission.admitted_slot,
                        rank,
                        // Its retention has already passed.
                        Stage::Expired(Timestamp(0)),
                        effects.now + RECHECK_INTERVAL,
                    );
                    outcomes.push(outcome);
                }
            }
        }
        self.revalidate_transactions(effects, outcomes.iter().map(|(id, _)| *id).collect());
        self.finish_finality_check(outcomes, reloaded.confirmed_time);
    }
}
