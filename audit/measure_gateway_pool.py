"""Measures what a gateway pool adds to a request, and how long a failover takes.

It runs a devnet with a pool beside one without, and sends requests to both in turn.
"""

import argparse
import json
import signal
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from devnet import Body, Faucet, Node, Payment, parse_outputs, wait_until

REQUEST_COUNT = 300
CHAIN_LENGTH = 200
FAILOVER_COUNT = 10


class Network:
    def __init__(self, binary: Path, directory: Path) -> None:
        manifest = json.loads((directory / "devnet.json").read_text())
        self.nodes = [Node(binary, directory, entry) for entry in manifest["nodes"]]
        self.faucet = Faucet(directory, manifest["faucet"])
        self.outputs = parse_outputs(self.nodes[0].send_request(self.faucet.outputs_path)[1])

    def sign_payment(self, index: int) -> Payment:
        """Return the next payment of the chain at `index`."""
        index %= len(self.outputs)
        payment = self.faucet.sign_payment(self.outputs[index])
        self.outputs[index] = payment.created
        return payment

    def sort_leader_first(self) -> None:
        def is_follower(node: Node) -> bool:
            return b"\nsurge_gateway_pool_leader 1" not in node.send_request("/metrics")[1]

        assert wait_until(
            lambda: all(node.send_request("/ready")[0] == 200 for node in self.nodes), 60
        )
        self.nodes.sort(key=is_follower)


@contextmanager
def run_network(binary: Path, directory: Path, *options: str) -> Iterator[Network]:
    command = [str(binary), "devnet", "--dir", str(directory), *options]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ) as process:
        try:
            assert any("is ready" in line for line in process.stdout or [])
            yield Network(binary, directory)
        finally:
            process.terminate()
            process.communicate()


def time_request(node: Node, path: str, body: Body = None) -> float:
    """Return the milliseconds until the answer, which must be 200."""
    start = time.perf_counter()
    status, answer = node.send_request(path, body)
    assert status == 200, answer
    return (time.perf_counter() - start) * 1e3


def measure_requests(single: Network, pool: Network) -> None:
    pool.sort_leader_first()
    targets = {
        "single node": (single, single.nodes[0], single.nodes[0]),
        "leader": (pool, pool.nodes[0], pool.nodes[0]),
        "follower": (pool, pool.nodes[1], pool.nodes[2]),
    }
    samples: dict[tuple[str, str], list[float]] = defaultdict(list)
    for index in range(REQUEST_COUNT):
        for name, (network, writer, reader) in targets.items():
            payment = network.sign_payment(index)
            requests: dict[str, tuple[Node, str, Body]] = {
                "submission": (writer, "/api/v0/tx/submit", payment.cbor),
                "its status, at once": (reader, f"/v1/transactions/{payment.id}", None),
                "50 pending outputs": (reader, network.faucet.pending_outputs_path, None),
                "Ogmios tip": (reader, "/", b'{"jsonrpc": "2.0", "method": "queryNetwork/tip"}'),
                "Kupo match": (reader, f"/matches/0@{payment.id}?unspent", None),
            }
            if index % 30 == 0:
                chain = [network.sign_payment(index).cbor.hex() for _ in range(CHAIN_LENGTH)]
                requests[f"chain of {CHAIN_LENGTH}"] = (
                    writer,
                    "/v1/transactions",
                    {"transactions": chain},
                )
            for request, arguments in requests.items():
                samples[request, name].append(time_request(*arguments))
            time.sleep(0.03)
    for (request, name), times_ms in sorted(samples.items()):
        p99_ms = sorted(times_ms)[len(times_ms) * 99 // 100]
        print(f"{request}, {name}: p50 {statistics.median(times_ms):.1f} ms, p99 {p99_ms:.1f} ms")


def measure_failovers(pool: Network) -> None:
    """Print the time from each fault of the leader until a follower has admitted a payment."""
    for fault in (signal.SIGSTOP, signal.SIGKILL):
        times_ms = []
        for index in range(FAILOVER_COUNT):
            pool.sort_leader_first()
            leader, follower, _ = pool.nodes
            payment = pool.sign_payment(index)
            leader.send_signal(fault)
            try:
                times_ms.append(round(time_request(follower, "/api/v0/tx/submit", payment.cbor)))
            finally:
                leader.send_signal(signal.SIGCONT)
            if fault == signal.SIGKILL:
                leader.kill_process()
                leader.start_process()
            time.sleep(1)
        print(f"failover after {fault.name}: {sorted(times_ms)} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    binary = parser.parse_args().binary.resolve()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_network(binary, Path(directory, "single")) as single,
        run_network(binary, Path(directory, "pool"), "--gateway-pool") as pool,
    ):
        try:
            measure_requests(single, pool)
            measure_failovers(pool)
        finally:
            for node in pool.nodes:
                node.kill_process()


if __name__ == "__main__":
    main()
