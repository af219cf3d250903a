"""Settles a market's orders, and recovers from lost races and failed gateways.

The batcher keeps no record of its transactions. Each pass reads the open orders and the pool from a
gateway's pending state. If a settlement loses a race or vanishes with its gateway, its orders and
those of its descendants are open again, and the next pass settles them. If an earlier settlement
lands after all, the later one conflicts with it, so no order is paid twice.
"""

import logging
from collections import deque

import pycardano as cardano
import requests
from blockfrost.utils import ApiError
from gateway import Gateway, Wallet
from market import Market
from pool import Pool, PoolNotFoundError

logger = logging.getLogger(__name__)


class Batcher:
    def __init__(self, wallet: Wallet, pool: Pool, gateway_urls: list[str]) -> None:
        self.wallet = wallet
        self.pool = pool
        # The first is in use. Only it knows the pending settlements, so it changes only on failure.
        self.gateway_urls = deque(gateway_urls)

    def settle_open_orders(self) -> list[str]:
        """Runs one pass, and returns the ids that it submitted. Call it about once a second."""
        transaction_ids = []
        try:
            self._connect_gateway()
            self.pool.market.gateway.check_readiness()
            for order in filter(self.pool.is_affordable, self.pool.market.list_open_orders()):
                try:
                    transaction_ids.append(self.pool.settle_order(self.wallet, order))
                except (cardano.PyCardanoException, PoolNotFoundError) as error:
                    logger.warning(
                        "order %s is not settled: %s", order.output.input.transaction_id, error
                    )
        except (requests.RequestException, ApiError) as error:
            logger.warning("gateway %s failed: %s", self.gateway_urls[0], error)
            self.gateway_urls.rotate(-1)
        return transaction_ids

    def _connect_gateway(self) -> None:
        market, url = self.pool.market, self.gateway_urls[0]
        if market.gateway.url != url:
            self.pool = Pool(
                Market(Gateway(url), market.issuer, market.token_name), self.pool.datum
            )
