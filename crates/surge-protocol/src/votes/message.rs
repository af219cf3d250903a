//! The messages of vote diffusion.

use minicbor::{CborLen, Decode, Encode};
use surge_consensus::{Bitmap, Certificate, Vote, VoteSubject};

use crate::VersionedMessage;

/// Upper bound on the votes in one [`VoteMessage::Votes`].
pub const MAX_VOTES_PER_MESSAGE: usize = 1_024;

/// A message about one subject. A node sends only votes and certificates that it has verified.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub enum VoteMessage {
    /// The sender's own vote.
    #[n(0)]
    OwnVote {
        #[n(0)]
        subject: VoteSubject,
        #[n(1)]
        vote: Vote,
    },
    /// Requests the certificate, or else the votes of all seats outside `excluded_seats`.
    #[n(1)]
    VoteRequest {
        #[n(0)]
        subject: VoteSubject,
        #[n(1)]
        excluded_seats: Bitmap,
    },
    /// The reply to a `VoteRequest` from a node without the certificate. It may be empty.
    #[n(2)]
    Votes {
        #[n(0)]
        subject: VoteSubject,
        #[n(1)]
        votes: Vec<Vote>,
    },
    /// Requests the certificate after voting has ended. A node without it does not reply.
    #[n(3)]
    CertificateRequest {
        #[n(0)]
        subject: VoteSubject,
    },
    /// Flooded once, and sent in reply to either request.
    #[n(4)]
    Certificate {
        #[n(0)]
        subject: VoteSubject,
        #[n(1)]
        certificate: Certificate,
    },
}

impl VersionedMessage for VoteMessage {}
