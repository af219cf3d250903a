//! Ranks a transaction by its own fee and by those of its queued ancestors.

use itertools::Itertools;
use surge_ledger::{VerifiedTransaction, Work};

use crate::{
    Mempool,
    fees::{self, FeeLevel, PackageFees},
    local::{Rank, Stage},
};

impl Mempool {
    /// Ranks `transaction` before its validation, which may find more work.
    pub(super) fn rank_transaction(&self, transaction: &VerifiedTransaction) -> Rank {
        self.rank_with_work(transaction, transaction.get_stateless_work())
    }

    fn count_script_bytes(&self, transaction: &VerifiedTransaction) -> u64 {
        fees::count_script_bytes(&self.get_parameters().ledger, transaction, |reference| {
            self.get_output(reference)
        })
    }

    /// Returns whether the fee of `transaction` itself is urgent, whatever its ancestors pay.
    pub(super) fn has_urgent_fee(&self, transaction: &VerifiedTransaction) -> bool {
        let script_bytes = self.count_script_bytes(transaction);
        fees::is_urgent(&self.get_parameters().ledger, transaction, script_bytes)
    }

    /// A transaction takes its queued ancestors along, so it ranks no higher than all of them together.
    pub(super) fn rank_with_work(&self, transaction: &VerifiedTransaction, work: Work) -> Rank {
        let (parameters, script_bytes) = (
            &self.get_parameters().ledger,
            self.count_script_bytes(transaction),
        );
        let level = FeeLevel::new(parameters, transaction, work, script_bytes);
        let has_urgent_fee = fees::is_urgent(parameters, transaction, script_bytes);
        let mut rank = Rank {
            level,
            chain_level: level,
            package: PackageFees::new(transaction, level),
            is_ranking_only: !transaction.is_endorsable(self.get_parameters().protocol_version),
            has_scripts: transaction.has_plutus_scripts(),
            is_urgent: has_urgent_fee,
            own_level: level,
            has_urgent_fee,
            speculative_root: None,
        };
        let queued_parents = self
            .local
            .iter_parents(transaction)
            .filter(|parent| parent.stage == Stage::Queued);
        let mut are_parents_urgent = true;
        for parent in queued_parents.unique_by(|parent| parent.sequence) {
            rank.package.add_package(parent.rank.package);
            rank.chain_level = rank.chain_level.min(parent.rank.chain_level);
            are_parents_urgent &= parent.rank.is_urgent;
        }
        rank.level = level.min(rank.package.compute_level());
        rank.is_urgent &= are_parents_urgent || rank.package.is_urgent();
        rank
    }
}
