"""Indexers and wallets that read the traders' addresses through Ogmios, Kupo, Blockfrost and feeds.

They only record. `wallet_record.py` compares each observation with a model of the ledger.
"""

import json
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from http.client import HTTPException
from typing import Any
from urllib.request import ProxyHandler, Request, build_opener

from clients import UNAVAILABLE_CODES, History
from devnet import Body, Node
from mixed_load import KNOWN_STATUSES, RECENT_TRANSACTION_COUNT, Trader
from proofs import verify_proof
from websockets.exceptions import WebSocketException
from websockets.sync.client import ClientConnection, connect

PROBE_INTERVAL_S = 0.5
RECONNECT_INTERVAL_S = 0.3
# A client that moves between nodes stays at one for at most this long.
MAX_SESSION_S = 6
INTERSECTION_POINT_COUNT = 200
PAGE_SIZE = 60
SUBSCRIPTION_CHANGE_PROBABILITY = 0.05
SUBSCRIBER_COUNT = 2
UNAVAILABLE_ERROR_CODE = -32000
EXPIRED_STATE_ERROR_CODES = (2000, 2003)


class OgmiosError(Exception):
    """Its argument is the `error` of a JSON-RPC response."""


def create_call(method: str, **parameters: object) -> dict[str, Any]:
    return {"jsonrpc": "2.0", "method": method, "params": parameters}


def call_method(socket: ClientConnection, method: str, **parameters: object) -> Any:
    socket.send(json.dumps(create_call(method, **parameters)))
    response = json.loads(socket.recv(timeout=MAX_SESSION_S))
    if "error" in response:
        raise OgmiosError(response["error"])
    return response["result"]


@contextmanager
def report_errors(history: History, node: Node, *allowed_codes: int) -> Iterator[None]:
    """Ignore a lost connection, an unavailable node and the Ogmios errors in `allowed_codes`."""
    try:
        with suppress(OSError, WebSocketException):
            yield
    except OgmiosError as exception:
        error = exception.args[0]
        is_unavailable = error["code"] == UNAVAILABLE_ERROR_CODE and (
            error["data"]["statusCode"] in (*UNAVAILABLE_CODES, *[410] * node.is_pruned)
        )
        holds = is_unavailable or error["code"] in allowed_codes
        history.check_claim(holds, "Ogmios answers a valid request", (node.index, error))


def open_socket(node: Node, path: str = "/") -> ClientConnection:
    return connect(f"ws://{node.address}{path}", proxy=None, max_size=None, close_timeout=0.1)


def format_reference(entry: dict[str, Any]) -> str:
    return f"{entry['transaction']['id']}#{entry['index']}"


def summarize_transaction(transaction: dict[str, Any]) -> dict[str, Any]:
    """Return the effect of an Ogmios transaction. No trader's forfeiture returns collateral."""
    is_valid = transaction["spends"] == "inputs"
    outputs = transaction["outputs"] if is_valid else []
    return {
        "id": transaction["id"],
        "is_valid": is_valid,
        "inputs": [format_reference(each) for each in transaction[transaction["spends"]]],
        "outputs": [[each["address"], each["value"]["ada"]["lovelace"]] for each in outputs],
    }


def follow_chain(history: History, nodes: list[Node], stop: threading.Event) -> None:
    """Follow Ogmios's chain synchronization, and resume it on a random one of `nodes`."""
    points: list[dict[str, Any]] = []
    while not stop.wait(RECONNECT_INTERVAL_S):
        node, deadline = random.choice(nodes), time.monotonic() + MAX_SESSION_S
        with report_errors(history, node), open_socket(node) as socket:
            offered = [*reversed(points[-INTERSECTION_POINT_COUNT:]), "origin"]
            call_method(socket, "findIntersection", points=offered)
            while not stop.is_set() and (len(nodes) == 1 or time.monotonic() < deadline):
                step = call_method(socket, "nextBlock")
                if step["direction"] == "backward":
                    holds = step["point"] in ("origin", *points)
                    height = points.index(step["point"]) + 1 if step["point"] in points else 0
                    if undone := [point["id"] for point in points[height:]]:
                        history.write_event(node, "ogmios_rollback", undone)
                    del points[height:]
                else:
                    block = step["block"]
                    parent_hash = points[-1]["id"] if points else "genesis"
                    holds = (block["ancestor"], block["height"]) == (parent_hash, len(points) + 1)
                    points.append({"slot": block["slot"], "id": block["id"]})
                    content = {name: block[name] for name in ("id", "ancestor", "height", "slot")}
                    content["transactions"] = list(
                        map(summarize_transaction, block["transactions"])
                    )
                    history.write_event(node, "ogmios_block", content)
                history.check_claim(holds, "an Ogmios follower gets one chain", (node.index, step))


