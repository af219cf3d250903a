//! Exhaustive model check of the EB voting rules, on the production rule functions.
//!
//! A Byzantine producer signs two announcements for one election. It delivers either of them, and
//! either EB, to either honest pool at any time, also before the slot. A pool may restart with an
//! empty disk at any time, and loses the messages in transit to it. The second pool's clock may be
//! behind. Every property concerns at most two honest votes, so two pools suffice. Time advances in
//! steps of the network's delay bound. The other pools may certify the echo of one announcement.

use std::time::Duration;

use stateright::{Checker, HasDiscoveries, Model, Property};
use surge_consensus::{ChainRule, Genesis, Timestamp, Timing};
use surge_ledger::LedgerGenesis;

use super::{Abstention, Conditions, VoteState, check_arrival, decide_vote};
use crate::endorsement::wait::{EquivocationWait, RoundTrip, WaitRule};

const SLOT_START: Timestamp = Timestamp(10_000_000);
const HEADER_DIFFUSION: Duration = Duration::from_secs(1);
/// The default Δ is between half of L_hdr and L_hdr.
const SHORT_DELTA: Duration = Duration::from_millis(500);

/// Two quorums share an honest pool, so this implies at most one certificate per election.
const SINGLE_VOTE: &str = "no pool votes for both announcements";
const NO_SPLIT: &str = "connected pools never vote for different announcements";
const AVAILABILITY: &str = "a pool votes only for an EB that it has validated and stored";
const PROGRESS: &str = "both pools vote for one announcement";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    TimelyAnnouncement,
    SigningFloor,
    NoEquivocation,
    ValidatedAndStored,
    Probes,
    /// A node that holds both announcements answers either with the other.
    ReturnedEvidence,
    /// A pool without an echo certificate listens for 2Δ instead of Δ.
    DoubledWait,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Network {
    /// An announcement that one pool receives is processed by the other within one step.
    Connected,
    /// The same between the pools, but each one's own output and input may be queued for any time.
    Queued,
    Partitioned,
}

/// The transit of an announcement to a pool.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Transit {
    #[default]
    NotSent,
    /// It may have left at the very end of a step.
    ArrivesInTwoSteps,
    ArrivesNextStep,
    Arrived,
}

/// What a pool loses in a restart. Arrays are indexed by announcement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Pool {
    signing_floor: Timestamp,
    /// `None` until the announcement is processed.
    decisions: [Option<VoteState>; 2],
    /// `None` once the wait cannot matter, which the model treats as its end.
    waits: [Option<EquivocationWait>; 2],
    is_stored: [bool; 2],
    is_relay_queued: [bool; 2],
    transits: [Transit; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// Indexed by pool.
    clocks: [Timestamp; 2],
    pools: [Pool; 2],
    /// Whether the other nodes have each announcement. They flood it only once.
    is_flooded: [bool; 2],
    /// Whether an announcement has reached all the other pools, which then echo no rival of it.
    has_spread: [bool; 2],
    /// The announcement that has an echo certificate.
    echoed_eb: Option<usize>,
    /// Indexed by pool, then by announcement.
    has_voted: [[bool; 2]; 2],
    has_vote_without_data: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    ReceiveAnnouncement {
        pool: usize,
        eb: usize,
    },
    ValidateEb {
        pool: usize,
        eb: usize,
    },
    DecideVote {
        pool: usize,
        eb: usize,
    },
    /// A round trip that takes no time, which ends a wait sooner than any other.
    Probe {
        pool: usize,
    },
    /// The queued relays leave without a probe.
    Relay {
        pool: usize,
    },
    Restart {
        pool: usize,
    },
    CertifyEcho {
        eb: usize,
    },
    /// The pool first processes what has arrived before that certificate.
    ReceiveEchoCertificate {
        pool: usize,
        eb: usize,
    },
    AdvanceTime,
}

#[derive(Clone, Debug)]
struct VotingModel {
    timing: Timing,
    wait_rule: WaitRule,
    time_step: Duration,
    network: Network,
    removed_rule: Option<Rule>,
}

/// Every (pool, announcement) pair.
const INDEX_PAIRS: [(usize, usize); 4] = [(0, 0), (0, 1), (1, 0), (1, 1)];

