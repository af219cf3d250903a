"""The example's batcher settles each order once, despite lost races and a gateway crash."""

import os
import signal
from types import SimpleNamespace

import pycardano as cardano
import pytest
from batcher import Batcher
from blockfrost import ApiError, BlockFrostApi
from gateway import Gateway
from market import Market, OrderDatum
from support import ACCEPTING_SCRIPT, ADA, TIMEOUT_S, create_exchange, wait_until


def place_confirmed_orders(exchange):
    orders = [exchange.market.place_order(exchange.trader, 10, 5 * ADA) for _ in range(3)]
    for order in orders:
        exchange.market.gateway.wait_for_confirmation(str(order.output.input.transaction_id))


def settle_until_landed(batcher, url, order_count):
    """Runs `batcher` until the chain of the node at `url` has the pool that bought `order_count`."""
    context = cardano.BlockFrostChainContext("unused", base_url=f"{url}/api")
    tokens = batcher.pool.market.create_tokens(10 * order_count)
    expected = cardano.Value((200 - 5 * order_count) * ADA, tokens)

    def has_landed():
        batcher.settle_next_batch(timeout_s=0)
        return expected in [
            pool.output.amount for pool in context.utxos(batcher.pool.validator.address)
        ]

    wait_until(has_landed)


def test_an_order_at_another_gateway_wakes_the_batcher(devnet):
    exchange = create_exchange(devnet.faucet, devnet.urls[0])
    batcher = Batcher(exchange.batcher, exchange.pool, [devnet.urls[2]])
    assert batcher.settle_next_batch(timeout_s=0) is None
    feed = batcher.gateway
    exchange.market.place_order(exchange.trader, 10, 5 * ADA)
    wait_until(lambda: batcher.settle_next_batch(TIMEOUT_S))
    assert feed is batcher.gateway
    assert batcher.pool.market.count_tokens(batcher.pool.find_output()) == 10


def test_settles_the_other_orders_after_a_lost_race(devnet, monkeypatch):
    exchange = create_exchange(devnet.faucet, devnet.urls[0])
    market, trader = exchange.market, exchange.trader
    # The batcher must ignore these three.
    market.place_order(trader, 1, 2 * ADA)
    for datum in (cardano.Unit(), OrderDatum(b"short", 1)):
        market.validator.lock_tokens(trader, market.create_tokens(1), datum)
    place_confirmed_orders(exchange)
    other_market = Market(Gateway(devnet.urls[2]), market.issuer, market.token_name)
    first_order = next(filter(exchange.pool.is_affordable, market.list_open_orders()))

    def submit_after_cancellation(context, transaction):
        monkeypatch.undo()
        market.gateway.wait_for_confirmation(other_market.cancel_order(trader, first_order))
        return context.submit_tx(transaction)

    monkeypatch.setattr(cardano.BlockFrostChainContext, "submit_tx", submit_after_cancellation)
    settle_until_landed(Batcher(exchange.batcher, exchange.pool, devnet.urls), devnet.urls[2], 2)
    assert [order.datum.price_lovelace for order in market.list_open_orders()] == [2 * ADA]


def test_continues_on_another_gateway_after_a_crash(private_devnet, monkeypatch):
    urls = private_devnet.urls
    exchange = create_exchange(private_devnet.faucet, urls[2])
    place_confirmed_orders(exchange)

    def submit_and_crash(context, transaction):
        monkeypatch.undo()
        transaction_id = context.submit_tx(transaction)
        os.kill(private_devnet.nodes[2]["pid"], signal.SIGKILL)
        return transaction_id

    monkeypatch.setattr(cardano.BlockFrostChainContext, "submit_tx", submit_and_crash)
    batcher = Batcher(exchange.batcher, exchange.pool, [urls[2], urls[0]])
    settle_until_landed(batcher, urls[0], 3)
    assert batcher.settle_next_batch(timeout_s=1) is None
    assert batcher.pool.market.list_open_orders() == []


