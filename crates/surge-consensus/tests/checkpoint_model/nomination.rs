//! Exhaustive model check of nominations against withheld certificates and partitions.
//!
//! Byzantine pools hold 49% of the stake, so they complete a certificate from the votes of any two
//! of three honest pools. They deliver it to any pool at any time, or never. They also win every
//! fork that fork choice leaves to chain length, separately at each pool.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};
use surge_consensus::{CheckpointLink, FinalityState, Round};
use surge_ledger::ProtocolVersion;

use crate::{
    CHAINS, GENESIS_HASH, PROGRESS, SAFETY, contains_block, get_block_hash, is_on_one_chain,
    list_checkpoints,
};

const NO_OVERRIDE: &str = "no certificate justifies a block that an honest pool's chain omits";
const ONE_REVERSAL: &str = "the nominees that a pool can still be made to weight are on one chain";
const RECOVERY: &str = "connected pools finalize their tip in five rounds, on any permitted chain";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    TargetWasNominated,
    NominationIsOfPreviousRound,
    NomineeHasWeight,
    NewNomineeFollowsNomination,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    round: Round,
    /// Sorted, because the pools are interchangeable.
    pools: [FinalityState; 3],
    certified_links: Vec<CheckpointLink>,
}

struct NominationModel {
    round_count: Round,
    /// Without partitions, what one pool knows when it votes reaches all by the next round, and no
    /// fork outweighs a nominee.
    has_partitions: bool,
    removed_rule: Option<Rule>,
}

/// Returns the state of every pool after they have exchanged their certificates.
fn merge_pools(pools: [FinalityState; 3]) -> FinalityState {
    pools
        .into_iter()
        .fold(pools[0], |left, right| FinalityState {
            justified: left.justified.max(right.justified),
            finalized: left.finalized.max(right.finalized),
            nomination: left.nomination.max(right.nomination),
        })
}

impl NominationModel {
    fn list_permitted_chains(&self, pool: &FinalityState) -> Vec<&'static [u8]> {
        let justified = pool.justified.block;
        let has_weight = !self.has_partitions && self.removed_rule != Some(Rule::NomineeHasWeight);
        let nominee = (pool.nomination.map(|(_, block)| block))
            .filter(|&block| has_weight && is_on_one_chain([block, justified].into_iter()));
        let is_permitted = |chain: &&[u8]| {
            contains_block(chain, justified)
                && nominee.is_none_or(|block| contains_block(chain, block))
        };
        CHAINS.into_iter().filter(is_permitted).collect()
    }

    fn select_link(&self, mut pool: FinalityState, chain: &[u8], round: Round) -> CheckpointLink {
        if self.removed_rule == Some(Rule::NominationIsOfPreviousRound) {
            pool.nomination = pool
                .nomination
                .map(|(_, block)| (pool.justified.round, block));
        }
        let version = match self.removed_rule {
            Some(Rule::TargetWasNominated) => ProtocolVersion::V1,
            _ => ProtocolVersion::V2,
        };
        let mut link = pool
            .select_link(list_checkpoints(chain, round, version), |_| true)
            .unwrap();
        if self.removed_rule == Some(Rule::NewNomineeFollowsNomination) && link.is_finalizing() {
            link.nominee = chain.last().copied().map(get_block_hash);
        }
        link
    }

    fn list_certifiable_links(&self, state: &State) -> BTreeSet<CheckpointLink> {
        let votes = state.pools.map(|pool| {
            let chains = self.list_permitted_chains(&pool).into_iter();
            Vec::from_iter(chains.map(|chain| self.select_link(pool, chain, state.round)))
        });
        let count_voters = |link| votes.iter().filter(|links| links.contains(&link)).count();
        let links = votes.iter().flatten().copied();
        links.filter(|&link| count_voters(link) >= 2).collect()
    }

    /// Returns the step that two pools can take after the round that `state` has just ended.
    fn find_step(&self, state: &State) -> Option<CheckpointLink> {
        let link = state.certified_links.last()?;
        let nominee = link.nominee?;
        let voters = (state.pools.iter()).filter(|pool| pool.justified == link.target);
        let mut blocks =
            (CHAINS.iter()).flat_map(|chain| list_checkpoints(chain, 0, ProtocolVersion::V2));
        let is_new = link.target.step.is_some() || nominee != link.target.block;
        let is_due = link.target.round + 1 == state.round && is_new && link.is_finalizing();
        (is_due && voters.count() >= 2).then_some(())?;
        CheckpointLink::for_next_step(link.target, blocks.find(|block| block.block == nominee)?)
    }

    fn is_overridable(&self, pool: &FinalityState, link: &CheckpointLink) -> bool {
        let justified = pool.apply_link(link).justified.block;
        let chains = self.list_permitted_chains(pool);
        chains.iter().any(|chain| !contains_block(chain, justified))
    }

    fn can_recover(&self, state: &State) -> bool {
        let merged = merge_pools(state.pools);
        self.list_permitted_chains(&merged).iter().all(|chain| {
            let recovered = (state.round..state.round + 5).fold(merged, |pool, round| {
                pool.apply_link(&self.select_link(pool, chain, round))
            });
            recovered.finalized.height as usize == chain.len() - 1
        })
    }
}

