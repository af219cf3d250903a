//! Protocol parameters and their defaults under each chain rule.

use std::{fmt, mem, str::FromStr};

use minicbor::{CborLen, Decode, Encode};
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use surge_ledger::{LedgerParameters, ProtocolVersion, Rules, Work};

use crate::timing::{MIN_SLOTS_PER_ELECTION, compute_min_depth};
use crate::{PRAOS_GAP_SLOTS, Timing};

/// Selects which endorser blocks a ranking block may commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ChainRule {
    /// CIP-164: only the direct successor of the announcing block commits its endorser block.
    Cip164,
    /// Endorser blocks form a chain of their own, and any later ranking block commits a prefix.
    ///
    /// It keeps the committee, the quorum, the signatures and the announcement window of CIP-164.
    /// Each difference is safe for this reason:
    ///
    /// - An EB lists bundles and bitmaps. A bundle's hash covers its transactions with their
    ///   witnesses.
    /// - An EB builds on uncommitted ones. Its id covers the anchor and the parent, and so fixes
    ///   the state on which it is valid.
    /// - Any later block may commit it. The anchor must be on that chain, and no block since may
    ///   have spent one of its inputs.
    /// - Follow-ups are signed under the anchor's election, have a fixed slot and get the same
    ///   equivocation wait. A producer can have the same data validated again only once in 4 s.
    /// - A vote follows an echo certificate or a wait from the receipt, not from the slot.
    ///   `endorsement/wait.rs` in `surge-protocol` has the argument.
    /// - A block commits an EB as soon as it is certified, and may also have transactions.
    ///   Execution is deferred, so neither adds to Δ.
    /// - A block commits several EBs. The burst limit bounds withheld data by 12 MB, CIP-164's EB
    ///   size, plus a rate below the link's goodput.
    /// - A commit may cross an epoch boundary. The anchor's committee and parameters apply, and
    ///   stake changes are valid only in ranking blocks.
    /// - Zero withdrawals are valid without their accounts. They move nothing and need their
    ///   witness or script, and each voter checks the accounts in the anchor's state.
    /// - Reuse credit needs a certificate, which proves that a quorum holds the bundles.
    /// - A lagging node applies a write set, whose hashes each voter has checked. CIP-164 does not
    ///   validate a certified EB again either.
    /// - A snapshot's block is finalized, so 75% of stake has executed it and signed its state
    ///   hash.
    /// - A checkpoint overrides chain length only for a block that honest pools already weight.
    #[default]
    Pipelined,
}

impl fmt::Display for ChainRule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for ChainRule {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(name.into_deserializer())
    }
}

/// Parameters of Praos, the committee and checkpoints at genesis. Those that [`Timing`] also has
/// can change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConsensusParameters {
    /// Duration of one slot.
    pub slot_length_ms: u64,
    /// Mean number of slots between ranking blocks, including the gap.
    pub slots_per_block: u64,
    /// Minimum of a header's slot minus its parent's slot.
    #[serde(default = "get_praos_gap", skip_serializing_if = "is_praos_gap")]
    pub min_gap_slots: u64,
    /// Slots per epoch.
    pub epoch_length_slots: u64,
    /// Praos's common-prefix parameter, in blocks. It sets the nonce stability window.
    pub security_parameter: u64,
    /// Minimum depth of a confirmed block.
    pub confirmation_depth: u64,
    /// Duration of one checkpoint voting round.
    pub checkpoint_round_ms: u64,
    /// Number of committee seats. From protocol version 5, more are added up to 99% of stake.
    pub committee_size: u16,
    /// Praos's delay bound Δ: the time in which a block must be adopted across the network.
    pub delta_slots: u64,
    /// Slots between two evolutions of a KES key.
    pub kes_period_slots: u64,
    /// Permits a `security_parameter` that is too low for settlement by depth, so that a test network
    /// reaches the end of a cool-down in minutes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_weak_settlement: bool,
}

fn get_praos_gap() -> u64 {
    PRAOS_GAP_SLOTS
}

fn is_praos_gap(min_gap_slots: &u64) -> bool {
    *min_gap_slots == PRAOS_GAP_SLOTS
}

impl ConsensusParameters {
    /// Returns the defaults of `chain_rule`, without a gap.
    pub fn new(chain_rule: ChainRule) -> Self {
        Self::for_version(chain_rule, ProtocolVersion::LATEST)
    }