def test_settles_despite_unsolicited_outputs(devnet):
    exchange = create_exchange(devnet.faucet, devnet.urls[0])
    gateway, address = exchange.market.gateway, exchange.batcher.address
    builder = gateway.begin_transaction(exchange.trader)
    builder.add_output(cardano.TransactionOutput(address, 4 * ADA, script=ACCEPTING_SCRIPT))
    for _ in range(10):
        builder.add_output(cardano.TransactionOutput(address, ADA))
    gateway.submit_transaction(builder, exchange.trader)
    exchange.market.place_order(exchange.trader, 10, 5 * ADA)
    batcher = Batcher(exchange.batcher, exchange.pool, [devnet.urls[0]])
    assert batcher.settle_next_batch(TIMEOUT_S)
    assert len(gateway.list_spendable_outputs(address)) == 12


def test_leaves_a_gateway_that_answers_503_to_submissions(devnet, monkeypatch):
    exchange = create_exchange(devnet.faucet, devnet.urls[0])
    exchange.market.place_order(exchange.trader, 10, 5 * ADA)

    def refuse_submission(*_):
        body = {"status_code": 503, "error": "Service Unavailable", "message": "the disk is full"}
        raise ApiError(SimpleNamespace(status_code=503, json=lambda: body))

    monkeypatch.setattr(BlockFrostApi, "transaction_submit", refuse_submission)
    batcher = Batcher(exchange.batcher, exchange.pool, [devnet.urls[0], devnet.urls[2]])
    assert batcher.settle_next_batch(TIMEOUT_S) is None
    assert batcher.gateway_urls[0] == devnet.urls[2]


@pytest.mark.parametrize("surplus_per_byte", [1_000, 10**9])
def test_settles_at_the_recommended_fee_up_to_a_limit(devnet, monkeypatch, surplus_per_byte):
    exchange = create_exchange(devnet.faucet, devnet.urls[0])
    exchange.market.place_order(exchange.trader, 10, 5 * ADA)
    fees = exchange.market.gateway.get_json("/v1/fees")
    # A withdrawal of zero needs no ranking block.
    fees["recommended_ranking_surplus_per_byte"] = 5_000
    replace_fees(monkeypatch, {**fees, "recommended_surplus_per_byte": surplus_per_byte})
    batcher = Batcher(exchange.batcher, exchange.pool, [devnet.urls[0]])
    transaction_id = batcher.settle_next_batch(TIMEOUT_S)
    gateway = exchange.market.gateway
    gateway.wait_for_confirmation(transaction_id)
    transaction = gateway.get_json(f"/api/v0/txs/{transaction_id}")
    redeemers = gateway.get_json(f"/api/v0/txs/{transaction_id}/redeemers")
    steps, memory = (sum(int(row[key]) for row in redeemers) for key in ("unit_steps", "unit_mem"))
    surplus = int(transaction["fees"]) - cardano.fee(
        gateway.context, transaction["size"], steps, memory
    )
    byte_count = transaction["size"] + steps // fees["steps_per_byte"]
    expected = min(surplus_per_byte, 5_000) * byte_count
    assert expected <= surplus <= 1.5 * expected


def test_keeps_its_batch_after_an_overload(devnet, monkeypatch):
    exchange = create_exchange(devnet.faucet, devnet.urls[0])
    place_confirmed_orders(exchange)

    def refuse_submission(*_):
        monkeypatch.undo()
        body = {"status_code": 425, "error": "Too Early", "message": "the mempool is full"}
        raise ApiError(SimpleNamespace(status_code=425, json=lambda: body))

    monkeypatch.setattr(BlockFrostApi, "transaction_submit", refuse_submission)
    batcher = Batcher(exchange.batcher, exchange.pool, [devnet.urls[0]])
    assert batcher.settle_next_batch(TIMEOUT_S) is None
    assert batcher.settle_next_batch(TIMEOUT_S)
    assert exchange.market.list_open_orders() == []


