"""Loans against a market's token, under the validator in contracts/validators/position.ak."""

from dataclasses import dataclass

import pycardano as cardano
from gateway import Wallet
from market import Market
from oracle import Price
from validators import Validator, create_payment

MIN_COLLATERAL_PERCENT = 150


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
    def __init__(self, market: Market, oracle_policy: cardano.ScriptHash) -> None:
        self.gateway = market.gateway
        self.market = market
        self.oracle_policy = oracle_policy
        self.validator = Validator(self.gateway, "position")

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
            bytes(self.oracle_policy),
        )
        tokens = self.market.create_tokens(quantity)
        return Position(self.validator.lock_tokens(borrower, tokens, datum), datum)

    def liquidate_position(self, liquidator: Wallet, position: Position, price: Price) -> str:
        """Repays the debt and takes the collateral, if `price` puts it below its ratio."""
        builder = self.validator.begin_spend(liquidator, position.output)
        builder.reference_inputs.add(price.output)
        builder.add_output(
            create_payment(position.output, position.datum.lender, position.datum.debt_lovelace)
        )
        status = self.gateway.get_json("/v1/status")
        builder.ttl = (price.datum.expiry_ms - status["start_time_ms"]) // status["slot_length_ms"]
        return self.gateway.submit_transaction(builder, liquidator)
