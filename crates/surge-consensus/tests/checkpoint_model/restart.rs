//! Exhaustive model check of restart statements, with lost disks and lost signing records.
//!
//! Three honest pools share 51% of the stake, and Byzantine pools sign every link and every statement
//! with the other 49%. So a quorum needs two honest pools. At any time, an honest pool may sign or
//! install any statement that the commands accept, and may lose its disk or its record.
//!
//! `casper.rs` shows that a pool votes once per round, even across a start. So a round has at most one
//! certificate, and a vote outside it changes no state. One action therefore casts a whole round's
//! votes, after it has delivered the certificate of their source. A conflict needs only two forks of one
//! era, so the certificates of each other era repeat its restart block.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};
use surge_consensus::{BlockHash, Checkpoint, CheckpointLink, FinalityState, Round};
use surge_ledger::ProtocolVersion;

use crate::{CHAINS, get_block_hash, is_on_one_chain, list_checkpoints};

const SAFETY: &str = "final blocks conflict only across eras whose statements have a quorum";
const PROGRESS: &str = "a new block is finalized after the last restart";
const HONEST_POOL_COUNT: usize = 3;
const QUORUM_POOL_COUNT: usize = 2;

type EraIndex = usize;

struct Era {
    /// This era and those that its statement follows.
    lineage: &'static [EraIndex],
    /// Ends in the restart block.
    chain: &'static [u8],
    /// The chains that extend it.
    forks: &'static [&'static [u8]],
    /// The first round with votes.
    first_round: Round,
}

