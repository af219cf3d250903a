"""The example exchange's validators refuse what their terms forbid."""

from dataclasses import replace

import pycardano as cardano
import pytest
from lending import Lending
from support import ADA, create_exchange


@pytest.fixture
def exchange(devnet):
    return create_exchange(devnet.faucet, devnet.urls[0])


def test_a_batcher_can_neither_underpay_an_order_nor_exceed_the_pools_price(exchange):
    order = exchange.market.place_order(exchange.trader, 100, 100 * ADA)
    for difference, trace in [(-1, "is_price_paid"), (1, "is_within_price")]:
        order.datum.price_lovelace = 100 * ADA + difference
        with pytest.raises(cardano.TransactionFailedException, match=trace):
            exchange.pool.settle_order(exchange.batcher, order)


def test_only_the_owner_takes_funds_from_the_pool(exchange):
    market, pool, batcher = exchange.market, exchange.pool, exchange.batcher
    pool.settle_order(batcher, market.place_order(exchange.trader, 100, 100 * ADA))
    previous = pool.find_output()
    other_pool = pool.validator.lock_tokens(exchange.owner, cardano.MultiAsset(), pool.datum)
    value = previous.output.amount
    for wallet, other_inputs, next_value, datum, trace in [
        (exchange.trader, [], value, pool.datum, "is_batcher"),
        (batcher, [], cardano.Value(200 * ADA), pool.datum, "keeps_tokens"),
        (batcher, [other_pool], value, pool.datum, "is_only_pool"),
        (batcher, [], value, replace(pool.datum, owner=pool.datum.batcher), "EvaluationFailure"),
    ]:
        builder = pool.validator.begin_spend(wallet, previous)
        for other_input in other_inputs:
            pool.validator.add_input(builder, other_input)
        builder.add_output(
            cardano.TransactionOutput(pool.validator.address, next_value, datum=datum)
        )
        with pytest.raises(cardano.TransactionFailedException, match=trace):
            market.gateway.submit_transaction(builder, wallet)
    pool.withdraw_funds(exchange.owner)
    outputs = market.gateway.list_spendable_outputs(exchange.owner.address)
    assert sum(map(market.count_tokens, outputs)) == 100


def test_a_liquidation_needs_a_low_current_price_and_repays_the_debt(exchange, monkeypatch):
    lending = Lending(exchange.market, exchange.owner)
    position = lending.open_position(exchange.trader, exchange.batcher, 100, 20 * ADA)
    price = lending.publish_price(300_000)
    with pytest.raises(cardano.TransactionFailedException, match="is_below_ratio"):
        lending.liquidate_position(exchange.batcher, position, price)
    price = lending.publish_price(299_999, price)
    position.datum.debt_lovelace -= 1
    with pytest.raises(cardano.TransactionFailedException, match="is_debt_repaid"):
        lending.liquidate_position(exchange.batcher, position, price)
    position.datum.debt_lovelace += 1
    monkeypatch.setattr("lending.LIQUIDATION_TTL_MS", 200_000)
    with pytest.raises(cardano.TransactionFailedException, match="is_price_current"):
        lending.liquidate_position(exchange.batcher, position, price)
