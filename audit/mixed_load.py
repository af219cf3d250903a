"""Clients that send chains, conflicts, short TTLs, scripts and resubmissions to every node."""

import json
import random
import threading
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from http.client import HTTPException
from typing import Any
from urllib.request import ProxyHandler, build_opener

from clients import History
from devnet import FEE, Faucet, Node, Output, wait_until
from nacl.signing import SigningKey
from phases import CONFIRMATION_TIMEOUT_S
from wallet import SCRIPTS_BY_KIND, Transaction, Wallet

BATCH_INTERVAL_S = 0.5
CHAIN_COUNT = 200
CHAIN_LOVELACE = 10**10
SPARE_LOVELACE = 20_000_000
RECENT_TRANSACTION_COUNT = 2_000
FEED_TIMEOUT_S = 30
KNOWN_STATUSES = ("pending", "included", "confirmed", "failed")


class Trader:
    """Uses one node. `record.py` checks most of its answers afterwards."""

    def __init__(
        self, history: History, node: Node, wallet: Wallet, sent: list[Transaction]
    ) -> None:
        self.history, self.node, self.wallet = history, node, wallet
        # The transactions of all traders.
        self.sent = sent
        self.address = ""
        self.chain_outputs: deque[Output] = deque()
        # Inputs for transactions that may never land.
        self.spare_outputs: list[Output] = []
        self.queue: deque[Transaction] = deque()
        self.admission_times: deque[tuple[float, str]] = deque()
        self.overload_count = 0
        self.batch_size, self.padding_bytes, self.fee_range = 4, 0, (FEE, 2 * FEE)

    def record_transaction(self, transaction: Transaction) -> Transaction:
        spent = transaction.spent
        fields = {"id": transaction.id, "kind": transaction.kind, "ttl": transaction.ttl}
        fields["input"] = f"{spent.transaction_id}#{spent.index}"
        self.history.write_event(self.node, "signed", fields)
        if transaction.kind == "forfeiture":
            self.history.forfeiture_ids.add(transaction.id)
        self.sent.append(transaction)
        return transaction

    def submit_batch(self, batch: list[Transaction]) -> list[int]:
        request = {"transactions": [transaction.cbor.hex() for transaction in batch]}
        self.history.write_event(self.node, "submitting", [each.id for each in batch])
        code, outcomes = self.history.send_request(self.node, "/v1/transactions", request)
        codes = [each["status_code"] for each in outcomes] if code == 200 else [code] * len(batch)
        answers = [[each.id, code] for each, code in zip(batch, codes, strict=True)]
        self.history.write_event(self.node, "submitted", answers)
        self.overload_count += codes.count(425)
        return codes

    def list_statuses(self, batch: list[Transaction]) -> list[str]:
        request = {"ids": [transaction.id for transaction in batch]}
        code, reports = self.history.send_request(self.node, "/v1/transactions/status", request)
        return [each["status"] for each in reports] if code == 200 else ["unavailable"] * len(batch)

    def split_output(self, wallet: Wallet, spent: Output, payments: Any) -> list[Output]:
        """Return the outputs of `payments` once they are confirmed."""
        split = wallet.sign_transaction("split", spent, payments, fee=8 * FEE)
        self.record_transaction(split)

        def has_confirmed() -> bool:
            self.submit_batch([split])
            return self.list_statuses([split]) == ["confirmed"]

        if not wait_until(has_confirmed, CONFIRMATION_TIMEOUT_S, BATCH_INTERVAL_S):
            raise TimeoutError(f"node {self.node.index} has not confirmed {split.id}")
        return split.created[1:]

    def fund_chains(self, fund: Output) -> None:
        payments = [(self.wallet.address, CHAIN_LOVELACE)] * CHAIN_COUNT
        self.chain_outputs += self.split_output(self.wallet, fund, payments)
        path = f"/api/v0/txs/{self.chain_outputs[0].transaction_id}/utxos"
        self.address = self.node.send_request(path)[1]["outputs"][0]["address"]

    def queue_transaction(self, kind: str, spent: Output, **options: Any) -> Transaction:
        transaction = self.wallet.sign_transaction(kind, spent, **options)
        self.queue.append(self.record_transaction(transaction))
        return transaction

    def queue_batch(self, other: "Trader", current_slot: int) -> None:
        for index in range(min(self.batch_size, len(self.chain_outputs))):
            # The first payment extends the newest chain, whose last transaction is pending.
            spent = self.chain_outputs.popleft() if index else self.chain_outputs.pop()
            self.queue_transaction(
                "payment",
                spent,
                payments=[] if index else [(self.wallet.address, SPARE_LOVELACE)],
                fee=random.randrange(*self.fee_range),
                padding_bytes=self.padding_bytes,
            )
        if len(self.spare_outputs) < 10:
            return
        spent = self.spare_outputs.pop(random.randrange(len(self.spare_outputs)))
        kind = random.choice(["rival", "short_ttl", *SCRIPTS_BY_KIND])
        ttl = current_slot + random.randint(8, 160) if kind == "short_ttl" else None
        parent = self.queue_transaction(kind, spent, fee=random.randrange(FEE, 3 * FEE), ttl=ttl)
        self.queue_transaction(f"child_of_{kind}", parent.created[0])
        if kind == "rival":
            rival = self.wallet.sign_transaction(kind, spent, fee=FEE - 1)
            other.queue.append(other.record_transaction(rival))

    def submit_queue(self) -> bool:
        """Return whether every outcome is definite. The other transactions stay queued."""
        batch = [self.queue.popleft() for _ in range(len(self.queue))]
        retries = []
        for transaction, code in zip(batch, self.submit_batch(batch), strict=True):
            if code not in (200, 400, 425, 503):
                retries.append(transaction)
            elif transaction.kind == "payment" and code == 200:
                self.chain_outputs.append(transaction.created[0])
                self.spare_outputs += transaction.created[1:]
                self.admission_times.append((time.monotonic(), transaction.id))
            elif transaction.kind == "payment" and code != 400:
                self.chain_outputs.append(transaction.spent)
        self.queue += retries
        return not retries

    def resubmit_known_transactions(self) -> None:
        sample = random.choices(self.sent[-RECENT_TRANSACTION_COUNT:], k=30)
        sample += random.choices(self.sent, k=10)
        statuses = zip(sample, self.list_statuses(sample), strict=True)
        if not (known := [each for each, status in statuses if status in KNOWN_STATUSES]):
            return
        batch = random.sample(known, min(len(known), 4))
        outcomes = zip(batch, self.submit_batch(batch), self.list_statuses(batch), strict=True)
        for transaction, code, status in outcomes:
            holds = code not in (400, 425) or status not in KNOWN_STATUSES
            evidence = (self.node.index, transaction.id, transaction.kind, code, status)
            self.history.check_claim(holds, "a known transaction is not refused", evidence)

    def check_equivocators(self) -> None:
        code, metrics = self.node.send_request("/metrics")
        count = metrics.count(b"surge_equivocations_total{") if code == 200 else 0
        holds = count <= len(self.history.equivocator_indexes)
        self.history.check_claim(holds, "no honest pool equivocates", self.node.index)

    def run_until(self, stop: threading.Event, other: "Trader") -> None:
        is_queue_answered = True
        while not stop.wait(BATCH_INTERVAL_S):
            code, status = self.history.send_request(self.node, "/v1/status")
            if code != 200:
                continue
            causes = [problem["cause"] for problem in status["problems"]]
            holds = status["synced"] or bool(causes)
            self.history.check_claim(holds, "an unready node names a cause", self.node.index)
            if self.node.index not in self.history.equivocator_indexes:
                holds = not {"duplicate_producer", "state_hash_mismatch"} & set(causes)
                self.history.check_claim(holds, "no node reports a safety problem", status)
            if is_queue_answered:
                self.queue_batch(other, status["current_slot"])
            is_queue_answered = self.submit_queue()
            self.resubmit_known_transactions()
            if random.random() < 0.1:
                self.check_equivocators()
                path = f"/v1/addresses/{self.address}/utxos?pending=true&count=1000"
                self.history.send_request(random.choice([self.node, other.node]), path)

    def follow_pending_feed(self, stop: threading.Event, other: "Trader") -> None:
        url = f"http://{self.node.address}/v1/feed/pending?addresses={self.address},{other.address}"
        opener = build_opener(ProxyHandler({}))
        while not stop.wait(BATCH_INTERVAL_S):
            with suppress(OSError, HTTPException), opener.open(url, timeout=5) as stream:
                self.admission_times.clear()
                feed = PendingFeed(self)
                for line in stream:
                    if stop.is_set():
                        return
                    if line.startswith(b"data:") and line.endswith(b"\n"):
                        feed.check_event(json.loads(line.removeprefix(b"data:")))