/// The second statement undoes the first one's block, and the third competes with it. The fourth
/// corrects the third one's late start.
const ERAS: [Era; 5] = [
    Era {
        lineage: &[0],
        chain: &[0],
        forks: &[&[0, 1, 2], &[0, 4]],
        first_round: 1,
    },
    Era {
        lineage: &[0, 1],
        chain: &[0, 1],
        forks: &[&[0, 1, 2], &[0, 1, 3]],
        first_round: 1,
    },
    Era {
        lineage: &[0, 1, 2],
        chain: &[0],
        forks: &[&[0, 1, 2], &[0, 4]],
        first_round: 2,
    },
    Era {
        lineage: &[0, 3],
        chain: &[0, 4],
        forks: &[&[0, 4]],
        first_round: 5,
    },
    Era {
        lineage: &[0, 3, 4],
        chain: &[0, 1],
        forks: &[&[0, 1, 2], &[0, 1, 3]],
        first_round: 1,
    },
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    StatementNeedsQuorum,
    /// The reset of earlier releases lacked this rule and the next.
    SignatureNamesStatement,
    VoteNamesEra,
    RecordOutlastsDisk,
    MissingRecordWithholdsVotes,
    OnlyOwnBlockCompletesRecord,
    BegunEraIsNotSigned,
    InstallationAloneCompletesNoRecord,
    RepeatedInstallationKeepsRecord,
    InstallationNeverLeavesLineage,
    EarlierFirstSlotNeedsSignature,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Pool {
    era: EraIndex,
    /// The round of the newest checkpoint in the record. An era has one certificate per round.
    justified_round: Round,
    /// While the pool has unknown votes, the first round that can justify one of its new blocks.
    own_block_round: Option<Round>,
    signed_era: Option<EraIndex>,
    /// One bit per statement that the pool has ever signed. The network keeps the signatures.
    signatures: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    round: Round,
    /// Sorted, because the pools are interchangeable.
    pools: [Pool; HONEST_POOL_COUNT],
    justified: BTreeSet<(EraIndex, Checkpoint)>,
    /// The blocks that a pool can have confirmed in each era.
    finalized: BTreeSet<(EraIndex, BlockHash)>,
    forked_era: EraIndex,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Sign(usize, EraIndex),
    Install(usize, EraIndex),
    LoseDisk(usize),
    LoseRecord(usize),
    /// The pool gets the certificate of this round, or with 0 may sign before its era's first round.
    CompleteRecord(usize, Round),
    Certify([usize; QUORUM_POOL_COUNT], Box<CheckpointLink>),
    SkipRound,
}

struct RestartModel {
    /// The statements that exist.
    eras: &'static [EraIndex],
    round_count: Round,
    removed_rule: Option<Rule>,
}

fn get_first_checkpoint(era: EraIndex) -> Checkpoint {
    let mut checkpoints = list_checkpoints(ERAS[era].chain, 0, ProtocolVersion::V1);
    checkpoints.next().unwrap()
}

impl State {
    fn has_quorum(&self, era_bits: u8) -> bool {
        let signers = (self.pools.iter()).filter(|pool| pool.signatures & era_bits != 0);
        signers.count() >= QUORUM_POOL_COUNT
    }

    fn is_safe(&self) -> bool {
        let is_signed = |era: EraIndex| era == 0 || self.has_quorum(1 << era);
        self.finalized.iter().all(|&(left_era, left)| {
            self.finalized.iter().all(|&(right_era, right)| {
                is_on_one_chain([left, right].into_iter())
                    || left_era != right_era && is_signed(left_era) && is_signed(right_era)
            })
        })
    }
}

impl RestartModel {
    fn is_removed(&self, rule: Rule) -> bool {
        self.removed_rule == Some(rule)
    }

    fn list_sources(&self, state: &State, era: EraIndex) -> Vec<Checkpoint> {
        let verified = (state.justified.iter())
            .filter(|(signed_era, _)| *signed_era == era || self.is_removed(Rule::VoteNamesEra));
        let checkpoints = verified.map(|(_, checkpoint)| *checkpoint);
        checkpoints.chain([get_first_checkpoint(era)]).collect()
    }

    fn list_operator_actions(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let pool = state.pools[index];
        actions.extend([Action::LoseDisk(index), Action::LoseRecord(index)]);
        for &era in self.eras {
            let follows_record = ERAS[era].lineage.contains(&pool.era)
                || self.is_removed(Rule::InstallationNeverLeavesLineage);
            let may_sign =
                state.round < ERAS[era].first_round || self.is_removed(Rule::BegunEraIsNotSigned);
            if follows_record && may_sign && era != pool.era {
                actions.push(Action::Sign(index, era));
            }
            let is_valid = match self.removed_rule {
                Some(Rule::StatementNeedsQuorum) => true,
                Some(Rule::SignatureNamesStatement) => state.has_quorum(u8::MAX),
                _ => state.has_quorum(1 << era),
            };
            if follows_record && is_valid {
                actions.push(Action::Install(index, era));
            }
        }
        if let Some(own_block_round) = pool.own_block_round {
            let sources = self.list_sources(state, pool.era).into_iter();
            let rounds = sources.map(|source| source.round).filter(|&round| {
                round == 0 && state.round < ERAS[pool.era].first_round
                    || round > 0
                        && (round >= own_block_round
                            || self.is_removed(Rule::OnlyOwnBlockCompletesRecord))
            });
            actions.extend(rounds.map(|round| Action::CompleteRecord(index, round)));
        }
    }

    fn list_certifications(&self, state: &State, voters: [usize; 2], actions: &mut Vec<Action>) {
        let pools = voters.map(|index| state.pools[index]);
        let may_vote = |pool: &Pool| {
            state.round >= ERAS[pool.era].first_round
                && (pool.own_block_round.is_none()
                    || self.is_removed(Rule::MissingRecordWithholdsVotes))
        };
        if !pools.iter().all(may_vote) || pools[0].era != pools[1].era {
            return;
        }
        for source in self.list_sources(state, pools[0].era) {
            if (pools.iter()).all(|pool| pool.justified_round <= source.round) {
                let era = &ERAS[pools[0].era];
                let chains = match pools[0].era == state.forked_era {
                    // A pool follows any certificate that verifies.
                    _ if self.is_removed(Rule::VoteNamesEra) => &CHAINS,
                    true => era.forks,
                    false => &[era.chain],
                };
                let links = chains.iter().filter_map(|chain| {
                    let checkpoints = list_checkpoints(chain, state.round, ProtocolVersion::V1);
                    FinalityState::from_checkpoint(source).select_link(checkpoints, |_| true)
                });
                actions.extend(links.map(|link| Action::Certify(voters, Box::new(link))));
            }
        }
    }

    /// Merges states that have the same successors.
    fn normalize_state(&self, state: &mut State) {
        for &era in self.eras {
            let has_quorum = state.has_quorum(1 << era);
            let may_be_signed = state.round < ERAS[era].first_round
                || self.is_removed(Rule::BegunEraIsNotSigned)
                || self.is_removed(Rule::SignatureNamesStatement);
            for pool in &mut state.pools {
                if has_quorum {
                    pool.signatures |= 1 << era;
                } else if !may_be_signed {
                    pool.signatures &= !(1 << era);
                    pool.signed_era.take_if(|signed_era| *signed_era == era);
                }
            }
        }
        for index in 0..HONEST_POOL_COUNT {
            let pool = state.pools[index];
            state.pools[index].own_block_round = pool.own_block_round.map(|first_round| {
                let rounds =
                    (self.list_sources(state, pool.era).into_iter()).map(|source| source.round);
                let usable = rounds.filter(|&round| round > 0 && round >= first_round);
                usable.min().unwrap_or(state.round)
            });
        }
        state.pools.sort();
        if state.round > self.round_count {
            let signatures = state
                .pools
                .iter()
                .fold(u8::MAX, |bits, pool| bits & pool.signatures);
            state.pools = [Pool {
                signatures,
                ..Pool::default()
            }; HONEST_POOL_COUNT];
            state.justified.clear();
        }
    }

    /// Does what `SigningRecord::install_restart` does.
    fn install_statement(&self, pool: &mut Pool, era: EraIndex, round: Round) {
        if era == pool.era && !self.is_removed(Rule::RepeatedInstallationKeepsRecord) {
            return;
        }
        let begins_last = (ERAS[era].lineage.iter())
            .all(|&earlier| ERAS[earlier].first_round <= ERAS[era].first_round)
            || self.is_removed(Rule::EarlierFirstSlotNeedsSignature);
        let is_complete = pool.signed_era == Some(era)
            || pool.own_block_round.is_none() && begins_last
            || self.is_removed(Rule::InstallationAloneCompletesNoRecord);
        *pool = Pool {
            era,
            justified_round: 0,
            own_block_round: (!is_complete).then_some(round),
            signed_era: None,
            ..*pool
        };
    }
}

impl Model for RestartModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_state = |&forked_era| State {
            round: 0,
            pools: [Pool::default(); HONEST_POOL_COUNT],
            justified: BTreeSet::new(),
            finalized: BTreeSet::new(),
            forked_era,
        };
        self.eras.iter().chain(&[0]).map(create_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.round > self.round_count {
            return;
        }
        actions.push(Action::SkipRound);
        for index in 0..HONEST_POOL_COUNT {
            self.list_operator_actions(state, index, actions);
            self.list_certifications(state, [index, (index + 1) % HONEST_POOL_COUNT], actions);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Sign(index, era) => {
                state.pools[index].signed_era = Some(era);
                state.pools[index].signatures |= 1 << era;
            }
            Action::Install(index, era) => {
                self.install_statement(&mut state.pools[index], era, state.round);
                (state.finalized).insert((era, get_first_checkpoint(era).block));
            }
            Action::LoseDisk(index) if self.is_removed(Rule::RecordOutlastsDisk) => {
                state.pools[index].justified_round = 0
            }
            Action::LoseDisk(_) => {}
            Action::LoseRecord(index) => {
                state.pools[index] = Pool {
                    era: 0,
                    justified_round: 0,
                    own_block_round: Some(state.round),
                    signed_era: None,
                    ..state.pools[index]
                };
            }
            Action::CompleteRecord(index, round) => {
                let pool = &mut state.pools[index];
                (pool.justified_round, pool.own_block_round) = (round, None);
            }
            Action::Certify(voters, link) => {
                let era = state.pools[voters[0]].era;
                for index in voters {
                    state.pools[index].justified_round = link.source.round;
                }
                state.justified.insert((era, link.target));
                if link.is_finalizing() {
                    state.finalized.insert((era, link.source.block));
                }
                state.round += 1;
            }
            Action::SkipRound => state.round += 1,
        }
        self.normalize_state(&mut state);
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY, |_, state| state.is_safe()),
            Property::<Self>::sometimes(PROGRESS, |model, state| {
                let era = *model.eras.last().unwrap();
                state.finalized.contains(&(era, get_block_hash(2)))
            }),
        ]
    }
}

