//! Brings a node that is behind to its peers' tip, and decides what it may sign and answer.
//!
//! [`status`] decides whether its chain is current, and [`readiness`] what its problems permit. A
//! node that would replay for too long uses [`snapshot`] sync instead, and [`backfill`] then fetches
//! the transaction data that it went without.

mod backfill;
mod evidence_age;
mod outcomes;
pub(crate) mod readiness;
mod snapshot;
mod status;

use std::{collections::BTreeMap, sync::Arc};

use minicbor::{CborLen, Decode, Encode};
use surge_consensus::{BlockError, BlockOutcome, ChainConfig, Checkpoint, Height, SnapshotBlock};
use surge_ledger::PoolId;

use self::{
    backfill::Backfill, evidence_age::EvidenceAge, snapshot::SnapshotSync, status::SyncStatus,
};
use crate::{
    ChainPoint, ChainView, ConfirmedBlock, Effects, Metric, NodeSettings, PeerId, PeerInfo,
    Priority, Problem, RecoveredState, VersionedMessage,
    chain::{Chain, ChainMessage},
    clock::Clock,
    finality::Finality,
    token_bucket::TokenBucket,
};

/// A peer message about the blocks that snapshot sync does not execute.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub enum SyncMessage {
    /// Asks for the outcomes of the blocks from `from_height` to `target`. A node whose chain lacks
    /// `target` does not answer.
    #[n(0)]
    GetOutcomes {
        #[n(0)]
        from_height: Height,
        #[n(1)]
        target: ChainPoint,
    },
    /// The outcomes of consecutive blocks that end with `target`.
    #[n(1)]
    Outcomes {
        #[n(0)]
        target: ChainPoint,
        #[n(1)]
        outcomes: Vec<BlockOutcome>,
    },
}

impl VersionedMessage for SyncMessage {}

/// The result of a job of this component.
#[derive(Clone, Debug)]
pub enum SyncJobResult {
    BodiesVerified {
        target: ChainPoint,
        result: Result<Vec<SnapshotBlock>, Box<BlockError>>,
    },
    /// `source` is the highest executed block that a stored certificate finalizes.
    StoredProofRead {
        target: ChainPoint,
        source: Option<Checkpoint>,
    },
    OutcomesRead(PeerId, Option<SyncMessage>),
    BackfillBlockRead(Option<ConfirmedBlock>),
    DamagedBlockRead(Option<ConfirmedBlock>),
}

#[derive(Debug)]
struct Peer {
    is_outbound: bool,
    outcome_allowance: TokenBucket,
}

#[derive(Debug)]
pub(crate) struct Synchronizer {
    peers: BTreeMap<PeerId, Peer>,
    status: SyncStatus,
    evidence_age: EvidenceAge,
    /// Whether any peer since the start has claimed a time at which the genesis is no evidence, or has
    /// forwarded such a claim.
    is_genesis_refuted: bool,
    pub snapshot: SnapshotSync,
    pub backfill: Backfill,
}

impl Synchronizer {
    pub fn new(
        effects: &Effects,
        config: Arc<ChainConfig>,
        settings: &NodeSettings,
        pool_id: Option<PoolId>,
        recovered: &RecoveredState,
        view: Arc<ChainView>,
    ) -> Self {
        Self {
            peers: BTreeMap::new(),
            status: SyncStatus::new(config.clone(), pool_id, effects.now),
            evidence_age: EvidenceAge::new(config.start_time),
            is_genesis_refuted: false,
            snapshot: SnapshotSync::new(config, settings.snapshot_threshold),
            backfill: Backfill::new(view, recovered),
        }
    }

