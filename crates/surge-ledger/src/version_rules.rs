//! The table of the rules that differ between protocol versions.
//!
//! Signed history keeps the rules of its version, so the values of a released version never change.
//! Code tests a field of [`Rules`], and never compares version numbers.
//!
//! Version 1 decodes unusual encodings differently from Conway. Before a chain activates version 2,
//! funds must move away from keys of small order and from native scripts with surplus array
//! elements.

use crate::{Language, ProtocolVersion, UnsupportedFeature};

/// The rules of one protocol version. An announcement has those of its anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rules {
    /// Transactions decode as in Conway, with Plutus scripts, Byron addresses and bootstrap witnesses.
    /// `VerifiedTransaction` caches one stateless verdict per value of this field, so no other field
    /// may affect decoding.
    pub has_conway_format: bool,
    /// The sizes of a transaction and of a value do not depend on how their headers are encoded.
    pub has_canonical_sizes: bool,
    /// The parameters have execution units and work limits.
    pub has_execution_parameters: bool,
    /// A checkpoint has a state hash, and a block is nominated before it becomes a target.
    pub has_nominations: bool,
    /// Under `pipelined`, a block is adopted before it is executed, and has a bounded commit count.
    pub has_deferred_execution: bool,
    /// An announcement declares `valid_until` and `work_level`. No EB commits after its earliest TTL.
    pub has_eb_validity_bounds: bool,
    /// A commit must have a later anchor or index than its predecessor.
    pub has_ordered_commits: bool,
    /// An EB references only bundles whose origin is a pool.
    pub requires_pool_origins: bool,
    /// An EB may reference compressed bundles.
    pub has_packed_bundles: bool,
    /// An EB may reference any Zstandard frame that libzstd decodes.
    pub permits_nonconforming_bundles: bool,

    /// A VRF proof must have a reduced scalar.
    pub has_strict_vrf_proofs: bool,
    /// An EB may have transactions whose only stake actions are withdrawals of zero.
    pub permits_eb_zero_withdrawals: bool,
    /// Under `pipelined`, the equivocation wait starts at the receipt of an announcement.
    pub has_wait_from_receipt: bool,

    /// Nodes announce and vote for EBs. Otherwise they only execute those that a block commits. This is
    /// no validity rule.
    pub has_second_lane: bool,
    /// A pool cannot register a node key of small order, nor a key that it has replaced.
    pub has_strict_pool_keys: bool,
    /// A void body applies the commits that precede its failure.
    pub has_void_body_commits: bool,
    /// If no pool has stake, the last active pools stay active.
    pub retains_last_pools: bool,
    /// A genesis's committee has a quorum, and each lane fits the costliest transaction.
    pub has_liveness_checks: bool,
    /// The proposal that activates this version changes no other parameter.
    pub has_exclusive_activation: bool,

    /// A proposal can change the timing, which may have a minimum gap and must keep the settlement bound.
    pub has_endorsed_timing: bool,
    /// A bundle may state its origin's wait and fee floor.
    pub has_queue_reports: bool,
    /// An EB may reference coded bundles, whose size counts a reference for each shared string.
    pub has_coded_bundles: bool,
    /// The state hash covers the position in the chain of each new output.
    pub has_hashed_positions: bool,
    /// The committee grows beyond `committee_size` until it has 99% of stake.
    pub has_growing_committee: bool,
    /// A header may state the hash of the next epoch's validator set.
    pub has_validator_attestations: bool,
    /// Plutus V1 scripts run, and may be witnesses. Otherwise an EB is invalid if one of its bundles
    /// has such a witness, even in a transaction that it does not select.
    pub has_plutus_v1: bool,
    /// The equivocation wait from the receipt and the least age of a commit are Δ, not 2Δ.
    pub has_short_wait: bool,
    /// The state hash commits to every applied transaction and to the next committee, for proofs.
    pub has_proof_commitments: bool,
}

impl Rules {
    /// A `version` above [`ProtocolVersion::LATEST`] gets the rules of that one.
    pub fn for_version(version: ProtocolVersion) -> Self {
        Self {
            has_conway_format: version >= ProtocolVersion::V2,
            has_canonical_sizes: version >= ProtocolVersion::V2,
            has_execution_parameters: version >= ProtocolVersion::V2,
            has_nominations: version >= ProtocolVersion::V2,
            has_deferred_execution: version >= ProtocolVersion::V2,
            has_eb_validity_bounds: version >= ProtocolVersion::V2,
            has_ordered_commits: version >= ProtocolVersion::V2,
            requires_pool_origins: version >= ProtocolVersion::V2,
            has_packed_bundles: version >= ProtocolVersion::V2,
            permits_nonconforming_bundles: version == ProtocolVersion::V2,

            has_strict_vrf_proofs: version >= ProtocolVersion::V3,
            permits_eb_zero_withdrawals: version >= ProtocolVersion::V3,
            has_wait_from_receipt: version >= ProtocolVersion::V3,

            has_second_lane: version >= ProtocolVersion::V4,
            has_strict_pool_keys: version >= ProtocolVersion::V4,
            has_void_body_commits: version >= ProtocolVersion::V4,
            retains_last_pools: version >= ProtocolVersion::V4,
            has_liveness_checks: version >= ProtocolVersion::V4,
            has_exclusive_activation: version >= ProtocolVersion::V4,

            has_endorsed_timing: version >= ProtocolVersion::V5,
            has_queue_reports: version >= ProtocolVersion::V5,
            has_coded_bundles: version >= ProtocolVersion::V5,
            has_hashed_positions: version >= ProtocolVersion::V5,
            has_growing_committee: version >= ProtocolVersion::V5,
            has_validator_attestations: version >= ProtocolVersion::V5,
            has_plutus_v1: version >= ProtocolVersion::V5,
            has_short_wait: version >= ProtocolVersion::V5,
            has_proof_commitments: version >= ProtocolVersion::V5,
        }
    }

    pub(crate) fn check_language(self, language: Language) -> Result<(), UnsupportedFeature> {
        match language == Language::V1 && !self.has_plutus_v1 {
            true => Err(UnsupportedFeature::PlutusV1),
            false => Ok(()),
        }
    }
}
