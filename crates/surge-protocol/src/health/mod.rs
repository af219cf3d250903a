//! Collects the node's problems into its [`Readiness`], and reports them.

mod credentials;
mod duplicate_key;
mod own_blocks;
mod progress;

use std::{sync::Arc, time::Duration};

use surge_consensus::{AppliedBlock, ChainConfig, PoolKeys, PraosState, Timestamp};
use surge_crypto::ed25519;
use surge_ledger::Slot;

pub(crate) use self::own_blocks::OwnBlocks;
use surge_core::{IsolationCause, Metric, Problem, Readiness, list_metrics};

use self::{duplicate_key::DuplicateKeyDetector, progress::Progress};
use crate::{Effects, Notification};

/// The period of the checks that are too costly for every tick.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A problem is logged again after this long, so that it is in every excerpt of the log.
const WARNING_INTERVAL: Duration = Duration::from_secs(300);
/// An admitted transaction lands within this time on a working network.
const STALL_DURATION: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(crate) struct Health {
    config: Arc<ChainConfig>,
    node_key: ed25519::PublicKey,
    is_behind_relays: bool,
    pub duplicate_key: DuplicateKeyDetector,
    pub progress: Progress,
    /// The problems that the driver has reported.
    host_problems: Vec<Problem>,
    /// The results of [`Self::run_periodic_checks`].
    periodic_problems: Vec<Problem>,
    check_at: Timestamp,
    warn_at: Timestamp,
}

impl Health {
    pub fn new(
        config: Arc<ChainConfig>,
        node_key: ed25519::PublicKey,
        is_behind_relays: bool,
        now: Timestamp,
    ) -> Self {
        Self {
            config,
            node_key,
            is_behind_relays,
            duplicate_key: DuplicateKeyDetector::new(node_key),
            progress: Progress::default(),
            host_problems: Vec::new(),
            periodic_problems: Vec::new(),
            check_at: now,
            warn_at: now + WARNING_INTERVAL,
        }
    }

    pub fn set_host_problem(&mut self, problem: Problem, is_present: bool) {
        self.host_problems
            .retain(|other| *other != problem || is_present);
        if is_present && !self.host_problems.contains(&problem) {
            self.host_problems.push(problem);
        }
    }

    /// Compares `keys` with the chain, and looks for transactions that do not land, if that is due.
    /// `has_pending_before` tells whether a valid transaction has been pending since before a slot.
    pub fn run_periodic_checks(
        &mut self,
        effects: &Effects,
        tip: &AppliedBlock,
        keys: Option<&PoolKeys>,
        has_pending_before: impl FnOnce(Slot) -> bool,
    ) {
        let (config, now) = (&self.config, effects.now);
        if now < self.check_at || !effects.readiness.may_report_chain() {
            return;
        }
        self.check_at = now + CHECK_INTERVAL;
        let slot = config.get_slot(now);
        self.periodic_problems = keys.map_or_else(Vec::new, |keys| {
            credentials::check_credentials(config, &tip.praos, slot, self.node_key, keys)
        });
        if has_pending_before(config.get_slot(now - STALL_DURATION)) {
            let cause = (self.progress).find_stall_cause(now, config.get_slot_start(tip.slot));
            self.periodic_problems.push(Problem::LandingStalled(cause));
        }
    }

    /// Recomputes `effects.readiness` from the tip's state and the problems that other components
    /// have found. Returns whether it has changed.
    pub fn update_readiness(
        &mut self,
        effects: &mut Effects,
        praos: &PraosState,
        others: impl IntoIterator<Item = Problem>,
    ) -> bool {
        let now = effects.now;
        let others = others.into_iter().map(|problem| match problem {
            Problem::NoPeers(_) => Problem::NoPeers(self.find_isolation_cause(now)),
            problem => problem,
        });
        let problems: Vec<_> = (self.check_version(now, praos).into_iter())
            .chain(self.host_problems.iter().cloned())
            .chain((self.duplicate_key.has_duplicate(now)).then_some(Problem::DuplicateNodeKey))
            .chain(others)
            .chain(self.periodic_problems.iter().cloned())
            .collect();
        let (previous, is_warning_due) = (effects.readiness.problems(), self.warn_at <= now);
        if is_warning_due {
            self.warn_at = now + WARNING_INTERVAL;
        }
        for problem in
            (problems.iter()).filter(|problem| is_warning_due || !previous.contains(problem))
        {
            tracing::warn!(cause = problem.get_cause(), "{problem}");
        }
        if problems == previous {
            return false;
        }
        for problem in previous.iter().filter(|old| !problems.contains(old)) {
            tracing::info!(cause = problem.get_cause(), "a problem has ended");
        }
        effects.readiness = Readiness::new(problems);
        effects.notify(Notification::ReadinessChanged(effects.readiness.clone()));
        true
    }

    pub fn collect_metrics(&self, readiness: &Readiness, metrics: &mut Vec<Metric>) {
        metrics.extend(readiness.list_metrics());
        metrics.extend(list_metrics! {
            /// Whether the node connects only to its relays
            behind_relays: self.is_behind_relays.into(),
        });
    }

    fn find_isolation_cause(&self, now: Timestamp) -> IsolationCause {
        if self.duplicate_key.has_duplicate(now) || self.duplicate_key.has_reached_duplicate() {
            IsolationCause::DuplicateNodeKey
        } else if self.host_problems.contains(&Problem::IncompatiblePeer) {
            IsolationCause::PeersIncompatible
        } else if self.is_behind_relays {
            IsolationCause::RelaysUnreachable
        } else {
            IsolationCause::PeersUnreachable
        }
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
