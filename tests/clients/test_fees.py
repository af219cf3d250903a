"""The example pays the price of a resource only for a transaction that needs it."""

import pycardano as cardano
import pytest
from fees import sign_with_recommended_fee
from gateway import Gateway
from support import ADA


def measure_surplus_per_byte(gateway, builder, wallet, prices):
    """Returns the fee above the minimum, per byte, if /v1/fees answers with `prices`."""
    fees = {**gateway.get_json("/v1/fees"), **prices}
    version = gateway.get_json("/v1/status")["protocol_version"]
    transaction = sign_with_recommended_fee(builder, wallet.key, wallet.address, fees, version)
    size = len(transaction.to_cbor())
    return (transaction.transaction_body.fee - cardano.fee(gateway.context, size)) // size


@pytest.mark.parametrize(
    ("fee_per_byte", "surplus_per_byte", "expected"),
    [(44, 5_000, 0), (1_044, 5_000, 1_000), (1_862, 1_000, 1_000)],
)
def test_a_plain_payment_pays_only_its_own_price(devnet, fee_per_byte, surplus_per_byte, expected):
    gateway, wallet = Gateway(devnet.urls[0]), devnet.faucet
    builder = gateway.begin_transaction(wallet)
    builder.add_output(cardano.TransactionOutput(wallet.address, 5 * ADA))
    prices = {
        "recommended_fee_per_byte": fee_per_byte,
        "recommended_surplus_per_byte": surplus_per_byte,
        "recommended_ranking_surplus_per_byte": 5_000,
    }
    # The example's size margin and the inputs can double the byte count.
    actual = measure_surplus_per_byte(gateway, builder, wallet, prices)
    assert expected <= actual <= 2 * expected + 10


def test_a_registration_pays_the_ranking_surplus(devnet):
    gateway, wallet = Gateway(devnet.urls[0]), devnet.faucet
    builder = gateway.begin_transaction(wallet)
    builder.certificates = [cardano.StakeRegistration(cardano.StakeCredential(wallet.key_hash))]
    prices = {"recommended_ranking_surplus_per_byte": 1_000}
    assert measure_surplus_per_byte(gateway, builder, wallet, prices) >= 1_000


@pytest.mark.parametrize(
    ("protocol_version", "amount", "expected"),
    [(1, 0, 1_000), (2, 0, 1_000), (3, 0, 0), (4, 0, 0), (4, 1, 1_000)],
)
def test_a_withdrawal_pays_the_ranking_surplus_if_it_needs_a_ranking_block(
    devnet, monkeypatch, protocol_version, amount, expected
):
    gateway, wallet = Gateway(devnet.urls[0]), devnet.faucet
    builder = gateway.begin_transaction(wallet)
    account = cardano.Address(staking_part=wallet.key_hash, network=cardano.Network.TESTNET)
    builder.withdrawals = cardano.Withdrawals({bytes(account): amount})
    builder.add_output(cardano.TransactionOutput(wallet.address, 5 * ADA))
    prices = {"recommended_surplus_per_byte": 0, "recommended_ranking_surplus_per_byte": 1_000}
    responses = {
        "/v1/fees": {**gateway.get_json("/v1/fees"), **prices},
        "/v1/status": {**gateway.get_json("/v1/status"), "protocol_version": protocol_version},
    }
    transactions = []
    monkeypatch.setattr(gateway, "get_json", responses.__getitem__)
    monkeypatch.setattr(gateway.context, "submit_tx", transactions.append)
    gateway.submit_transaction(builder, wallet)
    size = len(transactions[0].to_cbor())
    actual = (transactions[0].transaction_body.fee - cardano.fee(gateway.context, size)) // size
    assert expected <= actual <= 2 * expected + 10
