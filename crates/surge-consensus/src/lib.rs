//! Praos, the chain rules, certificates and checkpoints, as pure functions on immutable values.
//!
//! [`Genesis::build`] yields the first [`AppliedBlock`], and [`apply_block`] each later one. A
//! transaction reaches the ledger in the [`BlockBody`] of a ranking block, or in the second lane:
//!
//! 1. A pool signs it into a [`Bundle`].
//! 2. A producer selects it in the [`Manifest`] of an endorser block, and signs an [`Announcement`].
//! 3. The [`Committee`] runs [`validate_endorser_block`], and its votes form a [`Certificate`].
//! 4. A later ranking block carries that certificate in an [`EbCommit`].
//!
//! The crate has no clock, disk or thread of its own.
// A panic on a peer's input would stop every node at once.
#![cfg_attr(
    not(test),
    deny(
        clippy::arithmetic_side_effects,
        clippy::expect_used,
        clippy::indexing_slicing,
        clippy::panic,
        clippy::unreachable,
        clippy::unwrap_used
    )
)]

const _: () = assert!(
    usize::BITS == 64,
    "decoders must reach the same verdict on every node"
);

/// Returns `error` unless `condition` holds.
macro_rules! ensure {
    ($condition:expr, $error:expr) => {
        if !$condition {
            return Err($error);
        }
    };
}

pub mod budget;
#[allow(
    clippy::arithmetic_side_effects,
    clippy::expect_used,
    clippy::indexing_slicing
)]
pub mod testing;

mod announcement;
mod bitmap;
mod body;
mod bundle;
mod chain;
mod checkpoint;
mod commitments;
mod committee;
mod config;
mod endorser_block;
mod epoch_proof;
mod format;
mod genesis;
mod header;
mod ids;
mod keys;
mod manifest;
mod mountain_range;
mod operational_certificate;
mod parameter_update;
mod parameters;
mod praos;
mod restart;
mod round;
mod stake;
mod stake_bound;
mod time;
mod timing;
mod vote;

pub use announcement::{
    Announcement, EbProposal, EbProposalError, EbReference, FollowUp, FollowUpError, Replacement,
};
pub use bitmap::Bitmap;
pub use body::{BODY_CHUNK_BYTES, BlockBody, EbCommit, MAX_BODY_BYTES, TRANSACTION_FRAMING_BYTES};
pub use bundle::{
    AbridgedBundle, BUNDLE_OVERHEAD_BYTES, Bundle, BundleError, BundleMarks, HashPrefix,
    MAX_BUNDLE_BYTES, MAX_BUNDLE_TRANSACTIONS, QueueReport, VerifiedBundle,
    compressed as compressed_bundle, verify_bundles,
};
pub use chain::{
    AdoptedBlock, Anchor, AppliedBlock, AppliedEb, BlockError, BlockLink, BlockOutcome,
    BlockSummary, ChainSummary, CommitError, CommittedEb, EbInput, RestoreError, VerifiedCommit,
    VoidBody, adopt_block, apply_block, check_eb_order, count_committable, execute_block,
    verify_commits,
};
pub use checkpoint::{
    Checkpoint, CheckpointCertificate, CheckpointLink, CheckpointVoter, FinalityState,
    NOMINEE_WEIGHT, Step, VotePosition,
};
pub use commitments::{
    CHUNK_TRANSACTION_COUNT, FinalizedState, StateCommitments, TransactionOutcome, TransactionTree,
    hash_block_leaf, hash_chunk,
};
pub use committee::{Committee, CompressedCommittee, CompressedPool, Seat};
pub use config::{ChainConfig, ConsensusConstants, LaneConstants};
pub use endorser_block::{
    EbData, EbError, EbWriteSet, SelectionRecord, ValidatedEb, validate_endorser_block,
};
pub use epoch_proof::{CommitteeAnchor, EpochProof, EpochProofError, EpochSummary, ProvedEpoch};
pub use format::FormatError;
pub use genesis::{GENESIS_VERSION, Genesis, GenesisError};
pub use header::{Header, HeaderDraft, HeaderFields, MAX_HEADER_BYTES};
pub use ids::{AnnouncementId, BlockHash, BundleHash, EbHash, Height, Round, SeatIndex};
pub use keys::{GeneratedPool, KEY_FILE_VERSION, NodeKeys, PoolKeys, generate_pool};
pub use manifest::{MAX_MANIFEST_BYTES, Manifest, ManifestEntry};
pub use mountain_range::{MountainRange, NodePosition};
pub use operational_certificate::{KesError, OperationalCertificate};
pub use parameter_update::{ProposalError, TIMING_PREFIX};
pub use parameters::{ChainRule, ConsensusParameters, LaneTiming, Parameters, WorkLimits};
pub use praos::{
    HeaderError, LeaderProof, PraosState, TieRank, break_tie, evaluate_leadership, verify_issuer,
};
pub use restart::{RestartError, RestartStatement, SignedRestart};
pub use stake::{EpochContext, StakeDistribution, StakeSnapshot};
pub use stake_bound::{BlockDelays, compute_stake_bound};
pub use time::Timestamp;
pub use timing::{PRAOS_GAP_SLOTS, Timing, TimingConstraints};
pub use vote::{Certificate, CertificateError, Vote, VoteSubject, verify_votes};
