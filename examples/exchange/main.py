"""Runs a small exchange on a devnet: orders, settlements, a liquidation and a deposit."""

import argparse
import json
from pathlib import Path

import pycardano as cardano
from batcher import Batcher
from deposits import DepositLedger
from gateway import Gateway, Wallet
from lending import Lending
from market import Market
from oracle import Oracle
from pool import open_pool

ADA = 1_000_000


def run_exchange(gateway_urls: list[str], faucet: Wallet) -> None:
    gateway = Gateway(gateway_urls[0])
    owner, batcher, trader, publisher = (Wallet() for _ in range(4))
    deposit_address = Wallet().address
    market = Market(gateway, owner.key_hash, b"SURGE")
    ledger = DepositLedger(gateway, ":memory:")
    ledger.open_account(str(deposit_address))

    market.register_account(faucet)
    # No further step waits for a block: each spends outputs that are still pending.
    for wallet in (owner, batcher, trader, publisher):
        gateway.pay_value(faucet, wallet.address, cardano.Value(1_000 * ADA))
    print("minted 1000 tokens:", market.mint_tokens(owner, trader.address, 1_000))
    orders = [market.place_order(trader, 100, price_lovelace=25 * ADA) for _ in range(4)]
    print("placed 4 orders and cancelled 1:", market.cancel_order(trader, orders.pop()))
    pool = open_pool(market, owner, batcher.key_hash, 500 * ADA, max_lovelace_per_token=250_000)
    service = Batcher(batcher, pool, gateway_urls, max_order_count=2)
    settlement_ids = list(iter(lambda: service.settle_next_batch(timeout_s=1), None))
    print(
        f"settled the orders in a chain of {len(settlement_ids)} batches:",
        *settlement_ids,
        sep="\n  ",
    )
    oracle = Oracle(gateway, publisher, market.token_name)
    lending = Lending(market, oracle.policy.hash())
    position = lending.open_position(trader, Wallet(), 100, debt_lovelace=15 * ADA)
    price = oracle.publish_price(lovelace_per_token=200_000)
    liquidation_id = lending.liquidate_position(batcher, position, price)
    print("liquidated a position at the oracle's price:", liquidation_id)
    oracle.publish_price(lovelace_per_token=190_000)
    deposit = cardano.Value(50 * ADA, market.create_tokens(200))
    deposit_id = gateway.pay_value(trader, deposit_address, deposit)
    print("waiting for the confirmation of deposit", deposit_id, flush=True)

    height = next(ledger.follow_chain())
    unit = f"{market.policy.hash()}{market.token_name.hex()}"
    ada = ledger.get_balance(str(deposit_address)) // ADA
    tokens = ledger.get_balance(str(deposit_address), unit)
    print(f"credited {ada} ada and {tokens} tokens at confirmed height {height}")
    gateway.wait_for_confirmation(liquidation_id)
    pool_tokens = market.count_tokens(pool.find_output())
    liquidator_tokens = sum(
        map(market.count_tokens, gateway.list_spendable_outputs(batcher.address))
    )
    print(f"the pool holds {pool_tokens} tokens and the liquidator {liquidator_tokens}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("devnet_directory", type=Path, help="the --dir of a running surge devnet")
    directory = parser.parse_args().devnet_directory
    devnet = json.loads((directory / "devnet.json").read_bytes())
    key = cardano.PaymentSigningKey.load(str(directory / devnet["faucet"]["signing_key_file"]))
    run_exchange([node["api_url"] for node in devnet["nodes"]], Wallet(key))


if __name__ == "__main__":
    main()
