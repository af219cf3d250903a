//! Turns verified headers into applied blocks: demands their data and spawns their validation.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use surge_consensus::{
    AnnouncementId, AppliedBlock, BlockBody, BlockHash, ChainConfig, EbCommit, EbInput, Header,
    Height, ValidatedEb, apply_block, verify_commits,
};

use super::{ChainJobResult, tree::BlockTree};
use crate::{
    Effects, Job, JobClass, Priority, RecoveredState, cost,
    diffusion::{Demand, Diffusion, EbDemand, EbStatus},
    lane::Lane,
};

/// Blocks of one fork whose bodies are fetched ahead of validation.
pub(super) const MAX_PREFETCH_BLOCK_COUNT: usize = 32;
/// EB data that is fetched ahead of validation.
const MAX_PREFETCH_BYTES: u64 = 16_000_000;
/// EBs are fetched before their certificates are verified only under this many verified headers.
const MIN_PREFETCH_DEPTH: Height = 3;
/// Older blocks no longer count toward the diffusion time of the chain.
pub(super) const RECENT_BLOCK_AGE: Duration = Duration::from_secs(6);

/// The unapplied blocks that the node works on.
#[derive(Debug)]
pub(super) struct Adoption {
    config: Arc<ChainConfig>,
    /// Parents before children, and the best fork first.
    candidates: Vec<Header>,
    /// Height of the best header that descends from a candidate.
    target_height: Height,
    /// Blocks with a running job.
    busy_blocks: BTreeSet<BlockHash>,
    /// Candidates whose certificates are valid, so that their EBs are worth fetching.
    certified_blocks: BTreeSet<BlockHash>,
    /// The EBs that the node had committed before it stopped, and has not applied again.
    stored_ebs: BTreeMap<AnnouncementId, Arc<ValidatedEb>>,
    /// Whether one of those may stem from a write set. Another fork can commit it at any height.
    may_lack_stored_bundles: bool,
}

/// What [`Adoption::advance`] found.
#[derive(Debug, Default)]
pub(super) struct AdoptionStep {
    pub demand: Demand,
    pub invalid_blocks: Vec<(BlockHash, String)>,
    /// Heights of the blocks that are being applied without all their bundles.
    pub incomplete_heights: Vec<Height>,
}

impl Adoption {
    pub fn new(config: Arc<ChainConfig>, recovered: &RecoveredState) -> Self {
        Self {
            config,
            stored_ebs: recovered.committed_ebs.clone(),
            may_lack_stored_bundles: !recovered.backfill_heights.is_empty(),
            candidates: Vec::new(),
            target_height: 0,
            busy_blocks: BTreeSet::new(),
            certified_blocks: BTreeSet::new(),
        }
    }

    /// Works toward each of `targets`, which are in order of preference, above `skipped_height`.
    pub fn set_targets(
        &mut self,
        tree: &BlockTree,
        targets: impl Iterator<Item = BlockHash>,
        skipped_height: Height,
    ) {
        self.candidates.clear();
        self.target_height = 0;
        let mut visited = BTreeSet::new();
        for target in targets {
            let unapplied: Vec<_> = tree
                .iter_ancestry(&target)
                .take_while(|header| {
                    header.height > skipped_height
                        && tree.get_applied(&header.hash()).is_none()
                        && visited.insert(header.hash())
                })
                .collect();
            self.target_height = self
                .target_height
                .max(unapplied.first().map_or(0, |header| header.height));
            self.candidates.extend(
                unapplied
                    .into_iter()
                    .rev()
                    .take(MAX_PREFETCH_BLOCK_COUNT)
                    .cloned(),
            );
        }
        self.certified_blocks.retain(|hash| visited.contains(hash));
    }

    pub fn finish_job(&mut self, hash: BlockHash) {
        self.busy_blocks.remove(&hash);
    }

    /// Drops the stored EBs that are no newer than the last one that the chain of `block` commits.
    pub fn release_stored_ebs(&mut self, block: &AppliedBlock) {
        if let Some(committed) = block.last_committed_eb {
            self.stored_ebs.retain(|_, eb| eb.scope.1 > committed.slot);
        }
    }

    pub fn mark_certified(&mut self, hash: BlockHash) {
        self.certified_blocks.insert(hash);
    }

