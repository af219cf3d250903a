//! Exhaustive model check of the EB voting rules, on the production rule functions.
//!
//! A Byzantine producer signs two announcements for one election. It delivers either of them, and
//! either EB, to either honest pool at any time. A pool may restart with an empty disk at any time.
//! Every property concerns at most two honest votes, so two pools suffice. Time advances in steps
//! of L_hdr.

use std::time::Duration;

use stateright::{Checker, HasDiscoveries, Model, Property};
use surge_consensus::{ChainRule, LaneTiming, Timestamp};

use super::{Abstention, Conditions, VoteState, decide_vote, is_late};

const SLOT_START: Timestamp = Timestamp(1);

/// Two quorums share an honest pool, so this implies at most one certificate per election.
const SINGLE_VOTE: &str = "no pool votes for both announcements";
const NO_SPLIT: &str = "connected pools never vote for different announcements";
const AVAILABILITY: &str = "a pool votes only for an EB that it has validated and stored";
const PROGRESS: &str = "both pools vote for one announcement";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    TimelyAnnouncement,
    EquivocationWait,
    NoEquivocation,
    ValidatedAndStored,
}

/// What a pool loses in a restart. Arrays are indexed by announcement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Pool {
    signing_floor: Timestamp,
    /// `None` until the announcement arrives.
    decisions: [Option<VoteState>; 2],
    is_stored: [bool; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    now: Timestamp,
    /// Whether an announcement that one pool receives reaches the other within L_hdr.
    is_connected: bool,
    pools: [Pool; 2],
    /// When each announcement first reached a pool.
    first_receipts: [Option<Timestamp>; 2],
    /// Indexed by pool, then by announcement.
    has_voted: [[bool; 2]; 2],
    has_vote_without_data: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    ReceiveAnnouncement { pool: usize, eb: usize },
    ValidateEb { pool: usize, eb: usize },
    Restart { pool: usize },
    DecideVotesAndAdvanceTime,
}

struct VotingModel {
    timing: LaneTiming,
    removed_rule: Option<Rule>,
}

impl VotingModel {
    fn new(chain_rule: ChainRule, removed_rule: Option<Rule>) -> Self {
        Self {
            timing: LaneTiming::new(chain_rule),
            removed_rule,
        }
    }

    fn is_removed(&self, rule: Rule) -> bool {
        self.removed_rule == Some(rule)
    }

    fn get_time_step(&self) -> Duration {
        Duration::from_millis(self.timing.header_diffusion_ms)
    }

    fn receive_announcement(&self, state: &mut State, pool_index: usize, eb: usize) {
        state.first_receipts[eb].get_or_insert(state.now);
        let pool = &mut state.pools[pool_index];
        let receipt_time = if self.is_removed(Rule::TimelyAnnouncement) {
            SLOT_START
        } else {
            state.now
        };
        let decision = if is_late(&self.timing, SLOT_START, pool.signing_floor, receipt_time) {
            VoteState::Abstained(Abstention::LateAnnouncement)
        } else {
            VoteState::Undecided
        };
        pool.decisions[eb].get_or_insert(decision);
    }

    fn update_decision(&self, state: &mut State, pool_index: usize, eb: usize) {
        let pool = &mut state.pools[pool_index];
        if pool.decisions[eb] != Some(VoteState::Undecided) {
            return;
        }
        let conditions = Conditions {
            may_sign: true,
            has_equivocated: pool.decisions[1 - eb].is_some()
                && !self.is_removed(Rule::NoEquivocation),
            is_invalid: false,
            is_on_live_branch: true,
            has_ancestor_over_budget: false,
            is_validated_and_stored: pool.is_stored[eb]
                || self.is_removed(Rule::ValidatedAndStored),
        };
        let skipped_step_count = if self.is_removed(Rule::EquivocationWait) {
            3
        } else {
            0
        };
        let now = state.now + skipped_step_count * self.get_time_step();
        let decision = decide_vote(&self.timing, SLOT_START, now, conditions);
        pool.decisions[eb] = Some(decision);
        if decision == VoteState::Voted {
            state.has_voted[pool_index][eb] = true;
            state.has_vote_without_data |= !pool.is_stored[eb];
        }
    }
}