class PendingFeed:
    """Checks the events of one connection to the pending feed."""

    def __init__(self, trader: Trader) -> None:
        self.trader = trader
        self.parent_ids: dict[str, str] = {}
        self.reported_ids: set[str] = set()

    def check_event(self, event: dict[str, Any]) -> None:
        history, node = self.trader.history, self.trader.node
        transaction_id = event.get("id", "")
        history.write_event(node, "pending_feed", event)
        evidence = (node.index, time.time(), event)
        if event["type"] == "pending":
            holds = transaction_id not in self.parent_ids.values()
            history.check_claim(holds, "the feed reports a parent before its child", evidence)
            self.parent_ids[transaction_id] = event["inputs"][0].partition("#")[0]
            self.reported_ids.add(transaction_id)
        elif event["type"] in ("included", "retraction"):
            holds = self.parent_ids.pop(transaction_id, None) is not None
            history.check_claim(holds, "the feed reports `pending` first", evidence)
        admission_times = self.trader.admission_times
        while admission_times and admission_times[0][1] in self.reported_ids:
            admission_times.popleft()
        # Compares two admissions, so that a pause of the node is not counted.
        if admission_times and admission_times[-1][1] in self.reported_ids:
            holds = admission_times[-1][0] - admission_times[0][0] < FEED_TIMEOUT_S
            claim = "the feed reports every admitted payment"
            history.check_claim(holds, claim, (node.index, admission_times[0][1]))


def get_cost_model(node: Node) -> list[int]:
    parameters = node.send_request("/api/v0/epochs/latest/parameters")[1]
    return list(parameters["cost_models_raw"]["PlutusV3"])


@contextmanager
def send_mixed_load(
    history: History, nodes: list[Node], faucet: Faucet, fund: Output
) -> Iterator[list[Trader]]:
    cost_model, stop = get_cost_model(nodes[0]), threading.Event()
    sent: list[Transaction] = []
    traders = [
        Trader(history, node, Wallet(SigningKey.generate(), cost_model), sent) for node in nodes
    ]
    payments = [(trader.wallet.address, (CHAIN_COUNT + 1) * CHAIN_LOVELACE) for trader in traders]
    funds = traders[0].split_output(Wallet(faucet.key, cost_model), fund, payments)
    with ThreadPoolExecutor(2 * len(nodes)) as executor, ExitStack() as cleanup:
        list(executor.map(Trader.fund_chains, traders, funds))
        for trader, other in zip(traders, reversed(traders), strict=True):
            for run_client in (trader.run_until, trader.follow_pending_feed):
                cleanup.callback(executor.submit(run_client, stop, other).result)
        cleanup.callback(stop.set)
        yield traders
