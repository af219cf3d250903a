#!/usr/bin/env python3
"""Prints what a smaller depth of nomination gains and risks, on a chain with the default gap.

journal/fast-confirmation.md has the figures and the assumptions. The seed is 1.
"""

import math
import random
import statistics
from collections import deque

from settlement_model import Rule

SLOT_S = 0.125
RULE = Rule(min_gap_slots=8, slots_per_election=4, honest_gap_slots=8, depth=7855)
CUTOFF_S = 1.25
VOTE_S = 0.5
SUSPENSION_H = 3
DEPTHS = (4, 6, 8, 12, 20, 28)
STAKES = (0.1, 0.2, 0.25, 0.33, 0.4)
SAMPLE_COUNT = 100_000
RACE_BLOCK_COUNT = 2_000_000


def sample_interval_s(generator: random.Random, stake: float) -> float:
    """Returns the time between two blocks of a chain that `stake` forges."""
    log_miss = math.log(1 - RULE.compute_win_probability(stake))
    return (RULE.min_gap_slots + int(math.log(1 - generator.random()) / log_miss)) * SLOT_S


def sample_inclusion_s(generator: random.Random, median_s: float, p99_s: float) -> float:
    sigma = math.log(p99_s / median_s) / statistics.NormalDist().inv_cdf(0.99)
    return generator.lognormvariate(math.log(median_s), sigma)


def compute_p99_s(depth: int, round_s: float, inclusion_s: tuple[float, float]) -> float:
    """A transaction waits for its block, the depth, the cutoff, a round's start and three votes."""
    generator = random.Random(1)
    latencies = [
        sample_inclusion_s(generator, *inclusion_s)
        + sum(sample_interval_s(generator, 1) for _ in range(depth))
        + CUTOFF_S
        + generator.uniform(0, round_s)
        + 3 * VOTE_S
        for _ in range(SAMPLE_COUNT)
    ]
    return statistics.quantiles(latencies, n=100)[-1]


def compute_reversals_per_hour(depth: int, stake: float) -> float:
    """Counts disjoint private forks that overtake over `depth` honest blocks, with the best base."""
    generator = random.Random(1)
    recent_leads: deque[float] = deque([0.0])
    lead_s, best_base_s, elapsed_s, reversal_count = 0.0, math.inf, 0.0, 0
    for _ in range(RACE_BLOCK_COUNT):
        honest_s = sample_interval_s(generator, 1 - stake)
        elapsed_s += honest_s
        lead_s += honest_s - sample_interval_s(generator, stake)
        if len(recent_leads) > depth:
            best_base_s = min(best_base_s, recent_leads.popleft())
        if lead_s > best_base_s:
            reversal_count += 1
            recent_leads.clear()
            best_base_s = math.inf
        recent_leads.append(lead_s)
    return reversal_count * 3600 / elapsed_s


def main() -> None:
    print("depth | p99 s when quiet | in a surge of 3 s; 5 s | the same with rounds of 2 s")
    for depth in DEPTHS:
        cases = ((5, (1.1, 2.8)), (5, (3, 5)), (2, (3, 5)))
        print(depth, *(f"{compute_p99_s(depth, *case):.1f}" for case in cases), sep=" | ")
    print("\nReversals per hour (share of the time with a fast path), by stake:", *STAKES)
    for depth in (6, 8, 28):
        rates = (compute_reversals_per_hour(depth, stake) for stake in STAKES)
        cells = (f"{rate:.3g} ({1 / (1 + rate * SUSPENSION_H):.1%})" for rate in rates)
        print(depth, *cells, sep=" | ")


if __name__ == "__main__":
    main()
