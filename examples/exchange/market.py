"""A market for one token. Traders lock sell orders, and a batcher buys them from its pool.

A native script cannot check the price, so traders trust the batcher to pay it.
"""

from dataclasses import dataclass

import pycardano as cardano
from gateway import Gateway, Wallet

# Covers the minimum value of an order's output. It returns to the trader.
ORDER_DEPOSIT_LOVELACE = 2_000_000


@dataclass
class OrderDatum(cardano.PlutusData):
    CONSTR_ID = 0
    price_lovelace: int


@dataclass
class Order:
    output: cardano.UTxO
    script: cardano.NativeScript
    trader_address: cardano.Address
    price_lovelace: int


class Market:
    def __init__(self, gateway: Gateway, batcher: Wallet, token_name: bytes) -> None:
        self.gateway = gateway
        self.batcher = batcher
        self.policy = cardano.ScriptPubkey(batcher.key_hash)
        self.token_name = token_name

    def create_tokens(self, quantity: int) -> cardano.MultiAsset:
        assets = cardano.Asset({cardano.AssetName(self.token_name): quantity})
        return cardano.MultiAsset({self.policy.hash(): assets})

    def mint_tokens(self, receiver: cardano.Address, quantity: int) -> str:
        builder = self.gateway.begin_transaction(self.batcher)
        builder.mint = self.create_tokens(quantity)
        builder.native_scripts = [self.policy]
        value = cardano.Value(ORDER_DEPOSIT_LOVELACE, builder.mint)
        builder.add_output(cardano.TransactionOutput(receiver, value))
        return self.gateway.submit_transaction(builder, self.batcher)

    def place_order(self, trader: Wallet, quantity: int, price_lovelace: int) -> Order:
        """Locks `quantity` tokens under a script that `trader` or the batcher can spend."""
        script = cardano.ScriptAny([cardano.ScriptPubkey(trader.key_hash), self.policy])
        output = cardano.TransactionOutput(
            cardano.Address(script.hash(), network=trader.address.network),
            cardano.Value(ORDER_DEPOSIT_LOVELACE, self.create_tokens(quantity)),
            datum=OrderDatum(price_lovelace),
        )
        builder = self.gateway.begin_transaction(trader).add_output(output)
        transaction_id = self.gateway.submit_transaction(builder, trader)
        reference = cardano.TransactionInput.from_primitive([transaction_id, 0])
        return Order(cardano.UTxO(reference, output), script, trader.address, price_lovelace)

    def cancel_order(self, trader: Wallet, order: Order) -> str:
        return self.gateway.submit_transaction(self._spend_order(trader, order), trader)

    def settle_order(self, order: Order) -> str:
        """Pays for `order` from the batcher's pool output, which may still be pending."""
        payment = cardano.Value(order.price_lovelace + ORDER_DEPOSIT_LOVELACE)
        builder = self._spend_order(self.batcher, order)
        builder.add_output(cardano.TransactionOutput(order.trader_address, payment))
        return self.gateway.submit_transaction(builder, self.batcher)

    def _spend_order(self, wallet: Wallet, order: Order) -> cardano.TransactionBuilder:
        builder = cardano.TransactionBuilder(self.gateway.context)
        # Spending all of them leaves the wallet one output, on which its next transaction chains.
        for output in self.gateway.list_spendable_outputs(wallet.address):
            builder.add_input(output)
        return builder.add_script_input(order.output, order.script)
