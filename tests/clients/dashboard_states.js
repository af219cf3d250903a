// Shows the dashboard the states that a healthy devnet lacks, by replacing the node's responses.
import assert from "node:assert/strict";
import { testDashboard } from "./browser.js";

const [TRANSACTION_ID, BLOCK_HASH] = ["ab".repeat(32), "cd".repeat(32)];

await testDashboard(async ({ page, waitForText, submitForm, expectLookup, saveScreenshot }) => {
  const setResponse = (path, json, status = 200) => page.route(`**/${path}`, (route) => route.fulfill({ status, json }));
  const setError = (path, status, message) => setResponse(path, { status_code: status, message }, status);
  const getJson = async (path) => (await page.request.get(process.env.PAGE_URL + path)).json();
  const [statusPath, contentsPath] = [`v1/transactions/${TRANSACTION_ID}`, `txs/${TRANSACTION_ID}/utxos`];

  await submitForm("API token", "wrong");
  await waitForText("#error", "does not know this token");

  await expectLookup(TRANSACTION_ID, "No result");
  const inclusion = { block_hash: BLOCK_HASH, block_height: 9000, depth: 0 };
  for (const report of [{ status: "pending" }, { status: "included", ...inclusion }, { status: "pending" }, { status: "expired", reason: "its TTL has passed", final: true }]) {
    await setResponse(statusPath, report);
    await waitForText("#lookup-status", report.status);
    await page.locator("dd[data-key=Block]").waitFor({ state: report.block_hash ? "visible" : "detached" });
  }
  await waitForText("#result", "its TTL has passed. It can never land.");
  await setResponse(statusPath, { status: "pending", stage: "certified", tracked: false, suspended: false });
  await waitForText("#result", /Certified.*This is not final.*only seen it in a bundle/s);
  await setResponse(statusPath, { status: "pending", stage: "bundled", tracked: true, suspended: true, conflict: { input: "ef#1", transaction_id: "12" } });
  await waitForText("dd[data-key=Suspended]", "Transaction 12 spends ef#1");
  const input = { tx_hash: BLOCK_HASH, output_index: 0, address: "addr_test1", amount: [] };
  await setResponse(`mempool/${TRANSACTION_ID}`, { tx: { fees: "1234567" }, inputs: [input], outputs: [] });
  await waitForText("dd[data-key=Fee]", "1.234567");

  await setResponse(statusPath, { status: "confirmed", ...inclusion });
  await setError(contentsPath, 410, "this node has pruned the transactions");
  await waitForText("#result", /confirmed.*Pruned: this node has pruned/);
  await setError(statusPath, 429, "this client has exceeded its rate limit");
  await waitForText("#result", /This result is stale.*rate limit.*confirmed/s);
  await setResponse(statusPath, { status: "failed", final: false, ...inclusion });
  await waitForText("#result", /failed.*A rollback can still undo this/);
  await setResponse(statusPath, { status: "confirmed", ...inclusion });

  const times = { announced_at_ms: 1, validated_at_ms: 2, certified_at_ms: 3 };
  const endorserBlock = { announcement_id: BLOCK_HASH, issuer: "ef".repeat(28), transaction_count: 12_000, transaction_bytes: 6e6, ...times };
  await setResponse("v1/activity", { endorser_blocks: [endorserBlock], peers: [] });
  await waitForText("#endorser-blocks td", "certified");
  assert.ok(await page.locator("section:has(#endorser-blocks)").evaluate((section) => section.scrollWidth === section.clientWidth));

  const [status, block] = [await getJson("v1/status"), await getJson("v1/blocks/0")];
  const tip = { ...block, hash: BLOCK_HASH, height: 9000 };
  await setError(contentsPath, 503, "this node does not have the data");
  await setResponse(`v1/blocks/${BLOCK_HASH}`, tip);
  await setResponse("v1/status", { ...status, tip, backfill_block_count: 40, problems: [{ cause: "disk_full", message: "the disk is nearly full" }] });
  await waitForText("#result", /confirmed.*Not available yet/);
  await waitForText("#error", /the disk is nearly full.*Backfill.*40 blocks/);
  await waitForText("#blocks", "9,000");
  await saveScreenshot("backfill");
  await setError("v1/activity", 503, "the query queue is full");
  await waitForText("#error", /disk_full: the disk is nearly full.*the query queue is full/);

  await expectLookup(BLOCK_HASH, "Block 9,000");
  await page.unrouteAll({ behavior: "wait" });
  await waitForText("#result", "A rollback removes a block");
  await page.locator("#blocks a", { hasText: "9,000" }).waitFor({ state: "detached" });
});
