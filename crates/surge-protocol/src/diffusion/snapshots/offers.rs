//! Selects the snapshot to download among the peers' offers.

use std::time::Duration;

use surge_consensus::{Bitmap, Timestamp};
use surge_crypto::Hash32;

use super::{SnapshotDescriptor, SnapshotExchange};
use crate::requests::PeerIndex;

/// Wait after the first offer, unless most peers agree sooner. A fast peer must not decide alone.
const OFFER_TIMEOUT: Duration = Duration::from_millis(1_500);

#[derive(Debug)]
pub(super) struct Offer {
    pub id: Hash32,
    pub descriptor: SnapshotDescriptor,
    pub held_parts: Bitmap,
}

impl Offer {
    /// Returns whether the peer vouches for the snapshot. Otherwise it is downloading it too.
    pub fn is_complete(&self) -> bool {
        self.held_parts.is_empty()
    }

    pub fn has_part(&self, index: usize) -> bool {
        self.is_complete() || self.held_parts.contains(index)
    }
}

impl SnapshotExchange {
    /// Returns the acceptable descriptor that most of the `peer_count` peers offer, once it is due.
    /// The offers of suspected peers only break ties.
    pub(super) fn select_offer(
        &mut self,
        now: Timestamp,
        peer_count: usize,
    ) -> Option<SnapshotDescriptor> {
        let targets = &self.demand.as_ref()?.targets;
        let acceptable =
            (self.offers.values()).filter(|offer| targets.contains(&offer.descriptor.block));
        let ((count, ..), best) = acceptable
            .map(|offer| {
                let (complete_count, count) = self.count_offers(offer.id);
                (
                    (count, complete_count, offer.descriptor.block.height),
                    offer,
                )
            })
            .max_by_key(|(rank, _)| *rank)?;
        let deadline = *self.offer_deadline.get_or_insert(now + OFFER_TIMEOUT);
        (2 * count > peer_count || deadline <= now).then(|| best.descriptor.clone())
    }

    /// Returns whether most peers vouch for another snapshot, which they may have needed longer to create.
    /// That ends a download only once per source, because the other snapshot may be unacceptable.
    pub(super) fn is_outvoted(&self, peer_count: usize) -> bool {
        let (own_id, sources) = (
            self.snapshot.as_ref().map(|snapshot| snapshot.id),
            self.list_sources(),
        );
        sources
            .iter()
            .any(|peer| !self.suspected_peers.contains(peer))
            && (self.offers.values()).any(|offer| {
                Some(offer.id) != own_id && 2 * self.count_offers(offer.id).0 > peer_count
            })
    }

    /// Lists the peers that have vouched for the snapshot that the node downloads.
    pub(super) fn list_sources(&self) -> Vec<PeerIndex> {
        let own_id = self.snapshot.as_ref().map(|snapshot| snapshot.id);
        let sources = (self.offers.iter())
            .filter(|(_, offer)| Some(offer.id) == own_id && offer.is_complete());
        sources.map(|(peer, _)| *peer).collect()
    }

    /// Counts the complete offers of the snapshot `id`, and its offers by peers that are not suspected.
    fn count_offers(&self, id: Hash32) -> (usize, usize) {
        let offers = self.offers.iter().filter(|(_, offer)| offer.id == id);
        (
            offers
                .clone()
                .filter(|(_, offer)| offer.is_complete())
                .count(),
            offers
                .filter(|(peer, _)| !self.suspected_peers.contains(peer))
                .count(),
        )
    }
}
