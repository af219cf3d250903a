//! Ranks transactions by what they pay beyond the minimum fee.

use std::{collections::BTreeMap, sync::Arc};

use surge_ledger::{
    Coin, LedgerParameters, Output, OutputReference, STEPS_PER_WORK_UNIT, Slot,
    VerifiedTransaction, Work,
};

/// Surplus per byte below which a fee counts as the minimum. Wallets round their estimates up.
const SURPLUS_UNIT: Coin = 16;
/// Work that takes about the same share of a block's limits as one byte.
pub(super) const WORK_PER_BYTE: Work = 1_000;
/// Script steps that count as one byte in a fee level.
pub const STEPS_PER_BYTE: u64 = WORK_PER_BYTE * STEPS_PER_WORK_UNIT;
/// Multiple of the minimum fee from which a transaction is urgent.
const URGENT_FEE_MULTIPLE: Coin = 3;
/// The most bytes that one parent adds to a package.
const MAX_PACKAGE_BYTES: f64 = 1e9;

/// The fee per byte beyond the minimum, rounded down to seven significant bits. A transaction
/// counts with its size or with the equivalent of its work, whichever is greater.
///
/// The whole fee per byte would rank by size: the constant part of the minimum fee makes a 250 B
/// transaction pay twelve times as much per byte as one of 16 kB. Rounding bounds the number of levels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FeeLevel(Coin);

impl FeeLevel {
    /// The lowest level above the minimum fee.
    pub const LOWEST_BID: Self = Self(1);

    pub fn new(
        parameters: &LedgerParameters,
        transaction: &VerifiedTransaction,
        work: Work,
        script_bytes: u64,
    ) -> Self {
        let surplus = transaction.fee().saturating_sub(compute_base_fee(
            parameters,
            transaction,
            work,
            script_bytes,
        ));
        Self::from_surplus(surplus / (transaction.size() as u64).max(work / WORK_PER_BYTE))
    }

    /// Returns an upper bound of the level that needs no ledger state.
    pub fn from_transaction(
        parameters: &LedgerParameters,
        transaction: &VerifiedTransaction,
    ) -> Self {
        Self::new(parameters, transaction, transaction.get_stateless_work(), 0)
    }

    pub fn from_surplus(surplus_per_byte: Coin) -> Self {
        let units = surplus_per_byte / SURPLUS_UNIT;
        Self(units - units % get_level_width(units))
    }

    /// Decodes [`surge_consensus::QueueReport::floor`].
    pub fn from_code(code: u16) -> Self {
        Self::from_surplus(Coin::from(code) * SURPLUS_UNIT)
    }

    pub fn to_code(self) -> u16 {
        u16::try_from(self.0).unwrap_or(u16::MAX)
    }

    /// Returns the lowest surplus per byte of this level.
    pub fn get_surplus(self) -> Coin {
        self.0.saturating_mul(SURPLUS_UNIT)
    }

    /// Returns the lowest surplus per byte that ranks above this level.
    pub fn get_outbidding_surplus(self) -> Coin {
        Self(self.0.saturating_add(get_level_width(self.0))).get_surplus()
    }
}

/// The sums over a transaction and its queued ancestors, which it takes along.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PackageFees {
    size: f64,
    surplus: f64,
    fee: f64,
}

impl PackageFees {
    pub fn new(transaction: &VerifiedTransaction, level: FeeLevel) -> Self {
        let size = transaction.size() as f64;
        Self {
            size,
            surplus: size * level.get_surplus() as f64,
            fee: transaction.fee() as f64,
        }
    }

    pub fn add_package(&mut self, other: Self) {
        // Shared ancestors count once per path, so the sums must stay bounded.
        let scale = (MAX_PACKAGE_BYTES / other.size).min(1.0);
        self.size += scale * other.size;
        self.surplus += scale * other.surplus;
        self.fee += scale * other.fee;
    }

    pub fn compute_level(&self) -> FeeLevel {
        FeeLevel::from_surplus((self.surplus / self.size).round() as Coin)
    }

    pub fn is_urgent(&self) -> bool {
        self.fee >= URGENT_FEE_MULTIPLE as f64 * (self.fee - self.surplus)
    }
}

/// An amount of bytes or work for each fee level.
#[derive(Debug, Default)]
pub(super) struct FeeHistogram {
    amounts: BTreeMap<FeeLevel, u64>,
    total: u64,
}

impl FeeHistogram {
    pub fn add_amount(&mut self, level: FeeLevel, amount: u64) {
        self.update_amount(level, amount, u64::saturating_add);
    }

    /// Applies `operation` to the amount at `level` and `amount`.
    pub fn update_amount(&mut self, level: FeeLevel, amount: u64, operation: fn(u64, u64) -> u64) {
        let previous = self.amounts.remove(&level).unwrap_or(0);
        let updated = operation(previous, amount);
        self.total = (self.total - previous).saturating_add(updated);
        self.amounts
            .extend((updated > 0).then_some((level, updated)));
    }

