"""One surge node: pycardano's own Blockfrost client, and the /v1 routes that it lacks."""

import json
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

import pycardano as cardano
import requests

REQUEST_TIMEOUT_S = 30
STATUS_TIMEOUT_S = 600
POLL_INTERVAL_S = 1


@dataclass
class Wallet:
    key: cardano.SigningKey = field(default_factory=cardano.PaymentSigningKey.generate)

    @property
    def key_hash(self) -> cardano.VerificationKeyHash:
        return self.key.to_verification_key().hash()

    @property
    def address(self) -> cardano.Address:
        return cardano.Address(self.key_hash, network=cardano.Network.TESTNET)


class Gateway:
    def __init__(self, url: str) -> None:
        self.url = url
        # Under /pending, the SDK sees the outputs of the network's pending transactions.
        self.context = cardano.BlockFrostChainContext("surge", base_url=f"{url}/pending/api")

    def get_json(self, path: str, **parameters: str | int) -> Any:
        response = requests.get(self.url + path, parameters, timeout=REQUEST_TIMEOUT_S)
        response.raise_for_status()
        return response.json()

    def list_spendable_outputs(self, address: cardano.Address) -> list[cardano.UTxO]:
        """Returns the outputs that `address` has once the pending transactions land."""
        return self.context.utxos(address)

    def begin_transaction(self, wallet: Wallet) -> cardano.TransactionBuilder:
        """Returns a builder that may spend the pending outputs of `wallet`."""
        builder = cardano.TransactionBuilder(self.context)
        builder.potential_inputs.extend(self.list_spendable_outputs(wallet.address))
        return builder

    def submit_transaction(self, builder: cardano.TransactionBuilder, wallet: Wallet) -> str:
        """Balances and signs `builder` with `wallet`, and returns the pending transaction's id."""
        transaction = builder.build_and_sign([wallet.key], change_address=wallet.address)
        return str(self.context.submit_tx(transaction))

    def pay_value(self, sender: Wallet, receiver: cardano.Address, value: cardano.Value) -> str:
        builder = self.begin_transaction(sender)
        builder.add_output(cardano.TransactionOutput(receiver, value))
        return self.submit_transaction(builder, sender)

    def wait_for_confirmation(self, transaction_id: str) -> dict[str, Any]:
        """Returns the status once it is `confirmed`. Raises on a final `failed` or `expired`."""
        deadline = time.monotonic() + STATUS_TIMEOUT_S
        while time.monotonic() < deadline:
            url = f"{self.url}/v1/transactions/{transaction_id}"
            # An error body has no `status`: the node is catching up or has not seen the id yet.
            report: dict[str, Any] = requests.get(url, timeout=REQUEST_TIMEOUT_S).json()
            if report.get("status") == "confirmed":
                return report
            if report.get("final"):
                reason = report.get("reason", "a script failed and its collateral was taken")
                raise RuntimeError(f"transaction {transaction_id} {report['status']}: {reason}")
            time.sleep(POLL_INTERVAL_S)
        raise TimeoutError(f"{transaction_id} is not confirmed after {STATUS_TIMEOUT_S} s")

    def stream_confirmed_blocks(
        self,
        addresses: list[str],
        from_height: int,
        should_stop: Callable[[], bool] = lambda: False,
    ) -> Iterator[Any]:
        """Yields each final block that touches `addresses`, and reconnects after a failure."""
        while not should_stop():
            try:
                path = f"/v1/feed?confirmed=true&from_height={from_height}"
                for event in self.read_events(path, addresses, should_stop):
                    if event["type"] == "confirmation":
                        from_height = event["height"] + 1
                        yield event
            except requests.RequestException as error:
                if error.response is not None and "Retry-After" not in error.response.headers:
                    raise
            time.sleep(POLL_INTERVAL_S)

    def read_events(
        self, path: str, addresses: list[str], should_stop: Callable[[], bool] = lambda: False
    ) -> Iterator[Any]:
        """Yields the server-sent events of the feed at `path`.

        It calls `should_stop` after each line arrives. An idle feed sends comment lines.
        """
        url, body = self.url + path, {"addresses": addresses}
        with requests.post(url, json=body, stream=True, timeout=REQUEST_TIMEOUT_S) as response:
            response.raise_for_status()
            for line in response.iter_lines(chunk_size=None):
                if should_stop():
                    return
                if line.startswith(b"data:"):
                    yield json.loads(line.removeprefix(b"data:"))
