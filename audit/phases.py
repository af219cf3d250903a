"""The faults of processes and disks."""

import random
import resource
import shutil
import signal
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from clients import Client, History
from devnet import FEE, Faucet, Node, parse_outputs, wait_until

POOL_COUNT = 8
CONFIRMATION_DEPTH = 2
CHAINS_PER_NODE = 5
CONVERGENCE_TIMEOUT_S = 60
CONFIRMATION_TIMEOUT_S = 180


def check_convergence(history: History, nodes: list[Node]) -> None:
    def has_converged() -> bool:
        statuses = [node.send_request("/v1/status")[1] or {} for node in nodes]
        return all(
            status.get("synced") and status["tip"] == statuses[0]["tip"] for status in statuses
        )

    start_s = time.monotonic()
    history.check_claim(wait_until(has_converged, CONVERGENCE_TIMEOUT_S), "nodes converge")
    print(f"  waited {time.monotonic() - start_s:.1f} s for convergence", flush=True)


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
        check_convergence(self.history, self.nodes)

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
        submit_payment, get_status = self.history.submit_payment, self.history.get_status
        fund, node, sign_payment = self.funds.pop(), self.nodes[0], self.faucet.sign_payment
        for payment in (sign_payment(fund, fee=1), sign_payment(fund, ttl=1)):
            answers = (submit_payment(node, payment), get_status(node, payment))
            self.history.check_claim(answers == (400, "404"), "a refusal leaves no status", answers)
        submissions = [(node, sign_payment(fund, FEE + node.index)) for node in self.nodes]
        admitted = [submission for submission in submissions if submit_payment(*submission) == 200]
        expected = ["confirmed"] + ["final"] * (len(admitted) - 1)

        def list_statuses() -> list[str]:
            return sorted(get_status(*submission) for submission in admitted)

        is_decided = wait_until(lambda: list_statuses() == expected, CONFIRMATION_TIMEOUT_S)
        self.history.check_claim(
            is_decided, "one conflicting payment confirms and the rest expire", list_statuses()
        )
        with self.stop_nodes(*range(POOL_COUNT)):
            print(f"  {len(admitted)} conflicting payments were admitted")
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
                flip_bits((self.nodes[index].data_directory / "store").glob(pattern))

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


def flip_bits(paths: Iterable[Path]) -> None:
    """Flip one random bit in the used part of each file."""
    for path in filter(Path.is_file, paths):
        content = bytearray(path.read_bytes())
        if used_size := len(content.rstrip(b"\0")):
            content[random.randrange(used_size)] ^= 0x10
            path.write_bytes(content)