    pub fn add_histogram(&mut self, other: &Self) {
        for (&level, &amount) in &other.amounts {
            self.add_amount(level, amount);
        }
    }

    pub fn sum_amounts(&self) -> u64 {
        self.total
    }

    /// Returns the amount at `level` and above.
    pub fn sum_from(&self, level: FeeLevel) -> u64 {
        self.amounts.range(level..).map(|(_, amount)| amount).sum()
    }

    /// Returns the lowest level above which there is at most `max_amount`.
    pub fn find_level(&self, max_amount: u64) -> FeeLevel {
        let mut sum = 0;
        let level = self.amounts.iter().rev().find_map(|(level, amount)| {
            sum += amount;
            (sum > max_amount).then_some(*level)
        });
        level.unwrap_or_default()
    }

    /// Scales the amounts down to a total of at most `max_total`.
    pub fn limit_total(&mut self, max_total: u64) {
        let total = self.sum_amounts();
        if total > max_total {
            self.amounts.retain(|_, amount| {
                *amount = (u128::from(*amount) * u128::from(max_total) / u128::from(total)) as u64;
                *amount > 0
            });
            self.total = self.amounts.values().sum();
        }
    }
}

/// Bounds on the transactions of one bundle, with which a producer ranks it without reading them.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Summary {
    pub min_level: FeeLevel,
    pub max_level: FeeLevel,
    pub has_urgent: bool,
    pub min_ttl: Slot,
    pub stateless_work: Work,
    pub script_work: Work,
}

impl Summary {
    pub fn from_transaction(
        parameters: &LedgerParameters,
        transaction: &VerifiedTransaction,
        script_bytes: u64,
    ) -> Self {
        let stateless_work = transaction.get_stateless_work();
        let level = FeeLevel::new(parameters, transaction, stateless_work, script_bytes);
        Self {
            min_level: level,
            max_level: level,
            has_urgent: is_urgent(parameters, transaction, script_bytes),
            min_ttl: transaction.ttl().unwrap_or(Slot::MAX),
            stateless_work,
            script_work: transaction.get_script_work(),
        }
    }

    /// Its levels are upper bounds, because the fee for reference scripts needs the ledger state.
    pub fn new(parameters: &LedgerParameters, transactions: &[Arc<VerifiedTransaction>]) -> Self {
        let summaries = (transactions.iter())
            .map(|transaction| Self::from_transaction(parameters, transaction, 0));
        let merged = summaries.reduce(|first, second| Self {
            min_level: first.min_level.min(second.min_level),
            max_level: first.max_level.max(second.max_level),
            has_urgent: first.has_urgent || second.has_urgent,
            min_ttl: first.min_ttl.min(second.min_ttl),
            stateless_work: first.stateless_work.saturating_add(second.stateless_work),
            script_work: first.script_work.saturating_add(second.script_work),
        });
        merged.unwrap_or_default()
    }
}

fn get_level_width(units: Coin) -> Coin {
    1 << units.max(1).ilog2().saturating_sub(6)
}

/// Returns the size of the reference scripts in the outputs that `transaction` spends or reads, or
/// 0 without any lookup if its fee has the lowest level anyway.
pub(super) fn count_script_bytes(
    parameters: &LedgerParameters,
    transaction: &VerifiedTransaction,
    get_output: impl FnMut(&OutputReference) -> Option<Output>,
) -> u64 {
    if FeeLevel::from_transaction(parameters, transaction) == FeeLevel::default() {
        return 0;
    }
    (transaction.iter_dependencies().map_while(get_output))
        .filter_map(|output| Some(output.reference_script()?.bytes.len() as u64))
        .sum()
}

/// Returns the minimum fee of `transaction` with `script_bytes` of reference scripts.
fn compute_base_fee(
    parameters: &LedgerParameters,
    transaction: &VerifiedTransaction,
    work: Work,
    script_bytes: u64,
) -> Coin {
    parameters
        .compute_min_fee(transaction.size(), script_bytes)
        .saturating_add(parameters.compute_execution_fee(transaction.get_execution_units()))
        .max(parameters.compute_work_fee(work))
}

/// Returns whether `transaction` pays enough to bypass a congested or stalled lane.
pub(super) fn is_urgent(
    parameters: &LedgerParameters,
    transaction: &VerifiedTransaction,
    script_bytes: u64,
) -> bool {
    transaction.fee() / URGENT_FEE_MULTIPLE
        >= compute_base_fee(
            parameters,
            transaction,
            transaction.get_stateless_work(),
            script_bytes,
        )
        .max(1)
}

/// Returns the lowest fee that replaces transactions that pay `replaced_fee` in total.
pub(super) fn compute_replacement_fee(replaced_fee: Coin) -> Coin {
    replaced_fee.saturating_add((replaced_fee / 10).max(1))
}
