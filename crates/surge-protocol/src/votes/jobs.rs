//! The signature work on one subject, as jobs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use surge_consensus::{Certificate, CertificateError, Committee, Vote, VoteSubject, verify_votes};
use surge_core::{JobPriority, PeerId, cost};
use surge_crypto::{Hash32, codec};
use surge_ledger::Coin;

use super::VoteCache;
use crate::Job;

/// CPU time to decompress one signature and add it to an aggregate.
const AGGREGATE_VOTE_COST: Duration = Duration::from_micros(20);

/// The result of a job that [`VoteAggregator`](super::VoteAggregator) spawned.
#[derive(Clone, Debug)]
pub struct VoteJobResult {
    pub(super) subject: VoteSubject,
    pub(super) outcome: Outcome,
}

#[derive(Clone, Debug)]
pub(super) enum Outcome {
    /// For each peer, its votes if all of them are valid.
    VerifiedVotes(Vec<(PeerId, Result<Vec<Vote>, CertificateError>)>),
    ValidCertificate {
        certificate: Certificate,
        signer_stake: Coin,
    },
    InvalidCertificate {
        certificate: Certificate,
        error: CertificateError,
    },
}

/// Everything that determines whether a vote or certificate on one subject is valid.
#[derive(Clone, Debug)]
pub(super) struct SubjectContext {
    pub era_id: Hash32,
    pub subject: VoteSubject,
    pub committee: Arc<Committee>,
}

impl SubjectContext {
    /// Verifies all votes as one batch. If that fails, it verifies each peer's votes as one batch:
    /// a peer that sent an invalid vote is faulty, and its other votes are requested elsewhere.
    pub fn into_vote_job(self, votes_by_peer: BTreeMap<PeerId, Vec<Vote>>) -> Job {
        let vote_count = BTreeSet::from_iter(votes_by_peer.values().flatten()).len();
        let cost = cost::VERIFY_CERTIFICATE + cost::VERIFY_VOTE * vote_count as u32;
        self.into_job("verify_votes", cost, move |context, cache| {
            let all_votes = votes_by_peer.values().flatten().copied().collect();
            let batch_result = context.verify_batch(cache, all_votes);
            let results = votes_by_peer.into_iter().map(|(peer, votes)| {
                let result = batch_result
                    .clone()
                    .or_else(|_| context.verify_batch(cache, votes.clone()));
                (peer, result.map(|()| votes))
            });
            Outcome::VerifiedVotes(results.collect())
        })
    }

    /// Aggregates verified `votes`, which hold `signer_stake`.
    pub fn into_aggregation_job(self, votes: Vec<Vote>, signer_stake: Coin) -> Job {
        let cost = AGGREGATE_VOTE_COST * votes.len() as u32;
        self.into_job("aggregate_votes", cost, move |context, _| {
            let certificate = Certificate::aggregate(&context.committee, &votes)
                .expect("verified votes have seats and decodable signatures");
            Outcome::ValidCertificate {
                certificate,
                signer_stake,
            }
        })
    }

    /// Verifies a certificate from a peer.
    pub fn into_certificate_job(self, certificate: Certificate) -> Job {
        let key = codec::encode(&(self.era_id, self.subject, &certificate));
        let job = self.into_job(
            "verify_certificate",
            cost::VERIFY_CERTIFICATE,
            |context, _| match certificate.verify(
                &context.era_id,
                &context.subject,
                &context.committee,
            ) {
                Ok(signer_stake) => Outcome::ValidCertificate {
                    certificate,
                    signer_stake,
                },
                Err(error) => Outcome::InvalidCertificate { certificate, error },
            },
        );
        job.with_key(&[&key])
    }

    fn into_job(
        self,
        name: &'static str,
        cost: Duration,
        function: impl FnOnce(&Self, &VoteCache) -> Outcome + Send + 'static,
    ) -> Job {
        let priority = match self.subject {
            VoteSubject::Checkpoint(_) | VoteSubject::Heartbeat(_) => JobPriority::Checkpoint,
            VoteSubject::EndorserBlock(_) | VoteSubject::Echo(_) => JobPriority::Vote,
        };
        Job::new(name, priority, cost, move |context| VoteJobResult {
            subject: self.subject,
            outcome: function(&self, context.vote_cache),
        })
    }

    fn verify_batch(
        &self,
        cache: &VoteCache,
        mut votes: Vec<Vote>,
    ) -> Result<(), CertificateError> {
        let digest = self.subject.compute_digest(&self.era_id);
        cache.remove_known(&digest, &mut votes);
        votes.sort_unstable();
        votes.dedup();
        verify_votes(&self.era_id, &self.subject, &self.committee, &votes)?;
        cache.insert(digest, votes);
        Ok(())
    }
}
