//! Spends the pool's elections on blocks that compete with the tip, also those within the minimum gap.
//!
//! The node itself forges nothing meanwhile. Full bodies are random bytes: they need no funds, no peer
//! can restore them from bundles, and under deferred execution they are adopted and then void.

use std::{collections::BTreeMap, mem};

use indexmap::IndexMap;
use rand::{RngCore, seq::IteratorRandom};
use surge_consensus::{
    BlockBody, BlockHash, Header, HeaderDraft, LeaderProof, PoolKeys, TieRank, Timing,
    evaluate_leadership,
};
use surge_core::{ObjectKey, PeerId, Priority};
use surge_crypto::{Hash32, vrf};
use surge_ledger::Slot;
use surge_protocol::{Event, Message, Notification, Output, chain::ChainMessage};

use super::{Behavior, Context, chunk_server::ChunkServer};

/// Only this many of the newest blocks are remembered.
const MAX_BLOCK_COUNT: usize = 64;
/// The headers of one election that nodes flood.
const FLOODED_HEADER_COUNT: usize = 2;
const TRANSACTIONS_PER_BODY: usize = 4;
/// Covers the encoding of one transaction within a body.
const TRANSACTION_OVERHEAD_BYTES: usize = 16;

#[derive(Clone, Copy, PartialEq)]
pub enum SiblingMode {
    /// Two full siblings of the tip per election, whether or not they win.
    Flood,
    /// One empty sibling that wins, shortly before the tie closes.
    Late,
    /// Two full siblings that win, as soon as the honest header appears.
    LateFull,
    /// A full child of the tip that one peer gets, after two flooded headers without bodies. Other
    /// nodes learn of it only hop by hop, from their peers' tips.
    HiddenBody,
    /// Another small child of the tip for each peer, after two flooded headers without bodies. Most
    /// nodes then lack the parent of the next honest block.
    DistinctVersions,
}

pub struct Siblings {
    mode: SiblingMode,
    has_started: bool,
    checked_slot: Slot,
    /// The unused elections, each with the epoch nonce of its proof.
    elections: BTreeMap<Slot, (LeaderProof, Hash32)>,
    /// The adopted tip, or the first header that extends it.
    tip: Option<Header>,
    adopted_slots: IndexMap<BlockHash, Slot>,
    /// The parent of the last block that was released to win.
    contested_parent: Option<BlockHash>,
    /// Each with the only peer that may fetch it.
    hidden_headers: IndexMap<BlockHash, (Header, PeerId)>,
    server: ChunkServer,
}

impl Behavior for Siblings {
    fn filter_event(&mut self, context: &mut Context, event: Event) -> Option<Event> {
        if !mem::replace(&mut self.has_started, true) {
            replace_vrf_key(context, Some(vrf::SecretKey::from_seed(&[0; 32])));
        }
        if let Event::Message {
            peer,
            message: Message::Chain(message),
        } = &event
        {
            match message {
                ChainMessage::Header(header) => self.observe_header(header),
                ChainMessage::GetHeaders { target, .. } => {
                    if let Some((header, recipient)) = self.hidden_headers.get(target)
                        && recipient == peer
                    {
                        let response = ChainMessage::Headers(vec![header.clone()]);
                        context.send_message(*peer, Priority::Control, response);
                        let key = ObjectKey::Body(*target);
                        self.server.offer_object(context, *peer, key);
                        return None;
                    }
                }
                _ => {}
            }
        }
        if matches!(event, Event::Tick { .. }) {
            self.record_elections(context);
            self.use_election(context);
        }
        let is_served = self.may_serve(&event) && self.server.try_answer(context, &event);
        (!is_served).then_some(event)
    }

    fn observe_output(&mut self, _context: &Context, output: &Output) {
        if let Output::Notify(Notification::BlockAdopted(header)) = output {
            insert_bounded(&mut self.adopted_slots, header.hash(), header.slot);
            self.tip = Some(header.clone());
        }
    }

    fn end_fault(&mut self, context: &mut Context) {
        replace_vrf_key(context, None);
    }
}

impl Siblings {
    pub fn new(mode: SiblingMode) -> Self {
        Self {
            mode,
            has_started: false,
            checked_slot: 0,
            elections: BTreeMap::new(),
            tip: None,
            adopted_slots: IndexMap::new(),
            contested_parent: None,
            hidden_headers: IndexMap::new(),
            server: ChunkServer::default(),
        }
    }

