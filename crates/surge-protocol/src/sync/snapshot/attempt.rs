//! Authenticates one snapshot, and the blocks that lead to it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use surge_consensus::{
    AppliedBlock, BlockHash, BlockLink, ChainConfig, Checkpoint, CheckpointCertificate, Height,
    Timestamp,
};
use surge_core::{ChainPoint, ConfirmedBlock, JobPriority, SnapshotImport, UnlinkedHistory, cost};
use surge_crypto::Hash32;

use crate::{
    Effects, Job,
    chain::Chain,
    diffusion::Diffusion,
    finality::Finality,
    sync::{
        SyncJobResult,
        committees::CommitteeSync,
        links::{LinkDownload, LinkError, LinkJobResult, LinkVerifier, Pace},
        server::LINK_BYTES,
    },
};

/// From a recent confirmed block, a node fetches links in the background if they would take longer.
const MAX_LINK_TIME: Duration = Duration::from_secs(4);
/// Each link postpones the deadline by this multiple of its transfer time. One peer may serve them all.
const LINK_TIME_FACTOR: u64 = 6;
const LINK_PACE: Pace = Pace {
    batch_count: 8,
    request_interval: Duration::ZERO,
    priority: JobPriority::Committed,
};

/// Why an attempt ends.
pub(super) enum Failure {
    /// The peers that vouched for the snapshot have lied.
    Invalid(String),
    /// No peer is proved faulty.
    Abandoned(String),
    /// The finalized chain has this block at the height of another, required one.
    Conflict(ChainPoint),
}

/// The result of an attempt.
pub(crate) struct Import {
    pub snapshot: Arc<SnapshotImport>,
    /// Finalizes the snapshot, unless the node has stored a certificate that does.
    pub certificate: Option<CheckpointCertificate>,
    pub unlinked: Option<UnlinkedHistory>,
}

#[derive(Debug)]
pub(super) struct Attempt {
    pub target: ChainPoint,
    pub start_time: Timestamp,
    /// The deadline before any part has arrived.
    deadline: Timestamp,
    /// Bounds the size of the new outputs, if the node has the bodies up to `target`.
    max_output_bytes: u64,
    /// Present if the node has not verified the headers up to `target`.
    pub certificate: Option<CheckpointCertificate>,
    /// The state hash of `target`, once a quorum has vouched for it.
    state_hash: Option<Hash32>,
    /// Present once the snapshot is authentic and final.
    pub linking: Option<Linking>,
    /// The newest executed ancestor of `target`, with the state hash that a quorum has vouched for.
    pub proved_ancestor: Option<Checkpoint>,
}

#[derive(Debug)]
pub(super) struct Linking {
    pub download: LinkDownload,
    /// The confirmed block when the download began.
    base: ConfirmedBlock,
    /// The hash and the state hash that the links have at each height of an executed or required block.
    linked_blocks: BTreeMap<Height, (BlockHash, Hash32)>,
}

impl Attempt {
    pub fn start(
        effects: &mut Effects,
        chain: &Chain,
        target: ChainPoint,
        certificate: Option<CheckpointCertificate>,
        timeout: Duration,
        max_output_bytes: u64,
    ) -> Self {
        effects.spawn(create_proof_job(chain.view().tip().height));
        let now = effects.now;
        Self {
            target,
            start_time: now,
            deadline: now + timeout,
            max_output_bytes,
            state_hash: certificate
                .as_ref()
                .and_then(|certificate| certificate.link.source.state_hash),
            certificate,
            linking: None,
            proved_ancestor: None,
        }
    }

    /// The timeout assumes small outputs. So each part postpones the deadline by twice its link time,
    /// which keeps a download that uses half of the link.
    pub fn compute_deadline(&self, effects: &Effects, diffusion: &Diffusion) -> Timestamp {
        let link_count = (self.linking.as_ref()).map_or(0, |linking| {
            self.target.height - linking.download.get_linked_height()
        });
        self.deadline
            + 2 * diffusion.get_snapshot_transfer_time(self.max_output_bytes)
            + (effects.limits.base)
                .compute_transfer_time(link_count * LINK_BYTES * LINK_TIME_FACTOR)
    }

