"""The dashboard and a page on another origin in Chromium, and clients behind a TLS proxy."""

import json
import os
import subprocess

import pycardano as cardano
import requests
from gateway import Gateway, Wallet
from support import ADA, TOKEN, run_script


def test_dashboard_behind_a_tls_proxy(devnet, tls_proxy, tmp_path):
    receiver, markup = Wallet().address, "<b id=injected>bold</b>"
    builder = Gateway(devnet.urls[1]).begin_transaction(devnet.faucet)
    builder.auxiliary_data = cardano.AuxiliaryData(cardano.Metadata({674: markup}))
    builder.add_output(cardano.TransactionOutput(receiver, 1_234 * ADA))
    transaction = builder.build_and_sign([devnet.faucet.key], devnet.faucet.address)
    try:
        run_script(
            "dashboard.js",
            PAGE_URL=f"{tls_proxy.url}/",
            NODE_URL=devnet.urls[1],
            NODE_PID=str(devnet.nodes[1]["pid"]),
            TOKEN=TOKEN,
            TRANSACTION=transaction.to_cbor_hex(),
            FEE=f"{transaction.transaction_body.fee / ADA:.6f} ada",
            RECEIVER=str(receiver),
            FAUCET=str(devnet.faucet.address),
            METADATA=markup,
            OUTPUT_DIRECTORY=str(tmp_path),
        )
    finally:
        devnet.wait_until_synced()


def test_dashboard_shows_rollbacks_backfill_expiry_and_pruning(devnet, tmp_path):
    run_script("dashboard_states.js", PAGE_URL=f"{devnet.urls[0]}/", OUTPUT_DIRECTORY=str(tmp_path))


def test_dashboard_shows_no_result_that_the_node_has_not_given(devnet):
    run_script("dashboard_failures.js", PAGE_URL=f"{devnet.urls[0]}/")


def test_page_on_another_origin_pays_and_follows_events(devnet):
    run_script(
        "cross_origin.js",
        NODE_URL=devnet.urls[1],
        SIGNING_KEY=devnet.faucet.key.payload.hex(),
        RECEIVER=str(Wallet().address),
    )


def test_events_pass_a_default_nginx(tls_proxy):
    url = f"{tls_proxy.url}/token/{TOKEN}/v1/events?from_height={2**40}"
    # This stream has one event, which never fills a proxy's buffer.
    with requests.get(url, verify=tls_proxy.certificate_path, stream=True, timeout=30) as response:
        assert next(response.iter_lines()) == b"event: sync"


def test_command_line_verifies_the_certificate(tls_proxy):
    command = [os.environ["SURGE_BINARY"], "query", "peers", "--api-url", tls_proxy.url]
    variables = {"SURGE_API_TOKEN": TOKEN}
    refusal = subprocess.run(command, env=variables, capture_output=True, text=True, check=False)
    assert "certificate" in refusal.stderr
    variables["SSL_CERT_FILE"] = tls_proxy.certificate_path
    assert len(json.loads(subprocess.check_output(command, env=variables))) == 2