    /// Full bodies win only if they start before the honest one has arrived.
    fn observe_header(&mut self, header: &Header) {
        let extends_tip = (self.tip.as_ref()).is_some_and(|tip| tip.hash() == header.parent_hash);
        if self.mode == SiblingMode::LateFull && extends_tip {
            self.tip = Some(header.clone());
        }
    }

    fn may_serve(&self, event: &Event) -> bool {
        use surge_protocol::diffusion::DiffusionMessage::Chunks;
        match event {
            Event::Message {
                peer,
                message: Message::Diffusion(Chunks(ObjectKey::Body(hash), _)),
            } => (self.hidden_headers.get(hash)).is_none_or(|(_, recipient)| recipient == peer),
            _ => true,
        }
    }

    fn record_elections(&mut self, context: &Context) -> Option<()> {
        let (config, keys) = (&context.config, context.keys.pool.as_ref()?);
        let slot = config.get_slot(context.now);
        if mem::replace(&mut self.checked_slot, slot) < slot {
            let praos = &context.view.as_ref()?.tip().praos;
            let epoch_context = praos.get_epoch_context(config, slot)?;
            let proof = evaluate_leadership(config, &epoch_context, &keys.pool_id, &keys.vrf, slot);
            self.elections.insert(slot, (proof?, epoch_context.nonce));
        }
        Some(())
    }

    fn use_election(&mut self, context: &mut Context) -> Option<()> {
        // Otherwise a header needs the state of its parent, and a void body is invalid.
        let (config, view) = (&context.config, context.view.as_ref()?);
        let praos = &view.tip().praos;
        if !config.is_execution_deferred(&praos.context().parameters) {
            return None;
        }
        let (tip, timing) = (self.tip.clone()?, context.get_timing());
        let (parent_hash, parent_slot, height) = match self.mode {
            SiblingMode::HiddenBody | SiblingMode::DistinctVersions => {
                (tip.hash(), tip.slot, tip.height + 1)
            }
            _ => (
                tip.parent_hash,
                *self.adopted_slots.get(&tip.parent_hash)?,
                tip.height,
            ),
        };
        // The executed tip stands in for an unexecuted parent only within the current epoch.
        let parent = (view.get_block(height - 1)).filter(|block| block.hash == parent_hash);
        let epoch = config.get_epoch(self.checked_slot);
        let is_same_epoch =
            praos.context().epoch == epoch && config.get_epoch(parent_slot) == epoch;
        let parent_praos = (parent.map(|block| &block.praos)).or(is_same_epoch.then_some(praos))?;
        // The gap is that of the election's epoch, which can differ from the tip's. The parent
        // determines the nonce, which can differ from that of the tip at the time of the election.
        self.elections.retain(|&slot, (_, nonce)| {
            let timing = config.get_timing(praos.get_parameters(config, slot));
            slot >= parent_slot + timing.min_gap_slots
                && (parent_praos.get_epoch_context(config, slot))
                    .is_some_and(|epoch_context| epoch_context.nonce == *nonce)
        });
        let slot = self.select_election(context, &timing, &tip)?;
        let (proof, _) = self.elections.remove(&slot)?;
        // Without an `eb_tip`, a winner also ends the votes on every pending EB.
        let draft = HeaderDraft {
            next_validators_hash: None,
            slot,
            height,
            parent_hash,
            parent_state_hash: None,
            eb_tip: None,
            proposal: None,
        };
        let sign_block = |context: &mut Context, body: BlockBody| {
            let (config, keys) = (&context.config, context.keys.pool.as_mut()?);
            let header = Header::sign(config, draft.clone(), &body, proof.clone(), keys).ok()?;
            Some((header, body))
        };
        if self.mode == SiblingMode::Late {
            let (header, body) = sign_block(context, BlockBody::default())?;
            self.release_block(context, header, &body);
            return Some(());
        }
        for _ in 0..FLOODED_HEADER_COUNT {
            let body = create_full_body(context, slot)?;
            let (header, body) = sign_block(context, body)?;
            match self.mode {
                SiblingMode::HiddenBody | SiblingMode::DistinctVersions => {
                    context.broadcast_message(Priority::Control, ChainMessage::Header(header))
                }
                _ => self.release_block(context, header, &body),
            }
        }
        if self.mode == SiblingMode::HiddenBody {
            let body = create_full_body(context, slot)?;
            let (header, body) = sign_block(context, body)?;
            let recipient = *context.peer_salts.keys().choose(&mut context.rng)?;
            let (hash, message) = (header.hash(), ChainMessage::Tip((&header).into()));
            (self.server).insert_object(ObjectKey::Body(hash), body.bytes().clone());
            insert_bounded(&mut self.hidden_headers, hash, (header, recipient));
            context.send_message(recipient, Priority::Control, message);
            context.count_action("hidden_body");
        }
        if self.mode == SiblingMode::DistinctVersions {
            for peer in Vec::from_iter(context.peer_salts.keys().copied()) {
                let transaction = context.rng.next_u64().to_le_bytes().to_vec();
                let body = BlockBody::new(Vec::new(), vec![transaction.into()]);
                let (header, body) = sign_block(context, body)?;
                let (key, tip) = (ObjectKey::Body(header.hash()), (&header).into());
                self.server.insert_object(key, body.bytes().clone());
                context.send_message(peer, Priority::Control, ChainMessage::Tip(tip));
                context.send_message(peer, Priority::Control, ChainMessage::Header(header));
                self.server.offer_object(context, peer, key);
            }
            context.count_action("distinct_versions");
        }
        Some(())
    }

