//! The conditions under which a committee member votes for an EB.

#[cfg(test)]
mod tests;

use std::time::Duration;

use surge_consensus::{AnnouncementId, EbData, Header, Timestamp, Timing};
use surge_core::ChainView;

use super::{
    Endorsement, EndorsementEvent,
    graph::{PendingEb, Validation},
};
use crate::Effects;

/// Whether the node has voted for an announcement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum VoteState {
    Undecided,
    Voted,
    Abstained(Abstention),
}

impl VoteState {
    /// Returns whether the node abstained for a reason that most other nodes are likely to share.
    pub fn predicts_failure(self) -> bool {
        use Abstention::*;
        matches!(
            self,
            Self::Abstained(
                LateAnnouncement
                    | EarlyAnnouncement
                    | Superseded
                    | OverBranchBudget
                    | OverBurstLimit
                    | InvalidEb
                    | InvalidWithdrawal
            )
        )
    }
}

/// The voting condition that an announcement does not meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Abstention {
    /// The announcement arrived more than L_hdr after its slot.
    LateAnnouncement,
    /// It arrived more than L_hdr before its slot, so nodes with slower clocks may not relay it.
    EarlyAnnouncement,
    /// The tip names a follow-up that nodes do not relay, because a longer chain preceded its slot.
    Superseded,
    Equivocation,
    InvalidEb,
    /// The EB is not on the live branch, or it or an ancestor can no longer be committed.
    NotOnLiveBranch,
    /// An uncertified ancestor exceeds a budget. A certificate would give reuse credit for it.
    AncestorOverBudget,
    /// The EB or its parent is not validated, or its data is not on disk.
    NotValidated,
    OverBranchBudget,
    /// Too much data of the branch reached the node only recently.
    OverBurstLimit,
    /// The same, for all branches together.
    OverTrafficBudget,
    /// In the anchor's state, the account of a zero withdrawal is unregistered or has rewards.
    InvalidWithdrawal,
    /// The EB has a zero withdrawal, and the node does not hold the anchor's state.
    MissingAnchorState,
    /// The protocol version of the anchor has no second lane.
    ObsoleteVersion,
    NotSynced,
    /// No peer answered the probes of the equivocation wait.
    UnansweredProbe,
    DeadlinePassed,
}

impl Abstention {
    /// Returns whether no pool could have voted, so that the EB says nothing about turnout.
    pub fn is_caused_by_producer(self) -> bool {
        use Abstention::*;
        matches!(
            self,
            Superseded
                | Equivocation
                | InvalidEb
                | NotOnLiveBranch
                | OverBranchBudget
                | InvalidWithdrawal
        )
    }
}

/// What the node knows about one EB when it decides its vote.
#[derive(Clone, Copy, Debug)]
struct Conditions {
    may_sign: bool,
    has_equivocated: bool,
    is_invalid: bool,
    is_on_live_branch: bool,
    has_ancestor_over_budget: bool,
    is_validated_and_stored: bool,
    has_wait_ended: bool,
}

impl Conditions {
    fn find_unmet(self) -> Option<Abstention> {
        let conditions = [
            (self.may_sign, Abstention::NotSynced),
            (!self.has_equivocated, Abstention::Equivocation),
            (!self.is_invalid, Abstention::InvalidEb),
            (self.is_on_live_branch, Abstention::NotOnLiveBranch),
            (
                !self.has_ancestor_over_budget,
                Abstention::AncestorOverBudget,
            ),
            (self.is_validated_and_stored, Abstention::NotValidated),
            (self.has_wait_ended, Abstention::UnansweredProbe),
        ];
        conditions
            .into_iter()
            .find_map(|(is_met, reason)| (!is_met).then_some(reason))
    }
}

/// Refuses the vote for an announcement that arrives at `now`, if that is more than L_hdr from its
/// slot, or if the node may have voted in that slot before a restart.
pub(super) fn check_arrival(
    timing: &Timing,
    slot_start: Timestamp,
    signing_floor: Timestamp,
    now: Timestamp,
) -> Result<(), Abstention> {
    let header_diffusion = Duration::from_millis(timing.header_diffusion_ms);
    if slot_start <= signing_floor || now > slot_start + header_diffusion {
        Err(Abstention::LateAnnouncement)
    } else if now + header_diffusion < slot_start {
        Err(Abstention::EarlyAnnouncement)
    } else {
        Ok(())
    }
}

