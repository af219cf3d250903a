//! Chooses the branch that a producer builds on, and what its next block commits.
//!
//! A producer builds on the branch with the most data, weighted by age. It cuts the branch at the
//! first EB that is invalid, conflicts with the chain or is too old, or that has no certificate and
//! can no longer get one. It re-adopts certified EBs that an earlier block bypassed. It waits for a
//! recent EB that it has not validated, and otherwise bypasses it and announces its transactions
//! again. Voters enforce none of these choices.

#[cfg(test)]
mod tests;

use std::sync::Arc;

use surge_consensus::{
    AnnouncementId, BlockBody, ChainRule, EbCommit, Header, Manifest, Parameters, Replacement,
    Timestamp, ValidatedEb, count_committable,
};
use surge_ledger::{Slot, Work};

use super::{
    Endorsement,
    budget::BudgetState,
    graph::{PendingEb, Validation},
    voting::VoteState,
};

/// Under a gap, EBs are spaced so that about this many await their certificates, until the spacing reaches
/// `polling_spacing`. `journal/equivocating-leaders.md` has the measurements.
const MAX_UNCERTIFIED_EB_COUNT: u32 = 5;

/// Everything that a producer needs from this component to announce an EB.
#[derive(Clone, Debug)]
pub(crate) struct AnnouncementPlan {
    /// The parent of the next announcement.
    pub parent: Option<AnnouncementId>,
    /// Whether `parent` is old enough, or has left a backlog, for another EB to follow.
    pub is_due: bool,
    /// The uncommitted EBs up to `parent`.
    pub pending: Vec<(AnnouncementId, Arc<ValidatedEb>)>,
    /// Level of the branch's token bucket.
    pub budget_level: u64,
    /// The most that the EB may pay, under both token buckets.
    pub available_bytes: u64,
    /// Level of the branch's work bucket, if it has one.
    pub work_level: Option<Work>,
    pub replaces: Option<Replacement>,
    /// Manifests whose bundles the EB need not pay for.
    pub paid_manifests: Vec<Manifest>,
}

/// Everything that a producer needs from this component to forge a block.
#[derive(Clone, Debug)]
pub(crate) struct BlockPlan {
    pub commits: Vec<(EbCommit, Arc<ValidatedEb>)>,
    /// The commits that follow `commits`, although the node has not validated their EBs. Empty if there is a `body`.
    pub unvalidated_commits: Vec<EbCommit>,
    pub eb_tip: Option<AnnouncementId>,
    /// `None` if a certified EB is overdue for its validation. The block then carries no transaction,
    /// because a conflict would void that EB.
    pub body: Option<BodyPlan>,
    /// `None` if an EB up to `eb_tip` is not validated yet.
    pub announcement: Option<AnnouncementPlan>,
}

/// The uncommitted EBs that a block's own transactions must leave committable.
#[derive(Clone, Debug)]
pub(crate) struct BodyPlan {
    pub pending: Vec<(AnnouncementId, Arc<ValidatedEb>)>,
    /// The EBs that follow `pending` and are not validated yet. `None` if the manifest has not arrived.
    pub awaited: Vec<Option<Manifest>>,
    /// Whether the parent's producer will announce further EBs before it adopts the block.
    pub expects_more: bool,
}

impl BlockPlan {
    /// Creates the body that has the commits and no transaction.
    pub fn create_body(&self) -> BlockBody {
        let commits = self.commits.iter().map(|(commit, _)| commit.clone());
        let commits = commits.chain(self.unvalidated_commits.iter().cloned());
        BlockBody::new(commits.collect(), Vec::new())
    }
}

impl Endorsement {
    /// Returns the `eb_tip` of a child of the unexecuted block `parent`, which keeps the branch live.
    pub fn find_newest_announcement(&self, parent: &Header) -> Option<AnnouncementId> {
        let is_skipped = self.config.get_block_timing(self.view.tip()).has_gap()
            && self.equivocations.has_equivocated(parent);
        match is_skipped {
            true => self.find_live_end().id,
            false => self.find_live_end_of(Some(parent)).id,
        }
    }

