//! Fills the block tree with headers: floods recent ones and requests missing ancestors.

use std::{collections::BTreeMap, mem, slice, sync::Arc};

use surge_consensus::{BlockHash, ChainConfig, Header, HeaderError, Height};
use surge_core::{ChainView, PeerId, Priority, limits::sync::REQUEST_INTERVAL};
use surge_ledger::{PoolId, Slot};

use super::{
    ChainMessage, ChainPoint, MAX_HEADER_BATCH_COUNT,
    peer_chain::PeerChain,
    tree::{BlockTree, InsertError},
};
use crate::Effects;

/// Two headers prove equivocation. Further ones are accepted only if a peer adopts or extends them.
pub(super) const MAX_FLOODED_HEADERS_PER_ELECTION: usize = 2;
/// Headers per peer that wait for their slot to begin on the local clock.
const MAX_EARLY_HEADER_COUNT: usize = 4;
/// A request for a shallow fork ignores this limit. Otherwise two peers that never answer would delay
/// each new block whose parent was not flooded, at every hop.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 2;

/// What the node knows about each peer's chain.
#[derive(Debug)]
pub(super) struct HeaderSync {
    config: Arc<ChainConfig>,
    peers: BTreeMap<PeerId, PeerChain>,
    /// Flooded headers of each election inside the flood window.
    elections: BTreeMap<(Slot, PoolId), Vec<BlockHash>>,
    /// Each with the peer that flooded it.
    new_headers: Vec<(Header, Option<PeerId>)>,
    /// Headers from the node's own disk whose blocks have not been applied again, by height.
    stored_headers: Vec<Header>,
}

impl HeaderSync {
    pub fn new(config: Arc<ChainConfig>) -> Self {
        Self {
            config,
            peers: BTreeMap::new(),
            elections: BTreeMap::new(),
            new_headers: Vec::new(),
            stored_headers: Vec::new(),
        }
    }

    /// Starts to reinsert the headers that the node had applied before it stopped.
    pub fn restore_headers(&mut self, tree: &mut BlockTree, headers: Vec<Header>) {
        self.stored_headers = headers;
        self.resume_restore(tree);
    }

    /// Inserts the stored headers whose stake snapshot is known by now.
    pub fn resume_restore(&mut self, tree: &mut BlockTree) {
        let mut headers = mem::take(&mut self.stored_headers);
        headers.retain(|header| {
            header.height > tree.root().height
                && tree.get_applied(&header.hash()).is_none()
                && !matches!(
                    self.insert_header(tree, header),
                    Err(InsertError::InvalidBlock)
                )
        });
        self.stored_headers = headers;
    }

    /// Returns whether the disk holds a longer chain than the one that has been applied again.
    pub fn is_restoring(&self, tip_height: Height) -> bool {
        self.stored_headers
            .last()
            .is_some_and(|header| header.height > tip_height)
    }

    pub fn add_peer(&mut self, peer: PeerId) {
        self.peers.insert(peer, PeerChain::default());
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
    }

    pub fn broadcast(&self, effects: &mut Effects, message: &ChainMessage, source: Option<PeerId>) {
        for &peer in self.peers.keys().filter(|&&peer| Some(peer) != source) {
            effects.send(peer, Priority::Control, message.clone());
        }
    }

    /// Returns the headers that entered the tree since the previous call.
    pub fn take_new_headers(&mut self) -> Vec<(Header, Option<PeerId>)> {
        mem::take(&mut self.new_headers)
    }

    pub fn iter_peer_tips(&self) -> impl Iterator<Item = (PeerId, ChainPoint)> {
        (self.peers.iter()).filter_map(|(&peer, state)| Some((peer, state.tip?)))
    }

    /// Iterates over the blocks that must be applied before more of a peer's headers verify.
    pub fn iter_horizon_blocks(&self) -> impl Iterator<Item = BlockHash> {
        let blocked = self.peers.values().filter(|state| state.is_beyond_horizon);
        blocked.filter_map(|state| Some(state.cursor?.hash))
    }

    /// Iterates over the blocks that a peer or a recent election still refers to.
    pub fn iter_referenced_blocks(&self) -> impl Iterator<Item = BlockHash> {
        let points = self
            .peers
            .values()
            .flat_map(|state| [state.tip, state.target, state.cursor]);
        points
            .flatten()
            .map(|point| point.hash)
            .chain(self.elections.values().flatten().copied())
            .chain(self.stored_headers.iter().map(Header::hash))
    }

