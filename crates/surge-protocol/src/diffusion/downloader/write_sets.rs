//! Lets a node that is far behind fetch certified EBs as write sets instead of bundles.
//!
//! In a surge the link has a tenth spare, so replaying a minute of bundles would take ten. Write
//! sets arrive about six times faster than the chain grows. The bundles follow as history.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rand::seq::SliceRandom;
use surge_consensus::{Bundle, BundleHash, EbHash, EbReference, EbWriteSet, Manifest, Timestamp};
use surge_core::{PeerId, Priority};
use surge_ledger::{WriteSetForm, WriteSetSegment};

use super::{
    Downloader,
    assembly::{Assembly, AssemblyState},
    sources::Sources,
};
use crate::Effects;
use crate::diffusion::{DiffusionEvent, DiffusionMessage, SegmentKey};
use crate::requests::{Mesh, PeerIndex, PeerSet, Request, RequestKey, RequestScheduler};

/// A node is far behind once it lacks certified bundles for this much link time.
const MIN_BACKLOG: Duration = Duration::from_secs(2);
/// It uses write sets until no certified EB has needed one for this long.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// The usual ratio of the size of transactions to that of their write set.
pub(in crate::diffusion) const WRITE_SET_SIZE_RATIO: u64 = 6;

/// The segments of an EB are requested while earlier EBs lack fewer than this many. That fills the
/// link even with small EBs, and bounds the probes of peers that lack them.
pub(super) fn get_max_active_segment_count(mesh: &Mesh) -> usize {
    mesh.get_max_request_count() / 2
}

/// Estimates the size of write sets from the recent segments. Large outputs, such as those with
/// inline datums, make it several times the usual one.
#[derive(Debug, Default)]
pub(in crate::diffusion) struct WriteSetSizes {
    segment_bytes: u64,
    bundle_bytes: u64,
}

impl WriteSetSizes {
    /// Segments are not verified yet, so none counts with more than the size of its bundles.
    fn record_segment(&mut self, segment_bytes: u64, bundle_bytes: u64) {
        const SAMPLE_COUNT: u64 = 16;
        self.segment_bytes -= self.segment_bytes / SAMPLE_COUNT;
        self.bundle_bytes -= self.bundle_bytes / SAMPLE_COUNT;
        self.segment_bytes += segment_bytes.min(bundle_bytes);
        self.bundle_bytes += bundle_bytes;
    }

    pub fn estimate_bytes(&self, bundle_bytes: u64) -> u64 {
        let percent = 100 * self.segment_bytes / self.bundle_bytes.max(1);
        (bundle_bytes.saturating_mul(percent) / 100).max(bundle_bytes / WRITE_SET_SIZE_RATIO)
    }
}

/// A segment that has not been checked against its hash, because that needs the ledger.
#[derive(Clone, Debug)]
struct ReceivedSegment {
    sender: PeerId,
    form: WriteSetForm,
    bytes: Bytes,
}

#[derive(Debug)]
struct Segment {
    key: SegmentKey,
    /// Size of the bundles that the segment's entries reference, with their shared strings.
    bundle_bytes: u64,
    received: Option<ReceivedSegment>,
    was_rejected: bool,
}

impl Segment {
    /// Returns the form to request from a peer that is usually asked for `peer_form`. After one
    /// mismatch it is the full form, so that new connections cannot send invalid ones without a ban.
    fn select_form(&self, peer_form: WriteSetForm) -> WriteSetForm {
        if self.was_rejected {
            WriteSetForm::Full
        } else {
            peer_form
        }
    }
}

/// The write set of one EB.
#[derive(Debug)]
pub(super) struct WriteSetDownload(Vec<Segment>);

impl WriteSetDownload {
    fn new(eb: &EbReference, manifest: &Manifest) -> Self {
        let percent = 100 * eb.estimate_unabridged_bytes() / eb.referenced_bytes().max(1);
        let segments = (0..)
            .zip(manifest.iter_segments())
            .map(|(index, entries)| Segment {
                key: SegmentKey {
                    eb: manifest.hash(),
                    index,
                },
                bundle_bytes: entries
                    .iter()
                    .map(|entry| u64::from(entry.bundle_bytes))
                    .sum::<u64>()
                    * percent
                    / 100,
                received: None,
                was_rejected: false,
            });
        Self(segments.collect())
    }

