//! Exhaustive model check of ties under a minimum gap, on the production tie functions.
//!
//! It checks the growth lemma of `docs/security.md`: an honest leader ends its slot on a heavier chain
//! than any honest leader whose slot was a gap earlier. The adversary chooses the leaders, which clock
//! is ahead, and every delivery within the delay. It signs for any slot and parent, also repeatedly,
//! shows a block to one node only, and makes any block the nominee.

use stateright::{Checker, Model, Property};
use surge_consensus::{ChainRule, Genesis, TieRank, Timing, break_tie};
use surge_crypto::Hash32;
use surge_ledger::{PoolId, Slot};

const NODE_COUNT: usize = 2;
const ADVERSARY: u8 = NODE_COUNT as u8;
/// The lemma compares two. The adversary's blocks stand in for those of any others.
const LEADER_COUNT: usize = 2;
const NOMINEE_WEIGHT: u8 = 1;

const GROWTH: &str = "a leader's chain is heavier than that of each leader a gap earlier";
const STABILITY: &str = "no tie replaces a tip whose gap has passed";
const SILENCED_LEADER: &str = "a leader cannot extend the adversary's tip";
const NOMINEE_REVERSAL: &str = "the nominee moves a node to a chain that is not longer";

/// The index in [`State::blocks`]. The genesis is 0.
type BlockIndex = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Block {
    parent: BlockIndex,
    height: u8,
    slot: u8,
    issuer: u8,
    randomness: u8,
    /// The time by which every node has been offered it, once it has been an honest tip.
    deadline: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    tip: BlockIndex,
    /// Bit sets of the blocks that the node could fetch, and of those that it has.
    offered: u8,
    adopted: u8,
    knows_nominee: bool,
    led_slot: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    time: u8,
    blocks: Vec<Block>,
    nodes: [Node; NODE_COUNT],
    /// The block, and the time by which every node knows that it is the nominee.
    nominee: Option<(BlockIndex, u8)>,
    /// Each honest leader's slot, and the weight of its chain at the end of that.
    leader_weights: Vec<(u8, u8)>,
    has_stalled: bool,
    has_late_switch: bool,
    has_silenced_leader: bool,
    has_nominee_reversal: bool,
}

#[derive(Clone, Copy)]
struct TieModel {
    gap_slots: u8,
    delay_slots: u8,
    /// The lead of node 1's clock.
    skew_slots: u8,
    /// Only the tie functions read it.
    timing: Timing,
    max_adversary_block_count: usize,
    has_nominee: bool,
}

impl State {
    fn iter_ancestry(&self, block: BlockIndex) -> impl Iterator<Item = BlockIndex> {
        std::iter::successors(Some(block), |&block| {
            (block > 0).then(|| self.blocks[usize::from(block)].parent)
        })
    }

    fn get_block(&self, block: BlockIndex) -> Block {
        self.blocks[usize::from(block)]
    }

    /// A later block of one election has a higher certificate counter, so it wins.
    fn get_rank(&self, index: BlockIndex) -> TieRank {
        let block = self.get_block(index);
        TieRank {
            slot: block.slot.into(),
            issuer: PoolId(surge_crypto::Hash28([block.issuer; 28])),
            counter: index.into(),
            randomness: Hash32([block.randomness; 32]),
        }
    }

    fn contains_nominee(&self, node: usize, block: BlockIndex) -> bool {
        let nominee = self.nominee.filter(|_| self.nodes[node].knows_nominee);
        nominee.is_some_and(|(nominee, _)| self.iter_ancestry(block).any(|other| other == nominee))
    }

    /// Counts half blocks, because the nominee's branch also wins at exactly its weight.
    fn compute_weight(&self, node: usize, block: BlockIndex) -> u8 {
        let bonus = (2 * NOMINEE_WEIGHT + 1) * u8::from(self.contains_nominee(node, block));
        2 * self.get_block(block).height + bonus
    }

    fn iter_blocks(&self, set: u8) -> impl Iterator<Item = BlockIndex> + use<> {
        (0..self.blocks.len() as u8).filter(move |block| set >> block & 1 == 1)
    }
}

impl TieModel {
    fn new(gap_slots: u8, delay_slots: u8, skew_slots: u8) -> Self {
        Self {
            gap_slots,
            delay_slots,
            skew_slots,
            timing: Timing {
                min_gap_slots: gap_slots.into(),
                ..Genesis::new(ChainRule::Pipelined, 0, Default::default()).get_timing()
            },
            max_adversary_block_count: 2,
            has_nominee: false,
        }
    }

