//! Gathers votes into certificates, for endorser blocks and checkpoints alike.
//!
//! 1. A voter stores its vote, then sends it toward the roots of three [trees](trees). Each node
//!    on the way verifies votes in batches, and relays only verified ones.
//! 2. A node that reaches the quorum aggregates a certificate and floods it. A node with a
//!    certificate drops the votes and answers every request with the certificate.
//! 3. A voter without the certificate [spreads](spreading) its vote to more peers, which relay it
//!    along all trees. After repeated timeouts it does that at once.
//! 4. As a last resort, each node asks one peer at a time for the votes that it lacks. Each
//!    exchange nearly doubles its votes, and it receives each vote about once.
//!
//! Messages about a subject that is not open are dropped without verification. A node that opens a
//! subject late recovers by asking.

mod cache;
mod collector;
mod jobs;
mod message;
mod metrics;
mod peer_set;
mod relay;
mod spreading;
mod tally;
mod trees;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use surge_consensus::{
    Bitmap, Certificate, ChainConfig, CheckpointLink, Committee, Header, PoolKeys, Round,
    Timestamp, Vote, VoteSubject,
};
use surge_crypto::codec;
use surge_ledger::Coin;

pub use cache::VoteCache;
pub use jobs::VoteJobResult;
pub use message::{MAX_VOTES_PER_MESSAGE, VoteMessage};
pub use trees::{Flood, TREE_COUNT};

use crate::{Effects, peers::PeerClass};
use collector::Collector;
use jobs::{Outcome, SubjectContext};
use peer_set::PeerSet;
use spreading::SpreadPolicy;
use surge_core::{PeerId, PeerInfo, Priority, Record, SignedKind, WriteTicket};
use trees::{FloodTable, Upstreams};

/// Upper bound on open subjects. Beyond it, the endorser block subject that expires first is closed.
const MAX_OPEN_SUBJECTS: usize = 1_024;

/// Period at which expired subjects are closed and the reply limit of each peer is renewed.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// What [`VoteAggregator`] reports to the node.
#[derive(Clone, Debug)]
pub enum VoteEvent {
    /// An open subject has a valid certificate. Reported once per subject.
    Certified {
        subject: VoteSubject,
        certificate: Certificate,
        signer_stake: Coin,
    },
}

#[derive(Debug, Default)]
struct Counters {
    cast_votes: u64,
    received_votes: u64,
    verified_votes: u64,
    certificates: u64,
}

/// The votes and certificates of all open subjects.
#[derive(Debug)]
pub struct VoteAggregator {
    config: Arc<ChainConfig>,
    peers: PeerSet,
    /// Every open subject. Each is also in either `collectors` or `certificates`.
    expiry_times: BTreeMap<VoteSubject, Timestamp>,
    collectors: BTreeMap<VoteSubject, Collector>,
    certificates: BTreeMap<VoteSubject, Certificate>,
    floods: FloodTable,
    spread_policy: SpreadPolicy,
    /// When a checkpoint link was last certified.
    checkpoint_time: Timestamp,
    /// Own votes that are not yet durable, in ticket order.
    unwritten_votes: Vec<(WriteTicket, VoteSubject, Vote)>,
    events: VecDeque<VoteEvent>,
    next_sweep_time: Timestamp,
    counters: Counters,
}

impl VoteAggregator {
    /// Creates a pool with no peer and no open subject.
    pub fn new(config: Arc<ChainConfig>) -> Self {
        Self {
            config,
            peers: PeerSet::default(),
            expiry_times: BTreeMap::new(),
            collectors: BTreeMap::new(),
            certificates: BTreeMap::new(),
            floods: FloodTable::default(),
            spread_policy: SpreadPolicy::default(),
            checkpoint_time: Timestamp::default(),
            unwritten_votes: Vec::new(),
            events: VecDeque::new(),
            next_sweep_time: Timestamp::default(),
            counters: Counters::default(),
        }
    }

