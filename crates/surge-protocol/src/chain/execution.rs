//! Execution: fetches the EBs that checked blocks commit, and applies the blocks in order.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use surge_consensus::{
    AdoptedBlock, Announcement, AnnouncementId, AppliedBlock, ChainConfig, EbInput, Height,
    Timestamp, ValidatedEb, execute_block,
};
use surge_core::{JobPriority, Priority, Record, RecoveredState, cost};
use surge_ledger::PoolId;

use super::{Chain, ChainEvent, ChainJobResult, adoption::Candidate};
use crate::{
    Effects, Job,
    diffusion::{Diffusion, EbDemand, EbStatus},
    endorsement::Endorsement,
};

/// EBs are fetched before their certificates are verified only under this many verified headers.
const MIN_PREFETCH_DEPTH: Height = 3;
/// Most prefetched EBs that have not arrived. With more, a peer evicts the manifests that it has
/// offered before their turn.
const MAX_MISSING_EB_COUNT: usize = 48;

#[derive(Debug)]
pub(super) struct Execution {
    /// The EBs that the node had committed before it stopped, and has not applied again.
    stored_ebs: BTreeMap<AnnouncementId, Arc<ValidatedEb>>,
    /// Whether one of those may stem from a write set. Another fork can commit it at any height.
    may_lack_stored_bundles: bool,
    pub void_block_counts: BTreeMap<PoolId, u64>,
}

impl Execution {
    pub fn new(recovered: &RecoveredState) -> Self {
        Self {
            stored_ebs: recovered.committed_ebs.clone(),
            may_lack_stored_bundles: !recovered.backfill_heights.is_empty(),
            void_block_counts: BTreeMap::new(),
        }
    }

    /// Returns the result of an earlier validation, and whether the node may lack its bundles.
    fn find_validated(
        &self,
        endorsement: &Endorsement,
        announcement: &Announcement,
    ) -> Option<(EbInput, bool)> {
        let id = announcement.id();
        let (eb, lacks_bundles) = match endorsement.get_validated(announcement) {
            Some(eb) => (eb, endorsement.lacks_bundles(&id)),
            None => (self.stored_ebs.get(&id)?, self.may_lack_stored_bundles),
        };
        Some((EbInput::Validated(eb.clone()), lacks_bundles))
    }
}

impl Chain {
    /// Returns whether the adopted tip is the tip of the view.
    pub fn is_tip_executed(&self) -> bool {
        self.view().tip().hash == self.get_adopted_point().hash
    }

    /// Returns the age of the oldest adopted block that is not executed.
    pub fn get_execution_lag(&self, now: Timestamp) -> Duration {
        let oldest = self.tree.iter_unexecuted(&self.adopted_tip).last();
        oldest.map_or(Duration::ZERO, |block| {
            now.duration_since(self.config.get_slot_start(block.header.slot))
        })
    }

