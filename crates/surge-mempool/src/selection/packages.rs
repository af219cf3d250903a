//! Lets an urgent child pay for its pending ancestors, so that a body takes them along.

use std::collections::BTreeMap;

use foldhash::HashMap;
use surge_ledger::{LedgerParameters, TransactionId, Work};

use super::selector::{Position, Selector};
use crate::{
    fees::{self, FeeLevel, Summary, WORK_PER_BYTE},
    pool::{Candidate, iter_masked},
};

/// Most transactions of one package.
const MAX_PACKAGE_LENGTH: usize = 16;
/// Most packages of one selection. The validation of each copies the ledger batch.
const MAX_PACKAGE_COUNT: usize = 256;

/// An urgent transaction with its unselected ancestors. A body takes all of them or none.
pub(super) struct Package {
    /// Parents first.
    pub positions: Vec<Position>,
    /// That of the urgent transaction, with at most the mean fee level of all.
    pub summary: Summary,
}

fn iter_positions(
    (candidate_index, candidate): (usize, &Candidate),
) -> impl Iterator<Item = Position> {
    iter_masked(
        &candidate.bundle.transactions,
        candidate.mask | candidate.blocked,
    )
    .map(move |(transaction_index, _)| Position {
        candidate_index,
        transaction_index,
    })
}

/// Returns the packages by the position of their urgent transaction. None has been validated.
pub(super) fn collect_packages(
    selector: &Selector,
    parameters: &LedgerParameters,
) -> BTreeMap<Position, Package> {
    let (candidates, limits) = (
        selector.candidates.iter().enumerate(),
        &selector.snapshot.limits,
    );
    let urgent_positions = Vec::from_iter(
        (candidates
            .clone()
            .filter(|(_, candidate)| candidate.summary.has_urgent))
        .flat_map(iter_positions)
        .take(limits.max_eb_transactions)
        .filter(|position| fees::is_urgent(parameters, selector.get_transaction(*position), 0))
        .filter(|position| {
            let mut inputs = selector.get_transaction(*position).iter_dependencies();
            inputs.any(|input| selector.batch.get_output(input).is_none())
        }),
    );
    if urgent_positions.is_empty() {
        return BTreeMap::new();
    }
    let mut search = AncestorSearch {
        selector,
        positions: (candidates.flat_map(iter_positions))
            .map(|position| (selector.get_transaction(position).id(), position))
            .collect(),
        remaining_work: limits.max_selection_work / 8,
    };
    let packages = urgent_positions.into_iter().filter_map(|child| {
        let mut positions = Vec::new();
        search.add_with_ancestors(child, &mut positions, MAX_PACKAGE_LENGTH)?;
        let summary = compute_summary(selector, parameters, &positions)?;
        Some((child, Package { positions, summary }))
    });
    packages.take(MAX_PACKAGE_COUNT).collect()
}

struct AncestorSearch<'a> {
    selector: &'a Selector<'a>,
    positions: HashMap<TransactionId, Position>,
    /// It also bounds the later validation of the packages.
    remaining_work: Work,
}

impl AncestorSearch<'_> {
    /// Returns `None` if `package` would exceed `max_count` transactions, or if no work remains.
    fn add_with_ancestors(
        &mut self,
        position: Position,
        package: &mut Vec<Position>,
        max_count: usize,
    ) -> Option<()> {
        let transaction = self.selector.get_transaction(position);
        let max_ancestor_count = max_count.checked_sub(1)?;
        self.remaining_work =
            (self.remaining_work).checked_sub(transaction.get_application_work())?;
        for input in transaction.iter_dependencies() {
            if let Some(&parent) = self.positions.get(&input.transaction_id)
                && !package.contains(&parent)
                && self.selector.batch.get_output(input).is_none()
            {
                self.add_with_ancestors(parent, package, max_ancestor_count)?;
            }
        }
        (package.len() < max_count).then(|| package.push(position))
    }
}

/// Returns `None` unless the last of `positions` has an ancestor, and is urgent with its reference scripts.
fn compute_summary(
    selector: &Selector,
    parameters: &LedgerParameters,
    positions: &[Position],
) -> Option<Summary> {
    if positions.len() < 2 {
        return None;
    }
    let transactions = positions
        .iter()
        .map(|position| selector.get_transaction(*position));
    let (mut summary, mut total_surplus, mut total_weight) = (Summary::default(), 0_u64, 0);
    for transaction in transactions.clone() {
        let script_bytes = fees::count_script_bytes(parameters, transaction, |input| {
            let parent = (transactions.clone()).find(|parent| parent.id() == input.transaction_id);
            (parent.and_then(|parent| parent.get_output(input.index)))
                .or_else(|| selector.batch.get_output(input))
        });
        summary = Summary::from_transaction(parameters, transaction, script_bytes);
        let weight = (transaction.size() as u64).max(summary.stateless_work / WORK_PER_BYTE);
        total_surplus =
            total_surplus.saturating_add(summary.max_level.get_surplus().saturating_mul(weight));
        total_weight += weight;
    }
    summary.max_level =
        (summary.max_level).min(FeeLevel::from_surplus(total_surplus / total_weight));
    summary.has_urgent.then_some(summary)
}
