"""Checks the recorded answers of the mixed load against each other and the confirmed chain."""

import gzip
import json
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

from clients import History
from devnet import Node, wait_until
from phases import CONFIRMATION_DEPTH, CONFIRMATION_TIMEOUT_S
from wallet import SCRIPTS_BY_KIND

# A node may assert an absence with evidence that is 2.5 checkpoint rounds old.
MAX_ABSENCE_AGE_S = 12.5
MAX_STATUS_BATCH_SIZE = 5_000
# The child of a passing script does not balance, because it omits the minted token.
INVALID_KINDS = ("failing_script", *(f"child_of_{kind}" for kind in SCRIPTS_BY_KIND))


def is_final(report: dict[str, Any]) -> bool:
    return bool(report["status"] == "confirmed" or report.get("final"))


class Record:
    """The content of every history file in `directory`."""

    def __init__(self, history: History, nodes: list[Node], directory: Path) -> None:
        self.history, self.nodes, self.directory = history, nodes, directory
        self.check_claim = history.check_claim
        # The time for which a node may report a status as open after it has reported it as final.
        self.max_finality_skew_s = float("-inf")
        self.transactions: dict[str, dict[str, Any]] = {}
        # The number of submissions of each transaction that no node has refused.
        self.unrefused_counts: Counter[str] = Counter()
        # The node and the time of each transaction's first 200.
        self.admissions: dict[str, tuple[int, float]] = {}
        self.disk_loss_times: dict[int, list[float]] = {node.index: [] for node in nodes}
        self.positions: dict[str, tuple[str, int]] = {}
        self.failed_ids_by_block: dict[str, list[str]] = {}
        for time_s, _, index, name, _, _, content in self.read_entries():
            if name == "signed":
                self.transactions[content["id"]] = content
            elif name == "submitting":
                self.unrefused_counts.update(content)
            elif name == "disk_loss":
                self.disk_loss_times[index].append(time_s)
            elif name == "submitted":
                for transaction_id, code in content:
                    self.unrefused_counts[transaction_id] -= code in (400, 425, 503)
                    if code == 200:
                        self.admissions.setdefault(transaction_id, (index, time_s))

    def read_entries(self) -> Iterator[list[Any]]:
        for path in sorted(self.directory.glob("history*.jsonl.gz")):
            # A file has no gzip trailer while it is open, or after a power loss.
            with gzip.open(path, "rt") as file, suppress(EOFError):
                yield from map(json.loads, file)

    def has_kept_disk(self, index: int, start_s: float, end_s: float = float("inf")) -> bool:
        return not any(start_s <= time_s <= end_s for time_s in self.disk_loss_times[index])

    def check_promises(self) -> None:
        self.history.phase = "record"
        for node in self.nodes:
            self.check_drain(node)
        self.check_chain()
        self.check_answers()
        kinds = Counter(self.transactions[each]["kind"] for each in self.positions)
        print(f"Mixed load: {len(self.transactions)} signed, {len(self.admissions)} admitted")
        print(f"Landed: {len(self.positions)}, by kind: {dict(kinds)}")

    def check_drain(self, node: Node) -> None:
        ids = [
            transaction_id
            for transaction_id, (index, time_s) in self.admissions.items()
            if index == node.index and self.has_kept_disk(index, time_s)
        ]

        def remove_final_ids() -> bool:
            request = {"ids": ids[:MAX_STATUS_BATCH_SIZE]}
            code, reports = self.history.send_request(node, "/v1/transactions/status", request)
            if code == 200:
                ids[:MAX_STATUS_BATCH_SIZE] = [each["id"] for each in reports if not is_final(each)]
            return not ids

        holds = wait_until(remove_final_ids, CONFIRMATION_TIMEOUT_S, 1)
        self.check_claim(holds, "every admission becomes final", (node.index, len(ids), ids))

    def get_common_answer(self, path: str) -> Any:
        answers: dict[int, Any] = {}

        def collect_answers() -> bool:
            for node in self.nodes:
                code, answer = node.send_request(path)
                if code == 200:
                    answers[node.index] = answer
            return len(answers) == len(self.nodes)

        if not wait_until(collect_answers, CONFIRMATION_TIMEOUT_S, 1):
            raise TimeoutError(f"only the nodes {list(answers)} serve {path}")
        holds = all(answer == answers[0] for answer in answers.values())
        self.check_claim(holds, "all nodes have one order and one state", path)
        return answers[0]

    def check_chain(self) -> None:
        statuses = [node.send_request("/v1/status")[1] for node in self.nodes]
        announcement_ids: set[str] = set()
        spent_inputs: set[str] = set()
        for height in range(1, max(status["confirmed"]["height"] for status in statuses) + 1):
            block = self.get_common_answer(f"/v1/blocks/{height}")
            self.history.check_final_fact(height, (block["hash"], block["state_hash"]))
            for commit in block["endorser_blocks"]:
                # The pools of a devnet have equal stake.
                holds = 4 * len(set(commit["signers"])) >= 3 * len(self.nodes)
                self.check_claim(holds, "75% of stake certifies each EB", commit)
                holds = commit["announcement_id"] not in announcement_ids
                self.check_claim(holds, "an announcement is applied once", commit)
                announcement_ids.add(commit["announcement_id"])
            ids = self.get_common_answer(f"/v1/blocks/{height}/transactions")
            failed_ids = self.failed_ids_by_block[block["hash"]] = []
            for index, transaction_id in enumerate(ids):
                if transaction := self.transactions.get(transaction_id):
                    self.check_landing(transaction, block["slot"], spent_inputs)
                    self.positions[transaction_id] = (block["hash"], index)
                    if transaction["kind"] == "forfeiture":
                        failed_ids.append(transaction_id)
        print(f"Committed EBs: {len(announcement_ids)}")

    def check_landing(self, transaction: dict[str, Any], slot: int, spent_inputs: set[str]) -> None:
        parent_id = transaction["input"].partition("#")[0]
        claims = {
            "no output is spent twice": transaction["input"] not in spent_inputs,
            "a parent lands first": parent_id in self.positions or transaction["kind"] == "split",
            "nothing invalid lands": transaction["kind"] not in INVALID_KINDS,
            "nothing refused lands": self.unrefused_counts[transaction["id"]] > 0,
            "nothing lands from its TTL on": not transaction["ttl"] or slot < transaction["ttl"],
        }
        for claim, holds in claims.items():
            self.check_claim(holds, claim, transaction)
        spent_inputs.add(transaction["input"])

    def check_answers(self) -> None:
        confirmation_times: dict[str, float] = {}
        # The status, and the times of its last and its first report.
        final_answers: dict[tuple[int, str], tuple[str, float, float]] = {}
        status_counts: Counter[str] = Counter()
        for sent_s, received_s, index, path, _, code, answer in self.read_entries():
            if path == "pending_feed" and answer["type"] == "pending":
                holds = self.has_valid_outputs(answer["id"]) or not answer["outputs"]
                self.check_claim(holds, "the feed reports only valid outputs", (index, answer))
            elif path == "event" and (failed_ids := answer.get("failed_transactions")) is not None:
                holds = failed_ids == self.failed_ids_by_block.get(answer["hash"], failed_ids)
                self.check_claim(holds, "a block event lists its failures", (index, answer))
            elif code == 200 and path == "/v1/status":
                block = answer["confirmed"]
                self.history.check_final_fact(block["height"], (block["hash"], block["state_hash"]))
            elif code == 200 and "?pending=true&" in path:
                self.check_pending_view(answer, (index, sent_s))
            elif code == 200 and path == "/v1/transactions/status":
                for report in answer:
                    transaction_id, status = report["id"], report["status"]
                    if status == "unavailable" or transaction_id not in self.transactions:
                        continue
                    status_counts[status] += 1
                    self.check_status(report, index, sent_s, received_s)
                    evidence = (index, sent_s, report)
                    age_s = sent_s - confirmation_times.get(transaction_id, sent_s)
                    holds = status not in ("unknown", "expired") or age_s <= MAX_ABSENCE_AGE_S
                    self.check_claim(holds, "a confirmed transaction is never absent", evidence)
                    if earlier := final_answers.get((index, transaction_id)):
                        holds = status == earlier[0] and is_final(report)
                        is_lost_expiry = earlier[0] == "expired" and not self.has_kept_disk(
                            index, earlier[1], received_s
                        )
                        is_recent = sent_s - earlier[2] < self.max_finality_skew_s
                        is_skew = earlier[0] == "expired" and is_recent
                        holds = holds or is_lost_expiry or (is_skew and not is_final(report))
                        self.check_claim(holds, "a final status stays", (evidence, earlier))
                    if is_final(report):
                        first_s = earlier[2] if earlier else received_s
                        final_answers[index, transaction_id] = (status, sent_s, first_s)
                        if status != "expired":
                            confirmation_times.setdefault(transaction_id, received_s)
        print(f"Checked statuses: {dict(status_counts)}")

    def check_status(
        self, report: dict[str, Any], index: int, sent_s: float, received_s: float
    ) -> None:
        status, kind = report["status"], self.transactions[report["id"]]["kind"]
        position, evidence = self.positions.get(report["id"]), (index, sent_s, kind, report)
        entry_index, admitted_s = self.admissions.get(report["id"], (None, sent_s))
        is_admitted = entry_index == index and admitted_s < sent_s
        if is_admitted and self.has_kept_disk(index, admitted_s, received_s):
            self.check_claim(status != "unknown", "an admission keeps a status", evidence)
        if kind in INVALID_KINDS:
            self.check_claim(status == "unknown", "nothing invalid has a status", evidence)
        if status in ("included", "confirmed", "failed"):
            holds = (status == "failed") == (kind == "forfeiture")
            self.check_claim(holds, "`failed` means that a script failed", evidence)
        if is_final(report) and status == "expired":
            self.check_claim(position is None, "a final expiry never lands", evidence)
        elif is_final(report):
            holds = position == (report["block_hash"], report["index"])
            self.check_claim(holds, "a confirmed position never changes", evidence)
            holds = report["depth"] >= CONFIRMATION_DEPTH
            self.check_claim(holds, "a confirmed transaction is k deep", evidence)

    def has_valid_outputs(self, transaction_id: str) -> bool:
        return self.transactions[transaction_id]["kind"] not in ("forfeiture", *INVALID_KINDS)

    def check_pending_view(self, outputs: list[dict[str, Any]], evidence: object) -> None:
        ids = {output["transaction_id"] for output in outputs}
        holds = all(map(self.has_valid_outputs, ids))
        self.check_claim(holds, "the pending view lists only valid outputs", evidence)
        references = Counter(f"{each['transaction_id']}#{each['index']}" for each in outputs)
        references.update(self.transactions[each]["input"] for each in ids)
        duplicates = [reference for reference, count in references.items() if count > 1]
        self.check_claim(not duplicates, "the pending view has no conflict", (evidence, duplicates))
