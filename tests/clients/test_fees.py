"""The example pays the price of a resource only for a transaction that needs it."""

import pycardano as cardano
import pytest
from fees import sign_with_recommended_fee
from gateway import Gateway
from support import ADA


def measure_surplus_per_byte(gateway, builder, wallet, prices):
    """Returns the fee above the minimum, per byte, if /v1/fees answers with `prices`."""
    fees = {**gateway.get_json("/v1/fees"), **prices}
    transaction = sign_with_recommended_fee(builder, wallet.key, wallet.address, fees)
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
