"""Locks and spends outputs under the Aiken validators in contracts/."""

import contextlib
import json
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import pycardano as cardano
from gateway import Gateway, Wallet

BLUEPRINT_PATH = Path(__file__).parent / "contracts/plutus.json"
# Covers the minimum value of an output with tokens and a datum.
DEPOSIT_LOVELACE = 2_000_000
MERGED_OUTPUT_COUNT = 5
# Covers a fee, and leaves change that serves as the next spend's collateral.
MIN_FUNDING_LOVELACE = 10_000_000

Datum = TypeVar("Datum", bound=cardano.PlutusData)


@dataclass
class OutputReference(cardano.PlutusData):
    CONSTR_ID = 0
    transaction_id: bytes
    index: int


def create_output(
    gateway: Gateway,
    builder: cardano.TransactionBuilder,
    wallet: Wallet,
    output: cardano.TransactionOutput,
) -> cardano.UTxO:
    """Submits `builder` with `output` as its first output, which is then pending."""
    transaction_id = gateway.submit_transaction(builder.add_output(output), wallet)
    return cardano.UTxO(cardano.TransactionInput.from_primitive([transaction_id, 0]), output)


def list_datum_outputs(
    gateway: Gateway, address: cardano.Address, datum_type: type[Datum]
) -> list[tuple[cardano.UTxO, Datum]]:
    """Returns the locked outputs, also pending ones. Anyone can lock one with a malformed datum."""
    outputs = []
    for locked in gateway.list_spendable_outputs(address):
        if isinstance(locked.output.datum, cardano.RawCBOR):
            # pycardano raises many unrelated exception types for unexpected Plutus data.
            with contextlib.suppress(Exception):
                outputs.append((locked, datum_type.from_cbor(locked.output.datum.cbor)))
    return outputs


def has_only_lovelace(output: cardano.TransactionOutput) -> bool:
    return not output.amount.multi_asset and output.datum is None and output.script is None


class Validator:
    def __init__(self, gateway: Gateway, name: str) -> None:
        validators = json.loads(BLUEPRINT_PATH.read_bytes())["validators"]
        (code,) = (
            row["compiledCode"] for row in validators if row["title"] == f"{name}.{name}.spend"
        )
        self.gateway = gateway
        self.script = cardano.PlutusV3Script(bytes.fromhex(code))
        self.address = cardano.Address(
            cardano.script_hash(self.script), network=cardano.Network.TESTNET
        )
        self.account = cardano.Address(
            staking_part=self.address.payment_part, network=self.address.network
        )

    def lock_tokens(
        self,
        wallet: Wallet,
        tokens: cardano.MultiAsset,
        datum: cardano.PlutusData,
        lovelace: int = DEPOSIT_LOVELACE,
    ) -> cardano.UTxO:
        output = cardano.TransactionOutput(
            self.address, cardano.Value(lovelace, tokens), datum=datum
        )
        return create_output(self.gateway, self.gateway.begin_transaction(wallet), wallet, output)

    def begin_spend(self, wallet: Wallet, locked: cardano.UTxO) -> cardano.TransactionBuilder:
        builder = cardano.TransactionBuilder(self.gateway.context)
        # Anyone can send the wallet outputs, so it spends the one with the most lovelace per byte.
        # While that is too small for collateral, it merges a few that hold nothing but lovelace.
        outputs = sorted(
            self.gateway.list_spendable_outputs(wallet.address),
            key=lambda entry: entry.output.amount.coin / len(entry.output.to_cbor()),
        )
        for entry in reversed(outputs):
            lovelace = sum(selected.output.amount.coin for selected in builder.inputs)
            may_merge = (
                lovelace < MIN_FUNDING_LOVELACE and len(builder.inputs) < MERGED_OUTPUT_COUNT
            )
            if not builder.inputs or (may_merge and has_only_lovelace(entry.output)):
                builder.add_input(entry)
            else:
                builder.potential_inputs.append(entry)
        return self.add_input(builder, locked)

    def add_input(
        self, builder: cardano.TransactionBuilder, locked: cardano.UTxO
    ) -> cardano.TransactionBuilder:
        return builder.add_script_input(locked, self.script, redeemer=cardano.Redeemer(0))


def create_payment(
    locked: cardano.UTxO, key_hash: bytes, lovelace: int
) -> cardano.TransactionOutput:
    """Returns a payment that the validators accept for spending `locked`, and for no other input."""
    address = cardano.Address(
        cardano.VerificationKeyHash(key_hash), network=locked.output.address.network
    )
    reference = OutputReference(bytes(locked.input.transaction_id), locked.input.index)
    return cardano.TransactionOutput(address, cardano.Value(lovelace), datum=reference)
