"""Credits deposits exactly once, and only when their block is confirmed."""

import sqlite3
from collections.abc import Iterator

from gateway import Gateway

SCHEMA = """
CREATE TABLE IF NOT EXISTS accounts (address TEXT PRIMARY KEY, lovelace INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS credited_blocks (height INTEGER PRIMARY KEY);
"""


class DepositLedger:
    def __init__(self, gateway: Gateway, database_path: str) -> None:
        self.gateway = gateway
        self.database = sqlite3.connect(database_path)
        self.database.executescript(SCHEMA)

    def open_account(self, address: str) -> None:
        with self.database:
            self.database.execute("INSERT INTO accounts VALUES (?, 0)", [address])

    def get_balance(self, address: str) -> int:
        query = "SELECT lovelace FROM accounts WHERE address = ?"
        return int(self.database.execute(query, [address]).fetchone()[0])

    def follow_chain(self) -> Iterator[int]:
        """Credits each confirmed block after the last credited one, and yields its height."""
        query = "SELECT coalesce(max(height), 0) + 1 FROM credited_blocks"
        (next_height,) = self.database.execute(query).fetchone()
        for height in self.gateway.stream_confirmed_heights(next_height):
            # One database transaction, so a crash neither skips nor repeats a block.
            with self.database:
                self.database.execute("INSERT INTO credited_blocks VALUES (?)", [height])
                self.database.executemany(
                    "UPDATE accounts SET lovelace = lovelace + ? WHERE address = ?",
                    self._read_payments(height),
                )
            yield height

    def _read_payments(self, height: int) -> Iterator[tuple[int, str]]:
        for transaction_id in self.gateway.get_json(f"/v1/blocks/{height}/transactions"):
            for output in self.gateway.get_json(f"/api/v0/txs/{transaction_id}/utxos")["outputs"]:
                quantities = {entry["unit"]: entry["quantity"] for entry in output["amount"]}
                yield int(quantities["lovelace"]), output["address"]
