"""Controls the processes of one `surge devnet`, and signs payments from its faucet."""

import hashlib
import http.client
import json
import os
import random
import select
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import cbor2
from nacl.signing import SigningKey

NO_RESPONSE = 0
FEE = 250_000
MAX_METADATA_STRING_BYTES = 64
RECIPIENT_LOVELACE = 1_000_000

Body = bytes | dict[str, Any] | None


def hash_cbor(value: object) -> bytes:
    return hashlib.blake2b(cbor2.dumps(value), digest_size=32).digest()


def wait_until(condition: Callable[[], bool], timeout_s: float, interval_s: float = 0.1) -> bool:
    """Return whether `condition` held within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


class Node:
    """One node process and its HTTP API."""

    def __init__(self, binary: Path, directory: Path, entry: dict[str, Any]) -> None:
        self.binary = binary
        self.index: int = entry["index"]
        self.address: str = entry["api_url"].removeprefix("http://")
        self.peer_address: str = entry["peer_address"]
        self.is_pruned = False
        self.log_offset = 0
        self.config_file: Path = directory / entry["config_file"]
        self.data_directory: Path = directory / entry["data_directory"]
        self.log_file: Path = self.config_file.with_name("restart.log")
        self.pid: int = entry["pid"]
        # A pidfd cannot signal another process after the pid is reused.
        self.pidfd = os.pidfd_open(self.pid)

    def send_request(self, path: str, body: Body = None) -> tuple[int, Any]:
        """Return the status code and the body, decoded if it is JSON, or `NO_RESPONSE`."""
        return self.get_response(path, body)[:2]

    def get_response(self, path: str, body: Body = None) -> tuple[int, Any, dict[str, str]]:
        """Like `send_request`, with the response's headers."""
        headers = {"Content-Type": "application/cbor"}
        if isinstance(body, dict):
            body, headers = json.dumps(body).encode(), {"Content-Type": "application/json"}
        try:
            with closing(http.client.HTTPConnection(self.address, timeout=5)) as connection:
                connection.request("POST" if body else "GET", path, body, headers)
                response = connection.getresponse()
                is_json = response.headers.get_content_type() == "application/json"
                content = json.load(response) if is_json else response.read()
                return response.status, content, dict(response.headers)
        except (OSError, http.client.HTTPException):
            return NO_RESPONSE, None, {}

    def send_signal(self, number: signal.Signals) -> None:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.pidfd, number)

    def has_exited(self) -> bool:
        return bool(select.select([self.pidfd], [], [], 0)[0])

    def kill_process(self) -> None:
        self.send_signal(signal.SIGKILL)
        select.select([self.pidfd], [], [])

    def set_affinity(self, cores: set[int]) -> None:
        for thread in Path(f"/proc/{self.pid}/task").iterdir():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)

    def read_log(self) -> str:
        """Return what the node has logged since the last `start_process`."""
        return self.log_file.read_bytes()[self.log_offset :].decode()

    def start_process(self, subcommand: Sequence[str] = ("node",)) -> None:
        with self.log_file.open("ab") as log:
            self.log_offset = log.tell()
            # The node inherits Python's ignored SIGXFSZ, so a file size limit fails its writes.
            command = [str(self.binary), *subcommand, "--config", str(self.config_file)]
            self.process = subprocess.Popen(command, stderr=log, restore_signals=False)
        os.close(self.pidfd)
        self.pid = self.process.pid
        self.pidfd = os.pidfd_open(self.pid)


@dataclass(frozen=True)
class Output:
    transaction_id: str
    index: int
    lovelace: int


@dataclass(frozen=True)
class Payment:
    id: str
    cbor: bytes
    spent: Output
    created: Output


class Faucet:
    """Pays single outputs back to the faucet's own address."""

    def __init__(self, directory: Path, entry: dict[str, str]) -> None:
        self.padding_bytes = 0
        # Further outputs of each payment, to random addresses.
        self.recipient_count = 0
        envelope = json.loads((directory / entry["signing_key_file"]).read_text())
        self.key = SigningKey(cbor2.loads(bytes.fromhex(envelope["cborHex"])))
        self.outputs_path = f"/api/v0/addresses/{entry['address']}/utxos"
        self.pending_outputs_path = f"/v1/addresses/{entry['address']}/utxos?pending=true"

    def sign_payment(self, spent: Output, fee: int = FEE, ttl: int = 2**32) -> Payment:
        public_key = bytes(self.key.verify_key)
        address = b"\x60" + hashlib.blake2b(public_key, digest_size=28).digest()
        inputs = [[bytes.fromhex(spent.transaction_id), spent.index]]
        # The seed makes a payment that is signed again identical.
        generator = random.Random(str(spent))
        change = spent.lovelace - fee - self.recipient_count * RECIPIENT_LOVELACE
        outputs = [(address, change)] + [
            (b"\x60" + generator.randbytes(28), RECIPIENT_LOVELACE)
            for _ in range(self.recipient_count)
        ]
        body = {0: inputs, 1: outputs, 2: fee, 3: ttl}
        metadata = None
        if string_count := self.padding_bytes // MAX_METADATA_STRING_BYTES:
            metadata = {
                0: [generator.randbytes(MAX_METADATA_STRING_BYTES) for _ in range(string_count)]
            }
            body[7] = hash_cbor(metadata)
        digest = hash_cbor(body)
        witnesses = {0: [[public_key, self.key.sign(digest).signature]]}
        created = Output(digest.hex(), 0, change)
        return Payment(digest.hex(), cbor2.dumps([body, witnesses, True, metadata]), spent, created)


def parse_outputs(utxos: list[dict[str, Any]]) -> list[Output]:
    return [
        Output(utxo["tx_hash"], utxo["output_index"], int(utxo["amount"][0]["quantity"]))
        for utxo in utxos
    ]
