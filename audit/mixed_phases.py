"""The phases that need the mixed load."""

import json
import os
import random
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from devnet import FEE, wait_until
from mixed_load import Trader
from phases import CONVERGENCE_TIMEOUT_S, POOL_COUNT, flip_bits
from snapshot_phases import SnapshotAudit

FAULT_DURATION_S = 40
RANDOM_FAULTS_DURATION_S = 240
# Eight traders then offer about three times the capacity of a slow link.
FEE_WAR_BATCH_SIZE = 12
FEE_WAR_PADDING_BYTES = 4_000
RETAINED_BLOCK_COUNT = 3
# A store keeps a bundle for as long as a later block could reference it, about 315 s.
PRUNING_DELAY_S = 360


class MixedAudit(SnapshotAudit):
    traders: list[Trader]

    @contextmanager
    def partition_nodes(self, *indexes: int) -> Iterator[None]:
        def write_partition(side: tuple[int, ...]) -> None:
            for node in self.nodes:
                peers = [
                    peer.peer_address
                    for peer in self.nodes
                    if (peer.index in side) != (node.index in side)
                ]
                node.config_file.with_name("partition.json").write_text(json.dumps(peers))

        write_partition(indexes)
        yield
        write_partition(())

    def check_cause(self, index: int, cause: str) -> None:
        def list_causes() -> list[str]:
            problems = self.get_answer(self.nodes[index], "/v1/status")["problems"]
            return [problem["cause"] for problem in problems]

        holds = wait_until(lambda: cause in list_causes(), CONVERGENCE_TIMEOUT_S)
        self.history.check_claim(holds, f"a node reports `{cause}`", (index, list_causes()))

    def run_partitions(self) -> None:
        with self.partition_nodes(1, 2):
            time.sleep(FAULT_DURATION_S)
            self.check_cause(1, "no_majority_evidence")
        self.check_convergence()
        with self.partition_nodes(4, 5, 6):
            time.sleep(FAULT_DURATION_S)
            self.check_cause(4, "no_majority_evidence")
            self.check_cause(0, "no_quorum")

    def run_random_faults(self) -> None:
        """Overlap a partition, a pause, a crash and a lost disk, each on random nodes."""
        deadline = time.monotonic() + RANDOM_FAULTS_DURATION_S
        while time.monotonic() < deadline:
            faults = [self.partition_nodes, self.pause_nodes, self.stop_nodes]
            with ExitStack() as active_faults:
                for start_fault in random.sample(faults, random.randint(1, len(faults))):
                    indexes = random.sample(range(POOL_COUNT), random.choice([1, 1, 2, 2, 3, 4]))
                    print(f"  {time.time():.1f} {start_fault.__name__} {indexes}", flush=True)
                    active_faults.enter_context(start_fault(*indexes))
                    time.sleep(random.choice([0.3, 2, 6, 18]))
            if random.random() < 0.3:
                index = random.randrange(POOL_COUNT)
                print(f"  {time.time():.1f} wipe_disks [{index}]", flush=True)
                self.wipe_disks(index)
            time.sleep(random.choice([0.3, 3, 10]))

    def run_cpu_shortage(self) -> None:
        """Limit three pools, and then all, to a twentieth of one core each."""
        cores = os.sched_getaffinity(0)
        for count in (3, POOL_COUNT):
            for node in self.nodes[:count]:
                node.set_affinity({random.choice(list(cores))})
            deadline = time.monotonic() + FAULT_DURATION_S
            while time.monotonic() < deadline:
                with self.pause_nodes(*range(count)):
                    time.sleep(0.19)
                time.sleep(0.01)
        for node in self.nodes:
            node.set_affinity(cores)

    def run_fee_war(self) -> None:
        refusal_count = sum(trader.overload_count for trader in self.traders)
        first = self.traders[0]
        settings = first.padding_bytes, first.batch_size, first.fee_range
        for step in range(8):
            for trader in self.traders:
                trader.fee_range = ((2 + step) * FEE, 4 * (2 + step) * FEE)
                trader.batch_size, trader.padding_bytes = FEE_WAR_BATCH_SIZE, FEE_WAR_PADDING_BYTES
            time.sleep(10)
            if step == 5:
                self.restart_nodes(3)
        for trader in self.traders:
            trader.padding_bytes, trader.batch_size, trader.fee_range = settings
        refusal_count = sum(trader.overload_count for trader in self.traders) - refusal_count
        self.history.check_claim(refusal_count > 0, "coverage: the nodes are overloaded")
        print(f"  {refusal_count} transactions got 425")

    def run_equivocation(self) -> None:
        faulty_nodes, status = self.nodes[-2:], self.get_answer(self.nodes[0], "/v1/status")
        start_ms = status["current_slot"] * status["slot_length_ms"]
        fault = {
            "kind": "equivocate",
            "nodes": [node.index for node in faulty_nodes],
            "start_ms": start_ms,
            "end_ms": start_ms + 2_000 * FAULT_DURATION_S,
            "skew_ms": 0,
            "seed": 0,
        }
        for node in faulty_nodes:
            faults_file = node.config_file.with_name("faults.json")
            faults_file.write_text(json.dumps([fault]))
            self.history.equivocator_indexes.add(node.index)
            node.kill_process()
            node.start_process(["faulty-node", "--faults", str(faults_file)])
        time.sleep(2 * FAULT_DURATION_S)
        count = self.get_metric(self.nodes[0], "surge_equivocations_total")
        self.history.check_claim(count > 0, "coverage: a pool equivocates")
        print(f"  node 0 saw {count:.0f} equivocations")

    def run_signature_log(self) -> None:
        """Damage, truncate or delete the file `signatures`, and restart every node at once."""
        files = [node.data_directory / "signatures" for node in self.nodes]
        for _ in range(3):
            with self.stop_nodes(*range(POOL_COUNT)):
                is_used = any(files[0].read_bytes())
                self.history.check_claim(is_used, "coverage: signatures are logged")
                flip_bits(files[1:2])
                os.truncate(files[2], 100)
                files[3].unlink()
            self.check_convergence()
            time.sleep(10)
            for trader in self.traders:
                trader.check_equivocators()

    def enable_pruning(self, *indexes: int) -> None:
        for node in (self.nodes[index] for index in indexes):
            config = node.config_file.read_text()
            node.config_file.write_text(f"retained_block_count = {RETAINED_BLOCK_COUNT}\n{config}")
            node.is_pruned = True
        self.restart_nodes(*indexes)

    def run_pruning(self) -> None:
        """Only node 0 keeps the whole history."""
        self.enable_pruning(*range(1, POOL_COUNT))
        time.sleep(PRUNING_DELAY_S)
        with self.pause_nodes(2):
            time.sleep(2 * FAULT_DURATION_S)
        self.check_convergence()
        self.wipe_disks(5)
        self.history.check_claim(self.history.answer_counts[410] > 0, "coverage: data is pruned")
