"""pycardano pays through Ogmios and Kupo. test_javascript.py runs their JavaScript clients."""

from urllib.parse import urlsplit

import pycardano as cardano
from gateway import Gateway, Wallet
from ogmios import Client
from ogmios.utils import get_current_era
from pycardano.backend.kupo import KupoChainContextExtension
from support import ADA


def test_python_client_reads_the_era_and_the_genesis(devnet):
    url = urlsplit(devnet.urls[0])
    with Client(url.hostname, url.port) as client:
        assert get_current_era(client).value == "conway"
        for era in ("byron", "shelley", "alonzo"):
            assert client.query_genesis_configuration.execute(era)[0].era == era


def test_pycardano_pays_through_ogmios_and_kupo(devnet):
    url, recipient = devnet.urls[0], Wallet().address
    ogmios = cardano.OgmiosV6ChainContext(urlsplit(url).hostname, urlsplit(url).port)
    kupo = KupoChainContextExtension(ogmios, url)

    builder = cardano.TransactionBuilder(kupo).add_input_address(devnet.faucet.address)
    builder.add_output(cardano.TransactionOutput(recipient, 5 * ADA))
    transaction = builder.build_and_sign([devnet.faucet.key], devnet.faucet.address)
    kupo.submit_tx(transaction)
    Gateway(url).wait_for_confirmation(str(transaction.id))
    for context in (ogmios, kupo):
        assert [utxo.input for utxo in context.utxos(recipient)] == [
            cardano.TransactionInput(transaction.id, 0)
        ]