    /// Plans a child of the tip at `slot`.
    pub fn plan_block(&self, now: Timestamp, parameters: &Parameters, slot: Slot) -> BlockPlan {
        let mut branch = self.select_branch(now, slot);
        let mut awaited = split_off_early_certified(now, &mut branch);
        let mut certified = self.select_commits(parameters, slot, &branch).into_iter();
        let validated = branch.iter().map_while(|entry| entry.validated());
        let commits = Vec::from_iter(
            (validated.zip(certified.by_ref())).map(|(eb, commit)| (commit, eb.clone())),
        );
        if self.config.chain_rule == ChainRule::Cip164 {
            branch.truncate(commits.len());
        }
        awaited.extend(self.select_awaited(now, parameters, slot));
        let announcement = self.plan_announcement(parameters, slot, &branch, commits.len());
        let body = announcement.as_ref().map(|plan| BodyPlan {
            pending: plan.pending.clone(),
            awaited: Vec::from_iter(awaited.iter().map(|entry| entry.manifest.clone())),
            expects_more: self.is_tip_announcing(now, slot),
        });
        tracing::debug!(
            slot,
            pending_count = branch.len() - commits.len(),
            awaited_count = awaited.len(),
            may_carry_transactions = body.is_some(),
            "planned a block"
        );
        BlockPlan {
            eb_tip: (awaited.last().map(|entry| entry.id)).or(self.get_branch_end(&branch)),
            body,
            announcement: announcement
                .filter(|_| awaited.is_empty() && !self.is_tip_announcing(now, slot)),
            commits,
            unvalidated_commits: certified.collect(),
        }
    }

    /// Returns how many EBs a child of the tip at `slot` would commit.
    pub fn count_commits(&self, now: Timestamp, slot: Slot) -> usize {
        let parameters = self.view.tip().praos.get_parameters(&self.config, slot);
        let mut branch = self.select_branch(now, slot);
        split_off_early_certified(now, &mut branch);
        self.select_commits(parameters, slot, &branch).len()
    }

    /// Returns the commits of the certified EBs that are known to apply on the tip: because this node
    /// has validated them, or, under a gap, because a quorum has voted for one that is anchored in the
    /// tip. It does so only if no block has conflicted with that EB or an ancestor.
    fn select_commits(
        &self,
        parameters: &Parameters,
        slot: Slot,
        branch: &[&PendingEb],
    ) -> Vec<EbCommit> {
        let certified = branch.iter().map_while(|entry| {
            Some(EbCommit {
                announcement: entry.announcement.clone(),
                certificate: entry.certificate.clone()?,
            })
        });
        let mut commits = Vec::from_iter(certified);
        let is_vouched_for = self.config.get_timing(parameters).has_gap()
            && (commits.last())
                .is_some_and(|last| last.announcement.anchor == self.view.tip().hash);
        if !is_vouched_for {
            commits.truncate(count_validated(branch));
        }
        let announcements = commits.iter().map(|commit| &commit.announcement);
        commits.truncate(count_committable(
            &self.config,
            self.view.tip(),
            slot,
            announcements,
        ));
        commits.truncate(BlockBody::count_fitting_commits(
            &commits,
            parameters.max_body_bytes,
        ));
        commits
    }

    /// Plans a follow-up of the announcer at `slot`. Returns `None` if none is due, or if its parent is
    /// not validated yet.
    pub fn plan_follow_up(
        &self,
        now: Timestamp,
        parameters: &Parameters,
        slot: Slot,
        index: u16,
    ) -> Option<AnnouncementPlan> {
        let branch = self.select_branch(now, slot);
        let (live_end, announcer) = (self.find_live_end(), self.get_announcer());
        // An equivocator's EB may have been certified before the evidence arrived.
        let parent =
            (branch.last().map(|entry| entry.record)).or(self.view.tip().last_committed_eb);
        let has_later_parent = (parent.and_then(|parent| parent.position))
            .is_some_and(|(height, _)| height > announcer.height);
        if has_later_parent
            || self.may_be_refused(now, announcer.anchors().last()?, slot)
            || self.is_handover_open(now, slot)
            || !self.collect_unvalidated(now, slot, &branch).is_empty()
            || !live_end.accepts_announcement(index, self.get_branch_end(&branch))
        {
            return None;
        }
        self.plan_announcement(parameters, slot, &branch, 0)
            .filter(|plan| plan.is_due)
    }

