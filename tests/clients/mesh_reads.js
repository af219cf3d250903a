// Every read method of Mesh's Blockfrost provider returns the right value or throws.
import assert from "node:assert/strict";
import { BlockfrostProvider, DEFAULT_V1_COST_MODEL_LIST, DEFAULT_V2_COST_MODEL_LIST, DEFAULT_V3_COST_MODEL_LIST } from "@meshsdk/core";
import { ABSENT_HASH, assertFields, checkMethods, facts } from "./provider_checks.js";

const { address, amounts, block, fee, ledgerParameters, transactionId } = facts;
const provider = new BlockfrostProvider(`${process.env.NODE_URL}/api/v0`);
const OTHER_METHODS = "evaluateTx submitTx post setSubmitTxToBytes setCaching getOfflineFetcher isCachingEnabled exportCache importCache clearCache".split(" ");
const indexByUnit = (list) => Object.fromEntries(list.map(({ unit, quantity }) => [unit, quantity]));

function assertOutputs(utxos) {
  const attachments = [{ scriptRef: `8200${facts.nativeScript}` }, { scriptRef: `820346${facts.plutusScript}`, plutusData: facts.inlineDatum }, { dataHash: facts.datumHash }];
  assert.equal(utxos.length, attachments.length);
  for (const [outputIndex, { input, output }] of utxos.entries()) {
    assert.deepEqual(input, { txHash: transactionId, outputIndex });
    assertFields(output, { address, amount: [{ unit: "lovelace", quantity: "5000000" }, amounts[outputIndex]], ...attachments[outputIndex] });
  }
}

async function checkHistory(call) {
  assert.deepEqual((await call(address)).map(({ hash, blockHeight }) => [hash, blockHeight]), [[transactionId, block.height]]);
  assert.deepEqual(await call(facts.unusedAddress), []);
}

await checkMethods(provider, OTHER_METHODS, {
  async fetchAccountInfo(call) {
    assert.deepEqual(await call(address), { poolId: facts.poolId, active: true, balance: "15000000", rewards: "0", withdrawals: "0" });
    assertFields(await call(facts.unusedAccount), { active: false, balance: "0" });
  },
  // Mesh adds quantities as doubles, so it rounds the first token's.
  fetchAddressAssets: async (call) => assertFields(await call(address), { lovelace: "15000000", ...indexByUnit(amounts.slice(1)) }),
  fetchAddressTxs: checkHistory,
  fetchAddressTransactions: checkHistory,
  fetchAddressUTxOs: async (call) => assertOutputs(await call(address)),
  fetchAssetAddresses: async (call) => assert.deepEqual(await call(amounts[0].unit), [{ address, quantity: amounts[0].quantity }]),
  async fetchAssetMetadata(call) {
    assert.deepEqual(await call(amounts[0].unit), { name: "Token", fingerprint: facts.fingerprint, totalSupply: amounts[0].quantity, mintingTxHash: transactionId, mintCount: 1 });
    assertFields(await call(amounts[2].unit), { name: "Ticket", totalSupply: "1" });
    await assert.rejects(call(ABSENT_HASH));
  },
  fetchLatestBlock: async (call) => assert.ok(Number((await call()).slot) > block.slot),
  async fetchBlockInfo(call) {
    assertFields(await call(block.hash), { slot: String(block.slot), previousBlock: block.parent_hash, slotLeader: block.issuer, txCount: 1, fees: fee, output: facts.outputLovelace });
    await assert.rejects(call(ABSENT_HASH));
  },
  fetchCollectionAssets: async (call) => assert.deepEqual(indexByUnit((await call(facts.policyId)).assets), indexByUnit(amounts)),
  fetchHandle: (call) => assert.rejects(call("$absent")),
  fetchHandleAddress: (call) => assert.rejects(call("$absent")),
  async fetchCostModels(call) {
    // Later parameters depend on Cardano's protocol version. The Plutus tests' script data hash covers them.
    const selectFirst = (model) => model.slice(0, 40);
    assert.deepEqual((await call()).map(selectFirst), [DEFAULT_V1_COST_MODEL_LIST, DEFAULT_V2_COST_MODEL_LIST, DEFAULT_V3_COST_MODEL_LIST].map(selectFirst));
  },
  async fetchProtocolParameters(call) {
    assertFields(await call(), { minFeeA: ledgerParameters.fee_per_byte, coinsPerUtxoSize: ledgerParameters.coins_per_utxo_byte });
    assert.deepEqual(await call(0), await call());
    await assert.rejects(call(7));
  },
  async fetchTxInfo(call) {
    assertFields(await call(transactionId), { block: block.hash, deposit: String(ledgerParameters.key_deposit), fees: fee, index: 0, size: facts.transactionSize });
    await assert.rejects(call(ABSENT_HASH));
  },
  fetchUTxOs: async (call) => assertOutputs((await call(transactionId)).slice(0, 3)),
  fetchGovernanceProposal: (call) => assert.rejects(call(transactionId, 0)),
  get: async (call) => assert.deepEqual(indexByUnit((await call(`addresses/${address}`)).amount), { lovelace: "15000000", ...indexByUnit(amounts) }),
  onTxConfirmed: (call) => new Promise((resolve) => call(transactionId, resolve)),
  async fetchPlutusScriptCBOR(call) {
    const [{ output }] = await provider.fetchUTxOs(transactionId, 1);
    assert.equal(await call(output.scriptHash), facts.plutusScript);
  },
  fetchNativeScriptJSON: async (call) => assertFields(await call(facts.policyId), { type: "atLeast", required: 1 }),
});
