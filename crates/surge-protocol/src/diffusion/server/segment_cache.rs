//! Keeps received segments for peers that catch up at the same time.
//!
//! After a partition, nearly all peers of a node lack the same bundles, so none of them can compute
//! a segment. Only the compact form is relayed: it is unverified, and an invalid full one gets a ban.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use foldhash::HashMap;
use surge_consensus::Timestamp;
use surge_core::{ENTRY_OVERHEAD_BYTES, PeerId};

use crate::{Effects, diffusion::SegmentKey};

const RETENTION: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(in crate::diffusion) struct SegmentCache {
    segments: HashMap<SegmentKey, (PeerId, Bytes)>,
    /// Each insertion with its time and charge, oldest first.
    insertions: VecDeque<(Timestamp, SegmentKey, usize)>,
    charged_bytes: usize,
}

impl SegmentCache {
    pub fn get_segment(&self, key: &SegmentKey) -> Option<Bytes> {
        self.segments.get(key).map(|(_, bytes)| bytes.clone())
    }

    pub fn insert_segment(
        &mut self,
        effects: &Effects,
        key: SegmentKey,
        sender: PeerId,
        bytes: Bytes,
    ) {
        let charge = bytes.len() + ENTRY_OVERHEAD_BYTES;
        self.charged_bytes += charge;
        self.insertions.push_back((effects.now, key, charge));
        self.segments.insert(key, (sender, bytes));
        self.remove_expired(effects);
    }

    /// Removes the segments of a peer that has sent a false one.
    pub fn remove_sender(&mut self, peer: PeerId) {
        self.segments.retain(|_, (sender, _)| *sender != peer);
    }

    pub fn remove_expired(&mut self, effects: &Effects) {
        while let Some((_, key, charge)) = self.insertions.pop_front_if(|(time, ..)| {
            *time + RETENTION <= effects.now
                || self.charged_bytes > effects.limits.diffusion.max_segment_cache_bytes
        }) {
            self.charged_bytes -= charge;
            self.segments.remove(&key);
        }
    }
}
