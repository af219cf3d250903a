//! Exhaustive model check of the reversals that withheld nominations cause within one cool-down.
//!
//! Byzantine pools hold 49% of the stake, and complete each certificate with two of three honest
//! pools, which they choose. They publish or withhold it, win every fork above the public nominee,
//! and choose the rounds in which signers crash. The honest pools are connected, but one of them may
//! receive a timely renewal before the late nomination that the other two renew.
//!
//! The model has no chain lengths. It thus omits that any exemption also lets the abandoned fork displace a
//! nominee whose justification is withheld, which `tests/node/nomination.rs` of `surge-protocol` checks.

use stateright::{Checker, Model, Property};
use surge_consensus::{CheckpointLink, FinalityState, Round};
use surge_ledger::ProtocolVersion;

use crate::{GENESIS_HASH, get_block_hash, list_checkpoints};

/// A reversal takes three rounds, so this permits five.
const ROUND_COUNT: Round = 15;

const BOUNDED_REVERSALS: &str =
    "withheld nominations revert the chain at most max_reversal_count times";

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

/// Which reversal starts no cool-down at a pool.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Exemption {
    /// The rule of every chain.
    None,
    /// Rejected: the first after a crash in the round of the nomination.
    FirstCrash,
    /// Rejected: the first by a late nomination that the pool has signed.
    FirstSigned,
    /// Rejected: the first that the pool sees.
    FirstObserved,
}

struct CoolDownModel {
    exemption: Exemption,
    max_reversal_count: u8,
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
    fn revert_pool(&self, pool: &mut Pool, is_late_signer: bool, has_crashed: bool) {
        let is_exemptible = match self.exemption {
            Exemption::None => false,
            Exemption::FirstCrash => is_late_signer && has_crashed,
            Exemption::FirstSigned => is_late_signer,
            Exemption::FirstObserved => true,
        };
        pool.is_in_cool_down |= is_late_signer && (pool.has_used_exemption || !is_exemptible);
        pool.has_used_exemption |= is_exemptible;
    }

    /// Releases `link`. The pool at `bypassed_index` receives only its renewal, which the others must sign.
    fn release_link(
        &self,
        state: &State,
        (link, absent_index): (CheckpointLink, usize),
        crash_mask: usize,
        bypassed_index: Option<usize>,
    ) -> Option<State> {
        let mut successor = state.clone();
        for (index, pool) in successor.pools.iter_mut().enumerate() {
            let is_bypassed = bypassed_index == Some(index);
            self.revert_pool(
                pool,
                index != absent_index && !is_bypassed,
                crash_mask >> index & 1 == 1,
            );
            if bypassed_index.is_some() && !is_bypassed && pool.is_in_cool_down {
                return None;
            }
        }
        successor.reversal_count += 1;
        successor.publish_link(&link);
        Some(successor)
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
        for withheld in late {
            for bypassed_index in [None, Some(0), Some(1), Some(2)] {
                let releases = (0..8).filter_map(|crash_mask| {
                    self.release_link(state, *withheld, crash_mask, bypassed_index)
                });
                successors.extend(releases);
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
        vec![Property::<Self>::always(
            BOUNDED_REVERSALS,
            |model, state| state.reversal_count <= model.max_reversal_count,
        )]
    }
}

#[test]
fn cool_down_permits_one_reversal_and_each_exemption_permits_more() {
    for (exemption, expected_count) in [
        (Exemption::None, 1),
        (Exemption::FirstObserved, 2),
        (Exemption::FirstCrash, 4),
        (Exemption::FirstSigned, 4),
    ] {
        let is_sufficient = |&max_reversal_count: &u8| {
            let model = CoolDownModel {
                exemption,
                max_reversal_count,
            };
            let checker = model.checker().spawn_dfs().join();
            println!(
                "{exemption:?} {max_reversal_count}: {} states",
                checker.unique_state_count()
            );
            checker.discovery(BOUNDED_REVERSALS).is_none()
        };
        assert_eq!(
            (0..=5).find(is_sufficient),
            Some(expected_count),
            "{exemption:?}"
        );
    }
}
