"""Starts one devnet for all client tests. SURGE_BINARY names the program to test."""

import json
import os
import subprocess
import time
from types import SimpleNamespace

import pycardano
import pytest
import requests

START_TIMEOUT_S = 120


def wait_until(condition, process):
    deadline = time.monotonic() + START_TIMEOUT_S
    while not condition():
        assert process.poll() is None, f"surge devnet exited with {process.returncode}"
        assert time.monotonic() < deadline, f"the devnet is not ready after {START_TIMEOUT_S} s"
        time.sleep(0.2)


def has_forged(url):
    status = requests.get(f"{url}/v1/status", timeout=10).json()
    return status["synced"] and status["tip"]["height"] > 0


@pytest.fixture(scope="session")
def devnet(tmp_path_factory):
    directory = tmp_path_factory.mktemp("clients") / "devnet"
    arguments = ["devnet", "--nodes", "3", "--confirmation-depth", "2", "--dir", directory]
    with subprocess.Popen([os.environ["SURGE_BINARY"], *arguments]) as process:
        try:
            wait_until((directory / "devnet.json").exists, process)
            manifest = json.loads((directory / "devnet.json").read_bytes())
            urls = [node["api_url"] for node in manifest["nodes"]]
            wait_until(lambda: all(map(has_forged, urls)), process)
            key_path = directory / manifest["faucet"]["signing_key_file"]
            faucet_key = pycardano.PaymentSigningKey.load(str(key_path))
            yield SimpleNamespace(directory=directory, urls=urls, faucet_key=faucet_key)
        finally:
            process.terminate()