/// Checks what the validity of `data` does not imply: that its zero withdrawals match their
/// accounts in the state after `anchor`.
pub(super) fn check_content(
    view: &ChainView,
    anchor: &Header,
    data: &EbData,
) -> Result<(), Abstention> {
    let block = view
        .get_block(anchor.height)
        .filter(|block| block.hash == anchor.hash());
    data.iter_transactions()
        .filter(|transaction| transaction.has_stake_actions())
        .try_for_each(|transaction| {
            let ledger = &block.ok_or(Abstention::MissingAnchorState)?.ledger;
            ledger
                .check_withdrawals(transaction)
                .or(Err(Abstention::InvalidWithdrawal))
        })
}

/// Decides the vote on an announcement that passed [`check_arrival`].
fn decide_vote(
    timing: &Timing,
    slot_start: Timestamp,
    now: Timestamp,
    conditions: Conditions,
) -> VoteState {
    let age = now.duration_since(slot_start);
    let unmet_condition = conditions.find_unmet();
    if age > Duration::from_millis(timing.vote_deadline_ms) {
        VoteState::Abstained(unmet_condition.unwrap_or(Abstention::DeadlinePassed))
    } else if unmet_condition.is_none() {
        VoteState::Voted
    } else {
        VoteState::Undecided
    }
}

impl PendingEb {
    /// Returns whether the node abstained because of its own branch, as the certificate proves.
    pub(super) fn is_certified_off_branch(&self) -> bool {
        self.certificate.is_some() && self.vote == VoteState::Abstained(Abstention::NotOnLiveBranch)
    }
}

impl Endorsement {
    /// Votes for each announcement that meets every condition, and gives up at its deadline.
    pub(super) fn decide_votes(&mut self, effects: &Effects) {
        for entry in self.graph.entries.values_mut() {
            if !entry.is_equivocated
                && entry.certificate.is_none()
                && self.equivocations.has_equivocated(&entry.anchor.header)
            {
                entry.is_equivocated = true;
                self.events
                    .push_back(EndorsementEvent::Equivocated(entry.id));
            }
        }
        self.send_echoes(effects);
        let decisions: Vec<_> = (self.graph.entries.values())
            .filter(|entry| entry.vote == VoteState::Undecided)
            .map(|entry| {
                let conditions = self.collect_conditions(effects, entry);
                if conditions.is_on_live_branch && self.may_be_unrelayed(entry) {
                    return (entry.id, VoteState::Abstained(Abstention::Superseded));
                }
                (
                    entry.id,
                    decide_vote(&entry.timing, entry.time, effects.now, conditions),
                )
            })
            .collect();
        for (id, decision) in decisions {
            match decision {
                VoteState::Undecided => {}
                VoteState::Voted => self.record_decision(id, None),
                VoteState::Abstained(reason) => self.record_decision(id, Some(reason)),
            }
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
        self.certified_off_branch_count += u64::from(entry.is_certified_off_branch());
        match abstention {
            None => {
                self.approved_count += 1;
                self.events.push_back(EndorsementEvent::Vote(id));
            }
            Some(reason) => {
                tracing::debug!(%id, slot = entry.slot, %reason, "abstained from an EB");
                *self.abstention_counts.entry(reason).or_default() += 1;
            }
        }
    }

    fn collect_conditions(&self, effects: &Effects, entry: &PendingEb) -> Conditions {
        Conditions {
            may_sign: effects.readiness.may_sign(),
            has_equivocated: self.equivocations.has_equivocated(&entry.anchor.header),
            is_invalid: matches!(entry.validation, Validation::Invalid),
            is_on_live_branch: self.live_branch.contains(&entry.id),
            has_ancestor_over_budget: (self.graph.iter_ancestry(entry.announcement.parent))
                .take_while(|ancestor| self.live_branch.contains(&ancestor.id))
                .any(|ancestor| ancestor.exceeds_budget && ancestor.certificate.is_none()),
            is_validated_and_stored: entry.validated().is_some()
                && entry
                    .data_ticket
                    .is_some_and(|ticket| ticket <= effects.written_ticket),
            has_wait_ended: entry.wait.has_ended(effects.now),
        }
    }
}
