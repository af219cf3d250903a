//! Authenticates one snapshot, and the blocks that lead to it.

use std::{sync::Arc, time::Duration};

use rand::seq::IteratorRandom;
use surge_consensus::{
    AppliedBlock, BlockOutcome, ChainConfig, Checkpoint, Header, Height, SnapshotBlock, Timestamp,
    verify_snapshot_blocks,
};
use surge_crypto::Hash32;

use crate::{
    ChainPoint, Effects, Job, JobPriority, PeerId, Priority, SnapshotImport,
    chain::Chain,
    cost,
    diffusion::Diffusion,
    finality::Finality,
    sync::{SyncJobResult, SyncMessage},
};

#[derive(Debug)]
pub(super) struct Attempt {
    pub target: ChainPoint,
    pub start_time: Timestamp,
    /// The deadline before any part has arrived.
    deadline: Timestamp,
    /// Size of the EBs up to `target`, which bounds that of their outputs.
    referenced_bytes: u64,
    /// An executed ancestor of `target`, with the state hash that a quorum has vouched for.
    pub proved_ancestor: Option<Checkpoint>,
    /// The confirmed block at `start_time`.
    base: Arc<AppliedBlock>,
    /// The headers after `base`, up to `target`.
    headers: Vec<Header>,
    /// Those blocks of `headers` that were not executed at `start_time`. Empty until their
    /// certificates are verified.
    blocks: Vec<SnapshotBlock>,
    /// The state hash of `target`, once a quorum has vouched for it.
    state_hash: Option<Hash32>,
    asked_peers: Vec<PeerId>,
    next_request_time: Timestamp,
    /// The unverified outcomes of `headers`, and their sender.
    reply: Option<(PeerId, Vec<BlockOutcome>)>,
    /// The verified outcomes of `headers`.
    outcomes: Option<Vec<BlockOutcome>>,
}

impl Attempt {
    /// Spawns the verification of the bodies up to `target`. Returns `None` while one is missing.
    pub fn start(
        effects: &mut Effects,
        config: &Arc<ChainConfig>,
        chain: &Chain,
        diffusion: &Diffusion,
        target: ChainPoint,
        timeout: Duration,
    ) -> Option<Self> {
        let (base, headers) = chain.split_ancestry(&target.hash)?;
        let get_block = |hash| Some((chain.get_anchor(&hash)?, diffusion.get_body(&hash)?));
        let blocks = headers.iter().map(Header::hash).map(get_block);
        let blocks: Vec<_> = blocks.collect::<Option<_>>()?;
        let commits = blocks.iter().flat_map(|(_, body)| body.commits());
        let cost = cost::VERIFY_CERTIFICATE * commits.clone().count() as u32;
        let sizes = commits.map(|commit| commit.announcement.proposal.eb.referenced_bytes());
        let referenced_bytes = sizes.sum();
        let (config, parent) = (config.clone(), base.clone());
        let job = Job::new(
            "verify_skipped_blocks",
            JobPriority::Block,
            cost,
            move |_| {
                let result = verify_snapshot_blocks(&config, &parent, blocks).map_err(Box::new);
                SyncJobResult::BodiesVerified { target, result }
            },
        );
        effects.spawn(job.with_key(&[base.hash.as_ref(), target.hash.as_ref()]));
        effects.spawn(create_proof_job(target, base.height));
        let mut headers = Vec::from_iter(chain.iter_ancestry(&target.hash).cloned());
        headers.reverse();
        Some(Self {
            target,
            start_time: effects.now,
            deadline: effects.now + timeout,
            referenced_bytes,
            proved_ancestor: None,
            base: chain.view().confirmed.clone(),
            headers,
            blocks: Vec::new(),
            state_hash: None,
            asked_peers: Vec::new(),
            next_request_time: effects.now,
            reply: None,
            outcomes: None,
        })
    }

    /// The timeout assumes small outputs. So each part postpones the deadline by twice its link time,
    /// which keeps a download that uses half of the link.
    pub fn compute_deadline(&self, diffusion: &Diffusion) -> Timestamp {
        self.deadline + 2 * diffusion.get_snapshot_transfer_time(self.referenced_bytes / 2)
    }

    pub fn set_blocks(&mut self, blocks: Vec<SnapshotBlock>) {
        self.blocks = blocks;
    }

    /// Returns the height of the target while no checkpoint has vouched for its state hash.
    pub fn get_unproved_height(&self) -> Option<Height> {
        self.state_hash.is_none().then_some(self.target.height)
    }

    pub fn handle_outcomes(&mut self, peer: PeerId, outcomes: Vec<BlockOutcome>) {
        // A reply of another length may answer the request of an earlier attempt.
        if self.asked_peers.contains(&peer) && outcomes.len() == self.headers.len() {
            self.reply.get_or_insert((peer, outcomes));
        }
    }

