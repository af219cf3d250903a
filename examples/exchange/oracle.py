"""Publishes the prices that contracts/validators/position.ak accepts.

Each price is a new output. Spending the previous one would invalidate every pending liquidation
that reads it. Instead, a liquidation must expire no later than its price, and only an expired
price's output is used again. A superseded price thus counts for at most 60 s from its publication.
"""

import time
from dataclasses import dataclass

import pycardano as cardano
from gateway import Gateway, Wallet
from validators import DEPOSIT_LOVELACE, create_output, list_datum_outputs

# In a surge, a liquidation needs a TTL of about 40 s, so it has 20 s in which to be submitted.
PRICE_LIFETIME_MS = 60_000


@dataclass
class PriceDatum(cardano.PlutusData):
    CONSTR_ID = 0
    lovelace_per_token: int
    expiry_ms: int


@dataclass
class Price:
    output: cardano.UTxO
    datum: PriceDatum


class Oracle:
    def __init__(self, gateway: Gateway, wallet: Wallet, token_name: bytes) -> None:
        self.gateway = gateway
        self.wallet = wallet
        self.policy = cardano.ScriptPubkey(wallet.key_hash)
        # Not the wallet's address, from which coin selection could spend a current price.
        self.address = cardano.Address(self.policy.hash(), network=wallet.address.network)
        self.token = cardano.MultiAsset.from_primitive({bytes(self.policy.hash()): {token_name: 1}})

    def list_prices(self) -> list[Price]:
        """Returns the published prices, also pending and expired ones, oldest first."""
        entries = list_datum_outputs(self.gateway, self.address, PriceDatum)
        prices = [
            Price(*entry) for entry in entries if entry[0].output.amount.multi_asset == self.token
        ]
        return sorted(prices, key=lambda price: price.datum.expiry_ms)

    def publish_price(self, lovelace_per_token: int, lifetime_ms: int = PRICE_LIFETIME_MS) -> Price:
        now_ms, prices = int(time.time() * 1_000), self.list_prices()
        builder = self.gateway.begin_transaction(self.wallet)
        builder.native_scripts = [self.policy]
        if prices and prices[0].datum.expiry_ms <= now_ms:
            builder.add_input(prices[0].output)
        else:
            builder.mint = self.token
        datum = PriceDatum(lovelace_per_token, now_ms + lifetime_ms)
        value = cardano.Value(DEPOSIT_LOVELACE, self.token)
        output = cardano.TransactionOutput(self.address, value, datum=datum)
        return Price(create_output(self.gateway, builder, self.wallet, output), datum)