    /// Returns the unvalidated EBs that a block at `slot` builds on. Such a block has no
    /// announcement, so it waits for an EB only while the lane reaches quorums. It bypasses an EB
    /// that is younger than one follow-up interval if that is the oldest, because its own EB then
    /// replaces it sooner than a follow-up could extend it, or if its manifest is missing, because
    /// the block's transactions might conflict with it.
    ///
    /// With deferred execution it does not bypass an EB that lacks only CPU time: every node would
    /// validate the same transactions again, in a larger EB that is still more likely to be bypassed.
    fn select_awaited(
        &self,
        now: Timestamp,
        parameters: &Parameters,
        slot: Slot,
    ) -> Vec<&PendingEb> {
        let branch = self.select_branch(now, slot);
        // With deferred execution, a branch often has no certified EB, because each is committed at once.
        let expects_quorum =
            self.config.is_execution_deferred(parameters) && !self.is_quorum_lost(now);
        let has_recent_certificate = (self.graph.entries.values())
            .any(|entry| entry.certificate.is_some() && now < entry.time + self.limits.lagging_age);
        // Under a gap, leaders that bypass each other would never let the first EB of a backlog finish.
        let has_gap = self.config.get_timing(parameters).has_gap();
        let is_lane_working = expects_quorum && (has_recent_certificate || has_gap)
            || self.config.chain_rule == ChainRule::Pipelined
                && branch.iter().any(|entry| entry.certificate.is_some());
        let is_replaceable = |entry: &PendingEb| {
            self.validation_window.is_none()
                && !entry.timing.has_gap()
                && slot < entry.slot + self.config.get_follow_up_slots(parameters)
        };
        let unvalidated = self.collect_unvalidated(now, slot, &branch);
        let is_worth_waiting = unvalidated.first().is_some_and(|oldest| {
            let is_validating = matches!(oldest.validation, Validation::Running { .. });
            is_lane_working && !is_replaceable(oldest) || expects_quorum && is_validating
        });
        let is_awaited = |entry: &&PendingEb| {
            is_worth_waiting && (entry.manifest.is_some() || !is_replaceable(entry))
        };
        unvalidated.into_iter().take_while(is_awaited).collect()
    }

    /// Returns the live EBs that extend `branch` and are too new to be validated.
    fn collect_unvalidated(
        &self,
        now: Timestamp,
        slot: Slot,
        branch: &[&PendingEb],
    ) -> Vec<&PendingEb> {
        let ids: Vec<_> = branch.iter().map(|entry| entry.id).collect();
        (self
            .live_branch
            .strip_prefix(ids.as_slice())
            .into_iter()
            .flatten())
        .map_while(|id| self.graph.entries.get(id))
        .take_while(|entry| {
            let is_expected = match self.validation_window {
                None => {
                    !entry.is_speculative
                        && now < entry.time + self.compute_validation_timeout(now, entry)
                }
                Some(_) => now < entry.time + 2 * self.limits.validation_timeout,
            };
            entry.slot <= slot && is_expected && self.may_reach_quorum(now, entry)
        })
        .collect()
    }

    pub(super) fn may_reach_quorum(&self, now: Timestamp, entry: &PendingEb) -> bool {
        self.live_branch.contains(&entry.id)
            && !entry.has_missed_quorum(now)
            && !entry.vote.predicts_failure()
            && !self.equivocations.has_equivocated(&entry.anchor.header)
    }

    /// Returns the branch that commits the most data soonest: the usable part of the live branch,
    /// or certified EBs that an earlier block bypassed.
    pub(super) fn select_branch(&self, now: Timestamp, slot: Slot) -> Vec<&PendingEb> {
        let tip = self.view.tip();
        let is_probing = self.is_probing(now);
        let is_usable = |entry: &&PendingEb| {
            let may_certify = entry.validated().is_some()
                && self.may_reach_quorum(now, entry)
                && !(is_probing && entry.time + self.limits.probe_timeout <= now);
            entry.slot <= slot
                && entry.is_viable(&self.config, tip, now.max(self.config.get_slot_start(slot)))
                && (entry.certificate.is_some() || may_certify)
        };
        let compute_score = |branch: &Vec<&PendingEb>| -> u64 {
            let scores = branch.iter().map(|entry| {
                u64::from(entry.announcement.proposal.eb.transaction_bytes)
                    * (slot - entry.slot + 1)
            });
            scores.sum()
        };
        (self.graph.entries.values())
            .filter_map(|entry| self.graph.collect_branch(tip, Some(entry.id)).ok())
            .filter(|branch| branch.iter().all(is_usable))
            .max_by_key(compute_score)
            .unwrap_or_default()
    }

