"""Constants and helpers of several test modules."""

import os
import subprocess
import time
from pathlib import Path

import pycardano

ADA = 1_000_000
TOKEN = "client-tests-0123456789"
TIMEOUT_S = 300
# The Plutus V3 programs `(lam _ (con unit ()))` and `(lam _ (error))`.
ACCEPTING_SCRIPT = pycardano.PlutusV3Script(bytes.fromhex("450101002499"))
FAILING_SCRIPT = pycardano.PlutusV3Script(bytes.fromhex("450101002601"))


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
