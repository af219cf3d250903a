//! Sets aside the admissions that a skipped block may include, until the store has indexed it.
//!
//! Such a transaction looks invalid, because its inputs are spent. To track it would expire it, and
//! its valid descendants with it.

use std::{mem, sync::Arc, time::Duration};

use foldhash::HashSet;
use surge_consensus::Timestamp;
use surge_ledger::{OutputReference, TransactionId, VerifiedTransaction};

use super::{JobOutput, Mempool, MempoolJobResult};
use crate::{Admission, ChainView, Effects, Job, JobClass, cost};

/// Period at which the store is asked whether its index is complete.
const INDEX_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct DeferredAdmissions {
    pub ids: Vec<TransactionId>,
    next_check_time: Timestamp,
}

/// Removes and returns all `admissions` but those that are certainly in no skipped block, because
/// they or an ancestor among them have an input that was unspent after the skip.
pub(super) fn extract_undecided(
    admissions: &mut Vec<(Admission, Arc<VerifiedTransaction>)>,
    view: &ChainView,
) -> Vec<TransactionId> {
    let is_unspent = |input: &OutputReference| {
        let mut blocks = [&view.confirmed, view.tip()].into_iter();
        blocks.any(|block| block.ledger.get_output(input).is_some())
    };
    let transactions = admissions.iter().map(|(_, transaction)| transaction);
    let (mut decided, mut undecided): (Vec<_>, Vec<_>) =
        transactions.partition(|transaction| transaction.inputs().iter().any(is_unspent));
    let mut decided_ids = HashSet::default();
    while !decided.is_empty() {
        decided_ids.extend(decided.drain(..).map(|transaction| transaction.id()));
        decided.extend(undecided.extract_if(.., |transaction| {
            let mut parents = transaction
                .inputs()
                .iter()
                .map(|input| input.transaction_id);
            parents.any(|parent| decided_ids.contains(&parent))
                && decided_ids.insert(transaction.id())
        }));
    }
    let undecided =
        admissions.extract_if(.., |(admission, _)| !decided_ids.contains(&admission.id));
    undecided.map(|(admission, _)| admission.id).collect()
}

impl Mempool {
    /// Leaves every admission to the disk, from which it is read again as after a restart.
    pub(super) fn unload_admissions(&mut self) {
        for id in self.local.collect_ids(|_| true) {
            self.local.remove_entry(&id);
            self.recovered_ids.get_or_insert_default().insert(id);
        }
    }

    pub(super) fn check_index(&mut self, effects: &mut Effects) {
        if !self.deferred.ids.is_empty() && self.deferred.next_check_time <= effects.now {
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
        let ids = mem::take(&mut self.deferred.ids);
        self.recover_admissions(effects, ids.into_iter().collect());
    }
}
