"""Crashes a pool in a partition, under load. The cool-down may stop confirmation, but undo nothing.

The pool is killed between its checkpoint vote and the certificate, and restarts on the minority's
longer fork. To it, the certificate then looks withheld.
"""

import re
import sys
import time
from functools import partial
from typing import Any

from devnet import Node, wait_until
from mixed_phases import MixedAudit
from phases import CONFIRMATION_DEPTH, CONFIRMATION_TIMEOUT_S
from run import create_parser, create_weighted_devnet, report_violations, start_audit

VOTER_INDEX, MAJORITY_INDEX, MINORITY_INDEX = 0, 1, 2
STAKE_PERCENTS = [30, 50, 15, 1, 1, 1, 1, 1]
# Only the majority's packets are delayed, so it has the voter's vote before the voter has its vote.
MAJORITY_DELAY_MS = 400
KILL_DELAY_S = 0.3
POLL_LEAD_S = 0.5
ROUND_LENGTH_S = 5
SLOTS_PER_ROUND = 40
# Depth counts from the newest block that is two delay bounds old.
NOMINEE_DELAY_SLOTS = 10
MAX_ATTEMPT_COUNT = 8
COOL_DOWN_OBSERVATION_S = 30


def delay_majority(audit: MixedAudit) -> None:
    with audit.stop_nodes(*range(len(audit.nodes))):
        for node in audit.nodes:
            delay_ms = float(MAJORITY_DELAY_MS * (node.index == MAJORITY_INDEX))
            config = node.config_file.read_text()
            node.config_file.write_text(re.sub(r"(?m)(?<=^delay_ms = ).*", str(delay_ms), config))
    audit.check_convergence()


class Drill:
    def __init__(self, audit: MixedAudit) -> None:
        self.audit, self.history = audit, audit.history
        self.voter, self.majority = audit.nodes[VOTER_INDEX], audit.nodes[MAJORITY_INDEX]
        self.minority = audit.nodes[MINORITY_INDEX]

    def get_block(self, node: Node, height: int) -> Any:
        return self.audit.get_answer(node, f"/v1/blocks/{height}")

    def find_fork_height(self) -> int:
        nodes = (self.voter, self.minority)
        height = min(self.audit.get_height(node, "tip") for node in nodes)
        while len({self.get_block(node, height)["hash"] for node in nodes}) > 1:
            height -= 1
        return height

    def wait_for_deep_round(self) -> tuple[int, float]:
        """Return the index and start time of the first round whose nominee is above the fork."""
        fork_height = self.find_fork_height()
        start_time_s = self.audit.get_answer(self.voter, "/v1/status")["start_time_ms"] / 1000
        round_index = int((time.time() - start_time_s + POLL_LEAD_S) // ROUND_LENGTH_S)
        while True:
            round_index += 1
            round_time_s = start_time_s + round_index * ROUND_LENGTH_S
            time.sleep(max(0, round_time_s - POLL_LEAD_S - time.time()))
            height = self.audit.get_height(self.voter, "tip")
            max_slot = round_index * SLOTS_PER_ROUND - NOMINEE_DELAY_SLOTS
            while self.get_block(self.voter, height)["slot"] > max_slot:
                height -= 1
            if height - CONFIRMATION_DEPTH > fork_height:
                return round_index, round_time_s

    def kill_voter_after_vote(self) -> int | None:
        """Return the majority's height, or `None` if it has no certificate of that round."""
        time.sleep(1)
        round_index, round_time_s = self.wait_for_deep_round()
        time.sleep(max(0, round_time_s + KILL_DELAY_S - time.time()))
        self.voter.kill_process()
        height = self.audit.get_height(self.majority, "tip")
        time.sleep(2)
        is_certified = self.audit.get_metric(self.majority, "surge_justified_round") == round_index
        print(f"  killed the voter in round {round_index}; certified: {is_certified}", flush=True)
        return height if is_certified else None

    def attempt_reversal(self) -> None:
        with self.audit.partition_nodes(VOTER_INDEX, MAJORITY_INDEX):
            height = self.kill_voter_after_vote()
            if height is None:
                self.voter.start_process()
                return
            wait_until(
                lambda: self.audit.get_height(self.minority, "tip") > height + 1,
                CONFIRMATION_TIMEOUT_S,
            )
            with self.audit.partition_nodes(MAJORITY_INDEX):
                self.voter.start_process()
                time.sleep(3 * ROUND_LENGTH_S)

    def is_cooling_down(self) -> bool:
        return self.audit.get_metric(self.voter, "surge_cool_down_end_round") > 0

    def cause_reversal(self) -> None:
        """Repeat the crash until the voter starts a cool-down."""
        for _ in range(MAX_ATTEMPT_COUNT):
            self.audit.check_confirmation()
            self.attempt_reversal()
            self.audit.check_convergence()
            time.sleep(ROUND_LENGTH_S)
            if self.is_cooling_down():
                return
        self.history.check_claim(False, "coverage: the voter misses a certificate in a deep fork")

    def check_cool_down(self) -> None:
        """The signing record must keep the cool-down, even without the disk."""
        self.audit.wipe_disks(VOTER_INDEX)
        self.audit.check_convergence()
        time.sleep(3 * ROUND_LENGTH_S)
        self.audit.check_cause(MAJORITY_INDEX, "cool_down")
        confirmed_height = self.audit.get_height(self.majority, "confirmed")
        time.sleep(COOL_DOWN_OBSERVATION_S)
        holds = self.audit.get_height(self.majority, "confirmed") == confirmed_height
        self.history.check_claim(holds, "a cool-down survives a lost disk")
        codes = [node.send_request("/ready")[0] for node in self.audit.nodes]
        self.history.check_claim(set(codes) == {200}, "nodes stay ready in a cool-down", codes)


def main() -> int:
    arguments = create_parser(__doc__).parse_args()
    binary, directory = arguments.binary.resolve(), arguments.output_directory
    options = [f"--first-port={arguments.first_port}"]
    create_devnet = partial(create_weighted_devnet, STAKE_PERCENTS)
    with start_audit(binary, directory, False, options, create_devnet=create_devnet) as audit:
        delay_majority(audit)
        drill = Drill(audit)
        drill.cause_reversal()
        drill.check_cool_down()
    return report_violations(audit.history)


if __name__ == "__main__":
    sys.exit(main())
