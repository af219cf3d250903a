"""The example's deposit ledger, against a scripted feed."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pycardano
import pytest
import requests
from deposits import DepositLedger
from gateway import Gateway


@pytest.mark.parametrize(
    "deposits",
    [
        [("new", 50), ("old", 3)],
        [("new", 50)],
    ],
)
@pytest.mark.parametrize("sends_positions", [False, True])
def test_credits_an_account_that_is_opened_while_the_ledger_waits(
    monkeypatch, deposits, sends_positions
):
    def iterate_lines(from_height, addresses):
        if "new" not in addresses:
            ThreadPoolExecutor().submit(ledger.open_account, "new").result()
        for height, (address, lovelace) in list(enumerate(deposits, 1))[from_height - 1 :]:
            output = {"address": address, "lovelace": lovelace, "assets": {}}
            transactions = [{"status": "confirmed", "outputs": [output]}]
            event = {"type": "confirmation", "height": height, "transactions": transactions}
            if address in addresses:
                yield b"data:" + json.dumps(event).encode()
            elif sends_positions:
                yield b": position"
        yield b":"
        pytest.fail("the ledger waits for a further block, and a deposit is not credited")

    def open_feed(url, json, **_):
        lines = iterate_lines(int(url.split("from_height=")[1]), json["addresses"])
        response = SimpleNamespace(raise_for_status=lambda: None, iter_lines=lambda **_: lines)
        return contextlib.nullcontext(response)

    monkeypatch.setattr(requests, "post", open_feed)
    monkeypatch.setattr(pycardano, "BlockFrostChainContext", lambda *_, **__: None)
    monkeypatch.setattr(Gateway, "get_json", lambda *_: {"confirmed": {"height": 0}})
    ledger = DepositLedger(Gateway("unused"), ":memory:")
    ledger.open_account("old")
    assert len(deposits) in ledger.follow_chain()
    assert [(address, ledger.get_balance(address)) for address, _ in deposits] == deposits
