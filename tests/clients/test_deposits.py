"""The example's deposit ledger, against a scripted feed."""

import contextlib
import itertools
import json
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pycardano
import pytest
import requests
from deposits import DepositLedger
from gateway import Gateway


def create_ledger(monkeypatch, deposits, on_request, sends_positions=True):
    """`deposits` has the address and the lovelace of each confirmed block's only output."""

    def iterate_lines(from_height, addresses):
        on_request(addresses)
        yield from [b"id: %d-0" % (from_height - 1), b'data: {"type": "sync"}', b""]
        for height, (address, lovelace) in list(enumerate(deposits, 1))[from_height - 1 :]:
            output = {"address": address, "lovelace": lovelace, "assets": {}}
            transactions = [{"status": "confirmed", "outputs": [output]}]
            event = {"type": "confirmation", "height": height, "transactions": transactions}
            if address in addresses:
                yield from [b"id: %d-0" % height, b"data: " + json.dumps(event).encode(), b""]
            elif sends_positions or height == len(deposits):
                yield from [b": position", b"id: %d-0" % height, b""]
        yield from [b":", b""]
        pytest.fail("the ledger waits for a further block, and a deposit is not credited")

    def open_feed(url, json, **_):
        lines = iterate_lines(int(url.split("from_height=")[1]), json["addresses"])
        response = SimpleNamespace(raise_for_status=lambda: None, iter_lines=lambda **_: lines)
        return contextlib.nullcontext(response)

    monkeypatch.setattr(requests, "post", open_feed)
    monkeypatch.setattr(pycardano, "BlockFrostChainContext", lambda *_, **__: None)
    monkeypatch.setattr(Gateway, "get_json", lambda *_: {"confirmed": {"height": len(deposits)}})
    return DepositLedger(Gateway("unused"), ":memory:")


@pytest.mark.parametrize("later_deposits", [[("new", 50), ("old", 3)], [("new", 50)]])
@pytest.mark.parametrize("sends_positions", [False, True])
def test_credits_an_account_that_is_opened_while_the_ledger_waits(
    monkeypatch, later_deposits, sends_positions
):
    def open_account(addresses):
        if "new" not in addresses:
            ThreadPoolExecutor().submit(ledger.open_account, "new").result()
            deposits.extend(later_deposits)

    deposits = []
    ledger = create_ledger(monkeypatch, deposits, open_account, sends_positions)
    ledger.open_account("old")
    deposits.append(("unrelated", 1))
    assert 1 + len(later_deposits) in ledger.follow_chain()
    assert [(name, ledger.get_balance(name)) for name, _ in later_deposits] == later_deposits


def test_credits_a_deposit_although_an_account_is_opened_during_every_request(monkeypatch):
    def open_account(addresses):
        assert len(addresses) < 4, "the ledger repeats its request, and credits nothing"
        ledger.open_account(str(len(addresses)))

    deposits = []
    ledger = create_ledger(monkeypatch, deposits, open_account)
    ledger.open_account("old")
    deposits.extend([("unrelated", 1), ("old", 3)])
    assert next(ledger.follow_chain()) == 2
    assert ledger.get_balance("old") == 3


def test_follows_more_accounts_than_fit_in_one_request(monkeypatch):
    def check_size(addresses):
        assert len(json.dumps({"addresses": addresses})) <= 4 * 2**20

    deposits, addresses = [], [f"{index:0108}" for index in range(40_000)]
    ledger = create_ledger(monkeypatch, deposits, check_size)
    for address in addresses:
        ledger.open_account(address)
    deposits.extend([(addresses[-1], 5), (addresses[0], 7)])
    assert list(itertools.islice(ledger.follow_chain(), 2)) == [1, 2]
    assert [(address, ledger.get_balance(address)) for address, _ in deposits] == deposits
