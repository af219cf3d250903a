//! What a node may sign, admit and report.
//!
//! Only a [`Problem`] withdraws a permission, so a node that refuses anything has a cause to name.

use std::sync::Arc;

use surge_ledger::TransactionError;

use crate::{Metric, Problem, SubmitError, list_metrics};

/// The node's problems, root causes first, and the permissions that they leave.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Readiness {
    problems: Arc<[Problem]>,
}

/// A node starts by catching up.
impl Default for Readiness {
    fn default() -> Self {
        Self::new([Problem::CatchingUp])
    }
}

impl Readiness {
    pub fn new(problems: impl IntoIterator<Item = Problem>) -> Self {
        Self {
            problems: problems.into_iter().collect(),
        }
    }

    pub fn problems(&self) -> &[Problem] {
        &self.problems
    }

    /// Returns whether the node may sign headers, announcements and votes.
    pub fn may_sign(&self) -> bool {
        self.check_problems(prevents_signing).is_ok()
    }

    pub fn may_admit(&self) -> bool {
        self.check_admission().is_ok()
    }

    /// Returns whether the node has caught up, and so may report what its chain contains.
    pub fn may_report_chain(&self) -> bool {
        self.check_chain().is_ok()
    }

    /// Returns whether the node may also report what its chain lacks.
    pub fn may_report_absence(&self) -> bool {
        self.check_absence().is_ok()
    }

    /// Returns the API's `synced`: whether the node follows the chain of a majority of stake.
    pub fn is_synced(&self) -> bool {
        self.check_problems(prevents_sync).is_ok()
    }

    /// Returns whether clients should use this node. It is the answer of `/ready`.
    pub fn is_ready(&self) -> bool {
        self.check_ready().is_ok()
    }

    /// Fails with the cause for which [`Self::may_admit`] is false.
    pub fn check_admission(&self) -> Result<(), Problem> {
        self.check_problems(prevents_admission)
    }

    /// Fails with the cause for which [`Self::may_report_chain`] is false.
    pub fn check_chain(&self) -> Result<(), Problem> {
        self.check_problems(prevents_everything)
    }

    /// Fails with the cause for which [`Self::may_report_absence`] is false.
    pub fn check_absence(&self) -> Result<(), Problem> {
        self.check_problems(|problem| prevents_sync(problem) || *problem == Problem::Lagging)
    }

    /// Fails with the cause for which [`Self::is_ready`] is false.
    pub fn check_ready(&self) -> Result<(), Problem> {
        self.check_problems(|problem| prevents_sync(problem) || prevents_admission(problem))
    }

    /// Returns the refusal of a transaction whose `error` a block that the node lacks could remove.
    pub fn create_refusal(&self, error: TransactionError) -> SubmitError {
        if self.may_report_absence() {
            SubmitError::Invalid(error)
        } else if self.is_synced() {
            SubmitError::ExecutionPending(error)
        } else {
            SubmitError::ChainUnverified(error)
        }
    }

    pub fn list_metrics(&self) -> Vec<Metric> {
        let mut metrics = Vec::from(list_metrics! {
            /// Whether the node has caught up and a majority of stake shares its chain
            synced: self.is_synced().into(),
        });
        metrics.extend(self.problems.iter().map(|problem| {
            Metric::new(
                "problem",
                "A cause for which the node does not do its job",
                1,
            )
            .with_label("cause", problem.get_cause())
        }));
        metrics
    }

    fn check_problems(&self, is_blocking: impl Fn(&Problem) -> bool) -> Result<(), Problem> {
        let cause = self.problems.iter().find(|problem| is_blocking(problem));
        cause.cloned().map_or(Ok(()), Err)
    }
}

/// Returns whether the node's chain may be older than one that it has signed for or reported.
fn prevents_everything(problem: &Problem) -> bool {
    matches!(
        problem,
        Problem::CatchingUp
            | Problem::NoPeers(_)
            | Problem::BlocksUnavailable(_)
            | Problem::HistoryMissing(..)
            | Problem::HistoryConflict(..)
            | Problem::RestartStatementInvalid(_)
            | Problem::EventLoopStalled
            | Problem::GatewayPoolUnavailable
    )
}

fn prevents_signing(problem: &Problem) -> bool {
    prevents_everything(problem)
        || matches!(
            problem,
            Problem::ClockStep | Problem::ClockDisagreement | Problem::UnsupportedVersion(_)
        )
}

fn prevents_admission(problem: &Problem) -> bool {
    prevents_signing(problem)
        || matches!(
            problem,
            Problem::Behind
                | Problem::BlocksWithheld(_)
                | Problem::LoadingAdmissions
                | Problem::DiskFull
                | Problem::StoreStalled
                | Problem::StoreUnreadable
                | Problem::WorkerStalled
        )
}

fn prevents_sync(problem: &Problem) -> bool {
    prevents_everything(problem)
        || matches!(
            problem,
            Problem::Behind
                | Problem::BlocksWithheld(_)
                | Problem::EraNotStarted(_)
                | Problem::NoMajorityEvidence
                | Problem::StateHashMismatch
                | Problem::InvalidHistory(_)
        )
}
