"""Tries to undo confirmed blocks with a restart statement that 74.9% of stake has signed.

Each forged file goes to copies of an honest pool, with its store and with an empty disk. A copy must
refuse the file, or sign and answer nothing. As a control, 75% must undo the blocks.
"""

import json
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import cbor2
from checkpoint import DEVNET_OPTIONS, get_json, is_ready, require
from clients import History
from devnet import NO_RESPONSE, Node
from record_release import stop_node
from run import create_parser, create_weighted_devnet, report_violations, start_devnet

STAKE_PERCENTS = [74.9, 0.1, 25]
# After this epoch, an empty disk lacks the committee, so only the node can verify the signatures.
OLD_DISK_EPOCH = 2
LOST_BLOCK_COUNT = 15
START_DELAY_S = 20
OBSERVATION_S = 8


class Drill:
    def __init__(self, history: History, nodes: list[Node], directory: Path) -> None:
        self.history, self.nodes, self.directory = history, nodes, directory
        self.attacker, self.swing_pool, self.victim = nodes
        self.restart_height = 0

    def run_command(self, node: Node, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [str(node.binary), "restart", *arguments, f"--config={node.config_file}"]
        result = subprocess.run(
            command, cwd=self.directory, capture_output=True, text=True, check=False
        )
        self.history.write_event(node, "command", [arguments, result.returncode, result.stderr])
        return result

    def read_file(self, name: str) -> Any:
        return json.loads((self.directory / name).read_text())

    def sign_statement(self, name: str) -> None:
        """Write the signatures `NAME-0` and `NAME-1`, and their combination `NAME.json`."""
        start = f"--start-time-s={int(time.time()) + START_DELAY_S}"
        self.run_command(self.swing_pool, "create", start, f"--output={name}").check_returncode()
        for node in self.nodes[:2]:
            options = ("--accept-history-loss", f"--output={name}-{node.index}")
            self.run_command(node, "sign", *options, name).check_returncode()
        signatures = (f"{name}-0", f"{name}-1")
        for subset in (signatures[:1], signatures[:1] * 2):
            result = self.run_command(self.attacker, "combine", "--output=refused", name, *subset)
            self.history.check_claim(result.returncode != 0, "`combine` needs 75%", subset)
        output = f"--output={name}.json"
        self.run_command(self.attacker, "combine", output, name, *signatures).check_returncode()

    def forge_files(self) -> dict[str, Any]:
        """No file has the second pool's signature on its last statement."""
        valid, harmless = self.read_file("undo.json"), self.read_file("harmless.json")
        statement = valid["statements"][0]
        signature = bytes.fromhex(self.read_file("undo-0")["signature"])

        def replace_signers(bitmap: int) -> Any:
            """Seats are in the order of stake, so bit 0 is the attacker's."""
            certificate = [[len(STAKE_PERCENTS), bytes([bitmap])], signature]
            return valid | {"certificate": cbor2.dumps(certificate).hex()}

        minority = replace_signers(0b001)
        unknown_block = {"height": 10**4, "block": "ab" * 32, "snapshot_index": 50}
        return {
            "74.9%": minority,
            "a bitmap of 100%": replace_signers(0b111),
            "the certificate of a harmless statement": valid
            | {"certificate": harmless["certificate"]},
            "a later snapshot_index": minority
            | {"statements": [statement | {"snapshot_index": 50}]},
            "an unknown block": minority | {"statements": [statement | unknown_block]},
        }

    def check_file(self, name: str, has_store: bool, confirmed: Any) -> None:
        """The victim's only peers are the signers, which run the restarted chain."""
        victim, case = self.victim, f"{name}, {'with' if has_store else 'without'} a store"
        backup = self.directory / "victim"
        shutil.copytree(victim.config_file.parent, backup)
        if not has_store:
            shutil.rmtree(victim.data_directory)
        result = self.run_command(victim, "install", "--accept-history-loss", "forged.json")
        is_parsed = "malformed" not in result.stderr
        self.history.check_claim(is_parsed, "coverage: a forged file is well-formed", result.stderr)
        has_kept_store = not list(victim.data_directory.glob("*.discarded"))
        self.history.check_claim(has_kept_store, "a forged file discards no store", case)
        victim.start_process()
        deadline, status = time.monotonic() + OBSERVATION_S, None
        while time.monotonic() < deadline and not victim.has_exited():
            status = self.history.send_request(victim, "/v1/status")[1] or status
            code, block = self.history.send_request(victim, f"/v1/blocks/{self.restart_height + 1}")
            is_unchanged = code == 200 and block["hash"] == confirmed["hash"]
            holds = (is_unchanged or code in (NO_RESPONSE, 503)) and not is_ready(victim)
            self.history.check_claim(holds, "under 75% undoes no block", (case, code, block))
            time.sleep(0.1)
        causes = [problem["cause"] for problem in status["problems"]] if status else "an exit"
        print(f"  {case}: `install` exited with {result.returncode}; then {causes}", flush=True)
        victim.kill_process()
        shutil.rmtree(victim.config_file.parent)
        backup.rename(victim.config_file.parent)

    def install_statement(self, node: Node) -> None:
        self.run_command(node, "install", "--accept-history-loss", "undo.json").check_returncode()
        node.start_process()

    def run(self) -> None:
        def get_confirmed_height(node: Node) -> int:
            return int(get_json(node, "/v1/status")["confirmed"]["height"])

        require(lambda: get_json(self.victim, "/v1/status")["epoch"] > OLD_DISK_EPOCH)
        stop_node(self.swing_pool)
        old_disk = shutil.copytree(self.swing_pool.data_directory, self.directory / "old-disk")
        self.swing_pool.start_process()
        end_height = get_confirmed_height(self.victim) + LOST_BLOCK_COUNT
        require(lambda: get_confirmed_height(self.victim) > end_height)
        blocks = [get_json(self.victim, f"/v1/blocks/{height}") for height in range(end_height)]
        for node in (self.swing_pool, self.attacker, self.victim):
            stop_node(node)
        self.sign_statement("harmless")
        for node in (self.attacker, self.swing_pool):
            shutil.rmtree(node.data_directory)
            shutil.copytree(old_disk, node.data_directory)
        self.sign_statement("undo")
        self.restart_height = self.read_file("undo")["statements"][0]["height"]
        confirmed = blocks[self.restart_height + 1]
        self.install_statement(self.attacker)
        self.install_statement(self.swing_pool)
        require(lambda: get_confirmed_height(self.attacker) > self.restart_height)
        for name, content in self.forge_files().items():
            (self.directory / "forged.json").write_text(json.dumps(content))
            for has_store in (True, False):
                self.check_file(name, has_store, confirmed)
        self.install_statement(self.victim)
        require(lambda: is_ready(self.victim))
        block = get_json(self.victim, f"/v1/blocks/{self.restart_height + 1}")
        self.history.check_claim(block["hash"] != confirmed["hash"], "control: 75% undoes a block")


def main() -> int:
    arguments = create_parser(__doc__).parse_args()
    binary, directory = arguments.binary.resolve(), arguments.output_directory.resolve()
    directory.mkdir()
    history = History(directory / "history.jsonl.gz")
    options = [*DEVNET_OPTIONS, f"--first-port={arguments.first_port}"]
    create_weighted_devnet(STAKE_PERCENTS, binary, directory / "devnet", options)
    devnet = start_devnet(binary, directory / "devnet", options, len(STAKE_PERCENTS))
    with history.file, devnet as (nodes, _):
        Drill(history, nodes, directory).run()
    return report_violations(history)


if __name__ == "__main__":
    sys.exit(main())
