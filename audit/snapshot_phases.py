"""The phase in which nodes skip to a snapshot, and crash at each step of that."""

import random
import re
import time
from typing import Any

from devnet import Node, parse_outputs, wait_until
from lane_phases import OUTAGE_S, LaneAudit
from phases import CONVERGENCE_TIMEOUT_S

LOG_POLL_INTERVAL_S = 0.002
SECOND_OUTAGE_S = 50
BLOCK_ROUTES = ["/v1/blocks/{}", "/v1/blocks/{}/transactions", "/api/v0/blocks/{}"]
TRANSACTION_ROUTES = [
    "/v1/transactions/{}",
    "/v1/transactions/{}/diagnostic",
    "/api/v0/txs/{}",
    "/api/v0/txs/{}/cbor",
    "/api/v0/txs/{}/utxos",
]
TIP_DEPENDENT_FIELDS = ("depth", "confirmations")


def remove_depth(answer: Any) -> Any:
    if not isinstance(answer, dict):
        return answer
    return {name: value for name, value in answer.items() if name not in TIP_DEPENDENT_FIELDS}


class SnapshotAudit(LaneAudit):
    """Until its backfill ends, a node that has skipped must answer 503 or as node 0 does."""

    def wait_for_outage(self, duration_s: float) -> range:
        """Return the heights that are forged and confirmed during `duration_s`."""
        first_height = self.get_height(self.nodes[0], "tip") + 1
        time.sleep(duration_s)

        def list_heights() -> range:
            return range(first_height, self.get_height(self.nodes[0], "confirmed") + 1)

        wait_until(lambda: len(list_heights()) > 2, CONVERGENCE_TIMEOUT_S)
        return list_heights()

    def restart_at_log_line(self, node: Node, text: str) -> str:
        """Kill and start `node` once its process has logged `text`, and return that log."""
        has_logged = wait_until(
            lambda: text in node.read_log(), CONVERGENCE_TIMEOUT_S, LOG_POLL_INTERVAL_S
        )
        self.history.check_claim(has_logged, f"coverage: a node is killed after `{text}`")
        with self.stop_nodes(node.index):
            return node.read_log()

    def wait_for_skip(self, node: Node) -> None:
        def count_blocks() -> float:
            return self.get_metric(node, "surge_skipped_blocks_total")

        has_skipped = wait_until(lambda: count_blocks() > 0, CONVERGENCE_TIMEOUT_S)
        self.history.check_claim(has_skipped, "coverage: a node skips", node.index)
        print(f"  node {node.index} skipped {count_blocks():.0f} blocks", flush=True)

    def list_gap_heights(self, node: Node, heights: range) -> list[int]:
        gap = [
            height
            for height in heights
            if self.history.send_request(node, f"/v1/blocks/{height}")[0] == 503
        ]
        is_open = bool(gap) and self.get_answer(node, "/v1/status")["synced"]
        self.history.check_claim(is_open, "coverage: a synced node lacks history", node.index)
        return gap

    def check_optional_answer(self, node: Node, path: str) -> None:
        before = remove_depth(self.get_answer(self.nodes[0], path))
        code, answer = self.history.send_request(node, path)
        # `consumed_by_tx` follows the tip, at which node 0 may be a block behind.
        holds = code == 503 or wait_until(
            lambda: (
                remove_depth(answer) in (before, remove_depth(self.get_answer(self.nodes[0], path)))
            ),
            CONVERGENCE_TIMEOUT_S,
        )
        self.history.check_claim(holds, "skipped history gives 503", (node.index, path, answer))

    def check_skipped_block(self, node: Node, height: int) -> None:
        history, reference = self.history, self.nodes[0]
        for route in BLOCK_ROUTES:
            self.check_optional_answer(node, route.format(height))
        if not (ids := self.get_answer(reference, f"/v1/blocks/{height}/transactions")):
            return
        sample = random.sample(ids, min(len(ids), 10))
        batch = [self.get_answer(reference, f"/api/v0/txs/{each}/cbor")["cbor"] for each in sample]
        code, outcomes = history.send_request(node, "/v1/transactions", {"transactions": batch})
        holds = code == 200 and {outcome["status_code"] for outcome in outcomes} <= {200, 425, 503}
        history.check_claim(holds, "a skipped payment is not called invalid", outcomes)
        code, reports = history.send_request(node, "/v1/transactions/status", {"ids": ids})
        statuses = {report["status"] for report in reports} if code == 200 else {code}
        holds = statuses <= {"confirmed", "unavailable", 503}
        history.check_claim(holds, "a skipped payment has no other status", (height, statuses))
        for route in TRANSACTION_ROUTES:
            self.check_optional_answer(node, route.format(sample[0]))

    def check_gap(self, node: Node, heights: range) -> None:
        gap = self.list_gap_heights(node, heights)
        self.check_outputs(node, lambda utxos: set(parse_outputs(utxos)))
        for height in gap[-3:] + gap[:1]:
            self.check_skipped_block(node, height)

    def skip_after_crashes(self, node: Node) -> None:
        with self.stop_nodes(node.index):
            heights = self.wait_for_outage(OUTAGE_S)
        log = self.restart_at_log_line(node, "downloading a snapshot")
        is_partial = "downloaded a snapshot" not in log
        self.history.check_claim(is_partial, "coverage: a download is interrupted")
        self.restart_at_log_line(node, "adopting a snapshot")
        self.check_convergence()
        self.check_gap(node, heights)

    def skip_twice(self, node: Node) -> None:
        with self.pause_nodes(node.index):
            heights = self.wait_for_outage(OUTAGE_S)
        self.check_convergence()
        self.wait_for_skip(node)
        self.check_gap(node, heights)
        heights = range(heights.start, self.get_height(node, "confirmed") + 1)
        self.list_gap_heights(node, heights)
        with self.stop_nodes(node.index):
            heights = range(heights.start, self.wait_for_outage(SECOND_OUTAGE_S).stop)
        self.check_convergence()
        self.wait_for_skip(node)
        self.check_gap(node, heights)

    def skip_from_genesis(self, node: Node) -> None:
        heights = range(1, self.get_height(node, "confirmed") + 1)
        self.wipe_disks(node.index)
        self.wait_for_skip(node)
        for _ in range(2):
            self.restart_nodes(node.index)
            self.check_gap(node, heights)

    def run_snapshots(self) -> None:
        nodes = self.nodes[1], self.nodes[4], self.nodes[7]
        configs = {node: node.config_file.read_text() for node in nodes}
        steps = self.skip_after_crashes, self.skip_twice, self.skip_from_genesis
        with self.send_fixed_load():
            # One at a time, so that the quorum keeps a spare voter.
            for node, run_step in zip(nodes, steps, strict=True):
                config = re.sub(r"(?<=snapshot_threshold_s = )\d+", "0", configs[node])
                node.config_file.write_text(config)
                self.restart_nodes(node.index)
                run_step(node)
                node.config_file.write_text(configs[node])
        self.restart_nodes(*(node.index for node in nodes))
        for node in nodes:
            self.check_objects(node, 1)
            self.check_ledger(node, 1)
