"""Injects faults into a new devnet under load, and checks every answer. See docs/checker.md."""

import argparse
import json
import random
import resource
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from clients import Client, History, follow_events
from devnet import FEE, Faucet, Node, Payment, parse_outputs, wait_until

POOL_COUNT = 8
CHAINS_PER_NODE = 5
CONVERGENCE_TIMEOUT_S = 60
CONFIRMATION_TIMEOUT_S = 180


class Audit:
    """Each method named `run_PHASE` is one phase."""

    def __init__(self, history: History, nodes: list[Node], faucet: Faucet) -> None:
        self.history, self.nodes, self.faucet = history, nodes, faucet
        self.check_convergence()
        self.funds = parse_outputs(nodes[0].send_request(faucet.outputs_path)[1])
        self.clients = [
            Client(history, node, faucet, [self.funds.pop() for _ in range(CHAINS_PER_NODE)])
            for node in nodes
        ]

    def check_convergence(self) -> None:
        def has_converged() -> bool:
            statuses = [node.send_request("/v1/status")[1] or {} for node in self.nodes]
            return all(
                status.get("synced") and status["tip"] == statuses[0]["tip"] for status in statuses
            )

        start_s = time.monotonic()
        self.history.check_claim(wait_until(has_converged, CONVERGENCE_TIMEOUT_S), "nodes converge")
        print(f"  waited {time.monotonic() - start_s:.1f} s for convergence", flush=True)

    def check_confirmation(self) -> None:
        counts = {client: len(client.admitted) for client in self.clients}

        def list_waiting_nodes() -> list[int]:
            return [
                client.node.index
                for client, count in counts.items()
                if client.confirmed_count <= count
            ]

        has_confirmed = wait_until(lambda: not list_waiting_nodes(), CONFIRMATION_TIMEOUT_S)
        self.history.check_claim(has_confirmed, "all payments confirm", list_waiting_nodes())

    @contextmanager
    def stop_nodes(self, *indexes: int) -> Iterator[None]:
        for index in indexes:
            self.nodes[index].send_signal(signal.SIGSTOP)
        for index in indexes:
            self.nodes[index].kill_process()
        yield
        for index in indexes:
            self.nodes[index].start_process()

    @contextmanager
    def pause_nodes(self, *indexes: int) -> Iterator[None]:
        for index in indexes:
            self.nodes[index].send_signal(signal.SIGSTOP)
        yield
        for index in indexes:
            self.nodes[index].send_signal(signal.SIGCONT)

    def wipe_disks(self, *indexes: int) -> None:
        with self.stop_nodes(*indexes):
            for index in indexes:
                shutil.rmtree(self.nodes[index].data_directory)
                self.clients[index].forget_admissions()

    def back_up_disks(self, *indexes: int) -> None:
        """Copy the disks, and wait until the copies lack confirmed payments."""
        with self.stop_nodes(*indexes):
            for index in indexes:
                directory = self.nodes[index].data_directory
                shutil.copytree(directory, directory.with_name("backup"))
        self.check_confirmation()

    def restore_disks(self, *indexes: int) -> None:
        with self.stop_nodes(*indexes):
            for index in indexes:
                directory = self.nodes[index].data_directory
                shutil.rmtree(directory)
                directory.with_name("backup").rename(directory)
                self.clients[index].forget_admissions()

    def run_conflict(self) -> None:
        def submit_payment(node: Node, payment: Payment) -> int:
            return self.history.send_request(node, "/api/v0/tx/submit", payment.cbor)[0]

        def get_status(node: Node, payment: Payment) -> str:
            code, answer = self.history.send_request(node, f"/v1/transactions/{payment.id}")
            return str(
                code if code != 200 else "final" if answer.get("final") else answer["status"]
            )

        fund, node, sign_payment = self.funds.pop(), self.nodes[0], self.faucet.sign_payment
        for payment in (sign_payment(fund, fee=1), sign_payment(fund, ttl=1)):
            answers = (submit_payment(node, payment), get_status(node, payment))
            self.history.check_claim(answers == (400, "404"), "a refusal leaves no status", answers)
        rivals = [(node, sign_payment(fund, FEE + node.index)) for node in self.nodes]
        admitted = [rival for rival in rivals if submit_payment(*rival) == 200]
        expected = ["confirmed"] + ["final"] * (len(admitted) - 1)

        def list_statuses() -> list[str]:
            return sorted(get_status(*rival) for rival in admitted)

        is_decided = wait_until(lambda: list_statuses() == expected, CONFIRMATION_TIMEOUT_S)
        self.history.check_claim(
            is_decided, "one rival confirms and the rest expire", list_statuses()
        )
        with self.stop_nodes(*range(POOL_COUNT)):
            print(f"  {len(admitted)} rivals were admitted")
        self.check_convergence()
        statuses = list_statuses()
        self.history.check_claim(statuses == expected, "final statuses survive a restart", statuses)

    def run_crash_loop(self) -> None:
        for _ in range(25):
            with self.stop_nodes(*random.sample(range(POOL_COUNT), random.randint(1, POOL_COUNT))):
                time.sleep(0.1)
            time.sleep(random.choice([0.05, 0.3, 2, 5]))

    def run_pause(self) -> None:
        claim, source = "a node that is catching up never answers 404", self.clients[1]
        with ThreadPoolExecutor() as executor, self.pause_nodes(0, 5):
            time.sleep(70)
            path = f"/v1/transactions/{source.admitted[source.confirmed_count - 1].id}"
            # These requests wait in the sockets, so they are the first that the nodes handle.
            for client in [self.clients[0], self.clients[5]] * 3:
                executor.submit(client.expect_success, claim, path)
            time.sleep(0.5)

    def run_empty_disk(self) -> None:
        self.wipe_disks(0, 6)

    def run_old_disk(self) -> None:
        self.back_up_disks(4)
        self.restore_disks(4)

    def run_corrupt_disk(self) -> None:
        patterns = {1: "utxo", 3: "**/*.jnl", 5: "**/tables/[0-9]*", 7: "**/*"}
        with self.stop_nodes(*patterns):
            for index, pattern in patterns.items():
                paths = (self.nodes[index].data_directory / "store").glob(pattern)
                for path in filter(Path.is_file, paths):
                    content = bytearray(path.read_bytes())
                    if used_size := len(content.rstrip(b"\0")):
                        content[random.randrange(used_size)] ^= 0x10
                        path.write_bytes(content)

    def run_write_failure(self) -> None:
        node, unlimited = self.nodes[2], resource.RLIM_INFINITY
        with self.stop_nodes(node.index):
            pass
        self.check_convergence()
        resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (0, unlimited))
        time.sleep(20)
        self.history.check_claim(not node.has_exited(), "a node outlives failed writes")
        if node.has_exited():
            node.start_process()
        resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (unlimited, unlimited))

    def run_isolated_empty_disk(self) -> None:
        with self.pause_nodes(*range(1, POOL_COUNT)):
            self.wipe_disks(0)
            time.sleep(40)

    def run_isolated_empty_pair(self) -> None:
        with self.pause_nodes(*range(2, POOL_COUNT)):
            self.wipe_disks(0, 1)
            time.sleep(40)

    def run_isolated_old_pair(self) -> None:
        self.back_up_disks(0, 1)
        with self.pause_nodes(*range(2, POOL_COUNT)):
            self.restore_disks(0, 1)
            time.sleep(40)


