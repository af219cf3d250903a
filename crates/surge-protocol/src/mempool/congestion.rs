//! How long bundles wait for links and CPUs, at this node and at its peers.
//!
//! A node never downloads or verifies its own bundles, so only its peers can tell it their wait.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use itertools::Itertools;
use minicbor::{CborLen, Decode, Encode};
use surge_consensus::{StakeDistribution, Timestamp};
use surge_crypto::ed25519;
use surge_ledger::Coin;

use super::{
    MempoolMessage,
    fees::FeeLevel,
    lane::{MAX_OUTAGE, TARGET_WAIT},
};
use crate::{Effects, PeerId, PeerInfo, Priority};

/// Number of dialed peers with stake from which inbound peers are not needed for a sample.
const MIN_SAMPLE_COUNT: usize = 4;

/// What other components have measured of this node's load.
#[derive(Clone, Copy, Debug, Default)]
pub struct HostLoad {
    /// Size of the bundles that peers hold and this node has not downloaded.
    pub download_backlog_bytes: u64,
    /// Time for which bundles and EBs wait for a worker.
    pub job_wait: Duration,
    /// Whether peers have little room left for this node's unreferenced bundles.
    pub is_near_origin_limit: bool,
    /// Whether a peer that catches up needs most of the uplink.
    pub is_lending_uplink: bool,
    /// The wait that such peers have added to the node's queue. It is bounded, and no overload.
    pub loan_delay: Duration,
}

/// The time for which bundles wait at one node, beyond the normal time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct WaitReport {
    #[n(0)]
    pub link_wait_ms: u16,
    #[n(1)]
    pub job_wait_ms: u16,
    /// The wait behind the transactions that the node has admitted.
    #[n(2)]
    pub drain_wait_ms: u16,
    /// The surplus per byte up to which it refuses every transaction.
    #[n(3)]
    pub floor_surplus: Coin,
    /// Whether the node is short of CPU time.
    #[n(4)]
    pub is_slow: bool,
    /// Whether that holds for a quarter of the node and the peers that it has dialed.
    #[n(5)]
    pub has_slow_peers: bool,
    /// The surplus per byte above which its admissions need half of its share of the capacity.
    #[n(6)]
    pub ordinary_surplus: Coin,
}

#[derive(Debug, Default)]
struct PeerState {
    report: WaitReport,
    has_stake: bool,
    /// 0 for a relay.
    pool_stake: Coin,
    is_outbound: bool,
    identity: Option<ed25519::PublicKey>,
}

#[derive(Debug, Default)]
pub(super) struct WaitReports {
    own: WaitReport,
    /// Cached, because each submission reads them.
    median_drain_wait: Duration,
    is_quorum_slow: bool,
    /// Since when the peers that report a shortage are pools with over a quarter of all stake.
    slow_stake_start_time: Option<Timestamp>,
    median_ordinary_level: FeeLevel,
    median_floor_surplus: Coin,
    peers: BTreeMap<PeerId, PeerState>,
}