impl VotingModel {
    fn new(wait_rule: WaitRule, time_step: Duration, network: Network) -> Self {
        // A later deadline adds only steps like the last one.
        let vote_deadline = wait_rule.get_min_age() + HEADER_DIFFUSION + time_step;
        Self {
            timing: Timing {
                vote_deadline_ms: vote_deadline.as_millis() as u64,
                ..get_default_timing()
            },
            wait_rule,
            time_step,
            network,
            removed_rule: None,
        }
    }

    fn from_receipt(delta: Duration, network: Network) -> Self {
        let min_age = delta;
        Self::new(WaitRule::FromReceipt { delta, min_age }, delta, network)
    }

    fn until_echo(network: Network) -> Self {
        let delta = HEADER_DIFFUSION;
        Self::new(WaitRule::UntilEcho { delta }, delta, network)
    }

    fn from_slot(network: Network) -> Self {
        Self::new(
            WaitRule::FromSlot(3 * HEADER_DIFFUSION),
            HEADER_DIFFUSION,
            network,
        )
    }

    fn is_removed(&self, rule: Rule) -> bool {
        self.removed_rule == Some(rule)
    }

    fn receive_announcement(&self, state: &mut State, pool_index: usize, eb: usize) {
        let (pool, now) = (&mut state.pools[pool_index], state.clocks[pool_index]);
        if pool.decisions[eb].is_some() {
            return;
        }
        let arrival_time = match self.is_removed(Rule::TimelyAnnouncement) {
            true => SLOT_START,
            false => now,
        };
        let result = check_arrival(&self.timing, SLOT_START, pool.signing_floor, arrival_time);
        pool.decisions[eb] =
            Some(result.map_or_else(VoteState::Abstained, |()| VoteState::Undecided));
        let wait_rule = match self.is_removed(Rule::DoubledWait) {
            true => Self::from_receipt(self.time_step, self.network).wait_rule,
            false => self.wait_rule,
        };
        pool.waits[eb] = Some(EquivocationWait::new(wait_rule, SLOT_START, now));
        pool.is_relay_queued[eb] = true;
        // Missing data only prevents votes, so the largest model leaves it to the others.
        pool.is_stored[eb] = self.network == Network::Queued;
    }

    fn relay_announcements(&self, state: &mut State, pool_index: usize) {
        for eb in 0..2 {
            if !std::mem::take(&mut state.pools[pool_index].is_relay_queued[eb])
                || self.network == Network::Partitioned
            {
                continue;
            }
            let mut send = |receiver: usize, eb: usize| {
                let transit = &mut state.pools[receiver].transits[eb];
                *transit = Transit::ArrivesNextStep.max(*transit);
            };
            if !std::mem::replace(&mut state.is_flooded[eb], true) {
                send(1 - pool_index, eb);
            }
            if state.is_flooded[1 - eb] && !self.is_removed(Rule::ReturnedEvidence) {
                send(pool_index, 1 - eb);
            }
        }
    }

    fn drain_queues(&self, state: &mut State, pool_index: usize) {
        for eb in 0..2 {
            if state.pools[pool_index].transits[eb] == Transit::Arrived {
                self.receive_announcement(state, pool_index, eb);
            }
        }
        self.relay_announcements(state, pool_index);
    }

    fn run_probe(&self, state: &mut State, pool_index: usize) {
        let now = state.clocks[pool_index];
        let round_trip = RoundTrip {
            connection_time: Timestamp::default(),
            send_time: now + Duration::from_micros(1),
            reply_time: now,
        };
        for wait in state.pools[pool_index].waits.iter_mut().flatten() {
            wait.record_round_trip(round_trip);
        }
        if !self.is_removed(Rule::Probes) {
            self.drain_queues(state, pool_index);
        }
    }

