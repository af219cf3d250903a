//! Collects the reasons for which a node must not sign or take submissions, and reports them.

mod credentials;
mod own_blocks;
mod problem;

use std::{sync::Arc, time::Duration};

use surge_consensus::{ChainConfig, PoolKeys, PraosState, Timestamp};
use surge_crypto::ed25519;

pub(crate) use self::own_blocks::OwnBlocks;
pub use self::problem::Problem;
use crate::{Effects, Metric, Notification};

const CREDENTIAL_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A problem is logged again after this long, so that it is in every excerpt of the log.
const WARNING_INTERVAL: Duration = Duration::from_secs(300);

#[derive(Debug)]
pub(crate) struct Health {
    config: Arc<ChainConfig>,
    node_key: ed25519::PublicKey,
    problems: Vec<Problem>,
    /// The problems that the driver has reported.
    host_problems: Vec<Problem>,
    credential_problems: Vec<Problem>,
    check_credentials_at: Timestamp,
    warn_at: Timestamp,
}

impl Health {
    pub fn new(config: Arc<ChainConfig>, node_key: ed25519::PublicKey) -> Self {
        Self {
            config,
            node_key,
            problems: Vec::new(),
            host_problems: Vec::new(),
            credential_problems: Vec::new(),
            check_credentials_at: Timestamp::default(),
            warn_at: Timestamp::default(),
        }
    }

    pub fn set_host_problem(&mut self, problem: Problem, is_present: bool) {
        self.host_problems.retain(|other| *other != problem);
        self.host_problems.extend(is_present.then_some(problem));
    }

    /// Compares `keys` with the chain if that is due. `praos` must be the tip of a synced node.
    pub fn check_credentials(&mut self, now: Timestamp, praos: &PraosState, keys: &PoolKeys) {
        if self.check_credentials_at <= now {
            self.check_credentials_at = now + CREDENTIAL_CHECK_INTERVAL;
            let slot = self.config.get_slot(now);
            self.credential_problems =
                credentials::check_credentials(&self.config, praos, slot, self.node_key, keys);
        }
    }

    /// Recomputes the problems from the tip's state and those that other components have found.
    pub fn update_problems(
        &mut self,
        effects: &mut Effects,
        praos: &PraosState,
        others: impl IntoIterator<Item = Problem>,
    ) {
        let problems: Vec<_> = (others.into_iter())
            .chain(self.check_version(effects.now, praos))
            .chain(
                self.host_problems
                    .iter()
                    .chain(&self.credential_problems)
                    .cloned(),
            )
            .collect();
        let is_warning_due = self.warn_at <= effects.now;
        if is_warning_due {
            self.warn_at = effects.now + WARNING_INTERVAL;
        }
        for problem in &problems {
            if is_warning_due || !self.problems.contains(problem) {
                tracing::warn!(cause = problem.get_cause(), "{problem}");
            }
        }
        if problems != self.problems {
            for problem in self.problems.iter().filter(|old| !problems.contains(old)) {
                tracing::info!(cause = problem.get_cause(), "a problem has ended");
            }
            self.problems = problems;
            effects.notify(Notification::ProblemsChanged(
                self.problems.as_slice().into(),
            ));
        }
    }

    pub fn permits_signing(&self) -> bool {
        !self.problems.iter().any(Problem::prevents_signing)
    }

    pub fn find_readiness_problem(&self) -> Option<&Problem> {
        self.problems
            .iter()
            .find(|problem| problem.prevents_readiness())
    }

    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend(self.problems.iter().map(|problem| {
            Metric::new(
                "problem",
                "A cause for which the node does not do its job",
                1,
            )
            .with_label("cause", problem.get_cause())
        }));
    }

    fn check_version(&self, now: Timestamp, praos: &PraosState) -> Option<Problem> {
        let find_unsupported = |slot| {
            let version = praos.get_parameters(&self.config, slot).protocol_version;
            (!version.is_supported()).then_some(version)
        };
        let active = find_unsupported(self.config.get_slot(now));
        (active.map(Problem::UnsupportedVersion))
            .or_else(|| find_unsupported(u64::MAX).map(Problem::UpgradeRequired))
    }
}
