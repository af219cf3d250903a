// Drives the dashboard of a node that requires a token, while a payment lands and the node hangs.
import assert from "node:assert/strict";
import { testDashboard } from "./browser.js";

const { NODE_URL, NODE_PID, TOKEN, TRANSACTION, FEE, RECEIVER, FAUCET, METADATA } = process.env;

/** Returns a function that waits until both pages have called it, and then runs `action` once. */
function createBarrier(action) {
  let [waitingCount, release] = [0];
  const result = new Promise((resolve) => (release = resolve)).then(action);
  return () => (++waitingCount === 2 && release(), result);
}

const submitPayment = createBarrier(async () => (await fetch(`${NODE_URL}/api/v0/tx/submit`, { method: "POST", body: Buffer.from(TRANSACTION, "hex") })).json());
const fetchJson = async (path) => (await fetch(`${NODE_URL}/${path}`)).json();
const suspendNode = createBarrier(() => process.kill(NODE_PID, "SIGSTOP"));
const resumeNode = createBarrier(() => process.kill(NODE_PID, "SIGCONT"));
process.on("exit", () => process.kill(NODE_PID, "SIGCONT"));

await testDashboard(async ({ page, waitForText, submitForm, expectLookup, saveScreenshot }) => {
  await waitForText("#sync", "token required");
  await submitForm("API token", "wrong ✗");
  await waitForText("#error", "does not know this token");
  await submitForm("API token", TOKEN);
  await waitForText("#sync", /^synced$/);
  await expectLookup("not a block", "Enter a block height");
  await expectLookup("ab".repeat(32), "no transaction that it knows");

  const transactionId = await submitPayment();
  await expectLookup(transactionId.toUpperCase(), "1,234.000000 ada");
  await waitForText("#result", FEE);
  const receiverLink = page.getByRole("link", { name: RECEIVER });
  await receiverLink.focus();
  await receiverLink.evaluate((link) => getSelection().selectAllChildren(link));
  await waitForText("#lookup-status", "confirmed");
  assert.deepEqual(await page.evaluate(() => [document.activeElement.textContent, String(getSelection())]), [RECEIVER, RECEIVER]);
  await page.getByText("CBOR and metadata").click();
  await waitForText("#result pre", METADATA);
  assert.equal(await page.locator("#injected").count(), 0);
  await saveScreenshot("transaction");

  await receiverLink.click();
  await waitForText("#result", /Balance1,234.000000 ada.*Unspent outputs.*1,234.000000 ada/);
  await saveScreenshot("address");
  await page.getByRole("link", { name: transactionId }).click();
  await page.locator("dd[data-key=Block] a").click();
  await waitForText("#result table a", transactionId);
  const blockTime = await page.locator("dd[data-key=Time]").textContent();
  assert.equal(Date.parse(blockTime) / 1000, (await fetchJson(`api/v0/txs/${transactionId}`)).block_time);
  await saveScreenshot("block");

  await page.locator("dd[data-key=Pool] a").click();
  await waitForText("#result", "Active stake");
  await saveScreenshot("pool");
  await page.locator("dd[data-key=Account] a").click();
  await waitForText("#result", "Rewards");
  await page.getByRole("link", { name: "Metrics" }).click();
  await waitForText("#result", "surge_tip_height");
  assert.ok((await page.request.get(await page.getByRole("link", { name: "OpenAPI" }).evaluate((link) => link.href))).ok());
  const [genesisOutput] = await fetchJson(`api/v0/addresses/${FAUCET}/utxos?count=1`);
  await expectLookup(`${genesisOutput.tx_hash}#${genesisOutput.output_index}`, /Genesis outputs.*20,000,000.000000 ada/);
  await saveScreenshot("genesis");

  // The press spans two refreshes.
  await expectLookup("0", "Block 0");
  await page.locator("#blocks a").first().click({ delay: 2500 });
  await waitForText("#result h2", /Block [1-9]/);

  await expectLookup(transactionId, /confirmed.*1,234.000000 ada/);
  await suspendNode();
  await waitForText("#result", /This result is stale.*confirmed.*1,234.000000 ada/s, 15_000);
  await waitForText("#sync", "disconnected", 15_000);
  await saveScreenshot("stale");
  await resumeNode();
  await page.locator("#result-warning p").waitFor({ state: "detached" });
  await waitForText("#sync", /^synced$/);
  await page.locator("#backlog-chart path[d*='h0M']").waitFor({ state: "attached" });
  assert.ok(await page.evaluate(() => document.querySelector("#backlog-chart text").getBoundingClientRect().height >= 12));
  await saveScreenshot("outage");
});
