//! Turns rows into signed transactions, in order of time.

mod contracts;
mod holdings;
mod row_states;
mod transactions;

use rayon::prelude::*;
use surge_consensus::{ChainConfig, Timestamp};

pub use self::row_states::{RowFeedback, RowState};
use self::{
    holdings::{ExpectedOutput, Holdings},
    row_states::RowStates,
    transactions::Draft,
};
use super::{LoadItem, LoadSubmission, Workload, row::Row};

/// A prime. The row this many times further on in its group names a transfer's recipient, so
/// that traders receive as often as they send.
const RECIPIENT_STRIDE: usize = 2_654_435_761;
const MIN_SIGNATURES_PER_THREAD: usize = 8;

/// The recipients of one group's rows.
#[derive(Clone, Default)]
struct Recipients {
    /// The trader of each row.
    traders: Vec<u32>,
    taken_count: usize,
}

impl Recipients {
    fn take_next(&mut self) -> u32 {
        self.taken_count += 1;
        self.traders[self.taken_count * RECIPIENT_STRIDE % self.traders.len()]
    }
}

struct UnsignedRow {
    row_index: usize,
    drafts: Vec<Draft>,
}

/// Iterates over the rows of a [`Workload`] as signed transactions.
pub struct LoadGenerator<'a> {
    workload: &'a Workload,
    config: ChainConfig,
    load_start: Timestamp,
    is_selected: Box<dyn Fn(&Row) -> bool + Send + Sync + 'a>,
    /// The index of the row that is built next.
    row_index: usize,
    /// By group. `None` for a group without a selected row, which is not built.
    recipients: Vec<Option<Recipients>>,
    holdings: Holdings<'a>,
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
        let Workload { table, groups, .. } = workload;
        let mut recipients: Vec<Option<Recipients>> = vec![None; groups.group_count()];
        for row in table.rows.iter().filter(|row| is_selected(row)) {
            recipients[groups.get_group(row)].get_or_insert_default();
        }
        for row in &table.rows {
            if let Some(recipients) = &mut recipients[groups.get_group(row)] {
                recipients.traders.push(row.trader);
            }
        }
        Self {
            workload,
            config: config.clone(),
            load_start,
            is_selected: Box::new(is_selected),
            row_index: 0,
            recipients,
            holdings: Holdings::new(workload, config.chain_rule),
            reference_scripts: Vec::new(),
        }
    }

    /// Makes the generator wait for [`Self::apply_feedback`] instead of assuming that each row lands.
    pub(super) fn with_feedback(mut self) -> Self {
        self.holdings.states = RowStates::new(self.workload.row_count());
        self
    }

    /// Returns the remaining rows with an offset below `end_ms`, signed in parallel.
    pub fn generate_until(&mut self, end_ms: u64) -> Vec<LoadItem> {
        let workload = self.workload;
        let rows: Vec<_> = std::iter::from_fn(|| self.build_next_row(end_ms)).collect();
        rows.into_par_iter()
            .with_min_len(MIN_SIGNATURES_PER_THREAD)
            .map(|row| row.sign(workload))
            .collect()
    }

    /// Makes later rows spend only outputs that exist or are pending, as a wallet would.
    pub fn apply_feedback(&mut self, row_index: u32, feedback: RowFeedback) {
        self.holdings.apply_feedback(row_index, feedback);
    }

    fn build_next_row(&mut self, end_ms: u64) -> Option<UnsignedRow> {
        let Workload { table, groups, .. } = self.workload;
        loop {
            let row_index = self.row_index;
            let row = table
                .rows
                .get(row_index)
                .filter(|row| u64::from(row.offset_ms) < end_ms)?;
            let recipient = self.recipients[groups.get_group(row)]
                .as_mut()
                .map(Recipients::take_next);
            let drafts = recipient.map(|recipient| self.build_transactions(row, recipient));
            self.row_index += 1;
            if let Some(drafts) = drafts.filter(|_| (self.is_selected)(row)) {
                return Some(UnsignedRow { row_index, drafts });
            }
        }
    }
}

impl Iterator for LoadGenerator<'_> {
    type Item = LoadItem;

    fn next(&mut self) -> Option<LoadItem> {
        Some(self.build_next_row(u64::MAX)?.sign(self.workload))
    }
}

impl UnsignedRow {
    fn sign(self, workload: &Workload) -> LoadItem {
        let row = &workload.table.rows[self.row_index];
        let keys = workload.list_signing_keys(row);
        let effects = self.drafts[0].effects.clone();
        let signed: Vec<_> = self
            .drafts
            .into_iter()
            .map(|draft| draft.transaction.sign(&keys))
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
            offset_ms: row.offset_ms.into(),
            kind: row.kind,
            effects,
            submissions: submissions.collect(),
        }
    }
}