    /// Returns the height of the target while no checkpoint has vouched for its state hash.
    pub fn get_unproved_height(&self) -> Option<Height> {
        self.state_hash.is_none().then_some(self.target.height)
    }

    /// Lets the chain report a stored certificate that refutes one of its executed blocks.
    pub fn handle_stored_proof(&mut self, chain: &Chain, source: Checkpoint) {
        if (chain.view().get_block(source.height)).is_some_and(|block| {
            block.hash == source.block
                && source
                    .state_hash
                    .is_some_and(|hash| hash != block.state_hash)
        }) {
            self.proved_ancestor = Some(source);
        }
    }

    pub fn handle_link_result(
        &mut self,
        effects: &mut Effects,
        chain: &Chain,
        id: u64,
        result: &LinkJobResult,
    ) {
        if let Some(linking) = &mut self.linking {
            let links = linking.download.handle_job_result(effects, id, result);
            linking.record_links(chain, links);
        }
    }

    /// Returns the import of `snapshot` once checkpoints vouch for it, its ancestors are linked and the
    /// executed ones are confirmed.
    pub fn verify_snapshot(
        &mut self,
        effects: &mut Effects,
        config: &ChainConfig,
        (chain, finality, committees): (&Chain, &Finality, &CommitteeSync),
        snapshot: Arc<AppliedBlock>,
    ) -> Result<Option<Import>, Failure> {
        self.state_hash = (self.state_hash).or_else(|| self.find_state_hash(chain, finality));
        let (actual, Some(expected)) = (snapshot.state_hash, self.state_hash) else {
            return Ok(None);
        };
        if actual != expected {
            return Err(Failure::Invalid(format!(
                "its state hash is {actual}; expected {expected}"
            )));
        }
        let target_link =
            BlockLink::from_block(&snapshot).expect("the snapshot has the target's header");
        let mut finalized = chain.iter_ancestry(&finality.finalized().block);
        if self.linking.is_none()
            && (self.certificate.is_some()
                || finalized.any(|header| header.hash() == snapshot.hash))
        {
            self.linking = Some(self.start_linking(
                effects,
                chain,
                committees,
                &snapshot,
                target_link.clone(),
            )?);
        }
        let Some(linking) = &mut self.linking else {
            return Ok(None);
        };
        if !linking.advance_download(effects, chain)? {
            return Ok(None);
        }
        let LinkVerifier {
            last_link,
            header_verifier,
        } = &linking.download.verifier;
        if let Some(verifier) = header_verifier {
            (committees.check_ages(effects.now, snapshot.slot, &last_link.header, verifier))
                .map_err(Failure::Abandoned)?;
        }
        let view = chain.view();
        if !view.unconfirmed.is_empty() {
            self.proved_ancestor = Some(linking.find_executed_ancestor(chain, finality));
            return Ok(None);
        }
        let base_index = view.confirmed.praos.context().snapshot_index;
        let unlinked = UnlinkedHistory {
            heights: view.confirmed.height + 1..linking.download.get_linked_height(),
            snapshot_indexes: base_index + 1..committees.get_origin_index(),
        };
        Ok(Some(Import {
            snapshot: Arc::new(SnapshotImport {
                base: view.confirmed.clone(),
                links: vec![target_link],
                target: snapshot,
                slot: config.get_slot(effects.now),
            }),
            certificate: self.certificate.clone(),
            unlinked: (self.certificate.is_some()
                && unlinked.heights.start <= unlinked.heights.end)
                .then_some(unlinked)
                .filter(|unlinked| {
                    !unlinked.heights.is_empty() || !unlinked.snapshot_indexes.is_empty()
                }),
        }))
    }

