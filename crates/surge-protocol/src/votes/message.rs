//! The messages of vote diffusion.

use minicbor::{CborLen, Decode, Encode};
use surge_consensus::{Bitmap, Certificate, Vote, VoteSubject};
use surge_core::{VersionedMessage, WireVersion};

/// Upper bound on the votes in one message.
pub const MAX_VOTES_PER_MESSAGE: usize = 1_024;

/// A message about one subject. A node sends only votes and certificates that it has verified.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub enum VoteMessage {
    /// The sender's own vote. The receiver relays it along every tree.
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
    /// Wire version 5 also sends it unrequested, for the first tree.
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
    /// Votes that the receiver relays along the subject's tree at `tree_index`, or along every tree.
    #[n(5)]
    RoutedVotes {
        #[n(0)]
        subject: VoteSubject,
        #[n(1)]
        votes: Vec<Vote>,
        #[n(2)]
        tree_index: Option<u8>,
    },
}

impl VoteMessage {
    /// Returns the subject of any kind of message.
    pub fn get_subject(&self) -> VoteSubject {
        let (Self::OwnVote { subject, .. }
        | Self::VoteRequest { subject, .. }
        | Self::Votes { subject, .. }
        | Self::CertificateRequest { subject }
        | Self::Certificate { subject, .. }
        | Self::RoutedVotes { subject, .. }) = self;
        *subject
    }

    /// Returns the single votes in this message.
    pub fn get_votes(&self) -> &[Vote] {
        match self {
            Self::OwnVote { vote, .. } => std::slice::from_ref(vote),
            Self::Votes { votes, .. } | Self::RoutedVotes { votes, .. } => votes,
            _ => &[],
        }
    }
}

impl VersionedMessage for VoteMessage {
    fn get_min_version(&self) -> WireVersion {
        match self {
            Self::RoutedVotes { .. } => WireVersion::V6,
            _ if matches!(self.get_subject(), VoteSubject::Echo(_)) => WireVersion::V6,
            _ => WireVersion::OLDEST,
        }
    }
}
