"""Every read method of the SDKs' Blockfrost providers, and Blockfrost's schema, on known data."""

import json
import re
from pathlib import Path
from types import SimpleNamespace

import jsonschema
import pycardano as cardano
import pytest
import requests
import yaml
from gateway import Gateway, Wallet
from pycardano.cip.cip14 import encode_asset
from pycardano.crypto import bech32
from support import ACCEPTING_SCRIPT, ADA, run_script, wait_until

pytestmark = pytest.mark.xdist_group("reads")

TOKEN_NAME = b"TOKEN"
CIP68_REFERENCE_NAME, CIP68_USER_NAME = bytes.fromhex("000643b041"), bytes.fromhex("000de14041")
# Constructor 0 with the fields {"name": "Ticket"} and 1.
CIP68_DATUM = cardano.RawCBOR(bytes.fromhex("d87982a1446e616d65465469636b657401"))
HASHED_DATUM = 42


def record_script_responses(gateway, wallet):
    """Mints under a Plutus script, and returns the responses of the mempool and redeemer routes."""
    values, responses = (
        {"address": wallet.address, "hash": cardano.script_hash(ACCEPTING_SCRIPT)},
        {},
    )

    def record_routes(*routes):
        for route in routes:
            response = requests.get(f"{gateway.url}/api/v0{route.format(**values)}", timeout=30)
            responses[f"/api/v0{route}"] = response.ok and response.json()
        return all(responses.values())

    # A block can include the mint before the requests.
    def record_pending_mint():
        builder = gateway.begin_transaction(wallet)
        builder.mint = cardano.MultiAsset.from_primitive({bytes(values["hash"]): {b"": 1}})
        builder.add_minting_script(ACCEPTING_SCRIPT, cardano.Redeemer(0))
        builder.add_output(
            cardano.TransactionOutput(Wallet().address, cardano.Value(2 * ADA, builder.mint))
        )
        values["id"] = gateway.submit_transaction(builder, wallet)
        return record_routes("/mempool", "/mempool/addresses/{address}", "/mempool/{id}")

    wait_until(record_pending_mint)
    gateway.wait_for_confirmation(values["id"])
    wait_until(lambda: record_routes("/txs/{id}/redeemers", "/scripts/{hash}/redeemers"))
    return responses


@pytest.fixture(scope="module")
def sample(devnet):
    """Confirms a transaction with a mint, metadata, datums, reference scripts and a delegation."""
    gateway, faucet, owner, staker = Gateway(devnet.urls[1]), devnet.faucet, Wallet(), Wallet()
    address = cardano.Address(owner.key_hash, staker.key_hash, faucet.address.network)
    signature = cardano.ScriptPubkey(owner.key_hash)
    timelocks = cardano.ScriptAll([cardano.InvalidBefore(1), cardano.InvalidHereAfter(2)])
    policy = cardano.ScriptNofK(1, [cardano.ScriptAny([signature]), timelocks])

    def create_tokens(quantities):
        return cardano.MultiAsset.from_primitive({policy.hash().payload: quantities})

    def create_output(quantities, **attachments):
        value = cardano.Value(5 * ADA, create_tokens(quantities))
        return cardano.TransactionOutput(address, value, **attachments)

    outputs = [
        create_output({TOKEN_NAME: 2**63 - 1}, script=policy),
        create_output({CIP68_REFERENCE_NAME: 1}, script=ACCEPTING_SCRIPT, datum=CIP68_DATUM),
        create_output({CIP68_USER_NAME: 1}),
    ]
    builder = gateway.begin_transaction(faucet).add_output(outputs[0]).add_output(outputs[1])
    builder.add_output(outputs[2], HASHED_DATUM, add_datum_to_witness=True)
    builder.mint = sum((output.amount for output in outputs), cardano.Value()).multi_asset
    builder.native_scripts = [policy]
    builder.required_signers = [owner.key_hash]
    metadata = {721: {str(policy.hash()): {TOKEN_NAME.decode(): {"name": "Token"}}}}
    builder.auxiliary_data = cardano.AuxiliaryData(cardano.Metadata(metadata))
    pool_id = bytes.fromhex(gateway.get_json("/v1/committee")["seats"][0]["pool_id"])
    credential = cardano.StakeCredential(staker.key_hash)
    builder.certificates = [
        cardano.StakeRegistration(credential),
        cardano.StakeDelegation(credential, cardano.PoolKeyHash(pool_id)),
    ]
    transaction = builder.build_and_sign([faucet.key, owner.key, staker.key], faucet.address)
    report = gateway.wait_for_confirmation(gateway.context.submit_tx(transaction))
    script_responses = record_script_responses(gateway, faucet)
    block = gateway.get_json(f"/v1/blocks/{report['block_hash']}")
    account = cardano.Address(staking_part=staker.key_hash, network=address.network)
    facts = {
        "address": str(address),
        "unusedAddress": str(staker.address),
        "account": str(account),
        "unusedAccount": str(cardano.Address(staking_part=owner.key_hash, network=address.network)),
        "poolId": bech32.encode("pool", pool_id),
        "transactionId": str(transaction.id),
        "transactionSize": len(transaction.to_cbor()),
        "fee": str(transaction.transaction_body.fee),
        "outputLovelace": str(sum(o.lovelace for o in transaction.transaction_body.outputs)),
        "block": block | {"issuer": bech32.encode("pool", bytes.fromhex(block["issuer"]))},
        "policyId": str(policy.hash()),
        "nativeScript": policy.to_cbor_hex(),
        "plutusScript": ACCEPTING_SCRIPT.hex(),
        "amounts": [
            {"unit": f"{policy.hash()}{name.payload.hex()}", "quantity": str(quantity)}
            for output in outputs
            for name, quantity in output.amount.multi_asset[policy.hash()].items()
        ],
        "fingerprint": encode_asset(policy.hash(), TOKEN_NAME),
        "inlineDatum": CIP68_DATUM.cbor.hex(),
        "datumHash": str(cardano.datum_hash(HASHED_DATUM)),
        "ledgerParameters": gateway.get_json("/v1/parameters")["ledger"],
    }
    return SimpleNamespace(
        gateway=gateway, outputs=outputs, facts=facts, script_responses=script_responses
    )


