"""Restarts a devnet's chain twice, with endorser blocks in each era, and checks every status."""

import argparse
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from shutil import rmtree

from devnet import Faucet, Node, parse_outputs
from record_release import ADMIN_TOKEN, require, stop_node
from run import start_devnet

DEVNET_OPTIONS = ["--epoch-length-slots=400"]
# A burst exceeds several ranking blocks, so it needs endorser blocks.
BURST_PAYMENT_COUNT = 150
PADDING_BYTES = 1536
START_DELAY_S = 20


def require_success(node: Node, path: str, body: bytes | None = None) -> None:
    require(lambda: node.send_request(path, body)[0] == 200)


class Drill:
    """Tracks which payments must be confirmed, and which unknown."""

    def __init__(self, binary: Path, directory: Path, nodes: list[Node], faucet: Faucet) -> None:
        self.binary, self.directory, self.nodes, self.faucet = binary, directory, nodes, faucet
        self.faucet.padding_bytes = PADDING_BYTES
        self.kept_ids: list[str] = []
        self.lost_ids: list[str] = []
        self.burst_count = 0

    def run_command(self, node: Node, *arguments: str | Path) -> None:
        command = [node.binary, *arguments, "--config", node.config_file]
        subprocess.run(command, cwd=self.directory, check=True)

    def wait_for_status(self, node: Node, ids: list[str], expected: str | None) -> None:
        """`None` expects 404."""

        def has_status(identifier: str) -> bool:
            code, report = node.send_request(f"/v1/transactions/{identifier}")
            return code == 404 if expected is None else code == 200 and report["status"] == expected

        require(lambda: all(map(has_status, ids)))

    def confirm_burst(self) -> list[str]:
        node = self.nodes[0]
        require_success(node, "/ready")
        outputs = parse_outputs(node.send_request(self.faucet.outputs_path)[1])
        # Another TTL keeps a payment from repeating a lost one.
        self.burst_count += 1
        ids = []
        for _ in range(BURST_PAYMENT_COUNT):
            payment = self.faucet.sign_payment(outputs.pop(0), ttl=2**32 + self.burst_count)
            require_success(node, "/api/v0/tx/submit", payment.cbor)
            outputs.append(payment.created)
            ids.append(payment.id)
        for peer in self.nodes:
            self.wait_for_status(peer, ids, "confirmed")
        return ids

    def download_backup(self) -> Path:
        headers = {"Authorization": f"Bearer {ADMIN_TOKEN}"}
        url = f"http://{self.nodes[0].address}/v1/admin/backup"
        path = self.directory / "node.backup"
        with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as response:
            path.write_bytes(response.read())
        return path

    def lose_history(self, restored_nodes: list[Node]) -> None:
        """Confirm a burst after a backup, kill every node, and restore that backup."""
        backup = self.download_backup()
        self.lost_ids += self.confirm_burst()
        for node in self.nodes:
            node.kill_process()
        for node in restored_nodes:
            rmtree(node.data_directory)
            self.run_command(node, "restore", backup)

    def restart_chain(self, name: str, *create_options: str) -> None:
        first, accept = self.nodes[0], "--accept-history-loss"
        statement, restart = f"{name}-statement.json", f"{name}-restart.json"
        start = f"--start-time-s={int(time.time()) + START_DELAY_S}"
        self.run_command(first, "restart", "create", start, "--output", statement, *create_options)
        signatures = [f"{name}-{node.index}.signature" for node in self.nodes[:-1]]
        for node, signature in zip(self.nodes, signatures, strict=False):
            self.run_command(node, "restart", "sign", accept, "--output", signature, statement)
        self.run_command(first, "restart", "combine", "--output", restart, statement, *signatures)
        for node in self.nodes:
            self.run_command(node, "restart", "install", accept, restart)
            node.start_process()

    def check_chain(self) -> None:
        self.kept_ids += self.confirm_burst()
        history_path = self.faucet.outputs_path.replace("/utxos", "/transactions")
        for node in self.nodes:
            self.wait_for_status(node, self.kept_ids, "confirmed")
            self.wait_for_status(node, self.lost_ids, None)
            require_success(node, history_path)
            listed_ids, page = [], 1
            while entries := node.send_request(f"{history_path}?page={page}")[1]:
                listed_ids += [entry["tx_hash"] for entry in entries]
                page += 1
            if set(listed_ids) & set(self.lost_ids) or set(self.kept_ids) - set(listed_ids):
                raise AssertionError(f"the history index of node {node.index} is wrong")
        command = [str(self.binary), "check", f"--genesis-file={self.directory / 'genesis.json'}"]
        subprocess.run([*command, *(f"http://{node.address}" for node in self.nodes)], check=True)

    def reset_and_upgrade(self) -> None:
        """Lose history under the earlier release, reset it, and upgrade one node at a time."""
        self.lose_history(self.nodes)
        for node in self.nodes:
            self.run_command(node, "reset-signing-record", "--accept-history-loss")
            node.start_process()
        self.kept_ids += self.confirm_burst()
        for node in self.nodes:
            stop_node(node)
            node.binary = self.binary
            node.start_process()
            require_success(node, "/ready")
            if node.index == len(self.nodes) // 2 - 1:
                self.check_chain()

    def run(self) -> None:
        first, last = self.nodes[0], self.nodes[-1]
        stop_node(first)
        table = f'[api]\nadmin_token = "{ADMIN_TOKEN}"'
        first.config_file.write_text(first.config_file.read_text().replace("[api]", table))
        first.start_process()
        self.kept_ids += self.confirm_burst()
        if first.binary != self.binary:
            self.reset_and_upgrade()
        self.check_chain()

        print("A restart from a backup. Two nodes keep their disks.", flush=True)
        self.lose_history(self.nodes[:-2])
        self.restart_chain("first")
        self.check_chain()

        print("A restart at the tip, after half of the pools lose their records.", flush=True)
        # The last block may be one that the other pools have not executed.
        height = first.send_request("/v1/status")[1]["tip"]["height"] - 1
        for node in self.nodes:
            stop_node(node)
        for node in self.nodes[len(self.nodes) // 2 :]:
            next(node.config_file.parent.glob("*.signing-record")).unlink()
        rmtree(last.data_directory)
        self.restart_chain("second", f"--height={height}")
        self.check_chain()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the surge executable")
    parser.add_argument(
        "--old-binary", type=Path, help="the release that starts and resets the chain"
    )
    parser.add_argument("--first-port", type=int, default=27_000)
    arguments = parser.parse_args()
    options = [*DEVNET_OPTIONS, f"--first-port={arguments.first_port}"]
    binary = arguments.binary.resolve()
    first_binary = (arguments.old_binary or binary).resolve()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory) / "devnet"
        with start_devnet(first_binary, directory, options) as (nodes, faucet):
            Drill(binary, directory, nodes, faucet).run()


if __name__ == "__main__":
    main()
