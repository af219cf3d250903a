"""The example exchange's validators refuse what their terms forbid."""

from dataclasses import replace

import pycardano as cardano
import pytest
from lending import Lending
from oracle import Oracle
from support import ADA, create_exchange


@pytest.fixture
def exchange(devnet):
    return create_exchange(devnet.faucet, devnet.urls[0])


def test_a_batcher_can_neither_underpay_an_order_nor_exceed_the_pools_price(exchange):
    order = exchange.market.place_order(exchange.trader, 100, 100 * ADA)
    for difference, trace in [(-1, "is_price_paid"), (1, "is_within_price")]:
        order.datum.price_lovelace = 100 * ADA + difference
        with pytest.raises(cardano.TransactionFailedException, match=trace):
            exchange.pool.settle_orders(exchange.batcher, [order])


def test_a_batch_must_run_the_withdrawal_and_pay_every_order(exchange):
    market, pool = exchange.market, exchange.pool
    gateway = market.gateway
    orders = [market.place_order(exchange.trader, 10, 5 * ADA) for _ in range(3)]
    with pytest.raises(cardano.TransactionFailedException, match="is_trader"):
        market.cancel_order(exchange.batcher, orders[0])
    for order in orders:
        order.datum.price_lovelace -= 1
        with pytest.raises(cardano.TransactionFailedException, match="is_price_paid"):
            pool.settle_orders(exchange.batcher, orders)
        order.datum.price_lovelace += 1
    transaction_id = pool.settle_orders(exchange.batcher, orders)
    gateway.wait_for_confirmation(transaction_id)
    script_hash = str(market.validator.address.payment_part)
    redeemers = gateway.get_json(f"/api/v0/txs/{transaction_id}/redeemers")
    expected = [redeemer for redeemer in redeemers if redeemer["script_hash"] == script_hash]
    assert len(redeemers) == 5
    assert [redeemer["purpose"] for redeemer in expected] == ["spend"] * 3 + ["reward"]
    for order in ("asc", "desc"):
        rows = gateway.get_json(f"/api/v0/scripts/{script_hash}/redeemers", order=order)
        assert [row for row in rows if row["tx_hash"] == transaction_id] == expected


def test_only_the_owner_takes_funds_from_the_pool(exchange):
    market, pool, batcher = exchange.market, exchange.pool, exchange.batcher
    pool.settle_orders(batcher, [market.place_order(exchange.trader, 100, 100 * ADA)])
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


def test_a_liquidation_needs_a_low_current_price_and_repays_the_debt(exchange):
    oracle = Oracle(exchange.market.gateway, exchange.owner, exchange.market.token_name)
    lending = Lending(exchange.market, oracle.policy.hash())
    position = lending.open_position(exchange.trader, exchange.batcher, 100, 20 * ADA)
    price = oracle.publish_price(300_000)
    with pytest.raises(cardano.TransactionFailedException, match="is_below_ratio"):
        lending.liquidate_position(exchange.batcher, position, price)
    price = oracle.publish_price(299_999)
    position.datum.debt_lovelace -= 1
    with pytest.raises(cardano.TransactionFailedException, match="is_debt_repaid"):
        lending.liquidate_position(exchange.batcher, position, price)
    position.datum.debt_lovelace += 1
    price.datum.expiry_ms += 1_000
    with pytest.raises(cardano.TransactionFailedException, match="is_price_current"):
        lending.liquidate_position(exchange.batcher, position, price)


def test_a_new_price_invalidates_no_liquidation_and_reuses_an_expired_output(exchange):
    gateway = exchange.market.gateway
    oracle = Oracle(gateway, exchange.owner, exchange.market.token_name)
    lending = Lending(exchange.market, oracle.policy.hash())
    position = lending.open_position(exchange.trader, exchange.batcher, 100, 20 * ADA)
    oracle.publish_price(1, lifetime_ms=0)
    prices = [oracle.publish_price(value, lifetime_ms=600_000) for value in (200_000, 210_000)]
    assert [price.datum for price in oracle.list_prices()] == [price.datum for price in prices]
    gateway.wait_for_confirmation(str(prices[1].output.input.transaction_id))
    gateway.wait_for_confirmation(lending.liquidate_position(exchange.batcher, position, prices[0]))
