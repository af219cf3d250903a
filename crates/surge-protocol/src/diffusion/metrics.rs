//! The counters and gauges of [`Diffusion`].

use super::Diffusion;
use crate::Metric;

#[derive(Debug, Default)]
pub(super) struct Counters {
    pub received_bundle_count: u64,
    pub fresh_bundle_count: u64,
    pub fresh_bundle_age_ms: u64,
}

impl Diffusion {
    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend([
            Metric::new(
                "bundles_received_total",
                "Bundles received from peers and verified",
                self.counters.received_bundle_count,
            ),
            Metric::new(
                "fresh_bundles_total",
                "Received bundles that were neither expired nor history",
                self.counters.fresh_bundle_count,
            ),
            Metric::new(
                "fresh_bundle_age_ms_total",
                "Sum of the times from the slot of a fresh bundle until it was verified",
                self.counters.fresh_bundle_age_ms,
            ),
            Metric::new(
                "write_sets_total",
                "Certified EBs fetched as write sets, ahead of their bundles",
                self.downloader.write_set_count,
            ),
            Metric::new(
                "backfill_bytes_total",
                "Bundles received for blocks that were already applied",
                self.scheduler.history_bytes,
            ),
            Metric::new(
                "cached_bundles",
                "Bundles in memory",
                self.downloader.cache.count_bundles() as u64,
            ),
            Metric::new(
                "loose_bundle_bytes",
                "Charge for bundles that no EB references",
                self.downloader.cache.origins.count_unreferenced_bytes(),
            ),
            Metric::new(
                "offered_bundles",
                "Offered bundles that have not arrived",
                self.gossip.offers.count_offers() as u64,
            ),
            Metric::new(
                "request_timeouts_total",
                "Requests that a peer did not answer in time",
                self.scheduler.mesh.timeout_count,
            ),
            Metric::new(
                "requests_refused_total",
                "Requests refused because the uplink was busy",
                self.scheduler.mesh.refusal_count,
            ),
            Metric::new(
                "wasted_bytes_total",
                "Received data that was a duplicate or unusable",
                self.scheduler.mesh.wasted_bytes,
            ),
        ]);
    }
}