/// Every (pool, announcement) pair.
const INDEX_PAIRS: [(usize, usize); 4] = [(0, 0), (0, 1), (1, 0), (1, 1)];

impl Model for VotingModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        [true, false]
            .map(|is_connected| State {
                now: SLOT_START,
                is_connected,
                ..State::default()
            })
            .into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (pool, eb) in INDEX_PAIRS {
            match state.pools[pool].decisions[eb] {
                None => actions.push(Action::ReceiveAnnouncement { pool, eb }),
                Some(VoteState::Undecided) => actions.push(Action::ValidateEb { pool, eb }),
                Some(_) => {}
            }
        }
        actions.extend([0, 1].map(|pool| Action::Restart { pool }));
        if state.now <= SLOT_START + Duration::from_millis(self.timing.vote_deadline_ms) {
            actions.push(Action::DecideVotesAndAdvanceTime);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        match action {
            Action::ReceiveAnnouncement { pool, eb } => {
                self.receive_announcement(&mut state, pool, eb)
            }
            Action::ValidateEb { pool, eb } => state.pools[pool].is_stored[eb] = true,
            Action::Restart { pool } => {
                state.pools[pool] = Pool::default();
                // The earliest, and so the most permissive, time of a restart in this model.
                state.pools[pool].signing_floor = SLOT_START;
            }
            Action::DecideVotesAndAdvanceTime => {
                for (pool, eb) in INDEX_PAIRS {
                    if state.is_connected
                        && state.first_receipts[eb].is_some_and(|time| time < state.now)
                    {
                        self.receive_announcement(&mut state, pool, eb);
                    }
                }
                for (pool, eb) in INDEX_PAIRS {
                    self.update_decision(&mut state, pool, eb);
                }
                state.now += self.get_time_step();
                // Receipts of all past steps are equivalent.
                state.first_receipts = state.first_receipts.map(|time| time.and(Some(SLOT_START)));
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SINGLE_VOTE, |_, state| {
                !state.has_voted.contains(&[true, true])
            }),
            Property::<Self>::always(NO_SPLIT, |_, state| {
                let [first, second] = state.has_voted;
                let is_split = (first[0] && second[1]) || (first[1] && second[0]);
                !(state.is_connected && is_split)
            }),
            Property::<Self>::always(AVAILABILITY, |_, state| !state.has_vote_without_data),
            Property::<Self>::sometimes(PROGRESS, |_, state| state.has_voted == [[true, false]; 2]),
        ]
    }
}

#[test]
fn equivocation_never_earns_two_votes_from_one_pool() {
    for chain_rule in [ChainRule::Cip164, ChainRule::Pipelined] {
        let checker = VotingModel::new(chain_rule, None)
            .checker()
            .spawn_bfs()
            .join();
        println!("{chain_rule}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn removing_any_rule_violates_a_property() {
    for (rule, property) in [
        (Rule::TimelyAnnouncement, NO_SPLIT),
        (Rule::EquivocationWait, NO_SPLIT),
        (Rule::NoEquivocation, SINGLE_VOTE),
        (Rule::ValidatedAndStored, AVAILABILITY),
    ] {
        let builder = VotingModel::new(ChainRule::Cip164, Some(rule)).checker();
        let checker = builder
            .finish_when(HasDiscoveries::AnyOf([property].into()))
            .spawn_bfs()
            .join();
        assert!(
            checker.discovery(property).is_some(),
            "no violation without {rule:?}"
        );
    }
}

#[test]
fn timely_announcement_is_late_if_the_clock_stepped_back_behind_the_signing_floor() {
    let timing = LaneTiming::new(ChainRule::Pipelined);
    assert!(!is_late(&timing, SLOT_START, Timestamp(0), SLOT_START));
    assert!(is_late(
        &timing,
        SLOT_START,
        SLOT_START + Duration::from_secs(4),
        SLOT_START
    ));
}
