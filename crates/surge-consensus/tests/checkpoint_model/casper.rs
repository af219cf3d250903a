//! Exhaustive model check of the Casper rules, with any descendant of the source as the target.
//!
//! Three honest pools share 51% of the stake. Byzantine pools hold the other 49% and sign every
//! link. In each round an honest pool may follow any fork, may receive any existing certificate or
//! none, which covers every partition, and may restart with an empty disk. A step may have any
//! descendant as its target too.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};
use surge_consensus::{
    BlockHash, Checkpoint, CheckpointLink, CheckpointVoter, Committee, FinalityState, Round, Step,
};
use surge_crypto::Hash32;
use surge_ledger::{PoolId, PoolStake, ProtocolVersion};

use crate::{
    CHAINS, GENESIS_HASH, PROGRESS, SAFETY, create_finality, create_link, get_block_hash,
    is_on_one_chain, list_checkpoints,
};

const HONEST_POOL_COUNT: usize = 3;
const HONEST_POOL_STAKE: u64 = 17;
const BYZANTINE_STAKE: u64 = 49;
/// Bounds the search when a removed rule lets a pool vote repeatedly.
const MAX_VOTES_PER_ROUND: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    OneVotePerRound,
    SourceIsNewestJustified,
    TargetDescendsFromSource,
    OnlyConsecutiveRoundsFinalize,
    QuorumIs75Percent,
    RestartSkipsRound,
    RestartCatchesUp,
    StepFollowsPreviousVote,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Pool {
    justified: Checkpoint,
    voter: CheckpointVoter,
    /// The pool's votes of this round. The network keeps them when the pool restarts.
    sent_votes: BTreeSet<CheckpointLink>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    round: Round,
    /// Sorted, because the pools are interchangeable.
    pools: Vec<Pool>,
    /// Targets of all certified links. Omitting their sources merges equivalent states.
    justified: BTreeSet<Checkpoint>,
    /// Every block that some certificate finalizes.
    finalized: BTreeSet<BlockHash>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Vote(usize, CheckpointLink),
    ReceiveCertificate(usize, Checkpoint),
    RestartWithEmptyDisk(usize),
    StartNextRound,
}

struct CheckpointModel {
    round_count: Round,
    has_steps: bool,
    quorum_stake: u64,
    removed_rule: Option<Rule>,
}

impl CheckpointModel {
    fn new(round_count: Round, removed_rule: Option<Rule>) -> Self {
        let all_stake = PoolStake {
            id: PoolId::default(),
            stake: BYZANTINE_STAKE + HONEST_POOL_COUNT as u64 * HONEST_POOL_STAKE,
            vrf_key_hash: Hash32::default(),
            voting_key: None,
            node_key: None,
        };
        let quorum_stake = match removed_rule {
            Some(Rule::QuorumIs75Percent) => 66,
            _ => Committee::new(&[all_stake], 1).quorum_stake(),
        };
        Self {
            round_count,
            has_steps: removed_rule == Some(Rule::StepFollowsPreviousVote),
            quorum_stake,
            removed_rule,
        }
    }

    fn is_removed(&self, rule: Rule) -> bool {
        self.removed_rule == Some(rule)
    }

    fn list_links(&self, pool: &Pool, round: Round) -> Vec<CheckpointLink> {
        let source = pool.justified;
        let mut links = Vec::new();
        for chain in CHAINS {
            let checkpoints = list_checkpoints(chain, round, ProtocolVersion::V1);
            links.extend(create_finality(source).select_link(checkpoints.clone(), |_| true));
            if self.has_steps && source.round == round {
                let tip = create_finality(source).select_link(checkpoints.clone(), |_| true);
                links.extend(tip.and_then(|tip| CheckpointLink::for_next_step(source, tip.target)));
            }
            if self.is_removed(Rule::SourceIsNewestJustified) {
                let finality = FinalityState::new(GENESIS_HASH);
                links.extend(finality.select_link(checkpoints.clone(), |_| true));
            }
            if self.is_removed(Rule::TargetDescendsFromSource) {
                links.extend(
                    checkpoints
                        .take(1)
                        .map(|target| create_link(source, target)),
                );
            }
        }
        links
    }