    /// Links down to the origin of the committees if its headers need verification or are few, and
    /// always to a trusted checkpoint.
    fn start_linking(
        &self,
        effects: &mut Effects,
        chain: &Chain,
        committees: &CommitteeSync,
        snapshot: &AppliedBlock,
        last_link: BlockLink,
    ) -> Result<Linking, Failure> {
        let confirmed = &chain.view().confirmed;
        let header_verifier = match &self.certificate {
            Some(certificate) => (committees.create_header_verifier(
                effects.now,
                confirmed,
                snapshot,
                &certificate.link,
            ))
            .map_err(Failure::Invalid)?,
            None => None,
        };
        let max_link_count = effects.limits.base.count_link_bytes(MAX_LINK_TIME) / LINK_BYTES;
        let is_near =
            self.certificate.is_none() || snapshot.height - confirmed.height <= max_link_count;
        let min_height = match chain.find_trusted_height() {
            Some(height) if committees.has_trusted_origin() => height,
            _ if header_verifier.is_some() || is_near => confirmed.height + 1,
            height => height.unwrap_or(snapshot.height),
        };
        let links = [last_link.clone()];
        let verifier = LinkVerifier {
            last_link,
            header_verifier,
        };
        let mut linking = Linking {
            download: LinkDownload::new(effects, verifier, min_height, LINK_PACE),
            base: (&**confirmed).into(),
            linked_blocks: BTreeMap::new(),
        };
        linking.record_links(chain, &links);
        Ok(linking)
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
}

impl Linking {
    fn record_links(&mut self, chain: &Chain, links: &[BlockLink]) {
        // A job may be executing the child of the tip.
        let max_height = chain.view().tip().height + 1;
        for BlockLink {
            header, outcome, ..
        } in links
        {
            if header.height <= max_height
                || (chain.iter_required_blocks()).any(|point| point.height == header.height)
            {
                (self.linked_blocks).insert(header.height, (header.hash(), outcome.state_hash));
            }
        }
    }

    /// Returns whether all links have arrived. Fails if they contradict what the node knows.
    fn advance_download(&mut self, effects: &mut Effects, chain: &Chain) -> Result<bool, Failure> {
        let download = &mut self.download;
        download.handle_tick(effects, chain);
        let is_complete = download.is_complete();
        let verifier = (download.verifier.header_verifier.as_mut()).filter(|_| is_complete);
        match (download.error.take()).or_else(|| verifier?.finish().err()) {
            Some(LinkError::InvalidChain(reason)) => return Err(Failure::Invalid(reason)),
            Some(error) => return Err(Failure::Abandoned(error.to_string())),
            None if !is_complete => return Ok(false),
            None => {}
        }
        let find_conflict = |expected: ChainPoint| {
            let &(hash, _) = self.linked_blocks.get(&expected.height)?;
            (hash != expected.hash).then_some(ChainPoint { hash, ..expected })
        };
        if let Some(block) = chain.iter_required_blocks().find_map(find_conflict) {
            return Err(Failure::Conflict(block));
        }
        let conflict = find_conflict((&*chain.view().confirmed).into());
        let (last_link, base_height) = (
            &download.verifier.last_link,
            self.base.header.as_ref().map_or(0, |header| header.height),
        );
        let lacks_base =
            last_link.header.height == base_height + 1 && !self.base.is_parent_of(last_link);
        match conflict
            .map(|point| point.height)
            .or(lacks_base.then_some(base_height))
        {
            Some(height) => Err(Failure::Abandoned(format!(
                "its chain has another block or state at height {height}"
            ))),
            None => Ok(true),
        }
    }

    /// Returns the newest executed block that the links contain, or else the confirmed one.
    fn find_executed_ancestor(&self, chain: &Chain, finality: &Finality) -> Checkpoint {
        let (view, round) = (chain.view(), finality.finalized().round);
        let linked = view.unconfirmed.iter().rev().find_map(|block| {
            let &(_, state_hash) =
                (self.linked_blocks.get(&block.height)).filter(|(hash, _)| *hash == block.hash)?;
            Some(Checkpoint {
                state_hash: Some(state_hash),
                ..Checkpoint::from_block(block, round)
            })
        });
        linked.unwrap_or(Checkpoint::from_block(&view.confirmed, round))
    }
}

/// Reads the stored proof of the highest block up to `max_height`. If that refutes an executed block,
/// as after a restart of a diverged node, the attempt ends before the download.
fn create_proof_job(max_height: Height) -> Job {
    Job::new(
        "read_finality_proof",
        JobPriority::History,
        cost::READ_RECORD,
        move |context| {
            // After a read error, the links reveal the same mismatch.
            let proof = context.store.get_finality_proof(max_height).ok().flatten();
            SyncJobResult::StoredProofRead(proof.map(|proof| proof.link.source))
        },
    )
}
