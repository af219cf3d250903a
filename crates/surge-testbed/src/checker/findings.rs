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

impl Violation {
    /// Whether this is a check that could not be decided, rather than a broken promise.
    pub fn is_inconclusive(&self) -> bool {
        self.promise == <&str>::from(Promise::CompleteRecord)
    }
}

#[derive(Default)]
pub(super) struct Findings {
    violations: Vec<Violation>,
    /// By promise, and by whether the findings are conclusive.
    counts: BTreeMap<(Promise, bool), usize>,
}

impl Findings {
    pub fn add_violation(&mut self, promise: Promise, evidence: fmt::Arguments) {
        self.add_finding(promise, true, evidence);
    }

    /// Adds a violation, or an undecided check if late or missing observations can explain `evidence`.
    pub fn add_finding(&mut self, promise: Promise, is_conclusive: bool, evidence: fmt::Arguments) {
        let count = self.counts.entry((promise, is_conclusive)).or_default();
        *count += 1;
        if *count <= MAX_VIOLATIONS_PER_PROMISE {
            self.violations
                .push(describe_finding(promise, is_conclusive, evidence));
        }
    }

    pub fn into_violations(mut self) -> Vec<Violation> {
        for ((promise, is_conclusive), count) in self.counts {
            if count > MAX_VIOLATIONS_PER_PROMISE {
                let evidence = format_args!(
                    "{} more findings are not listed",
                    count - MAX_VIOLATIONS_PER_PROMISE
                );
                self.violations
                    .push(describe_finding(promise, is_conclusive, evidence));
            }
        }
        self.violations
    }
}

fn describe_finding(promise: Promise, is_conclusive: bool, evidence: fmt::Arguments) -> Violation {
    let promise = promise.into();
    match is_conclusive {
        true => Violation {
            promise,
            evidence: evidence.to_string(),
        },
        false => Violation {
            promise: Promise::CompleteRecord.into(),
            evidence: format!("{promise}: {evidence}"),
        },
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
