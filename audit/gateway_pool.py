"""Sends each request to a random member of a gateway pool while members fail, and checks that
the pool answers as one node that never loses its disk. See docs/gateway-pool.md."""

import argparse
import json
import random
import shutil
import signal
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from clients import History
from devnet import FEE, Body, Node, Output, parse_outputs, wait_until
from mixed_load import KNOWN_STATUSES, Trader, send_mixed_load
from observers import observe_wallets
from phases import CONVERGENCE_TIMEOUT_S
from record import MAX_ABSENCE_AGE_S, Record
from run import report_violations, start_devnet
from wallet import Transaction
from wallet_record import WalletRecord

TRADER_COUNT = 4
# The traders then exceed the ranking blocks, and need endorser blocks.
BATCH_SIZE, PADDING_BYTES = 12, 1_024
RETRY_INTERVAL_S = 0.05
FAULT_DURATIONS_S = (0.2, 1, 3, 8, 20)


class Balancer(Node):
    """Has no process. Its clients see one node with index 0."""

    def __init__(self, history: History, members: list[Node]) -> None:
        self.history, self.members = history, members
        self.index, self.is_pruned = 0, False
        self.binary, self.config_file = members[0].binary, members[0].config_file

    @property
    def address(self) -> str:  # type: ignore[override]
        return random.choice(self.members).address

    def get_response(self, path: str, body: Body = None) -> tuple[int, Any, dict[str, str]]:
        member = random.choice(self.members)
        response = member.get_response(path, body)
        self.history.write_event(member, "routed", [path, response[0]])
        return response


class Payer:
    """Spends each payment's change at once, and races rivals of equal fee at two members."""

    def __init__(self, trader: Trader, stop: threading.Event) -> None:
        self.trader, self.stop, self.check_claim = trader, stop, trader.history.check_claim
        self.payment_count = 0

    def sign_payment(self, spent: Output, fee: int) -> Transaction:
        payment = self.trader.wallet.sign_transaction("payment", spent, fee=fee, padding_bytes=64)
        return self.trader.record_transaction(payment)

    def submit_payment(self, payment: Transaction) -> int:
        """Repeat the submission until it gets 200 or 400."""
        while (code := self.trader.submit_batch([payment])[0]) not in (200, 400):
            time.sleep(RETRY_INTERVAL_S)
        return code

    def check_reads(self, payment: Transaction) -> None:
        trader, evidence = self.trader, (time.time(), payment.id)
        status = trader.list_statuses([payment])[0]
        holds = status in (*KNOWN_STATUSES, "unavailable")
        self.check_claim(holds, "any member reports an admitted payment", (evidence, status))
        path = f"/v1/addresses/{trader.address}/utxos?pending=true&count=1000"
        code, outputs = trader.node.send_request(path)
        if code == 200:
            references = {(each["transaction_id"], each["index"]) for each in outputs}
            spent = (payment.spent.transaction_id, payment.spent.index)
            holds = (payment.id, 0) in references and spent not in references
            self.check_claim(holds, "any member lists a payment's change", evidence)

    def run_chain(self, spent: Output) -> None:
        with ThreadPoolExecutor(2) as executor:
            while not self.stop.wait(RETRY_INTERVAL_S):
                rivals = [self.sign_payment(spent, FEE) for _ in range(random.choice([1, 1, 2]))]
                codes = list(executor.map(self.submit_payment, rivals))
                evidence = (time.time(), [each.id for each in rivals], codes)
                self.check_claim(codes.count(200) == 1, "the pool admits one rival", evidence)
                if codes.count(200) != 1:
                    return
                payment = rivals[codes.index(200)]
                self.check_reads(payment)
                spent, self.payment_count = payment.created[0], self.payment_count + 1


