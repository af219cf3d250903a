"""The example's gateway, behind a scripted proxy."""

import io
from unittest.mock import Mock
from urllib.parse import parse_qs, urlsplit

import pycardano
import pytest
import requests
from gateway import Gateway, Wallet
from support import ADA

# A valid answer of both `/v1/status` and `/v1/transactions/{id}`.
STATUS_BODY = b'{"status": "confirmed", "confirmed": {"height": 1}}'
FEED_BODY = b'id: 1-0\ndata: {"type": "confirmation", "height": 1}\n\n'


def create_gateway(monkeypatch, status_code):
    """Every other request gets `status_code` with an HTML body, starting with the first."""
    request_count = 0

    def send_request(url, *_, **__):
        nonlocal request_count
        request_count += 1
        response = requests.Response()
        body = FEED_BODY if "/v1/feed" in url else STATUS_BODY
        response.status_code, body = (status_code, b"<html>") if request_count % 2 else (200, body)
        response.raw = io.BytesIO(body)
        return response

    monkeypatch.setattr(requests, "get", send_request)
    monkeypatch.setattr(requests, "post", send_request)
    monkeypatch.setattr("gateway.POLL_INTERVAL_S", 0)
    monkeypatch.setattr(pycardano, "BlockFrostChainContext", Mock())
    return Gateway("unused")


@pytest.mark.parametrize("status_code", [502, 503, 504])
def test_waits_through_the_errors_of_a_proxy(monkeypatch, status_code):
    gateway = create_gateway(monkeypatch, status_code)
    assert gateway.wait_for_confirmed_height(1) == 1
    assert [block["height"] for block in gateway.read_confirmed_blocks([], range(1, 2))] == [1]
    assert gateway.wait_for_confirmation("unused")["status"] == "confirmed"


def test_raises_a_permanent_error(monkeypatch):
    with pytest.raises(requests.HTTPError):
        list(create_gateway(monkeypatch, 410).read_confirmed_blocks([], range(1, 2)))


@pytest.mark.parametrize("known_page_count", [0, 1])
def test_pays_at_a_node_that_lacks_the_chain_order(devnet, monkeypatch, known_page_count):
    gateway, wallet, output_count = Gateway(devnet.urls[0]), Wallet(), 101
    builder = gateway.begin_transaction(devnet.faucet)
    for _ in range(output_count):
        builder.add_output(pycardano.TransactionOutput(wallet.address, 5 * ADA))
    gateway.submit_transaction(builder, devnet.faucet)
    send_request = requests.Session.send

    def refuse_chain_order(session, request, **options):
        page = int(parse_qs(urlsplit(request.url).query).get("page", [1])[0])
        if "/utxos" not in request.url or "/by-reference/" in request.url:
            return send_request(session, request, **options)
        if page <= known_page_count:
            return send_request(session, request, **options)
        response = requests.Response()
        response.status_code, response.raw = 503, io.BytesIO(b"{}")
        response.headers["Surge-Unknown-Order"] = "true"
        return response

    monkeypatch.setattr(requests.Session, "send", refuse_chain_order)
    # pycardano calls `context.utxos` itself when it selects collateral.
    for list_outputs in (gateway.list_spendable_outputs, gateway.context.utxos):
        indexes = [output.input.index for output in list_outputs(wallet.address)]
        assert sorted(indexes) == list(range(output_count))
    value = pycardano.Value(2 * ADA)
    gateway.wait_for_confirmation(gateway.pay_value(wallet, Wallet().address, value))
