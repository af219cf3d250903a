"""Which outputs of a wallet the example spends together with a locked one."""

from types import SimpleNamespace

import pycardano as cardano
import pytest
from gateway import Wallet
from support import ACCEPTING_SCRIPT, ADA
from validators import Validator


@pytest.mark.parametrize(
    ("outputs", "expected_indexes"),
    [
        ([(1_000, {}), (1, {})], [0]),
        ([(6, {}), (5, {}), (4, {})], [0, 1]),
        ([(6, {}), (5, {"script": ACCEPTING_SCRIPT}), (5, {"datum": 0}), (2, {})], [0, 3]),
    ],
)
def test_merges_only_plain_outputs_and_only_for_collateral(outputs, expected_indexes):
    wallet = Wallet()
    *entries, locked = (
        cardano.UTxO(
            cardano.TransactionInput.from_primitive([bytes(32), index]),
            cardano.TransactionOutput(wallet.address, ada * ADA, **fields),
        )
        for index, (ada, fields) in enumerate([*outputs, (2, {})])
    )
    gateway = SimpleNamespace(context=None, list_spendable_outputs=lambda _: entries)
    validator = Validator(gateway, "order")
    locked.output.address = validator.address
    *funding, _ = validator.begin_spend(wallet, locked).inputs
    assert [entry.input.index for entry in funding] == expected_indexes