impl WaitReports {
    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId, info: &PeerInfo) {
        let state = self.peers.entry(peer).or_default();
        (state.is_outbound, state.identity) = (info.is_outbound, Some(info.identity));
        if self.own != WaitReport::default() {
            effects.send(peer, Priority::Vote, MempoolMessage::Waits(self.own));
        }
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
    }

    pub fn update_peer_stakes(&mut self, has_stake: impl Fn(PeerId) -> bool) {
        for (peer, state) in &mut self.peers {
            state.has_stake = has_stake(*peer);
        }
    }

    pub fn handle_report(&mut self, peer: PeerId, report: WaitReport) {
        if let Some(state) = self.peers.get_mut(&peer) {
            state.report = report;
        }
    }

    pub fn update_pool_stakes(&mut self, stake: &StakeDistribution) {
        for state in self.peers.values_mut() {
            let pool = state
                .identity
                .and_then(|identity| stake.find_by_node_key(&identity));
            state.pool_stake = pool.map_or(0, |pool| pool.stake);
        }
    }

    /// Sums the stake of the slow peers. Relays do not count, so that no stake counts twice.
    pub fn update_slow_stake(&mut self, stake: &StakeDistribution, now: Timestamp) {
        let slow_peers = self.peers.values().filter(|state| state.report.is_slow);
        let identities = BTreeSet::from_iter(slow_peers.filter_map(|state| state.identity));
        let pools = identities
            .iter()
            .filter_map(|identity| stake.find_by_node_key(identity));
        let is_slow = pools.map(|pool| pool.stake).sum::<Coin>() > stake.total_stake() / 4;
        self.slow_stake_start_time = is_slow.then(|| self.slow_stake_start_time.unwrap_or(now));
    }

    /// Sets this node's waits, and reports a change to its peers.
    pub fn set_own_load(
        &mut self,
        effects: &mut Effects,
        load: HostLoad,
        drain_wait: Duration,
        ordinary_level: FeeLevel,
        refused_level: FeeLevel,
    ) {
        let link_wait = Duration::from_millis(
            load.download_backlog_bytes.saturating_mul(1_000)
                / effects.limits.mempool.release_bytes_per_s,
        );
        let convert_wait = |wait: Duration| u16::try_from(wait.as_millis()).unwrap_or(u16::MAX);
        let is_slow = effects.jobs.is_cpu_scarce() || load.job_wait > 2 * TARGET_WAIT;
        let sample_count = self.count_dialed_peers(|_| true);
        let slow_count = self.count_dialed_peers(|report| report.is_slow) + usize::from(is_slow);
        let witness_count = self.count_dialed_peers(|report| report.has_slow_peers);
        // Admission bridges a shorter shortage of those pools, as it would their outage.
        let has_slow_stake =
            (self.slow_stake_start_time).is_some_and(|time| time + MAX_OUTAGE <= effects.now);
        self.is_quorum_slow =
            is_slow || has_slow_stake || witness_count >= sample_count.div_ceil(2).max(2);
        let report = WaitReport {
            is_slow,
            has_slow_peers: 4 * slow_count > sample_count + 1,
            link_wait_ms: convert_wait(link_wait.saturating_sub(TARGET_WAIT)),
            job_wait_ms: convert_wait(load.job_wait.saturating_sub(TARGET_WAIT)),
            drain_wait_ms: convert_wait(drain_wait),
            ordinary_surplus: ordinary_level.get_surplus(),
            floor_surplus: refused_level.get_surplus(),
        };
        if std::mem::replace(&mut self.own, report) != report {
            for peer in self.peers.keys() {
                effects.send(*peer, Priority::Vote, MempoolMessage::Waits(report));
            }
        }
        self.median_drain_wait = Duration::from_millis(
            self.compute_percentile(50, |report| report.drain_wait_ms.into()),
        );
        self.median_floor_surplus = self.compute_floor_surplus();
        self.median_ordinary_level =
            FeeLevel::from_surplus(self.compute_percentile(50, |report| report.ordinary_surplus));
    }

    /// Returns the mean wait for links and workers. A peer may lie, so it counts with at most this
    /// node's own wait or `selection_lag`, which the node has observed.
    pub fn get_mean_wait(&self, selection_lag: Duration) -> Duration {
        let get_wait_ms = |report: WaitReport| report.link_wait_ms.max(report.job_wait_ms);
        let own_wait = Duration::from_millis(get_wait_ms(self.own).into());
        let waits = self.iter_reports().map(|report| {
            Duration::from_millis(get_wait_ms(report).into()).min(own_wait.max(selection_lag))
        });
        waits.sum::<Duration>() / self.iter_reports().count() as u32
    }

    pub fn get_median_ordinary_level(&self) -> FeeLevel {
        self.median_ordinary_level
    }

    /// Returns the lowest level that the network admits. It is just below the median floor, so that all
    /// floors fall together, by a step per report, while most nodes have room.
    pub fn get_common_floor(&self) -> FeeLevel {
        FeeLevel::from_surplus(self.median_floor_surplus - self.median_floor_surplus.div_ceil(64))
    }

    pub fn get_median_drain_wait(&self) -> Duration {
        self.median_drain_wait
    }

    /// Returns whether this node, or about a quarter of all stake, is short of CPU time.
    ///
    /// Any pool can dial any node, so only the peers that a node has dialed are a fair sample. One
    /// sample is too small, so the majority of those peers' own samples decides. A small network
    /// has too few of them, but there the slow peers' own stake is proof.
    pub fn is_quorum_slow(&self) -> bool {
        self.is_quorum_slow
    }

    /// Returns the wait for workers at the slowest node that a quorum needs.
    pub fn get_quorum_job_wait(&self) -> Duration {
        Duration::from_millis(self.compute_percentile(80, |report| report.job_wait_ms.into()))
            * self.is_quorum_slow.into()
    }

    /// Returns the median floor, but at most the highest that a majority of this node and its dialed
    /// peers report, because pools with little stake can fill the inbound slots.
    fn compute_floor_surplus(&self) -> Coin {
        let median = self.compute_percentile(50, |report| report.floor_surplus);
        let mut floors = Vec::from_iter(
            (self.peers.values())
                .filter(|state| state.is_outbound && state.has_stake)
                .map(|state| state.report.floor_surplus)
                .chain([self.own.floor_surplus]),
        );
        floors.sort_unstable();
        median.min(floors[(floors.len() - 1) / 2])
    }

    fn count_dialed_peers(&self, filter: impl Fn(WaitReport) -> bool) -> usize {
        (self.peers.values())
            .filter(|state| state.is_outbound && state.has_stake && filter(state.report))
            .count()
    }

    /// Iterates over the reports of this node and of its peers with stake. Pools with little stake can
    /// fill the inbound slots, so only the largest of those count, as far as the dialed peers are too few.
    fn iter_reports(&self) -> impl Iterator<Item = WaitReport> {
        let peers = self.peers.values().filter(|state| state.has_stake);
        let inbound_count = MIN_SAMPLE_COUNT.saturating_sub(self.count_dialed_peers(|_| true));
        let inbound_peers = (peers.clone().filter(|state| !state.is_outbound))
            .k_largest_by_key(inbound_count, |state| state.pool_stake);
        (peers.filter(|state| state.is_outbound))
            .chain(inbound_peers)
            .map(|state| state.report)
            .chain([self.own])
    }

    fn compute_percentile(&self, percent: usize, get_value: impl Fn(WaitReport) -> u64) -> u64 {
        let mut values = Vec::from_iter(self.iter_reports().map(get_value));
        values.sort_unstable();
        values[values.len() * percent / 100]
    }
}

