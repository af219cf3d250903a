//! The `[[faults]]` tables.

use std::fmt;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{
    CORE_COUNT_RANGE, LINK_MBIT_S_RANGE, MAX_DURATION_S, MAX_SYNC_MS, NetworkSettings, check_range,
};

/// One fault. Exactly one of `stake_fraction`, `region`, `nodes`, `relays` and `targets_of`
/// selects its targets.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// Start of the fault, from the start of the load.
    pub at_s: f64,
    pub duration_s: f64,
    pub kind: FaultKind,
    pub stake_fraction: Option<f64>,
    pub region: Option<usize>,
    pub nodes: Option<Vec<usize>>,
    /// Selects the nodes without stake.
    #[serde(default)]
    pub relays: bool,
    /// The index of an earlier fault.
    pub targets_of: Option<usize>,
    /// Offset of the targets' clocks. Required by `clock_skew` and by no other kind.
    pub skew_ms: Option<i64>,
    /// The cores that each target keeps. Required by `slow_cpu` and by no other kind.
    pub core_count: Option<f64>,
    /// Added to each `fsync` of the targets. Required by `slow_disk` and by no other kind.
    pub sync_ms: Option<u64>,
    /// The capacity of the targets' links. Required by `slow_link` and by no other kind.
    pub link_mbit_s: Option<f64>,
}

/// What happens to the targets of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// The process ends without warning, and restarts from its disk when the fault ends.
    Kill,
    /// The process is suspended.
    Pause,
    /// The targets reach each other and their clients, but no other node.
    Partition,
    /// Like `Kill`, but the node restarts with an empty data directory.
    WipeDisk,
    /// Like `Kill`, but the node restarts from a backup taken at half the run's age.
    OldDisk,
    /// Like `Kill`, but the store is damaged: one wrong byte in each of its files, or in a
    /// simulation the loss of a third of its objects and headers.
    CorruptDisk,
    /// The targets send different announcements for one election to different peers.
    Equivocate,
    /// The targets show a second announcement to a minority at the last moment, and withhold the
    /// certificates of their endorser blocks.
    LateEquivocation,
    /// The targets cast no vote.
    WithholdVotes,
    /// The targets forge private forks, and release checkpoint certificates when they revert most.
    WithholdCheckpoints,
    /// The targets do not serve the data of endorser blocks.
    WithholdData,
    /// The targets forge ranking blocks that conflict with pending endorser blocks.
    ConflictingBlock,
    /// The targets spend each election on two full siblings of the tip.
    SiblingBlocks,
    /// The targets withhold each block until it can replace the tip in a tie.
    LateRelease,
    /// Like `LateRelease`, with two full bodies per election.
    LateFullRelease,
    /// The targets sign three full bodies per election, and serve only the unflooded one, to one peer.
    HiddenBodies,
    /// The targets give each peer another version of their block.
    DistinctVersions,
    /// The targets flood their peers with useless messages.
    Spam,
    /// The targets' clocks are offset by `skew_ms`.
    ClockSkew,
    /// Each target can use only `core_count` cores.
    SlowCpu,
    /// Each `fsync` for which a target waits takes `sync_ms` longer.
    SlowDisk,
    /// The link of each target carries only `link_mbit_s`. Its configuration keeps the normal rate.
    SlowLink,
    /// Thousands of idle and stalled connections occupy the targets' API. Processes only.
    StalledClients,
    /// The targets fill their blocks with valid transactions that no other node has. That is honest.
    UnseenBodies,
    /// The targets forge full bodies that fail execution.
    VoidBodies,
    /// The targets collude to commit endorser blocks that many nodes lack.
    LateData,
    /// The targets put an endorser block that no block can commit on the live branch.
    StalePosition,
    /// The targets fill the work limits of their ranking and endorser blocks.
    CostlyBlocks,
    /// Like `Spam`, but the spam consists of signatures.
    CostlySpam,
    /// The targets take every inbound slot that they can, and send nothing.
    SilentPeers,
    /// Like `SilentPeers`, but the targets claim a longer chain, another time and false bundles.
    LyingPeers,
    /// Like `SilentPeers`, but the targets request bundles.
    DownloadingPeers,
}

