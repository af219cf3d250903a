"""A market for one token. Traders lock sell orders, and a batcher buys them from its pool.

The validator in contracts/validators/order.ak enforces the price, so the batcher has no custody.
"""

from dataclasses import dataclass

import pycardano as cardano
from gateway import Gateway, Wallet
from validators import DEPOSIT_LOVELACE, Validator, create_payment


@dataclass
class OrderDatum(cardano.PlutusData):
    CONSTR_ID = 0
    trader: bytes
    price_lovelace: int


@dataclass
class Order:
    output: cardano.UTxO
    datum: OrderDatum


class Market:
    def __init__(self, gateway: Gateway, batcher: Wallet, token_name: bytes) -> None:
        self.gateway = gateway
        self.batcher = batcher
        self.policy = cardano.ScriptPubkey(batcher.key_hash)
        self.validator = Validator(gateway, "order")
        self.token_name = token_name

    def create_tokens(self, quantity: int) -> cardano.MultiAsset:
        assets = cardano.Asset({cardano.AssetName(self.token_name): quantity})
        return cardano.MultiAsset({self.policy.hash(): assets})

    def mint_tokens(self, receiver: cardano.Address, quantity: int) -> str:
        builder = self.gateway.begin_transaction(self.batcher)
        builder.mint = self.create_tokens(quantity)
        builder.native_scripts = [self.policy]
        value = cardano.Value(DEPOSIT_LOVELACE, builder.mint)
        builder.add_output(cardano.TransactionOutput(receiver, value))
        return self.gateway.submit_transaction(builder, self.batcher)

    def place_order(self, trader: Wallet, quantity: int, price_lovelace: int) -> Order:
        """Locks `quantity` tokens, which whoever pays `price_lovelace` to `trader` may take."""
        datum = OrderDatum(bytes(trader.key_hash), price_lovelace)
        return Order(self.validator.lock_tokens(trader, self.create_tokens(quantity), datum), datum)

    def cancel_order(self, trader: Wallet, order: Order) -> str:
        builder = self.validator.begin_spend(trader, order.output)
        return self.gateway.submit_transaction(builder, trader)

    def settle_order(self, order: Order) -> str:
        """Pays for `order` from the batcher's pool output, which may still be pending."""
        lovelace = order.datum.price_lovelace + DEPOSIT_LOVELACE
        builder = self.validator.begin_spend(self.batcher, order.output)
        builder.add_output(create_payment(order.output, order.datum.trader, lovelace))
        return self.gateway.submit_transaction(builder, self.batcher)
