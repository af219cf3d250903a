//! Obtains the certificate of one subject: from votes while voting lasts, or from a peer.

use std::collections::BTreeMap;
use std::time::Duration;

use surge_consensus::{
    Bitmap, Certificate, CertificateError, PoolKeys, Timestamp, Vote, VoteSubject,
};
use surge_core::{JobId, PeerId, Priority, WireVersion};

use super::VoteMessage;
use super::jobs::SubjectContext;
use super::peer_set::PeerSet;
use super::relay::Relay;
use super::spreading::{SPREAD_PEER_COUNT, SpreadPolicy, Timeouts};
use super::tally::Tally;
use super::trees::Upstreams;
use crate::{Effects, peers::PeerClass};

/// Minimum time between two requests.
const REQUEST_INTERVAL: Duration = Duration::from_millis(200);

/// Time between vote requests until the node learns that a vote exists.
const IDLE_REQUEST_INTERVAL: Duration = Duration::from_secs(2);

/// After voting ends, the time between certificate requests doubles up to this value.
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(4);

/// Most announcements without votes were bypassed or are spam. Their certificate requests are
/// repeated at this interval in total, whatever their number.
const SHARED_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// The pool's durable vote, which reaches more peers the longer the subject lacks a certificate.
#[derive(Debug)]
struct OwnVote {
    vote: Vote,
    /// When it is next spread to [`SPREAD_PEER_COUNT`] further peers.
    spread_time: Timestamp,
    /// The peers that have been sent it as [`VoteMessage::OwnVote`].
    recipients: Vec<PeerId>,
}

/// The state of an open subject that has no certificate yet.
#[derive(Debug)]
pub(super) struct Collector {
    context: SubjectContext,
    voting_ends: Timestamp,
    /// `None` once voting has ended.
    tally: Option<Tally>,
    /// The first certificate from each peer.
    unverified_certificates: BTreeMap<PeerId, Certificate>,
    relay: Relay,
    timeouts: Timeouts,
    /// From this time on, the node polls its peers, which needs no root.
    polling_starts: Timestamp,
    own_vote: Option<OwnVote>,
    has_voted: bool,
    has_seen_vote: bool,
    /// The job that verifies a batch of votes.
    vote_job: Option<JobId>,
    /// Whether a job aggregates or verifies a certificate.
    is_certifying: bool,
    has_rejected_certificate: bool,
    peer_rotation: Vec<PeerId>,
    request_interval: Duration,
    next_request_time: Timestamp,
    /// The peer and the deadline of the unanswered vote request.
    awaited_reply: Option<(PeerId, Timestamp)>,
}

impl Collector {
    pub fn new(context: SubjectContext, now: Timestamp, voting_ends: Timestamp) -> Self {
        Self {
            tally: Some(Tally::new(context.committee.clone())),
            relay: Relay::new(context.subject, context.committee.seats().len()),
            context,
            voting_ends,
            unverified_certificates: BTreeMap::new(),
            timeouts: Timeouts::default(),
            polling_starts: now,
            own_vote: None,
            has_voted: false,
            has_seen_vote: false,
            vote_job: None,
            is_certifying: false,
            has_rejected_certificate: false,
            peer_rotation: Vec::new(),
            request_interval: IDLE_REQUEST_INTERVAL,
            next_request_time: now + IDLE_REQUEST_INTERVAL,
            awaited_reply: None,
        }
    }

    /// Signs the pool's vote, unless it has voted, has no usable seat, or voting has ended.
    pub fn sign_vote(&mut self, now: Timestamp, keys: &PoolKeys) -> Option<Vote> {
        if self.has_voted || now > self.voting_ends {
            return None;
        }
        let SubjectContext {
            era_id,
            subject,
            committee,
        } = &self.context;
        let (seat, key) = committee.find_voter(keys)?;
        self.has_voted = true;
        Some(Vote {
            seat,
            signature: subject.sign(era_id, key),
        })
    }

