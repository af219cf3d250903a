//! Lets a node that is far behind fetch certified EBs as write sets instead of bundles.
//!
//! In a surge the link has a tenth spare, so replaying a minute of bundles would take ten. Write
//! sets arrive about six times faster than the chain grows. The bundles follow as history.

mod relay;
mod serving;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rand::seq::SliceRandom;
use surge_consensus::{EbReference, EbWriteSet, Manifest, Timestamp};
use surge_ledger::{WriteSetForm, WriteSetSegment};

pub(super) use self::relay::SegmentCache;
pub use self::serving::SegmentReply;
use super::{
    Diffusion, DiffusionEvent, DiffusionMessage, SegmentKey,
    assembly::{Assembly, AssemblyState},
    peer::PeerIndex,
    requests::Request,
};
use crate::{Effects, PeerId, Priority};

/// A node is far behind once it lacks overdue certified bundles for this much link time.
const MIN_BACKLOG: Duration = Duration::from_secs(2);
/// It uses write sets until no certified EB has needed one for this long.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// The usual ratio of the size of transactions to that of their write set.
const SIZE_RATIO: u64 = 6;
/// EBs whose segments are requested at once. It bounds the probes of peers that lack them.
pub(super) const MAX_ACTIVE_DOWNLOAD_COUNT: usize = 4;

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
    /// Size of the bundles that the segment's entries reference.
    bundle_bytes: u64,
    received: Option<ReceivedSegment>,
    was_rejected: bool,
}

