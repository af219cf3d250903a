// Locks an output under a Plutus script and spends it, with the unmodified Blaze. Prints the id of its last transaction.
import assert from "node:assert/strict";
import { Blaze, Blockfrost, Core, HotSingleWallet } from "@blaze-cardano/sdk";

const { NODE_URL, SIGNING_KEY, PLUTUS_SCRIPT } = process.env;

const provider = new Blockfrost({ network: "cardano-preview", projectId: "unused" });
provider.url = `${NODE_URL}/pending/api/v0/`;
const wallet = new HotSingleWallet(SIGNING_KEY, Core.NetworkId.Testnet, provider);
const blaze = await Blaze.from(provider, wallet);
const submitTransaction = async (builder) => blaze.submitTransaction(await blaze.signTransaction(await builder.complete()));

const script = Core.Script.newPlutusV3Script(new Core.PlutusV3Script(PLUTUS_SCRIPT));
const receiver = Core.addressFromValidator(Core.NetworkId.Testnet, script);
const datum = Core.PlutusData.newInteger(7n);
const paymentId = await submitTransaction(blaze.newTransaction().lockLovelace(receiver, 5_000_000n, datum));
const [output] = await provider.resolveUnspentOutputs([new Core.TransactionInput(paymentId, 0n)]);
assert.equal(output.output().amount().coin(), 5_000_000n);

console.log(await submitTransaction(blaze.newTransaction().addInput(output, datum).provideScript(script)));