PHASES = [name.removeprefix("run_") for name in vars(Audit) if name.startswith("run_")]


def run_phases(binary: Path, directory: Path, phases: list[str]) -> History:
    directory.mkdir()
    history, stop = History(directory / "history.jsonl"), threading.Event()
    directory /= "devnet"
    with ExitStack() as cleanup:
        log = cleanup.enter_context(directory.with_suffix(".log").open("w"))
        options = ["--nodes", str(POOL_COUNT), "--confirmation-depth", "2", "--rtt-ms", "50"]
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
        audit = Audit(history, nodes, Faucet(directory, manifest["faucet"]))
        executor = cleanup.enter_context(ThreadPoolExecutor(POOL_COUNT + 1))
        cleanup.callback(executor.submit(follow_events, history, nodes, stop).result)
        for client in audit.clients:
            cleanup.callback(executor.submit(client.run_until, stop).result)
        cleanup.callback(stop.set)
        audit.check_confirmation()
        for phase in phases:
            history.phase = phase
            print(f"Phase {phase}", flush=True)
            getattr(audit, f"run_{phase}")()
            audit.check_convergence()
            audit.check_confirmation()
        print(f"Confirmed payments: {sum(client.confirmed_count for client in audit.clients)}")
    return history


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the surge executable")
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=PHASES)
    arguments = parser.parse_args()
    history = run_phases(arguments.binary.resolve(), arguments.output_directory, arguments.phases)
    print(f"Answers by status code: {dict(history.answer_counts)}")
    for (phase, claim), count in history.violation_counts.items():
        print(f"FAILED in {phase}, {count} times: {claim}")
    return int(bool(history.violation_counts))


if __name__ == "__main__":
    sys.exit(main())
