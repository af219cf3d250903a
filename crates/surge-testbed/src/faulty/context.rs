//! What every behaviour knows about its node.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use surge_consensus::{
    Anchor, ChainConfig, EbHash, EbProposal, EbReference, Header, NodeKeys, Timestamp, Timing,
};
use surge_core::{BranchView, ChainView, PeerId, Priority};
use surge_crypto::Hash32;
use surge_protocol::{
    Event, Message, Notification, Output,
    diffusion::{BundleOffer, DiffusionMessage, ShortId},
};

/// The node's keys, peers and chain, and the wrapper's outputs.
pub struct Context {
    /// The node's clock, with any skew.
    pub now: Timestamp,
    pub config: Arc<ChainConfig>,
    pub keys: NodeKeys,
    pub rng: ChaCha8Rng,
    /// The mesh peers, with the salt of each one's bundle subscription.
    pub peer_salts: BTreeMap<PeerId, u64>,
    pub view: Option<Arc<ChainView>>,
    pub branch: Option<Arc<BranchView>>,
    pub outputs: VecDeque<Output>,
    /// The node receives these before its next event.
    pub injected_events: Vec<Event>,
    pub action_counts: BTreeMap<&'static str, u64>,
}

impl Context {
    pub fn new(config: Arc<ChainConfig>, keys: NodeKeys) -> Self {
        Self {
            now: config.start_time,
            rng: ChaCha8Rng::from_seed(keys.node_key.public_key().0),
            config,
            keys,
            peer_salts: BTreeMap::new(),
            view: None,
            branch: None,
            outputs: VecDeque::new(),
            injected_events: Vec::new(),
            action_counts: BTreeMap::new(),
        }
    }

    pub fn observe_event(&mut self, event: &Event) {
        match event {
            Event::Message {
                peer,
                message: Message::Diffusion(DiffusionMessage::Subscribe { salt, .. }),
            } => self.peer_salts.insert(*peer, *salt),
            Event::PeerDisconnected { peer } => self.peer_salts.remove(peer),
            _ => None,
        };
    }

    pub fn observe_output(&mut self, output: &Output) {
        match output {
            Output::Notify(Notification::ChainChanged(view)) => self.view = Some(view.clone()),
            Output::Notify(Notification::BranchChanged(branch)) => {
                self.branch = Some(branch.clone())
            }
            _ => {}
        }
    }

    pub fn send_message(&mut self, peer: PeerId, priority: Priority, message: impl Into<Message>) {
        self.outputs.push_back(Output::Send {
            peer,
            priority,
            message: message.into(),
        });
    }

    pub fn send_inventory(
        &mut self,
        peer: PeerId,
        offers: Vec<BundleOffer>,
        requests: Vec<ShortId>,
    ) {
        self.send_message(
            peer,
            Priority::Control,
            DiffusionMessage::Inventory {
                queue_delay_ms: 0,
                offers,
                requests,
                is_catching_up: None,
            },
        );
    }

    pub fn broadcast_message(&mut self, priority: Priority, message: impl Into<Message>) {
        let message = message.into();
        self.outputs
            .extend(self.peer_salts.keys().map(|&peer| Output::Send {
                peer,
                priority,
                message: message.clone(),
            }));
    }

    /// Pairs `header`, a child of the tip or of a block of its epoch, with its context.
    pub fn create_anchor(&self, header: &Header) -> Option<Anchor> {
        let praos = &self.view.as_ref()?.tip().praos;
        Some(Anchor {
            header: header.clone(),
            context: praos.get_epoch_context(&self.config, header.slot)?,
        })
    }

    /// Returns the timing of the tip's epoch.
    pub fn get_timing(&self) -> Timing {
        (self.view.as_ref()).map_or(self.config.initial_timing, |view| {
            self.config.get_block_timing(view.tip())
        })
    }

    pub fn count_action(&mut self, action: &'static str) {
        *self.action_counts.entry(action).or_default() += 1;
    }

    /// Proposes a large endorser block that does not exist.
    pub fn create_spam_proposal(&mut self) -> EbProposal {
        let hash = EbHash(Hash32(self.rng.random()));
        // Nodes reject an oversized announcement without asking for its data.
        let max_eb_bytes = self
            .view
            .as_ref()
            .map_or(0, |view| view.tip().praos.context().parameters.max_eb_bytes);
        let bundle_bytes = (max_eb_bytes / 10 * 9).min(10_000_000) as u32;
        let eb = EbReference {
            hash,
            manifest_bytes: bundle_bytes / 300,
            bundle_bytes,
            transaction_bytes: bundle_bytes / 10 * 9,
        };
        EbProposal {
            eb,
            budget_level: 0,
            replaces: None,
            valid_until: None,
            work_level: None,
        }
    }
}
