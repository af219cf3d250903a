//! The rows of a load, in a form compact enough for millions.

use anyhow::{Result, ensure};
use indexmap::IndexSet;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::scenario::check_range;

/// Upper bound on the rows of a load.
pub(super) const MAX_ROW_COUNT: usize = 100_000_000;
/// Upper bound on a row's offset: one week.
pub(super) const MAX_OFFSET_MS: u32 = 604_800_000;
pub(super) const MAX_FEE_MULTIPLIER: f64 = 1_000.0;

/// What a row does.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum RowKind {
    /// A trader pays another.
    Transfer,
    /// A trader locks tokens, with a datum, under a script that it or the market's batcher can spend.
    Order,
    /// A trader takes back an open order.
    Cancel,
    /// The batcher spends the market's oldest open orders and its pool output.
    Settle,
    /// The batcher spends only its pool output, which lengthens the market's dependency chain.
    Chain,
    /// Like `Chain`, with a zero withdrawal from the batcher's account.
    Withdrawal,
    /// Like `Chain`, but deregisters that account and registers it again.
    Certificate,
    /// A liquidator spends a funded position.
    Liquidation,
    /// Conflicting transactions for one funded position go to different nodes.
    DoubleSpend,
    /// Spends a funded position and runs the costliest script.
    Costly,
    /// Like `Costly`, but the script fails at the end of its budget, so the entry node refuses it.
    Failing,
    /// Like `Failing`, but declares the failure and pays with its collateral.
    Forfeiture,
    /// Publishes the validators as reference scripts.
    Deployment,
    /// Locks a token under the position validator, for a later liquidation.
    Position,
    /// A market's oracle publishes a price.
    Price,
    /// A pool endorses `chain.upgrade_epoch` or `chain.timing_change`.
    #[serde(skip_deserializing)]
    Endorsement,
}

impl RowKind {
    pub(super) fn needs_plutus(self) -> bool {
        matches!(
            self,
            Self::Costly | Self::Failing | Self::Forfeiture | Self::Deployment
        )
    }

    pub(crate) fn spends_pool_output(self) -> bool {
        matches!(self, Self::Settle | Self::Chain) || self.needs_account()
    }

    pub(super) fn is_signed_by_trader(self) -> bool {
        matches!(
            self,
            Self::Transfer | Self::Order | Self::Cancel | Self::Endorsement
        )
    }

    pub(super) fn needs_account(self) -> bool {
        matches!(self, Self::Withdrawal | Self::Certificate)
    }

    pub(super) fn spends_position(self) -> bool {
        matches!(
            self,
            Self::Liquidation | Self::DoubleSpend | Self::Costly | Self::Failing | Self::Forfeiture
        )
    }

    /// Returns whether only `load.use_validators` adds such rows. The market's operator signs them.
    pub(crate) fn is_setup(self) -> bool {
        matches!(self, Self::Deployment | Self::Position | Self::Price)
    }
}

/// Indexes of the nodes that a row is sent to.
pub(super) type EntryNodes = SmallVec<[u16; 4]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Row {
    pub offset_ms: u32,
    pub trader: u32,
    pub market: u16,
    pub kind: RowKind,
    pub size_bytes: u16,
    pub fee_percent: u32,
    pub ttl_s: u32,
    /// Index into [`RowTable::entry_sets`].
    pub entry_set: u32,
}

impl Row {
    /// Returns the fee of `revision`, which counts the refusals before it.
    pub fn compute_fee_percent(&self, revision: u8) -> u32 {
        self.fee_percent + self.fee_percent * u32::from(revision) / 2
    }

    /// Returns how many orders a settlement of this size spends.
    pub fn count_settled_orders(&self) -> usize {
        match self.kind {
            RowKind::Settle => usize::from(self.size_bytes.saturating_sub(400) / 90),
            _ => 0,
        }
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct RowTable {
    /// In order of `offset_ms`.
    pub rows: Vec<Row>,
    pub entry_sets: IndexSet<EntryNodes>,
    pub duration_ms: u32,
}

impl RowTable {
    pub fn get_entry_nodes(&self, row: &Row) -> &EntryNodes {
        &self.entry_sets[row.entry_set as usize]
    }

    /// Returns the index of `nodes` in `entry_sets`. A double spend with one entry node also gets the next.
    pub fn intern_entry_nodes(
        &mut self,
        mut nodes: EntryNodes,
        kind: RowKind,
        node_count: usize,
    ) -> u32 {
        if let (RowKind::DoubleSpend, &[node]) = (kind, &nodes[..]) {
            nodes.push((node + 1) % node_count as u16);
        }
        self.entry_sets.insert_full(nodes).0 as u32
    }
}

pub(super) fn check_size(key: &str, size_bytes: u32) -> Result<u16> {
    check_range(key, size_bytes, 1..=16_384).map(|()| size_bytes as u16)
}

/// Checks a fee multiplier and converts it to a percentage.
pub(super) fn convert_fee_multiplier(fee_multiplier: f64) -> Result<u32> {
    check_range("fee_multiplier", fee_multiplier, 1.0..=MAX_FEE_MULTIPLIER)
        .map(|()| (fee_multiplier * 100.0).round() as u32)
}

pub(super) fn check_ttl(ttl_s: u32) -> Result<u32> {
    check_range("ttl_s", ttl_s, 1..=MAX_OFFSET_MS / 1_000).map(|()| ttl_s)
}

pub(super) fn check_entry_nodes(nodes: &[u16], node_count: usize) -> Result<()> {
    ensure!(!nodes.is_empty(), "entry_nodes is empty");
    nodes.iter().try_for_each(|&node| {
        check_range(
            "an index in entry_nodes",
            usize::from(node),
            0..=node_count - 1,
        )
    })
}
