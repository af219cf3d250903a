//! Decides from the reports of peers whether the quorum is short of CPU time.
//!
//! A slow quorum and a lost one both stop certifying, but only the former has less capacity.
//!
//! Hosts are also busy while nodes restart, so reports count for nothing while checkpoints have
//! stopped too.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{CborLen, Decode, Encode};
use surge_consensus::{StakeDistribution, Timestamp};
use surge_core::{PeerId, PeerInfo, Priority};
use surge_crypto::ed25519;
use surge_ledger::Coin;

use super::{MempoolMessage, lane::MAX_OUTAGE};
use crate::Effects;

/// What a node tells its peers about its CPU.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct CpuReport {
    /// Whether the node is short of CPU time.
    #[n(0)]
    pub is_slow: bool,
    /// Whether that holds for a quarter of the node and the peers that it has dialed.
    #[n(1)]
    pub has_slow_peers: bool,
}

#[derive(Debug)]
struct PeerState {
    report: CpuReport,
    has_stake: bool,
    is_outbound: bool,
    identity: ed25519::PublicKey,
}

#[derive(Debug, Default)]
pub(super) struct SlowQuorumDetector {
    own_report: CpuReport,
    is_quorum_slow: bool,
    /// Since when the peers that report a shortage are pools with over a quarter of all stake.
    slow_stake_start_time: Option<Timestamp>,
    peers: BTreeMap<PeerId, PeerState>,
}

impl SlowQuorumDetector {
    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId, info: &PeerInfo) {
        let state = PeerState {
            report: CpuReport::default(),
            has_stake: false,
            is_outbound: info.is_outbound,
            identity: info.identity,
        };
        self.peers.insert(peer, state);
        if self.own_report != CpuReport::default() {
            effects.send(peer, Priority::Vote, MempoolMessage::Cpu(self.own_report));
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

    pub fn handle_report(&mut self, peer: PeerId, report: CpuReport) {
        if let Some(state) = self.peers.get_mut(&peer) {
            state.report = report;
        }
    }

    /// Returns whether about a quarter of all stake, or this large pool, is short of CPU time.
    pub fn is_quorum_slow(&self) -> bool {
        self.is_quorum_slow
    }

    /// Updates the verdict, and sends a changed report to every peer. `is_slow` is this node's state.
    ///
    /// Any pool can dial any node, so only the peers that a node has dialed are a fair sample. One
    /// sample is too small, so the majority of those peers' own samples decides. A small network
    /// has too few of them, but there the slow peers' own stake is proof.
    pub fn update_verdict(
        &mut self,
        effects: &mut Effects,
        stake: &StakeDistribution,
        (is_slow, own_stake): (bool, Coin),
    ) {
        let has_slow_stake = self.sum_slow_stake(stake) > stake.total_stake() / 4;
        self.slow_stake_start_time =
            has_slow_stake.then(|| self.slow_stake_start_time.unwrap_or(effects.now()));
        let sample_count = self.count_dialed_peers(|_| true);
        let slow_count = self.count_dialed_peers(|report| report.is_slow) + usize::from(is_slow);
        let witness_count = self.count_dialed_peers(|report| report.has_slow_peers);
        let has_slow_peers = 4 * slow_count > sample_count + 1;
        // A quorum does not need one small pool.
        self.is_quorum_slow = is_slow && (has_slow_peers || own_stake > stake.total_stake() / 20)
            || witness_count >= sample_count.div_ceil(2).max(2)
            // Admission bridges a shorter shortage of those pools, as it would their outage.
            || (self.slow_stake_start_time).is_some_and(|time| time + MAX_OUTAGE <= effects.now());
        let report = CpuReport {
            is_slow,
            has_slow_peers,
        };
        if std::mem::replace(&mut self.own_report, report) != report {
            for peer in self.peers.keys() {
                effects.send(*peer, Priority::Vote, MempoolMessage::Cpu(report));
            }
        }
    }

    /// Relays do not count, so that no stake counts twice.
    fn sum_slow_stake(&self, stake: &StakeDistribution) -> Coin {
        let slow_peers = self.peers.values().filter(|state| state.report.is_slow);
        let identities = BTreeSet::from_iter(slow_peers.map(|state| state.identity));
        (identities.iter())
            .filter_map(|identity| Some(stake.find_by_node_key(identity)?.stake))
            .sum()
    }

    fn count_dialed_peers(&self, filter: impl Fn(CpuReport) -> bool) -> usize {
        (self.peers.values())
            .filter(|state| state.is_outbound && state.has_stake && filter(state.report))
            .count()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use surge_consensus::{ChainRule, testing::TestNetwork};
    use surge_core::testing::create_peer_info;

    use super::*;
    use crate::testing::TestHost;

    #[test]
    fn a_small_slow_pool_with_fast_peers_does_not_take_the_quorum_for_slow() {
        let network = TestNetwork::new(ChainRule::Pipelined, &[1_000; 8]);
        let mut effects = TestHost::new(&network.config);
        let stake = &network.genesis_block.praos.context().stake;
        let mut detector = SlowQuorumDetector::default();
        for (peer, pool) in (0..).zip(&network.pools) {
            let info = create_peer_info(pool.keys.node_key.public_key(), true, Duration::ZERO);
            detector.add_peer(&mut effects, PeerId(peer), &info);
        }
        detector.update_peer_stakes(|_| true);
        let verdicts = [100, 10].map(|divisor| {
            detector.update_verdict(&mut effects, stake, (true, stake.total_stake() / divisor));
            detector.is_quorum_slow()
        });
        assert_eq!(verdicts, [false, true]);
    }

    #[test]
    fn inbound_pools_make_the_quorum_slow_only_with_over_a_quarter_of_the_stake() {
        let network = TestNetwork::new(ChainRule::Pipelined, &[1_000; 4]);
        let mut effects = TestHost::new(&network.config);
        let stake = &network.genesis_block.praos.context().stake;
        let mut detector = SlowQuorumDetector::default();
        for (peer, pool_index, expected) in [(0, 0, false), (1, 0, false), (2, 1, true)] {
            let identity = network.pools[pool_index].keys.node_key.public_key();
            let info = create_peer_info(identity, false, Duration::ZERO);
            detector.add_peer(&mut effects, PeerId(peer), &info);
            detector.update_peer_stakes(|_| true);
            detector.handle_report(
                PeerId(peer),
                CpuReport {
                    is_slow: true,
                    ..CpuReport::default()
                },
            );
            for (delay, expected) in [(Duration::ZERO, false), (MAX_OUTAGE, expected)] {
                effects.now += delay;
                detector.update_verdict(&mut effects, stake, (false, 0));
                assert_eq!(detector.is_quorum_slow(), expected, "after peer {peer}");
            }
        }
    }
}
