"""Injects faults into a new devnet under load, and checks every answer. See docs/testing.md."""

import argparse
import json
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from clients import History, follow_events
from devnet import Faucet, Node, wait_until
from lane_phases import LaneAudit
from mixed_load import send_mixed_load
from mixed_phases import MixedAudit
from observers import observe_wallets
from phases import CONFIRMATION_DEPTH, CONVERGENCE_TIMEOUT_S, POOL_COUNT, Audit
from record import Record
from snapshot_phases import SnapshotAudit
from wallet_record import WalletRecord

# With this padding, the clients' payments fill up to a sixth of such a link.
SLOW_LINK_MBIT_S = 2
SLOW_LINK_PADDING_BYTES = 1024
PRUNING_EPOCH_LENGTH_SLOTS = 640
STAKE_PER_BASIS_POINT = 10**11


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("binary", type=Path, help="the surge executable")
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("--first-port", type=int, default=27_000)
    return parser


def list_phases(audit_class: type[Audit]) -> list[str]:
    return [name.removeprefix("run_") for name in vars(audit_class) if name.startswith("run_")]


@contextmanager
def start_devnet(
    binary: Path, directory: Path, options: Sequence[str], pool_count: int = POOL_COUNT
) -> Iterator[tuple[list[Node], Faucet]]:
    """Run the devnet in `directory`, which is created if it does not exist."""
    manifest_file = directory / "devnet.json"
    manifest_file.unlink(missing_ok=True)
    command = [str(binary), "devnet", f"--dir={directory}", f"--nodes={pool_count}"]
    defaults = [f"--confirmation-depth={CONFIRMATION_DEPTH}", "--rtt-ms=50"]
    command += {option.partition("=")[0]: option for option in [*defaults, *options]}.values()
    with ExitStack() as cleanup:
        log = cleanup.enter_context(directory.with_suffix(".log").open("w"))
        devnet = cleanup.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        cleanup.callback(devnet.terminate)
        wait_until(manifest_file.exists, CONVERGENCE_TIMEOUT_S)
        manifest = json.loads(manifest_file.read_text())
        nodes = [Node(binary, directory, entry) for entry in manifest["nodes"]]
        for node in nodes:
            cleanup.callback(node.kill_process)
        yield nodes, Faucet(directory, manifest["faucet"])


def create_weighted_devnet(
    stake_percents: Sequence[float], binary: Path, directory: Path, options: Sequence[str]
) -> None:
    """Create a devnet without blocks, with one pool per entry of `stake_percents`."""
    with start_devnet(binary, directory, options, len(stake_percents)) as (nodes, _):
        genesis_file = directory / "genesis.json"
        genesis = json.loads(genesis_file.read_text())
    pools = genesis["ledger"]["pools"]
    for node, pool, percent in zip(nodes, pools, stake_percents, strict=True):
        pool["stake"] = round(percent * 100) * STAKE_PER_BASIS_POINT
        shutil.rmtree(node.data_directory)
        for record_file in node.config_file.parent.glob("*.signing-record"):
            record_file.unlink()
    genesis_file.write_text(json.dumps(genesis | {"start_time_s": int(time.time())}))


@contextmanager
def start_audit(
    binary: Path,
    directory: Path,
    has_slow_links: bool,
    devnet_options: Sequence[str] = (),
    has_mixed_load: bool = False,
    create_devnet: Callable[[Path, Path, Sequence[str]], None] | None = None,
) -> Iterator[MixedAudit]:
    """Run a new devnet under the load of checking clients."""
    directory.mkdir()
    history, stop = History(directory / "history.jsonl.gz"), threading.Event()
    options = list(devnet_options)
    if has_slow_links:
        options.insert(0, f"--link-mbit-s={SLOW_LINK_MBIT_S}")
    if create_devnet:
        create_devnet(binary, directory / "devnet", options)
    with (
        history.file,
        start_devnet(binary, directory / "devnet", options) as (nodes, faucet),
        ExitStack() as cleanup,
    ):
        faucet.padding_bytes = SLOW_LINK_PADDING_BYTES if has_slow_links else 0
        audit = MixedAudit(history, nodes, faucet)
        executor = cleanup.enter_context(ThreadPoolExecutor(POOL_COUNT + 1))
        cleanup.callback(executor.submit(follow_events, history, nodes, stop).result)
        for client in audit.clients:
            cleanup.callback(executor.submit(client.run_until, stop).result)
        cleanup.callback(stop.set)
        if has_mixed_load:
            load = send_mixed_load(history, nodes, faucet, audit.funds.pop())
            audit.traders = cleanup.enter_context(load)
            cleanup.enter_context(observe_wallets(history, nodes, audit.traders))
        audit.check_confirmation()
        yield audit
        cleanup.close()
        if has_mixed_load:
            record = Record(history, nodes, directory)
            record.check_promises()
            WalletRecord(record).check_observations()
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
    mixed_phases = list_phases(MixedAudit)
    parser.add_argument("--phases", nargs="+", choices=basic_phases + lane_phases + mixed_phases)
    parser.add_argument(
        "--slow-links",
        action="store_true",
        help=f"use {SLOW_LINK_MBIT_S} Mb/s links and padded payments, as {lane_phases} require",
    )
    parser.add_argument(
        "--mixed-load",
        action="store_true",
        help=f"add conflicts, scripts and short TTLs to --slow-links, as {mixed_phases} require",
    )
    parser.add_argument(
        "--devnet-option",
        action="append",
        default=[],
        metavar="NAME=VALUE",
        help="an option of `surge devnet`, such as min-gap-slots=8",
    )
    arguments = parser.parse_args()
    has_mixed_load = arguments.mixed_load
    has_slow_links = arguments.slow_links or has_mixed_load
    default_phases = lane_phases if has_slow_links else basic_phases
    phases = arguments.phases or (mixed_phases if has_mixed_load else default_phases)
    if not has_slow_links and set(phases) & set(lane_phases):
        parser.error(f"the phases {lane_phases} require --slow-links")
    if not has_mixed_load and set(phases) & set(mixed_phases):
        parser.error(f"the phases {mixed_phases} require --mixed-load")
    # A pruned node keeps the bodies of two epochs.
    options = [f"--epoch-length-slots={PRUNING_EPOCH_LENGTH_SLOTS}"] if "pruning" in phases else []
    options += [f"--{option}" for option in arguments.devnet_option]
    binary, directory = arguments.binary.resolve(), arguments.output_directory
    with start_audit(binary, directory, has_slow_links, options, has_mixed_load) as audit:
        for phase in phases:
            audit.history.phase = phase
            print(f"Phase {phase}", flush=True)
            getattr(audit, f"run_{phase}")()
            audit.check_convergence()
            audit.check_confirmation()
    return report_violations(audit.history)


if __name__ == "__main__":
    sys.exit(main())
