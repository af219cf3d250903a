//! Exhaustive model check of the reversals that withheld nominations cause within one cool-down.
//!
//! Byzantine pools hold 49% of the stake, and complete each certificate with two of three honest
//! pools, which they choose. They publish or withhold it, win every fork above the public nominee,
//! and choose the rounds in which signers crash. The honest pools are connected.

use stateright::{Checker, HasDiscoveries, Model, Property};
use surge_consensus::{
    CheckpointLink, CrashExemption, FinalityState, Height, MAX_EXEMPT_HEIGHT_LOSS, NOMINEE_WEIGHT,
    Round,
};
use surge_ledger::ProtocolVersion;

use crate::{GENESIS_HASH, get_block_hash, list_checkpoints};

/// A reversal takes three rounds, so this permits four.
const ROUND_COUNT: Round = 12;
const COOL_DOWN_END_ROUND: Round = ROUND_COUNT + 1;

const CRASH_BOUND: &str =
    "the chain loses one nominee weight, and one exempt loss per round with a crash";
const TOTAL_BOUND: &str =
    "no schedule of crashes permits over two exempt losses besides that weight";
const LIVENESS: &str = "no pool cools down for a first, small reversal after a crash";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    LateNominationStartsCoolDown,
    CrashIsExempt,
    OneExemptionPerCoolDown,
    ExemptLossIsSmall,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Pool {
    is_in_cool_down: bool,
    exemption: CrashExemption,
    /// The reversals whose certificates have this pool's signature.
    reversal_count: u8,
    /// The small ones of them in whose round it crashed.
    crash_count: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    round: Round,
    finality: FinalityState,
    pools: [Pool; 3],
    /// Each withheld link with a new nominee, and the index of the pool that did not sign it.
    withheld: Vec<(CheckpointLink, usize)>,
    lost_height: Height,
    crash_round_count: u64,
}

struct CoolDownModel {
    removed_rule: Option<Rule>,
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
    fn revert_pool(&self, pool: &mut Pool, link: &CheckpointLink, has_crashed: bool, loss: Height) {
        pool.reversal_count += 1;
        pool.crash_count += u8::from(has_crashed && loss <= MAX_EXEMPT_HEIGHT_LOSS);
        if self.removed_rule == Some(Rule::OneExemptionPerCoolDown) {
            pool.exemption = CrashExemption::default();
        }
        if has_crashed && self.removed_rule != Some(Rule::CrashIsExempt) {
            (pool.exemption).record_crash(link.target.round, link.source.round);
        }
        (pool.exemption).record_cool_down(
            link.target.round,
            COOL_DOWN_END_ROUND,
            0,
            NOMINEE_WEIGHT,
        );
        let remaining_height = match self.removed_rule {
            Some(Rule::ExemptLossIsSmall) => NOMINEE_WEIGHT,
            _ => NOMINEE_WEIGHT - loss,
        };
        pool.is_in_cool_down |= self.removed_rule != Some(Rule::LateNominationStartsCoolDown)
            && !pool.exemption.is_active(|_| remaining_height);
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
            lost_height: 0,
            crash_round_count: 0,
        }]
    }

    fn actions(&self, state: &State, successors: &mut Vec<State>) {
        let late = (state.withheld.iter()).filter(|(link, _)| state.round > link.target.round + 1);
        let losses = [MAX_EXEMPT_HEIGHT_LOSS, NOMINEE_WEIGHT];
        for ((link, absent_index), loss) in late.flat_map(|entry| losses.map(|loss| (entry, loss)))
        {
            for crashes in [[false, false], [false, true], [true, false], [true, true]] {
                let mut successor = state.clone();
                let signers = (0..3).filter(|index| index != absent_index);
                for (index, has_crashed) in signers.zip(crashes) {
                    self.revert_pool(&mut successor.pools[index], link, has_crashed, loss);
                }
                successor.lost_height += loss;
                successor.crash_round_count += u64::from(crashes.contains(&true));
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
        vec![
            Property::<Self>::always(CRASH_BOUND, |_, state| {
                state.lost_height
                    <= NOMINEE_WEIGHT + state.crash_round_count * MAX_EXEMPT_HEIGHT_LOSS
            }),
            Property::<Self>::always(TOTAL_BOUND, |_, state| {
                state.lost_height <= NOMINEE_WEIGHT + 2 * MAX_EXEMPT_HEIGHT_LOSS
            }),
            Property::<Self>::always(LIVENESS, |_, state| {
                (state.pools.iter()).all(|pool| {
                    !pool.is_in_cool_down || (pool.reversal_count, pool.crash_count) != (1, 1)
                })
            }),
        ]
    }
}

#[test]
fn cool_down_bounds_the_reversals_although_crashes_are_exempt() {
    let model = CoolDownModel { removed_rule: None };
    let checker = model.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn removing_any_rule_permits_more_reversals_or_an_honest_cool_down() {
    for (rule, property) in [
        (Rule::LateNominationStartsCoolDown, CRASH_BOUND),
        (Rule::OneExemptionPerCoolDown, TOTAL_BOUND),
        (Rule::ExemptLossIsSmall, CRASH_BOUND),
        (Rule::CrashIsExempt, LIVENESS),
    ] {
        let model = CoolDownModel {
            removed_rule: Some(rule),
        };
        let builder = model
            .checker()
            .finish_when(HasDiscoveries::AnyOf([property].into()));
        let discovery = builder.spawn_dfs().join().discovery(property);
        assert!(discovery.is_some(), "no violation without {rule:?}");
    }
}