    /// Returns why the node's chain is not current, if so.
    pub fn get_problem(&self) -> Option<Problem> {
        self.status.problem.clone()
    }

    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId, info: &PeerInfo) {
        let state = Peer {
            is_outbound: info.is_outbound,
            outcome_allowance: outcomes::create_allowance(),
        };
        self.peers.insert(peer, state);
        self.forward_refutation(effects, peer);
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
    }

    pub fn handle_message(
        &mut self,
        effects: &mut Effects,
        view: &Arc<ChainView>,
        peer: PeerId,
        message: SyncMessage,
    ) {
        match message {
            SyncMessage::GetOutcomes {
                from_height,
                target,
            } => {
                if let Some(state) = self.peers.get_mut(&peer) {
                    let allowance = &mut state.outcome_allowance;
                    outcomes::serve_outcomes(effects, allowance, view, peer, from_height, target);
                }
            }
            SyncMessage::Outcomes { target, outcomes } => {
                self.snapshot.handle_outcomes(peer, target, outcomes)
            }
        }
    }

    pub fn handle_job_result(&mut self, effects: &mut Effects, result: SyncJobResult) {
        match result {
            SyncJobResult::BodiesVerified { target, result } => {
                self.snapshot.handle_verification(effects, target, result)
            }
            SyncJobResult::StoredProofRead { target, source } => {
                self.snapshot.handle_stored_proof(target, source)
            }
            SyncJobResult::OutcomesRead(peer, Some(reply)) => {
                effects.send(peer, Priority::Committed, reply)
            }
            SyncJobResult::OutcomesRead(_, None) => {}
            SyncJobResult::BackfillBlockRead(block) => self.backfill.handle_stored_block(block),
            SyncJobResult::DamagedBlockRead(block) => self.backfill.start_repair(effects, block),
        }
    }

    /// Returns whether a majority of stake has recently voted for the chain. The first call with new
    /// evidence starts its monotonic age, so it must precede any suspension.
    pub fn check_evidence(
        &mut self,
        effects: &mut Effects,
        finality: &Finality,
        clock: &Clock,
    ) -> bool {
        finality.get_evidence_time().is_some_and(|time| {
            let age =
                (self.evidence_age).measure_age(time, effects.now, clock.get_monotonic_time());
            let lifetime = effects.limits.sync.evidence_lifetime;
            // No pool has signed the genesis, and its stake may not cover any peer. It is recent only
            // by the local clock, so the claim of one peer refutes it.
            let is_genesis = time == self.evidence_age.genesis_time;
            if is_genesis
                && (clock.find_latest_peer_time()).max(finality.find_newest_claimed_time())
                    >= Some(time + lifetime)
            {
                self.refute_genesis(effects);
            }
            age + clock.get_suspected_lag() < lifetime && !(is_genesis && self.is_genesis_refuted)
        })
    }

    /// Stops counting the genesis as evidence, and tells each peer once.
    pub fn refute_genesis(&mut self, effects: &mut Effects) {
        if !std::mem::replace(&mut self.is_genesis_refuted, true) {
            for &peer in self.peers.keys() {
                self.forward_refutation(effects, peer);
            }
        }
    }

    /// Sends nothing once the reports of this node's clock refute the genesis.
    fn forward_refutation(&self, effects: &mut Effects, peer: PeerId) {
        let expiry_time = self.evidence_age.genesis_time + effects.limits.sync.evidence_lifetime;
        if self.is_genesis_refuted && effects.now < expiry_time {
            effects.send(peer, Priority::Control, ChainMessage::GenesisRefuted);
        }
    }

    /// `has_overdue_eb` tells whether an old certified EB awaits validation.
    pub fn update_status(
        &mut self,
        effects: &mut Effects,
        chain: &Chain,
        finality: &Finality,
        clock: &Clock,
        has_overdue_eb: bool,
    ) {
        let has_evidence = self.check_evidence(effects, finality, clock);
        self.status.update_problem(
            effects,
            &self.peers,
            chain,
            finality,
            has_evidence,
            has_overdue_eb,
        );
    }

    /// Distrusts everything that the node learned before it was suspended.
    pub fn handle_resume(&mut self, effects: &Effects) {
        self.status.handle_resume(effects.now);
    }

    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        self.snapshot.collect_metrics(metrics);
        self.backfill.collect_metrics(metrics);
    }
}
