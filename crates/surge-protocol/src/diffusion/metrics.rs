//! The counters and gauges of [`Diffusion`].

use super::Diffusion;
use crate::Metric;

impl Diffusion {
    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend([
            Metric::new(
                "bundles_received_total",
                "Bundles received from peers and verified",
                self.received_bundle_count,
            ),
            Metric::new(
                "write_sets_total",
                "Certified EBs fetched as write sets, ahead of their bundles",
                self.write_set_count,
            ),
            Metric::new(
                "backfill_bytes_total",
                "Bundles received for blocks that were already applied",
                self.history_bytes,
            ),
            Metric::new(
                "cached_bundles",
                "Bundles in memory",
                self.cache.count_bundles() as u64,
            ),
            Metric::new(
                "loose_bundle_bytes",
                "Charge for bundles that no EB references",
                self.cache.origins.count_loose_bytes(),
            ),
            Metric::new(
                "offered_bundles",
                "Offered bundles that have not arrived",
                self.offers.count_offers() as u64,
            ),
            Metric::new(
                "request_timeouts_total",
                "Requests that a peer did not answer in time",
                self.mesh.timeout_count,
            ),
            Metric::new(
                "requests_refused_total",
                "Requests refused because the uplink was busy",
                self.mesh.refusal_count,
            ),
            Metric::new(
                "wasted_bytes_total",
                "Received data that was a duplicate or unusable",
                self.mesh.wasted_bytes,
            ),
        ]);
    }
}