impl Segment {
    /// Returns the form to request from a peer that is usually asked for `peer_form`. After one
    /// mismatch it is the full form, so that new connections cannot send false ones without a ban.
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
    fn new(manifest: &Manifest) -> Self {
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
                    .sum(),
                received: None,
                was_rejected: false,
            });
        Self(segments.collect())
    }

    pub fn is_complete(&self) -> bool {
        self.0.iter().all(|segment| segment.received.is_some())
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

impl Diffusion {
    /// Returns how many bytes the node downloads and holds for a demanded EB.
    pub fn estimate_download_bytes(&self, eb: &EbReference) -> u64 {
        if self
            .assemblies
            .get(eb)
            .is_some_and(Assembly::uses_write_set)
        {
            eb.referenced_bytes() / SIZE_RATIO
        } else {
            eb.referenced_bytes()
        }
    }

    /// Returns the link time of the write sets of EBs that reference `referenced_bytes`.
    pub fn estimate_write_set_time(&self, referenced_bytes: u64) -> Duration {
        self.mesh.get_transfer_time(referenced_bytes / SIZE_RATIO)
    }

    /// Switches certified EBs to their write sets while the node is far behind.
    pub(super) fn select_write_sets(&mut self, now: Timestamp) {
        let vote_period = Duration::from_millis(self.config.lane.vote_deadline_ms);
        let overdue = self.assemblies.values().filter(|assembly| {
            assembly.priority == Priority::Committed
                || self.config.get_slot_start(assembly.slot) + vote_period <= now
        });
        let backlog_bytes = overdue.map(Assembly::count_avoidable_bytes).sum();
        if self.catch_up_deadline <= now && self.mesh.get_transfer_time(backlog_bytes) < MIN_BACKLOG
        {
            return;
        }
        let mut postponed_bundles = Vec::new();
        for (eb, assembly) in &mut self.assemblies {
            if assembly.count_avoidable_bytes() > u64::from(eb.bundle_bytes) / SIZE_RATIO
                && let AssemblyState::Collecting(collection) = &mut assembly.state
            {
                collection.write_set = Some(WriteSetDownload::new(&collection.manifest));
                postponed_bundles.extend(collection.missing.keys().copied());
                self.catch_up_deadline = now + CATCH_UP_TIMEOUT;
                self.write_set_count += 1;
                self.events.push_back(DiffusionEvent::Progress);
            }
        }
        for hash in postponed_bundles {
            self.mark_known(now, hash.into());
        }
    }

    pub(super) fn request_segments(&mut self, effects: &mut Effects, assembly_index: usize) {
        let now = effects.now;
        let Some((
            &eb,
            Assembly {
                priority,
                state: AssemblyState::Collecting(collection),
                ..
            },
        )) = self.assemblies.get_index_mut(assembly_index)
        else {
            return;
        };
        let priority = *priority;
        collection.sources.retry_failed_peers(now, priority);
        let segments = collection.write_set.iter().flat_map(|download| &download.0);
        let mut missing: Vec<_> = segments
            .filter(|segment| {
                segment.received.is_none() && !self.requests.contains(segment.key.into())
            })
            .collect();
        // Nodes that catch up together fetch in different orders, so that they can serve each other.
        missing.shuffle(&mut effects.rng);
        for segment in missing {
            let key = segment.key;
            let peers =
                collection.sources.get_candidates(true) & self.mesh.find_available_peers(now);
            let peer = self.mesh.select_fastest_peer(now, peers);
            let Some(peer) = peer.filter(|_| self.mesh.downlink.has_tokens(now)) else {
                return;
            };
            let request = Request {
                peer,
                bytes: segment.bundle_bytes / SIZE_RATIO,
                priority,
                eb: Some(eb),
                sent_at: now,
            };
            self.requests
                .insert_request(&mut self.mesh, key.into(), request);
            let form = segment.select_form(self.mesh[peer].write_set_form);
            self.mesh.send_control(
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

    pub(super) fn handle_segment(
        &mut self,
        now: Timestamp,
        peer: PeerIndex,
        key: SegmentKey,
        form: WriteSetForm,
        bytes: Bytes,
    ) {
        let (sender, size) = (self.mesh[peer].id, bytes.len() as u64);
        let peer_form = self.mesh[peer].write_set_form;
        let request = self.requests.get_request(key.into(), peer);
        let collection = request.and_then(|request| self.get_collection(&request.eb?));
        let download = collection.and_then(|collection| collection.write_set.as_mut());
        let segments = download
            .map(|download| &mut download.0[..])
            .unwrap_or_default();
        // No write set comes near twice the size of its bundles.
        let is_expected = |segment: &&mut Segment| {
            segment.key == key
                && form == segment.select_form(peer_form)
                && size
                    <= 2 * u64::from(surge_consensus::Bundle::MAX_EXPANSION) * segment.bundle_bytes
        };
        let Some(segment) = segments.iter_mut().find(is_expected) else {
            return self.discard_reply(now, key.into(), peer, size);
        };
        segment.received = Some(ReceivedSegment {
            sender,
            form,
            bytes: bytes.clone(),
        });
        if segments.iter().all(|segment| segment.received.is_some()) {
            self.events.push_back(DiffusionEvent::Progress);
        }
        self.finish_request(now, key.into(), peer, size);
        if form == WriteSetForm::Compact {
            self.segment_cache.insert_segment(now, key, sender, bytes);
        }
    }

    /// Discards a segment that did not match its hash, with all others from its sender.
    ///
    /// An honest peer's compact segment can be ambiguous, so that peer is only asked for the full
    /// form from now on. A false segment in the full form is a violation.
    pub fn reject_segment(&mut self, effects: &mut Effects, rejected: &WriteSetSegment) {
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
        let culprit = segments.iter_mut().find_map(|(hash, segment)| {
            let received = segment
                .received
                .take_if(|received| **hash == rejected.hash && received.bytes == rejected.bytes)?;
            segment.was_rejected = true;
            Some(received)
        });
        let Some(ReceivedSegment { sender, form, .. }) = culprit else {
            return;
        };
        for (_, segment) in segments {
            segment
                .received
                .take_if(|received| received.sender == sender);
        }
        self.segment_cache.remove_sender(sender);
        if form == WriteSetForm::Full {
            effects.report_violation(
                sender,
                format_args!("sent a false write set for hash {}", rejected.hash),
            );
        } else if let Some(peer) = self.mesh.find_peer(sender) {
            self.mesh[peer].write_set_form = WriteSetForm::Full;
        }
    }
}
