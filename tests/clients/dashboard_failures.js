// Checks that the dashboard asserts nothing that the node has not answered.
import assert from "node:assert/strict";
import { testDashboard } from "./browser.js";

const { PAGE_URL } = process.env;
const [FIRST_ID, SECOND_ID] = ["ab".repeat(32), "cd".repeat(32)];

await testDashboard(async ({ page, waitForText, submitForm, expectLookup }) => {
  const setResponse = (path, json, status = 200) => page.route(`**/${path}`, (route) => route.fulfill({ status, json }));
  const output = { address: "addr_test1", tx_hash: FIRST_ID, output_index: 0, amount: [] };
  const checks = {
    async checkUnavailableBlocks() {
      await setResponse("v1/blocks/*", { status_code: 503, message: "this node has no peers" }, 503);
      await page.reload();
      await waitForText("#blocks", "this node has no peers");
      assert.doesNotMatch(await page.locator("#blocks").innerText(), /None/);
    },
    async checkUnansweredLookup() {
      await setResponse(`v1/transactions/${FIRST_ID}`, { status: "confirmed" });
      await expectLookup(FIRST_ID, "This is final");
      await page.route(`**/${SECOND_ID}`, () => {});
      await submitForm("Block, transaction or address", SECOND_ID);
      assert.equal(await page.locator("#result-body").innerText(), "Loading…");
    },
    async checkStaleGenesisOutputs() {
      await setResponse(`txs/${FIRST_ID}/utxos`, { inputs: [], outputs: [output] });
      await expectLookup(FIRST_ID, "Genesis outputs");
      await setResponse("v1/status", { status_code: 503, message: "the node is stopping" }, 503);
      await waitForText("#result-warning", "This result is stale");
    },
    async checkTypedToken() {
      await page.goto(`${PAGE_URL}token/old/`);
      const request = page.waitForRequest((request) => request.url().endsWith("v1/status") && "authorization" in request.headers());
      await submitForm("API token", " new ");
      assert.deepEqual([(await request).url(), (await request).headers().authorization], [`${PAGE_URL}v1/status`, "Bearer new"]);
    },
    async checkUnknownOrder() {
      await setResponse("addresses/addr_test1x", { amount: [{ unit: "lovelace", quantity: "7000000" }] });
      await page.route(/addresses\/addr_test1x\/utxos/, (route) =>
        route.request().url().includes("/by-reference/")
          ? route.fulfill({ json: [output] })
          : route.fulfill({ status: 503, headers: { "Surge-Unknown-Order": "true" }, json: { status_code: 503, message: "the chain order is unknown" } }),
      );
      await expectLookup("addr_test1x", /Unspent outputs|Not available yet/);
      assert.match(await page.locator("#result").innerText(), new RegExp(`7.000000 ada.*by reference.*${FIRST_ID}#0`, "si"));
    },
    async checkMissingLatency() {
      await setResponse("v1/activity", { endorser_blocks: [], peers: [] });
      await waitForText("#summary", "none included since the start");
    },
    async checkPendingCollateral() {
      await setResponse(`v1/transactions/${FIRST_ID}`, { status: "pending" });
      await setResponse(`txs/${FIRST_ID}/utxos`, { fees: "5000000", inputs: [{ ...output, collateral: true }], outputs: [] });
      await expectLookup(FIRST_ID, /Collateral taken\s*5.000000 ada/);
    },
  };
  const failures = [];
  for (const [name, runCheck] of Object.entries(checks)) {
    await runCheck().catch((error) => failures.push(`${name}: ${error.message}`));
    await page.goto("about:blank");
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.goto(PAGE_URL);
  }
  assert.deepEqual(failures, []);
});
