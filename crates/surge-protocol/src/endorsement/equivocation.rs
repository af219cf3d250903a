//! Detects producers that sign two different messages for one position.

use std::collections::BTreeMap;

use surge_consensus::{AnnouncementId, Header, Timestamp};
use surge_ledger::{PoolId, Slot};

/// Two announcements prove equivocation, so no more are relayed for one election and index.
const MAX_ANNOUNCEMENTS_PER_INDEX: usize = 2;

/// The messages that a producer has signed under one election.
#[derive(Debug, Default)]
struct Election {
    /// Index 0 holds the headers, with or without an announcement.
    ids_by_index: BTreeMap<u16, Vec<AnnouncementId>>,
    /// When the node first held two messages for one index.
    detection_time: Option<Timestamp>,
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
        let ids = self
            .get_election(anchor)
            .and_then(|election| election.ids_by_index.get(&index));
        ids.is_none_or(|ids| ids.len() < MAX_ANNOUNCEMENTS_PER_INDEX)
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
        id: AnnouncementId,
    ) {
        let election = self
            .elections
            .entry((anchor.slot, anchor.issuer()))
            .or_default();
        let ids = election.ids_by_index.entry(index).or_default();
        if ids.len() < MAX_ANNOUNCEMENTS_PER_INDEX && !ids.contains(&id) {
            ids.push(id);
        }
        if ids.len() > 1 && election.detection_time.is_none() {
            election.detection_time = Some(now);
            *self.counts.entry(anchor.issuer()).or_default() += 1;
            tracing::warn!(pool = %anchor.issuer(), slot = anchor.slot, index, "detected an equivocation");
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
