//! Turns rows into signed transactions, in order of time.

mod batcher;
mod contracts;
mod deferral;
mod holdings;
mod markets;
mod order_book;
mod row_states;
mod transactions;
mod wallets;

use foldhash::HashSet;
use rayon::prelude::*;
use surge_consensus::{ChainConfig, Timestamp};

use self::{
    deferral::DeferredRows,
    holdings::{ExpectedOutput, Holdings},
    markets::Markets,
    row_states::RowStates,
    transactions::Draft,
};
pub use self::{
    deferral::{MAX_DEFERRAL_MS, MAX_REVISION},
    markets::MarketEvent,
    row_states::{RowFeedback, RowState},
};
use super::{LoadItem, LoadSubmission, Workload, row::Row};

/// A prime. The row this many times further on in its group names a transfer's recipient, so
/// that traders receive as often as they send.
const RECIPIENT_STRIDE: usize = 2_654_435_761;
const MIN_SIGNATURES_PER_THREAD: usize = 8;

/// Returns the recipient of each row, or `None` if `is_selected` accepts no row of its group.
fn list_recipients(workload: &Workload, is_selected: impl Fn(&Row) -> bool) -> Vec<Option<u32>> {
    let Workload { table, groups, .. } = workload;
    let mut traders = vec![Vec::new(); groups.group_count()];
    let mut is_built = vec![false; groups.group_count()];
    for row in &table.rows {
        traders[groups.get_group(row)].push(row.trader);
        is_built[groups.get_group(row)] |= is_selected(row);
    }
    let mut row_counts = vec![0; groups.group_count()];
    let select_recipient = |row| {
        let group = groups.get_group(row);
        row_counts[group] += 1;
        is_built[group]
            .then(|| traders[group][row_counts[group] * RECIPIENT_STRIDE % traders[group].len()])
    };
    table.rows.iter().map(select_recipient).collect()
}

struct UnsignedRow {
    row: Row,
    row_index: usize,
    offset_ms: u64,
    /// Empty if the row is deferred.
    drafts: Vec<Draft>,
}

/// Iterates over the rows of a [`Workload`] as signed transactions.
pub struct LoadGenerator<'a> {
    workload: &'a Workload,
    config: ChainConfig,
    load_start: Timestamp,
    is_selected: Box<dyn Fn(&Row) -> bool + Send + Sync + 'a>,
    /// The index of the row that is being built.
    row_index: usize,
    /// The number of rows whose scheduled time has passed.
    started_count: usize,
    /// The offset until which rows were generated.
    now_ms: u64,
    /// By row. `None` in a group without a selected row, which is not built.
    recipients: Vec<Option<u32>>,
    waits_for_admission: bool,
    deferred: DeferredRows,
    /// The leading bytes of every id so far. Only feedback makes two rows spend the same inputs.
    id_prefixes: Option<HashSet<[u8; 8]>>,
    holdings: Holdings<'a>,
    markets: Markets,
    /// The outputs of the deployment.
    reference_scripts: Vec<ExpectedOutput>,
}

impl<'a> LoadGenerator<'a> {
    /// Creates a generator that yields the rows that `is_selected` accepts.
    pub(super) fn new(
        workload: &'a Workload,
        config: &ChainConfig,
        load_start: Timestamp,
        is_selected: impl Fn(&Row) -> bool + Send + Sync + 'a,
    ) -> Self {
        let recipients = list_recipients(workload, &is_selected);
        Self {
            workload,
            config: config.clone(),
            load_start,
            is_selected: Box::new(is_selected),
            row_index: 0,
            started_count: 0,
            now_ms: 0,
            waits_for_admission: false,
            id_prefixes: None,
            deferred: DeferredRows::default(),
            recipients,
            holdings: Holdings::new(workload, config.chain_rule),
            markets: Markets::new(workload),
            reference_scripts: Vec::new(),
        }
    }

    /// Makes the generator wait for [`Self::apply_feedback`] instead of assuming that each row lands.
    pub(super) fn with_feedback(mut self) -> Self {
        self.holdings.states = RowStates::new(self.workload.row_count());
        self.id_prefixes = Some(HashSet::default());
        self.waits_for_admission = !self.workload.is_backoff_disabled;
        self
    }

    /// Returns the deferred rows and settlements that are due, and then the remaining rows with an offset below
    /// `end_ms`. Signs them in parallel.
    pub fn generate_until(&mut self, end_ms: u64) -> Vec<LoadItem> {
        let workload = self.workload;
        let mut rows: Vec<_> = std::iter::from_fn(|| self.build_next_deferred_row()).collect();
        rows.extend(self.build_due_settlements());
        rows.extend(std::iter::from_fn(|| self.build_next_row(end_ms)));
        self.now_ms = end_ms;
        rows.into_par_iter()
            .with_min_len(MIN_SIGNATURES_PER_THREAD)
            .map(|row| row.sign(workload))
            .collect()
    }

    /// Makes later rows spend only outputs that exist or are pending, as a wallet would.
    pub fn apply_feedback(&mut self, row_index: u32, feedback: RowFeedback) {
        self.markets
            .apply_feedback(self.now_ms, row_index, feedback);
        if (row_index as usize) < self.workload.row_count() {
            self.schedule_deferred_rows(row_index, feedback);
            self.holdings.apply_feedback(row_index, feedback);
        }
    }

    fn build_next_row(&mut self, end_ms: u64) -> Option<UnsignedRow> {
        loop {
            let row_index = self.started_count;
            let row = self
                .workload
                .table
                .rows
                .get(row_index)
                .filter(|row| u64::from(row.offset_ms) < end_ms)?;
            self.started_count += 1;
            self.now_ms = row.offset_ms.into();
            let built = self.build_row(row_index, self.now_ms);
            if (self.is_selected)(row) {
                return Some(built);
            }
        }
    }

    fn build_row(&mut self, row_index: usize, offset_ms: u64) -> UnsignedRow {
        self.row_index = row_index;
        let row = &self.workload.table.rows[row_index];
        let recipient = self.recipients[row_index];
        let drafts = match recipient {
            Some(recipient) if !self.defer_if_blocked(row) => {
                self.build_transactions(row, recipient)
            }
            _ => Vec::new(),
        };
        UnsignedRow {
            row: *row,
            row_index,
            offset_ms,
            drafts,
        }
    }
}

impl Iterator for LoadGenerator<'_> {
    type Item = LoadItem;

    fn next(&mut self) -> Option<LoadItem> {
        let row = self
            .build_next_deferred_row()
            .or_else(|| self.build_next_row(u64::MAX))?;
        Some(row.sign(self.workload))
    }
}

impl UnsignedRow {
    fn sign(self, workload: &Workload) -> LoadItem {
        let row = &self.row;
        let effects = self
            .drafts
            .first()
            .map(|draft| draft.effects.clone())
            .unwrap_or_default();
        let signed: Vec<_> = self
            .drafts
            .into_iter()
            .map(|draft| {
                draft
                    .transaction
                    .sign(&draft.signers.list_keys(workload, row))
            })
            .collect();
        let entry_nodes = workload.table.get_entry_nodes(row).iter();
        let submissions = entry_nodes
            .zip(signed.iter().cycle())
            .map(|(&node, transaction)| LoadSubmission {
                entry_node: node.into(),
                transaction_id: transaction.id,
                bytes: transaction.bytes.clone(),
            });
        LoadItem {
            row_index: self.row_index,
            offset_ms: self.offset_ms,
            kind: row.kind,
            effects,
            submissions: submissions.collect(),
        }
    }
}