    /// Discards every peer's tip and asks for it again, because they may all be outdated.
    pub fn refresh_tips(&mut self, effects: &mut Effects) {
        self.peers.values_mut().for_each(|state| state.tip = None);
        self.broadcast(effects, &ChainMessage::GetTip, None);
    }

    pub fn handle_tip(
        &mut self,
        effects: &mut Effects,
        tree: &BlockTree,
        peer: PeerId,
        tip: ChainPoint,
    ) {
        if tree.is_invalid(&tip.hash) {
            return effects
                .report_violation(peer, format!("adopted the invalid block {}", tip.hash));
        }
        if let Some(state) = self.peers.get_mut(&peer) {
            (state.tip, state.target) = (Some(tip), Some(tip));
        }
    }

    pub fn handle_header(
        &mut self,
        effects: &mut Effects,
        tree: &mut BlockTree,
        peer: PeerId,
        header: Header,
    ) {
        let Some(state) = self.peers.get_mut(&peer) else {
            return;
        };
        let slot_start = self.config.get_slot_start(header.slot);
        if slot_start > effects.now {
            if state.early_headers.len() < MAX_EARLY_HEADER_COUNT {
                state.early_headers.push(header);
            }
            return;
        }
        if effects.now.duration_since(slot_start) > effects.limits.chain.flood_window {
            return;
        }
        if !tree.contains(&header.parent_hash) {
            state.target = Some(ChainPoint::from(&header));
            return;
        }
        // Beyond the flood limit, the header of the peer's tip is treated as its response.
        let is_admitted = state.tip == Some(ChainPoint::from(&header))
            && !(state.trim_equivocations(tree, slice::from_ref(&header))).is_empty();
        let result = self.flood_header(effects, tree, Some(peer), header.clone());
        match result.and_then(|()| match is_admitted {
            true => self.insert_header(tree, &header),
            false => Ok(()),
        }) {
            Err(InsertError::Header(HeaderError::BeyondHorizon(_))) => {}
            Err(InsertError::Header(error)) => effects.report_violation(peer, error),
            Ok(()) | Err(InsertError::UnknownParent | InsertError::InvalidBlock) => {}
        }
    }

    /// Sends the header of the tip that the node has just claimed, if that was beyond the flood limit of its election.
    ///
    /// Such a tip delays leaders like any other, and fetching its header costs a round trip per hop.
    pub fn push_unflooded_header(&self, effects: &mut Effects, header: &Header) {
        let flooded = self.elections.get(&(header.slot, header.issuer()));
        if flooded.is_some_and(|hashes| !hashes.contains(&header.hash())) {
            self.broadcast(effects, &ChainMessage::Header(header.clone()), None);
        }
    }

    /// Inserts a recent header and sends it to every peer except `source`.
    pub fn flood_header(
        &mut self,
        effects: &mut Effects,
        tree: &mut BlockTree,
        source: Option<PeerId>,
        header: Header,
    ) -> Result<(), InsertError> {
        let election = (header.slot, header.issuer());
        let flooded = self.elections.get(&election).map_or(&[][..], Vec::as_slice);
        if flooded.len() == MAX_FLOODED_HEADERS_PER_ELECTION || flooded.contains(&header.hash()) {
            return Ok(());
        }
        if tree.insert_header(&self.config, &header)? {
            self.new_headers.push((header.clone(), source));
        }
        self.elections
            .entry(election)
            .or_default()
            .push(header.hash());
        self.broadcast(effects, &ChainMessage::Header(header), source);
        Ok(())
    }

    pub fn insert_header(
        &mut self,
        tree: &mut BlockTree,
        header: &Header,
    ) -> Result<(), InsertError> {
        if tree.insert_header(&self.config, header)? {
            self.new_headers.push((header.clone(), None));
        }
        Ok(())
    }

