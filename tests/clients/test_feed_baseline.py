"""The outputs with which the example's feed starts, against a scripted node."""

import json
from unittest.mock import Mock

import pycardano
import pytest
import requests
from feed import FeedGateway
from gateway import Wallet

OUTPUT_COUNT = 5


@pytest.mark.parametrize("known_page_count", [0, 1, 3])
def test_reads_every_output_at_a_node_that_lacks_the_chain_order(monkeypatch, known_page_count):
    address = Wallet().address
    fields = {"transaction_id": "00" * 32, "address": str(address), "lovelace": 1, "assets": {}}
    rows = [{**fields, "index": index} for index in range(OUTPUT_COUNT)]

    def get_page(url, parameters, **_):
        response, is_by_reference = requests.Response(), "/by-reference/v1/" in url
        end = parameters["page"] * parameters["count"]
        page = (rows if is_by_reference else rows[::-1])[end - parameters["count"] : end]
        response.status_code, response._content = 200, json.dumps(page).encode()
        if not is_by_reference and parameters["page"] > known_page_count:
            response.status_code = 503
            response.headers["Surge-Unknown-Order"] = "true"
        return response

    monkeypatch.setattr("feed.PAGE_SIZE", 2)
    monkeypatch.setattr(requests, "get", get_page)
    monkeypatch.setattr(pycardano, "BlockFrostChainContext", Mock())
    monkeypatch.setattr(FeedGateway, "_receive_events", lambda _: None)
    gateway = FeedGateway("unused", [address])
    gateway.events.put({"type": "baseline", "hash": "00" * 32})
    gateway.apply_events(timeout_s=0)
    indexes = [output.input.index for output in gateway.list_spendable_outputs(address)]
    assert sorted(indexes) == list(range(OUTPUT_COUNT))
