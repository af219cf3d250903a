"""The phases that need endorser blocks (EBs) and a busy link."""

import copy
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

import cbor2
from devnet import FEE, Node, hash_cbor, wait_until
from phases import CONFIRMATION_TIMEOUT_S, CONVERGENCE_TIMEOUT_S, POOL_COUNT, Audit, flip_bits

OUTAGE_S = 80
BACKFILL_TIMEOUT_S = 300
# A store keeps a bundle that it takes for unreferenced until the confirmed slot is 300 s newer.
BUNDLE_RETENTION_S = 300
# A node needs about two seconds to release this many padded payments into a slow link.
QUEUED_PAYMENT_COUNT = 400
# A missing input gets 503 while a restarted node reads its admissions back.
ADMISSION_LOAD_TIMEOUT_S = 2
# The fixed load: payments of 15 kB that fill a quarter of a slow link, and grow the UTxO set.
LARGE_PAYMENTS_PER_S = 4
LARGE_PAYMENT_PADDING_BYTES = 13_500
LARGE_PAYMENT_RECIPIENT_COUNT = 25
LARGE_PAYMENT_FEE = 4 * FEE


class LaneAudit(Audit):
    """Compares the answers of a faulted node with those of node 0."""

    def get_answer(self, node: Node, path: str) -> Any:
        """Return the first answer with status 200."""
        answers = []

        def has_answered() -> bool:
            answers.append(self.history.send_request(node, path))
            return answers[-1][0] == 200

        if not wait_until(has_answered, CONVERGENCE_TIMEOUT_S):
            raise TimeoutError(f"node {node.index} answers {path} with {answers[-1]}")
        return answers[-1][1]

    def get_height(self, node: Node, point: str) -> int:
        return int(self.get_answer(node, "/v1/status")[point]["height"])

    def count_backfill_blocks(self, node: Node) -> int:
        return int(self.get_answer(node, "/v1/status")["backfill_block_count"])

    def get_metric(self, node: Node, name: str) -> float:
        lines = self.get_answer(node, "/metrics").decode().splitlines()
        prefixes = (name + " ", name + "{")
        return sum(float(line.split()[-1]) for line in lines if line.startswith(prefixes))

    @contextmanager
    def send_fixed_load(self) -> Iterator[None]:
        """Load node 0 at a fixed rate, because a busy host slows the closed-loop clients."""
        faucet, stop = copy.copy(self.faucet), threading.Event()
        faucet.padding_bytes = LARGE_PAYMENT_PADDING_BYTES
        faucet.recipient_count = LARGE_PAYMENT_RECIPIENT_COUNT

        def send_batches() -> None:
            fund, send_time = self.funds.pop(), time.monotonic()
            while not stop.wait(send_time - time.monotonic()):
                send_time += 1
                batch = []
                for _ in range(LARGE_PAYMENTS_PER_S):
                    payment = faucet.sign_payment(fund, LARGE_PAYMENT_FEE)
                    batch.append(payment)
                    fund = payment.created
                request = {"transactions": [payment.cbor.hex() for payment in batch]}
                code, answer = self.history.send_request(self.nodes[0], "/v1/transactions", request)
                codes = [outcome["status_code"] for outcome in answer] if code == 200 else []
                for refused in batch[codes.count(200) :][:1]:
                    fund = refused.spent

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(send_batches)
            try:
                yield
            finally:
                stop.set()
            future.result()

    def list_block_paths(self, node: Node, first_height: int) -> list[str]:
        heights = range(first_height, self.get_height(node, "confirmed") + 1)
        return [f"/v1/blocks/{height}" for height in heights]

    def check_answer(self, claim: str, node: Node, path: str) -> Any:
        """Require the answer of node 0 at the first attempt, and return it."""
        code, answer = self.history.send_request(node, path)
        expected = self.get_answer(self.nodes[0], path)
        self.history.check_claim(answer == expected, claim, (node.index, path, code, answer))
        return expected

    def check_ledger(self, node: Node, first_height: int) -> None:
        """Check all that a node must know without bundles."""
        claim = "blocks and statuses are complete at once"
        for path in self.list_block_paths(node, first_height):
            block_hash = self.check_answer(claim, node, path)["hash"]
            ids = self.check_answer(claim, node, f"{path}/transactions")
            code, reports = self.history.send_request(node, "/v1/transactions/status", {"ids": ids})
            holds = code == 200 and [
                (report["status"], report.get("block_hash"), report.get("index"))
                for report in reports
            ] == [("confirmed", block_hash, index) for index in range(len(ids))]
            self.history.check_claim(holds, claim, (node.index, path, code, reports))
        self.check_outputs(node, list)

    def check_outputs(self, node: Node, normalize_outputs: Callable[[Any], object]) -> None:
        def compare_outputs_at_one_tip() -> bool:
            pair = (node, self.nodes[0])
            tips = [self.get_answer(each, "/v1/status")["tip"]["hash"] for each in pair]
            (code, actual), (_, expected) = (
                self.history.send_request(each, self.faucet.outputs_path) for each in pair
            )
            tips += [self.get_answer(each, "/v1/status")["tip"]["hash"] for each in pair]
            if len(set(tips)) > 1:
                return False
            holds = code == 200 and normalize_outputs(actual) == normalize_outputs(expected)
            self.history.check_claim(holds, "outputs are complete at once", (node.index, actual))
            return True

        has_compared = wait_until(compare_outputs_at_one_tip, CONVERGENCE_TIMEOUT_S)
        self.history.check_claim(has_compared, "nodes converge", node.index)

    def check_incomplete_block(self, node: Node, height: int) -> None:
        """Query one block only: a 503 starts its repair, which would hide a gap in the backfill."""
        block_path = f"/v1/blocks/{height}"
        paths = [f"{block_path}/raw", f"{block_path}/objects"]
        for transaction_id in self.get_answer(node, f"{block_path}/transactions")[:3]:
            paths += [f"/api/v0/txs/{transaction_id}{suffix}" for suffix in ("", "/cbor")]
        unavailable_count = 0
        for path in paths:
            code, answer = self.history.send_request(node, path)
            unavailable_count += code == 503
            holds = code == 503 or answer == self.get_answer(self.nodes[0], path)
            self.history.check_claim(holds, "missing bytes give 503", (node.index, path, answer))
        self.history.check_claim(unavailable_count > 0, "coverage: bytes are missing", node.index)

    def check_objects(self, node: Node, first_height: int) -> None:
        is_done = wait_until(lambda: self.count_backfill_blocks(node) == 0, BACKFILL_TIMEOUT_S)
        self.history.check_claim(is_done, "the backfill ends", node.index)
        claim = "every object is served after the backfill"
        for path in reversed(self.list_block_paths(node, first_height)):
            self.check_answer(claim, node, f"{path}/objects")
            transactions = cbor2.loads(self.check_answer(claim, node, f"{path}/raw"))[2]
            ids = [hash_cbor(cbor2.loads(transaction)[0]).hex() for transaction in transactions]
            holds = ids == self.get_answer(node, f"{path}/transactions")
            self.history.check_claim(holds, "a block's ids match its bytes", (node.index, path))

    def restart_nodes(self, *indexes: int) -> None:
        with self.stop_nodes(*indexes):
            pass
        self.check_convergence()

    def run_write_sets(self) -> None:
        check_claim, reference = self.history.check_claim, self.nodes[0]
        paused, killed = nodes = self.nodes[3], self.nodes[6]
        first_height = self.get_height(reference, "confirmed")
        # One at a time, so that the quorum keeps a spare voter.
        for node, inject_outage in ((paused, self.pause_nodes), (killed, self.stop_nodes)):
            with self.send_fixed_load(), inject_outage(node.index):
                time.sleep(OUTAGE_S)
                heights = range(first_height, self.get_height(reference, "tip"))
                blocks = [self.get_answer(reference, f"/v1/blocks/{height}") for height in heights]
                missed_height = max(block["height"] for block in blocks if block["endorser_blocks"])
            self.check_convergence()
            write_set_count = self.get_metric(node, "surge_write_sets_total")
            check_claim(write_set_count > 0, "coverage: write sets are used", node.index)
            self.check_incomplete_block(node, missed_height)
            self.check_ledger(node, first_height)
            block_count = self.count_backfill_blocks(node)
            print(f"  {write_set_count:.0f} write sets, {block_count} blocks to backfill")
        retention_deadline = time.monotonic() + BUNDLE_RETENTION_S
        check_claim(block_count > 0, "coverage: a node is killed during its backfill")
        for _ in range(2):
            self.restart_nodes(killed.index)
            self.check_ledger(killed, first_height)
        for node in nodes:
            self.check_objects(node, first_height)
        time.sleep(max(0, retention_deadline - time.monotonic()))
        self.restart_nodes(paused.index, killed.index)
        for node in nodes:
            self.check_objects(node, first_height)

    def run_stored_effects(self) -> None:
        """Kill every node, so that each depends on its own intact, damaged or missing files."""
        directories = [node.data_directory / "store/committed" for node in self.nodes]
        first_height = self.get_height(self.nodes[0], "confirmed")

        def have_files() -> bool:
            return all(any(directory.iterdir()) for directory in directories)

        for _ in range(2):
            wait_until(have_files, CONFIRMATION_TIMEOUT_S)
            with self.stop_nodes(*range(POOL_COUNT)):
                self.history.check_claim(have_files(), "coverage: every node has stored effects")
                flip_bits(directories[1].iterdir())
                for path in directories[2].iterdir():
                    path.write_bytes(path.read_bytes()[:-1])
                for path in directories[3].iterdir():
                    path.unlink()
            self.check_convergence()
            self.check_confirmation()
        for node in self.nodes[1:]:
            self.check_ledger(node, first_height)
            self.check_objects(node, first_height)

    def run_fee_replacement(self) -> None:
        history, node, sign_payment = self.history, self.nodes[2], self.faucet.sign_payment
        queued = [sign_payment(self.funds.pop())]
        while len(queued) < QUEUED_PAYMENT_COUNT:
            queued.append(sign_payment(queued[-1].created))
        # A child never overtakes its queued parent, so the original is not bundled during the batch.
        original = sign_payment(queued[-1].created)
        child = sign_payment(original.created)
        minimum_fee = 2 * FEE * 11 // 10
        underpriced = sign_payment(original.spent, minimum_fee - 1)
        replacement = sign_payment(original.spent, minimum_fee)
        payments = [original, child, underpriced, replacement]
        batch = {"transactions": [payment.cbor.hex() for payment in queued + payments]}
        code, outcomes = history.send_request(node, "/v1/transactions", batch)
        codes = [outcome["status_code"] for outcome in outcomes] if code == 200 else [code]
        expected_codes = [200] * len(queued) + [200, 200, 400, 200]
        claim = "a replacement pays 10% more than the original and its descendants"
        history.check_claim(codes == expected_codes, claim, codes[::-1])

        def check_statuses(
            claim: str, node: Node, expected: list[str], timeout_s: float = 0
        ) -> None:
            def list_statuses() -> list[str]:
                return [history.get_status(node, payment) for payment in payments]

            holds = wait_until(lambda: list_statuses() == expected, timeout_s)
            history.check_claim(holds, claim, list_statuses())

        replaced = ["expired", "expired", "404", "pending"]
        check_statuses("a replaced payment expires at once", node, replaced)
        self.restart_nodes(node.index)
        statuses = [history.get_status(node, payment) for payment in payments]
        holds = statuses[:3] == replaced[:3] and statuses[3] in ("pending", "included")
        history.check_claim(holds, "a replacement survives a restart", statuses)
        deadline = time.monotonic() + ADMISSION_LOAD_TIMEOUT_S
        while (
            code := history.submit_payment(node, original)
        ) == 503 and time.monotonic() < deadline:
            time.sleep(0.01)
        history.check_claim(code == 400, "a replaced payment is refused", code)
        decided = ["final", "final", "404", "confirmed"]
        check_statuses("the replacement confirms", node, decided, CONFIRMATION_TIMEOUT_S)
        remote = ["404", "404", "404", "confirmed"]
        check_statuses("only the replacement lands", self.nodes[0], remote, CONVERGENCE_TIMEOUT_S)
