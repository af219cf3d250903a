//! The names of the promises, and a bounded list of their violations.

use std::{collections::BTreeMap, fmt};

use crate::record::Violation;

/// One fault can break a promise for millions of transactions; the rest are only counted.
const MAX_VIOLATIONS_PER_PROMISE: usize = 10;

/// A property that the checker verifies. Its name in snake case is [`Violation::promise`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Promise {
    /// Nothing confirmed is undone or moved.
    ConfirmedIsFinal,
    /// A confirmed block is at least `confirmation_depth` blocks deep.
    ConfirmedIsDeep,
    /// While a quorum is connected and voting, blocks at that depth become confirmed.
    DeepBlocksConfirm,
    /// No output is spent twice.
    NoDoubleSpend,
    /// No transaction is applied twice.
    NoDuplicate,
    /// Each transaction consumes as much of every asset as it produces.
    ValueIsConserved,
    /// A node serves the blocks that it has confirmed.
    BlocksAreAvailable,
    /// At least 75% of stake signed the hash of each applied endorser block.
    CertifiedByQuorum,
    /// At most one endorser block is applied for each announcement.
    OneBodyPerAnnouncement,
    /// Nodes list the transactions of a block in the order in which its bytes apply them.
    OneOrder,
    /// Each block extends its parent.
    ChainIsLinked,
    /// All honest nodes report the same state hash for a block.
    OneStatePerBlock,
    /// A connected node reaches the common tip within 60 s.
    Converges,
    /// A submission is either refused, and then never lands, or pending.
    RefusedOrPending,
    /// The node that admitted a transaction keeps a status for it.
    PendingKeepsStatus,
    /// A transaction whose expiry is final stays expired and never lands.
    FinalExpiryHolds,
    /// A status agrees with the chain of the node that reports it.
    StatusIsCorrect,
    /// No node denies a transaction that the network has confirmed.
    AbsenceIsTrue,
    /// A node's answers about one transaction, and about its parents, do not contradict each other.
    AnswersAgree,
    /// A transaction that the confirmed chain excludes for good expires finally.
    ExpiryBecomesFinal,
    /// A node that reports itself ready answers submissions.
    ReadyNodeAdmits,
    /// No block applies a transaction at or after its TTL.
    TtlHolds,
    /// A body is void only if a faulty pool forged it and its execution fails, and then has no effect.
    VoidOnlyIfInvalid,
    /// While a quorum is honest and connected, pending transactions land at a minimum rate.
    PendingTransactionsLand,
    /// The clients observed enough to decide every check. It is no promise of the nodes: a run that
    /// breaks only this one is inconclusive.
    CompleteRecord,
}

#[derive(Default)]
pub(super) struct Findings {
    violations: Vec<Violation>,
    counts: BTreeMap<Promise, usize>,
}

impl Findings {
    pub fn add_violation(&mut self, promise: Promise, evidence: fmt::Arguments) {
        let count = self.counts.entry(promise).or_default();
        *count += 1;
        if *count <= MAX_VIOLATIONS_PER_PROMISE {
            self.violations.push(Violation {
                promise: promise.into(),
                evidence: evidence.to_string(),
            });
        }
    }

    /// Adds a violation, or an undecided check if late or missing observations can explain `evidence`.
    pub fn add_finding(&mut self, promise: Promise, is_conclusive: bool, evidence: fmt::Arguments) {
        match is_conclusive {
            true => self.add_violation(promise, evidence),
            false => self.add_violation(
                Promise::CompleteRecord,
                format_args!("{}: {evidence}", <&str>::from(promise)),
            ),
        }
    }

    pub fn into_violations(mut self) -> Vec<Violation> {
        let truncated = self
            .counts
            .into_iter()
            .filter(|&(_, count)| count > MAX_VIOLATIONS_PER_PROMISE);
        self.violations
            .extend(truncated.map(|(promise, count)| Violation {
                promise: promise.into(),
                evidence: format!(
                    "{} more findings are not listed",
                    count - MAX_VIOLATIONS_PER_PROMISE
                ),
            }));
        self.violations
    }
}

#[cfg(test)]
#[track_caller]
pub(super) fn assert_promises(violations: &[Violation], expected: &[Promise]) {
    use std::collections::BTreeSet;
    let actual: BTreeSet<_> = violations
        .iter()
        .map(|violation| violation.promise)
        .collect();
    assert_eq!(
        actual,
        expected.iter().map(Into::into).collect(),
        "{violations:#?}"
    );
}
