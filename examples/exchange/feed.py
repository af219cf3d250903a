"""Follows the spendable outputs of some addresses on a node's pending feed, without polling."""

import logging
import queue
import threading
from typing import Any

import pycardano as cardano
import requests
from gateway import REQUEST_TIMEOUT_S, Gateway

PAGE_SIZE = 1_000

logger = logging.getLogger(__name__)


def decode_output(transaction_id: str, fields: Any) -> tuple[str, cardano.UTxO]:
    """Returns an output of the /v1 routes with its reference, `id#index`."""
    value = cardano.Value(int(fields["lovelace"]))
    for unit, quantity in fields["assets"].items():
        assets = {bytes.fromhex(unit[:56]): {bytes.fromhex(unit[56:]): int(quantity)}}
        value.multi_asset += cardano.MultiAsset.from_primitive(assets)
    output = cardano.TransactionOutput(cardano.Address.decode(fields["address"]), value)
    if "inline_datum" in fields:
        output.datum = cardano.RawCBOR(bytes.fromhex(fields["inline_datum"]))
    reference = cardano.TransactionInput.from_primitive([transaction_id, fields["index"]])
    return f"{transaction_id}#{fields['index']}", cardano.UTxO(reference, output)


class FeedGateway(Gateway):
    """A gateway that lists the outputs of `addresses` from memory.

    It omits outputs with a reference script, whose bytes the fee of a spend would have to cover.
    """

    def __init__(self, url: str, addresses: list[cardano.Address]) -> None:
        super().__init__(url)
        self.addresses = list(map(str, addresses))
        self.chain_outputs: dict[str, cardano.UTxO] = {}
        # The inputs and the outputs of each pending transaction, parents first.
        self.pending: dict[str, tuple[list[str], dict[str, cardano.UTxO]]] = {}
        self.has_baseline = False
        self.is_closed = False
        self.events: queue.Queue[Any] = queue.Queue()
        threading.Thread(target=self._receive_events, daemon=True).start()

    def list_spendable_outputs(self, address: cardano.Address) -> list[cardano.UTxO]:
        """Omits what any pending transaction spends, even one that may lose its conflict."""
        outputs = dict(self.chain_outputs)
        for inputs, created in self.pending.values():
            apply_transaction(outputs, inputs, created)
        return [output for output in outputs.values() if output.output.address == address]

    def apply_events(self, timeout_s: float) -> set[str]:
        """Waits up to `timeout_s` for an event, applies all that have arrived, and returns their ids."""
        transaction_ids: set[str] = set()
        while True:
            try:
                event = self.events.get(
                    timeout=timeout_s if self.has_baseline else REQUEST_TIMEOUT_S
                )
            except queue.Empty:
                if not self.has_baseline:
                    raise requests.Timeout("the feed has sent no baseline") from None
                return transaction_ids
            self._apply_event(event)
            transaction_ids.add(event.get("id", ""))
            timeout_s = 0

    def close_feed(self) -> None:
        self.is_closed = True

    def _receive_events(self) -> None:
        reason = "the stream has ended"
        try:
            for event in self.read_events("/v1/feed/pending", self.addresses):
                if self.is_closed:
                    break
                self.events.put(event)
        except requests.RequestException as error:
            reason = str(error)
        finally:
            self.events.put({"type": "closed", "reason": reason})

    def _apply_event(self, event: Any) -> None:
        match event["type"]:
            case "pending":
                outputs = (row for row in event["outputs"] if self._is_listed(row))
                created = dict(decode_output(event["id"], row) for row in outputs)
                self.pending[event["id"]] = event["inputs"], created
            case "included":
                apply_transaction(self.chain_outputs, *self.pending.pop(event["id"]))
            case "retraction":
                logger.info("transaction %s is retracted: %s", event["id"], event["reason"])
                del self.pending[event["id"]]
            case "conflict":
                logger.info("transaction %s has a conflict: %s", event["id"], event["conflict"])
            case "baseline":
                self._read_chain_outputs(event["hash"])
                self.has_baseline = True
            case "closed":
                raise requests.ConnectionError(event["reason"])

    def _is_listed(self, fields: Any) -> bool:
        return fields["address"] in self.addresses and "reference_script_hash" not in fields

    def _read_chain_outputs(self, block_hash: str) -> None:
        self.chain_outputs = dict(
            decode_output(row["transaction_id"], row)
            for address in self.addresses
            for row in self.list_rows(f"/v1/addresses/{address}/utxos", PAGE_SIZE, block=block_hash)
            if self._is_listed(row)
        )


def apply_transaction(
    outputs: dict[str, cardano.UTxO], inputs: list[str], created: dict[str, cardano.UTxO]
) -> None:
    outputs.update(created)
    for reference in inputs:
        outputs.pop(reference, None)
