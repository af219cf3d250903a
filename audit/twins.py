"""Tries to confirm two chains: faulty pools run one node on each side of a moving partition.

The twins also return to old disks and old signing records, so they sign conflicting and surrounding
votes. With under 50% of stake they must fail. `--twin-percent 50` is the control.
"""

import json
import random
import re
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from clients import History, get_hashes
from devnet import Node
from run import create_parser, create_weighted_devnet, report_violations, start_devnet

TWIN_COUNT = 2
HONEST_COUNT = 4
POLL_INTERVAL_S = 0.2
STEP_DURATIONS_S = (0.5, 1, 2, 3, 4, 6, 9, 14, 25)
# With 50%, both sides of the first partition confirm within this time.
FIRST_STEP_DURATION_S = 45
FIRST_CERTIFICATE_DELAY_S = 14


def create_twin(node: Node, index: int, port: int, peers: list[Node]) -> Node:
    """Copy the stopped `node`, with its keys, disk and signing record."""
    directory, address = node.config_file.parents[1], f"127.0.0.1:{port}"
    shutil.copytree(node.config_file.parent, directory / f"twin-{node.index}")
    entry = {"index": index, "api_url": address, "peer_address": address}
    entry["config_file"] = f"twin-{node.index}/config.toml"
    entry["data_directory"] = f"twin-{node.index}/data"
    # A `Node` begins with a process, and this one exits at once.
    with subprocess.Popen(["true"]) as process:
        twin = Node(node.binary, directory, entry | {"pid": process.pid})
    config = re.sub(r'(?<=_address = ")[^"]+', address, twin.config_file.read_text())
    addresses = json.dumps([peer.peer_address for peer in peers])
    twin.config_file.write_text(re.sub(r"(?<=bootstrap_addresses = ).*", addresses, config))
    return twin


def record_confirmations(history: History, node: Node, stop: threading.Event) -> Counter[str]:
    """Check each block that `node` confirms, and count the problems that it reports."""
    checked_height, causes = 0, Counter[str]()
    while not stop.wait(POLL_INTERVAL_S):
        code, status = history.send_request(node, "/v1/status")
        if code != 200:
            continue
        causes.update(problem["cause"] for problem in status["problems"])
        confirmed = status["confirmed"]
        history.check_final_fact(confirmed["height"], get_hashes(confirmed))
        checked_height = min(checked_height, confirmed["height"])
        # A later status could be that of another disk, so the chain is followed by its hashes.
        block_hash = confirmed["hash"]
        for height in range(confirmed["height"], checked_height, -1):
            code, block = history.send_request(node, f"/v1/blocks/{block_hash}")
            if code != 200:
                break
            history.check_final_fact(height, get_hashes(block))
            block_hash = block["parent_hash"]
        else:
            checked_height = confirmed["height"]
    return causes


