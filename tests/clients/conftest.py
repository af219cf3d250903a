"""Starts one devnet per test process. SURGE_BINARY names the program to test."""

import contextlib
import json
import os
import socket
import subprocess
from types import SimpleNamespace

import pycardano
import pytest
import requests
import trustme
from gateway import Wallet
from support import TOKEN, wait_until

NGINX_CONFIG = """
daemon off;
master_process off;
pid nginx.pid;
events {}
http {
    access_log off;
    client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
    uwsgi_temp_path temp; scgi_temp_path temp;
    include site.conf;
}
"""
# The location has only `proxy_pass`, so buffering and timeouts are nginx's defaults.
MINIMAL_SITE = """
server {
    listen 443 ssl;
    ssl_certificate /etc/nginx/surge.crt;
    ssl_certificate_key /etc/nginx/surge.key;
    location /surge/ { proxy_pass http://127.0.0.1:8100/; }
}
"""


def has_forged(url):
    status = requests.get(f"{url}/v1/status", timeout=10).json()
    return status["synced"] and status["tip"]["height"] > 0


@contextlib.contextmanager
def run_process(*command):
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()
            process.communicate()


@contextlib.contextmanager
def run_devnet(directory, node_count=3, *options):
    arguments = ["devnet", "--nodes", str(node_count), "--confirmation-depth", "2", *options]
    with run_process(os.environ["SURGE_BINARY"], *arguments, "--dir", directory) as process:
        assert any("is ready" in line for line in process.stdout), "surge devnet has exited"
        yield json.loads((directory / "devnet.json").read_bytes())


def start_devnet(directory):
    """Node 1 requires TOKEN, which its element of `urls` contains."""
    with run_devnet(directory) as manifest:
        config_path = directory / manifest["nodes"][1]["config_file"]
        config_path.write_text(f'{config_path.read_text()}\n[[api.tokens]]\nsecret = "{TOKEN}"\n')
    with run_devnet(directory) as manifest:
        urls = [node["api_url"] for node in manifest["nodes"]]
        urls[1] += f"/token/{TOKEN}"
        key_path = directory / manifest["faucet"]["signing_key_file"]
        devnet = SimpleNamespace(
            directory=directory,
            nodes=manifest["nodes"],
            urls=urls,
            faucet=Wallet(pycardano.PaymentSigningKey.load(str(key_path))),
            wait_until_synced=lambda: wait_until(lambda: all(map(has_forged, urls))),
        )
        devnet.wait_until_synced()
        yield devnet


@pytest.fixture(scope="session")
def devnet(tmp_path_factory):
    yield from start_devnet(tmp_path_factory.mktemp("clients") / "devnet")


@pytest.fixture
def private_devnet(tmp_path):
    """A devnet whose nodes the test may kill."""
    yield from start_devnet(tmp_path / "devnet")


@pytest.fixture
def start_nginx(tmp_path):
    """A function that runs an nginx site. It replaces only the addresses and the directory."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = listener.getsockname()
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    certificate = authority.issue_cert("127.0.0.1")
    certificate.cert_chain_pems[0].write_to_path(tmp_path / "surge.crt")
    certificate.private_key_pem.write_to_path(tmp_path / "surge.key")
    (tmp_path / "nginx.conf").write_text(NGINX_CONFIG)

    def is_listening():
        with socket.socket() as client:
            return client.connect_ex(address) == 0

    def start_site(site, node_url):
        for old, new in [
            ("listen 443", f"listen 127.0.0.1:{address[1]}"),
            ("127.0.0.1:8100", node_url.removeprefix("http://")),
            ("/etc/nginx", str(tmp_path)),
        ]:
            assert old in site
            site = site.replace(old, new)
        (tmp_path / "site.conf").write_text(site)
        stack.enter_context(
            run_process("nginx", "-e", "stderr", "-p", tmp_path, "-c", "nginx.conf")
        )
        wait_until(is_listening)
        url = f"https://127.0.0.1:{address[1]}"
        return SimpleNamespace(url=url, certificate_path=str(tmp_path / "ca.pem"))

    with contextlib.ExitStack() as stack:
        yield start_site


@pytest.fixture
def tls_proxy(devnet, start_nginx):
    """An nginx in front of node 1, under a path prefix."""
    proxy = start_nginx(MINIMAL_SITE, devnet.nodes[1]["api_url"])
    proxy.url += "/surge"
    return proxy
