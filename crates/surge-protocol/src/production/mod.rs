//! Block production: leader election, drafting, signing, and release once the signature is on disk.
//!
//! A block never waits for selection or execution. Its task starts with a draft that needs neither,
//! jobs replace that with a body and then with an EB too, and the best one is signed at the deadline.

mod draft;
mod task;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use surge_consensus::{
    BlockBody, BlockHash, Bundle, ChainConfig, EbData, FollowUp, Header, Height, PoolKeys,
    Timestamp, Timing,
};
use surge_crypto::codec;
use surge_ledger::Slot;

pub use self::draft::Draft;
use surge_core::{Metric, Record, SignedKind, WriteTicket, list_metrics};
use surge_mempool::Mempool;

use self::task::Task;
use crate::{Effects, chain::Chain, endorsement::Endorsement};

/// A draft for a slot, or `None` if a follow-up would be empty.
#[derive(Clone, Debug)]
pub struct ProductionJobResult {
    slot: Slot,
    parent_hash: BlockHash,
    /// Tells the result of a replaced task from that of its successor.
    task_start_time: Timestamp,
    pub draft: Option<Box<Draft>>,
}

/// A signed message that is on disk and may be sent.
#[derive(Debug)]
pub(crate) enum SignedMessage {
    Block {
        header: Header,
        body: BlockBody,
        body_bundles: Vec<Bundle>,
        data: Option<Arc<EbData>>,
        /// Whether the body is empty because the parent was not executed.
        lacks_parent_state: bool,
    },
    FollowUp {
        follow_up: FollowUp,
        slot: Slot,
        data: Arc<EbData>,
    },
}

/// The components that a draft reads.
#[derive(Clone, Copy)]
pub(crate) struct Sources<'a> {
    pub chain: &'a Chain,
    pub endorsement: &'a Endorsement,
    pub mempool: &'a Mempool,
}

#[derive(Debug)]
pub(crate) struct Producer {
    config: Arc<ChainConfig>,
    /// Every slot up to this one has been considered, or began before the node started.
    checked_slot: Slot,
    /// The newest slot for which this process has drafted a follow-up, or an earlier one may have.
    follow_up_slot: Slot,
    peer_clock_lead: Duration,
    own_clock_lead: Duration,
    /// Whether so many voters' clocks are ahead that a punctual announcement may miss its quorum, or
    /// the CPU is too slow to select an EB within a block's deadline.
    /// The pool then announces only in follow-ups, and sends them half of L_hdr before their slots.
    announces_early: bool,
    /// Whether each block must differ from any that an earlier process forged for its slot.
    pub needs_unique_blocks: bool,
    /// Each with the time at which a follow-up is due, or a block is signed with an incomplete draft.
    tasks: BTreeMap<Slot, (Task, Timestamp)>,
    /// The slots that the pool leads within the gap after the tip, each with its deadline. An earlier
    /// sibling may replace that tip until then.
    blocked_slots: BTreeMap<Slot, Timestamp>,
    /// The height of the last signed block, and until when the next one waits for its adoption.
    last_block: (Height, Timestamp),
    unwritten: VecDeque<(WriteTicket, SignedMessage)>,
    forged_count: u64,
    lost_slot_count: u64,
    gap_skipped_count: u64,
    lag_empty_count: u64,
    late_draft_count: u64,
    max_draft_duration: Duration,
}

impl Producer {
    /// Creates a producer that signs for no slot that began at or before `signing_floor`.
    pub fn new(config: Arc<ChainConfig>, timing: &Timing, signing_floor: Timestamp) -> Self {
        Self {
            checked_slot: config.get_slot(signing_floor),
            follow_up_slot: config.get_slot(signing_floor + get_announcement_margin(timing)),
            blocked_slots: BTreeMap::new(),
            gap_skipped_count: 0,
            announces_early: false,
            needs_unique_blocks: false,
            peer_clock_lead: Duration::ZERO,
            own_clock_lead: Duration::ZERO,
            config,
            tasks: BTreeMap::new(),
            last_block: Default::default(),
            unwritten: VecDeque::new(),
            forged_count: 0,
            lost_slot_count: 0,
            lag_empty_count: 0,
            late_draft_count: 0,
            max_draft_duration: Duration::ZERO,
        }
    }

