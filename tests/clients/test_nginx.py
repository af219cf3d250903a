"""The public gateway of docs/integrating.md: its `[api]` table behind its nginx site."""

import base64
import http.client
import json
import os
import re
import signal
import ssl
import tomllib
from pathlib import Path
from types import SimpleNamespace

import pytest
from conftest import run_devnet
from support import wait_until

pytestmark = pytest.mark.xdist_group("nginx")

DOCUMENT = (Path(__file__).parents[2] / "docs/integrating.md").read_text()
(SITE,) = re.findall(r"```nginx\n(.*?)```", DOCUMENT, re.DOTALL)
(API_TABLE,) = re.findall(r"```toml\n(\[api\]\n.*?)```", DOCUMENT, re.DOTALL)
SETTINGS = tomllib.loads(API_TABLE)["api"]
TOKEN_HEADER = {"project_id": SETTINGS["tokens"][0]["secret"]}


@pytest.fixture(scope="module")
def node_url(tmp_path_factory):
    directory = tmp_path_factory.mktemp("nginx") / "devnet"
    with run_devnet(directory, node_count=1) as manifest:
        (node,) = manifest["nodes"]
        table = API_TABLE.replace("127.0.0.1:8100", node["api_url"].removeprefix("http://"))
        config_path = directory / node["config_file"]
        other_tables = re.sub(r"(?m)^\[api\]\n(.+\n)*", "", config_path.read_text())
        config_path.write_text(f"{other_tables}\n{table}")
        os.kill(node["pid"], signal.SIGHUP)
        yield node["api_url"]


@pytest.fixture
def send_request(node_url, start_nginx):
    proxy = start_nginx(SITE, node_url)
    context = ssl.create_default_context(cafile=proxy.certificate_path)

    def send(path, body=None, headers=None, source="127.0.0.2"):
        host = proxy.url.removeprefix("https://")
        connection = http.client.HTTPSConnection(
            host, timeout=60, source_address=(source, 0), context=context
        )
        headers = {"Content-Type": "application/json", **(headers or {})}
        connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
        with connection.getresponse() as response:
            return SimpleNamespace(status=response.status, body=response.read())

    # The reload has applied the token, and the node is ready.
    wait_until(lambda: send("/metrics", headers=TOKEN_HEADER).status == 200)
    wait_until(lambda: send("/ready/wallets").status == 200)
    return send


@pytest.mark.parametrize("prefix", ["", "/by-reference", "/token/unknown", "/v1/.."])
def test_operator_routes_need_a_token(send_request, prefix):
    for path in ("/metrics", "/v1/peers", "/v1/activity", "/v1/admin/backup"):
        for headers in ({}, {"X-Forwarded-For": "127.0.0.1", "Host": "localhost"}):
            assert send_request(prefix + path, headers=headers).status in (403, 501), path
    assert send_request("/v1/peers", headers=TOKEN_HEADER).status == 200


def test_the_node_decides_the_size_of_a_batch(send_request):
    response = send_request(
        "/v1/transactions", {"transactions": ["80" * 2_000] * 1_000}, TOKEN_HEADER
    )
    assert len(json.loads(response.body)) == 1_000
    response = send_request(
        "/v1/transactions", {"transactions": ["80" * 2_100] * 1_000}, TOKEN_HEADER
    )
    assert json.loads(response.body)["status_code"] == 413


def test_a_websocket_is_upgraded(send_request):
    headers = {
        "Connection": "Upgrade",
        "Upgrade": "websocket",
        "Sec-WebSocket-Version": "13",
        "Sec-WebSocket-Key": base64.b64encode(bytes(16)).decode(),
    }
    assert send_request("/", headers=headers).status == 101


def test_each_address_has_its_own_limit(send_request):
    batch = {"transactions": ["80"] * SETTINGS["anonymous_rate_limit"]["burst"]}
    for source, headers, expected in [
        ("127.0.0.3", {}, 200),
        ("127.0.0.3", {"X-Forwarded-For": "192.0.2.1"}, 429),
        ("127.0.0.4", {}, 200),
    ]:
        assert send_request("/v1/transactions", batch, headers, source).status == expected
