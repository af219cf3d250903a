// Mints, locks and spends with a Plutus script through Lucid Evolution's provider for Kupo and Ogmios.
import assert from "node:assert/strict";
import { Blockfrost, Data, Kupmios, mintingPolicyToId, paymentCredentialOf, validatorToAddress } from "@lucid-evolution/lucid";
import { connectProvider } from "./lucid_wallet.js";

const { NODE_URL, PLUTUS_LANGUAGE, PLUTUS_SCRIPT } = process.env;
const [provider, blockfrost] = [new Kupmios(NODE_URL, NODE_URL), new Blockfrost(`${NODE_URL}/api/v0`)];
const lucid = await connectProvider(provider);
const script = { type: `Plutus${PLUTUS_LANGUAGE}`, script: PLUTUS_SCRIPT };
const scriptAddress = validatorToAddress("Custom", script);
const unit = mintingPolicyToId(script) + Buffer.from("KUPMIOS").toString("hex");

async function includeTransaction(transaction) {
  const id = await (await transaction.sign.withWallet().complete()).submit();
  await lucid.awaitTx(id, 100);
  return id;
}

assert.deepEqual(await provider.getProtocolParameters(), await blockfrost.getProtocolParameters());
const datum = Data.to(78n);
const mint = lucid.newTx().mintAssets({ [unit]: 1n }, Data.void()).attach.MintingPolicy(script);
await includeTransaction(await mint.pay.ToContract(scriptAddress, { kind: "asHash", value: datum }, { [unit]: 1n }, script).complete());

const locked = await lucid.utxosAtWithUnit(scriptAddress, unit);
const [expected] = await blockfrost.getUtxosWithUnit(scriptAddress, unit);
for (const field of ["txHash", "outputIndex", "address", "assets", "datumHash", "scriptRef"]) {
  assert.deepEqual(locked[0][field], expected[field], field);
}
assert.deepEqual(await lucid.utxosAtWithUnit(paymentCredentialOf(scriptAddress), unit), locked);
assert.deepEqual([await lucid.utxoByUnit(unit)], locked);
assert.deepEqual(await lucid.utxosByOutRef(locked), locked);
assert.equal(await provider.getDatum(locked[0].datumHash), datum);

const buildSpend = (localUPLCEval) => lucid.newTx().collectFrom(locked, Data.void()).attach.SpendingValidator(script).complete({ localUPLCEval });
const spend = await buildSpend(false);
// Lucid's own evaluator finds no datum by its hash, which Plutus V1 needs.
if (script.type === "PlutusV3") assert.equal(spend.toHash(), (await buildSpend(true)).toHash(), "the node and Lucid compute different execution units");
const spendId = await includeTransaction(spend);
assert.deepEqual(await lucid.utxosByOutRef(locked), []);
console.log(spendId);
