//! Delivers the events of each component to the others.

use surge_consensus::{CheckpointCertificate, FollowUp, VoteSubject};
use surge_core::{PeerId, ProtocolLimits};

use super::Node;
use crate::{
    Notification,
    chain::{ChainEvent, ChainMessage},
    diffusion::{BodyOutline, Demand, DiffusionEvent},
    endorsement::EndorsementEvent,
    peers::PeerEvent,
    production::SignedMessage,
    votes::VoteEvent,
};

impl Node {
    /// Delivers the components' events to each other until none is left.
    pub(super) fn route_internal_events(&mut self) {
        loop {
            self.chain
                .set_checkpoints(&mut self.effects, self.finality.get_checkpoints());
            if let Some((peer, reason)) = self.effects.poll_violation() {
                self.peers.ban_peer(&mut self.effects, peer, reason);
            } else if let Some(event) = self.peers.poll_event() {
                self.route_peer_event(event);
            } else if let Some(event) = self.endorsement.poll_event() {
                self.route_endorsement_event(event);
            } else if let Some(event) = self.chain.poll_event() {
                self.route_chain_event(event);
            } else if let Some(event) = self.votes.poll_event() {
                self.route_vote_event(event);
            } else if let Some(event) = self.diffusion.poll_event() {
                self.route_diffusion_event(event);
            } else if let Some(bundle) = self.mempool.poll_bundle() {
                self.diffusion.publish_bundle(&mut self.effects, bundle);
            } else if !self.advance_validation() {
                return;
            }
        }
    }

    pub(super) fn publish_product(&mut self, product: SignedMessage) {
        let effects = &mut self.effects;
        match product {
            SignedMessage::Block {
                header,
                body,
                body_bundles,
                data,
                lacks_parent_state,
            } => {
                tracing::info!(height = header.height, slot = header.slot, hash = %header.hash(), "forged a block");
                self.own_blocks.record_forged(&header);
                self.finality.record_forged(self.chain.view(), &header);
                self.chain.publish_header(effects, header.clone());
                let outline =
                    BodyOutline::sign(&self.node_key, header.hash(), &body, &body_bundles);
                self.diffusion.publish_body(effects, &header, body, outline);
                if let Some(data) = data {
                    self.diffusion
                        .publish_endorser_block(effects, header.slot, data);
                }
                effects.notify(Notification::BlockForged(header.clone()));
                if lacks_parent_state {
                    effects.notify(Notification::BlockForgedEmpty(header.hash()));
                }
            }
            SignedMessage::FollowUp {
                follow_up,
                slot,
                data,
            } => {
                self.route_follow_up(None, follow_up);
                self.diffusion
                    .publish_endorser_block(&mut self.effects, slot, data);
            }
        }
    }

    /// Defers a follow-up whose anchor the chain does not know.
    pub(super) fn route_follow_up(&mut self, source: Option<PeerId>, follow_up: FollowUp) {
        if let Some(anchor) = self.chain.get_anchor(&follow_up.announcement().anchor) {
            self.endorsement
                .handle_follow_up(&mut self.effects, anchor, source, follow_up);
        } else if let Some(peer) = source {
            self.endorsement.defer_follow_up(peer, follow_up);
        }
    }

    /// Lets the components act on new data. Returns false if none had anything new.
    fn advance_validation(&mut self) -> bool {
        let (effects, diffusion) = (&mut self.effects, &self.diffusion);
        let updates = [
            self.chain
                .update_demand(effects, diffusion, &self.endorsement),
            self.sync.snapshot.poll_demand(),
            self.endorsement
                .update_demand(effects, diffusion, self.chain.is_tip_executed())
                .map(|endorser_blocks| Demand {
                    endorser_blocks,
                    ..Demand::default()
                }),
            self.sync.backfill.update_demand(effects, diffusion),
        ];
        if updates.iter().all(Option::is_none) {
            return false;
        }
        let mut demand = Demand::default();
        for (current, update) in self.demands.iter_mut().zip(updates) {
            if let Some(update) = update {
                *current = update;
            }
            demand.bodies.extend_from_slice(&current.bodies);
            demand.endorser_blocks.extend(&current.endorser_blocks);
            demand.snapshot = demand.snapshot.or_else(|| current.snapshot.clone());
        }
        self.diffusion.set_demand(&mut self.effects, demand);
        true
    }