    /// Ends voting at once. Certificates are still requested and accepted.
    pub fn end_voting(&mut self, now: Timestamp) {
        self.voting_ends = self.voting_ends.min(now);
        (self.relay.upstreams, self.own_vote) = (Upstreams::default(), None);
    }

    /// Relays votes to `upstreams`. The timeouts run from the own vote, or from `voting_starts` until
    /// the pool has voted. Without that time, the node also polls at once.
    pub fn set_upstreams(&mut self, upstreams: Upstreams, voting_starts: Option<Timestamp>) {
        self.relay.upstreams = upstreams;
        if let Some(time) = voting_starts {
            self.timeouts = Timeouts::new(match self.context.subject {
                // The equivocation wait ends sooner than polling could.
                VoteSubject::Echo(_) => Duration::from_secs(60),
                _ => self.voting_ends.duration_since(time),
            });
            self.polling_starts = time + self.timeouts.polling;
        }
    }

    /// Counts and sends the pool's own vote, which is now durable.
    pub fn add_own_vote(
        &mut self,
        effects: &mut Effects,
        peers: &PeerSet,
        policy: &SpreadPolicy,
        vote: Vote,
    ) {
        let Some(tally) = &mut self.tally else { return };
        let now = effects.now;
        tally.add_verified(vote);
        self.relay.add_to_every_tree(&[vote]);
        self.polling_starts = now + self.timeouts.polling;
        self.own_vote = Some(OwnVote {
            vote,
            spread_time: now + self.timeouts.spreading,
            recipients: Vec::new(),
        });
        self.relay_votes(effects, peers);
        if self.timeouts.spreading.is_zero() || policy.is_eager(now) {
            self.spread_own_vote(effects, peers);
        }
        self.shorten_request_interval(now);
        self.start_certification(effects);
    }

    /// Returns whether the pool has voted, and has not needed to spread its vote.
    pub fn is_vote_timely(&self) -> bool {
        (self.own_vote.as_ref()).is_some_and(|own_vote| own_vote.recipients.is_empty())
    }

    /// Verifies `votes`, and then relays them along the tree at `tree_index`.
    pub fn add_routed_votes(
        &mut self,
        effects: &mut Effects,
        peers: &PeerSet,
        peer: PeerId,
        votes: &[Vote],
        tree_index: u8,
    ) {
        self.queue_votes(effects.now, peer, votes);
        self.relay.add_to_tree(tree_index, votes);
        self.relay_votes(effects, peers);
        self.start_vote_verification(effects);
    }

    /// Spread votes arrive singly from every peer. They wait for the next batch or tick, because
    /// each batch costs a pairing.
    pub fn add_spread_votes(
        &mut self,
        now: Timestamp,
        peer: PeerId,
        class: PeerClass,
        votes: &[Vote],
    ) {
        self.queue_votes(now, peer, votes);
        (self.relay).add_spread_votes(peer, class == PeerClass::OwnProducer, votes);
    }

    /// Adds the reply to the outstanding request, or else votes from a peer with one tree.
    pub fn add_reply(
        &mut self,
        effects: &mut Effects,
        peers: &PeerSet,
        peer: PeerId,
        votes: &[Vote],
    ) {
        let is_reply = (self.awaited_reply)
            .take_if(|(awaited_peer, _)| *awaited_peer == peer)
            .is_some();
        if !is_reply && effects.get_peer_version(peer) == WireVersion::V5 {
            return self.add_routed_votes(effects, peers, peer, votes, 0);
        }
        self.queue_votes(effects.now, peer, votes);
        self.start_vote_verification(effects);
    }

    fn queue_votes(&mut self, now: Timestamp, peer: PeerId, votes: &[Vote]) {
        if let Some(tally) = self.tally.as_mut().filter(|_| !votes.is_empty()) {
            tally.add_unverified(peer, votes);
            self.shorten_request_interval(now);
        }
    }