    /// Changes `min_gap_slots`, and the defaults that go with it. With 8 slots of 125 ms, the
    /// 99th percentile of the wait for a block is 2.9 s instead of 11.4 s.
    ///
    /// A gap is weaker than plain Praos if blocks take longer than it, so Δ must be within three quarters of it.
    pub fn set_min_gap(&mut self, min_gap_slots: u64) {
        const SECURITY_SPAN_MS: u64 = 3 * 3_600_000;
        if mem::replace(&mut self.min_gap_slots, min_gap_slots) == min_gap_slots {
            return;
        }
        if min_gap_slots <= PRAOS_GAP_SLOTS {
            let praos = Self::new(ChainRule::Pipelined);
            self.slots_per_block = praos.slots_per_block;
            self.delta_slots = praos.delta_slots;
            self.confirmation_depth = praos.confirmation_depth;
            self.security_parameter = praos.security_parameter;
            return;
        }
        self.slots_per_block = min_gap_slots.saturating_add(MIN_SLOTS_PER_ELECTION - 1);
        self.delta_slots = (min_gap_slots.saturating_mul(3) / 4).min(5);
        self.confirmation_depth = crate::timing::GAP_CONFIRMATION_DEPTH;
        let interval_ms = self.slots_per_block.saturating_mul(self.slot_length_ms);
        self.security_parameter = SECURITY_SPAN_MS
            .div_ceil(interval_ms.max(1))
            .max(compute_min_depth(min_gap_slots, MIN_SLOTS_PER_ELECTION));
    }

    /// Returns the defaults of a chain that starts at `version`, without a gap.
    pub(crate) fn for_version(chain_rule: ChainRule, version: ProtocolVersion) -> Self {
        const KES_PERIOD_MS: u64 = 36 * 3_600_000;
        // Under `pipelined`, `security_parameter` covers three hours. An epoch has 10k/f slots.
        let (slot_length_ms, security_parameter, epoch_length_slots, checkpoint_round_ms) =
            match (chain_rule, version) {
                (ChainRule::Cip164, _) => (1_000, 2_160, 432_000, 10_000),
                (ChainRule::Pipelined, ProtocolVersion::V1) => (250, 2_160, 432_000, 10_000),
                (ChainRule::Pipelined, _) => (125, 4_320, 864_000, 5_000),
            };
        Self {
            slot_length_ms,
            slots_per_block: 20,
            min_gap_slots: PRAOS_GAP_SLOTS,
            epoch_length_slots,
            security_parameter,
            confirmation_depth: crate::timing::PRAOS_CONFIRMATION_DEPTH,
            checkpoint_round_ms,
            committee_size: 1_000,
            delta_slots: 5,
            kes_period_slots: KES_PERIOD_MS.div_ceil(slot_length_ms),
            allow_weak_settlement: false,
        }
    }
}

/// Deadlines of the endorser block lane at genesis. Those that [`Timing`] also has can change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LaneTiming {
    /// CIP-164's L_hdr: the time in which an announcement must reach a voter.
    pub header_diffusion_ms: u64,
    /// Time from an announcement's slot until voting on it ends.
    pub vote_deadline_ms: u64,
    /// Minimum time from an announcement's slot to the slot of the block that commits it.
    pub min_commit_age_ms: u64,
    /// Maximum time from an announcement's slot to the slot of the block that commits it.
    pub max_commit_age_ms: u64,
    /// Time between consecutive announcement indexes of one anchor.
    pub follow_up_interval_ms: u64,
    /// Time from a bundle's slot during which an endorser block may reference it.
    pub bundle_lifetime_ms: u64,
}

impl LaneTiming {
    /// Returns the defaults of `chain_rule`.
    pub fn new(chain_rule: ChainRule) -> Self {
        Self::for_version(chain_rule, ProtocolVersion::LATEST)
    }

    /// Returns the defaults of a chain that starts at `version`.
    pub(crate) fn for_version(chain_rule: ChainRule, version: ProtocolVersion) -> Self {
        /// CIP-164's L_diff, which both chain rules leave between the vote deadline and a commit.
        const DIFFUSION_PERIOD_MS: u64 = 7_000;
        let vote_deadline_ms = match chain_rule {
            ChainRule::Cip164 => 7_000,
            ChainRule::Pipelined => 11_000,
        };
        Self {
            header_diffusion_ms: 1_000,
            vote_deadline_ms,
            min_commit_age_ms: DIFFUSION_PERIOD_MS.saturating_add(vote_deadline_ms),
            max_commit_age_ms: 180_000,
            follow_up_interval_ms: match (chain_rule, version) {
                (ChainRule::Cip164, _) | (_, ProtocolVersion::V1 | ProtocolVersion::V2) => 1_000,
                (ChainRule::Pipelined, _) => 500,
            },
            bundle_lifetime_ms: 120_000,
        }
    }
}

/// Fees, size limits and the byte budget. They may change at an epoch boundary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Fees, deposits and transaction limits.
    #[n(0)]
    pub ledger: LedgerParameters,
    /// Maximum size of a ranking block's encoded body.
    #[n(1)]
    pub max_body_bytes: u64,
    /// Maximum size of one endorser block's manifest and bundles.
    #[n(2)]
    pub max_eb_bytes: u64,
    /// Maximum total size of the endorser blocks that one ranking block commits.
    #[n(3)]
    pub max_commit_bytes: u64,
    /// Capacity of the token bucket that runs along the endorser block chain.
    #[n(4)]
    pub budget_depth_bytes: u64,
    /// Refill rate R of that bucket. Set it below the network's measured goodput.
    #[n(5)]
    pub budget_rate_bytes_s: u64,
    /// Bytes that an endorser block may pay for without selecting half of them.
    #[n(6)]
    pub budget_allowance_bytes: u64,
    /// Most data of one branch that a link of rate R may lack at an announcement's slot, had it
    /// fetched each bundle from the time at which the voter received it.
    #[n(7)]
    pub budget_burst_bytes: u64,
    /// Selects the validity rules. It never decreases.
    #[cbor(n(8), with = "implicit_version", has_nil)]
    #[serde(
        default = "ProtocolVersion::get_implicit",
        skip_serializing_if = "ProtocolVersion::is_implicit"
    )]
    pub protocol_version: ProtocolVersion,
    /// Limits on CPU time. Absent exactly under protocol version 1.
    #[n(9)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub work: Option<WorkLimits>,
    /// Absent until a proposal changes the timing of the genesis. Read it through
    /// [`ChainConfig::get_timing`](crate::ChainConfig::get_timing).
    #[n(10)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timing: Option<Timing>,
}

