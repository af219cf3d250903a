//! Takes an inbound slot at every node whose address it learns, and gives those nodes nothing.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::SocketAddr,
    time::Duration,
};

use rand::Rng;
use surge_consensus::{BlockHash, EbHash, Timestamp};
use surge_core::{ChainPoint, PeerId, Priority};
use surge_crypto::Hash32;
use surge_ledger::WriteSetForm;
use surge_protocol::{
    Event, Message, Output,
    chain::ChainMessage,
    clock::ClockMessage,
    diffusion::{BundleOffer, DiffusionMessage, SegmentKey},
    peers::PeerMessage,
};

use super::{Behavior, Context};

/// Period of the dials to nodes without a connection, and of the false claims.
const ROUND_INTERVAL: Duration = Duration::from_secs(3);
const FALSE_HEIGHT: u64 = 1_000_000;
const FALSE_CLOCK_OFFSET: Duration = Duration::from_secs(3_600);
const FALSE_OFFERS_PER_ROUND: usize = 16;

/// What the node does with its slots.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SlotUse {
    Silent,
    /// Claims a longer chain, another time, and bundles that do not exist.
    Lying,
    /// Requests the same bundles from all peers, at the byte budget's rate in total. From a peer
    /// that reports a gateway's queue it requests write sets, as if it were catching up.
    Downloading,
}

pub struct InboundSlots {
    slot_use: SlotUse,
    addresses: BTreeSet<SocketAddr>,
    /// The wrapped node does not know these connections.
    connections: BTreeMap<PeerId, SocketAddr>,
    gateways: BTreeSet<PeerId>,
    /// The EBs of the last two headers, of which every peer has stored the older.
    recent_ebs: VecDeque<EbHash>,
    next_round_time: Timestamp,
    /// The time by which the requested bundles have arrived.
    download_end_time: Timestamp,
}

impl InboundSlots {
    pub fn new(slot_use: SlotUse) -> Self {
        Self {
            slot_use,
            addresses: BTreeSet::new(),
            connections: BTreeMap::new(),
            gateways: BTreeSet::new(),
            recent_ebs: VecDeque::new(),
            next_round_time: Timestamp::default(),
            download_end_time: Timestamp::default(),
        }
    }

    fn run_round(&mut self, context: &mut Context) {
        self.next_round_time = context.now + ROUND_INTERVAL;
        let connected = self.connections.values().copied().collect();
        context.outputs.extend(
            self.addresses
                .difference(&connected)
                .map(|&address| Output::Connect { address }),
        );
        for &peer in self
            .connections
            .keys()
            .filter(|_| self.slot_use == SlotUse::Lying)
        {
            send_false_tip(context, peer);
            let offers = (0..FALSE_OFFERS_PER_ROUND)
                .map(|_| BundleOffer(context.rng.random()))
                .collect();
            context.send_inventory(peer, offers, Vec::new());
        }
    }

    fn request_segments(&mut self, context: &mut Context) -> Option<()> {
        self.gateways
            .retain(|peer| self.connections.contains_key(peer));
        let key = SegmentKey {
            eb: *self.recent_ebs.front()?,
            index: 0,
        };
        for &peer in &self.gateways {
            let message = DiffusionMessage::GetSegment {
                key,
                form: WriteSetForm::Full,
                priority: Priority::Committed,
            };
            context.send_message(peer, Priority::Control, message);
            context.count_action("useless_segment_request");
        }
        Some(())
    }

    fn handle_message(&mut self, context: &mut Context, peer: PeerId, message: Message) {
        match (message, self.slot_use) {
            (
                Message::Peers(PeerMessage::JoinReply {
                    is_accepted,
                    addresses,
                }),
                _,
            ) => {
                self.addresses.extend(addresses);
                if !is_accepted {
                    return disconnect_peer(context, peer);
                }
                context.count_action("taken_slot");
                if self.slot_use != SlotUse::Silent {
                    context.send_message(
                        peer,
                        Priority::Control,
                        DiffusionMessage::Subscribe { salt: 0 },
                    );
                }
            }
            (Message::Peers(PeerMessage::Leave), _) => disconnect_peer(context, peer),
            (Message::Chain(ChainMessage::Header(header)), SlotUse::Downloading) => {
                if let Some(proposal) = &header.proposal
                    && !self.recent_ebs.contains(&proposal.eb.hash)
                {
                    self.recent_ebs
                        .drain(..self.recent_ebs.len().saturating_sub(1));
                    self.recent_ebs.push_back(proposal.eb.hash);
                }
            }
            (Message::Chain(ChainMessage::GetTip), SlotUse::Lying) => send_false_tip(context, peer),
            (Message::Clock(ClockMessage::Query), SlotUse::Lying) => {
                context.send_message(
                    peer,
                    Priority::Control,
                    ClockMessage::Report(context.now + FALSE_CLOCK_OFFSET),
                );
            }
            (
                Message::Diffusion(DiffusionMessage::Inventory {
                    queue_delay_ms: 1_000..,
                    ..
                }),
                SlotUse::Downloading,
            ) => {
                self.gateways.insert(peer);
            }
            (
                Message::Diffusion(DiffusionMessage::Inventory { offers, .. }),
                SlotUse::Downloading,
            ) if self.download_end_time <= context.now => {
                let size_bytes: u64 = offers.iter().map(|offer| offer.size()).sum();
                let rate_bytes_s = context.config.initial_parameters.budget_rate_bytes_s;
                self.download_end_time =
                    context.now + Duration::from_micros(size_bytes * 1_000_000 / rate_bytes_s);
                let requests = offers.into_iter().map(BundleOffer::id).collect();
                context.send_inventory(peer, Vec::new(), requests);
                context.count_action("useless_request");
            }
            _ => {}
        }
    }
}

fn send_false_tip(context: &mut Context, peer: PeerId) {
    let tip = ChainPoint {
        height: FALSE_HEIGHT,
        hash: BlockHash(Hash32(context.rng.random())),
    };
    context.send_message(peer, Priority::Control, ChainMessage::Tip(tip));
    context.count_action("false_tip");
}

fn disconnect_peer(context: &mut Context, peer: PeerId) {
    context.outputs.push_back(Output::Disconnect {
        peer,
        reason: "the slot is released".into(),
    });
}

impl Behavior for InboundSlots {
    fn filter_event(&mut self, context: &mut Context, event: Event) -> Option<Event> {
        match event {
            Event::Tick { .. } if context.now >= self.next_round_time => self.run_round(context),
            Event::Tick { .. } => _ = self.request_segments(context),
            Event::PeerConnected { peer, info } if info.is_outbound => {
                self.connections.insert(peer, info.address);
                context.send_message(peer, Priority::Control, PeerMessage::Join(None));
                // The wrapped node may have dialed this address.
                return Some(Event::ConnectFailed {
                    address: info.address,
                });
            }
            Event::PeerDisconnected { peer } if self.connections.remove(&peer).is_some() => {
                return None;
            }
            Event::Message { peer, message } if self.connections.contains_key(&peer) => {
                self.handle_message(context, peer, message);
                return None;
            }
            _ => {}
        }
        Some(event)
    }

    fn observe_output(&mut self, _context: &Context, output: &Output) {
        if let &Output::Connect { address } = output {
            self.addresses.insert(address);
        }
    }

    fn end_fault(&mut self, context: &mut Context) {
        self.connections
            .keys()
            .for_each(|&peer| disconnect_peer(context, peer));
    }
}
