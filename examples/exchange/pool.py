"""The funds with which a batcher buys orders, under contracts/validators/pool.ak."""

from dataclasses import dataclass

import pycardano as cardano
from gateway import Wallet
from market import Market, Order
from validators import Validator, create_payment, list_datum_outputs


@dataclass
class PoolDatum(cardano.PlutusData):
    CONSTR_ID = 0
    owner: bytes
    batcher: bytes
    token_policy: bytes
    token_name: bytes
    max_lovelace_per_token: int


class PoolNotFoundError(Exception):
    """The pool is closed, or the gateway has not seen it yet."""


class Pool:
    def __init__(self, market: Market, datum: PoolDatum) -> None:
        self.market = market
        self.datum = datum
        self.validator = Validator(market.gateway, "pool")

    def find_output(self) -> cardano.UTxO:
        """Returns the largest output with the pool's datum. Any other also belongs to the owner."""
        entries = list_datum_outputs(self.market.gateway, self.validator.address, PoolDatum)
        outputs = [output for output, datum in entries if datum == self.datum]
        if not outputs:
            raise PoolNotFoundError(f"{self.market.gateway.url} lists no output of the pool")
        return max(outputs, key=lambda output: output.output.amount.coin)

    def is_affordable(self, order: Order) -> bool:
        quantity = self.market.count_tokens(order.output)
        return order.datum.price_lovelace <= quantity * self.datum.max_lovelace_per_token

    def settle_orders(self, batcher: Wallet, orders: list[Order]) -> str:
        """Buys `orders` with the pool's output, which may be pending. `batcher` pays the fee."""
        previous, order_validator = self.find_output(), self.market.validator
        builder = self.validator.begin_spend(batcher, previous)
        # The withdrawal runs the check of the whole batch.
        builder.withdrawals = cardano.Withdrawals({bytes(order_validator.account): 0})
        builder.add_withdrawal_script(order_validator.script, cardano.Redeemer(0))
        value = previous.output.amount
        # That check expects the payments in the ledger's order of the inputs.
        for order in sorted(orders, key=lambda order: order.output.input.to_cbor()):
            order_value = order.output.output.amount
            lovelace = order.datum.price_lovelace + order_value.coin
            order_validator.add_input(builder, order.output)
            builder.add_output(create_payment(order.output, order.datum.trader, lovelace))
            value = value + order_value - lovelace
        builder.add_output(
            cardano.TransactionOutput(self.validator.address, value, datum=self.datum)
        )
        return self.market.gateway.submit_transaction(builder, batcher)

    def withdraw_funds(self, owner: Wallet) -> str:
        builder = self.validator.begin_spend(owner, self.find_output())
        return self.market.gateway.submit_transaction(builder, owner)


def open_pool(
    market: Market,
    owner: Wallet,
    batcher: cardano.VerificationKeyHash,
    lovelace: int,
    max_lovelace_per_token: int,
) -> Pool:
    policy = bytes(market.policy.hash())
    datum = PoolDatum(
        bytes(owner.key_hash), bytes(batcher), policy, market.token_name, max_lovelace_per_token
    )
    pool = Pool(market, datum)
    pool.validator.lock_tokens(owner, cardano.MultiAsset(), datum, lovelace)
    return pool