def follow_feed(
    history: History, nodes: list[Node], address: str, is_confirmed: bool, stop: threading.Event
) -> None:
    """Follow the feed of `address`, and resume it on a random node."""
    name = "confirmed_feed" if is_confirmed else "feed"
    query = f"addresses={address}&from_height=1&confirmed={json.dumps(is_confirmed)}"
    headers: dict[str, str] = {}
    opener = build_opener(ProxyHandler({}))
    while not stop.wait(RECONNECT_INTERVAL_S):
        node, deadline = random.choice(nodes), time.monotonic() + MAX_SESSION_S
        request = Request(f"http://{node.address}/v1/feed?{query}", headers=headers)
        fields: dict[str, str] = {}
        with suppress(OSError, HTTPException), opener.open(request, timeout=2) as stream:
            for line in stream:
                field, _, value = line.decode().partition(":")
                fields[field] = value.strip()
                if line != b"\n":
                    continue
                if "id" in fields:
                    headers["Last-Event-ID"] = fields["id"]
                if "data" in fields:
                    event = json.loads(fields.pop("data"))
                    history.write_event(node, name, event | {"address": address})
                if time.monotonic() > deadline:
                    break


def follow_subscription(
    history: History, nodes: list[Node], addresses: list[str], stop: threading.Event
) -> None:
    """Keep the first address, add and remove the second, and resume on a random node."""
    subscribed, resumption = addresses[:1], dict[str, str]()
    while not stop.wait(RECONNECT_INTERVAL_S):
        node, deadline = random.choice(nodes), time.monotonic() + MAX_SESSION_S
        with report_errors(history, node), open_socket(node, "/v1/subscriptions") as socket:
            socket.send(json.dumps({"type": "subscribe", "addresses": subscribed} | resumption))
            # The addresses after the reply to the outstanding request.
            requested: list[str] | None = subscribed
            while time.monotonic() < deadline:
                message = json.loads(socket.recv(timeout=MAX_SESSION_S))
                if message["type"] == "error":
                    holds = message["status_code"] in (*UNAVAILABLE_CODES, *[410] * node.is_pruned)
                    history.check_claim(holds, "a subscription resumes", (node.index, message))
                    break
                if requested and message["type"] in ("subscribed", "unsubscribed"):
                    subscribed, requested = requested, None
                if "position" in message:
                    resumption["position"] = message["position"]
                ids = [each["id"] for each in message.pop("transactions", [])]
                content = message | {"ids": ids, "addresses": subscribed}
                history.write_event(node, "subscription", content)
                if not requested and random.random() < SUBSCRIPTION_CHANGE_PROBABILITY:
                    is_addition = subscribed != addresses
                    requested = addresses if is_addition else addresses[:1]
                    request = {"type": "subscribe" if is_addition else "unsubscribe"}
                    socket.send(json.dumps(request | {"addresses": addresses[1:]}))


