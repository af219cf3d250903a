//! Starts the drafts of one slot: checks leadership, plans the content and spawns the selection.

use std::sync::Arc;

use rand::Rng;
use surge_consensus::{
    BlockBody, BlockHash, ChainRule, EpochContext, HeaderDraft, PoolKeys, Timestamp,
    evaluate_leadership,
};
use surge_core::{JobId, JobPriority, cost};
use surge_ledger::Slot;

use super::{Draft, Producer, ProductionJobResult, Sources, draft::Drafter};
use crate::{Effects, Job};

/// Size of the smallest common transaction, for estimating the time to fill a body.
const SMALL_TRANSACTION_BYTES: u64 = 200;
/// The priority of a job that selects an EB, and its most transactions, which the mempool limits.
const EB_SELECTION: (JobPriority, usize) = (JobPriority::Committed, usize::MAX);

/// The block or follow-up of one slot, until it is signed.
#[derive(Debug)]
pub(super) struct Task {
    /// The adopted tip on which the task started.
    pub parent_hash: BlockHash,
    pub start_time: Timestamp,
    /// The best draft so far. The task of a block always has one.
    pub draft: Option<Draft>,
    pub running_job_count: usize,
    /// Whether the parent is not executed, so that no job has started.
    pub lacks_parent_state: bool,
    /// Whether `draft` is the complete result of an earlier task, so that no job is worth a delay.
    pub is_redraft: bool,
    /// Cancelled when the task ends.
    pub job_ids: Vec<JobId>,
}

impl Task {
    fn new(effects: &Effects, sources: Sources) -> Self {
        let parent_hash = sources.chain.get_adopted_point().hash;
        Self {
            parent_hash,
            start_time: effects.now,
            draft: None,
            running_job_count: 0,
            lacks_parent_state: !sources.chain.is_tip_executed(),
            is_redraft: false,
            job_ids: Vec::new(),
        }
    }

    /// Spawns a selection of at most `max_count` transactions.
    fn spawn_job(
        &mut self,
        effects: &mut Effects,
        drafter: Drafter,
        (priority, max_count): (JobPriority, usize),
        create_draft: impl FnOnce(&Drafter) -> Option<Draft> + Send + 'static,
    ) {
        let count = drafter.mempool.estimate_transaction_count();
        let cost = cost::SELECT_TRANSACTION * count.min(max_count) as u32;
        let cost = cost.min(drafter.max_selection_cost);
        let (parent_hash, task_start_time) = (self.parent_hash, self.start_time);
        self.running_job_count += 1;
        self.job_ids
            .push(effects.spawn(Job::new("draft", priority, cost, move |_| {
                ProductionJobResult {
                    slot: drafter.slot,
                    task_start_time,
                    parent_hash,
                    draft: create_draft(&drafter).map(Box::new),
                }
            })));
    }
}

impl Producer {
    /// Returns `None` if the pool does not lead `slot` on the adopted chain, or if the tip's gap
    /// covers that slot. The latter is checked again until `deadline`.
    pub(super) fn start_block(
        &mut self,
        effects: &mut Effects,
        sources: Sources,
        keys: &PoolKeys,
        slot: Slot,
        deadline: Timestamp,
    ) -> Option<Task> {
        let Sources {
            chain, endorsement, ..
        } = sources;
        let parent = chain.get_adopted_header();
        if parent.is_some_and(|parent| parent.slot >= slot) {
            return None;
        }
        let praos = chain.get_adopted_praos_state();
        let context = praos.get_epoch_context(&self.config, slot)?;
        let mut leader_proof =
            evaluate_leadership(&self.config, &context, &keys.pool_id, &keys.vrf, slot)?;
        if slot < praos.get_min_child_slot(&self.config.get_timing(&context.parameters)) {
            self.blocked_slots.insert(slot, deadline);
            return None;
        }
        if self.needs_unique_blocks {
            leader_proof.randomize_proof(&context, &keys.vrf, slot, effects.rng.random());
        }
        let mut task = Task::new(effects, sources);
        if let Some(parent) = parent.filter(|_| task.lacks_parent_state) {
            let header = HeaderDraft {
                slot,
                height: parent.height + 1,
                parent_hash: parent.hash(),
                parent_state_hash: None,
                next_validators_hash: praos.get_header_validators_hash(&self.config, slot),
                eb_tip: endorsement.find_newest_announcement(parent),
                proposal: None,
            };
            task.draft = Some(Draft::Block {
                header,
                body: BlockBody::default(),
                body_bundles: Vec::new(),
                leader_proof,
                data: None,
            });
            return Some(task);
        }

        let plan = endorsement.plan_block(effects.now, &context.parameters, slot);
        let body_count = (context.parameters.max_body_bytes / SMALL_TRANSACTION_BYTES) as usize;
        let drafter = self.create_drafter(effects, sources, context, slot, deadline);
        task.draft = Some(drafter.draft_commits(&plan, leader_proof.clone()));
        if plan.body.is_none() {
            return Some(task);
        }
        let is_due = plan.announcement.as_ref().is_some_and(|plan| plan.is_due);
        let stages = [(false, (JobPriority::Block, body_count))]
            .into_iter()
            .chain((is_due && !self.announces_early).then_some((true, EB_SELECTION)));
        for (may_announce, selection) in stages {
            let (plan, leader_proof) = (plan.clone(), leader_proof.clone());
            task.spawn_job(effects, drafter.clone(), selection, move |drafter| {
                Some(drafter.draft_block(plan, leader_proof, may_announce))
            });
        }
        Some(task)
    }

