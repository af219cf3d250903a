//! Sets aside the admissions that a skipped block may include, until the store has indexed it.
//!
//! Such a transaction looks invalid, because its inputs are spent. To track it would expire it, and
//! its valid descendants with it.

use std::{mem, sync::Arc, time::Duration};

use surge_consensus::Timestamp;
use surge_ledger::{TransactionId, VerifiedTransaction};

use super::{JobOutput, Mempool, MempoolJobResult, segments::Views};
use crate::{Admission, Effects, HistoryGap, Job, JobClass, cost};

/// Period at which the store is asked whether its index is complete.
const INDEX_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct DeferredAdmissions {
    /// Set from a skip until the store has indexed its blocks and `ids` are resumed.
    pub has_gap: bool,
    pub ids: Vec<TransactionId>,
    next_check_time: Timestamp,
}

/// Removes the `admissions` that a block of `gap` may include, and returns their ids. `gap` is
/// `None` if it could not be read.
pub(super) fn extract_undecided(
    admissions: &mut Vec<(Admission, Arc<VerifiedTransaction>)>,
    gap: Option<HistoryGap>,
    Views { chain, branch }: &Views,
) -> Vec<TransactionId> {
    if gap.as_ref().is_some_and(HistoryGap::is_empty) {
        return Vec::new();
    }
    let transactions = admissions.iter().map(|(_, transaction)| transaction);
    let ledgers = [&chain.confirmed.ledger, &branch.ledger];
    let excluded_ids = HistoryGap::collect_excluded(transactions, &ledgers);
    let undecided = admissions.extract_if(.., |(admission, _)| {
        !excluded_ids.contains(&admission.id)
            && gap
                .as_ref()
                .is_none_or(|gap| gap.may_include(Some(admission)))
    });
    undecided.map(|(admission, _)| admission.id).collect()
}

impl Mempool {
    /// Records that the store lacks the transactions of skipped blocks. It leaves every admission to
    /// the disk, from which it is read again as after a restart.
    pub fn open_history_gap(&mut self) {
        self.deferred.has_gap = true;
        for id in self.local.collect_ids(|_| true) {
            self.local.remove_entry(&id);
            self.recovered_ids.get_or_insert_default().insert(id);
        }
    }

    pub(super) fn check_index(&mut self, effects: &mut Effects) {
        if self.deferred.has_gap && self.deferred.next_check_time <= effects.now {
            self.deferred.next_check_time = effects.now + INDEX_CHECK_INTERVAL;
            effects.spawn(Job::new(
                "check_index",
                JobClass::Background,
                cost::READ_RECORD,
                |context| {
                    let is_complete = context.store.has_complete_index();
                    MempoolJobResult(JobOutput::IndexChecked { is_complete })
                },
            ));
        }
    }

    pub(super) fn resume_deferred(&mut self, effects: &mut Effects) {
        let ids = mem::take(&mut self.deferred).ids;
        self.recover_admissions(effects, ids.into_iter().collect());
    }
}
