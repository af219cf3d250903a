"""Starts a relay from a checkpoint, behind pools that all prune, and prints its time and memory."""

import argparse
import re
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from shutil import rmtree
from typing import Any

from devnet import NO_RESPONSE, Faucet, Node, Output, parse_outputs, wait_until
from record_release import stop_node
from run import start_devnet

DEVNET_OPTIONS = ["--epoch-length-slots=400", "--min-gap-slots=8"]
RECIPIENT_COUNT = 400
FEE = 1_000_000
# A store deletes the data of a pruned block after about 330 s of the chain.
PRUNING_DELAY_S = 375
MAX_PENDING_COUNT = 400
TIMEOUT_S = 1800
PAGE_SIZE = 7
RETRIED_STATUS_CODES = (NO_RESPONSE, 425, 429, 503)


def require(condition: Callable[[], bool], interval_s: float = 0.1) -> None:
    if not wait_until(condition, TIMEOUT_S, interval_s):
        raise TimeoutError(f"the condition did not hold within {TIMEOUT_S} s")


def is_ready(node: Node) -> bool:
    return node.send_request("/ready")[0] == 200


def get_json(node: Node, path: str) -> Any:
    """Repeat the request until it succeeds, because a first query by address reads every output."""
    deadline = time.monotonic() + TIMEOUT_S
    while (response := node.send_request(path))[0] != 200:
        if time.monotonic() > deadline:
            raise TimeoutError(f"{path} answered {response}")
        time.sleep(0.2)
    return response[1]


