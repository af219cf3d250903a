//! Verifies that a transaction is confirmed, from a [`TrustAnchor`] and a proof of any node.
//!
//! It performs no I/O and reads no clock. `docs/proofs.md` has the format and the assumptions.
#![deny(clippy::unwrap_used, clippy::expect_used, clippy::indexing_slicing)]

mod anchor;
mod committee_change;
mod error;
mod proof;
#[allow(clippy::unwrap_used, clippy::indexing_slicing)]
pub mod testing;

pub use anchor::TrustAnchor;
pub use committee_change::CommitteeChange;
pub use error::ProofError;
pub use proof::{Confirmation, Proof, ProofDocument, TransactionPath};
