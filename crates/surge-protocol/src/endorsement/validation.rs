//! Validates each EB once, on its anchor's state plus its ancestors, and tracks later conflicts.

use std::{mem, sync::Arc, time::Duration};

use surge_consensus::{
    Announcement, AnnouncementId, ChainRule, EbData, EbError, EbWriteSet, Header, ValidatedEb,
    validate_endorser_block,
};
use surge_core::{ChainView, JobId, JobPriority, Priority, cost};
use surge_ledger::{Coin, LedgerState};

use super::{
    Endorsement, EndorsementEvent,
    echo::EchoState,
    graph::{PendingEb, Validation},
    voting::{Abstention, VoteState, check_content},
};
use crate::{
    Effects, Job, Notification,
    diffusion::{Diffusion, EbDemand, EbStatus},
};

/// The result of a job of this component.
#[derive(Clone, Debug)]
pub enum EndorsementJobResult {
    /// The verdict on an EB.
    Validated {
        id: AnnouncementId,
        result: Result<Arc<ValidatedEb>, Box<EbError>>,
    },
    /// The verdict on the certificate in the `replaces` of announcement `id`.
    ReplacementVerified {
        id: AnnouncementId,
        /// `None` if the certificate is invalid.
        signer_stake: Option<Coin>,
    },
}

impl Endorsement {
    /// Starts the validation of every EB that is ready, and lists the EBs whose data is needed.
    pub(super) fn start_validations(
        &mut self,
        effects: &mut Effects,
        diffusion: &Diffusion,
        is_tip_executed: bool,
    ) -> Vec<EbDemand> {
        let mut demand = Vec::new();
        let mut started = Vec::new();
        for entry in self.graph.entries.values() {
            let Some(ancestors) = self.collect_needed_ancestors(effects, entry) else {
                if effects.jobs.cancel_job(entry.validation_job) {
                    started.push((entry.id, Validation::Waiting, None, entry.validation_job));
                    self.events.push_back(EndorsementEvent::ValidationEnded);
                }
                continue;
            };
            let eb = entry.announcement.proposal.eb;
            let priority = if entry.certificate.is_some() {
                Priority::Certified
            } else if entry.has_missed_quorum(effects.now) || !self.live_branch.contains(&entry.id)
            {
                Priority::Unreferenced
            } else {
                Priority::Uncertified
            };
            demand.push(EbDemand {
                eb,
                slot: entry.slot,
                priority,
            });
            let job_priority = match priority {
                Priority::Certified => JobPriority::Certified,
                _ => JobPriority::Uncertified,
            };
            effects
                .jobs
                .raise_priority(entry.validation_job, job_priority);
            // Only a withheld certificate can still commit such an EB, and execution then validates it.
            let is_deferred = effects.jobs.is_cpu_scarce() && entry.has_missed_quorum(effects.now);
            // The unexecuted blocks may commit this EB, and their execution then applies it.
            if !is_tip_executed
                || is_deferred
                || !matches!(entry.validation, Validation::Waiting)
                || entry.is_verifying_replacement
            {
                continue;
            }
            let build_ledger = || self.build_base_ledger(entry, &ancestors);
            let (job, data, ticket) = match diffusion.get_endorser_block(&eb) {
                EbStatus::Complete { data, ticket } => {
                    let create_job =
                        |ledger| self.create_validation_job(entry, ledger, data.clone());
                    (build_ledger().map(create_job), Some(data), Some(ticket))
                }
                // Another announcement with the same manifest may be the certified one.
                EbStatus::WriteSet(write_set) if entry.certificate.is_some() => {
                    let create_job = |ledger| create_write_set_job(entry, ledger, write_set);
                    (build_ledger().map(create_job), None, None)
                }
                EbStatus::WriteSet(_) | EbStatus::Missing => continue,
                EbStatus::Invalid(reason) => {
                    tracing::warn!(id = %entry.id, reason, "rejected an invalid EB");
                    self.invalid_count += 1;
                    started.push((
                        entry.id,
                        Validation::Invalid,
                        entry.data_ticket,
                        entry.validation_job,
                    ));
                    self.is_dirty = true;
                    continue;
                }
            };
            if let Some(job) = job {
                let job_id = effects.spawn(job);
                effects.jobs.raise_priority(job_id, job_priority);
                let view = self.view.clone();
                started.push((entry.id, Validation::Running { data, view }, ticket, job_id));
            }
        }
        for (id, validation, ticket, job_id) in started {
            if let Some(entry) = self.graph.entries.get_mut(&id) {
                (entry.validation, entry.data_ticket) = (validation, ticket);
                entry.validation_job = job_id;
                // The vote would otherwise wait for the next periodic commit.
                if entry.echo != EchoState::Disabled
                    && entry.vote == VoteState::Undecided
                    && ticket.is_some_and(|ticket| ticket > effects.written_ticket)
                    && !effects.jobs.is_cpu_scarce()
                {
                    effects.write_urgently(Vec::new());
                }
            }
        }
        for entry in self.graph.entries.values_mut() {
            let eb = &entry.announcement.proposal.eb;
            entry.is_speculative = diffusion.is_speculative(effects, eb);
            // An EB that a block has voided may still give reuse credit.
            entry.manifest = (diffusion.get_manifest(eb).cloned())
                .or((entry.manifest.take()).filter(|_| !entry.has_missed_quorum(effects.now)));
            if self.live_branch.contains(&entry.id)
                && let Some(peer) = entry.upstream.take()
            {
                (self.events).push_back(EndorsementEvent::ManifestNeeded(peer, *eb));
            }
        }
        demand.sort_by_key(|item| (item.priority, item.slot));
        demand
    }

