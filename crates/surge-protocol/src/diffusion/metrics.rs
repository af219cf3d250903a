//! The counters and gauges of [`Diffusion`].

use surge_core::{Metric, list_metrics};

use super::Diffusion;

#[derive(Debug, Default)]
pub(super) struct Counters {
    pub received_bundle_count: u64,
    pub fresh_bundle_count: u64,
    pub fresh_bundle_age_ms: u64,
    pub dictionary_bytes: u64,
}

impl Diffusion {
    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend(list_metrics! {
            /// Bundles received from peers and verified
            bundles_received_total: self.counters.received_bundle_count,
            /// Received bundles that were neither expired nor history
            fresh_bundles_total: self.counters.fresh_bundle_count,
            /// Sum of the times from the slot of a fresh bundle until it was verified
            fresh_bundle_age_ms_total: self.counters.fresh_bundle_age_ms,
            /// Memory of the strings of recent blocks
            dictionary_bytes: self.counters.dictionary_bytes,
            /// Received bundles with shared strings that the dictionary lacked
            repaired_bundles_total: self.repairs.started_count,
            /// Shared strings received for those bundles
            repair_bytes_total: self.repairs.string_bytes,
            /// Certified EBs fetched as write sets, ahead of their bundles
            write_sets_total: self.downloader.write_set_count,
            /// Bundles received for blocks that were already applied
            backfill_bytes_total: self.scheduler.history_bytes,
            /// Chunks of bodies that were restored from an outline and cached bundles
            restored_chunks_total: self.downloader.chunks.restored_chunk_count,
            /// Times that the node has paused pushes, because it was overloaded or behind
            subscription_pauses_total: self.gossip.subscriptions.pause_count,
            /// Bundles in memory
            cached_bundles: self.downloader.cache.count_bundles() as u64,
            /// Charge for bundles that no EB references
            loose_bundle_bytes: self.downloader.cache.origins.count_unreferenced_bytes(),
            /// Pools whose bundles are rate-limited, because too many were skipped
            paced_origins: self.downloader.cache.origins.count_paced_origins() as u64,
            /// Offered bundles that have not arrived
            offered_bundles: self.gossip.offers.count_offers() as u64,
            /// Origins whose bundles a peer pushes to this node
            subscribed_origins: self.gossip.subscriptions.count_sources() as u64,
            /// Bundles pushed to subscribers
            pushed_bundles_total: self.gossip.subscribers.pushed_bundle_count,
            /// Offered bundles of subscribed origins that had to be requested
            late_pushes_total: self.gossip.subscriptions.late_push_count,
            /// Requests that a peer did not answer in time
            request_timeouts_total: self.scheduler.mesh.timeout_count,
            /// Requests refused because the uplink was busy
            requests_refused_total: self.scheduler.mesh.refusal_count,
            /// Received data that was a duplicate or unusable
            wasted_bytes_total: self.scheduler.mesh.wasted_bytes,
        });
    }
}