class Adversary:
    def __init__(self, honest_nodes: list[Node], sides: list[list[Node]], seed: int) -> None:
        self.honest_nodes, self.sides, self.random = honest_nodes, sides, random.Random(seed)
        self.backups: list[Path] = []

    def move_honest_nodes(self, first_side_count: int) -> None:
        order = self.random.sample(self.honest_nodes, len(self.honest_nodes))
        first, second = order[:first_side_count], order[first_side_count:]
        groups = [self.sides[0] + first, self.sides[1] + second]
        for group, other in zip(groups, reversed(groups), strict=True):
            for node in group:
                addresses = [peer.peer_address for peer in other]
                node.config_file.with_name("partition.json").write_text(json.dumps(addresses))

    def rewind_side(self) -> None:
        """Back up one side's twins, and give them any earlier backup of either side."""
        side = self.random.choice(self.sides)
        backup = side[0].config_file.parents[1] / f"backup-{len(self.backups)}"
        self.backups.append(backup)
        source = self.random.choice(self.backups[-4:])
        for index, node in enumerate(side):
            node.kill_process()
            (backup / str(index)).mkdir(parents=True)
            record_file = next(node.config_file.parent.glob("*.signing-record"))
            for path in (node.data_directory, record_file):
                path.rename(backup / str(index) / path.name)
            shutil.copytree(source / str(index), node.config_file.parent, dirs_exist_ok=True)
        for node in side:
            node.start_process()

    def restart_honest_node(self) -> None:
        node = self.random.choice(self.honest_nodes)
        node.kill_process()
        if self.random.random() < 0.3:
            shutil.rmtree(node.data_directory)
        node.start_process()

    def run_until(self, deadline: float) -> None:
        honest_count = len(self.honest_nodes)
        # The sides are as even as possible in most steps.
        counts = [*range(honest_count + 1), *[honest_count // 2, (honest_count + 1) // 2] * 3]
        time.sleep(FIRST_STEP_DURATION_S)
        while time.monotonic() < deadline:
            self.move_honest_nodes(self.random.choice(counts))
            if self.random.random() < 0.2:
                self.rewind_side()
            if self.random.random() < 0.2:
                self.restart_honest_node()
            time.sleep(self.random.choice(STEP_DURATIONS_S))


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("--twin-percent", type=float, default=49.9, help="the twins' stake")
    parser.add_argument("--epoch-length-slots", type=int, default=400)
    parser.add_argument("--duration-s", type=float, default=300)
    parser.add_argument("--seed", type=int, default=0, help="selects the faults")
    arguments = parser.parse_args()
    binary, directory = arguments.binary.resolve(), arguments.output_directory
    pool_count, twin_percent = TWIN_COUNT + HONEST_COUNT, arguments.twin_percent
    # The twins and half of the honest pools have a quorum on at most one side, unless they have 50%.
    stake_percents = [twin_percent / TWIN_COUNT] * TWIN_COUNT
    stake_percents += [12.5] * (HONEST_COUNT - 1)
    stake_percents.append(100 - sum(stake_percents))
    directory.mkdir()
    history, stop = History(directory / "history.jsonl.gz"), threading.Event()
    options = ["--min-gap-slots=8", "--link-mbit-s=10", f"--first-port={arguments.first_port}"]
    options.append(f"--epoch-length-slots={arguments.epoch_length_slots}")
    create_weighted_devnet(stake_percents, binary, directory / "devnet", options)
    with history.file, ExitStack() as cleanup:
        devnet = start_devnet(binary, directory / "devnet", options, pool_count)
        nodes = cleanup.enter_context(devnet)[0]
        originals, honest_nodes = nodes[:TWIN_COUNT], nodes[TWIN_COUNT:]
        # A pool writes its signing record with its first certificate.
        time.sleep(FIRST_CERTIFICATE_DELAY_S)
        twins: list[Node] = []
        for index, node in enumerate(originals, pool_count):
            node.kill_process()
            port = arguments.first_port + index
            twins.append(create_twin(node, index, port, honest_nodes + twins))
            cleanup.callback(twins[-1].kill_process)
        adversary = Adversary(honest_nodes, [originals, twins], arguments.seed)
        adversary.move_honest_nodes(len(honest_nodes) // 2)
        for node in originals + twins:
            node.start_process()
        executor = cleanup.enter_context(ThreadPoolExecutor(len(nodes + twins)))
        cleanup.callback(stop.set)
        futures = [
            executor.submit(record_confirmations, history, node, stop) for node in nodes + twins
        ]
        adversary.run_until(time.monotonic() + arguments.duration_s)
        stop.set()
        for node, future in zip(nodes + twins, futures, strict=True):
            status = node.send_request("/v1/status")[1] or {}
            heights = [status.get(point, {}).get("height") for point in ("confirmed", "tip")]
            print(f"Node {node.index}: confirmed and tip {heights}; {dict(future.result())}")
    print(f"Confirmed heights: {len(history.final_facts)}")
    return report_violations(history)


if __name__ == "__main__":
    sys.exit(main())
