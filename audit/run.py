"""Injects faults into a new devnet under load, and checks every answer. See docs/checker.md."""

import argparse
import json
import subprocess
import sys
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from clients import History, follow_events
from devnet import Faucet, Node, wait_until
from lane_phases import LaneAudit
from phases import CONVERGENCE_TIMEOUT_S, POOL_COUNT, Audit
from snapshot_phases import SnapshotAudit

# With this padding, the clients' payments fill up to a sixth of such a link.
SLOW_LINK_MBIT_S = 2
SLOW_LINK_PADDING_BYTES = 1024


def list_phases(audit_class: type[Audit]) -> list[str]:
    return [name.removeprefix("run_") for name in vars(audit_class) if name.startswith("run_")]


@contextmanager
def start_audit(
    binary: Path, directory: Path, has_slow_links: bool, devnet_options: Sequence[str] = ()
) -> Iterator[Audit]:
    """Run a new devnet under the load of checking clients."""
    directory.mkdir()
    history, stop = History(directory / "history.jsonl.gz"), threading.Event()
    directory /= "devnet"
    with history.file, ExitStack() as cleanup:
        log = cleanup.enter_context(directory.with_suffix(".log").open("w"))
        options = ["--nodes", str(POOL_COUNT), "--confirmation-depth", "2", "--rtt-ms", "50"]
        options += devnet_options
        if has_slow_links:
            options += ["--link-mbit-s", str(SLOW_LINK_MBIT_S)]
        devnet = cleanup.enter_context(
            subprocess.Popen(
                [binary, "devnet", "--dir", directory, *options], stdout=log, stderr=log
            )
        )
        cleanup.callback(devnet.terminate)
        wait_until((directory / "devnet.json").exists, CONVERGENCE_TIMEOUT_S)
        manifest = json.loads((directory / "devnet.json").read_text())
        nodes = [Node(binary, directory, entry) for entry in manifest["nodes"]]
        for node in nodes:
            cleanup.callback(node.kill_process)
        padding_bytes = SLOW_LINK_PADDING_BYTES if has_slow_links else 0
        audit = SnapshotAudit(history, nodes, Faucet(directory, manifest["faucet"], padding_bytes))
        executor = cleanup.enter_context(ThreadPoolExecutor(POOL_COUNT + 1))
        cleanup.callback(executor.submit(follow_events, history, nodes, stop).result)
        for client in audit.clients:
            cleanup.callback(executor.submit(client.run_until, stop).result)
        cleanup.callback(stop.set)
        audit.check_confirmation()
        yield audit
        print(f"Confirmed payments: {sum(client.confirmed_count for client in audit.clients)}")


def report_violations(history: History) -> int:
    """Print the verdict and return the exit code."""
    print(f"Answers by status code: {dict(history.answer_counts)}")
    for (phase, claim), count in history.violation_counts.items():
        print(f"FAILED in {phase}, {count} times: {claim}")
    return int(bool(history.violation_counts))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the surge executable")
    parser.add_argument("output_directory", type=Path, help="must not exist")
    basic_phases = list_phases(Audit)
    lane_phases = list_phases(SnapshotAudit) + list_phases(LaneAudit)
    parser.add_argument("--phases", nargs="+", choices=basic_phases + lane_phases)
    parser.add_argument(
        "--slow-links",
        action="store_true",
        help=f"use {SLOW_LINK_MBIT_S} Mb/s links and padded payments, as {lane_phases} require",
    )
    arguments = parser.parse_args()
    phases = arguments.phases or (lane_phases if arguments.slow_links else basic_phases)
    if not arguments.slow_links and set(phases) & set(lane_phases):
        parser.error(f"the phases {lane_phases} require --slow-links")
    binary = arguments.binary.resolve()
    with start_audit(binary, arguments.output_directory, arguments.slow_links) as audit:
        for phase in phases:
            audit.history.phase = phase
            print(f"Phase {phase}", flush=True)
            getattr(audit, f"run_{phase}")()
            audit.check_convergence()
            audit.check_confirmation()
    return report_violations(audit.history)


if __name__ == "__main__":
    sys.exit(main())
