//! Detects producers that sign two different messages for one position.

use std::collections::{BTreeMap, BTreeSet};

use surge_consensus::{AnnouncementId, Header, Timestamp};
use surge_core::{PeerId, Priority};
use surge_ledger::{PoolId, Slot};

use crate::{Effects, Message};

/// Two announcements prove equivocation, so no more are relayed for one election and index.
const MAX_ANNOUNCEMENTS_PER_INDEX: usize = 2;

/// The messages that a producer has signed under one election.
#[derive(Debug, Default)]
struct Election {
    /// Index 0 holds the headers, with or without an announcement.
    messages_by_index: BTreeMap<u16, BTreeMap<AnnouncementId, Box<Message>>>,
    /// When the node first held two messages for one index.
    detection_time: Option<Timestamp>,
    informed_peers: BTreeSet<PeerId>,
}

#[derive(Debug, Default)]
pub(super) struct EquivocationDetector {
    elections: BTreeMap<(Slot, PoolId), Election>,
    /// Elections with an equivocation, by pool.
    pub counts: BTreeMap<PoolId, u64>,
}

impl EquivocationDetector {
    /// Returns whether another announcement for this election and index would add evidence.
    pub fn has_capacity(&self, anchor: &Header, index: u16) -> bool {
        let messages = self
            .get_election(anchor)
            .and_then(|election| election.messages_by_index.get(&index));
        messages.is_none_or(|messages| messages.len() < MAX_ANNOUNCEMENTS_PER_INDEX)
    }

    pub fn has_equivocated(&self, anchor: &Header) -> bool {
        self.get_detection_time(anchor).is_some()
    }

    pub fn get_detection_time(&self, anchor: &Header) -> Option<Timestamp> {
        self.get_election(anchor)?.detection_time
    }

    /// Records a verified header (`index` 0) or follow-up.
    pub fn record_message(
        &mut self,
        now: Timestamp,
        anchor: &Header,
        index: u16,
        (id, message): (AnnouncementId, Message),
    ) {
        let election = self
            .elections
            .entry((anchor.slot, anchor.issuer()))
            .or_default();
        let messages = election.messages_by_index.entry(index).or_default();
        if messages.len() < MAX_ANNOUNCEMENTS_PER_INDEX {
            messages.insert(id, message.into());
        }
        if messages.len() > 1 && election.detection_time.is_none() {
            election.detection_time = Some(now);
            *self.counts.entry(anchor.issuer()).or_default() += 1;
            tracing::warn!(pool = %anchor.issuer(), slot = anchor.slot, index, "detected an equivocation");
        }
    }

    /// Sends the proof of an equivocation, once, to a peer that has relayed the message `id` of that
    /// election. The peer may have missed the flood, because it was disconnected or lacked the anchor.
    pub fn return_evidence(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        anchor: &Header,
        id: AnnouncementId,
    ) {
        if let Some(election) = self.elections.get_mut(&(anchor.slot, anchor.issuer()))
            && let Some(proof) =
                (election.messages_by_index.values()).find(|messages| messages.len() > 1)
            && election.informed_peers.insert(peer)
        {
            for (_, message) in proof.iter().filter(|&(&other_id, _)| other_id != id) {
                effects.send(peer, Priority::Control, Message::clone(message));
            }
        }
    }

    pub fn prune_before(&mut self, slot: Slot) {
        self.elections
            .retain(|&(election_slot, _), _| election_slot >= slot);
    }

    fn get_election(&self, anchor: &Header) -> Option<&Election> {
        self.elections.get(&(anchor.slot, anchor.issuer()))
    }
}
