//! What the node knows about one peer's chain, and which of its headers to request next.

use std::collections::BTreeSet;

use surge_consensus::{Header, Height, Timestamp};
use surge_core::{ChainView, limits::ChainLimits};
use surge_ledger::{PoolId, Slot};

use super::{
    ChainMessage, ChainPoint, MAX_HEADER_BATCH_COUNT,
    header_sync::MAX_FLOODED_HEADERS_PER_ELECTION, tree::BlockTree,
};

/// How far headers are fetched beyond the selected tip, or beyond a near justified block.
const MAX_LOOKAHEAD_HEIGHT: Height = 1_024;
/// Most forks are shallow, so a first request starts only this far below the tip.
const SHALLOW_FORK_DEPTH: Height = 2;
/// Covers a new block, an unknown parent, and the blocks that a busy node has not executed yet.
const MAX_NEAR_DISTANCE: Height = 8;
/// Covers the elections within two gaps.
const MAX_SURPLUS_ELECTION_COUNT: usize = 16;

#[derive(Debug, Default)]
pub(super) struct PeerChain {
    /// The tip that the peer claims to have applied.
    pub tip: Option<ChainPoint>,
    /// The newest block that the peer named, in a tip or a header.
    pub target: Option<ChainPoint>,
    /// The last verified header of the peer's previous response, from which the next continues.
    pub cursor: Option<ChainPoint>,
    /// The previous response did not connect, so the next request starts at the confirmed block.
    pub is_deep_fork: bool,
    /// The header after `cursor` needs a stake snapshot that only applying `cursor` gives.
    pub is_beyond_horizon: bool,
    pub is_awaiting_response: bool,
    /// The newest elections, with their heights, for which the peer added a childless header beyond
    /// the first two. Under a minimum gap, an honest peer can switch to an earlier slot.
    surplus_elections: BTreeSet<(Slot, PoolId, Height)>,
    pub next_request_time: Timestamp,
    pub early_headers: Vec<Header>,
}

impl PeerChain {
    /// Drops the final headers of a response whose elections already have two others in the tree.
    ///
    /// An honest peer may have adopted a third one, so each peer adds one per election, until two
    /// are adopted. That also bounds replacements by a rising operational certificate counter.
    pub fn trim_equivocations<'a>(
        &mut self,
        tree: &BlockTree,
        mut headers: &'a [Header],
    ) -> &'a [Header] {
        while let [ancestors @ .., last] = headers
            && !tree.contains(&last.hash())
        {
            let iter_rivals = || {
                tree.iter_from_height(last.height)
                    .filter(|other| other.slot == last.slot && other.issuer() == last.issuer())
            };
            if iter_rivals().count() < MAX_FLOODED_HEADERS_PER_ELECTION {
                break;
            }
            let adopted = iter_rivals().filter(|other| tree.is_adopted(&other.hash()));
            if adopted.count() < MAX_FLOODED_HEADERS_PER_ELECTION && self.try_add_surplus(last) {
                break;
            }
            headers = ancestors;
        }
        headers
    }

    /// Returns whether the election of `header` is neither recorded nor older than all that are kept.
    fn try_add_surplus(&mut self, header: &Header) -> bool {
        let election = (header.slot, header.issuer(), header.height);
        let elections = &mut self.surplus_elections;
        elections.insert(election)
            && (elections.len() <= MAX_SURPLUS_ELECTION_COUNT
                || elections.pop_first() != Some(election))
    }

    /// Returns whether a response of a few headers would reach the peer's newest block.
    pub fn is_on_shallow_fork(&self, view: &ChainView) -> bool {
        let is_near =
            |target: ChainPoint| target.height.abs_diff(view.tip().height) <= MAX_NEAR_DISTANCE;
        !self.is_deep_fork && self.target.is_some_and(is_near)
    }

    pub fn plan_request(
        &mut self,
        limits: &ChainLimits,
        tree: &BlockTree,
        view: &ChainView,
        min_height: Height,
        is_tip_executed: bool,
        is_justified_unknown: bool,
    ) -> Option<ChainMessage> {
        let target = self.target?;
        if target.height < min_height
            || target.hash == view.tip().hash
            || tree.contains(&target.hash)
        {
            (self.cursor, self.is_deep_fork, self.is_beyond_horizon) = (None, false, false);
            return None;
        }
        let known_height = match self.cursor.filter(|cursor| tree.contains(&cursor.hash)) {
            // The first block of an epoch reveals the next one's stake, so its headers can arrive during
            // the replay, from one peer. Adopted blocks always execute, so a false header only delays this.
            _ if self.is_beyond_horizon && !is_tip_executed => {
                let newest = tree.iter_from_height(0).next_back()?;
                let state = tree.get_praos_state(&newest.hash())?;
                state.has_next_snapshot().then_some(newest.height)?
            }
            Some(cursor) if self.is_beyond_horizon => tree.get_applied(&cursor.hash)?.height,
            Some(cursor) => cursor.height,
            None if self.is_deep_fork => 0,
            // Far behind, each peer continues where another ended, instead of repeating its headers.
            // The first starts at the confirmed block, because the tip may be on a long fork.
            None if target.height > view.tip().height + MAX_HEADER_BATCH_COUNT as Height => {
                let best = tree
                    .iter_from_height(0)
                    .rfind(|header| tree.get_applied(&header.hash()).is_none());
                let height = best.map_or(0, |header| header.height).min(target.height);
                height.saturating_sub(SHALLOW_FORK_DEPTH)
            }
            None => target
                .height
                .min(view.tip().height)
                .saturating_sub(SHALLOW_FORK_DEPTH),
        };
        let from_height = known_height.max(view.confirmed.height) + 1;
        // A certificate that waits for its header may justify any block up to the peer's tip.
        let snapshot_height = if is_justified_unknown {
            target.height
        } else {
            min_height
        };
        let is_near = (view.tip().height..=view.tip().height + limits.max_snapshot_distance)
            .contains(&snapshot_height);
        let base_height = if is_near {
            snapshot_height
        } else {
            view.tip().height
        };
        (from_height <= base_height + MAX_LOOKAHEAD_HEIGHT).then_some(ChainMessage::GetHeaders {
            from_height,
            target: target.hash,
        })
    }
}