def create_batcher(devnet, exchange, output_lovelace):
    """Returns a batcher whose wallet has one output for each element of `output_lovelace`."""
    gateway, wallet = exchange.market.gateway, exchange.batcher
    builder = cardano.TransactionBuilder(gateway.context)
    for output in gateway.list_spendable_outputs(wallet.address):
        builder.add_input(output)
    for lovelace in output_lovelace:
        builder.add_output(cardano.TransactionOutput(wallet.address, lovelace))
    transaction = builder.build_and_sign([wallet.key], exchange.trader.address)
    gateway.wait_for_confirmation(str(gateway.context.submit_tx(transaction)))
    return Batcher(wallet, exchange.pool, [devnet.urls[0]])


def replace_fees(monkeypatch, fees):
    get_json = Gateway.get_json

    def get_json_with_fees(gateway, path, **parameters):
        return fees if path == "/v1/fees" else get_json(gateway, path, **parameters)

    monkeypatch.setattr(Gateway, "get_json", get_json_with_fees)


@pytest.mark.parametrize("output_lovelace", [[10 * ADA], [30 * ADA], [4 * ADA] * 12])
def test_settles_with_a_wallet_that_cannot_afford_the_recommended_fee(
    devnet, monkeypatch, output_lovelace
):
    """The wallets lack the fee, the collateral, and a collateral within the input limit."""
    exchange = create_exchange(devnet.faucet, devnet.urls[0])
    place_confirmed_orders(exchange)
    batcher = create_batcher(devnet, exchange, output_lovelace)
    fees = exchange.market.gateway.get_json("/v1/fees")
    replace_fees(monkeypatch, {**fees, "recommended_surplus_per_byte": 5_000})
    transaction_id = batcher.settle_next_batch(TIMEOUT_S)
    assert transaction_id
    exchange.market.gateway.wait_for_confirmation(transaction_id)
    assert exchange.market.list_open_orders() == []


def test_keeps_running_until_its_wallet_covers_the_minimum_collateral(devnet):
    exchange = create_exchange(devnet.faucet, devnet.urls[0])
    place_confirmed_orders(exchange)
    batcher = create_batcher(devnet, exchange, [3 * ADA])
    assert batcher.settle_next_batch(TIMEOUT_S) is None
    value = cardano.Value(20 * ADA)
    exchange.market.gateway.pay_value(exchange.trader, exchange.batcher.address, value)
    settle_until_landed(batcher, devnet.urls[0], 3)


def test_settles_at_a_release_that_recommends_no_surplus(devnet, monkeypatch):
    replace_fees(monkeypatch, {})
    exchange = create_exchange(devnet.faucet, devnet.urls[0])
    exchange.market.place_order(exchange.trader, 10, 5 * ADA)
    assert Batcher(exchange.batcher, exchange.pool, [devnet.urls[0]]).settle_next_batch(TIMEOUT_S)


def test_retries_a_refused_order_although_new_orders_keep_arriving(devnet, monkeypatch):
    exchange = create_exchange(devnet.faucet, devnet.urls[0])
    market = exchange.market
    refused_input = market.place_order(exchange.trader, 10, 5 * ADA).output.input

    def refuse_submission(*_):
        monkeypatch.undo()
        body = {"status_code": 400, "error": "Bad Request", "message": "an input is spent"}
        raise ApiError(SimpleNamespace(status_code=400, json=lambda: body))

    monkeypatch.setattr(BlockFrostApi, "transaction_submit", refuse_submission)
    batcher = Batcher(exchange.batcher, exchange.pool, [devnet.urls[0]])
    assert batcher.settle_next_batch(TIMEOUT_S) is None
    for _ in range(2):
        new_id = str(market.place_order(exchange.trader, 10, 5 * ADA).output.input.transaction_id)
        wait_until(lambda new_id=new_id: new_id in batcher.gateway.apply_events(timeout_s=1))
        assert batcher.settle_next_batch(TIMEOUT_S)
    assert refused_input not in [order.output.input for order in market.list_open_orders()]