    /// Drafts the block again if it could now commit more EBs. The finished draft of `task` stays
    /// the fallback. One with an EB is kept, because that selection takes too long.
    pub(super) fn redraft_block(
        &mut self,
        effects: &mut Effects,
        sources: Sources,
        keys: &PoolKeys,
        slot: Slot,
        task: Task,
        deadline: Timestamp,
    ) -> Task {
        if let Some(Draft::Block {
            body, data: None, ..
        }) = &task.draft
            && task.running_job_count == 0
            && !task.lacks_parent_state
            && sources.endorsement.count_commits(effects.now, slot) > body.commits().len()
            && let Some(mut next) = self.start_block(effects, sources, keys, slot, deadline)
        {
            if next.running_job_count > 0 {
                (next.draft, next.is_redraft) = (task.draft, true);
            }
            return next;
        }
        task
    }

    /// Returns `None` if no follow-up is due at `slot`.
    pub(super) fn start_follow_up(
        &self,
        effects: &mut Effects,
        sources: Sources,
        keys: &PoolKeys,
        slot: Slot,
    ) -> Option<Task> {
        let (mut task, announcer) = (
            Task::new(effects, sources),
            sources.endorsement.get_announcer(),
        );
        // The plan would omit an announcement that is not on disk yet.
        if self.config.chain_rule != ChainRule::Pipelined
            || announcer.header.as_ref()?.issuer() != keys.pool_id
            || task.lacks_parent_state
            || !self.unwritten.is_empty()
            || !self.tasks.is_empty()
        {
            return None;
        }
        let context = announcer.praos.context().clone();
        let interval_slots = self.config.get_follow_up_slots(&context.parameters);
        let age_slots = slot.checked_sub(announcer.slot)?;
        let index = u16::try_from(age_slots / interval_slots).ok()?;
        if index == 0 || !age_slots.is_multiple_of(interval_slots) {
            return None;
        }
        let plan =
            sources
                .endorsement
                .plan_follow_up(effects.now, &context.parameters, slot, index)?;
        let deadline = self.get_follow_up_deadline(effects, slot);
        let drafter = self.create_drafter(effects, sources, context, slot, deadline);
        let anchor = announcer.anchors().last()?.clone();
        let ledger = sources.chain.view().build_endorser_ledger(announcer);
        task.spawn_job(effects, drafter, EB_SELECTION, move |drafter| {
            drafter.draft_follow_up(anchor, &ledger, plan, index)
        });
        Some(task)
    }

    fn create_drafter(
        &self,
        effects: &Effects,
        sources: Sources,
        context: Arc<EpochContext>,
        slot: Slot,
        deadline: Timestamp,
    ) -> Drafter {
        // Hashing the result takes the last third. A slow producer announces a smaller EB instead of none.
        let selection_time = deadline.duration_since(effects.now) * 2 / 3;
        Drafter {
            config: self.config.clone(),
            context,
            tip: sources.chain.view().tip().clone(),
            slot,
            mempool: sources.mempool.get_snapshot(),
            max_transaction_bytes: sources.chain.get_max_transaction_bytes(effects),
            max_selection_cost: selection_time.div_f64(effects.jobs.get_slowdown()),
        }
    }
}
