// Measures Ogmios at a node under load: a follower's lag, the memory of stalled followers, and each method.
// Usage: node ogmios_benchmark.js NODE_URL DURATION_S [STALLED_FOLLOWER_COUNT]
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import ogmios from "@cardano-ogmios/client";
import WebSocket from "ws";

const [nodeUrl, durationS, stalledCount = 0] = process.argv.slice(2);
const socketUrl = nodeUrl.replace(/^http/, "ws");
const encodeRequest = (method, params) => JSON.stringify({ jsonrpc: "2.0", method, params });

async function openSocket() {
  const socket = new WebSocket(socketUrl);
  await once(socket, "open");
  return socket.on("error", () => {});
}

async function callMethod(socket, method, params) {
  socket.send(encodeRequest(method, params));
  return (await once(socket, "message"))[0];
}

const getResult = async (...call) => JSON.parse(await callMethod(...call)).result;

async function readMetric(name) {
  return Number((await (await fetch(`${nodeUrl}/metrics`)).text()).match(new RegExp(`^${name} (.*)`, "m"))[1]);
}

function formatPercentiles(samplesMs) {
  const sorted = samplesMs.toSorted((left, right) => left - right);
  const getPercentile = (fraction) => sorted[Math.floor(sorted.length * fraction)].toFixed(2);
  return `p50 ${getPercentile(0.5)} ms, p99 ${getPercentile(0.99)} ms (${sorted.length} samples)`;
}

/** The lag runs from the block's slot until the TypeScript client has parsed it. */
async function measureFollower() {
  const status = await (await fetch(`${nodeUrl}/v1/status`)).json();
  const context = await ogmios.createInteractionContext(console.error, () => {}, { connection: { address: { http: nodeUrl, webSocket: socketUrl } } });
  const lagsMs = [];
  let count = 0;
  const client = await ogmios.createChainSynchronizationClient(context, {
    async rollForward({ block }, requestNextBlock) {
      lagsMs.push(Date.now() - status.start_time_ms - block.slot * status.slot_length_ms);
      count += block.transactions.length;
      requestNextBlock();
    },
    rollBackward: async (_, requestNextBlock) => requestNextBlock(),
  });
  await client.resume();
  await sleep(durationS * 1_000);
  await client.shutdown();
  console.log(`follower: ${Math.round(count / durationS)} tx/s, lag ${formatPercentiles(lagsMs)}`);
}

async function measureStalledFollowers() {
  const readCpuSeconds = () => readMetric("process_cpu_seconds_total");
  const [socket, sockets] = [await openSocket(), []];
  const tip = await getResult(socket, "queryNetwork/tip");
  for (let index = 0; index < stalledCount; index++) {
    const follower = await openSocket();
    await callMethod(follower, "findIntersection", { points: [tip] });
    follower._socket.pause();
    for (let count = 0; count < 100; count++) follower.send(encodeRequest("nextBlock"));
    sockets.push(follower);
  }
  const [samples, startCpuSeconds] = [[], await readCpuSeconds()];
  for (let elapsedS = 0; elapsedS < durationS; elapsedS += 10) {
    samples.push(Math.round((await readMetric("process_resident_memory_bytes")) / 2 ** 20));
    await sleep(10_000);
  }
  console.log(`resident MiB with ${stalledCount} stalled followers, every 10 s: ${samples.join(" ")}`);
  console.log(`the node used ${(((await readCpuSeconds()) - startCpuSeconds) / durationS).toFixed(2)} cores`);
  sockets.forEach((follower) => follower.terminate());
}

async function timeCall(name, sampleCount, call) {
  const [samplesMs, deadline] = [[], performance.now() + 5_000];
  let response;
  while (samplesMs.length < sampleCount && performance.now() < deadline) {
    const start = performance.now();
    response = Buffer.from(await call());
    samplesMs.push(performance.now() - start);
  }
  const failure = response.subarray(0, 100).includes('"error"') ? ` ${response.subarray(0, 200)}` : "";
  console.log(`${name}: ${response.length} B, ${formatPercentiles(samplesMs)}${failure}`);
}

