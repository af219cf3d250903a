"""Checks that unpaid fees move no price, and that nodes with one tip agree in a fee war."""

import copy
import random
import statistics
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass

from devnet import FEE, Node, Payment, wait_until
from mixed_phases import MixedAudit
from phases import CONFIRMATION_TIMEOUT_S
from run import create_parser, report_violations, start_audit

POLL_INTERVAL_S = 0.1
PRICE_FIELDS = ("recommended_surplus_per_byte", "recommended_ranking_surplus_per_byte")
FLOODED_INDEXES = (6, 7)
PARTITION_DURATIONS_S = (1, 1, 2, 4, 8, 16)
# Each chain has 16 s of a slow link, and declares about 70 times the minimum fee.
UNPAID_CHAIN_LENGTH = 300
UNPAID_PADDING_BYTES = 13_000
UNPAID_FEE = 200 * FEE
BATCH_SIZE = 50


@dataclass(frozen=True)
class Sample:
    node_index: int
    height: int
    block_hash: str
    prices: tuple[int, ...]


def sample_prices(audit: MixedAudit, node: Node, stop: threading.Event) -> set[Sample]:
    """Keep a reading only if the next one is equal, because its two requests are not atomic."""
    samples, previous = set(), None
    while not stop.wait(POLL_INTERVAL_S):
        status_code, status = audit.history.send_request(node, "/v1/status")
        fees_code, fees = audit.history.send_request(node, "/v1/fees")
        sample = None
        if (status_code, fees_code) == (200, 200) and status["synced"]:
            prices = tuple(fees[field] for field in PRICE_FIELDS)
            sample = Sample(node.index, status["tip"]["height"], status["tip"]["hash"], prices)
            if sample == previous:
                samples.add(sample)
        previous = sample
    return samples


@contextmanager
def record_prices(audit: MixedAudit) -> Iterator[list[Sample]]:
    """Yield a list that gets the samples at blocks of the final chain when the context ends."""
    samples: list[Sample] = []
    stop = threading.Event()
    with ThreadPoolExecutor(len(audit.nodes)) as executor:
        futures = [executor.submit(sample_prices, audit, node, stop) for node in audit.nodes]
        try:
            yield samples
        finally:
            stop.set()
    audit.check_confirmation()
    for future in futures:
        for sample in future.result():
            block = audit.get_answer(audit.nodes[0], f"/v1/blocks/{sample.height}")
            if block["hash"] == sample.block_hash:
                samples.append(sample)


def flood_with_unpaid_fees(audit: MixedAudit, duration_s: float) -> list[tuple[Node, Payment]]:
    """Give a cut-off node a chain whose root loses a conflict. Return the admissions."""
    faucet, spent = copy.copy(audit.faucet), audit.funds.pop()
    faucet.padding_bytes = UNPAID_PADDING_BYTES
    chain = [faucet.sign_payment(spent, UNPAID_FEE)]
    while len(chain) < UNPAID_CHAIN_LENGTH:
        chain.append(faucet.sign_payment(chain[-1].created, UNPAID_FEE))
    node, winner = audit.nodes[random.choice(FLOODED_INDEXES)], audit.faucet.sign_payment(spent)
    admissions = []
    with audit.partition_nodes(*FLOODED_INDEXES):
        time.sleep(0.5)
        audit.history.submit_payment(audit.nodes[0], winner)
        for offset in range(0, len(chain), BATCH_SIZE):
            batch = chain[offset : offset + BATCH_SIZE]
            request = {"transactions": [payment.cbor.hex() for payment in batch]}
            code, outcomes = node.send_request("/v1/transactions", request)
            if code == 200:
                pairs = zip(batch, outcomes, strict=True)
                admissions += [
                    (node, each) for each, answer in pairs if answer["status_code"] == 200
                ]
        wait_until(
            lambda: audit.history.get_status(audit.nodes[0], winner) in ("included", "confirmed"),
            CONFIRMATION_TIMEOUT_S,
        )
        time.sleep(duration_s)
    audit.check_convergence()
    return admissions


def check_unpaid_fees(audit: MixedAudit) -> None:
    history, admissions = audit.history, []
    history.phase = "unpaid_fees"
    with record_prices(audit) as samples:
        for duration_s in PARTITION_DURATIONS_S:
            admissions += flood_with_unpaid_fees(audit, duration_s)
    statuses = Counter(history.get_status(*admission) for admission in admissions)
    print(f"  unpaid admissions: {dict(statuses)}; {len(samples)} prices", flush=True)
    is_unpaid = bool(admissions) and statuses.keys() <= {"expired", "final"}
    history.check_claim(is_unpaid, "coverage: the declared fees are not paid", statuses)
    for sample in samples:
        history.check_claim(not any(sample.prices), "an unpaid fee moves no price", sample)


def check_agreement(audit: MixedAudit) -> None:
    """The fee war restarts one node, which must also agree once it is synced."""
    audit.history.phase = "fee_war"
    with record_prices(audit) as samples:
        audit.run_fee_war()
        audit.check_convergence()
    blocks = defaultdict(list)
    for sample in samples:
        blocks[sample.height].append(sample)
    priced_blocks = [group for group in blocks.values() if any(any(s.prices) for s in group)]
    audit.history.check_claim(bool(priced_blocks), "coverage: a resource has a price")
    print(f"  {len(samples)} prices at {len(blocks)} blocks; {len(priced_blocks)} had a surplus")
    for group in sorted(priced_blocks, key=lambda group: group[0].height):
        mode = statistics.mode(sample.prices for sample in group)
        outliers = {sample.node_index: sample.prices for sample in group if sample.prices != mode}
        if outliers:
            print(f"  height {group[0].height}: most of {len(group)} have {mode}, but {outliers}")
        audit.history.check_claim(not outliers, "nodes with one tip have one price", outliers)


def main() -> int:
    arguments = create_parser(__doc__).parse_args()
    binary, directory = arguments.binary.resolve(), arguments.output_directory
    options = [f"--first-port={arguments.first_port}"]
    with start_audit(binary, directory, True, options, has_mixed_load=True) as audit:
        check_unpaid_fees(audit)
        check_agreement(audit)
    return report_violations(audit.history)


if __name__ == "__main__":
    sys.exit(main())
