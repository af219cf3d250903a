//! Answers peers' header requests from the block tree and the store.

use std::collections::BTreeMap;

use surge_consensus::{BlockHash, Header, Height, Timestamp};

use super::{ChainJobResult, MAX_HEADER_BATCH_COUNT, tree::BlockTree};
use crate::{
    ChainView, Effects, Job, JobPriority, PeerId, cost, peers::PeerClass, token_bucket::TokenBucket,
};

/// Limits a peer to about 40 kB/s of the uplink. Requests beyond the limit are dropped.
const HEADERS_PER_S: u64 = 40;
const BURST_HEADER_COUNT: u64 = 320;
/// Peers with stake share this many further allowances, so that one peer can supply hours of headers
/// within a minute.
const SHARED_ALLOWANCE_FACTOR: u64 = 3;
/// A request counts as this many headers besides those that it returns.
const REQUEST_CHARGE_COUNT: u64 = 2;
/// An honest peer asks for the tip once after each suspension.
const TIPS_PER_S: u64 = 1;
const BURST_TIP_COUNT: u64 = 8;

/// Limits the rate at which each peer is served.
#[derive(Debug, Default)]
pub(super) struct HeaderServer {
    allowances: BTreeMap<PeerId, TokenBucket>,
    shared_allowance: Option<TokenBucket>,
    /// Separate, so that a peer that has used up its headers still learns the tip.
    tip_allowances: BTreeMap<PeerId, TokenBucket>,
}

impl HeaderServer {
    pub fn remove_peer(&mut self, peer: PeerId) {
        self.allowances.remove(&peer);
        self.tip_allowances.remove(&peer);
    }

    /// Counts a request for the tip, and returns whether it is within the peer's limit.
    pub fn admit_tip_request(&mut self, now: Timestamp, peer: PeerId) -> bool {
        self.tip_allowances
            .entry(peer)
            .or_insert(TokenBucket::new(TIPS_PER_S, BURST_TIP_COUNT))
            .try_take(now, 1)
    }

    /// Returns the allowance that pays for a request of `peer`, unless it has used up all of them.
    pub fn find_allowance(
        &mut self,
        effects: &Effects,
        peer: PeerId,
        class: PeerClass,
    ) -> Option<&mut TokenBucket> {
        let own = (self.allowances.entry(peer))
            .or_insert(TokenBucket::new(HEADERS_PER_S, BURST_HEADER_COUNT));
        let shared = self.shared_allowance.get_or_insert(TokenBucket::new(
            SHARED_ALLOWANCE_FACTOR * HEADERS_PER_S,
            SHARED_ALLOWANCE_FACTOR * BURST_HEADER_COUNT,
        ));
        if own.has_tokens(effects.now) {
            Some(own)
        } else {
            (class != PeerClass::Stakeless && shared.has_tokens(effects.now)).then_some(shared)
        }
    }
}

/// Spawns the job that produces [`ChainJobResult::HeadersRead`] for a request.
pub(super) fn serve_headers(
    effects: &mut Effects,
    allowance: &mut TokenBucket,
    tree: &BlockTree,
    view: &ChainView,
    peer: PeerId,
    from_height: Height,
    target: BlockHash,
) {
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
    let header_count = u64::from(stored_count) + recent.len() as u64;
    allowance.take(effects.now, REQUEST_CHARGE_COUNT + header_count);

    let priority = if stored_count == 0 {
        JobPriority::Block
    } else {
        JobPriority::History
    };
    effects.spawn(Job::new(
        "read_headers",
        priority,
        cost::READ_RECORD * stored_count,
        move |context| {
            let stored = stored_heights
                .map_while(|height| context.store.get_confirmed_block(height).ok()??.header);
            let mut headers: Vec<_> = stored.collect();
            if headers.len() == stored_count as usize {
                headers.extend(recent.into_iter().rev());
            }
            ChainJobResult::HeadersRead { peer, headers }
        },
    ));
}
