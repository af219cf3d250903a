"""Upgrades a loaded devnet of an earlier release node by node, and checks every answer."""

import argparse
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from devnet import wait_until
from mixed_load import get_cost_model
from phases import CONVERGENCE_TIMEOUT_S, Audit
from run import report_violations, start_audit
from wallet import Wallet

EPOCH_LENGTH_SLOTS = 240
ACTIVATION_TIMEOUT_S = 300
RESTART_INTERVAL_S = 8
# The newest version that a devnet, which has no cold keys, can endorse.
PROTOCOL_VERSION = 3


def confirm_forfeiture(audit: Audit) -> str | None:
    """Return the id of a transaction whose script has failed, if the chain runs Plutus."""
    node = audit.nodes[0]
    if node.send_request("/v1/parameters")[1].get("protocol_version", 1) == 1:
        return None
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


def restart_nodes(audit: Audit, binary: Path) -> None:
    for node in audit.nodes:
        node.send_signal(signal.SIGTERM)
        has_stopped = wait_until(node.has_exited, CONVERGENCE_TIMEOUT_S)
        audit.history.check_claim(has_stopped, "SIGTERM stops a node", node.index)
        node.binary = binary
        node.start_process()
        audit.check_convergence()
        time.sleep(RESTART_INTERVAL_S)
        if node.index == len(audit.nodes) // 2:
            audit.check_confirmation()


def activate_version(audit: Audit, binary: Path) -> None:
    node = audit.nodes[0]
    if node.send_request("/v1/parameters")[1].get("protocol_version", 1) >= PROTOCOL_VERSION:
        return
    directory = node.config_file.parent.parent
    epoch = node.send_request("/v1/status")[1]["epoch"] + 3
    command = [str(binary), "pool", "endorse-version", f"--version={PROTOCOL_VERSION}"]
    command += [f"--epoch={epoch}", f"--api-url=http://{node.address}"]
    command += [f"--payment-key={directory / 'faucet.skey'}"]
    command += [str(node.config_file.with_name("keys.json")) for node in audit.nodes]
    subprocess.run(command, check=True)

    def has_activated() -> bool:
        answers = [node.send_request("/v1/parameters")[1] or {} for node in audit.nodes]
        return all(answer.get("protocol_version") == PROTOCOL_VERSION for answer in answers)

    is_active = wait_until(has_activated, ACTIVATION_TIMEOUT_S, 1)
    audit.history.check_claim(is_active, "every node activates the version")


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
    arguments = parser.parse_args()
    options = [f"--epoch-length-slots={EPOCH_LENGTH_SLOTS}"]
    old_binary = arguments.old_binary.resolve()
    with start_audit(old_binary, arguments.output_directory, True, options) as audit:
        forfeiture_id = confirm_forfeiture(audit)
        for run_phase in (restart_nodes, activate_version, replay_history):
            audit.history.phase = run_phase.__name__
            print(f"Phase {audit.history.phase}", flush=True)
            run_phase(audit, arguments.new_binary.resolve())
            audit.check_convergence()
            audit.check_confirmation()
            if forfeiture_id:
                check_forfeiture(audit, forfeiture_id)
        for log_file in arguments.output_directory.glob("devnet/*/*.log"):
            has_ban = "banned a peer" in log_file.read_text()
            audit.history.check_claim(not has_ban, "no node bans another", log_file)
    return report_violations(audit.history)


if __name__ == "__main__":
    sys.exit(main())
