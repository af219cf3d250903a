"""The `surge` commands and the dashboard, on transactions that only an SDK can build."""

import os
import subprocess

import pycardano as cardano
from gateway import Gateway, Wallet
from support import ACCEPTING_SCRIPT, ADA, FAILING_SCRIPT, run_script


def run_command(devnet, *arguments):
    command = [os.environ["SURGE_BINARY"], *map(str, arguments), "--api-url", devnet.urls[0]]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_wallet_spends_every_kind_of_output_and_references_last(devnet, tmp_path):
    gateway, wallet, key_path = Gateway(devnet.urls[0]), Wallet(), tmp_path / "wallet.skey"
    wallet.key.save(str(key_path))
    staked_address = cardano.Address(wallet.key_hash, Wallet().key_hash, wallet.address.network)
    builder = gateway.begin_transaction(devnet.faucet)
    builder.add_output(cardano.TransactionOutput(staked_address, 10 * ADA))
    builder.add_output(cardano.TransactionOutput(wallet.address, 20 * ADA, datum=1))
    builder.add_output(cardano.TransactionOutput(wallet.address, 20 * ADA, cardano.datum_hash(1)))
    builder.add_output(cardano.TransactionOutput(wallet.address, 20 * ADA, script=ACCEPTING_SCRIPT))
    gateway.wait_for_confirmation(gateway.submit_transaction(builder, devnet.faucet))

    def pay_ada(amount):
        options = ["--payment-key", key_path, "--to", Wallet().address, "--until", "pending"]
        result = run_command(devnet, "pay", *options, "--lovelace", amount * ADA)
        assert result.returncode == 0, result.stderr
        return result.stderr

    assert "removes its datum" not in pay_ada(2)
    assert len(gateway.context.utxos(staked_address)) == 1
    assert pay_ada(65).count("removes its datum") == 3


def test_failed_script_is_no_payment(devnet, tmp_path):
    gateway, faucet, receiver = Gateway(devnet.urls[0]), devnet.faucet, Wallet().address
    builder = gateway.begin_transaction(faucet)
    policy_id = cardano.script_hash(FAILING_SCRIPT).payload
    builder.mint = cardano.MultiAsset.from_primitive({policy_id: {b"TOKEN": 1}})
    redeemer = cardano.Redeemer(0, cardano.ExecutionUnits(10_000, 1_000_000))
    builder.add_minting_script(FAILING_SCRIPT, redeemer)
    builder.add_output(cardano.TransactionOutput(receiver, 5 * ADA))
    transaction = builder.build_and_sign([faucet.key], faucet.address)
    transaction.valid = False
    transaction_id = gateway.context.submit_tx(transaction)

    result = run_command(devnet, "wait", transaction_id)
    assert (result.returncode, result.stdout) == (2, "")
    assert "made none of its payments; this is final" in result.stderr
    run_script(
        "dashboard_failed.js",
        PAGE_URL=f"{devnet.urls[0]}/",
        TRANSACTION_ID=transaction_id,
        RECEIVER=str(receiver),
        OUTPUT_DIRECTORY=str(tmp_path),
    )
