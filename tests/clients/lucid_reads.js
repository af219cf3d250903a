// Every read method of Lucid Evolution's Blockfrost provider returns the right value or throws.
import assert from "node:assert/strict";
import { Blockfrost, applyDoubleCborEncoding, paymentCredentialOf } from "@lucid-evolution/lucid";
import { ABSENT_HASH, assertFields, checkMethods, facts } from "./provider_checks.js";

const { address, amounts, block, ledgerParameters, poolId, transactionId: txHash } = facts;
const utxos = [
  { scriptRef: { type: "Native", script: facts.nativeScript } },
  { scriptRef: { type: "PlutusV3", script: applyDoubleCborEncoding(facts.plutusScript) }, datum: facts.inlineDatum },
  { datumHash: facts.datumHash },
].map(({ scriptRef, datum, datumHash }, outputIndex) => {
  const assets = { lovelace: 5_000_000n, [amounts[outputIndex].unit]: BigInt(amounts[outputIndex].quantity) };
  return { txHash, outputIndex, address, assets, scriptRef, datum, datumHash };
});

await checkMethods(new Blockfrost(`${process.env.NODE_URL}/api/v0`), ["fetch", "submitTx", "evaluateTx", "blockfrostUtxosToUtxos"], {
  async getProtocolParameters(call) {
    const { fee_per_byte, execution } = ledgerParameters;
    assertFields(await call(), { minFeeA: fee_per_byte, priceMem: execution.memory_price / 1e9, maxTxExSteps: BigInt(execution.max_step_units) });
  },
  getTreasury: async (call) => assert.equal(await call(), 0n),
  async getUtxos(call) {
    assert.deepEqual(await call(address), utxos);
    assert.deepEqual(await call(paymentCredentialOf(address)), utxos);
    assert.deepEqual(await call(facts.unusedAddress), []);
  },
  getUtxosWithUnit: async (call) => assert.deepEqual(await call(address, amounts[1].unit), [utxos[1]]),
  getUtxoByUnit: async (call) => assert.deepEqual(await call(amounts[2].unit), utxos[2]),
  async getUtxosByOutRef(call) {
    assert.deepEqual(await call([utxos[1], { txHash: ABSENT_HASH, outputIndex: 0 }]), [utxos[1]]);
    const withoutToken = new Blockfrost(`${new URL(process.env.NODE_URL).origin}/api/v0`);
    await assert.rejects(withoutToken.getUtxosByOutRef(utxos));
  },
  async getRewardAccount(call) {
    assert.deepEqual(await call(facts.account), { registered: true, poolId, rewards: 0n });
    assert.deepEqual(await call(facts.unusedAccount), { registered: false, poolId: null, rewards: 0n });
  },
  getDelegation: async (call) => assert.deepEqual(await call(facts.account), { poolId, rewards: 0n }),
  async getDatum(call) {
    assert.equal(await call(facts.datumHash), "182a");
    await assert.rejects(call(ABSENT_HASH));
  },
  awaitTx: async (call) => assert.equal(await call(txHash, 100), true),
  async getTransactionStatus(call) {
    assert.deepEqual((await call(txHash)).confirmation, { txHash, blockHash: block.hash, blockHeight: block.height, slot: block.slot });
    assert.equal((await call(ABSENT_HASH)).status, "not_found");
  },
});
