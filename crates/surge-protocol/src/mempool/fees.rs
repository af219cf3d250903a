//! Ranks transactions by what they pay beyond the minimum fee.

use surge_consensus::VerifiedBundle;
use surge_ledger::{Coin, LedgerParameters, VerifiedTransaction};

/// Surplus per byte below which a fee counts as the minimum. Wallets round their estimates up.
const SURPLUS_UNIT: Coin = 16;
/// Multiple of the minimum fee from which a transaction is urgent.
const URGENT_FEE_MULTIPLE: Coin = 3;

/// The fee per byte beyond the minimum, rounded down to three significant bits.
///
/// The whole fee per byte would rank by size: the constant part of the minimum fee makes a 250 B
/// transaction pay twelve times as much per byte as one of 16 kB. Rounding bounds the number of levels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FeeLevel(Coin);

impl FeeLevel {
    pub fn new(parameters: &LedgerParameters, transaction: &VerifiedTransaction) -> Self {
        let surplus = transaction
            .fee()
            .saturating_sub(compute_base_fee(parameters, transaction));
        let units = surplus / transaction.size() as u64 / SURPLUS_UNIT;
        Self(units - units % get_level_width(units))
    }

    /// Returns the lowest surplus per byte that ranks above this level.
    pub fn get_outbidding_surplus(self) -> Coin {
        (self.0 + get_level_width(self.0)) * SURPLUS_UNIT
    }
}

/// Bounds on the transactions of one bundle, with which a producer ranks it without reading them.
#[derive(Clone, Copy, Debug)]
pub(super) struct FeeSummary {
    pub min_level: FeeLevel,
    pub max_level: FeeLevel,
    pub has_urgent: bool,
    pub has_ranking_block_only: bool,
}

impl FeeSummary {
    pub fn new(parameters: &LedgerParameters, bundle: &VerifiedBundle) -> Self {
        let transactions = &bundle.transactions;
        let levels = transactions
            .iter()
            .map(|transaction| FeeLevel::new(parameters, transaction));
        Self {
            min_level: levels.clone().min().unwrap_or_default(),
            max_level: levels.max().unwrap_or_default(),
            has_urgent: transactions
                .iter()
                .any(|transaction| is_urgent(parameters, transaction)),
            has_ranking_block_only: transactions
                .iter()
                .any(|transaction| transaction.is_ranking_block_only()),
        }
    }
}

fn get_level_width(units: Coin) -> Coin {
    1 << units.max(1).ilog2().saturating_sub(2)
}

/// Returns the minimum fee without the part for reference scripts, which needs the ledger state.
fn compute_base_fee(parameters: &LedgerParameters, transaction: &VerifiedTransaction) -> Coin {
    parameters.compute_min_fee(transaction.size(), 0)
}

/// Returns whether `transaction` pays enough to bypass a congested or stalled lane.
pub(super) fn is_urgent(parameters: &LedgerParameters, transaction: &VerifiedTransaction) -> bool {
    transaction.fee() / URGENT_FEE_MULTIPLE >= compute_base_fee(parameters, transaction).max(1)
}

/// Returns the lowest fee that replaces transactions that pay `replaced_fee` in total.
pub(super) fn compute_replacement_fee(replaced_fee: Coin) -> Coin {
    replaced_fee.saturating_add((replaced_fee / 10).max(1))
}