    /// Returns the bucket levels after a pending EB or of the last committed one.
    pub(super) fn get_budget_state(&self, id: Option<AnnouncementId>) -> Option<BudgetState> {
        let id = id?;
        if let Some(entry) = self.graph.entries.get(&id) {
            let proposal = &entry.announcement.proposal;
            return Some(BudgetState {
                slot: entry.slot,
                byte_level: proposal.budget_level,
                work_level: proposal.work_level,
            });
        }
        let committed = self.view.tip().last_committed_eb.filter(|eb| eb.id == id)?;
        Some(BudgetState {
            slot: committed.slot,
            byte_level: committed.budget_level,
            work_level: committed.work_level,
        })
    }

    fn get_branch_end(&self, branch: &[&PendingEb]) -> Option<AnnouncementId> {
        branch
            .last()
            .map(|entry| entry.id)
            .or(self.view.tip().last_committed_eb.map(|eb| eb.id))
    }

    fn plan_announcement(
        &self,
        parameters: &Parameters,
        slot: Slot,
        branch: &[&PendingEb],
        committed_count: usize,
    ) -> Option<AnnouncementPlan> {
        let pending = branch
            .iter()
            .skip(committed_count)
            .map(|entry| Some((entry.id, entry.validated()?.clone())));
        let parent = self.get_branch_end(branch);
        let parent_state = self.get_budget_state(parent);
        let available = BudgetState::refill(&self.config, parameters, parent_state, slot);
        let (is_due, burst_bytes) = match self.config.chain_rule {
            ChainRule::Cip164 => (true, u64::MAX),
            ChainRule::Pipelined => (
                branch
                    .last()
                    .is_none_or(|parent| self.is_successor_due(parent, slot)),
                self.traffic
                    .get_available_bytes(&self.config, parameters, slot)
                    .min(self.limits.max_announced_bytes),
            ),
        };
        // Two EBs fill the window, so that voters validate one while the other collects its votes.
        let uncertified = branch.iter().filter(|entry| entry.certificate.is_none());
        let uncertified_bytes: u64 = uncertified
            .map(|entry| u64::from(entry.announcement.proposal.eb.bundle_bytes))
            .sum();
        let max_eb_bytes = self.validation_window.unwrap_or(u64::MAX) / 2;
        let max_probe_bytes = match self.is_probing(self.config.get_slot_start(slot)) {
            true => self.limits.max_probe_bytes,
            false => u64::MAX,
        };
        // A voter that lacks the whole branch, as after an outage, must fetch it before the deadline.
        let free_bytes = match self.config.chain_rule {
            ChainRule::Pipelined if self.validation_window.is_none() => {
                let max_bytes =
                    (self.limits.max_announced_bytes as f64 * self.capacity_fraction) as u64;
                (max_bytes / 2 * 3).saturating_sub(uncertified_bytes)
            }
            _ => u64::MAX,
        };
        // A voter that lacks a replaced manifest cannot verify the credit, and would abstain.
        let needs_credit = available.byte_level < parameters.budget_depth_bytes / 2;
        let replaces = needs_credit
            .then(|| self.select_replacement(branch))
            .flatten();
        // Voters may have forgotten, or never seen, what precedes the last commit.
        let min_slot = self
            .view
            .tip()
            .last_committed_eb
            .map_or(0, |eb| eb.slot + 1);
        let roots = [parent, replaces.as_ref().map(|replacement| replacement.id)];
        Some(AnnouncementPlan {
            parent,
            pending: pending.collect::<Option<_>>()?,
            budget_level: available.byte_level,
            work_level: available.work_level,
            available_bytes: available
                .byte_level
                .min(burst_bytes)
                .min(max_eb_bytes)
                .min(max_probe_bytes)
                .min(free_bytes),
            is_due: is_due && uncertified_bytes <= max_eb_bytes && free_bytes > 0,
            replaces,
            paid_manifests: self.graph.collect_paid_manifests(roots, min_slot),
        })
    }

