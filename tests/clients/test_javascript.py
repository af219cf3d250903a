"""Runs the JavaScript clients, each of which exits with an error if an assertion fails."""

import os
import subprocess
from pathlib import Path

import pycardano as cardano
import pytest
from gateway import Gateway, Wallet


def run_script(name, **variables):
    command = ["node", Path(__file__).with_name(name)]
    return subprocess.check_output(command, env=os.environ | variables, text=True, timeout=600)


@pytest.mark.parametrize("script", ["lucid.js", "mesh.js"])
def test_sdk_pays_mints_and_settles_an_order(devnet, script):
    output = run_script(
        script, NODE_URL=devnet.urls[1], SIGNING_KEY=devnet.faucet_key.payload.hex()
    )
    settlement_id = output.split()[-1]
    assert Gateway(devnet.urls[2]).wait_for_confirmation(settlement_id)["depth"] >= 2


def test_dashboard(devnet, tmp_path):
    gateway, faucet = Gateway(devnet.urls[0]), Wallet(devnet.faucet_key)
    markup = "<b id=injected>bold</b>"
    builder = gateway.begin_transaction(faucet)
    builder.auxiliary_data = cardano.AuxiliaryData(cardano.Metadata({674: markup}))
    transaction_id = gateway.submit_transaction(builder, faucet)
    gateway.wait_for_confirmation(transaction_id)
    screenshot = tmp_path / "dashboard.png"
    run_script(
        "dashboard.js",
        NODE_URL=gateway.url,
        TRANSACTION_ID=transaction_id,
        METADATA=markup,
        SCREENSHOT=str(screenshot),
    )
    assert screenshot.exists()
