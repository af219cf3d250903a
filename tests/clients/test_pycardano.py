"""pycardano through the Blockfrost routes alone, and the example exchange."""

import subprocess
import sys
from pathlib import Path

import pycardano as cardano
import pytest
import requests
from gateway import Gateway, Wallet
from support import ACCEPTING_SCRIPT, ACCEPTING_V1_SCRIPT, ADA, FAILING_SCRIPT, wait_until


def get_balance(context, wallet):
    return sum((utxo.output.amount for utxo in context.utxos(wallet.address)), cardano.Value())


def test_pays_mints_swaps_and_confirms_on_another_node(devnet):
    context = cardano.BlockFrostChainContext("unused", base_url=f"{devnet.urls[0]}/api")
    observer = Gateway(devnet.urls[2])
    seller, buyer = devnet.faucet, Wallet()

    def land_transaction(builder, *wallets):
        transaction = builder.build_and_sign([wallet.key for wallet in wallets], seller.address)
        assert context.submit_tx(transaction) == str(transaction.id)
        url = f"{devnet.urls[0]}/api/v0/txs/{transaction.id}"
        wait_until(lambda: requests.get(url, timeout=10).ok)
        return transaction

    builder = cardano.TransactionBuilder(context).add_input_address(seller.address)
    builder.add_output(cardano.TransactionOutput(buyer.address, 100 * ADA))
    land_transaction(builder, seller)

    policy = cardano.ScriptPubkey(seller.key_hash)
    tokens = cardano.MultiAsset.from_primitive({policy.hash().payload: {b"TOKEN": 500}})
    builder = cardano.TransactionBuilder(context, mint=tokens, native_scripts=[policy])
    builder.auxiliary_data = cardano.AuxiliaryData(cardano.Metadata({674: {"msg": ["mint"]}}))
    land_transaction(builder.add_input_address(seller.address), seller)

    expected = cardano.Value(60 * ADA, tokens)
    builder = cardano.TransactionBuilder(context).add_input_address(seller.address)
    builder.add_input(*context.utxos(buyer.address))
    builder.add_output(cardano.TransactionOutput(buyer.address, expected))
    swap = land_transaction(builder, seller, buyer)
    observer.wait_for_confirmation(str(swap.id))
    assert get_balance(observer.context, buyer) == expected
    assert observer.get_json(f"/api/v0/txs/{swap.id}/cbor")["cbor"] == swap.to_cbor_hex()
    assert observer.context.submit_tx(swap) == str(swap.id)


def test_reports_why_a_transaction_is_invalid(devnet):
    gateway, faucet = Gateway(devnet.urls[0]), devnet.faucet
    builder = gateway.begin_transaction(faucet)
    builder.add_output(cardano.TransactionOutput(Wallet().address, 5 * ADA))
    unsigned = cardano.Transaction(builder.build(faucet.address), cardano.TransactionWitnessSet())
    with pytest.raises(cardano.TransactionFailedException, match=str(faucet.key_hash)):
        gateway.context.submit_tx(unsigned)


def begin_mint(gateway, wallet, script):
    builder = cardano.TransactionBuilder(gateway.context).add_input_address(wallet.address)
    policy_id = cardano.script_hash(script).payload
    builder.mint = cardano.MultiAsset.from_primitive({policy_id: {b"PLUTUS": 7}})
    return builder.add_minting_script(script, cardano.Redeemer(0))


def test_mints_locks_and_spends_a_pending_output_with_plutus(devnet):
    gateway, faucet, receiver = Gateway(devnet.urls[1]), devnet.faucet, Wallet()
    address = cardano.Address(cardano.script_hash(ACCEPTING_SCRIPT), network=faucet.address.network)
    builder = begin_mint(gateway, faucet, ACCEPTING_SCRIPT)
    value = cardano.Value(5 * ADA, builder.mint)
    builder.add_output(cardano.TransactionOutput(address, value, datum=1))
    lock_id = gateway.submit_transaction(builder, faucet)

    outputs = gateway.context.utxos(address)
    (locked,) = [utxo for utxo in outputs if str(utxo.input.transaction_id) == lock_id]
    builder = cardano.TransactionBuilder(gateway.context).add_input_address(faucet.address)
    builder.add_script_input(locked, ACCEPTING_SCRIPT, redeemer=cardano.Redeemer(0))
    builder.add_output(cardano.TransactionOutput(receiver.address, value))
    spend = builder.build_and_sign([faucet.key], faucet.address)
    inputs = sorted(
        spend.transaction_body.inputs, key=lambda row: (bytes(row.transaction_id), row.index)
    )
    # The start of the machine and its four steps, at mainnet's costs.
    expected = {f"spend:{inputs.index(locked.input)}": cardano.ExecutionUnits(500, 64_100)}
    assert gateway.context.evaluate_tx(spend) == expected
    observer = Gateway(devnet.urls[2])
    observer.wait_for_confirmation(gateway.context.submit_tx(spend))
    assert get_balance(observer.context, receiver) == value


def test_spends_from_plutus_v1_by_witness_and_by_reference(devnet):
    gateway, faucet, script = Gateway(devnet.urls[1]), devnet.faucet, ACCEPTING_V1_SCRIPT
    script_hash, datum = cardano.script_hash(script), 1
    address, holder = cardano.Address(script_hash, network=faucet.address.network), Wallet().address
    builder = gateway.begin_transaction(faucet)
    for _ in range(2):
        builder.add_output(cardano.TransactionOutput(address, 5 * ADA, cardano.datum_hash(datum)))
    builder.add_output(cardano.TransactionOutput(holder, 5 * ADA, script=script))
    lock_id = gateway.submit_transaction(builder, faucet)
    gateway.wait_for_confirmation(lock_id)
    assert gateway.get_json(f"/api/v0/scripts/{script_hash}")["type"] == "plutusV1"

    outputs = gateway.context.utxos(address)
    locked = [utxo for utxo in outputs if str(utxo.input.transaction_id) == lock_id]
    (published,) = gateway.context.utxos(holder)
    for output, source in zip(locked, [script, published], strict=True):
        builder = cardano.TransactionBuilder(gateway.context).add_input_address(faucet.address)
        builder.add_script_input(output, source, datum, cardano.Redeemer(0))
        spend_id = gateway.context.submit_tx(builder.build_and_sign([faucet.key], faucet.address))
        Gateway(devnet.urls[2]).wait_for_confirmation(spend_id)
        (redeemer,) = gateway.get_json(f"/api/v0/txs/{spend_id}/redeemers")
        assert redeemer["script_hash"] == str(script_hash)


def test_evaluation_names_the_failing_script(devnet):
    builder = begin_mint(Gateway(devnet.urls[0]), devnet.faucet, FAILING_SCRIPT)
    script_hash = cardano.script_hash(FAILING_SCRIPT)
    with pytest.raises(cardano.TransactionFailedException, match=str(script_hash)):
        builder.build(devnet.faucet.address)


def test_example_exchange(devnet):
    script = Path(__file__).parents[2] / "examples/exchange/main.py"
    command = [sys.executable, script, devnet.directory]
    output = subprocess.check_output(command, text=True, timeout=600)
    assert "credited 50 ada and 200 tokens" in output
    assert "the pool holds 300 tokens and the liquidator 100" in output