    fn cast_vote(&self, state: &mut State, pool_index: usize, link: CheckpointLink) {
        let pool = &mut state.pools[pool_index];
        if self.is_removed(Rule::OneVotePerRound) {
            pool.voter = CheckpointVoter::new(0);
        }
        // Without the rule, the vote in which a pool takes a step may have any source.
        let link =
            match self.is_removed(Rule::StepFollowsPreviousVote) && pool.sent_votes.len() == 1 {
                true => CheckpointLink {
                    target: Checkpoint {
                        step: Some(Step::Justify),
                        ..link.target
                    },
                    ..link
                },
                false => link,
            };
        if pool.voter.try_record_vote(&link)
            || self.is_removed(Rule::StepFollowsPreviousVote) && link.target.step.is_some()
        {
            pool.sent_votes.insert(link);
        }
        let signer_count = state
            .pools
            .iter()
            .filter(|pool| pool.sent_votes.contains(&link))
            .count();
        if BYZANTINE_STAKE + signer_count as u64 * HONEST_POOL_STAKE >= self.quorum_stake {
            let outcome = FinalityState::new(GENESIS_HASH).apply_link(&link);
            state.justified.insert(outcome.justified);
            if outcome.finalized.height > 0 {
                state.finalized.insert(outcome.finalized.block);
            }
            if self.is_removed(Rule::OnlyConsecutiveRoundsFinalize) {
                state.finalized.insert(link.source.block);
            }
        }
    }

    /// Catching up recovers the certificates that the pool had relayed before it lost its disk.
    fn restart_pool(&self, pool: &mut Pool, round: Round) {
        pool.voter = CheckpointVoter::new(if self.is_removed(Rule::RestartSkipsRound) {
            0
        } else {
            round
        });
        if self.is_removed(Rule::RestartCatchesUp) {
            pool.justified = Checkpoint::genesis(GENESIS_HASH);
        }
    }
}

impl Model for CheckpointModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let pool = Pool {
            justified: Checkpoint::genesis(GENESIS_HASH),
            voter: CheckpointVoter::new(0),
            sent_votes: BTreeSet::new(),
        };
        vec![State {
            round: 1,
            pools: vec![pool; HONEST_POOL_COUNT],
            justified: BTreeSet::new(),
            finalized: BTreeSet::new(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, pool) in state.pools.iter().enumerate() {
            if pool.sent_votes.len() == MAX_VOTES_PER_ROUND + usize::from(self.has_steps) {
                continue;
            }
            actions.push(Action::RestartWithEmptyDisk(index));
            actions.extend(
                self.list_links(pool, state.round)
                    .into_iter()
                    .map(|link| Action::Vote(index, link)),
            );
            let can_vote = pool.sent_votes.is_empty()
                || self.is_removed(Rule::OneVotePerRound)
                || self.is_removed(Rule::RestartSkipsRound);
            // Any other delivery cannot affect a vote until the next round, so it is deferred.
            let targets =
                state
                    .justified
                    .iter()
                    .filter(|target| match target.round < state.round {
                        true => can_vote,
                        false => self.has_steps && target.step != Some(Step::Finalize),
                    });
            actions.extend(targets.map(|target| Action::ReceiveCertificate(index, *target)));
        }
        if state.round < self.round_count {
            actions.push(Action::StartNextRound);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Vote(index, link) => self.cast_vote(&mut state, index, link),
            Action::ReceiveCertificate(index, target) => {
                let link = create_link(Checkpoint::genesis(GENESIS_HASH), target);
                let justified = &mut state.pools[index].justified;
                *justified = create_finality(*justified).apply_link(&link).justified;
            }
            Action::RestartWithEmptyDisk(index) => {
                self.restart_pool(&mut state.pools[index], state.round)
            }
            Action::StartNextRound => {
                for pool in &mut state.pools {
                    pool.sent_votes.clear();
                    // Voters differ only in which past round they last used.
                    pool.voter = CheckpointVoter::new(state.round);
                }
                state.round += 1;
            }
        }
        state.pools.sort();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY, |_, state| {
                is_on_one_chain(state.finalized.iter().copied())
            }),
            Property::<Self>::sometimes(PROGRESS, |_, state| {
                state.finalized.contains(&get_block_hash(2))
            }),
        ]
    }
}

#[test]
fn conflicting_blocks_are_never_finalized() {
    let checker = CheckpointModel::new(4, None).checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn steps_never_finalize_conflicting_blocks() {
    let model = CheckpointModel {
        has_steps: true,
        ..CheckpointModel::new(2, None)
    };
    let checker = model.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn removing_any_rule_finalizes_conflicting_blocks() {
    for (rule, round_count) in [
        (Rule::OneVotePerRound, 3),
        (Rule::SourceIsNewestJustified, 4),
        (Rule::TargetDescendsFromSource, 3),
        (Rule::OnlyConsecutiveRoundsFinalize, 4),
        (Rule::QuorumIs75Percent, 2),
        (Rule::RestartSkipsRound, 3),
        (Rule::RestartCatchesUp, 4),
        (Rule::StepFollowsPreviousVote, 3),
    ] {
        let builder = CheckpointModel::new(round_count, Some(rule)).checker();
        let checker = builder
            .finish_when(HasDiscoveries::AnyFailures)
            .spawn_dfs()
            .join();
        assert!(
            checker.discovery(SAFETY).is_some(),
            "no violation without {rule:?}"
        );
    }
}
