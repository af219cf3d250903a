//! The messages that carry checkpoint certificates.

use minicbor::{CborLen, Decode, Encode};
use surge_consensus::{CheckpointCertificate, Height};

/// A node sends only certificates that it has verified and stored.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub enum FinalityMessage {
    /// The sender's newest certificates. Sent on connection and on every change.
    #[n(0)]
    Status {
        #[n(0)]
        justified: Option<Box<CheckpointCertificate>>,
        /// Omitted if it equals `justified`.
        #[n(1)]
        finalized: Option<Box<CheckpointCertificate>>,
    },
    /// Requests the certificate that finalizes the highest block up to `max_height`.
    #[n(1)]
    ProofRequest {
        #[n(0)]
        max_height: Height,
    },
    /// The reply to a `ProofRequest`.
    #[n(2)]
    Proof(#[n(0)] Option<Box<CheckpointCertificate>>),
    /// The newest certificate with a nominee. It follows a `Status` that lacks it.
    #[n(3)]
    Nomination(#[n(0)] Box<CheckpointCertificate>),
}

impl surge_core::VersionedMessage for FinalityMessage {}