    fn route_peer_event(&mut self, event: PeerEvent) {
        let effects = &mut self.effects;
        match event {
            PeerEvent::Added(peer, info) => {
                self.clock.add_peer(effects, peer);
                self.finality.add_peer(effects, peer);
                self.chain.add_peer(effects, peer);
                self.sync.add_peer(effects, peer, &info);
                self.endorsement.add_peer(effects, peer, &info);
                self.diffusion.add_peer(effects, peer, &info);
                self.diffusion
                    .update_peer_classes(|peer| self.peers.get_class(peer));
                self.votes.add_peer(effects, peer, &info);
                self.mempool.add_peer(effects, peer, &info);
                self.mempool
                    .update_peer_stakes(|peer| self.peers.is_load_reporter(peer));
            }
            PeerEvent::Removed(peer) => {
                self.clock.remove_peer(peer);
                self.finality.remove_peer(peer);
                self.chain.remove_peer(peer);
                self.sync.remove_peer(peer);
                self.endorsement.remove_peer(peer);
                self.diffusion.remove_peer(effects, peer);
                self.votes.remove_peer(peer);
                self.mempool.remove_peer(effects, peer);
            }
        }
    }

    fn route_chain_event(&mut self, event: ChainEvent) {
        let effects = &mut self.effects;
        match event {
            ChainEvent::HeaderVerified(anchor, source) => {
                if !self.finality.check_restart_header(&anchor) {
                    let reason = "the installed restart statement lacks a quorum";
                    return self.chain.invalidate_block(anchor.header.hash(), reason);
                }
                if (self.pool_keys.as_ref())
                    .is_some_and(|keys| keys.pool_id == anchor.header.issuer())
                {
                    self.own_blocks.check_header(effects.now, &anchor.header);
                }
                self.votes.record_flood(&anchor.header, source);
                let message = ChainMessage::Header(anchor.header.clone()).into();
                self.endorsement
                    .handle_header(effects, anchor, message, source)
            }
            ChainEvent::ViewChanged(view) => {
                let parameters = &view.tip().praos.context().parameters;
                effects.limits = ProtocolLimits::new(&self.config, parameters, &self.settings);
                self.own_blocks.set_chain(&view);
                effects.notify(Notification::ChainChanged(view.clone()));
                self.peers
                    .set_stake(effects, &view.confirmed.praos.context().stake);
                self.diffusion.set_chain(effects, view.clone());
                self.diffusion
                    .update_peer_classes(|peer| self.peers.get_class(peer));
                self.mempool
                    .update_peer_stakes(|peer| self.peers.is_load_reporter(peer));
                self.sync.backfill.set_chain(effects, view.clone());
                self.endorsement.set_chain(effects, view);
            }
            ChainEvent::BundlesPostponed(height) => self.sync.backfill.add_height(effects, height),
            ChainEvent::SegmentMismatch(segment) => {
                self.diffusion.reject_segment(effects, &segment)
            }
        }
    }

    pub(super) fn update_sync(&mut self) {
        let Self {
            effects,
            sync,
            chain,
            finality,
            diffusion,
            ..
        } = self;
        sync.advance_history(effects, chain);
        let step = sync
            .snapshot
            .handle_tick(effects, chain, finality, diffusion);
        finality.demand_proof(step.unproved_height);
        chain.set_replay_mode(effects, step.replay_mode);
        if let Some(block) = step.conflicting_block {
            chain.record_history_conflict(block);
        }
        if let Some(import) = step.import {
            if let Some(certificate) = &import.certificate {
                finality.handle_certificate(effects, chain.view(), certificate);
            }
            sync.backfill.add_snapshot_import(effects, &import.snapshot);
            let history = sync.history.add_import(import.unlinked);
            chain.write_snapshot_import(effects, import.snapshot, history);
        }
        sync.update_status(
            effects,
            chain,
            finality,
            &self.clock,
            self.endorsement.has_overdue_eb(),
        );
    }

