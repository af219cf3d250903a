// Sends withdrawals with the unmodified Lucid Evolution through a round-robin balancer over GATEWAY_URLS.
// Every payment must get 200, be known at the next gateway at once, and land.
import assert from "node:assert/strict";
import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { Blockfrost, generatePrivateKey } from "@lucid-evolution/lucid";
import { connectLucid, connectProvider } from "./lucid_wallet.js";

const PAYMENT_COUNT = 20;
const gatewayUrls = process.env.GATEWAY_URLS.split(",");

/** Returns a proxy that sends each request to the next gateway. */
async function startBalancer() {
  let requestCount = 0;
  const server = http.createServer((request, response) => {
    const url = gatewayUrls[requestCount++ % gatewayUrls.length] + request.url;
    const upstream = http.request(url, { method: request.method, headers: request.headers }, (reply) => {
      response.writeHead(reply.statusCode, reply.headers);
      reply.pipe(response);
    });
    request.pipe(upstream);
  });
  await new Promise((resolve) => server.listen(0, "127.0.0.1", resolve));
  return server;
}

async function getStatus(baseUrl, id) {
  return (await (await fetch(`${baseUrl}/v1/transactions/${id}`)).json()).status;
}

async function payLovelace(lucid, address, lovelace) {
  const payment = await lucid.newTx().pay.ToAddress(address, { lovelace }).complete();
  return (await payment.sign.withWallet().complete()).submit();
}

const balancer = await startBalancer();
const balancerUrl = `http://127.0.0.1:${balancer.address().port}`;
const faucet = await connectLucid("/pending/api/v0");
const faucetAddress = await faucet.wallet().address();
const lucid = await connectProvider(new Blockfrost(`${balancerUrl}/pending/api/v0`));
lucid.selectWallet.fromPrivateKey(generatePrivateKey());
await payLovelace(faucet, await lucid.wallet().address(), 1_000_000_000n);

const ids = [];
for (let index = 0; index < PAYMENT_COUNT; index++) {
  const id = await payLovelace(lucid, faucetAddress, 2_000_000n + BigInt(index));
  assert.ok(["pending", "included", "confirmed"].includes(await getStatus(balancerUrl, id)), id);
  ids.push(id);
}

let statuses;
do {
  await sleep(200);
  statuses = await Promise.all(ids.flatMap((id) => gatewayUrls.map((url) => getStatus(url, id))));
} while (statuses.includes("pending"));
assert.deepEqual(statuses.filter((status) => status !== "included" && status !== "confirmed"), []);
balancer.closeAllConnections();
balancer.close();
