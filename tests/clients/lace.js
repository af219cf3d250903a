// Restores, funds and spends a wallet with the unmodified @cardano-sdk/wallet and its Blockfrost providers,
// which are the libraries of the Lace wallet. Prints the id of its last transaction.
import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";
import { connectLucid } from "./lucid_wallet.js";

// The ES module builds of these packages do not load in Node.js 20.
const require = createRequire(import.meta.url);
const { Cardano } = require("@cardano-sdk/core");
const { SodiumBip32Ed25519 } = require("@cardano-sdk/crypto");
const { Bip32Account, InMemoryKeyAgent, util: keyUtilities } = require("@cardano-sdk/key-management");
const providers = require("@cardano-sdk/cardano-services-client");
const { HDSequentialDiscovery, createPersonalWallet } = require("@cardano-sdk/wallet");
const { filter, firstValueFrom } = require("rxjs");

const { NODE_URL } = process.env;
const TIMEOUT_MS = 120_000;
const logger = Object.fromEntries(["trace", "debug", "info", "warn", "error"].map((level) => [level, () => {}]));
const providerErrors = new Set();

/** Returns `provider` with every rejection of its methods recorded, because the wallet retries them silently. */
function recordErrors(provider) {
  const wrapMethod = (name) => (...parameters) =>
    provider[name](...parameters).catch((error) => {
      providerErrors.add(`${name}: ${error.message}`);
      throw error;
    });
  return new Proxy(provider, { get: (_, name) => (typeof provider[name] === "function" ? wrapMethod(name) : provider[name]) });
}

const client = new providers.BlockfrostClient({ baseUrl: NODE_URL, apiVersion: "v0" }, { rateLimiter: { schedule: (task) => task() } });
const networkInfoProvider = new providers.BlockfrostNetworkInfoProvider(client, logger);
const mnemonicWords = keyUtilities.generateMnemonicWords();

/** With `usesCredentials`, the wallet queries by account and payment credential instead of by address. */
async function createWallet(usesCredentials) {
  const { networkMagic } = await networkInfoProvider.genesisParameters();
  const keyAgent = keyUtilities.createAsyncKeyAgent(
    await InMemoryKeyAgent.fromBip39MnemonicWords(
      { chainId: { networkId: Cardano.NetworkId.Testnet, networkMagic }, mnemonicWords, getPassphrase: async () => Buffer.from("test") },
      { bip32Ed25519: await SodiumBip32Ed25519.create(), logger },
    ),
  );
  const dRepProvider = new providers.BlockfrostDRepProvider(client, logger);
  // The SDK has no Blockfrost provider for pools, and uses this one only to describe the delegation.
  const stakePoolProvider = { queryStakePools: async ({ filters }) => ({ pageResults: filters.identifier.values }) };
  const createDependencies = () => ({ cache: new Map(), client, logger, networkInfoProvider });
  const walletProviders = {
    assetProvider: new providers.BlockfrostAssetProvider(client, logger),
    chainHistoryProvider: new providers.BlockfrostChainHistoryProvider({ queryTxsByCredentials: usesCredentials }, createDependencies()),
    networkInfoProvider,
    rewardAccountInfoProvider: new providers.BlockfrostRewardAccountInfoProvider({ client, dRepProvider, logger, stakePoolProvider }),
    rewardsProvider: new providers.BlockfrostRewardsProvider(client, logger),
    txSubmitProvider: new providers.BlockfrostTxSubmitProvider(client, logger),
    utxoProvider: new providers.BlockfrostUtxoProvider({ queryUtxosByCredentials: usesCredentials }, createDependencies()),
  };
  return createPersonalWallet({ name: "trader", polling: { interval: 500, maxInterval: 2_000 } }, {
    logger,
    // With queries by credential, every stake key would seem used, and the discovery would never end.
    addressDiscovery: new HDSequentialDiscovery(new providers.BlockfrostChainHistoryProvider(createDependencies()), 20),
    bip32Account: await Bip32Account.fromAsyncKeyAgent(keyAgent),
    witnesser: keyUtilities.createBip32Ed25519Witnesser(keyAgent),
    ...Object.fromEntries(Object.entries(walletProviders).map(([name, provider]) => [name, recordErrors(provider)])),
  });
}

async function waitForValue(description, observable, isExpected) {
  const failAtTimeout = async () => {
    await sleep(TIMEOUT_MS);
    throw new Error(`timeout: ${description}; provider errors: ${[...providerErrors].join("\n")}`);
  };
  return Promise.race([firstValueFrom(observable.pipe(filter(isExpected))), failAtTimeout()]);
}

async function submitTransaction(wallet, builder) {
  const id = await wallet.submitTx(await builder.build().sign());
  await waitForValue(`${id} in the history`, wallet.transactions.history$, (history) => history.some((entry) => entry.id === id));
  return id;
}

const parameters = await (await fetch(`${NODE_URL}/api/v0/epochs/latest/parameters`)).json();
const { costModels } = await networkInfoProvider.protocolParameters();
assert.deepEqual(costModels.get(Cardano.PlutusLanguageVersion.V2), parameters.cost_models_raw.PlutusV2);
assert.ok((await networkInfoProvider.stake()).active > 0n && (await networkInfoProvider.lovelaceSupply()).circulating > 0n);

const wallet = await createWallet(false);
const [{ address }] = await firstValueFrom(wallet.addresses$);
const faucet = await connectLucid("/pending/api/v0");
const funding = await (await faucet.newTx().pay.ToAddress(address, { lovelace: 100_000_000n }).complete()).sign.withWallet().complete();
const request = { method: "POST", headers: { "Content-Type": "application/cbor" }, body: Buffer.from(funding.toCBOR(), "hex") };
const response = await fetch(`${NODE_URL}/api/submit/tx`, request);
assert.deepEqual([response.status, await response.json()], [202, funding.toHash()]);
await waitForValue("a balance of 100 ada", wallet.balance.utxo.total$, ({ coins }) => coins === 100_000_000n);
await waitForValue("a synchronized wallet", wallet.syncStatus.isSettled$, Boolean);

const { seats } = await (await fetch(`${NODE_URL}/v1/committee`)).json();
const poolId = Cardano.PoolId.fromKeyHash(seats[0].pool_id);
const portfolio = { name: "trader", pools: [{ id: seats[0].pool_id, weight: 1 }] };
const payment = { address: await faucet.wallet().address(), value: { coins: 10_000_000n } };
const id = await submitTransaction(wallet, wallet.createTxBuilder().addOutput(payment).delegatePortfolio(portfolio));

const restored = await createWallet(true);
await waitForValue("the restored history", restored.transactions.history$, (history) => history.length === 2);
const isDelegated = ([account]) => account.delegatee?.nextNextEpoch?.id === poolId;
const [account] = await waitForValue("the restored delegation", restored.delegation.rewardAccounts$, isDelegated);
assert.equal(account.deposit, BigInt(parameters.key_deposit));
await waitForValue("a synchronized restored wallet", restored.syncStatus.isSettled$, Boolean);
console.log(id);
// The wallets keep timers open.
process.exit(0);