impl FaultKind {
    /// Whether the fault disconnects its targets, which must converge when it ends.
    pub fn is_outage(self) -> bool {
        self.is_crash() || matches!(self, Self::Pause | Self::Partition)
    }

    /// Whether the fault ends the process of each target, which restarts when the fault ends.
    pub fn is_crash(self) -> bool {
        self.is_disk_loss() || matches!(self, Self::Kill | Self::CorruptDisk)
    }

    /// Whether the targets lose durable writes that no peer can replace, such as admissions.
    pub fn is_disk_loss(self) -> bool {
        matches!(self, Self::WipeDisk | Self::OldDisk)
    }

    /// Whether the targets deviate from the protocol.
    pub fn is_byzantine(self) -> bool {
        !self.is_outage()
            && !matches!(
                self,
                Self::ClockSkew
                    | Self::SlowCpu
                    | Self::SlowDisk
                    | Self::SlowLink
                    | Self::StalledClients
                    | Self::UnseenBodies
            )
    }

    /// Whether the targets give up their own mesh, and so serve no client.
    pub fn takes_inbound_slots(self) -> bool {
        matches!(
            self,
            Self::SilentPeers | Self::LyingPeers | Self::DownloadingPeers
        )
    }

    /// Whether the targets spend genesis outputs.
    pub fn needs_funds(self) -> bool {
        matches!(
            self,
            Self::UnseenBodies
                | Self::VoidBodies
                | Self::LateData
                | Self::StalePosition
                | Self::CostlyBlocks
        )
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl Fault {
    pub(super) fn validate(&self, index: usize, network: &NetworkSettings) -> Result<()> {
        check_range("at_s", self.at_s, 0.0..=MAX_DURATION_S)?;
        check_range("duration_s", self.duration_s, 0.0..=MAX_DURATION_S)?;
        let selectors = [
            self.stake_fraction.is_some(),
            self.region.is_some(),
            self.nodes.is_some(),
            self.relays,
            self.targets_of.is_some(),
        ];
        let selector_count = selectors.into_iter().filter(|&is_set| is_set).count();
        ensure!(
            selector_count == 1,
            "exactly one of stake_fraction, region, nodes, relays and targets_of must be set, but {selector_count} are"
        );
        if let Some(fraction) = self.stake_fraction {
            check_range("stake_fraction", fraction, 0.000_001..=1.0)?;
        }
        ensure!(
            !self.relays || network.relay_count > 0,
            "relays is true, but network.relay_count is 0"
        );
        if let Some(other) = self.targets_of {
            ensure!(
                other < index,
                "targets_of is {other}, but must be the index of an earlier fault"
            );
        }
        if let Some(region) = self.region {
            check_range("region", region, 0..=network.region_weights.len() - 1)?;
        }
        if let Some(nodes) = &self.nodes {
            ensure!(
                !nodes.is_empty(),
                "nodes is empty, but must list at least one index"
            );
            for &node in nodes {
                check_range("an element of nodes", node, 0..=network.node_count - 1)?;
            }
        }
        for (key, is_set, kind) in [
            ("skew_ms", self.skew_ms.is_some(), FaultKind::ClockSkew),
            ("core_count", self.core_count.is_some(), FaultKind::SlowCpu),
            ("sync_ms", self.sync_ms.is_some(), FaultKind::SlowDisk),
            (
                "link_mbit_s",
                self.link_mbit_s.is_some(),
                FaultKind::SlowLink,
            ),
        ] {
            ensure!(
                is_set == (self.kind == kind),
                "{key} must be set if and only if kind is {kind}; kind is {}",
                self.kind
            );
        }
        check_range(
            "core_count",
            self.core_count.unwrap_or(1.0),
            CORE_COUNT_RANGE,
        )?;
        check_range(
            "link_mbit_s",
            self.link_mbit_s.unwrap_or(1.0),
            LINK_MBIT_S_RANGE,
        )?;
        check_range("sync_ms", self.sync_ms.unwrap_or(0), 0..=MAX_SYNC_MS)?;
        check_range(
            "skew_ms",
            self.skew_ms.unwrap_or(0),
            -86_400_000..=86_400_000,
        )
    }
}