/// Two finalized blocks on different forks of one era take four rounds.
const SUCCESSIVE: (&[EraIndex], Round) = (&[1, 2], 5);
const COMPETING: (&[EraIndex], Round) = (&[3, 1], 4);
const CORRECTED: (&[EraIndex], Round) = (&[3, 4], 4);

fn create_model((eras, round_count): (&'static [EraIndex], Round)) -> RestartModel {
    RestartModel {
        eras,
        round_count,
        removed_rule: None,
    }
}

#[test]
fn only_the_statement_of_a_quorum_undoes_a_final_block() {
    for bounds in [SUCCESSIVE, COMPETING, CORRECTED] {
        let checker = create_model(bounds).checker().spawn_dfs().join();
        println!("{bounds:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn removing_any_rule_undoes_a_final_block() {
    for (rule, bounds) in [
        (Rule::StatementNeedsQuorum, COMPETING),
        (Rule::SignatureNamesStatement, COMPETING),
        (Rule::VoteNamesEra, COMPETING),
        (Rule::RecordOutlastsDisk, COMPETING),
        (Rule::MissingRecordWithholdsVotes, COMPETING),
        (Rule::OnlyOwnBlockCompletesRecord, SUCCESSIVE),
        (Rule::BegunEraIsNotSigned, COMPETING),
        (Rule::InstallationAloneCompletesNoRecord, COMPETING),
        (Rule::RepeatedInstallationKeepsRecord, COMPETING),
        (Rule::InstallationNeverLeavesLineage, COMPETING),
        (Rule::EarlierFirstSlotNeedsSignature, CORRECTED),
    ] {
        let model = RestartModel {
            removed_rule: Some(rule),
            ..create_model(bounds)
        };
        let builder = model.checker().finish_when(HasDiscoveries::AnyFailures);
        let checker = builder.spawn_dfs().join();
        assert!(
            checker.discovery(SAFETY).is_some(),
            "no violation without {rule:?}"
        );
    }
}
