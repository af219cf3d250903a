"""Credits deposits of ada and tokens exactly once, and only when their block is confirmed.

An output whose transaction spends from the same deposit address is change, and is not credited.
So sweep to an address that is no account, and do not pay a withdrawal to an account from that
account's outputs.
"""

import sqlite3
import threading
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from gateway import Gateway

# Keeps a feed's filter well below the node's limit of 4 MiB per request.
MAX_FILTER_ADDRESS_COUNT = 10_000

# A quantity is text, because a token's balance can exceed SQLite's 64-bit integers.
SCHEMA = """
CREATE TABLE IF NOT EXISTS accounts (address TEXT PRIMARY KEY);
CREATE TABLE IF NOT EXISTS balances (
    address TEXT, unit TEXT, quantity TEXT NOT NULL, PRIMARY KEY (address, unit)
);
CREATE TABLE IF NOT EXISTS account_outputs (reference TEXT PRIMARY KEY, address TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS credited_blocks (height INTEGER PRIMARY KEY);
"""


class DepositLedger:
    def __init__(self, gateway: Gateway, database_path: str) -> None:
        """Opens the database. A new one starts at the current confirmed block."""
        self.gateway = gateway
        self.database = sqlite3.connect(database_path, check_same_thread=False)
        # Guards the connection, so that other threads can use the ledger during `follow_chain`.
        self.lock = threading.RLock()
        self.database.executescript(SCHEMA)
        if self._get_credited_height() is None:
            self._credit_block(gateway.get_json("/v1/status")["confirmed"]["height"], [])

    def open_account(self, address: str) -> None:
        """Adds an unused address, also while `follow_chain` runs. Publish it only afterwards."""
        with self.lock, self.database:
            self.database.execute("INSERT INTO accounts VALUES (?)", [address])

    def get_balance(self, address: str, unit: str = "lovelace") -> int:
        query = "SELECT quantity FROM balances WHERE address = ? AND unit = ?"
        return sum(map(int, self._select_column(query, address, unit)))

    def follow_chain(self) -> Iterator[int]:
        """Credits each further confirmed block that touches an account, and yields its height."""
        while True:
            next_height = (self._get_credited_height() or 0) + 1
            confirmed_height = self.gateway.wait_for_confirmed_height(next_height)
            blocks = self._read_deposits(range(next_height, confirmed_height + 1))
            for height, transactions in sorted(blocks.items()):
                self._credit_block(height, transactions)
                yield height
            if confirmed_height not in blocks:
                self._credit_block(confirmed_height, [])

    def _read_deposits(self, heights: range) -> dict[int, list[Any]]:
        """Returns the transactions that touch an account, by height.

        `heights` are already confirmed, so an account that is opened meanwhile has no deposit there.
        """
        addresses = self._select_column("SELECT address FROM accounts")
        blocks = defaultdict(list)
        for start in range(0, len(addresses), MAX_FILTER_ADDRESS_COUNT):
            subset = addresses[start : start + MAX_FILTER_ADDRESS_COUNT]
            # A transaction may match several subsets, and has only the matching outputs in each.
            for block in self.gateway.read_confirmed_blocks(subset, heights):
                blocks[block["height"]].extend(block["transactions"])
        return blocks

    def _select_column(self, query: str, *parameters: str) -> list[Any]:
        with self.lock:
            return [row[0] for row in self.database.execute(query, parameters)]

    def _get_credited_height(self) -> int | None:
        query = "SELECT max(height) FROM credited_blocks"
        height: int | None = self._select_column(query)[0]
        return height

    def _credit_block(self, height: int, transactions: list[Any]) -> None:
        # One database transaction, so a crash neither skips nor repeats a block.
        with self.lock, self.database:
            self.database.execute("INSERT INTO credited_blocks VALUES (?)", [height])
            for transaction in transactions:
                self._credit_transaction(transaction)

    def _credit_transaction(self, transaction: Any) -> None:
        query = "SELECT address FROM account_outputs WHERE reference = ?"
        spending_addresses = {
            address
            for reference in transaction["inputs"]
            for address in self._select_column(query, reference)
        }
        for output in transaction["outputs"]:
            row = [f"{transaction['id']}#{output['index']}", output["address"]]
            self.database.execute("INSERT INTO account_outputs VALUES (?, ?)", row)
            # Only the exchange can spend from an account, so what returns to it is change. The only
            # output of a `failed` transaction returns collateral. Neither is a deposit.
            if transaction["status"] == "confirmed" and output["address"] not in spending_addresses:
                self._credit_output(output)

    def _credit_output(self, output: Any) -> None:
        for unit, quantity in {"lovelace": output["lovelace"], **output["assets"]}.items():
            balance = self.get_balance(output["address"], unit) + int(quantity)
            row = [output["address"], unit, str(balance)]
            self.database.execute("REPLACE INTO balances VALUES (?, ?, ?)", row)
