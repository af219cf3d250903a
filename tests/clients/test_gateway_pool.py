"""Three gateways act as one. Their peer links have a round trip of 150 ms, so their tips differ."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path
from types import SimpleNamespace

import pycardano as cardano
import pytest
import requests
from conftest import run_devnet, run_process
from gateway import Gateway, Wallet
from ogmios import Client
from support import TIMEOUT_S, run_script, wait_until

DOCUMENT = (Path(__file__).parents[2] / "docs/gateway-pool.md").read_text()
FEE = 300_000


@pytest.fixture
def pool(tmp_path):
    directory = tmp_path / "devnet"
    with run_devnet(directory, 3, "--gateway-pool", "--rtt-ms", "150") as manifest:
        key_path = directory / manifest["faucet"]["signing_key_file"]
        faucet = Wallet(cardano.PaymentSigningKey.load(str(key_path)))
        urls = [node["api_url"] for node in manifest["nodes"]]
        outputs = Gateway(urls[0]).list_spendable_outputs(faucet.address)
        yield SimpleNamespace(
            directory=directory, nodes=manifest["nodes"], urls=urls, faucet=faucet, outputs=outputs
        )


def sign_payment(pool, spent, fee=FEE):
    """Returns a payment from the faucet to itself, and its output."""
    output = cardano.TransactionOutput(pool.faucet.address, spent.output.amount.coin - fee)
    body = cardano.TransactionBody([spent.input], [output], fee)
    key = pool.faucet.key
    witness = cardano.VerificationKeyWitness(key.to_verification_key(), key.sign(body.hash()))
    payment = cardano.Transaction(body, cardano.TransactionWitnessSet([witness]))
    return payment, cardano.UTxO(cardano.TransactionInput(payment.id, 0), output)


def submit_payment(url, payment):
    headers = {"Content-Type": "application/cbor"}
    return requests.post(f"{url}/api/v0/tx/submit", payment.to_cbor(), headers=headers, timeout=60)


def call_ogmios(url, method, parameters):
    request = {"jsonrpc": "2.0", "method": method, "params": parameters}
    return requests.post(url, json=request, timeout=60).json()


def get_status(url, payment):
    response = requests.get(f"{url}/v1/transactions/{payment.id}", timeout=60)
    return response.json().get("status", response.status_code)


def find_leader(pool):
    def is_leader(url):
        return "\nsurge_gateway_pool_leader 1" in requests.get(f"{url}/metrics", timeout=60).text

    leaders = []
    wait_until(lambda: leaders.extend(filter(is_leader, pool.urls)) or leaders)
    return pool.urls.index(leaders[0])


def is_ready(url):
    with contextlib.suppress(requests.ConnectionError):
        return requests.get(f"{url}/ready", timeout=60).ok


def test_lucid_pays_through_a_round_robin_balancer(pool):
    run_script(
        "gateway_pool.js",
        NODE_URL=pool.urls[0],
        GATEWAY_URLS=",".join(pool.urls),
        SIGNING_KEY=pool.faucet.key.payload.hex(),
    )


def test_every_interface_reads_what_another_gateway_has_answered(pool):
    urls, spent, address = itertools.cycle(pool.urls), pool.outputs[0], pool.faucet.address

    def is_in_mempool(payment):
        host, port = next(urls).removeprefix("http://").split(":")
        with Client(host, int(port)) as client:
            client.acquire_mempool.execute()
            return client.has_transaction.execute(str(payment.id))[0]

    for index in range(12):
        payment, output = sign_payment(pool, spent)
        if index % 2:
            assert submit_payment(next(urls), payment).ok
        else:
            parameters = {"transaction": {"cbor": payment.to_cbor_hex()}}
            assert "result" in call_ogmios(next(urls), "submitTransaction", parameters)
        checks = [
            lambda: get_status(next(urls), payment) in ("pending", "included", "confirmed"),  # noqa: B023
            lambda: output in Gateway(next(urls)).list_spendable_outputs(address),  # noqa: B023
            lambda: is_in_mempool(payment) or get_status(next(urls), payment) != "pending",  # noqa: B023
        ]
        assert checks[index % 3]()
        assert submit_payment(next(urls), sign_payment(pool, spent, FEE + 1)[0]).status_code == 400
        spent = output

    # Once one gateway has reported the block, all others have it.
    wait_until(lambda: get_status(pool.urls[0], payment) == "confirmed")
    reference = {"transaction": {"id": str(payment.id)}, "index": 0}
    for url in pool.urls[1:]:
        assert get_status(url, payment) == "confirmed"
        assert requests.get(f"{url}/matches/0@{payment.id}?unspent", timeout=60).json()
        assert call_ogmios(url, "queryLedgerState/utxo", {"outputReferences": [reference]})[
            "result"
        ]

    # Each gateway reports a broken rule as Ogmios's data, whichever one leads.
    parameters = {"transaction": {"cbor": sign_payment(pool, spent, 1)[0].to_cbor_hex()}}
    for url in pool.urls:
        assert call_ogmios(url, "submitTransaction", parameters)["error"]["code"] == 3122


def test_a_payment_outlives_its_leader_and_a_minority_answers_503(pool):
    leader = find_leader(pool)
    follower, last = (leader + 1) % 3, (leader + 2) % 3
    payment, output = sign_payment(pool, pool.outputs[0])
    # Without peers, the leader's bundle reaches nobody.
    partition_file = pool.directory / f"node-{leader}/partition.json"
    partition_file.write_text(json.dumps([node["peer_address"] for node in pool.nodes]))
    assert submit_payment(pool.urls[leader], payment).ok
    os.kill(pool.nodes[leader]["pid"], signal.SIGKILL)
    child, output = sign_payment(pool, output)
    wait_until(lambda: submit_payment(pool.urls[follower], child).ok)
    wait_until(lambda: get_status(pool.urls[last], child) in ("included", "confirmed"))

    os.kill(pool.nodes[follower]["pid"], signal.SIGSTOP)
    try:
        assert get_status(pool.urls[last], payment) == 503
        assert submit_payment(pool.urls[last], sign_payment(pool, output)[0]).status_code == 503
    finally:
        os.kill(pool.nodes[follower]["pid"], signal.SIGCONT)

    partition_file.unlink()
    shutil.rmtree(pool.directory / pool.nodes[leader]["data_directory"])
    config_path = pool.directory / pool.nodes[leader]["config_file"]
    with run_process(os.environ["SURGE_BINARY"], "node", "--config", config_path):
        wait_until(lambda: is_ready(pool.urls[leader]))
        wait_until(lambda: get_status(pool.urls[leader], child) == "confirmed")
        assert submit_payment(pool.urls[leader], sign_payment(pool, output)[0]).ok


def test_the_manual_leads_to_a_balanced_pool(tmp_path):
    """It runs the printed commands. Only the ports differ, and those of the devnet are free ones."""
    start_command, *commands = re.findall(r"```sh\n(.*?)```", DOCUMENT, re.DOTALL)
    (balancer,) = re.findall(r"```nginx\n(.*?)```", DOCUMENT, re.DOTALL)
    arguments = start_command.replace("--first-port 27100", "").split()[1:-1]
    binary = Path(os.environ["SURGE_BINARY"])
    with run_process(binary, *arguments, tmp_path / "devnet") as process:
        assert any("is ready" in line for line in process.stdout)
        nodes = json.loads((tmp_path / "devnet/devnet.json").read_bytes())["nodes"]
        # The balancer takes the TCP port of a gateway on another loopback address.
        addresses = {f"127.0.0.1:2710{node['index']}": node["peer_address"] for node in nodes}
        addresses["127.0.0.1:27110"] = nodes[0]["peer_address"].replace("127.0.0.1", "127.0.0.2")
        addresses["http://127.0.0.1:2710$index"] = (
            "$(jq -r .nodes[$index].api_url devnet/devnet.json)"
        )
        script = "".join(commands)
        for old, new in addresses.items():
            balancer, script = balancer.replace(old, new), script.replace(old, new)
        (tmp_path / "balancer.conf").write_text(balancer)
        cleanup = "trap '[[ $? == 0 ]] || kill $(< balancer.pid)' EXIT\n"
        environment = os.environ | {"PATH": f"{binary.parent}:{os.environ['PATH']}"}
        command = ["bash", "-ec", cleanup + script]
        subprocess.run(command, cwd=tmp_path, env=environment, check=True, timeout=TIMEOUT_S)
        assert sum(bool(is_ready(node["api_url"])) for node in nodes) <= 2
