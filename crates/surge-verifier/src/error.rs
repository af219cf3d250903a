//! The reasons for which a proof is rejected.

use surge_consensus::CertificateError;
use surge_crypto::Hash32;
use surge_ledger::TransactionId;

/// Why a proof does not show that its transaction is confirmed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("`cbor` is not the encoding of a proof: {0}")]
    Encoding(String),
    #[error(
        "the proof has era_id {actual}, but the anchor has {expected}: they are of different chains, or a restart lies between them; after a restart, get a new anchor and a new proof"
    )]
    Era { actual: Hash32, expected: Hash32 },
    #[error(
        "the proof needs the committee with snapshot_index {actual}, but it leads from the anchor only to {expected}; request it with the anchor's snapshot_index"
    )]
    SnapshotIndex { actual: u64, expected: u64 },
    #[error("the committee with snapshot_index {0} is not the one that its predecessor has signed")]
    Committee(u64),
    #[error("a certificate does not finalize the state that accompanies it")]
    State,
    #[error("invalid certificate: {0}")]
    Certificate(#[from] CertificateError),
    #[error("the finalized state does not contain transaction {0} at the stated position")]
    Path(TransactionId),
}
