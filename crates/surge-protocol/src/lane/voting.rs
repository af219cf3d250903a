//! The conditions under which a committee member votes for an EB.

use std::time::Duration;

use surge_consensus::AnnouncementId;

use super::{
    Lane, LaneEvent,
    graph::{PendingEb, Validation},
};
use crate::Effects;

/// Whether the node has voted for an announcement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum VoteState {
    Undecided,
    Voted,
    Abstained(Abstention),
}

impl VoteState {
    /// Returns whether the EB breaks the branch's byte budget, so that no honest node votes for it.
    pub fn is_over_budget(self) -> bool {
        self == Self::Abstained(Abstention::OverBranchBudget)
    }
}

/// The voting condition that an announcement does not meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Abstention {
    /// The announcement arrived more than L_hdr after its slot.
    LateAnnouncement,
    Equivocation,
    InvalidEb,
    /// The EB is not on the live branch, or it or an ancestor can no longer be committed.
    NotOnLiveBranch,
    /// The EB or its parent is not validated, or its data is not on disk.
    NotValidated,
    OverBranchBudget,
    OverTrafficBudget,
    NotSynced,
    DeadlinePassed,
}

impl Lane {
    /// Votes for each announcement that meets every condition, and gives up at its deadline.
    pub(super) fn decide_votes(&mut self, effects: &Effects) {
        let equivocation_wait = Duration::from_millis(3 * self.config.lane.header_diffusion_ms);
        let decisions: Vec<_> = (self.graph.entries.values())
            .filter(|entry| {
                entry.vote == VoteState::Undecided && effects.now >= entry.time + equivocation_wait
            })
            .filter_map(|entry| {
                let is_late = effects.now > entry.get_vote_deadline(&self.config);
                match (self.find_unmet_condition(effects, entry), is_late) {
                    (None, false) => Some((entry.id, None)),
                    (Some(_), false) => None,
                    (reason, true) => Some((entry.id, reason.or(Some(Abstention::DeadlinePassed)))),
                }
            })
            .collect();
        for (id, abstention) in decisions {
            self.record_decision(id, abstention);
        }
    }

    /// Votes for an undecided announcement, or abstains from it for good.
    pub(super) fn record_decision(&mut self, id: AnnouncementId, abstention: Option<Abstention>) {
        let Some(entry) = self
            .graph
            .entries
            .get_mut(&id)
            .filter(|entry| entry.vote == VoteState::Undecided)
        else {
            return;
        };
        entry.vote = abstention.map_or(VoteState::Voted, VoteState::Abstained);
        match abstention {
            None => self.events.push_back(LaneEvent::Vote(id)),
            Some(reason) => {
                tracing::debug!(%id, slot = entry.slot, %reason, "abstained from an EB");
                *self.abstention_counts.entry(reason).or_default() += 1;
            }
        }
    }

    fn find_unmet_condition(&self, effects: &Effects, entry: &PendingEb) -> Option<Abstention> {
        let is_stored = entry.validated().is_some() && entry.data_ticket <= effects.written_ticket;
        let conditions = [
            (self.is_synced, Abstention::NotSynced),
            (
                !self.equivocations.has_equivocated(&entry.anchor.header),
                Abstention::Equivocation,
            ),
            (
                !matches!(entry.validation, Validation::Invalid),
                Abstention::InvalidEb,
            ),
            (
                self.live_branch.contains(&entry.id),
                Abstention::NotOnLiveBranch,
            ),
            (is_stored, Abstention::NotValidated),
        ];
        conditions
            .into_iter()
            .find_map(|(is_met, reason)| (!is_met).then_some(reason))
    }
}
