"""Settles a market's orders as soon as they are pending anywhere in the network.

The batcher keeps no record of its transactions: the pending feed gives it the open orders and the
pool's newest output. An order with a pending cancellation is not open. If a settlement loses a race,
the feed retracts it and its descendants, so their orders are open again. If it lands after all, the
later settlement conflicts with it, so no order is paid twice.

When a gateway fails, the batcher uses the next one. pycardano's requests have no timeout, so a
gateway that hangs during a submission blocks it.

A settlement withdraws zero from the order validator's account, which must be registered once. If a
pool pays rewards into that account, anyone may withdraw them, and must before the next settlement.
"""

import logging
import time
from collections import Counter, deque

import pycardano as cardano
import requests
from blockfrost.utils import ApiError
from feed import FeedGateway
from gateway import Wallet
from market import Market, Order
from pool import Pool, PoolNotFoundError

# Bounds the wait for an event after a submission or a refusal.
RETRY_DELAY_S = 1
# After a refused retry, new orders go first for this long, so invalid ones take little of the time.
RETRY_BACKOFF_S = 10
OVERLOAD_STATUS_CODE = 425
# The transaction is invalid, or the network is overloaded. Another gateway would answer the same.
REFUSAL_STATUS_CODES = (400, OVERLOAD_STATUS_CODE)

logger = logging.getLogger(__name__)


class Batcher:
    def __init__(
        self, wallet: Wallet, pool: Pool, gateway_urls: list[str], max_order_count: int = 20
    ) -> None:
        self.wallet = wallet
        self.pool = pool
        # The first is in use. Only it has the unbundled settlements, so it changes only on failure.
        self.gateway_urls = deque(gateway_urls)
        self.max_order_count = max_order_count
        self.gateway: FeedGateway | None = None
        self.refusal_counts: Counter[cardano.TransactionInput] = Counter()
        # From this time on refused orders precede new ones, so a busy market cannot starve them.
        self.retry_time = 0.0

    def settle_next_batch(self, timeout_s: float) -> str | None:
        """Waits up to `timeout_s` for open orders, and returns the id of their settlement.

        Also returns None after a refusal or a gateway's failure. Call it in a loop.
        """
        try:
            gateway = self.gateway or self._connect_gateway()
            deadline = time.monotonic() + timeout_s
            gateway.apply_events(timeout_s=0)
            while not (orders := self._select_orders()):
                if (remaining_s := deadline - time.monotonic()) <= 0:
                    return None
                gateway.apply_events(remaining_s)
            is_retry = orders[0].output.input in self.refusal_counts
            transaction_id = self._submit_settlement(gateway, orders)
            if is_retry and not transaction_id:
                self.retry_time = time.monotonic() + RETRY_BACKOFF_S
            return transaction_id
        except (requests.RequestException, ApiError) as error:
            logger.warning("gateway %s failed: %s", self.gateway_urls[0], error)
            if self.gateway:
                self.gateway.close_feed()
            self.gateway = None
            self.gateway_urls.rotate(-1)
            time.sleep(RETRY_DELAY_S / len(self.gateway_urls))
            return None

    def _connect_gateway(self) -> FeedGateway:
        market = self.pool.market
        addresses = [market.validator.address, self.pool.validator.address, self.wallet.address]
        self.gateway = FeedGateway(self.gateway_urls[0], addresses)
        self.pool = Pool(Market(self.gateway, market.issuer, market.token_name), self.pool.datum)
        return self.gateway

    def _select_orders(self) -> list[Order]:
        """Orders of a refused settlement go alone, so that none can block the others."""
        orders = list(filter(self.pool.is_affordable, self.pool.market.list_open_orders()))
        counts = self.refusal_counts
        for closed in counts.keys() - {order.output.input for order in orders}:
            del counts[closed]
        orders.sort(key=lambda order: counts[order.output.input])
        untried = [order for order in orders if not counts[order.output.input]]
        if len(untried) < len(orders) and (not untried or time.monotonic() >= self.retry_time):
            return [orders[len(untried)]]
        return untried[: self.max_order_count]

    def _submit_settlement(self, gateway: FeedGateway, orders: list[Order]) -> str | None:
        try:
            transaction_id = self.pool.settle_orders(self.wallet, orders)
        except (cardano.PyCardanoException, PoolNotFoundError) as error:
            # pycardano reports a failure of the gateway as one of the transaction.
            cause = error.__cause__
            if isinstance(cause, ApiError) and cause.status_code not in REFUSAL_STATUS_CODES:
                raise cause from None
            logger.warning("%d orders are not settled: %s", len(orders), error)
            # An overload is no fault of these orders, and smaller batches would cost more.
            if not (isinstance(cause, ApiError) and cause.status_code == OVERLOAD_STATUS_CODE):
                self.refusal_counts.update(order.output.input for order in orders)
            gateway.apply_events(RETRY_DELAY_S)
            return None
        # The next settlement spends this one's outputs.
        deadline = time.monotonic() + RETRY_DELAY_S
        while (remaining_s := deadline - time.monotonic()) > 0:
            if transaction_id in gateway.apply_events(remaining_s):
                break
        return transaction_id
