//! Votes, and the certificates that aggregate a quorum of them.

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::{Hash32, bls, codec};
use surge_ledger::Coin;

use crate::{AnnouncementId, Bitmap, Checkpoint, CheckpointLink, Committee, SeatIndex};

/// What a vote endorses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, CborLen)]
pub enum VoteSubject {
    /// The announced endorser block is valid on its branch, and the voter stores it.
    #[n(0)]
    EndorserBlock(#[n(0)] AnnouncementId),
    /// The link's source is justified, and its target is on the voter's chain.
    #[n(1)]
    Checkpoint(#[n(0)] CheckpointLink),
    /// This checkpoint is the voter's target in its round. The committee after the checkpoint's
    /// signs it, to show that it is not confirming blocks yet.
    #[n(2)]
    Heartbeat(#[n(0)] Checkpoint),
    /// The signer knows no other announcement for this position. It says nothing about the endorser block.
    #[n(3)]
    Echo(#[n(0)] AnnouncementId),
}

impl VoteSubject {
    /// Returns the message that voters sign. Each kind of subject and each era has its own
    /// domain, so a signature counts for nothing else.
    pub fn compute_digest(&self, era_id: &Hash32) -> Hash32 {
        let domain = match self {
            Self::EndorserBlock(_) => "surge/vote/endorser-block/v1",
            Self::Checkpoint(_) => "surge/vote/checkpoint/v1",
            Self::Heartbeat(_) => "surge/vote/heartbeat/v1",
            Self::Echo(_) => "surge/vote/echo/v1",
        };
        Hash32::digest_parts(domain, &[era_id.as_ref(), &codec::encode(self)])
    }

    /// Signs this subject.
    pub fn sign(&self, era_id: &Hash32, key: &bls::SecretKey) -> bls::Signature {
        key.sign(self.compute_digest(era_id).as_ref())
    }
}

/// One seat's signature on a subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, CborLen)]
pub struct Vote {
    /// The voter's seat in the subject's committee.
    #[n(0)]
    pub seat: SeatIndex,
    /// The result of [`VoteSubject::sign`].
    #[n(1)]
    pub signature: bls::Signature,
}

/// Why votes or a certificate were rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("signer bitmap has {actual} bits, but the committee has {expected} seats")]
    WrongBitmapLength { actual: usize, expected: usize },
    #[error("seat {seat} does not exist or has no voting key")]
    MissingVotingKey { seat: usize },
    #[error("signers hold {actual} stake, but the quorum is {required}")]
    InsufficientStake { actual: Coin, required: Coin },
    #[error("signature does not match the signers and the subject")]
    InvalidSignature,
}

/// Checks that every one of `votes` is valid, in one batch.
pub fn verify_votes(
    era_id: &Hash32,
    subject: &VoteSubject,
    committee: &Committee,
    votes: &[Vote],
) -> Result<(), CertificateError> {
    let keys = collect_keys(committee, votes.iter().map(|vote| vote.seat.into()))?;
    let items = keys
        .into_iter()
        .zip(votes.iter().map(|vote| &vote.signature));
    bls::verify_batch(subject.compute_digest(era_id).as_ref(), items)
        .map_err(|_| CertificateError::InvalidSignature)
}

/// The aggregate of the votes of a set of seats on one subject.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode, CborLen)]
pub struct Certificate {
    /// One bit per seat of the committee.
    #[n(0)]
    pub signers: Bitmap,
    /// The sum of the signers' signatures.
    #[n(1)]
    pub signature: bls::Signature,
}

impl Certificate {
    /// Aggregates `votes`, counting each seat once. It checks neither signatures nor the quorum.
    pub fn aggregate<'a>(
        committee: &Committee,
        votes: impl IntoIterator<Item = &'a Vote>,
    ) -> Result<Self, CertificateError> {
        let mut signers = Bitmap::new(committee.seats().len());
        let mut signatures = Vec::new();
        for vote in votes {
            let seat = vote.seat.into();
            require_key(committee, seat)?;
            if !signers.contains(seat) {
                signers.set(seat);
                signatures.push(&vote.signature);
            }
        }
        let signature =
            bls::aggregate(signatures).map_err(|_| CertificateError::InvalidSignature)?;
        Ok(Self { signers, signature })
    }

    /// Checks that a quorum of `committee` signed exactly `subject`, and returns the signers' stake.
    pub fn verify(
        &self,
        era_id: &Hash32,
        subject: &VoteSubject,
        committee: &Committee,
    ) -> Result<Coin, CertificateError> {
        self.verify_digest(&subject.compute_digest(era_id), committee)
    }

    pub(crate) fn verify_digest(
        &self,
        digest: &Hash32,
        committee: &Committee,
    ) -> Result<Coin, CertificateError> {
        let seats = committee.seats();
        if self.signers.len() != seats.len() {
            return Err(CertificateError::WrongBitmapLength {
                actual: self.signers.len(),
                expected: seats.len(),
            });
        }
        let stake = committee.sum_stake(&self.signers);
        if stake < committee.quorum_stake() {
            return Err(CertificateError::InsufficientStake {
                actual: stake,
                required: committee.quorum_stake(),
            });
        }
        let keys = collect_keys(committee, self.signers.iter_ones())?;
        bls::verify_aggregate(keys, digest.as_ref(), &self.signature)
            .map_err(|_| CertificateError::InvalidSignature)?;
        Ok(stake)
    }
}

fn require_key(committee: &Committee, seat: usize) -> Result<&bls::PublicKey, CertificateError> {
    committee
        .get_voting_key(seat)
        .ok_or(CertificateError::MissingVotingKey { seat })
}

fn collect_keys(
    committee: &Committee,
    seats: impl Iterator<Item = usize>,
) -> Result<Vec<&bls::PublicKey>, CertificateError> {
    seats.map(|seat| require_key(committee, seat)).collect()
}
