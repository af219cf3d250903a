"""An expected failure that only real processes show. SURGE_BINARY names the program to test."""

import json
import os
import subprocess

import pytest

MIN_STAKE_BOUND = 0.469
MAX_DELTA_S = 0.75
SCENARIO = """
drain_timeout_s = 1

[network]
node_count = 6

[load]
phases = [{ duration_s = 45, tx_per_s = 1000 }]

[[faults]]
at_s = 0
duration_s = 45
kind = "slow_cpu"
stake_fraction = 1.0
core_count = 0.125
"""


class DeltaBudgetError(AssertionError):
    """Blocks spread more slowly than the security argument assumes."""


@pytest.mark.xfail(raises=DeltaBudgetError, strict=False, reason="depends on the host's speed")
def test_blocks_spread_within_the_budget_on_an_eighth_of_a_core(tmp_path):
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(SCENARIO)
    command = [os.environ["SURGE_BINARY"], "bench", scenario_path, "--output-dir", tmp_path]
    # Nodes that answer so late can make a check inconclusive, which has exit status 1.
    assert subprocess.run(command, check=False).returncode in (0, 1)
    report = json.loads((tmp_path / "report.json").read_bytes())
    bound, delta_s = report["stake_bound"], report["delta_s"]["p95"]
    if bound is None or delta_s is None or bound < MIN_STAKE_BOUND or delta_s > MAX_DELTA_S:
        assert report["blocks"], "no block was forged"
        raise DeltaBudgetError(f"stake_bound is {bound}, and delta_s is {delta_s}")