    /// Returns the job that is validating exactly this announcement.
    pub fn find_validation_job(&self, announcement: &Announcement) -> Option<JobId> {
        let entry = self.graph.entries.get(&announcement.id())?;
        (entry.announcement == *announcement
            && matches!(entry.validation, Validation::Running { .. }))
        .then_some(entry.validation_job)
    }

    pub fn handle_job_result(&mut self, effects: &mut Effects, result: EndorsementJobResult) {
        match result {
            EndorsementJobResult::Validated { id, result } => {
                self.finish_validation(effects, id, result)
            }
            EndorsementJobResult::ReplacementVerified { id, signer_stake } => {
                self.adopt_replacement_certificate(effects, id, signer_stake)
            }
        }
    }

    fn finish_validation(
        &mut self,
        effects: &mut Effects,
        id: AnnouncementId,
        result: Result<Arc<ValidatedEb>, Box<EbError>>,
    ) {
        self.events.push_back(EndorsementEvent::ValidationEnded);
        let entry = self.graph.entries.get_mut(&id);
        let Some(entry) =
            entry.filter(|entry| matches!(entry.validation, Validation::Running { .. }))
        else {
            return;
        };
        self.is_dirty = true;
        let running = mem::replace(&mut entry.validation, Validation::Invalid);
        match (result, running) {
            // A block that was both selected and confirmed while the job ran is in neither view.
            (Ok(_), Validation::Running { view, .. })
                if !view.contains_block(&self.view.confirmed) =>
            {
                entry.validation = Validation::Waiting;
            }
            (Ok(eb), Validation::Running { data, view }) => {
                let transaction_count = eb.diff.transaction_ids().len();
                entry.validation = Validation::Valid(eb);
                (entry.validation_delay).get_or_insert(effects.now.duration_since(entry.time));
                // Blocks that were confirmed while the job ran appear only in the older view.
                entry.conflicting_block = find_conflicting_block(entry, &view);
                update_conflict(entry, &self.view);
                let content_result =
                    (data.as_deref()).map(|data| check_content(&view, &entry.anchor.header, data));
                if let Some(reason) = self.charge_budgets(id, data.as_deref()) {
                    self.graph
                        .entries
                        .entry(id)
                        .and_modify(|entry| entry.exceeds_budget = true);
                    self.record_decision(id, Some(reason));
                }
                if let Some(Err(reason)) = content_result {
                    self.record_decision(id, Some(reason));
                }
                effects.notify(Notification::EbValidated {
                    id,
                    transaction_count,
                });
            }
            (Err(ref error), _) if let Some(segment) = error.get_mismatched_segment() => {
                entry.validation = Validation::Waiting;
                self.events
                    .push_back(EndorsementEvent::SegmentMismatch(segment.clone()));
            }
            // On a state after its anchor's, a valid EB fails if a confirmed block conflicts with it.
            (_, Validation::Running { view, .. })
                if view.confirmed.height > entry.anchor.header.height => {}
            (result, _) => {
                tracing::warn!(%id, error = ?result.err(), "rejected an invalid EB");
                self.invalid_count += 1;
            }
        }
    }

    /// Returns the uncommitted ancestors of `entry`, if its data is worth the bandwidth: it has or
    /// may have a certificate, and its whole branch can be validated and committed.
    fn collect_needed_ancestors(
        &self,
        effects: &Effects,
        entry: &PendingEb,
    ) -> Option<Vec<&PendingEb>> {
        // Evidence that a node has this early reaches every voter before it may vote.
        let header_deadline = entry.time + entry.wait_rule.get_min_age() / 3;
        let detection_time = self.equivocations.get_detection_time(&entry.anchor.header);
        // Its producer may withhold the certificate until a block commits it.
        let may_be_certified = entry.was_votable && entry.validated().is_none();
        let may_earn_votes = (may_be_certified || self.live_branch.contains(&entry.id))
            && (entry.echo == EchoState::Certified
                || detection_time.is_none_or(|time| time > header_deadline));
        if entry.certificate.is_none() && !may_earn_votes {
            return None;
        }
        let tip = self.view.tip();
        let mut branch = self.graph.collect_branch(tip, Some(entry.id)).ok()?;
        let is_usable = |other: &&PendingEb| {
            other.is_viable(&self.config, tip, effects.now)
                && (other.validated().is_some()
                    || other.was_votable
                    || !other.has_missed_quorum(effects.now))
        };
        (branch.iter().all(is_usable) && branch.pop()?.id == entry.id).then_some(branch)
    }

