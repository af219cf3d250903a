"""Runs `surge verify` on a node's proof, and on altered copies of it."""

import json
import random
import subprocess
import tempfile
from typing import Any

from clients import History
from devnet import Node

REJECTION_EXIT_CODE = 2


def run_verifier(node: Node, proof: dict[str, str]) -> tuple[int, Any, str]:
    """Return the exit code, the printed verdict or `None`, and the error message."""
    genesis_file = node.config_file.parents[1] / "genesis.json"
    with tempfile.NamedTemporaryFile("w") as file:
        print(json.dumps(proof), file=file, flush=True)
        command = [str(node.binary), "verify", file.name, f"--genesis={genesis_file}"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
    return result.returncode, json.loads(result.stdout or "null"), result.stderr


def alter_proof(proof: dict[str, str]) -> dict[str, str]:
    """Flip a bit of the id or of the content, or remove or repeat a byte."""
    field = random.choice(["transaction_id", *["cbor"] * 9])
    content = bytes.fromhex(proof[field])
    index = random.randrange(len(content))
    flipped = bytes([content[index] ^ 1 << random.randrange(8)])
    middle = random.choice([flipped, flipped, flipped, b"", content[index : index + 1] * 2])
    return proof | {field: (content[:index] + middle + content[index + 1 :]).hex()}


def verify_proof(history: History, node: Node, proof: dict[str, str]) -> Any:
    """Return the verdict on `proof`, with the genesis as the anchor."""
    exit_code, verdict, message = run_verifier(node, proof)
    is_confirmed = bool(verdict) and verdict["status"] == "confirmed"
    holds = bool(verdict) and exit_code == (0 if is_confirmed else REJECTION_EXIT_CODE)
    history.check_claim(holds, "a node's proof is valid", (node.index, message, proof))
    altered = alter_proof(proof)
    result = run_verifier(node, altered)
    holds = result[:2] == (REJECTION_EXIT_CODE, None)
    history.check_claim(holds, "an altered proof is rejected", (result, altered))
    return verdict
