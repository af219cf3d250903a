// A page on another origin submits a payment and follows it. Lucid stands in for a wallet extension.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { browser } from "./browser.js";
import { connectLucid } from "./lucid_wallet.js";

const { NODE_URL, RECEIVER } = process.env;
const lucid = await connectLucid("/pending/api/v0");
const server = createServer((_, response) => response.end("<!doctype html>")).listen(0, "127.0.0.1");
await once(server, "listening");
const page = await browser.newPage();
await page.goto(`http://127.0.0.1:${server.address().port}`);
await page.exposeFunction("signPayment", async (address) => {
  const payment = await lucid.newTx().pay.ToAddress(address, { lovelace: 3_000_000n }).complete();
  return [...Buffer.from((await payment.sign.withWallet().complete()).toCBOR(), "hex")];
});

const result = await page.evaluate(async ([url, receiver]) => {
  const waitForEvent = (source, type) => new Promise((resolve, reject) => {
    source.addEventListener(type, (event) => resolve(JSON.parse(event.data)));
    source.addEventListener("error", () => reject(new Error(`${source.url} failed`)));
  });
  const submitTransaction = async (bytes) => {
    // These headers, which SDKs send, make the browser send a preflight request.
    const headers = { "Content-Type": "application/cbor", project_id: "page" };
    return (await fetch(`${url}/api/v0/tx/submit`, { method: "POST", headers, body: new Uint8Array(bytes) })).json();
  };
  const [feed, chain] = [new EventSource(`${url}/v1/feed?addresses=${receiver}`), new EventSource(`${url}/v1/events`)];
  const events = Promise.all([waitForEvent(feed, "block"), waitForEvent(feed, "confirmation"), waitForEvent(chain, "block")]);
  const id = await submitTransaction(await signPayment(receiver));
  const [block] = await events;
  return { id, block, refusal: await submitTransaction([0x80]), report: await (await fetch(`${url}/v1/transactions/${id}`)).json() };
}, [NODE_URL, RECEIVER]);

const [transaction] = result.block.transactions;
assert.deepEqual([transaction.id, transaction.outputs], [result.id, [{ index: 0, address: RECEIVER, lovelace: 3_000_000, assets: {} }]]);
assert.deepEqual([result.report.status, result.refusal.status_code], ["confirmed", 400]);
await browser.close();
server.close();
