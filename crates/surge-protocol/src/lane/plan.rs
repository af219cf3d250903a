//! Chooses the branch that a producer builds on, and what its next block commits.

use std::sync::Arc;

use surge_consensus::{
    AnnouncementId, BlockBody, ChainRule, EbCommit, Manifest, Parameters, Replacement, Timestamp,
    ValidatedEb, budget, count_committable,
};
use surge_ledger::Slot;

use super::{Lane, graph::PendingEb};

/// Everything that a producer needs from the lane to announce an EB.
#[derive(Debug)]
pub(crate) struct AnnouncementPlan {
    /// The parent of the next announcement.
    pub parent: Option<AnnouncementId>,
    /// The uncommitted EBs up to `parent`.
    pub pending: Vec<(AnnouncementId, Arc<ValidatedEb>)>,
    /// Level of the branch's token bucket.
    pub budget_level: u64,
    /// The most that the EB may pay, under both token buckets.
    pub available_bytes: u64,
    pub replaces: Option<Replacement>,
    /// Manifests whose bundles the EB need not pay for.
    pub paid_manifests: Vec<Manifest>,
}

/// Everything that a producer needs from the lane to forge a block.
#[derive(Debug)]
pub(crate) struct BlockPlan {
    pub commits: Vec<(EbCommit, Arc<ValidatedEb>)>,
    pub eb_tip: Option<AnnouncementId>,
    /// `None` if a certified EB up to `eb_tip` is not validated yet. The block then carries no
    /// transaction and no announcement, because either might conflict with that EB.
    pub announcement: Option<AnnouncementPlan>,
}

impl Lane {
    /// Plans a child of the tip at `slot`.
    pub fn plan_block(&self, now: Timestamp, parameters: &Parameters, slot: Slot) -> BlockPlan {
        let mut branch = self.select_branch(now, slot);
        let ready = branch.iter().map_while(|entry| {
            let commit = EbCommit {
                announcement: entry.announcement.clone(),
                certificate: entry.certificate.clone()?,
            };
            Some((commit, entry.validated()?.clone()))
        });
        let (mut commits, validated): (Vec<_>, Vec<_>) = ready.unzip();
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
        if self.config.chain_rule == ChainRule::Cip164 {
            branch.truncate(commits.len());
        }
        BlockPlan {
            eb_tip: self.get_branch_end(&branch),
            announcement: self.plan_announcement(now, parameters, slot, &branch, commits.len()),
            commits: commits.into_iter().zip(validated).collect(),
        }
    }

    /// Plans a follow-up of the tip at `slot`. Returns `None` if the live branch is not fully
    /// validated, or one of the tip's own announcements has failed.
    pub fn plan_follow_up(
        &self,
        now: Timestamp,
        parameters: &Parameters,
        slot: Slot,
    ) -> Option<AnnouncementPlan> {
        let tip = self.view.tip();
        let end = self.graph.find_live_end(tip);
        let branch = self.graph.collect_branch(tip, end).ok()?;
        let has_failed = |entry: &&PendingEb| {
            !entry.is_viable(&self.config, tip, now)
                || entry.announcement.anchor == tip.hash
                    && entry.has_missed_quorum(&self.config, now)
        };
        if self.get_branch_end(&branch) != end || branch.iter().any(has_failed) {
            return None;
        }
        self.plan_announcement(now, parameters, slot, &branch, 0)
    }

    /// Returns the branch that commits the most data soonest: the usable part of the live branch,
    /// or certified EBs that an earlier block bypassed.
    pub(super) fn select_branch(&self, now: Timestamp, slot: Slot) -> Vec<&PendingEb> {
        let tip = self.view.tip();
        let is_usable = |entry: &&PendingEb| {
            let may_certify = self.live_branch.contains(&entry.id)
                && entry.validated().is_some()
                && !entry.has_missed_quorum(&self.config, now)
                && !entry.vote.is_over_budget()
                && !self.equivocations.has_equivocated(&entry.anchor.header);
            entry.slot <= slot
                && entry.is_viable(&self.config, tip, now)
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

    /// Returns the slot and bucket level of a pending EB or of the last committed one.
    pub(super) fn get_budget_state(&self, id: Option<AnnouncementId>) -> Option<(Slot, u64)> {
        let id = id?;
        if let Some(entry) = self.graph.entries.get(&id) {
            return Some((entry.slot, entry.announcement.proposal.budget_level));
        }
        let committed = self.view.tip().last_committed_eb.filter(|eb| eb.id == id)?;
        Some((committed.slot, committed.budget_level))
    }

    fn get_branch_end(&self, branch: &[&PendingEb]) -> Option<AnnouncementId> {
        branch
            .last()
            .map(|entry| entry.id)
            .or(self.view.tip().last_committed_eb.map(|eb| eb.id))
    }

    fn plan_announcement(
        &self,
        now: Timestamp,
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
        let budget_level = budget::get_available_bytes(
            &self.config,
            parameters,
            self.get_budget_state(parent),
            slot,
        );
        let replaces = self.select_replacement(branch);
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
            budget_level,
            available_bytes: budget_level.min(self.traffic.get_available_bytes(
                &self.config,
                parameters,
                now,
            )),
            replaces,
            paid_manifests: self.graph.collect_paid_manifests(roots, min_slot),
        })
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