    pub fn serve_votes(
        &mut self,
        now: Timestamp,
        peer: PeerId,
        excluded_seats: &Bitmap,
    ) -> Vec<Vote> {
        let Some(tally) = &mut self.tally else {
            return Vec::new();
        };
        let votes = tally.serve_votes(peer, excluded_seats);
        if excluded_seats.count_ones() > 0 {
            self.shorten_request_interval(now);
        }
        votes
    }

    pub fn finish_vote_verification(
        &mut self,
        effects: &mut Effects,
        peers: &PeerSet,
        results: Vec<(PeerId, Result<Vec<Vote>, CertificateError>)>,
    ) {
        self.vote_job = None;
        let Some(tally) = &mut self.tally else { return };
        for (_, result) in results {
            match result {
                Ok(votes) => votes.into_iter().for_each(|vote| tally.add_verified(vote)),
                Err(_) => tally.reset_received_seats(),
            }
        }
        self.relay_votes(effects, peers);
        self.start_certification(effects);
        self.start_vote_verification(effects);
    }

    pub fn cancel_vote_job(&self, effects: &mut Effects) {
        if let Some(id) = self.vote_job {
            effects.jobs.cancel_job(id);
        }
    }

    pub fn add_certificate(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        certificate: Certificate,
    ) {
        let (actual, expected) = (
            certificate.signers.len(),
            self.context.committee.seats().len(),
        );
        // Checked before queueing, because it bounds the size of the queue.
        if actual != expected {
            return effects.report_violation(
                peer,
                CertificateError::WrongBitmapLength { actual, expected },
            );
        }
        self.unverified_certificates
            .entry(peer)
            .or_insert(certificate);
        self.start_certification(effects);
    }

    pub fn get_verified_seats(&self) -> Option<&Bitmap> {
        self.tally.as_ref().map(Tally::verified_seats)
    }

    pub fn has_certificate_from(&self, peer: &PeerId) -> bool {
        self.unverified_certificates.contains_key(peer)
    }

    /// Reports the senders of `certificate` and continues with the next candidate.
    pub fn reject_certificate(
        &mut self,
        effects: &mut Effects,
        certificate: &Certificate,
        error: &CertificateError,
    ) {
        for (peer, _) in self
            .unverified_certificates
            .extract_if(.., |_, sent| sent == certificate)
        {
            effects.report_violation(peer, format_args!("invalid certificate: {error}"));
        }
        (self.is_certifying, self.has_rejected_certificate) = (false, true);
        self.start_vote_verification(effects);
        self.start_certification(effects);
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.unverified_certificates.remove(&peer);
        self.relay.remove_peer(peer);
        self.awaited_reply
            .take_if(|(awaited_peer, _)| *awaited_peer == peer);
        if let Some(tally) = &mut self.tally {
            tally.remove_peer(peer);
        }
    }

    /// Spreads the own vote, ends voting, times out the outstanding request and sends the next one,
    /// as each is due. `subject_count` subjects lack a certificate.
    pub fn handle_tick(
        &mut self,
        effects: &mut Effects,
        peers: &mut PeerSet,
        policy: &mut SpreadPolicy,
        subject_count: usize,
    ) {
        let now = effects.now;
        self.relay_votes(effects, peers);
        self.start_vote_verification(effects);
        if (self.own_vote.as_ref()).is_some_and(|own_vote| own_vote.spread_time <= now) {
            if self.is_vote_timely() && !self.timeouts.spreading.is_zero() {
                policy.record_timeout(now);
            }
            self.spread_own_vote(effects, peers);
        }
        if now < self.polling_starts.min(self.voting_ends) {
            return;
        }
        self.push_own_vote(effects, peers, usize::MAX);
        self.own_vote = None;
        if now > self.voting_ends && self.tally.take().is_some() {
            self.awaited_reply = None;
            self.request_interval = REQUEST_INTERVAL;
            self.next_request_time = now;
        }
        if let Some((peer, _)) = self.awaited_reply.take_if(|(_, deadline)| *deadline <= now) {
            peers.record_timeout(peer, now);
        }
        if self.awaited_reply.is_some() || now < self.next_request_time {
            return;
        }
        if self.tally.is_none() && !self.has_seen_vote {
            let min_interval = SHARED_RETRY_INTERVAL * subject_count as u32;
            self.request_interval = self.request_interval.max(min_interval);
        }
        self.send_request(effects, peers);
    }

