//! Exhaustive model check of the reversals that withheld nominations cause within one cool-down.
//!
//! Byzantine pools hold 49% of the stake, and complete each certificate with two of three honest
//! pools, which they choose. They publish or withhold it, win every fork above the public nominee,
//! and choose the rounds in which signers crash. The honest pools are connected.

use stateright::{Checker, Model, Property};
use surge_consensus::{CheckpointLink, FinalityState, Round};
use surge_ledger::ProtocolVersion;

use crate::{GENESIS_HASH, get_block_hash, list_checkpoints};

/// A reversal takes three rounds, so this permits four.
const ROUND_COUNT: Round = 12;

const ONE_REVERSAL: &str = "withheld nominations revert the chain at most once";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Pool {
    is_in_cool_down: bool,
    has_used_exemption: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    round: Round,
    finality: FinalityState,
    pools: [Pool; 3],
    /// Each withheld link with a new nominee, and the index of the pool that did not sign it.
    withheld: Vec<(CheckpointLink, usize)>,
    reversal_count: u8,
}

struct CoolDownModel {
    /// A rejected rule: a pool skips the cool-down once if it crashed in the round of the nomination.
    has_crash_exemption: bool,
}

impl State {
    /// Selects the honest link on a chain that has one block above the public nominee.
    fn select_link(&self) -> CheckpointLink {
        let (_, nominee) = self.finality.nomination.unwrap();
        let height = (0..).find(|&height| get_block_hash(height) == nominee);
        let chain = Vec::from_iter(0..=height.unwrap() + 1);
        let checkpoints = list_checkpoints(&chain, self.round, ProtocolVersion::V2);
        self.finality.select_link(checkpoints, |_| true).unwrap()
    }

    fn publish_link(&mut self, link: &CheckpointLink) {
        // The finalized checkpoint affects no vote, so omitting it merges equivalent states.
        self.finality = FinalityState {
            finalized: self.finality.finalized,
            ..self.finality.apply_link(link)
        };
        (self.withheld).retain(|(link, _)| changes_nominee(self.finality, link));
    }
}

fn changes_nominee(finality: FinalityState, link: &CheckpointLink) -> bool {
    finality.apply_link(link).nomination.unzip().1 != finality.nomination.unzip().1
}

impl CoolDownModel {
    fn revert_pool(&self, pool: &mut Pool, has_crashed: bool) {
        if self.has_crash_exemption && has_crashed && !pool.has_used_exemption {
            pool.has_used_exemption = true;
        } else {
            pool.is_in_cool_down = true;
        }
    }
}

impl Model for CoolDownModel {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            round: 1,
            finality: FinalityState {
                nomination: Some((0, get_block_hash(0))),
                ..FinalityState::new(GENESIS_HASH)
            },
            pools: Default::default(),
            withheld: Vec::new(),
            reversal_count: 0,
        }]
    }

    fn actions(&self, state: &State, successors: &mut Vec<State>) {
        let late = (state.withheld.iter()).filter(|(link, _)| state.round > link.target.round + 1);
        for (link, absent_index) in late {
            for crashes in [[false, false], [false, true], [true, false], [true, true]] {
                let mut successor = state.clone();
                let signers = (0..3).filter(|index| index != absent_index);
                for (index, has_crashed) in signers.zip(crashes) {
                    self.revert_pool(&mut successor.pools[index], has_crashed);
                }
                successor.reversal_count += 1;
                successor.publish_link(link);
                successors.push(successor);
            }
        }
        if state.round == ROUND_COUNT {
            return;
        }
        let next = State {
            round: state.round + 1,
            ..state.clone()
        };
        for absent_index in 0..3 {
            let [first, second] =
                [1, 2].map(|offset| state.pools[(absent_index + offset) % 3].is_in_cool_down);
            if first != second {
                continue;
            }
            let mut link = state.select_link();
            link.nominee.take_if(|_| first);
            let (mut published, mut withheld) = (next.clone(), next.clone());
            published.publish_link(&link);
            successors.push(published);
            if changes_nominee(state.finality, &link) {
                withheld.withheld.push((link, absent_index));
                successors.push(withheld);
            }
        }
        successors.push(next);
    }

    fn next_state(&self, _: &State, successor: State) -> Option<State> {
        Some(successor)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::<Self>::always(ONE_REVERSAL, |_, state| {
            state.reversal_count <= 1
        })]
    }
}

#[test]
fn cool_down_permits_one_reversal_unless_crashes_are_exempt() {
    for has_crash_exemption in [false, true] {
        let checker = CoolDownModel {
            has_crash_exemption,
        }
        .checker()
        .spawn_dfs()
        .join();
        assert_eq!(
            checker.discovery(ONE_REVERSAL).is_some(),
            has_crash_exemption
        );
    }
}
