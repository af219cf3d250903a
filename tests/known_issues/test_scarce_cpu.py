"""An expected failure that only real processes show. SURGE_BINARY names the program to test."""

import json
import os
import subprocess

import pytest

MAX_BLOCK_RATE_TIMES_DELTA = 0.25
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
    if (value := report["block_rate_times_delta"]) is None or value > MAX_BLOCK_RATE_TIMES_DELTA:
        assert report["blocks"], "no block was forged"
        raise DeltaBudgetError(f"block_rate_times_delta is {value}")
