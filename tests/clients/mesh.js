// Pays, mints, locks an order and settles it with Mesh. Prints the settlement's id.
import assert from "node:assert/strict";
import { MeshTxBuilder, deserializeAddress, mConStr0, resolveNativeScriptHash, serializeNativeScript, stringToHex } from "@meshsdk/core";
import { connectMesh } from "./mesh_wallet.js";

const { provider, address, submitTransaction } = await connectMesh("/api/v0");

async function landTransaction(builder) {
  const id = await submitTransaction(builder);
  await new Promise((resolve) => provider.onTxConfirmed(id, resolve));
  return id;
}

const params = await provider.fetchProtocolParameters();
const script = { type: "all", scripts: [{ type: "sig", keyHash: deserializeAddress(address).pubKeyHash }] };
const { address: scriptAddress, scriptCbor } = serializeNativeScript(script);
const [policyId, tokenName] = [resolveNativeScriptHash(script), stringToHex("MESH")];
const tokens = { unit: policyId + tokenName, quantity: "100" };

const orderId = await landTransaction(
  new MeshTxBuilder({ fetcher: provider, params })
    .mint(tokens.quantity, policyId, tokenName)
    .mintingScript(scriptCbor)
    .metadataValue(674, { msg: ["order"] })
    .txOut(scriptAddress, [tokens])
    .txOutInlineDatumValue(mConStr0([25]))
    .txOut(address, [{ unit: "lovelace", quantity: "7000000" }]),
);
const orders = await provider.fetchAddressUTxOs(scriptAddress, tokens.unit);
assert.deepEqual(orders.map((order) => order.input), [{ txHash: orderId, outputIndex: 0 }]);
assert.ok(orders[0].output.plutusData);

const [order] = await provider.fetchUTxOs(orderId, 0);
// Without `params`, the builder uses those of Cardano's mainnet.
const settlementId = await landTransaction(new MeshTxBuilder({ fetcher: provider }).txIn(orderId, 0, order.output.amount, order.output.address).txInScript(scriptCbor).txOut(address, [tokens]));
const [proceeds] = await provider.fetchAddressUTxOs(address, tokens.unit);
assert.deepEqual([proceeds.input.txHash, proceeds.output.amount[1]], [settlementId, tokens]);
await assert.rejects(provider.submitTx("80"));
console.log(settlementId);