    /// Requests the missing segments of `eb` from `sources`, and returns their number.
    ///
    /// `refusing_peers` come last. A peer that has pruned the EB is idle, and so looks the fastest.
    pub fn request_segments(
        &self,
        effects: &mut Effects,
        scheduler: &mut RequestScheduler,
        (eb, priority): (EbReference, Priority),
        sizes: &WriteSetSizes,
        sources: &Sources,
        refusing_peers: PeerSet,
    ) -> usize {
        let now = effects.now;
        // A peer that has sent a segment holds the EB, so its refusal only means that it was busy.
        let received = self
            .0
            .iter()
            .filter_map(|segment| segment.received.as_ref());
        let senders = received.filter_map(|segment| scheduler.mesh.find_peer(segment.sender));
        let candidates = sources.get_candidates(true) | senders.collect::<PeerSet>();
        let mut missing =
            Vec::from_iter(self.0.iter().filter(|segment| segment.received.is_none()));
        // Nodes that catch up together fetch in different orders, so that they can serve each other.
        missing.shuffle(&mut effects.rng);
        for segment in &missing {
            let (key, bytes) = (
                RequestKey::Segment(segment.key),
                sizes.estimate_bytes(segment.bundle_bytes),
            );
            let untried = candidates & !sources.get_failed_peers(key);
            let preferences = [untried & !refusing_peers, untried, candidates];
            if scheduler.has_capacity(now)
                && let Some(peer) = scheduler.select_preferred_peer(now, key, priority, preferences)
            {
                scheduler.insert_request(now, Request::new(key, peer, bytes, priority, Some(eb)));
                let (key, form) = (
                    segment.key,
                    segment.select_form(scheduler.mesh[peer].write_set_form),
                );
                scheduler.mesh.send_control(
                    effects,
                    peer,
                    DiffusionMessage::GetSegment {
                        key,
                        form,
                        priority,
                    },
                );
            }
        }
        missing.len()
    }

    /// Returns the write set once every segment has arrived.
    pub fn build_write_set(&self, manifest: &Manifest) -> Option<Arc<EbWriteSet>> {
        let segments = self
            .0
            .iter()
            .map(|segment| Some(segment.received.as_ref()?.bytes.clone()));
        Some(Arc::new(EbWriteSet {
            segments: segments.collect::<Option<_>>()?,
            manifest: manifest.clone(),
        }))
    }
}

impl Assembly {
    /// Returns whether the EB is certified, and needed for its effect rather than as history.
    pub fn accepts_write_set(&self) -> bool {
        matches!(self.priority, Priority::Committed | Priority::Certified)
    }

    fn uses_write_set(&self) -> bool {
        matches!(&self.state, AssemblyState::Collecting(collection) if collection.write_set.is_some())
    }

    /// Returns whether the write set is smaller than the missing bundles, and not requested yet.
    pub fn prefers_write_set(&self, eb: &EbReference) -> bool {
        self.count_avoidable_bytes() > eb.estimate_unabridged_bytes() / WRITE_SET_SIZE_RATIO
    }

    /// Returns the size of the missing bundles whose download a write set would postpone.
    fn count_avoidable_bytes(&self) -> u64 {
        match &self.state {
            AssemblyState::Collecting(collection)
                if self.accepts_write_set()
                    && collection.is_disk_checked
                    && collection.write_set.is_none() =>
            {
                collection.missing.values().copied().map(u64::from).sum()
            }
            _ => 0,
        }
    }
}

impl Downloader {
    /// Returns whether the node fetches the write set of the EB `hash` instead of its bundles.
    pub fn uses_write_set(&self, hash: EbHash) -> bool {
        (self.assemblies.iter()).any(|(eb, assembly)| eb.hash == hash && assembly.uses_write_set())
    }

    /// Switches certified EBs to their write sets while the node is far behind. Returns the bundles
    /// whose download that postpones.
    pub fn select_write_sets(&mut self, now: Timestamp, mesh: &Mesh) -> Vec<BundleHash> {
        let backlog_bytes = self
            .assemblies
            .values()
            .map(Assembly::count_avoidable_bytes)
            .sum();
        if self.catch_up_deadline <= now && mesh.get_transfer_time(backlog_bytes) < MIN_BACKLOG {
            return Vec::new();
        }
        let mut postponed_bundles = Vec::new();
        for (eb, assembly) in &mut self.assemblies {
            if assembly.prefers_write_set(eb)
                && let AssemblyState::Collecting(collection) = &mut assembly.state
            {
                collection.write_set = Some(WriteSetDownload::new(eb, &collection.manifest));
                postponed_bundles.extend(collection.missing.keys().copied());
                self.catch_up_deadline = now + CATCH_UP_TIMEOUT;
                self.write_set_count += 1;
                self.events.push_back(DiffusionEvent::Progress);
            }
        }
        postponed_bundles
    }