    fn get_slot(&self, state: &State, node: usize) -> u8 {
        state.time + self.skew_slots * u8::from(node == 1)
    }

    /// Fetches and selects as `surge-protocol`'s chain does, until the tip no longer changes.
    fn update_tip(&self, state: &mut State, node: usize) {
        let slot = Slot::from(self.get_slot(state, node));
        let Node { tip, offered, .. } = state.nodes[node];
        let (tip_block, tip_rank) = (state.get_block(tip), state.get_rank(tip));
        for block in state.iter_blocks(offered) {
            let height = state.get_block(block).height;
            if height > tip_block.height
                || height == tip_block.height
                    && (state.get_rank(block)).is_worth_fetching(&self.timing, &tip_rank, slot)
                || state.contains_nominee(node, block) && !state.contains_nominee(node, tip)
            {
                let ancestry = state.iter_ancestry(block).map(|block| 1 << block);
                state.nodes[node].adopted |= ancestry.sum::<u8>();
            }
        }
        let select_tip = |is_eligible: &dyn Fn(BlockIndex) -> bool| {
            let adopted = state.iter_blocks(state.nodes[node].adopted | 1);
            let blocks = Vec::from_iter(adopted.filter(|&block| is_eligible(block)));
            let get_height = |&block: &BlockIndex| state.get_block(block).height;
            let max_height = blocks.iter().map(get_height).max()?;
            let candidates = (blocks
                .iter()
                .filter(|block| get_height(block) == max_height))
            .map(|&block| (block, state.get_rank(block)));
            break_tie(&self.timing, &Vec::from_iter(candidates), tip, slot)
        };
        let longest = select_tip(&|_| true).unwrap();
        let new_tip = select_tip(&|block| state.contains_nominee(node, block))
            .filter(|&block| {
                state.compute_weight(node, block) > state.compute_weight(node, longest)
            })
            .unwrap_or(longest);
        if new_tip == tip {
            return;
        }
        state.has_late_switch |= state.compute_weight(node, new_tip)
            <= state.compute_weight(node, tip)
            && slot >= Slot::from(tip_block.slot + self.gap_slots);
        state.has_nominee_reversal |= state.get_block(new_tip).height <= tip_block.height
            && state.contains_nominee(node, new_tip)
            && !state.contains_nominee(node, tip);
        state.nodes[node].tip = new_tip;
        (state.blocks[usize::from(new_tip)].deadline).get_or_insert(state.time + self.delay_slots);
        self.update_tip(state, node);
    }

    fn offer_block(&self, mut state: State, node: usize, block: BlockIndex) -> State {
        state.nodes[node].offered |= 1 << block;
        self.update_tip(&mut state, node);
        state
    }

    fn sign_block(&self, state: &State, node: usize, block: Block) -> State {
        let mut state = state.clone();
        let height = state.get_block(block.parent).height + 1;
        state.blocks.push(Block { height, ..block });
        let index = state.blocks.len() as BlockIndex - 1;
        self.offer_block(state, node, index)
    }

    /// Returns `None` while a delivery to `node` is due.
    fn lead_slot(&self, state: &State, node: usize) -> Option<State> {
        let (slot, own) = (self.get_slot(state, node), state.nodes[node]);
        let is_due = |deadline: u8| deadline <= state.time;
        let lacks_block = (state
            .iter_blocks(!own.offered)
            .map(|block| state.get_block(block)))
        .any(|block| block.slot <= slot && block.deadline.is_some_and(is_due));
        let lacks_nominee =
            !own.knows_nominee && state.nominee.is_some_and(|(_, deadline)| is_due(deadline));
        if lacks_block
            || lacks_nominee
            || own.led_slot == slot
            || state.leader_weights.len() == LEADER_COUNT
        {
            return None;
        }
        let tip = state.get_block(own.tip);
        let block = Block {
            parent: own.tip,
            slot,
            issuer: node as u8,
            randomness: 1 + node as u8,
            ..Block::default()
        };
        let mut state = match slot >= tip.slot + self.gap_slots {
            true => self.sign_block(state, node, block),
            false => State {
                has_silenced_leader: state.has_silenced_leader || tip.issuer == ADVERSARY,
                ..state.clone()
            },
        };
        let weight = state.compute_weight(node, state.nodes[node].tip);
        state.has_stalled |= (state.leader_weights.iter())
            .any(|&(earlier, minimum)| earlier + self.gap_slots <= slot && weight <= minimum);
        state.leader_weights.push((slot, weight));
        state.nodes[node].led_slot = slot;
        Some(state)
    }

