//! Obtains the certificate of one subject: from votes while voting lasts, or from a peer.

use std::collections::BTreeMap;
use std::time::Duration;

use surge_consensus::{Bitmap, Certificate, CertificateError, PoolKeys, Timestamp, Vote};

use super::VoteMessage;
use super::jobs::SubjectContext;
use super::peer_set::PeerSet;
use super::tally::Tally;
use crate::{Effects, JobId, PeerId, Priority};

/// Minimum time between two requests. It also limits the rate of verification batches.
const REQUEST_INTERVAL: Duration = Duration::from_millis(200);

/// Time between vote requests until the node learns that a vote exists.
const IDLE_REQUEST_INTERVAL: Duration = Duration::from_secs(2);

/// After voting ends, the time between certificate requests doubles up to this value.
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(4);

/// One hop toward a producer. Each node passes verified votes to the peer that first sent it a header or
/// announcement, so they climb a tree of shortest paths, and only its root verifies them all.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    /// `None` at the root.
    pub upstream: Option<PeerId>,
    /// From this time on, the node polls all its peers, because a faulty one can drop a subtree.
    pub ends: Timestamp,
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
    route: Option<Route>,
    /// The pool's own vote, until all peers have been sent it.
    unpushed_vote: Option<Vote>,
    has_voted: bool,
    /// The job that verifies a batch of votes.
    vote_job: Option<JobId>,
    /// Whether a job aggregates or verifies a certificate.
    is_certifying: bool,
    has_rejected_certificate: bool,
    last_batch_time: Timestamp,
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
            context,
            voting_ends,
            unverified_certificates: BTreeMap::new(),
            route: None,
            unpushed_vote: None,
            has_voted: false,
            vote_job: None,
            is_certifying: false,
            has_rejected_certificate: false,
            last_batch_time: Timestamp::default(),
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
        (self.route, self.unpushed_vote) = (None, None);
    }

    pub fn set_route(&mut self, route: Route) {
        self.route = Some(route);
    }

    /// Counts and sends the pool's own vote, which is now durable.
    pub fn add_own_vote(&mut self, effects: &mut Effects, peers: &PeerSet, vote: Vote) {
        let Some(tally) = &mut self.tally else { return };
        tally.add_verified(vote);
        self.unpushed_vote = Some(vote);
        self.advance_route(effects);
        self.push_own_vote(effects, peers);
        self.shorten_request_interval(effects.now);
        self.start_certification(effects);
    }

    pub fn add_votes(&mut self, effects: &mut Effects, peer: PeerId, votes: &[Vote]) {
        if let Some(tally) = &mut self.tally
            && !votes.is_empty()
        {
            tally.add_unverified(peer, votes);
            self.shorten_request_interval(effects.now);
            self.advance_route(effects);
        }
    }

    /// Verifies the queued votes at once if `peer` answered the outstanding request.
    pub fn complete_request(&mut self, effects: &mut Effects, peer: PeerId) {
        if self
            .awaited_reply
            .take_if(|(awaited_peer, _)| *awaited_peer == peer)
            .is_some()
        {
            self.start_vote_verification(effects);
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
        self.advance_route(effects);
        self.start_certification(effects);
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
        self.route.take_if(|route| route.upstream == Some(peer));
        self.awaited_reply
            .take_if(|(awaited_peer, _)| *awaited_peer == peer);
        if let Some(tally) = &mut self.tally {
            tally.remove_peer(peer);
        }
    }

    /// Ends voting, times out the outstanding request and sends the next one, as each is due.
    pub fn handle_tick(&mut self, effects: &mut Effects, peers: &mut PeerSet) {
        let now = effects.now;
        self.route.take_if(|route| route.ends <= now);
        if self.route.is_some() {
            return;
        }
        self.push_own_vote(effects, peers);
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
        if now >= self.last_batch_time + REQUEST_INTERVAL {
            self.start_vote_verification(effects);
        }
        self.send_request(effects, peers);
    }

    /// Passes the newly verified votes upstream, and verifies the queued ones without delay.
    fn advance_route(&mut self, effects: &mut Effects) {
        let (Some(route), Some(tally)) = (self.route, &mut self.tally) else {
            return;
        };
        if let Some(peer) = route.upstream {
            let (subject, votes) = (
                self.context.subject,
                tally.serve_votes(peer, &Bitmap::new(0)),
            );
            if !votes.is_empty() {
                effects.send(peer, Priority::Vote, VoteMessage::Votes { subject, votes });
            }
        }
        self.start_vote_verification(effects);
    }

    fn push_own_vote(&mut self, effects: &mut Effects, peers: &PeerSet) {
        if let Some(vote) = self.unpushed_vote.take_if(|_| self.route.is_none()) {
            let subject = self.context.subject;
            peers.broadcast(effects, &VoteMessage::OwnVote { subject, vote }, |_| true);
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
            Some(tally) if tally.get_quorum().is_some() => return,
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
            self.last_batch_time = effects.now;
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
            self.context
                .clone()
                .into_aggregation_job(votes.to_vec(), stake)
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
