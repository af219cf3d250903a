"""The example's gateway, behind a scripted proxy."""

import io

import pycardano
import pytest
import requests
from gateway import Gateway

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
    monkeypatch.setattr(pycardano, "BlockFrostChainContext", lambda *_, **__: None)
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