class Drill:
    def __init__(self, pools: list[Node], faucet: Faucet, relay: Node, link_mbit_s: float) -> None:
        self.pool, self.faucet, self.relay = pools[0], faucet, relay
        self.link_bytes_per_s = link_mbit_s * 125_000
        self.outputs: list[Output] = []

    def create_outputs(self, count: int) -> None:
        """Pay `count` random addresses, and wait until that is confirmed."""
        pool, self.faucet.recipient_count = self.pool, RECIPIENT_COUNT
        outputs = self.outputs = self.outputs or parse_outputs(
            get_json(pool, self.faucet.outputs_path)
        )
        for index in range(count // RECIPIENT_COUNT):
            payment = self.faucet.sign_payment(outputs[index % len(outputs)], FEE)
            while (response := pool.send_request("/api/v0/tx/submit", payment.cbor))[0] != 200:
                if response[0] not in RETRIED_STATUS_CODES:
                    raise AssertionError(f"a payment got {response}")
                time.sleep(0.05)
            outputs[index % len(outputs)] = payment.created
            if index % len(outputs) == 0:
                require(lambda: get_json(pool, "/v1/status")["pending_count"] < MAX_PENDING_COUNT)
        for output in outputs[: count // RECIPIENT_COUNT]:
            self.wait_for_confirmation(output.transaction_id)

    def wait_for_confirmation(self, transaction_id: str) -> None:
        path = f"/v1/transactions/{transaction_id}"
        require(lambda: get_json(self.pool, path)["status"] == "confirmed")

    def kill_relay_when(self, condition: Callable[[], bool]) -> None:
        require(lambda: condition() or is_ready(self.relay), 0.01)
        if is_ready(self.relay):
            raise AssertionError("the relay was ready before it was killed")
        self.relay.kill_process()

    def list_pages(self, node: Node, block_hash: str) -> list[Any]:
        path = self.faucet.pending_outputs_path.replace("pending=true", f"block={block_hash}")
        return [node.send_request(f"{path}&count={PAGE_SIZE}&page={page}") for page in range(1, 9)]

    def check_relay(self) -> None:
        """The relay must have the pool's state hash, and its pages while the history is missing."""
        get_json(self.relay, self.faucet.outputs_path)

        def has_same_pages() -> bool:
            tip = get_json(self.relay, "/v1/status")["tip"]
            pages = [self.list_pages(node, tip["hash"]) for node in (self.pool, self.relay)]
            # A node is busy with its index, or has confirmed a later block.
            if any(status != 200 for node_pages in pages for status, _ in node_pages):
                return False
            block = get_json(self.pool, f"/v1/blocks/{tip['hash']}")
            if pages[0] != pages[1] or block["state_hash"] != tip["state_hash"]:
                raise AssertionError(f"the relay differs from the pool at {tip}")
            return True

        require(has_same_pages)

    def sync_relay(self, name: str, kill_conditions: list[Callable[[], bool]]) -> None:
        relay, start_time, log = self.relay, time.monotonic(), ""
        relay.start_process()
        for condition in kill_conditions:
            self.kill_relay_when(condition)
            log += relay.read_log()
            relay.start_process()
        require(lambda: is_ready(relay))
        duration_s = time.monotonic() - start_time
        log += relay.read_log()
        peak_kib = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{relay.pid}/status").read_text())[0]
        sizes = [int(size) for size in re.findall(r"received_bytes\D+(\d+)", log)]
        print(
            f"{name}: ready after {duration_s:.1f} s in {int(peak_kib) >> 10} MiB; completed downloads "
            f"of {sizes} B, which are {sum(sizes) / self.link_bytes_per_s:.1f} s of the link; "
            f"{log.count('abandoned a snapshot')} abandoned",
            flush=True,
        )
        if "adopting a snapshot" not in log:
            raise AssertionError(f"{name}: the relay has replayed the chain")
        self.check_relay()
        stop_node(relay)

    def count_staged_chunks(self) -> int:
        return sum(1 for _ in (self.relay.data_directory / "store/snapshot").glob("*"))

    def run(self, output_count: int, phases: list[str]) -> None:
        relay = self.relay
        if output_count > 0:
            start_time = time.monotonic()
            self.create_outputs(output_count)
            time.sleep(max(0, start_time + PRUNING_DELAY_S - time.monotonic()))
        if "empty" in phases:
            self.sync_relay("empty disk", [])
        if "outage" in phases:
            self.create_outputs(20 * RECIPIENT_COUNT)
            time.sleep(PRUNING_DELAY_S)
            self.sync_relay("outage", [])
        if "kills" in phases:
            rmtree(relay.data_directory, ignore_errors=True)
            status = get_json(self.pool, "/v1/status")
            height, block_hash = status["confirmed"]["height"], status["confirmed"]["hash"]
            checkpoint = format_checkpoint(height, block_hash, status["confirmed_committees"])
            relay.config_file.write_text(checkpoint + relay.config_file.read_text())
            conditions = [
                lambda: self.count_staged_chunks() >= 50,
                lambda: self.count_staged_chunks() >= 200,
                lambda: "downloaded a snapshot" in relay.read_log(),
                lambda: "adopting a snapshot" in relay.read_log(),
            ]
            self.sync_relay("trusted checkpoint, with 4 kills", conditions)


def format_checkpoint(height: int, block_hash: str, committees: str | None) -> str:
    suffix = f", committees = '{committees}'" if committees else ""
    return f"trusted_checkpoint = {{ height = {height}, hash = '{block_hash}'{suffix} }}\n"


def create_relay(pool: Node, directory: Path, port: int, link_mbit_s: float) -> Node:
    name = f"relay-{port}"
    address, relay_directory = f"127.0.0.1:{port}", directory / name
    rmtree(relay_directory, ignore_errors=True)
    command = [str(pool.binary), "config", f"--dir={relay_directory}"]
    command += [f"--genesis={directory / 'genesis.json'}", f"--bootstrap={pool.peer_address}"]
    command += [f"--listen-address={address}", f"--api-address={address}"]
    subprocess.run(command, check=True, capture_output=True)
    config_file = relay_directory / "config.toml"
    config = re.sub(r"(?<=link_mbit_s = )\S+", str(link_mbit_s), config_file.read_text())
    emulation = f"[link_emulation]\nmbit_s = {link_mbit_s}\ndefault_delay_ms = 50.0\n"
    config_file.write_text(f"{config}\n{emulation}")
    entry = {"index": -1, "api_url": address, "peer_address": address}
    entry |= {"config_file": f"{name}/config.toml", "data_directory": f"{name}/data"}
    # A `Node` begins with a process, and this one exits at once.
    with subprocess.Popen(["true"]) as process:
        return Node(pool.binary, directory, entry | {"pid": process.pid})


def enable_pruning(pool: Node) -> None:
    if "retained_block_count" not in (config := pool.config_file.read_text()):
        stop_node(pool)
        pool.config_file.write_text(f"retained_block_count = 8\n{config}")
        pool.start_process()
    require(lambda: is_ready(pool))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the surge executable")
    parser.add_argument("--output-count", type=int, default=200_000)
    parser.add_argument("--pool-count", type=int, default=2)
    parser.add_argument("--link-mbit-s", type=float, default=10.0, help="the relay's link")
    parser.add_argument("--first-port", type=int, default=27_000)
    parser.add_argument("--directory", type=Path, help="keeps the devnet, or resumes it")
    phases = ["empty", "outage", "kills"]
    parser.add_argument("--phases", nargs="*", choices=phases, default=phases)
    arguments = parser.parse_args()
    binary, pool_count = arguments.binary.resolve(), arguments.pool_count
    options = [*DEVNET_OPTIONS, f"--first-port={arguments.first_port}"]
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = arguments.directory or Path(temporary_directory) / "devnet"
        with start_devnet(binary, directory, options, pool_count) as (pools, faucet):
            for pool in pools:
                enable_pruning(pool)
            port, link_mbit_s = arguments.first_port + pool_count, arguments.link_mbit_s
            relay = create_relay(pools[0], directory, port, link_mbit_s)
            try:
                Drill(pools, faucet, relay, link_mbit_s).run(
                    arguments.output_count, arguments.phases
                )
            finally:
                relay.kill_process()


if __name__ == "__main__":
    main()