    /// Returns the anchor's ledger state after all ancestors, or `None` if one is not validated.
    fn build_base_ledger(
        &self,
        entry: &PendingEb,
        ancestors: &[&PendingEb],
    ) -> Option<LedgerState> {
        // An anchor below the confirmed block is too old to vote on. Its EB is validated only to
        // be built on or committed, and for that any later state of the chain serves.
        let base = self
            .view
            .get_block(entry.anchor.header.height)
            .unwrap_or(&self.view.confirmed);
        (ancestors.iter()).try_fold(self.view.build_endorser_ledger(base), |ledger, ancestor| {
            Some(ledger.assume_diff(&ancestor.validated()?.diff))
        })
    }

    fn create_validation_job(
        &self,
        entry: &PendingEb,
        ledger: LedgerState,
        data: Arc<EbData>,
    ) -> Job {
        let (config, context) = (self.config.clone(), entry.anchor.context.clone());
        let (id, slot, proposal) = (entry.id, entry.slot, entry.announcement.proposal.clone());
        let base_height = entry.anchor.header.height.max(self.view.confirmed.height);
        let cost = Duration::from_nanos(data.estimate_application_work());
        Job::new("validate_eb", JobPriority::Uncertified, cost, move |_| {
            let result = proposal
                .check_valid_until(&context.parameters, &data)
                .and_then(|()| {
                    validate_endorser_block(&config, &context, &ledger, slot, &proposal.eb, &data)
                });
            EndorsementJobResult::Validated {
                id,
                result: result.map_err(Box::new),
            }
        })
        .with_key(&[id.as_ref(), &base_height.to_le_bytes()])
    }

    /// Charges a validated EB to the budgets. Returns the one that it exceeds, if any.
    /// Without `data`, the EB is certified and counts only toward the burst limit of later ones.
    fn charge_budgets(&mut self, id: AnnouncementId, data: Option<&EbData>) -> Option<Abstention> {
        let (config, entry) = (&self.config, self.graph.entries.get(&id)?);
        let parent_id = entry.announcement.parent;
        let parent_state = self.get_budget_state(parent_id);
        let manifest = &entry.validated()?.manifest;
        let paid = self.graph.collect_paid_bundles(entry, manifest);
        if parent_state.is_none() && parent_id.is_some()
            || data.is_some_and(|data| !entry.is_within_budget(config, data, parent_state, &paid))
        {
            return Some(Abstention::OverBranchBudget);
        }
        if config.chain_rule == ChainRule::Cip164 {
            return None;
        }
        let (parameters, slot) = (&entry.anchor.context.parameters, entry.slot);
        let parent = parent_id.and_then(|id| self.graph.entries.get(&id));
        let queue = parent
            .map(|parent| parent.link_queue.clone())
            .unwrap_or_default();
        let is_paid = |hash: &_| paid.contains(hash);
        let queue = self
            .traffic
            .extend_queue(config, parameters, queue, slot, manifest, is_paid);
        // A late announcement that nobody votes for must not delay other branches.
        let is_ignored = entry.vote != VoteState::Undecided && entry.certificate.is_none();
        let abstention =
            if queue.compute_backlog(config, parameters, slot) > parameters.budget_burst_bytes {
                Some(Abstention::OverBurstLimit)
            } else if is_ignored || self.traffic.try_charge(config, parameters, slot, manifest) {
                None
            } else {
                Some(Abstention::OverTrafficBudget)
            };
        self.graph.entries.get_mut(&id)?.link_queue = queue;
        abstention
    }
}

fn create_write_set_job(entry: &PendingEb, ledger: LedgerState, write_set: Arc<EbWriteSet>) -> Job {
    let (id, reference) = (entry.id, entry.announcement.proposal.eb);
    let scope = (reference, entry.slot, entry.anchor.context.epoch);
    let cost = cost::APPLY_WRITES * write_set.manifest.count_transactions() as u32;
    Job::new(
        "apply_write_set",
        JobPriority::Uncertified,
        cost,
        move |_| {
            let result = write_set.apply_to(&ledger, scope);
            EndorsementJobResult::Validated {
                id,
                result: result.map(|(_, eb)| eb).map_err(Box::new),
            }
        },
    )
}

/// Brings `entry.conflicting_block` up to date with `view`. Returns whether a conflict is new.
pub(super) fn update_conflict(entry: &mut PendingEb, view: &ChainView) -> bool {
    let is_on_chain = |header: &Header| view.tip().get_anchor(&header.hash()).is_some();
    if entry.conflicting_block.as_ref().is_some_and(is_on_chain) {
        return false;
    }
    entry.conflicting_block = find_conflicting_block(entry, view);
    entry.conflicting_block.is_some()
}

fn find_conflicting_block(entry: &PendingEb, view: &ChainView) -> Option<Header> {
    let diff = &entry.validated()?.diff;
    let mut later_blocks = view.unconfirmed.iter().filter(|block| {
        let is_committed = block
            .last_committed_eb
            .is_some_and(|eb| eb.id == entry.id || eb.slot > entry.slot);
        block.height > entry.anchor.header.height && !is_committed
    });
    later_blocks
        .find(|block| diff.is_invalidated_by(&block.body_diff))?
        .header
        .clone()
}