async function measureMethods() {
  const socket = await openSocket();
  const timeMethod = (name, method, params) => timeCall(`${method}${name}`, 200, () => callMethod(socket, method, params));
  const timeRoute = (name, path, options) => timeCall(name, 200, async () => (await fetch(nodeUrl + path, options)).arrayBuffer());
  const tipHeight = await getResult(socket, "queryNetwork/blockHeight");
  const blocks = [];
  for (let height = 1; height <= tipHeight; height++) blocks.push(await (await fetch(`${nodeUrl}/v1/blocks/${height}`)).json());
  const bySize = blocks.slice(1).toSorted((left, right) => left.transaction_count - right.transaction_count);
  let transactions;
  for (const { height, transaction_count } of [bySize[0], bySize.at(-1)]) {
    const parent = blocks[height - 2];
    const readBlock = async () => {
      await callMethod(socket, "findIntersection", { points: [{ slot: parent.slot, id: parent.hash }] });
      await callMethod(socket, "nextBlock");
      return callMethod(socket, "nextBlock");
    };
    await timeCall(`findIntersection and a block of ${transaction_count} transactions`, 200, readBlock);
    transactions = JSON.parse(await readBlock()).result.block.transactions;
  }
  const points = Array.from({ length: 10_000 }, (_, slot) => ({ slot, id: slot.toString(16).padStart(64, "0") }));
  await timeMethod(" of 10000 points", "findIntersection", { points: [...points.slice(1), "origin"] });
  for (const method of ["queryNetwork/tip", "queryLedgerState/protocolParameters", "queryLedgerState/eraSummaries", "queryLedgerState/stakePools"]) {
    await timeMethod("", method);
  }
  await timeRoute("POST queryNetwork/tip", "/", { method: "POST", body: encodeRequest("queryNetwork/tip") });
  const addresses = [...new Set(transactions.map(({ outputs }) => outputs.at(-1).address))].slice(0, 1_000);
  const references = transactions.slice(0, 10_000).map(({ id }) => ({ transaction: { id }, index: 0 }));
  for (const [name, keys] of Object.entries({ addresses, outputReferences: references })) {
    for (const count of [1, keys.length]) await timeMethod(` of ${count} ${name}`, "queryLedgerState/utxo", { [name]: keys.slice(0, count) });
  }
  await timeMethod(", whole", "queryLedgerState/utxo");
  await timeRoute("/matches of an address", `/matches/${addresses[0]}?unspent&resolve_hashes`);
  await timeRoute("/matches of a transaction", `/matches/*@${transactions[0].id}`);
  const { cbor } = await (await fetch(`${nodeUrl}/api/v0/txs/${transactions[0].id}/cbor`)).json();
  await timeMethod(" of an included transaction", "submitTransaction", { transaction: { cbor } });
  const additionalUtxo = transactions[0].inputs.map((input) => ({ ...input, ...transactions[0].outputs.at(-1) }));
  await timeMethod(" without scripts", "evaluateTransaction", { transaction: { cbor }, additionalUtxo });
  await timeCall("acquireMempool and releaseMempool", 200, async () => {
    await callMethod(socket, "acquireMempool");
    const size = await callMethod(socket, "sizeOfMempool");
    return callMethod(socket, "releaseMempool").then(() => size);
  });
  await callMethod(socket, "acquireMempool");
  const { count } = (await getResult(socket, "sizeOfMempool")).transactions;
  await timeMethod("", "hasTransaction", { id: transactions[0].id });
  await timeMethod("", "nextTransaction", { fields: "all" });
  await timeCall(`nextTransaction, pipelined for ${count} transactions`, 1, async () => {
    for (let index = 0; index <= count; index++) socket.send(encodeRequest("nextTransaction", { fields: "all" }));
    let remaining = count + 1;
    return new Promise((resolve) => socket.on("message", (message) => --remaining || resolve(message)));
  });
}

if (stalledCount > 0) {
  await measureStalledFollowers();
} else {
  await measureFollower();
  await measureMethods();
}
process.exit(0);
