// Pays, mints, locks an order and settles it with Lucid Evolution. Prints the settlement's id.
import assert from "node:assert/strict";
import { Constr, Data, mintingPolicyToId, paymentCredentialOf, scriptFromNative, validatorToAddress } from "@lucid-evolution/lucid";
import { connectLucid } from "./lucid_wallet.js";

const lucid = await connectLucid("/api/v0");

async function landTransaction(builder) {
  const signed = await (await builder.complete()).sign.withWallet().complete();
  const id = await signed.submit();
  assert.equal(id, signed.toHash());
  assert.ok(await lucid.awaitTx(id));
  return id;
}

const address = await lucid.wallet().address();
const script = scriptFromNative({ type: "any", scripts: [{ type: "sig", keyHash: paymentCredentialOf(address).hash }] });
const scriptAddress = validatorToAddress("Custom", script);
const unit = mintingPolicyToId(script) + Buffer.from("LUCID").toString("hex");
const datum = Data.to(new Constr(0, [25n]));

const orderId = await landTransaction(
  lucid.newTx()
    .mintAssets({ [unit]: 100n })
    .attach.MintingPolicy(script)
    .attachMetadata(674, { msg: ["order"] })
    .pay.ToContract(scriptAddress, { kind: "inline", value: datum }, { [unit]: 100n })
    .pay.ToAddress(address, { lovelace: 7_000_000n })
    .validTo(Date.now() + 300_000),
);
const orders = await lucid.utxosAtWithUnit(paymentCredentialOf(scriptAddress), unit);
assert.deepEqual(orders.map((order) => [order.txHash, order.datum]), [[orderId, datum]]);
const [payment] = await lucid.utxosByOutRef([{ txHash: orderId, outputIndex: 1 }]);
assert.equal(payment.assets.lovelace, 7_000_000n);

const settlementId = await landTransaction(lucid.newTx().collectFrom(orders).attach.SpendingValidator(script).addSigner(address).pay.ToAddress(address, { [unit]: 100n }));
assert.deepEqual(await lucid.utxosAtWithUnit(scriptAddress, unit), []);
assert.equal((await lucid.utxosAtWithUnit(address, unit))[0].assets[unit], 100n);
await assert.rejects(lucid.config().provider.submitTx("80"));
console.log(settlementId);
