"""A market for one token. Traders lock sell orders, and a batcher buys them from its pool.

The validator in contracts/validators/order.ak enforces the price, so the batcher has no custody.
"""

from dataclasses import dataclass

import pycardano as cardano
from gateway import Gateway, Wallet
from validators import DEPOSIT_LOVELACE, Validator, list_datum_outputs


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
    def __init__(
        self, gateway: Gateway, issuer: cardano.VerificationKeyHash, token_name: bytes
    ) -> None:
        self.gateway = gateway
        self.issuer = issuer
        self.policy = cardano.ScriptPubkey(issuer)
        self.validator = Validator(gateway, "order")
        self.token_name = token_name

    def register_account(self, payer: Wallet) -> None:
        """Registers the account from which settlements withdraw zero, once per chain."""
        if not self.gateway.get_json(f"/api/v0/accounts/{self.validator.account}")["active"]:
            builder = self.gateway.begin_transaction(payer)
            credential = cardano.StakeCredential(cardano.script_hash(self.validator.script))
            builder.certificates = [cardano.StakeRegistration(credential)]
            self.gateway.wait_for_confirmation(self.gateway.submit_transaction(builder, payer))

    def create_tokens(self, quantity: int) -> cardano.MultiAsset:
        assets = cardano.Asset({cardano.AssetName(self.token_name): quantity})
        return cardano.MultiAsset({self.policy.hash(): assets})

    def mint_tokens(self, issuer: Wallet, receiver: cardano.Address, quantity: int) -> str:
        builder = self.gateway.begin_transaction(issuer)
        builder.mint = self.create_tokens(quantity)
        builder.native_scripts = [self.policy]
        value = cardano.Value(DEPOSIT_LOVELACE, builder.mint)
        builder.add_output(cardano.TransactionOutput(receiver, value))
        return self.gateway.submit_transaction(builder, issuer)

    def place_order(self, trader: Wallet, quantity: int, price_lovelace: int) -> Order:
        """Locks `quantity` tokens, which whoever pays `price_lovelace` to `trader` may take."""
        datum = OrderDatum(bytes(trader.key_hash), price_lovelace)
        return Order(self.validator.lock_tokens(trader, self.create_tokens(quantity), datum), datum)

    def cancel_order(self, trader: Wallet, order: Order) -> str:
        builder = self.validator.begin_spend(trader, order.output)
        return self.gateway.submit_transaction(builder, trader)

    def list_open_orders(self) -> list[Order]:
        """Returns the orders that hold only this market's token."""
        entries = list_datum_outputs(self.gateway, self.validator.address, OrderDatum)
        orders = (Order(*entry) for entry in entries)
        return [
            order
            for order in orders
            if order.output.output.amount.multi_asset
            == self.create_tokens(self.count_tokens(order.output))
            and isinstance(order.datum.price_lovelace, int)
            and order.datum.price_lovelace >= 0
            and isinstance(order.datum.trader, bytes)
            and len(order.datum.trader) == cardano.VERIFICATION_KEY_HASH_SIZE
        ]

    def count_tokens(self, output: cardano.UTxO) -> int:
        assets = output.output.amount.multi_asset.get(self.policy.hash(), {})
        return int(assets.get(cardano.AssetName(self.token_name), 0))
