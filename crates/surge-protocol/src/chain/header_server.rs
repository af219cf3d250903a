//! Answers peers' header requests from the block tree and the store.

use std::{collections::BTreeMap, mem};

use surge_consensus::{BlockHash, Header, Height, Timestamp};
use surge_core::{ChainView, JobPriority, PeerId, TokenBucket, cost};

use super::{ChainJobResult, MAX_HEADER_BATCH_COUNT, tree::BlockTree};
use crate::{Effects, Job, peers::PeerClass};

const BURST_HEADER_COUNT: u64 = 320;
/// Peers with stake share this many further allowances, so that one peer can supply hours of headers
/// within a minute. Those without get as many, less one for each other such peer that uses its own.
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
    /// Counts every request of the peers without stake, so that many of them gain nothing from it.
    stakeless_allowance: Option<TokenBucket>,
    /// Separate, so that a peer that has used up its headers still learns the tip.
    tip_allowances: BTreeMap<PeerId, TokenBucket>,
    /// The rate of one allowance.
    headers_per_s: u64,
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

    /// Returns the allowances that pay for a request of `peer`, or none if it has used them up.
    pub fn list_allowances(
        &mut self,
        now: Timestamp,
        peer: PeerId,
        class: PeerClass,
        headers_per_s: u64,
    ) -> Vec<&mut TokenBucket> {
        if mem::replace(&mut self.headers_per_s, headers_per_s) != headers_per_s {
            self.allowances.clear();
            (self.shared_allowance, self.stakeless_allowance) = (None, None);
        }
        let create_allowance =
            |factor| TokenBucket::new(factor * headers_per_s, factor * BURST_HEADER_COUNT);
        let own = self.allowances.entry(peer).or_insert(create_allowance(1));
        let is_stakeless = class == PeerClass::Stakeless;
        let shared = match is_stakeless {
            true => (self.stakeless_allowance)
                .get_or_insert(create_allowance(SHARED_ALLOWANCE_FACTOR + 1)),
            false => {
                (self.shared_allowance).get_or_insert(create_allowance(SHARED_ALLOWANCE_FACTOR))
            }
        };
        shared.limit_debt(BURST_HEADER_COUNT);
        match (own.has_tokens(now), shared.has_tokens(now)) {
            (true, _) if is_stakeless => vec![own, shared],
            (true, _) => vec![own],
            (false, true) => vec![shared],
            (false, false) => Vec::new(),
        }
    }
}

/// Spawns the job that produces [`ChainJobResult::HeadersRead`] for a request.
pub(super) fn serve_headers(
    effects: &mut Effects,
    allowances: Vec<&mut TokenBucket>,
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
    for allowance in allowances {
        allowance.take(effects.now, REQUEST_CHARGE_COUNT + header_count);
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    const HEADERS_PER_S: u64 = 40;

    #[test]
    fn peers_without_stake_borrow_only_the_allowances_that_others_leave() {
        for (peer_count, expected_factor) in [(1, 4), (2, 4), (10, 10)] {
            let (mut server, mut served_count) = (HeaderServer::default(), 0);
            for time_ms in 0..100_000 {
                let (now, peer) = (Timestamp(1_000 * time_ms), PeerId(time_ms % peer_count));
                let allowances =
                    server.list_allowances(now, peer, PeerClass::Stakeless, HEADERS_PER_S);
                served_count += u64::from(time_ms >= 50_000 && !allowances.is_empty());
                allowances
                    .into_iter()
                    .for_each(|allowance| allowance.take(now, 1));
            }
            assert!(
                served_count.abs_diff(50 * expected_factor * HEADERS_PER_S) < 50,
                "{peer_count} peers got {served_count} headers"
            );
        }
    }
}
