"""Loans against a market's token, under the validator in contracts/validators/position.ak."""

import time
from dataclasses import dataclass

import pycardano as cardano
from gateway import Wallet
from market import Market
from validators import DEPOSIT_LOVELACE, Validator, create_output, create_payment

MIN_COLLATERAL_PERCENT = 150
PRICE_LIFETIME_MS = 180_000
# A liquidation must expire no later than the price that it reads.
LIQUIDATION_TTL_MS = 90_000


@dataclass
class PriceDatum(cardano.PlutusData):
    CONSTR_ID = 0
    lovelace_per_token: int
    expiry_ms: int


@dataclass
class PositionDatum(cardano.PlutusData):
    CONSTR_ID = 0
    borrower: bytes
    lender: bytes
    debt_lovelace: int
    min_collateral_percent: int
    token_policy: bytes
    token_name: bytes
    oracle_policy: bytes


@dataclass
class Position:
    output: cardano.UTxO
    datum: PositionDatum


class Lending:
    def __init__(self, market: Market, oracle: Wallet) -> None:
        self.gateway = market.gateway
        self.market = market
        self.oracle = oracle
        self.oracle_policy = cardano.ScriptPubkey(oracle.key_hash)
        self.validator = Validator(self.gateway, "position")

    def publish_price(
        self, lovelace_per_token: int, previous: cardano.UTxO | None = None
    ) -> cardano.UTxO:
        """Moves the oracle's token from `previous` to an output with the new price, or mints it."""
        token = cardano.MultiAsset.from_primitive(
            {bytes(self.oracle_policy.hash()): {self.market.token_name: 1}}
        )
        builder = self.gateway.begin_transaction(self.oracle)
        if previous:
            builder.add_input(previous)
            builder.potential_inputs[:] = [
                output for output in builder.potential_inputs if output.input != previous.input
            ]
        else:
            builder.mint, builder.native_scripts = token, [self.oracle_policy]
        datum = PriceDatum(lovelace_per_token, int(time.time() * 1_000) + PRICE_LIFETIME_MS)
        output = cardano.TransactionOutput(
            self.oracle.address, cardano.Value(DEPOSIT_LOVELACE, token), datum=datum
        )
        return create_output(self.gateway, builder, self.oracle, output)

    def open_position(
        self, borrower: Wallet, lender: Wallet, quantity: int, debt_lovelace: int
    ) -> Position:
        """Locks `quantity` tokens of `borrower` as collateral for a debt to `lender`."""
        datum = PositionDatum(
            bytes(borrower.key_hash),
            bytes(lender.key_hash),
            debt_lovelace,
            MIN_COLLATERAL_PERCENT,
            bytes(self.market.policy.hash()),
            self.market.token_name,
            bytes(self.oracle_policy.hash()),
        )
        tokens = self.market.create_tokens(quantity)
        return Position(self.validator.lock_tokens(borrower, tokens, datum), datum)

    def liquidate_position(
        self, liquidator: Wallet, position: Position, price: cardano.UTxO
    ) -> str:
        """Repays the debt and takes the collateral, if `price` puts it below its ratio."""
        builder = self.validator.begin_spend(liquidator, position.output)
        builder.reference_inputs.add(price)
        builder.add_output(
            create_payment(position.output, position.datum.lender, position.datum.debt_lovelace)
        )
        status = self.gateway.get_json("/v1/status")
        builder.ttl = status["current_slot"] + LIQUIDATION_TTL_MS // status["slot_length_ms"]
        return self.gateway.submit_transaction(builder, liquidator)
