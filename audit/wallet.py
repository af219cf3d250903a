"""Signs the transactions of the mixed load. Each has one input."""

import hashlib
import random
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import cbor2
from devnet import FEE, MAX_METADATA_STRING_BYTES, Output, hash_cbor
from nacl.signing import SigningKey

# The Plutus V3 programs `(lam _ (con unit ()))` and `(lam _ (error))`.
PASSING_SCRIPT = bytes.fromhex("450101002499")
FAILING_SCRIPT = bytes.fromhex("450101002601")
SCRIPTS_BY_KIND = {
    "passing_script": PASSING_SCRIPT,
    "failing_script": FAILING_SCRIPT,
    "forfeiture": FAILING_SCRIPT,
}
EXECUTION_UNITS = [10_000, 1_000_000]


@dataclass(frozen=True)
class Transaction:
    id: str
    kind: str
    cbor: bytes
    spent: Output
    created: list[Output]
    ttl: int | None


class Wallet:
    def __init__(self, key: SigningKey, cost_model: list[int]) -> None:
        self.key, self.cost_model = key, cost_model
        self.address = b"\x60" + hashlib.blake2b(bytes(key.verify_key), digest_size=28).digest()

    def sign_transaction(
        self,
        kind: str,
        spent: Output,
        payments: Sequence[tuple[bytes, int]] = (),
        fee: int = FEE,
        ttl: int | None = None,
        padding_bytes: int = 0,
    ) -> Transaction:
        """Output 0 is the change. The `kind` "forfeiture" has `is_valid` false."""
        change = spent.lovelace - fee - sum(lovelace for _, lovelace in payments)
        outputs = [(self.address, change), *payments]
        inputs = [[bytes.fromhex(spent.transaction_id), spent.index]]
        body: dict[int, Any] = {0: inputs, 1: list(outputs), 2: fee}
        witnesses: dict[int, Any] = {}
        metadata = None
        if ttl is not None:
            body[3] = ttl
        if count := padding_bytes // MAX_METADATA_STRING_BYTES:
            metadata = {0: [random.randbytes(MAX_METADATA_STRING_BYTES) for _ in range(count)]}
            body[7] = hash_cbor(metadata)
        if script := SCRIPTS_BY_KIND.get(kind):
            mint = {hashlib.blake2b(b"\x03" + script, digest_size=28).digest(): {b"": 1}}
            witnesses = {5: [[1, 0, 0, EXECUTION_UNITS]], 7: [script]}
            script_data = cbor2.dumps(witnesses[5]) + cbor2.dumps({2: self.cost_model})
            body[1][0] = (self.address, [change, mint])
            body |= {9: mint, 11: hashlib.blake2b(script_data, digest_size=32).digest(), 13: inputs}
        digest = hash_cbor(body)
        witnesses = {0: [[bytes(self.key.verify_key), self.key.sign(digest).signature]]} | witnesses
        cbor = cbor2.dumps([body, witnesses, kind != "forfeiture", metadata])
        created = [Output(digest.hex(), index, value) for index, (_, value) in enumerate(outputs)]
        return Transaction(digest.hex(), kind, cbor, spent, created, ttl)