    /// Spawns a job for each candidate that is ready, and lists the data that the candidates need.
    pub fn advance(
        &mut self,
        effects: &mut Effects,
        tree: &BlockTree,
        diffusion: &Diffusion,
        lane: &Lane,
    ) -> AdoptionStep {
        let mut step = AdoptionStep::default();
        let mut demanded_bytes = 0;
        for header in &self.candidates {
            let hash = header.hash();
            let age = effects
                .now
                .duration_since(self.config.get_slot_start(header.slot));
            // A busy peer would starve requests at a lower priority, however old the block is.
            let select_priority = |priority| {
                if age <= RECENT_BLOCK_AGE {
                    priority
                } else {
                    Priority::Certified
                }
            };
            step.demand
                .bodies
                .push((header.clone(), select_priority(Priority::Block)));
            let Some(body) = diffusion.get_body(&hash) else {
                continue;
            };
            // Diffusion checks only the chunk hashes, which do not fix the declared size.
            let (actual, expected) = (header.body_bytes, body.size());
            if actual != expected {
                let reason = format!("body_bytes is {actual}; expected {expected}");
                step.invalid_blocks.push((hash, reason));
                continue;
            }

            let is_certified = self.certified_blocks.contains(&hash);
            let is_buried = header.height + MIN_PREFETCH_DEPTH <= self.target_height;
            let (mut inputs, mut lacks_bundles) = (Vec::new(), false);
            for commit in body.commits() {
                let eb = commit.announcement.proposal.eb;
                if let Some(validated) = lane.get_validated(&commit.announcement) {
                    inputs.push(EbInput::Validated(validated.clone()));
                    lacks_bundles |= lane.lacks_bundles(&commit.announcement.id());
                    continue;
                }
                if let Some(stored) = self.stored_ebs.get(&commit.announcement.id()) {
                    inputs.push(EbInput::Validated(stored.clone()));
                    lacks_bundles |= self.may_lack_stored_bundles;
                    continue;
                }
                demanded_bytes += diffusion.estimate_download_bytes(&eb);
                if is_certified || is_buried && demanded_bytes <= MAX_PREFETCH_BYTES {
                    let priority = select_priority(Priority::Committed);
                    step.demand.endorser_blocks.push(EbDemand {
                        eb,
                        slot: header.slot,
                        priority,
                    });
                    match diffusion.get_endorser_block(&eb) {
                        EbStatus::Complete { data, .. } => inputs.push(EbInput::Data(data)),
                        EbStatus::WriteSet(write_set) => {
                            inputs.push(EbInput::WriteSet(write_set));
                            lacks_bundles = true;
                        }
                        EbStatus::Invalid(reason) => step.invalid_blocks.push((hash, reason)),
                        EbStatus::Missing => {}
                    }
                }
            }

            let Some(parent) = tree.get_applied(&header.parent_hash) else {
                continue;
            };
            let is_complete = inputs.len() == body.commits().len();
            if (is_complete || !is_certified) && self.busy_blocks.insert(hash) {
                if is_complete && lacks_bundles {
                    step.incomplete_heights.push(header.height);
                }
                let block = Block {
                    config: self.config.clone(),
                    parent: parent.clone(),
                    header: header.clone(),
                    body,
                };
                effects.spawn(if is_complete {
                    block.into_apply_job(inputs)
                } else {
                    block.into_commit_job()
                });
            }
        }
        step
    }
}

/// A block and its parent, as a job captures them.
struct Block {
    config: Arc<ChainConfig>,
    parent: Arc<AppliedBlock>,
    header: Header,
    body: BlockBody,
}

impl Block {
    fn into_commit_job(self) -> Job {
        let hash = self.header.hash();
        Job::new(
            "verify_commits",
            JobClass::Block,
            estimate_certificate_cost(self.body.commits()),
            move |_| {
                let result = verify_commits(
                    &self.config,
                    &self.parent,
                    self.header.slot,
                    self.body.commits(),
                );
                ChainJobResult::CommitsVerified {
                    hash,
                    result: result.map(drop).map_err(Box::new),
                }
            },
        )
        .with_key(&[hash.as_ref()])
    }

    fn into_apply_job(self, inputs: Vec<EbInput>) -> Job {
        let hash = self.header.hash();
        let cost = cost::VERIFY_HEADER
            + estimate_certificate_cost(self.body.commits())
            + inputs.iter().map(estimate_input_cost).sum::<Duration>()
            + (cost::VERIFY_TRANSACTION + cost::APPLY_TRANSACTION)
                * self.body.transactions().len() as u32;
        // A peer may have sent a false write set, so the result depends on its bytes.
        let write_sets = inputs.iter().filter_map(|input| match input {
            EbInput::WriteSet(write_set) => Some(write_set.digest_segments().0),
            _ => None,
        });
        let write_set_digests: Vec<u8> = write_sets.flatten().collect();
        Job::new("apply_block", JobClass::Block, cost, move |_| {
            let result = apply_block(
                &self.config,
                &self.parent,
                &self.header,
                &self.body,
                &inputs,
            )
            .map_err(Box::new);
            ChainJobResult::BlockApplied { hash, result }
        })
        .with_key(&[hash.as_ref(), &write_set_digests])
    }
}

fn estimate_certificate_cost(commits: &[EbCommit]) -> Duration {
    cost::VERIFY_CERTIFICATE * commits.len() as u32
}

fn estimate_input_cost(input: &EbInput) -> Duration {
    match input {
        EbInput::Validated(eb) => cost::COMMIT_TRANSACTION * eb.diff.transaction_ids().len() as u32,
        EbInput::WriteSet(write_set) => {
            cost::APPLY_WRITES * write_set.manifest.count_transactions() as u32
        }
        EbInput::Data(data) => cost::APPLY_TRANSACTION * data.manifest.count_transactions() as u32,
    }
}
