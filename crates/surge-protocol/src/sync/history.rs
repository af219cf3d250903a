//! Fetches, with spare capacity, the links and the epoch proofs that a start from a checkpoint went without.

use std::{sync::Arc, time::Duration};

use surge_consensus::{BlockLink, ChainConfig, Height, Timestamp};
use surge_core::{
    ConfirmedBlock, JobPriority, PeerId, Problem, Record, UnlinkedHistory, WriteTicket, cost,
};

use super::links::{LinkDownload, LinkJobResult, LinkVerifier, Pace};
use super::proof_download::{ProofDownload, ReceivedProof};
use super::{SyncJobResult, message::MAX_LINK_COUNT, server::LINK_BYTES};
use crate::{Effects, Job, chain::Chain};

/// Links take one in this many bytes of the downlink.
const LINK_SHARE_DIVISOR: u32 = 8;
const READ_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The result of a job of [`HistorySync`].
#[derive(Clone, Debug)]
pub enum HistoryJobResult {
    /// The blocks before and after the unlinked heights.
    BoundsRead(Option<Box<(ConfirmedBlock, BlockLink)>>),
    /// Whether the confirmed chain has the block of this peer's proof.
    ProofCompared(PeerId, Box<ReceivedProof>, bool),
}

#[derive(Debug)]
pub(crate) struct HistorySync {
    /// Oldest first.
    unlinked: Vec<UnlinkedHistory>,
    /// The download of the first element, and the block that its last link must extend.
    pub(super) links: Option<(LinkDownload, ConfirmedBlock)>,
    pub(super) proofs: ProofDownload,
    /// The last write that a job must see.
    ticket: WriteTicket,
    is_reading: bool,
    next_read_time: Timestamp,
    has_conflict: bool,
}

impl HistorySync {
    pub(super) fn new(config: Arc<ChainConfig>, unlinked: Vec<UnlinkedHistory>) -> Self {
        Self {
            unlinked,
            links: None,
            proofs: ProofDownload::new(config),
            ticket: WriteTicket::default(),
            is_reading: false,
            next_read_time: Timestamp::default(),
            has_conflict: false,
        }
    }

    /// Returns the record that must be written together with the import that leaves `history`.
    pub fn add_import(&mut self, history: Option<UnlinkedHistory>) -> Record {
        self.unlinked.extend(history);
        Record::UnlinkedHistory(self.unlinked.clone())
    }

    /// Returns the first height whose transactions the store cannot index yet.
    pub fn get_first_height(&self) -> Option<Height> {
        Some(self.unlinked.first()?.heights.start)
    }

    /// Counts the blocks without a link.
    pub fn count_blocks(&self) -> u64 {
        (self
            .unlinked
            .iter()
            .map(|history| history.heights.end - history.heights.start))
        .sum()
    }

    /// Reports that the snapshot does not descend from the state that the node had confirmed before.
    pub fn find_problem(&self) -> Option<Problem> {
        self.has_conflict.then_some(Problem::StateHashMismatch)
    }

    pub(super) fn handle_tick(&mut self, effects: &mut Effects, chain: &Chain) {
        let Some(history) = (self.unlinked.first())
            .filter(|history| history.heights.end <= chain.view().confirmed.height)
        else {
            return;
        };
        if self.is_reading || self.has_conflict || effects.now < self.next_read_time {
            return;
        }
        if let Some((download, _)) = &mut self.links {
            return download.handle_tick(effects, chain);
        }
        if self.ticket > effects.written_ticket {
            return;
        }
        if !history.heights.is_empty() {
            let (start, end) = (history.heights.start, history.heights.end);
            self.spawn_read(effects, move |store| {
                let read_block = |height| store.get_confirmed_block(height).ok()?;
                let last_link = read_block(end).and_then(|block| block.to_link());
                HistoryJobResult::BoundsRead(read_block(start - 1).zip(last_link).map(Box::new))
            });
        } else if !history.snapshot_indexes.is_empty() {
            let peers = chain.iter_peer_tips().map(|(peer, _)| peer);
            (self.proofs).request_proof(effects, history.snapshot_indexes.start, peers);
        } else {
            self.unlinked.remove(0);
            self.write_progress(effects);
        }
    }

    pub(super) fn handle_link_result(
        &mut self,
        effects: &mut Effects,
        id: u64,
        result: &LinkJobResult,
    ) {
        let Some((download, base)) = &mut self.links else {
            return;
        };
        if download.handle_job_result(effects, id, result).is_empty() {
            return;
        }
        // After a conflict, the range stays unlinked, so that each start finds the conflict again.
        self.has_conflict =
            download.is_complete() && !base.is_parent_of(&download.verifier.last_link);
        if !self.has_conflict {
            self.unlinked[0].heights.end = download.get_linked_height();
        }
        self.links.take_if(|(download, _)| download.is_complete());
        self.write_progress(effects);
    }

    /// A proof is authentic if it finalizes a linked block.
    pub(super) fn handle_proof(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        proof: &ReceivedProof,
    ) {
        let proof = Box::new(proof.clone());
        self.spawn_read(effects, move |store| {
            let checkpoint = proof.epoch.checkpoint;
            let block = store.get_confirmed_block(checkpoint.height).ok().flatten();
            let is_match =
                block.is_some_and(|block| Some(block.state_hash) == checkpoint.state_hash);
            HistoryJobResult::ProofCompared(peer, proof, is_match)
        });
    }

    pub(super) fn handle_job_result(&mut self, effects: &mut Effects, result: HistoryJobResult) {
        self.is_reading = false;
        match result {
            HistoryJobResult::BoundsRead(None) => {
                self.next_read_time = effects.now + READ_RETRY_INTERVAL
            }
            HistoryJobResult::BoundsRead(Some(bounds)) => {
                let (base, last_link) = *bounds;
                let batch_time = effects
                    .limits
                    .base
                    .compute_transfer_time(MAX_LINK_COUNT * LINK_BYTES);
                let pace = Pace {
                    batch_count: 2,
                    request_interval: batch_time * LINK_SHARE_DIVISOR,
                    priority: JobPriority::History,
                };
                let verifier = LinkVerifier {
                    last_link,
                    header_verifier: None,
                };
                self.links = Some((
                    LinkDownload::new(effects, verifier, self.unlinked[0].heights.start, pace),
                    base,
                ));
            }
            HistoryJobResult::ProofCompared(peer, _, false) => {
                self.proofs.avoid_peer(effects, peer)
            }
            HistoryJobResult::ProofCompared(_, proof, true) => {
                proof.write(effects);
                self.unlinked[0].snapshot_indexes.start += 1;
                self.write_progress(effects);
            }
        }
    }

    fn spawn_read(
        &mut self,
        effects: &mut Effects,
        read: impl FnOnce(&dyn surge_core::Store) -> HistoryJobResult + Send + 'static,
    ) {
        self.is_reading = true;
        effects.spawn(Job::new(
            "read_linked_block",
            JobPriority::History,
            cost::READ_RECORD,
            move |context| SyncJobResult::History(read(context.store).into()),
        ));
    }

    fn write_progress(&mut self, effects: &mut Effects) {
        self.ticket = effects.write(vec![Record::UnlinkedHistory(self.unlinked.clone())]);
    }
}
