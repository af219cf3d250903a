"""Starts nodes from right and wrong checkpoints, under load, behind pools that all prune.

From its first answer on, each must give the pools' answers about confirmed payments, or 503.
"""

import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, replace
from pathlib import Path

from checkpoint import DEVNET_OPTIONS, PRUNING_DELAY_S, create_relay, format_checkpoint, is_ready
from clients import Client
from devnet import NO_RESPONSE, Node
from mixed_phases import MixedAudit
from phases import CONVERGENCE_TIMEOUT_S
from run import create_parser, report_violations, start_audit

LINK_MBIT_S = 10.0
OBSERVATION_S = CONVERGENCE_TIMEOUT_S + 20
PAUSE_S = 110
KILL_DELAYS_S = (0.3, 0.6, 1.0, 1.5, 2.5)


@dataclass(frozen=True)
class Checkpoint:
    height: int
    block_hash: str
    committees: str | None

    def install(self, node: Node) -> None:
        line = format_checkpoint(self.height, self.block_hash, self.committees)
        node.config_file.write_text(line + node.config_file.read_text())


def get_checkpoint(audit: MixedAudit) -> Checkpoint:
    status = audit.get_answer(audit.nodes[0], "/v1/status")
    confirmed = status["confirmed"]
    return Checkpoint(confirmed["height"], confirmed["hash"], status["confirmed_committees"])


def alter_digit(text: str) -> str:
    return text[:-1] + ("1" if text.endswith("0") else "0")


def observe_relay(audit: MixedAudit, name: str, relay: Node, is_valid: bool) -> None:
    """Query `relay` about the payments that the pools have confirmed."""
    history, start_time, ready_time_s = audit.history, time.monotonic(), None
    client = Client(history, relay, audit.faucet, [])
    while (elapsed_s := time.monotonic() - start_time) < OBSERVATION_S:
        source = random.choice(audit.clients)
        # A payment that a pool has just confirmed may still be `included` at the relay.
        client.admitted = source.admitted[: max(1, source.confirmed_count - 300)]
        client.confirmed_count = len(client.admitted)
        client.check_confirmed_data()
        if ready_time_s is None and is_ready(relay):
            ready_time_s = round(elapsed_s, 1)
        if not is_valid:
            paths = (audit.faucet.outputs_path, f"/v1/transactions/{client.admitted[0].id}")
            codes = {history.send_request(relay, path)[0] for path in ("/ready", *paths)}
            holds = codes <= {NO_RESPONSE, 503}
            history.check_claim(holds, "a node with a wrong checkpoint answers nothing", name)
        time.sleep(0.1)
    status = relay.send_request("/v1/status")[1] or {"problems": [{"cause": "no answer"}]}
    causes = [problem["cause"] for problem in status["problems"]]
    print(f"  {name}: ready after {ready_time_s} s; problems {causes}", flush=True)
    if is_valid:
        holds = ready_time_s is not None and ready_time_s <= CONVERGENCE_TIMEOUT_S
        history.check_claim(holds, f"a relay is ready in time: {name}", causes)
    else:
        holds = not {"history_conflict", "history_missing"}.isdisjoint(causes)
        history.check_claim(holds, f"a relay reports its wrong checkpoint: {name}", causes)


def check_relays(audit: MixedAudit, directory: Path, port: int, old: Checkpoint) -> None:
    new = get_checkpoint(audit)
    valid_anchors = {
        "the genesis": None,
        "a recent checkpoint": new,
        "an old checkpoint": old,
        "no committees": replace(new, committees=None),
        "kills": new,
    }
    invalid_anchors = {
        "a wrong hash": replace(new, block_hash=alter_digit(new.block_hash)),
        "a wrong old hash": replace(old, block_hash=alter_digit(old.block_hash)),
        "a wrong hash without committees": Checkpoint(new.height, old.block_hash, None),
        "a wrong height": replace(new, height=new.height - 1),
    }
    relays = {}
    with ExitStack() as cleanup:
        executor = cleanup.enter_context(ThreadPoolExecutor(len(valid_anchors | invalid_anchors)))
        futures = []
        for index, (name, anchor) in enumerate((valid_anchors | invalid_anchors).items()):
            pool = audit.nodes[index % len(audit.nodes)]
            relay = relays[name] = create_relay(pool, directory, port + index, LINK_MBIT_S)
            relay.index, relay.is_pruned = len(audit.nodes) + index, True
            if anchor:
                anchor.install(relay)
            relay.start_process()
            cleanup.callback(relay.kill_process)
            futures.append(
                executor.submit(observe_relay, audit, name, relay, name in valid_anchors)
            )
        for delay_s in KILL_DELAYS_S:
            time.sleep(delay_s)
            relays["kills"].kill_process()
            relays["kills"].start_process()
        for future in futures:
            future.result()
        has_skipped = "adopting a snapshot" in relays["the genesis"].read_log()
        audit.history.check_claim(has_skipped, "coverage: a relay adopts a snapshot")
        audit.history.phase = "pause_of_two_epochs"
        relay = relays.pop("a recent checkpoint")
        for other in relays.values():
            other.kill_process()
        relay.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        relay.send_signal(signal.SIGCONT)
        observe_relay(audit, "after a pause", relay, is_valid=True)


def check_pool(audit: MixedAudit) -> None:
    """A pool that has started from a checkpoint must vote, because two others are paused."""
    node = audit.nodes[-1]
    get_checkpoint(audit).install(node)
    audit.wipe_disks(node.index)
    audit.check_convergence()
    with audit.pause_nodes(1, 2):
        height = audit.get_height(audit.nodes[0], "tip")
        time.sleep(CONVERGENCE_TIMEOUT_S / 2)
        holds = audit.get_height(node, "confirmed") > height
        audit.history.check_claim(holds, "a pool votes after a start from a checkpoint")
    audit.check_convergence()


def main() -> int:
    arguments = create_parser(__doc__).parse_args()
    binary, directory = arguments.binary.resolve(), arguments.output_directory
    options = [*DEVNET_OPTIONS, f"--first-port={arguments.first_port}"]
    with start_audit(binary, directory, False, options) as audit:
        audit.enable_pruning(*range(len(audit.nodes)))
        audit.check_convergence()
        old_checkpoint = get_checkpoint(audit)
        time.sleep(PRUNING_DELAY_S)
        audit.history.check_claim(audit.history.answer_counts[410] > 0, "coverage: data is pruned")
        audit.history.phase = "relays"
        port = arguments.first_port + len(audit.nodes)
        check_relays(audit, directory / "devnet", port, old_checkpoint)
        audit.history.phase = "pool"
        check_pool(audit)
    return report_violations(audit.history)


if __name__ == "__main__":
    sys.exit(main())
