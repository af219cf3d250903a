// Mints, locks and spends with a Plutus script in Lucid Evolution, without waiting for a block.
import assert from "node:assert/strict";
import { Data, mintingPolicyToId, validatorToAddress } from "@lucid-evolution/lucid";
import { connectLucid } from "./lucid_wallet.js";

const lucid = await connectLucid("/pending/api/v0");
const script = { type: `Plutus${process.env.PLUTUS_LANGUAGE}`, script: process.env.PLUTUS_SCRIPT };
const scriptAddress = validatorToAddress("Custom", script);
const unit = mintingPolicyToId(script) + Buffer.from("LUCID").toString("hex");
const submitTransaction = async (transaction) => (await transaction.sign.withWallet().complete()).submit();

const mint = lucid.newTx().mintAssets({ [unit]: 3n }, Data.void()).attach.MintingPolicy(script);
await submitTransaction(await mint.pay.ToContract(scriptAddress, { kind: "asHash", value: Data.to(77n) }, { [unit]: 3n }).complete());

const locked = await lucid.utxosAtWithUnit(scriptAddress, unit);
const buildSpend = (localUPLCEval) => lucid.newTx().collectFrom(locked, Data.void()).attach.SpendingValidator(script).complete({ localUPLCEval });
const spend = await buildSpend(false);
// Lucid's own evaluator finds no datum by its hash, which Plutus V1 needs.
if (script.type === "PlutusV3") assert.equal(spend.toHash(), (await buildSpend(true)).toHash(), "the node and Lucid compute different execution units");
const spendId = await submitTransaction(spend);
assert.deepEqual(await lucid.utxosAtWithUnit(scriptAddress, unit), []);
assert.deepEqual(await lucid.utxosByOutRef(locked), []);
console.log(spendId);