    /// Returns whether the segment was requested and has a plausible size.
    pub fn handle_segment(
        &mut self,
        now: Timestamp,
        scheduler: &mut RequestScheduler,
        peer: PeerIndex,
        key: SegmentKey,
        form: WriteSetForm,
        bytes: &Bytes,
    ) -> bool {
        let (sender, size) = (scheduler.mesh[peer].id, bytes.len() as u64);
        let peer_form = scheduler.mesh[peer].write_set_form;
        let request = scheduler.get_request(RequestKey::Segment(key), peer);
        let collection = request.and_then(|request| self.get_collection(&request.eb?));
        let download = collection.and_then(|collection| collection.write_set.as_mut());
        let segments = download
            .map(|download| &mut download.0[..])
            .unwrap_or_default();
        // No write set comes near twice the size of its bundles.
        let is_expected = |segment: &&mut Segment| {
            segment.key == key
                && form == segment.select_form(peer_form)
                && size <= 2 * u64::from(Bundle::MAX_EXPANSION) * segment.bundle_bytes
        };
        let Some(segment) = segments.iter_mut().find(is_expected) else {
            scheduler.discard_reply(now, RequestKey::Segment(key), peer, size);
            return false;
        };
        segment.received = Some(ReceivedSegment {
            sender,
            form,
            bytes: bytes.clone(),
        });
        let bundle_bytes = segment.bundle_bytes;
        if segments.iter().all(|segment| segment.received.is_some()) {
            self.events.push_back(DiffusionEvent::Progress);
        }
        self.refusing_peers.remove(peer);
        self.write_set_sizes.record_segment(size, bundle_bytes);
        scheduler.finish_request(now, RequestKey::Segment(key), peer, size);
        true
    }

    /// Discards a segment that did not match its hash, with all others from its sender.
    ///
    /// An honest peer's compact segment can be ambiguous, so that peer is only asked for the full
    /// form from now on. An invalid segment in the full form is a violation. Returns the sender.
    pub fn reject_segment(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        rejected: &WriteSetSegment,
    ) -> Option<PeerId> {
        let mut segments = Vec::new();
        for assembly in self.assemblies.values_mut() {
            if let AssemblyState::Collecting(collection) = &mut assembly.state
                && let Some(download) = &mut collection.write_set
            {
                segments.extend(
                    collection
                        .manifest
                        .write_set_hashes()
                        .iter()
                        .zip(&mut download.0),
                );
            }
        }
        let invalid_segment = segments.iter_mut().find_map(|(hash, segment)| {
            let received = segment
                .received
                .take_if(|received| **hash == rejected.hash && received.bytes == rejected.bytes)?;
            segment.was_rejected = true;
            Some(received)
        });
        let ReceivedSegment { sender, form, .. } = invalid_segment?;
        tracing::info!(hash = %rejected.hash, ?form, "a write set segment does not match its hash; requesting its full form");
        for (_, segment) in segments {
            segment
                .received
                .take_if(|received| received.sender == sender);
        }
        if form == WriteSetForm::Full {
            effects.report_violation(
                sender,
                format_args!("sent an invalid write set for hash {}", rejected.hash),
            );
        } else if let Some(peer) = mesh.find_peer(sender) {
            mesh[peer].write_set_form = WriteSetForm::Full;
        }
        Some(sender)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_follows_the_segments_between_the_usual_size_and_that_of_the_bundles() {
        let mut sizes = WriteSetSizes::default();
        assert_eq!(sizes.estimate_bytes(600), 100);
        for (segment_bytes, expected) in [(50_500, 300), (400_000, 600), (10, 100)] {
            (0..200).for_each(|_| sizes.record_segment(segment_bytes, 100_000));
            assert!(
                sizes.estimate_bytes(600).abs_diff(expected) <= 6,
                "{sizes:?}"
            );
        }
    }
}
