//! Predicts symbols from their contexts, and learns while it codes.
//!
//! Each context proposes the symbol that last followed it. One bit says whether a proposal is right,
//! so most symbols take one step of the coder. If all are wrong, the symbol's eight bits follow.

use std::mem;

use super::contexts::{ContextTracker, ORDER_COUNT, combine_hashes};
use super::range_coder::{BitCoder, PROBABILITY_BITS};

const PROPOSAL_INDEX_BITS: u32 = 14;
const TREE_INDEX_BITS: u32 = 15;
/// A proposal remembers this many of its outcomes.
const HISTORY_BITS: u32 = 3;
const HISTORY_COUNT: usize = 2 << HISTORY_BITS;
const EXPECTATION_COUNT: usize = 5;
const MAX_OBSERVATION_COUNT: u16 = 15;

/// The probability of a 1 in the upper 12 bits, and the number of observations in the others.
#[derive(Clone, Copy)]
struct Counter(u16);

impl Counter {
    const UNTRAINED: Self = Self(0x8000);

    fn probability(self) -> u32 {
        (self.0 >> 4).into()
    }

    fn count(self) -> u16 {
        self.0 & MAX_OBSERVATION_COUNT
    }

    /// Moves the probability by 1 / (count + 1.5) of its error. It reaches neither 0 nor 1.
    fn update(&mut self, bit: bool) {
        const RATES: [u32; 16] = [
            170, 102, 73, 57, 47, 39, 34, 30, 27, 24, 22, 20, 18, 16, 14, 10,
        ];
        let (probability, rate) = (self.probability(), RATES[usize::from(self.count())]);
        let maximum = (1 << PROBABILITY_BITS) - 1;
        let probability = match bit {
            true => probability + ((maximum - probability) * rate).div_ceil(256),
            false => probability - ((probability - 1) * rate).div_ceil(256),
        };
        self.0 = (probability as u16) << 4 | (self.count() + 1).min(MAX_OBSERVATION_COUNT);
    }
}

#[derive(Clone, Copy, Default)]
struct Proposal {
    /// Further bits of the context's hash. 0 if the entry is unused.
    check: u8,
    symbol: u8,
    /// A 1, and then whether the symbol was right each time, newest last.
    history: u8,
}

impl Proposal {
    fn compute_check(context: u32) -> u8 {
        (context >> 8) as u8 | 1
    }

    fn matches(self, context: u32) -> bool {
        self.check == Self::compute_check(context)
    }

    fn update(&mut self, context: u32, symbol: u8) {
        if !self.matches(context) {
            (self.check, self.symbol, self.history) = (Self::compute_check(context), symbol, 1);
            return;
        }
        let is_right = self.symbol == symbol;
        // A symbol that was right twice survives one error.
        if self.history & 3 != 3 || self.history < 4 {
            self.symbol = symbol;
        }
        self.history = self.history << 1 | u8::from(is_right);
        if usize::from(self.history) >= HISTORY_COUNT {
            self.history = self.history & ((1 << HISTORY_BITS) - 1) | 1 << HISTORY_BITS;
        }
    }
}

fn code_uniform_byte(coder: &mut impl BitCoder, symbol: u8) -> u8 {
    (0..u8::BITS).rev().fold(0, |byte, shift| {
        let bit = coder.code_bit(Counter::UNTRAINED.probability(), symbol >> shift & 1 == 1);
        byte << 1 | u8::from(bit)
    })
}

#[derive(Clone)]
pub struct Model {
    proposals: Box<[Proposal; 1 << PROPOSAL_INDEX_BITS]>,
    /// Whether a proposal is right.
    outcomes: Box<[Counter; EXPECTATION_COUNT * ORDER_COUNT * 2 * HISTORY_COUNT]>,
    /// The bits of a symbol that no context has proposed.
    trees: Box<[Counter; 1 << TREE_INDEX_BITS]>,
    /// Whether the last symbol was a byte of a number, and no context had proposed it.
    is_in_new_number: bool,
}

impl Model {
    pub fn new() -> Self {
        // The first estimate for a history is what a counter would have learned from it.
        let create_counter = |index: usize| {
            let (history, mut counter) = ((index % HISTORY_COUNT).max(1), Counter::UNTRAINED);
            for shift in (0..history.ilog2()).rev() {
                counter.update(history >> shift & 1 == 1);
            }
            Counter(counter.0 & !MAX_OBSERVATION_COUNT | 2)
        };
        Self {
            proposals: Box::new([Proposal::default(); _]),
            outcomes: Box::new(std::array::from_fn(create_counter)),
            trees: Box::new([Counter::UNTRAINED; _]),
            is_in_new_number: false,
        }
    }

    /// Codes the next symbol after `tracker`, and returns it. A decoder ignores `symbol`.
    #[inline]
    pub fn code_symbol(
        &mut self,
        coder: &mut impl BitCoder,
        tracker: &ContextTracker,
        symbol: u8,
    ) -> u8 {
        let contexts = tracker.get_contexts();
        let (mut rejected, mut result, mut consulted_count) = ([None; ORDER_COUNT], None, 0);
        while result.is_none() && consulted_count < ORDER_COUNT {
            let order = consulted_count;
            consulted_count += 1;
            let proposal = *self.get_proposal(contexts[order]);
            if !proposal.matches(contexts[order]) || rejected.contains(&Some(proposal.symbol)) {
                continue;
            }
            let index = tracker.get_expectation_index() * ORDER_COUNT + order;
            let index = index * 2 + usize::from(rejected != [None; _]);
            let counter = &mut self.outcomes[index * HISTORY_COUNT + usize::from(proposal.history)];
            let is_right = coder.code_bit(counter.probability(), proposal.symbol == symbol);
            counter.update(is_right);
            (result, rejected[order]) =
                (is_right.then_some(proposal.symbol), Some(proposal.symbol));
        }
        let is_new_number = result.is_none() && tracker.expects_argument();
        let was_new_number = mem::replace(&mut self.is_in_new_number, is_new_number);
        let symbol = match result {
            Some(symbol) => symbol,
            None if is_new_number && was_new_number => code_uniform_byte(coder, symbol),
            None => self.code_bits(coder, [contexts[1], tracker.get_symbol_class()], symbol),
        };
        for &context in &contexts[..consulted_count] {
            self.get_proposal(context).update(context, symbol);
        }
        symbol
    }

    fn get_proposal(&mut self, context: u32) -> &mut Proposal {
        &mut self.proposals[(context >> (u32::BITS - PROPOSAL_INDEX_BITS)) as usize]
    }

    /// Codes each bit with the mean of two predictions, weighted by their observations.
    fn code_bits(&mut self, coder: &mut impl BitCoder, contexts: [u32; 2], symbol: u8) -> u8 {
        let mut node = 1_u32;
        for shift in (0..u8::BITS).rev() {
            let indexes = contexts
                .map(|hash| (combine_hashes(hash, node) >> (u32::BITS - TREE_INDEX_BITS)) as usize);
            let [specific, general] = indexes.map(|index| self.trees[index]);
            let weights = [specific.count() * 2, general.count().min(5) + 1].map(u32::from);
            let sum = weights[0] * specific.probability() + weights[1] * general.probability();
            let bit = coder.code_bit(sum / weights.iter().sum::<u32>(), symbol >> shift & 1 == 1);
            for index in indexes {
                self.trees[index].update(bit);
            }
            node = node << 1 | u32::from(bit);
        }
        node as u8
    }
}
