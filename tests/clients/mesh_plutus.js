// Mints, locks and spends with a Plutus script in Mesh, without waiting for a block.
import assert from "node:assert/strict";
import { MeshTxBuilder, applyCborEncoding, resolveScriptHash, serializePlutusScript, stringToHex } from "@meshsdk/core";
import { connectMesh } from "./mesh_wallet.js";

const { provider, address, submitTransaction } = await connectMesh("/pending/api/v0");
const code = applyCborEncoding(process.env.PLUTUS_SCRIPT);
const { address: scriptAddress } = serializePlutusScript({ code, version: "V3" });
const [policyId, tokenName] = [resolveScriptHash(code, "V3"), stringToHex("MESH")];
const tokens = { unit: policyId + tokenName, quantity: "3" };

async function beginTransaction() {
  const { input, output } = (await provider.fetchAddressUTxOs(address)).find((utxo) => utxo.output.amount.length === 1);
  return new MeshTxBuilder({ fetcher: provider, evaluator: provider }).txInCollateral(input.txHash, input.outputIndex, output.amount, address);
}

const lockId = await submitTransaction(
  (await beginTransaction()).mintPlutusScriptV3().mint(tokens.quantity, policyId, tokenName).mintingScript(code).mintRedeemerValue(0).txOut(scriptAddress, [tokens]).txOutInlineDatumValue(1),
);
// The builder looks up the pending input itself.
const spendId = await submitTransaction(
  (await beginTransaction()).spendingPlutusScriptV3().txIn(lockId, 0).txInScript(code).txInInlineDatumPresent().txInRedeemerValue(0).txOut(address, [tokens]),
);
const [proceeds] = await provider.fetchAddressUTxOs(address, tokens.unit);
assert.equal(proceeds.input.txHash, spendId);
console.log(spendId);
