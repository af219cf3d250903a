"""The example exchange's validators refuse what their terms forbid."""

import pycardano as cardano
import pytest
from gateway import Gateway, Wallet
from lending import Lending
from market import Market

ADA = 1_000_000


@pytest.fixture
def exchange(devnet):
    gateway = Gateway(devnet.urls[0])
    batcher, trader, oracle = (Wallet() for _ in range(3))
    for wallet in (batcher, trader, oracle):
        gateway.pay_value(devnet.faucet, wallet.address, cardano.Value(500 * ADA))
    market = Market(gateway, batcher, b"TOKEN")
    market.mint_tokens(trader.address, 100)
    return market, Lending(market, oracle), trader


def test_a_batcher_cannot_underpay_an_order(exchange):
    market, _, trader = exchange
    order = market.place_order(trader, 100, 25 * ADA)
    order.datum.price_lovelace -= 1
    with pytest.raises(cardano.TransactionFailedException, match="is_price_paid"):
        market.settle_order(order)


def test_a_liquidation_needs_a_low_current_price_and_repays_the_debt(exchange, monkeypatch):
    market, lending, trader = exchange
    position = lending.open_position(trader, market.batcher, 100, 20 * ADA)
    price = lending.publish_price(300_000)
    with pytest.raises(cardano.TransactionFailedException, match="is_below_ratio"):
        lending.liquidate_position(market.batcher, position, price)
    price = lending.publish_price(299_999, price)
    position.datum.debt_lovelace -= 1
    with pytest.raises(cardano.TransactionFailedException, match="is_debt_repaid"):
        lending.liquidate_position(market.batcher, position, price)
    position.datum.debt_lovelace += 1
    monkeypatch.setattr("lending.LIQUIDATION_TTL_MS", 200_000)
    with pytest.raises(cardano.TransactionFailedException, match="is_price_current"):
        lending.liquidate_position(market.batcher, position, price)