    fn update_decision(&self, state: &mut State, pool_index: usize, eb: usize) {
        let (pool, now) = (&mut state.pools[pool_index], state.clocks[pool_index]);
        let conditions = Conditions {
            may_sign: true,
            has_equivocated: pool.decisions[1 - eb].is_some()
                && !self.is_removed(Rule::NoEquivocation),
            is_invalid: false,
            is_on_live_branch: true,
            has_ancestor_over_budget: false,
            is_validated_and_stored: pool.is_stored[eb]
                || self.is_removed(Rule::ValidatedAndStored),
            has_wait_ended: pool.waits[eb].is_none_or(|wait| wait.has_ended(now)),
        };
        let decision = decide_vote(&self.timing, SLOT_START, now, conditions);
        pool.decisions[eb] = Some(decision);
        if decision == VoteState::Voted {
            state.has_voted[pool_index][eb] = true;
            state.has_vote_without_data |= !pool.is_stored[eb];
        }
    }

    fn finds_violation(self, property: &'static str) -> bool {
        let builder = (self.checker()).finish_when(HasDiscoveries::AnyOf([property].into()));
        builder.spawn_bfs().join().discovery(property).is_some()
    }
}

/// Erases what can no longer affect a vote, so that equivalent states are equal.
fn normalize_pool(pool: &mut Pool) {
    for eb in 0..2 {
        let is_undecided = pool.decisions[eb] == Some(VoteState::Undecided);
        pool.is_stored[eb] &= is_undecided;
        pool.waits[eb].take_if(|_| !is_undecided || pool.decisions[1 - eb].is_some());
        if pool.decisions[eb].is_some() {
            pool.transits[eb] = Transit::NotSent;
        }
    }
}

impl Model for VotingModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let start = SLOT_START - HEADER_DIFFUSION;
        [Duration::ZERO, self.time_step]
            .map(|skew| State {
                clocks: [start, start - skew],
                ..State::default()
            })
            .into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (pool, eb) in INDEX_PAIRS {
            match state.pools[pool].decisions[eb] {
                None => actions.push(Action::ReceiveAnnouncement { pool, eb }),
                Some(VoteState::Undecided) => actions.extend([
                    Action::ValidateEb { pool, eb },
                    Action::DecideVote { pool, eb },
                ]),
                Some(_) => {}
            }
            if state.echoed_eb == Some(eb) {
                actions.push(Action::ReceiveEchoCertificate { pool, eb });
            }
        }
        if self.wait_rule.has_echo() && state.echoed_eb.is_none() {
            let ebs = (0..2).filter(|eb| !state.has_spread[1 - eb]);
            actions.extend(ebs.map(|eb| Action::CertifyEcho { eb }));
        }
        for pool in 0..2 {
            actions.extend([
                Action::Probe { pool },
                Action::Relay { pool },
                Action::Restart { pool },
            ]);
        }
        if state.clocks[1] <= SLOT_START + Duration::from_millis(self.timing.vote_deadline_ms) {
            actions.push(Action::AdvanceTime);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        match action {
            Action::ReceiveAnnouncement { pool, eb } => {
                self.receive_announcement(&mut state, pool, eb)
            }
            Action::ValidateEb { pool, eb } => state.pools[pool].is_stored[eb] = true,
            Action::DecideVote { pool, eb } => self.update_decision(&mut state, pool, eb),
            Action::Probe { pool } => self.run_probe(&mut state, pool),
            Action::Relay { pool } => self.relay_announcements(&mut state, pool),
            Action::Restart { pool } => {
                state.pools[pool] = Pool::default();
                // All floors before the slot are equivalent, and so are all others.
                if state.clocks[pool] >= SLOT_START && !self.is_removed(Rule::SigningFloor) {
                    state.pools[pool].signing_floor = SLOT_START;
                }
            }
            Action::CertifyEcho { eb } => {
                (state.echoed_eb, state.is_flooded[eb]) = (Some(eb), true);
                for pool in &mut state.pools {
                    pool.transits[eb] = Transit::ArrivesInTwoSteps.max(pool.transits[eb]);
                }
            }
            Action::ReceiveEchoCertificate { pool, eb } => {
                self.drain_queues(&mut state, pool);
                *state.pools[pool].waits[eb].as_mut()? = EquivocationWait::Until(SLOT_START);
            }
            Action::AdvanceTime => {
                state.has_spread = state
                    .is_flooded
                    .map(|is_flooded| is_flooded && self.wait_rule.has_echo());
                state.clocks = state.clocks.map(|time| time + self.time_step);
                for (pool, eb) in INDEX_PAIRS {
                    let transit = &mut state.pools[pool].transits[eb];
                    *transit = match *transit {
                        Transit::NotSent => Transit::NotSent,
                        Transit::ArrivesInTwoSteps => Transit::ArrivesNextStep,
                        Transit::ArrivesNextStep | Transit::Arrived => Transit::Arrived,
                    };
                }
            }
        }
        if self.network != Network::Queued {
            (0..2).for_each(|pool| self.drain_queues(&mut state, pool));
        }
        state.pools.iter_mut().for_each(normalize_pool);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SINGLE_VOTE, |_, state| {
                !state.has_voted.contains(&[true, true])
            }),
            Property::<Self>::always(NO_SPLIT, |model, state| {
                let [first, second] = state.has_voted;
                let is_split = (first[0] && second[1]) || (first[1] && second[0]);
                model.network == Network::Partitioned || !is_split
            }),
            Property::<Self>::always(AVAILABILITY, |_, state| !state.has_vote_without_data),
            Property::<Self>::sometimes(PROGRESS, |_, state| state.has_voted == [[true, false]; 2]),
        ]
    }
}