    /// Adds a mesh peer and asks it for the certificates that it may have flooded earlier.
    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId, info: &PeerInfo) {
        self.peers.insert(peer, info.round_trip_time);
        for &subject in self.collectors.keys() {
            effects.send(
                peer,
                Priority::Vote,
                VoteMessage::CertificateRequest { subject },
            );
        }
    }

    /// Drops all state of `peer`.
    pub fn remove_peer(&mut self, peer: PeerId) {
        self.peers.remove(peer);
        self.collectors
            .values_mut()
            .for_each(|collector| collector.remove_peer(peer));
    }

    /// Gathers votes on `subject` until `voting_ends`, and fetches and serves its certificate until
    /// `expires`. Does nothing if the subject is open. A subject must always have the same `committee`.
    pub fn open_subject(
        &mut self,
        effects: &mut Effects,
        subject: VoteSubject,
        committee: Arc<Committee>,
        voting_ends: Timestamp,
        expires: Timestamp,
    ) {
        if expires < effects.now || self.expiry_times.contains_key(&subject) {
            return;
        }
        let context = SubjectContext {
            era_id: self.config.get_era_id(),
            subject,
            committee,
        };
        let mut collector = Collector::new(context, effects.now, voting_ends);
        if let VoteSubject::Checkpoint(CheckpointLink { target, .. })
        | VoteSubject::Heartbeat(target) = subject
        {
            self.route_checkpoint(effects, &mut collector, target.round);
        }
        self.collectors.insert(subject, collector);
        self.expiry_times.insert(subject, expires);
        if self.expiry_times.len() > MAX_OPEN_SUBJECTS {
            self.evict_subject();
        }
    }

    /// Records the peer that first sent `header`, or `None` if this node forged it.
    pub fn record_flood(&mut self, header: &Header, source: Option<PeerId>) {
        let flood = Flood {
            source,
            parent_hash: header.parent_hash,
        };
        (self.floods).insert(
            self.config.get_slot_start(header.slot),
            header.hash(),
            flood,
        );
    }

    /// Sends the votes on an open subject along the trees of `flood` and its ancestors. Most pools are
    /// expected to vote by `voting_starts`.
    pub fn set_route(&mut self, subject: &VoteSubject, flood: Flood, voting_starts: Timestamp) {
        let upstreams = self.list_upstreams(flood);
        if let Some(collector) = self.collectors.get_mut(subject) {
            collector.set_upstreams(upstreams, Some(voting_starts));
        }
    }

    /// A checkpoint has no announcer, so its first tree is that of the newest header that every node
    /// had when `round` began. After a round without a certificate the node also polls at once,
    /// because it then needs the votes themselves as evidence of a majority.
    fn route_checkpoint(&self, effects: &Effects, collector: &mut Collector, round: Round) {
        let (limits, round_start) = (&effects.limits.base, self.config.get_round_start(round));
        if let Some(flood) = self.floods.find_newest(round_start - limits.delta) {
            let has_quorum = round_start <= self.checkpoint_time + limits.checkpoint_round;
            collector.set_upstreams(
                self.list_upstreams(flood),
                has_quorum.then_some(round_start),
            );
        }
    }

    fn list_upstreams(&self, flood: Flood) -> Upstreams {
        let upstreams = self.floods.list_upstreams(flood);
        upstreams.map(|upstream| upstream.filter(|peer| self.peers.contains(*peer)))
    }

    /// Signs and stores the pool's vote, which is sent once it is durable. Returns `false`, without
    /// signing, if the subject is not open or already certified, voting has ended, the pool has
    /// voted, or `keys` match no seat.
    pub fn cast_vote(
        &mut self,
        effects: &mut Effects,
        subject: VoteSubject,
        keys: &PoolKeys,
    ) -> bool {
        let collector = self.collectors.get_mut(&subject);
        let Some(vote) = collector.and_then(|collector| collector.sign_vote(effects.now, keys))
        else {
            return false;
        };
        let records = vec![Record::Signed {
            kind: SignedKind::Vote,
            slot: self.config.get_slot(effects.now),
            bytes: codec::encode(&VoteMessage::OwnVote { subject, vote }).into(),
        }];
        // A checkpoint vote also attests that the blocks and certificates written earlier are durable.
        let ticket = match subject {
            VoteSubject::Checkpoint(_) | VoteSubject::Heartbeat(_) => {
                effects.write_urgently(records)
            }
            VoteSubject::EndorserBlock(_) | VoteSubject::Echo(_) => effects.write(records),
        };
        self.unwritten_votes.push((ticket, subject, vote));
        self.counters.cast_votes += 1;
        true
    }

    /// Returns the verified certificate of an open subject.
    pub fn get_certificate(&self, subject: &VoteSubject) -> Option<&Certificate> {
        self.certificates.get(subject)
    }

    /// Returns the seats with a verified vote on any of `subjects`, which share `committee`.
    pub fn collect_voted_seats(
        &self,
        subjects: impl IntoIterator<Item = VoteSubject>,
        committee: &Committee,
    ) -> Bitmap {
        let mut voted_seats = Bitmap::new(committee.seats().len());
        (subjects.into_iter())
            .filter_map(|subject| self.collectors.get(&subject)?.get_verified_seats())
            .flat_map(|seats| seats.iter_ones())
            .for_each(|seat| voted_seats.set(seat));
        voted_seats
    }

    /// Returns the stake of [`Self::collect_voted_seats`].
    pub fn count_voted_stake(
        &self,
        subjects: impl IntoIterator<Item = VoteSubject>,
        committee: &Committee,
    ) -> Coin {
        self.collect_voted_seats(subjects, committee)
            .iter_ones()
            .map(|seat| committee.seats()[seat].stake)
            .sum()
    }

    /// Stops collecting votes on `subject`.
    pub fn end_voting(&mut self, now: Timestamp, subject: &VoteSubject) {
        if let Some(collector) = self.collectors.get_mut(subject) {
            collector.end_voting(now);
        }
    }

    /// Returns the next unreported event.
    pub fn poll_event(&mut self) -> Option<VoteEvent> {
        self.events.pop_front()
    }

    /// Sends the own votes that have become durable.
    pub fn handle_written(&mut self, effects: &mut Effects) {
        let durable_votes =
            self.unwritten_votes
                .extract_if(.., |(ticket, subject, _)| match subject {
                    VoteSubject::Checkpoint(_) | VoteSubject::Heartbeat(_) => {
                        *ticket <= effects.written_ticket
                    }
                    VoteSubject::EndorserBlock(_) | VoteSubject::Echo(_) => {
                        effects.is_signature_durable(*ticket)
                    }
                });
        for (_, subject, vote) in Vec::from_iter(durable_votes) {
            if let Some(collector) = self.collectors.get_mut(&subject) {
                collector.add_own_vote(effects, &self.peers, &self.spread_policy, vote);
            }
        }
    }

    /// Processes a message from a mesh peer.
    pub fn handle_message(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        class: PeerClass,
        message: VoteMessage,
    ) {
        if !self.peers.contains(peer) {
            return;
        }
        let vote_count = message.get_votes().len();
        if vote_count > MAX_VOTES_PER_MESSAGE {
            let reason =
                format!("message has {vote_count} votes, but the limit is {MAX_VOTES_PER_MESSAGE}");
            return effects.report_violation(peer, reason);
        }
        self.counters.received_votes += vote_count as u64;
        let subject = message.get_subject();
        if matches!(message, VoteMessage::Votes { .. }) {
            self.peers.record_reply(peer);
        }
        match (message, self.collectors.get_mut(&subject)) {
            (VoteMessage::VoteRequest { excluded_seats, .. }, _) => {
                self.answer_request(effects, peer, subject, Some(&excluded_seats))
            }
            (VoteMessage::CertificateRequest { .. }, _) => {
                self.answer_request(effects, peer, subject, None)
            }
            (_, None) => {}
            (VoteMessage::OwnVote { vote, .. }, Some(collector)) => {
                collector.add_spread_votes(effects.now, peer, class, &[vote])
            }
            (
                VoteMessage::RoutedVotes {
                    votes, tree_index, ..
                },
                Some(collector),
            ) => match tree_index {
                Some(index) => {
                    collector.add_routed_votes(effects, &self.peers, peer, &votes, index)
                }
                None => collector.add_spread_votes(effects.now, peer, class, &votes),
            },
            (VoteMessage::Votes { votes, .. }, Some(collector)) => {
                collector.add_reply(effects, &self.peers, peer, &votes)
            }
            (VoteMessage::Certificate { certificate, .. }, Some(collector)) => {
                collector.add_certificate(effects, peer, certificate)
            }
        }
    }

    /// Processes the result of a verification or aggregation job.
    pub fn handle_job_result(&mut self, effects: &mut Effects, result: VoteJobResult) {
        let VoteJobResult { subject, outcome } = result;
        match outcome {
            Outcome::VerifiedVotes(results) => {
                for (peer, result) in &results {
                    match result {
                        Ok(votes) => self.counters.verified_votes += votes.len() as u64,
                        Err(error) if self.peers.contains(*peer) => {
                            effects.report_violation(*peer, format_args!("invalid vote: {error}"))
                        }
                        Err(_) => {}
                    }
                }
                if let Some(collector) = self.collectors.get_mut(&subject) {
                    collector.finish_vote_verification(effects, &self.peers, results);
                }
            }
            Outcome::ValidCertificate {
                certificate,
                signer_stake,
            } => self.accept_certificate(effects, subject, certificate, signer_stake),
            Outcome::InvalidCertificate { certificate, error } => {
                if let Some(collector) = self.collectors.get_mut(&subject) {
                    collector.reject_certificate(effects, &certificate, &error);
                }
            }
        }
    }

    /// Sends the requests that are due and closes expired subjects.
    pub fn handle_tick(&mut self, effects: &mut Effects) {
        let now = effects.now;
        if now >= self.next_sweep_time {
            self.next_sweep_time = now + SWEEP_INTERVAL;
            self.peers.reset_reply_counts();
            let expired: Vec<_> = self
                .expiry_times
                .extract_if(.., |_, expires| *expires < now)
                .collect();
            expired
                .iter()
                .for_each(|(subject, _)| self.close_subject(subject));
        }
        let subject_count = self.collectors.len();
        for collector in self.collectors.values_mut() {
            collector.handle_tick(
                effects,
                &mut self.peers,
                &mut self.spread_policy,
                subject_count,
            );
        }
    }

    fn answer_request(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        subject: VoteSubject,
        excluded_seats: Option<&Bitmap>,
    ) {
        let certificate = self.certificates.get(&subject);
        let reply = match (certificate, excluded_seats) {
            (None, None) => return,
            _ if !self.peers.try_admit_request(peer) => return,
            (Some(certificate), _) => VoteMessage::Certificate {
                subject,
                certificate: certificate.clone(),
            },
            (None, Some(excluded_seats)) => {
                let collector = self.collectors.get_mut(&subject);
                let votes = collector
                    .map(|collector| collector.serve_votes(effects.now, peer, excluded_seats));
                VoteMessage::Votes {
                    subject,
                    votes: votes.unwrap_or_default(),
                }
            }
        };
        effects.send(peer, Priority::Vote, reply);
    }

    fn accept_certificate(
        &mut self,
        effects: &mut Effects,
        subject: VoteSubject,
        certificate: Certificate,
        signer_stake: Coin,
    ) {
        let Some(collector) = self.collectors.remove(&subject) else {
            return;
        };
        collector.cancel_vote_job(effects);
        // Faulty nodes may relay echoes and drop only votes.
        if collector.is_vote_timely() && !matches!(subject, VoteSubject::Echo(_)) {
            self.spread_policy.record_timely_certificate();
        }
        if matches!(subject, VoteSubject::Checkpoint(_)) {
            self.checkpoint_time = effects.now;
        }
        let message = VoteMessage::Certificate {
            subject,
            certificate: certificate.clone(),
        };
        self.peers.broadcast(effects, &message, |peer| {
            !collector.has_certificate_from(peer)
        });
        self.certificates.insert(subject, certificate.clone());
        self.counters.certificates += 1;
        self.events.push_back(VoteEvent::Certified {
            subject,
            certificate,
            signer_stake,
        });
    }

    /// Checkpoints are evicted last, so that a flood of announcements cannot stop finality.
    fn evict_subject(&mut self) {
        let ranks = self.expiry_times.iter().map(|(subject, expires)| {
            (
                !matches!(
                    subject,
                    VoteSubject::EndorserBlock(_) | VoteSubject::Echo(_)
                ),
                *expires,
                *subject,
            )
        });
        if let Some((.., subject)) = ranks.min() {
            self.close_subject(&subject);
        }
    }

    fn close_subject(&mut self, subject: &VoteSubject) {
        self.expiry_times.remove(subject);
        self.collectors.remove(subject);
        self.certificates.remove(subject);
    }
}