/// Limits on the [`Work`] of transactions, which bytes do not bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(deny_unknown_fields)]
pub struct WorkLimits {
    /// Maximum work of a ranking block's own transactions.
    #[n(0)]
    pub max_body_ns: Work,
    /// Maximum work of one endorser block.
    #[n(1)]
    pub max_eb_ns: Work,
    /// Capacity of the work bucket that runs along the endorser block chain.
    #[n(2)]
    pub budget_depth_ns: Work,
    /// Refill rate of that bucket. 10⁹ occupies one core.
    #[n(3)]
    pub budget_rate_ns_s: Work,
}

impl Default for WorkLimits {
    fn default() -> Self {
        Self {
            max_body_ns: 50_000_000,
            max_eb_ns: 4_000_000_000,
            budget_depth_ns: 32_000_000_000,
            budget_rate_ns_s: 1_900_000_000,
        }
    }
}

/// Encodes a [`ProtocolVersion`] as an optional field.
mod implicit_version {
    use minicbor::{CborLen, Decoder, Encoder};
    use surge_ledger::ProtocolVersion;

    pub fn encode<C, W: minicbor::encode::Write>(
        version: &ProtocolVersion,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        encoder.encode(version)?.ok()
    }

    pub fn decode<C>(
        decoder: &mut Decoder<'_>,
        _: &mut C,
    ) -> Result<ProtocolVersion, minicbor::decode::Error> {
        decoder.decode()
    }

    pub fn cbor_len<C>(version: &ProtocolVersion, context: &mut C) -> usize {
        version.cbor_len(context)
    }

    pub fn nil() -> Option<ProtocolVersion> {
        Some(ProtocolVersion::get_implicit())
    }

    pub fn is_nil(version: &ProtocolVersion) -> bool {
        version.is_implicit()
    }
}

impl Parameters {
    pub fn rules(&self) -> Rules {
        self.protocol_version.rules()
    }

    /// Returns the work limits, which are unbounded under protocol version 1.
    pub fn get_work_limits(&self) -> WorkLimits {
        self.work.unwrap_or(WorkLimits {
            max_body_ns: Work::MAX,
            max_eb_ns: Work::MAX,
            budget_depth_ns: Work::MAX,
            budget_rate_ns_s: Work::MAX,
        })
    }

    /// Returns the defaults of `chain_rule`.
    pub fn new(chain_rule: ChainRule) -> Self {
        let max_eb_bytes = match chain_rule {
            ChainRule::Cip164 => 12_000_000,
            ChainRule::Pipelined => 24_000_000,
        };
        Self {
            ledger: LedgerParameters::default(),
            max_body_bytes: get_default_body_bytes(chain_rule, ProtocolVersion::LATEST),
            max_eb_bytes,
            max_commit_bytes: max_eb_bytes,
            budget_depth_bytes: 36_000_000,
            budget_rate_bytes_s: get_default_budget_rate(chain_rule, ProtocolVersion::LATEST),
            budget_allowance_bytes: 256_000,
            budget_burst_bytes: 12_000_000,
            protocol_version: ProtocolVersion::LATEST,
            work: Some(WorkLimits::default()),
            timing: None,
        }
    }
}

/// Returns the `budget_rate_bytes_s` of a chain that starts at `version`. Paced requests obtain
/// 1.02 MB/s of EB data from a 10 Mb/s link: see `journal/block-relay.md`.
pub(crate) fn get_default_budget_rate(chain_rule: ChainRule, version: ProtocolVersion) -> u64 {
    match (chain_rule, version) {
        (ChainRule::Cip164, _) | (_, ProtocolVersion::V1) => 1_100_000,
        (ChainRule::Pipelined, _) => 1_000_000,
    }
}

/// Returns the `max_body_bytes` of a chain that starts at `version`. Under `pipelined`, ranking
/// blocks carry about 70 transactions of 500 B per second, or 39 without a gap.
pub(crate) fn get_default_body_bytes(chain_rule: ChainRule, version: ProtocolVersion) -> u64 {
    match (chain_rule, version) {
        (ChainRule::Cip164, _) | (_, ProtocolVersion::V1) => 90_112,
        (ChainRule::Pipelined, _) => 49_152,
    }
}