class PoolFaults:
    """Each method named `inject_FAULT` keeps a fault active during its `with` block."""

    def __init__(self, history: History, members: list[Node], entries: list[Any]) -> None:
        self.history, self.members = history, members
        self.pool_addresses = [entry["gateway_pool_address"] for entry in entries]

    def select_member(self) -> Node:
        """Return the leader in at least half of the cases."""
        leaders = [
            member
            for member in self.members
            if b"\nsurge_gateway_pool_leader 1" in (member.send_request("/metrics")[1] or b"")
        ]
        return random.choice(random.choice([leaders or self.members, self.members]))

    @contextmanager
    def cut_links(self, member: Node, addresses: list[str]) -> Iterator[None]:
        partition_file = member.config_file.with_name("partition.json")
        partition_file.write_text(json.dumps(addresses))
        yield
        partition_file.write_text("[]")

    @contextmanager
    def inject_kill(self, member: Node) -> Iterator[None]:
        member.kill_process()
        yield
        member.start_process()

    @contextmanager
    def inject_kill_of_all(self, _member: Node) -> Iterator[None]:
        with ExitStack() as faults:
            for member in self.members:
                faults.enter_context(self.inject_kill(member))
        yield

    @contextmanager
    def inject_pause(self, member: Node) -> Iterator[None]:
        member.send_signal(signal.SIGSTOP)
        yield
        member.send_signal(signal.SIGCONT)

    @contextmanager
    def inject_partition(self, member: Node) -> Iterator[None]:
        """Cut the links to the pool, to the peers, to both, or to one member."""
        peer_addresses = [peer.peer_address for peer in self.members]
        choices = [self.pool_addresses, peer_addresses, self.pool_addresses + peer_addresses]
        choices.append([random.choice(self.pool_addresses)])
        with self.cut_links(member, random.choice(choices)):
            yield

    @contextmanager
    def inject_empty_disk(self, member: Node) -> Iterator[None]:
        with self.inject_kill(member):
            shutil.rmtree(member.data_directory)
            yield
        self.wait_for_members()

    @contextmanager
    def inject_old_disk(self, member: Node) -> Iterator[None]:
        backup = member.data_directory.with_name("backup")
        with self.inject_kill(member):
            # After an empty disk, the member may have been killed before it created the directory.
            member.data_directory.mkdir(exist_ok=True)
            shutil.copytree(member.data_directory, backup)
        self.wait_for_members()
        yield
        with self.inject_kill(member):
            shutil.rmtree(member.data_directory)
            backup.rename(member.data_directory)
        self.wait_for_members()

    def wait_for_members(self) -> None:
        def list_unready_members() -> list[int]:
            return [each.index for each in self.members if each.send_request("/ready")[0] != 200]

        holds = wait_until(lambda: not list_unready_members(), CONVERGENCE_TIMEOUT_S)
        self.history.check_claim(holds, "members converge", (time.time(), list_unready_members()))

    def run_until(self, deadline: float) -> None:
        faults = [getattr(self, name) for name in dir(self) if name.startswith("inject_")]
        faults += [self.inject_kill, self.inject_pause, *[self.inject_partition] * 3]
        while time.monotonic() < deadline:
            inject_fault, member = random.choice(faults), self.select_member()
            duration_s = random.choice(FAULT_DURATIONS_S)
            print(f"  {time.time():.1f} {inject_fault.__name__} {member.index} for {duration_s} s")
            with inject_fault(member):
                time.sleep(duration_s)
            time.sleep(random.choice([0, 0.5, 3, 8]))
        self.wait_for_members()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the surge executable")
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("--member-count", type=int, default=3)
    parser.add_argument("--duration-s", type=float, default=300)
    parser.add_argument("--first-port", type=int, default=27_000)
    arguments = parser.parse_args()
    directory = arguments.output_directory
    directory.mkdir()
    history, stop = History(directory / "history.jsonl.gz"), threading.Event()
    options = ["--gateway-pool", "--min-gap-slots=8", "--confirmation-depth=4"]
    options += ["--link-mbit-s=10", f"--first-port={arguments.first_port}"]
    binary, devnet_directory = arguments.binary.resolve(), directory / "devnet"
    devnet = start_devnet(binary, devnet_directory, options, arguments.member_count)
    with history.file, devnet as (members, faucet):
        entries = json.loads((devnet_directory / "devnet.json").read_text())["nodes"]
        faults, balancer = PoolFaults(history, members, entries), Balancer(history, members)
        faults.wait_for_members()
        fund = parse_outputs(balancer.send_request(faucet.outputs_path)[1])[0]
        with ExitStack() as cleanup:
            load = send_mixed_load(history, [balancer] * TRADER_COUNT, faucet, fund)
            traders = cleanup.enter_context(load)
            cleanup.enter_context(observe_wallets(history, members, traders))
            executor = cleanup.enter_context(ThreadPoolExecutor(TRADER_COUNT))
            for trader in traders:
                trader.batch_size, trader.padding_bytes = BATCH_SIZE, PADDING_BYTES
            payers = [Payer(trader, stop) for trader in traders]
            for payer in payers:
                spent = payer.trader.chain_outputs.popleft()
                cleanup.callback(executor.submit(payer.run_chain, spent).result)
            cleanup.callback(stop.set)
            history.phase = "faults"
            faults.run_until(time.monotonic() + arguments.duration_s)
        print(f"Chained payments: {[payer.payment_count for payer in payers]}")
        record = Record(history, [balancer], directory)
        # Each member derives finality from its own chain.
        record.max_finality_skew_s = MAX_ABSENCE_AGE_S
        record.check_promises()
        WalletRecord(record).check_observations()
        for member in members:
            balancer.members = [member]
            record.check_drain(balancer)
    return report_violations(history)


if __name__ == "__main__":
    sys.exit(main())