    /// Returns the import of `snapshot` once checkpoints vouch for it and all executed blocks are
    /// confirmed. Fails if they vouch for another state.
    pub fn verify_snapshot(
        &mut self,
        effects: &mut Effects,
        config: &ChainConfig,
        chain: &Chain,
        finality: &Finality,
        snapshot: Arc<AppliedBlock>,
    ) -> Result<Option<Arc<SnapshotImport>>, String> {
        self.state_hash = self
            .state_hash
            .or_else(|| self.find_state_hash(chain, finality));
        let (actual, Some(expected)) = (snapshot.state_hash, self.state_hash) else {
            return Ok(None);
        };
        if actual != expected {
            return Err(format!("its state hash is {actual}; expected {expected}"));
        }
        let mut finalized = chain.iter_ancestry(&finality.finalized().block);
        if !finalized.any(|header| header.hash() == snapshot.hash) || self.blocks.is_empty() {
            return Ok(None);
        }
        if self.outcomes.is_none() {
            self.outcomes = self.find_outcomes(effects, chain, &snapshot);
        }
        let Some(outcomes) = &self.outcomes else {
            return Ok(None);
        };
        let (view, tip) = (chain.view(), chain.view().tip());
        if !view.unconfirmed.is_empty() {
            let mut blocks = self.headers.iter().zip(outcomes);
            let tip_entry = blocks.find(|(header, _)| header.hash() == tip.hash);
            self.proved_ancestor = tip_entry.map(|(_, outcome)| Checkpoint {
                state_hash: Some(outcome.state_hash),
                ..Checkpoint::from_block(tip, finality.finalized().round)
            });
            return Ok(None);
        }
        // A block that was being executed when the attempt began is confirmed by now.
        let outcomes = &outcomes[outcomes.len() - self.blocks.len()..];
        let blocks = self.blocks.drain(..).zip(outcomes.iter().copied());
        Ok(Some(Arc::new(SnapshotImport {
            base_committed_eb: view.confirmed.last_committed_eb,
            blocks: Vec::from_iter(
                blocks.filter(|(block, _)| block.header.height > view.confirmed.height),
            ),
            target: snapshot,
            slot: config.get_slot(effects.now),
        })))
    }

    /// Under protocol version 1, the hash is in the next header, which the voters have verified.
    fn find_state_hash(&self, chain: &Chain, finality: &Finality) -> Option<Hash32> {
        finality.find_state_hash(self.target.hash).or_else(|| {
            let mut justified = chain.iter_ancestry(&finality.justified().block);
            justified
                .find(|header| header.parent_hash == self.target.hash)?
                .parent_state_hash
        })
    }

    /// Reads the outcomes from the headers, or else gets them from a peer and checks them against
    /// the authentic `snapshot`.
    fn find_outcomes(
        &mut self,
        effects: &mut Effects,
        chain: &Chain,
        snapshot: &AppliedBlock,
    ) -> Option<Vec<BlockOutcome>> {
        let headers = self.headers.iter();
        let stated = headers.clone().skip(1).map(|child| {
            Some(BlockOutcome {
                state_hash: child.parent_state_hash?,
                is_void: false,
                applied_commit_count: None,
            })
        });
        if let Some(outcomes) = stated.chain([Some(snapshot.get_outcome())]).collect() {
            return Some(outcomes);
        }
        if let Some((peer, outcomes)) = self.reply.take() {
            if snapshot.verify_history(&self.base, headers.zip(outcomes.iter().copied())) {
                return Some(outcomes);
            }
            effects.report_violation(
                peer,
                "sent block outcomes that contradict a finalized state",
            );
        }
        let sources = (chain.iter_peer_tips()).filter(|(_, tip)| tip.height >= self.target.height);
        if self.next_request_time <= effects.now
            && let Some((peer, _)) = sources.choose(&mut effects.rng)
        {
            self.next_request_time = effects.now + effects.request_timeout / 2;
            self.asked_peers.push(peer);
            let (from_height, target) = (self.base.height + 1, self.target);
            effects.send(
                peer,
                Priority::Control,
                SyncMessage::GetOutcomes {
                    from_height,
                    target,
                },
            );
        }
        None
    }
}

/// Reads the stored proof of the highest block up to `max_height`. If that refutes an executed block,
/// as after a restart of a diverged node, the attempt ends before the download.
fn create_proof_job(target: ChainPoint, max_height: Height) -> Job {
    Job::new(
        "read_finality_proof",
        JobPriority::History,
        cost::READ_RECORD,
        move |context| {
            // After a read error, the outcomes reveal the same mismatch.
            let proof = context.store.get_finality_proof(max_height).ok().flatten();
            let source = proof.map(|proof| proof.link.source);
            SyncJobResult::StoredProofRead {
                target,
                source: source.filter(|source| source.state_hash.is_some()),
            }
        },
    )
}