    fn is_successor_due(&self, parent: &PendingEb, slot: Slot) -> bool {
        let is_full = |eb: &Arc<ValidatedEb>| {
            eb.diff.transaction_ids().len() >= self.limits.max_eb_transactions
        };
        let time = self.config.get_slot_start(slot);
        if self.is_quorum_lost(time) {
            return parent.time + self.limits.retry_spacing <= time;
        }
        let mut spacing = match self.are_votes_polled {
            true => self.limits.polling_spacing,
            false => self.limits.announcement_spacing,
        };
        // Slow certificates mean full links or dropped votes, and each EB's votes then cost several times more.
        if parent.timing.has_gap() {
            let delay_spacing = self.certification_delay / MAX_UNCERTIFIED_EB_COUNT;
            spacing = spacing.max(delay_spacing.min(self.limits.polling_spacing));
        }
        // An EB's signatures and messages cost every node as much as a hundred transactions, so the
        // slower the quorum, the longer a small EB's successor collects transactions.
        let parent_bytes = u64::from(parent.announcement.proposal.eb.bundle_bytes);
        if let Some(window) = self
            .validation_window
            .filter(|window| 3 * parent_bytes < *window)
        {
            let fraction = (self.limits.max_announced_bytes / 2) as f64 / window as f64;
            spacing = spacing.max(
                self.limits
                    .validation_timeout
                    .mul_f64(fraction.min(1.0) / 2.0),
            );
        }
        parent.time + spacing <= time || parent.validated().is_some_and(is_full)
    }

    /// Returns whether an EB with this node's vote has failed since the last certified one. Draining
    /// a backlog quickly would then only make every node validate it again and again.
    fn is_quorum_lost(&self, now: Timestamp) -> bool {
        let has_failed =
            |entry: &PendingEb| entry.vote == VoteState::Voted && entry.has_missed_quorum(now);
        (self.graph.entries.values())
            .filter(|entry| entry.certificate.is_some() || has_failed(entry))
            .max_by_key(|entry| entry.slot)
            .is_some_and(has_failed)
    }

    /// Returns whether EBs are small, and are bypassed long before their deadline. Voters that return
    /// cannot vote for an EB that they missed, and would block its descendants until that deadline.
    fn is_probing(&self, now: Timestamp) -> bool {
        self.config.chain_rule == ChainRule::Pipelined
            && self.has_absent_voters
            && self.is_quorum_lost(now)
    }

    /// Returns the certified EB outside `branch` whose uncommitted ancestry holds the most data
    /// that `branch` has no credit for yet.
    fn select_replacement(&self, branch: &[&PendingEb]) -> Option<Replacement> {
        if self.config.chain_rule == ChainRule::Cip164 {
            return None;
        }
        let committed = self.view.tip().last_committed_eb;
        let is_credited = |entry: &PendingEb| {
            let names_entry = |other: &&PendingEb| {
                other.id == entry.id
                    || other
                        .announcement
                        .proposal
                        .replaces
                        .as_ref()
                        .is_some_and(|replaced| replaced.id == entry.id)
            };
            committed.is_some_and(|eb| entry.slot <= eb.slot) || branch.iter().any(names_entry)
        };
        let candidates = self.graph.entries.values().filter_map(|entry| {
            let abandoned = self
                .graph
                .iter_ancestry(Some(entry.id))
                .take_while(|other| !is_credited(other));
            let credit: u64 = abandoned
                .map(|other| u64::from(other.announcement.proposal.eb.bundle_bytes))
                .sum();
            (credit > 0 && entry.validated().is_some()).then_some((
                credit,
                entry.id,
                entry.certificate.as_ref()?,
            ))
        });
        let (_, id, certificate) = candidates.max_by_key(|&(credit, ..)| credit)?;
        Some(Replacement {
            id,
            certificate: certificate.clone(),
        })
    }
}

fn count_validated(branch: &[&PendingEb]) -> usize {
    (branch
        .iter()
        .take_while(|entry| entry.validated().is_some()))
    .count()
}

/// Removes the unvalidated end of `branch` if only echoes can have certified it so soon. A block awaits
/// those EBs like uncertified ones, so that a fast quorum does not cost it its body.
fn split_off_early_certified<'a>(
    now: Timestamp,
    branch: &mut Vec<&'a PendingEb>,
) -> Vec<&'a PendingEb> {
    let count = count_validated(branch);
    match branch.get(count) {
        Some(first)
            if first.wait_rule.has_echo() && now < first.time + first.wait_rule.get_min_age() =>
        {
            branch.split_off(count)
        }
        _ => Vec::new(),
    }
}
