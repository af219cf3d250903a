"""Runs `surge bench`, and prints each node's CPU time and disk writes during a period of the load.

It reads /proc, so it measures every release in the same way.
"""

import argparse
import os
import re
import subprocess
import time
from pathlib import Path

LOAD_START_S = 15


def read_counters(parent_pid: int) -> dict[int, tuple[float, int]]:
    """Returns the CPU seconds and the written bytes of each node process, by node index."""
    counters = {}
    for children_file in Path(f"/proc/{parent_pid}/task").glob("*/children"):
        for pid in children_file.read_text().split():
            directory = Path("/proc", pid)
            (index,) = set(re.findall(r"node-(\d+)/", (directory / "cmdline").read_text()))
            fields = (directory / "stat").read_text().rpartition(")")[2].split()
            cpu_s = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
            (written,) = re.findall(r"\nwrite_bytes: (\d+)", (directory / "io").read_text())
            counters[int(index)] = cpu_s, int(written)
    return counters


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("scenario")
    parser.add_argument("--output-dir", default="surge-report")
    parser.add_argument("--start-s", type=float, default=180)
    parser.add_argument("--end-s", type=float, default=360)
    parser.add_argument("--tx-per-s", type=float, default=2000, help="the scenario's rate")
    parser.add_argument("--size-bytes", type=float, default=500, help="its mean transaction size")
    arguments = parser.parse_args()
    command = [arguments.binary, "bench", arguments.scenario, "--output-dir", arguments.output_dir]
    with subprocess.Popen(command) as bench:
        time.sleep(LOAD_START_S + arguments.start_s)
        initial = read_counters(bench.pid)
        time.sleep(arguments.end_s - arguments.start_s)
        final = read_counters(bench.pid)
    transaction_count = arguments.tx_per_s * (arguments.end_s - arguments.start_s)
    print("node, CPU microseconds per transaction, written bytes per payload byte")
    for index, (cpu_s, written_bytes) in sorted(final.items()):
        cpu_us = 1e6 * (cpu_s - initial[index][0]) / transaction_count
        ratio = (written_bytes - initial[index][1]) / transaction_count / arguments.size_bytes
        print(f"{index}, {cpu_us:.0f}, {ratio:.1f}")
    return bench.returncode


if __name__ == "__main__":
    raise SystemExit(main())
