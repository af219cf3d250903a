"""pycardano pays through Ogmios and Kupo. test_javascript.py runs their JavaScript clients."""

from urllib.parse import urlsplit

import pycardano as cardano
from gateway import Gateway, Wallet
from pycardano.backend.kupo import KupoChainContextExtension
from support import ADA


def test_pycardano_pays_through_ogmios_and_kupo(devnet):
    url, recipient = devnet.urls[0], Wallet().address
    ogmios = cardano.OgmiosV6ChainContext(urlsplit(url).hostname, urlsplit(url).port)
    kupo = KupoChainContextExtension(ogmios, url)
    assert ogmios.genesis_param.era == "conway"

    builder = cardano.TransactionBuilder(kupo).add_input_address(devnet.faucet.address)
    builder.add_output(cardano.TransactionOutput(recipient, 5 * ADA))
    transaction = builder.build_and_sign([devnet.faucet.key], devnet.faucet.address)
    kupo.submit_tx(transaction)
    Gateway(url).wait_for_confirmation(str(transaction.id))
    for context in (ogmios, kupo):
        assert [utxo.input for utxo in context.utxos(recipient)] == [
            cardano.TransactionInput(transaction.id, 0)
        ]
