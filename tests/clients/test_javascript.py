"""The JavaScript SDKs and wallets build, submit and follow transactions."""

import pycardano as cardano
import pytest
from gateway import Gateway, Wallet
from support import ACCEPTING_SCRIPT, ACCEPTING_V1_SCRIPT, ADA, run_script


@pytest.mark.parametrize(
    ("script", "language"),
    [
        ("mesh.js", "V3"),
        ("lucid.js", "V3"),
        ("mesh_plutus.js", "V3"),
        ("mesh_plutus.js", "V1"),
        ("lucid_plutus.js", "V3"),
        ("lucid_plutus.js", "V1"),
        ("ogmios.js", "V3"),
        ("lucid_kupmios.js", "V3"),
        ("lucid_kupmios.js", "V1"),
        ("blaze.js", "V3"),
        ("lace.js", "V3"),
    ],
)
def test_sdk_locks_spends_and_mints(devnet, script, language):
    output = run_script(
        script,
        NODE_URL=devnet.urls[1],
        SIGNING_KEY=devnet.faucet.key.payload.hex(),
        PLUTUS_LANGUAGE=language,
        PLUTUS_SCRIPT={"V1": ACCEPTING_V1_SCRIPT, "V3": ACCEPTING_SCRIPT}[language].hex(),
    )
    settlement_id = output.split()[-1]
    assert Gateway(devnet.urls[2]).wait_for_confirmation(settlement_id)["depth"] >= 2


MESH_ENCODING_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Mesh cannot encode the script, and hides the error"
)


@pytest.mark.parametrize("slot", [1_000, pytest.param(2**64 - 1, marks=MESH_ENCODING_FAILURE)])
def test_mesh_lists_a_wallet_with_any_reference_script(devnet, slot):
    gateway, address = Gateway(devnet.urls[1]), Wallet().address
    builder = gateway.begin_transaction(devnet.faucet)
    for script in (None, cardano.InvalidHereAfter(slot)):
        builder.add_output(cardano.TransactionOutput(address, 5 * ADA, script=script))
    gateway.wait_for_confirmation(gateway.submit_transaction(builder, devnet.faucet))
    assert int(run_script("mesh_outputs.js", NODE_URL=gateway.url, ADDRESS=str(address))) == 2