    /// Returns the slot of the election to use now.
    fn select_election(
        &mut self,
        context: &Context,
        timing: &Timing,
        tip: &Header,
    ) -> Option<Slot> {
        let release_age_slots = match self.mode {
            SiblingMode::Flood | SiblingMode::HiddenBody | SiblingMode::DistinctVersions => {
                return self.elections.keys().next().copied();
            }
            SiblingMode::Late if timing.has_gap() => timing.min_gap_slots * 5 / 8,
            SiblingMode::Late => timing.delta_slots,
            SiblingMode::LateFull => 0,
        };
        if self.checked_slot < tip.slot + release_age_slots
            || self.contested_parent == Some(tip.parent_hash)
        {
            return None;
        }
        let keys = context.keys.pool.as_ref()?;
        let (&slot, _) = self.elections.iter().find(|&(&slot, (proof, _))| {
            let rank = TieRank {
                slot,
                issuer: keys.pool_id,
                counter: keys.operational_certificate.counter,
                randomness: proof.randomness,
            };
            rank.is_preferred(timing, &tip.into())
        })?;
        self.contested_parent = Some(tip.parent_hash);
        Some(slot)
    }

    fn release_block(&mut self, context: &mut Context, header: Header, body: &BlockBody) {
        let key = ObjectKey::Body(header.hash());
        self.server.insert_object(key, body.bytes().clone());
        context.broadcast_message(Priority::Control, ChainMessage::Header(header));
        for peer in Vec::from_iter(context.peer_salts.keys().copied()) {
            self.server.offer_object(context, peer, key);
        }
        context.count_action("sibling_block");
    }
}

/// Gives the node `vrf_key` in place of its own, with which it wins no election, or else its own again.
fn replace_vrf_key(context: &mut Context, vrf_key: Option<vrf::SecretKey>) {
    if let Some(keys) = context.keys.pool.clone() {
        let keys = PoolKeys {
            vrf: vrf_key.unwrap_or(keys.vrf),
            ..keys
        };
        (context.injected_events).push(Event::PoolKeysReplaced(Box::new(keys)));
    }
}

fn create_full_body(context: &mut Context, slot: Slot) -> Option<BlockBody> {
    let praos = &context.view.as_ref()?.tip().praos;
    let parameters = praos.get_parameters(&context.config, slot);
    let size =
        parameters.max_body_bytes as usize / TRANSACTIONS_PER_BODY - TRANSACTION_OVERHEAD_BYTES;
    let transactions = (0..TRANSACTIONS_PER_BODY).map(|_| {
        let mut bytes = vec![0; size];
        context.rng.fill_bytes(&mut bytes);
        bytes.into()
    });
    Some(BlockBody::new(Vec::new(), transactions.collect()))
}

fn insert_bounded<T>(blocks: &mut IndexMap<BlockHash, T>, hash: BlockHash, value: T) {
    blocks.insert(hash, value);
    if blocks.len() > MAX_BLOCK_COUNT {
        blocks.shift_remove_index(0);
    }
}
