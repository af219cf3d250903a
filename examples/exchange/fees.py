"""Makes a pycardano builder pay the fee that /v1/fees recommends."""

import copy
import dataclasses
import logging
from typing import Any, cast

import pycardano as cardano

# Other nodes influence the recommendation, so an unattended wallet needs a limit.
MAX_SURPLUS_PER_BYTE = 5_000
# A higher fee can add an input, a collateral input and a collateral return to the draft.
SIZE_MARGIN_BYTES = 200
# The bytes of spent and read outputs that count as one byte of the transaction.
INPUT_BYTES_PER_BYTE = 6
# Before this protocol version, a withdrawal of zero needs a ranking block too.
FIRST_VERSION_WITH_ENDORSABLE_WITHDRAWALS = 3

logger = logging.getLogger(__name__)


class SurplusContext:
    """A chain context with a higher constant fee. Unlike `fee_buffer`, that raises collateral too."""

    def __init__(self, context: cardano.ChainContext, surplus_lovelace: int) -> None:
        self.context = context
        parameters = context.protocol_param
        self.protocol_param = dataclasses.replace(
            parameters, min_fee_constant=parameters.min_fee_constant + surplus_lovelace
        )

    def __getattr__(self, name: str) -> Any:
        return getattr(self.context, name)


def sign_transaction(
    builder: cardano.TransactionBuilder, key: cardano.SigningKey, change_address: cardano.Address
) -> cardano.Transaction:
    """Balances and signs `builder`. Raises `UTxOSelectionException` if it lacks collateral."""
    try:
        transaction = builder.build_and_sign([key], change_address=change_address)
    except ValueError as error:
        # pycardano has no exception class for insufficient collateral.
        if "collateral" not in str(error):
            raise
        raise cardano.UTxOSelectionException(str(error)) from error
    max_input_count = builder.context.protocol_param.max_collateral_inputs
    if len(builder.collaterals) > max_input_count:
        raise cardano.UTxOSelectionException(f"the collateral needs over {max_input_count} inputs")
    return transaction


def select_surplus_per_byte(
    transaction: cardano.Transaction, fees: Any, protocol_version: int
) -> int:
    """Returns the surplus in `fees` for the resources that `transaction` needs, up to the limit."""
    body = transaction.transaction_body
    surplus_per_byte: int = fees["recommended_surplus_per_byte"]
    if not transaction.transaction_witness_set.redeemer:
        # Both are upper bounds on the surplus of a plain payment.
        plain_surplus_per_byte = fees["recommended_fee_per_byte"] - fees["min_fee_per_byte"]
        surplus_per_byte = min(surplus_per_byte, plain_surplus_per_byte)
    needs_ranking_block = body.certificates or any(
        amount or protocol_version < FIRST_VERSION_WITH_ENDORSABLE_WITHDRAWALS
        for amount in (body.withdraws.values() if body.withdraws else ())
    )
    if needs_ranking_block:
        surplus_per_byte = max(surplus_per_byte, fees["recommended_ranking_surplus_per_byte"])
    return min(surplus_per_byte, MAX_SURPLUS_PER_BYTE)


def sign_with_recommended_fee(
    builder: cardano.TransactionBuilder,
    key: cardano.SigningKey,
    change_address: cardano.Address,
    fees: Any,
    protocol_version: int,
) -> cardano.Transaction:
    """Returns a transaction with the surplus that `fees`, the answer of /v1/fees, recommends.

    `protocol_version` is that of /v1/status.
    It has the minimum fee if the wallet cannot cover that surplus or its collateral.
    """
    # Earlier releases recommend no surplus.
    if not (
        fees.get("recommended_surplus_per_byte") or fees.get("recommended_ranking_surplus_per_byte")
    ):
        return sign_transaction(builder, key, change_address)
    # Building adds the change to a builder, so a copy determines the size and the steps.
    draft = copy.deepcopy(builder, {id(builder.context): builder.context})
    transaction = sign_transaction(draft, key, change_address)
    surplus_per_byte = select_surplus_per_byte(transaction, fees, protocol_version)
    resolved = [*draft.inputs, *draft.reference_inputs]
    input_bytes = sum(
        len(entry.output.to_cbor()) for entry in resolved if isinstance(entry, cardano.UTxO)
    )
    redeemers = draft.redeemers()
    entries = redeemers if isinstance(redeemers, list) else redeemers.values()
    steps = sum(entry.ex_units.steps for entry in entries if entry.ex_units)
    byte_count = (
        len(transaction.to_cbor())
        + SIZE_MARGIN_BYTES
        + input_bytes // INPUT_BYTES_PER_BYTE
        + steps // fees["steps_per_byte"]
    )
    context = SurplusContext(builder.context, surplus_per_byte * byte_count)
    builder.context = cast(cardano.ChainContext, context)
    try:
        return sign_transaction(builder, key, change_address)
    except (cardano.UTxOSelectionException, cardano.InvalidTransactionException):
        logger.warning("%s cannot afford the recommended fee, and pays the minimum", change_address)
        return transaction
