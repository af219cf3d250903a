//! Estimates the stake against which a block settles by depth, if the adversary also balances.
//!
//! Usage: `balancing_model MIN_GAP_SLOTS SLOTS_PER_ELECTION HONEST_GAP_SLOTS DEPTH REVERSAL_COUNT [SEED]`
//!
//! The arguments are those of `scripts/settlement_model.py`, which bounds a private fork alone. Here the
//! adversary signs two branches with each of its slots, selects the branch of each honest block, and wins
//! every open tie. It starts with its stationary lead, plus a nominee's weight for each reversal. A block
//! is unsettled if honest leaders would extend either branch at `DEPTH` or later. Sequential Monte Carlo
//! reaches a risk of 10⁻⁹ by resampling the schedules in favour of the adversary.

use std::{env, error::Error};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use surge_consensus::NOMINEE_WEIGHT;

const MAX_RISK: f64 = 1e-9;
const PARTICLE_COUNT: usize = 2_000;
const RESAMPLING_INTERVAL_BLOCKS: u32 = 20;
const WARM_UP_BLOCK_COUNT: u32 = 300;
/// The bisection's error is below 0.02 points of stake.
const STAKE_STEP_COUNT: usize = 11;

#[derive(Clone, Copy)]
struct Rule {
    min_gap_slots: i64,
    slots_per_election: f64,
    /// The mean least slots between two honest blocks, which includes their delay.
    honest_gap_slots: f64,
    depth: u32,
    reversal_count: i64,
}

/// The adversary's best tip on one branch, relative to the newest honest block.
#[derive(Clone, Copy, Default)]
struct Tip {
    height: i64,
    slot: i64,
}

/// One rule at one share of stake.
struct Race {
    rule: Rule,
    /// The logarithms of the probabilities that a slot has no such leader.
    honest_log_miss: f64,
    faulty_log_miss: f64,
}

fn sample_wait_slots(generator: &mut impl Rng, log_miss: f64) -> i64 {
    ((1.0 - generator.random::<f64>()).ln() / log_miss) as i64
}

/// Returns the last value of `range` at which `is_below` holds.
fn find_root(mut range: [f64; 2], step_count: usize, mut is_below: impl FnMut(f64) -> bool) -> f64 {
    for _ in 0..step_count {
        let middle = f64::midpoint(range[0], range[1]);
        range[usize::from(!is_below(middle))] = middle;
    }
    range[0]
}

impl Race {
    fn new(rule: Rule, stake: f64) -> Self {
        let log_miss = (1.0 - 1.0 / rule.slots_per_election).ln();
        Self {
            rule,
            honest_log_miss: log_miss * (1.0 - stake),
            faulty_log_miss: log_miss * stake,
        }
    }

    /// Returns θ such that a branch recovers a deficit of n blocks with probability exp(−θn).
    fn compute_deficit_exponent(&self) -> f64 {
        let compute_log_moment = |log_miss: f64, gap_slots: f64, exponent: f64| {
            let ratio = (1.0 - log_miss.exp()) / (1.0 - (log_miss + exponent).exp());
            exponent * gap_slots + ratio.ln()
        };
        let compute_honest_moment =
            |root| compute_log_moment(self.honest_log_miss, self.rule.honest_gap_slots, root);
        let root = find_root([0.0, -self.honest_log_miss], 60, |root| {
            let gap_slots = self.rule.min_gap_slots as f64;
            compute_honest_moment(root)
                < -compute_log_moment(self.faulty_log_miss, gap_slots, -root)
        });
        compute_honest_moment(root)
    }

