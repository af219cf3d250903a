//! Limits of bundle gossip, block relay and downloads.

use std::time::Duration;

use surge_codec::Retention;

use super::BaseQuantities;

/// Above this byte budget, cores are scarcer than links, so origins pack their bundles instead of coding them.
const MAX_CODED_RATE_BYTES_S: u64 = 4_000_000;

#[derive(Clone, Copy, Debug)]
pub struct DiffusionLimits {
    /// Unreferenced bytes that are divided among the pools by stake, for each urgency.
    pub reserved_bytes: u64,
    /// Unreferenced bytes that any origin may use beyond its share: of normal and of urgent bundles.
    pub shared_bytes: [u64; 2],
    /// Waste that is divided among the pools by stake, and beyond which each is paced.
    pub waste_burst_bytes: u64,
    /// Total credit for certified bundles above which every origin's is halved.
    pub max_credit_bytes: u64,
    /// Most offers that are remembered per peer, and most that a new peer is sent.
    pub max_offer_count: usize,
    /// Most short ids that are remembered as needing no download.
    pub max_known_id_count: usize,
    /// Capacity of the cache of received write set segments.
    pub max_segment_cache_bytes: usize,
    /// Of transaction ids and of other strings, or `None` if nodes keep no dictionary. All nodes must
    /// have the same, so it does not depend on their settings.
    pub dictionary_retention: Option<[Retention; 2]>,
}

impl DiffusionLimits {
    pub(super) fn new(base: &BaseQuantities) -> Self {
        let memory_bytes = base.memory_budget_bytes;
        let create_retention = |(lifetime_s, budget_s)| Retention {
            lifetime_s,
            capacity_bytes: base.count_budget_bytes(Duration::from_secs(budget_s)) as usize,
        };
        Self {
            dictionary_retention: (base.budget_rate_bytes_s <= MAX_CODED_RATE_BYTES_S)
                .then(|| [(240, 64), (600, 32)].map(create_retention)),
            reserved_bytes: base.count_budget_bytes(Duration::from_secs(8)),
            shared_bytes: [memory_bytes / 36, memory_bytes / 160],
            waste_burst_bytes: base.count_link_bytes(Duration::from_secs(3)),
            max_credit_bytes: memory_bytes / 62,
            // An offer takes 9 bytes, and all must fit one message.
            max_offer_count: (memory_bytes as usize / 480_000).min(crate::MAX_MESSAGE_BYTES / 32),
            max_known_id_count: memory_bytes as usize / 8_000,
            max_segment_cache_bytes: memory_bytes as usize / 62,
        }
    }
}