@pytest.mark.parametrize("script", ["lucid_reads.js", "mesh_reads.js"])
def test_javascript_read_methods(sample, script):
    run_script(script, NODE_URL=sample.gateway.url, FACTS=json.dumps(sample.facts))


def test_pycardano_read_methods(sample):
    context = cardano.BlockFrostChainContext("unused", base_url=f"{sample.gateway.url}/api")
    status, expected = sample.gateway.get_json("/v1/status"), sample.facts["ledgerParameters"]
    assert context.epoch == status["epoch"]
    assert context.last_block_slot >= sample.facts["block"]["slot"]
    assert context.genesis_param.slot_length * 1000 == status["slot_length_ms"]
    assert context.genesis_param.system_start * 1000 == status["start_time_ms"]
    assert context.protocol_param.min_fee_coefficient == expected["fee_per_byte"]
    assert context.protocol_param.max_tx_ex_steps == expected["execution"]["max_step_units"]
    outputs = [utxo.output.to_cbor() for utxo in context.utxos(sample.facts["address"])]
    assert outputs == [output.to_cbor() for output in sample.outputs]
    assert context.utxos(sample.facts["unusedAddress"]) == []


def convert_schema(node):
    """Rewrites the `nullable` of OpenAPI 3.0 as JSON Schema."""
    if isinstance(node, list):
        return [convert_schema(element) for element in node]
    if not isinstance(node, dict):
        return node
    schema = {key: convert_schema(value) for key, value in node.items()}
    return {"anyOf": [schema, {"type": "null"}]} if node.get("nullable") else schema


def test_every_response_matches_the_schema_of_blockfrost(sample):
    document_path = Path(__file__).with_name("node_modules") / "@blockfrost/openapi/openapi.yaml"
    document = convert_schema(yaml.safe_load(document_path.read_bytes()))
    # The deliberate differences: the ledger does not sum the lovelace at scripts,
    # and a slot is shorter than a second.
    document["components"]["schemas"]["network"]["properties"]["supply"]["required"].remove(
        "locked"
    )
    genesis_fields = document["components"]["schemas"]["genesis_content"]["properties"]
    genesis_fields["slot_length"]["type"] = "number"
    era_fields = document["components"]["schemas"]["network-eras"]["items"]["properties"]
    era_fields["parameters"]["properties"]["slot_length"]["type"] = "number"
    operations = {re.sub("{.*?}", "*", path): item for path, item in document["paths"].items()}
    facts, unit = sample.facts, sample.facts["amounts"][0]["unit"]
    paths = sample.gateway.get_json("/openapi.json")["paths"]
    routes = [path for path, item in paths.items() if path.startswith("/api/") and "get" in item]
    assert len(routes) > 30
    for route in routes:
        path = route.format(
            address=facts["account" if "accounts" in route else "address"],
            hash=facts["datumHash" if "datum" in route else "policyId"],
            block=facts["block"]["hash"],
            id=facts["transactionId"],
            policy=facts["policyId"],
            epoch="latest",
            asset=unit,
            unit=unit,
        )
        operation = operations[re.sub("{.*?}", "*", route.removeprefix("/api/v0"))]["get"]
        schema = operation["responses"]["200"]["content"]["application/json"]["schema"]
        body = sample.script_responses.get(route) or sample.gateway.get_json(path)
        assert body or route.endswith(("withdrawals", "rewards")), f"{path} is empty"
        validator = jsonschema.Draft202012Validator(schema | {"components": document["components"]})
        assert [error.message for error in validator.iter_errors(body)] == [], path