class Observer:
    """Queries one node. Each method named `probe_VIEW` records one observation of an address."""

    def __init__(self, history: History, trader: Trader, traders: list[Trader]) -> None:
        self.history, self.trader, self.traders = history, trader, traders
        self.node, self.address, self.sent_s = trader.node, trader.address, 0.0

    def run_until(self, stop: threading.Event) -> None:
        probes = [getattr(self, name) for name in dir(self) if name.startswith("probe_")]
        while not stop.wait(PROBE_INTERVAL_S):
            self.address, self.sent_s = random.choice(self.traders).address, time.time()
            with report_errors(self.history, self.node, *EXPIRED_STATE_ERROR_CODES):
                random.choice(probes)()

    def record_view(self, view: str, value: object, **point: object) -> None:
        """`point` has the `hash` or the `slot` of the block, if the answer names it."""
        content = {"view": view, "address": self.address, "sent_s": self.sent_s, "value": value}
        self.history.write_event(self.node, "observation", content | point)

    def get_answer(
        self, path: str, body: Body = None, node: Node | None = None
    ) -> tuple[Any, dict[str, str]]:
        """Return the body and the headers of a 200, and raise `OSError` after any other answer."""
        node = node or self.node
        code, answer, headers = node.get_response(path, body)
        if code != 200:
            is_gone = code == 410 and (node.is_pruned or "block=" in path)
            # Another node may be on another fork, or be about to receive the block.
            is_absent = code == 404 and "block=" in path
            holds = code in UNAVAILABLE_CODES or is_gone or is_absent
            self.history.check_claim(holds, "a wallet's query succeeds", (node.index, path, answer))
            raise OSError(f"{path} answered {code}")
        return answer, headers

    def probe_pinned_pages(self) -> None:
        """Read each page after the first from a random node."""
        path = f"/v1/addresses/{self.address}/utxos?count={PAGE_SIZE}"
        outputs, headers = self.get_answer(path)
        block_hash = headers["surge-block"]
        while outputs and len(outputs) % PAGE_SIZE == 0:
            query = f"&block={block_hash}&page={len(outputs) // PAGE_SIZE + 1}"
            page = self.get_answer(path + query, node=random.choice(self.traders).node)[0]
            if not page:
                break
            outputs += page
        value = [
            [f"{each['transaction_id']}#{each['index']}", each["lovelace"]] for each in outputs
        ]
        self.record_view("outputs", value, hash=block_hash)

    def probe_kupo_matches(self) -> None:
        matches, headers = self.get_answer(f"/matches/{self.address}?unspent&order=oldest_first")
        value = [
            [
                f"{each['transaction_id']}#{each['output_index']}",
                each["value"]["coins"],
                each["created_at"]["header_hash"],
                each["transaction_index"],
            ]
            for each in matches
        ]
        self.record_view("matches", value, slot=int(headers["x-most-recent-checkpoint"]))

    def probe_kupo_transaction(self) -> None:
        transaction_id = random.choice(self.trader.sent).id
        matches, headers = self.get_answer(f"/matches/*@{transaction_id}?order=oldest_first")
        value = [[each["output_index"], each["spent_at"]] for each in matches]
        value = [[index, spend and spend["transaction_id"]] for index, spend in value]
        slot = int(headers["x-most-recent-checkpoint"])
        self.record_view("spenders", value, slot=slot, transaction_id=transaction_id)

    def probe_ogmios_state(self) -> None:
        with open_socket(self.node) as socket:
            tip = call_method(socket, "queryNetwork/tip")
            call_method(socket, "acquireLedgerState", point=tip)
            # The tip should move away from the acquired block.
            time.sleep(random.choice([0, 0, 2]))
            outputs = call_method(socket, "queryLedgerState/utxo", addresses=[self.address])
        value = [[format_reference(each), each["value"]["ada"]["lovelace"]] for each in outputs]
        self.record_view("output_set", sorted(value), hash=tip["id"])

    def probe_ogmios_mempool(self) -> None:
        with open_socket(self.node) as socket:
            slot, ids = call_method(socket, "acquireMempool")["slot"], list[str]()
            while len(ids) < PAGE_SIZE and (
                transaction := call_method(socket, "nextTransaction")["transaction"]
            ):
                ids.append(transaction["id"])
        self.record_view("mempool", ids, slot=slot)

    def probe_balance(self) -> None:
        amounts = self.get_answer(f"/api/v0/addresses/{self.address}")[0]["amount"]
        self.record_view("balance", int(amounts[0]["quantity"]) if amounts else 0)

    def probe_history(self) -> None:
        path = f"/api/v0/addresses/{self.address}/transactions?order=desc&count={PAGE_SIZE}"
        rows = self.get_answer(path)[0]
        value = [[each["tx_hash"], each["block_height"], each["tx_index"]] for each in rows]
        self.record_view("history", value)

    def probe_proof(self) -> None:
        transaction_id = random.choice(self.trader.sent[-RECENT_TRANSACTION_COUNT:]).id
        code, proof = self.node.send_request(
            f"/v1/transactions/{transaction_id}/proof?snapshot_index=0"
        )
        holds = code in (200, 404, *UNAVAILABLE_CODES)
        self.history.check_claim(holds, "a wallet's query succeeds", (self.node.index, proof))
        if code in (200, 404):
            verdict = verify_proof(self.history, self.node, proof) if code == 200 else None
            content = {"id": transaction_id, "sent_s": self.sent_s, "verdict": verdict}
            self.history.write_event(self.node, "proof", content)

    def probe_resubmission(self) -> None:
        transaction = random.choice(self.trader.sent[-RECENT_TRANSACTION_COUNT:])
        if self.trader.list_statuses([transaction])[0] not in KNOWN_STATUSES:
            return
        self.history.write_event(self.node, "submitting", [transaction.id])
        call = create_call("submitTransaction", transaction={"cbor": transaction.cbor.hex()})
        requests: list[tuple[str, Body]] = [("/", call), ("/api/submit/tx", transaction.cbor)]
        path, body = random.choice(requests)
        code, answer = self.history.send_request(self.node, path, body)
        is_known = self.trader.list_statuses([transaction])[0] in KNOWN_STATUSES
        if code in (200, 202) and "error" not in (answer if path == "/" else {}):
            self.history.write_event(self.node, "submitted", [[transaction.id, 200]])
        elif code in (200, 400, 425):
            evidence = (self.node.index, transaction.id, transaction.kind, path, answer)
            self.history.check_claim(not is_known, "a known transaction is not refused", evidence)


@contextmanager
def observe_wallets(history: History, nodes: list[Node], traders: list[Trader]) -> Iterator[None]:
    """One follower stays at each of `nodes`, so that the record has every fork."""
    stop = threading.Event()
    with ThreadPoolExecutor(4 * len(nodes)) as executor, ExitStack() as cleanup:
        futures = [executor.submit(follow_chain, history, nodes, stop)]
        futures += [executor.submit(follow_chain, history, [node], stop) for node in nodes]
        for trader in traders:
            futures.append(executor.submit(Observer(history, trader, traders).run_until, stop))
        for is_confirmed in (False, True):
            arguments = (history, nodes, traders[is_confirmed].address, is_confirmed, stop)
            futures.append(executor.submit(follow_feed, *arguments))
        for index in range(SUBSCRIBER_COUNT):
            addresses = [traders[index].address, traders[-1 - index].address]
            futures.append(executor.submit(follow_subscription, history, nodes, addresses, stop))
        for future in futures:
            cleanup.callback(future.result)
        cleanup.callback(stop.set)
        yield