    fn list_adversary_blocks(&self, state: &State, node: usize) -> Vec<Block> {
        let own_blocks = (state.blocks.iter()).filter(|block| block.issuer == ADVERSARY);
        if own_blocks.count() == self.max_adversary_block_count {
            return Vec::new();
        }
        let blocks = state.iter_blocks(u8::MAX).flat_map(|parent| {
            let slots = state.get_block(parent).slot + self.gap_slots..=self.get_slot(state, node);
            slots.flat_map(move |slot| {
                [0, u8::MAX].map(|randomness| Block {
                    parent,
                    slot,
                    issuer: ADVERSARY,
                    randomness,
                    ..Block::default()
                })
            })
        });
        blocks.collect()
    }

    fn check_properties(self) -> impl Checker<Self> {
        self.checker().spawn_dfs().join()
    }
}

impl Model for TieModel {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            time: self.gap_slots,
            blocks: vec![Block::default()],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, successors: &mut Vec<State>) {
        // Nothing is checked after the last leader.
        if state.leader_weights.len() == LEADER_COUNT {
            return;
        }
        if state.time < 3 * self.gap_slots {
            successors.push(State {
                time: state.time + 1,
                ..state.clone()
            });
        }
        for (node, own) in state.nodes.into_iter().enumerate() {
            successors.extend(self.lead_slot(state, node));
            for block in state.iter_blocks(!own.offered).skip(1) {
                if state.get_block(block).slot <= self.get_slot(state, node) {
                    successors.push(self.offer_block(state.clone(), node, block));
                }
            }
            for block in self.list_adversary_blocks(state, node) {
                successors.push(self.sign_block(state, node, block));
            }
            for block in state.iter_blocks(u8::MAX).skip(1) {
                let nominee = (state.nominee).unwrap_or((block, state.time + self.delay_slots));
                if self.has_nominee && !own.knows_nominee && nominee.0 == block {
                    let mut state = state.clone();
                    (state.nominee, state.nodes[node].knows_nominee) = (Some(nominee), true);
                    self.update_tip(&mut state, node);
                    successors.push(state);
                }
            }
        }
    }

    fn next_state(&self, _: &State, successor: State) -> Option<State> {
        Some(successor)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(GROWTH, |_, state| !state.has_stalled),
            Property::<Self>::always(STABILITY, |_, state| !state.has_late_switch),
            Property::<Self>::sometimes(SILENCED_LEADER, |_, state| state.has_silenced_leader),
            Property::<Self>::sometimes(NOMINEE_REVERSAL, |model, state| {
                state.has_nominee_reversal || !model.has_nominee
            }),
        ]
    }
}

fn assert_growth(gap_slots: u8, max_adversary_block_count: usize, has_nominee: bool) {
    for skew_slots in [0, 1] {
        let model = TieModel {
            max_adversary_block_count,
            has_nominee,
            ..TieModel::new(gap_slots, gap_slots - skew_slots, skew_slots)
        };
        let checker = model.check_properties();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn chain_grows_despite_equivocation_while_delay_and_skew_are_within_the_gap() {
    assert_growth(2, 2, false);
}

#[test]
fn chain_grows_despite_a_nominee() {
    assert_growth(2, 1, true);
}

#[test]
#[ignore = "takes minutes"]
fn chain_grows_despite_both_and_with_a_longer_gap() {
    assert_growth(2, 2, true);
    assert_growth(3, 2, false);
    assert_growth(3, 1, true);
}

#[test]
fn one_further_slot_of_delay_or_skew_stalls_the_chain() {
    for (delay_slots, skew_slots) in [(3, 0), (2, 1)] {
        let model = TieModel {
            max_adversary_block_count: 0,
            ..TieModel::new(2, delay_slots, skew_slots)
        };
        model.check_properties().assert_any_discovery(GROWTH);
    }
}

#[test]
fn tie_rule_of_plain_praos_stalls_a_chain_with_a_gap() {
    let mut model = TieModel::new(2, 2, 0);
    (model.timing.min_gap_slots, model.max_adversary_block_count) = (1, 1);
    model.check_properties().assert_any_discovery(GROWTH);
}