fn assert_properties(model: VotingModel) {
    let checker = model.clone().checker().spawn_bfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn wait_from_the_slot_keeps_every_property() {
    for network in [Network::Connected, Network::Partitioned] {
        assert_properties(VotingModel::from_slot(network));
    }
}

#[test]
fn wait_from_the_receipt_keeps_every_property_however_long_a_voter_queues_messages() {
    for delta in [SHORT_DELTA, HEADER_DIFFUSION] {
        for network in [Network::Connected, Network::Queued, Network::Partitioned] {
            assert_properties(VotingModel::from_receipt(delta, network));
        }
    }
}

#[test]
fn echo_certificate_ends_the_wait_and_keeps_every_property() {
    for network in [Network::Connected, Network::Queued, Network::Partitioned] {
        assert_properties(VotingModel::until_echo(network));
    }
}

#[test]
fn flat_wait_of_one_second_splits_the_vote() {
    let rule = WaitRule::FromSlot(Duration::from_secs(1));
    assert!(VotingModel::new(rule, SHORT_DELTA, Network::Connected).finds_violation(NO_SPLIT));
}

#[test]
fn wait_from_the_slot_splits_the_vote_of_pools_that_queue_messages() {
    assert!(VotingModel::from_slot(Network::Queued).finds_violation(NO_SPLIT));
}

#[test]
fn removing_any_rule_violates_a_property() {
    let from_slot = VotingModel::from_slot(Network::Connected);
    let connected = VotingModel::from_receipt(SHORT_DELTA, Network::Connected);
    let queued = VotingModel::from_receipt(HEADER_DIFFUSION, Network::Queued);
    for (model, rule, property) in [
        (&from_slot, Rule::TimelyAnnouncement, NO_SPLIT),
        (&queued, Rule::Probes, NO_SPLIT),
        (
            &VotingModel::until_echo(Network::Connected),
            Rule::DoubledWait,
            NO_SPLIT,
        ),
        (&connected, Rule::ReturnedEvidence, NO_SPLIT),
        (&connected, Rule::NoEquivocation, SINGLE_VOTE),
        (
            &VotingModel::from_receipt(Duration::from_millis(250), Network::Partitioned),
            Rule::SigningFloor,
            SINGLE_VOTE,
        ),
        (&connected, Rule::ValidatedAndStored, AVAILABILITY),
    ] {
        let model = VotingModel {
            removed_rule: Some(rule),
            ..model.clone()
        };
        assert!(
            model.finds_violation(property),
            "no violation without {rule:?}"
        );
    }
}

#[test]
fn timely_announcement_is_late_if_the_clock_stepped_back_behind_the_signing_floor() {
    let timing = get_default_timing();
    assert_eq!(
        check_arrival(&timing, SLOT_START, Timestamp(0), SLOT_START),
        Ok(())
    );
    let signing_floor = SLOT_START + Duration::from_secs(4);
    assert_eq!(
        check_arrival(&timing, SLOT_START, signing_floor, SLOT_START),
        Err(Abstention::LateAnnouncement)
    );
}

fn get_default_timing() -> Timing {
    Genesis::new(ChainRule::Pipelined, 0, LedgerGenesis::default()).get_timing()
}
