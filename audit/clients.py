"""Clients that load and query each node, whether or not it calls itself synced."""

import gzip
import hashlib
import json
import random
import threading
import time
from collections import Counter
from contextlib import suppress
from http.client import HTTPException
from operator import itemgetter
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, Request, build_opener

from devnet import NO_RESPONSE, Body, Faucet, Node, Output, Payment, parse_outputs

UNAVAILABLE_CODES = (NO_RESPONSE, 425, 503)
MAX_TRANSACTION_BYTES = 16_385
MAX_EVIDENCE_LENGTH = 900
get_hashes = itemgetter("hash", "state_hash")


def format_bytes(content: bytes) -> str:
    """Return `content` in hex, or only its digest if it is longer than any transaction."""
    if len(content) > MAX_TRANSACTION_BYTES:
        return f"sha256:{hashlib.sha256(content).hexdigest()}"
    return content.hex()


class History:
    """Writes every request and answer to `path`, and counts violations by phase."""

    def __init__(self, path: Path) -> None:
        # The file stays open for the whole audit.
        self.file = gzip.open(path, "wt", compresslevel=1)  # noqa: SIM115
        self.lock = threading.Lock()
        self.phase = "start"
        self.answer_counts: Counter[int] = Counter()
        self.violation_counts: Counter[tuple[str, str]] = Counter()
        self.forfeiture_ids: set[str] = set()
        self.equivocator_indexes: set[int] = set()
        # The first report of each confirmed block and position, by any node.
        self.final_facts: dict[int | str, object] = {}

    def send_request(self, node: Node, path: str, body: Body = None) -> tuple[int, Any]:
        sent_s = time.time()
        code, answer = node.send_request(path, body)
        line = json.dumps(
            [sent_s, time.time(), node.index, path, body, code, answer], default=format_bytes
        )
        with self.lock:
            self.answer_counts[code] += 1
            print(line, file=self.file, flush=True)
        return code, answer

    def write_event(self, node: Node, name: str, content: object = None) -> None:
        """Write an entry that has `name` as its path, and `content` as its answer."""
        line = json.dumps([time.time(), time.time(), node.index, name, None, None, content])
        with self.lock:
            print(line, file=self.file, flush=True)

    def submit_payment(self, node: Node, payment: Payment) -> int:
        return self.send_request(node, "/api/v0/tx/submit", payment.cbor)[0]

    def get_status(self, node: Node, payment: Payment) -> str:
        """Return the status, `final` for a final expiry, or else the HTTP status code."""
        code, answer = self.send_request(node, f"/v1/transactions/{payment.id}")
        if code != 200:
            return str(code)
        status = str(answer["status"])
        return "final" if status == "expired" and answer["final"] else status

    def check_final_fact(self, key: int | str, value: object) -> None:
        first = self.final_facts.setdefault(key, value)
        self.check_claim(first == value, "confirmed data never changes", (first, value))

    def check_claim(self, holds: bool, claim: str, evidence: object = "") -> None:
        if not holds:
            with self.lock:
                self.violation_counts[self.phase, claim] += 1
                if self.violation_counts[self.phase, claim] == 1:
                    print(f"  BROKEN: {claim}: {str(evidence)[:MAX_EVIDENCE_LENGTH]}", flush=True)


