"""One surge node: pycardano's own Blockfrost client, and the /v1 routes that it lacks."""

import contextlib
import itertools
import json
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import pycardano as cardano
import requests
from blockfrost.utils import ApiError, convert_json_to_object
from fees import sign_with_recommended_fee

REQUEST_TIMEOUT_S = 30
STATUS_TIMEOUT_S = 600
POLL_INTERVAL_S = 1
BLOCKFROST_PAGE_SIZE = 100
# A proxy answers these, without Retry-After, while its node is down.
PROXY_STATUS_CODES = (502, 503, 504)


@contextlib.contextmanager
def suppress_transient_errors() -> Iterator[None]:
    """Suppresses a failed connection, also behind a proxy, and an error with Retry-After."""
    try:
        yield
    except requests.RequestException as error:
        response = error.response
        if not (
            response is None
            or response.status_code in PROXY_STATUS_CODES
            or "Retry-After" in response.headers
        ):
            raise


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
        # The SDK's own pagination discards the headers of an error, which `list_rows` needs.
        self.context.api.address_utxos = self._list_blockfrost_outputs

    def get_json(self, path: str, **parameters: str | int) -> Any:
        response = requests.get(self.url + path, parameters, timeout=REQUEST_TIMEOUT_S)
        response.raise_for_status()
        return response.json()

    def list_rows(self, path: str, page_size: int, **parameters: str | int) -> list[Any]:
        """Returns all pages of the outputs at `path`, by reference if the chain order is unknown."""
        try:
            return self._read_pages(path, page_size, parameters)
        except requests.HTTPError as error:
            if error.response is None or "Surge-Unknown-Order" not in error.response.headers:
                raise
            # The node lacks the chain order until it has backfilled the blocks that it skipped.
            return self._read_pages(f"/by-reference{path}", page_size, parameters)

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
        fees = self.get_json("/v1/fees")
        # A release that omits the field implements only version 1.
        version = self.get_json("/v1/status").get("protocol_version", 1)
        transaction = sign_with_recommended_fee(builder, wallet.key, wallet.address, fees, version)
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
            with suppress_transient_errors():
                report: dict[str, Any] = requests.get(url, timeout=REQUEST_TIMEOUT_S).json()
                if report.get("status") == "confirmed":
                    return report
                if report.get("final"):
                    reason = report.get("reason", "a script failed and its collateral was taken")
                    raise RuntimeError(f"transaction {transaction_id} {report['status']}: {reason}")
            time.sleep(POLL_INTERVAL_S)
        raise TimeoutError(f"{transaction_id} is not confirmed after {STATUS_TIMEOUT_S} s")

    def wait_for_confirmed_height(self, min_height: int) -> int:
        """Returns the confirmed height once it is at least `min_height`."""
        while True:
            with suppress_transient_errors():
                height: int = self.get_json("/v1/status")["confirmed"]["height"]
                if height >= min_height:
                    return height
            time.sleep(POLL_INTERVAL_S)

    def read_confirmed_blocks(self, addresses: list[str], heights: range) -> Iterator[Any]:
        """Yields the final blocks at `heights` that touch `addresses`. Reconnects after a failure."""
        next_height = heights.start
        while True:
            with suppress_transient_errors():
                path = f"/v1/feed?confirmed=true&from_height={next_height}"
                for message in self._read_messages(path, addresses):
                    event = json.loads(message.get(b"data", b"{}"))
                    if event.get("type") == "confirmation" and event["height"] in heights:
                        yield event
                    confirmed_height = int(message.get(b"id", b"0").split(b"-")[0])
                    next_height = max(next_height, confirmed_height + 1)
                    if next_height >= heights.stop:
                        return
            time.sleep(POLL_INTERVAL_S)

    def read_events(self, path: str, addresses: list[str]) -> Iterator[Any]:
        """Yields the server-sent events of the feed at `path`."""
        for message in self._read_messages(path, addresses):
            if b"data" in message:
                yield json.loads(message[b"data"])

    def _read_pages(self, path: str, page_size: int, parameters: dict[str, str | int]) -> list[Any]:
        rows: list[Any] = []
        for page in itertools.count(1):
            page_rows = self.get_json(path, count=page_size, page=page, **parameters)
            rows.extend(page_rows)
            if len(page_rows) < page_size:
                break
        return rows

    def _list_blockfrost_outputs(self, address: str, **_: Any) -> Any:
        """Returns and raises what `BlockFrostApi.address_utxos` does with `gather_pages`."""
        path = f"/pending/api/v0/addresses/{address}/utxos"
        try:
            rows = self.list_rows(path, BLOCKFROST_PAGE_SIZE)
        except requests.HTTPError as error:
            raise ApiError(error.response) from error
        return convert_json_to_object(rows)  # type: ignore[no-untyped-call]

    def _read_messages(self, path: str, addresses: list[str]) -> Iterator[dict[bytes, bytes]]:
        url, body = self.url + path, {"addresses": addresses}
        with requests.post(url, json=body, stream=True, timeout=REQUEST_TIMEOUT_S) as response:
            response.raise_for_status()
            message = {}
            for line in response.iter_lines(chunk_size=None):
                if line:
                    name, _, value = line.partition(b":")
                    message[name] = value
                else:
                    yield message
                    message = {}