    /// Spawns the execution of each block that is ready. Returns the EBs that the others need.
    pub(super) fn advance_execution(
        &mut self,
        effects: &mut Effects,
        diffusion: &Diffusion,
        endorsement: &Endorsement,
        candidates: &[Candidate],
    ) -> Vec<EbDemand> {
        let (mut demand, mut demanded_bytes, mut missing_count) = (Vec::new(), 0, 0);
        // By candidate: the last committed EB of its nearest executed ancestor.
        let mut committed_ebs = BTreeMap::new();
        for Candidate { header, depth } in candidates {
            let hash = header.hash();
            let parent = self.tree.get_applied(&header.parent_hash).cloned();
            let committed = match &parent {
                Some(parent) => parent.last_committed_eb,
                None => committed_ebs.get(&header.parent_hash).copied(),
            };
            committed_ebs.extend(committed.map(|eb| (hash, eb)));
            let block = self.tree.get_checked(&hash).cloned();
            let Some(body) = block.as_ref().map(|block| block.body.clone()).or_else(|| {
                diffusion
                    .get_body(&hash)
                    .filter(|_| *depth >= MIN_PREFETCH_DEPTH)
            }) else {
                continue;
            };
            let is_out_of_order = block.as_ref().is_some_and(|block| match parent {
                Some(_) => block.check_commit_order(committed).is_err(),
                None => committed.is_some_and(|eb| block.has_stale_commit(eb)),
            });
            let commits = if is_out_of_order { &[] } else { body.commits() };
            let ready = parent.zip(block);
            let mut inputs = Vec::new();
            for commit in commits {
                if let Some(input) = self
                    .execution
                    .find_validated(endorsement, &commit.announcement)
                {
                    inputs.push(input);
                    continue;
                }
                let eb = commit.announcement.proposal.eb;
                demanded_bytes += diffusion.estimate_download_bytes(&eb);
                if ready.is_none()
                    && (demanded_bytes > effects.limits.chain.max_prefetch_bytes
                        || missing_count >= MAX_MISSING_EB_COUNT)
                {
                    continue;
                }
                let priority = self.select_priority(effects, header, Priority::Committed);
                demand.push(EbDemand {
                    eb,
                    slot: header.slot,
                    priority,
                });
                if let Some(job) = endorsement.find_validation_job(&commit.announcement) {
                    effects.jobs.raise_priority(job, JobPriority::Committed);
                    continue;
                }
                match diffusion.get_endorser_block(&eb) {
                    EbStatus::Complete { data, .. } => inputs.push((EbInput::Data(data), false)),
                    EbStatus::WriteSet(write_set) => {
                        inputs.push((EbInput::WriteSet(write_set), true))
                    }
                    EbStatus::Invalid(reason) => self.invalidate_block(hash, &reason),
                    EbStatus::Missing => missing_count += 1,
                }
            }
            if let Some((parent, block)) = ready
                && inputs.len() == commits.len()
                && self.busy_blocks.insert(hash)
            {
                if inputs.iter().any(|(_, lacks_bundles)| *lacks_bundles) {
                    self.events
                        .push_back(ChainEvent::BundlesPostponed(header.height));
                }
                let inputs = inputs.into_iter().map(|(input, _)| input).collect();
                effects.spawn(create_execution_job(
                    self.config.clone(),
                    parent,
                    block,
                    inputs,
                ));
            }
        }
        demand
    }

    pub(super) fn insert_applied(&mut self, effects: &mut Effects, block: Arc<AppliedBlock>) {
        if !self.tree.insert_applied(block.clone()) {
            return;
        }
        if let (Some(void), Some(header)) = (&block.void_body, &block.header) {
            let pool = header.issuer();
            tracing::warn!(hash = %block.hash, %pool, reason = void.reason, "a block has a void body");
            *self.execution.void_block_counts.entry(pool).or_default() += 1;
        }
        effects.write(Record::list_for_applied_block(&block));
        if let Some(committed) = block.last_committed_eb {
            self.execution
                .stored_ebs
                .retain(|_, eb| eb.scope.1 > committed.slot);
        }
        self.header_sync.resume_restore(&mut self.tree);
        self.select_chain(effects);
    }
}

fn create_execution_job(
    config: Arc<ChainConfig>,
    parent: Arc<AppliedBlock>,
    block: AdoptedBlock,
    inputs: Vec<EbInput>,
) -> Job {
    let hash = block.header.hash();
    let cost = inputs.iter().map(estimate_input_cost).sum::<Duration>()
        + (cost::VERIFY_TRANSACTION + cost::APPLY_TRANSACTION)
            * block.body.transactions().len() as u32;
    // A peer may have sent an invalid write set, so the result depends on its bytes.
    let write_sets = inputs.iter().filter_map(|input| match input {
        EbInput::WriteSet(write_set) => Some(write_set.digest_segments().0),
        _ => None,
    });
    let write_set_digests: Vec<u8> = write_sets.flatten().collect();
    // Validating whole EBs on the block worker would delay the adoption of later blocks. On a
    // shared worker, each block of a lagging node would wait behind the verification of new bundles.
    let is_validated = inputs
        .iter()
        .all(|input| matches!(input, EbInput::Validated(_)));
    let priority = if is_validated || !config.is_execution_deferred(&block.context.parameters) {
        JobPriority::Block
    } else {
        JobPriority::Committed
    };
    Job::new("apply_block", priority, cost, move |_| {
        let result = execute_block(&config, &parent, &block, &inputs).map_err(Box::new);
        ChainJobResult::BlockApplied { hash, result }
    })
    .with_key(&[hash.as_ref(), &write_set_digests])
}

fn estimate_input_cost(input: &EbInput) -> Duration {
    match input {
        EbInput::Validated(eb) => {
            (cost::COMMIT_TRANSACTION + cost::HASH_POSITIONS)
                * eb.diff.transaction_ids().len() as u32
        }
        EbInput::WriteSet(write_set) => {
            cost::APPLY_WRITES * write_set.manifest.count_transactions() as u32
        }
        EbInput::Data(data) => Duration::from_nanos(data.estimate_application_work()),
    }
}
