"""Lucid Evolution and Mesh build, sign and submit transactions."""

import pytest
from gateway import Gateway
from support import ACCEPTING_SCRIPT, run_script


@pytest.mark.parametrize("script", ["mesh.js", "lucid.js", "mesh_plutus.js", "lucid_plutus.js"])
def test_sdk_locks_spends_and_mints(devnet, script):
    output = run_script(
        script,
        NODE_URL=devnet.urls[1],
        SIGNING_KEY=devnet.faucet.key.payload.hex(),
        PLUTUS_SCRIPT=ACCEPTING_SCRIPT.hex(),
    )
    settlement_id = output.split()[-1]
    assert Gateway(devnet.urls[2]).wait_for_confirmation(settlement_id)["depth"] >= 2
