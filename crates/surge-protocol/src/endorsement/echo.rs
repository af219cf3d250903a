//! Echoes: a quorum's proof that an announcement has no certifiable rival, which ends its equivocation wait.
//!
//! A pool echoes at most one announcement per position, and does not wait for its data. Two quorums
//! share an honest pool, so only one version can have an echo certificate, whatever the delays are.
//! Without one, a pool still votes after the wait. `wait.rs` has the argument.

use surge_consensus::AnnouncementId;

use super::{
    Endorsement, EndorsementEvent, graph::PendingEb, voting::VoteState, wait::EquivocationWait,
};
use crate::{Effects, votes::Flood};

/// The part of this node in the echo of one announcement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum EchoState {
    /// The node neither signs nor relays echoes.
    Disabled,
    Unsigned,
    Signed,
    Certified,
}

impl Endorsement {
    /// Starts to collect the echoes of a new announcement. A quorum that is short of CPU time validates
    /// later than the wait ends, so echoes would only slow it.
    pub(super) fn open_echo(&mut self, entry: &mut PendingEb, flood: Flood) {
        if entry.wait_rule.has_echo() && self.validation_window.is_none() {
            entry.echo = EchoState::Unsigned;
            self.events.push_back(EndorsementEvent::EchoOpened {
                id: entry.id,
                committee: entry.anchor.context.committee.clone(),
                flood,
                period: entry.time..=entry.time + entry.wait_rule.get_max_age(),
            });
        }
    }

    /// Echoes the announcements for which the pool may yet vote. It does so only from their slots on,
    /// because after a restart it signs nothing for a slot that has begun.
    pub(super) fn send_echoes(&mut self, effects: &Effects) {
        for id in &self.live_branch {
            if let Some(entry) = self.graph.entries.get_mut(id)
                && entry.echo == EchoState::Unsigned
                && entry.vote == VoteState::Undecided
                && entry.time <= effects.now
                && effects.readiness.may_sign()
                && !self.equivocations.has_equivocated(&entry.anchor.header)
            {
                entry.echo = EchoState::Signed;
                self.events.push_back(EndorsementEvent::Echo(*id));
            }
        }
    }

    /// Records a verified echo certificate.
    pub fn handle_echo_certificate(&mut self, id: AnnouncementId) {
        if let Some(entry) = self.graph.entries.get_mut(&id) {
            (entry.echo, entry.wait) = (EchoState::Certified, EquivocationWait::Until(entry.time));
            self.echo_certificate_count += 1;
            self.is_dirty = true;
        }
    }
}
