#!/usr/bin/env python3
"""Prints the stake against which a block settles by depth, by the number of reversals.

It is a Chernoff bound on a race between the honest chain and a private fork. Each block takes its
least gap plus a geometric wait, and each withheld nomination gives the fork 128 blocks for free.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

NOMINEE_WEIGHT = 128
MAX_RISK = 1e-9
ITERATION_COUNT = 60


@dataclass(frozen=True)
class Rule:
    min_gap_slots: int
    slots_per_election: int
    # The least slots between two honest blocks, which includes their delay.
    honest_gap_slots: float
    depth: int

    def compute_win_probability(self, stake: float) -> float:
        return 1 - math.pow(1 - 1 / self.slots_per_election, stake)

    def compute_log_moment(self, stake: float, gap_slots: float, exponent: float) -> float:
        """Returns log E[exp(exponent × the slots that one block takes)]."""
        probability = self.compute_win_probability(stake)
        remainder = 1 - (1 - probability) * math.exp(exponent)
        return exponent * gap_slots + math.log(probability / remainder)


def find_root(is_below: Callable[[float], bool], low: float, high: float) -> float:
    for _ in range(ITERATION_COUNT):
        middle = (low + high) / 2
        low, high = (middle, high) if is_below(middle) else (low, middle)
    return low


def compute_risk(rule: Rule, stake: float, reversal_count: int) -> float:
    """Bounds the probability that the fork keeps up for `rule.depth` blocks, or gains a nominee's weight."""

    def compute_exponent(exponent: float, honest_count: int, fork_count: int) -> float:
        honest = rule.compute_log_moment(1 - stake, rule.honest_gap_slots, exponent)
        fork = rule.compute_log_moment(stake, rule.min_gap_slots, -exponent)
        return honest_count * honest + fork_count * fork

    limit = -0.999 * math.log(1 - rule.compute_win_probability(1 - stake))
    counts = (rule.depth, rule.depth - reversal_count * NOMINEE_WEIGHT)
    best = find_root(
        lambda value: compute_exponent(value + 1e-9, *counts) < compute_exponent(value, *counts),
        0,
        limit,
    )
    root = find_root(lambda value: compute_exponent(value, 1, 1) < 0, 0, limit)
    lead_risk = math.exp(compute_exponent(root, 0, NOMINEE_WEIGHT)) if reversal_count else 0
    return math.exp(compute_exponent(best, *counts)) + lead_risk


def find_stake_bound(rule: Rule, reversal_count: int) -> float:
    return find_root(lambda stake: compute_risk(rule, stake, reversal_count) < MAX_RISK, 0.01, 0.5)


def create_weakest_rule(min_gap_slots: int, slots_per_election: int) -> Rule:
    """Has the least depth that `compute_min_depth` of surge-consensus permits."""
    depth = 4320 + math.ceil((min_gap_slots - 1) * 1920 / slots_per_election)
    return Rule(min_gap_slots, slots_per_election, min_gap_slots, depth)


def main() -> None:
    rules = {
        "Plain Praos, Δ of 5 slots": Rule(1, 20, 6, 4320),
        "Gap of 8, delays within it": Rule(8, 4, 8, 7855),
        **{
            f"Gap of 8, mean excess of {excess_ms} ms": Rule(8, 4, 8 + excess_ms / 125, 7855)
            for excess_ms in (50, 75, 100, 125, 250, 500, 1500)
        },
    }
    permitted = [
        create_weakest_rule(gap, election)
        for gap in (2, 3, 4, 8, 16, 32, 64)
        for election in (4, 5, 8, 20, 100)
    ]
    weakest = min(permitted, key=lambda rule: find_stake_bound(rule, 3))
    rules[f"Weakest permitted gap, {weakest}"] = weakest
    print("rule | 1 reversal | 2 | 3")
    for name, rule in rules.items():
        bounds = (f"{find_stake_bound(rule, count):.1%}" for count in (1, 2, 3))
        print(name, *bounds, sep=" | ")


if __name__ == "__main__":
    main()