    /// Records how far the clocks of a significant share of the peers are ahead, and how far the
    /// node's clock is ahead of those.
    pub fn set_clock_leads(&mut self, peer_lead: Duration, own_lead: Duration) {
        (self.peer_clock_lead, self.own_clock_lead) = (peer_lead, own_lead);
    }

    /// Starts a task if the pool leads an upcoming slot or a follow-up of its block is due, and
    /// signs the drafts that are due.
    pub fn handle_tick(&mut self, effects: &mut Effects, sources: Sources, keys: &mut PoolKeys) {
        let (limits, current_slot) = (effects.limits.chain, self.config.get_slot(effects.now));
        let parameters = &sources.chain.get_adopted_praos_state().context().parameters;
        let timing = self.config.get_timing(parameters);
        self.announces_early = self.config.is_execution_deferred(parameters)
            && (self.peer_clock_lead > get_announcement_margin(&timing) * 4 / 5
                || effects.jobs.is_cpu_scarce() && self.own_clock_lead < limits.draft_lead);
        let horizon = effects.now + limits.draft_lead;
        // A block that is later than Δ would only cause a fork.
        self.checked_slot = self
            .checked_slot
            .max(current_slot.saturating_sub(timing.delta_slots));
        for (slot, deadline) in mem::take(&mut self.blocked_slots) {
            if effects.now > deadline {
                self.gap_skipped_count += 1;
                continue;
            }
            let task = self.start_block(effects, sources, keys, slot, deadline);
            self.tasks.extend(task.map(|task| (slot, (task, deadline))));
        }
        while self.checked_slot < self.config.get_slot(horizon) {
            self.checked_slot += 1;
            let (slot, deadline) = (self.checked_slot, horizon + limits.draft_timeout);
            let task = self.start_block(effects, sources, keys, slot, deadline);
            self.tasks.extend(task.map(|task| (slot, (task, deadline))));
        }
        let lead = get_announcement_margin(&timing) * self.announces_early.into();
        // Where the equivocation wait counts from the receipt, a finished draft does not wait for its slot.
        let draft_lead = limits.draft_lead * self.config.is_wait_from_receipt(parameters).into();
        // A clock that is ahead already sends early, and voters abstain beyond L_hdr.
        let signing_lead = (draft_lead.saturating_sub(self.own_clock_lead))
            .clamp(lead, get_announcement_margin(&timing));
        // Each tick tries a slot again, so a follow-up leaves as soon as its parent is validated.
        let first_slot = (self.config.get_slot(effects.now + lead)).max(self.follow_up_slot + 1);
        for slot in first_slot..=self.config.get_slot(horizon + lead) {
            // An early signature would evolve the KES key past the period of the slots before it.
            let is_same_period =
                self.config.get_kes_period(slot) == self.config.get_kes_period(current_slot);
            let due_time = self.config.get_slot_start(slot) - signing_lead * is_same_period.into();
            if let Some(task) = self.start_follow_up(effects, sources, keys, slot) {
                self.tasks.insert(slot, (task, due_time));
                self.follow_up_slot = slot;
            }
        }
        self.advance_tasks(effects, sources, keys);
    }

    /// Returns whether a block, or the follow-ups of the adopted tip, need the view on that tip.
    pub fn needs_parent_state(&self, chain: &Chain, keys: &PoolKeys) -> bool {
        self.tasks.values().any(|(task, _)| task.lacks_parent_state)
            || (chain.get_adopted_header()).is_some_and(|tip| tip.issuer() == keys.pool_id)
    }

