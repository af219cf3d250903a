"""The example's deposit ledger, against a scripted feed."""

import contextlib
import itertools
import json
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import Mock

import pycardano
import pytest
import requests
from deposits import DepositLedger
from gateway import Gateway


def create_ledger(monkeypatch, deposits, on_request, sends_positions=True):
    """`deposits` has the address and the lovelace of each confirmed block's only output, and then
    the heights whose outputs its transaction spends. A transaction's id is its height."""

    def iterate_lines(from_height, addresses):
        on_request(addresses)
        yield from [b"id: %d-0" % (from_height - 1), b'data: {"type": "sync"}', b""]
        for height in range(from_height, len(deposits) + 1):
            address, lovelace, *spent_heights = deposits[height - 1]
            output = {"index": 0, "address": address, "lovelace": lovelace, "assets": {}}
            inputs = [f"{spent_height}#0" for spent_height in spent_heights]
            transactions = [
                {"id": str(height), "status": "confirmed", "inputs": inputs, "outputs": [output]}
            ]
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
    monkeypatch.setattr(pycardano, "BlockFrostChainContext", Mock())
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


@pytest.mark.parametrize("filter_address_count", [1, 2])
def test_credits_no_change_of_a_spend_from_a_deposit_address(monkeypatch, filter_address_count):
    monkeypatch.setattr("deposits.MAX_FILTER_ADDRESS_COUNT", filter_address_count)
    deposits = []
    ledger = create_ledger(monkeypatch, deposits, lambda _: None)
    ledger.open_account("first")
    ledger.open_account("second")
    # A deposit, two sweeps with change, a withdrawal to another account, and a further deposit.
    deposits.extend([("first", 50), ("first", 20, 1), ("first", 9, 2), ("second", 8, 3)])
    deposits.append(("first", 3))
    assert 5 in ledger.follow_chain()
    assert [ledger.get_balance("first"), ledger.get_balance("second")] == [53, 8]