    fn relay_votes(&mut self, effects: &mut Effects, peers: &PeerSet) {
        if let Some(tally) = &self.tally {
            self.relay.send_votes(effects, peers, tally);
        }
    }

    fn spread_own_vote(&mut self, effects: &mut Effects, peers: &PeerSet) {
        if let Some(own_vote) = &mut self.own_vote {
            own_vote.spread_time = effects.now + self.timeouts.spreading;
            self.push_own_vote(effects, peers, SPREAD_PEER_COUNT);
        }
    }

    /// Sends the own vote to at most `peer_count` further peers.
    fn push_own_vote(&mut self, effects: &mut Effects, peers: &PeerSet, peer_count: usize) {
        let Some(own_vote) = &mut self.own_vote else {
            return;
        };
        let (subject, vote) = (self.context.subject, own_vote.vote);
        for peer in peers.draw_peers(effects, peer_count, &own_vote.recipients) {
            own_vote.recipients.push(peer);
            effects.send(peer, Priority::Vote, VoteMessage::OwnVote { subject, vote });
        }
    }

    fn send_request(&mut self, effects: &mut Effects, peers: &PeerSet) {
        self.next_request_time = effects.now + self.request_interval;
        let Some((peer, reply_timeout)) = peers.select_peer(effects, &mut self.peer_rotation)
        else {
            return;
        };
        let subject = self.context.subject;
        let request = match &self.tally {
            Some(tally) if tally.has_quorum() => return,
            Some(tally) => {
                self.awaited_reply = Some((peer, effects.now + reply_timeout));
                VoteMessage::VoteRequest {
                    subject,
                    excluded_seats: tally.received_seats().clone(),
                }
            }
            None => {
                self.request_interval = MAX_REQUEST_INTERVAL.min(self.request_interval * 2);
                VoteMessage::CertificateRequest { subject }
            }
        };
        effects.send(peer, Priority::Vote, request);
    }

    fn shorten_request_interval(&mut self, now: Timestamp) {
        self.has_seen_vote = true;
        self.request_interval = REQUEST_INTERVAL;
        self.next_request_time = self.next_request_time.min(now + REQUEST_INTERVAL);
    }

    fn start_vote_verification(&mut self, effects: &mut Effects) {
        // A certificate makes the votes useless. They wait for at most one invalid certificate.
        let is_due =
            self.vote_job.is_none() && (!self.is_certifying || self.has_rejected_certificate);
        let Some(tally) = self.tally.as_mut().filter(|_| is_due) else {
            return;
        };
        let votes_by_peer = tally.take_unverified();
        if !votes_by_peer.is_empty() {
            self.vote_job = Some(effects.spawn(self.context.clone().into_vote_job(votes_by_peer)));
        }
    }

    /// Aggregates a local quorum, or else verifies the certificate of the longest-connected peer,
    /// so that new connections with invalid certificates cannot delay a valid one.
    fn start_certification(&mut self, effects: &mut Effects) {
        if self.is_certifying {
            return;
        }
        let job = if let Some((votes, stake)) = self.tally.as_ref().and_then(Tally::get_quorum) {
            self.context.clone().into_aggregation_job(votes, stake)
        } else if let Some(certificate) = self.unverified_certificates.values().next() {
            self.context
                .clone()
                .into_certificate_job(certificate.clone())
        } else {
            return;
        };
        self.is_certifying = true;
        effects.spawn(job);
    }
}