    /// Advances both branches to the next honest block. The lower one comes first.
    fn add_honest_block(&self, generator: &mut impl Rng, tips: &mut [Tip; 2]) {
        let min_gap_slots = self.rule.min_gap_slots;
        let gap_slots = (self.rule.honest_gap_slots + generator.random::<f64>()) as i64;
        let slot = gap_slots + sample_wait_slots(generator, self.honest_log_miss);
        let mut faulty_slot = sample_wait_slots(generator, self.faulty_log_miss) + 1;
        while faulty_slot <= slot {
            for tip in tips.iter_mut() {
                if tip.slot + min_gap_slots <= faulty_slot {
                    (tip.height, tip.slot) = (tip.height + 1, faulty_slot);
                }
            }
            faulty_slot += sample_wait_slots(generator, self.faulty_log_miss) + 1;
        }
        // Leaders that lack the first honest block can extend the other branch, and tie with it.
        let excess_slots = gap_slots - min_gap_slots;
        let has_sibling = sample_wait_slots(generator, self.honest_log_miss) <= excess_slots;
        let mut block_count = 1 + u8::from(has_sibling);
        tips.sort_by_key(|tip| (tip.height, -tip.slot));
        for tip in tips.iter_mut() {
            // Under a gap, a later tip wins its tie only while the earlier one is in transit.
            let wins_tie = min_gap_slots == 1 || tip.slot <= excess_slots;
            if tip.height == 0 && wins_tie && block_count > 0 {
                block_count -= 1;
                *tip = Tip { height: 1, slot };
            }
            (tip.height, tip.slot) = (tip.height - 1, tip.slot - slot);
        }
        tips.sort_by_key(|tip| (tip.height, -tip.slot));
    }

    /// Returns the state in which the block is forged, with the adversary's lead on both branches.
    fn sample_start(&self, generator: &mut impl Rng) -> [Tip; 2] {
        let mut tips = [Tip::default(); 2];
        for _ in 0..WARM_UP_BLOCK_COUNT {
            self.add_honest_block(generator, &mut tips);
            tips = [tips[1]; 2];
        }
        tips.map(|tip| Tip {
            height: tip.height + self.rule.reversal_count * NOMINEE_WEIGHT as i64,
            ..tip
        })
    }

    fn estimate_risk(&self, generator: &mut impl Rng) -> f64 {
        let exponent = self.compute_deficit_exponent();
        let get_deficit = |tips: &[Tip; 2]| -tips[0].height.min(0) as f64;
        // Approximates a state's log risk, up to a constant. Only the estimate's variance depends on it.
        let compute_potential =
            |tips: &[Tip; 2]| exponent * (tips[1].height as f64 - get_deficit(tips)) / 3.0;
        let mut particles =
            Vec::from_iter((0..PARTICLE_COUNT).map(|_| (self.sample_start(generator), 0.0)));
        let mut log_risk = 0.0;
        for height in 0..self.rule.depth {
            if height % RESAMPLING_INTERVAL_BLOCKS == 0 {
                log_risk += resample_particles(generator, &mut particles, compute_potential);
            }
            for (tips, _) in &mut particles {
                self.add_honest_block(generator, tips);
            }
        }
        let compute_recovery = |tips: &[Tip; 2]| -exponent * (get_deficit(tips) - 1.0).max(0.0);
        (log_risk + resample_particles(generator, &mut particles, compute_recovery)).exp()
    }
}

/// Resamples by the change of each particle's potential, which it stores. Returns the log mean weight.
fn resample_particles(
    generator: &mut impl Rng,
    particles: &mut Vec<([Tip; 2], f64)>,
    compute_potential: impl Fn(&[Tip; 2]) -> f64,
) -> f64 {
    let weights = Vec::from_iter(
        (particles.iter()).map(|(tips, potential)| (compute_potential(tips) - potential).exp()),
    );
    let mean_weight = weights.iter().sum::<f64>() / weights.len() as f64;
    let (mut successors, mut position) = (Vec::new(), generator.random::<f64>());
    for ((tips, _), weight) in particles.iter().zip(weights) {
        position += weight / mean_weight;
        successors.resize(position as usize, (*tips, compute_potential(tips)));
    }
    *particles = successors;
    mean_weight.ln()
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let [gap, election, honest_gap, depth, reversals, seed @ ..] = &arguments[..] else {
        return Err("expected MIN_GAP_SLOTS SLOTS_PER_ELECTION HONEST_GAP_SLOTS DEPTH REVERSAL_COUNT [SEED]".into());
    };
    let rule = Rule {
        min_gap_slots: gap.parse()?,
        slots_per_election: election.parse()?,
        honest_gap_slots: honest_gap.parse()?,
        depth: depth.parse()?,
        reversal_count: reversals.parse()?,
    };
    let mut generator = ChaCha8Rng::seed_from_u64(seed.first().map_or(Ok(1), |seed| seed.parse())?);
    let bound = find_root([0.1, 0.5], STAKE_STEP_COUNT, |stake| {
        Race::new(rule, stake).estimate_risk(&mut generator) < MAX_RISK
    });
    println!("{}: {:.2}%", arguments.join(" "), 100.0 * bound);
    Ok(())
}
