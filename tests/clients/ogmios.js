// Runs an indexer's and a batcher's requests with @cardano-ogmios/client.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import ogmios from "@cardano-ogmios/client";
import { Data, credentialToAddress, keyHashToCredential } from "@lucid-evolution/lucid";
import { connectLucid } from "./lucid_wallet.js";

const { NODE_URL } = process.env;
const connection = { address: { http: NODE_URL, webSocket: `${NODE_URL.replace(/^http/, "ws")}?cbor=true` } };

async function fetchJson(url) {
  return (await fetch(url)).json();
}

/** Polls `getValue` until it returns a truthy value, and returns that value. */
async function waitUntil(getValue) {
  for (;;) {
    const value = await getValue();
    if (value) return value;
    await sleep(200);
  }
}

function openContext() {
  return ogmios.createInteractionContext(console.error, () => {}, { connection });
}

/** Follows the chain from the first known element of `points`. `blocks` has the current chain above it. */
async function followChain(points) {
  const follower = { blocks: [], rollbackPoints: [] };
  const client = await ogmios.createChainSynchronizationClient(await openContext(), {
    async rollForward({ block }, requestNextBlock) {
      follower.blocks.push(block);
      requestNextBlock();
    },
    async rollBackward({ point }, requestNextBlock) {
      follower.rollbackPoints.push(point);
      follower.blocks = follower.blocks.filter((block) => point !== "origin" && block.slot <= point.slot);
      requestNextBlock();
    },
  });
  follower.intersection = (await client.resume(points)).intersection;
  return follower;
}

function findBlock(follower, transactionId) {
  return follower.blocks.find((block) => block.transactions.some(({ id }) => id === transactionId));
}

const ledger = await ogmios.createLedgerStateQueryClient(await openContext());
const status = await fetchJson(`${NODE_URL}/v1/status`);
const expectedParameters = await fetchJson(`${NODE_URL}/api/v0/epochs/latest/parameters`);
const parameters = await ledger.protocolParameters();
assert.equal(Number(parameters.minFeeCoefficient), expectedParameters.min_fee_a);
assert.deepEqual(parameters.plutusCostModels["plutus:v3"].map(Number), expectedParameters.cost_models_raw.PlutusV3);
assert.equal((await ledger.networkStartTime()).getTime(), status.start_time_ms);
assert.equal(Number((await ledger.eraSummaries()).at(-1).parameters.slotLength.milliseconds), status.slot_length_ms);
await assert.rejects(ledger.utxo({ addresses: ["addr"] }), { code: -32602 });

const startPoint = await waitUntil(async () => {
  const tip = await ledger.networkTip();
  return tip !== "origin" && { slot: tip.slot, id: tip.id };
});
const follower = await followChain([startPoint, "origin"]);

const faucet = await connectLucid("/pending/api/v0");
const orderAddress = credentialToAddress("Custom", keyHashToCredential(randomBytes(28).toString("hex")));
const datum = Data.to(42n);
const draft = faucet.newTx().pay.ToAddressWithData(orderAddress, { kind: "inline", value: datum }, { lovelace: 5_000_000n }).attachMetadata(674, { msg: ["order"] });
const order = await (await draft.complete()).sign.withWallet().complete();
const submission = await ogmios.createTransactionSubmissionClient(await openContext());
const mempool = await ogmios.createMempoolMonitoringClient(await openContext());
await assert.rejects(submission.submitTransaction("80"), { code: -32602 });
assert.deepEqual(await submission.evaluateTransaction(order.toCBOR()), []);
const orderId = await submission.submitTransaction(order.toCBOR());
assert.equal(orderId, order.toHash());
await mempool.acquireMempool();
const pendingIds = [];
for (let pending; (pending = await mempool.nextTransaction({ fields: "all" })); ) pendingIds.push(pending.id);
await mempool.releaseMempool();
if (!pendingIds.includes(orderId)) {
  // A block can take the transaction before the snapshot is acquired.
  assert.notEqual((await fetchJson(`${NODE_URL}/v1/transactions/${orderId}`)).status, "pending", `the mempool snapshot lacks ${orderId}`);
}

const block = await waitUntil(() => findBlock(follower, orderId));
const transaction = block.transactions.find(({ id }) => id === orderId);
assert.deepEqual([block.type, block.era, transaction.spends], ["praos", "conway", "inputs"]);
assert.equal(transaction.inputs.length, order.toTransaction().body().inputs().len());
assert.deepEqual([transaction.outputs[0].address, transaction.outputs[0].value.ada.lovelace, transaction.outputs[0].datum], [orderAddress, 5_000_000n, datum]);
assert.equal(transaction.metadata.labels["674"].json.msg[0], "order");
assert.equal(transaction.cbor, order.toCBOR());
const outputs = await ledger.utxo({ addresses: [orderAddress] });
assert.deepEqual(outputs.map((output) => [output.transaction.id, output.index, output.datum]), [[orderId, 0, datum]]);

// An indexer that restarts after a fork offers a point that is no longer on the chain.
const orphanedPoint = { slot: block.slot, id: "00".repeat(32) };
const resumedFollower = await followChain([orphanedPoint, startPoint, "origin"]);
await waitUntil(() => findBlock(resumedFollower, orderId));
assert.notEqual(resumedFollower.intersection.id, orphanedPoint.id);
assert.deepEqual(resumedFollower.rollbackPoints[0], resumedFollower.intersection);
await assert.rejects(followChain([orphanedPoint]), { code: 1000 });

const fullFollower = await followChain(["origin"]);
await waitUntil(() => findBlock(fullFollower, orderId));
const blocks = [...fullFollower.blocks];
for (const [index, current] of blocks.entries()) {
  if (index > 0) assert.equal(current.ancestor, blocks[index - 1].id, `ancestor of block ${current.height}`);
  // The list includes the transactions of the endorser blocks that the block commits.
  const expectedBlock = await fetchJson(`${NODE_URL}/v1/blocks/${current.id}`);
  assert.equal(current.transactions.length, expectedBlock.transaction_count, `transaction count of block ${current.height}`);
}
console.log(orderId);
// The clients keep their sockets open.
process.exit(0);