#[cfg(test)]
mod tests {
    use surge_consensus::{ChainRule, testing::TestNetwork};

    use super::*;
    use crate::testing::{create_effects, create_peer_info};

    #[test]
    fn inbound_pools_make_the_quorum_slow_only_with_over_a_quarter_of_the_stake() {
        let network = TestNetwork::new(ChainRule::Pipelined, &[1_000; 4]);
        let mut effects = create_effects(&network.config, network.config.start_time, [0; 32]);
        let (mut reports, level) = (WaitReports::default(), FeeLevel::default());
        for (peer, pool_index, expected) in [(0, 0, false), (1, 0, false), (2, 1, true)] {
            let identity = network.pools[pool_index].keys.node_key.public_key();
            let info = create_peer_info(identity, false, Duration::ZERO);
            reports.add_peer(&mut effects, PeerId(peer), &info);
            reports.update_peer_stakes(|_| true);
            reports.handle_report(
                PeerId(peer),
                WaitReport {
                    is_slow: true,
                    ..WaitReport::default()
                },
            );
            for (delay, expected) in [(Duration::ZERO, false), (MAX_OUTAGE, expected)] {
                effects.now += delay;
                reports
                    .update_slow_stake(&network.genesis_block.praos.context().stake, effects.now);
                reports.set_own_load(
                    &mut effects,
                    HostLoad::default(),
                    Duration::ZERO,
                    level,
                    level,
                );
                assert_eq!(reports.is_quorum_slow(), expected, "after peer {peer}");
            }
        }
    }
}
