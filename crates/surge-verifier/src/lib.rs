//! Verifies that a transaction is confirmed, from a [`TrustAnchor`] and a proof of any node.
//!
//! It performs no I/O and reads no clock. `docs/proofs.md` has the assumptions.
//!
//! [`ProofDocument::verify`] accepts only the canonical encoding. An anchor has the chain's era,
//! one epoch's committee and the hash of the next committee, in 400 B per pool. A proof has these
//! parts:
//!
//! | Part | Content |
//! |---|---|
//! | Changes of committee | For each later epoch: the seats' stakes, their new keys, and a finalized state of that epoch |
//! | Finalized state | A certificate by which a committee finalizes a block of its own epoch, and the preimage of that block's state hash: the tree of blocks, the next committee's hash, and one hash of all else |
//! | Block path | The tree of blocks is a Merkle mountain range with one leaf per block. A leaf hashes the block's height, hash and tree of transactions |
//! | Transaction path | That tree's leaves are chunks of 32 applied transactions in ledger order, each with its id and whether it failed |
//!
//! No verifier adopts a restart statement from a proof. An anchor of the new era rejects all
//! earlier proofs, and nodes prove the retained transactions again.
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
