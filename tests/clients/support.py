"""Constants and helpers of several test modules."""

import os
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import pycardano
from gateway import Gateway, Wallet
from market import Market
from pool import open_pool

ADA = 1_000_000
TOKEN = "client-tests-0123456789"
TIMEOUT_S = 300
# The Plutus V3 programs `(lam _ (con unit ()))` and `(lam _ (error))`.
ACCEPTING_SCRIPT = pycardano.PlutusV3Script(bytes.fromhex("450101002499"))
FAILING_SCRIPT = pycardano.PlutusV3Script(bytes.fromhex("450101002601"))
# The Plutus V1 program `(lam _ (lam _ (lam _ (con unit ()))))`, a validator and a minting policy.
ACCEPTING_V1_SCRIPT = pycardano.PlutusV1Script(bytes.fromhex("46010000222499"))


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition is still false after {TIMEOUT_S} s"
        time.sleep(0.2)


def run_script(name, **variables):
    """Returns the output of a JavaScript client, which exits with 1 if an assertion fails."""
    command = ["node", Path(__file__).with_name(name)]
    environment = os.environ | variables
    return subprocess.check_output(command, env=environment, text=True, timeout=TIMEOUT_S)


def create_exchange(faucet, url):
    """Returns a market whose trader has 100 tokens, and a pool of 200 ada that pays 1 ada each."""
    gateway = Gateway(url)
    owner, batcher, trader = (Wallet() for _ in range(3))
    for wallet in (owner, batcher, trader):
        payment_id = gateway.pay_value(faucet, wallet.address, pycardano.Value(500 * ADA))
    market = Market(gateway, owner.key_hash, b"TOKEN")
    market.register_account(owner)
    # The next test may spend from the faucet on another node.
    gateway.wait_for_confirmation(payment_id)
    market.mint_tokens(owner, trader.address, 100)
    pool = open_pool(market, owner, batcher.key_hash, 200 * ADA, ADA)
    return SimpleNamespace(market=market, pool=pool, owner=owner, batcher=batcher, trader=trader)
