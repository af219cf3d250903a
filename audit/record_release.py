"""Records the files of a release's pool, as a fixture for crates/surge-node/tests/released."""

import argparse
import json
import random
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

from devnet import Faucet, Node, parse_outputs, wait_until
from mixed_load import get_cost_model
from run import start_devnet
from wallet import Wallet

ADMIN_TOKEN = "the token of a test fixture"
DEVNET_OPTIONS = ["--epoch-length-slots=400"]
# A burst exceeds several ranking blocks, so it needs endorser blocks.
BURST_PAYMENT_COUNT = 200
PADDING_BYTES = 1536
TIMEOUT_S = 180


def require(condition: Callable[[], bool]) -> None:
    if not wait_until(condition, TIMEOUT_S):
        raise TimeoutError(f"the condition did not hold within {TIMEOUT_S} s")


class Recorder:
    """Submits transactions to one node."""

    def __init__(self, node: Node, faucet: Faucet) -> None:
        self.node = node
        self.wallet = Wallet(faucet.key, get_cost_model(node))
        self.funds = parse_outputs(node.send_request(faucet.outputs_path)[1])
        self.ids: list[str] = []

    def submit_transaction(self, kind: str, padding_bytes: int = 0) -> None:
        spent = self.funds.pop(0)
        # Equal padding keeps the archive small.
        random.seed(0)
        transaction = self.wallet.sign_transaction(kind, spent, padding_bytes=padding_bytes)
        require(lambda: self.node.send_request("/api/v0/tx/submit", transaction.cbor)[0] == 200)
        self.ids.append(transaction.id)
        if kind == "payment":
            self.funds.append(transaction.created[0])

    def submit_burst(self) -> None:
        for _ in range(BURST_PAYMENT_COUNT):
            self.submit_transaction("payment", PADDING_BYTES)

    def get_statuses(self) -> dict[str, str]:
        paths = {identifier: f"/v1/transactions/{identifier}" for identifier in self.ids}
        return {key: self.node.send_request(path)[1]["status"] for key, path in paths.items()}

    def wait_while(self, *statuses: str) -> None:
        require(lambda: set(self.get_statuses().values()).isdisjoint(statuses))


def stop_node(node: Node) -> None:
    node.send_signal(signal.SIGTERM)
    require(node.has_exited)


def record_pool(nodes: list[Node], faucet: Faucet, directory: Path) -> None:
    """Leave node 0 stopped, with confirmed, included and pending transactions."""
    node = nodes[0]
    stop_node(node)
    config = node.config_file.read_text()
    node.config_file.write_text(config.replace("[api]", f'[api]\nadmin_token = "{ADMIN_TOKEN}"'))
    node.start_process()
    require(lambda: node.send_request("/ready")[0] == 200)
    recorder = Recorder(node, faucet)
    recorder.submit_burst()
    for kind in ("passing_script", "forfeiture"):
        recorder.submit_transaction(kind)
    recorder.wait_while("pending", "included")
    # The first query of a history creates the history index.
    history_path = faucet.outputs_path.replace("/utxos", "/transactions")
    require(lambda: node.send_request(history_path)[0] == 200)
    require(lambda: node.send_request("/v1/status")[1]["confirmed"]["slot"] > 400)
    recorder.submit_burst()
    recorder.wait_while("pending")
    # Without its peers, the node soon stops forging and confirming.
    for peer in nodes[1:]:
        peer.kill_process()
    recorder.submit_transaction("payment")
    time.sleep(1)
    status = node.send_request("/v1/status")[1]
    headers = {"Authorization": f"Bearer {ADMIN_TOKEN}"}
    request = urllib.request.Request(f"http://{node.address}/v1/admin/backup", headers=headers)
    with urllib.request.urlopen(request) as response:
        (directory / "node.backup").write_bytes(response.read())
    (directory / "statuses.json").write_text(json.dumps(recorder.get_statuses()))
    stop_node(node)
    print(json.dumps(status, indent=2))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the surge executable of the release")
    parser.add_argument("archive", type=Path, help="the .tar.zst file to write")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory) / "devnet"
        with start_devnet(arguments.binary.resolve(), directory, DEVNET_OPTIONS) as (nodes, faucet):
            record_pool(nodes, faucet, directory)
        command = ["tar", "--create", "--use-compress-program=zstd -19 --long=27"]
        command += [f"--file={arguments.archive.resolve()}", "--exclude=*.log", "--numeric-owner"]
        members = ["genesis.json", "node.backup", "statuses.json", "node-0"]
        subprocess.run([*command, *members], cwd=directory, check=True)


if __name__ == "__main__":
    main()