impl Model for NominationModel {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        let pool = FinalityState {
            nomination: Some((0, get_block_hash(0))),
            ..FinalityState::new(GENESIS_HASH)
        };
        vec![State {
            round: 1,
            pools: [pool; 3],
            certified_links: Vec::new(),
        }]
    }

    fn actions(&self, state: &State, successors: &mut Vec<State>) {
        if state.round > self.round_count {
            return;
        }
        for (index, pool) in state.pools.iter().enumerate() {
            let updates = state
                .certified_links
                .iter()
                .map(|link| pool.apply_link(link));
            for updated in updates.filter(|updated| updated != pool) {
                let mut successor = state.clone();
                // The finalized checkpoint affects no vote, so omitting it merges equivalent states.
                successor.pools[index] = FinalityState {
                    finalized: pool.finalized,
                    ..updated
                };
                successor.pools.sort();
                successors.push(successor);
            }
        }
        if let Some(link) = self.find_step(state) {
            let mut successor = state.clone();
            successor.certified_links.push(link);
            if !self.has_partitions {
                successor.pools = [merge_pools(state.pools); 3];
            }
            successors.push(successor);
        }
        for link in self
            .list_certifiable_links(state)
            .into_iter()
            .map(Some)
            .chain([None])
        {
            let mut successor = state.clone();
            successor.round += 1;
            successor.certified_links.extend(link);
            if !self.has_partitions {
                successor.pools = [merge_pools(state.pools); 3];
            }
            successors.push(successor);
        }
    }

    fn next_state(&self, _: &State, successor: State) -> Option<State> {
        Some(successor)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY, |_, state| {
                let links = state
                    .certified_links
                    .iter()
                    .filter(|link| link.is_finalizing());
                is_on_one_chain(links.map(|link| link.source.block))
            }),
            Property::<Self>::always(NO_OVERRIDE, |model, state| {
                let is_harmless = |link| {
                    !state
                        .pools
                        .iter()
                        .any(|pool| model.is_overridable(pool, link))
                };
                model.has_partitions || state.certified_links.iter().all(is_harmless)
            }),
            Property::<Self>::always(ONE_REVERSAL, |model, state| {
                let known = merge_pools(state.pools).nomination;
                let withheld = (state.certified_links.iter())
                    .filter_map(|link| Some((link.target.round, link.nominee?)))
                    .filter(|&nomination| Some(nomination) > known);
                model.has_partitions || is_on_one_chain(withheld.map(|(_, block)| block))
            }),
            Property::always(RECOVERY, Self::can_recover),
            Property::<Self>::sometimes(PROGRESS, |_, state| {
                (state.certified_links.iter())
                    .any(|link| link.is_finalizing() && link.source.block == get_block_hash(2))
            }),
        ]
    }
}

#[test]
fn nominations_withstand_withheld_certificates_and_partitions() {
    for (has_partitions, round_count) in [(false, 6), (true, 5)] {
        let model = NominationModel {
            round_count,
            has_partitions,
            removed_rule: None,
        };
        let checker = model.checker().spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn removing_any_rule_lets_a_withheld_certificate_override_the_chain() {
    for (rule, round_count, property) in [
        (Rule::TargetWasNominated, 1, NO_OVERRIDE),
        (Rule::NomineeHasWeight, 2, NO_OVERRIDE),
        (Rule::NominationIsOfPreviousRound, 5, NO_OVERRIDE),
        (Rule::NewNomineeFollowsNomination, 4, ONE_REVERSAL),
    ] {
        let model = NominationModel {
            round_count,
            has_partitions: false,
            removed_rule: Some(rule),
        };
        let builder = model
            .checker()
            .finish_when(HasDiscoveries::AnyOf([property].into()));
        let discovery = builder.spawn_dfs().join().discovery(property);
        assert!(discovery.is_some(), "no violation without {rule:?}");
    }
}