    pub fn handle_job_result(
        &mut self,
        effects: &mut Effects,
        sources: Sources,
        keys: &mut PoolKeys,
        result: ProductionJobResult,
    ) {
        if let Some((task, _)) = self.tasks.get_mut(&result.slot)
            && task.parent_hash == result.parent_hash
            && task.start_time == result.task_start_time
            && task.running_job_count > 0
        {
            task.running_job_count -= 1;
            // Jobs may finish in any order.
            if !matches!(task.draft, Some(Draft::Block { data: Some(_), .. })) {
                task.draft = result.draft.map(|draft| *draft);
            }
            let duration = effects.now.duration_since(task.start_time);
            self.max_draft_duration = self.max_draft_duration.max(duration);
            self.advance_tasks(effects, sources, keys);
        }
    }

    fn advance_tasks(&mut self, effects: &mut Effects, sources: Sources, keys: &mut PoolKeys) {
        for (slot, (task, deadline)) in mem::take(&mut self.tasks) {
            let job_ids = task.job_ids.clone();
            let remaining = match task.draft {
                Some(Draft::Block { .. }) => {
                    self.advance_block(effects, sources, keys, slot, task, deadline)
                }
                _ => self.advance_follow_up(effects, sources, keys, slot, task, deadline),
            };
            if remaining
                .as_ref()
                .is_none_or(|task| task.job_ids != job_ids)
            {
                for id in job_ids {
                    effects.jobs.cancel_job(id);
                }
            }
            self.tasks
                .extend(remaining.map(|task| (slot, (task, deadline))));
        }
    }

    /// Restarts the task on a new or newly executed tip, and signs its draft once that is due.
    /// Returns the task unless it has ended.
    fn advance_block(
        &mut self,
        effects: &mut Effects,
        sources: Sources,
        keys: &mut PoolKeys,
        slot: Slot,
        mut task: Task,
        deadline: Timestamp,
    ) -> Option<Task> {
        let (now, slot_start) = (effects.now, self.config.get_slot_start(slot));
        let tip = sources.chain.get_adopted_point();
        // A block of this slot or a later one cannot be the parent, so the draft competes with it.
        let is_tip_earlier = sources
            .chain
            .get_adopted_header()
            .is_none_or(|header| header.slot < slot);
        let is_executed = sources.chain.is_tip_executed();
        // A node that was catching up may have confirmed blocks beyond the parent of its draft.
        let is_obsolete = !is_tip_earlier && !sources.chain.contains_block(&task.parent_hash);
        if is_obsolete || now > slot_start + 2 * effects.limits.base.delta {
            self.lost_slot_count += 1;
            return None;
        }
        if is_tip_earlier
            && (task.parent_hash != tip.hash || task.lacks_parent_state && is_executed)
        {
            task = self.start_block(effects, sources, keys, slot, deadline)?;
        }
        if now < slot_start && task.parent_hash == tip.hash {
            task = self.redraft_block(effects, sources, keys, slot, task, deadline);
        }
        let (last_height, adoption_deadline) = self.last_block;
        let awaits_own_block = tip.height < last_height && now < adoption_deadline;
        let is_incomplete = task.running_job_count > 0 && !task.is_redraft;
        let awaits_draft = (task.lacks_parent_state || is_incomplete) && now < deadline;
        if now < slot_start || !effects.readiness.may_sign() || awaits_own_block || awaits_draft {
            return Some(task);
        }
        self.lag_empty_count += u64::from(task.lacks_parent_state);
        self.late_draft_count += u64::from(is_incomplete);
        self.last_block = (
            tip.height + u64::from(is_tip_earlier),
            now + effects.limits.base.delta,
        );
        match self.sign_draft(
            effects,
            keys,
            slot,
            task.draft.take()?,
            task.lacks_parent_state,
        ) {
            true => self.forged_count += 1,
            false => self.lost_slot_count += 1,
        }
        None
    }