    pub fn handle_response(
        &mut self,
        effects: &mut Effects,
        tree: &mut BlockTree,
        peer: PeerId,
        headers: &[Header],
    ) {
        if headers.len() > MAX_HEADER_BATCH_COUNT {
            let reason = format!(
                "sent {} headers; the maximum is {MAX_HEADER_BATCH_COUNT}",
                headers.len()
            );
            return effects.report_violation(peer, reason);
        }
        // Siblings would let one election put a whole batch of equivocating headers in the tree.
        if !headers.is_sorted_by(|parent, child| child.parent_hash == parent.hash()) {
            return effects.report_violation(peer, "sent headers that are not consecutive");
        }
        let Some(state) = self
            .peers
            .get_mut(&peer)
            .filter(|state| state.is_awaiting_response)
        else {
            return;
        };
        let current_slot = self.config.get_slot(effects.now);
        let mut cursor = None;
        let due_count = headers
            .iter()
            .take_while(|header| header.slot <= current_slot)
            .count();
        let result = state
            .trim_equivocations(tree, &headers[..due_count])
            .iter()
            .try_for_each(|header| {
                // Otherwise a producer could hide an equivocation from the rest of the network.
                if effects.now
                    <= self.config.get_slot_start(header.slot) + effects.limits.chain.flood_window
                {
                    self.flood_header(effects, tree, Some(peer), header.clone())?;
                }
                self.insert_header(tree, header)
                    .map(|()| cursor = Some(ChainPoint::from(header)))
            });
        let Some(state) = self.peers.get_mut(&peer) else {
            return;
        };
        let is_disconnected = matches!(result, Err(InsertError::UnknownParent));
        let has_advanced =
            cursor.is_some() && result.is_ok() || is_disconnected && !state.is_deep_fork;
        state.next_request_time = effects.now
            + if has_advanced {
                REQUEST_INTERVAL
            } else {
                effects.request_timeout / 2
            };
        state.is_awaiting_response = false;
        state.is_deep_fork = is_disconnected;
        state.is_beyond_horizon = false;
        state.cursor = cursor;
        match result {
            Err(InsertError::Header(HeaderError::BeyondHorizon(_))) => {
                state.is_beyond_horizon = true;
                let parent = headers
                    .first()
                    .and_then(|first| tree.get_header(&first.parent_hash));
                state.cursor = cursor.or(parent.map(ChainPoint::from));
            }
            Err(InsertError::Header(error)) => effects.report_violation(peer, error),
            Ok(()) | Err(InsertError::UnknownParent | InsertError::InvalidBlock) => {}
        }
    }

    /// Processes the headers whose slot has begun, and forgets old elections.
    pub fn handle_tick(&mut self, effects: &mut Effects, tree: &mut BlockTree) {
        let current_slot = self.config.get_slot(effects.now);
        let mut due_headers = Vec::new();
        for (&peer, state) in &mut self.peers {
            let due = state
                .early_headers
                .extract_if(.., |header| header.slot <= current_slot);
            due_headers.extend(due.map(|header| (peer, header)));
        }
        for (peer, header) in due_headers {
            self.handle_header(effects, tree, peer, header);
        }
        let oldest_slot = self
            .config
            .get_slot(effects.now - effects.limits.chain.flood_window);
        self.elections.retain(|&(slot, _), _| slot >= oldest_slot);
    }

    /// Requests headers from peers whose unknown chain claims at least `min_height`.
    pub fn request_headers(
        &mut self,
        effects: &mut Effects,
        tree: &BlockTree,
        view: &ChainView,
        min_height: Height,
        is_tip_executed: bool,
        is_justified_unknown: bool,
    ) {
        let now = effects.now;
        let is_in_flight =
            |state: &&PeerChain| state.is_awaiting_response && state.next_request_time > now;
        let is_at_limit =
            self.peers.values().filter(is_in_flight).count() >= MAX_CONCURRENT_REQUEST_COUNT;
        let due_peers = self
            .peers
            .iter_mut()
            .filter(|(_, state)| state.next_request_time <= now)
            .filter(|(_, state)| !is_at_limit || state.is_on_shallow_fork(view));
        let request = due_peers
            .filter_map(|(&peer, state)| {
                Some((
                    state.plan_request(
                        &effects.limits.chain,
                        tree,
                        view,
                        min_height,
                        is_tip_executed,
                        is_justified_unknown,
                    )?,
                    peer,
                    state,
                ))
            })
            .min_by_key(|(_, _, state)| state.next_request_time);
        if let Some((message, peer, state)) = request {
            state.is_awaiting_response = true;
            state.next_request_time = now + effects.request_timeout;
            effects.send(peer, Priority::Control, message);
        }
    }
}