class Client:
    """Sends chains of payments to one node, and holds the node to its earlier answers."""

    def __init__(self, history: History, node: Node, faucet: Faucet, funds: list[Output]) -> None:
        self.history, self.node, self.faucet, self.funds = history, node, faucet, funds
        self.admitted: list[Payment] = []
        self.confirmed_count = 0
        self.confirmed_height = 0
        # The admissions from this index on were lost with the disk, and are sent again.
        self.stored_count = 0
        self.lock = threading.Lock()

    def run_until(self, stop: threading.Event) -> None:
        while not stop.wait(0.05):
            with self.lock:
                self.check_admissions()
                self.check_confirmed_data()
                self.submit_payment()

    def forget_admissions(self) -> None:
        with self.lock:
            self.stored_count = self.confirmed_count
        self.history.write_event(self.node, "disk_loss")

    def expect_success(self, claim: str, path: str, body: Body = None) -> Any:
        """Return the body of a 200. Every other definite answer breaks `claim`."""
        code, answer = self.history.send_request(self.node, path, body)
        evidence = (self.node.index, path, code, answer)
        is_pruned = code == 410 and self.node.is_pruned and path.endswith("/cbor")
        holds = code == 200 or code in UNAVAILABLE_CODES or is_pruned
        self.history.check_claim(holds, claim, evidence)
        return answer if code == 200 else None

    def submit_payment(self) -> None:
        parent_index = self.stored_count - len(self.funds)
        is_first = parent_index < 0
        spent = self.funds[self.stored_count] if is_first else self.admitted[parent_index].created
        payment = self.faucet.sign_payment(spent)
        if self.expect_success("a valid payment is admitted", "/api/v0/tx/submit", payment.cbor):
            self.admitted[self.stored_count : self.stored_count + 1] = [payment]
            self.stored_count += 1

    def is_confirmed(self, claim: str, payment: Payment) -> bool | None:
        """Return `None` if the node gives no status."""
        status = self.expect_success(claim, f"/v1/transactions/{payment.id}")
        if status is None:
            return None
        evidence = (self.node.index, status)
        self.history.check_claim(status["status"] != "failed", "a payment never fails", evidence)
        self.history.check_claim(not status.get("final"), "a valid payment lands", evidence)
        if status["status"] == "confirmed":
            self.history.check_final_fact(payment.id, (status["block_hash"], status["index"]))
        return bool(status["status"] == "confirmed")

    def check_pending_outputs(self, payment: Payment) -> None:
        claim, spent = "a pending spend removes its output", payment.spent
        utxos = self.expect_success(claim, self.faucet.pending_outputs_path) or []
        references = map(itemgetter("transaction_id", "index"), utxos)
        holds = (spent.transaction_id, spent.index) not in references
        self.history.check_claim(holds, claim, (self.node.index, time.time(), payment.id, spent))

    def check_admissions(self) -> None:
        claim = "an admitted payment has a status"
        pending = self.admitted[self.confirmed_count : self.stored_count]
        for payment in pending[-1:]:
            self.is_confirmed(claim, payment)
            self.check_pending_outputs(payment)
        for payment in pending[:10]:
            if not self.is_confirmed(claim, payment):
                break
            self.confirmed_count += 1

    def check_confirmed_data(self) -> None:
        check_claim, index = self.history.check_claim, self.node.index
        status = self.expect_success("the node has a status", "/v1/status")
        if status:
            height = status["confirmed"]["height"]
            self.history.check_final_fact(height, get_hashes(status["confirmed"]))
            has_regressed = status["synced"] and height < self.confirmed_height
            evidence = f"node {index} went from {self.confirmed_height} to {height}"
            check_claim(not has_regressed, "a synced node keeps its confirmed height", evidence)
            self.confirmed_height = max(self.confirmed_height, height)
        block_path = f"/v1/blocks/{random.randint(0, self.confirmed_height)}/transactions"
        self.expect_success("a confirmed block is served", block_path)
        if self.confirmed_count == 0:
            return
        newest_index = self.confirmed_count - 1
        payment = self.admitted[random.choice([newest_index, random.randint(0, newest_index)])]
        claim = "a confirmed payment stays confirmed"
        check_claim(self.is_confirmed(claim, payment) is not False, claim, (index, payment.id))
        claim = "a confirmed payment is served unchanged"
        if answer := self.expect_success(claim, f"/api/v0/txs/{payment.id}/cbor"):
            check_claim(answer["cbor"] == payment.cbor.hex(), claim, (index, payment.id))
        self.expect_success("a known payment answers 200", "/api/v0/tx/submit", payment.cbor)
        claim = "a confirmed spend removes its output"
        utxos = self.expect_success(claim, self.faucet.outputs_path)
        check_claim(payment.spent not in parse_outputs(utxos or []), claim, (index, payment.spent))


def follow_events(history: History, nodes: list[Node], stop: threading.Event) -> None:
    """Follow one event stream, and resume it on a random node whenever it is idle for 1 s."""
    chain: list[str] = []
    headers: dict[str, str] = {}
    confirmed_height = 0
    opener = build_opener(ProxyHandler({}))
    while not stop.wait(0.05):
        node = random.choice(nodes)
        url = f"http://{node.address}/v1/events?from_height=1"
        fields: dict[str, str] = {}
        with (
            suppress(OSError, HTTPException),
            opener.open(Request(url, headers=headers), timeout=1) as stream,
        ):
            for line in stream:
                name, _, value = line.decode().partition(":")
                fields[name] = value.strip()
                if line != b"\n" or "data" not in fields:
                    continue
                event = json.loads(fields.pop("data"))
                history.write_event(node, "event", event)
                if event["type"] == "sync":
                    continue
                headers["Last-Event-ID"] = fields["id"]
                height = event["height"]
                if event["type"] == "block":
                    holds = height == len(chain) + 1 and chain[-1:] in ([], [event["parent_hash"]])
                    chain.append(event["hash"])
                    failed_ids = set(event.get("failed_transactions") or [])
                    has_failure = bool(failed_ids - history.forfeiture_ids)
                    history.check_claim(not has_failure, "a payment never fails", (url, event))
                elif event["type"] == "rollback":
                    holds = confirmed_height <= height < len(chain)
                    del chain[height:]
                else:
                    holds = height == confirmed_height + 1 and chain[height - 1] == event["hash"]
                    confirmed_height = height
                    history.check_final_fact(height, get_hashes(event))
                history.check_claim(holds, "events resume on any node", (url, event))
    print(f"Blocks confirmed on the event stream: {confirmed_height}")