    /// Signs the draft from `due_time` on, unless the tip has changed. Returns the task unless it has ended.
    fn advance_follow_up(
        &mut self,
        effects: &mut Effects,
        sources: Sources,
        keys: &mut PoolKeys,
        slot: Slot,
        mut task: Task,
        due_time: Timestamp,
    ) -> Option<Task> {
        if !effects.readiness.may_sign()
            || effects.now > self.get_follow_up_deadline(effects, slot)
            || task.parent_hash != sources.chain.get_adopted_point().hash
        {
            return None;
        }
        if effects.now < due_time || task.running_job_count > 0 {
            return Some(task);
        }
        self.sign_draft(effects, keys, slot, task.draft.take()?, false);
        None
    }

    /// An announcement that reaches the voters late fails, and so do its descendants.
    fn get_follow_up_deadline(&self, effects: &Effects, slot: Slot) -> Timestamp {
        self.config.get_slot_start(slot) + get_announcement_margin(&effects.limits.base.timing)
    }

    /// Signs and stores `draft`. Returns whether the KES key could sign it.
    fn sign_draft(
        &mut self,
        effects: &mut Effects,
        keys: &mut PoolKeys,
        slot: Slot,
        draft: Draft,
        lacks_parent_state: bool,
    ) -> bool {
        let signed = match draft {
            Draft::Block {
                header,
                body,
                body_bundles,
                leader_proof,
                data,
            } => Header::sign(&self.config, header, &body, leader_proof, keys)
                .map(|header| {
                    (
                        SignedKind::Header,
                        header.bytes().clone(),
                        SignedMessage::Block {
                            header,
                            body,
                            body_bundles,
                            data,
                            lacks_parent_state,
                        },
                    )
                })
                .map_err(|error| error.to_string()),
            Draft::FollowUp {
                announcement,
                anchor,
                data,
            } => FollowUp::sign(&self.config, announcement, &anchor, keys)
                .map(|follow_up| {
                    let bytes = Bytes::from(codec::encode(&follow_up));
                    (
                        SignedKind::FollowUp,
                        bytes,
                        SignedMessage::FollowUp {
                            follow_up,
                            slot,
                            data,
                        },
                    )
                })
                .map_err(|error| error.to_string()),
        };
        let log_error =
            |error: &String| tracing::error!(slot, error, "cannot sign with the KES key");
        let Ok((kind, bytes, product)) = signed.inspect_err(log_error) else {
            return false;
        };
        let ticket = effects.write(vec![Record::Signed { kind, slot, bytes }]);
        self.unwritten.push_back((ticket, product));
        true
    }

    pub fn poll_signed_message(&mut self, effects: &Effects) -> Option<SignedMessage> {
        let (_, product) = self
            .unwritten
            .pop_front_if(|(ticket, _)| effects.is_signature_durable(*ticket))?;
        Some(product)
    }

    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let duration_us = self.max_draft_duration.as_micros() as u64;
        metrics.extend(list_metrics! {
            /// Ranking blocks that this pool signed
            forged_blocks_total: self.forged_count,
            /// Slots that this pool led, whether or not it forged
            leader_slots_total: self.forged_count + self.lost_slot_count,
            /// Elections that this pool won within the minimum gap after the tip, which permit no block
            gap_skipped_slots_total: self.gap_skipped_count,
            /// Own blocks that are empty because their parent was not executed
            lag_empty_blocks_total: self.lag_empty_count,
            /// Own blocks that were signed before selection had finished
            late_drafts_total: self.late_draft_count,
            /// Longest selection of a block or follow-up
            max_forge_microseconds: duration_us,
        });
    }
}

/// Returns how early or late a follow-up may be sent. The rest of L_hdr is left for its diffusion.
fn get_announcement_margin(timing: &Timing) -> Duration {
    Duration::from_millis(timing.header_diffusion_ms / 2)
}
