"""Upgrades a loaded devnet of the previous release node by node, and checks every answer."""

import argparse
import json
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from devnet import Node, wait_until
from mixed_load import get_cost_model
from phases import CONVERGENCE_TIMEOUT_S, Audit
from run import report_violations, start_audit, start_devnet
from wallet import Wallet

EPOCH_LENGTH_SLOTS = 240
ACTIVATION_TIMEOUT_S = 300
RESTART_INTERVAL_S = 8
LATEST_PROTOCOL_VERSION = 5
TIMING = {
    "min_gap_slots": 8,
    "slots_per_block": 11,
    "security_parameter": 7855,
    "follow_up_interval_ms": 250,
}


def create_devnet(binary: Path, directory: Path, options: Sequence[str]) -> None:
    """Create a devnet without blocks, whose pools have their cold keys in `pool-INDEX`."""
    with start_devnet(binary, directory, options) as (nodes, _):
        genesis_file = directory / "genesis.json"
        genesis = json.loads(genesis_file.read_text())
    for node, pool in zip(nodes, genesis["ledger"]["pools"], strict=True):
        pool_directory = directory / f"pool-{node.index}"
        subprocess.run([binary, "pool", "create", "--dir", pool_directory], check=True)
        public_keys = json.loads((pool_directory / "pool.json").read_text())
        pool.update({name: public_keys[name] for name in pool.keys() & public_keys.keys()})
        config = node.config_file.read_text()
        shutil.rmtree(node.config_file.parent)
        node.config_file.parent.mkdir()
        node.config_file.write_text(config)
        shutil.copy(pool_directory / "keys.json", node.config_file.parent)
    genesis_file.write_text(json.dumps(genesis | {"start_time_s": int(time.time())}))


def get_protocol_version(node: Node) -> int | None:
    code, parameters = node.send_request("/v1/parameters")
    return parameters["protocol_version"] if code == 200 else None


def confirm_forfeiture(audit: Audit) -> str:
    """Return the id of a transaction whose script has failed."""
    node = audit.nodes[0]
    wallet = Wallet(audit.faucet.key, get_cost_model(node))
    forfeiture = wallet.sign_transaction("forfeiture", audit.funds.pop())
    audit.history.forfeiture_ids.add(forfeiture.id)
    audit.history.send_request(node, "/api/v0/tx/submit", forfeiture.cbor)
    audit.check_confirmation()
    return forfeiture.id


def check_forfeiture(audit: Audit, transaction_id: str) -> None:
    for node in audit.nodes:
        code, report = audit.history.send_request(node, f"/v1/transactions/{transaction_id}")
        holds = code == 200 and report["status"] == "failed" and report["final"]
        audit.history.check_claim(holds, "an earlier forfeiture is `failed`", (node.index, report))


def upgrade_node(audit: Audit, node: Node, binary: Path) -> None:
    node.send_signal(signal.SIGTERM)
    has_stopped = wait_until(node.has_exited, CONVERGENCE_TIMEOUT_S)
    audit.history.check_claim(has_stopped, "SIGTERM stops a node", node.index)
    node.binary = binary
    node.start_process()
    audit.check_convergence()


def restart_nodes(audit: Audit, binary: Path) -> None:
    """Upgrade every node but the last, which stays until the new version is active."""
    for node in audit.nodes[:-1]:
        upgrade_node(audit, node, binary)
        time.sleep(RESTART_INTERVAL_S)
        if node.index == len(audit.nodes) // 2:
            audit.check_confirmation()


def endorse_changes(
    audit: Audit, binary: Path, changes: Sequence[str], is_active_at: Callable[[Node], bool]
) -> None:
    """Endorse `changes` with every pool's cold key, and wait until every node has activated them."""
    node = audit.nodes[0]
    directory = node.config_file.parents[1]
    epoch = node.send_request("/v1/status")[1]["epoch"] + 3
    command = [str(binary), "pool", "endorse", *changes, f"--epoch={epoch}"]
    command += [f"--api-url=http://{node.address}", f"--payment-key={directory / 'faucet.skey'}"]
    processes = [
        subprocess.Popen([*command, f"--dir={directory / f'pool-{pool.index}'}"])
        for pool in audit.nodes
    ]
    exit_codes = [process.wait() for process in processes]
    audit.history.check_claim(not any(exit_codes), "every endorsement lands", exit_codes)
    is_active = wait_until(lambda: all(map(is_active_at, audit.nodes)), ACTIVATION_TIMEOUT_S, 1)
    audit.history.check_claim(is_active, "every node activates the changes", changes)


def activate_version(audit: Audit, binary: Path) -> None:
    old_node = audit.nodes[-1]

    def has_version(node: Node) -> bool:
        if node is not old_node:
            return get_protocol_version(node) == LATEST_PROTOCOL_VERSION
        problems = node.send_request("/v1/status")[1]["problems"]
        return any(problem["cause"] == "unsupported_version" for problem in problems)

    endorse_changes(audit, binary, [f"protocol_version={LATEST_PROTOCOL_VERSION}"], has_version)
    time.sleep(RESTART_INTERVAL_S)
    upgrade_node(audit, old_node, binary)


def activate_timing(audit: Audit, binary: Path) -> None:
    def has_timing(node: Node) -> bool:
        code, report = node.send_request("/v1/timing")
        return code == 200 and TIMING.items() <= report["current"].items()

    changes = [f"timing.{name}={value}" for name, value in TIMING.items()]
    endorse_changes(audit, binary, changes, has_timing)


def replay_history(audit: Audit, _binary: Path) -> None:
    node = audit.nodes[-1]
    with audit.stop_nodes(node.index):
        audit.clients[node.index].forget_admissions()
        shutil.rmtree(node.data_directory)
        # A snapshot would skip the blocks that this phase validates.
        config = node.config_file.read_text()
        node.config_file.write_text(config.replace("threshold_s = ", "threshold_s = 99999"))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary", type=Path, help="the surge executable of the release")
    parser.add_argument("new_binary", type=Path)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("--first-port", type=int, default=27_000)
    arguments = parser.parse_args()
    options = [f"--epoch-length-slots={EPOCH_LENGTH_SLOTS}", f"--first-port={arguments.first_port}"]
    old_binary, directory = arguments.old_binary.resolve(), arguments.output_directory
    phases = (restart_nodes, activate_version, activate_timing, replay_history)
    with start_audit(old_binary, directory, True, options, create_devnet=create_devnet) as audit:
        forfeiture_id = confirm_forfeiture(audit)
        for run_phase in phases:
            audit.history.phase = run_phase.__name__
            print(f"Phase {audit.history.phase}", flush=True)
            run_phase(audit, arguments.new_binary.resolve())
            audit.check_convergence()
            audit.check_confirmation()
            check_forfeiture(audit, forfeiture_id)
        for log_file in directory.glob("devnet/*/*.log"):
            has_ban = "banned a peer" in log_file.read_text()
            audit.history.check_claim(not has_ban, "no node bans another", log_file)
    return report_violations(audit.history)


if __name__ == "__main__":
    sys.exit(main())
