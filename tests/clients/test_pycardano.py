"""pycardano through the Blockfrost routes alone, and the example exchange."""

import subprocess
import sys
from pathlib import Path

import pycardano as cardano
import pytest
from gateway import Gateway, Wallet

ADA = 1_000_000


def get_balance(context, wallet):
    return sum((utxo.output.amount for utxo in context.utxos(wallet.address)), cardano.Value())


def test_pays_mints_swaps_and_confirms_on_another_node(devnet):
    context = cardano.BlockFrostChainContext("unused", base_url=f"{devnet.urls[0]}/api")
    observer = Gateway(devnet.urls[2])
    seller, buyer = Wallet(devnet.faucet_key), Wallet()
    assert context.genesis_param.slot_length == 0.25

    def confirm_transaction(builder, *wallets):
        transaction = builder.build_and_sign([wallet.key for wallet in wallets], seller.address)
        assert context.submit_tx(transaction) == str(transaction.id)
        observer.wait_for_confirmation(str(transaction.id))
        return transaction

    builder = cardano.TransactionBuilder(context).add_input_address(seller.address)
    builder.add_output(cardano.TransactionOutput(buyer.address, 100 * ADA))
    confirm_transaction(builder, seller)

    policy = cardano.ScriptPubkey(seller.key_hash)
    tokens = cardano.MultiAsset.from_primitive({policy.hash().payload: {b"TOKEN": 500}})
    builder = cardano.TransactionBuilder(context, mint=tokens, native_scripts=[policy])
    builder.auxiliary_data = cardano.AuxiliaryData(cardano.Metadata({674: {"msg": ["mint"]}}))
    confirm_transaction(builder.add_input_address(seller.address), seller)

    expected = cardano.Value(60 * ADA, tokens)
    builder = cardano.TransactionBuilder(context).add_input_address(seller.address)
    builder.add_input(*context.utxos(buyer.address))
    builder.add_output(cardano.TransactionOutput(buyer.address, expected))
    swap = confirm_transaction(builder, seller, buyer)
    assert get_balance(observer.context, buyer) == expected
    assert observer.get_json(f"/api/v0/txs/{swap.id}/cbor")["cbor"] == swap.to_cbor_hex()
    assert observer.context.submit_tx(swap) == str(swap.id)


def test_reports_why_a_transaction_is_invalid(devnet):
    gateway, faucet = Gateway(devnet.urls[0]), Wallet(devnet.faucet_key)
    builder = gateway.begin_transaction(faucet)
    builder.add_output(cardano.TransactionOutput(Wallet().address, 5 * ADA))
    unsigned = cardano.Transaction(builder.build(faucet.address), cardano.TransactionWitnessSet())
    with pytest.raises(cardano.TransactionFailedException, match=str(faucet.key_hash)):
        gateway.context.submit_tx(unsigned)


def test_example_exchange(devnet):
    script = Path(__file__).parents[2] / "examples/exchange/main.py"
    command = [sys.executable, script, devnet.directory]
    output = subprocess.check_output(command, text=True, timeout=600)
    assert "credited 50 ada" in output
    assert "the pool holds 300 tokens" in output