    fn route_endorsement_event(&mut self, event: EndorsementEvent) {
        let effects = &mut self.effects;
        match event {
            EndorsementEvent::Announced {
                id,
                committee,
                voting_ends,
                expires,
                flood,
                voting_starts,
            } => {
                self.health.progress.record_announcement(effects.now);
                let subject = VoteSubject::EndorserBlock(id);
                self.votes
                    .open_subject(effects, subject, committee, voting_ends, expires);
                self.votes.set_route(&subject, flood, voting_starts);
            }
            EndorsementEvent::EchoOpened {
                id,
                committee,
                flood,
                period,
            } => {
                let (subject, (start, end)) = (VoteSubject::Echo(id), period.into_inner());
                self.votes
                    .open_subject(effects, subject, committee, end, end);
                self.votes.set_route(&subject, flood, start);
            }
            EndorsementEvent::Echo(id) => {
                if let Some(keys) = &self.pool_keys {
                    self.votes.cast_vote(effects, VoteSubject::Echo(id), keys);
                }
            }
            EndorsementEvent::Equivocated(id) => {
                (self.votes).end_voting(effects.now, &VoteSubject::Echo(id));
                (self.votes).end_voting(effects.now, &VoteSubject::EndorserBlock(id))
            }
            EndorsementEvent::ManifestNeeded(peer, eb) => {
                self.diffusion.subscribe_to_manifest(effects, peer, &eb)
            }
            EndorsementEvent::ValidationEnded => self.chain.handle_data_progress(),
            EndorsementEvent::SegmentMismatch(segment) => {
                self.diffusion.reject_segment(effects, &segment)
            }
            EndorsementEvent::Vote(id) => {
                if let Some(keys) = &self.pool_keys
                    && self
                        .votes
                        .cast_vote(effects, VoteSubject::EndorserBlock(id), keys)
                {
                    effects.notify(Notification::EbVoted { id });
                }
            }
            EndorsementEvent::BranchChanged(view, branch) => {
                self.mempool.set_chain(effects, view, branch.clone());
                effects.notify(Notification::BranchChanged(branch));
            }
        }
    }

    fn route_vote_event(&mut self, event: VoteEvent) {
        let effects = &mut self.effects;
        let VoteEvent::Certified {
            subject,
            certificate,
            signer_stake,
        } = event;
        match subject {
            VoteSubject::EndorserBlock(id) => {
                self.mempool.record_certificate(effects.now, id);
                self.endorsement
                    .handle_certificate(effects, id, certificate, signer_stake);
                self.health.progress.record_certificate();
            }
            VoteSubject::Echo(id) => self.endorsement.handle_echo_certificate(id),
            VoteSubject::Heartbeat(_) => {}
            VoteSubject::Checkpoint(link) => {
                self.finality.handle_flooded_certificate(
                    effects,
                    self.chain.view(),
                    &CheckpointCertificate { link, certificate },
                );
            }
        }
    }

    fn route_diffusion_event(&mut self, event: DiffusionEvent) {
        match event {
            DiffusionEvent::Bundle(bundle) => {
                self.endorsement
                    .record_bundle(self.effects.now, &bundle.bundle, 0);
                self.mempool.add_bundle(&mut self.effects, bundle);
            }
            DiffusionEvent::UnresolvedStrings(bundle, bytes) => {
                (self.endorsement).record_bundle(self.effects.now, &bundle, bytes)
            }
            DiffusionEvent::Progress => {
                self.chain.handle_data_progress();
                self.endorsement.handle_data_progress();
                self.sync.backfill.handle_data_progress();
            }
            DiffusionEvent::InvalidBody(hash) => self
                .chain
                .invalidate_block(hash, "the body does not decode"),
            // A node that is ready can wait, and new peers would only add to a congestion.
            DiffusionEvent::DataUnavailable if self.effects.readiness.is_ready() => {}
            DiffusionEvent::DataUnavailable => self.peers.redraw_peer(&mut self.effects),
            DiffusionEvent::SlowPeer(peer) => {
                self.peers
                    .replace_peer(&mut self.effects, peer, "requests timed out".to_owned());
            }
        }
    }
}
