"""Makes a pycardano builder pay the fee that /v1/fees recommends."""

import copy
import dataclasses
from typing import Any, cast

import pycardano as cardano

# Other nodes influence the recommendation, so an unattended wallet needs a limit.
MAX_SURPLUS_PER_BYTE = 5_000
# A higher fee can add an input, a collateral input and a collateral return to the draft.
SIZE_MARGIN_BYTES = 200
# The bytes of spent and read outputs that count as one byte of the transaction.
INPUT_BYTES_PER_BYTE = 6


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


def add_fee_surplus(
    builder: cardano.TransactionBuilder,
    key: cardano.SigningKey,
    change_address: cardano.Address,
    fees: Any,
) -> None:
    """Makes `builder` pay the surplus that `fees`, the answer of /v1/fees, recommends."""
    surplus_per_byte = min(fees["recommended_surplus_per_byte"], MAX_SURPLUS_PER_BYTE)
    if not surplus_per_byte:
        return
    # Building adds the change to a builder, so a copy determines the size and the steps.
    draft = copy.deepcopy(builder, {id(builder.context): builder.context})
    transaction = draft.build_and_sign([key], change_address=change_address)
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
