// Mints, locks and spends with a Plutus script in Mesh, without waiting for a block.
import assert from "node:assert/strict";
import { MeshTxBuilder, applyCborEncoding, resolveScriptHash, serializePlutusScript, stringToHex } from "@meshsdk/core";
import { connectMesh } from "./mesh_wallet.js";

const { provider, address, submitTransaction } = await connectMesh("/pending/api/v0");
const version = process.env.PLUTUS_LANGUAGE;
const code = applyCborEncoding(process.env.PLUTUS_SCRIPT);
const { address: scriptAddress } = serializePlutusScript({ code, version });
const [policyId, tokenName] = [resolveScriptHash(code, version), stringToHex("MESH")];
const tokens = { unit: policyId + tokenName, quantity: "3" };

async function beginTransaction() {
  const { input, output } = (await provider.fetchAddressUTxOs(address)).find((utxo) => utxo.output.amount.length === 1);
  return new MeshTxBuilder({ fetcher: provider, evaluator: provider }).txInCollateral(input.txHash, input.outputIndex, output.amount, address);
}

// Plutus V1 has no inline datums.
const hasInlineDatum = version !== "V1";
const lock = (await beginTransaction()).mintPlutusScript(version).mint(tokens.quantity, policyId, tokenName).mintingScript(code).mintRedeemerValue(0).txOut(scriptAddress, [tokens]);
const lockId = await submitTransaction(hasInlineDatum ? lock.txOutInlineDatumValue(1) : lock.txOutDatumHashValue(1));
// The builder looks up the pending input itself.
const spend = (await beginTransaction()).spendingPlutusScript(version).txIn(lockId, 0).txInScript(code).txInRedeemerValue(0);
const spendId = await submitTransaction((hasInlineDatum ? spend.txInInlineDatumPresent() : spend.txInDatumValue(1)).txOut(address, [tokens]));
const [proceeds] = await provider.fetchAddressUTxOs(address, tokens.unit);
assert.equal(proceeds.input.txHash, spendId);
console.log(spendId);
