//! Answers peers' header requests from the block tree and the store.

use std::collections::BTreeMap;
use std::time::Duration;

use surge_consensus::{BlockHash, Header, Height, Timestamp};

use super::{ChainJobResult, MAX_HEADER_BATCH_COUNT, tree::BlockTree};
use crate::{ChainView, Effects, Job, JobClass, PeerId, cost};

/// Requests of one peer that follow each other faster than this are dropped.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// Added for each header served, which limits a peer to about 40 kB/s of the uplink.
const REQUEST_INTERVAL_PER_HEADER: Duration = Duration::from_millis(25);
/// How far a peer may run ahead of those intervals.
const BURST_ALLOWANCE: Duration = Duration::from_secs(8);

/// Limits the rate at which each peer is served.
#[derive(Debug, Default)]
pub(super) struct HeaderServer {
    /// The time until which each peer has used its allowance.
    busy_times: BTreeMap<PeerId, Timestamp>,
}

impl HeaderServer {
    pub fn remove_peer(&mut self, peer: PeerId) {
        self.busy_times.remove(&peer);
    }

    /// Spawns the job that produces [`ChainJobResult::HeadersRead`] for a request.
    pub fn handle_request(
        &mut self,
        effects: &mut Effects,
        tree: &BlockTree,
        view: &ChainView,
        peer: PeerId,
        from_height: Height,
        target: BlockHash,
    ) {
        let busy_time = self.busy_times.entry(peer).or_default();
        if *busy_time > effects.now + BURST_ALLOWANCE {
            return;
        }
        let end_height = from_height.saturating_add(MAX_HEADER_BATCH_COUNT as Height);
        let target = if tree.contains(&target) {
            target
        } else {
            view.tip().hash
        };
        let in_range = |header: &&Header| (from_height..end_height).contains(&header.height);
        let recent: Vec<_> = tree
            .iter_ancestry(&target)
            .filter(in_range)
            .cloned()
            .collect();
        let stored_heights = from_height..end_height.min(view.confirmed.height + 1);
        let stored_count = stored_heights.clone().count() as u32;
        *busy_time = effects.now.max(*busy_time)
            + MIN_REQUEST_INTERVAL
            + REQUEST_INTERVAL_PER_HEADER * (stored_count + recent.len() as u32);

        let class = if stored_count == 0 {
            JobClass::Block
        } else {
            JobClass::Background
        };
        effects.spawn(Job::new(
            "read_headers",
            class,
            cost::READ_RECORD * stored_count,
            move |context| {
                let stored = stored_heights
                    .map_while(|height| context.store.get_confirmed_block(height)?.header);
                let mut headers: Vec<_> = stored.collect();
                if headers.len() == stored_count as usize {
                    headers.extend(recent.into_iter().rev());
                }
                ChainJobResult::HeadersRead { peer, headers }
            },
        ));
    }
}
